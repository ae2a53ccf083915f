//! What a registry does so that the commands on a batch need no place but its registries and its homes.
//!
//! **It notes the batch's homes.** Every launch is claimed before it reaches its home, so the lists of a batch's
//! registries add up to all its homes. A list is begun only with the registry's first claim in the batch, and is dropped if a
//! claim comes by any other way. So a batch that has claims and no list, such as one from before format 15, may have
//! any home. So may one whose registry has been lost, because a stand-in keeps no lists.
//!
//! **It passes on that the batch is closed.** Agents and copies of outcomes may be anywhere, so every place must
//! learn that a batch is cancelled or forgotten. One that does not answer the client is sent a letter instead, which
//! waits in the registry's outbox for as long as the outage lasts.
//!
//! Only so many letters wait for one place. The last is *blank*, and stands for all the names that have been left out. When
//! it has arrived, the registry sends its whole list.

use std::collections::BTreeSet;

use super::options::StateOption;
use super::{Event, Item, State};
use crate::command::{BatchChoice, ClosedBatches};
use crate::common::version::{VERSION_15, VERSION_16};
use crate::handoff::letter::Letter;
use crate::ids::{Name, PlaceId};
use crate::store::map::Value;
use crate::store::shelf::{Shelf, Shelved};

const LETTERS_WAITING_MAX: usize = 16;

/// By batch. A list lasts no longer than the claims that it is about.
pub type BatchHomes = Shelf<Name, BTreeSet<PlaceId>>;

impl Value for BTreeSet<PlaceId> {
    fn memory_bytes(&self) -> usize {
        2 * size_of::<PlaceId>() * self.len()
    }
}

impl Shelved for BTreeSet<PlaceId> {}

impl State {
    pub(super) fn batch_homes(&self) -> Option<&BatchHomes> {
        self.options.iter().find_map(|option| {
            if let StateOption::BatchHomes(all) = option { Some(all) } else { None }
        })
    }

    pub(super) fn batch_homes_mut(&mut self) -> Option<&mut BatchHomes> {
        self.options.iter_mut().find_map(|option| {
            if let StateOption::BatchHomes(all) = option { Some(all) } else { None }
        })
    }

    fn change_batch_homes(&mut self, change: impl FnOnce(&mut BatchHomes)) {
        let is_listed = |it: &mut StateOption| matches!(it, StateOption::BatchHomes(_));
        let mut all = match self.options.extract_if(.., is_listed).next() {
            Some(StateOption::BatchHomes(all)) => all,
            _ => BatchHomes::default(),
        };
        change(&mut all);
        // An empty shelf may have keys to delete.
        let is_kept = !all.is_empty() || self.version >= VERSION_16;
        self.options.extend(is_kept.then_some(StateOption::BatchHomes(all)));
    }

    fn list_of_homes(&self, batch: &Name) -> Option<&BTreeSet<PlaceId>> {
        self.batch_homes()?.get(batch)
    }

    pub(super) fn has_own_claims_in(&self, batch: &Name) -> bool {
        self.homes.get(&self.id).is_some_and(|own| own.claims.has_any_in(batch))
    }

    /// Whether a registry must note the home before it claims a launch for it.
    pub(crate) fn must_note_home(&self, batch: &Name, home: PlaceId) -> bool {
        let is_first = || self.version >= VERSION_15 && !self.has_own_claims_in(batch);
        self.list_of_homes(batch).map_or_else(is_first, |homes| !homes.contains(&home))
    }

    pub(super) fn note_home(&mut self, batch: Name, home: PlaceId) {
        self.change_batch_homes(|all| {
            _ = all.get_or_insert_with(&batch, BTreeSet::new).insert(home)
        });
    }

    pub(super) fn drop_list_of_homes(&mut self, batch: &Name) {
        if self.list_of_homes(batch).is_some() {
            self.change_batch_homes(|all| _ = all.remove(batch));
        }
    }

    /// The homes of the launches that a registry has claimed in these batches, unless some batch has no list.
    pub(crate) fn recorded_homes(&self, choice: &BatchChoice) -> Option<Vec<PlaceId>> {
        let batches = match choice {
            BatchChoice::Named(batch) => {
                Vec::from_iter(self.has_own_claims_in(batch).then(|| batch.clone()))
            }
            BatchChoice::WithPrefix(prefix) => {
                self.homes.get(&self.id)?.claims.batch_names_under(prefix).collect()
            }
        };
        let mut homes = BTreeSet::new();
        for batch in &batches {
            homes.extend(self.list_of_homes(batch)?);
        }
        Some(homes.into_iter().collect())
    }

    pub(super) fn pass_closed(
        &mut self,
        closed: &ClosedBatches,
        places: &[PlaceId],
        events: &mut Vec<Event>,
    ) {
        let blank = ClosedBatches::blank();
        for &place in places {
            let waiting = self.outbox.towards(place).filter_map(|(_, item)| match item {
                Item::Letter(letter) if let Letter::ClosedBatches(it) = &**letter => Some(it),
                _ => None,
            });
            let waiting = Vec::from_iter(waiting);
            if waiting.contains(&&blank) {
                continue;
            }
            let sent = if waiting.len() < LETTERS_WAITING_MAX { closed } else { &blank };
            self.outbox.push(place, Item::letter(Letter::ClosedBatches(sent.clone())), events);
        }
    }

    /// Acts on the verdict on a letter to `to`, if the letter was blank.
    pub(super) fn settle_closed_names(
        &mut self,
        to: PlaceId,
        letter: &Letter,
        events: &mut Vec<Event>,
    ) {
        if matches!(letter, Letter::ClosedBatches(it) if *it == ClosedBatches::blank())
            && self.version >= VERSION_15
        {
            let all = self.closed_batches();
            if all != ClosedBatches::blank() {
                self.outbox.push(to, Item::letter(Letter::ClosedBatches(all)), events);
            }
        }
    }
}
