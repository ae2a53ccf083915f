//! The module `math`.
//!
//! An agent must get the same answer at every place, so nothing here calls the host's C library for
//! a result that could be rounded. The common functions are correctly rounded, by `pxfm`, which is
//! all but always what CPython on Linux gives. The rest come from `libm`, or are [`composed`] of
//! those, whichever agrees with CPython more often. `journal/decisions/03-floats.md` has the measurements.

mod composed;
mod gamma;
pub mod integer;
pub mod sums;

use num_traits::Signed;

use super::convert::{big_to_float, float_to_int, scaled_to_float};
use super::{Int, exact_int, overflow, zero_division};
use crate::error::{Interrupt, Result, type_error, value_error};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const SOURCE: &str = include_str!("../math.py");

/// What a transcendental function costs, beyond its call.
pub const FUNCTION_FUEL: usize = 4;

pub const NATIVES: &[Native] = &[
    Native::function("math.acos", |m, args| unary(m, args, pxfm::f_acos)),
    Native::function("math.acosh", |m, args| unary(m, args, composed::acosh)),
    Native::function("math.asin", |m, args| unary(m, args, pxfm::f_asin)),
    Native::function("math.asinh", |m, args| unary(m, args, composed::asinh)),
    Native::function("math.atan", |m, args| unary(m, args, pxfm::f_atan)),
    Native::function("math.atan2", |m, args| binary(m, args, pxfm::f_atan2)),
    Native::function("math.atanh", |m, args| unary(m, args, libm::atanh)),
    Native::function("math.cbrt", |m, args| unary(m, args, libm::cbrt)),
    Native::function("math.ceil", |m, args| to_int(m, args, "__ceil__", f64::ceil)),
    Native::function("math.copysign", |m, args| binary(m, args, f64::copysign)),
    Native::function("math.cos", |m, args| unary(m, args, pxfm::f_cos)),
    Native::function("math.cosh", |m, args| growing(m, args, composed::cosh)),
    Native::function("math.degrees", |m, args| total(m, args, f64::to_degrees)),
    Native::function("math.erf", |m, args| unary(m, args, libm::erf)),
    Native::function("math.erfc", |m, args| unary(m, args, libm::erfc)),
    Native::function("math.exp", |m, args| growing(m, args, pxfm::f_exp)),
    Native::function("math.exp2", |m, args| growing(m, args, pxfm::f_exp2)),
    Native::function("math.expm1", |m, args| growing(m, args, libm::expm1)),
    Native::function("math.fabs", |m, args| total(m, args, f64::abs)),
    Native::function("math.floor", |m, args| to_int(m, args, "__floor__", f64::floor)),
    Native::function("math.fmod", |m, args| binary(m, args, |x, y| x % y)),
    Native::function("math.frexp", frexp),
    Native::function("math.gamma", |m, args| with_poles(m, args, gamma::gamma)),
    Native::function("math.isclose", isclose),
    Native::function("math.isfinite", |m, args| test(m, args, f64::is_finite)),
    Native::function("math.isinf", |m, args| test(m, args, f64::is_infinite)),
    Native::function("math.isnan", |m, args| test(m, args, f64::is_nan)),
    Native::function("math.ldexp", ldexp),
    Native::function("math.lgamma", |m, args| with_poles(m, args, gamma::log_gamma)),
    Native::function("math.log", log),
    Native::function("math.log10", |m, args| log_in_base(m, args, composed::log10)),
    Native::function("math.log1p", |m, args| unary(m, args, libm::log1p)),
    Native::function("math.log2", |m, args| log_in_base(m, args, pxfm::f_log2)),
    Native::function("math.modf", modf),
    Native::function("math.nextafter", |m, args| binary(m, args, libm::nextafter)),
    Native::function("math.pow", pow),
    Native::function("math.radians", |m, args| total(m, args, f64::to_radians)),
    Native::function("math.remainder", |m, args| binary(m, args, libm::remainder)),
    Native::function("math.sin", |m, args| unary(m, args, pxfm::f_sin)),
    Native::function("math.sinh", |m, args| growing(m, args, composed::sinh)),
    Native::function("math.sqrt", |m, args| unary(m, args, f64::sqrt)),
    Native::function("math.tan", |m, args| unary(m, args, pxfm::f_tan)),
    Native::function("math.tanh", |m, args| unary(m, args, composed::tanh)),
    Native::function("math.trunc", trunc),
    Native::function("math.ulp", |m, args| total(m, args, ulp)),
];

