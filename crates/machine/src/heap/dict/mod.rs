//! The insertion-ordered table behind dicts, sets and attributes.
//!
//! The hash index is only a cache: a small table has none, and an image holds none. Building it again
//! must give the same answers, so a key is always indexed by the hash that it had when it was inserted.
//! For most keys that cannot change. A key that contains a dataclass is stored with a *snapshot* of what
//! was hashed, which travels with the table. A number would not do, because an object that is hashed by
//! its identity has another address after a hop.
//!
//! The snapshot of a *custom key*, which the program's `__hash__` hashes, is the number that it gave. So
//! saving, restoring and copying a table never call the program.
//!
//! A set of numbers is not in insertion order: see [`slots`].
//!
//! Comparing keys needs the heap, so the operations that do are the heap's.

mod by_hash;
mod slots;

use std::cell::Cell;
use std::sync::OnceLock;

use hashbrown::HashTable;
use smallvec::SmallVec;

pub use self::slots::DUMMY;
use super::key::{hash_str, is_simple};
use super::{Demand, ENTRY_BYTES, Heap, OBJECT_BYTES, Object, VALUE_BYTES, View};
use crate::error::{Cause, Result, unsupported};
use crate::value::Value;

/// Up to this many entries, scanning beats hashing.
const SCAN_ENTRIES_MAX: usize = 8;
/// A table that has just outgrown that is probably still growing.
const INDEX_ENTRIES_MIN: usize = 28;
/// A new key is hashed again, and now and then the index is made anew.
const NEW_KEY_FUEL: usize = 2;

#[derive(Clone, Debug, Default)]
pub struct Dict {
    /// A removed entry leaves a hole, with an unbound key, so that iterators keep their place.
    /// Unless the table is slotted, the value of a hole at the very start says how many holes are there.
    entries: Vec<(Value, Value)>,
    holes: u32,
    /// Whether some key may equal a value with other bits, as `1.0` equals `1`.
    has_complex_keys: bool,
    extra: OnceLock<Box<Extra>>,
}

/// What most tables do without. It is boxed to keep every object small.
#[derive(Clone, Debug, Default)]
struct Extra {
    index: OnceLock<HashTable<Indexed>>,
    /// Empty, or one for each entry: a tuple, an integer, or `None` for a key that needs no snapshot.
    snapshots: Vec<Value>,
    /// How many of the snapshots are integers.
    custom_keys: usize,
    /// A cache of the positions of the other keys.
    built_in: OnceLock<by_hash::ByHash>,
    /// Only for a slotted set.
    slots: Option<slots::Slots>,
}

#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct Indexed {
    hash: u64,
    position: u32,
}

/// Where each name was last found, whatever the table. Records and instances of one kind have their names in one order.
pub(super) struct Hints([Cell<u8>; 256]);

impl Default for Hints {
    fn default() -> Hints {
        Hints([const { Cell::new(0) }; 256])
    }
}

impl Dict {
    pub fn with_capacity(entries: usize) -> Dict {
        Dict { entries: Vec::with_capacity(entries), ..Dict::default() }
    }

    /// From entries whose keys are known to be distinct. There may be holes among them.
    #[inline]
    pub fn from_entries(entries: Vec<(Value, Value)>) -> Dict {
        let (mut holes, mut has_complex_keys) = (0, false);
        for (key, _) in &entries {
            holes += u32::from(key.is_unbound());
            has_complex_keys |= !key.is_unbound() && !is_simple(*key);
        }
        Dict { entries, holes, has_complex_keys, extra: OnceLock::new() }
    }

    /// The same if all the keys are strings.
    #[inline(always)]
    pub(super) fn of_names(entries: Vec<(Value, Value)>, has_long_names: bool) -> Dict {
        Dict { entries, holes: 0, has_complex_keys: has_long_names, extra: OnceLock::new() }
    }

