//! Looking names up in classes and instances, with a cache of what classes inherit.
//!
//! Most operations on an instance ask its class for a name that is not there, such as `__setattr__`,
//! and a miss walks the whole chain of bases. The cache makes that one comparison. It costs no fuel
//! and is in no image, so a program cannot tell whether it is warm.
//!
//! A step is often too short to warm it. But what is known of frozen classes is true for every agent
//! of the program that has changed none of them, so a heap leaves its cache to the next one on its thread.

use std::cell::{Cell, OnceCell};

use super::{Heap, Id, Instance, Object, Region};
use crate::error::Result;
use crate::program::{ModuleId, Program, Serial};
use crate::types::Type;
use crate::value::Value;

/// The cache has two to this power entries, which take 24 KiB once an agent uses a class.
const ENTRY_BITS: u32 = 9;

type Entries = Box<[Cell<Entry>; 1 << ENTRY_BITS]>;

pub(super) struct ClassCache {
    entries: OnceCell<Entries>,
    /// Entries of earlier epochs are void.
    epoch: u32,
    program: Serial,
    /// Whether an entry of this epoch names something that is not frozen.
    is_private: Cell<bool>,
    /// Whether the agent has changed a frozen class, so that every entry is private.
    has_own_classes: bool,
}

thread_local! {
    /// The entries of the last heap to have any, their epoch and their program.
    static BEQUEST: Cell<Option<(Entries, u32, Serial)>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct Entry {
    epoch_and_class: u64,
    name: Value,
    /// Unbound if the class has no such attribute.
    found: Value,
    access: Access,
    storage: Storage,
}

/// Where an instance keeps its own attribute of some name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Storage {
    /// The class has no slots, so the instance's table is its `__dict__`.
    Dict,
    /// The name is that of a slot, and the table holds the slots.
    Slot,
    /// The class has other slots. The `__dict__`, if there is one yet, is in the table beside them.
    BesideSlots,
}

/// The key of an instance's `__dict__` among its slots.
const DICT: Value = Value::name("__dict__");

/// What an instance can do with an attribute of some name by its own dict alone, at no cost in fuel.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// The class defines `__getattribute__`.
    Intercepted,
    Special,
    Read,
    Write,
}

impl Drop for ClassCache {
    fn drop(&mut self) {
        self.bequeath();
    }
}

impl ClassCache {
    pub(super) fn for_program(program: &Program) -> ClassCache {
        let mut cache = ClassCache {
            entries: OnceCell::new(),
            epoch: 0,
            program: program.serial,
            is_private: Cell::new(false),
            has_own_classes: false,
        };
        cache.inherit();
        cache
    }

    fn bequeath(&mut self) {
        self.forget();
        if let Some(entries) = self.entries.take() {
            _ = BEQUEST.try_with(|bequest| bequest.set(Some((entries, self.epoch, self.program))));
        }
    }

    fn inherit(&mut self) {
        if self.entries.get().is_none()
            && let Ok(Some((entries, epoch, earlier))) = BEQUEST.try_with(Cell::take)
        {
            (self.entries, self.epoch) = (entries.into(), epoch);
            if earlier != self.program || self.has_own_classes {
                self.begin_epoch();
            }
        }
    }

    /// Call this when any class changes, and when an address may come to mean another object.
    #[inline]
    pub(super) fn forget(&mut self) {
        if self.is_private.take() {
            self.begin_epoch();
        }
    }

    /// Call this when the agent gets its own copy of a frozen class.
    pub(super) fn stop_sharing(&mut self) {
        self.has_own_classes = true;
        self.begin_epoch();
    }

    fn begin_epoch(&mut self) {
        self.epoch = self.epoch.wrapping_add(1);
        if self.epoch == 0 {
            self.entries.take();
        }
    }

    #[inline(always)]
    fn get(&self, class: Id, name: Value) -> Option<Entry> {
        let (entries, first) = (self.entries.get()?, position(class, name));
        let is_wanted =
            |entry: &Entry| entry.epoch_and_class == self.key(class) && entry.name == name;
        let mut place = &entries[first];
        if !is_wanted(&place.get()) {
            place = &entries[first ^ 1];
            is_wanted(&place.get()).then_some(())?;
        }
        Some(place.get())
    }

