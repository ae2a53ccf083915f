//! A float that is read from JSON keeps its digits, for when it is stored or returned. So an agent that
//! changes one field of a row leaves `19.90` and `1234567890123.4567` in the others as they were.
//!
//! Most numbers are spelled as their `repr`, perhaps with zeros after it, and fit in the value. The
//! rest are objects that hold their text. Every operation sees only the float, so its result has
//! no digits of its own, and `json.dumps` writes what CPython does.

use super::scan::{Number, Scanner};
use crate::error::{Result, fault};
use crate::heap::{Heap, Object};
use crate::library::number::float_repr;
use crate::value::Value;

/// The value of a JSON number that has a fraction or an exponent, or of a constant such as `NaN`.
#[inline]
pub fn read(heap: &mut Heap, text: &str) -> Result<Value> {
    let number: f64 = text.parse().map_err(|_| fault("a JSON float was misread"))?;
    match padding_of(number, text) {
        Some(zeros) => Ok(Value::padded_float(number, zeros)),
        None if number.is_finite() => {
            heap.allocate(Object::SpelledFloat { number, text: text.into() })
        }
        None => Ok(Value::float(number)),
    }
}

/// The text from which a finite float was read, or else its `repr`.
pub fn write(heap: &Heap, value: Value, number: f64) -> Result<String> {
    if let Some(Object::SpelledFloat { text, .. }) = heap.object(value)? {
        return Ok(text.to_string());
    }
    let mut text = float_repr(number);
    // Only a damaged image pads an exponent.
    if value.padding() > 0 && !text.contains('e') {
        text.extend(std::iter::repeat_n('0', value.padding().into()));
    }
    Ok(text)
}

/// The number, if the whole text is a finite JSON float.
pub fn finite_float(text: &str) -> Option<f64> {
    let scanned = Scanner::new(text, 0, true).number();
    let is_float = matches!(scanned, Ok((Number::Float, all)) if all == text);
    text.parse().ok().filter(|number: &f64| is_float && number.is_finite())
}

/// How many zeros follow the number's `repr` in the text, if that is all there is to it.
#[inline]
fn padding_of(number: f64, text: &str) -> Option<u8> {
    if text.bytes().any(|byte| byte.is_ascii_alphabetic()) {
        return (float_repr(number) == text).then_some(0);
    }
    let trimmed = text.trim_end_matches('0');
    let length = trimmed.len() + usize::from(trimmed.ends_with('.'));
    // So few digits always survive, and `repr` uses no exponent at this size.
    let is_short = length <= f64::DIGITS as usize + 1 && number.abs() >= 1e-4;
    let is_repr = is_short || float_repr(number) == text[..length];
    u8::try_from(text.len() - length).ok().filter(|_| is_repr)
}
