//! The decimal digits of a float: the shortest that read back (by Ryū), or so many, exactly rounded.

use crate::error::Result;
use crate::heap::Heap;

/// No float has a digit other than zero this far along, and Rust bounds a precision.
const EXACT_DIGITS_MAX: usize = 1100;
/// What it costs to find one digit exactly.
const FUEL_PER_DIGIT: usize = 8;

/// `repr` of a float.
pub fn float_repr(number: f64) -> String {
    if number.is_nan() {
        return "nan".to_owned();
    }
    let mut buffer = ryu::Buffer::new();
    let shortest = buffer.format(number);
    if (1e-4..1e15).contains(&number.abs()) {
        return shortest.to_owned();
    }
    if let Some((mantissa, exponent)) = shortest.split_once('e') {
        return with_exponent(mantissa, exponent.parse().unwrap_or(0));
    }
    // Ryū writes one more power of ten out in full than Python does.
    match shortest.split_once("0.0000") {
        Some((sign @ ("" | "-"), digits)) => {
            let (first, rest) = digits.split_at(1);
            let point = if rest.is_empty() { "" } else { "." };
            format!("{sign}{first}{point}{rest}e-05")
        }
        _ => shortest.to_owned(),
    }
}

fn with_exponent(mantissa: &str, exponent: i32) -> String {
    format!("{mantissa}e{exponent:+03}")
}

/// A finite magnitude with so many digits after the point.
pub fn fixed(heap: &Heap, magnitude: f64, places: usize) -> Result<String> {
    let whole_digits = libm::ilogb(magnitude).max(0) as usize / 3;
    let exact = pay_for_digits(heap, places, whole_digits)?;
    let mut text = format!("{magnitude:.exact$}");
    text.extend(std::iter::repeat_n('0', places - exact));
    Ok(text)
}

/// A finite magnitude with one digit before the point and so many after it.
pub fn scientific(heap: &Heap, magnitude: f64, places: usize) -> Result<String> {
    let (mantissa, exponent) = mantissa_and_exponent(heap, magnitude, places)?;
    Ok(with_exponent(&mantissa, exponent))
}

/// How the `g` format and its relatives differ.
pub struct General {
    pub digits: usize,
    pub keeps_zeros: bool,
    /// Whether a whole number ends in `.0`, which then counts among the digits.
    pub shows_point: bool,
}

/// A finite magnitude with so many significant digits, in whichever notation suits its size.
pub fn general(heap: &Heap, magnitude: f64, style: General) -> Result<String> {
    let digits = if style.keeps_zeros { style.digits } else { style.digits.min(EXACT_DIGITS_MAX) };
    let (mantissa, exponent) = mantissa_and_exponent(heap, magnitude, digits - 1)?;
    let trim = |mut text: String| {
        if !style.keeps_zeros && text.contains('.') {
            text.truncate(text.trim_end_matches('0').trim_end_matches('.').len());
        }
        text
    };
    let places = digits as i64 - 1 - i64::from(exponent);
    if exponent < -4 || places < i64::from(style.shows_point) {
        return Ok(with_exponent(&trim(mantissa), exponent));
    }
    let mut text = trim(fixed(heap, magnitude, places as usize)?);
    if style.shows_point && !text.contains('.') {
        text.push_str(".0");
    }
    Ok(text)
}

fn mantissa_and_exponent(heap: &Heap, magnitude: f64, places: usize) -> Result<(String, i32)> {
    let exact = pay_for_digits(heap, places, 1)?;
    let mut text = format!("{magnitude:.exact$e}");
    let split = text.rfind('e').unwrap_or(0);
    let exponent = text[split + 1..].parse().unwrap_or(0);
    text.truncate(split);
    text.extend(std::iter::repeat_n('0', places - exact));
    Ok((text, exponent))
}

/// Returns how many of the places need computing.
fn pay_for_digits(heap: &Heap, places: usize, whole_digits: usize) -> Result<usize> {
    let exact = places.min(EXACT_DIGITS_MAX);
    heap.reserve(places)?;
    heap.charge_bytes(places)?;
    heap.charge((exact + whole_digits) * FUEL_PER_DIGIT)?;
    Ok(exact)
}

/// `float.hex`.
pub fn hex(number: f64) -> String {
    if !number.is_finite() {
        return float_repr(number);
    }
    let sign = if number.is_sign_negative() { "-" } else { "" };
    let bits = number.abs().to_bits();
    let (exponent, fraction) = ((bits >> 52) as i32, bits & ((1 << 52) - 1));
    match (exponent, fraction) {
        (0, 0) => format!("{sign}0x0.0p+0"),
        (0, _) => format!("{sign}0x0.{fraction:013x}p-1022"),
        _ => format!("{sign}0x1.{fraction:013x}p{:+}", exponent - 1023),
    }
}
