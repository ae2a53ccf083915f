//! Equality and order of plain values, to any depth, without recursion.
//!
//! Comparing changes nothing, so on meeting an item that the program compares for itself, this
//! gives up, and a twin does the outermost level again. Items that are the same object are equal
//! without being looked at, as in CPython.

use std::cmp::Ordering;

use smallvec::SmallVec;

use super::is_set_view;
use super::wide_range::Wide;
use crate::bytecode::Comparison;
use crate::error::{Interrupt, Result, raise, type_error};
use crate::heap::{Dict, DictPart, Heap, Object, Range, View, check_identity, is_simple};
use crate::library::shortcut::require;
use crate::library::{number, packed};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// CPython's limit, which is also what ends the comparison of two cycles.
const NESTING_MAX: usize = 1000;
const ORDERING_METHODS: [&str; 4] = ["__lt__", "__le__", "__gt__", "__ge__"];

/// How two values lie.
#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// `None` if neither comes first and they are not equal, as with NaN or overlapping sets.
    Known(Option<Ordering>),
    /// These two, which may be items of the operands, have no order.
    Incomparable(Value, Value),
    NeedsProgram,
}

/// A comparison of two plain values of any built-in types, or `None` if they have none. May ask.
pub fn compare(
    machine: &mut Machine,
    op: Comparison,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    let heap = &machine.heap;
    let holds = if matches!(op, Comparison::Equal | Comparison::NotEqual) {
        let equal = match likeness(heap, heap.view(&left)?, heap.view(&right)?)? {
            Likeness::Unrelated => return Ok(None),
            Likeness::Known(equal) => Some(equal),
            Likeness::Depends(parts) => parts_equal(heap, parts)?,
            Likeness::NeedsProgram => None,
        };
        equal.map(|equal| equal == (op == Comparison::Equal))
    } else {
        match order(heap, left, right)? {
            Order::Known(order) => Some(op.holds(order)),
            Order::Incomparable(one, other) if (one, other) == (left, right) => return Ok(None),
            Order::Incomparable(one, other) => return Err(incomparable(heap, op, one, other)),
            Order::NeedsProgram => None,
        }
    };
    match holds {
        Some(holds) => Ok(Some(Value::bool(holds))),
        None => compare_by_twin(machine, op, left, right),
    }
}

fn compare_by_twin(
    machine: &mut Machine,
    op: Comparison,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    if machine.heap.may_override(left)? || machine.heap.may_override(right)? {
        return Ok(None);
    }
    let twin = match (machine.heap.view(&left)?, machine.heap.view(&right)?) {
        (View::Other(Object::MemoryView(_)), _) | (_, View::Other(Object::MemoryView(_))) => {
            "_compare_buffers"
        }
        (View::List(_) | View::Tuple(_), _) => "_compare_sequences",
        (View::Dict(_), _) => "_compare_dicts",
        (View::Other(Object::Slice { .. }), _) => "_compare_slices",
        _ => "_compare_as_sets",
    };
    let symbol = machine.heap.new_str(op.symbol())?;
    machine.ask(twin, &[symbol, left, right]).map(Some)
}

/// `left is right or left == right`, or `None` if only the program can tell.
#[inline]
pub fn same(heap: &Heap, left: Value, right: Value) -> Result<Option<bool>> {
    if let Some(equal) = same_by_bits(left, right) {
        return if equal { check_identity(left).map(|()| Some(true)) } else { Ok(Some(false)) };
    }
    if let Some((equal, parts)) = same_by_parts(heap, left, right) {
        return heap.charge(1 + parts).map(|()| Some(equal));
    }
    parts_equal(heap, Parts::Items(&[left], &[right]))
}