    /// The entry that it displaces moves next door. With one place each, two names of a hot loop
    /// would often take turns to evict one another.
    fn put(&self, class: Id, entry: Entry) {
        // All that a frozen class inherits is frozen too.
        let is_frozen = |id: Id| id.region() == Region::Frozen;
        if self.has_own_classes
            || !is_frozen(class)
            || !entry.name.as_object().is_none_or(is_frozen)
        {
            self.is_private.set(true);
        }
        // Copies of a true entry are true wherever they lie, so it serves to fill a new cache.
        let fill = || Box::new(std::array::from_fn(|_| Cell::new(entry)));
        let (entries, first) = (self.entries.get_or_init(fill), position(class, entry.name));
        let displaced = entries[first].replace(entry);
        if displaced.epoch_and_class >> 32 == u64::from(self.epoch) {
            entries[first ^ 1].set(displaced);
        }
    }

    #[inline(always)]
    fn key(&self, class: Id) -> u64 {
        u64::from(self.epoch) << 32 | u64::from(class.to_bits())
    }
}

/// The first of a pair of places. If entries could start in either, two of them would evict each other for ever,
/// by passing a stale third to and fro.
#[inline(always)]
fn position(class: Id, name: Value) -> usize {
    (name.scramble(class.to_bits().into()) >> (u64::BITS - ENTRY_BITS)) as usize & !1
}

impl Heap {
    /// For a step that will go on in another thread. Otherwise this thread's next step would begin with no cache.
    pub fn leave_thread(&mut self) {
        self.class_cache.bequeath();
    }

    pub fn join_thread(&mut self) {
        self.class_cache.inherit();
    }

