//! Sets of numbers, which iterate in CPython's order.
//!
//! That order is the order of the slots of CPython's hash table, and depends on the whole history of the
//! set. So such a set is *slotted*: its entries are those slots, and it places members, grows and shrinks
//! by CPython's rules. An unused slot is a hole, so the code that reads entries needs to know nothing of this.
//!
//! A set becomes slotted if its first member has a hash that is CPython's. It goes back to insertion order
//! when it gets any other member, such as a string, whose place in CPython changes from run to run.

use super::{Dict, Indexed};
use crate::error::{Cause, Result};
use crate::heap::hash::{hash_of_int, hash_of_tuple};
use crate::heap::key::is_simple;
use crate::heap::{Demand, ENTRY_BYTES, Heap, Object, VALUE_BYTES};
use crate::value::Value;

/// A slot that was never used, and one whose member was removed.
const EMPTY: (Value, Value) = (Value::UNBOUND, Value::NONE);
pub const DUMMY: (Value, Value) = (Value::UNBOUND, Value::TRUE);

const SLOTS_MIN: usize = 8;
const LINEAR_PROBES: usize = 9;
const PERTURB_SHIFT: u32 = 5;
/// A set with more members than this grows by less.
const LARGE_SET: usize = 50_000;
/// A lookup costs no fuel, so after this many probes it turns to the index.
const FREE_PROBES_MAX: usize = 40;
/// A tuple of up to so many small integers is hashed by a shortcut.
const SHORT_TUPLE_MAX: usize = 4;
const PROBES_PER_FUEL: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct Slots {
    pub(super) dummies: usize,
    /// Where `pop` starts to look.
    pub finger: u32,
}

/// The slots that CPython tries for a hash, in order and without end.
#[inline]
fn probes(hash: i64, slots: usize) -> impl Iterator<Item = usize> {
    let (mask, mut perturb) = (slots as u64 - 1, hash as u64);
    let (mut start, mut offset) = (perturb & mask, 0);
    std::iter::repeat_with(move || {
        let slot = (start + offset) as usize;
        if offset < LINEAR_PROBES as u64 && start + LINEAR_PROBES as u64 <= mask {
            offset += 1;
        } else {
            perturb >>= PERTURB_SHIFT;
            (start, offset) = ((start * 5 + 1).wrapping_add(perturb) & mask, 0);
        }
        slot
    })
}

/// The smallest table with more slots than this.
fn slots_for(members: usize) -> usize {
    (members + 1).next_power_of_two().max(SLOTS_MIN)
}

impl Dict {
    #[inline]
    pub fn slots(&self) -> Option<Slots> {
        self.extra.get()?.slots
    }

    /// Makes the entries the slots of a set. Returns `None` if there cannot be so many.
    pub fn into_slotted(mut self, finger: u32) -> Option<Dict> {
        let dummies = self.entries.iter().filter(|entry| **entry == DUMMY).count();
        self.extra_mut().slots = Some(Slots { dummies, finger });
        (self.entries.len() >= SLOTS_MIN && self.entries.len().is_power_of_two()).then_some(self)
    }

    fn with_empty_slots(count: usize, finger: u32) -> Dict {
        let mut table =
            Dict { entries: vec![EMPTY; count], holes: count as u32, ..Dict::default() };
        table.extra_mut().slots = Some(Slots { dummies: 0, finger });
        table
    }

    /// Whether nothing was added since the table was made or cleared.
    pub fn is_unused(&self) -> bool {
        let is_fresh = |slots: Slots| slots.dummies == 0 && self.entries.len() == SLOTS_MIN;
        self.is_empty() && self.slots().is_none_or(is_fresh)
    }

    pub fn finger(&self) -> u32 {
        self.slots().map_or(0, |slots| slots.finger)
    }

    pub fn set_finger(&mut self, finger: u32) {
        if let Some(slots) = self.extra.get_mut().and_then(|extra| extra.slots.as_mut()) {
            slots.finger = finger;
        }
    }

    /// Whether CPython would grow the table before it took so many more members.
    fn is_too_full_for(&self, more: usize) -> bool {
        let used = self.len() + self.slots().map_or(0, |slots| slots.dummies);
        (used + more) * 5 >= (self.entries.len().max(SLOTS_MIN) - 1) * 3
    }

