//! The store: objects addressed by index, and the budget that pays for them.
//!
//! An object is in one of three regions. *Frozen* ones belong to the program, and are shared by all
//! its agents. *Restored* ones came in an image, and stay as its bytes until they are first touched.
//! *Young* ones were made since. The rest of the machine sees no difference: an agent that changes a
//! frozen object gets its own copy (see `module_state`).
//!
//! Nothing is collected during an instruction, so library code holds values without rooting them.

mod aliases;
mod ancestry;
mod attributes;
mod buffer;
mod collect;
mod dict;
mod digest;
mod exports;
mod fuel;
mod hash;
mod identity;
mod in_place;
mod key;
mod make;
mod memo;
mod module_state;
mod names;
mod object;
mod packed;
mod reach;
mod restored;
mod unread;
mod versions;
mod view;
mod watch;

use std::sync::Arc;

pub use ancestry::ANCESTORS_MAX;
pub use attributes::{Access, Storage};
pub use dict::{DUMMY, Dict};
pub use fuel::{Fuel, count_as_spent, fuel_spent_in_this_process, fuel_spent_on_this_thread};
pub use hash::{Demand, hash_of_bytes, hash_of_tuple, valid_hash};
pub use identity::{Identities, Identity};
pub use in_place::is_long_ascii;
pub use key::{Key, check_identity, is_simple};
pub use module_state::Changed;
pub use names::{Maker, Name, Named};
pub use object::*;
pub use packed::{Kind, Packed};
pub use restored::{Restored, Stored};
pub use unread::Sheet;
pub use versions::Versions;
pub use view::View;
pub use watch::{Watch, Watched};

use crate::error::{Cause, Interrupt, Resource, Result, fault, raise};
use crate::program::Program;
use crate::types::Type;
use crate::value::Value;

/// Copying, scanning or hashing this many bytes costs one unit of fuel, as one instruction does.
pub const BYTES_PER_FUEL: usize = 32;

/// Filling more than this takes a noticeable part of a short step.
const LARGE_BYTES: usize = 1 << 20;

/// Enough for a short step.
const YOUNG_OBJECTS_AT_FIRST: usize = 16;
/// Slots are added in groups, small enough to stay in the processor's first cache until they are used.
const NEW_SLOTS_MAX: usize = 64;

/// The address of an object: its region in the top two bits, and its index there in the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Region {
    Young = 0,
    Restored = 1,
    Frozen = 2,
}

impl Id {
    const INDEX_BITS: u32 = 30;
    pub const INDEX_MAX: usize = (1 << Id::INDEX_BITS) - 1;

    #[inline]
    pub const fn new(region: Region, index: usize) -> Id {
        Id((region as u32) << Id::INDEX_BITS | (index & Id::INDEX_MAX) as u32)
    }

    #[inline]
    pub const fn restored(index: usize) -> Id {
        Id::new(Region::Restored, index)
    }

    #[inline]
    pub const fn frozen(index: usize) -> Id {
        Id::new(Region::Frozen, index)
    }

    #[inline]
    pub const fn region(self) -> Region {
        match self.0 >> Id::INDEX_BITS {
            0 => Region::Young,
            1 => Region::Restored,
            _ => Region::Frozen,
        }
    }

    #[inline]
    pub const fn index(self) -> usize {
        self.0 as usize & Id::INDEX_MAX
    }

    #[inline]
    pub const fn to_bits(self) -> u32 {
        self.0
    }

    #[inline]
    pub const fn from_bits(bits: u32) -> Id {
        Id(bits)
    }
}

pub struct Heap {
    program: Arc<Program>,
    young: Vec<Object>,
    /// The slots of `young` that are empty, the lowest last.
    free: Vec<Id>,
    restored: Restored,
    sheets: unread::Sheets,
    module_state: module_state::ModuleState,
    class_cache: attributes::ClassCache,
    hints: dict::Hints,
    pub decimal_context: memo::Memo<crate::library::modules::decimal::Context>,
    /// The objects that `move` has marked.
    pub marked_to_move: foldhash::HashSet<Id>,
    /// It is a cell because hashing, which only reads the heap, can give an object its id.
    pub identities: std::cell::RefCell<Identities>,
    /// What is known of who holds what, once anybody has asked.
    reach: Option<Box<reach::Reach>>,
    exports: exports::Exports,
    /// Live bytes at the last collection, plus all that was allocated since.
    pub(crate) used_bytes: usize,
    /// How much may be in use before the next collection.
    threshold_bytes: usize,
    pub(crate) limit_bytes: usize,
    /// The most that may be in use, garbage included. See [`Heap::reserve`].
    ceiling_bytes: usize,
    pub fuel: Fuel,
    /// Offsets into long strings that are not ASCII. Only a cache, which each collection empties.
    pub milestones: std::cell::RefCell<foldhash::HashMap<Id, Vec<usize>>>,
    /// See `Machine::set_in_transaction`.
    pub(crate) unyielding: Vec<Id>,
}

