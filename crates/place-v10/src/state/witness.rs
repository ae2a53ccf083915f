//! Witnesses, which make sure that every acknowledged launch is known at two places.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::{Item, State};
use crate::agent::launch::{ClaimedLaunch, KnownLaunch};
use crate::home::Verdict;
use crate::letter::Letter;
use waypoint_primitives::ids::{LaunchKey, Name, PlaceId, Sequence};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    /// `None` until one is needed, and while no other place is open.
    pub place: Option<PlaceId>,
    /// The launches that are claimed here, and wait for a witness to have their copies.
    pub waiting: BTreeMap<LaunchKey, ClaimedLaunch>,
    pub debt: Debt,
}

/// Whether the place owes copies of the launches that it has already accepted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Debt {
    #[default]
    None,
    Unsent,
    /// The debt is paid once the channel to the witness has reached this floor.
    Sent(Sequence),
}

impl Witness {
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.waiting.values().map(|claimed| claimed.launch.terms.program)
    }

    pub(super) fn owe_copies(&mut self) {
        self.debt = Debt::Unsent;
    }

    pub(super) fn forget(&mut self, batch: &Name) {
        self.waiting.retain(|key, _| key.batch != *batch);
    }
}

impl State {
    pub fn owes_copies(&self) -> bool {
        match (self.witness.debt, self.witness.place) {
            (Debt::Sent(mark), Some(witness)) => self.outbox.floor(witness) < mark,
            (debt, _) => debt != Debt::None,
        }
    }

    pub(super) fn wait_for_witness(&mut self, witness: PlaceId, claimed: ClaimedLaunch) {
        let known = claimed.launch.known();
        self.witness.waiting.insert(known.key.clone(), claimed);
        self.outbox.push(witness, Item::letter(Letter::Copies(vec![known])));
    }

    pub(super) fn choose_witness(&mut self, place: Option<PlaceId>) {
        let owes_copies = self.owes_copies();
        self.witness.place = place;
        let Some(place) = place else {
            self.witness.owe_copies();
            let waiting = std::mem::take(&mut self.witness.waiting);
            return waiting.into_values().for_each(|claimed| self.accept_own(claimed));
        };
        let owed = if owes_copies { self.known_only_here() } else { Vec::new() };
        let is_any_owed = !owed.is_empty();
        let waiting = self.witness.waiting.values().map(|claimed| claimed.launch.known());
        for part in KnownLaunch::in_parts(waiting.chain(owed)) {
            self.outbox.push(place, Item::letter(Letter::Copies(part)));
        }
        let mark = self.outbox.marks().get(&place).copied().filter(|_| is_any_owed);
        self.witness.debt = mark.map_or(Debt::None, Debt::Sent);
    }

    /// The launches whose claims and records are both here, and those that are being cancelled.
    fn known_only_here(&self) -> Vec<KnownLaunch> {
        let homes = || self.homes_held();
        let by_id: BTreeMap<_, _> = homes().collect();
        let is_recorded_here =
            |it: &KnownLaunch| by_id.get(&it.home).is_some_and(|home| home.has_record_of(&it.key));
        // A claim whose verdict has yet to be settled may have its record already.
        let claims = homes().flat_map(|(_, it)| [true, false].map(|is| it.claims.launches(is)));
        let records = homes().flat_map(|(id, home)| home.known_launches(*id));
        let cancelled = records.filter(|launch| launch.is_cancelled);
        let known = claims.flatten().chain(cancelled).filter(is_recorded_here);
        known.map(|launch| self.loss_recovery.with_doubt(launch)).collect()
    }

    /// Acts on the verdict on a letter to `to`, if the letter held copies.
    pub(super) fn settle_copies(&mut self, to: PlaceId, letter: &Letter) {
        // If the witness retires into this place, the copies only come back.
        if self.homes.contains_key(&to) || self.handovers.contains_key(&to) {
            return;
        }
        let Letter::Copies(launches) = letter else { return };
        for launch in launches {
            if let Some(claimed) = self.witness.waiting.remove(&launch.key) {
                self.accept_own(claimed);
            }
        }
    }

    fn accept_own(&mut self, claimed: ClaimedLaunch) {
        self.settle_claim(&claimed, Verdict::Accepted);
        self.launch(claimed);
    }

    pub(super) fn keep_copies(&mut self, at: PlaceId, launches: &[KnownLaunch]) {
        launches.iter().for_each(|launch| self.hear_of_doubt(launch));
        let copies = &mut self.homes.entry(at).or_default().copies;
        for launch in launches.iter().filter(|it| !self.forgotten.contains(&it.key.batch)) {
            copies.learn(launch);
        }
    }
}