    fn grown_slots(&self) -> usize {
        slots_for(self.len() * if self.len() > LARGE_SET { 2 } else { 4 })
    }

    /// Looks an integer up in a slotted set of integers. Returns `None` if it could not tell.
    #[inline]
    pub(super) fn find_by_slot(&self, key: Value) -> Option<Option<usize>> {
        let hash = hash_of_int(key.as_int().filter(|_| !self.has_complex_keys)?);
        self.slots()?;
        probes(hash, self.entries.len()).take(FREE_PROBES_MAX).find_map(|slot| {
            match self.entries[slot] {
                EMPTY => Some(None),
                (member, _) => (member == key).then_some(Some(slot)),
            }
        })
    }

    fn fill_slot(&mut self, slot: usize, key: Value, hash: Option<u64>, snapshot: Option<Value>) {
        let was_dummy = std::mem::replace(&mut self.entries[slot], (key, Value::NONE)) == DUMMY;
        self.holes -= 1;
        self.has_complex_keys |= !is_simple(key);
        let count = self.entries.len();
        let extra = self.extra_mut();
        extra.slots.iter_mut().for_each(|slots| slots.dummies -= usize::from(was_dummy));
        if let Some(snapshot) = snapshot {
            extra.snapshots.resize(count, Value::NONE);
            extra.snapshots[slot] = snapshot;
            extra.custom_keys += usize::from(snapshot.as_int().is_some());
        }
        if let (Some(index), Some(hash)) = (extra.index.get_mut(), hash) {
            let indexed = Indexed { hash, position: slot as u32 };
            index.insert_unique(hash, indexed, |each| each.hash);
        }
        self.relist(slot);
    }
}

impl Heap {
    /// The hash by which CPython would place a key, if we know it.
    #[inline]
    fn slot_hash(&self, key: Value, snapshot: Option<Value>) -> Result<Option<i64>> {
        if is_simple(key) {
            return Ok(key.as_int().map(hash_of_int));
        }
        if let Some(custom_hash) = snapshot.and_then(Value::as_int) {
            return Ok(Some(custom_hash));
        }
        if let Some(Object::Tuple(parts)) = self.peek(key)
            && parts.len() <= SHORT_TUPLE_MAX
            && parts.iter().all(|part| part.as_int().is_some())
        {
            let hashes: [_; SHORT_TUPLE_MAX] = std::array::from_fn(|at| {
                parts.get(at).and_then(|it| it.as_int()).map_or(0, hash_of_int)
            });
            return Ok(Some(hash_of_tuple(&hashes[..parts.len()])));
        }
        match self.python_hash(key, Demand::Numeric) {
            Err(error) if !matches!(*error.0, Cause::Exhausted(_) | Cause::Fault(_)) => Ok(None),
            hash => hash,
        }
    }

    /// Whether a set that began with the key at this position would be slotted.
    pub fn starts_slots(&self, table: &Dict, position: usize) -> Result<bool> {
        Ok(self.slot_hash(table.entries[position].0, table.snapshot_at(position))?.is_some())
    }

    /// Where a new member goes: the last dummy on the way to an empty slot, or else that slot.
    #[inline]
    fn free_slot(&self, table: &Dict, hash: i64) -> Result<usize> {
        let mut dummy = None;
        for (tried, slot) in (1usize..).zip(probes(hash, table.entries.len())) {
            match table.entries[slot] {
                EMPTY => return Ok(dummy.unwrap_or(slot)),
                DUMMY => dummy = Some(slot),
                _ => {}
            }
            self.charge(usize::from(tried.is_multiple_of(PROBES_PER_FUEL)))?;
        }
        unreachable!("the probes have no end")
    }

    /// The members in a new table of so many slots.
    fn in_slots(&self, table: &Dict, slots: usize) -> Result<Dict> {
        self.reserve(slots * ENTRY_BYTES)?;
        self.charge(table.len())?;
        self.charge_bytes(table.size_bytes())?;
        self.charge_for_index(table)?;
        let mut placed = Dict::with_empty_slots(slots, table.finger());
        for position in table.positions() {
            let (key, snapshot) = (table.entries[position].0, table.snapshot_at(position));
            // Only a key that has changed since it was inserted can have no hash.
            let hash = self.slot_hash(key, snapshot)?.unwrap_or(position as i64);
            placed.fill_slot(self.free_slot(&placed, hash)?, key, None, snapshot);
        }
        Ok(placed)
    }

