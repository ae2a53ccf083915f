//! What the interpreter and the containers do with packed instances (`heap/packed.rs`) without calling
//! their classes' methods. As with a shortcut, `None` leaves the job to those methods.

use std::cmp::Ordering;

use super::modules::{datetime, decimal};
use crate::bytecode::BinaryOp;
use crate::heap::{Demand, Heap, Instance, Key, Packed};
use crate::value::Value;

/// A slot, or a property that only reads one. Only a very long decimal's digits need [`slot`].
#[inline]
pub fn attribute(heap: &Heap, instance: &Instance, name: Value) -> Option<Value> {
    let (packed, name) = (instance.packed()?, name.as_short_bytes()?);
    match packed.kind.is_decimal() {
        true => decimal::attribute(packed, name),
        false => datetime::attribute(heap, packed, instance.attributes, name),
    }
}

pub fn slot(heap: &mut Heap, instance: &Instance, name: Value) -> crate::error::Result<Value> {
    match (attribute(heap, instance, name), instance.packed()) {
        (Some(value), _) => Ok(value),
        (None, Some(packed)) if packed.kind.is_decimal() => heap.new_str(decimal::digits(packed)),
        _ => Err(crate::error::fault("a packed instance is not of its class's kind")),
    }
}

/// Whether the first of these that is packed is a decimal.
#[inline(always)]
fn are_decimal(heap: &Heap, left: Value, right: Value) -> Option<bool> {
    Some(heap.packed(left).or_else(|| heap.packed(right))?.0.kind.is_decimal())
}

#[inline(always)]
pub fn operate(heap: &mut Heap, op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    match are_decimal(heap, left, right)? {
        true => decimal::operate(heap, op, left, right),
        false => datetime::operate(heap, op, left, right),
    }
}

#[inline]
pub fn order(heap: &Heap, left: Value, right: Value) -> Option<Ordering> {
    match are_decimal(heap, left, right)? {
        true => decimal::order(heap, left, right),
        false => datetime::order(heap, left, right),
    }
}

/// It costs no fuel, for an index may be rebuilt at any time.
pub fn key(heap: &Heap, instance: &Instance) -> Option<Key<'static>> {
    let packed = instance.packed()?;
    match packed.kind.is_decimal() {
        true => Some(decimal::key(packed)),
        false => datetime::key(heap, packed, instance.attributes).map(Key::Packed),
    }
}

/// What `__hash__` gives for the instances that have this [`Key::Packed`].
pub fn hash(key: Packed, demand: Demand) -> Option<i64> {
    if key.kind.is_decimal() { Some(decimal::hash(key)) } else { datetime::hash(key, demand) }
}

/// Whether some instance could have these numbers.
pub fn is_valid(packed: Packed) -> bool {
    packed.kind.is_decimal() || datetime::is_valid(packed)
}
