//! Which files hold which keys.
//!
//! All keys are divided into *shards*: ranges of one kind, of up to about a file's size. A shard is a stack of *runs*, each
//! a range of one file. The oldest is its *base*. A flush writes one file for many shards, so it needs
//! few syncs. Each shard is compacted by itself, so that needs little room, and busy keys cost idle ones
//! nothing.
//!
//! A large range is deleted by noting it as a *hole* in each run that it meets.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::file::File;
use crate::gaps::Gaps;
use crate::keys::Space;
use crate::memo::Memo;
use crate::reading::ReadCost;

pub type Key = Arc<[u8]>;

#[derive(Clone)]
pub struct Run {
    pub file: Arc<File>,
    pub extent: Extent,
    /// See [`File::indexes_of`].
    pub indexes: Range<usize>,
    pub read_cost: ReadCost,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Extent {
    pub from: Key,
    /// Excluded.
    pub to: Key,
    /// Of keys and values. If a shard splits, this and the counts are shared out evenly.
    pub bytes: u64,
    /// The part of that which lies beyond all older runs, and so hides nothing.
    pub appended_bytes: u64,
    pub entries: u64,
    pub deletions: u64,
    /// The `bytes` of all the runs that the file began with.
    pub file_bytes: u64,
    /// The ranges that have been deleted, oldest first. `bytes` leaves them out.
    pub holes: Vec<Range<Key>>,
}

impl Extent {
    pub fn has(&self, key: &[u8]) -> bool {
        (&self.from[..]..&self.to[..]).contains(&key) && self.hole_around(key).is_none()
    }

    /// The parts of a range that it has, in order.
    pub fn spans<'a>(
        &'a self,
        from: &'a [u8],
        to: &'a [u8],
    ) -> impl Iterator<Item = Range<&'a [u8]>> {
        let (mut from, to) = (from.max(&self.from), to.min(&self.to));
        std::iter::from_fn(move || {
            while let Some(hole) = self.hole_around(from) {
                from = &hole.end;
            }
            let later = self.holes.iter().map(|hole| &hole.start[..]).filter(|it| *it > from);
            let end = later.fold(to, Ord::min);
            (from < end).then(|| std::mem::replace(&mut from, end)..end)
        })
    }

    fn hole_around(&self, key: &[u8]) -> Option<&Range<Key>> {
        self.holes.iter().find(|hole| (&hole.start[..]..&hole.end[..]).contains(&key))
    }
}

impl Run {
    pub fn new(file: Arc<File>, extent: Extent) -> Run {
        Run {
            indexes: file.indexes_of(&extent.from, &extent.to),
            file,
            extent,
            read_cost: ReadCost::default(),
        }
    }

    /// Has the processor fetch what a read of each begins with, all at once.
    pub fn prefetch(runs: &[Run]) {
        let touch = |Run { file, extent, read_cost, .. }: &Run| {
            let ends = extent.from.first().copied().max(extent.to.first().copied());
            u64::from(ends.unwrap_or(0)) ^ file.id() ^ read_cost.get()
        };
        std::hint::black_box(runs.iter().map(touch).fold(0, |all, it| all ^ it));
        let indexes = runs.iter().map(|run| run.file.prefetch_index(run.indexes.start));
        std::hint::black_box(indexes.fold(0, |all, it| all ^ it));
    }

    /// The part of it that may replace older entries.
    pub fn replacing_bytes(&self) -> u64 {
        self.extent.bytes.saturating_sub(self.extent.appended_bytes)
    }

    /// About how much of the disk so many of its bytes take.
    pub fn on_disk(&self, bytes: u64) -> u64 {
        (bytes as f64 / self.extent.file_bytes as f64 * self.file.disk_bytes() as f64) as u64
    }

    /// To within a block.
    fn bytes_from(&self, key: &Key) -> Result<u64, Error> {
        let Run { file, extent: Extent { from, to, bytes, .. }, .. } = self;
        Ok(match key {
            _ if key >= to => 0,
            _ if key <= from => *bytes,
            _ => (file.bytes_before(to)? - file.bytes_before(key)?).min(*bytes),
        })
    }

    /// With no `to`, the range has no end.
    fn clear(&mut self, from: &[u8], to: Option<&[u8]>) -> Result<(), Error> {
        let Run { file, extent, .. } = self;
        let spans = extent.spans(from, to.unwrap_or(&extent.to));
        for hole in Vec::from_iter(spans.map(|it| Key::from(it.start)..Key::from(it.end))) {
            let bytes = file.bytes_before(&hole.end)? - file.bytes_before(&hole.start)?;
            extent.bytes = extent.bytes.saturating_sub(bytes);
            extent.holes.push(hole);
        }
        Ok(())
    }
}

#[derive(Clone, Default)]
pub struct Shard {
    pub from: Key,
    /// Oldest first.
    pub runs: Vec<Run>,
    pub gaps: Gaps,
    /// Its part of the manifest.
    pub listing: Memo<Vec<u8>>,
}

impl Shard {
    fn empty(from: Key) -> Arc<Shard> {
        Arc::new(Shard { from, ..Shard::default() })
    }

