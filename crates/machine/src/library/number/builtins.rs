//! The constructors of numbers, and the builtins that work on them.

use std::borrow::Cow;

use super::spec::Spec;
use super::{Int, Number, convert, exact_int, float_methods, format_with, int, int_methods, parse};
use crate::bytecode::BinaryOp;
use crate::error::{Result, type_error, value_error};
use crate::heap::{Heap, Object, View};
use crate::library::{Args, Native, text};
use crate::machine::Machine;
use crate::value::Value;

/// How much of a string that is not a number its error shows.
const QUOTED_BYTES_MAX: usize = 200;
/// Parsing makes several passes over its text.
const PARSED_BYTES_PER_FUEL: usize = 2;

pub const NATIVES: &[Native] = &[
    Native::constructor("bool()", new_bool),
    Native::constructor("int()", new_int),
    Native::constructor("float()", new_float),
    Native::function("abs", abs),
    Native::function("round", round),
    Native::function("divmod", divmod),
    Native::function("pow", pow),
    Native::function("bin", |machine, args| with_prefix(machine, args, 'b')),
    Native::function("oct", |machine, args| with_prefix(machine, args, 'o')),
    Native::function("hex", |machine, args| with_prefix(machine, args, 'x')),
];

fn new_bool(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([], [value]) = args.bind([], [""])?;
    machine.truth(value.unwrap_or(Value::FALSE)).map(Value::bool)
}

fn new_int(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    match args.bind([], ["", "base"])?.1 {
        [None, None] => Ok(Value::int(0)),
        [None, Some(_)] => Err(type_error("int() missing string argument")),
        [Some(value), None] => int_of(machine, value),
        [Some(value), Some(base)] => {
            let Some(base @ (0 | 2..=36)) = machine.index(base)?.as_int() else {
                return Err(value_error("int() base must be >= 2 and <= 36, or 0"));
            };
            let is_text = matches!(machine.heap.plain_view(&value)?, View::Str(_) | View::Bytes(_));
            let number = if is_text { int_of_text(machine, value, base as u32)? } else { None };
            number.ok_or_else(|| type_error("int() can't convert non-string with explicit base"))
        }
    }
}

fn int_of(machine: &mut Machine, value: Value) -> Result<Value> {
    if let Some(int) = machine.ask_int(value, "__int__")? {
        return Ok(int);
    }
    if let Some(int) = exact_int(&machine.heap, value)? {
        return Ok(int);
    }
    if let Some(float) = machine.heap.float(machine.heap.plain(value)?)? {
        return convert::float_to_int(&mut machine.heap, float);
    }
    if let Some(int) = machine.ask_int(value, "__index__")? {
        return Ok(int);
    }
    if let Some(truncated) = machine.ask_special(value, "__trunc__", &[])? {
        return machine.index(truncated);
    }
    int_of_text(machine, value, 10)?.ok_or_else(|| {
        type_error(format!(
            "int() argument must be a string, a bytes-like object or a real number, not '{}'",
            machine.heap.type_name(value)
        ))
    })
}

/// `None` unless the value is a string or bytes.
fn int_of_text(machine: &mut Machine, value: Value, base: u32) -> Result<Option<Value>> {
    let Some(text) = text_to_parse(&machine.heap, &value)? else { return Ok(None) };
    match parse::int(machine, &text, base)? {
        Some(parsed) => parsed.store(&mut machine.heap).map(Some),
        None => {
            let quoted = quote(machine, value)?;
            Err(value_error(format!("invalid literal for int() with base {base}: {quoted}")))
        }
    }
}

