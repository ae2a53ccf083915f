//! What a place keeps for others: the launches that start there with their mailboxes and outcomes, the
//! ids that are claimed there, and its verdicts. When the place retires, its successor takes this over.

pub mod batch;
pub mod claims;
pub mod inbound;
pub mod launch;
pub mod leases;
pub mod loss_check;
pub mod mailbox;
pub mod outcomes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, SavedState};

pub use self::batch::Batch;
pub use self::claims::Claim;
use self::claims::Claims;
pub use self::inbound::{Inbound, Verdict};
pub use self::launch::{Effects, Launch};
use crate::agent::launch::KnownLaunch;
use crate::agent::report::{Outcome, Report};
use crate::command::{Found, Printed, SalvagedLeftovers};
use crate::ledger::Ledger;
use waypoint_primitives::ids::{AgentId, Era, LaunchKey, Name, PlaceId, Timestamp, owner_of};

/// The part of a place's state that other places and clients may still need after the place has
/// retired.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Home {
    pub inbound: Inbound,
    pub claims: Claims,
    /// Copies of other places' claims: those of the launches that have ended here, and those that the place
    /// keeps as a witness. See `state/witness.rs`.
    pub copies: Claims,
    pub batches: BTreeMap<Name, Batch>,
    pub loss: Loss,
    /// At a stand-in: the outcomes that surviving replicas had, until their launches are judged.
    /// See `state/salvage.rs`.
    pub salvaged: BTreeMap<LaunchKey, Found>,
    /// What such replicas had of launches that were running, likewise.
    pub remains: BTreeMap<LaunchKey, Remains>,
    /// Of the images that such replicas have sent of each agent, the newest one's progress and its replica's clock.
    pub newest_images: BTreeMap<(LaunchKey, AgentId), (u64, Timestamp)>,
    /// Batches that the place forgot before it retired. Its successor could not forget them at the
    /// handover, because it still had running launches in them.
    pub forgotten: BTreeSet<Name>,
    /// The home accepts only the sequence numbers of this era.
    pub era: Era,
    /// The size of the launch records and outcomes.
    pub bytes: Ledger,
    /// The part of `bytes` that is the states of failed agents, in outcomes.
    pub saved_bytes: Ledger,
    /// The launches in which a join waits for [`Launch::answer_join`].
    pub owing: BTreeSet<LaunchKey>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    pub agents: BTreeMap<AgentId, Report>,
    pub printed: Printed,
}

/// Whether this home stands in for one that was lost with all its records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Loss {
    #[default]
    None,
    /// The loss recovery has yet to say which batches existed.
    Uncounted,
    /// These batches may have had launches here.
    Of(BTreeSet<Name>),
}

impl Home {
    pub fn in_place_of_a_lost_one(era: Era) -> Home {
        Home { era, loss: Loss::Uncounted, ..Home::default() }
    }

    pub fn learn_of_lost_batches(&mut self, batches: &[Name]) {
        if self.loss == Loss::Uncounted {
            self.loss = Loss::Of(batches.iter().cloned().collect());
        }
    }

    pub fn learn_late_of_lost_batch(&mut self, batch: &Name) {
        if let Loss::Of(batches) = &mut self.loss {
            batches.insert(batch.clone());
        }
    }

    /// Whether the launch may have been here before the loss, although nothing has named it so far.
    pub fn may_yet_learn_of(&self, key: &LaunchKey) -> bool {
        self.loss != Loss::None && !self.has_record_of(key)
    }

    /// Notes that a launch record has changed its size, or has become an outcome with saved states.
    pub fn recount(&mut self, name: &Name, old_bytes: usize, new_bytes: usize, saved_bytes: usize) {
        let Some(batch) = self.batches.get_mut(name) else { return };
        let earlier_bytes = batch.counted_bytes;
        batch.counted_bytes = (earlier_bytes + new_bytes).saturating_sub(old_bytes);
        batch.saved_bytes += saved_bytes;
        self.bytes.replace(owner_of(name), earlier_bytes, batch.counted_bytes);
        self.saved_bytes.add(owner_of(name), saved_bytes);
    }

