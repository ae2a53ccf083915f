//! CPython refuses to resize a `bytearray` while a view of it exists, which it knows by counting references.
//!
//! We list the views of each `bytearray` instead, and a resize asks `reach.rs` whether any of those is still held. The
//! list is in no image, since it can be made again from the objects. A program that never names a view has none.
//!
//! In CPython an exception also holds the frames that it has left, and so their views. Ours holds only a *ghost* of each such
//! view: a released view that has the ids of the array, the real view and the routine. A resize is `Unsupported` while a ghost is held.

use foldhash::{HashMap, HashSet};

use super::{Heap, Id, MemoryView, Object, Region};
use crate::error::{Result, raise, unsupported};
use crate::program::RoutineId;
use crate::types::Type;
use crate::value::Value;

/// A parser that makes a view and trims its buffer at every turn takes quadratic time. Once a step has spent this much on
/// searches, it is told so. That helps more than running out of fuel would.
const SEARCH_FUEL_MAX: u64 = 8_000_000;
/// Once a step has spent this much on the frames that exceptions leave, each is taken to hold every view.
const UNWINDING_FUEL_MAX: u64 = 8_000_000;

#[derive(Default)]
pub(super) struct Exports {
    views: HashMap<Id, Vec<Id>>,
    /// By the id of the array.
    ghosts: HashMap<u64, Vec<Id>>,
    /// Whether the frozen and the restored views have been listed.
    has_old: bool,
    search_fuel: u64,
    unwinding_fuel: u64,
}

impl Exports {
    pub(super) fn retain(&mut self, is_live: impl Fn(&Id) -> bool) {
        let has_live = |views: &mut Vec<Id>| {
            views.retain(&is_live);
            !views.is_empty()
        };
        self.views.retain(|_, views| has_live(views));
        self.ghosts.retain(|_, ghosts| has_live(ghosts));
    }

    pub(super) fn begin_step(&mut self) {
        (self.search_fuel, self.unwinding_fuel) = (0, 0);
    }
}

impl Heap {
    pub fn new_view(&mut self, view: MemoryView) -> Result<Value> {
        let view = self.allocate(Object::MemoryView(view))?;
        view.as_object().into_iter().for_each(|id| self.list_view(id));
        Ok(view)
    }

    pub(super) fn list_view(&mut self, view: Id) {
        if !self.program.names_views {
            return;
        }
        if let Some((array, _)) = self.haunted_by(view) {
            self.exports.ghosts.entry(array).or_default().push(view);
        } else if let Some((array, _)) = self.viewed_array(view) {
            self.exports.views.entry(array).or_default().push(view);
        }
    }

    /// The ids that a ghost has: the array's, and the view's or 0.
    fn haunted_by(&self, ghost: Id) -> Option<(u64, u64)> {
        let Object::MemoryView(ghost) = self.get(ghost).ok()? else { return None };
        Some((ghost.owner.as_int()? as u64, ghost.start as u64))
    }

    /// The plain `bytearray` under a view that has not been released, and the view's owner.
    fn viewed_array(&self, view: Id) -> Option<(Id, Value)> {
        let Object::MemoryView(view) = self.get(view).ok()? else { return None };
        let (array, _) = self.storage_of(view.owner).ok()??;
        Some((array.as_object().filter(|_| self.is_byte_array(array))?, view.owner))
    }

    fn list_old_views(&mut self) {
        if !self.program.names_views || std::mem::replace(&mut self.exports.has_old, true) {
            return;
        }
        let (frozen, arena) = (&self.program.objects, self.restored.arena());
        let frozen = (0..frozen.len()).filter(|at| matches!(frozen[*at], Object::MemoryView(_)));
        let restored = (0..arena.count()).filter(|at| arena.is_memory_view(*at));
        let views = Vec::from_iter(frozen.map(Id::frozen).chain(restored.map(Id::restored)));
        views.into_iter().for_each(|id| self.list_view(id));
    }

