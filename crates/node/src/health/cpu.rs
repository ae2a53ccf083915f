//! The *slowdown*: how many times longer a node's timeouts are, because it is short of CPU.
//!
//! A node that waits for the CPU gets every answer late, through no fault of its peers. If it kept its
//! usual timeouts, it would retry, hold elections and open new connections, which costs more CPU still.
//! So it measures how late its own ticks are, and stretches its timeouts to match, as in Lifeguard
//! (Dadgar, Phillips and Currey, 2018). It pings less often by the same factor, and says so in each
//! envelope.

use std::time::Duration;

use crate::packet::SLOWDOWN_MAX;

/// Ticks may be this late before there is any slowdown. An answer needs about ten wake-ups in a row, at
/// both ends and on the way, and the usual timeouts are a few hundred milliseconds.
const LATENESS_ALLOWED: Duration = Duration::from_millis(25);
const TICKS_REMEMBERED: usize = 24;
/// The worst of the remembered ticks are ignored, so that a pause or two changes nothing.
const TICKS_IGNORED: usize = 2;

/// How late each of the last few ticks was.
#[derive(Default)]
pub struct CpuWatch([Duration; TICKS_REMEMBERED]);

impl CpuWatch {
    /// Returns the new slowdown. It grows with the square of the lateness, because a scheduler serves a
    /// thread that mostly sleeps far sooner than the busy threads that answers wait for. It is rounded
    /// up to a power of two, so that it seldom changes.
    pub fn note_tick(&mut self, late_by: Duration) -> u8 {
        self.0.rotate_right(1);
        self.0[0] = late_by;
        let mut sorted = self.0;
        sorted.sort_unstable();
        let ratio = sorted[TICKS_REMEMBERED - 1 - TICKS_IGNORED].div_duration_f64(LATENESS_ALLOWED);
        ((ratio * ratio).ceil() as u8).min(SLOWDOWN_MAX).next_power_of_two()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slowdowns<const COUNT: usize>(late_ms: [u64; COUNT]) -> [u8; COUNT] {
        let mut watch = CpuWatch::default();
        late_ms.map(|ms| watch.note_tick(Duration::from_millis(ms)))
    }

    #[test]
    fn two_pauses_or_a_little_lateness_change_nothing() {
        assert_eq!(slowdowns([0, 5000, 10, 5000, 20, 0]), [1; 6]);
    }

    #[test]
    fn it_follows_the_lateness_up_to_a_limit() {
        assert_eq!(slowdowns([45, 45, 45, 9000, 9000, 9000]), [1, 1, 4, 4, 4, 16]);
    }

    #[test]
    fn it_ends_soon_after_the_lateness() {
        let mut late_ms = [0; TICKS_REMEMBERED + 1];
        late_ms[..3].fill(45);
        assert_eq!(slowdowns(late_ms)[TICKS_REMEMBERED - 1..], [4, 1]);
    }
}
