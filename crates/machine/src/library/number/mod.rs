//! Integers, floats and complex numbers.
//!
//! Every result is CPython's, bit for bit, but for the last digit of a transcendental function (see
//! [`math`]). An integer that fits 64 bits never touches a `BigInt`. Work on those that do not is
//! paid for beforehand, at the prices in [`big`].

mod big;
mod builtins;
pub mod complex;
mod convert;
mod float;
mod float_methods;
mod float_text;
mod format;
mod int;
mod int_methods;
pub mod math;
pub mod nan_payloads;
pub mod packed;
mod parse;
pub mod spec;

use std::borrow::Cow;
use std::cmp::Ordering;

pub use float_text::float_repr;
pub use format::{format, format_with, lay_out, repr, sign};
pub use int::small_binary;
use num_bigint::BigInt;
use num_traits::Signed;
pub use parse::{DECIMAL_DIGITS_MAX, too_many_digits};

use super::Native;
use crate::bytecode::{BinaryOp, UnaryOp};
use crate::error::{Interrupt, Result, raise, type_error};
use crate::heap::{Complex, Heap, Object, View};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[&[Native]] = &[
    builtins::NATIVES,
    complex::NATIVES,
    int_methods::NATIVES,
    float_methods::NATIVES,
    math::NATIVES,
    math::integer::NATIVES,
    math::sums::NATIVES,
];

/// An int or a bool, wherever it is stored.
#[derive(Clone, Copy)]
enum Int<'a> {
    Small(i64),
    Big(&'a BigInt),
}

#[derive(Clone, Copy)]
enum Number<'a> {
    Int(Int<'a>),
    Float(f64),
}

impl<'a> Int<'a> {
    #[inline]
    fn of(view: View<'a>) -> Option<Int<'a>> {
        match view {
            View::Int(small) => Some(Int::Small(small)),
            View::Bool(truth) => Some(Int::Small(truth.into())),
            View::BigInt(big) => Some(Int::Big(big)),
            _ => None,
        }
    }

    /// Raises `TypeError` unless the value is an instance of `int`.
    fn read(heap: &'a Heap, value: &'a Value) -> Result<Int<'a>> {
        Int::of(heap.plain_view(value)?).ok_or_else(|| heap.expected("int", *value))
    }

    fn to_big(self) -> Cow<'a, BigInt> {
        match self {
            Int::Small(small) => Cow::Owned(small.into()),
            Int::Big(big) => Cow::Borrowed(big),
        }
    }

    /// For a count, where one beyond 64 bits is as good as the largest that fits.
    fn clamped(self) -> i64 {
        match self {
            Int::Small(small) => small,
            Int::Big(big) if big.is_negative() => i64::MIN,
            Int::Big(_) => i64::MAX,
        }
    }

    #[inline]
    fn to_float(self) -> Result<f64> {
        match self {
            Int::Small(small) => Ok(small as f64),
            Int::Big(big) => convert::big_to_float(big),
        }
    }
}