    /// The position of the first entry that is not a hole, unless the table is slotted. This is what lets
    /// a table serve as a queue.
    #[inline]
    pub fn start(&self) -> usize {
        let first = self.entries.first().filter(|(key, _)| key.is_unbound());
        first.and_then(|(_, holes)| holes.as_int()).map_or(0, |holes| holes as usize)
    }

    /// Brings [`Dict::start`] up to date, given that there are only holes before `from`.
    #[inline]
    pub fn find_start(&mut self, from: usize) {
        let holes = self.entries[from..].iter().take_while(|(key, _)| key.is_unbound()).count();
        if from + holes > 0 {
            self.entries[0].1 = Value::count(from + holes);
        }
    }

    /// Returns `None` unless there is one for each entry, and `None` for each hole.
    pub fn with_snapshots(mut self, snapshots: Vec<Value>) -> Option<Dict> {
        let fits = |(snapshot, (key, _)): (&Value, &(Value, Value))| {
            snapshot.is_none() || !key.is_unbound()
        };
        (snapshots.len() == self.entries.len() && snapshots.iter().zip(&self.entries).all(fits))
            .then_some(())?;
        self.set_snapshots(snapshots);
        Some(self)
    }

    fn set_snapshots(&mut self, snapshots: Vec<Value>) {
        let extra = self.extra_mut();
        extra.custom_keys = snapshots.iter().filter(|it| it.as_int().is_some()).count();
        extra.snapshots = snapshots;
        extra.built_in.take();
    }

    #[inline]
    pub fn has_only_simple_keys(&self) -> bool {
        !self.has_complex_keys
    }

    #[inline]
    pub fn has_custom_keys(&self) -> bool {
        self.custom_keys() > 0
    }

    #[inline]
    fn custom_keys(&self) -> usize {
        self.extra.get().map_or(0, |extra| extra.custom_keys)
    }

    /// What `__hash__` gave when the key was inserted, if it is a custom key.
    pub fn custom_hash_at(&self, position: usize) -> Option<i64> {
        self.snapshots().get(position)?.as_int()
    }

    /// Keeps the cache of built-in keys up to date with an entry that has changed.
    #[inline]
    fn relist(&mut self, position: usize) {
        if let Some(extra) = self.extra.get_mut()
            && let Some(listed) = extra.built_in.get_mut()
        {
            let is_custom = extra.snapshots.get(position).is_some_and(|it| it.as_int().is_some());
            listed.relist(position, !is_custom && !self.entries[position].0.is_unbound());
        }
    }

    /// A table of the entries at these positions, which must be distinct.
    pub fn select(&self, positions: impl Iterator<Item = usize> + Clone) -> Dict {
        let mut selected =
            Dict::from_entries(positions.clone().map(|at| self.entries[at]).collect());
        if let snapshots @ [_, ..] = self.snapshots() {
            selected.set_snapshots(positions.map(|at| snapshots[at]).collect());
        }
        selected
    }