    /// Whether anybody has read it since its base was written.
    pub fn is_read(&self) -> bool {
        self.runs.iter().any(|run| run.read_cost.get() > 0)
    }

    pub fn begins_kind(&self) -> bool {
        self.from.len() == 1
    }

    pub fn has_kind_of(&self, stored_key: &[u8]) -> bool {
        self.from.first() == stored_key.first()
    }
}

/// A copy is cheap.
#[derive(Clone)]
pub struct Shards {
    /// In order. The first begins at the empty key, and so has no kind and no runs.
    pub list: Vec<Arc<Shard>>,
    /// All that may have keys.
    pub spaces: BTreeSet<Space>,
    /// Counts the flushes since the engine was opened.
    pub version: u64,
    /// See `policy.rs`.
    pub files_to_empty: Memo<BTreeSet<u64>>,
}

impl Default for Shards {
    fn default() -> Shards {
        let (spaces, version, files_to_empty) = Default::default();
        Shards { list: vec![Arc::default()], spaces, version, files_to_empty }
    }
}

impl Shards {
    pub fn position_of(&self, key: &[u8]) -> usize {
        self.list.partition_point(|shard| &shard.from[..] <= key) - 1
    }

    /// Where the next shard begins.
    pub fn end_of(&self, position: usize) -> Option<&Key> {
        self.list.get(position + 1).map(|next| &next.from)
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.list.iter().flat_map(|shard| &shard.runs)
    }

    /// Each once, in the order of their ids.
    pub fn files(&self) -> Vec<&Arc<File>> {
        let mut seen = foldhash::HashSet::default();
        let mut files = Vec::from_iter(
            self.runs().map(|run| &run.file).filter(|it| seen.insert(Arc::as_ptr(it))),
        );
        files.sort_by_cached_key(|file| file.id());
        files
    }

    /// Puts it on top of each shard that it reaches. That is one, unless it has split meanwhile.
    pub fn push(&mut self, run: &Run) -> Result<(), Error> {
        let Extent { from, to, bytes, entries, deletions, file_bytes, holes, .. } = &run.extent;
        let before = self.position_of(from);
        if !self.list[before].has_kind_of(from) {
            self.list.insert(before + 1, Shard::empty(from[..1].into()));
        }
        let reached = self.position_of(from)..self.list.partition_point(|shard| shard.from < *to);
        let count = reached.len() as u64;
        for position in reached {
            let extent = Extent {
                from: from.max(&self.list[position].from).clone(),
                to: self.end_of(position).map_or(to, |end| end.min(to)).clone(),
                bytes: bytes.div_ceil(count),
                entries: entries.div_ceil(count),
                deletions: deletions.div_ceil(count),
                file_bytes: *file_bytes,
                holes: holes.clone(),
                appended_bytes: 0,
            };
            let mut part = Run::new(run.file.clone(), extent);
            part.read_cost.add(run.read_cost.get() / count);
            let runs = &mut Arc::make_mut(&mut self.list[position]).runs;
            if let Some(end) = runs.iter().map(|older| &older.extent.to).max() {
                part.extent.appended_bytes = part.bytes_from(end)?;
            }
            runs.push(part);
        }
        Ok(())
    }

    /// Deletes a range. With no `to`, it has no end.
    pub fn clear(&mut self, from: &[u8], to: Option<&[u8]>) -> Result<(), Error> {
        let first = self.position_of(from);
        let reached =
            self.list[first..].iter_mut().take_while(|it| to.is_none_or(|to| *it.from < *to));
        reached
            .map(Arc::make_mut)
            .try_for_each(|shard| shard.runs.iter_mut().try_for_each(|run| run.clear(from, to)))
    }

    /// Replaces `old`'s runs from `first` on with what merging them gave, beneath any that have come since.
    /// If that took in its base, each new run begins a shard.
    pub fn replace(&mut self, old: &Shard, first: usize, merged: &mut [Run]) -> Result<(), Error> {
        let position = self.position_of(&old.from);
        let runs = &mut Arc::make_mut(&mut self.list[position]).runs;
        let newer = runs.split_off(old.runs.len());
        // The merge has kept what was cleared while it ran.
        for (now, then) in runs.iter().zip(&old.runs).skip(first) {
            for hole in &now.extent.holes[then.extent.holes.len()..] {
                merged.iter_mut().try_for_each(|run| run.clear(&hole.start, Some(&hole.end)))?;
            }
        }
        runs.truncate(first);
        for run in merged.iter_mut() {
            // What was spent on the oldest of them did not count towards this merge, so it does towards the next.
            run.read_cost.add(if first > 0 { old.runs[first].read_cost.get() } else { 0 });
        }
        if first == 0 {
            let starts =
                [&old.from].into_iter().chain(merged.iter().skip(1).map(|it| &it.extent.from));
            let new = Vec::from_iter(starts.map(|from| Shard::empty(from.clone())));
            self.list.splice(position..=position, new);
        }
        merged.iter().chain(&newer).try_for_each(|run| self.push(run))?;
        if self.list[position].runs.is_empty() {
            self.list.remove(position);
        }
        Ok(())
    }
}
