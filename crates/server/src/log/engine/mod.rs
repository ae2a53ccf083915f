//! The log's files, kept by `raft-engine`. Nothing outside `log` knows of that crate.

mod read;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use raft_engine::internals::LogQueue;
use raft_engine::{Command, Config, Engine, LogBatch, ReadableSize, RecoveryMode};
use waypoint_node::{BlobKey, Entry, GroupId, Stored, Write};

use super::order::entries_in_file_order;
use super::region::{Envelope, HARD_STATE_KEY, ONLY_INDEX, Region};

/// Old files are left alone until the log is this large for each replica, within the bounds below.
const PURGE_BYTES_PER_REPLICA: u64 = 2 << 20;
const PURGE_BYTES_MIN: u64 = 32 << 20;
const PURGE_BYTES_MAX: u64 = 192 << 20;
const FILES_BEFORE_PURGE: u64 = 16;

/// A purge has every checkpoint written or copied again. Waiting until the log is this many times
/// their size keeps that a small share of all that is written, however large the places grow.
const PURGE_BYTES_PER_CHECKPOINT_BYTE: usize = 3;

/// Less garbage than this is not worth waking an idle node for.
const GARBAGE_BYTES_MIN: usize = 1 << 20;

/// Why the log cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// The disk failed, or a record that is not the last has a wrong checksum.
    #[error(transparent)]
    Engine(#[from] raft_engine::Error),
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A record has the right checksum, but is not one that this version writes.
    #[error("a record makes no sense: {0}")]
    Malformed(#[from] postcard::Error),
    /// A path that is not Unicode cannot be given to the engine.
    #[error("its path is not valid UTF-8")]
    PathNotUnicode,
}

pub struct Log {
    engine: Arc<Engine>,
    /// Held for the whole of a purge.
    purging: Arc<Mutex<()>>,
    batch: LogBatch,
    purge_bytes: u64,
    blobs: BTreeMap<BlobKey, Region>,
    next_blob_number: u64,
    /// Roughly what each region holds, so as to tell how much of the files is garbage.
    region_bytes: BTreeMap<Region, usize>,
    live_bytes: usize,
    /// The groups that were asked to checkpoint, and have not yet.
    asked: BTreeSet<GroupId>,
    /// An upper bound, since it is not lowered by a purge. The engine's own figure counts every file
    /// as full.
    file_bytes: usize,
}

/// Frees old files. It may work while the log is written.
pub struct Purger {
    engine: Arc<Engine>,
    purging: Arc<Mutex<()>>,
}

impl Log {
    /// Opens or creates the log of a node that holds so many replicas, and reads all of it. A last
    /// record that was only partly written is dropped: it was never reported as synced.
    pub fn open(path: &Path, replicas: usize) -> Result<(Log, Stored), LogError> {
        let purge_bytes =
            (replicas as u64 * PURGE_BYTES_PER_REPLICA).clamp(PURGE_BYTES_MIN, PURGE_BYTES_MAX);
        let config = Config {
            dir: path.to_str().ok_or(LogError::PathNotUnicode)?.to_owned(),
            recovery_mode: RecoveryMode::TolerateTailCorruption,
            recovery_threads: 1,
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(purge_bytes / FILES_BEFORE_PURGE),
            purge_threshold: ReadableSize(purge_bytes),
            // Recycled files would keep the disk at its high-water mark for ever.
            enable_log_recycle: false,
            ..Config::default()
        };
        let order = entries_in_file_order(&config)?;
        let engine = Arc::new(Engine::open(config)?);
        let file_bytes = sync_files(path)?;
        let mut log = Log {
            engine,
            purging: Arc::default(),
            batch: LogBatch::default(),
            purge_bytes,
            blobs: BTreeMap::new(),
            next_blob_number: 0,
            region_bytes: BTreeMap::new(),
            live_bytes: 0,
            asked: BTreeSet::new(),
            file_bytes,
        };
        let stored = log.read_all(&order)?;
        Ok((log, stored))
    }

    /// Stores all of the writes or none, and returns how many bytes that took.
    pub fn write_and_sync(&mut self, writes: &[Write]) -> Result<usize, LogError> {
        for write in writes {
            self.stage(write)?;
            self.measure(write);
        }
        // The engine fails an assertion if entries are replaced while it is copying them. That takes
        // a change of leader or a snapshot, so it is rare enough to wait for the purge to end.
        let replaces_entries = writes.iter().any(|write| self.replaces_entries(write));
        let _no_purge = replaces_entries.then(|| self.purging.lock());
        let written_bytes = self.engine.write(&mut self.batch, true)?;
        self.file_bytes += written_bytes;
        Ok(written_bytes)
    }

    /// Whether it is time for [`Purger::purge`].
    pub fn is_large(&self) -> bool {
        let checkpoints = Region::Checkpoint(GroupId(0))..=Region::Checkpoint(GroupId(u32::MAX));
        let checkpoint_bytes: usize = self.region_bytes.range(checkpoints).map(|(_, it)| it).sum();
        let (first_file, last_file) = self.engine.file_span(LogQueue::Append);
        let appended_bytes = (last_file - first_file) * self.purge_bytes / FILES_BEFORE_PURGE;
        let amortised_bytes = (checkpoint_bytes * PURGE_BYTES_PER_CHECKPOINT_BYTE) as u64;
        appended_bytes > self.purge_bytes.max(amortised_bytes)
    }

    /// The groups that should checkpoint before the next purge.
    pub fn ask_for_checkpoints(&mut self) -> Vec<GroupId> {
        self.asked = self.region_bytes.keys().filter_map(Region::group_of_entries).collect();
        self.asked.iter().copied().collect()
    }

    pub fn awaits_checkpoints(&self) -> bool {
        !self.asked.is_empty()
    }

    /// Whether [`Log::shrink`] would free more than it copies.
    pub fn is_mostly_garbage(&self) -> bool {
        self.file_bytes > 2 * self.live_bytes + GARBAGE_BYTES_MIN
    }

    /// Copies all that is live to new files, and deletes the others. No write may be under way, or
    /// its file could be among them. The engine panics if the disk fails.
    pub fn shrink(&mut self) {
        let _no_purge = self.purging.lock();
        self.engine.purge_manager().must_rewrite_append_queue(None, None);
        self.engine.purge_manager().must_rewrite_rewrite_queue();
        self.file_bytes = self.live_bytes;
    }

    pub fn purger(&self) -> Purger {
        Purger { engine: Arc::clone(&self.engine), purging: Arc::clone(&self.purging) }
    }

    fn replaces_entries(&self, write: &Write) -> bool {
        match write {
            Write::Entries { group, entries } => {
                let last_index = self.engine.last_index(Region::Entries(*group).id());
                entries.first().zip(last_index).is_some_and(|(first, last)| first.index <= last)
            }
            Write::Checkpoint { discards_log, .. } => *discards_log,
            Write::DropGroup { .. } => true,
            Write::HardState { .. } | Write::PutBlob { .. } | Write::DropBlob { .. } => false,
        }
    }

    fn stage(&mut self, write: &Write) -> Result<(), LogError> {
        match *write {
            Write::Entries { group, ref entries } => {
                let seal = |entry: &Entry| Envelope::seal(entry.index, entry, entry.size_bytes());
                let envelopes = entries.iter().map(seal).collect::<Result<Vec<_>, _>>()?;
                self.batch.add_entries::<Envelope>(Region::Entries(group).id(), &envelopes)?;
            }
            Write::HardState { group, .. } => {
                let value = postcard::to_stdvec(write)?;
                self.batch.put(Region::HardState(group).id(), HARD_STATE_KEY.to_vec(), value)?;
            }
            Write::Checkpoint { group, index, discards_log, .. } => {
                self.stage_only_entry(Region::Checkpoint(group), write)?;
                let trim = if discards_log { Command::Clean } else { trim_through(index) };
                self.batch.add_command(Region::Entries(group).id(), trim);
            }
            Write::DropGroup { group } => {
                for region in [Region::Entries, Region::HardState, Region::Checkpoint] {
                    self.stage_drop(region(group));
                }
            }
            Write::PutBlob { key, .. } => {
                let region = *self.blobs.entry(key).or_insert(Region::Blob(self.next_blob_number));
                self.next_blob_number += 1;
                self.stage_only_entry(region, write)?;
            }
            Write::DropBlob { key } => {
                if let Some(region) = self.blobs.remove(&key) {
                    self.stage_drop(region);
                }
            }
        }
        Ok(())
    }

    fn stage_only_entry(&mut self, region: Region, write: &Write) -> Result<(), LogError> {
        let envelope = Envelope::seal(ONLY_INDEX, write, write.size_bytes())?;
        Ok(self.batch.add_entries::<Envelope>(region.id(), &[envelope])?)
    }

    fn stage_drop(&mut self, region: Region) {
        self.batch.add_command(region.id(), Command::Clean);
        self.set_size(region, 0);
    }

    /// Entries are counted until the next checkpoint, although it may leave a few of them.
    fn measure(&mut self, write: &Write) {
        let size_bytes = write.size_bytes();
        match *write {
            Write::Entries { group, .. } => {
                let region = Region::Entries(group);
                self.set_size(region, self.region_bytes.get(&region).unwrap_or(&0) + size_bytes);
            }
            Write::HardState { group, .. } => self.set_size(Region::HardState(group), size_bytes),
            Write::Checkpoint { group, .. } => {
                self.set_size(Region::Checkpoint(group), size_bytes);
                self.set_size(Region::Entries(group), 0);
                self.asked.remove(&group);
            }
            Write::PutBlob { key, .. } => self.set_size(self.blobs[&key], size_bytes),
            Write::DropGroup { group } => drop(self.asked.remove(&group)),
            Write::DropBlob { .. } => {}
        }
    }

    fn set_size(&mut self, region: Region, size_bytes: usize) {
        let old_bytes = match size_bytes {
            0 => self.region_bytes.remove(&region),
            _ => self.region_bytes.insert(region, size_bytes),
        };
        self.live_bytes = self.live_bytes + size_bytes - old_bytes.unwrap_or(0);
    }
}

impl Purger {
    /// Deletes old files, after copying out the little that is live in them. Returns the groups
    /// that have too many entries there to copy, and should checkpoint.
    pub fn purge(&self) -> Result<Vec<GroupId>, LogError> {
        let _purging = self.purging.lock();
        let regions = self.engine.purge_expired_files()?.into_iter().map(Region::from_id);
        Ok(regions.filter_map(|region| region.group_of_entries()).collect())
    }
}

fn trim_through(index: u64) -> Command {
    Command::Compact { index: index + 1 }
}

/// A process that was killed between a write and its sync leaves that write readable. The node will
/// take all that it reads for durable, so it must be. Returns the size of the files.
fn sync_files(path: &Path) -> io::Result<usize> {
    let mut size_bytes = 0;
    for file in fs::read_dir(path)? {
        let file = File::open(file?.path())?;
        file.sync_data()?;
        size_bytes += file.metadata()?.len() as usize;
    }
    File::open(path)?.sync_all()?;
    Ok(size_bytes)
}
