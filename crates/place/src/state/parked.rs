//! The residents whose waits may be long. There may be millions, so a flush takes them out of memory.
//!
//! Each also has an *outline*, which is listed by its launch. Whatever looks for the parked agents of a launch or a
//! batch reads only those. If a resident has been woken and not loaded yet (`due.rs`), only its outline shows that.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::common::ledger::Ledger;
use crate::ids::{LaunchKey, ResidentId};
use crate::store::map::{Map, Value};

/// A smaller resident that has been read to be woken stays in memory until the next flush, since it is soon loaded.
const KEPT_BYTES_MAX: usize = 4 << 10;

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

/// Its own, and the one that a retry is about to give it.
fn programs_of(resident: &Resident) -> impl Iterator<Item = ProgramHash> + use<> {
    let next = match &resident.wait {
        Wait::Swapped(wakeup) if let Some(release) = wakeup.release() => release.program(),
        _ => None,
    };
    [resident.terms.program].into_iter().chain(next)
}

impl Outline {
    /// Gives the resident the wakeup that has come since it was stored, if any has.
    fn complete(&self, resident: &mut Arc<Resident>) {
        if let Wait::Swapped(_) = self.resident.wait {
            Arc::make_mut(resident).wait = self.resident.wait.clone();
        }
    }
}

impl Parked {
    pub fn is_empty(&self) -> bool {
        self.programs.is_empty()
    }

    /// An agent that a retry is about to give other code counts twice.
    pub fn len(&self) -> u64 {
        self.programs.values().sum()
    }

    pub fn get(&self, id: ResidentId) -> Option<&Resident> {
        if self.is_empty() { None } else { Some(self.all.get(&id)?) }
    }

    /// Frees the copy that [`Parked::get`] has kept.
    pub fn evict(&mut self, id: ResidentId) {
        self.all.evict(&id);
    }

    pub(super) fn insert(&mut self, id: ResidentId, resident: Arc<Resident>) {
        self.add_to_counts(&resident);
        self.hollow.extend(resident.is_hollow().then_some(id));
        let mut outline =
            Outline { resident: Resident::clone(&resident), size_bytes: resident.size_bytes() };
        *outline.resident.form.bytes_mut() = Bytes::new();
        outline.resident.boundaries.iter_mut().for_each(|it| it.inbox = Default::default());
        self.outlines.insert_new((resident.terms.launch.clone(), id), Arc::new(outline));
        self.all.insert_new(id, resident);
    }

    pub(super) fn remove(&mut self, id: ResidentId) -> Option<Arc<Resident>> {
        let mut resident = if self.is_empty() { None } else { self.all.remove(&id) }?;
        let outline = self.outlines.remove(&(resident.terms.launch.clone(), id));
        outline.inspect(|it| it.complete(&mut resident));
        self.hollow.remove(&id);
        self.take_from_counts(&resident);
        Some(resident)
    }

    fn add_to_counts(&mut self, resident: &Resident) {
        self.bytes.add(resident.terms.launch.owner(), resident.size_bytes());
        programs_of(resident).for_each(|it| *self.programs.entry(it).or_default() += 1);
    }

    fn take_from_counts(&mut self, resident: &Resident) {
        self.bytes.subtract(resident.terms.launch.owner(), resident.size_bytes());
        for program in programs_of(resident) {
            match self.programs.get_mut(&program) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = self.programs.remove(&program),
            }
        }
    }

    /// Puts the wakeup in the resident's outline, unless that has one. Returns the outline before and after.
    pub(super) fn keep_wakeup(
        &mut self,
        id: ResidentId,
        wakeup: Wakeup,
    ) -> Option<[Arc<Outline>; 2]> {
        let resident = self.get(id)?;
        let key = (resident.terms.launch.clone(), id);
        if resident.size_bytes() > KEPT_BYTES_MAX {
            self.all.evict(&id);
        }
        let [before, after] = self.outlines.update(&key, |outline| {
            let before =
                Some(outline.clone()).filter(|it| !matches!(it.resident.wait, Wait::Swapped(_)))?;
            let Outline { resident, size_bytes } = Arc::make_mut(outline);
            *size_bytes += wakeup.size_bytes();
            resident.wait = Wait::Swapped(Box::new(wakeup));
            Some([before, outline.clone()])
        })??;
        self.add_to_counts(&after.resident);
        self.take_from_counts(&before.resident);
        Some([before, after])
    }

    /// All of them, with their images.
    pub(super) fn whole(&self) -> impl Iterator<Item = Resident> {
        self.starting_at(None).filter_map(|it| self.read_whole(it))
    }

    pub(super) fn whole_of(&self, launch: &LaunchKey) -> impl Iterator<Item = Resident> {
        self.of_launch(launch).filter_map(|it| self.read_whole(it))
    }

    fn read_whole(&self, (id, outline): Listed) -> Option<Resident> {
        let mut resident = self.all.read(&id)?;
        outline.complete(&mut resident);
        Some(Arc::unwrap_or_clone(resident))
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
