//! Counting the cancelled children that a batch's counts have left out, because their launches ended before version 14.
//!
//! Nothing says which launches those were. So after the switch to version 16 the place reads every batch that has an outcome
//! without times, a few outcomes for each `Change::Rouse`, and raises the counts that turn out to be too low.

use serde::{Deserialize, Serialize};

use super::State;
use super::options::StateOption;
use crate::command::failure_groups::FailureGroups;
use crate::ids::{Name, PlaceId};

const OUTCOMES_AT_ONCE: usize = 4;

/// How far it has got.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recount {
    home: PlaceId,
    batch: Name,
    position: u64,
    found: FailureGroups,
}

impl State {
    pub(super) fn begin_recount(&mut self) {
        if self.homes.values().any(|home| home.batches.keys().next().is_some()) {
            self.options.push(StateOption::Recount(Box::default()));
        }
    }

    pub(super) fn is_recounting(&self) -> bool {
        self.options.iter().any(|it| matches!(it, StateOption::Recount(_)))
    }

    pub(super) fn recount_next_outcomes(&mut self) -> Option<()> {
        let is_it = |it: &mut _| matches!(it, StateOption::Recount(_));
        let StateOption::Recount(recount) = self.options.extract_if(.., is_it).next()? else {
            return None;
        };
        let rest = self.continue_recount(*recount)?;
        self.options.push(StateOption::Recount(Box::new(rest)));
        Some(())
    }

    fn continue_recount(&mut self, mut at: Recount) -> Option<Recount> {
        let (clock, is_frozen) = (self.time_of_day(), self.lifecycle.is_frozen());
        // A place that hands its homes over must leave them as they are.
        let (&id, home) = self.homes.range_mut(at.home..).next().filter(|_| !is_frozen)?;
        let first = Some(at.batch.clone()).filter(|_| id == at.home);
        let Some((name, list)) =
            home.batches.starting_at(first).map(|it| (it.0, it.1.outcomes)).next()
        else {
            return Some(Recount { home: PlaceId(id.0 + 1), ..Recount::default() });
        };
        if (id, &name) != (at.home, &at.batch) {
            at = Recount { home: id, batch: name.clone(), ..Recount::default() };
        }
        let next = Recount { home: id, batch: format!("{name}\0").into(), ..Recount::default() };
        for outcome in home.outcome_store.read(list).starting_at(at.position).take(OUTCOMES_AT_ONCE)
        {
            if at.position == 0 && outcome.particulars().is_some_and(|it| it.ended_at.is_some()) {
                return Some(next);
            }
            at.position += 1;
            for child in outcome.cancelled_children(clock) {
                at.found.of(&child).failed_children += 1;
            }
        }
        if at.position < list.len() {
            return Some(at);
        }
        if !at.found.0.is_empty() {
            home.batch_mut(&name).raise_counts_to(at.found);
        }
        Some(next)
    }
}
