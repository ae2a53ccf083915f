//! Reading numbers from text. Each parser gives `None` for text that is not a number.

use std::borrow::Cow;

use num_bigint::{BigInt, BigUint};

use super::convert::scaled_to_float;
use super::{big, overflow};
use crate::error::{Interrupt, Result, value_error};
use crate::heap::Heap;
use crate::machine::Machine;
use crate::value::Value;

/// CPython's limit on conversions that take quadratic time.
pub const DECIMAL_DIGITS_MAX: usize = 4300;

/// Where each run of ten decimal digits starts, beyond ASCII, in Unicode 14 (as in CPython 3.11).
const DIGIT_ZEROS: &[u32] = &[
    0x660, 0x6f0, 0x7c0, 0x966, 0x9e6, 0xa66, 0xae6, 0xb66, 0xbe6, 0xc66, 0xce6, 0xd66, 0xde6,
    0xe50, 0xed0, 0xf20, 0x1040, 0x1090, 0x17e0, 0x1810, 0x1946, 0x19d0, 0x1a80, 0x1a90, 0x1b50,
    0x1bb0, 0x1c40, 0x1c50, 0xa620, 0xa8d0, 0xa900, 0xa9d0, 0xa9f0, 0xaa50, 0xabf0, 0xff10,
    0x104a0, 0x10d30, 0x11066, 0x110f0, 0x11136, 0x111d0, 0x112f0, 0x11450, 0x114d0, 0x11650,
    0x116c0, 0x11730, 0x118e0, 0x11950, 0x11c50, 0x11d50, 0x11da0, 0x16a60, 0x16ac0, 0x16b50,
    0x1d7ce, 0x1d7d8, 0x1d7e2, 0x1d7ec, 0x1d7f6, 0x1e140, 0x1e2f0, 0x1e950, 0x1fbf0,
];

pub fn too_many_digits() -> Interrupt {
    value_error(format!(
        "Exceeds the limit ({DECIMAL_DIGITS_MAX} digits) for integer string conversion"
    ))
}

/// The text with the digits and spaces of other scripts replaced by ASCII's.
pub fn to_ascii(text: &str) -> Cow<'_, [u8]> {
    if text.is_ascii() { text.as_bytes().into() } else { text.chars().map(ascii_of).collect() }
}

fn ascii_of(character: char) -> u8 {
    if character.is_ascii() {
        return character as u8;
    }
    let code = u32::from(character);
    match DIGIT_ZEROS[..DIGIT_ZEROS.partition_point(|&zero| zero <= code)].last() {
        Some(zero) if code - zero < 10 => b'0' + (code - zero) as u8,
        _ if character.is_whitespace() => b' ',
        _ => b'?',
    }
}

/// Whether the text is negative, and what is left of it without its sign and the spaces around it.
fn split_sign(text: &[u8]) -> Option<(bool, &str)> {
    let text = std::str::from_utf8(text).ok()?.trim_matches(|c| matches!(c, ' ' | '\t'..='\r'));
    Some((text.starts_with('-'), text.strip_prefix(['+', '-']).unwrap_or(text)))
}

/// `None` unless each underscore stands between two digits.
fn without_underscores(text: &str, radix: u32) -> Option<Cow<'_, str>> {
    if !text.contains('_') {
        return Some(text.into());
    }
    let is_digit = |character: char| character.is_digit(radix);
    let is_between_digits =
        |(at, _)| text[..at].ends_with(is_digit) && text[at + 1..].starts_with(is_digit);
    text.match_indices('_').all(is_between_digits).then(|| text.replace('_', "").into())
}

/// An integer that has been read, and not yet stored.
pub enum Parsed {
    Small(i64),
    Big(BigInt),
}

impl Parsed {
    pub fn store(self, heap: &mut Heap) -> Result<Value> {
        match self {
            Parsed::Small(small) => Ok(Value::int(small)),
            Parsed::Big(big) => heap.new_int(big),
        }
    }
}