    /// Of the entries that are not holes.
    pub fn positions(&self) -> impl DoubleEndedIterator<Item = usize> + Clone + '_ {
        (0..self.entries.len()).filter(|at| !self.entries[*at].0.is_unbound())
    }

    /// By position, or empty if no key has needed one.
    #[inline]
    pub fn snapshots(&self) -> &[Value] {
        self.extra.get().map_or(&[], |extra| &extra.snapshots)
    }

    #[inline]
    pub(super) fn snapshot_at(&self, position: usize) -> Option<Value> {
        self.snapshots().get(position).copied().filter(|snapshot| !snapshot.is_none())
    }

    #[inline]
    fn index(&self) -> Option<&HashTable<Indexed>> {
        self.extra.get()?.index.get()
    }

    #[inline]
    fn index_mut(&mut self) -> Option<&mut HashTable<Indexed>> {
        self.extra.get_mut()?.index.get_mut()
    }

    fn extra_mut(&mut self) -> &mut Extra {
        self.extra.get_or_init(Box::default);
        self.extra.get_mut().expect("it has just been made")
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len() - self.holes as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// By position, holes included.
    #[inline]
    pub fn entries(&self) -> &[(Value, Value)] {
        &self.entries
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Value, Value)> + '_ {
        self.entries.iter().copied().filter(|(key, _)| !key.is_unbound())
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = Value> + '_ {
        self.iter().map(|(key, _)| key)
    }

    /// Its keys, values and snapshots. The index is dropped, since a key may become another object.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Value> {
        let snapshots = self.extra.get_mut().into_iter().flat_map(|extra| {
            extra.index.take();
            extra.built_in.take();
            &mut extra.snapshots
        });
        self.entries.iter_mut().flat_map(|(key, value)| [key, value]).chain(snapshots)
    }

    pub fn size_bytes(&self) -> usize {
        self.entries.len() * ENTRY_BYTES + self.snapshots().len() * VALUE_BYTES
    }

    #[inline]
    pub fn set_value_at(&mut self, position: usize, value: Value) {
        self.entries[position].1 = value;
    }

    pub(super) fn release_spare_room(&mut self) {
        if super::collect::release_spare_room(&mut self.entries)
            && let Some(extra) = self.extra.get_mut()
        {
            extra.index.take();
            extra.snapshots.shrink_to_fit();
        }
    }

    /// Whether the next new key removes the holes, and the index with them.
    #[inline]
    fn is_due_for_compaction(&self) -> bool {
        self.holes as usize > self.len().max(SCAN_ENTRIES_MAX / 2)
    }

    fn push(&mut self, key: Value, value: Value, hash: Option<u64>, snapshot: Option<Value>) {
        if self.is_due_for_compaction() {
            *self = self.select(self.positions());
        }
        if snapshot.is_some() || !self.snapshots().is_empty() {
            let count = self.entries.len();
            let (extra, snapshot) = (self.extra_mut(), snapshot.unwrap_or(Value::NONE));
            extra.snapshots.resize(count, Value::NONE);
            extra.snapshots.push(snapshot);
            extra.custom_keys += usize::from(snapshot.as_int().is_some());
        }
        let position = self.entries.len() as u32;
        if let (Some(index), Some(hash)) = (self.index_mut(), hash) {
            let indexed = Indexed { hash, position };
            index.insert_unique(hash, indexed, |each| each.hash);
        }
        self.has_complex_keys |= !is_simple(key);
        self.entries.push((key, value));
        self.relist(position as usize);
    }

    fn remove_at(&mut self, position: usize, hash: Option<u64>) -> Value {
        if let (Some(index), Some(hash)) = (self.index_mut(), hash) {
            let found = index.find_entry(hash, |each| each.position as usize == position);
            found.map(|entry| entry.remove()).ok();
        }
        let is_first = position == self.start();
        let (_, value) =
            std::mem::replace(&mut self.entries[position], (Value::UNBOUND, Value::NONE));
        if let Some(slots) = self.extra.get_mut().and_then(|extra| extra.slots.as_mut()) {
            slots.dummies += 1;
            self.entries[position] = DUMMY;
        } else if is_first {
            self.find_start(position);
        }
        self.holes += 1;
        self.relist(position);
        if let Some(snapshot) = self.snapshot_at(position) {
            let extra = self.extra_mut();
            extra.snapshots[position] = Value::NONE;
            extra.custom_keys -= usize::from(snapshot.as_int().is_some());
        }
        value
    }

    /// Lets the next key take the place of the last ones removed. In a dict only `popitem` does
    /// this, as in CPython: an iterator must meet a key that replaced the one it has just given.
    pub fn drop_trailing_holes(&mut self) {
        while self.entries.pop_if(|(key, _)| key.is_unbound()).is_some() {
            self.holes -= 1;
        }
        if let Some(extra) = self.extra.get_mut() {
            extra.snapshots.truncate(self.entries.len());
            extra.slots = None;
        }
    }
}