/// For two short tuples, or two small dicts with their keys in one order, if the bits of their parts decide.
#[inline]
fn same_by_parts(heap: &Heap, left: Value, right: Value) -> Option<(bool, usize)> {
    const PARTS_MAX: usize = 16;
    // `None` for a pair that is equal, and otherwise the verdict, if there is one.
    let unless_equal = |one: Value, other: Value| match same_by_bits(one, other) {
        Some(true) => check_identity(one).is_err().then_some(None),
        verdict => Some(verdict),
    };
    let (verdict, parts) = match (heap.peek(left)?, heap.peek(right)?) {
        (Object::Tuple(one), Object::Tuple(other)) => {
            require(one.len() == other.len() && one.len() <= PARTS_MAX)?;
            (one.iter().zip(other).find_map(|(one, other)| unless_equal(*one, *other)), one.len())
        }
        (Object::Dict(one), Object::Dict(other)) => {
            let (one, other) = (one.entries(), other.entries());
            require(one.len() == other.len() && one.len() <= PARTS_MAX)?;
            let mut pairs = one.iter().zip(other);
            require(pairs.clone().all(|(one, other)| one.0 == other.0 && heap.is_free_key(one.0)))?;
            (pairs.find_map(|(one, other)| unless_equal(one.1, other.1)), one.len())
        }
        _ => return None,
    };
    Some((verdict.unwrap_or(Some(true))?, parts))
}

#[inline]
fn same_by_bits(left: Value, right: Value) -> Option<bool> {
    (left == right || (is_simple(left) && is_simple(right))).then_some(left == right)
}

/// What one level of two values says about their equality.
enum Likeness<'a> {
    Known(bool),
    Depends(Parts<'a>),
    /// Their types have no rule, so only identity counts.
    Unrelated,
    NeedsProgram,
}

/// What is still to be compared of two containers of the same size.
enum Parts<'a> {
    Items(&'a [Value], &'a [Value]),
    Entries(&'a [(Value, Value)], &'a Dict),
}

impl<'a> Parts<'a> {
    /// The next pair, whose second is missing if the other dict lacks the key.
    #[inline]
    fn next(&mut self, heap: &Heap) -> Result<Option<(&'a Value, Option<&'a Value>)>> {
        match self {
            Parts::Items(left, right) => {
                Ok(left.split_off_first().map(|item| (item, right.split_off_first())))
            }
            Parts::Entries(entries, other) => {
                while let Some((key, value)) = entries.split_off_first() {
                    heap.charge(1)?;
                    if !key.is_unbound() {
                        let position = heap.find(other, *key)?;
                        return Ok(Some((value, position.map(|at| &other.entries()[at].1))));
                    }
                }
                Ok(None)
            }
        }
    }
}

fn parts_equal<'a>(heap: &'a Heap, parts: Parts<'a>) -> Result<Option<bool>> {
    let mut pending: SmallVec<[Parts<'a>; 4]> = SmallVec::new();
    pending.push(parts);
    while let Some(parts) = pending.last_mut() {
        let Some((left, right)) = parts.next(heap)? else {
            pending.pop();
            continue;
        };
        let Some(right) = right else { return Ok(Some(false)) };
        heap.charge(1)?;
        match likeness_of_items(heap, left, right)? {
            Likeness::Known(true) => {}
            Likeness::Known(false) | Likeness::Unrelated => return Ok(Some(false)),
            Likeness::NeedsProgram => return Ok(None),
            Likeness::Depends(_) if pending.len() >= NESTING_MAX => return Err(too_deep()),
            Likeness::Depends(inner) => pending.push(inner),
        }
    }
    Ok(Some(true))
}

#[inline]
fn likeness_of_items<'a>(
    heap: &'a Heap,
    left: &'a Value,
    right: &'a Value,
) -> Result<Likeness<'a>> {
    if let Some(equal) = same_by_bits(*left, *right) {
        check_identity(*left)?;
        return Ok(Likeness::Known(equal));
    }
    if let Some(order) = packed::order(heap, *left, *right) {
        return Ok(Likeness::Known(order.is_eq()));
    }
    if heap.special(*left, "__eq__")?.is_some() || heap.special(*right, "__eq__")?.is_some() {
        return Ok(Likeness::NeedsProgram);
    }
    if heap.are_one(*left, *right)? {
        return Ok(Likeness::Known(true));
    }
    likeness(heap, heap.plain_view(left)?, heap.plain_view(right)?)
}

