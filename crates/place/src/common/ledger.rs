//! Counts of the bytes that a place holds, by owner. `leader/room.rs` uses them to decide what may grow.
//!
//! The counts are about what the things take in memory, and never much below what they take in the store.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::common::sizes;
use crate::ids::Name;

/// A larger answer is passed on only as fast as its agents use it. One value may answer any number
/// of agents, and each of them gets a copy.
pub const SMALL_ANSWER_BYTES_MAX: usize = 1 << 10;

/// About what a name takes in a tree.
pub fn name_bytes(name: &str) -> usize {
    2 * sizes::NAME + name.len()
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    total: u64,
    /// No count is zero.
    by_owner: BTreeMap<Name, u64>,
}

impl Ledger {
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn of(&self, owner: &str) -> u64 {
        self.by_owner.get(owner).copied().unwrap_or(0)
    }

    pub fn owners(&self) -> impl Iterator<Item = &Name> {
        self.by_owner.keys()
    }

    /// Notes that something of this owner's has changed its size.
    pub fn replace(&mut self, owner: &str, old_bytes: usize, new_bytes: usize) {
        if old_bytes == new_bytes {
            return;
        }
        let change =
            |sum: u64| sum.saturating_add(new_bytes as u64).saturating_sub(old_bytes as u64);
        self.total = change(self.total);
        match change(self.of(owner)) {
            0 => self.by_owner.remove(owner),
            bytes => self.by_owner.insert(owner.into(), bytes),
        };
    }

    pub fn add(&mut self, owner: &str, bytes: usize) {
        self.replace(owner, 0, bytes);
    }

    pub fn subtract(&mut self, owner: &str, bytes: usize) {
        self.replace(owner, bytes, 0);
    }
}

/// What one owner, or all of them together, hold at a place. Rows belong to tables, and not to owners.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The agents that are not parked.
    pub agent_bytes: u64,
    /// The arguments of launches that have not started.
    pub waiting_bytes: u64,
    /// The states of failed agents, in outcomes.
    pub saved_bytes: u64,
    /// All of the above, and parked agents, launch records, mailboxes, outcomes, claims and letters.
    pub total_bytes: u64,
    /// The part of that which stays in memory.
    pub working_bytes: u64,
    /// Besides that: launchers, and the names of closed batches, which are kept for ever.
    pub name_bytes: u64,
}

impl Usage {
    /// What counts against accepting more launches.
    pub fn load_bytes(self) -> u64 {
        self.agent_bytes + self.waiting_bytes + self.saved_bytes
    }
}
