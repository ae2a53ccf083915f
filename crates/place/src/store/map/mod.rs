//! A typed, ordered map of any size: an *overlay* of decoded changes above the base.
//!
//! A copy is cheap. Values are encoded only at a flush, so one that comes and goes between two flushes never reaches
//! the base. A read of the base takes microseconds even if it finds nothing, so the map remembers the greatest key that
//! it has flushed, and its callers say when they know that a key is new.
//!
//! A *group* is the keys with one first field. It can be dropped at once, however large it is.

mod beneath;
mod flush;
#[cfg(test)]
mod tests;
mod whole;

use std::borrow::Cow;
use std::ops::Bound;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::beneath::Beneath;
pub use self::whole::{Page, Paged};
use super::collection::Weight;
use super::key::{Key, encode_key};

/// What an entry of the overlay takes besides its value's contents.
const ENTRY_BYTES: usize = 128;
/// A larger value is *busy* if it was in use before the last flush too. To use it again counts as only this much, and as
/// its growth. Otherwise it would make a flush due as soon as one had ended.
const TOUCH_BYTES_MAX: usize = 256 << 10;

pub trait Value: Clone + PartialEq + Serialize + DeserializeOwned + 'static {
    /// About how much memory it takes.
    fn memory_bytes(&self) -> usize;

    fn is_same(&self, other: &Self) -> bool {
        self == other
    }
}

impl<V: Value> Value for Arc<V> {
    fn memory_bytes(&self) -> usize {
        V::memory_bytes(self)
    }

    fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(self, other) || self == other
    }
}

impl Value for () {
    fn memory_bytes(&self) -> usize {
        0
    }
}

#[derive(Clone)]
pub struct Map<K: Key, V: Value> {
    changed: OrdMap<K, Entry<V>>,
    /// That of `changed`.
    weight: Weight,
    /// `None` while nothing of the map has been flushed.
    beneath: Option<Box<Beneath<K, V>>>,
    dropped: Dropped,
}

/// The groups that have been dropped since the last flush, each as what its keys have after the map's prefix.
type Dropped = OrdSet<Vec<u8>>;

#[derive(Clone)]
struct Entry<V> {
    value: V,
    /// Whether it hides a value in the base.
    is_stored: bool,
    /// Its [`Value::memory_bytes`]. To ask again would read memory that has usually left the CPU's caches.
    bytes: u32,
    /// How much of its size does not make a flush due.
    excused_bytes: u32,
}

fn saturate(bytes: usize) -> u32 {
    bytes.try_into().unwrap_or(u32::MAX)
}

fn weigh(bytes: usize, excused: usize) -> Weight {
    Weight {
        memory_bytes: (ENTRY_BYTES + bytes) as u64,
        unflushed_bytes: (ENTRY_BYTES + bytes.saturating_sub(excused)) as u64,
    }
}

impl<V> Entry<V> {
    fn weight(&self) -> Weight {
        weigh(self.bytes as usize, self.excused_bytes as usize)
    }
}

impl<K: Key, V: Value> Default for Map<K, V> {
    fn default() -> Self {
        Map {
            changed: OrdMap::new(),
            weight: Weight::default(),
            beneath: None,
            dropped: Dropped::new(),
        }
    }
}

impl<K: Key, V: Value> Map<K, V> {
    /// A value from the base stays in memory until the next flush, or until a leader has carried out a command.
    pub fn get(&self, key: &K) -> Option<&V> {
        let changed = self.changed.get(key).map(|entry| &entry.value);
        changed.or_else(|| self.beneath.as_ref()?.get(key))
    }

    /// Like `get`, but the value does not stay in memory.
    pub fn read(&self, key: &K) -> Option<V> {
        let changed = self.changed.get(key).map(|entry| entry.value.clone());
        changed.or_else(|| self.beneath.as_ref().filter(|it| it.may_have(key))?.fetch(key))
    }

    /// Frees the copy of a value that `get` has kept.
    pub fn evict(&mut self, key: &K) {
        self.beneath.iter_mut().for_each(|it| drop(it.take_cached(key)));
    }

    /// Whether the key has been given a value since the last flush. Use it only to choose the quicker way to read.
    pub fn is_fresh(&self, key: &K) -> bool {
        self.changed.contains_key(key)
    }

    /// Whether a flush would write or delete anything.
    pub fn has_changes(&self) -> bool {
        let has_removed = self.beneath.as_ref().is_some_and(|it| !it.removed.is_empty());
        has_removed || !self.changed.is_empty() || !self.dropped.is_empty()
    }

    /// The keys that have been given values since the last flush.
    pub fn fresh_keys(&self) -> impl Iterator<Item = &K> {
        self.changed.keys()
    }

