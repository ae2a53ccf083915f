//! The *common cases* of instructions: those that need only the heap, and that both tiers therefore try first.
//!
//! As with a shortcut, `None` leaves the instruction to the general rules, so nothing that the program can see
//! may have changed by then. A case that declines costs nothing, unless it has used up the fuel.

mod call;
mod iterate;

use std::sync::LazyLock;

pub use self::call::{call, call_special};
pub use self::iterate::{look_ahead, next, take_from_container, take_next};
use super::fast::{plain_arithmetic, plain_comparison, plain_item};
use super::operator::unary_spelling;
use super::stand_in::is_same_object;
use crate::bytecode::{BinaryOp, Comparison, Conversion, Op, UnaryOp};
use crate::heap::{Access, DictPart, Heap, Object, VALUE_BYTES, is_simple};
use crate::library::container::{Order, order, position, same, set_operation};
use crate::library::modules::record_order::compare_records;
use crate::library::shortcut::{Known, require};
use crate::library::text::{part, short_decimal};
use crate::library::{self, packed};
use crate::types::Type;
use crate::value::Value;

/// Searching so many bytes, or items, costs a unit of fuel.
const SEARCHED_PER_FUEL: usize = 8;
/// What a common case gives for an instruction that leaves no value.
pub const NO_VALUE: Value = Value::UNBOUND;

#[inline(always)]
pub fn has_cases(op: Op) -> bool {
    use Op::*;
    matches!(op, Binary(_) | InPlace(_) | Compare(_) | Unary(_) | Contains(_) | Format(_))
        || matches!(
            op,
            GetItem | SetItem | DeleteItem | SetAdd(_) | DictSet(_) | GetIter | ForIter(_)
        )
        || matches!(op, BuildList(_) | BuildTuple(_) | BuildDict(_) | BuildString(_) | BuildSlice)
        || matches!(op, Call(_) | CallMethod(_) | CallKeywords(_) | CallSpread)
}

/// The value of an instruction, given all its operands. At its end, `ForIter` gives [`Value::EXHAUSTED`].
#[inline(always)]
pub fn attempt(heap: &mut Heap, op: Op, operands: &[Value]) -> Option<Value> {
    free_if_declined(heap, |heap| operate(heap, op, operands))
}

#[inline(always)]
pub fn free_if_declined(
    heap: &mut Heap,
    work: impl FnOnce(&mut Heap) -> Option<Value>,
) -> Option<Value> {
    let (slice, rest) = (heap.fuel.slice.get(), heap.fuel.rest.get());
    let value = work(heap);
    if value.is_none() && heap.fuel.left() > 0 {
        heap.fuel.slice.set(slice);
        heap.fuel.rest.set(rest);
    }
    value
}

#[inline(never)]
pub fn operate(heap: &mut Heap, op: Op, operands: &[Value]) -> Option<Value> {
    match (op, operands) {
        (Op::Binary(_) | Op::InPlace(_), &[left, right]) => binary(heap, op, left, right),
        (Op::Compare(op), &[left, right]) => compare(heap, op, left, right).map(Value::bool),
        (Op::Unary(op), &[operand]) => unary(heap, op, operand),
        (Op::Contains(negated), &[item, container]) => {
            let has_field = heap.unread_field(container, item).map(|it| it.is_some());
            Some(Value::bool(has_field.or_else(|| contains(heap, container, item))? != negated))
        }
        (Op::GetItem, &[container, key]) => get_item(heap, container, key),
        (Op::SetItem, &[value, container, key]) => {
            let dict = plain_dict(heap, container, const { Value::name("__setitem__") })?;
            insert(heap, dict, key, value)
        }
        (Op::DeleteItem, &[container, key]) => {
            let dict = plain_dict(heap, container, const { Value::name("__delitem__") })?;
            heap.remove(dict, key).ok()?.and(Some(NO_VALUE))
        }
        (Op::SetAdd(_), &[set, .., member]) => insert(heap, set, member, Value::NONE),
        (Op::DictSet(_), &[dict, .., key, value]) => insert(heap, dict, key, value),
        (Op::GetIter, &[iterable]) => iterate::iterator(heap, iterable),
        (Op::ForIter(_), &[iterator]) => iterate::next(heap, iterator),
        (Op::BuildList(_), items) => heap.new_list(items.to_vec()).ok(),
        (Op::BuildTuple(_), items) => heap.new_tuple(items).ok(),
        (Op::BuildDict(_), pairs) => heap.dict_of_pairs(pairs).ok(),
        (Op::BuildString(_), parts) => heap.join(parts).ok(),
        (Op::BuildSlice, &[start, stop, step]) => {
            heap.allocate(Object::Slice { start, stop, step }).ok()
        }
        (Op::Format(Conversion::None), &[value, spec]) => field(heap, value, spec),
        (Op::Call(_) | Op::CallMethod(_), _) => call_of(heap, operands),
        (Op::CallKeywords(_), [callee, arguments @ .., names]) => {
            call::with_keywords(heap, *callee, arguments, *names)
        }
        (Op::CallSpread, &[callee, positional, keywords]) => {
            call::spread(heap, callee, positional, keywords)
        }
        _ => None,
    }
}

