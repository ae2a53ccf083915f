//! Opening the store, and the two ways in which it changes: flushes and compactions.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::ControlFlow::{Break, Continue};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};

use crate::batch::Section;
use crate::file::{Blocking, Folder};
use crate::keys::{SECTION_BYTES, Space, end_of_prefix, kind_of};
use crate::merge::merge;
use crate::policy::{self, Merge, Target};
use crate::reading::Purpose;
use crate::rewrite::rewrite;
use crate::shards::{Key, Run, Shard, Shards};
use crate::snapshot::Snapshot;
use crate::thrift::Thrift;
use crate::writer::Writer;
use crate::{Batch, Error, manifest};

const FILES: &str = "tables";
/// A smaller range is deleted key by key. That bounds the number of holes, which the manifest lists.
const HOLE_BYTES_MIN: u64 = 128 << 10;
/// A flush begins a new file for the next kind once it has this share of one, so that each is deleted in its own time.
const FLUSHED_KIND_DIVISOR: u64 = 32;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// For merged ranges, blocks of data, indexes and filters together.
    pub cache_bytes: u64,
    /// Of keys and values. A compaction usually needs room for two such files.
    pub file_bytes: u64,
    /// Stands for the node. A store that was created with another number counts as damaged.
    pub owner: u64,
    pub blocking: Blocking,
}

impl Default for Options {
    fn default() -> Options {
        Options { cache_bytes: 64 << 20, file_bytes: 64 << 20, owner: 0, blocking: |read| read() }
    }
}

/// One thread may flush while any number compact.
pub struct Engine {
    path: PathBuf,
    folder: Arc<Folder>,
    file_bytes: u64,
    owner: u64,
    thrift: Mutex<Thrift>,
    is_crowded: AtomicBool,
    /// A reader keeps the files that have lower ids.
    held_below: AtomicU64,
    /// Held while the manifest is replaced, which waits for syncs.
    committing: Mutex<()>,
    newest: Mutex<Snapshot>,
    compactions: Mutex<Compactions>,
    forgotten: Mutex<BTreeSet<Space>>,
}

#[derive(Default)]
struct Compactions {
    /// The shards that are being merged, by where they begin.
    busy: BTreeSet<Key>,
    /// Purges take the shards in turn.
    last_purged: Key,
}

impl Engine {
    /// Creates the directory if its parent has none.
    pub fn open(path: &Path, options: Options) -> Result<Engine, Error> {
        if !fs::exists(path.join(FILES)).map_err(Error::of_reading)? {
            fs::create_dir_all(path.join(FILES))?;
        }
        let mut unlisted = BTreeSet::<u64>::new();
        for entry in fs::read_dir(path.join(FILES)).map_err(Error::of_reading)? {
            let name = entry.map_err(Error::of_reading)?.file_name();
            unlisted.extend(name.to_str().and_then(|it| it.parse::<u64>().ok()));
        }
        if unlisted.is_empty() && !manifest::exists(path)? {
            manifest::write(path, options.owner, &Shards::default())?;
            fs::File::open(path.join(".."))?.sync_all()?;
        }
        let next_id = unlisted.last().map_or(0, |last| last + 1);
        let folder = Folder::new(path.join(FILES), options.cache_bytes, options.blocking, next_id);
        let mut shards = manifest::read(path, options.owner, &folder)?;
        shards.spaces =
            Snapshot::new(shards.clone(), &folder.cache).spaces()?.into_iter().collect();
        // A killed process may have renamed the manifest, and a power cut would bring back the one before.
        fs::File::open(path)?.sync_all()?;
        shards.runs().for_each(|run| _ = unlisted.remove(&run.file.id()));
        unlisted.into_iter().try_for_each(|id| fs::remove_file(folder.path_of(id)))?;
        Ok(Engine {
            path: path.to_owned(),
            file_bytes: options.file_bytes,
            owner: options.owner,
            thrift: Mutex::default(),
            is_crowded: false.into(),
            held_below: 0.into(),
            committing: Mutex::default(),
            newest: Mutex::new(Snapshot::new(shards, &folder.cache)),
            folder,
            compactions: Mutex::default(),
            forgotten: Mutex::default(),
        })
    }

    /// Reads the manifest from the disk, and checks it.
    pub fn check_manifest(&self) -> Result<(), Error> {
        let _committing = self.committing.lock();
        manifest::checked_body(&self.path).map(drop)
    }

    /// It has every flush that has returned, and never waits for the disk.
    pub fn snapshot(&self) -> Snapshot {
        self.newest.lock().clone()
    }

    /// By flushes and compactions, since it was opened.
    pub fn written_bytes(&self) -> u64 {
        self.folder.written_bytes.load(Ordering::Relaxed)
    }

