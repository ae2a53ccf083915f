//! Telling which neighbours are slow, by their disks or their links.
//!
//! Nothing is known of how fast things should be, so every judgement is a comparison with neighbours,
//! which are in the same region. A node times its followers' acknowledgements, to choose whom its
//! commits wait for and who may be handed a lead.

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_place::Moment;

use crate::map::NodeId;

/// An average is mostly made of this many times, or of fewer if they add up to the span.
const AVERAGED_COUNT: u32 = 32;
const AVERAGED_SPAN: Duration = Duration::from_secs(2);
/// What has taken this long is noted without waiting for its end, and none is noted as longer.
pub const TIME_MAX: Duration = Duration::from_millis(500);
/// A smaller difference may be only the scheduler's.
const NOISE: Duration = Duration::from_millis(5);

/// Times one entry of a log at a time, from when it was first seen waiting.
#[derive(Default)]
pub struct Stopwatch(Option<(u64, Moment)>);

pub struct Lap {
    /// No longer than the limit.
    pub taken: Duration,
    /// The limit came first.
    pub is_overdue: bool,
}

impl Stopwatch {
    /// Entries up to `begun` are under way, and those up to `done` are over.
    pub fn lap(&mut self, now: Moment, begun: u64, done: u64, limit: Duration) -> Option<Lap> {
        let ended = self.0.take_if(|(index, since)| *index <= done || now.since(*since) >= limit);
        if done < begun {
            self.0.get_or_insert((begun, now));
        }
        let (index, since) = ended?;
        Some(Lap { taken: now.since(since).min(limit), is_overdue: done < index })
    }

    pub fn started_at(&self) -> Option<Moment> {
        self.0.map(|(_, since)| since)
    }
}

/// How long each follower has lately taken to acknowledge.
#[derive(Default)]
pub struct Lags {
    followers: BTreeMap<NodeId, Duration>,
}

impl Lags {
    pub fn note_acknowledgement(&mut self, follower: NodeId, taken: Duration) {
        blend(self.followers.entry(follower).or_default(), taken);
    }

    /// It may return as another process, or on another disk.
    pub fn forget(&mut self, follower: NodeId) {
        self.followers.remove(&follower);
    }

    /// Whether commits would be clearly quicker if they waited for `other` instead.
    pub fn is_slower(&self, follower: NodeId, other: NodeId) -> bool {
        let lags = self.followers.get(&follower).zip(self.followers.get(&other));
        lags.is_some_and(|(lag, other)| *lag > *other * 3 / 2 + NOISE)
    }

    pub fn is_slow_peer(&self, follower: NodeId) -> bool {
        let lag = self.followers.get(&follower);
        lag.is_some_and(|lag| is_outlier(*lag, self.followers.values().copied()))
    }
}

fn blend(average: &mut Duration, taken: Duration) {
    let earlier = if average.is_zero() { taken } else { *average };
    let count =
        (AVERAGED_SPAN.as_micros() / taken.as_micros().max(1)).min(AVERAGED_COUNT.into()) as u32;
    *average = (earlier * (count - 1) + taken) / count;
}

/// The middle one of those that have been timed.
pub fn usual(all: impl IntoIterator<Item = Duration>) -> Option<Duration> {
    let mut timed: Vec<Duration> = all.into_iter().filter(|lag| !lag.is_zero()).collect();
    timed.sort_unstable();
    timed.get(timed.len().saturating_sub(1) / 2).copied()
}

/// Whether it is far above what is usual.
pub fn is_outlier(lag: Duration, all: impl Iterator<Item = Duration>) -> bool {
    usual(all).is_some_and(|usual| lag > 2 * usual + 4 * NOISE)
}