/// `Call` and `CallMethod`.
#[inline(always)]
pub fn call_of(heap: &mut Heap, operands: &[Value]) -> Option<Value> {
    let (callee, arguments) = callee_and_arguments(operands)?;
    call(heap, callee, arguments)
}

/// `LoadMethod` leaves a gap if there is no receiver.
#[inline(always)]
pub fn callee_and_arguments(operands: &[Value]) -> Option<(Value, &[Value])> {
    match operands {
        [callee, gap, arguments @ ..] if gap.is_unbound() => Some((*callee, arguments)),
        [callee, arguments @ ..] => Some((*callee, arguments)),
        [] => None,
    }
}

#[inline(always)]
pub fn binary(heap: &mut Heap, op: Op, left: Value, right: Value) -> Option<Value> {
    let (Op::Binary(operator) | Op::InPlace(operator)) = op else { return None };
    match (heap.peek(left), heap.peek(right)) {
        (Some(Object::Instance(_)), _) | (_, Some(Object::Instance(_))) => {
            packed::operate(heap, operator, left, right)
        }
        (None | Some(Object::BigInt(_)), None | Some(Object::BigInt(_)))
            if !left.is_short_str() =>
        {
            of_numbers(heap, operator, left, right)
        }
        _ if operator == BinaryOp::Add => concatenation(heap, op, left, right),
        (
            Some(Object::Set(_) | Object::FrozenSet(_)),
            Some(Object::Set(_) | Object::FrozenSet(_)),
        ) if matches!(op, Op::Binary(_)) => set_operation(heap, operator, left, right),
        _ => None,
    }
}

#[inline(never)]
fn of_numbers(heap: &mut Heap, op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    plain_arithmetic(op, left, right)
        .or_else(|| library::number::binary(heap, op, left, right).ok()?)
}

#[inline(never)]
fn concatenation(heap: &mut Heap, op: Op, left: Value, right: Value) -> Option<Value> {
    if is_str(heap, left) && is_str(heap, right) {
        return heap.concatenate(left, right).ok();
    }
    let joined = |parts: [&[Value]; 2]| {
        heap.reserve((parts[0].len() + parts[1].len()) * VALUE_BYTES).ok().map(|()| parts.concat())
    };
    match (op, heap.peek(left)?, heap.peek(right)?) {
        (_, Object::Tuple(one), Object::Tuple(other)) => heap.new_tuple(joined([one, other])?).ok(),
        (_, Object::Bytes(one), Object::Bytes(other)) => {
            heap.reserve(one.len() + other.len()).ok()?;
            heap.new_bytes([&one[..], other].concat()).ok()
        }
        (Op::Binary(_), Object::List(one), Object::List(other)) => {
            heap.new_list(joined([one, other])?).ok()
        }
        _ => None,
    }
}

#[inline(always)]
pub fn is_str(heap: &Heap, value: Value) -> bool {
    value.is_short_str()
        || matches!(heap.glance(value), Some(Object::Str { .. } | Object::StrPrefix { .. }))
}