    /// Stores the whole batch durably, or none of it.
    pub fn flush(&self, batch: &mut Batch) -> Result<(), Error> {
        let holes = self.plan_clearing(batch)?;
        let starts = Vec::from_iter(self.snapshot().shards.list.iter().map(|it| it.from.clone()));
        let mut starts = starts.iter().peekable();
        let mut writer = Writer::new(&self.folder, None, self.file_bytes);
        let (spaces, mut kind) = (Vec::from_iter(batch.spaces()), 0);
        batch.sort();
        for (key, value) in batch.sections().flat_map(Section::entries) {
            if std::mem::replace(&mut kind, kind_of(key)) != kind {
                writer.end_run();
                if writer.bytes_in_file() >= self.file_bytes / FLUSHED_KIND_DIVISOR {
                    writer.end_file()?;
                }
            }
            while starts.next_if(|start| start[..] <= *key).is_some() {
                writer.end_run();
            }
            writer.add(key, value)?;
        }
        let runs = writer.finish()?;
        if runs.is_empty() && holes.is_empty() {
            return Ok(());
        }
        self.folder.sync()?;
        let change = |shards: &mut Shards| {
            shards.version += 1;
            for prefix in &holes {
                shards.clear(prefix, end_of_prefix(prefix.clone()).as_deref())?;
            }
            shards.spaces.extend(spaces);
            runs.iter().try_for_each(|run| shards.push(run))
        };
        self.commit(change, |version| self.folder.cache.note_flush(version, &holes, batch))
    }

