//! The sum of the nodes' histories, as far as this node has fetched them.
//!
//! A history is a series of counts, one for each fixed interval of time, which is called a *step*
//! here. Only the sum is kept, with a cursor for each node, so every step of every node is fetched
//! and added once. Each step also counts the nodes that have not reported all of it, so that an
//! incomplete sum can be marked as partial.

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_api::Sample;
use waypoint_node::{HistoryPage, NodeId, STEP, STEPS_KEPT, Tally};
use waypoint_place::Timestamp;

/// A step is shown this long after its end, so that it has also ended on nodes whose clocks are
/// slightly behind.
const SETTLING_MICROS: u64 = 500_000;

#[derive(Default)]
pub struct Past {
    /// The steps, numbered by this node's wall clock.
    steps: BTreeMap<u64, Step>,
    cursors: BTreeMap<NodeId, Cursor>,
    /// The first step that is not shown yet.
    end: u64,
    members: usize,
}

struct Step {
    tally: Tally,
    /// How many nodes have not reported the whole step yet.
    missing: usize,
}

struct Cursor {
    started: Timestamp,
    /// The next step to fetch, in the other node's numbering.
    next: u64,
    /// What to add to that node's step numbers to get this node's, because their clocks may differ.
    shift: i64,
}

impl Past {
    pub fn advance(&mut self, now: Timestamp, members: usize) {
        self.end = HistoryPage::step_of(Timestamp(now.0.saturating_sub(SETTLING_MICROS)));
        self.members = members;
        // The upper bound matters if the clock has been set back.
        let kept = self.end.saturating_sub(STEPS_KEPT)..self.end + STEPS_KEPT;
        self.steps.retain(|step, _| kept.contains(step));
    }

    pub fn next_step_of(&self, node: NodeId) -> u64 {
        self.cursors.get(&node).map_or(0, |cursor| cursor.next)
    }

    /// Adds a page of a node's history, which must have been requested from [`Past::next_step_of`].
    /// Returns whether the node has no further pages.
    pub fn add(&mut self, node: NodeId, page: &HistoryPage, now: Timestamp) -> bool {
        let behind = (now.0 as f64 - page.now.0 as f64) / STEP.as_micros() as f64;
        let fresh = Cursor { started: page.started, next: 0, shift: behind.round() as i64 };
        let cursor = self.cursors.entry(node).or_insert(Cursor { ..fresh });
        if cursor.started != page.started {
            *cursor = fresh;
            return false;
        }
        // The shift changes only when the clocks have really drifted, because each change makes a
        // step count twice or not at all.
        if (behind - cursor.shift as f64).abs() > 1.0 {
            cursor.shift = fresh.shift;
        }
        cursor.next = page.until;
        let shift = cursor.shift;
        // The step in which the node started is incomplete, because any counts from before its
        // restart are lost.
        let first_whole = HistoryPage::step_of(page.started) + 1;
        for step in (page.from.max(first_whole)..page.until).take(STEPS_KEPT as usize) {
            let step = self.step(step.saturating_add_signed(shift));
            step.missing = step.missing.saturating_sub(1);
        }
        for (step, tally) in &page.tallies {
            self.step(step.saturating_add_signed(shift)).tally.add(tally);
        }
        page.is_last()
    }

    fn step(&mut self, number: u64) -> &mut Step {
        let missing = self.members;
        self.steps.entry(number).or_insert(Step { tally: Tally::default(), missing })
    }

    pub fn samples(&self) -> Vec<Sample> {
        let first = self.steps.keys().next().map_or(self.end, |first| *first);
        let unknown = Step { tally: Tally::default(), missing: 1 };
        let numbers = first.max(self.end.saturating_sub(STEPS_KEPT))..self.end;
        numbers.map(|number| sample(number, self.steps.get(&number).unwrap_or(&unknown))).collect()
    }
}

fn sample(number: u64, Step { tally, missing }: &Step) -> Sample {
    let millis = |time: Duration| time.as_micros() as f64 / 1000.0;
    Sample {
        time: (number * STEP.as_secs()) as f64,
        partial: *missing > 0,
        hops_per_second: tally.hops as f64 / STEP.as_secs_f64(),
        refusals_per_second: tally.refusals as f64 / STEP.as_secs_f64(),
        hop_ms_p50: tally.hop_times.quantile(0.5).map(millis),
        hop_ms_p99: tally.hop_times.quantile(0.99).map(millis),
        launches_ended: tally.launches_ended,
        launches_failed: tally.launches_failed,
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// A second into the step.
    fn during(step: u64) -> Timestamp {
        Timestamp(step * STEP.as_micros() as u64 + 1_000_000)
    }

    /// Of a node that takes one hop a second.
    fn page(started: u64, steps: Range<u64>) -> HistoryPage {
        let tally = Tally { hops: STEP.as_secs(), ..Tally::default() };
        let (from, until) = (steps.start, steps.end);
        let tallies = steps.map(|step| (step, tally.clone())).collect();
        HistoryPage { started: during(started), now: during(until), from, until, tallies }
    }

    fn shown(past: &Past) -> Vec<(f64, bool)> {
        past.samples().iter().map(|sample| (sample.hops_per_second, sample.partial)).collect()
    }

    #[test]
    fn nodes_whose_clocks_differ_are_lined_up() {
        let mut past = Past::default();
        past.advance(during(103), 2);
        assert!(past.add(NodeId(0), &page(100, 100..103), during(103)));
        assert!(past.add(NodeId(1), &page(9000, 9000..9003), during(103)));
        assert_eq!(shown(&past), [(2.0, true), (2.0, false), (2.0, false)]);
        assert_eq!(past.next_step_of(NodeId(1)), 9003);
    }

    #[test]
    fn what_a_restart_lost_is_partial_and_what_was_fetched_before_it_stays() {
        let mut past = Past::default();
        past.advance(during(102), 1);
        past.add(NodeId(0), &page(50, 100..102), during(102));

        past.advance(during(105), 1);
        assert!(!past.add(NodeId(0), &page(103, 103..105), during(105)));
        assert_eq!(past.next_step_of(NodeId(0)), 0);
        assert!(past.add(NodeId(0), &page(103, 103..105), during(105)));
        let expected = [(1.0, false), (1.0, false), (0.0, true), (1.0, true), (1.0, false)];
        assert_eq!(shown(&past), expected);
    }
}
