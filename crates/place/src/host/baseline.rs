//! What a database must still show before a transaction may run in it.
//!
//! A fence of all the slots begins a *baseline*, which the attempts that follow it share. So an attempt that has long waited for
//! a connection is held to what has committed by then. Once a baseline is *void*, only another such fence can tell whether the
//! database has gone back.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

#[derive(Debug, Default)]
pub struct Baseline {
    /// Whatever the driver can read that changes at a failover or a restore. The sum alone could hide a loss, behind a commit
    /// whose answer has not come.
    incarnation: OnceLock<Vec<u8>>,
    commits: AtomicU64,
    is_void: AtomicBool,
}

impl Baseline {
    /// The counts of the place's slots must add up to this at least. Call it before the database is read.
    pub fn commits(&self) -> u64 {
        self.commits.load(SeqCst)
    }

    pub fn add_commits(&self, commits: u64) {
        self.commits.fetch_add(commits, SeqCst);
    }

    /// The first that was noted.
    pub fn incarnation(&self) -> &[u8] {
        self.incarnation.get().map_or(&[], Vec::as_slice)
    }

    pub fn note_incarnation(&self, found: &[u8]) {
        if self.incarnation.get_or_init(|| found.to_vec()) != found {
            self.void();
        }
    }

    pub fn void(&self) {
        self.is_void.store(true, SeqCst);
    }

    pub fn is_void(&self) -> bool {
        self.is_void.load(SeqCst)
    }
}
