//! A *merged range*: what a scan of a prefix has found, and what flushes have changed there since.
//!
//! A flush only notes its changes, because readers of older snapshots are still about. The first newer one applies them.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use waypoint_place::Stretch;

use crate::cache::Cache;
use crate::keys::{HEAD_BYTES, SECTION_BYTES};
use crate::shards::Key;
use crate::watch::Watch;

const RANGE_BYTES_MAX: usize = 128 << 10;
/// A range whose changes outweigh it by this much is written far more than it is read.
const EXTRA_CHANGE_BYTES_MAX: usize = 4 << 10;
/// The cache is told that it takes this share more than it does, so that it need not be told of every change.
const SLACK_DIVISOR: usize = 16;
const DELETION: u32 = u32::MAX;

pub struct MergedRange {
    pub prefix: Key,
    /// So many bytes of the prefix are left out of each key.
    pub omitted: usize,
    watch: Arc<Watch>,
    state: Mutex<State>,
}

struct State {
    contents: Contents,
    /// What the cache takes it to weigh. That is never too little.
    charged_bytes: usize,
}

enum Contents {
    Current(Current),
    /// The scan stopped early, or found too much.
    Unfit,
    /// It has missed a change.
    Lost,
}

struct Current {
    /// All that the prefix had in this version of the store.
    entries: Arc<Stretch>,
    version: u64,
    /// Every later [`Change`], oldest first.
    changes: Vec<u8>,
}

pub enum Lookup {
    Entries(Arc<Stretch>),
    Unfit,
    Unknown,
}

/// It is packed as `version | length of the key | length of the value | key | value`.
struct Change<'a> {
    version: u64,
    key: &'a [u8],
    value: Option<&'a [u8]>,
}

impl<'a> Change<'a> {
    const HEADER_BYTES: usize = 16;

    fn put(&self, packed: &mut Vec<u8>) {
        packed.extend(self.version.to_le_bytes());
        packed.extend((self.key.len() as u32).to_le_bytes());
        packed.extend(self.value.map_or(DELETION, |it| it.len() as u32).to_le_bytes());
        packed.extend_from_slice(self.key);
        packed.extend_from_slice(self.value.unwrap_or_default());
    }

    /// Takes the first, unless it is later than `version_max`.
    fn take(packed: &mut &'a [u8], version_max: u64) -> Option<Change<'a>> {
        let (version, rest) = packed.split_first_chunk()?;
        let version = Some(u64::from_le_bytes(*version)).filter(|it| *it <= version_max)?;
        let (key_bytes, rest) = rest.split_first_chunk()?;
        let (value_bytes, mut rest) = rest.split_first_chunk()?;
        let key = rest.split_off(..u32::from_le_bytes(*key_bytes) as usize)?;
        let value = match u32::from_le_bytes(*value_bytes) {
            DELETION => None,
            bytes => Some(rest.split_off(..bytes as usize)?),
        };
        *packed = rest;
        Some(Change { version, key, value })
    }
}

/// Whether a range of so many bytes may have this entry too.
#[inline]
pub fn may_cache(bytes: usize, key: &[u8], value: &[u8]) -> bool {
    bytes + key.len() + value.len() <= RANGE_BYTES_MAX && key.len() < SECTION_BYTES + HEAD_BYTES
}

impl MergedRange {
    /// Without `entries` it is unfit.
    pub fn new(
        watch: &Arc<Watch>,
        prefix: &[u8],
        omitted: usize,
        version: u64,
        entries: Option<&Stretch>,
    ) -> MergedRange {
        let contents = entries.map_or(Contents::Unfit, |found| {
            let mut entries = Stretch::default();
            entries.copy_from(found);
            Contents::Current(Current { entries: entries.into(), version, changes: Vec::new() })
        });
        let state = State { charged_bytes: with_slack(contents.memory_bytes()), contents }.into();
        MergedRange { prefix: prefix.into(), omitted, watch: watch.clone(), state }
    }