impl<'a> Number<'a> {
    #[inline]
    fn of(view: View<'a>) -> Option<Number<'a>> {
        match view {
            View::Float(float) => Some(Number::Float(float)),
            _ => Int::of(view).map(Number::Int),
        }
    }

    #[inline]
    fn to_float(self) -> Result<f64> {
        match self {
            Number::Int(int) => int.to_float(),
            Number::Float(float) => Ok(float),
        }
    }
}

/// An operator on two plain values, or `None` unless both are numbers that have it.
pub fn binary(heap: &mut Heap, op: BinaryOp, left: Value, right: Value) -> Result<Option<Value>> {
    let (left_view, right_view) = (heap.view(&left)?, heap.view(&right)?);
    let (Some(left_number), Some(right_number)) = (Number::of(left_view), Number::of(right_view))
    else {
        let is_complex = |view| matches!(view, View::Other(Object::Complex(_)));
        let has_complex = is_complex(left_view) || is_complex(right_view);
        return if has_complex { complex::binary(heap, op, left, right) } else { Ok(None) };
    };
    match (op, left_view, right_view) {
        (BinaryOp::MatrixMultiply, ..) => return Ok(None),
        (BinaryOp::And, View::Bool(a), View::Bool(b)) => return Ok(Some(Value::bool(a & b))),
        (BinaryOp::Or, View::Bool(a), View::Bool(b)) => return Ok(Some(Value::bool(a | b))),
        (BinaryOp::Xor, View::Bool(a), View::Bool(b)) => return Ok(Some(Value::bool(a ^ b))),
        _ => {}
    }
    if let (Number::Int(_), Number::Int(_)) = (left_number, right_number) {
        return int::binary(heap, op, left, right).map(Some);
    }
    if !float::has_operator(op) {
        return Ok(None);
    }
    let (left, right) = (left_number.to_float()?, right_number.to_float()?);
    float::binary(heap, op, left, right).map(Some)
}

/// The sum of two plain integers. Anything else is a `TypeError`.
pub fn add_ints(heap: &mut Heap, left: Value, right: Value) -> Result<Value> {
    Int::read(heap, &left).and(Int::read(heap, &right))?;
    int::binary(heap, BinaryOp::Add, left, right)
}

/// `None` unless the plain value is a number that has this operator.
pub fn unary(machine: &mut Machine, op: UnaryOp, operand: Value) -> Result<Option<Value>> {
    match (op, Number::of(machine.heap.view(&operand)?)) {
        (_, Some(Number::Int(_))) => int::unary(&mut machine.heap, op, operand).map(Some),
        (UnaryOp::Negative, Some(Number::Float(float))) => machine.heap.new_float(-float).map(Some),
        (UnaryOp::Positive, Some(Number::Float(float))) => {
            Ok(Some(if float.is_nan() { operand } else { Value::float(float) }))
        }
        _ => match (op, machine.heap.object(operand)?) {
            (UnaryOp::Positive, Some(Object::Complex(_))) => Ok(Some(operand)),
            (UnaryOp::Negative, Some(&Object::Complex(Complex { real, imag }))) => machine
                .heap
                .allocate(Object::Complex(Complex { real: -real, imag: -imag }))
                .map(Some),
            _ => Ok(None),
        },
    }
}

/// The exact order of two numbers, which a NaN lacks; or `None` unless both are numbers.
#[inline]
pub fn order(left: View<'_>, right: View<'_>) -> Option<Option<Ordering>> {
    Some(match (Number::of(left)?, Number::of(right)?) {
        (Number::Int(left), Number::Int(right)) => Some(int::order(left, right)),
        (Number::Float(left), Number::Float(right)) => left.partial_cmp(&right),
        (Number::Int(left), Number::Float(right)) => convert::order(left, right),
        (Number::Float(left), Number::Int(right)) => {
            convert::order(right, left).map(Ordering::reverse)
        }
    })
}

/// The exact `int` that a bool or any other instance of `int` equals.
fn exact_int(heap: &Heap, value: Value) -> Result<Option<Value>> {
    match Int::of(heap.plain_view(&value)?) {
        Some(Int::Small(small)) => Ok(Some(Value::int(small))),
        Some(Int::Big(_)) => heap.plain(value).map(Some),
        None => Ok(None),
    }
}

#[cold]
fn overflow(message: &str) -> Interrupt {
    raise(Type::OverflowError, message)
}

#[cold]
fn zero_division(message: &str) -> Interrupt {
    raise(Type::ZeroDivisionError, message)
}

impl Machine {
    /// Whether [`DECIMAL_DIGITS_MAX`] applies to the running code. CPython's `decimal` is written in C and has
    /// no such limit, but ours keeps a coefficient as a string.
    fn limits_digits(&self) -> bool {
        self.frames
            .last()
            .is_none_or(|frame| self.program().module_of(frame.routine).name != "_pydecimal")
    }

    /// `operator.index(value)`: a plain int, perhaps a big one. May ask.
    #[inline]
    pub(crate) fn index(&mut self, value: Value) -> Result<Value> {
        if value.as_int().is_some() { Ok(value) } else { self.index_of_other(value) }
    }

    fn index_of_other(&mut self, value: Value) -> Result<Value> {
        if let Some(int) = exact_int(&self.heap, value)? {
            return Ok(int);
        }
        self.ask_int(value, "__index__")?.ok_or_else(|| {
            let class = self.heap.type_name(value);
            type_error(format!("'{class}' object cannot be interpreted as an integer"))
        })
    }

    /// The same, raising `OverflowError` beyond 64 bits. May ask.
    #[inline]
    pub(crate) fn index_i64(&mut self, value: Value) -> Result<i64> {
        let index = self.index(value)?.as_int();
        index.ok_or_else(|| overflow("Python int too large to convert to C ssize_t"))
    }

    /// A real number as a float, by `__float__` or `__index__` if need be. May ask.
    #[inline]
    pub(crate) fn real(&mut self, value: Value) -> Result<f64> {
        if let Some(float) = self.heap.float(self.heap.plain(value)?)? {
            return Ok(float);
        }
        self.try_real(value)?.ok_or_else(|| {
            type_error(format!("must be real number, not {}", self.heap.type_name(value)))
        })
    }

    fn try_real(&mut self, value: Value) -> Result<Option<f64>> {
        if let Some(answer) = self.ask_special(value, "__float__", &[])? {
            return self.heap.float(self.heap.plain(answer)?)?.map(Some).ok_or_else(|| {
                let class = self.heap.type_name(answer);
                type_error(format!("__float__ returned non-float (type {class})"))
            });
        }
        if let Some(number) = Number::of(self.heap.plain_view(&value)?) {
            return number.to_float().map(Some);
        }
        let Some(index) = self.ask_int(value, "__index__")? else { return Ok(None) };
        Int::read(&self.heap, &index)?.to_float().map(Some)
    }

    /// The value of a special method that must give an int, if the program defined it.
    fn ask_int(&mut self, value: Value, method: &str) -> Result<Option<Value>> {
        let Some(answer) = self.ask_special(value, method, &[])? else { return Ok(None) };
        exact_int(&self.heap, answer)?.map(Some).ok_or_else(|| {
            type_error(format!("{method} returned non-int (type {})", self.heap.type_name(answer)))
        })
    }
}
