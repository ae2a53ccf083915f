//! The health tracker, which says whether this node is healthy, slow or overloaded, and which of its
//! neighbours are slow.
//!
//! A node cannot know how fast its hardware should be, so it only ever compares. It times its own
//! commits and its followers' acknowledgements (`latency.rs`), and neighbours tell each other their
//! commit times. Neighbours are all in the same region, so these times should be alike, and one that is
//! far above the median is *slow*.
//!
//! A node is *too slow* to lead, however little it has to do, if its link is at fault: all its followers' acknowledgements are
//! slow for some seconds, or its large transfers are (`link.rs`).
//!
//! Two conditions need no comparison: a disk that has hung (`disk.rs`), and a lack of CPU (`cpu.rs`).

mod cpu;
mod disk;
mod latency;
mod link;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use waypoint_map::NodeId;

pub use self::cpu::CpuWatch;
pub use self::disk::DiskWatch;
pub use self::latency::{FollowerLatencies, SAMPLE_MAX, Stopwatch};
use self::latency::{Latency, is_slow, median};

/// The commit time is forgotten after this many rounds without a commit.
const IDLE_ROUNDS_MAX: u32 = 12;
/// A node is too slow after this many rounds in which followers answered, and each was slow.
const SLOW_ROUNDS_MIN: u32 = 12;
/// It gets another chance after this many rounds without any.
const TOO_SLOW_FOR_ROUNDS: u32 = 40;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Status {
    #[default]
    Healthy,
    /// Its commits are slow although its load is light, so its disk or its link is at fault. Starting
    /// fewer launches would not help.
    Slow,
    /// Agents are queueing at it.
    Overloaded,
}

/// How far the node's commits lag behind its neighbours', if agents are also queueing at it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lag {
    #[default]
    None,
    Some,
    /// They would be slow even if they took half as long.
    Far,
}

/// What the tracker concluded at the end of the last balancing round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Assessment {
    pub status: Status,
    pub lag: Lag,
    /// Zero if the node has lately committed nothing.
    pub commit_time: Duration,
    pub link_kib_per_second: u32,
    pub is_too_slow: bool,
}

/// What the rest of the node knows at the end of a balancing round.
#[derive(Default)]
pub struct Evidence {
    pub has_queue: bool,
    /// Whether the node's load is low, or clearly below its neighbours'.
    pub is_lightly_loaded: bool,
    pub neighbours_commit_times: Vec<Duration>,
    pub fastest_link_kib_per_second: u32,
    /// Whether much is crossing the node's link, whose queue then delays every commit.
    pub is_transferring: bool,
}

#[derive(Default)]
pub struct Health {
    pub cpu: CpuWatch,
    pub disk: DiskWatch,
    pub link: link::LinkSpeed,
    commits: Latency,
    slow_rounds: u32,
    idle_rounds: u32,
    acknowledgements: BTreeMap<NodeId, Latency>,
    followers: Arc<FollowerLatencies>,
    assessment: Assessment,
}

impl Health {
    pub fn assessment(&self) -> Assessment {
        self.assessment
    }

    pub fn followers(&self) -> &Arc<FollowerLatencies> {
        &self.followers
    }

    pub fn note_commit(&mut self, taken: Duration) {
        self.commits.note(taken);
        self.idle_rounds = 0;
    }

    pub fn note_acknowledgement(&mut self, follower: NodeId, taken: Duration) {
        self.acknowledgements.entry(follower).or_default().note(taken);
    }

    /// Forgets a dead follower's times, because it may return as another process or with another disk.
    pub fn forget(&mut self, follower: NodeId) {
        self.acknowledgements.remove(&follower);
    }