    /// It changes whenever what has been looked up in a class may no longer be there.
    #[inline(always)]
    pub fn class_epoch(&self) -> u32 {
        self.class_cache.epoch
    }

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
            Some(Entry { found, .. }) => Ok((!found.is_unbound()).then_some(found)),
            None => self.search_and_remember(id, name),
        }
    }

    /// The same, unless the class defines `__getattribute__` or the lookup fails.
    #[inline(always)]
    pub fn inherited_directly(&self, class: Value, name: Value) -> Option<Option<Value>> {
        self.inherited_and_storage(class, name).map(|(found, _)| found)
    }

    #[inline(always)]
    pub fn inherited_and_storage(
        &self,
        class: Value,
        name: Value,
    ) -> Option<(Option<Value>, Storage)> {
        let Some(id) = class.as_object() else { return Some((None, Storage::Dict)) };
        let entry = self.class_cache.get(id, name).or_else(|| self.remember(id, name))?;
        (entry.access != Access::Intercepted)
            .then(|| ((!entry.found.is_unbound()).then_some(entry.found), entry.storage))
    }

    pub fn storage(&self, class: Value, name: Value) -> Result<Storage> {
        let Some(id) = class.as_object() else { return Ok(Storage::Dict) };
        match self.class_cache.get(id, name) {
            Some(entry) => Ok(entry.storage),
            None => self.find_storage(class, name, self.search_and_remember(id, name)?),
        }
    }

    /// Whether an instance keeps this attribute in its own table, and no descriptor has a say in it.
    pub fn is_plain_field(&self, class: Value, name: Value) -> Result<bool> {
        Ok(match self.inherited_and_storage(class, name) {
            Some((_, Storage::Slot) | (None, Storage::Dict)) => true,
            Some((Some(found), Storage::Dict)) => {
                !matches!(self.object(self.plain(found)?)?, Some(Object::Property { .. }))
                    && self.special(found, "__set__")?.is_none()
                    && self.special(found, "__delete__")?.is_none()
            }
            Some((_, Storage::BesideSlots)) | None => false,
        })
    }

    /// Whether the class or one of its bases has a slot. `_make_class` has recorded that.
    pub fn has_slots(&self, class: Value) -> Result<bool> {
        Ok(self.inherited(class, const { Value::name("<implicit>") })? == Some(Value::TRUE))
    }

    /// An instance's `__dict__`. One that has slots has none until it is needed.
    pub fn instance_dict(&self, instance: &Instance) -> Result<Option<Value>> {
        match self.has_slots(instance.class)? {
            false if instance.packed().is_none() => Ok(Some(instance.attributes)),
            _ => self.dict_beside_slots(instance),
        }
    }

    #[inline(always)]
    pub fn dict_beside_slots(&self, instance: &Instance) -> Result<Option<Value>> {
        match instance.packed() {
            Some(_) => Ok(None),
            None => Ok(self.lookup_bits(self.dict(instance.attributes)?, DICT)),
        }
    }

    pub fn instance_dict_or_new(&mut self, instance: &Instance) -> Result<Value> {
        if let Some(dict) = self.instance_dict(instance)? {
            return Ok(dict);
        }
        let dict = self.new_dict()?;
        self.insert(instance.attributes, DICT, dict).map(|_| dict)
    }

    /// Whether a class that the program defined surely has no such attribute.
    #[inline(always)]
    pub fn lacks(&self, class: Value, name: Value) -> bool {
        let Some(id) = class.as_object() else { return true };
        match self.class_cache.get(id, name) {
            Some(entry) => entry.found.is_unbound(),
            None => matches!(self.search_and_remember(id, name), Ok(None)),
        }
    }

    #[inline(always)]
    pub fn access(&self, class: Value, name: Value) -> Access {
        let Some(id) = class.as_object() else { return Access::Special };
        match self.class_cache.get(id, name) {
            Some(entry) => entry.access,
            None => self.remember(id, name).map_or(Access::Special, |entry| entry.access),
        }
    }

    /// A global whose name is a short string. The cache has its slot, which no assignment changes.
    #[inline(always)]
    pub fn module_global(&self, module: ModuleId, name: Value) -> Option<Value> {
        // No object has an address so near the top.
        let id = Id::from_bits(!module.0);
        if let Some(entry) = self.class_cache.get(id, name) {
            return Some(self.global(entry.found.as_int()? as u32));
        }
        let slot = *self.program.module(module).globals.get(name.as_short_str()?)?;
        let found = Value::int(slot.into());
        let epoch_and_class = self.class_cache.key(id);
        let (access, storage) = (Access::Special, Storage::Dict);
        self.class_cache.put(id, Entry { epoch_and_class, name, found, access, storage });
        Some(self.global(slot))
    }

    #[cold]
    fn remember(&self, class: Id, name: Value) -> Option<Entry> {
        _ = self.search_and_remember(class, name);
        self.class_cache.get(class, name)
    }

    fn find_storage(&self, class: Value, name: Value, found: Option<Value>) -> Result<Storage> {
        if self.search_bases(class, "<implicit>")? != Some(Value::TRUE) {
            return Ok(Storage::Dict);
        }
        // The descriptor of a slot may also be put in a class under another name.
        let slot_name = || {
            let descriptor = self.instance(found?).ok()??;
            self.lookup_str(self.dict(descriptor.attributes).ok()?, "<slot>").ok()?
        };
        let is_slot = slot_name().is_some_and(|own| self.str(&own).ok() == self.str(&name).ok());
        Ok(if is_slot { Storage::Slot } else { Storage::BesideSlots })
    }

    fn find_access(
        &self,
        class: Value,
        name: Value,
        found: Option<Value>,
        storage: Storage,
    ) -> Result<Access> {
        if self.search_bases(class, "__getattribute__")?.is_some() {
            return Ok(Access::Intercepted);
        }
        let is_in_table = match storage {
            Storage::Dict => found.is_none_or(|found| found.is_immediate_data()),
            Storage::Slot => true,
            Storage::BesideSlots => false,
        };
        if !self.is_free_key(name) || !is_in_table {
            return Ok(Access::Special);
        }
        // Otherwise its instances have a `__dict__`, even if a base such as `ABC` has empty slots.
        let defines = |name| self.lookup_str(self.dict(class)?, name).map(|it| it.is_some());
        let is_watched = self.builtin_ancestor(class)? != Type::Object
            || self.str(&name)?.starts_with("__")
            || self.search_bases(class, "__setattr__")?.is_some()
            || storage == Storage::Dict && (defines("__slots__")? || defines("__c_slots__")?);
        Ok(if is_watched { Access::Read } else { Access::Write })
    }

    #[cold]
    fn search_and_remember(&self, class: Id, name: Value) -> Result<Option<Value>> {
        let found = self.search_bases(Value::object(class), self.str(&name)?)?;
        let storage = self.find_storage(Value::object(class), name, found)?;
        let entry = Entry {
            epoch_and_class: self.class_cache.key(class),
            name,
            found: found.unwrap_or(Value::UNBOUND),
            access: self.find_access(Value::object(class), name, found, storage)?,
            storage,
        };
        self.class_cache.put(class, entry);
        Ok(found)
    }

    fn search_bases(&self, class: Value, name: &str) -> Result<Option<Value>> {
        self.search_ancestors(self.ancestors(class), name)
    }

    /// A special method such as `__len__`, if the program defined one for this value's class.
    #[inline(always)]
    pub fn special(&self, value: Value, name: &str) -> Result<Option<Value>> {
        match self.overriding_class(value)? {
            Some(class) => self.class_attribute(class, name),
            None => Ok(None),
        }
    }
}