impl Heap {
    /// The position of a key. Raises `TypeError` if it is unhashable. Never calls the program.
    #[inline(always)]
    pub fn find(&self, dict: &Dict, key: Value) -> Result<Option<usize>> {
        if is_simple(key) && !dict.has_complex_keys {
            return Ok(self.find_bits(dict, key));
        }
        self.find_equal(dict, key)
    }

    /// The position of a key with these very bits.
    #[inline(always)]
    fn find_bits(&self, dict: &Dict, key: Value) -> Option<usize> {
        if dict.entries.len() <= SCAN_ENTRIES_MAX {
            return dict.entries.iter().position(|(stored, _)| *stored == key);
        }
        self.find_bits_by_index(dict, key)
    }

    #[inline(never)]
    fn find_bits_by_index(&self, dict: &Dict, key: Value) -> Option<usize> {
        if let Some(found) = dict.find_by_slot(key) {
            return found;
        }
        let hash = self.hash_key(key).ok()?;
        let index = dict.index().or_else(|| self.build_index(dict).ok())?;
        let is_key =
            |each: &Indexed| dict.entries.get(each.position as usize).is_some_and(|it| it.0 == key);
        index.find(hash, is_key).map(|found| found.position as usize)
    }

    fn find_equal(&self, dict: &Dict, key: Value) -> Result<Option<usize>> {
        self.check_hashable(key)?;
        if dict.has_custom_keys() {
            self.check_no_custom_key_matches(dict, key)?;
        }
        self.find_nested(dict, key, 0)
    }

    /// A custom key may claim to equal a built-in one with the same hash, as `Fraction(1) == 1`.
    #[cold]
    fn check_no_custom_key_matches(&self, dict: &Dict, key: Value) -> Result<()> {
        match self.python_hash(key, Demand::Existing)? {
            Some(hash) if !self.custom_positions(dict, hash)?.is_empty() => {
                Err(Cause::CustomKey.into())
            }
            _ => Ok(()),
        }
    }

    /// The custom keys that were inserted with this hash, in no order. If there are any, [`Heap::positions_with_hash`]
    /// is called next and pays for them.
    fn custom_positions(&self, dict: &Dict, hash: i64) -> Result<Vec<usize>> {
        let has_hash = |at: &usize| dict.custom_hash_at(*at) == Some(hash);
        if dict.entries.len() <= SCAN_ENTRIES_MAX {
            return Ok(dict.positions().filter(has_hash).collect());
        }
        let index = dict.index().map_or_else(|| self.build_index(dict), Ok)?;
        let indexed = index.iter_hash(self.hash_key(Value::int(hash))?);
        Ok(indexed.map(|it| it.position as usize).filter(has_hash).collect())
    }

    /// The positions, in order, of the keys for which `hash` gives this number.
    pub fn positions_with_hash(&self, dict: &Dict, hash: i64) -> Result<Vec<usize>> {
        let mut positions = self.custom_positions(dict, hash)?;
        self.charge(positions.len())?;
        if dict.custom_keys() < dict.len() {
            positions.extend(self.built_in_positions(dict, hash)?);
        }
        positions.sort_unstable();
        Ok(positions)
    }

    /// Adds a key that the program has found to be missing, and whose `hash` is this number.
    pub fn add_located(&mut self, table: Value, key: Value, value: Value, hash: i64) -> Result<()> {
        match self.check_hashable(key) {
            Err(error) if error.is_custom_key() => {
                let snapshot = Value::int(hash);
                self.add_entry(table, [key, value, snapshot], Some(snapshot))
            }
            hashable => {
                hashable?;
                let snapshot = self.snapshot_of(key)?;
                self.add_entry(table, [key, value, key], snapshot)
            }
        }
    }

