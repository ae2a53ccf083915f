//! The operators of `int`: first in 64 bits, and again with big integers if that overflows.

use std::cmp::Ordering;

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive, Zero};

use super::convert::{EXACT_INT_MAX, big_to_float, ratio_to_float};
use super::{Int, big, exact_int, float, overflow, zero_division};
use crate::bytecode::{BinaryOp, UnaryOp};
use crate::error::{Result, fault, value_error};
use crate::heap::Heap;
use crate::value::Value;

/// What an operator on big integers gives, before it is stored.
enum Outcome {
    Int(BigInt),
    Float(f64),
    Pair(BigInt, BigInt),
}

pub fn binary(heap: &mut Heap, op: BinaryOp, left: Value, right: Value) -> Result<Value> {
    let (left, right) = (Int::read(heap, &left)?, Int::read(heap, &right)?);
    if let (Int::Small(left), Int::Small(right)) = (left, right) {
        if let Some(result) = small_binary(op, left, right) {
            return Ok(result);
        }
        if let (BinaryOp::DivMod, Some((quotient, remainder))) = (op, small_divide(left, right)) {
            return heap.new_tuple([Value::int(quotient), Value::int(remainder)]);
        }
    }
    match big_binary(heap, op, &left.to_big(), &right.to_big())? {
        Outcome::Int(result) => heap.new_int(result),
        Outcome::Float(result) => Ok(Value::float(result)),
        Outcome::Pair(first, second) => {
            let pair = [heap.new_int(first)?, heap.new_int(second)?];
            heap.new_tuple(pair)
        }
    }
}

/// `None` for anything unusual, errors included.
#[inline(always)]
pub fn small_binary(op: BinaryOp, left: i64, right: i64) -> Option<Value> {
    Some(Value::int(match op {
        BinaryOp::Add => left.checked_add(right)?,
        BinaryOp::Subtract => left.checked_sub(right)?,
        BinaryOp::Multiply => left.checked_mul(right)?,
        BinaryOp::FloorDivide => small_divide(left, right)?.0,
        BinaryOp::Modulo => small_divide(left, right)?.1,
        BinaryOp::Power => left.checked_pow(right.try_into().ok()?)?,
        BinaryOp::ShiftLeft => {
            let shifted = left.checked_shl(right.try_into().ok()?)?;
            (shifted >> right == left).then_some(shifted)?
        }
        BinaryOp::ShiftRight => left >> u64::try_from(right).ok()?.min(63),
        BinaryOp::And => left & right,
        BinaryOp::Or => left | right,
        BinaryOp::Xor => left ^ right,
        BinaryOp::Divide => {
            let is_exact = left.unsigned_abs().max(right.unsigned_abs()) <= EXACT_INT_MAX;
            return (is_exact && right != 0).then(|| Value::float(left as f64 / right as f64));
        }
        BinaryOp::DivMod | BinaryOp::MatrixMultiply => return None,
    }))
}

/// The floor of the quotient, and a remainder with the divisor's sign.
#[inline]
fn small_divide(dividend: i64, divisor: i64) -> Option<(i64, i64)> {
    let (quotient, remainder) = (dividend.checked_div(divisor)?, dividend % divisor);
    if remainder != 0 && (remainder < 0) != (divisor < 0) {
        return Some((quotient - 1, remainder + divisor));
    }
    Some((quotient, remainder))
}

