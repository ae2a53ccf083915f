//! The engine's one cache, in which blocks and merged ranges compete for room.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use foldhash::HashSet;
use foldhash::quality::{FixedState, RandomState};
use parking_lot::Mutex;
use quick_cache::Weighter;
use waypoint_place::Stretch;

use crate::block::Block;

const USUAL_ITEM_BYTES: u64 = 6 << 10;
/// What the cache's tables and the allocator take for each item.
const OVERHEAD_BYTES: usize = 128;
/// It is searched for the blocks of deleted files once they may take this share of what it holds.
const STALE_DIVISOR: u64 = 8;
/// No file has this id.
const RANGES: u64 = u64::MAX;

pub struct Cache {
    /// By file and offset, or by [`RANGES`] and the hash of the prefix.
    items: quick_cache::sync::Cache<(u64, u64), Item, ByMemory, FixedState>,
    hasher: RandomState,
    /// The deleted files that may have blocks in it, and at most how large those are.
    deleted: Mutex<(HashSet<u64>, u64)>,
}

/// What a scan of a prefix has found.
pub struct MergedRange {
    pub prefix: Box<[u8]>,
    /// A version of the store in which these were all the entries with the prefix.
    pub version: AtomicU64,
    /// So many bytes of the prefix are left out of each key.
    pub omitted: usize,
    /// `None` if the scan stopped early, or found too much.
    pub entries: Option<Stretch>,
}

#[derive(Clone)]
enum Item {
    Block(Block),
    Range(Arc<MergedRange>),
}

#[derive(Clone)]
struct ByMemory;

impl<K> Weighter<K, Item> for ByMemory {
    fn weight(&self, _: &K, item: &Item) -> u64 {
        let bytes = match item {
            Item::Block(block) => block.memory_bytes(),
            Item::Range(it) => {
                size_of::<MergedRange>()
                    + it.prefix.len()
                    + it.entries.as_ref().map_or(0, Stretch::memory_bytes)
            }
        };
        (OVERHEAD_BYTES + bytes) as u64
    }
}

impl Cache {
    pub fn new(bytes: u64) -> Cache {
        let count = (bytes / USUAL_ITEM_BYTES).max(1) as usize;
        let items =
            quick_cache::sync::Cache::with(count, bytes, ByMemory, <_>::default(), <_>::default());
        Cache { items, hasher: RandomState::default(), deleted: Mutex::default() }
    }

    pub fn block(&self, file: u64, offset: u64) -> Option<Block> {
        if let Item::Block(block) = self.items.get(&(file, offset))? { Some(block) } else { None }
    }

    pub fn add_block(&self, file: u64, offset: u64, block: Block) {
        self.items.insert((file, offset), Item::Block(block));
    }

    pub fn range(&self, prefix: &[u8]) -> Option<Arc<MergedRange>> {
        match self.items.get(&(RANGES, self.hasher.hash_one(prefix)))? {
            Item::Range(range) if *range.prefix == *prefix => Some(range),
            _ => None,
        }
    }

    pub fn add_range(&self, range: MergedRange) {
        let hash = self.hasher.hash_one(&range.prefix[..]);
        self.items.insert((RANGES, hash), Item::Range(Arc::new(range)));
    }

    pub fn note_deleted(&self, file: u64, cached_bytes: u64) {
        let (ids, bytes) = &mut *self.deleted.lock();
        ids.extend((cached_bytes > 0).then_some(file));
        *bytes += cached_bytes;
        if *bytes > self.items.weight() / STALE_DIVISOR {
            self.items.retain(|(file, _), _| !ids.contains(file));
            (*ids, *bytes) = Default::default();
        }
    }
}
