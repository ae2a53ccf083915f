//! Between integers and floats, exactly or with a single rounding to the nearest even.

use std::cmp::Ordering;

use num_bigint::{BigInt, BigUint};
use num_traits::{FromPrimitive, Signed, ToPrimitive, Zero};

use super::{Int, big, overflow, zero_division};
use crate::error::{Result, value_error};
use crate::heap::Heap;
use crate::value::Value;

/// Every integer up to this is a float.
pub const EXACT_INT_MAX: u64 = 1 << f64::MANTISSA_DIGITS;
const PRECISION_BITS: i64 = f64::MANTISSA_DIGITS as i64;
/// Every float is below two to this power.
const EXPONENT_MAX: i64 = f64::MAX_EXP as i64;
/// Every float is a multiple of two to this power.
const EXPONENT_MIN: i64 = f64::MIN_EXP as i64 - PRECISION_BITS;

/// The float nearest to `magnitude * 2^exponent`, which may be infinity.
pub fn scaled_to_float(magnitude: &BigUint, exponent: i64) -> f64 {
    let top = exponent.saturating_add(magnitude.bits() as i64);
    if magnitude.is_zero() || top < EXPONENT_MIN {
        return 0.0;
    }
    if top > EXPONENT_MAX {
        return f64::INFINITY;
    }
    let lowest = (top - PRECISION_BITS).max(EXPONENT_MIN).max(exponent);
    let dropped = (lowest - exponent) as u64;
    let mut kept = (magnitude >> dropped).to_u64().unwrap_or(0);
    if dropped > 0 && magnitude.bit(dropped - 1) {
        let is_tie = magnitude.trailing_zeros() == Some(dropped - 1);
        kept += if is_tie { kept & 1 } else { 1 };
    }
    libm::ldexp(kept as f64, lowest as i32)
}

pub fn big_to_float(number: &BigInt) -> Result<f64> {
    match scaled_to_float(number.magnitude(), 0) {
        f64::INFINITY => Err(overflow("int too large to convert to float")),
        magnitude => Ok(if number.is_negative() { -magnitude } else { magnitude }),
    }
}

/// `dividend / divisor`, even where neither fits a float.
pub fn ratio_to_float(heap: &Heap, dividend: &BigInt, divisor: &BigInt) -> Result<f64> {
    if divisor.is_zero() {
        return Err(zero_division("division by zero"));
    }
    // The quotient gets two bits more than a float keeps, and then one that marks it as inexact.
    let exponent = dividend.bits() as i64 - divisor.bits() as i64 - PRECISION_BITS - 2;
    let scaled_dividend = dividend.abs() << (-exponent).max(0);
    let scaled_divisor = divisor.abs() << exponent.max(0);
    let (quotient, remainder) = big::divide(heap, &scaled_dividend, &scaled_divisor)?;
    let marked = quotient.magnitude() * 2u8 + u8::from(!remainder.is_zero());
    match scaled_to_float(&marked, exponent - 1) {
        f64::INFINITY => Err(overflow("integer division result too large for a float")),
        magnitude if dividend.is_negative() != divisor.is_negative() => Ok(-magnitude),
        magnitude => Ok(magnitude),
    }
}

/// `int(number)`, which drops the fraction.
#[inline]
pub fn float_to_int(heap: &mut Heap, number: f64) -> Result<Value> {
    if number.abs() < i64::MAX as f64 {
        return Ok(Value::int(number as i64));
    }
    match BigInt::from_f64(number) {
        Some(whole) => heap.new_int(whole),
        None if number.is_nan() => Err(value_error("cannot convert float NaN to integer")),
        None => Err(overflow("cannot convert float infinity to integer")),
    }
}

/// Compares without rounding the integer.
#[inline]
pub(super) fn order(int: Int<'_>, float: f64) -> Option<Ordering> {
    match int {
        Int::Small(small) if small.unsigned_abs() <= EXACT_INT_MAX => {
            (small as f64).partial_cmp(&float)
        }
        // A float that is anywhere near so large an integer has no fraction.
        _ => match BigInt::from_f64(float) {
            Some(whole) => Some(int.to_big().as_ref().cmp(&whole)),
            None => 0.0.partial_cmp(&float),
        },
    }
}