    pub fn charged_bytes(&self) -> usize {
        self.state.lock().charged_bytes
    }

    /// What it has in this version of the store. The buffer is left in any state.
    pub fn look_up(self: &Arc<Self>, cache: &Cache, version: u64, buffer: &mut Stretch) -> Lookup {
        let mut state = self.state.lock();
        let current = match &mut state.contents {
            Contents::Current(current) if current.version <= version => current,
            Contents::Unfit => return Lookup::Unfit,
            _ => return Lookup::Unknown,
        };
        current.advance(version, buffer);
        let entries = current.entries.clone();
        if entries.size_bytes() > RANGE_BYTES_MAX {
            state.contents = Contents::Unfit;
        }
        self.weigh(cache, state);
        Lookup::Entries(entries)
    }

    /// Notes all that the flush which makes this version does to its keys, in their order.
    pub fn note<'a>(
        self: &Arc<Self>,
        cache: &Cache,
        version: u64,
        changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + Clone,
    ) {
        let mut state = self.state.lock();
        let Contents::Current(current) = &mut state.contents else { return };
        let bytes_max = 2 * current.entries.size_bytes() + EXTRA_CHANGE_BYTES_MAX;
        let bytes = changes.clone().try_fold(current.changes.len(), |bytes, (key, value)| {
            let value = value.unwrap_or_default();
            let bytes = bytes + Change::HEADER_BYTES + key.len() - self.omitted + value.len();
            (bytes <= bytes_max && may_cache(0, key, value)).then_some(bytes)
        });
        if let Some(bytes) = bytes {
            current.changes.reserve_exact(bytes - current.changes.len());
            for (key, value) in changes {
                Change { version, key: &key[self.omitted..], value }.put(&mut current.changes);
            }
        } else {
            state.contents = Contents::Lost;
        }
        self.weigh(cache, state);
    }

    /// Call it before the range misses a change.
    pub fn lose(&self) {
        self.state.lock().contents = Contents::Lost;
    }

    fn weigh(self: &Arc<Self>, cache: &Cache, mut state: MutexGuard<'_, State>) {
        let bytes = state.contents.memory_bytes();
        if !(bytes..=with_slack(with_slack(with_slack(bytes)))).contains(&state.charged_bytes) {
            state.charged_bytes = with_slack(bytes);
            drop(state);
            cache.weigh_again(self);
        }
    }
}

impl Drop for MergedRange {
    fn drop(&mut self) {
        self.watch.remove(self);
    }
}

fn with_slack(bytes: usize) -> usize {
    bytes + bytes / SLACK_DIVISOR
}

impl Contents {
    fn memory_bytes(&self) -> usize {
        let Contents::Current(Current { entries, changes, .. }) = self else { return 0 };
        size_of::<Stretch>() + entries.memory_bytes() + changes.capacity()
    }
}

impl Current {
    /// Applies the changes up to this version.
    fn advance(&mut self, version: u64, new: &mut Stretch) {
        let mut later = &self.changes[..];
        let mut due = Vec::from_iter(std::iter::from_fn(|| Change::take(&mut later, version)));
        let Some(last) = due.last() else { return };
        self.version = last.version;
        if due[0].version < self.version {
            due.sort_by_key(|change| change.key);
        }
        let (old, mut rest) = (&*self.entries, 0..self.entries.len());
        new.clear();
        for Change { key, value, .. } in due.chunk_by(|a, b| a.key == b.key).filter_map(<[_]>::last)
        {
            new.push_all(old, old.cut_at(&mut rest, key));
            value.iter().for_each(|value| new.push(key, value));
        }
        new.push_all(old, rest);
        self.changes = later.to_vec();
        // The old entries have just been read, so their memory is far quicker to write than any other.
        if Arc::get_mut(&mut self.entries).is_none() {
            self.entries = Arc::default();
        }
        Arc::make_mut(&mut self.entries).copy_from(new);
    }
}
