//! A float keeps no payload of a NaN, which only packing could show.
//!
//! So an agent that has unpacked such a NaN is marked, and may then pack no NaN. A parcel in which it sends any NaN
//! passes the mark on. The parcel's last object says so, which nothing refers to, so that every release can read it.

use crate::error::{Result, unsupported};
use crate::heap::{Heap, Id, Object};
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::value::Value;

impl Heap {
    /// The slot of the mark. A program of an early release has none, and packs any NaN.
    fn slot_of_lost_payload(&self) -> Option<u32> {
        self.program().module(ModuleId::PRELUDE).globals.get("_has_lost_a_payload").copied()
    }

    fn has_lost_a_payload(&self) -> bool {
        self.slot_of_lost_payload().is_some_and(|it| self.global(it) == Value::TRUE)
    }

    fn note_lost_payload(&mut self) -> Result<()> {
        if let Some(slot) = self.slot_of_lost_payload() {
            *self.global_mut(slot)? = Value::TRUE;
        }
        Ok(())
    }

    /// What a parcel of these objects must end with.
    pub(crate) fn mark_for_nans_among(&self, objects: &[Id]) -> Option<Id> {
        let is_nan = |id: &Id| match self.get_or_tombstone(*id) {
            Ok(Object::Nan { .. }) => true,
            Ok(Object::Complex(it)) => it.real.is_nan() || it.imag.is_nan(),
            _ => false,
        };
        (self.has_lost_a_payload() && objects.iter().any(is_nan)).then_some(())?;
        self.program().global(ModuleId::PRELUDE, "_LOST_PAYLOAD")?.as_object()
    }

    /// For the objects of a parcel that has arrived.
    pub(crate) fn take_mark_for_nans(&mut self, objects: &[Id]) -> Result<()> {
        match objects.last().and_then(|id| self.peek(Value::object(*id))) {
            Some(Object::Tuple(items)) if **items == [Value::EXHAUSTED] => self.note_lost_payload(),
            _ => Ok(()),
        }
    }
}

pub(super) fn unpacked_float(heap: &mut Heap, number: f64, is_plain_nan: bool) -> Result<Value> {
    if number.is_nan() && !is_plain_nan {
        heap.note_lost_payload()?;
    }
    heap.new_float(number)
}

/// May ask.
pub fn float_to_pack(machine: &mut Machine, value: Value) -> Result<f64> {
    let number = machine.real(value)?;
    if number.is_nan() && machine.heap.has_lost_a_payload() {
        return Err(unsupported("packing a NaN after unpacking one that had a payload"));
    }
    Ok(number)
}
