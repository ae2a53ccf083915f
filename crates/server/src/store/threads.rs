//! The threads that work on the store: one flushes, some compact, and one looks after cold files.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use waypoint_node::Flush;

use super::DiskStore;
use crate::inbox::{Inbox, Input};
use crate::pool::Pool;
use crate::process;
use crate::usage::Meters;

/// Flushes and compactions yield to the threads that commit.
const NICENESS: i32 = 1;
const CORES_PER_COMPACTOR: usize = 2;
const COMPACTORS_MAX: usize = 4;

/// How often to look again whether a compaction has room, or readers have let go of old files.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A *scrub* reads and checks every file, so that damage is repaired before another replica has some too. Scrubs
/// are so far apart that they read this much a second on average.
const SCRUBBED_BYTES_PER_SECOND: u64 = 1 << 20;
const SCRUB_INTERVAL_MIN: Duration = Duration::from_secs(30);

pub struct StoreThreads {
    flusher: Pool,
    shared: Arc<Shared>,
    /// The thread for upkeep ends when all of these are dropped.
    upkeep: Sender<()>,
}

struct Shared {
    store: DiskStore,
    compactors: Pool,
    meters: Arc<Meters>,
}

impl StoreThreads {
    pub fn start(store: DiskStore, cores: usize, meters: Arc<Meters>) -> io::Result<StoreThreads> {
        let threads = (cores / CORES_PER_COMPACTOR).clamp(1, COMPACTORS_MAX);
        let compactors = Pool::new("compact", threads, NICENESS);
        let shared = Arc::new(Shared { store, compactors, meters });
        shared.note_change();
        let ((upkeep, calls), keeper) = (mpsc::channel(), Arc::clone(&shared));
        process::spawn_critical("store", move || keeper.keep_up(&calls))?;
        Ok(StoreThreads { flusher: Pool::new("flush", 1, NICENESS), shared, upkeep })
    }

    pub fn flush(&self, flush: Flush, inbox: Arc<Inbox>) {
        let (shared, upkeep) = (Arc::clone(&self.shared), self.upkeep.clone());
        self.flusher.run(move || {
            inbox.push(Input::Flushed(flush.run(&mut shared.store.clone())));
            shared.note_change();
            Arc::clone(&shared).compactors.run(move || {
                shared.compact();
                let _ = upkeep.send(());
            });
        });
    }
}

impl Shared {
    /// Returns whether readers hold old files.
    fn note_change(&self) -> bool {
        self.meters.set_store_bytes(self.store.engine.snapshot().disk_bytes());
        self.store.bases.refresh()
    }

    /// Returns whether there was room for every compaction that was due.
    fn compact(&self) -> bool {
        loop {
            let compacted = self.store.unless_full(self.store.engine.compact());
            self.note_change();
            if !matches!(compacted, Ok(true)) {
                return compacted.is_ok();
            }
        }
    }

    fn keep_up(&self, calls: &Receiver<()>) {
        process::lower_thread_priority(NICENESS);
        let (store, mut scrubbed_at) = (&self.store, Instant::now());
        loop {
            let seconds = self.meters.store_bytes() / SCRUBBED_BYTES_PER_SECOND;
            let scrub_interval = Duration::from_secs(seconds).max(SCRUB_INTERVAL_MIN);
            if scrubbed_at.elapsed() >= scrub_interval {
                let scrubbed = store.engine.snapshot().scrub();
                scrubbed.unwrap_or_else(|error| store.failure.handle_failed_scrub(error));
                scrubbed_at = Instant::now();
            }
            let pause = match self.compact() && !self.note_change() {
                true => scrub_interval.saturating_sub(scrubbed_at.elapsed()),
                false => RECHECK_INTERVAL,
            };
            if calls.recv_timeout(pause) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    }
}