    /// Ghosts of the views that the variables of a frame reach, for the exception that is leaving it.
    pub fn ghosts_of_views_in(
        &mut self,
        routine: RoutineId,
        variables: &[Value],
    ) -> Result<Vec<Value>> {
        self.list_old_views();
        let is_own = |id: Id| id.region() != Region::Frozen;
        let roots = variables.iter().filter_map(|it| it.as_object()).filter(|id| is_own(*id));
        if self.exports.views.is_empty() || roots.clone().next().is_none() {
            return Ok(Vec::new());
        }
        let mut pairs = Vec::new();
        if self.exports.unwinding_fuel < UNWINDING_FUEL_MAX {
            let fuel = self.fuel.left();
            for id in self.parts_first(roots, &mut HashSet::default(), is_own)? {
                pairs.extend(self.viewed_array(id).map(|(array, _)| (array, self.identity(id).id)));
            }
            self.exports.unwinding_fuel += fuel.saturating_sub(self.fuel.left());
        } else {
            pairs.extend(self.exports.views.keys().map(|array| (*array, 0)));
            pairs.sort_unstable();
        }
        let ghost = |(array, view)| {
            let (owner, start) = (Value::int(self.identity(array).id as i64), view as i64);
            let (count, (stride, version, format, is_readonly)) = (routine.0, Default::default());
            self.new_view(MemoryView { owner, start, stride, count, version, format, is_readonly })
        };
        pairs.into_iter().map(ghost).collect()
    }

    /// Releases a view, and its ghosts.
    pub fn release_view(&mut self, view: Id) -> Result<()> {
        let mut released = vec![view];
        let array = self.viewed_array(view).and_then(|(array, _)| self.known_identity(array));
        if let Some((array, view)) = array.zip(self.known_identity(view)) {
            self.list_old_views();
            let mut ghosts = self.exports.ghosts.remove(&array.id).unwrap_or_default();
            self.charge(ghosts.len())?;
            released.extend(
                ghosts.extract_if(.., |it| self.haunted_by(*it) == Some((array.id, view.id))),
            );
            self.exports.ghosts.insert(array.id, ghosts);
        }
        self.release_all(released)
    }

    pub fn release_ghosts_from(&mut self, routine: RoutineId) -> Result<()> {
        self.list_old_views();
        let mut ghosts = Vec::from_iter(self.exports.ghosts.values().flatten().copied());
        self.charge(ghosts.len())?;
        ghosts.retain(
            |id| matches!(self.get(*id), Ok(Object::MemoryView(it)) if it.count == routine.0),
        );
        self.release_all(ghosts)
    }

    fn release_all(&mut self, views: Vec<Id>) -> Result<()> {
        for id in views {
            if let Object::MemoryView(view) = self.get_mut(id)? {
                view.owner = Value::NONE;
            }
        }
        Ok(())
    }

    fn keep_held(&mut self, views: &mut Vec<Id>, stack: &[Value]) -> Result<()> {
        if views.is_empty() {
            return Ok(());
        }
        if self.exports.search_fuel > SEARCH_FUEL_MAX {
            return Err(unsupported(
                "resizing a buffer this often in one step, without releasing its views by `with memoryview(...)`,",
            ));
        }
        let fuel = self.fuel.left();
        let unheld = self.unheld(None, views, stack);
        self.exports.search_fuel += fuel.saturating_sub(self.fuel.left());
        self.forget_proof();
        let unheld = HashSet::from_iter(unheld?);
        views.retain(|id| !unheld.contains(id));
        Ok(())
    }

    fn check_no_ghost_is_held(&mut self, array: Id, stack: &[Value]) -> Result<()> {
        let ghosts = self.known_identity(array).and_then(|it| self.exports.ghosts.remove(&it.id));
        let mut ghosts = ghosts.unwrap_or_default();
        ghosts.retain(|id| self.haunted_by(*id).is_some());
        self.keep_held(&mut ghosts, stack)?;
        if ghosts.is_empty() {
            return Ok(());
        }
        Err(unsupported(
            "resizing a buffer while an exception lives that has left a function with a view of it",
        ))
    }

    /// Raises `BufferError` if a view of this plain `bytearray` is held.
    pub(super) fn check_resizable(&mut self, array: Value, stack: &[Value]) -> Result<()> {
        let Some(array) = array.as_object().filter(|_| self.program.names_views) else {
            return Ok(());
        };
        self.list_old_views();
        let mut views = self.exports.views.remove(&array).unwrap_or_default();
        views.retain(|id| self.viewed_array(*id).is_some_and(|(it, _)| it == array));
        self.keep_held(&mut views, stack)?;
        for id in &views {
            // This is `Unsupported` if an earlier resize has missed the view.
            if let Object::MemoryView(view) = self.get(*id)? {
                self.viewed_bytes(view)?;
            }
        }
        let Some((_, owner)) = views.first().and_then(|id| self.viewed_array(*id)) else {
            return self.check_no_ghost_is_held(array, stack);
        };
        self.exports.views.insert(array, views);
        let problem = match self.is_byte_array(self.plain(owner)?) {
            true => "Existing exports of data: object cannot be re-sized",
            false => "cannot resize an array that is exporting buffers",
        };
        Err(raise(Type::BufferError, problem))
    }
}
