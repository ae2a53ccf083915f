//! Decimals from text, and as text.

use smallvec::SmallVec;

use super::arithmetic::{Coefficient, DIGITS_MAX, Finite};
use super::{Context, SMALL_FUEL, class_of, read};
use crate::heap::Heap;
use crate::library::number::{self, spec::Spec};
use crate::library::shortcut::require;
use crate::value::Value;

pub type Text = SmallVec<[u8; 64]>;

/// ASCII digits, perhaps with a sign and a point.
#[inline]
pub(super) fn parse(text: &[u8]) -> Option<Finite<u128>> {
    let unsigned = if matches!(text.first()?, b'+' | b'-') { &text[1..] } else { text };
    require(unsigned.len() <= u128::MAX.ilog10() as usize)?;
    let (mut coefficient, mut point) = (0, None);
    for (at, byte) in unsigned.iter().enumerate() {
        match byte {
            b'0'..=b'9' => coefficient = coefficient * 10 + u128::from(byte - b'0'),
            b'.' if point.is_none() => point = Some(at + 1),
            _ => return None,
        }
    }
    require(unsigned.len() > usize::from(point.is_some()))?;
    let exponent = point.map_or(0, |point| point as i64 - unsigned.len() as i64);
    Some(Finite { is_negative: text[0] == b'-', coefficient, exponent })
}

/// Appends digits, with so many of them after a point.
fn put_with_point(text: &mut Text, digits: &[u8], places: usize) {
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(places));
    text.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
    if places > 0 {
        text.push(b'.');
        text.resize(text.len() + places - fraction.len(), b'0');
        text.extend_from_slice(fraction);
    }
}

/// `str(number)`, if it is written without an exponent.
pub fn plainly(heap: &Heap, value: Value) -> Option<Text> {
    let number = read::<u128>(heap, value)?;
    require(number.exponent <= 0 && number.adjusted() >= -6)?;
    heap.pay(2 * SMALL_FUEL)?;
    let mut text = Text::from_slice(if number.is_negative { b"-" } else { b"" });
    let places = -number.exponent as usize;
    number.coefficient.with_digits(|digits| put_with_point(&mut text, digits.as_bytes(), places));
    Some(text)
}

/// For a spec such as `>12,.2f`.
pub(super) fn format(heap: &mut Heap, value: Value, spec: Value) -> Option<Value> {
    let rounding = Context::of(heap, Value::NONE, class_of(heap, value)?)?.precision.rounding;
    let text = heap.str(&spec).ok()?;
    heap.pay(8 * SMALL_FUEL + text.len())?;
    let spec = Spec::parse(text).ok()?;
    require(matches!(spec.kind, Some('f' | 'F')) && spec.grouping != Some('_'))?;
    // The C module refuses a `0` before the width if there is an alignment too.
    let before_point = text.as_bytes().split(|it| *it == b'.').next()?;
    let has_zero = before_point.split(|it| !it.is_ascii_digit()).any(|it| it.starts_with(b"0"));
    require(!spec.alternate && !spec.no_negative_zero && !has_zero)?;
    let number = read::<u128>(heap, value)?;
    let places = spec.precision.unwrap_or(number.exponent.min(0).unsigned_abs() as usize);
    require(places <= DIGITS_MAX)?;
    let (number, mut body) = (number.rescaled(-(places as i64), rounding)?.0, Text::new());
    number.coefficient.with_digits(|digits| put_with_point(&mut body, digits.as_bytes(), places));
    let whole = body.len() - places - usize::from(places > 0);
    let (sign, body) = (number::sign(number.is_negative, &spec), str::from_utf8(&body).ok()?);
    let text = number::lay_out(heap, &spec, sign, body.to_owned(), whole, 3).ok()?;
    heap.new_str(text).ok()
}