    /// The key must not be in the map.
    pub fn insert_new(&mut self, key: K, value: V) {
        let is_stored = self.beneath.as_mut().is_some_and(|it| it.removed.remove(&key).is_some());
        self.put(key, value, is_stored);
    }

    fn put(&mut self, key: K, value: V, is_stored: bool) {
        let excused_bytes = self.beneath.as_ref().map_or(0, |it| it.excused_bytes(&key));
        let (bytes, excused_bytes) = (saturate(value.memory_bytes()), saturate(excused_bytes));
        let entry = Entry { value, is_stored, bytes, excused_bytes };
        self.weight += entry.weight();
        assert!(self.changed.insert(key, entry).is_none(), "a new key is in the map already");
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (value, is_stored) = match self.changed.remove(key) {
            Some(entry) => {
                self.weight -= entry.weight();
                (entry.value, entry.is_stored)
            }
            None => (self.beneath.as_mut()?.take(key)?, true),
        };
        if is_stored && let Some(beneath) = &mut self.beneath {
            beneath.removed.insert(key.clone());
        }
        Some(value)
    }

    /// Brings a value into the overlay, if there is one.
    fn fetch(&mut self, key: &K) -> Option<()> {
        if !self.changed.contains_key(key) {
            let value = self.beneath.as_mut()?.take(key)?;
            self.put(key.clone(), value, true);
        }
        Some(())
    }

    /// Changes a value, if there is one.
    pub fn update<T>(&mut self, key: &K, change: impl FnOnce(&mut V) -> T) -> Option<T> {
        self.fetch(key)?;
        let entry = self.changed.get_mut(key)?;
        self.weight -= entry.weight();
        let result = change(&mut entry.value);
        entry.bytes = saturate(entry.value.memory_bytes());
        self.weight += entry.weight();
        Some(result)
    }

    /// The entries in order, from this key on. They do not stay in memory.
    pub fn starting_at(&self, from: Option<K>) -> impl Iterator<Item = (K, Cow<'_, V>)> {
        self.scan(&(), from, |_| true)
    }

    /// The same for the keys whose first fields are `head`, which `has_head` must recognise.
    pub fn scan<'a, H: Key, F: Fn(&K) -> bool>(
        &'a self,
        head: &H,
        from: Option<K>,
        has_head: F,
    ) -> impl Iterator<Item = (K, Cow<'a, V>)> + use<'a, K, V, H, F> {
        let stored = self.beneath.as_ref().map(|it| it.scan(head, from.as_ref(), &self.dropped));
        let is_shown = |key: &K| {
            !self.changed.contains_key(key) && self.beneath.iter().all(|it| it.may_have(key))
        };
        let mut stored = stored.into_iter().flatten().filter(move |it| is_shown(&it.0)).peekable();
        let later = (from.map_or(Bound::Unbounded, Bound::Included), Bound::Unbounded);
        let mut changed = self.changed.range(later).take_while(move |it| has_head(it.0)).peekable();
        std::iter::from_fn(move || {
            match stored.next_if(|(key, _)| changed.peek().is_none_or(|other| key < other.0)) {
                Some((key, value)) => {
                    Some((key, Cow::Owned(self.beneath.as_ref()?.decode(&value))))
                }
                None => changed.next().map(|(key, it)| (key.clone(), Cow::Borrowed(&it.value))),
            }
        })
    }

    /// Unlike a scan, this passes over each deleted key only once, so the map can serve as a queue.
    pub fn first_key(&mut self) -> Option<K> {
        let stored = self.beneath.as_mut().and_then(|it| it.first_key(&self.dropped));
        stored.into_iter().chain(self.changed.get_min().map(|(key, _)| key)).min().cloned()
    }

    /// Tells a map that has just been opened that none of its keys is greater than this.
    pub fn set_greatest_key(&mut self, key: K) {
        self.beneath.iter_mut().for_each(|it| it.greatest = Some(key.clone()));
    }
}

impl<K: Key + Default, V: Value> Map<(u64, K), V> {
    /// The entries of one group in order, from this key on.
    pub fn group(&self, group: u64, from: K) -> impl Iterator<Item = (K, Cow<'_, V>)> {
        let entries = self.scan(&group, Some((group, from)), move |key| key.0 == group);
        entries.map(|((_, key), value)| (key, value))
    }

    /// Drops a group of about `count` keys. Its number must never be used again, even to read.
    pub fn drop_group(&mut self, group: u64, count: u64) {
        let keys = self.changed.range((group, K::default())..(group + 1, K::default()));
        for key in Vec::from_iter(keys.map(|(key, _)| key.clone())) {
            self.remove(&key);
        }
        self.beneath.iter_mut().for_each(|it| it.front.rewind());
        if count > 0 {
            self.dropped.insert(encode_key(&[], &group));
        }
    }
}
