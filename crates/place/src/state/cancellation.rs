//! Cancellation: stopping agents that may be at any place.
//!
//! An agent does not tell its home when it hops, so a home that wants an agent stopped must tell every
//! place. The home sends its whole list of cancellations with a version number, and each list replaces
//! the previous one. A burst of failures therefore costs one letter to each place, and a launch that
//! has ended is simply missing from the next list.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Event, Item, State};
use crate::ids::{AgentId, LaunchKey, Name, PlaceId};
use crate::letter::{Cancellation, Letter, Target};
use crate::resident::{Resident, Wait};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cancellations {
    pub cancelled_batches: BTreeSet<Name>,
    issued: BTreeMap<Target, Cancellation>,
    version: u64,
    /// The version that each place was last sent, unless that list was empty.
    announced: BTreeMap<PlaceId, u64>,
    heard_versions: BTreeMap<PlaceId, u64>,
    /// The cancellations that this place has received, each with the place that sent it.
    heard: BTreeMap<Target, (Cancellation, PlaceId)>,
}

impl Cancellations {
    pub fn issue(&mut self, target: Target, cancellation: Cancellation) {
        self.issued.insert(target, cancellation);
        self.version += 1;
    }

    pub fn withdraw(&mut self, launch: &LaunchKey) {
        let first = Target { launch: launch.clone(), agent: None };
        let last = Target { launch: launch.clone(), agent: Some(AgentId(u128::MAX)) };
        if self.issued.extract_if(first..=last, |_, _| true).count() > 0 {
            self.version += 1;
        }
    }

    pub fn forget(&mut self, batch: &Name) {
        self.cancelled_batches.remove(batch);
        if self.issued.extract_if(.., |target, _| target.launch.batch == *batch).count() > 0 {
            self.version += 1;
        }
    }

    pub fn hear(
        &mut self,
        from: PlaceId,
        version: u64,
        predecessors: &[PlaceId],
        cancellations: Vec<(Target, Cancellation)>,
    ) {
        let heard_version = self.heard_versions.entry(from).or_default();
        if version > *heard_version {
            *heard_version = version;
            self.heard.retain(|_, (_, source)| *source != from && !predecessors.contains(source));
            self.heard.extend(
                cancellations
                    .into_iter()
                    .map(|(target, cancellation)| (target, (cancellation, from))),
            );
        }
    }

    /// Takes over a retired place's cancellations. The next announcement replaces the list that the
    /// retired place sent last.
    pub fn absorb(&mut self, other: Cancellations) {
        self.issued.extend(other.issued);
        self.announced.extend(other.announced.into_keys().map(|place| (place, 0)));
        self.version += u64::from(other.version > 0);
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn is_behind(&self, place: PlaceId) -> bool {
        self.announced.get(&place).map_or(!self.issued.is_empty(), |sent| *sent < self.version)
    }
}

impl State {
    /// Why this machine's innermost agent must stop, if it must.
    pub(crate) fn cancellation_of(&self, resident: &Resident) -> Option<Cancellation> {
        let launch = &resident.terms.launch;
        if self.cancellations.cancelled_batches.contains(&launch.batch) {
            return Some(Cancellation::Requested);
        }
        // After a place is lost, an agent can outlive its launch record. If the owner has forgotten the
        // batch, the agent must stop.
        if self.loss_recovery.has_losses() && self.forgotten.contains(&launch.batch) {
            return Some(Cancellation::Requested);
        }
        Target::find(&self.cancellations.heard, resident).map(|(cancellation, _)| *cancellation)
    }

    /// Wakes the sleeping agents that are cancelled. Every other kind of wait ends by itself, and the
    /// agent's next step then sees the cancellation.
    pub(super) fn wake_cancelled(&mut self, events: &mut Vec<Event>) {
        let sleepers = self
            .residents
            .iter()
            .filter(|(_, resident)| matches!(resident.wait, Wait::Sleep { .. }));
        let cancelled = sleepers.filter(|(_, resident)| self.cancellation_of(resident).is_some());
        for id in cancelled.map(|(id, _)| id).collect::<Vec<_>>() {
            self.end_sleep(id, events);
        }
    }

    pub(super) fn announce(&mut self, places: &[PlaceId], events: &mut Vec<Event>) {
        let version = self.cancellations.version;
        let cancellations: Vec<_> = self
            .cancellations
            .issued
            .iter()
            .map(|(target, cancellation)| (target.clone(), *cancellation))
            .collect();
        let predecessors: Vec<PlaceId> =
            self.homes.keys().copied().filter(|home| *home != self.id).collect();
        for place in places {
            match cancellations.is_empty() {
                true => self.cancellations.announced.remove(place),
                false => self.cancellations.announced.insert(*place, version),
            };
            self.outbox.push(
                *place,
                Item::letter(Letter::Cancellations {
                    version,
                    predecessors: predecessors.clone(),
                    cancellations: cancellations.clone(),
                }),
                events,
            );
        }
    }
}
