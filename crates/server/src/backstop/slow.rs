//! Keeps a launch's steps from running inline if they take far longer than their fuel suggests.
//!
//! An inline attempt holds up its place, and often its node. Its fuel normally ends it within a
//! millisecond, but no price is exact. So time is a second measure, with a remedy that harms nobody: for
//! a while, the launch's steps run on the threads for long steps.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use waypoint_place::LaunchKey;

const SLOW_ATTEMPT: Duration = Duration::from_millis(20);
/// An attempt may be slow only because its thread was not running, so one is not enough.
const SLOW_ATTEMPTS_MAX: u32 = 3;
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct SlowLaunches {
    /// How many slow attempts each has made, and when it is forgotten.
    launches: Mutex<HashMap<LaunchKey, (u32, Instant)>>,
    /// Lets a step skip the lock in the usual case.
    has_any: AtomicBool,
}

impl SlowLaunches {
    pub fn has(&self, launch: &LaunchKey, now: Instant) -> bool {
        if !self.has_any.load(Relaxed) {
            return false;
        }
        let launches = self.launches.lock();
        launches
            .get(launch)
            .is_some_and(|(count, until)| *count >= SLOW_ATTEMPTS_MAX && now < *until)
    }

    pub fn note_attempt(&self, launch: &LaunchKey, began: Instant, now: Instant) {
        if now - began < SLOW_ATTEMPT {
            return;
        }
        let mut launches = self.launches.lock();
        launches.retain(|_, (_, until)| now < *until);
        let (count, until) = launches.entry(launch.clone()).or_insert((0, now));
        (*count, *until) = (*count + 1, now + REMEMBERED_FOR);
        self.has_any
            .store(launches.values().any(|(count, _)| *count >= SLOW_ATTEMPTS_MAX), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_launch_is_slow_for_a_while_after_several_slow_attempts() {
        let (slow, began) = (SlowLaunches::default(), Instant::now());
        let [launch, other] = ["a", "b"].map(|id| LaunchKey { batch: "b".into(), id: id.into() });
        for _ in 0..SLOW_ATTEMPTS_MAX {
            assert!(!slow.has(&launch, began));
            slow.note_attempt(&launch, began, began + SLOW_ATTEMPT);
            slow.note_attempt(&other, began, began);
        }
        assert!(slow.has(&launch, began) && !slow.has(&other, began));
        assert!(!slow.has(&launch, began + 2 * REMEMBERED_FOR));
    }
}
