//! The node's store: the engine, with the threads that it lacks, and what to do when it fails.
//!
//! | module | |
//! |---|---|
//! | `bases` | what places read, and how they let go of old files |
//! | `failure` | stopping the node when a read or a checksum fails |
//! | `threads` | flushing, compacting and scrubbing in the background |

mod bases;
mod failure;
#[cfg(test)]
mod tests;
mod threads;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use waypoint_engine::{Batch, Engine, Error, Options};
use waypoint_node::{DiskFull, Generation, GroupId, Space, SpaceSetter, Store};
use waypoint_place::Base;

use self::bases::Bases;
use self::failure::Failure;
pub use self::threads::StoreThreads;
use crate::data_directory::Copies;

/// A flush leaves this much for the log, which would otherwise find the disk full for a moment.
const SPARED_BYTES: u64 = 1 << 20;

/// Clones refer to the same store. Only one of them may write.
#[derive(Clone)]
pub struct DiskStore {
    path: PathBuf,
    engine: Arc<Engine>,
    bases: Arc<Bases>,
    failure: Arc<Failure>,
}

impl DiskStore {
    pub fn open(path: &Path, cache_bytes: u64, copies: Copies) -> Result<DiskStore, Error> {
        let failure = Arc::new(Failure::check(path, copies)?);
        let engine = Arc::new(Engine::open(path, Options { cache_bytes, file_bytes: 8 << 20 })?);
        let bases = Arc::new(Bases::new(Arc::clone(&engine), Arc::clone(&failure)));
        Ok(DiskStore { path: path.to_owned(), engine, bases, failure })
    }

    /// Stops the node at any other error than a full disk.
    fn unless_full<T>(&self, result: Result<T, Error>) -> Result<T, DiskFull> {
        result.map_err(|error| match error {
            Error::DiskFull => DiskFull,
            error => self.failure.stop_writing(error),
        })
    }

    /// A file system that has no fixed size reports none.
    fn free_bytes(&self) -> u64 {
        let disk = rustix::fs::statvfs(&self.path).ok().filter(|it| it.f_blocks > 0);
        disk.map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize))
    }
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

    fn write(&mut self, give: &mut dyn FnMut(&mut SpaceSetter<'_>)) -> Result<(), DiskFull> {
        let (mut batch, mut spaces, mut bytes) = (Batch::default(), Vec::new(), 0);
        give(&mut |space, key, value| {
            batch.set(in_engine(space), key, value);
            spaces.extend((spaces.last() != Some(&space)).then_some(space));
            bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
        });
        if bytes + bytes.min(SPARED_BYTES) > self.free_bytes() {
            return Err(DiskFull);
        }
        self.bases.change(&spaces, || self.unless_full(self.engine.flush(&mut batch)))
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
