//! Keeps steps from running inline if they take far longer than their fuel suggests.
//!
//! An inline attempt holds up its place, and often its node. Its fuel normally ends it within a
//! millisecond, but no price is exact. So CPU time is a second measure, with a remedy that harms nobody.
//! After many slow attempts, the tenant's steps run on the threads for long steps for a while. Those with
//! much less to decode are exempt, so that a few large agents do not slow a whole batch of small ones.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::RwLock;
use rustix::time::{ClockId, clock_gettime};

const SLOW_ATTEMPT: Duration = Duration::from_millis(25);
/// A tenant's slow attempts may take this long in each `WINDOW`, so that a rare one changes nothing.
const SLOW_TIME_MAX: Duration = Duration::from_millis(400);
const WINDOW: Duration = Duration::from_secs(2);
const DECLINED_FOR: Duration = Duration::from_secs(20);
/// Reading a thread's CPU time takes a system call, so a reading serves for this long.
const READING_AGE_MAX: Duration = Duration::from_millis(5);

thread_local! {
    static LAST_READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

#[derive(Default)]
pub struct SlowSteps {
    tenants: RwLock<HashMap<String, Slowness>>,
    /// Lets a step skip the lock in the usual case.
    has_any: AtomicBool,
}

struct Slowness {
    /// The CPU time of the slow attempts.
    spent: Duration,
    /// The size of the last one.
    size: Duration,
    forgotten_at: Instant,
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl SlowSteps {
    /// Makes the attempt, unless one like it has been slow. `size` is the time that the step is allowed
    /// for decoding, which is in proportion to its bytes.
    pub fn attempt(&self, tenant: &str, size: Duration, work: impl FnOnce()) {
        let began = Instant::now();
        if self.has_any.load(Relaxed) && self.is_slow(tenant, size, began) {
            return;
        }
        let recent = LAST_READING.get().filter(|(at, _)| began - *at < READING_AGE_MAX);
        let (read_at, cpu_before) = recent.unwrap_or_else(|| (began, cpu_time()));
        LAST_READING.set(Some((read_at, cpu_before)));
        work();
        if began.elapsed() >= SLOW_ATTEMPT {
            self.note(tenant, size, cpu_time() - cpu_before, began);
        }
    }

    fn note(&self, tenant: &str, size: Duration, spent: Duration, now: Instant) {
        if spent < SLOW_ATTEMPT {
            return;
        }
        let mut tenants = self.tenants.write();
        tenants.retain(|_, it| now < it.forgotten_at);
        let new = Slowness { spent: Duration::ZERO, size, forgotten_at: now + WINDOW };
        let slowness = tenants.entry(tenant.to_owned()).or_insert(new);
        (slowness.spent, slowness.size) = (slowness.spent + spent, size);
        if slowness.spent >= SLOW_TIME_MAX {
            slowness.forgotten_at = now + DECLINED_FOR;
        }
        self.has_any.store(tenants.values().any(|it| it.spent >= SLOW_TIME_MAX), Relaxed);
    }

    fn is_slow(&self, tenant: &str, size: Duration, now: Instant) -> bool {
        self.tenants.read().get(tenant).is_some_and(|it| {
            it.spent >= SLOW_TIME_MAX && size >= it.size / 2 && now < it.forgotten_at
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_slow_attempts_the_tenants_steps_of_that_size_are_declined() {
        let (steps, [small, large]) = (SlowSteps::default(), [1, 100].map(Duration::from_millis));
        let runs = |tenant, size| {
            let mut has_run = false;
            steps.attempt(tenant, size, || has_run = true);
            has_run
        };
        steps.attempt("ann", large, || std::thread::sleep(SLOW_TIME_MAX));
        assert!(runs("ann", large), "waiting for a core is not the step's fault");
        steps.note("bob", large, SLOW_TIME_MAX / 2, Instant::now());
        assert!(runs("bob", large));
        steps.note("bob", large, SLOW_TIME_MAX, Instant::now());
        assert!(!runs("bob", large) && runs("bob", small) && runs("ann", large));
    }
}
