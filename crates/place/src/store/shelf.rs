//! A map that grows with history, such as a place's batches: its few entries in use are in the header, and the rest in the store.
//!
//! An entry is *active* while it is in the header. A flush first *shelves* those that have *settled*, if they have become
//! many, and a change makes an entry active again. Replicas flush at different times, so nothing that a record does may depend
//! on where a settled entry is. The whole encodes as one plain map, which is all that a state before format 16 has.
//!
//! What is often asked of all the entries together is counted as they are shelved, by their *marks*.

use std::any::Any;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound;
use std::sync::Arc;

use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use waypoint_machine::ProgramHash;

use super::base::{Base, Setter};
use super::collection::{Collection, Weight, decode_value, encode_value};
use super::key::Key;
use super::keys::{Prefix, marks_of};
use super::map::{Map, Paged, Value};
use crate::common::encoding::Malformed;
use crate::ids::Name;

/// A tree's nodes are about half full.
const SLOTS_PER_ENTRY: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    Entries,
    Program(ProgramHash),
    /// Of one owner.
    Batches(Name),
    FailedLaunches(Name),
}

/// None is zero.
pub type Marks = BTreeMap<Mark, u64>;

pub trait ShelfKey: Key {
    /// The text in it, which takes memory of its own.
    fn name(&self) -> &Name;
}

impl ShelfKey for Name {
    fn name(&self) -> &Name {
        self
    }
}

pub trait Shelved: Value {
    fn is_settled(&self) -> bool {
        true
    }

    fn marks(&self, _name: &Name) -> Vec<(Mark, u64)> {
        Vec::new()
    }
}

impl Shelved for () {}
impl Shelved for u64 {}

/// A shelf of any type.
pub trait AnyShelf: Collection {
    /// Shelves the settled entries, if they take more than this. Returns whether it has.
    fn shelve(&mut self, settled_bytes_max: usize) -> bool;

    /// The memory that the active entries take. What they have grown by counts from the next flush on.
    fn header_bytes(&self) -> usize;

    /// Makes every entry active, and leaves the base.
    fn load_all(&mut self);

    /// Drops all its keys. It must never be used again.
    fn drop_all(&mut self);
}

#[derive(Clone)]
pub struct Shelf<K: Key, V: Value> {
    active: Arc<BTreeMap<K, V>>,
    active_bytes: usize,
    /// It is `None` until something is shelved, which keeps a small shelf small.
    shelved: Option<Box<Stored<K, V>>>,
}

#[derive(Clone)]
struct Stored<K: Key, V: Value> {
    entries: Map<K, V>,
    marks: Arc<Marks>,
}

fn entry_bytes<K: ShelfKey, V: Value>(key: &K, value: &V) -> usize {
    let text_bytes = if key.name().is_heap_allocated() { key.name().len() + 16 } else { 0 };
    SLOTS_PER_ENTRY * size_of::<(K, V)>() + text_bytes + value.memory_bytes()
}

impl<K: Key, V: Value> Default for Stored<K, V> {
    fn default() -> Self {
        Stored { entries: Map::default(), marks: Arc::default() }
    }
}

impl<K: ShelfKey, V: Shelved> Stored<K, V> {
    fn count(&mut self, key: &K, value: &V, change: fn(u64, u64) -> u64) {
        let marks = Arc::make_mut(&mut self.marks);
        for (mark, by) in value.marks(key.name()).into_iter().chain([(Mark::Entries, 1)]) {
            match change(marks.get(&mark).copied().unwrap_or(0), by) {
                0 => marks.remove(&mark),
                count => marks.insert(mark, count),
            };
        }
    }

    fn insert(&mut self, key: K, value: V) {
        self.count(&key, &value, u64::saturating_add);
        self.entries.insert_new(key, value);
    }

    fn remove(&mut self, key: &K) -> Option<V> {
        let value = (!self.marks.is_empty()).then(|| self.entries.remove(key))??;
        self.count(key, &value, u64::saturating_sub);
        Some(value)
    }
}

