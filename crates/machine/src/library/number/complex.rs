//! `complex`. Each operation follows CPython's formula, so that it rounds and overflows in the same way.

use std::cmp::Ordering;

use super::float_text::float_repr;
use super::spec::{Align, Sign, Spec};
use super::{Number, overflow, parse, zero_division};
use crate::bytecode::BinaryOp;
use crate::error::{Result, type_error, value_error};
use crate::heap::{Complex, Heap, Object, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

const ONE: Complex = Complex { real: 1.0, imag: 0.0 };
const ZERO: Complex = Complex { real: 0.0, imag: 0.0 };
/// Up to this integer exponent, a power is computed by multiplying.
const MULTIPLIED_POWER_MAX: f64 = 100.0;
const POWER_FUEL: usize = 30;

pub const NATIVES: &[Native] = &[
    Native::constructor("complex()", construct),
    Native::getter("complex.real", |m, args| m.heap.new_float(receiver(m, args)?.real)),
    Native::getter("complex.imag", |m, args| m.heap.new_float(receiver(m, args)?.imag)),
    Native::method("complex.__abs__", |m, args| absolute(receiver(m, args)?, &mut m.heap)),
    Native::method("complex.__complex__", |_, args| Ok(args.exactly::<1>()?[0])),
    Native::method("complex.__getnewargs__", |m, args| {
        let Complex { real, imag } = receiver(m, args)?;
        let parts = [m.heap.new_float(real)?, m.heap.new_float(imag)?];
        m.heap.new_tuple(parts)
    }),
    Native::method("complex.conjugate", |m, args| {
        let Complex { real, imag } = receiver(m, args)?;
        m.heap.allocate(Object::Complex(Complex { real, imag: -imag }))
    }),
];

fn receiver(machine: &Machine, args: Args<'_>) -> Result<Complex> {
    exact(&machine.heap, args.exactly::<1>()?[0])?
        .ok_or_else(|| args.error("needs a complex number"))
}

/// The number in an instance of `complex`.
fn exact(heap: &Heap, value: Value) -> Result<Option<Complex>> {
    Ok(match heap.object(heap.plain(value)?)? {
        Some(Object::Complex(number)) => Some(*number),
        _ => None,
    })
}

fn widened(view: View<'_>) -> Result<Option<Complex>> {
    match (view, Number::of(view)) {
        (View::Other(Object::Complex(number)), _) => Ok(Some(*number)),
        (_, Some(number)) => Ok(Some(Complex { real: number.to_float()?, imag: 0.0 })),
        _ => Ok(None),
    }
}

/// `None` unless the other value is a number.
pub fn equals(number: Complex, other: View<'_>) -> Option<bool> {
    match other {
        View::Other(Object::Complex(other)) => Some(number == *other),
        _ => Some(
            super::order(View::Float(number.real), other)? == Some(Ordering::Equal)
                && number.imag == 0.0,
        ),
    }
}

/// An operator on two plain values of which one is complex, or `None`.
pub fn binary(heap: &mut Heap, op: BinaryOp, left: Value, right: Value) -> Result<Option<Value>> {
    let (Some(a), Some(b)) = (widened(heap.view(&left)?)?, widened(heap.view(&right)?)?) else {
        return Ok(None);
    };
    let result = match op {
        BinaryOp::Add => Complex { real: a.real + b.real, imag: a.imag + b.imag },
        BinaryOp::Subtract => Complex { real: a.real - b.real, imag: a.imag - b.imag },
        BinaryOp::Multiply => product(a, b),
        BinaryOp::Divide => {
            quotient(a, b).ok_or_else(|| zero_division("complex division by zero"))?
        }
        BinaryOp::Power => return power(heap, a, b).map(Some),
        _ => return Ok(None),
    };
    heap.allocate(Object::Complex(result)).map(Some)
}

fn product(a: Complex, b: Complex) -> Complex {
    Complex { real: a.real * b.real - a.imag * b.imag, imag: a.real * b.imag + a.imag * b.real }
}

/// Smith's method, which avoids needless overflow.
fn quotient(a: Complex, b: Complex) -> Option<Complex> {
    let (real, imag, divisor) = if b.real.abs() >= b.imag.abs() {
        let ratio = b.imag / b.real;
        (a.real + a.imag * ratio, a.imag - a.real * ratio, b.real + b.imag * ratio)
    } else {
        let ratio = b.real / b.imag;
        (a.real * ratio + a.imag, a.imag * ratio - a.real, b.real * ratio + b.imag)
    };
    (b != ZERO).then_some(Complex { real: real / divisor, imag: imag / divisor })
}

pub fn power(heap: &mut Heap, base: Complex, exponent: Complex) -> Result<Value> {
    heap.charge(POWER_FUEL)?;
    let Complex { real: x, imag: y } = exponent;
    let result = if y == 0.0 && x.fract() == 0.0 && x.abs() <= MULTIPLIED_POWER_MAX {
        let (mut result, mut square, mut count) = (ONE, base, x.abs() as u32);
        while count > 0 {
            result = if count & 1 == 1 { product(result, square) } else { result };
            (square, count) = (product(square, square), count >> 1);
        }
        if x > 0.0 { Some(result) } else { quotient(ONE, result) }
    } else if base == ZERO {
        (y == 0.0 && (x >= 0.0 || x.is_nan())).then_some(ZERO)
    } else {
        let (radius, angle) =
            (pxfm::f_hypot(base.real, base.imag), pxfm::f_atan2(base.imag, base.real));
        let (mut length, mut phase) = (pxfm::f_pow(radius, x), angle * x);
        if y != 0.0 {
            length /= pxfm::f_exp(angle * y);
            phase += y * pxfm::f_log(radius);
        }
        // CPython takes the domain error of an infinite angle for a division by zero.
        let result =
            Complex { real: length * pxfm::f_cos(phase), imag: length * pxfm::f_sin(phase) };
        (!phase.is_infinite()).then_some(result)
    };
    match result.ok_or_else(|| zero_division("0.0 to a negative or complex power"))? {
        Complex { real, imag } if real.is_infinite() || imag.is_infinite() => {
            Err(overflow("complex exponentiation"))
        }
        result => heap.allocate(Object::Complex(result)),
    }
}

pub fn absolute(Complex { real, imag }: Complex, heap: &mut Heap) -> Result<Value> {
    heap.charge(super::math::FUNCTION_FUEL)?;
    match pxfm::f_hypot(real, imag) {
        _ if real.is_infinite() || imag.is_infinite() => Ok(Value::float(f64::INFINITY)),
        f64::INFINITY => Err(overflow("absolute value too large")),
        length => heap.new_float(length),
    }
}

fn construct(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([], [first, second]) = args.bind([], ["real", "imag"])?;
    let mut first = first.unwrap_or(Value::int(0));
    let heap = &mut machine.heap;
    match (heap.plain_view(&first)?, second) {
        (View::Other(Object::Complex(_)), None) if heap.plain(first)? == first => return Ok(first),
        (View::Str(_), Some(_)) => {
            return Err(args.error("can't take second arg if first is a string"));
        }
        (_, Some(second)) if matches!(heap.plain_view(&second)?, View::Str(_)) => {
            return Err(args.error("second arg can't be a string"));
        }
        (View::Str(text), None) => {
            heap.charge(text.len())?;
            let number = from_text(&parse::to_ascii(text));
            let number =
                number.ok_or_else(|| value_error("complex() arg is a malformed string"))?;
            return heap.allocate(Object::Complex(number));
        }
        _ => {}
    }
    if let Some(own) = machine.ask_special(first, "__complex__", &[])? {
        let class = machine.heap.type_name(own);
        exact(&machine.heap, own)?.ok_or_else(|| {
            type_error(format!("__complex__ returned non-complex (type {class})"))
        })?;
        first = own;
    }
    // A real argument has no imaginary part to add, which keeps the sign of a zero.
    let mut parts = |value| match exact(&machine.heap, value)? {
        Some(number) => Ok((number.real, Some(number.imag))),
        // As for `float()`, the `__float__` of a subclass of `float` counts.
        None => {
            machine.try_real(value)?.map_or_else(|| machine.real(value), Ok).map(|it| (it, None))
        }
    };
    let (real, imag) = match (parts(first)?, second.map(parts).transpose()?) {
        ((a, b), None) => (a, b.unwrap_or(0.0)),
        ((a, b), Some((c, d))) => (d.map_or(a, |d| a - d), b.map_or(c, |b| c + b)),
    };
    machine.heap.allocate(Object::Complex(Complex { real, imag }))
}

fn from_text(text: &[u8]) -> Option<Complex> {
    let is_space = |it: char| matches!(it, ' ' | '\t'..='\r');
    let text = str::from_utf8(text).ok()?.trim_matches(is_space);
    let text = text
        .strip_prefix('(')
        .map_or(Some(text), |rest| rest.strip_suffix(')'))?
        .trim_matches(is_space);
    let float = |text: &str| parse::float(text.as_bytes()).filter(|_| !text.contains(is_space));
    let Some(text) = text.strip_suffix(['j', 'J']) else {
        return Some(Complex { real: float(text)?, imag: 0.0 });
    };
    let last_sign =
        text.rmatch_indices(['+', '-']).find(|(at, _)| !text[..*at].ends_with(['e', 'E']));
    let (real, imag) = text.split_at(last_sign.map_or(0, |(at, _)| at));
    let imag = match imag {
        "" | "+" => 1.0,
        "-" => -1.0,
        _ => float(imag)?,
    };
    Some(Complex { real: if real.is_empty() { 0.0 } else { float(real)? }, imag })
}

/// `format(number, spec)`, which is its `repr` for the default spec.
pub fn format(heap: &Heap, number: Complex, spec: &Spec) -> Result<String> {
    if spec.fill_char() == '0' || spec.align == Some(Align::AfterSign) {
        return Err(value_error(
            "Zero padding and '=' are not allowed in complex format specifier",
        ));
    }
    if let Some(kind) = spec.kind.filter(|kind| !"eEfFgGn".contains(*kind)) {
        return Err(value_error(format!(
            "Unknown format code '{kind}' for object of type 'complex'"
        )));
    }
    let part = |part: f64, sign| -> Result<String> {
        let kind = spec.kind.or(spec.precision.map(|_| 'g'));
        let text =
            super::format::format_float(heap, part, &Spec { sign, kind, width: 0, ..*spec })?;
        let is_whole = kind.is_none() && float_repr(part).ends_with(".0");
        Ok(if is_whole {
            text[..text.len() - if spec.alternate { 1 } else { 2 }].to_owned()
        } else {
            text
        })
    };
    let text = if spec.kind.is_none() && number.real.to_bits() == 0 {
        part(number.imag, spec.sign)? + "j"
    } else {
        let both = part(number.real, spec.sign)? + &part(number.imag, Some(Sign::Plus))? + "j";
        if spec.kind.is_none() { format!("({both})") } else { both }
    };
    spec.pad(heap, Align::Right, "", &text)
}
