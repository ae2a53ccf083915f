//! Measuring and comparing latencies. Commits and acknowledgements use the same average, and the same
//! rule for what is slow.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

/// The average covers at least this many samples, or fewer if they add up to `AVERAGED_SPAN`.
const AVERAGED_COUNT: u32 = 32;
const AVERAGED_SPAN: Duration = Duration::from_secs(2);
/// An acknowledgement that is still missing after this long is recorded as this long.
pub const SAMPLE_MAX: Duration = Duration::from_millis(500);
/// A smaller difference may be caused by the operating system's scheduler alone.
const NOISE: Duration = Duration::from_millis(5);
/// A latency is slow if it is more than this many times the median, and more than `SLOW_MIN`.
const SLOW_FACTOR: u32 = 2;
const SLOW_MIN: Duration = Duration::from_millis(20);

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

/// A moving average. A round with many samples counts as much as all the earlier rounds together.
#[derive(Default)]
pub struct Latency {
    average: Duration,
    /// The sum and the number of this round's samples.
    total: Duration,
    count: u32,
}

impl Latency {
    pub fn note(&mut self, taken: Duration) {
        self.total += taken;
        self.count += 1;
    }

    pub fn mean_of_round(&self) -> Option<Duration> {
        self.total.checked_div(self.count)
    }

    /// Returns the average, which is zero if nothing has been measured.
    pub fn end_round(&mut self) -> Duration {
        let (total, count) = (take(&mut self.total), take(&mut self.count));
        let Some(mean) = total.checked_div(count) else { return self.average };
        let earlier = if self.average.is_zero() { mean } else { self.average };
        let in_span = AVERAGED_SPAN.as_micros() / earlier.max(mean).as_micros().max(1);
        let weight = count.max(in_span.min(AVERAGED_COUNT.into()) as u32);
        self.average = (earlier * weight + total) / (weight + count);
        self.average
    }
}

/// The median of the times, ignoring zeros, which mean that nothing was measured. Of two middle values
/// it is the lower, so that one slow node of two cannot raise it.
pub fn median(mut times: Vec<Duration>) -> Option<Duration> {
    times.retain(|time| !time.is_zero());
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).copied()
}

pub fn is_slow(time: Duration, median: Option<Duration>) -> bool {
    median.is_some_and(|median| time > SLOW_MIN.max(median * SLOW_FACTOR))
}

/// How long each of the node's followers has lately taken to acknowledge. Replicas use this to choose
/// which follower their commits wait for, and which may receive a leadership transfer.
#[derive(Default)]
pub struct FollowerLatencies {
    times: BTreeMap<NodeId, Duration>,
    median: Option<Duration>,
}

impl FollowerLatencies {
    pub fn new(times: BTreeMap<NodeId, Duration>) -> FollowerLatencies {
        FollowerLatencies { median: median(times.values().copied().collect()), times }
    }

    pub fn usual(&self) -> Duration {
        self.median.unwrap_or_default()
    }

    pub fn is_slow(&self, follower: NodeId) -> bool {
        self.times.get(&follower).is_some_and(|time| is_slow(*time, self.median))
    }

    /// Whether commits would be clearly quicker if they waited for `other` instead.
    pub fn is_slower(&self, follower: NodeId, other: NodeId) -> bool {
        let times = self.times.get(&follower).zip(self.times.get(&other));
        times.is_some_and(|(time, other)| *time > *other * 3 / 2 + NOISE)
    }
}