impl<K: ShelfKey, V: Shelved> Shelf<K, V> {
    /// It is `None` if nothing is shelved, so that such a shelf never reads the base.
    fn stored(&self) -> Option<&Map<K, V>> {
        self.shelved.as_ref().filter(|it| !it.marks.is_empty()).map(|it| &it.entries)
    }

    pub fn has_shelved(&self) -> bool {
        self.stored().is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.active.is_empty() && !self.has_shelved()
    }

    /// A shelved value stays in memory as with [`Map::get`].
    pub fn get(&self, key: &K) -> Option<&V> {
        self.active.get(key).or_else(|| self.stored()?.get(key))
    }

    /// Like `get`, but a shelved value does not stay in memory.
    pub fn read(&self, key: &K) -> Option<Cow<'_, V>> {
        let active = self.active.get(key).map(Cow::Borrowed);
        active.or_else(|| self.stored()?.read(key).map(Cow::Owned))
    }

    pub fn contains(&self, key: &K) -> bool {
        self.read(key).is_some()
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        if !self.active.contains_key(key) {
            let value = self.shelved.as_mut()?.remove(key)?;
            return Some(self.activate(key.clone(), value));
        }
        Arc::make_mut(&mut self.active).get_mut(key)
    }

    pub fn get_or_insert_with(&mut self, key: &K, new: impl FnOnce() -> V) -> &mut V {
        if self.active.contains_key(key) {
            return Arc::make_mut(&mut self.active).get_mut(key).expect("it was just seen");
        }
        let value = self.shelved.as_mut().and_then(|it| it.remove(key)).unwrap_or_else(new);
        self.activate(key.clone(), value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.remove(&key);
        self.activate(key, value);
    }

    fn activate(&mut self, key: K, value: V) -> &mut V {
        self.active_bytes += entry_bytes(&key, &value);
        Arc::make_mut(&mut self.active).entry(key).or_insert(value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        if !self.active.contains_key(key) {
            return self.shelved.as_mut()?.remove(key);
        }
        let value = Arc::make_mut(&mut self.active).remove(key)?;
        self.active_bytes = self.active_bytes.saturating_sub(entry_bytes(key, &value));
        Some(value)
    }

    /// Every entry that has not settled, and some of the others.
    pub fn active(&self) -> &BTreeMap<K, V> {
        &self.active
    }

    pub fn active_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        Arc::make_mut(&mut self.active).iter_mut()
    }

    /// This reads all that are shelved, and keeps none of them.
    pub fn iter(&self) -> impl Iterator<Item = (K, Cow<'_, V>)> {
        self.starting_at(None)
    }

    pub fn keys(&self) -> impl Iterator<Item = K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn starting_at(&self, from: Option<K>) -> impl Iterator<Item = (K, Cow<'_, V>)> {
        let later = (from.clone().map_or(Bound::Unbounded, Bound::Included), Bound::Unbounded);
        let mut active = self.active.range(later).peekable();
        let mut stored =
            self.stored().map(|it| it.starting_at(from)).into_iter().flatten().peekable();
        std::iter::from_fn(move || {
            let is_first = |(key, _): &(K, _)| active.peek().is_none_or(|other| key < other.0);
            let shelved = stored.next_if(is_first);
            shelved.or_else(|| active.next().map(|(key, it)| (key.clone(), Cow::Borrowed(it))))
        })
    }

    /// Those of the shelved entries.
    pub fn marks(&self) -> impl Iterator<Item = (&Mark, u64)> {
        self.shelved.iter().flat_map(|it| it.marks.iter()).map(|(mark, count)| (mark, *count))
    }

    pub fn shelved_programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.marks().filter_map(|(mark, _)| match mark {
            Mark::Program(program) => Some(*program),
            _ => None,
        })
    }

    fn len(&self) -> usize {
        let shelved = self.shelved.as_ref().and_then(|it| it.marks.get(&Mark::Entries));
        self.active.len() + shelved.map_or(0, |count| *count as usize)
    }
}

