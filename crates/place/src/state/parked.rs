//! The residents whose waits may be long. There may be millions, so a flush takes them out of memory.
//!
//! Each also has an *outline*, which is listed by its launch. Whatever looks for the parked agents of a launch or a
//! batch reads only those.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use crate::agent::resident::Resident;
use crate::common::ledger::Ledger;
use crate::ids::{LaunchKey, ResidentId};
use crate::store::map::{Map, Value};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parked {
    pub(super) all: Map<ResidentId, Arc<Resident>>,
    pub(super) outlines: Map<(LaunchKey, ResidentId), Arc<Outline>>,
    /// How many run each program. None is zero.
    programs: BTreeMap<ProgramHash, u64>,
    hollow: BTreeSet<ResidentId>,
    pub(super) bytes: Ledger,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    /// Without its image and its inboxes.
    pub resident: Resident,
    /// The size of the whole resident.
    pub size_bytes: usize,
}

impl Value for Resident {
    fn memory_bytes(&self) -> usize {
        self.size_bytes()
    }
}

impl Value for Outline {
    fn memory_bytes(&self) -> usize {
        self.resident.size_bytes()
    }
}

impl Parked {
    pub fn is_empty(&self) -> bool {
        self.programs.is_empty()
    }

    pub fn get(&self, id: ResidentId) -> Option<&Resident> {
        if self.is_empty() { None } else { Some(self.all.get(&id)?) }
    }

    pub(super) fn insert(&mut self, id: ResidentId, resident: Arc<Resident>) {
        *self.programs.entry(resident.terms.program).or_default() += 1;
        self.bytes.add(resident.terms.launch.owner(), resident.size_bytes());
        self.hollow.extend(resident.is_hollow().then_some(id));
        let mut outline =
            Outline { resident: Resident::clone(&resident), size_bytes: resident.size_bytes() };
        *outline.resident.form.bytes_mut() = Bytes::new();
        outline.resident.boundaries.iter_mut().for_each(|it| it.inbox = Default::default());
        self.outlines.insert_new((resident.terms.launch.clone(), id), Arc::new(outline));
        self.all.insert_new(id, resident);
    }

    pub(super) fn remove(&mut self, id: ResidentId) -> Option<Arc<Resident>> {
        let resident = if self.is_empty() { None } else { self.all.remove(&id) }?;
        self.outlines.remove(&(resident.terms.launch.clone(), id));
        self.bytes.subtract(resident.terms.launch.owner(), resident.size_bytes());
        self.hollow.remove(&id);
        match self.programs.get_mut(&resident.terms.program) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.programs.remove(&resident.terms.program),
        }
        Some(resident)
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.programs.keys().copied()
    }

    pub(super) fn hollow(&self) -> impl Iterator<Item = ResidentId> {
        self.hollow.iter().copied()
    }

    /// In the order of their launches.
    pub fn starting_at(
        &self,
        from: Option<(LaunchKey, ResidentId)>,
    ) -> impl Iterator<Item = Listed> {
        self.outlines.starting_at(from).map(listed)
    }

    /// Those of the same batch as `from`.
    pub fn rest_of_batch(&self, from: (LaunchKey, ResidentId)) -> impl Iterator<Item = Listed> {
        let batch = from.0.batch.clone();
        self.outlines.scan(&batch.clone(), Some(from), move |it| it.0.batch == batch).map(listed)
    }

    /// Those of the same launch as `from`.
    pub fn rest_of_launch(&self, from: (LaunchKey, ResidentId)) -> impl Iterator<Item = Listed> {
        let launch = from.0.clone();
        self.outlines.scan(&launch.clone(), Some(from), move |it| it.0 == launch).map(listed)
    }

    pub fn of_launch(&self, launch: &LaunchKey) -> impl Iterator<Item = Listed> + use<'_> {
        let from = (!self.is_empty()).then(|| (launch.clone(), ResidentId(0)));
        from.into_iter().flat_map(|from| self.rest_of_launch(from))
    }
}

pub type Listed = (ResidentId, Arc<Outline>);

fn listed(((_, id), outline): ((LaunchKey, ResidentId), Cow<'_, Arc<Outline>>)) -> Listed {
    (id, outline.into_owned())
}
