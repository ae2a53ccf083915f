//! Calls of natives that are no common case. Most are made between two sprints.

use std::sync::LazyLock;

use super::call::Entry;
use super::question::special_function;
use super::{FUEL_MARGIN, Sprint, require};
use crate::bytecode::Op;
use crate::error::Result;
use crate::interpreter::dispatch::NEXT;
use crate::interpreter::price::NATIVE_CALL_FUEL;
use crate::library::modules::itertools::inner_iterator;
use crate::library::{self, NativeId};
use crate::machine::Machine;
use crate::stack::Role;
use crate::value::{Unpacked, Value};

/// A native that is given more goes by the general path.
const NATIVE_ARGUMENTS_MAX: usize = 6;

impl Sprint<'_> {
    /// `next(iterator)`, which the native would hand to a generator, or to an instance's `__next__`.
    #[inline(always)]
    pub(super) fn call_next(&mut self, callee: Value, entry: Entry) -> Option<()> {
        static NATIVE: LazyLock<Option<NativeId>> = LazyLock::new(|| NativeId::named("next"));
        self.is_before_native = true;
        require(callee.as_native() == *NATIVE && self.fuel >= 2 * FUEL_MARGIN)?;
        let [iterator] = *self.stack.get(entry.first..self.top)? else { return None };
        match special_function(self.heap, iterator, NEXT) {
            None => self.resume(self.top - entry.anchor_at, iterator, Value::NONE),
            Some(_) if inner_iterator(self.heap, iterator).is_some() => None,
            Some(method) => self.enter(method, entry, Role::Call),
        }?;
        self.is_before_native = false;
        self.fuel -= NATIVE_CALL_FUEL as u64;
        Some(())
    }
}

impl Machine {
    /// Runs the instruction if it is a plain call of a native, which needs the whole machine and so
    /// cannot be part of a sprint.
    #[inline]
    pub(super) fn call_native_directly(&mut self, op: Op) -> Result<bool> {
        let (pops, count) = match op {
            Op::Call(count) => (count as usize + 1, count as usize),
            Op::CallMethod(count) => {
                let count = count as usize;
                (count + 2, count + usize::from(!self.peek(count).is_unbound()))
            }
            _ => return Ok(false),
        };
        let callee = self.peek(pops - 1);
        let native = match callee.unpack() {
            Unpacked::Native(native) => Some(native),
            Unpacked::Type(class) => library::constructor(class),
            _ => None,
        };
        let Some(native) = native.filter(|_| count <= NATIVE_ARGUMENTS_MAX) else {
            return Ok(false);
        };
        self.heap.charge(1)?;
        self.answers_used = 0;
        let mut arguments = [Value::UNBOUND; NATIVE_ARGUMENTS_MAX];
        arguments.iter_mut().zip(self.top(count)).for_each(|(slot, it)| *slot = it.by_words());
        let value = self.call_native(native, &mut arguments[..count], &[])?;
        self.finish(pops, [value]).map(|_| true)
    }
}
