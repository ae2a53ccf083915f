//! Lets a busy node send its packets and issue its writes on a *beat*, and not at the end of every round.
//!
//! A packet or a sync costs about the same however little it carries. But rounds must stay short, because the node's
//! workers get their next tasks only from a round. So on a beat, packets and writes collect over several rounds.
//!
//! The beat follows the wall clock, so the peers' packets arrive together. Writes go a little after packets: by then the
//! peers' appends have come, and the sync can end in time for the acknowledgements to leave with the next packets.
//! Clocks that disagree only lose that advantage. What comes after a quiet beat goes at once.
//!
//! Nothing leaves sooner than it would otherwise, so to the protocol a beat is only a slower disk and network.
//! The host decides when to keep one (`server/src/pace.rs`).

use std::time::Duration;

use waypoint_place::Moment;

use crate::now::Now;

pub const BEAT_INTERVAL: Duration = Duration::from_millis(2);
const WRITES_AFTER_PACKETS: Duration = Duration::from_micros(700);

pub struct Beat {
    pub is_kept: bool,
    pub packets: Gate,
    pub writes: Gate,
}

pub struct Gate {
    /// How long after each multiple of the interval it opens.
    phase: Duration,
    opens_at: Moment,
    has_held_back: bool,
}

impl Default for Beat {
    fn default() -> Beat {
        let gate = |phase| Gate { phase, opens_at: Moment::default(), has_held_back: false };
        Beat { is_kept: false, packets: gate(Duration::ZERO), writes: gate(WRITES_AFTER_PACKETS) }
    }
}

impl Gate {
    /// Call it at the end of every round.
    pub fn is_open(&mut self, now: Moment) -> bool {
        self.has_held_back = now < self.opens_at;
        !self.has_held_back
    }

    pub fn close_until_next_beat(&mut self, now: Now) {
        let since_phase = now.wall_clock.0.wrapping_sub(self.phase.as_micros() as u64);
        let late = Duration::from_micros(since_phase % BEAT_INTERVAL.as_micros() as u64);
        self.opens_at = now.moment + (BEAT_INTERVAL - late);
    }

    /// When a round is needed for what the last one may have held back.
    pub fn deadline(&self) -> Option<Moment> {
        self.has_held_back.then_some(self.opens_at)
    }
}

#[cfg(test)]
mod tests {
    use waypoint_place::Timestamp;

    use super::*;

    #[test]
    fn a_gate_opens_at_its_phase_of_the_wall_clock_and_asks_for_a_round_only_if_it_has_held_back() {
        let Beat { packets, writes, .. } = Beat::default();
        for (mut gate, opens_at) in [(packets, Moment(1900)), (writes, Moment(600))] {
            assert!(gate.is_open(Moment(0)));
            gate.close_until_next_beat(Now { moment: Moment(0), wall_clock: Timestamp(8100) });
            assert_eq!(gate.deadline(), None);
            assert!(!gate.is_open(Moment(599)));
            assert_eq!(gate.deadline(), Some(opens_at));
            assert!(gate.is_open(opens_at));
            assert_eq!(gate.deadline(), None);
        }
    }
}
