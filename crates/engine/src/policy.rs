//! Which runs to merge (journal/decisions/430-a-store-that-works-for-its-readers.md).
//!
//! A merge is due for one of three reasons.
//!
//! - **Growth.** It moves each byte into a run that is many times as large, so no byte is rewritten often. That is all
//!   that happens to a shard which nobody reads, such as a follower's.
//! - **Reads.** Readers have spent as much on going through separate runs as it costs to merge those.
//! - **Room.** The runs hide much of their base, or keep a file that is mostly unused.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use crate::Error;
use crate::shards::{Run, Shard, Shards};

/// A merge is due once it is so many times as large as the largest of its runs.
const GROWTH: u64 = 6;
/// Of one shard, while compaction keeps up.
pub const RUNS_MAX: usize = 24;
/// A merge takes in the base if the runs above may hide this share of it.
const HIDDEN_DIVISOR: u64 = 2;
/// To rewrite a byte of a base costs so many times as much as another, since it is compressed.
const BASE_COST: u64 = 4;
/// Runs may not outweigh their base. But those of a kind's first shard may have so many files' size, so that short-lived
/// values die before they are merged.
const FILES_ABOVE_MAX: u64 = 2;
/// A file of which less than the first share is used may be emptied, so that it can be deleted. That is done once the
/// unused parts of such files exceed the second share of the store.
const USED_DIVISOR: u64 = 2;
const UNUSED_DIVISOR: u64 = 32;
/// When room is short, the runs above all bases together may take as much disk as this share of the bases' data.
const GARBAGE_DIVISOR: u64 = 9;

/// These are shares of a file's size. The syncs and the manifest of a compaction cost as much as rewriting the first.
const COMMIT_DIVISOR: u64 = 32;
/// A smaller merge is soon merged again.
const LASTING_DIVISOR: u64 = 64;
/// A smaller merge is not compressed, unless it makes a base.
const COMPRESSED_DIVISOR: u64 = 8;

/// Of a shard's runs from `first` on.
pub struct Merge {
    pub shard: Arc<Shard>,
    pub first: usize,
    /// Whether it moves a run that has outlived most of its file. Such a shard is seldom merged.
    pub is_rescue: bool,
}

/// Where a merge writes. Merges share a file, and so its syncs, with others whose runs will last about as long.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Brief,
    Lasting {
        is_read: bool,
    },
    /// Bases and large runs are most of the bytes, and are seldom rewritten, so only they are worth compressing.
    OwnFiles,
}

impl Merge {
    pub fn whole(shard: &Arc<Shard>) -> Merge {
        Merge { shard: shard.clone(), first: 0, is_rescue: false }
    }

    pub fn runs(&self) -> &[Run] {
        &self.shard.runs[self.first..]
    }

    pub fn bytes(&self) -> u64 {
        bytes_of(self.runs())
    }

    pub fn target(&self, file_bytes: u64) -> Target {
        match self.bytes() {
            bytes if bytes < file_bytes / LASTING_DIVISOR && !self.is_rescue => Target::Brief,
            bytes if self.first == 0 || bytes >= file_bytes / COMPRESSED_DIVISOR => {
                Target::OwnFiles
            }
            _ => Target::Lasting { is_read: self.shard.is_read() },
        }
    }
}

/// The merges of the next compaction. One commit serves them all, so it takes what is due up to a file's size, deepest first.
pub fn choose(
    shards: &Shards,
    is_free: impl Fn(&Shard) -> bool,
    is_forgotten: impl Fn(&Run) -> bool,
    file_bytes: u64,
) -> Vec<Merge> {
    let emptied = shards.files_to_empty.get_or_init(|| files_to_empty(shards));
    let must_go = |run: &Run| emptied.contains(&run.file.id()) || is_forgotten(run);
    let (mut due, mut gains) = (Vec::new(), 0u64);
    for shard in shards.list.iter().filter(|shard| is_free(shard)) {
        let Some((first, gain)) = first_to_merge(shard, must_go, file_bytes) else { continue };
        let is_rescue = first > 0 && shard.runs.iter().any(must_go);
        due.push(Merge { first, shard: shard.clone(), is_rescue });
        gains = gains.saturating_add(gain);
    }
    if gains < file_bytes / COMMIT_DIVISOR {
        return Vec::new();
    }
    due.sort_by_key(|merge| Reverse(merge.shard.runs.len()));
    let mut bytes = 0;
    due.retain(|merge| {
        let fits = bytes == 0 || bytes + merge.bytes() < file_bytes;
        bytes += if fits { merge.bytes().max(1) } else { 0 };
        fits
    });
    due.sort_by(|a, b| a.shard.from.cmp(&b.shard.from));
    due
}