fn likeness<'a>(heap: &'a Heap, left: View<'a>, right: View<'a>) -> Result<Likeness<'a>> {
    Ok(Likeness::Known(match (left, right) {
        (View::List(left), View::List(right)) | (View::Tuple(left), View::Tuple(right)) => {
            return Ok(likeness_of_sequences(left, right));
        }
        (View::Dict(left), View::Dict(right)) if left.len() != right.len() => false,
        (View::Dict(left), View::Dict(right))
            if left.has_custom_keys() || right.has_custom_keys() =>
        {
            return Ok(Likeness::NeedsProgram);
        }
        (View::Dict(left), View::Dict(right)) => {
            heap.check_keys_unchanged(left)?;
            return Ok(Likeness::Depends(Parts::Entries(left.entries(), right)));
        }
        (View::Other(Object::Complex(number)), other)
        | (other, View::Other(Object::Complex(number))) => {
            let equal = number::complex::equals(*number, other);
            return Ok(equal.map_or(Likeness::Unrelated, Likeness::Known));
        }
        (View::Other(Object::MemoryView(_)), View::Other(Object::MemoryView(_))) => {
            return Ok(Likeness::NeedsProgram);
        }
        (View::Range(left), View::Range(right)) => ranges_equal(left, right),
        (View::Other(Object::WideRange(_)), _) | (_, View::Other(Object::WideRange(_))) => {
            match (Wide::of(heap, left)?, Wide::of(heap, right)?) {
                (Some(left), Some(right)) => left.has_same_items(&right),
                _ => return Ok(Likeness::Unrelated),
            }
        }
        (
            View::Other(Object::Method { function, receiver }),
            View::Other(Object::Method { function: other_function, receiver: other_receiver }),
        ) => function == other_function && heap.are_one(*receiver, *other_receiver)?,
        _ => match order_of_leaves(heap, left, right)? {
            Some(Order::Known(order)) => order == Some(Ordering::Equal),
            Some(_) => return Ok(Likeness::NeedsProgram),
            None => return Ok(Likeness::Unrelated),
        },
    }))
}

fn likeness_of_sequences<'a>(left: &'a [Value], right: &'a [Value]) -> Likeness<'a> {
    if left.len() == right.len() {
        Likeness::Depends(Parts::Items(left, right))
    } else {
        Likeness::Known(false)
    }
}

fn ranges_equal(left: Range, right: Range) -> bool {
    let length = left.len();
    length == right.len()
        && (length == 0 || left.start == right.start)
        && (length <= 1 || left.step == right.step)
}

/// The order of any two values.
#[inline]
pub fn order(heap: &Heap, left: Value, right: Value) -> Result<Order> {
    if let Some(order) = order_by_bits(left, right) {
        return Ok(Order::Known(order));
    }
    match order_of_flat_tuples(heap, left, right)? {
        Some(order) => Ok(Order::Known(Some(order))),
        None => order_of_objects(heap, left, right),
    }
}

#[inline]
fn order_by_bits(left: Value, right: Value) -> Option<Option<Ordering>> {
    if let (Some(left), Some(right)) = (left.as_int(), right.as_int()) {
        return Some(Some(left.cmp(&right)));
    }
    if let (Some(left), Some(right)) = (left.as_float(), right.as_float()) {
        return Some(left.partial_cmp(&right));
    }
    Some(Some(left.short_str_rank()?.cmp(&right.short_str_rank()?)))
}

/// Orders two tuples of numbers and short strings in one pass: the usual key of a sort.
#[inline]
fn order_of_flat_tuples(heap: &Heap, left: Value, right: Value) -> Result<Option<Ordering>> {
    let (Some(Object::Tuple(ones)), Some(Object::Tuple(others))) =
        (heap.object(left)?, heap.object(right)?)
    else {
        return Ok(None);
    };
    for (one, other) in ones.iter().zip(others) {
        heap.charge(1)?;
        match order_by_bits(*one, *other).or_else(|| packed::order(heap, *one, *other).map(Some)) {
            Some(Some(Ordering::Equal)) => {}
            order => return Ok(order.flatten()),
        }
    }
    Ok(Some(ones.len().cmp(&others.len())))
}

