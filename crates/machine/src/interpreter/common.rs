//! Common cases that need only the heap, and that both tiers therefore try first. As with a shortcut, `None`
//! leaves the instruction to the general rules.

use crate::bytecode::Op;
use crate::heap::{Heap, Object, VALUE_BYTES, is_simple};
use crate::library::packed;
use crate::library::shortcut::{Known, require};
use crate::value::Value;

/// Searching so many bytes, or items, costs a unit of fuel.
const SEARCHED_PER_FUEL: usize = 8;

/// The value of an instruction that has two operands.
#[inline(always)]
pub fn with_two(heap: &mut Heap, op: Op, left: Value, right: Value) -> Option<Value> {
    match op {
        Op::Contains(negated) => Some(Value::bool(contains(heap, right, left)? != negated)),
        Op::GetItem => slice(heap, left, right),
        _ => packed::operate(heap, op, left, right),
    }
}

#[inline(never)]
fn contains(heap: &Heap, container: Value, item: Value) -> Option<bool> {
    let among = |items: &[Value]| {
        require(is_simple(item))?;
        let at = items.iter().position(|it| *it == item || !is_simple(*it));
        heap.pay(at.unwrap_or(items.len()) / SEARCHED_PER_FUEL)?;
        at.map_or(Some(false), |at| (items[at] == item).then_some(true))
    };
    match heap.peek(container) {
        Some(Object::Dict(table) | Object::Set(table) | Object::FrozenSet(table)) => {
            require(heap.is_free_key(item) && !table.has_custom_keys())?;
            Some(heap.find(table, item).ok()?.is_some())
        }
        Some(Object::List(items)) => among(items),
        Some(Object::Tuple(items)) => among(items),
        _ => {
            let (text, part) = (heap.exact_str(&container)?, item.as_short_bytes()?);
            let at = match *part {
                [byte] => memchr::memchr(byte, text),
                _ => memchr::memmem::find(text, part),
            };
            heap.pay(at.unwrap_or(text.len()) / SEARCHED_PER_FUEL).and(Some(at.is_some()))
        }
    }
}

/// The positions that a slice with no step selects from so many items.
#[inline(always)]
pub fn selected(heap: &Heap, slice: Value, length: usize) -> Option<std::ops::Range<usize>> {
    let Object::Slice { start, stop, step: Value::NONE } = *heap.peek(slice)? else { return None };
    let clamp = |bound: Value, default: usize| match bound.as_int() {
        Some(index @ 0..) => Some(index.min(length as i64) as usize),
        Some(index) => Some((index + length as i64).max(0) as usize),
        None => bound.is_none().then_some(default),
    };
    let start = clamp(start, 0)?;
    Some(start..clamp(stop, length)?.max(start))
}

#[inline(never)]
fn slice(heap: &mut Heap, list: Value, slice: Value) -> Option<Value> {
    let Object::List(items) = heap.peek(list)? else { return None };
    let items = &items[selected(heap, slice, items.len())?];
    heap.reserve(items.len() * VALUE_BYTES).ok()?;
    heap.new_list(items.to_vec()).ok()
}

/// The items of a list or a tuple, or of an instance of a subclass of `tuple` that iterates as usual.
#[inline(always)]
pub fn unpacked(heap: &Heap, value: Value) -> Option<&[Value]> {
    match heap.peek(value)? {
        Object::List(items) => Some(items),
        Object::Tuple(items) => Some(items),
        Object::Instance(it) if heap.lacks(it.class, const { Value::name("__iter__") }) => {
            let Object::Tuple(items) = heap.peek(it.payload)? else { return None };
            Some(items)
        }
        _ => None,
    }
}

/// What a property gives, if it is a field of a named tuple.
#[inline]
pub fn tuple_field(heap: &Heap, property: Value, payload: Value) -> Option<Value> {
    let Object::Tuple(items) = heap.peek(payload)? else { return None };
    let &Object::Property { get, .. } = heap.peek(property)? else { return None };
    let [Object::Function(get), Object::Function(model)] =
        [heap.peek(get)?, heap.peek(heap.known(Known::FieldGetter)?)?]
    else {
        return None;
    };
    require(get.routine == model.routine)?;
    let Object::Cell(index) = heap.peek(*get.cells.first()?)? else { return None };
    items.get(index.as_int()? as usize).copied()
}
