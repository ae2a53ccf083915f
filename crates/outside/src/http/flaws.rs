//! Telling a response that a fault has broken from one that its service always sends so.
//!
//! One such response looks the same in both cases. But a fault seldom garbles it at the same byte again and again.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// With a leader's pauses, so many attempts take over ten seconds.
const REPEATS_MAX: u32 = 12;
/// Longer than the wait for a call's next attempt.
const LIFETIME: Duration = Duration::from_secs(60);

/// By a call's key, how its latest responses were broken.
#[derive(Default)]
pub struct Flaws(Mutex<HashMap<u128, Repeated>>);

struct Repeated {
    flaw: String,
    times: u32,
    kept_until: Instant,
}

impl Flaws {
    /// Notes a broken response, and returns whether there is no use in asking again.
    pub fn is_lasting(&self, key: u128, flaw: &str, timeout: Duration) -> bool {
        let mut all = self.0.lock();
        let times = 1 + all.get(&key).filter(|it| it.flaw == flaw).map_or(0, |it| it.times);
        let kept_until = Instant::now() + LIFETIME + timeout;
        all.insert(key, Repeated { flaw: flaw.to_owned(), times, kept_until });
        times >= REPEATS_MAX
    }

    /// Returns whether any is left.
    pub fn forget_old(&self) -> bool {
        let (mut all, now) = (self.0.lock(), Instant::now());
        all.retain(|_, it| it.kept_until > now);
        !all.is_empty()
    }
}