#[cold]
fn domain_error() -> Interrupt {
    value_error("math domain error")
}

#[cold]
fn range_error() -> Interrupt {
    overflow("math range error")
}

#[inline]
fn argument(machine: &mut Machine, args: Args<'_>) -> Result<f64> {
    let [x] = args.exactly()?;
    machine.heap.charge(FUNCTION_FUEL)?;
    machine.real(x)
}

/// A NaN that came from a number is an error, and so is an infinity that came from a finite one.
#[inline]
fn checked(
    machine: &mut Machine,
    x: f64,
    result: f64,
    on_infinity: fn() -> Interrupt,
) -> Result<Value> {
    if result.is_nan() && !x.is_nan() {
        return Err(domain_error());
    }
    if result.is_infinite() && x.is_finite() {
        return Err(on_infinity());
    }
    machine.heap.new_float(result)
}

/// For a function that is infinite only at a singularity.
#[inline]
fn unary(machine: &mut Machine, args: Args<'_>, function: fn(f64) -> f64) -> Result<Value> {
    let x = argument(machine, args)?;
    checked(machine, x, function(x), domain_error)
}

/// For a function that can overflow.
fn growing(machine: &mut Machine, args: Args<'_>, function: fn(f64) -> f64) -> Result<Value> {
    let x = argument(machine, args)?;
    checked(machine, x, function(x), range_error)
}

/// For a function that can overflow, and has a pole at zero and at each negative integer.
fn with_poles(machine: &mut Machine, args: Args<'_>, function: fn(f64) -> f64) -> Result<Value> {
    let x = argument(machine, args)?;
    if x <= 0.0 && x.fract() == 0.0 {
        return Err(domain_error());
    }
    checked(machine, x, function(x), range_error)
}

/// For a function that never raises.
fn total(machine: &mut Machine, args: Args<'_>, function: fn(f64) -> f64) -> Result<Value> {
    let result = function(argument(machine, args)?);
    machine.heap.new_float(result)
}

fn test(machine: &mut Machine, args: Args<'_>, predicate: fn(f64) -> bool) -> Result<Value> {
    Ok(Value::bool(predicate(argument(machine, args)?)))
}

fn two_arguments(machine: &mut Machine, args: Args<'_>) -> Result<(f64, f64)> {
    let [x, y] = args.exactly()?;
    machine.heap.charge(FUNCTION_FUEL)?;
    Ok((machine.real(x)?, machine.real(y)?))
}

fn binary(machine: &mut Machine, args: Args<'_>, function: fn(f64, f64) -> f64) -> Result<Value> {
    let (x, y) = two_arguments(machine, args)?;
    let result = function(x, y);
    if result.is_nan() && !x.is_nan() && !y.is_nan() {
        return Err(domain_error());
    }
    machine.heap.new_float(result)
}

fn pow(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (x, y) = two_arguments(machine, args)?;
    let result = pxfm::f_pow(x, y);
    if result.is_finite() || !x.is_finite() || !y.is_finite() {
        return machine.heap.new_float(result);
    }
    Err(if result.is_nan() || x == 0.0 { domain_error() } else { range_error() })
}

fn to_int(
    machine: &mut Machine,
    args: Args<'_>,
    method: &str,
    rounding: fn(f64) -> f64,
) -> Result<Value> {
    let [value] = args.exactly()?;
    if let Some(method) = machine.heap.special(value, method)? {
        return machine.delegate_method(method, value, &[]);
    }
    if let Some(int) = exact_int(&machine.heap, value)? {
        return Ok(int);
    }
    let rounded = rounding(machine.real(value)?);
    float_to_int(&mut machine.heap, rounded)
}

