//! Operators on numbers and strings, and the truth of plain values.

use super::{Sprint, require};
use crate::bytecode::{BinaryOp, Comparison, Conversion, UnaryOp};
use crate::heap::{Heap, Object};
use crate::library::number::small_binary;
use crate::library::text::short_decimal;
use crate::value::Value;

const EMPTY: Value = Value::name("");

impl Sprint<'_> {
    #[inline(always)]
    pub(super) fn binary(&mut self, op: BinaryOp) -> Option<()> {
        let (left, right) = (self.peek(1)?, self.peek(0)?);
        if let Some(value) = arithmetic(op, left, right) {
            return self.give(2, value);
        }
        require(op == BinaryOp::Add && is_str(self.heap, left) && is_str(self.heap, right))?;
        self.make(2, |heap| heap.concatenate(left, right))
    }

    #[inline(always)]
    pub(super) fn format(&mut self, conversion: Conversion) -> Option<()> {
        let value = self.peek(1)?;
        require(conversion == Conversion::None && self.peek(0)? == EMPTY)?;
        let text = if is_str(self.heap, value) { value } else { short_decimal(value)? };
        self.give(2, text)
    }
}

#[inline(always)]
fn is_str(heap: &Heap, value: Value) -> bool {
    value.is_short_str()
        || matches!(heap.peek(value), Some(Object::Str { .. } | Object::StrPrefix { .. }))
}

#[inline(always)]
pub(super) fn arithmetic(op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    if let (Some(left), Some(right)) = (left.as_int(), right.as_int()) {
        return small_binary(op, left, right);
    }
    let (left, right) = (real(left)?, real(right)?);
    Some(Value::float(match op {
        BinaryOp::Add => left + right,
        BinaryOp::Subtract => left - right,
        BinaryOp::Multiply => left * right,
        BinaryOp::Divide if right != 0.0 => left / right,
        _ => return None,
    }))
}

/// A float, or an int that is small enough to be one exactly.
#[inline(always)]
fn real(value: Value) -> Option<f64> {
    value.as_float().or_else(|| Some(i32::try_from(value.as_int()?).ok()?.into()))
}

#[inline(always)]
pub(super) fn unary(op: UnaryOp, operand: Value) -> Option<Value> {
    match (op, operand.as_int()) {
        (UnaryOp::Negative, Some(number)) => number.checked_neg().map(Value::int),
        (UnaryOp::Invert, Some(number)) => Some(Value::int(!number)),
        (UnaryOp::Negative, None) => Some(Value::float(-operand.as_float()?)),
        _ => None,
    }
}

#[inline(always)]
pub(super) fn compare(op: Comparison, left: Value, right: Value) -> Option<bool> {
    if let (Some(left), Some(right)) = (left.as_int(), right.as_int()) {
        return Some(op.holds(Some(left.cmp(&right))));
    }
    if let (Some(left), Some(right)) = (left.short_str_rank(), right.short_str_rank()) {
        return Some(op.holds(Some(left.cmp(&right))));
    }
    Some(op.holds(real(left)?.partial_cmp(&real(right)?)))
}

#[inline(always)]
pub(super) fn truth(heap: &Heap, value: Value) -> Option<bool> {
    match value {
        Value::TRUE => Some(true),
        Value::FALSE | Value::NONE | EMPTY => Some(false),
        _ if value.is_short_str() => Some(true),
        _ => value.as_int().map(|number| number != 0).or_else(|| truth_of_object(heap, value)),
    }
}

fn truth_of_object(heap: &Heap, value: Value) -> Option<bool> {
    match heap.peek(value)? {
        Object::List(items) => Some(!items.is_empty()),
        Object::Tuple(items) => Some(!items.is_empty()),
        Object::Dict(table) | Object::Set(table) => Some(!table.is_empty()),
        Object::Str { .. } | Object::Function(_) => Some(true),
        Object::Instance(instance) if instance.payload.is_unbound() => {
            let lacks = |name| matches!(heap.inherited(instance.class, name), Ok(None));
            let names = const { [Value::name("__bool__"), Value::name("__len__")] };
            names.into_iter().all(lacks).then_some(true)
        }
        _ => None,
    }
}
