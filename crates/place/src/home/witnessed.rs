//! The copies of other homes' outcomes that a place keeps as their witness. `state/outcome_copies.rs` explains them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::outcomes::{OutcomeList, OutcomeStore};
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
    pub outcomes: OutcomeList,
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

    pub fn launches(&self, store: &OutcomeStore) -> impl Iterator<Item = KnownLaunch> {
        self.lists.iter().flat_map(|(ListId { home, batch, .. }, list)| {
            let key = |id| LaunchKey { batch: batch.clone(), id };
            store.read(list.outcomes).ids_from(0).map(move |id| KnownLaunch::new(key(id), *home))
        })
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.lists.values().flat_map(|list| list.programs.iter().copied())
    }

    /// Adds the outcomes that it lacks.
    pub fn add(&mut self, store: &mut OutcomeStore, id: &ListId, outcomes: Vec<Arc<Outcome>>) {
        let new = || CopiedList { outcomes: store.new_list(), ..CopiedList::default() };
        let list = self.lists.entry(id.clone()).or_insert_with(new);
        let old_bytes = list.outcomes.stored_bytes();
        for outcome in outcomes {
            if !store.read(list.outcomes).contains(&outcome.id) {
                list.programs.extend(outcome.program());
                store.push(&mut list.outcomes, outcome);
            }
        }
        self.bytes.replace(owner_of(&id.batch), old_bytes, list.outcomes.stored_bytes());
    }

    pub fn note_returned(&mut self, id: &ListId, era: Era, count: u64) {
        if let Some(list) = self.lists.get_mut(id) {
            list.returned = list.returned.max((era, count));
        }
    }

    pub fn remove(&mut self, store: &mut OutcomeStore, is_unwanted: impl Fn(&ListId) -> bool) {
        for (id, list) in self.lists.extract_if(.., |id, _| is_unwanted(id)) {
            store.drop_list(list.outcomes);
            self.bytes.subtract(owner_of(&id.batch), list.outcomes.stored_bytes());
        }
    }
}
