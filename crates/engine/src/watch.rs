//! How a flush finds the merged ranges that it changes.
//!
//! It has its changes at hand and in order. A reader that looked for them later would have to search every newer run.
//!
//! **A range that is current has been told of every flush after its version, before any snapshot has that flush.** So a
//! scan's result is kept only if no flush has come since its snapshot. Compactions change no entry, and so no range.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::batch::{Batch, Section};
use crate::block::shared_bytes;
use crate::cache::Cache;
use crate::keys::Space;
use crate::merged_range::MergedRange;
use crate::shards::Key;

const STRIPES: usize = 256;

type ByPrefix = BTreeMap<Key, Weak<MergedRange>>;

/// A range takes itself out when it is dropped, so none may be dropped while a stripe is locked.
pub struct Watch {
    /// Groups are spread over them, so that a flush holds up few readers.
    stripes: [Mutex<ByPrefix>; STRIPES],
    /// Of the last flush that has begun to tell ranges.
    version: AtomicU64,
}

impl Default for Watch {
    fn default() -> Watch {
        Watch { stripes: std::array::from_fn(|_| Mutex::default()), version: 0.into() }
    }
}

impl Watch {
    fn stripe_of(&self, stored_key: &[u8]) -> &Mutex<ByPrefix> {
        &self.stripes[Space::of(stored_key).group as usize % STRIPES]
    }

    pub fn is_newest(&self, version: u64) -> bool {
        self.version.load(SeqCst) == version
    }

    /// Returns false if the range, which is of this version, may have missed a flush already.
    pub fn add(&self, range: &Arc<MergedRange>, version: u64) -> bool {
        let mut ranges = self.stripe_of(&range.prefix).lock();
        if !self.is_newest(version) {
            return false;
        }
        let old = ranges.insert(range.prefix.clone(), Arc::downgrade(range));
        let _old = old.and_then(|it| it.upgrade()).inspect(|it| it.lose());
        drop(ranges);
        true
    }

    pub fn remove(&self, range: &MergedRange) {
        let mut ranges = self.stripe_of(&range.prefix).lock();
        if ranges.get(&range.prefix).is_some_and(|it| std::ptr::eq(it.as_ptr(), range)) {
            ranges.remove(&range.prefix);
        }
    }

    /// A range that this key would be in. It may miss one that has others within it.
    pub fn around(&self, stored_key: &[u8]) -> Option<Arc<MergedRange>> {
        let ranges = self.stripe_of(stored_key).lock();
        let (prefix, range) =
            ranges.range::<[u8], _>((Unbounded, Included(stored_key))).next_back()?;
        stored_key.starts_with(prefix).then(|| range.upgrade())?
    }

    /// Tells the ranges of the flush that makes this version. It has cleared these prefixes, and stored the sorted batch.
    pub fn tell(&self, cache: &Cache, version: u64, cleared: &[Vec<u8>], batch: &Batch) {
        self.version.store(version, SeqCst);
        for prefix in cleared {
            self.overlapping(prefix).iter().for_each(|range| range.lose());
        }
        for section in batch.sections() {
            for (range, changes) in self.changed_by(&section) {
                range.note(cache, version, changes.map(|at| section.entry(at)));
            }
        }
    }

    fn overlapping(&self, prefix: &[u8]) -> Vec<Arc<MergedRange>> {
        let ranges = self.stripe_of(prefix).lock();
        let wider = (0..prefix.len()).filter_map(|bytes| ranges.get(&prefix[..bytes]));
        let later = ranges.range::<[u8], _>((Included(prefix), Unbounded));
        let within = later.take_while(|(it, _)| it.starts_with(prefix)).map(|(_, range)| range);
        wider.chain(within).filter_map(Weak::upgrade).collect()
    }

    /// Each with the positions of its changes. Either side may be far the larger, so each leaps to where the other is.
    fn changed_by(&self, section: &Section<'_>) -> Vec<(Arc<MergedRange>, Range<usize>)> {
        let (ranges, mut changed) = (self.stripe_of(&section.prefix).lock(), Vec::new());
        let (mut from, mut first) = (Included(&section.prefix[..]), 0);
        while let Some((prefix, range)) = ranges.range::<[u8], _>((from, Unbounded)).next() {
            first = section.skip_while(first, |key| key < &prefix[..]);
            if first == section.len() {
                break;
            }
            let (key, _) = section.entry(first);
            from = match shared_bytes(prefix, key) {
                shared if shared < prefix.len() => Included(&key[..=shared]),
                _ => {
                    let end = section.skip_while(first, |key| key.starts_with(prefix));
                    changed.extend(range.upgrade().map(|range| (range, first..end)));
                    Excluded(&prefix[..])
                }
            };
        }
        changed
    }
}
