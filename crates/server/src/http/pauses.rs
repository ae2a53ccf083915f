//! Notices when this process has been paused, as by `SIGSTOP` or a suspended machine.
//!
//! A request that cannot be undone first checks something, and then acts. After a pause it must not go
//! on. Its checks may be out of date, its timeouts have run out although nobody was silent, and its client
//! may have given up on it and been refused by another node. The client's hang-up does not always arrive.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// A longer time between two looks at the clock is a pause. It is shorter than the time after which a
/// client gives up on this node, or this node on a peer.
const GAP_MAX: Duration = Duration::from_secs(1);
/// A request that is read this soon after a pause may have waited in its socket throughout.
const BACKLOG_TIME: Duration = Duration::from_secs(1);

/// All times are values of [`uptime`].
pub struct Pauses {
    looked_at: Duration,
    woke_at: Option<Duration>,
}

/// The time since the machine started, including any for which it was suspended.
pub fn uptime() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::Monotonic;
    clock_gettime(clock).try_into().unwrap_or_default()
}

impl Pauses {
    /// Starts a task that looks at the clock until the result is dropped.
    pub fn watch() -> Arc<Mutex<Pauses>> {
        let pauses = Arc::new(Mutex::new(Pauses { looked_at: uptime(), woke_at: None }));
        let watched = Arc::downgrade(&pauses);
        tokio::spawn(async move {
            while let Some(pauses) = watched.upgrade() {
                pauses.lock().look(uptime());
                sleep(LOOK_INTERVAL).await;
            }
        });
        pauses
    }

    /// Whether a pause may have held up a request that was read at `read_at`.
    pub fn may_have_held_up(&mut self, read_at: Duration, now: Duration) -> bool {
        // The request may have woken before the task did.
        self.look(now);
        self.woke_at.is_some_and(|woke_at| read_at < woke_at + BACKLOG_TIME)
    }

    fn look(&mut self, now: Duration) {
        if now > self.looked_at + GAP_MAX {
            self.woke_at = Some(now);
        }
        self.looked_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_holds_up_the_requests_that_are_read_before_it_or_just_after() {
        let at = Duration::from_millis;
        let mut pauses = Pauses { looked_at: at(0), woke_at: None };
        (0..=25).for_each(|look| pauses.look(at(200 * look)));
        assert!(!pauses.may_have_held_up(at(100), at(5_100)));
        assert!(pauses.may_have_held_up(at(100), at(8_000)));
        assert!(pauses.may_have_held_up(at(8_500), at(8_600)));
        assert!(!pauses.may_have_held_up(at(9_100), at(9_200)));
        assert!(pauses.may_have_held_up(at(100), at(9_300)));
    }
}