    pub fn replace_outcome(&mut self, name: &Name, outcome: Arc<Outcome>) {
        let sizes = (outcome.stored_bytes(), outcome.saved_bytes());
        let Some(batch) = self.batches.get_mut(name) else { return };
        let Some(earlier) = batch.replace(outcome) else { return };
        self.replace_saved(name, (earlier.stored_bytes(), earlier.saved_bytes()), sizes);
    }

    /// Keeps a state that the launch's own home had no room for.
    pub fn keep_left(&mut self, key: &LaunchKey, agent: AgentId, saved: SavedState) {
        let bytes = self.batches.entry(key.batch.clone()).or_default().keep(&key.id, agent, saved);
        self.recount(&key.batch, 0, bytes, bytes);
    }

    pub fn keep_salvaged(&mut self, name: &Name, salvaged: SalvagedLeftovers) {
        if salvaged.leftovers.is_blank() {
            return;
        }
        let batch = self.batches.entry(name.clone()).or_default();
        let (old_bytes, new_bytes) = batch.keep_salvaged(salvaged);
        self.replace_saved(name, (old_bytes, old_bytes), (new_bytes, new_bytes));
    }

    /// Counts one thing in place of another, given the size of each and of the saved states in it.
    fn replace_saved(&mut self, name: &Name, old: (usize, usize), new: (usize, usize)) {
        let Some(batch) = self.batches.get_mut(name) else { return };
        batch.saved_bytes = batch.saved_bytes.saturating_sub(old.1);
        self.saved_bytes.subtract(owner_of(name), old.1);
        self.recount(name, old.0, new.0, new.1);
    }

    pub fn remove_batch(&mut self, name: &Name) {
        let Some(batch) = self.batches.remove(name) else { return };
        self.bytes.subtract(owner_of(name), batch.counted_bytes);
        self.saved_bytes.subtract(owner_of(name), batch.saved_bytes);
    }

    pub fn batch_names(&self) -> impl Iterator<Item = Name> {
        let claimed = self.claims.batch_names().chain(self.copies.batch_names());
        self.batches.keys().cloned().chain(claimed)
    }

    /// Those that have a record, a confirmed claim or a copy here, given that this is the place `id`.
    pub fn known_launches(&self, id: PlaceId) -> impl Iterator<Item = KnownLaunch> {
        let known = move |batch: &Name, launch: &Name| {
            KnownLaunch::new(LaunchKey { batch: batch.clone(), id: launch.clone() }, id)
        };
        let recorded = self.batches.iter().flat_map(move |(name, batch)| {
            let running = batch.running.iter().map(move |(id, launch)| KnownLaunch {
                arguments: launch.arguments().clone(),
                is_cancelled: launch.is_cancelled_by_owner(),
                ..known(name, id)
            });
            running.chain(batch.outcomes.ids().map(move |id| known(name, id)))
        });
        recorded.chain(self.claims.launches(true)).chain(self.copies.launches(true))
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        let of_outcomes = self.salvaged.values().filter_map(|found| found.outcome.program());
        let reports = self.remains.values().flat_map(|it| it.agents.values());
        let of_batches = self.batches.values().flat_map(|batch| batch.programs.iter().copied());
        of_batches.chain(of_outcomes).chain(reports.filter_map(Report::program))
    }

    pub fn for_each_running(&mut self, mut visit: impl FnMut(&LaunchKey, &mut Launch)) {
        for (name, batch) in &mut self.batches {
            for (id, launch) in &mut batch.running {
                visit(&LaunchKey { batch: name.clone(), id: id.clone() }, launch);
            }
        }
    }

    pub fn outcome(&self, key: &LaunchKey) -> Option<Arc<Outcome>> {
        self.batches.get(&key.batch)?.outcomes.get(&key.id)
    }

    pub fn running_in(&self, batch: &str) -> u64 {
        self.batches.get(batch).map_or(0, |batch| batch.running.len() as u64)
    }

    pub fn launch(&self, key: &LaunchKey) -> Option<&Launch> {
        self.batches.get(&key.batch)?.running.get(&key.id)
    }

    pub fn has_record_of(&self, key: &LaunchKey) -> bool {
        let batch = self.batches.get(&key.batch);
        batch.is_some_and(|it| it.running.contains_key(&key.id) || it.outcomes.contains(&key.id))
    }
}