    /// The entry is indexed by the hash of `hashed`.
    #[inline(always)]
    fn add_entry(
        &mut self,
        table: Value,
        [key, value, hashed]: [Value; 3],
        snapshot: Option<Value>,
    ) -> Result<()> {
        let mut dict = self.dict(table)?;
        if value.is_none() && (dict.entries.is_empty() || dict.slots().is_some()) {
            if self.add_to_slot(table, [key, hashed], snapshot)? {
                return Ok(());
            }
            dict = self.dict(table)?;
        }
        if dict.is_due_for_compaction() {
            self.charge_for_index(dict)?;
        }
        let hash = if dict.index().is_some() { Some(self.hash_key(hashed)?) } else { None };
        self.grow(ENTRY_BYTES + usize::from(snapshot.is_some()) * VALUE_BYTES)?;
        self.charge(NEW_KEY_FUEL)?;
        self.dict_mut(table)?.push(key, value, hash, snapshot);
        Ok(())
    }

    /// The value of a key with these very bits. It costs no fuel, and may miss an equal key.
    #[inline(always)]
    pub fn lookup_bits(&self, dict: &Dict, key: Value) -> Option<Value> {
        Some(dict.entries.get(self.find_bits(dict, key)?)?.1.by_words())
    }

    /// The same for a short string, which it never misses. It declines instead, if a key of a subclass of `str` has that text.
    #[inline(always)]
    pub fn lookup_short_name(&self, dict: &Dict, name: Value) -> Option<Option<Value>> {
        match dict.has_complex_keys {
            false => Some(self.lookup_bits(dict, name)),
            true => self.lookup_among_complex_keys(dict, name),
        }
    }

    #[inline(never)]
    fn lookup_among_complex_keys(&self, dict: &Dict, name: Value) -> Option<Option<Value>> {
        (!dict.has_custom_keys()).then_some(())?;
        let is_name =
            |entry: &&(Value, Value)| entry.0 == name || self.payload_of(entry.0) == Some(name);
        let found = if dict.entries.len() <= SCAN_ENTRIES_MAX {
            dict.entries.iter().find(is_name)
        } else {
            let index = dict.index().or_else(|| self.build_index(dict).ok())?;
            let candidates = index.iter_hash(self.hash_key(name).ok()?);
            candidates.filter_map(|it| dict.entries.get(it.position as usize)).find(is_name)
        };
        found.map_or(Some(None), |(key, value)| (*key == name).then(|| Some(value.by_words())))
    }

    /// What an instance of a subclass of a built-in class is as that class.
    #[inline(always)]
    fn payload_of(&self, key: Value) -> Option<Value> {
        if let Object::Instance(it) = self.glance(key)? { Some(it.payload) } else { None }
    }

    /// [`Heap::lookup_bits`] for a key that is written in the program, and so is looked up in many tables.
    #[inline(always)]
    pub fn lookup_name(&self, dict: &Dict, name: Value) -> Option<Value> {
        let hint = self.hint(name);
        match dict.entries.get(usize::from(hint.get())) {
            Some((key, value)) if *key == name => Some(*value),
            _ => self.lookup_and_hint(dict, name, hint).copied(),
        }
    }

    /// The position of a name, if it is where [`Heap::lookup_name`] last found it.
    #[inline(always)]
    pub(super) fn hinted_position(&self, dict: &Dict, name: Value) -> Option<usize> {
        let position = usize::from(self.hint(name).get());
        (dict.entries.get(position)?.0 == name).then_some(position)
    }

    #[inline(always)]
    fn hint(&self, name: Value) -> &Cell<u8> {
        &self.hints.0[(name.scramble(0) >> 56) as usize]
    }

