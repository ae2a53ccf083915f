//! Which runs to merge. The aim is few runs for readers, and few rewrites of each byte.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::shards::{Run, Shard, Shards};

/// A scan reads a block of each.
const RUNS_MAX: usize = 5;
/// A merge takes in the next older run unless that is so many times as large. Runs of more similar sizes would hold the
/// same busy keys again and again (journal/decisions/360-rows-in-a-long-night.md).
const SIZE_RATIO: u64 = 3;
/// A file of which less than this share is still used is emptied, so that it can be deleted.
const USED_DIVISOR: u64 = 2;
/// A run of this share of a file is compressed.
const COMPRESSED_DIVISOR: u64 = 8;

/// When room is short, the runs above all bases together are kept under this share of them.
const GARBAGE_DIVISOR: u64 = 8;

/// Of a shard's runs from `first` on.
pub struct Merge {
    pub shard: Arc<Shard>,
    pub first: usize,
}

impl Merge {
    pub fn runs(&self) -> &[Run] {
        &self.shard.runs[self.first..]
    }

    pub fn bytes(&self) -> u64 {
        bytes_of(self.runs())
    }

    /// Bases and large runs are most of the bytes, and are seldom rewritten, so only they are worth compressing.
    pub fn compresses(&self, file_bytes: u64) -> bool {
        self.first == 0 || self.bytes() >= file_bytes / COMPRESSED_DIVISOR
    }
}

/// The deepest shard that is due. If that merge is small, later ones share its file, and so its syncs.
pub fn choose(shards: &Shards, is_free: impl Fn(&Shard) -> bool, file_bytes: u64) -> Vec<Merge> {
    let mut used = BTreeMap::<u64, u64>::new();
    shards.runs().for_each(|run| *used.entry(run.file.id()).or_default() += run.extent.bytes);
    let is_stranded = |run: &Run| used[&run.file.id()] < run.extent.file_bytes / USED_DIVISOR;
    let due = shards.0.iter().filter(|shard| is_free(shard)).filter_map(|shard| {
        Some(Merge { first: first_to_merge(shard, is_stranded, file_bytes)?, shard: shard.clone() })
    });
    let mut due = Vec::from_iter(due);
    let Some(deepest) = (0..due.len()).rev().max_by_key(|it| due[*it].shard.runs.len()) else {
        return due;
    };
    let mut later = due.drain(deepest..);
    let mut chosen = Vec::from_iter(later.next());
    if !chosen[0].compresses(file_bytes) {
        let mut bytes = chosen[0].bytes();
        chosen.extend(later.filter(|merge| !merge.compresses(file_bytes)).take_while(|merge| {
            bytes += merge.bytes();
            bytes < file_bytes
        }));
    }
    chosen
}

/// The shard with the greatest share of garbage, if the store may have too much. Few bytes are then rewritten for
/// each that is freed.
pub fn dirtiest(shards: &Shards, is_free: impl Fn(&Shard) -> bool) -> Option<Merge> {
    let free = shards.0.iter().filter(|shard| is_free(shard));
    let weighed = Vec::from_iter(free.filter_map(|shard| {
        let (base, above) = shard.runs.split_first()?;
        Some((shard, base.extent.bytes, hidden_bytes(base, above)))
    }));
    let (base_bytes, garbage_bytes) =
        weighed.iter().fold((0, 0), |sums, it| (sums.0 + it.1, sums.1 + it.2));
    let (shard, ..) =
        weighed.into_iter().max_by_key(|(_, base, hidden)| (1000 * hidden).div_ceil(base + 1))?;
    (garbage_bytes > base_bytes / GARBAGE_DIVISOR).then(|| Merge { shard: shard.clone(), first: 0 })
}

fn first_to_merge(
    shard: &Shard,
    is_stranded: impl Fn(&Run) -> bool,
    file_bytes: u64,
) -> Option<usize> {
    let runs = &shard.runs;
    let (base, above) = runs.split_first()?;
    let is_deep = runs.len() > RUNS_MAX || bytes_of(above) > file_bytes.max(base.extent.bytes);
    let stranded = runs.iter().position(is_stranded);
    let mut first = is_deep.then(|| runs.len() - 2).into_iter().chain(stranded).min()?;
    let is_too_small = |at: usize| runs[at].extent.bytes <= SIZE_RATIO * bytes_of(&runs[at + 1..]);
    while first >= RUNS_MAX || first > 0 && is_too_small(first - 1) {
        first -= 1;
    }
    Some(if hidden_bytes(base, above) >= base.extent.bytes / SIZE_RATIO { 0 } else { first })
}

/// How much the runs above a base may have made garbage. A deletion weighs as much as what it probably deletes.
fn hidden_bytes(base: &Run, above: &[Run]) -> u64 {
    let deletions: u64 = above.iter().map(|run| run.extent.deletions).sum();
    bytes_of(above) + deletions * (base.extent.bytes / base.extent.entries)
}

fn bytes_of(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.extent.bytes).sum()
}