    pub fn end_round(&mut self, evidence: Evidence) -> Assessment {
        let quickest_follower =
            self.acknowledgements.values().filter_map(Latency::mean_of_round).min();
        let followers = self.acknowledgements.iter_mut().map(|(id, it)| (*id, it.end_round()));
        self.followers = Arc::new(FollowerLatencies::new(followers.collect()));
        self.idle_rounds = self.idle_rounds.saturating_add(1);
        if self.idle_rounds > IDLE_ROUNDS_MAX {
            self.commits = Latency::default();
        }
        let commit_time = self.commits.end_round();
        let usual = median(evidence.neighbours_commit_times);
        let has_excuse =
            evidence.has_queue || !evidence.is_lightly_loaded || evidence.is_transferring;
        self.slow_rounds = match quickest_follower {
            Some(time) if is_slow(time, usual) && !has_excuse => self.slow_rounds.saturating_add(1),
            None if self.idle_rounds < TOO_SLOW_FOR_ROUNDS => self.slow_rounds,
            _ => 0,
        };
        let is_too_slow = self.slow_rounds >= SLOW_ROUNDS_MIN
            || self.link.is_slow_beside(evidence.fastest_link_kib_per_second);
        // An overloaded node commits slowly too.
        let status =
            match (is_slow(commit_time, usual) && evidence.is_lightly_loaded, evidence.has_queue) {
                (true, _) => Status::Slow,
                (false, true) => Status::Overloaded,
                (false, false) => Status::Healthy,
            };
        let lag = match evidence.has_queue {
            true if is_slow(commit_time / 2, usual) => Lag::Far,
            true if is_slow(commit_time, usual) => Lag::Some,
            _ => Lag::None,
        };
        let link_kib_per_second = self.link.kib_per_second();
        self.assessment = Assessment { status, lag, commit_time, link_kib_per_second, is_too_slow };
        self.assessment
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIGHT: (bool, bool) = (false, true);
    const HEAVY: (bool, bool) = (false, false);
    const QUEUEING: (bool, bool) = (true, false);

    /// Each round has a hundred commits, or none if `own_ms` is zero.
    fn after(
        health: &mut Health,
        rounds: u32,
        (has_queue, is_lightly_loaded): (bool, bool),
        own_ms: u64,
        others_ms: [u64; 3],
    ) -> Assessment {
        for _ in 0..rounds {
            for _ in 0..own_ms.min(1) * 100 {
                health.note_commit(Duration::from_millis(own_ms));
            }
            let neighbours_commit_times = others_ms.map(Duration::from_millis).into();
            health.end_round(Evidence {
                has_queue,
                is_lightly_loaded,
                neighbours_commit_times,
                ..Evidence::default()
            });
        }
        health.assessment()
    }

    #[test]
    fn a_node_is_slow_if_it_is_far_slower_than_its_neighbours_and_not_from_work() {
        let status = |load, own_ms| after(&mut Health::default(), 1, load, own_ms, [20; 3]).status;
        assert_eq!(status(LIGHT, 200), Status::Slow);
        assert_eq!(status(HEAVY, 200), Status::Healthy);
        assert_eq!(status(QUEUEING, 200), Status::Overloaded);
        assert_eq!(status(LIGHT, 40), Status::Healthy);
    }

    #[test]
    fn a_slow_node_that_is_no_longer_used_is_given_another_chance() {
        let health = &mut Health::default();
        after(health, 1, LIGHT, 200, [20; 3]);
        assert_eq!(after(health, IDLE_ROUNDS_MAX - 1, LIGHT, 0, [20; 3]).status, Status::Slow);
        assert_eq!(after(health, 1, LIGHT, 0, [20; 3]), Assessment::default());
    }

    #[test]
    fn a_node_lags_only_with_a_queue_and_behind_most_of_its_neighbours() {
        let health = &mut Health::default();
        let mut lag = |load, own_ms, others_ms| after(health, 20, load, own_ms, others_ms).lag;
        assert_eq!(lag(QUEUEING, 300, [5, 200, 250]), Lag::None);
        assert_eq!(lag(QUEUEING, 300, [20, 100, 400]), Lag::Some);
        assert_eq!(lag(QUEUEING, 300, [20, 30, 400]), Lag::Far);
        assert_eq!(lag(HEAVY, 300, [20, 30, 400]), Lag::None);
        assert_eq!(lag(QUEUEING, 15, [2, 2, 2]), Lag::None);
    }

    #[test]
    fn a_follower_that_slows_down_does_not_change_the_usual_time() {
        let (mut health, quick, slow) = (Health::default(), NodeId(1), NodeId(2));
        health.note_acknowledgement(quick, Duration::from_millis(2));
        health.note_acknowledgement(slow, Duration::from_millis(300));
        after(&mut health, 1, LIGHT, 0, [0; 3]);
        let followers = health.followers();
        assert_eq!(followers.usual(), Duration::from_millis(2));
        assert!(followers.is_slow(slow) && followers.is_slower(slow, quick));
        assert!(!followers.is_slow(quick) && !followers.is_slower(quick, slow));
    }
}
