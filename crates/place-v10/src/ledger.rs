//! Counts of the bytes that a place holds, by owner. `leader/room.rs` uses them to decide what may grow.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::sizes;
use waypoint_primitives::ids::Name;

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
