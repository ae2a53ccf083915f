//! `repr` and `format` of numbers: the digits first, then their sign, grouping and padding.

use super::float_text::{self, General, float_repr};
use super::parse::{DECIMAL_DIGITS_MAX, too_many_digits};
use super::spec::{Align, Sign, Spec};
use super::{Int, Number, big, overflow};
use crate::error::{Interrupt, Result, unsupported, value_error};
use crate::heap::{Heap, View};
use crate::machine::Machine;
use crate::value::Value;

const DEFAULT_PRECISION: usize = 6;

/// `repr` of a plain bool, int or float.
pub fn repr(machine: &Machine, number: Value) -> Result<String> {
    match machine.heap.view(&number)? {
        View::Int(small) => Ok(small.to_string()),
        View::Float(float) => Ok(float_repr(float)),
        View::Bool(truth) => Ok(if truth { "True" } else { "False" }.to_owned()),
        _ => format_with(machine, number, &Spec::default()),
    }
}

/// `format(number, spec)` for a plain bool, int or float.
pub fn format(machine: &Machine, number: Value, spec: &str) -> Result<String> {
    if spec.is_empty() {
        return repr(machine, number);
    }
    machine.heap.charge_bytes(spec.len())?;
    format_with(machine, number, &Spec::parse(spec)?)
}

/// The same with a parsed spec, which is how `%d`, `%f` and `%x` come here.
pub fn format_with(machine: &Machine, value: Value, spec: &Spec) -> Result<String> {
    let heap = &machine.heap;
    let number = Number::of(heap.view(&value)?).ok_or_else(|| heap.expected("a number", value))?;
    match (number, spec.kind) {
        (Number::Int(int), None | Some('b' | 'c' | 'd' | 'n' | 'o' | 'x' | 'X')) => {
            format_int(machine, int, spec)
        }
        (_, None | Some('e' | 'E' | 'f' | 'F' | 'g' | 'G' | 'n' | '%')) => {
            format_float(heap, number.to_float()?, spec)
        }
        (_, Some(kind)) => Err(unknown_kind(kind, heap.type_name(value))),
    }
}

fn unknown_kind(kind: char, class: &str) -> Interrupt {
    value_error(format!("Unknown format code '{kind}' for object of type '{class}'"))
}

fn format_int(machine: &Machine, int: Int<'_>, spec: &Spec) -> Result<String> {
    let heap = &machine.heap;
    if spec.precision.is_some() {
        return Err(value_error("Precision not allowed in integer format specifier"));
    }
    if spec.no_negative_zero {
        return Err(value_error(
            "Negative zero coercion (z) not allowed in integer format specifier",
        ));
    }
    let (radix, prefix) = match spec.kind {
        Some('c') => return format_char(heap, int, spec),
        Some('b') => (2, "0b"),
        Some('o') => (8, "0o"),
        Some('x') => (16, "0x"),
        Some('X') => (16, "0X"),
        _ => (10, ""),
    };
    let mut digits = int_digits(machine, int, radix)?;
    if spec.kind == Some('X') {
        digits.make_ascii_uppercase();
    }
    let head = [sign(int.clamped() < 0, spec), if spec.alternate { prefix } else { "" }].concat();
    let whole = digits.len();
    lay_out(heap, spec, &head, digits, whole, if radix == 10 { 3 } else { 4 })
}

/// Without the sign.
fn int_digits(machine: &Machine, int: Int<'_>, radix: u32) -> Result<String> {
    let heap = &machine.heap;
    let big = match (int, radix) {
        (Int::Small(small), 2) => return Ok(format!("{:b}", small.unsigned_abs())),
        (Int::Small(small), 8) => return Ok(format!("{:o}", small.unsigned_abs())),
        (Int::Small(small), 16) => return Ok(format!("{:x}", small.unsigned_abs())),
        (Int::Small(small), _) => return Ok(small.unsigned_abs().to_string()),
        (Int::Big(big), _) => big,
    };
    if radix != 10 {
        let digits = big.bits() / u64::from(radix.ilog2());
        big::reserve_bits(heap, digits * 8)?;
        big::charge(heap, digits)?;
        return Ok(big.magnitude().to_str_radix(radix));
    }
    // A decimal digit holds under four bits, so this refuses the hopeless without converting them.
    if big.bits() > 4 * DECIMAL_DIGITS_MAX as u64 && machine.limits_digits() {
        return Err(too_many_digits());
    }
    big::charge(heap, big::words(big).pow(2) + big.bits())?;
    let digits = big.magnitude().to_string();
    if digits.len() > DECIMAL_DIGITS_MAX && machine.limits_digits() {
        Err(too_many_digits())
    } else {
        Ok(digits)
    }
}

