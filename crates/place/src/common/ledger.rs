//! Counts of the bytes that a place holds, by owner. `leader/room.rs` uses them to decide what may grow.
//!
//! The counts are about what the things take in memory, and never much below what they take in the store.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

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
    /// Sorted, and no count is zero. There is usually one, which each hop changes several times.
    by_owner: SmallVec<[(Name, u64); 1]>,
}

impl Ledger {
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn of(&self, owner: &str) -> u64 {
        self.find(owner).map_or(0, |at| self.by_owner[at].1)
    }

    fn find(&self, owner: &str) -> Result<usize, usize> {
        self.by_owner.binary_search_by(|(name, _)| name.bytes().cmp(owner.bytes()))
    }

    pub fn owners(&self) -> impl Iterator<Item = &Name> {
        self.by_owner.iter().map(|(name, _)| name)
    }

    /// Notes that something of this owner's has changed its size.
    pub fn replace(&mut self, owner: &str, old_bytes: usize, new_bytes: usize) {
        if old_bytes == new_bytes {
            return;
        }
        let change =
            |sum: u64| sum.saturating_add(new_bytes as u64).saturating_sub(old_bytes as u64);
        self.total = change(self.total);
        match self.find(owner) {
            Ok(at) => match change(self.by_owner[at].1) {
                0 => drop(self.by_owner.remove(at)),
                bytes => self.by_owner[at].1 = bytes,
            },
            Err(at) if change(0) > 0 => self.by_owner.insert(at, (owner.into(), change(0))),
            Err(_) => {}
        }
    }

    pub fn add(&mut self, owner: &str, bytes: usize) {
        self.replace(owner, 0, bytes);
    }

    pub fn subtract(&mut self, owner: &str, bytes: usize) {
        self.replace(owner, bytes, 0);
    }
}

/// What one owner, or all of them together, hold at a place. Rows belong to tables, and not to owners.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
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
