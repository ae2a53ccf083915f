//! The natives under `lending.py`.

use crate::error::{Result, fault};
use crate::library::Args;
use crate::machine::Machine;
use crate::stack::{Frame, Role};
use crate::value::Value;

const FRAMES_PER_FUEL: usize = 4;

impl Machine {
    /// The frames that mark boundaries, outermost first.
    pub(super) fn boundaries(&self) -> Result<Vec<Frame>> {
        self.heap.charge(self.frames.len() / FRAMES_PER_FUEL)?;
        Ok(self.frames.iter().copied().filter(|frame| frame.role == Role::Boundary).collect())
    }

    /// Where on the stack a boundary has its book. A top level has none.
    pub(super) fn book_slot(&self, boundary: Frame) -> Option<usize> {
        let locals = &self.program().routine(boundary.routine).code.locals;
        Some(boundary.base as usize + locals.iter().position(|name| name == "book")?)
    }
}

/// `books()`: a book or `None` for each boundary, outermost first.
pub(super) fn books(machine: &mut Machine, _: Args<'_>) -> Result<Value> {
    let slots = machine.boundaries()?.into_iter().filter_map(|it| machine.book_slot(it));
    let books = slots.map(|slot| machine.stack[slot]).filter(|it| !it.is_unbound()).collect();
    machine.heap.new_list(books)
}

/// `own_book()`: that of the innermost boundary, which is given one if it has none.
pub(super) fn own_book(machine: &mut Machine, _: Args<'_>) -> Result<Value> {
    let slot = machine.boundaries()?.pop().and_then(|it| machine.book_slot(it));
    let slot = slot.ok_or_else(|| fault("a boundary has no book"))?;
    if machine.stack[slot].as_object().is_none() {
        machine.stack[slot] = machine.heap.new_dict()?;
        machine.heap.note_touched_slot(slot);
    }
    Ok(machine.stack[slot])
}

/// `digest(value)`: a number that depends on all that an object holds, and is the same after a hop.
pub(super) fn digest(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let Some(id) = args.exactly::<1>()?[0].as_object() else { return Ok(Value::NONE) };
    let digests = machine.heap.digests_of_contents(&[id])?;
    Ok(Value::int(digests[&id].number as i64))
}
