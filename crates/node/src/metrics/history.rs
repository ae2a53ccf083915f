//! The node's activity over the last hour, in intervals of five seconds called *steps* (unrelated to an
//! agent's steps). The history is kept in memory only.
//!
//! A step is closed by the first round after its end, however late that comes, and a step in which
//! nothing happened is not stored. An idle node therefore needs no timer and no memory for its history.
//!
//! Steps are numbered from 1970, using the wall clock at the node's start plus the monotonic time
//! since. Nodes whose clocks agree thus have the same steps. Each page includes its node's current
//! time, so that a reader can align nodes whose clocks disagree.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waypoint_place::{Counters, Moment, Timestamp};

use super::Histogram;
use crate::now::Now;

pub const STEP: Duration = Duration::from_secs(5);
pub const STEPS_KEPT: u64 = 720;
const STEP_MICROS: u64 = STEP.as_micros() as u64;
/// Keeps a page to a few KiB, so that it can take any route that a status can.
const TALLIES_PER_PAGE_MAX: usize = 48;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub hops: u64,
    pub refusals: u64,
    pub launches_ended: u64,
    pub launches_failed: u64,
    pub hop_times: Histogram,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPage {
    /// When the node started. After a restart, the same step numbers may stand for different times.
    pub started: Timestamp,
    pub now: Timestamp,
    /// The page covers the steps in `from..until`.
    pub from: u64,
    pub until: u64,
    /// By step. Nothing happened in those that are left out.
    pub tallies: Vec<(u64, Tally)>,
}

pub struct History {
    start: Now,
    closed: VecDeque<(u64, Tally)>,
    step: u64,
    open: Tally,
    /// The hop times of all the steps before the open one.
    hop_times: Histogram,
}

impl Tally {
    pub fn add(&mut self, other: &Tally) {
        self.hops = self.hops.saturating_add(other.hops);
        self.refusals = self.refusals.saturating_add(other.refusals);
        self.launches_ended = self.launches_ended.saturating_add(other.launches_ended);
        self.launches_failed = self.launches_failed.saturating_add(other.launches_failed);
        self.hop_times.add(&other.hop_times);
    }
}

impl HistoryPage {
    /// A reader that wants no steps asks for those since this one.
    pub const NO_STEPS: u64 = u64::MAX;

    /// The answer to such a reader. With no steps to align, its time can follow a clock that has been set.
    pub fn without_steps(now: Timestamp) -> HistoryPage {
        HistoryPage { now, from: Self::NO_STEPS, until: Self::NO_STEPS, ..HistoryPage::default() }
    }

    pub fn step_of(time: Timestamp) -> u64 {
        time.0 / STEP_MICROS
    }

    /// Whether it reaches the last step that has ended.
    pub fn is_last(&self) -> bool {
        self.until >= HistoryPage::step_of(self.now)
    }
}

impl History {
    pub fn new(start: Now) -> History {
        let step = HistoryPage::step_of(start.wall_clock);
        let (closed, open, hop_times) = Default::default();
        History { start, closed, step, open, hop_times }
    }

    fn time_at(&self, now: Moment) -> Timestamp {
        let running_micros = now.0.saturating_sub(self.start.moment.0);
        Timestamp(self.start.wall_clock.0.saturating_add(running_micros))
    }

    pub fn advance(&mut self, now: Moment) {
        let step = HistoryPage::step_of(self.time_at(now));
        if step <= self.step {
            return;
        }
        let ended = std::mem::replace(&mut self.step, step);
        if self.open != Tally::default() {
            self.hop_times.add(&self.open.hop_times);
            self.closed.push_back((ended, std::mem::take(&mut self.open)));
        }
        while self.closed.pop_front_if(|(oldest, _)| *oldest + STEPS_KEPT < step).is_some() {}
    }

    pub fn count_record(&mut self, counters: Counters) {
        self.open.hops += counters.hops;
        self.open.refusals += counters.refusals;
        self.open.launches_ended += counters.launches_ended;
        self.open.launches_failed += counters.launches_failed;
    }

    pub fn count_hop_time(&mut self, time: Duration) {
        self.open.hop_times.record(time);
    }

    /// Since the node started.
    pub fn hop_times(&self) -> Histogram {
        let mut all = self.hop_times.clone();
        all.add(&self.open.hop_times);
        all
    }

    /// The steps that have ended, from `since` or else from the oldest that is known.
    pub fn page(&mut self, now: Moment, since: u64) -> HistoryPage {
        self.advance(now);
        let first = HistoryPage::step_of(self.start.wall_clock);
        let from = since.max(first).max(self.step.saturating_sub(STEPS_KEPT)).min(self.step);
        let mut rest = self.closed.range(self.closed.partition_point(|(step, _)| *step < from)..);
        let tallies = rest.by_ref().take(TALLIES_PER_PAGE_MAX).cloned().collect();
        let until = rest.next().map_or(self.step, |(step, _)| *step);
        HistoryPage { started: self.start.wall_clock, now: self.time_at(now), from, until, tallies }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE_HOP: Counters = Counters {
        hops: 1,
        refusals: 0,
        steps: 0,
        long_steps: 0,
        conflicts: 0,
        letters: 0,
        launches_ended: 0,
        launches_failed: 0,
    };

    fn at(step: u64) -> Moment {
        Moment(step * STEP_MICROS)
    }

    #[test]
    fn what_came_before_a_long_sleep_stays_in_its_own_step() {
        let mut history = History::new(Now::default());
        history.advance(at(3));
        history.count_record(ONE_HOP);
        let page = history.page(at(100), 0);
        assert_eq!((page.from, page.until), (0, 100));
        assert_eq!(page.tallies, [(3, Tally { hops: 1, ..Tally::default() })]);
    }

    #[test]
    fn pages_give_each_step_of_the_last_hour_once() {
        let mut history = History::new(Now::default());
        for step in 0..2000 {
            history.advance(at(step));
            history.count_record(ONE_HOP);
        }
        let (mut steps, mut since) = (Vec::new(), 0);
        while since < 2000 {
            let page = history.page(at(2000), since);
            steps.extend(page.tallies.iter().map(|(step, _)| *step));
            assert_eq!(page.is_last(), page.until == 2000);
            since = page.until;
        }
        assert!(steps.into_iter().eq(2000 - STEPS_KEPT..2000));
        assert_eq!(history.closed.len() as u64, STEPS_KEPT);
    }
}