#[inline(never)]
fn compare(heap: &Heap, op: Comparison, left: Value, right: Value) -> Option<bool> {
    use Object::{Bytes, Dict, Instance, List, Str, Tuple};
    if let Some(truth) = plain_comparison(heap, op, left, right) {
        return Some(truth);
    }
    if heap.packed(left).is_some() || heap.packed(right).is_some() {
        return Some(op.holds(Some(packed::order(heap, left, right)?)));
    }
    if let Some(truth) = compare_records(heap, op, left, right) {
        return Some(truth);
    }
    if !matches!(op, Comparison::Equal | Comparison::NotEqual) {
        require(matches!((heap.peek(left)?, heap.peek(right)?), (Tuple(_), Tuple(_))))?;
        let Order::Known(order) = order(heap, left, right).ok()? else { return None };
        return Some(op.holds(order));
    }
    let is_data = |it| {
        matches!(heap.peek(it), None | Some(Str { .. } | Bytes(_) | Tuple(_) | List(_) | Dict(_)))
    };
    let equals_only_itself = |it| {
        let names = const { [Value::name("__eq__"), Value::name("__ne__")] };
        matches!(heap.peek(it), Some(Instance(it))
            if it.payload.is_unbound() && names.iter().all(|name| heap.lacks(it.class, *name)))
    };
    let is_equal = if is_data(left) && is_data(right) {
        same(heap, left, right).ok()??
    } else {
        require([left, right].into_iter().all(|it| is_data(it) || equals_only_itself(it)))?;
        is_same_object(heap, left, right).ok()?
    };
    Some(is_equal == (op == Comparison::Equal))
}

#[inline(never)]
fn unary(heap: &mut Heap, op: UnaryOp, operand: Value) -> Option<Value> {
    match (op, operand.as_int(), operand.as_float()) {
        (UnaryOp::Negative, Some(number), _) => number.checked_neg().map(Value::int),
        (UnaryOp::Invert, Some(number), _) => Some(Value::int(!number)),
        (UnaryOp::Negative, _, Some(number)) => Some(Value::float(-number)),
        _ => call_special(heap, Value::short_str(unary_spelling(op).1)?, &[operand]),
    }
}

/// A field of an f-string.
#[inline(never)]
fn field(heap: &mut Heap, value: Value, spec: Value) -> Option<Value> {
    match spec == const { Value::name("") } {
        true if is_str(heap, value) => Some(value),
        true if value.as_int().is_some() => short_decimal(value),
        _ => call_special(heap, const { Value::name("__format__") }, &[value, spec]),
    }
}

#[inline(never)]
fn insert(heap: &mut Heap, table: Value, key: Value, value: Value) -> Option<Value> {
    heap.insert(table, key, value).ok().and(Some(NO_VALUE))
}

/// `SetAttr`, at the general price.
#[inline(never)]
pub fn set_attribute(heap: &mut Heap, object: Value, name: Value, value: Value) -> Option<Value> {
    let Object::Instance(instance) = heap.glance(object)? else { return None };
    require(heap.access(instance.class, name) == Access::Write && instance.packed().is_none())?;
    insert(heap, instance.attributes, name, value)
}

/// A dict, or the one in an instance of a subclass that does not override this method.
#[inline(always)]
fn plain_dict(heap: &Heap, container: Value, method: Value) -> Option<Value> {
    match heap.peek(container)? {
        Object::Dict(_) => Some(container),
        Object::Instance(instance) => {
            require(matches!(heap.peek(instance.payload)?, Object::Dict(_)))?;
            heap.lacks(instance.class, method).then_some(instance.payload)
        }
        _ => None,
    }
}

#[inline(never)]
fn get_item(heap: &mut Heap, container: Value, key: Value) -> Option<Value> {
    if let Some(field) = heap.unread_item(container, key) {
        return Some(field);
    }
    let method = const { Value::name("__getitem__") };
    if let Some(dict) = plain_dict(heap, container, method) {
        let found = heap.lookup(heap.dict(dict).ok()?, key).ok()?;
        let missing = const { Value::name("__missing__") };
        return found.or_else(|| call_special(heap, missing, &[container, key]));
    }
    let ascii = match heap.peek(container) {
        None => container.as_short_bytes().filter(|_| container.is_short_ascii())?,
        Some(Object::Str { text, chars }) if *chars == text.len() => text.as_bytes(),
        Some(Object::Instance(it)) if heap.lacks(it.class, method) => {
            return plain_item(heap, it.payload, key);
        }
        Some(Object::Instance(_)) => return call_special(heap, method, &[container, key]),
        _ => return slice(heap, container, key),
    };
    if let Some(index) = key.as_int() {
        return Value::short_if_ascii(&[ascii[position(index, ascii.len())?]]);
    }
    let range = selected(heap, key, ascii.len())?;
    Value::short_if_ascii(&ascii[range.clone()])
        .or_else(|| part::<str>(heap, container, range).ok())
}

