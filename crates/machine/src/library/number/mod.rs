//! Integers and floats.
#![allow(unused_variables)]

pub mod spec;

use super::Native;
use crate::bytecode::{BinaryOp, UnaryOp};
use crate::error::{Result, fault};
use crate::heap::View;
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[&[Native]] = &[];

/// An operator on two plain values, or `None` unless both are numbers that have it.
pub fn binary(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    Err(fault("not written yet"))
}

/// `None` unless the plain value is a number that has this operator.
pub fn unary(machine: &mut Machine, op: UnaryOp, operand: Value) -> Result<Option<Value>> {
    Err(fault("not written yet"))
}

/// The exact order of two numbers, which a NaN lacks; or `None` unless both are numbers.
pub fn order(left: View<'_>, right: View<'_>) -> Result<Option<Option<std::cmp::Ordering>>> {
    Err(fault("not written yet"))
}

/// `repr` of a plain bool, int or float.
pub fn repr(machine: &Machine, number: Value) -> Result<String> {
    Err(fault("not written yet"))
}

/// `format(number, spec)` for a plain bool, int or float.
pub fn format(machine: &Machine, number: Value, spec: &str) -> Result<String> {
    Err(fault("not written yet"))
}

/// The same with a parsed spec, which is how `%d`, `%f` and `%x` come here.
pub fn format_with(machine: &Machine, number: Value, spec: &spec::Spec) -> Result<String> {
    Err(fault("not written yet"))
}

/// `repr` of a float.
pub fn float_repr(number: f64) -> String {
    format!("{number:?}")
}

impl Machine {
    /// `operator.index(value)`: a plain int, perhaps a big one. May ask.
    pub(crate) fn index(&mut self, value: Value) -> Result<Value> {
        Err(fault("not written yet"))
    }

    /// The same, raising `OverflowError` beyond 64 bits. May ask.
    pub(crate) fn index_i64(&mut self, value: Value) -> Result<i64> {
        Err(fault("not written yet"))
    }

    /// A real number as a float, by `__float__` or `__index__` if need be. May ask.
    pub(crate) fn real(&mut self, value: Value) -> Result<f64> {
        Err(fault("not written yet"))
    }
}
