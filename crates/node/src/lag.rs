//! Detects neighbours that are slow because of their disks or their links.
//!
//! A node times its followers' acknowledgements. It uses the times to choose which follower its commits
//! wait for, and which may receive a leadership transfer. The node cannot know how fast the hardware
//! should be, so it only ever compares neighbours with each other. They are all in the same region.

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

/// The moving average covers about this many samples, or fewer if they add up to `AVERAGED_SPAN`.
const AVERAGED_COUNT: u32 = 32;
const AVERAGED_SPAN: Duration = Duration::from_secs(2);
/// The longest sample. An acknowledgement that is still missing after this long is recorded as this
/// long.
pub const TIME_MAX: Duration = Duration::from_millis(500);
/// A smaller difference may be caused by the operating system's scheduler alone.
const NOISE: Duration = Duration::from_millis(5);

/// Times one entry of a log at a time, from when it was first seen waiting.
#[derive(Default)]
pub struct Stopwatch(Option<(u64, Moment)>);

pub struct Lap {
    /// The measured time, capped at the limit.
    pub taken: Duration,
    /// Whether the limit was reached before the entry was done.
    pub is_overdue: bool,
}

impl Stopwatch {
    /// Returns a measurement if the timed entry is done or overdue, and starts to time another. Entries
    /// up to `begun` have been started, and entries up to `done` have finished.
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
#[derive(Clone, Default)]
pub struct Lags {
    followers: BTreeMap<NodeId, Duration>,
}

impl Lags {
    pub fn note_acknowledgement(&mut self, follower: NodeId, taken: Duration) {
        blend(self.followers.entry(follower).or_default(), taken);
    }

    /// Forgets a dead follower's times, because it may return as another process or with another disk.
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

/// The average time that commits wait for partners, over all of a node's groups. [`Lags`] is unsuitable
/// for this: it tracks each node closely, so a partner that slowed down would raise its own timeout.
#[derive(Default)]
pub struct Promptness {
    usual: Duration,
}

impl Promptness {
    /// How many acknowledgements the average is mostly made of.
    const AVERAGED_COUNT: u32 = 256;

    pub fn note(&mut self, taken: Duration) {
        self.usual = (self.usual * (Self::AVERAGED_COUNT - 1) + taken) / Self::AVERAGED_COUNT;
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }
}

fn blend(average: &mut Duration, taken: Duration) {
    let earlier = if average.is_zero() { taken } else { *average };
    let count =
        (AVERAGED_SPAN.as_micros() / taken.as_micros().max(1)).min(AVERAGED_COUNT.into()) as u32;
    *average = (earlier * (count - 1) + taken) / count;
}

/// The median of the times, ignoring zeros, which mean that nothing was measured.
pub fn usual(all: impl IntoIterator<Item = Duration>) -> Option<Duration> {
    let mut timed: Vec<Duration> = all.into_iter().filter(|lag| !lag.is_zero()).collect();
    timed.sort_unstable();
    timed.get(timed.len().saturating_sub(1) / 2).copied()
}

/// Whether `lag` is far above the median of `all`.
pub fn is_outlier(lag: Duration, all: impl Iterator<Item = Duration>) -> bool {
    usual(all).is_some_and(|usual| lag > 2 * usual + 4 * NOISE)
}