    /// Adds deletions to the batch for the small ranges that it clears, and gives the prefixes of the others.
    fn plan_clearing(&self, batch: &mut Batch) -> Result<Vec<Vec<u8>>, Error> {
        let (snapshot, mut large) = (self.snapshot(), Vec::new());
        'prefixes: for (space, prefix) in batch.cleared.clone() {
            let (mut keys, mut bytes) = (Vec::new(), 0);
            for head in space.heads(&prefix) {
                let end = end_of_prefix(head.clone());
                let flow =
                    snapshot.entries(&head, end.as_deref(), Purpose::Blocks, |key, value| {
                        keys.push(key.to_vec());
                        bytes += (key.len() + value.len()) as u64;
                        let is_small = bytes < HOLE_BYTES_MIN.min(self.file_bytes);
                        Ok(if is_small { Continue(()) } else { Break(()) })
                    })?;
                if flow.is_break() {
                    large.extend(space.heads(&prefix));
                    continue 'prefixes;
                }
            }
            keys.iter().for_each(|key| batch.delete_first(key));
        }
        Ok(large)
    }

    /// Compactions drop its keys from now on, so later snapshots may have any part of it. This is not stored.
    pub fn forget(&self, space: Space) {
        self.forgotten.lock().insert(space);
    }

    pub fn set_thrift(&self, thrift: Thrift) {
        *self.thrift.lock() = thrift;
    }

    /// Names the newest snapshot that a reader will keep for long. To rewrite its bases would only take more room, so trims
    /// and purges leave them.
    pub fn set_held(&self, snapshot: Option<&Snapshot>) {
        let last = snapshot.and_then(|it| it.shards.files().last());
        self.held_below.store(last.map_or(0, |it| it.id() + 1), Ordering::Relaxed);
    }

    pub fn has_held_files(&self) -> bool {
        self.held_below.load(Ordering::Relaxed) > 0
    }

    fn may_shrink(&self, compactions: &Compactions, shard: &Shard) -> bool {
        let held_below = self.held_below.load(Ordering::Relaxed);
        !compactions.busy.contains(&shard.from)
            && shard.runs.first().is_none_or(|base| base.file.id() >= held_below)
    }

    /// Says whether the store outgrows the page cache. Compactions then take out of it what they write for no reader.
    pub fn set_crowded(&self, is_crowded: bool) {
        self.is_crowded.store(is_crowded, Ordering::Relaxed);
    }

    /// Does one compaction, if any is due. Returns whether it did.
    pub fn compact(&self) -> Result<bool, Error> {
        let compactions = self.compactions.lock();
        let is_free = |shard: &Shard| !compactions.busy.contains(&shard.from);
        let forgotten = self.forgotten.lock().clone();
        let is_forgotten = |Run { extent, .. }: &Run| {
            forgotten.contains(&Space::of(&extent.from))
                && extent.to.starts_with(&extent.from[..SECTION_BYTES])
        };
        let merges =
            policy::choose(&self.snapshot().shards, is_free, is_forgotten, self.file_bytes);
        self.carry_out(compactions, &merges)
    }

    /// Rewrites one shard if the runs above the bases are too large a share of them, or else if its base is too loosely
    /// compressed for the present thrift. Returns whether it did.
    pub fn trim(&self) -> Result<bool, Error> {
        let compactions = self.compactions.lock();
        let is_free = |shard: &Shard| self.may_shrink(&compactions, shard);
        let shards = self.snapshot().shards;
        let thrift = *self.thrift.lock();
        let merge = match policy::dirtiest(&shards, is_free, thrift, self.file_bytes) {
            None => policy::loosest(&shards, is_free, thrift, self.file_bytes)?,
            merge => merge,
        };
        drop(shards);
        self.carry_out(compactions, merge.as_slice())
    }

    /// Rewrites the next shard that may hold deleted, overwritten or forgotten keys, although it is not due.
    /// Returns whether there was one.
    pub fn purge(&self) -> Result<bool, Error> {
        let mut compactions = self.compactions.lock();
        let (shards, forgotten) = (self.snapshot().shards, self.forgotten.lock().clone());
        let (done, ahead) = shards.list.split_at(shards.position_of(&compactions.last_purged) + 1);
        let mut merges = Vec::new();
        for shard in ahead.iter().chain(done) {
            if self.may_shrink(&compactions, shard) && has_waste(shard, &forgotten)? {
                compactions.last_purged = shard.from.clone();
                merges.push(Merge::whole(shard));
                break;
            }
        }
        drop(shards);
        self.carry_out(compactions, &merges)
    }

    fn carry_out(
        &self,
        mut compactions: MutexGuard<'_, Compactions>,
        merges: &[Merge],
    ) -> Result<bool, Error> {
        if merges.is_empty() {
            return Ok(false);
        }
        compactions.busy.extend(merges.iter().map(|merge| merge.shard.from.clone()));
        let merged = MutexGuard::unlocked(&mut compactions, || self.merge_all(merges));
        merges.iter().for_each(|merge| _ = compactions.busy.remove(&merge.shard.from));
        merged.map(|()| true)
    }

    /// The merges are in the order of their shards.
    fn merge_all(&self, merges: &[Merge]) -> Result<(), Error> {
        let mut by_file = BTreeMap::<_, Vec<&Merge>>::new();
        for merge in merges {
            let target = merge.target(self.file_bytes);
            let owner = (target == Target::OwnFiles).then_some(&merge.shard.from);
            by_file.entry((target, owner)).or_default().push(merge);
        }
        let mut merged = Vec::new();
        for ((target, _), merges) in by_file {
            merged.extend(merges.iter().copied().zip(self.write_merged(target, &merges)?));
        }
        self.folder.sync()?;
        let change = |shards: &mut Shards| {
            merged.iter_mut().try_for_each(|(it, runs)| shards.replace(&it.shard, it.first, runs))
        };
        self.commit(change, drop)
    }

    /// Gives the runs of each merge.
    fn write_merged(&self, target: Target, merges: &[&Merge]) -> Result<Vec<Vec<Run>>, Error> {
        let is_base = merges[0].first == 0 && target == Target::OwnFiles;
        let bytes = merges[0].bytes().max(self.file_bytes);
        let share =
            if is_base { bytes.div_ceil(bytes.div_ceil(self.file_bytes)) } else { u64::MAX };
        let is_cold = target != Target::Brief && !merges[0].shard.is_read();
        let codec = self.thrift.lock().codec(merges[0], target);
        let mut writer = Writer::new(&self.folder, codec, share);
        let (forgotten, mut ends) = (self.forgotten.lock().clone(), vec![0]);
        for merge in merges {
            rewrite(merge, &forgotten, self.file_bytes, &mut writer)?;
            ends.push(writer.end_run());
        }
        let runs = writer.finish()?;
        if is_cold && self.is_crowded.load(Ordering::Relaxed) {
            runs.chunk_by(|a, b| a.file.id() == b.file.id()).for_each(|runs| runs[0].file.evict());
        }
        Ok(ends.windows(2).map(|ends| runs[ends[0]..ends[1]].to_vec()).collect())
    }

    /// `announce` is given the new version once that is durable, and before any snapshot has it.
    fn commit(
        &self,
        change: impl FnOnce(&mut Shards) -> Result<(), Error>,
        announce: impl FnOnce(u64),
    ) -> Result<(), Error> {
        let committing = self.committing.lock();
        let old = self.snapshot();
        let mut shards = Shards::clone(&old.shards);
        change(&mut shards)?;
        manifest::write(&self.path, self.owner, &shards)?;
        let is_listed = |id| shards.files().binary_search_by_key(&id, |it| it.id()).is_ok();
        let dropped = old.shards.files().iter().filter(|file| !is_listed(file.id()));
        dropped.for_each(|file| file.set_listed(false));
        announce(shards.version);
        let new = Snapshot::new(shards, &self.folder.cache);
        *self.newest.lock() = new;
        // Dropping `old` may delete files, which nobody else need wait for.
        drop(committing);
        Ok(())
    }
}

fn has_waste(shard: &Shard, forgotten: &BTreeSet<Space>) -> Result<bool, Error> {
    let [run] = &shard.runs[..] else { return Ok(!shard.runs.is_empty()) };
    for space in forgotten.range(Space::of(&run.extent.from)..=Space::of(&run.extent.to)) {
        let from = space.section(kind_of(&shard.from));
        let to = end_of_prefix(from.to_vec());
        if merge(&shard.runs, &from, to.as_deref(), Purpose::Once, |_, _| Ok(Break(())))?.is_break()
        {
            return Ok(true);
        }
    }
    Ok(run.extent.deletions > 0 || run.extent.bytes < run.extent.file_bytes)
}
