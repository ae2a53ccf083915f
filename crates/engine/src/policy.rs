//! Which runs to merge. The aim is few runs for readers, and few rewrites of each byte.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::shards::{Run, Shard, Shards};

/// A scan reads a block of each.
const RUNS_MAX: usize = 5;
/// The base is rewritten once the runs above it are this share of it.
const BASE_DIVISOR: u64 = 2;
/// A file of which less than this share is still used is emptied, so that it can be deleted.
const USED_DIVISOR: u64 = 2;
/// A run of this share of a file is compressed.
const COMPRESSED_DIVISOR: u64 = 8;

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
    let is_stranded = |run: &Run| used[&run.file.id()] < run.extent.file_bytes / crate::knob(6) as u64;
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

fn first_to_merge(
    shard: &Shard,
    is_stranded: impl Fn(&Run) -> bool,
    file_bytes: u64,
) -> Option<usize> {
    let runs = &shard.runs;
    let (base, above) = runs.split_first()?;
    let is_deep = runs.len() > crate::knob(3) || bytes_of(above) > file_bytes.max(base.extent.bytes);
    let stranded = runs.iter().position(is_stranded);
    let mut first = is_deep.then(|| runs.len() - 2).into_iter().chain(stranded).min()?;
    // Each run stays larger than all above it together.
    while first >= crate::knob(3) || first > 0 && runs[first - 1].extent.bytes <= bytes_of(&runs[first..]) * crate::knob(5) as u64 / 10
    {
        first -= 1;
    }
    // A deletion weighs as much as what it probably deletes.
    let deletions: u64 = above.iter().map(|run| run.extent.deletions).sum();
    let weight = bytes_of(above) + deletions * (base.extent.bytes / base.extent.entries);
    Some(if weight >= base.extent.bytes / crate::knob(4) as u64 { 0 } else { first })
}

fn bytes_of(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.extent.bytes).sum()
}