impl Heap {
    pub fn new(program: Arc<Program>, limit_bytes: usize) -> Heap {
        let threshold_bytes = collect::threshold_bytes(0, 0, limit_bytes);
        let class_cache = attributes::ClassCache::for_program(&program);
        Heap {
            program,
            young: Vec::with_capacity(YOUNG_OBJECTS_AT_FIRST),
            free: Vec::new(),
            restored: Restored::default(),
            sheets: Default::default(),
            module_state: Default::default(),
            class_cache,
            hints: Default::default(),
            decimal_context: Default::default(),
            unyielding: Vec::new(),
            marked_to_move: Default::default(),
            identities: Default::default(),
            reach: None,
            exports: Default::default(),
            used_bytes: 0,
            threshold_bytes,
            limit_bytes,
            ceiling_bytes: collect::ceiling_bytes(threshold_bytes, limit_bytes),
            fuel: Fuel::default(),
            milestones: Default::default(),
        }
    }

    #[inline]
    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    /// Only a build has its program to itself.
    pub fn program_mut(&mut self) -> Option<&mut Program> {
        Arc::get_mut(&mut self.program)
    }

    pub fn raise_limit(&mut self, more_bytes: usize) {
        self.limit_bytes = self.limit_bytes.saturating_add(more_bytes);
        self.ceiling_bytes = collect::ceiling_bytes(self.threshold_bytes, self.limit_bytes);
    }

    /// How many addresses the young region has, and how many the restored one.
    pub fn slot_counts(&self) -> [usize; 2] {
        [self.young.len(), self.restored.arena().count()]
    }

    /// The object, even if it is a tombstone.
    #[inline]
    pub fn get_or_tombstone(&self, id: Id) -> Result<&Object> {
        let object = match id.region() {
            Region::Young => self.young_object(id),
            Region::Restored => return self.restored.get(id.index(), &self.program),
            Region::Frozen => match self.module_state.copy_of(id) {
                None => self.program.objects.get(id.index()),
                Some(copy) => return self.get_copy(copy),
            },
        };
        object.ok_or_else(|| fault("a reference leads to no object"))
    }

    #[inline(never)]
    fn get_copy(&self, copy: Id) -> Result<&Object> {
        self.get_or_tombstone(copy)
    }

    /// Every use of an object comes through here, which is why any use of a tombstone raises.
    #[inline(always)]
    pub fn get(&self, id: Id) -> Result<&Object> {
        match self.young.get(id.to_bits() as usize) {
            None | Some(Object::Moved | Object::Unread(_)) => self.get_in_any_region(id),
            Some(object) => Ok(object),
        }
    }

    #[inline(never)]
    fn get_in_any_region(&self, id: Id) -> Result<&Object> {
        if id.region() == Region::Frozen
            && !self.module_state.may_have_copy(id)
            && let Some(object) = self.program.objects.get(id.index())
            && !matches!(object, Object::Moved)
        {
            return Ok(object);
        }
        match self.get_or_tombstone(id)? {
            Object::Moved => Err(moved()),
            object => Ok(object),
        }
    }

    /// Ask for this only to change the object: a restored one must then be encoded afresh at the
    /// next save, and a frozen one is copied.
    #[inline(always)]
    pub fn get_mut(&mut self, id: Id) -> Result<&mut Object> {
        self.note_change(id);
        let index = id.to_bits() as usize;
        match self.young.get(index) {
            None | Some(Object::Moved | Object::Unread(_)) => self.get_mut_in_any_region(id),
            Some(_) => Ok(&mut self.young[index]),
        }
    }

    #[inline(never)]
    fn get_mut_in_any_region(&mut self, id: Id) -> Result<&mut Object> {
        let object = match id.region() {
            Region::Young => self.read_in_place(id).map(|()| self.young.get_mut(id.index()))?,
            Region::Restored => Some(self.restored.get_mut(id.index(), &self.program)?),
            Region::Frozen => {
                let copy = self.copy_on_write(id)?;
                self.note_change(copy);
                return self.get_mut_in_any_region(copy);
            }
        };
        match object {
            None => Err(fault("a reference leads to no object")),
            Some(Object::Moved) => Err(moved()),
            Some(object) => Ok(object),
        }
    }