fn big_binary(heap: &Heap, op: BinaryOp, left: &BigInt, right: &BigInt) -> Result<Outcome> {
    big::charge(heap, big::words(left).max(big::words(right)))?;
    let divide = |message| match right.is_zero() {
        true => Err(zero_division(message)),
        false => big::divide(heap, left, right),
    };
    Ok(Outcome::Int(match op {
        BinaryOp::Add => left + right,
        BinaryOp::Subtract => left - right,
        BinaryOp::Multiply => big::multiply(heap, left, right)?,
        BinaryOp::FloorDivide => divide("integer division or modulo by zero")?.0,
        BinaryOp::Modulo => divide("integer modulo by zero")?.1,
        BinaryOp::DivMod => {
            let (quotient, remainder) = divide("integer division or modulo by zero")?;
            return Ok(Outcome::Pair(quotient, remainder));
        }
        BinaryOp::Divide => return ratio_to_float(heap, left, right).map(Outcome::Float),
        BinaryOp::Power if right.is_negative() => {
            return float::power(big_to_float(left)?, big_to_float(right)?).map(Outcome::Float);
        }
        BinaryOp::Power => big::power(heap, left, right)?,
        BinaryOp::ShiftLeft | BinaryOp::ShiftRight if right.is_negative() => {
            return Err(value_error("negative shift count"));
        }
        BinaryOp::ShiftLeft if left.is_zero() => BigInt::zero(),
        BinaryOp::ShiftLeft => {
            let count = right.to_u64().ok_or_else(|| overflow("too many digits in integer"))?;
            big::shift_left(heap, left, count)?
        }
        BinaryOp::ShiftRight => left >> right.to_u64().unwrap_or(u64::MAX).min(left.bits()),
        BinaryOp::And => left & right,
        BinaryOp::Or => left | right,
        BinaryOp::Xor => left ^ right,
        BinaryOp::MatrixMultiply => return Err(fault("ints have no such operator")),
    }))
}

pub fn unary(heap: &mut Heap, op: UnaryOp, operand: Value) -> Result<Value> {
    let result = match (op, Int::read(heap, &operand)?) {
        (UnaryOp::Positive, _) => return Ok(exact_int(heap, operand)?.unwrap_or(operand)),
        (UnaryOp::Invert, Int::Small(small)) => return Ok(Value::int(!small)),
        (UnaryOp::Negative, Int::Small(small)) if small != i64::MIN => {
            return Ok(Value::int(-small));
        }
        (UnaryOp::Invert, int) => !&*int.to_big(),
        (UnaryOp::Negative, int) => -&*int.to_big(),
    };
    heap.new_int(result)
}

pub fn absolute(heap: &mut Heap, operand: Value) -> Result<Value> {
    let is_negative = Int::read(heap, &operand)?.clamped() < 0;
    unary(heap, if is_negative { UnaryOp::Negative } else { UnaryOp::Positive }, operand)
}

/// `pow(base, exponent, modulus)` for three instances of `int`.
pub fn power_modulo(heap: &mut Heap, operands: [Value; 3]) -> Result<Value> {
    let [base, exponent, modulus] = operands.each_ref().map(|operand| Int::read(heap, operand));
    let (base, exponent, modulus) = (base?, exponent?, modulus?);
    if let (Int::Small(base), Int::Small(exponent @ 0..), Int::Small(modulus @ 1..)) =
        (base, exponent, modulus)
    {
        let (base, exponent) = (base.rem_euclid(modulus) as u64, exponent as u64);
        heap.charge(2 * (u64::BITS - exponent.leading_zeros()) as usize)?;
        return Ok(Value::int(small_power_modulo(base, exponent, modulus as u64) as i64));
    }
    let result = big::power_modulo(heap, &base.to_big(), &exponent.to_big(), &modulus.to_big())?;
    heap.new_int(result)
}

fn small_power_modulo(mut base: u64, mut exponent: u64, modulus: u64) -> u64 {
    let multiply = |a: u64, b: u64| (u128::from(a) * u128::from(b) % u128::from(modulus)) as u64;
    let mut result = 1 % modulus;
    while exponent > 0 {
        if exponent & 1 == 1 {
            result = multiply(result, base);
        }
        base = multiply(base, base);
        exponent >>= 1;
    }
    result
}

#[inline]
pub(super) fn order(left: Int<'_>, right: Int<'_>) -> Ordering {
    match (left, right) {
        (Int::Small(left), Int::Small(right)) => left.cmp(&right),
        (Int::Big(left), Int::Big(right)) => left.cmp(right),
        // A big integer never fits 64 bits, so its sign decides.
        (Int::Big(_), Int::Small(_)) => left.clamped().cmp(&0),
        (Int::Small(_), Int::Big(_)) => 0.cmp(&right.clamped()),
    }
}