    #[inline(never)]
    fn lookup_and_hint<'a>(
        &self,
        dict: &'a Dict,
        name: Value,
        hint: &Cell<u8>,
    ) -> Option<&'a Value> {
        let position = self.find_bits(dict, name)?;
        hint.set(position as u8);
        Some(&dict.entries.get(position)?.1)
    }

    /// Sets a key that a dict has with these very bits, or else does nothing. It costs no fuel.
    #[inline(always)]
    pub fn replace_by_bits(&mut self, table: Value, key: Value, value: Value) -> Option<()> {
        let Object::Dict(dict) = self.peek(table)? else {
            return None;
        };
        let position = self.find_bits(dict, key)?;
        let Object::Dict(dict) = self.peek_mut(table)? else { return None };
        dict.set_value_at(position, value);
        Some(())
    }

    /// `nesting` counts the frozensets inside which this search happens.
    pub(super) fn find_nested(
        &self,
        dict: &Dict,
        key: Value,
        nesting: u32,
    ) -> Result<Option<usize>> {
        self.probe(dict, || self.hash_key(key), |stored| self.keys_equal(stored, key, nesting))
    }

    #[inline]
    pub fn lookup(&self, dict: &Dict, key: Value) -> Result<Option<Value>> {
        Ok(self.find(dict, key)?.map(|position| dict.entries[position].1))
    }

    #[inline]
    pub fn lookup_str(&self, dict: &Dict, key: &str) -> Result<Option<Value>> {
        let hash = || Ok(hash_str(key));
        let position = match Value::short_str(key) {
            Some(short) if !dict.has_complex_keys => {
                self.probe(dict, hash, |stored| Ok(stored == short))?
            }
            Some(short) => self.probe(dict, hash, |stored| {
                Ok(stored == short || self.payload_of(stored) == Some(short))
            })?,
            None => self.probe(dict, hash, |stored| {
                Ok(stored.as_object().is_some()
                    && matches!(self.plain_view(&stored)?, View::Str(text) if text == key))
            })?,
        };
        if position.is_none() && dict.has_complex_keys && dict.has_custom_keys() {
            self.check_no_custom_key_has_text(dict, key)?;
        }
        Ok(position.map(|position| dict.entries[position].1))
    }

    /// Whether such a key is the name that is looked for is up to its class.
    #[cold]
    fn check_no_custom_key_has_text(&self, dict: &Dict, text: &str) -> Result<()> {
        if !self.program().is_built_after_0_4() {
            return Ok(());
        }
        self.charge(dict.entries.len())?;
        match dict.keys().any(|key| self.str(&key).is_ok_and(|it| it == text)) {
            true => Err(Cause::CustomKey.into()),
            false => Ok(()),
        }
    }

    /// Sets a key of the dict, set or class `table`, and says whether the key is new.
    #[inline]
    pub fn insert(&mut self, table: Value, key: Value, value: Value) -> Result<bool> {
        let dict = self.dict(table)?;
        if let Some(position) = self.find(dict, key)? {
            if value.is_none() && self.has_aliases() {
                self.parts_of_keys_equal(dict.entries[position].0, key, 0, true)?;
            }
            self.dict_mut(table)?.set_value_at(position, value);
            return Ok(false);
        }
        // This is how an instance or a record gets its fields.
        if key.is_short_str()
            && dict.holes == 0
            && dict.extra.get().is_none()
            && !(value.is_none() && dict.entries.is_empty())
        {
            self.grow(ENTRY_BYTES)?;
            self.charge(NEW_KEY_FUEL)?;
            let dict = self.dict_mut(table)?;
            dict.entries.push((key, value));
            // Another agent's thread may have just indexed the frozen table of which this is a copy.
            dict.extra.take();
            return Ok(true);
        }
        let snapshot = self.snapshot_of(key)?;
        self.add_entry(table, [key, value, key], snapshot)?;
        Ok(true)
    }

    /// Sets a key, or else returns `false` because only the program can.
    #[inline]
    pub fn try_insert(&mut self, table: Value, key: Value, value: Value) -> Result<bool> {
        match self.insert(table, key, value) {
            Err(error) if error.is_custom_key() => Ok(false),
            inserted => inserted.map(|_| true),
        }
    }

    /// A dict of a few simple and distinct keys, made at once, for the price of inserting each.
    #[inline]
    pub(super) fn record_of_pairs(&mut self, pairs: &[[Value; 2]]) -> Result<Option<Value>> {
        let is_new = |at: usize| pairs[..at].iter().all(|[key, _]| *key != pairs[at][0]);
        if pairs.len() > SCAN_ENTRIES_MAX
            || !(0..pairs.len()).all(|at| is_simple(pairs[at][0]) && is_new(at))
        {
            return Ok(None);
        }
        self.grow(OBJECT_BYTES)?;
        for _ in pairs {
            self.grow(ENTRY_BYTES)?;
            self.charge(NEW_KEY_FUEL)?;
        }
        let entries = pairs.iter().map(|[key, value]| (key.by_words(), value.by_words())).collect();
        Ok(Some(self.store(Object::Dict(Dict { entries, ..Dict::default() }))))
    }

    /// Gives a new dict all the entries of another at once, if both are plain and none of its keys can change.
    pub fn copy_into_empty(&mut self, target: Value, source: Value) -> Result<bool> {
        let (Some(Object::Dict(new)), Some(Object::Dict(old))) =
            (self.peek(target), self.peek(source))
        else {
            return Ok(false);
        };
        if !new.entries.is_empty() || old.holes > 0 || !old.snapshots().is_empty() {
            return Ok(false);
        }
        self.charge_for_index(old)?;
        self.grow(old.size_bytes())?;
        let Dict { entries, has_complex_keys, .. } = self.dict(source)?;
        let copy = Dict {
            entries: entries.clone(),
            has_complex_keys: *has_complex_keys,
            ..Dict::default()
        };
        *self.dict_mut(target)? = copy;
        Ok(true)
    }

    /// Removes a key of the dict, set or class `table`, and returns its value.
    pub fn remove(&mut self, table: Value, key: Value) -> Result<Option<Value>> {
        let dict = self.dict(table)?;
        let Some(position) = self.find(dict, key)? else { return Ok(None) };
        self.remove_at(table, position).map(Some)
    }

    /// Removes an entry without looking its key up, which may have changed since it was inserted.
    pub fn remove_at(&mut self, table: Value, position: usize) -> Result<Value> {
        let dict = self.dict(table)?;
        let hash = dict.index().map(|_| self.hash_at(dict, position)).transpose()?;
        let is_dict = matches!(self.view(&table)?, View::Dict(_));
        let dict = self.dict_mut(table)?;
        let value = dict.remove_at(position, hash);
        if !is_dict && dict.slots().is_none() {
            dict.drop_trailing_holes();
        }
        Ok(value)
    }

    /// Makes an entry of a dict the last.
    pub fn move_to_back(&mut self, table: Value, position: usize) -> Result<()> {
        let dict = self.dict(table)?;
        let (key, snapshot) = (dict.entries[position].0, dict.snapshot_at(position));
        let hashed = snapshot.filter(|it| is_simple(*it)).unwrap_or(key);
        let value = self.remove_at(table, position)?;
        self.add_entry(table, [key, value, hashed], snapshot)
    }

    /// Makes an entry of a dict the first. Where there is no hole to move it to, it leaves room for more.
    pub fn move_to_front(&mut self, table: Value, mut position: usize) -> Result<()> {
        let dict = self.dict(table)?;
        if dict.start() == 0 {
            self.charge(dict.entries.len())?;
            self.charge_for_index(dict)?;
            let room = dict.len() / 2 + 1;
            position = room + dict.positions().take_while(|at| *at < position).count();
            let mut spread = dict.select(dict.positions());
            spread
                .entries
                .splice(..0, std::iter::repeat_n((Value::UNBOUND, Value::count(room)), room));
            spread.holes = room as u32;
            if !spread.snapshots().is_empty() {
                spread.extra_mut().snapshots.splice(..0, std::iter::repeat_n(Value::NONE, room));
            }
            self.grow(spread.size_bytes())?;
            *self.dict_mut(table)? = spread;
        }
        let dict = self.dict(table)?;
        let hash = dict.index().map(|_| self.hash_at(dict, position)).transpose()?;
        let dict = self.dict_mut(table)?;
        let front = dict.start() - 1;
        dict.entries[0].1 = Value::count(front);
        dict.entries.swap(front, position);
        if !dict.snapshots().is_empty() {
            dict.extra_mut().snapshots.swap(front, position);
        }
        dict.relist(front);
        dict.relist(position);
        if let (Some(index), Some(hash)) = (dict.index_mut(), hash)
            && let Some(indexed) = index.find_mut(hash, |it| it.position as usize == position)
        {
            indexed.position = front as u32;
        }
        Ok(())
    }

    /// For an operation that looks one table's keys up in another. CPython would use their old hashes.
    #[inline]
    pub fn check_keys_unchanged(&self, dict: &Dict) -> Result<()> {
        self.charge(dict.snapshots().len())?;
        let has_fields = |at: &usize| dict.snapshot_at(*at).is_some_and(|it| it.as_int().is_none());
        for position in (0..dict.snapshots().len()).filter(has_fields) {
            let key = dict.entries[position].0;
            self.check_hashable(key)?;
            if self.hash_key(key)? != self.paid_hash_at(dict, position)? {
                return Err(unsupported(
                    "combining or comparing a dict or set whose key has changed",
                ));
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn probe(
        &self,
        dict: &Dict,
        hash: impl Fn() -> Result<u64>,
        matches: impl Fn(Value) -> Result<bool>,
    ) -> Result<Option<usize>> {
        if dict.entries.len() <= SCAN_ENTRIES_MAX {
            for (position, (stored, _)) in dict.entries.iter().enumerate() {
                if !stored.is_unbound()
                    && matches(*stored)?
                    && (dict.snapshot_at(position).is_none()
                        || self.paid_hash_at(dict, position)? == hash()?)
                {
                    return Ok(Some(position));
                }
            }
            return Ok(None);
        }
        let hash = hash()?;
        let index = match dict.index() {
            Some(index) => index,
            None => self.build_index(dict)?,
        };
        let Some(first) = index.find(hash, |it| it.hash == hash) else { return Ok(None) };
        if dict.snapshots().is_empty()
            && let Some((stored, _)) = dict.entries.get(first.position as usize)
            && self.is_usual_key(*stored)
            && matches(*stored)?
        {
            return Ok(Some(first.position as usize));
        }
        // Keys that have changed may be equal, and comparing costs fuel. So the order in the index must not show.
        let candidates = index.iter_hash(hash).filter(|it| it.hash == hash);
        let mut positions = SmallVec::<[usize; 2]>::new();
        candidates.for_each(|it| positions.push(it.position as usize));
        positions.sort_unstable();
        for position in positions {
            if let Some((stored, _)) = dict.entries.get(position)
                && !stored.is_unbound()
                && matches(*stored)?
            {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }

    /// A key's snapshot may be far larger than the key is now.
    fn paid_hash_at(&self, dict: &Dict, position: usize) -> Result<u64> {
        self.charge_for_stored_keys(dict, [position], true)?;
        self.hash_at(dict, position)
    }

    /// Pays in advance for the index of a new table with these keys, in case it is ever built.
    #[inline]
    pub fn charge_for_index(&self, dict: &Dict) -> Result<()> {
        // Small tables pay too, since they may grow. Simple keys are paid for with their entries.
        match dict.has_complex_keys {
            true => self.charge_for_stored_keys(dict, dict.positions(), true),
            false => Ok(()),
        }
    }

    /// Free of charge: an agent must not be able to tell from its fuel that it was restored. An
    /// operation that leaves a table without its index calls [`Heap::charge_for_index`] instead.
    #[cold]
    fn build_index<'a>(&self, dict: &'a Dict) -> Result<&'a HashTable<Indexed>> {
        let mut index = HashTable::with_capacity(dict.len().max(INDEX_ENTRIES_MIN));
        for position in dict.positions() {
            let indexed =
                Indexed { hash: self.hash_at(dict, position)?, position: position as u32 };
            index.insert_unique(indexed.hash, indexed, |each| each.hash);
        }
        Ok(dict.extra.get_or_init(Box::default).index.get_or_init(|| index))
    }
}