#[inline(never)]
fn contains(heap: &Heap, container: Value, item: Value) -> Option<bool> {
    let among = |items: &[Value]| {
        let equals_only_itself =
            |it: Value| is_simple(it) || it.is_none() || it.as_type().is_some();
        require(equals_only_itself(item))?;
        let at = items.iter().position(|it| *it == item || !equals_only_itself(*it));
        heap.pay(at.unwrap_or(items.len()) / SEARCHED_PER_FUEL)?;
        at.map_or(Some(false), |at| (items[at] == item).then_some(true))
    };
    match heap.peek(container) {
        Some(Object::Instance(_)) => contains(
            heap,
            plain_dict(heap, container, const { Value::name("__contains__") })?,
            item,
        ),
        Some(Object::Dict(table) | Object::Set(table) | Object::FrozenSet(table)) => {
            Some(heap.find(table, item).ok()?.is_some())
        }
        Some(&Object::DictView { dict, part: DictPart::Keys }) => {
            Some(heap.find(heap.dict(dict).ok()?, item).ok()?.is_some())
        }
        Some(Object::List(items)) => among(items),
        Some(Object::Tuple(items)) => among(items),
        _ => {
            let (text, part) = (heap.exact_str(&container)?, item.as_short_bytes()?);
            let at = match *part {
                [byte] if text.len() < 16 => text.iter().position(|it| *it == byte),
                [byte] => memchr::memchr(byte, text),
                _ => memchr::memmem::find(text, part),
            };
            heap.pay(at.unwrap_or(text.len()) / SEARCHED_PER_FUEL).and(Some(at.is_some()))
        }
    }
}

/// The positions that a slice with no step selects from so many items.
#[inline(always)]
fn selected(heap: &Heap, slice: Value, length: usize) -> Option<std::ops::Range<usize>> {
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
fn slice(heap: &mut Heap, sequence: Value, slice: Value) -> Option<Value> {
    let (all, is_list) = match heap.peek(sequence)? {
        Object::List(items) => (&items[..], true),
        Object::Tuple(items) => (&items[..], false),
        _ => return None,
    };
    let items = &all[selected(heap, slice, all.len())?];
    heap.reserve(items.len() * VALUE_BYTES).ok()?;
    match is_list {
        true => heap.new_list(items.to_vec()).ok(),
        false if items.len() == all.len() => Some(sequence),
        false => heap.new_tuple(items.to_vec()).ok(),
    }
}

/// The items of a list or a tuple, or of an instance of a subclass of `tuple` that iterates as usual.
#[inline(always)]
pub fn unpacked(heap: &Heap, value: Value) -> Option<&[Value]> {
    match heap.glance(value)? {
        Object::List(items) => Some(items),
        Object::Tuple(items) => Some(items),
        Object::Instance(it) if heap.lacks(it.class, const { Value::name("__iter__") }) => {
            let Object::Tuple(items) = heap.glance(it.payload)? else { return None };
            Some(items)
        }
        _ => None,
    }
}

/// What a property gives, if it is a field of a named tuple.
#[inline]
pub fn tuple_field(heap: &Heap, property: Value, payload: Value) -> Option<Value> {
    let Object::Tuple(items) = heap.glance(payload)? else { return None };
    let &Object::Property { get, .. } = heap.peek(property)? else { return None };
    let [Object::Function(get), Object::Function(model)] =
        [heap.peek(get)?, heap.peek(heap.known(Known::FieldGetter)?)?]
    else {
        return None;
    };
    require(get.routine == model.routine)?;
    let Object::Cell(index) = heap.glance(*get.cells.first()?)? else { return None };
    items.get(index.as_int()? as usize).copied()
}

/// An attribute such as `str.upper` or `object.__new__`. It costs no fuel.
#[inline]
pub fn of_builtin_class(class: Value, name: Value) -> Option<Value> {
    static NEW: LazyLock<Option<Value>> = LazyLock::new(|| library::builtin("object.__new__"));
    match class.as_type()? {
        Type::Object if name == const { Value::name("__new__") } => *NEW,
        _ if name.as_short_bytes()?.starts_with(b"_") => None,
        class => library::own_method(class, name).map(Value::native),
    }
}
