//! The operators of `float`, and rounding to decimal places.

use num_bigint::BigInt;
use num_traits::FromPrimitive;

use super::convert::scaled_to_float;
use super::{big, overflow, zero_division};
use crate::bytecode::BinaryOp;
use crate::error::{Result, fault};
use crate::heap::{Complex, Heap};
use crate::value::Value;

/// Rounding to more decimal places than this changes no float.
const PLACES_MAX: i64 = 323;

pub fn has_operator(op: BinaryOp) -> bool {
    use BinaryOp::*;
    matches!(op, Add | Subtract | Multiply | Divide | FloorDivide | Modulo | Power | DivMod)
}

pub fn binary(heap: &mut Heap, op: BinaryOp, left: f64, right: f64) -> Result<Value> {
    let divisor = |message| if right == 0.0 { Err(zero_division(message)) } else { Ok(right) };
    if matches!(op, BinaryOp::FloorDivide | BinaryOp::Modulo | BinaryOp::DivMod) {
        // An exact remainder is a long division, over as many bits as the exponents are apart.
        let exponent = |number: f64| (number.abs().to_bits() >> 52) as usize;
        heap.charge(exponent(left).saturating_sub(exponent(right)) / u64::BITS as usize)?;
    }
    let result = match op {
        BinaryOp::Add => left + right,
        BinaryOp::Subtract => left - right,
        BinaryOp::Multiply => left * right,
        BinaryOp::Divide => left / divisor("float division by zero")?,
        BinaryOp::FloorDivide => divide(left, divisor("float floor division by zero")?).0,
        BinaryOp::Modulo => divide(left, divisor("float modulo")?).1,
        BinaryOp::Power if left < 0.0 && left.is_finite() && right.fract().abs() > 0.0 => {
            let [base, exponent] = [left, right].map(|real| Complex { real, imag: 0.0 });
            return super::complex::power(heap, base, exponent);
        }
        BinaryOp::Power => power(left, right)?,
        BinaryOp::DivMod => {
            let (quotient, remainder) = divide(left, divisor("float divmod()")?);
            let parts = [heap.new_float(quotient)?, heap.new_float(remainder)?];
            return heap.new_tuple(parts);
        }
        _ => return Err(fault("floats have no such operator")),
    };
    heap.new_float(result)
}

/// The remainder is exact, so the quotient comes from it: `floor(a / b)` could be off by one.
#[inline]
fn divide(dividend: f64, divisor: f64) -> (f64, f64) {
    let mut remainder = dividend % divisor;
    let mut quotient = (dividend - remainder) / divisor;
    if remainder == 0.0 {
        remainder = 0.0_f64.copysign(divisor);
    } else if (divisor < 0.0) != (remainder < 0.0) {
        remainder += divisor;
        quotient -= 1.0;
    }
    if quotient == 0.0 {
        return (0.0_f64.copysign(dividend / divisor), remainder);
    }
    let floor = quotient.floor();
    (if quotient - floor > 0.5 { floor + 1.0 } else { floor }, remainder)
}

/// `base ** exponent`, where that is real.
pub fn power(base: f64, exponent: f64) -> Result<f64> {
    let result = pxfm::f_pow(base, exponent);
    if result.is_finite() || !base.is_finite() || !exponent.is_finite() {
        Ok(result)
    } else if base == 0.0 {
        Err(zero_division("0.0 cannot be raised to a negative power"))
    } else {
        Err(overflow("(34, 'Numerical result out of range')"))
    }
}

/// `round(number, places)`, which rounds the exact value of the float and not its `repr`.
pub fn round(heap: &Heap, number: f64, places: i64) -> Result<f64> {
    if !number.is_finite() || places > PLACES_MAX {
        return Ok(number);
    }
    if let Ok(places) = usize::try_from(places) {
        let text = super::float_text::fixed(heap, number.abs(), places)?;
        return Ok(text.parse::<f64>().unwrap_or(number).copysign(number));
    }
    let whole = BigInt::from_f64(number.abs()).unwrap_or_default();
    let rounded = big::round_to_tens(heap, &whole, number.fract() != 0.0, places.unsigned_abs())?;
    match scaled_to_float(rounded.magnitude(), 0) {
        f64::INFINITY => Err(overflow("rounded value too large to represent")),
        magnitude => Ok(magnitude.copysign(number)),
    }
}