    /// The object behind a value, for a caller that knows only some kinds, and leaves the rest,
    /// tombstones and errors among them, to code that uses [`Heap::get`].
    #[inline(always)]
    pub fn peek(&self, value: Value) -> Option<&Object> {
        let id = value.as_object()?;
        // A young object's address is its index, and any other address is out of bounds.
        match self.young.get(id.to_bits() as usize) {
            None | Some(Object::Unread(_)) => self.peek_old(id),
            object => object,
        }
    }

    /// The same for a caller that has no use for a dict, and so need not have an unread row read.
    #[inline(always)]
    pub fn glance(&self, value: Value) -> Option<&Object> {
        let id = value.as_object()?;
        match self.young.get(id.to_bits() as usize) {
            None => self.peek_old(id),
            object => object,
        }
    }

    /// The same without any call, so it declines an object that has to be decoded, or that may have been copied.
    #[inline(always)]
    pub fn glance_quickly(&self, value: Value) -> Option<&Object> {
        let id = value.as_object()?;
        self.young.get(id.to_bits() as usize).or_else(|| match id.region() {
            Region::Frozen if !self.module_state.may_have_copy(id) => {
                self.program.objects.get(id.index())
            }
            Region::Restored => self.restored.decoded(id.index()),
            _ => None,
        })
    }

    /// The same for a young object only, with its address.
    #[inline(always)]
    pub fn young(&self, value: Value) -> Option<(Id, &Object)> {
        let id = value.as_object()?;
        Some((id, self.young.get(id.to_bits() as usize)?))
    }

    #[inline(always)]
    fn peek_old(&self, id: Id) -> Option<&Object> {
        match id.region() == Region::Frozen && !self.module_state.may_have_copy(id) {
            true => self.program.objects.get(id.index()),
            false => self.peek_restored(id),
        }
    }

    #[cold]
    #[inline(never)]
    fn peek_restored(&self, id: Id) -> Option<&Object> {
        match id.region() {
            Region::Restored if let Some(object) = self.restored.decoded(id.index()) => {
                Some(object)
            }
            _ => self.get_or_tombstone(id).ok(),
        }
    }

    /// The same for [`Heap::get_mut`]. It never copies a frozen object, because that costs fuel.
    #[inline(always)]
    pub fn peek_mut(&mut self, value: Value) -> Option<&mut Object> {
        let id = value.as_object()?;
        self.note_change(id);
        let index = id.to_bits() as usize;
        match self.young.get(index) {
            None | Some(Object::Unread(_)) => self.peek_old_mut(id),
            Some(_) => self.young.get_mut(index),
        }
    }

    /// Only for changing its position, of which nobody needs to be told.
    #[inline(always)]
    pub fn young_iterator(&mut self, value: Value) -> Option<&mut Iter> {
        let object = self.young.get_mut(value.as_object()?.to_bits() as usize)?;
        let Object::Iterator(state) = object else { return None };
        Some(state)
    }

    #[cold]
    #[inline(never)]
    fn peek_old_mut(&mut self, id: Id) -> Option<&mut Object> {
        let id = if id.region() == Region::Frozen { self.module_state.copy_of(id)? } else { id };
        self.get_mut(id).ok()
    }

    #[inline(always)]
    fn note_change(&mut self, id: Id) {
        self.decimal_context.note_change(id);
        if let Some(reach) = &mut self.reach {
            reach.note_change(id);
        }
    }

    /// Stores an object, and charges its memory and the fuel of having filled it.
    #[inline(always)]
    pub fn allocate(&mut self, object: Object) -> Result<Value> {
        self.grow(object.size_bytes())?;
        let object = object.without_spare_bytes();
        Ok(self.store(object))
    }

    #[inline(always)]
    fn store(&mut self, object: Object) -> Value {
        self.store_with(|| object)
    }

    /// Making the object in its slot spares a copy, which would stall the processor (see [`Value::by_words`]).
    #[inline(always)]
    fn store_with(&mut self, make: impl FnOnce() -> Object) -> Value {
        let id = match self.free.pop() {
            Some(id) => id,
            None => self.add_free_slots(),
        };
        // A free slot owns nothing, so there is no need to find out how to drop it.
        let slot = &mut self.young[id.to_bits() as usize];
        std::mem::forget(std::mem::replace(slot, make()));
        Value::object(id)
    }

