//! Decides how soon the node's thread begins its next round.
//!
//! A round ends with a sync and with a packet to most peers, which cost about the same however
//! little they carry. If the thread started a round for every input, it would make many small
//! rounds, and waste the time of the log and network threads. So while the node is *busy*, which
//! means that several peers are sending it many items, the thread sleeps between rounds and lets
//! inputs accumulate. When the node is not busy, the next input starts a round at once.
//!
//! The pause grows with the time that commits take anyway. It is therefore a small part of a hop's
//! latency in a busy cluster, and adds nothing in a quiet one.
//!
//! With few peers a pause saves less, so such a node pauses only briefly, and only while it is using most of its cores
//! or its commits are slow anyway. In that last case it also keeps a *beat* (`node/src/beat.rs`), which saves more packets
//! and syncs than longer rounds would, and delays less (journal/decisions/1130-a-beat-for-packets-and-syncs.md).

use std::time::{Duration, Instant};

use waypoint_node::{BEAT_INTERVAL, NodeId};

/// The least time from the start of one round to the start of the next, in a node that is busy.
const BUSY_ROUND_MIN: Duration = Duration::from_micros(1500);
/// A busy round lasts a fraction of the commit time, up to this limit. A commit waits for about two
/// rounds, which is fewer than `ROUNDS_PER_COMMIT`, so rounds and commits cannot keep lengthening
/// each other.
const BUSY_ROUND_MAX: Duration = Duration::from_millis(8);
const ROUNDS_PER_COMMIT: u32 = 5;
/// The node is busy only if a round of the busy length would average this many items from peers.
const BUSY_ITEMS_PER_ROUND_MIN: usize = 16;
/// With fewer peers than this sending, a round makes few packets anyway.
const MANY_SENDERS_MIN: u32 = 4;
const BUSY_ROUND_WITH_FEW_SENDERS: Duration = Duration::from_micros(1000);
/// Commits count as slow if they take this many beats. A beat adds at most two, so it cannot keep itself going.
const BEATS_PER_SLOW_COMMIT: u32 = 5;
const ROUNDS_PER_WINDOW: u32 = 8;

pub struct Pace {
    /// How many rounds an input takes to become outputs: two if other threads run the replicas, because
    /// their results wait for the next round. The rounds are shorter in proportion.
    rounds_per_input: u32,
    cores: u32,
    window_began_at_cpu: Duration,
    has_many_senders: bool,
    are_commits_slow: bool,
    round_began_at: Instant,
    busy_round: Duration,
    window_began_at: Instant,
    window_items: usize,
    /// One bit for each peer that has sent something. In a large cluster, several peers share a
    /// bit.
    window_senders: u64,
    /// Whether the node was busy during the last complete window of measurement.
    is_busy: bool,
}

impl Pace {
    pub fn new(now: Instant, replica_threads: usize, cores: usize) -> Pace {
        Pace {
            cores: cores as u32,
            window_began_at_cpu: Duration::ZERO,
            has_many_senders: false,
            are_commits_slow: false,
            rounds_per_input: if replica_threads > 1 { 2 } else { 1 },
            round_began_at: now,
            busy_round: BUSY_ROUND_MIN,
            window_began_at: now,
            window_items: 0,
            window_senders: 0,
            is_busy: false,
        }
    }

    /// `cpu_time` gives what the whole process has used so far.
    pub fn begin_round(
        &mut self,
        now: Instant,
        commit_time: Duration,
        cpu_time: impl FnOnce() -> Duration,
    ) {
        self.busy_round = (commit_time / ROUNDS_PER_COMMIT).clamp(BUSY_ROUND_MIN, BUSY_ROUND_MAX);
        self.round_began_at = now;
        let window = now - self.window_began_at;
        if window >= self.busy_round * ROUNDS_PER_WINDOW {
            let rounds = window.div_duration_f64(self.busy_round) as usize;
            let cpu_before = std::mem::replace(&mut self.window_began_at_cpu, cpu_time());
            let is_short_of_cpu =
                self.window_began_at_cpu.saturating_sub(cpu_before) * 2 > window * self.cores;
            self.are_commits_slow = commit_time >= BEAT_INTERVAL * BEATS_PER_SLOW_COMMIT;
            self.has_many_senders = self.window_senders.count_ones() >= MANY_SENDERS_MIN;
            self.is_busy = self.window_items / rounds >= BUSY_ITEMS_PER_ROUND_MIN
                && (self.has_many_senders || is_short_of_cpu || self.are_commits_slow);
            (self.window_began_at, self.window_items, self.window_senders) = (now, 0, 0);
        }
    }

