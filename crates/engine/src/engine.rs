//! Opening the tree, and the two ways in which it changes: flushes and compactions.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, SeqNo, SequenceNumberCounter, Table};
use parking_lot::{Mutex, RwLock};

use crate::snapshot::{Run, Snapshot};
use crate::{Batch, Error, files};

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// For blocks of data, indexes and filters together.
    pub cache_bytes: u64,
    /// The size at which a compaction begins another file.
    pub file_bytes: u64,
}

impl Default for Options {
    fn default() -> Options {
        Options { cache_bytes: 64 << 20, file_bytes: 64 << 20 }
    }
}

/// Any number of threads may flush and compact at once.
pub struct Engine {
    path: PathBuf,
    tree: AnyTree,
    strategy: Arc<Leveled>,
    /// Flushes and compactions share it. Tidying up after one of them needs it alone.
    writing: RwLock<()>,
    /// Held while a snapshot is made, so that an older one cannot replace a newer. That may wait for a sync.
    published: Mutex<Vec<Weak<[Run]>>>,
    newest: Mutex<Snapshot>,
}

impl Engine {
    /// Creates the directory if its parent has none.
    pub fn open(path: &Path, options: Options) -> Result<Engine, Error> {
        let is_new = files::check_manifest(path)?.is_none();
        let sequence = SequenceNumberCounter::default();
        // A whole index or filter of a large file would not stay in a small cache.
        let config = Config::new(path, sequence.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(options.cache_bytes)))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(true));
        let tree = config.open()?;
        if is_new {
            File::open(path.join(".."))?.sync_all()?;
        }
        sequence.set(tree.get_highest_persisted_seqno().map_or(0, |highest| highest + 1));
        let engine = Engine {
            path: path.to_owned(),
            tree,
            strategy: Arc::new(Leveled::default().with_table_target_size(options.file_bytes)),
            writing: RwLock::default(),
            published: Mutex::default(),
            newest: Mutex::default(),
        };
        engine.publish();
        Ok(engine)
    }

    /// It has every flush that has returned, and never waits for the disk.
    pub fn snapshot(&self) -> Snapshot {
        self.newest.lock().clone()
    }

    /// Stores the whole batch durably, or none of it.
    pub fn flush(&self, batch: &mut Batch) -> Result<(), Error> {
        self.write(|| {
            let mut files = self.tree.ingestion()?;
            for (key, value) in batch.sorted().cloned() {
                match value {
                    Some(value) => files.write(key, value)?,
                    None => files.write_tombstone(key)?,
                }
            }
            files.finish()
        })
    }

    /// Does one compaction, if any is due. Returns whether to call it again before the next flush.
    pub fn compact(&self) -> Result<bool, Error> {
        let before = self.tree.current_version().id();
        // Snapshots hold files, not sequence numbers, so no overwritten value need be kept for them.
        self.write(|| self.tree.compact(self.strategy.clone(), SeqNo::MAX))?;
        Ok(self.tree.current_version().id() != before)
    }

    fn write(&self, work: impl FnOnce() -> lsm_tree::Result<()>) -> Result<(), Error> {
        let shared = self.writing.read();
        let result = work().map_err(Error::from);
        self.publish();
        drop(shared);
        if let Err(Error::DiskFull) = result {
            self.remove_unfinished_files()?;
        }
        result
    }

    fn publish(&self) {
        let mut published = self.published.lock();
        let version = self.tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter());
        let runs: Arc<[Run]> = runs.map(|run| run.to_vec()).collect();
        published.retain(|it| it.strong_count() > 0);
        published.push(Arc::downgrade(&runs));
        // Dropping the older snapshot may delete files, which readers must not wait for.
        let _older = std::mem::replace(&mut *self.newest.lock(), Snapshot { runs });
    }

    fn remove_unfinished_files(&self) -> Result<(), Error> {
        let _alone = self.writing.write();
        // If only the last sync failed, the manifest on the disk lists the new files.
        if files::check_manifest(&self.path)? != Some(self.tree.current_version().id()) {
            return Err(Error::Io(io::Error::other("its manifest could not be synced")));
        }
        let living: Vec<_> = self.published.lock().iter().filter_map(Weak::upgrade).collect();
        let used: BTreeSet<_> =
            living.iter().flat_map(|it| it.iter().flatten()).map(Table::id).collect();
        let all = files::table_ids(&self.path)?;
        all.difference(&used).try_for_each(|id| files::remove_table(&self.path, *id))
    }
}
