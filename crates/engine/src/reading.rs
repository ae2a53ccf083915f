//! Why a run is read, and what that has cost.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Each cost is the number of bytes that a merge rewrites in the same time.
pub const SEARCH_COST: u64 = 512;
pub const REQUEST_COST: u64 = 4 << 10;
/// On top of that, if the page cache lacks the bytes.
pub const DISK_COST: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Its blocks may well be read again.
    Blocks,
    /// The reader caches the whole range instead (`ranges.rs`).
    Range,
    /// A pass that may stop at any moment, and will not be repeated.
    Once,
    /// It reads the whole run.
    Compaction,
}

impl Purpose {
    /// Only such reads use the cache, and count towards merges.
    pub fn recurs(self) -> bool {
        matches!(self, Purpose::Blocks | Purpose::Range)
    }
}

/// What readers have spent on one run. Copies share it.
#[derive(Clone, Default)]
pub struct ReadCost(Arc<AtomicU64>);

impl ReadCost {
    pub fn add(&self, cost: u64) {
        self.0.fetch_add(cost, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}
