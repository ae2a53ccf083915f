//! How soon the node's thread begins its next round.
//!
//! A round ends in a sync and in a packet to most peers, and those cost the same however little they
//! carry. A thread with time to spare makes as many rounds as it can, and so wastes the time of every
//! thread that it feeds. While many peers send a great deal, it therefore lets inputs gather, asleep where
//! they do not wake it. Otherwise the next input starts a round at once.
//!
//! The slower its commits are anyway, the longer it lets them gather. So the pause is a small part of a
//! hop's time in a busy cluster, and nothing in a quiet one.

use std::time::{Duration, Instant};

use waypoint_node::NodeId;

/// The least time from the start of one round to the start of the next, in a node that is busy.
const BUSY_ROUND_MIN: Duration = Duration::from_micros(1500);
/// It is a part of the time that a commit takes, up to this. A commit waits for about two rounds, so
/// longer rounds do not feed on themselves.
const BUSY_ROUND_MAX: Duration = Duration::from_millis(8);
const ROUNDS_PER_COMMIT: u32 = 5;
/// It is busy if such a round would have had this many items from peers, on average.
const BUSY_ITEMS_PER_ROUND_MIN: usize = 16;
/// With fewer peers than this talking, a round makes few packets anyway.
const BUSY_SENDERS_MIN: u32 = 4;
const ROUNDS_PER_WINDOW: u32 = 8;

pub struct Pace {
    round_began_at: Instant,
    busy_round: Duration,
    window_began_at: Instant,
    window_items: usize,
    /// A bit for each peer, shared in a large cluster.
    window_senders: u64,
    /// As the last whole window showed.
    is_busy: bool,
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        Pace {
            round_began_at: now,
            busy_round: BUSY_ROUND_MIN,
            window_began_at: now,
            window_items: 0,
            window_senders: 0,
            is_busy: false,
        }
    }

    pub fn begin_round(&mut self, now: Instant, commit_time: Duration) {
        self.busy_round = (commit_time / ROUNDS_PER_COMMIT).clamp(BUSY_ROUND_MIN, BUSY_ROUND_MAX);
        self.round_began_at = now;
        let window = now - self.window_began_at;
        if window >= self.busy_round * ROUNDS_PER_WINDOW {
            let rounds = window.div_duration_f64(self.busy_round) as usize;
            self.is_busy = self.window_items / rounds >= BUSY_ITEMS_PER_ROUND_MIN
                && self.window_senders.count_ones() >= BUSY_SENDERS_MIN;
            (self.window_began_at, self.window_items, self.window_senders) = (now, 0, 0);
        }
    }

    pub fn count(&mut self, from: NodeId, items: usize) {
        self.window_items += items;
        self.window_senders |= 1 << (from.0 % u64::BITS);
    }

    /// How long to sleep before the next round. Work that is due waits for nothing, but a timer that is
    /// not may be a round late: a busy node has one for nearly every millisecond.
    pub fn pause(&self, now: Instant, deadline: Option<Instant>) -> Duration {
        let may_pause = self.is_busy && deadline.is_none_or(|deadline| deadline > now);
        let due = if may_pause { self.round_began_at + self.busy_round } else { now };
        due.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pause_after_a_while_of(items_per_millisecond: usize, pace: &mut Pace) -> Duration {
        for round in 0..30 {
            pace.begin_round(pace.round_began_at + Duration::from_millis(1), Duration::ZERO);
            pace.count(NodeId(round % 8), items_per_millisecond);
        }
        pace.pause(pace.round_began_at, None)
    }

    #[test]
    fn only_a_busy_node_pauses_and_never_when_it_has_work_due() {
        let pace = &mut Pace::new(Instant::now());
        assert_eq!(pause_after_a_while_of(5, pace), Duration::ZERO);
        assert_eq!(pause_after_a_while_of(100, pace), BUSY_ROUND_MIN);
        assert_eq!(pace.pause(pace.round_began_at, Some(pace.round_began_at)), Duration::ZERO);
        assert_eq!(pause_after_a_while_of(5, pace), Duration::ZERO);
    }
}
