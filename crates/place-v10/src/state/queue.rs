//! The launches that this place has accepted as their home, and that wait for room to start here.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use crate::agent::launch::NewLaunch;
use crate::ledger::Ledger;
use waypoint_primitives::ids::{LaunchKey, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Queue {
    /// By the order in which they were accepted.
    pub waiting: BTreeMap<u64, Queued>,
    pub accepted: u64,
    pub bytes: Ledger,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Queued {
    pub since: Timestamp,
    pub launch: NewLaunch,
}

impl Queue {
    pub fn bytes(&self) -> &Ledger {
        &self.bytes
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.waiting.values().map(|queued| queued.launch.terms.program)
    }

    pub fn launches(&self) -> impl Iterator<Item = &LaunchKey> {
        self.waiting.values().map(|queued| &queued.launch.terms.launch)
    }

    pub(super) fn push(&mut self, launch: NewLaunch, since: Timestamp) {
        self.accepted += 1;
        self.bytes.add(launch.terms.launch.owner(), launch.arguments.len());
        self.waiting.insert(self.accepted, Queued { since, launch });
    }

    pub(super) fn remove(&mut self, position: u64) {
        if let Some(Queued { launch, .. }) = self.waiting.remove(&position) {
            self.bytes.subtract(launch.terms.launch.owner(), launch.arguments.len());
        }
    }

    pub(super) fn remove_all(&mut self, matches: impl Fn(&LaunchKey) -> bool) -> Vec<NewLaunch> {
        let removed = self.waiting.extract_if(.., |_, queued| matches(&queued.launch.terms.launch));
        let removed: Vec<NewLaunch> = removed.map(|(_, queued)| queued.launch).collect();
        for launch in &removed {
            self.bytes.subtract(launch.terms.launch.owner(), launch.arguments.len());
        }
        removed
    }
}
