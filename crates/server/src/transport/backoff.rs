//! How long to wait before dialling again.

use std::time::Duration;

const FIRST_WAIT: Duration = Duration::from_millis(10);
/// A healed network goes unused for at most this long.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Backoff {
    failures: u32,
}

impl Backoff {
    pub fn is_fresh(&self) -> bool {
        self.failures == 0
    }

    /// Jittered, so that the peers of a node that died do not all come back in step.
    pub fn next_wait(&mut self) -> Duration {
        let ceiling = FIRST_WAIT.saturating_mul(2u32.saturating_pow(self.failures));
        self.failures = self.failures.saturating_add(1);
        ceiling.min(LONGEST_WAIT).mul_f64(0.5 + fastrand::f64() / 2.0)
    }
}
