//! CPython refuses to resize a `bytearray` while a view of it exists, which it knows by counting references.
//!
//! We list the views of each `bytearray` instead, and a resize asks `reach.rs` whether any of those is still held. The
//! list is in no image, since it can be made again from the objects. A program that never names a view has none.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use super::{Fuel, Heap, Id, MemoryView, Object, Position};
use crate::bytecode::Origin;
use crate::error::{Result, raise};
use crate::stack::Frame;
use crate::types::Type;
use crate::value::Value;

/// The searches are free of charge, so that a parser which trims its buffer at every turn does not run out of fuel.
/// Once those of a step have been worth this much, most resizes look only near the top of the stack.
const SEARCH_FUEL_MAX: u64 = 8_000_000;
/// Each such resize earns this much towards another search, which also checks on the views that it passed over.
const EARNED_FUEL: u64 = 4;
const TOP_SLOTS: usize = 64;

#[derive(Default)]
pub(super) struct Exports {
    views: HashMap<Id, Vec<Id>>,
    /// The views that a resize has taken to be gone, without a search.
    passed_over: HashMap<Id, Vec<Id>>,
    /// Whether the frozen and the restored views have been listed.
    has_old: bool,
    search_fuel: u64,
    /// Where the program has resized since that ran out. The first resize at each position still searches.
    positions: BTreeSet<Position>,
}

impl Exports {
    pub(super) fn retain(&mut self, is_live: impl Fn(&Id) -> bool) {
        for lists in [&mut self.views, &mut self.passed_over] {
            lists.values_mut().for_each(|views| views.retain(&is_live));
            lists.retain(|_, views| !views.is_empty());
        }
    }

    pub(super) fn begin_step(&mut self) {
        self.search_fuel = 0;
        self.positions.clear();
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

    fn may_search(&mut self, frames: &[Frame]) -> bool {
        let Heap { exports, program, .. } = self;
        let is_own = |it: &&Frame| program.module_of(it.routine).origin != Origin::Library;
        exports.search_fuel < SEARCH_FUEL_MAX
            || exports.search_fuel < 2 * SEARCH_FUEL_MAX
                && (frames.iter().rev().take(TOP_SLOTS).find(is_own))
                    .is_some_and(|it| exports.positions.insert(it.position()))
    }

    /// Raises `BufferError` if a view of this plain `bytearray` is held.
    pub(super) fn check_resizable(
        &mut self,
        array: Value,
        stack: &[Value],
        frames: &[Frame],
    ) -> Result<()> {
        let Some(array) = array.as_object().filter(|_| self.program.names_views) else {
            return Ok(());
        };
        if !std::mem::replace(&mut self.exports.has_old, true) {
            self.list_old_views();
        }
        let mut views = self.exports.views.remove(&array).unwrap_or_default();
        if views.is_empty() && !self.exports.passed_over.contains_key(&array) {
            return Ok(());
        }
        let may_search = self.may_search(frames);
        if may_search {
            views.extend(self.exports.passed_over.remove(&array).unwrap_or_default());
            self.exports.search_fuel += views.len() as u64;
        } else {
            self.exports.search_fuel -= EARNED_FUEL;
            if !views.is_empty() {
                self.exports.passed_over.entry(array).or_default().append(&mut views);
                views = self.objects_near(&stack[stack.len().saturating_sub(TOP_SLOTS)..])?;
                views.sort_unstable();
                views.dedup();
            }
        }
        views.retain(|id| self.viewed_array(*id).is_some_and(|(it, _)| it == array));
        if may_search && !views.is_empty() {
            let other_fuel = Fuel::new(u64::MAX);
            self.fuel.swap(&other_fuel);
            let unheld = self.unheld(None, &views, stack);
            self.fuel.swap(&other_fuel);
            self.exports.search_fuel += u64::MAX - other_fuel.left();
            self.forget_proof();
            let unheld = HashSet::from_iter(unheld?);
            views.retain(|id| !unheld.contains(id));
        }
        for id in &views {
            // This is `Unsupported` if an earlier resize has missed the view.
            if let Object::MemoryView(view) = self.get(*id)? {
                self.viewed_bytes(view)?;
            }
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