    fn resize(&mut self, set: Value, slots: usize) -> Result<()> {
        let resized = self.in_slots(self.dict(set)?, slots)?;
        self.replace_members(set, resized)
    }

    /// Gives a set other contents, and pays for them. As in CPython, `pop` carries on from where it was.
    pub fn replace_members(&mut self, set: Value, mut members: Dict) -> Result<()> {
        let finger = self.dict(set)?.finger();
        if members.entries.is_empty() && finger != 0 {
            members = Dict::with_empty_slots(SLOTS_MIN, finger);
        }
        members.set_finger(finger);
        self.grow(members.size_bytes())?;
        *self.dict_mut(set)? = members;
        Ok(())
    }

    /// Adds a missing key to a table that is empty or slotted. Returns `false` if it must go at the end
    /// instead. The entry is indexed by the hash of `hashed`.
    #[inline(never)]
    pub(super) fn add_to_slot(
        &mut self,
        table: Value,
        [key, hashed]: [Value; 2],
        snapshot: Option<Value>,
    ) -> Result<bool> {
        if !matches!(self.peek(table), Some(Object::Set(_) | Object::FrozenSet(_))) {
            return Ok(false);
        }
        let is_slotted = self.dict(table)?.slots().is_some();
        let Some(slot_hash) = self.slot_hash(key, snapshot)? else {
            if is_slotted {
                let members = self.dict(table)?;
                self.charge_bytes(members.size_bytes())?;
                self.charge_for_index(members)?;
                *self.dict_mut(table)? = members.select(members.positions());
            }
            return Ok(false);
        };
        if !is_slotted {
            self.replace_members(table, Dict::with_empty_slots(SLOTS_MIN, 0))?;
        }
        let members = self.dict(table)?;
        let slot = self.free_slot(members, slot_hash)?;
        let must_grow = members.entries[slot] == EMPTY && members.is_too_full_for(1);
        let hash = members.index().map(|_| self.hash_key(hashed)).transpose()?;
        if snapshot.is_some() && members.snapshots().is_empty() {
            let slots = members.entries.len();
            self.grow(slots * VALUE_BYTES)?;
        }
        self.charge(super::NEW_KEY_FUEL)?;
        self.dict_mut(table)?.fill_slot(slot, key, hash, snapshot);
        if must_grow {
            self.resize(table, self.dict(table)?.grown_slots())?;
        }
        Ok(true)
    }

    /// Grows a set as CPython does before it adds all the keys of a set or a dict.
    pub fn make_room(&mut self, set: Value, incoming: Value) -> Result<()> {
        let (members, incoming) = (self.dict(set)?, self.dict(incoming)?);
        self.charge_bytes(incoming.size_bytes())?;
        let first = incoming.positions().next();
        if (members.entries.is_empty() || members.slots().is_some())
            && members.is_too_full_for(incoming.len())
            && let Some(first) = first
            && self.starts_slots(incoming, first)?
        {
            let slots = slots_for(2 * (members.len() + incoming.len()));
            self.resize(set, slots)?;
        }
        Ok(())
    }

    /// Shrinks a set as CPython does after it has removed many members at once.
    pub fn drop_dummies(&mut self, set: Value) -> Result<()> {
        let members = self.dict(set)?;
        match members.slots() {
            Some(slots) if slots.dummies > (members.entries.len() - 1) / 4 => {
                let slots = members.grown_slots();
                self.resize(set, slots)
            }
            _ => Ok(()),
        }
    }

    /// The members of a slotted set as CPython arranges them in a copy.
    pub fn copy_of_slots(&self, members: &Dict) -> Result<Dict> {
        let is_small = !Dict::default().is_too_full_for(members.len());
        let slots = if is_small { SLOTS_MIN } else { slots_for(2 * members.len()) };
        let has_dummies = members.slots().is_some_and(|slots| slots.dummies > 0);
        let mut copy = if members.is_empty() {
            Dict::default()
        } else if slots == members.entries.len() && !has_dummies {
            self.reserve(members.size_bytes())?;
            self.charge_for_index(members).map(|()| members.clone())?
        } else {
            self.in_slots(members, slots)?
        };
        copy.set_finger(0);
        Ok(copy)
    }
}
