//! The history of one SKU at one depot, checked exactly without being kept.
//!
//! A visit saw `(rev, qty)` and left `(rev + 1, qty + correction)`. Visits are heard of in any
//! order, as their agents end. Those with consecutive `rev`s are checked against each other and
//! merged into a [`Run`], of which only the two ends matter. Between two runs lies a visit by an
//! agent that is still under way, so memory follows the agents in flight, and not the night's length.

use serde::{Deserialize, Serialize};

/// A row of the inventory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Row {
    pub qty: i64,
    pub rev: u32,
}

/// Consecutive visits, which took the row from one value to another.
#[derive(Clone, Copy)]
struct Run {
    from: Row,
    to: Row,
}

pub struct Chain {
    /// Where the unbroken run from the opening row ends.
    settled: Row,
    /// In order, with a gap before each.
    ahead: Vec<Run>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Break {
    #[error("rev {0} was seen twice")]
    Repeated(u32),
    #[error("rev {0} was seen by nobody, though a later one was")]
    Skipped(u32),
    #[error("rev {rev} was seen with qty {seen}, but the one before left {left}")]
    WrongQuantity { rev: u32, seen: i64, left: i64 },
}

impl Chain {
    pub fn new(opening_quantity: i64) -> Chain {
        Chain { settled: Row { qty: opening_quantity, rev: 0 }, ahead: Vec::new() }
    }

    /// A visit with a wrong quantity still takes its place, so that one fault is reported once.
    pub fn add(&mut self, seen: Row, correction: i64) -> Result<(), Break> {
        let position = self.ahead.partition_point(|run| run.from.rev <= seen.rev);
        let before = self.end_before(position);
        if seen.rev < before.rev {
            return Err(Break::Repeated(seen.rev));
        }
        let left = Row { qty: seen.qty.wrapping_add(correction), rev: seen.rev.saturating_add(1) };
        self.ahead.insert(position, Run { from: seen, to: left });
        let with_next = self.join(position + 1);
        let with_previous = self.join(position);
        // Or in a long night every chain would keep room for the most gaps that it ever had.
        if self.ahead.is_empty() {
            self.ahead = Vec::new();
        }
        with_previous.and(with_next)
    }

    /// What the table must hold, once every visit has been added.
    pub fn end(&self) -> Result<Row, Break> {
        if self.ahead.is_empty() { Ok(self.settled) } else { Err(Break::Skipped(self.settled.rev)) }
    }

    /// Merges the run at `position` into the one before it, if there is no gap between them.
    fn join(&mut self, position: usize) -> Result<(), Break> {
        let Some(&run) = self.ahead.get(position) else { return Ok(()) };
        let end = self.end_before(position);
        if end.rev != run.from.rev {
            return Ok(());
        }
        let left = std::mem::replace(end, run.to).qty;
        self.ahead.remove(position);
        if left == run.from.qty {
            return Ok(());
        }
        Err(Break::WrongQuantity { rev: run.from.rev, seen: run.from.qty, left })
    }

    fn end_before(&mut self, position: usize) -> &mut Row {
        match position {
            0 => &mut self.settled,
            _ => &mut self.ahead[position - 1].to,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seen(rev: u32) -> Row {
        Row { qty: 100 + 2 * i64::from(rev), rev }
    }

    #[test]
    fn visits_may_come_in_any_order_and_each_only_once() {
        for seed in 0..200 {
            let mut revs: Vec<u32> = (0..30).collect();
            fastrand::Rng::with_seed(seed).shuffle(&mut revs);
            let mut chain = Chain::new(100);
            for (count, rev) in revs.iter().enumerate() {
                assert_eq!(chain.add(seen(*rev), 2), Ok(()));
                for again in &revs[..=count] {
                    assert_eq!(chain.add(seen(*again), 2), Err(Break::Repeated(*again)));
                }
            }
            assert_eq!(chain.end(), Ok(seen(30)));
        }
    }

    #[test]
    fn a_wrong_quantity_is_caught_in_any_order() {
        for seed in 0..200 {
            let mut revs: Vec<u32> = (0..10).collect();
            fastrand::Rng::with_seed(seed).shuffle(&mut revs);
            let wrong = seed as u32 % 10;
            let row = |rev| Row { qty: seen(rev).qty + i64::from(rev >= wrong), rev };
            let mut chain = Chain::new(100);
            assert_eq!(revs.iter().filter(|rev| chain.add(row(**rev), 2).is_err()).count(), 1);
        }
    }

    #[test]
    fn one_slow_agent_costs_one_run() {
        let mut chain = Chain::new(100);
        (1..100_000).for_each(|rev| chain.add(seen(rev), 2).unwrap());
        assert_eq!(chain.ahead.len(), 1);
        assert_eq!(chain.end(), Err(Break::Skipped(0)));
    }
}
