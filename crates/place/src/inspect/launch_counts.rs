//! How many launches each owner has, by their status. The batches keep the counts, so no launch is read.

use std::collections::BTreeMap;

use crate::common::tick_names::is_plan;
use crate::ids::{Name, owner_of};
use crate::state::State;
use crate::store::shelf::Mark;

/// By owner. Every owner that has a batch is listed, even if its counts are zero.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LaunchCounts(pub BTreeMap<Name, StatusCounts>);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StatusCounts {
    /// Not including those that are held.
    pub running: u64,
    pub held: u64,
    pub failed: u64,
}

impl LaunchCounts {
    pub(crate) fn of(state: &State) -> LaunchCounts {
        let mut counts = LaunchCounts::default();
        // A frozen place has given its homes to a successor, which may count them by now.
        let homes = state.homes.values().filter(|_| !state.lifecycle.is_frozen());
        for (name, batch) in
            homes.clone().flat_map(|home| home.batches.active()).filter(|(name, _)| !is_plan(name))
        {
            let tally = batch.tally();
            let running = tally.running.saturating_sub(tally.held);
            counts.add(
                owner_of(name),
                StatusCounts { running, held: tally.held, failed: tally.failed },
            );
        }
        for (mark, count) in homes.flat_map(|home| home.batches.marks()) {
            match mark {
                Mark::Batches(owner) => counts.add(owner, StatusCounts::default()),
                Mark::FailedLaunches(owner) => {
                    counts.add(owner, StatusCounts { failed: count, ..StatusCounts::default() })
                }
                Mark::Entries | Mark::Program(_) => {}
            }
        }
        counts
    }

    pub fn absorb(&mut self, other: &LaunchCounts) {
        other.0.iter().for_each(|(owner, counts)| self.add(owner, *counts));
    }

    fn add(&mut self, owner: &str, StatusCounts { running, held, failed }: StatusCounts) {
        let sum = self.0.entry(owner.into()).or_default();
        (sum.running, sum.held, sum.failed) =
            (sum.running + running, sum.held + held, sum.failed + failed);
    }
}
