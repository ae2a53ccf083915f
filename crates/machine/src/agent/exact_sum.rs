//! `add` on a table that was bound with `decimals=True`, or on a row that somebody else keeps exactly.

use num_bigint::{BigInt, Sign};

use crate::library::number::DECIMAL_DIGITS_MAX;

/// An amount that starts with this is added without rounding.
pub const EXACTLY: &str = "=";

/// The sum of two JSON numbers, with as many places as either has. `None` if that would be too long.
pub fn exact_sum(left: &str, right: &str) -> Option<String> {
    let terms = [digits_and_places(left)?, digits_and_places(right)?];
    let places = terms[0].1.max(terms[1].1).max(0);
    let scaled = terms.map(|(digits, own)| digits * BigInt::from(10).pow(places.abs_diff(own)));
    let sum: BigInt = scaled.into_iter().sum();
    let digits = format!("{:0>1$}", sum.magnitude().to_string(), places as usize + 1);
    let (whole, fraction) = digits.split_at(digits.len() - places as usize);
    let sign = if sum.sign() == Sign::Minus { "-" } else { "" };
    let point = if places > 0 { "." } else { "" };
    (digits.len() < DECIMAL_DIGITS_MAX).then(|| [sign, whole, point, fraction].concat())
}

/// Whether the float nearest to a number is written with the same value and places. That holds for `19.9`, but not for `19.90`.
pub fn survives_as_float(number: &str, nearest: f64) -> bool {
    let mut buffer = ryu::Buffer::new();
    let written = buffer.format_finite(nearest);
    written == number || exact_sum(written, "0.0") == exact_sum(number, "0.0")
}

fn digits_and_places(number: &str) -> Option<(BigInt, i32)> {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let places = i32::try_from(fraction.len()).ok()?.checked_sub(exponent.parse().ok()?)?;
    let digits = [whole, fraction].concat().parse().ok()?;
    (places.unsigned_abs() as usize <= DECIMAL_DIGITS_MAX).then_some((digits, places))
}
