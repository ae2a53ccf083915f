//! The copies of other homes' outcomes that a place keeps as their witness. `state/outcome_copies.rs` explains them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::outcomes::Outcomes;
use crate::agent::launch::KnownLaunch;
use crate::agent::report::Outcome;
use crate::common::ledger::Ledger;
use crate::ids::{Era, LaunchKey, Name, PlaceId, owner_of};

/// Names one list of outcomes. The stand-in of a lost home begins new lists, in a new era.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListId {
    pub home: PlaceId,
    pub era: Era,
    pub batch: Name,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witnessed {
    lists: BTreeMap<ListId, CopiedList>,
    bytes: Ledger,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CopiedList {
    /// In the order of their arrival.
    pub outcomes: Outcomes,
    programs: BTreeSet<ProgramHash>,
    /// How many of them the stand-in of this era has taken.
    returned: (Era, u64),
}

impl CopiedList {
    /// The positions of those that the stand-in of this era has yet to take.
    pub fn unreturned(&self, era: Era) -> Range<u64> {
        (if self.returned.0 == era { self.returned.1 } else { 0 })..self.outcomes.len()
    }
}

impl Witnessed {
    pub fn bytes(&self) -> &Ledger {
        &self.bytes
    }

    pub fn get(&self, id: &ListId) -> Option<&CopiedList> {
        self.lists.get(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ListId, &CopiedList)> {
        self.lists.iter()
    }

    /// The lists that a home began before this era.
    pub fn before(&self, home: PlaceId, era: Era) -> impl Iterator<Item = (&ListId, &CopiedList)> {
        let first_of = |era| ListId { home, era, batch: Name::default() };
        self.lists.range(first_of(Era::default())..first_of(era))
    }

    pub fn launches(&self) -> impl Iterator<Item = KnownLaunch> {
        self.lists.iter().flat_map(|(ListId { home, batch, .. }, list)| {
            let key = |id: &Name| LaunchKey { batch: batch.clone(), id: id.clone() };
            list.outcomes.ids().map(move |id| KnownLaunch::new(key(id), *home))
        })
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.lists.values().flat_map(|list| list.programs.iter().copied())
    }

    /// Adds the outcomes that it lacks, and returns whether that filled a block.
    pub fn add(&mut self, id: &ListId, outcomes: Vec<Arc<Outcome>>) -> bool {
        let list = self.lists.entry(id.clone()).or_default();
        let (old_bytes, mut has_filled) = (list.outcomes.stored_bytes(), false);
        for outcome in outcomes {
            if !list.outcomes.contains(&outcome.id) {
                list.programs.extend(outcome.program());
                has_filled |= list.outcomes.push(outcome);
            }
        }
        self.bytes.replace(owner_of(&id.batch), old_bytes, list.outcomes.stored_bytes());
        has_filled
    }

    pub fn note_returned(&mut self, id: &ListId, era: Era, count: u64) {
        if let Some(list) = self.lists.get_mut(id) {
            list.returned = list.returned.max((era, count));
        }
    }

    pub fn remove(&mut self, is_unwanted: impl Fn(&ListId) -> bool) {
        for (id, list) in self.lists.extract_if(.., |id, _| is_unwanted(id)) {
            self.bytes.subtract(owner_of(&id.batch), list.outcomes.stored_bytes());
        }
    }

    /// See [`Outcomes::share_blocks_of`].
    pub fn share_blocks_of(&mut self, earlier: &Witnessed, batch: &Name) {
        for (id, own) in self.lists.iter_mut().filter(|(id, _)| id.batch == *batch) {
            if let Some(other) = earlier.lists.get(id) {
                own.outcomes.share_blocks_of(&other.outcomes);
            }
        }
    }
}