/// `base` is from 2 to 36, or 0 to read the text as a literal.
pub fn int(machine: &Machine, text: &[u8], base: u32) -> Result<Option<Parsed>> {
    let Some((is_negative, digits, radix)) = int_parts(text, base) else { return Ok(None) };
    if !radix.is_power_of_two() && digits.len() > DECIMAL_DIGITS_MAX && machine.limits_digits() {
        return Err(too_many_digits());
    }
    if let Ok(small) = i64::from_str_radix(&digits, radix) {
        return Ok(Some(Parsed::Small(if is_negative { -small } else { small })));
    }
    if !radix.is_power_of_two() {
        big::charge(&machine.heap, (digits.len() as u64 / 16).pow(2))?;
    }
    let magnitude = BigInt::parse_bytes(digits.as_bytes(), radix);
    Ok(magnitude.map(|magnitude| Parsed::Big(if is_negative { -magnitude } else { magnitude })))
}

/// Whether it is negative, its bare digits, and their radix.
fn int_parts(text: &[u8], base: u32) -> Option<(bool, Cow<'_, str>, u32)> {
    let (is_negative, text) = split_sign(text)?;
    let prefix = match text.as_bytes() {
        [b'0', b'b' | b'B', ..] => Some(2),
        [b'0', b'o' | b'O', ..] => Some(8),
        [b'0', b'x' | b'X', ..] => Some(16),
        _ => None,
    };
    let (text, radix) = match prefix.filter(|&radix| base == 0 || base == radix) {
        Some(radix) => (text[2..].strip_prefix('_').unwrap_or(&text[2..]), radix),
        None if base != 0 => (text, base),
        None if text.starts_with('0') && text.contains(|c| matches!(c, '1'..='9')) => return None,
        None => (text, 10),
    };
    let digits = without_underscores(text, radix)?;
    let is_valid = !digits.is_empty() && digits.chars().all(|digit| digit.is_digit(radix));
    is_valid.then_some((is_negative, digits, radix))
}

pub fn float(text: &[u8]) -> Option<f64> {
    let (is_negative, text) = split_sign(text).filter(|(_, text)| !text.starts_with(['+', '-']))?;
    let magnitude: f64 = without_underscores(text, 10)?.parse().ok()?;
    Some(if is_negative { -magnitude } else { magnitude })
}

/// `float.fromhex`.
pub fn hex_float(text: &str) -> Result<Option<f64>> {
    let Some((is_negative, rest)) = split_sign(text.as_bytes()) else { return Ok(None) };
    if rest.starts_with(['i', 'I', 'n', 'N']) {
        return Ok(float(text.as_bytes()));
    }
    match hex_magnitude(rest) {
        Some(f64::INFINITY) => Err(overflow("hexadecimal value too large to represent as a float")),
        magnitude => Ok(magnitude.map(|it| if is_negative { -it } else { it })),
    }
}

fn hex_magnitude(text: &str) -> Option<f64> {
    use std::num::IntErrorKind::{NegOverflow, PosOverflow};

    let text = text.strip_prefix("0x").or(text.strip_prefix("0X")).unwrap_or(text);
    let (mantissa, exponent) = text.split_once(['p', 'P']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let exponent_digits = exponent.strip_prefix(['+', '-']).unwrap_or(exponent);
    let is_valid = digits.bytes().all(|digit| digit.is_ascii_hexdigit())
        && exponent_digits.bytes().all(|digit| digit.is_ascii_digit());
    let exponent = match exponent.parse::<i64>() {
        _ if !is_valid => return None,
        Ok(exponent) => exponent,
        Err(error) if *error.kind() == PosOverflow => i64::MAX,
        Err(error) if *error.kind() == NegOverflow => i64::MIN,
        Err(_) => return None,
    };
    let magnitude = BigUint::parse_bytes(digits.as_bytes(), 16)?;
    Some(scaled_to_float(&magnitude, exponent.saturating_sub(4 * fraction.len() as i64)))
}