fn format_char(heap: &Heap, int: Int<'_>, spec: &Spec) -> Result<String> {
    if spec.sign.is_some() || spec.alternate {
        return Err(value_error("Sign and '#' not allowed with integer format specifier 'c'"));
    }
    let code = u32::try_from(int.clamped()).ok().filter(|&code| code <= char::MAX.into());
    let code = code.ok_or_else(|| overflow("%c arg not in range(0x110000)"))?;
    let character = char::from_u32(code).ok_or_else(|| unsupported("a lone surrogate"))?;
    spec.pad(heap, Align::Right, "", character.encode_utf8(&mut [0; 4]))
}

pub(super) fn format_float(heap: &Heap, number: f64, spec: &Spec) -> Result<String> {
    if spec.precision > Some(i32::MAX as usize) {
        return Err(value_error("precision too big"));
    }
    let is_percent = spec.kind == Some('%');
    let magnitude = if is_percent { number.abs() * 100.0 } else { number.abs() };
    let mut body = match magnitude.is_finite() {
        true => float_digits(heap, magnitude, spec)?,
        false => float_repr(magnitude),
    };
    let is_zero = || magnitude.is_finite() && !body.contains(|c| matches!(c, '1'..='9'));
    let hides_sign = number.is_nan() || (spec.no_negative_zero && is_zero());
    let head = sign(number.is_sign_negative() && !hides_sign, spec);
    if is_percent {
        body.push('%');
    }
    if matches!(spec.kind, Some('E' | 'F' | 'G')) {
        body.make_ascii_uppercase();
    }
    let whole = body.bytes().take_while(u8::is_ascii_digit).count();
    lay_out(heap, spec, head, body, whole, 3)
}

fn float_digits(heap: &Heap, magnitude: f64, spec: &Spec) -> Result<String> {
    let precision = spec.precision.unwrap_or(DEFAULT_PRECISION);
    let mut text = match spec.kind {
        Some('f' | 'F' | '%') => float_text::fixed(heap, magnitude, precision)?,
        Some('e' | 'E') => float_text::scientific(heap, magnitude, precision)?,
        None if spec.precision.is_none() => float_repr(magnitude),
        kind => {
            let (digits, keeps_zeros) = (precision.max(1), spec.alternate);
            let style = General { digits, keeps_zeros, shows_point: kind.is_none() };
            float_text::general(heap, magnitude, style)?
        }
    };
    if spec.alternate && !text.contains('.') {
        text.insert(text.find('e').unwrap_or(text.len()), '.');
    }
    Ok(text)
}

pub fn sign(is_negative: bool, spec: &Spec) -> &'static str {
    match spec.sign {
        _ if is_negative => "-",
        Some(Sign::Plus) => "+",
        Some(Sign::Space) => " ",
        Some(Sign::Minus) | None => "",
    }
}

/// Groups the first `whole` bytes of the body, which are digits, and pads it.
pub fn lay_out(
    heap: &Heap,
    spec: &Spec,
    head: &str,
    body: String,
    whole: usize,
    group_size: usize,
) -> Result<String> {
    let default = if spec.zero_pad { Align::AfterSign } else { Align::Right };
    let Some(separator) = spec.grouping.filter(|_| whole > 0) else {
        let is_done = head.is_empty() && spec.width <= body.len();
        return if is_done { Ok(body) } else { spec.pad(heap, default, head, &body) };
    };
    let (digits, rest) = body.split_at(whole);
    // Zeros that pad a number count as its digits, and are grouped with them.
    let pads_with_zeros =
        spec.fill_char() == '0' && spec.align.unwrap_or(default) == Align::AfterSign;
    let room = if pads_with_zeros { spec.width.saturating_sub(head.len() + rest.len()) } else { 0 };
    let count = whole.max(room - room.saturating_sub(1) / (group_size + 1));
    heap.reserve(count.saturating_add(count / group_size))?;
    heap.charge(count / group_size)?;
    let mut grouped = String::with_capacity(count + count / group_size + rest.len());
    for (position, digit) in
        std::iter::repeat_n('0', count - whole).chain(digits.chars()).enumerate()
    {
        if position > 0 && (count - position).is_multiple_of(group_size) {
            grouped.push(separator);
        }
        grouped.push(digit);
    }
    grouped.push_str(rest);
    spec.pad(heap, default, head, &grouped)
}
