//! A call with keywords, which is made into a positional one in the room above the stack.

use super::{FUEL_MARGIN, Sprint, require};
use crate::heap::{Function, Heap, Object};
use crate::interpreter::price::NAME_COMPARISONS_PER_FUEL;
use crate::value::Value;

impl Sprint<'_> {
    #[inline(never)]
    pub(super) fn call_keywords(&mut self, count: usize) -> Option<()> {
        let (top, fuel, depth) = (self.top, self.fuel, self.frames.len());
        let anchor_at = top - count - 2;
        let (arranged, cost) = self.arrange(anchor_at)?;
        self.fuel = fuel.checked_sub(cost).filter(|left| *left >= FUEL_MARGIN)?;
        self.top += arranged;
        let outcome = self.call_at(anchor_at, top);
        if self.frames.len() == depth {
            (self.top, self.fuel) = (top, fuel);
        }
        outcome
    }

    /// Puts an argument for each parameter above the top. Returns how many, and the fuel it costs.
    fn arrange(&mut self, anchor_at: usize) -> Option<(usize, u64)> {
        let heap = &*self.heap;
        let (operands, room) = self.stack.split_at_mut(self.top);
        let [callee, ref arguments @ .., names] = operands[anchor_at..] else { return None };
        let Object::Tuple(names) = heap.peek(names)? else { return None };
        let (function, receivers) = function_of(heap, callee)?;
        let code = &self.program.routine(function.routine).code;
        let parameters = code.locals.get(receivers..code.parameters.positional as usize)?;
        require(code.parameters.positional_only == 0)?;
        let slots = room.get_mut(..parameters.len())?;
        let (placed, named) = arguments.split_at(arguments.len().checked_sub(names.len())?);
        slots.fill(Value::UNBOUND);
        slots.get_mut(..placed.len())?.copy_from_slice(placed);
        for (name, value) in names.iter().zip(named) {
            let name = name.as_short_bytes()?;
            let slot = &mut slots[parameters.iter().position(|each| each.as_bytes() == name)?];
            require(std::mem::replace(slot, *value).is_unbound())?;
        }
        for (from_end, slot) in slots.iter_mut().rev().enumerate() {
            if slot.is_unbound() {
                let Object::Tuple(defaults) = heap.peek(function.defaults)? else { return None };
                *slot = *defaults.iter().nth_back(from_end)?;
            }
        }
        let comparisons = names.len() * (receivers + slots.len());
        Some((slots.len(), (comparisons / NAME_COMPARISONS_PER_FUEL) as u64))
    }
}

/// The function that a call enters, and how many arguments the callee itself supplies.
fn function_of(heap: &Heap, callee: Value) -> Option<(&Function, usize)> {
    let (function, receivers) = match heap.peek(callee)? {
        Object::Method { function, .. } => (*function, 1),
        Object::Class(class) if class.metaclass().is_some() => return None,
        Object::Class(_) => (heap.inherited(callee, const { Value::name("__init__") }).ok()??, 1),
        _ => (callee, 0),
    };
    match heap.peek(function)? {
        Object::Function(function) => Some((function, receivers)),
        _ => None,
    }
}
