//! The methods of `int`, which `bool` inherits.

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, Zero};

use super::{Int, big, int, overflow};
use crate::error::{Result, type_error, value_error};
use crate::heap::View;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::getter("int.real", itself),
    Native::getter("int.imag", |_, _| Ok(Value::int(0))),
    Native::getter("int.numerator", itself),
    Native::getter("int.denominator", |_, _| Ok(Value::int(1))),
    Native::method("int.conjugate", itself),
    Native::method("int.as_integer_ratio", as_integer_ratio),
    Native::method("int.bit_length", bit_length),
    Native::method("int.bit_count", bit_count),
    Native::method("int.to_bytes", to_bytes),
    Native::static_method("int.from_bytes", from_bytes),
    Native::method("int.__abs__", abs),
    Native::method("int.__ceil__", itself),
    Native::method("int.__float__", to_float),
    Native::method("int.__floor__", itself),
    Native::method("int.__index__", itself),
    Native::method("int.__int__", itself),
    Native::method("int.__round__", round_method),
    Native::method("int.__trunc__", itself),
];

/// Which is not quite the identity: it makes an int of a bool.
fn itself(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = args.exactly()?;
    machine.index(receiver)
}

fn abs(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = args.exactly()?;
    int::absolute(&mut machine.heap, receiver)
}

fn to_float(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = args.exactly()?;
    Int::read(&machine.heap, &receiver)?.to_float().map(Value::float)
}

fn as_integer_ratio(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let numerator = itself(machine, args)?;
    machine.heap.new_tuple([numerator, Value::int(1)])
}

fn bit_length(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = args.exactly()?;
    Ok(Value::int(match Int::read(&machine.heap, &receiver)? {
        Int::Small(small) => (u64::BITS - small.unsigned_abs().leading_zeros()).into(),
        Int::Big(big) => big.bits() as i64,
    }))
}

fn bit_count(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = args.exactly()?;
    Ok(Value::int(match Int::read(&machine.heap, &receiver)? {
        Int::Small(small) => small.unsigned_abs().count_ones().into(),
        Int::Big(big) => {
            big::charge(&machine.heap, big::words(big))?;
            big.magnitude().count_ones() as i64
        }
    }))
}

fn round_method(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([receiver], [places]) = args.bind([""], [""])?;
    round(machine, receiver, places)
}

pub fn round(machine: &mut Machine, number: Value, places: Option<Value>) -> Result<Value> {
    let number = machine.index(number)?;
    let places = machine.index(places.unwrap_or(Value::int(0)))?;
    let heap = &mut machine.heap;
    let places = Int::read(heap, &places)?.clamped();
    if places >= 0 {
        return Ok(number);
    }
    let number = Int::read(heap, &number)?.to_big();
    let rounded = big::round_to_tens(heap, &number, false, places.unsigned_abs())?;
    heap.new_int(rounded)
}

/// How an integer is laid out in bytes.
struct Layout {
    is_big_endian: bool,
    is_signed: bool,
}

impl Layout {
    fn read(machine: &mut Machine, order: Option<Value>, signed: Option<Value>) -> Result<Layout> {
        let is_signed = machine.truth(signed.unwrap_or(Value::FALSE))?;
        match order.as_ref().map_or(Ok("big"), |order| machine.heap.str(order))? {
            "big" => Ok(Layout { is_big_endian: true, is_signed }),
            "little" => Ok(Layout { is_big_endian: false, is_signed }),
            _ => Err(value_error("byteorder must be either 'little' or 'big'")),
        }
    }
}

fn to_bytes(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([receiver], [length, order, signed]) =
        args.bind([""], ["length", "byteorder", "*signed"])?;
    let length = machine.index_i64(length.unwrap_or(Value::int(1)))?;
    let layout = Layout::read(machine, order, signed)?;
    let length =
        usize::try_from(length).map_err(|_| value_error("length argument must be non-negative"))?;
    let number = Int::read(&machine.heap, &receiver)?.to_big();
    big::charge(&machine.heap, number.bits() / 8)?;
    let mut bytes = fewest_bytes(&number, layout.is_signed)?;
    // CPython 3.11 lets -1, like 0, fit in no bytes at all.
    if bytes.len() > length && !(number.is_negative() && number.bits() == 1) {
        return Err(overflow("int too big to convert"));
    }
    machine.heap.reserve(length)?;
    bytes.resize(length, if number.is_negative() { u8::MAX } else { 0 });
    if layout.is_big_endian {
        bytes.reverse();
    }
    machine.heap.new_bytes(bytes)
}

/// The least significant first.
fn fewest_bytes(number: &BigInt, is_signed: bool) -> Result<Vec<u8>> {
    match is_signed {
        _ if number.is_zero() => Ok(Vec::new()),
        true => Ok(number.to_signed_bytes_le()),
        false if number.is_negative() => Err(overflow("can't convert negative int to unsigned")),
        false => Ok(big::magnitude_bytes(number)),
    }
}

fn from_bytes(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([mut source], [order, signed]) = args.bind(["bytes"], ["byteorder", "*signed"])?;
    let layout = Layout::read(machine, order, signed)?;
    match machine.heap.view(&source)? {
        View::Bytes(_) => {}
        View::Int(_) | View::BigInt(_) | View::Bool(_) | View::Str(_) => {
            let class = machine.heap.type_name(source);
            return Err(type_error(format!("cannot convert '{class}' object to bytes")));
        }
        _ => source = machine.ask("_number_bytes", &[source])?,
    }
    let View::Bytes(bytes) = machine.heap.plain_view(&source)? else {
        return Err(machine.heap.expected("bytes", source));
    };
    big::charge(&machine.heap, bytes.len() as u64)?;
    let number = match (layout.is_signed, layout.is_big_endian) {
        (true, true) => BigInt::from_signed_bytes_be(bytes),
        (true, false) => BigInt::from_signed_bytes_le(bytes),
        (false, true) => BigInt::from_bytes_be(Sign::Plus, bytes),
        (false, false) => BigInt::from_bytes_le(Sign::Plus, bytes),
    };
    machine.heap.new_int(number)
}
