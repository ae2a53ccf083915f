//! Sums and products whose coefficients fit a machine word and need no rounding, as nearly all amounts of money do.

use crate::bytecode::BinaryOp;
use crate::heap::{Heap, Kind, Object, Packed};
use crate::library::shortcut::require;
use crate::value::Value;

/// A signed coefficient, and an exponent. It declines a negative zero.
#[inline(always)]
fn read(heap: &Heap, value: Value, class: &Value) -> Option<(i64, i8)> {
    if let Some(int) = value.as_int() {
        return Some((int, 0));
    }
    let Object::Instance(instance) = heap.glance(value)? else { return None };
    require(instance.class == *class)?;
    instance.small_decimal()
}

/// The class of the result, and its numbers.
#[inline(always)]
pub fn exact_result(
    heap: &Heap,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Option<(Value, Packed)> {
    let context = heap.decimal_context.value.as_ref()?;
    let (one, other) = (read(heap, left, &context.class)?, read(heap, right, &context.class)?);
    let (coefficient, small) = match op {
        BinaryOp::Add => sum(one, other)?,
        BinaryOp::Subtract => sum(one, (other.0.checked_neg()?, other.1))?,
        BinaryOp::Multiply => (one.0.checked_mul(other.0)?, one.1.checked_add(other.1)?),
        _ => return None,
    };
    // The sign of a zero depends on the operands and on the rounding.
    let low = coefficient.unsigned_abs();
    require(low != 0 && low < context.exact_below)?;
    let kind = if coefficient < 0 { Kind::NegativeDecimal } else { Kind::Decimal };
    Some((context.class, Packed { kind, small, high: 0, low }))
}

#[inline(always)]
fn sum(one: (i64, i8), other: (i64, i8)) -> Option<(i64, i8)> {
    if one.1 == other.1 {
        return Some((one.0.checked_add(other.0)?, one.1));
    }
    let (finer, coarser) = if one.1 < other.1 { (one, other) } else { (other, one) };
    let padded = coarser.0.checked_mul(10i64.checked_pow(coarser.1.abs_diff(finer.1).into())?)?;
    Some((finer.0.checked_add(padded)?, finer.1))
}
