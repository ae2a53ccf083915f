//! Decimals as the keys of dicts and sets, where one is the same key as an equal integer or float.

use std::borrow::Cow;

use num_bigint::BigInt;

use super::arithmetic::{Coefficient, Finite};
use crate::heap::{Key, Packed, valid_hash};
use crate::value::Value;

pub fn key(packed: Packed) -> Key<'static> {
    let mut number = Finite::of_packed(packed);
    while number.exponent < 0 && number.coefficient.is_multiple_of(10) {
        (number.coefficient, number.exponent) = (number.coefficient / 10, number.exponent + 1);
    }
    let signed = if number.is_negative { -1 } else { 1 } * number.coefficient as i128;
    let places = number.exponent.unsigned_abs() as u32;
    if number.exponent >= 0 {
        let scale = if signed == 0 { Some(1) } else { u128::power_of_ten(number.exponent) };
        return match scale.and_then(|it| signed.checked_mul(it as i128)?.try_into().ok()) {
            Some(small) => Key::Bits(Value::int(small)),
            None => Key::BigInt(Cow::Owned(BigInt::from(10).pow(places) * signed)),
        };
    }
    // It is a float only if the fives of its denominator cancel.
    let numerator = 5i128.checked_pow(places).filter(|it| signed % it == 0).map(|it| signed / it);
    match numerator.filter(|it| it.abs() < 1 << f64::MANTISSA_DIGITS) {
        Some(numerator) => Key::Bits(Value::float(numerator as f64 / (1u64 << places) as f64)),
        None => Key::Packed(number.packed().unwrap_or(packed)),
    }
}

pub fn hash(key: Packed) -> i64 {
    hash_of(&Finite::of_packed(key))
}

/// It takes a step for each unit of the exponent.
pub(super) fn hash_of(number: &Finite<u128>) -> i64 {
    const MODULUS: u128 = (1 << 61) - 1;
    const INVERSE_OF_TEN: u128 = 2_075_258_708_292_324_556;
    let factor = if number.exponent < 0 { INVERSE_OF_TEN } else { 10 };
    let steps = 0..number.exponent.unsigned_abs();
    let residue = steps.fold(number.coefficient % MODULUS, |it, _| it * factor % MODULUS) as i64;
    valid_hash(if number.is_negative { -residue } else { residue })
}
