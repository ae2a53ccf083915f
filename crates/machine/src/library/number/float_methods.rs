//! The methods of `float`.

use num_bigint::BigInt;
use num_traits::float::FloatCore;

use super::convert::float_to_int;
use super::{Int, float, float_text, overflow, parse};
use crate::error::{Result, value_error};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::getter("float.real", itself),
    Native::getter("float.imag", |_, _| Ok(Value::float(0.0))),
    Native::method("float.conjugate", itself),
    Native::method("float.as_integer_ratio", as_integer_ratio),
    Native::method("float.is_integer", |machine, args| {
        Ok(Value::bool(receiver(machine, args)?.fract() == 0.0))
    }),
    Native::method("float.hex", hex),
    Native::static_method("float.fromhex", fromhex),
    Native::method("float.__abs__", |machine, args| {
        let result = receiver(machine, args)?.abs();
        machine.heap.new_float(result)
    }),
    Native::method("float.__ceil__", |machine, args| to_int(machine, args, f64::ceil)),
    Native::method("float.__float__", itself),
    Native::method("float.__floor__", |machine, args| to_int(machine, args, f64::floor)),
    Native::method("float.__int__", |machine, args| to_int(machine, args, f64::trunc)),
    Native::method("float.__round__", round_method),
    Native::method("float.__trunc__", |machine, args| to_int(machine, args, f64::trunc)),
];

/// The receiver of a method that takes no arguments.
fn receiver(machine: &Machine, args: Args<'_>) -> Result<f64> {
    let [receiver] = args.exactly()?;
    machine.heap.float(receiver)?.ok_or_else(|| args.error("needs a float"))
}

fn itself(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    receiver(machine, args).map(|_| args.positional[0])
}

fn to_int(machine: &mut Machine, args: Args<'_>, rounding: fn(f64) -> f64) -> Result<Value> {
    let whole = rounding(receiver(machine, args)?);
    float_to_int(&mut machine.heap, whole)
}

fn as_integer_ratio(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let number = receiver(machine, args)?;
    if number.is_nan() {
        return Err(value_error("cannot convert NaN to integer ratio"));
    }
    if number.is_infinite() {
        return Err(overflow("cannot convert Infinity to integer ratio"));
    }
    let heap = &mut machine.heap;
    if number.fract() == 0.0 {
        let whole = float_to_int(heap, number)?;
        return heap.new_tuple([whole, Value::int(1)]);
    }
    let (mantissa, exponent, sign) = FloatCore::integer_decode(number);
    let twos = mantissa.trailing_zeros();
    let numerator = Value::int((mantissa >> twos) as i64 * i64::from(sign));
    let denominator =
        heap.new_int(BigInt::from(1) << (u32::from(exponent.unsigned_abs()) - twos))?;
    heap.new_tuple([numerator, denominator])
}

fn hex(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    const HEX_FUEL: usize = 20;
    machine.heap.charge(HEX_FUEL)?;
    machine.heap.new_str(float_text::hex(receiver(machine, args)?))
}

fn fromhex(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text] = args.exactly()?;
    let text = machine.heap.str(&text)?;
    machine.heap.charge(text.len())?;
    let number = parse::hex_float(text)?.map(|it| machine.heap.new_float(it)).transpose()?;
    number.ok_or_else(|| value_error("invalid hexadecimal floating-point string"))
}

fn round_method(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([receiver], [places]) = args.bind([""], [""])?;
    let number = machine.heap.float(receiver)?.ok_or_else(|| args.error("needs a float"))?;
    round(machine, number, places.filter(|places| !places.is_none()))
}

pub fn round(machine: &mut Machine, number: f64, places: Option<Value>) -> Result<Value> {
    let Some(places) = places else {
        return float_to_int(&mut machine.heap, number.round_ties_even());
    };
    let places = machine.index(places)?;
    let places = Int::read(&machine.heap, &places)?.clamped();
    float::round(&machine.heap, number, places).map(Value::float)
}
