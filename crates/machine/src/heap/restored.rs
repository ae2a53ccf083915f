//! The restored region: the objects of an image, which stay as its bytes until they are touched.
//!
//! An object is *clean* until someone asks to change it, and *dirty* from then on. A clean one's
//! bytes are still true, and can only refer to restored and frozen objects. That is what lets both
//! the collector and the next save pass over all the clean ones without a look.

use std::borrow::Cow;
use std::cell::{Cell, OnceCell};

use smallvec::SmallVec;

use super::{Heap, Id, Object, Region};
use crate::error::{Result, fault};
use crate::image::{Arena, Context, History, Leaf, Locals};
use crate::program::Program;
use crate::value::Value;

/// Slots are allocated this many at a time, so untouched objects cost nothing one by one.
const PAGE_OBJECTS: usize = u16::BITS as usize;

#[derive(Default)]
pub struct Restored {
    arena: Arena,
    pages: SmallVec<[OnceCell<Box<Page>>; 4]>,
    dirty: SmallVec<[Id; 8]>,
    /// What the clean objects count for, less those that the collector has found dead.
    clean_bytes: usize,
    /// What is left of the size that the image declared. Decoding can never allocate more.
    undecoded_bytes: Cell<usize>,
    /// `None` if the next save must trace everything.
    history: Option<History>,
}

#[derive(Default)]
struct Page {
    slots: [OnceCell<Object>; PAGE_OBJECTS],
    /// A bit for each slot.
    dirty: u16,
}

/// An object for someone who is passing by, and should not make the heap keep it decoded.
pub enum Stored<'a> {
    Leaf(Leaf),
    Object(Cow<'a, Object>),
}

fn context(program: &Program) -> Context<'_> {
    Context { program, locals: Locals::From(Id::restored(0)), externals: None }
}

impl Restored {
    pub fn arena(&self) -> &Arena {
        &self.arena
    }

    pub fn history(&self) -> Option<History> {
        self.history
    }

    pub fn clean_bytes(&self) -> usize {
        self.clean_bytes
    }

    pub fn dirty(&self) -> impl Iterator<Item = Id> + '_ {
        self.dirty.iter().copied()
    }

    #[inline]
    pub(super) fn decoded(&self, index: usize) -> Option<&Object> {
        self.pages.get(index / PAGE_OBJECTS)?.get()?.slots[index % PAGE_OBJECTS].get()
    }

    #[inline]
    pub(super) fn get(&self, index: usize, program: &Program) -> Result<&Object> {
        match self.decoded(index) {
            Some(object) => Ok(object),
            None => self.decode(index, program),
        }
    }

    /// Free of charge: an agent must not be able to tell from its fuel that it was restored.
    #[inline(never)]
    fn decode(&self, index: usize, program: &Program) -> Result<&Object> {
        let mut room_bytes = self.undecoded_bytes.get();
        let object = self.arena.decode(index, context(program), &mut room_bytes)?;
        self.undecoded_bytes.set(room_bytes);
        let page = self.pages[index / PAGE_OBJECTS].get_or_init(Box::default);
        Ok(page.slots[index % PAGE_OBJECTS].get_or_init(|| object))
    }

    #[inline]
    pub(super) fn get_mut(&mut self, index: usize, program: &Program) -> Result<&mut Object> {
        self.get(index, program)?;
        let missing = || fault("a decoded object has gone");
        let page = self.pages[index / PAGE_OBJECTS].get_mut().ok_or_else(missing)?;
        let object = page.slots[index % PAGE_OBJECTS].get_mut().ok_or_else(missing)?;
        let bit = 1 << (index % PAGE_OBJECTS);
        if page.dirty & bit == 0 {
            page.dirty |= bit;
            self.dirty.push(Id::restored(index));
            self.clean_bytes = self.clean_bytes.saturating_sub(object.size_bytes());
        }
        Ok(object)
    }

    pub(super) fn release_spare_room(&mut self) {
        for id in &self.dirty {
            let page = self.pages[id.index() / PAGE_OBJECTS].get_mut();
            let object = page.and_then(|page| page.slots[id.index() % PAGE_OBJECTS].get_mut());
            object.into_iter().for_each(Object::release_spare_room);
        }
    }

    /// Drops the objects that a trace of everything did not reach. The bytes of dead clean ones may
    /// still name dead dirty ones, so the next save must trace everything too.
    pub(super) fn sweep(&mut self, is_live: &[bool], live_bytes: usize) {
        self.history = None;
        self.dirty.retain(|id| is_live[id.index()]);
        let dirty = self.dirty().filter_map(|id| self.decoded(id.index()));
        self.clean_bytes = live_bytes.saturating_sub(dirty.map(Object::size_bytes).sum());
        for (page, is_live) in self.pages.iter_mut().zip(is_live.chunks(PAGE_OBJECTS)) {
            let Some(page) = page.get_mut() else { continue };
            for (slot, _) in page.slots.iter_mut().zip(is_live).filter(|(_, is_live)| !**is_live) {
                slot.take();
            }
        }
    }
}

impl Heap {
    pub fn restored(&self) -> &Restored {
        &self.restored
    }

    pub fn restored_context(&self) -> Context<'_> {
        context(&self.program)
    }

    /// Makes an image's objects the restored region of a new heap.
    pub fn restore(&mut self, arena: Arena, history: History) {
        let size_bytes = arena.size_bytes();
        self.used_bytes = size_bytes;
        self.plan_collection();
        self.class_cache.forget();
        self.decimal_context.forget();
        self.restored = Restored {
            pages: (0..arena.count().div_ceil(PAGE_OBJECTS)).map(|_| OnceCell::new()).collect(),
            dirty: SmallVec::new(),
            clean_bytes: size_bytes,
            undecoded_bytes: Cell::new(size_bytes),
            history: Some(history),
            arena,
        };
    }

    /// Decodes all of a parcel's objects into the young region, and pays for them. Returns their
    /// addresses.
    pub fn admit(&mut self, arena: &Arena) -> Result<Vec<Id>> {
        self.grow(arena.size_bytes())?;
        let slots = (0..arena.count()).map(|_| self.store(Object::Free));
        let ids: Vec<Id> = slots.filter_map(Value::as_object).collect();
        let context = Context { locals: Locals::Listed(&ids), ..context(&self.program) };
        let mut filled = 0;
        arena.decode_all(context, |object| {
            self.young[ids[filled].index()] = object;
            filled += 1;
        })?;
        ids.iter().for_each(|id| self.list_view(*id));
        Ok(ids)
    }

    #[inline]
    pub fn stored(&self, id: Id) -> Result<Stored<'_>> {
        if id.region() != Region::Restored || self.restored.decoded(id.index()).is_some() {
            return Ok(Stored::Object(Cow::Borrowed(self.get_or_tombstone(id)?)));
        }
        let arena = &self.restored.arena;
        if let Some(leaf) = arena.leaf(id.index())? {
            return Ok(Stored::Leaf(leaf));
        }
        let mut room_bytes = self.restored.undecoded_bytes.get();
        let object = arena.decode(id.index(), self.restored_context(), &mut room_bytes)?;
        Ok(Stored::Object(Cow::Owned(object)))
    }
}