/// Sequences lie as their first differing items do, so each level replaces the one above it.
fn order_of_objects(heap: &Heap, mut left: Value, mut right: Value) -> Result<Order> {
    for _ in 0..NESTING_MAX {
        if let Some(order) = packed::order(heap, left, right) {
            return Ok(Order::Known(Some(order)));
        }
        if orders_itself(heap, left)? || orders_itself(heap, right)? {
            return Ok(Order::NeedsProgram);
        }
        let (ones, others) = match (heap.plain_view(&left)?, heap.plain_view(&right)?) {
            (View::List(ones), View::List(others)) => (ones, others),
            (View::Tuple(ones), View::Tuple(others)) => (ones, others),
            (one, other) => {
                let order = order_of_leaves(heap, one, other)?;
                return Ok(order.unwrap_or(Order::Incomparable(left, right)));
            }
        };
        let mut pairs = ones.iter().copied().zip(others.iter().copied());
        (left, right) = loop {
            let Some((one, other)) = pairs.next() else {
                return Ok(Order::Known(Some(ones.len().cmp(&others.len()))));
            };
            heap.charge(1)?;
            match same(heap, one, other)? {
                Some(true) => {}
                Some(false) => break (one, other),
                None => return Ok(Order::NeedsProgram),
            }
        };
        if let Some(order) = order_by_bits(left, right) {
            return Ok(Order::Known(order));
        }
    }
    Err(too_deep())
}

#[inline]
fn orders_itself(heap: &Heap, value: Value) -> Result<bool> {
    if heap.may_override(value)? {
        for name in ORDERING_METHODS {
            if heap.special(value, name)?.is_some() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The order of values that hold no items to descend into, or `None` if their types have none.
fn order_of_leaves(heap: &Heap, left: View<'_>, right: View<'_>) -> Result<Option<Order>> {
    let is_set = |view| matches!(view, View::Set(_) | View::FrozenSet(_)) || is_set_view(view);
    let order = match (left, right) {
        (View::Str(left), View::Str(right)) => bytes(heap, left.as_bytes(), right.as_bytes())?,
        (View::Bytes(left), View::Bytes(right)) => bytes(heap, left, right)?,
        (View::Bytes(_), View::Other(Object::MemoryView(_)))
        | (View::Other(Object::MemoryView(_)), View::Bytes(_))
        | (View::Other(Object::Slice { .. }), View::Other(Object::Slice { .. })) => {
            return Ok(Some(Order::NeedsProgram));
        }
        _ if is_set(left) && is_set(right) => match (members(heap, left)?, members(heap, right)?) {
            (Some(left), Some(right)) if !left.has_custom_keys() && !right.has_custom_keys() => {
                inclusion(heap, left, right)?
            }
            _ => return Ok(Some(Order::NeedsProgram)),
        },
        (View::BigInt(big), _) | (_, View::BigInt(big)) => {
            heap.charge_bytes(big.bits() as usize / 8)?;
            return Ok(number::order(left, right).map(Order::Known));
        }
        _ => return Ok(number::order(left, right).map(Order::Known)),
    };
    Ok(Some(Order::Known(order)))
}

fn bytes(heap: &Heap, left: &[u8], right: &[u8]) -> Result<Option<Ordering>> {
    heap.charge_bytes(left.len().min(right.len()))?;
    Ok(Some(left.cmp(right)))
}

fn members<'a>(heap: &'a Heap, view: View<'a>) -> Result<Option<&'a Dict>> {
    match view {
        View::Set(members) | View::FrozenSet(members) => Ok(Some(members)),
        View::Other(Object::DictView { dict, part: DictPart::Keys }) => heap.dict(*dict).map(Some),
        _ => Ok(None),
    }
}

fn inclusion(heap: &Heap, left: &Dict, right: &Dict) -> Result<Option<Ordering>> {
    let order = left.len().cmp(&right.len());
    let (smaller, larger) = if order.is_le() { (left, right) } else { (right, left) };
    Ok(super::set::is_subset(heap, smaller, larger)?.then_some(order))
}

#[cold]
pub fn incomparable(heap: &Heap, op: Comparison, left: Value, right: Value) -> Interrupt {
    let (op, left, right) = (op.symbol(), heap.type_name(left), heap.type_name(right));
    type_error(format!("'{op}' not supported between instances of '{left}' and '{right}'"))
}

#[cold]
fn too_deep() -> Interrupt {
    raise(Type::RecursionError, "maximum recursion depth exceeded in comparison")
}
