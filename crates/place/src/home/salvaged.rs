//! What witnesses and the replicas of a lost place have sent to a home, until its launches are judged.
//!
//! It may be far more than memory holds, so it lies on shelves. `state/judgement.rs` says what becomes of it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Home;
use crate::agent::report::Report;
use crate::command::{Found, Printed};
use crate::ids::{AgentId, LaunchKey, Name, Timestamp};
use crate::store::map::Value;
use crate::store::shelf::{AnyShelf, Mark, Shelf, ShelfKey, Shelved};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    pub agents: BTreeMap<AgentId, Report>,
    pub printed: Printed,
}

impl Home {
    /// Lets the next flush take all of it out of memory, and makes that flush due. It needs format 16.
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
