//! Looking names up in classes and instances, with a cache of what classes inherit.
//!
//! Most operations on an instance ask its class for a name that is not there, such as `__setattr__`,
//! and a miss walks the whole chain of bases. The cache makes that one comparison. It costs no fuel
//! and is in no image, so a program cannot tell whether it is warm.

use std::cell::{Cell, OnceCell};

use super::{Heap, INHERITANCE_DEPTH_MAX, Id};
use crate::error::{Result, fault};
use crate::value::Value;

/// The cache has two to this power entries, which take 5 KiB once an agent uses a class.
const ENTRY_BITS: u32 = 7;

#[derive(Default)]
pub(super) struct ClassCache {
    entries: OnceCell<Box<[Cell<Entry>; 1 << ENTRY_BITS]>>,
    /// Entries of earlier epochs are void.
    epoch: u32,
}

#[derive(Clone, Copy)]
struct Entry {
    epoch_and_class: u64,
    name: Value,
    /// Unbound if the class has no such attribute.
    found: Value,
}

impl ClassCache {
    /// Call this when any class changes, and when an address may come to mean another object.
    #[inline]
    pub(super) fn forget(&mut self) {
        self.epoch = self.epoch.wrapping_add(1);
        if self.epoch == 0 {
            self.entries.take();
        }
    }

    #[inline(always)]
    fn get(&self, class: Id, name: Value) -> Option<Value> {
        let entry = self.entries.get()?[position(class, name)].get();
        (entry.epoch_and_class == self.key(class) && entry.name == name).then_some(entry.found)
    }

    #[inline(always)]
    fn key(&self, class: Id) -> u64 {
        u64::from(self.epoch) << 32 | u64::from(class.to_bits())
    }
}

#[inline(always)]
fn position(class: Id, name: Value) -> usize {
    (name.scramble(class.to_bits().into()) >> (u64::BITS - ENTRY_BITS)) as usize
}

impl Heap {
    /// What a class, or the nearest of its bases that the program defined, has under this name.
    #[inline(always)]
    pub fn class_attribute(&self, class: Value, name: &str) -> Result<Option<Value>> {
        match Value::short_str(name) {
            Some(name) => self.inherited(class, name),
            None => self.search_bases(class, name),
        }
    }

    /// The same, for a name that is a plain string.
    #[inline(always)]
    pub fn inherited(&self, class: Value, name: Value) -> Result<Option<Value>> {
        let Some(id) = class.as_object() else { return Ok(None) };
        match self.class_cache.get(id, name) {
            Some(found) => Ok((!found.is_unbound()).then_some(found)),
            None => self.search_and_remember(id, name),
        }
    }

    /// Whether a class that the program defined surely has no such attribute.
    #[inline(always)]
    pub fn lacks(&self, class: Value, name: Value) -> bool {
        let Some(id) = class.as_object() else { return true };
        match self.class_cache.get(id, name) {
            Some(found) => found.is_unbound(),
            None => matches!(self.search_and_remember(id, name), Ok(None)),
        }
    }

    #[cold]
    fn search_and_remember(&self, class: Id, name: Value) -> Result<Option<Value>> {
        let found = self.search_bases(Value::object(class), self.str(&name)?)?;
        let entry = Entry {
            epoch_and_class: self.class_cache.key(class),
            name,
            found: found.unwrap_or(Value::UNBOUND),
        };
        // Copies of a true entry are true wherever they lie, so it serves to fill a new cache.
        let fill = || Box::new(std::array::from_fn(|_| Cell::new(entry)));
        self.class_cache.entries.get_or_init(fill)[position(class, name)].set(entry);
        Ok(found)
    }

    fn search_bases(&self, mut class: Value, name: &str) -> Result<Option<Value>> {
        for _ in 0..=INHERITANCE_DEPTH_MAX {
            let Some(defined) = self.class(class)? else { return Ok(None) };
            if let Some(found) = self.lookup_str(&defined.attributes, name)? {
                return Ok(Some(found));
            }
            class = defined.base;
        }
        Err(fault("a class inherits from itself"))
    }

    /// A special method such as `__len__`, if the program defined one for this value's class.
    #[inline(always)]
    pub fn special(&self, value: Value, name: &str) -> Result<Option<Value>> {
        match self.instance(value)? {
            Some(instance) => self.class_attribute(instance.class, name),
            None => Ok(None),
        }
    }
}
