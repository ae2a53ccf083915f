//! How long to wait before dialling again.

use std::time::Duration;

const FIRST_WAIT: Duration = Duration::from_millis(10);
/// The longest wait, which bounds how long a repaired network stays unused.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Backoff {
    failures: u32,
}

impl Backoff {
    pub fn is_fresh(&self) -> bool {
        self.failures == 0
    }

    /// Returns the next wait. It has random jitter, so that the peers of a dead node do not all
    /// dial at once.
    pub fn next_wait(&mut self) -> Duration {
        let ceiling = FIRST_WAIT.saturating_mul(2u32.saturating_pow(self.failures));
        self.failures = self.failures.saturating_add(1);
        ceiling.min(LONGEST_WAIT).mul_f64(0.5 + fastrand::f64() / 2.0)
    }
}