    /// Returns the first of them, which is not listed as free.
    #[cold]
    #[inline(never)]
    fn add_free_slots(&mut self) -> Id {
        self.take_in_late();
        let first = self.young.len();
        let end = first + first.clamp(YOUNG_OBJECTS_AT_FIRST, NEW_SLOTS_MAX);
        self.young.resize_with(end, || Object::Free);
        self.free.reserve(NEW_SLOTS_MAX.saturating_sub(self.free.len()));
        self.free.extend((first + 1..end).rev().map(|index| Id::new(Region::Young, index)));
        Id::new(Region::Young, first)
    }

    /// For after a class has been changed behind the back of the cache of its attributes.
    pub fn forget_classes(&mut self) {
        self.class_cache.forget();
    }

    /// Leaves tombstones in place of objects that have been captured, and have left.
    pub fn entomb(&mut self, moved: &[Id]) {
        self.class_cache.forget();
        for id in moved {
            self.marked_to_move.remove(id);
            self.identities.get_mut().generators.remove(*id);
            // One that cannot be changed is a tombstone already.
            let Ok(object) = self.get_mut(*id) else { continue };
            // Iterators and views point straight at the list or table inside an instance.
            if let Object::Instance(instance) = std::mem::replace(object, Object::Moved)
                && let Ok(Some(
                    payload @ (Object::List(_)
                    | Object::Dict(_)
                    | Object::Set(_)
                    | Object::ByteArray(_)),
                )) = self.object_mut(instance.payload)
            {
                *payload = Object::Moved;
            }
        }
    }

    /// Pays for work that is about to be done, in units of one simple instruction.
    #[inline(always)]
    pub fn charge(&self, fuel: usize) -> Result<()> {
        if self.fuel.spend(fuel as u64) { Ok(()) } else { Err(exhausted(Resource::Fuel)) }
    }

    /// For after work that declines, rather than fails, when the fuel runs out.
    #[inline(always)]
    pub fn check_fuel(&self) -> Result<()> {
        if self.fuel.left() > 0 { Ok(()) } else { Err(exhausted(Resource::Fuel)) }
    }

    /// Pays for copying, scanning or hashing so many bytes.
    #[inline(always)]
    pub fn charge_bytes(&self, bytes: usize) -> Result<()> {
        self.charge(bytes / BYTES_PER_FUEL)
    }

    /// Checks that something of this size could be stored. Call it before building anything whose
    /// size the program controls, with saturating arithmetic.
    ///
    /// What is in use includes garbage, which only a collection between instructions can tell from
    /// live data. So this is a ceiling well above the budget, and the collector judges exactly.
    #[inline]
    pub fn reserve(&self, bytes: usize) -> Result<()> {
        if !self.has_room(bytes) {
            return Err(exhausted(Resource::Memory));
        }
        // An object is paid for once it is filled. A large one that the fuel cannot cover is never begun.
        if bytes > LARGE_BYTES && (bytes / BYTES_PER_FUEL) as u64 > self.fuel.left() {
            return self.charge_bytes(bytes);
        }
        Ok(())
    }

    /// The same for working memory that is gone when the instruction ends, and so may be more than
    /// the budget.
    pub fn reserve_scratch(&self, bytes: usize) -> Result<()> {
        let has_room = self.used_bytes.saturating_add(bytes) <= self.ceiling_bytes;
        if has_room { Ok(()) } else { Err(exhausted(Resource::Memory)) }
    }

    /// Whether [`Heap::reserve`] would succeed.
    #[inline]
    pub fn has_room(&self, bytes: usize) -> bool {
        bytes <= self.limit_bytes && self.used_bytes.saturating_add(bytes) <= self.ceiling_bytes
    }

    /// Pays, in memory and in fuel, for an object that is about to grow in place.
    #[inline(always)]
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.reserve(bytes)?;
        self.used_bytes += bytes;
        self.charge_bytes(bytes)
    }

    /// The same for many objects, which like garbage may together be over the budget until the next collection.
    pub fn grow_by_many(&mut self, bytes: usize) -> Result<()> {
        self.reserve_scratch(bytes)?;
        self.used_bytes += bytes;
        self.charge_bytes(bytes)
    }
}

#[cold]
fn exhausted(resource: Resource) -> Interrupt {
    Cause::Exhausted(resource).into()
}

#[cold]
fn moved() -> Interrupt {
    raise(Type::Moved, "this object has moved away, and cannot be used here any more")
}