    pub fn calls_for_beat(&self) -> bool {
        self.is_busy && self.are_commits_slow && !self.has_many_senders
    }

    pub fn count(&mut self, from: NodeId, items: usize) {
        self.window_items += items;
        self.window_senders |= 1 << (from.0 % u64::BITS);
    }

    /// Returns how long to sleep before the next round, which is zero if the node's deadline has
    /// passed. A deadline in the future does not shorten the pause, because a busy node has a timer
    /// for nearly every millisecond. Such a timer may therefore fire one round late.
    pub fn pause(&self, now: Instant, deadline: Option<Instant>) -> Duration {
        let may_pause = self.is_busy && deadline.is_none_or(|deadline| deadline > now);
        let round =
            if self.has_many_senders { self.busy_round } else { BUSY_ROUND_WITH_FEW_SENDERS };
        let due = if may_pause { self.round_began_at + round / self.rounds_per_input } else { now };
        due.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pause_after_a_while_of(items_per_millisecond: usize, pace: &mut Pace) -> Duration {
        for round in 0..30 {
            pace.begin_round(
                pace.round_began_at + Duration::from_millis(1),
                Duration::ZERO,
                Duration::default,
            );
            pace.count(NodeId(round % 8), items_per_millisecond);
        }
        pace.pause(pace.round_began_at, None)
    }

    #[test]
    fn a_node_with_few_peers_and_quick_commits_pauses_only_while_it_uses_most_of_its_cores() {
        let pause_when_using = |cores: u32| {
            let (mut pace, millisecond) =
                (Pace::new(Instant::now(), 1, 10), Duration::from_millis(1));
            for round in 0..30 {
                pace.begin_round(pace.round_began_at + millisecond, Duration::ZERO, || {
                    millisecond * round * cores
                });
                pace.count(NodeId(round % 2), 100);
            }
            pace.pause(pace.round_began_at, None)
        };
        assert_eq!([4, 6].map(pause_when_using), [Duration::ZERO, BUSY_ROUND_WITH_FEW_SENDERS]);
    }

    #[test]
    fn only_a_busy_node_with_few_peers_and_slow_commits_keeps_a_beat() {
        let keeps_beat = |commit_millis: u32, items_per_millisecond, peers: u32| {
            let (mut pace, millisecond) =
                (Pace::new(Instant::now(), 8, 8), Duration::from_millis(1));
            for round in 0..200 {
                let now = pace.round_began_at + millisecond;
                pace.begin_round(now, millisecond * commit_millis, Duration::default);
                pace.count(NodeId(round % peers), items_per_millisecond);
            }
            pace.calls_for_beat()
        };
        assert_eq!([9, 10, 100].map(|millis| keeps_beat(millis, 100, 3)), [false, true, true]);
        assert_eq!([1, 10, 100].map(|millis| keeps_beat(millis, 1, 3)), [false; 3]);
        assert!(!keeps_beat(100, 100, 8));
    }

    #[test]
    fn only_a_busy_node_pauses_and_never_when_it_has_work_due() {
        let pace = &mut Pace::new(Instant::now(), 1, 1);
        assert_eq!(pause_after_a_while_of(5, pace), Duration::ZERO);
        assert_eq!(pause_after_a_while_of(100, pace), BUSY_ROUND_MIN);
        assert_eq!(pace.pause(pace.round_began_at, Some(pace.round_began_at)), Duration::ZERO);
        assert_eq!(pause_after_a_while_of(5, pace), Duration::ZERO);
    }
}
