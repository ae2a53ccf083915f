//! Calls of natives. The commonest few are done within a sprint, and the rest between two.

use std::sync::LazyLock;

use super::call::Entry;
use super::question::special_function;
use super::{FUEL_MARGIN, Sprint, require, take_next};
use crate::bytecode::Op;
use crate::error::Result;
use crate::heap::{Heap, Object, VALUE_BYTES, is_simple};
use crate::interpreter::dispatch::NEXT;
use crate::interpreter::price::NATIVE_CALL_FUEL;
use crate::library::modules::itertools::inner_iterator;
use crate::library::number::math::FUNCTION_FUEL;
use crate::library::{self, NativeId, text::short_decimal};
use crate::machine::Machine;
use crate::stack::Role;
use crate::types::Type;
use crate::value::{Unpacked, Value};

/// A native that is given more goes by the general path.
const NATIVE_ARGUMENTS_MAX: usize = 6;
/// The most that [`common_call`] costs.
pub(super) const COMMON_CALL_FUEL_MAX: usize = NATIVE_CALL_FUEL + 1 + FUNCTION_FUEL;

#[derive(Clone, Copy, PartialEq)]
enum Common {
    Abs,
    Append,
    Get,
    IsInstance,
    Len,
    Next,
    Plain,
    Sqrt,
    Str,
    Type,
}

#[inline(always)]
fn common(callee: Value) -> Option<Common> {
    static BY_NATIVE: LazyLock<Vec<Option<Common>>> = LazyLock::new(|| {
        let named = |native: NativeId| {
            Some(match native.get().name {
                "abs" => Common::Abs,
                "list.append" => Common::Append,
                "dict.get" => Common::Get,
                "isinstance" => Common::IsInstance,
                "len" => Common::Len,
                "next" => Common::Next,
                "_plain" => Common::Plain,
                "math.sqrt" => Common::Sqrt,
                _ => return None,
            })
        };
        NativeId::all().map(named).collect()
    });
    match (callee.as_native(), callee.as_type()) {
        (Some(native), _) => *BY_NATIVE.get(usize::from(native.0))?,
        (_, Some(Type::Str)) => Some(Common::Str),
        (_, Some(Type::Type)) => Some(Common::Type),
        _ => None,
    }
}

/// The value of a call that cannot fail, and the fuel that it costs besides the instruction's unit.
#[inline(never)]
pub(super) fn common_call(
    heap: &mut Heap,
    callee: Value,
    arguments: &[Value],
) -> Option<(Value, usize)> {
    let (value, fuel) = match (common(callee)?, arguments) {
        (Common::Abs, [number]) => (Value::int(number.as_int()?.checked_abs()?), 0),
        (Common::Append, &[list, item]) => (append(heap, list, item).and(Some(Value::NONE))?, 0),
        (Common::Get, &[dict, key, ref default @ ..]) if default.len() < 2 => {
            let Object::Dict(table) = heap.peek(dict)? else { return None };
            require(heap.is_free_key(key))?;
            let found = heap.lookup_bits(table, key);
            require(found.is_some() || is_simple(key) && table.has_only_simple_keys())?;
            (found.or(default.first().copied()).unwrap_or(Value::NONE), 0)
        }
        (Common::IsInstance, &[value, class]) => {
            let own = heap.class_of(value).ok()?;
            let descends = match own.as_type().zip(class.as_type()) {
                Some((own, class)) => own.is_subtype_of(class),
                None => (own == class && !heap.may_override(class).ok()?).then_some(true)?,
            };
            // Each candidate class costs a unit.
            (Value::bool(descends), 1)
        }
        (Common::Len, [text]) if text.is_short_ascii() => {
            (Value::count(text.as_short_bytes()?.len()), 0)
        }
        (Common::Len, &[sized]) => (Value::count(length(heap.peek(sized)?)?), 0),
        (Common::Next, &[iterator] | &[iterator, _]) => (take_next(heap, iterator)?, 1),
        (Common::Plain, &[value]) => (heap.plain(value).ok()?, 0),
        (Common::Sqrt, [number]) => {
            (Value::float(number.as_float().filter(|it| *it >= 0.0)?.sqrt()), FUNCTION_FUEL)
        }
        (Common::Str, &[number]) => (short_decimal(number)?, 0),
        (Common::Type, &[value]) => {
            require(!matches!(heap.peek(value), Some(Object::Iterator(_))))?;
            let class = heap.class_of(value).ok()?;
            (heap.lacks(class, const { Value::name("__stand_in__") }).then_some(class)?, 0)
        }
        _ => return None,
    };
    Some((value, NATIVE_CALL_FUEL + fuel))
}

/// One item is too small to cost fuel.
#[inline(always)]
pub(super) fn append(heap: &mut Heap, list: Value, item: Value) -> Option<()> {
    require(matches!(heap.peek_mut(list)?, Object::List(_)))?;
    require(heap.has_room(VALUE_BYTES) && !heap.wants_collection())?;
    heap.append(list, item.by_words()).ok()
}

impl Sprint<'_> {
    /// `next(instance)`, which the native would hand to the instance's `__next__`.
    #[inline(always)]
    pub(super) fn call_next(&mut self, callee: Value, entry: Entry) -> Option<()> {
        require(common(callee)? == Common::Next && self.fuel >= 2 * FUEL_MARGIN)?;
        let [iterator] = *self.stack.get(entry.first..self.top)? else { return None };
        let method = special_function(self.heap, iterator, NEXT)?;
        require(inner_iterator(self.heap, iterator).is_none())?;
        self.enter(method, entry, Role::Call)?;
        self.fuel -= NATIVE_CALL_FUEL as u64;
        Some(())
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
        let (callee, receiver) = match self.heap.peek(self.peek(pops - 1)) {
            Some(&Object::Method { function, receiver }) => (function, Some(receiver)),
            _ => (self.peek(pops - 1), None),
        };
        // The operand below the arguments makes room for the receiver.
        let count = count + usize::from(receiver.is_some());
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
        let given = self.top(count);
        let mut arguments: [Value; NATIVE_ARGUMENTS_MAX] = std::array::from_fn(|index| {
            given.get(index).map_or(Value::NONE, |value| value.by_words())
        });
        arguments[0] = receiver.unwrap_or(arguments[0]);
        let value = self.call_native(native, &mut arguments[..count], &[])?;
        self.finish(pops, [value]).map(|_| true)
    }
}
