//! What witnesses and the replicas of a lost place have sent to a home.
//!
//! It may be far more than memory holds, so it lies in the store. `state/judgement.rs` says what becomes of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Batch, Home};
use crate::agent::leftovers::{Leftovers, Origin};
use crate::agent::report::Report;
use crate::command::{Found, Printed, SalvagedLeftovers};
use crate::common::version::VERSION_16;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, Timestamp};
use crate::store::key::Key;
use crate::store::map::Value;
use crate::store::shelf::{AnyShelf, Mark, Shelf, ShelfKey, Shelved};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    pub agents: BTreeMap<AgentId, Report>,
    pub printed: Printed,
}

/// Leftovers, after how new they are.
pub type Aged = (u64, Arc<Leftovers>);

impl Home {
    /// Keeps salvaged leftovers unless it has newer ones.
    pub fn keep_salvaged(&mut self, name: &Name, salvaged: SalvagedLeftovers, version: u8) {
        let SalvagedLeftovers { id, origin, age, leftovers } = salvaged;
        if leftovers.is_blank() {
            return;
        }
        self.batch_mut(name);
        let earlier = self.leftovers_from(name, &id, origin);
        if earlier.as_ref().is_some_and(|(newest, _)| *newest > age) {
            return;
        }
        let (batch, key, new_bytes) = (self.batch_mut(name), (id, origin), leftovers.size_bytes());
        batch.programs_of_failures.extend(leftovers.program());
        batch.programs.extend(leftovers.program());
        if version >= VERSION_16 {
            batch.salvaged.remove(&key);
            let key = (batch.outcomes.number, key);
            self.leftovers.remove(&key);
            self.leftovers.insert_new(key, (age, leftovers));
        } else {
            batch.salvaged.insert(key, (age, leftovers));
        }
        let old_bytes = earlier.map_or(0, |(_, it)| it.size_bytes());
        self.replace_saved(name, (old_bytes, old_bytes), (new_bytes, new_bytes));
    }

    pub fn leftovers_from(&self, batch: &Name, id: &Name, origin: Origin) -> Option<Aged> {
        let (batch, key) = (self.batch(batch)?, (id.clone(), origin));
        let earlier = batch.salvaged.get(&key).cloned();
        earlier.or_else(|| self.leftovers.read(&(batch.outcomes.number, key)))
    }

    /// Those of one launch, in the order of their origins.
    pub fn salvaged_leftovers(
        &self,
        batch: &Batch,
        id: &Name,
    ) -> impl Iterator<Item = SalvagedLeftovers> {
        let first = (id.clone(), Origin::default());
        let earlier =
            batch.salvaged.range(first.clone()..).map(|(key, it)| (key.clone(), it.clone()));
        let stored = self
            .leftovers
            .group(batch.outcomes.number, first)
            .map(|(key, it)| (key, it.into_owned()));
        let is_its = |(key, _): &((Name, Origin), Aged)| key.0 == *id;
        let all = BTreeMap::from_iter(earlier.take_while(is_its).chain(stored.take_while(is_its)));
        all.into_iter().map(|((id, origin), (age, leftovers))| SalvagedLeftovers {
            id,
            origin,
            age,
            leftovers,
        })
    }

    /// The first launch of the batch that has salvaged leftovers, from this id on.
    pub fn next_with_leftovers(&self, batch: &Batch, from: &Name) -> Option<Name> {
        let first = (from.clone(), Origin::default());
        let earlier = batch.salvaged.range(first.clone()..).next().map(|(key, _)| key.0.clone());
        let stored =
            self.leftovers.group(batch.outcomes.number, first).next().map(|(key, _)| key.0);
        earlier.into_iter().chain(stored).min()
    }

    /// Lets the next flush take all that waits to be judged out of memory, and makes that flush due. It needs format 16.
    pub fn shelve_salvaged(&mut self) {
        self.salvaged.shelve(0);
        self.remains.shelve(0);
        self.newest_images.shelve(0);
    }

    pub fn forget_salvaged(&mut self, batch: &Name) {
        let first = LaunchKey { batch: batch.clone(), id: Name::default() };
        remove_batch(&mut self.salvaged, first.clone());
        remove_batch(&mut self.remains, first.clone());
        remove_batch(&mut self.newest_images, (first, AgentId(0)));
    }
}

fn remove_batch<K: ShelfKey, V: Shelved>(shelf: &mut Shelf<K, V>, first: K) {
    let batch = first.name().clone();
    let keys = shelf.starting_at(Some(first)).map(|(key, _)| key);
    for key in Vec::from_iter(keys.take_while(|key| *key.name() == batch)) {
        shelf.remove(&key);
    }
}

/// The least.
impl Default for Origin {
    fn default() -> Origin {
        Origin::Mail(PlaceId(0))
    }
}

impl Key for Origin {
    fn write(&self, bytes: &mut Vec<u8>) {
        let fields: (u64, u128) = match *self {
            Origin::Mail(place) => (0, place.0.into()),
            Origin::Agent(agent) => (1, agent.0),
            Origin::Output => (2, 0),
            Origin::Outcome => (3, 0),
        };
        fields.write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Origin> {
        Some(match <(u64, u128)>::read(bytes)? {
            (0, place) => Origin::Mail(PlaceId(place.try_into().ok()?)),
            (1, agent) => Origin::Agent(AgentId(agent)),
            (2, _) => Origin::Output,
            (3, _) => Origin::Outcome,
            _ => return None,
        })
    }
}

impl Value for Aged {
    fn memory_bytes(&self) -> usize {
        self.1.size_bytes()
    }
}

impl ShelfKey for LaunchKey {
    fn name(&self) -> &Name {
        &self.batch
    }
}

impl ShelfKey for (LaunchKey, AgentId) {
    fn name(&self) -> &Name {
        &self.0.batch
    }
}

impl Value for Found {
    fn memory_bytes(&self) -> usize {
        self.outcome.size_bytes()
    }
}

impl Shelved for Found {
    fn marks(&self, _: &Name) -> Vec<(Mark, u64)> {
        Vec::from_iter(self.outcome.program().map(|it| (Mark::Program(it), 1)))
    }
}

impl Value for Remains {
    fn memory_bytes(&self) -> usize {
        let agents = self.agents.values().map(|it| it.size_bytes() + it.saved_bytes());
        agents.sum::<usize>() + self.printed.size_bytes()
    }
}

impl Shelved for Remains {
    fn marks(&self, _: &Name) -> Vec<(Mark, u64)> {
        self.agents.values().filter_map(Report::program).map(|it| (Mark::Program(it), 1)).collect()
    }
}

impl Value for (u64, Timestamp) {
    fn memory_bytes(&self) -> usize {
        0
    }
}

impl Shelved for (u64, Timestamp) {}
