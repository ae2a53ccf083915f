//! A float that is read from JSON keeps its digits, for when it is stored or returned. So an agent that
//! changes one field of a row leaves `19.90` and `1234567890123.4567` in the others as they were.
//!
//! Most numbers are spelled as their `repr`, perhaps with zeros after it, and fit in the value. The
//! rest are objects that hold their text. Every operation sees only the float, so its result has
//! no digits of its own, and `json.dumps` writes what CPython does.

use super::scan::{Number, POWERS_OF_TEN, Scanner, SmallNumber};
use crate::error::{Result, fault};
use crate::heap::{Heap, Object};
use crate::library::number::float_repr;
use crate::value::Value;

/// The value of a JSON number that has a fraction or an exponent, or of a constant such as `NaN`.
#[inline]
pub fn read(heap: &mut Heap, text: &str) -> Result<Value> {
    without_text(text)?
        .or_else(|number| heap.allocate(Object::SpelledFloat { number, text: text.into() }))
}

/// The same if it needs no object, and otherwise only its number.
#[inline]
pub fn without_text(text: &str) -> Result<std::result::Result<Value, f64>> {
    let number: f64 = text.parse().map_err(|_| fault("a JSON float was misread"))?;
    Ok(match padding_of(number, text) {
        Some(zeros) => Ok(Value::padded_float(number, zeros)),
        None if number.is_finite() => Err(number),
        None => Ok(Value::float(number)),
    })
}

/// The same without its text, if it is surely a `repr` and zeros. Both operands of the division are exact, so
/// the quotient is rounded only once.
#[inline]
pub fn read_small(
    SmallNumber { is_negative, digits, places, length }: SmallNumber,
) -> Option<Value> {
    let magnitude = digits as i64 as f64 / *POWERS_OF_TEN.get(places)? as i64 as f64;
    let (mut rest, mut zeros) = (digits, 0);
    while zeros + 1 < places && rest.is_multiple_of(10) {
        (rest, zeros) = (rest / 10, zeros + 1);
    }
    let number = if is_negative { -magnitude } else { magnitude };
    is_surely_repr(number, length).then_some(Value::padded_float(number, zeros as u8))
}

/// So few digits always survive, and `repr` uses no exponent at this size.
#[inline]
fn is_surely_repr(number: f64, length: usize) -> bool {
    length <= f64::DIGITS as usize + 1 && number.abs() >= 1e-4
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
    let is_repr = is_surely_repr(number, length) || float_repr(number) == text[..length];
    u8::try_from(text.len() - length).ok().filter(|_| is_repr)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_number_is_read_as_its_text_would_be() {
        let (mut heap, mut quick) = (Heap::new(Default::default(), 0), 0);
        let wholes = ["0", "-0", "00", "01", "7", "-19", "100", "123456789012", "900719925474099"];
        let fractions = (0..2000).flat_map(|it| [1, 3, 5, 13].map(|width| format!("{it:0width$}")));
        for fraction in fractions {
            for text in wholes.map(|whole| format!("{whole}.{fraction},")) {
                let mut scanner = Scanner::new(&text, 0, true);
                let Some(value) = scanner.small_number_ahead().and_then(read_small) else {
                    continue;
                };
                let Ok((Number::Float, number)) = scanner.number() else { panic!("{text}") };
                assert_eq!(read(&mut heap, number).ok(), Some(value), "{text}");
                quick += 1;
            }
        }
        assert!(quick > 30_000, "{quick}");
    }
}
