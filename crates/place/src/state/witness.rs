//! Witnesses, which make sure that every acknowledged launch is known at two places.
//!
//! Usually the two are the launch's registrar and its home. But one place may be both, by chance or
//! because it answers for a place that has retired or been lost. It then sends a copy of the claim to
//! another open place, its *witness*, and accepts the launch only once the witness has the copy:
//!
//! ```text
//! client ── launch ──▶ registrar and home ── copy ──────▶ witness
//! client ◀── done ──── registrar and home ◀─ verdict ──── witness
//! ```
//!
//! Any place will do, because a loss recovery asks them all. So the leader chooses another witness when
//! one falls silent (`leader/witness.rs`). A retirement or a loss can bring both traces of a launch
//! together, or destroy one. The place then *owes* its witness a copy of every launch that only it
//! may know of, and the retirement or the loss recovery is not over until they have arrived.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::{Event, Item, State};
use crate::agent::launch::{ClaimedLaunch, KnownLaunch};
use crate::agent::particulars::attach_start;
use crate::handoff::letter::Letter;
use crate::home::Verdict;
use crate::ids::{LaunchKey, Name, PlaceId, Sequence};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    /// `None` until one is needed, and while no other place is open.
    pub place: Option<PlaceId>,
    /// The launches that are claimed here, and wait for a witness to have their copies.
    pub(crate) waiting: BTreeMap<LaunchKey, ClaimedLaunch>,
    pub(crate) debt: Debt,
}

/// Whether the place owes copies of the launches that it has already accepted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Debt {
    #[default]
    None,
    Unsent,
    /// The debt is paid once the channel to the witness has reached this floor.
    Sent(Sequence),
    /// It owes only what it knows of launchers, and has not sent that. It needs version 16.
    Launchers,
}

impl Witness {
    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_awaited_by(&self, key: &LaunchKey) -> bool {
        self.waiting.contains_key(key)
    }

    pub fn is_awaited_in(&self, batch: &Name) -> bool {
        self.waiting.keys().any(|key| key.batch == *batch)
    }

    pub fn waiting_launches(&self) -> impl Iterator<Item = &ClaimedLaunch> {
        self.waiting.values()
    }

    pub fn has_unsent_copies(&self) -> bool {
        matches!(self.debt, Debt::Unsent | Debt::Launchers)
    }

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
    pub(crate) fn owes_copies(&self) -> bool {
        match (self.witness.debt, self.witness.place) {
            (Debt::Sent(mark), Some(witness)) => self.outbox.floor(witness) < mark,
            (debt, _) => debt != Debt::None,
        }
    }

    pub(super) fn wait_for_witness(
        &mut self,
        witness: PlaceId,
        claimed: ClaimedLaunch,
        events: &mut Vec<Event>,
    ) {
        let known = self.copy_of(&claimed);
        self.witness.waiting.insert(known.key.clone(), claimed);
        self.outbox.push(witness, Item::letter(Letter::Copies(vec![known])), events);
    }

    /// The launch starts as soon as a witness has this.
    fn copy_of(&self, claimed: &ClaimedLaunch) -> KnownLaunch {
        let mut known = claimed.launch.known();
        if let Some(start) = self.start_for_claims() {
            known.arguments = attach_start(start, &known.arguments);
        }
        known
    }

    pub(super) fn choose_witness(&mut self, place: Option<PlaceId>, events: &mut Vec<Event>) {
        let owes_copies = self.owes_copies();
        self.witness.place = place;
        let Some(place) = place else {
            self.witness.owe_copies();
            let waiting = std::mem::take(&mut self.witness.waiting);
            return waiting.into_values().for_each(|claimed| self.accept_own(claimed, events));
        };
        let owes_claims = owes_copies && self.witness.debt != Debt::Launchers;
        let owed = if owes_claims { self.known_only_here() } else { Vec::new() };
        let launchers = if owes_copies { self.copies_of_launchers() } else { Vec::new() };
        let is_any_owed = !owed.is_empty() || !launchers.is_empty();
        launchers.into_iter().for_each(|it| self.outbox.push(place, Item::letter(it), events));
        let waiting = self.witness.waiting.values().map(|claimed| self.copy_of(claimed));
        for part in KnownLaunch::in_parts(waiting.chain(owed)) {
            self.outbox.push(place, Item::letter(Letter::Copies(part)), events);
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
        let cancelled = records.filter(|launch| launch.cancellation.is_some());
        let known = claims.flatten().chain(cancelled).filter(is_recorded_here);
        let known = known.chain(self.launches_with_mail());
        known.map(|launch| self.loss_recovery.with_doubt(launch)).collect()
    }

    /// Acts on the verdict on a letter to `to`, if the letter held copies.
    pub(super) fn settle_copies(&mut self, to: PlaceId, letter: &Letter, events: &mut Vec<Event>) {
        // If the witness retires into this place, the copies only come back.
        if self.homes.contains_key(&to) || self.handovers.contains_key(&to) {
            return;
        }
        let Letter::Copies(launches) = letter else { return };
        for launch in launches {
            if let Some(claimed) = self.witness.waiting.remove(&launch.key) {
                self.accept_own(claimed, events);
            }
        }
    }

    fn accept_own(&mut self, claimed: ClaimedLaunch, events: &mut Vec<Event>) {
        self.settle_claim(&claimed, Verdict::Accepted);
        self.launch(claimed, events);
    }

    pub(super) fn keep_copies(&mut self, at: PlaceId, launches: &[KnownLaunch]) {
        launches.iter().for_each(|launch| self.hear_of_doubt(launch));
        launches.iter().for_each(|it| self.note_launcher(&it.key.batch, it.launcher.as_deref()));
        for launch in launches {
            if !self.forgotten.contains(&launch.key.batch) {
                self.home_mut(at).copies.learn(launch);
            }
        }
    }
}
