//! The engine's one cache, in which blocks and merged ranges compete for room.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};

use foldhash::HashSet;
use foldhash::quality::{FixedState, RandomState};
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter};
use waypoint_place::Stretch;

use crate::batch::Batch;
use crate::block::Index;
use crate::merged_range::MergedRange;
use crate::watch::Watch;

const USUAL_ITEM_BYTES: u64 = 6 << 10;
/// It remembers so many of the items that it has thrown out. One that returns meanwhile displaces a lasting one.
const GHOSTS_PER_ITEM: f64 = 0.125;
/// Once it is full, a range of this size must be scanned twice in a short while to get in.
const SCREENED_BYTES_MIN: usize = 4 << 10;
const ITEMS_PER_SEEN: usize = 4;
/// To find out whether it is full takes all its locks.
const RANGES_PER_WEIGHING: u64 = 64;
/// What the cache's tables and the allocator take for each item.
const OVERHEAD_BYTES: usize = 128;
/// It is searched for the blocks of deleted files once they may take this share of what it holds.
const STALE_DIVISOR: u64 = 8;
/// The same for a range's place in the [`Watch`], and its other allocations.
const RANGE_OVERHEAD_BYTES: usize = 128;
/// This share of its room is for the index blocks that files keep themselves.
const LENT_DIVISOR: u64 = 8;
/// No file has this id.
const RANGES: u64 = u64::MAX;

pub struct Cache {
    /// By file and offset, or by [`RANGES`] and the hash of the prefix.
    items: quick_cache::sync::Cache<(u64, u64), Item, ByMemory, FixedState>,
    lendable_bytes: AtomicUsize,
    /// Part of the hash of some ranges that it has lately turned away.
    seen: Box<[AtomicU32]>,
    is_full: AtomicBool,
    hasher: RandomState,
    watch: Arc<Watch>,
    /// The deleted files that may have blocks in it, and at most how large those are.
    deleted: Mutex<(HashSet<u64>, u64)>,
}

#[derive(Clone)]
enum Item {
    Index(Index),
    /// As it is stored, but not compressed.
    Data(Arc<[u8]>),
    /// With its size, which may not change while the cache has it.
    Range(Arc<MergedRange>, usize),
}

#[derive(Clone)]
struct ByMemory;

impl<K> Weighter<K, Item> for ByMemory {
    fn weight(&self, _: &K, item: &Item) -> u64 {
        let bytes = match item {
            Item::Index(index) => index.memory_bytes(),
            Item::Data(block) => block.len(),
            Item::Range(it, bytes) => {
                RANGE_OVERHEAD_BYTES + size_of::<MergedRange>() + it.prefix.len() + bytes
            }
        };
        (OVERHEAD_BYTES + bytes) as u64
    }
}

impl Cache {
    pub fn new(bytes: u64) -> Cache {
        let lent = bytes / LENT_DIVISOR;
        let bytes = bytes - lent;
        let count = (bytes / USUAL_ITEM_BYTES).max(1) as usize;
        let options = OptionsBuilder::new()
            .estimated_items_capacity(count)
            .weight_capacity(bytes)
            .ghost_allocation(GHOSTS_PER_ITEM)
            .build()
            .expect("they are all set");
        Cache {
            items: quick_cache::sync::Cache::with_options(
                options,
                ByMemory,
                <_>::default(),
                <_>::default(),
            ),
            lendable_bytes: (lent as usize).into(),
            seen: (0..count.div_ceil(ITEMS_PER_SEEN)).map(|_| AtomicU32::default()).collect(),
            is_full: false.into(),
            hasher: RandomState::default(),
            watch: Arc::default(),
            deleted: Mutex::default(),
        }
    }

    /// Returns whether the caller may keep so many bytes.
    pub fn lend(&self, bytes: usize) -> bool {
        let take = |room: usize| room.checked_sub(bytes);
        self.lendable_bytes.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    pub fn take_back(&self, bytes: usize) {
        self.lendable_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn index(&self, file: u64, offset: u64) -> Option<Index> {
        if let Item::Index(index) = self.items.get(&(file, offset))? { Some(index) } else { None }
    }

    pub fn data(&self, file: u64, offset: u64) -> Option<Arc<[u8]>> {
        if let Item::Data(block) = self.items.get(&(file, offset))? { Some(block) } else { None }
    }

    pub fn add_index(&self, file: u64, offset: u64, index: Index) {
        self.items.insert((file, offset), Item::Index(index));
    }

    pub fn add_data(&self, file: u64, offset: u64, block: &[u8]) {
        self.items.insert((file, offset), Item::Data(block.into()));
    }

    pub fn range(&self, prefix: &[u8]) -> Option<Arc<MergedRange>> {
        match self.items.get(&(RANGES, self.hasher.hash_one(prefix)))? {
            Item::Range(range, _) if *range.prefix == *prefix => Some(range),
            _ => None,
        }
    }

    /// See [`Watch::around`]. This does not count as a use of it.
    pub fn range_around(&self, stored_key: &[u8]) -> Option<Arc<MergedRange>> {
        self.watch.around(stored_key)
    }

    /// Keeps what a scan of this version has found, or with `None` that the prefix is unfit.
    pub fn add_range(&self, prefix: &[u8], omitted: usize, version: u64, found: Option<&Stretch>) {
        if !self.watch.is_newest(version) || found.is_some_and(|it| !self.admits(prefix, it)) {
            return;
        }
        let range = Arc::new(MergedRange::new(&self.watch, prefix, omitted, version, found));
        if found.is_none() || self.watch.add(&range, version) {
            let (key, item) = self.item_of(&range);
            self.items.insert(key, item);
        }
    }

    /// Most ranges that it lacks are cold. To copy one in, and soon throw it out, costs a good part of its scan.
    fn admits(&self, prefix: &[u8], found: &Stretch) -> bool {
        if found.size_bytes() < SCREENED_BYTES_MIN {
            return true;
        }
        let hash = self.hasher.hash_one(prefix);
        if hash.is_multiple_of(RANGES_PER_WEIGHING) {
            self.is_full.store(self.items.weight() > self.items.capacity() / 8 * 7, Relaxed);
        }
        let seen = &self.seen[(hash >> 32) as usize % self.seen.len()];
        !self.is_full.load(Relaxed) || seen.swap(hash as u32, Relaxed) == hash as u32
    }

    /// This does not count as a use of it.
    pub fn weigh_again(&self, range: &Arc<MergedRange>) {
        let (key, item) = self.item_of(range);
        let _ = self.items.replace(key, item, true);
    }

    fn item_of(&self, range: &Arc<MergedRange>) -> ((u64, u64), Item) {
        let hash = self.hasher.hash_one(&range.prefix[..]);
        ((RANGES, hash), Item::Range(range.clone(), range.charged_bytes()))
    }

    /// See [`Watch::tell`].
    pub fn note_flush(&self, version: u64, cleared: &[Vec<u8>], batch: &Batch) {
        self.watch.tell(self, version, cleared, batch);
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
