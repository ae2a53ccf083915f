//! CPython refuses to resize a `bytearray` while a view of it exists, which it knows by counting references.
//!
//! We list the views of each `bytearray` instead, and a resize asks `reach.rs` whether any of those is still held. The
//! list is in no image, since it can be made again from the objects. A program that never names a view has none.

use foldhash::HashMap;

use super::{Fuel, Heap, Id, MemoryView, Object};
use crate::error::{Result, raise};
use crate::types::Type;
use crate::value::Value;

/// The searches are free of charge, so that a parser which trims its buffer at every turn does not run out of fuel.
/// Once those of a step have been worth this much, a resize looks only at the top of the stack.
const SEARCH_FUEL_MAX: u64 = 8_000_000;
const TOP_SLOTS: usize = 64;

#[derive(Default)]
pub(super) struct Exports {
    views: HashMap<Id, Vec<Id>>,
    /// Whether the frozen and the restored views have been listed.
    has_old: bool,
    pub(super) search_fuel: u64,
}

impl Exports {
    pub(super) fn retain(&mut self, is_live: impl Fn(&Id) -> bool) {
        self.views.values_mut().for_each(|views| views.retain(&is_live));
        self.views.retain(|_, views| !views.is_empty());
    }
}

impl Heap {
    pub fn new_view(&mut self, view: MemoryView) -> Result<Value> {
        let view = self.allocate(Object::MemoryView(view))?;
        view.as_object().into_iter().for_each(|id| self.list_view(id));
        Ok(view)
    }

    pub(super) fn list_view(&mut self, view: Id) {
        if self.program.names_views
            && let Some((array, _)) = self.viewed_array(view)
        {
            self.exports.views.entry(array).or_default().push(view);
        }
    }

    /// The plain `bytearray` under a view that has not been released, and the view's owner.
    fn viewed_array(&self, view: Id) -> Option<(Id, Value)> {
        let Object::MemoryView(view) = self.get(view).ok()? else { return None };
        let (array, _) = self.storage_of(view.owner).ok()??;
        Some((array.as_object().filter(|_| self.is_byte_array(array))?, view.owner))
    }

    fn list_old_views(&mut self) {
        let (frozen, arena) = (&self.program.objects, self.restored.arena());
        let frozen = (0..frozen.len()).filter(|at| matches!(frozen[*at], Object::MemoryView(_)));
        let restored = (0..arena.count()).filter(|at| arena.is_memory_view(*at));
        let views = Vec::from_iter(frozen.map(Id::frozen).chain(restored.map(Id::restored)));
        views.into_iter().for_each(|id| self.list_view(id));
    }

    /// Raises `BufferError` if a view of this plain `bytearray` is held.
    pub(super) fn check_resizable(&mut self, array: Value, stack: &[Value]) -> Result<()> {
        let Some(array) = array.as_object().filter(|_| self.program.names_views) else {
            return Ok(());
        };
        if !std::mem::replace(&mut self.exports.has_old, true) {
            self.list_old_views();
        }
        let Some(mut views) = self.exports.views.remove(&array) else { return Ok(()) };
        let may_search = self.exports.search_fuel < SEARCH_FUEL_MAX;
        if !may_search {
            views = stack.iter().rev().take(TOP_SLOTS).filter_map(|it| it.as_object()).collect();
        }
        self.exports.search_fuel += views.len() as u64;
        views.retain(|id| self.viewed_array(*id).is_some_and(|(it, _)| it == array));
        if may_search && !views.is_empty() {
            let other_fuel = Fuel::new(u64::MAX);
            self.fuel.swap(&other_fuel);
            let unheld = self.unheld(None, &views, stack);
            self.fuel.swap(&other_fuel);
            self.exports.search_fuel += u64::MAX - other_fuel.left();
            self.forget_proof();
            let unheld = foldhash::HashSet::from_iter(unheld?);
            views.retain(|id| !unheld.contains(id));
        }
        let Some((_, owner)) = views.first().and_then(|id| self.viewed_array(*id)) else {
            return Ok(());
        };
        self.exports.views.insert(array, views);
        let problem = match self.is_byte_array(self.plain(owner)?) {
            true => "Existing exports of data: object cannot be re-sized",
            false => "cannot resize an array that is exporting buffers",
        };
        Err(raise(Type::BufferError, problem))
    }
}
