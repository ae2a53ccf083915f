//! Calls of natives. The commonest few are done within a sprint, and the rest between two.

use std::sync::LazyLock;

use super::{Sprint, require};
use crate::bytecode::Op;
use crate::error::Result;
use crate::heap::Object;
use crate::interpreter::price::NATIVE_CALL_FUEL;
use crate::library::{self, text::short_decimal};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::{Unpacked, Value};

/// A native that is given more goes by the general path.
const NATIVE_ARGUMENTS_MAX: usize = 4;

static COMMON: LazyLock<[Value; 7]> = LazyLock::new(|| {
    ["list.append", "dict.get", "len", "abs", "math.sqrt", "isinstance", "_plain"]
        .map(|name| library::builtin(name).expect("it is a native"))
});

impl Sprint<'_> {
    #[inline(never)]
    pub(super) fn call_common_native(
        &mut self,
        callee: Value,
        at: usize,
        first: usize,
    ) -> Option<()> {
        let (pc, fuel) = (self.pc, self.fuel);
        self.fuel -= NATIVE_CALL_FUEL as u64;
        let outcome = self.common_native(callee, self.top - at, first);
        if self.pc == pc && self.interrupt.is_none() {
            self.fuel = fuel;
        }
        outcome
    }

    #[inline(always)]
    fn common_native(&mut self, callee: Value, pops: usize, first: usize) -> Option<()> {
        let [append, get, len, abs, sqrt, isinstance, plain] = &*COMMON;
        match *self.stack.get(first..self.top)? {
            [list, item] if callee == *append => {
                let Object::List(_) = self.heap.peek(list)? else { return None };
                self.make(pops, |heap| heap.append(list, item).map(|()| Value::NONE))
            }
            [dict, key] if callee == *get => self.get_or(pops, dict, key, Value::NONE),
            [dict, key, default] if callee == *get => self.get_or(pops, dict, key, default),
            [text] if callee == *len && text.is_short_ascii() => {
                self.give(pops, Value::count(text.as_short_bytes()?.len()))
            }
            [sized] if callee == *len => {
                self.give(pops, Value::count(length(self.heap.peek(sized)?)?))
            }
            [number] if callee == Value::builtin_type(Type::Str) => {
                self.give(pops, short_decimal(number)?)
            }
            [value] if callee == *plain => self.give(pops, self.heap.plain(value).ok()?),
            [number] if callee == *abs => {
                self.give(pops, Value::int(number.as_int()?.checked_abs()?))
            }
            [number] if callee == *sqrt => {
                let root = number.as_float().filter(|it| *it >= 0.0)?.sqrt();
                self.fuel -= library::number::math::FUNCTION_FUEL as u64;
                self.give(pops, Value::float(root))
            }
            [value, class] if callee == *isinstance => {
                let Object::Instance(instance) = self.heap.peek(value)? else { return None };
                require(instance.class == class && !self.heap.may_override(class).ok()?)?;
                // Each candidate class costs a unit.
                self.fuel -= 1;
                self.give(pops, Value::TRUE)
            }
            _ => None,
        }
    }

    #[inline(always)]
    fn get_or(&mut self, pops: usize, dict: Value, key: Value, default: Value) -> Option<()> {
        let Object::Dict(table) = self.heap.peek(dict)? else { return None };
        if self.heap.is_free_key(key)
            && let Some(value) = self.heap.lookup_bits(table, key)
        {
            return self.give(pops, value);
        }
        self.make(pops, |heap| Ok(heap.lookup(heap.dict(dict)?, key)?.unwrap_or(default)))
    }
}

fn length(object: &Object) -> Option<usize> {
    match object {
        Object::List(items) => Some(items.len()),
        Object::Tuple(items) => Some(items.len()),
        Object::Dict(table) | Object::Set(table) => Some(table.len()),
        Object::Str { chars, .. } | Object::StrPrefix { chars, .. } => Some(*chars),
        _ => None,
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
        let native = match self.peek(pops - 1).unpack() {
            Unpacked::Native(native) => Some(native),
            Unpacked::Type(class) => library::constructor(class),
            _ => None,
        };
        let Some(native) = native.filter(|_| count <= NATIVE_ARGUMENTS_MAX) else {
            return Ok(false);
        };
        self.heap.charge(1)?;
        self.answers_used = 0;
        let given = self.top(count);
        let mut arguments: [Value; NATIVE_ARGUMENTS_MAX] = std::array::from_fn(|index| {
            given.get(index).map_or(Value::NONE, |value| value.by_words())
        });
        let value = self.call_native(native, &mut arguments[..count], &[])?;
        self.finish(pops, [value]).map(|_| true)
    }
}
