//! Cleanups and callbacks that CPython would have run already.
//!
//! `dropping.rs` closes a generator or a stream, and runs the callback of a weak reference, as soon as the object ends,
//! but cannot afford to watch thousands. An agent that has others searches its heap once before each commit, and stops if
//! one of them has ended. So nobody sees what it did without that cleanup.

use foldhash::HashSet;

use super::dropping::LOOSE_MAX;
use crate::error::{Result, unsupported};
use crate::heap::{Id, Region, Watch};
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::stack::Role;
use crate::value::Value;

impl Machine {
    /// For wherever a step may end, since the next would take a dropped one for another agent's.
    pub(crate) fn check_resting_generators(&mut self) -> Result<()> {
        let resting = self.heap.identities.get_mut().generators.resting.clone();
        if !resting.is_empty() {
            let unheld = self.heap.unheld(None, &resting, &self.stack)?;
            self.heap.forget_proof();
            let first = unheld.into_iter().filter_map(|id| self.heap.open_at(id)).min();
            let watched = &mut self.heap.identities.get_mut().generators;
            watched.dropped = watched.dropped.or(first);
        }
        Ok(())
    }

    /// For the end of an agent, or of the top levels.
    pub(crate) fn check_no_generator_was_dropped(&mut self) -> Result<()> {
        self.check_resting_generators()?;
        if self.has_caller() { Ok(()) } else { self.check_no_generator_is_overdue() }
    }

    /// For the end of a step that would commit.
    pub(crate) fn check_no_generator_is_overdue(&mut self) -> Result<()> {
        let watched = &self.heap.identities.get_mut().generators;
        if watched.all().is_empty() && watched.dropped.is_none() && !self.program().has_cleanups {
            return Ok(());
        }
        let mut open = [Watch::Late, Watch::Temporary].map(|it| self.open_generators(it)).concat();
        if self.program().has_cleanups && !self.at_top_level() {
            let frozen = self.program().frozen_generators().iter().skip(LOOSE_MAX);
            open.extend(frozen.filter(|id| self.heap.open_at(**id).is_some()));
        }
        let unheld =
            if open.is_empty() { open } else { self.heap.unheld(None, &open, &self.stack)? };
        self.heap.forget_proof();
        let earlier = self.heap.identities.get_mut().generators.dropped;
        let dropped = unheld.into_iter().filter_map(|id| self.heap.open_at(id));
        let Some(position) = dropped.chain(earlier).min() else { return Ok(()) };
        if self.program().routine(position.routine).module == ModuleId::PRELUDE {
            return Err(unsupported(
                "dropping an open stream or archive, among too many to watch,",
            ));
        }
        let code = &self.program().routine(position.routine).code;
        Err(unsupported(format!(
            "dropping the generator `{}` while it waits inside a `with` or a `try` ({}, line {})",
            code.name,
            self.program().module_of(position.routine).file,
            code.lines.get(position.pc as usize).copied().unwrap_or(0),
        )))
    }

    pub(crate) fn check_no_callback_is_overdue(&mut self) -> Result<()> {
        // An interlude is running the callbacks of some objects, and has yet to reach the others.
        if self.awaited().all(|table| table.is_empty())
            || self.frames.iter().any(|frame| frame.role == Role::Interlude)
        {
            return Ok(());
        }
        let pairs = self.unwatched_references()?;
        if pairs.is_empty() {
            return Ok(());
        }
        let unheld =
            HashSet::from_iter(self.heap.unheld(None, pairs.as_flattened(), &self.stack)?);
        self.heap.forget_proof();
        let due = pairs
            .iter()
            .filter(|[reference, it]| unheld.contains(it) && !unheld.contains(reference));
        let due = Vec::from_iter(due.map(|[_, object]| *object));
        // CPython too waits for a collection if the object is in a cycle.
        if self.heap.freed_by_counting(&due, |_| false)?.is_empty() {
            return Ok(());
        }
        Err(unsupported(
            "dropping an object that has a finalizer or a callback, among too many to watch,",
        ))
    }

    /// This agent's weak references whose callbacks could be missed, each with its object.
    fn unwatched_references(&self) -> Result<Vec<[Id; 2]>> {
        let entries = self.awaited().flat_map(|table| table.iter());
        let awaited =
            Vec::from_iter(entries.filter_map(|(_, boxes)| Some((self.awaited_by(boxes)?, boxes))));
        self.heap.charge(awaited.len().saturating_sub(LOOSE_MAX))?;
        let is_built = |id: Id| id.region() == Region::Frozen;
        let watched = &self.heap.identities.borrow().generators;
        let watches_built = awaited.iter().filter(|(id, _)| is_built(*id)).count() <= LOOSE_MAX
            && !watched.is_dear
            && !self.are_callbacks_too_dear();
        let loose = HashSet::from_iter(watched.loose());
        let boundaries = self.frames.iter().filter(|frame| frame.role == Role::Boundary);
        let makers = Vec::from_iter(boundaries.map(|frame| self.anchor(*frame)));
        let mut pairs = Vec::new();
        for (object, boxes) in awaited {
            // A late one was seen to be dropped, and only a cycle holds it.
            let is_late = watched.all().get(&object) == Some(&Watch::Late);
            if !(is_late || loose.contains(&object) || watches_built && is_built(object)) {
                let references =
                    self.heap.items(boxes)?.iter().filter_map(|it| self.heap.weakly_held(*it));
                let own = references.filter(|it| self.was_made_by(*it, &makers) == Some(true));
                pairs.extend(own.map(|reference| [reference, object]));
            }
        }
        Ok(pairs)
    }

    /// Whether a top level made this weak reference, or an agent with one of these handles.
    fn was_made_by(&self, reference: Id, handles: &[Value]) -> Option<bool> {
        let heap = &self.heap;
        let slots = heap.dict(heap.instance(Value::object(reference)).ok()??.attributes).ok()?;
        let made = heap.lookup_bits(slots, const { Value::name("_made__") })?;
        let maker = *heap.items(made).ok()?.first()?;
        Some(
            maker.is_none()
                || handles.iter().any(|it| heap.buffer(*it).ok() == heap.buffer(maker).ok()),
        )
    }
}