fn new_float(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([], [Some(value)]) = args.bind([], [""])? else { return Ok(Value::float(0.0)) };
    if machine.heap.float(value)?.is_some() {
        return Ok(value);
    }
    if let Some(float) = machine.try_real(value)? {
        return machine.heap.new_float(float);
    }
    let Some(text) = text_to_parse(&machine.heap, &value)? else {
        let class = machine.heap.type_name(value);
        return Err(
            args.error(&format!("argument must be a string or a real number, not '{class}'"))
        );
    };
    if let Some(float) = parse::float(&text) {
        return machine.heap.new_float(float);
    }
    Err(value_error(format!("could not convert string to float: {}", quote(machine, value)?)))
}

fn text_to_parse<'a>(heap: &'a Heap, value: &'a Value) -> Result<Option<Cow<'a, [u8]>>> {
    let pay = |bytes: usize| heap.charge(bytes / PARSED_BYTES_PER_FUEL);
    match heap.plain_view(value)? {
        View::Str(text) => pay(text.len()).map(|()| Some(parse::to_ascii(text))),
        _ => heap
            .bytes_like(*value)?
            .map(|bytes| pay(bytes.len()).map(|()| bytes.into()))
            .transpose(),
    }
}

fn quote(machine: &Machine, text: Value) -> Result<String> {
    text::describe(machine, machine.heap.plain(text)?, QUOTED_BYTES_MAX)
}

fn abs(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value] = args.exactly()?;
    if let Some(method) = machine.heap.special(value, "__abs__")? {
        return machine.delegate_method(method, value, &[]);
    }
    let view = machine.heap.plain_view(&value)?;
    if let View::Other(&Object::Complex(number)) = view {
        return super::complex::absolute(number, &mut machine.heap);
    }
    match Number::of(view) {
        Some(Number::Int(_)) => int::absolute(&mut machine.heap, value),
        Some(Number::Float(float)) => machine.heap.new_float(float.abs()),
        None => {
            let class = machine.heap.type_name(value);
            Err(type_error(format!("bad operand type for abs(): '{class}'")))
        }
    }
}

fn round(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([value], [places]) = args.bind(["number"], ["ndigits"])?;
    let places = places.filter(|places| !places.is_none());
    if let Some(method) = machine.heap.special(value, "__round__")? {
        return machine.delegate_method(method, value, places.as_slice());
    }
    match Number::of(machine.heap.plain_view(&value)?) {
        Some(Number::Int(_)) => int_methods::round(machine, value, places),
        Some(Number::Float(float)) => float_methods::round(machine, float, places),
        None => {
            let class = machine.heap.type_name(value);
            Err(type_error(format!("type {class} doesn't define __round__ method")))
        }
    }
}

fn divmod(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [dividend, divisor] = args.exactly()?;
    machine.binary(BinaryOp::DivMod, dividend, divisor)
}

fn pow(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([base, exponent], [modulus]) = args.bind(["base", "exp"], ["mod"])?;
    let Some(modulus) = modulus.filter(|modulus| !modulus.is_none()) else {
        return machine.binary(BinaryOp::Power, base, exponent);
    };
    // With three arguments there is no reflection: `__rpow__` is never tried.
    let answer = machine.ask_special(base, "__pow__", &[exponent, modulus])?;
    if let Some(answer) = answer.filter(|&answer| answer != Value::NOT_IMPLEMENTED) {
        return Ok(answer);
    }
    for operand in [base, exponent, modulus] {
        if let View::Other(Object::Complex(_)) = machine.heap.plain_view(&operand)? {
            return Err(value_error("complex modulo"));
        }
        if Int::of(machine.heap.plain_view(&operand)?).is_none() {
            return Err(args.error("3rd argument not allowed unless all arguments are integers"));
        }
    }
    int::power_modulo(&mut machine.heap, [base, exponent, modulus])
}

fn with_prefix(machine: &mut Machine, args: Args<'_>, kind: char) -> Result<Value> {
    let [value] = args.exactly()?;
    let int = machine.index(value)?;
    let spec = Spec { alternate: true, kind: Some(kind), ..Spec::default() };
    let text = format_with(machine, int, &spec)?;
    machine.heap.new_str(text)
}
