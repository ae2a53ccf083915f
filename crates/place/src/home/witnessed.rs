//! The copies of other homes' outcomes that a place keeps as their witness. `state/outcome_copies.rs` explains them.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::outcomes::{OutcomeList, OutcomeStore};
use crate::agent::launch::KnownLaunch;
use crate::agent::report::Outcome;
use crate::common::ledger::Ledger;
use crate::ids::{Era, LaunchKey, Name, PlaceId, owner_of};
use crate::store::key::Key;
use crate::store::map::Value;
use crate::store::shelf::{Mark, Shelf, ShelfKey, Shelved};

/// Names one list of outcomes. The stand-in of a lost home begins new lists, in a new era.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListId {
    pub home: PlaceId,
    pub era: Era,
    pub batch: Name,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witnessed {
    pub(super) lists: Shelf<ListId, CopiedList>,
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

impl Key for ListId {
    fn write(&self, bytes: &mut Vec<u8>) {
        (self.home, self.era).write(bytes);
        self.batch.write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Key::read(bytes).map(|((home, era), batch)| ListId { home, era, batch })
    }
}

impl ShelfKey for ListId {
    fn name(&self) -> &Name {
        &self.batch
    }
}

impl Value for CopiedList {
    fn memory_bytes(&self) -> usize {
        2 * size_of::<ProgramHash>() * self.programs.len()
    }
}

impl Shelved for CopiedList {
    fn marks(&self, _: &Name) -> Vec<(Mark, u64)> {
        self.programs.iter().map(|it| (Mark::Program(*it), 1)).collect()
    }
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

    pub fn iter(&self) -> impl Iterator<Item = (ListId, Cow<'_, CopiedList>)> {
        self.lists.iter()
    }

    /// The lists that a home began before this era.
    pub fn before(
        &self,
        home: PlaceId,
        era: Era,
    ) -> impl Iterator<Item = (ListId, Cow<'_, CopiedList>)> {
        self.of_home(home).take_while(move |(id, _)| id.era < era)
    }

    fn of_home(&self, home: PlaceId) -> impl Iterator<Item = (ListId, Cow<'_, CopiedList>)> {
        let first = ListId { home, era: Era::default(), batch: Name::default() };
        self.lists.starting_at(Some(first)).take_while(move |(id, _)| id.home == home)
    }

    /// The lists of one batch. This reads a few keys for each home and era, however many batches those have.
    pub fn lists_of(&self, batch: &Name) -> impl Iterator<Item = ListId> {
        let first_from = |from| self.lists.starting_at(from).next().map(|(id, _)| id);
        let after = move |&ListId { home, era, .. }: &ListId| {
            first_from(Some(ListId { home, era: Era(era.0 + 1), batch: Name::default() }))
        };
        let groups = std::iter::successors(first_from(None), after);
        groups.map(|id| ListId { batch: batch.clone(), ..id }).filter(|id| self.lists.contains(id))
    }

    pub fn launches(&self, store: &OutcomeStore) -> impl Iterator<Item = KnownLaunch> {
        self.lists.iter().flat_map(|(ListId { home, batch, .. }, list)| {
            let key = move |id| LaunchKey { batch: batch.clone(), id };
            store.read(list.outcomes).ids_from(0).map(move |id| KnownLaunch::new(key(id), home))
        })
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        let active = self.lists.active().values().flat_map(|list| list.programs.iter().copied());
        active.chain(self.lists.shelved_programs())
    }

    /// Adds the outcomes that it lacks.
    pub fn add(&mut self, store: &mut OutcomeStore, id: &ListId, outcomes: Vec<Arc<Outcome>>) {
        let new = || CopiedList { outcomes: store.new_list(), ..CopiedList::default() };
        let list = self.lists.get_or_insert_with(id, new);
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

    pub fn remove_batch(&mut self, store: &mut OutcomeStore, batch: &Name) {
        self.remove(store, self.lists_of(batch).collect());
    }

    pub fn remove_home(&mut self, store: &mut OutcomeStore, home: PlaceId) {
        self.remove(store, self.of_home(home).map(|(id, _)| id).collect());
    }

    fn remove(&mut self, store: &mut OutcomeStore, ids: Vec<ListId>) {
        for id in ids {
            let Some(list) = self.lists.remove(&id) else { continue };
            store.drop_list(list.outcomes);
            self.bytes.subtract(owner_of(&id.batch), list.outcomes.stored_bytes());
        }
    }
}
