//! The node's store: the engine, with the threads that it lacks, and what to do when it fails.
//!
//! | module | |
//! |---|---|
//! | `bases` | what places read, and how they let go of old files |
//! | `failure` | stopping the node when a read or a checksum fails |
//! | `room` | when to spend time on saving room |
//! | `threads` | flushing and compacting in the background |
//! | `upkeep` | giving disk space back, and checking cold files |

mod bases;
mod failure;
mod room;
#[cfg(test)]
mod tests;
mod threads;
mod upkeep;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use waypoint_engine::{Batch, Engine, Error, Options};
use waypoint_node::{DiskFull, Generation, GroupId, Settings, Space, SpaceSetter, Store};
use waypoint_place::Base;

use self::bases::Bases;
use self::failure::Failure;
pub use self::threads::StoreThreads;
use crate::damage::CurrentCopies;
use crate::pool::blocking;
use crate::usage::Meters;

/// A compaction needs room for two files, so they are smaller on a small disk.
const FILES_PER_DISK_MIN: u64 = 128;
const FILE_BYTES_MIN: u64 = 1 << 20;
/// A flush leaves this much for the log, which would otherwise find the disk full for a moment.
const SPARED_BYTES: u64 = 1 << 20;
/// A store of more than this share of the memory cannot count on staying in the page cache.
const CROWDED_DIVISOR: u64 = 4;

/// Clones refer to the same store. Only one of them may write.
#[derive(Clone)]
pub struct DiskStore {
    path: PathBuf,
    file_bytes: u64,
    memory_bytes: u64,
    /// The size of the node's states, as of the last flush.
    live_bytes: Arc<AtomicU64>,
    pub meters: Arc<Meters>,
    engine: Arc<Engine>,
    bases: Arc<Bases>,
    failure: Arc<Failure>,
}

impl DiskStore {
    pub fn open(
        path: &Path,
        owner: u64,
        settings: &Settings,
        copies: CurrentCopies,
    ) -> Result<DiskStore, Error> {
        let failure = Arc::new(Failure::check(path, copies)?);
        let disk = path.parent().and_then(measure);
        let whole_bytes = disk.map_or(u64::MAX, |it| it.f_blocks.saturating_mul(it.f_frsize));
        let file_bytes =
            (whole_bytes / FILES_PER_DISK_MIN).clamp(FILE_BYTES_MIN, Options::default().file_bytes);
        let options = Options { cache_bytes: settings.cache_bytes, file_bytes, owner, blocking };
        let engine = Arc::new(Engine::open(path, options)?);
        let bases = Arc::new(Bases::new(Arc::clone(&engine), Arc::clone(&failure)));
        let (path, meters, live_bytes) = (path.to_owned(), Arc::default(), Arc::default());
        let memory_bytes = settings.memory_bytes.unwrap_or(u64::MAX);
        let store = DiskStore {
            path,
            file_bytes,
            memory_bytes,
            live_bytes,
            meters,
            engine,
            bases,
            failure,
        };
        store.note_change();
        Ok(store)
    }

    /// Does one compaction, and returns whether one was due.
    fn compact(&self) -> Result<bool, DiskFull> {
        // One that fails would leave the log no room for a moment.
        if self.free_bytes() < self.compaction_bytes().min(self.disk_bytes()) + SPARED_BYTES {
            return Err(DiskFull);
        }
        let has_compacted = self.unless_full(self.engine.compact())?;
        if has_compacted {
            self.note_change();
        }
        Ok(has_compacted)
    }

    /// Returns whether readers still hold old files.
    fn note_change(&self) -> bool {
        let are_some_held = self.bases.refresh();
        self.engine.set_thrift(room::thrift(self.disk_bytes(), self.free_bytes()));
        self.engine.set_crowded(self.disk_bytes() > self.memory_bytes / CROWDED_DIVISOR);
        self.meters.measure_store(self.disk_bytes(), self.engine.written_bytes());
        are_some_held
    }

    fn compaction_bytes(&self) -> u64 {
        2 * self.file_bytes
    }

    fn disk_bytes(&self) -> u64 {
        self.engine.snapshot().disk_bytes()
    }

    /// Stops the node at any other error than a full disk.
    fn unless_full<T>(&self, result: Result<T, Error>) -> Result<T, DiskFull> {
        result.map_err(|error| match error {
            Error::DiskFull => DiskFull,
            error => self.failure.stop_writing(error),
        })
    }

    fn free_bytes(&self) -> u64 {
        free_bytes(&self.path)
    }
}

pub fn free_bytes(path: &Path) -> u64 {
    measure(path).map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize))
}

/// A file system that has no fixed size reports none.
fn measure(path: &Path) -> Option<rustix::fs::StatVfs> {
    rustix::fs::statvfs(path).ok().filter(|it| it.f_blocks > 0)
}

impl Store for DiskStore {
    fn spaces(&self) -> BTreeSet<Space> {
        let spaces = self.engine.snapshot().spaces().unwrap_or_else(|it| self.failure.stop(it));
        let of_node = |waypoint_engine::Space { group, generation }| Space {
            group: GroupId(group),
            generation: Generation(generation),
        };
        spaces.into_iter().map(of_node).collect()
    }

    fn base(&self, space: Space) -> Arc<dyn Base> {
        self.bases.current(space)
    }

    fn write(
        &mut self,
        cleared: &[(Space, Vec<u8>)],
        give: &mut dyn FnMut(&mut SpaceSetter<'_>),
    ) -> Result<(), DiskFull> {
        let (mut batch, mut spaces, mut bytes) = (Batch::default(), Vec::new(), 0);
        for (space, prefix) in cleared {
            batch.clear(in_engine(*space), prefix);
            spaces.push(*space);
        }
        give(&mut |space, key, value| {
            batch.set(in_engine(space), key, value);
            spaces.extend((spaces.last() != Some(&space)).then_some(space));
            bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
        });
        if bytes + bytes.min(SPARED_BYTES) > self.free_bytes() {
            return Err(DiskFull);
        }
        self.bases.change(&spaces, || self.unless_full(self.engine.flush(&mut batch)))?;
        self.note_change();
        Ok(())
    }

    fn forget(&mut self, space: Space) {
        let _ = self.bases.change(&[space], || {
            self.engine.forget(in_engine(space));
            Ok(())
        });
    }
}

fn in_engine(space: Space) -> waypoint_engine::Space {
    waypoint_engine::Space { group: space.group.0, generation: space.generation.0 }
}
