//! Which files hold which keys.
//!
//! All keys are divided into *shards*: ranges of about one file's size. A shard is a stack of *runs*, each
//! a range of one file. The oldest is its *base*. A flush writes one file for many shards, so it needs
//! few syncs. Each shard is compacted by itself, so that needs little room, and busy keys cost idle ones
//! nothing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::file::File;

pub type Key = Arc<[u8]>;

#[derive(Clone)]
pub struct Run {
    pub file: Arc<File>,
    pub extent: Extent,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Extent {
    pub from: Key,
    /// Excluded.
    pub to: Key,
    /// Of keys and values. If a shard splits, this and the next two are shared out evenly.
    pub bytes: u64,
    pub entries: u64,
    pub deletions: u64,
    /// The `bytes` of all the runs that the file began with.
    pub file_bytes: u64,
}

#[derive(Clone, Default)]
pub struct Shard {
    pub from: Key,
    /// Oldest first.
    pub runs: Vec<Run>,
}

/// In order. The first begins at the empty key. A copy is cheap.
#[derive(Clone)]
pub struct Shards(pub Vec<Arc<Shard>>);

impl Default for Shards {
    fn default() -> Shards {
        Shards(vec![Arc::default()])
    }
}

impl Shards {
    pub fn position_of(&self, key: &[u8]) -> usize {
        self.0.partition_point(|shard| &shard.from[..] <= key) - 1
    }

    /// Where the next shard begins.
    pub fn end_of(&self, position: usize) -> Option<&Key> {
        self.0.get(position + 1).map(|next| &next.from)
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.0.iter().flat_map(|shard| &shard.runs)
    }

    /// Each once, in the order of their ids.
    pub fn files(&self) -> Vec<&Arc<File>> {
        let mut files = Vec::from_iter(self.runs().map(|run| &run.file));
        files.sort_unstable_by_key(|file| file.id());
        files.dedup_by_key(|file| file.id());
        files
    }

    /// Puts it on top of each shard that it reaches. That is one, unless it has split meanwhile.
    pub fn push(&mut self, run: &Run) {
        let Extent { from, to, bytes, entries, deletions, file_bytes } = &run.extent;
        let reached = self.position_of(from)..self.0.partition_point(|shard| shard.from < *to);
        let count = reached.len() as u64;
        for position in reached {
            let extent = Extent {
                from: from.max(&self.0[position].from).clone(),
                to: self.end_of(position).map_or(to, |end| end.min(to)).clone(),
                bytes: bytes.div_ceil(count),
                entries: entries.div_ceil(count),
                deletions: deletions.div_ceil(count),
                file_bytes: *file_bytes,
            };
            Arc::make_mut(&mut self.0[position]).runs.push(Run { file: run.file.clone(), extent });
        }
    }

    /// Replaces `old`'s runs from `first` on with what merging them gave, beneath any that have come since.
    /// If that took in its base, each new run begins a shard.
    pub fn replace(&mut self, old: &Shard, first: usize, merged: &[Run]) {
        let position = self.position_of(&old.from);
        let runs = &mut Arc::make_mut(&mut self.0[position]).runs;
        let newer = runs.split_off(old.runs.len());
        runs.truncate(first);
        if first == 0 {
            let begin = |run: &Run| Arc::new(Shard { from: run.extent.from.clone(), runs: vec![] });
            self.0.splice(position + 1..position + 1, merged.iter().skip(1).map(begin));
        }
        merged.iter().chain(&newer).for_each(|run| self.push(run));
        if position > 0 && self.0[position].runs.is_empty() {
            self.0.remove(position);
        }
    }
}