impl<V: Shelved> Shelf<Name, V> {
    pub fn named(&self, name: &str) -> Option<&V> {
        self.active.get(name).or_else(|| self.stored()?.get(&name.into()))
    }
}

impl<K: ShelfKey, V: Shelved> AnyShelf for Shelf<K, V> {
    fn shelve(&mut self, settled_bytes_max: usize) -> bool {
        let (mut all_bytes, mut settled_bytes) = (0, 0);
        for (key, value) in self.active.iter() {
            let bytes = entry_bytes(key, value);
            all_bytes += bytes;
            settled_bytes += if value.is_settled() { bytes } else { 0 };
        }
        self.active_bytes = all_bytes;
        if settled_bytes <= settled_bytes_max {
            return false;
        }
        let stored = self.shelved.get_or_insert_default();
        let settled = Arc::make_mut(&mut self.active).extract_if(.., |_, it| it.is_settled());
        settled.for_each(|(key, value)| stored.insert(key, value));
        self.active_bytes -= settled_bytes;
        true
    }

    fn header_bytes(&self) -> usize {
        self.active_bytes
    }

    fn load_all(&mut self) {
        if self.shelved.is_some() {
            *self = self.iter().map(|(key, value)| (key, value.into_owned())).collect();
        }
    }

    fn drop_all(&mut self) {
        // An earlier copy may have flushed keys, of which this one knows nothing yet.
        let mut stored = self.shelved.take().unwrap_or_default();
        stored.entries.drop_all();
        stored.marks = Arc::default();
        *self = Shelf { shelved: Some(stored), ..Shelf::default() };
    }
}

impl<K: ShelfKey, V: Shelved> Collection for Shelf<K, V> {
    fn cleared_prefixes(&self, prefix: Prefix) -> Vec<Vec<u8>> {
        self.shelved.as_ref().map(|it| it.entries.cleared_prefixes(prefix)).unwrap_or_default()
    }

    fn flush(&self, prefix: Prefix, set: &mut Setter<'_>) {
        if let Some(stored) = self.shelved.as_ref().filter(|it| it.entries.has_changes()) {
            stored.entries.flush(prefix, set);
            let marks = (!stored.marks.is_empty()).then(|| encode_value(&stored.marks, 0));
            set(&marks_of(prefix), marks.as_deref());
        }
    }

    fn weight(&self) -> Weight {
        self.shelved.as_ref().map(|it| it.entries.weight()).unwrap_or_default()
    }

    fn drop_reads(&mut self) {
        self.shelved.iter_mut().for_each(|it| it.entries.drop_reads());
    }

    fn detach(&mut self) {
        self.shelved = None;
    }

    fn open(&mut self, prefix: Prefix, base: &Arc<dyn Base>) -> Result<(), Malformed> {
        let Some(marks) = base.get(&marks_of(prefix)) else { return Ok(()) };
        let mut stored = Stored { entries: Map::default(), marks: decode_value(&marks)? };
        stored.entries.open(prefix, base)?;
        self.shelved = Some(Box::new(stored));
        Ok(())
    }

    fn rebase(&mut self, prefix: Prefix, copy: &dyn Any, base: &Arc<dyn Base>) {
        let copy: &Self = copy.downcast_ref().expect("a kind of key has one type");
        if self.shelved.is_some() || copy.shelved.is_some() {
            let none = Map::<K, V>::default();
            let flushed = copy.shelved.as_ref().map_or(&none, |it| &it.entries);
            self.shelved.get_or_insert_default().entries.rebase(prefix, flushed, base);
        }
    }
}

impl<K: Key, V: Value> Default for Shelf<K, V> {
    fn default() -> Self {
        Shelf { active: Arc::default(), active_bytes: 0, shelved: None }
    }
}

impl<K: ShelfKey, V: Shelved> FromIterator<(K, V)> for Shelf<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let active = BTreeMap::from_iter(entries);
        let active_bytes = active.iter().map(|(key, value)| entry_bytes(key, value)).sum();
        Shelf { active: Arc::new(active), active_bytes, shelved: None }
    }
}