/// The shard that frees most for each byte that is rewritten, if the store may have too much garbage.
pub fn dirtiest(
    shards: &Shards,
    is_free: impl Fn(&Shard) -> bool,
    file_bytes: u64,
) -> Option<Merge> {
    let free = shards.list.iter().filter(|shard| is_free(shard));
    let weighed = Vec::from_iter(free.filter_map(|shard| {
        let (base, above) = shard.runs.split_first()?;
        let stored_bytes: u64 = above.iter().map(|it| it.on_disk(it.replacing_bytes())).sum();
        Some((shard, base.extent.bytes, stored_bytes + deleted_bytes(base, above)))
    }));
    let (base_bytes, garbage_bytes) =
        weighed.iter().fold((0, 0), |sums, it| (sums.0 + it.1, sums.1 + it.2));
    let share =
        |base: u64, hidden: u64| (1000 * hidden).div_ceil(base + file_bytes / COMMIT_DIVISOR + 1);
    let (shard, ..) = weighed.into_iter().max_by_key(|&(_, base, hidden)| share(base, hidden))?;
    (garbage_bytes > base_bytes / crate::knob!("X_GARB", 9)).then(|| Merge::whole(shard))
}

/// A shard whose base was written while there was plenty of room. Those that have readers come last.
pub fn loosest(
    shards: &Shards,
    is_free: impl Fn(&Shard) -> bool,
    file_bytes: u64,
) -> Result<Option<Merge>, Error> {
    let mut found = None;
    for shard in shards.list.iter().filter(|shard| is_free(shard) && !shard.runs.is_empty()) {
        let merge = Merge::whole(shard);
        if shard.runs[0].file.has_lz4()? && merge.target(file_bytes) == Target::OwnFiles {
            if !shard.is_read() {
                return Ok(Some(merge));
            }
            found = Some(merge);
        }
    }
    Ok(found)
}

/// Their ids. The emptiest go first.
fn files_to_empty(shards: &Shards) -> BTreeSet<u64> {
    let mut files = foldhash::HashMap::<u64, (u64, u64)>::default();
    for Run { file, extent, .. } in shards.runs() {
        files.entry(file.id()).or_insert((0, extent.file_bytes)).0 += extent.bytes;
    }
    let allowed_bytes = files.values().map(|(used, _)| used).sum::<u64>() / UNUSED_DIVISOR;
    let allowed_bytes = allowed_bytes * UNUSED_DIVISOR / crate::knob!("X_UNUSED", 32); // X
    let mut sparse =
        Vec::from_iter(files.into_iter().filter(|(_, (used, all))| *used < all / USED_DIVISOR));
    sparse.sort_unstable_by_key(|&(id, (used, all))| (1000 * (all - used) / all, id));
    let mut unused_bytes = 0;
    let beyond = sparse.into_iter().filter(|(_, (used, all))| {
        unused_bytes += all - used;
        unused_bytes > allowed_bytes || *used == 0
    });
    beyond.map(|(id, _)| id).collect()
}

/// Also gives by how much the readers' costs exceed the merge's. That is unbounded if it is due for another reason.
fn first_to_merge(
    shard: &Shard,
    must_go: impl Fn(&Run) -> bool,
    file_bytes: u64,
) -> Option<(usize, u64)> {
    #[allow(non_snake_case)] let (G, BC, HD) = (crate::knob!("X_GROWTH", 6), crate::knob!("X_BASE", 4), crate::knob!("X_HIDDEN", 50)); // X
    let runs = &shard.runs;
    let (base, above) = runs.split_first()?;
    let (mut bytes, mut largest, mut read_cost) = (0, 1, 0);
    let (mut first, mut gain, mut best_growth) = (None, 0, (0, 0));
    for (at, run) in runs.iter().enumerate().rev() {
        (bytes, largest) = (bytes + run.extent.bytes, run.extent.bytes.max(largest));
        let cost = if at == 0 { BASE_COST * bytes } else { bytes };
        let cost = cost / if at == 0 { BASE_COST } else { 1 } * if at == 0 { BC } else { 1 } * 100 / crate::knob!("X_READS", 100); // X
        let big = largest; let largest = big * G / GROWTH + 1; // X
        if bytes >= GROWTH * largest || must_go(run) {
            (first, gain) = (Some(at), u64::MAX);
        } else if read_cost > cost {
            (first, gain) = (Some(at), gain.max(read_cost - cost));
        }
        let largest = big; // X
        if at < RUNS_MAX {
            best_growth = best_growth.max((1000 * bytes / largest, at));
        }
        read_cost += run.read_cost.get();
    }
    let allowed_bytes = if shard.begins_kind() { FILES_ABOVE_MAX * file_bytes } else { 0 };
    let is_top_heavy = bytes_of(above) > base.extent.bytes.max(allowed_bytes);
    let forced =
        if is_top_heavy { Some(0) } else { (runs.len() > RUNS_MAX).then_some(best_growth.1) };
    let first = first.into_iter().chain(forced).min()?;
    let replacing_bytes: u64 = above.iter().map(Run::replacing_bytes).sum();
    let replacing_bytes = replacing_bytes * 50 / HD; // X
    let hides_much =
        replacing_bytes + deleted_bytes(base, above) >= base.extent.bytes / HIDDEN_DIVISOR;
    Some((if hides_much { 0 } else { first }, if forced.is_some() { u64::MAX } else { gain }))
}

/// A deletion weighs as much as what it probably deletes.
fn deleted_bytes(base: &Run, above: &[Run]) -> u64 {
    let deletions: u64 = above.iter().map(|run| run.extent.deletions).sum();
    (deletions * (base.extent.bytes / base.extent.entries)).min(base.extent.bytes)
}

fn bytes_of(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.extent.bytes).sum()
}