/// Unlike `floor` and `ceil`, it does not fall back on `__float__`.
fn trunc(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value] = args.exactly()?;
    let heap = &machine.heap;
    let is_number = super::Number::of(heap.plain_view(&value)?).is_some();
    if !is_number && heap.special(value, "__trunc__")?.is_none() {
        let class = heap.type_name(value);
        return Err(type_error(format!("type {class} doesn't define __trunc__ method")));
    }
    to_int(machine, args, "__trunc__", f64::trunc)
}

fn log(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([x], [base]) = args.bind([""], [""])?;
    let numerator = logarithm(machine, x, pxfm::f_log)?;
    match base.map(|base| logarithm(machine, base, pxfm::f_log)).transpose()? {
        None => machine.heap.new_float(numerator),
        Some(0.0) => Err(zero_division("float division by zero")),
        Some(denominator) => machine.heap.new_float(numerator / denominator),
    }
}

fn log_in_base(machine: &mut Machine, args: Args<'_>, function: fn(f64) -> f64) -> Result<Value> {
    let [x] = args.exactly()?;
    logarithm(machine, x, function).map(Value::float)
}

/// An integer too large for a float is split into a fraction and a power of two.
fn logarithm(machine: &mut Machine, value: Value, function: fn(f64) -> f64) -> Result<f64> {
    machine.heap.charge(FUNCTION_FUEL)?;
    let x = match Int::of(machine.heap.plain_view(&value)?) {
        Some(Int::Big(big)) if big.is_negative() => return Err(domain_error()),
        Some(Int::Big(big)) if big_to_float(big).is_err() => {
            super::big::charge(&machine.heap, super::big::words(big))?;
            let bits = big.bits() as i64;
            let (fraction, carry) = libm::frexp(scaled_to_float(big.magnitude(), -bits));
            return Ok(function(fraction) + function(2.0) * (bits + i64::from(carry)) as f64);
        }
        Some(int) => int.to_float()?,
        None => machine.real(value)?,
    };
    if x <= 0.0 { Err(domain_error()) } else { Ok(function(x)) }
}

fn frexp(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (fraction, exponent) = libm::frexp(argument(machine, args)?);
    let fraction = machine.heap.new_float(fraction)?;
    machine.heap.new_tuple([fraction, Value::int(exponent.into())])
}

fn ldexp(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [x, exponent] = args.exactly()?;
    let x = machine.real(x)?;
    let exponent = Int::read(&machine.heap, &exponent)?.clamped();
    checked(
        machine,
        x,
        libm::ldexp(x, exponent.clamp(i32::MIN.into(), i32::MAX.into()) as i32),
        range_error,
    )
}

fn modf(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (fraction, whole) = libm::modf(argument(machine, args)?);
    let parts = [machine.heap.new_float(fraction)?, machine.heap.new_float(whole)?];
    machine.heap.new_tuple(parts)
}

fn ulp(x: f64) -> f64 {
    match x.abs() {
        f64::INFINITY => f64::INFINITY,
        f64::MAX => f64::MAX - f64::MAX.next_down(),
        magnitude => magnitude.next_up() - magnitude,
    }
}

fn isclose(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([a, b], [relative, absolute]) = args.bind(["a", "b"], ["*rel_tol", "*abs_tol"])?;
    let (a, b) = (machine.real(a)?, machine.real(b)?);
    let relative = machine.real(relative.unwrap_or(Value::float(1e-9)))?;
    let absolute = machine.real(absolute.unwrap_or(Value::float(0.0)))?;
    if relative < 0.0 || absolute < 0.0 {
        return Err(value_error("tolerances must be non-negative"));
    }
    let tolerances = [(relative * a).abs(), (relative * b).abs(), absolute];
    let is_within = tolerances.iter().any(|&tolerance| (a - b).abs() <= tolerance);
    Ok(Value::bool(a == b || (a.is_finite() && b.is_finite() && is_within)))
}