impl<K: ShelfKey, V: Shelved> PartialEq for Shelf<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<K: ShelfKey + fmt::Debug, V: Shelved + fmt::Debug> fmt::Debug for Shelf<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl<K: ShelfKey, V: Shelved> Serialize for Shelf<K, V> {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        let mut map = bytes.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(&key, &value))?;
        map.end()
    }
}

impl<'de, K: ShelfKey, V: Shelved> Deserialize<'de> for Shelf<K, V> {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Self, D::Error> {
        Ok(BTreeMap::deserialize(bytes)?.into_iter().collect())
    }
}

/// A set of names. Use `#[serde(with = "as_set")]` for it.
pub type Names = Shelf<Name, ()>;

impl Names {
    /// Returns whether the name is new.
    pub fn add(&mut self, name: &Name) -> bool {
        let is_new = !self.contains(name);
        if is_new {
            self.activate(name.clone(), ());
        }
        is_new
    }
}

impl Extend<Name> for Names {
    fn extend<I: IntoIterator<Item = Name>>(&mut self, names: I) {
        names.into_iter().for_each(|name| _ = self.add(&name));
    }
}

impl From<std::collections::BTreeSet<Name>> for Names {
    fn from(names: std::collections::BTreeSet<Name>) -> Names {
        names.into_iter().map(|name| (name, ())).collect()
    }
}

pub mod as_set {
    use super::*;

    pub fn serialize<S: Serializer>(names: &Names, bytes: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(names.keys()).serialize(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(bytes: D) -> Result<Names, D::Error> {
        std::collections::BTreeSet::deserialize(bytes).map(Names::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::base::MemoryBase;
    use crate::store::keys::Kind;

    /// Like a leader's two states, each of which shelves what it has when a flush begins.
    #[test]
    fn two_copies_keep_their_contents_through_each_others_flushes() {
        let prefix = Kind::Batch.prefix(0);
        for seed in 0..40 {
            let (mut random, mut keys) = (fastrand::Rng::with_seed(seed), MemoryBase::default());
            let mut shelves: [Shelf<Name, u64>; 2] = Default::default();
            let (mut plain, mut pending) = ([BTreeMap::new(), BTreeMap::new()], Vec::new());
            let mut flushing: Option<Shelf<Name, u64>> = None;
            for step in 0..300 {
                let mut apply = |at: usize, (key, value): (Name, Option<u64>)| match value {
                    Some(value) => {
                        *shelves[at].get_or_insert_with(&key, || 0) = value;
                        plain[at].insert(key, value);
                    }
                    None => assert_eq!(shelves[at].remove(&key), plain[at].remove(&key)),
                };
                match random.u8(..8) {
                    0..4 => {
                        let value = (random.u8(..3) > 0).then_some(step % 3);
                        pending.push((Name::from(random.u8(..12).to_string()), value));
                        apply(1, pending[pending.len() - 1].clone());
                    }
                    4..6 => {
                        pending.drain(..random.usize(..=pending.len())).for_each(|it| apply(0, it))
                    }
                    _ if let Some(copy) = flushing.take() => {
                        copy.flush(prefix, &mut |key, value| keys.set(key, value));
                        let (base, mut opened): (Arc<dyn Base>, _) =
                            (Arc::new(keys.clone()), copy.clone());
                        opened.detach();
                        opened.open(prefix, &base).unwrap();
                        assert_eq!((&opened, opened.len()), (&copy, copy.iter().count()));
                        shelves.iter_mut().for_each(|it| it.rebase(prefix, &copy, &base));
                    }
                    _ => {
                        shelves.iter_mut().for_each(|it| _ = it.shelve(random.usize(..400)));
                        flushing = Some(shelves[0].clone());
                    }
                }
                for (shelf, plain) in shelves.iter().zip(&plain) {
                    assert_eq!(*shelf, plain.clone().into_iter().collect());
                    assert_eq!(shelf.len(), plain.len());
                }
            }
        }
    }
}
