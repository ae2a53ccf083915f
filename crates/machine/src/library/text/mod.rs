//! Strings and bytes, and turning values into text.
#![allow(unused_variables)]

use super::Native;
use crate::bytecode::{BinaryOp, Conversion};
use crate::error::{Result, fault};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[&[Native]] = &[];

/// `+`, `*` and `%` with a plain string or bytes on either side, or `None`. May ask.
pub fn binary(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    Err(fault("not written yet"))
}

/// `text[key]` for a plain string or bytes. May ask.
pub fn get_item(machine: &mut Machine, text: Value, key: Value) -> Result<Value> {
    Err(fault("not written yet"))
}

/// `item in text` for a plain string or bytes. May ask.
pub fn contains(machine: &mut Machine, text: Value, item: Value) -> Result<bool> {
    Err(fault("not written yet"))
}

/// `repr(value)` as its built-in ancestor gives it, ignoring its own `__repr__`. May ask once.
pub fn builtin_repr(machine: &mut Machine, value: Value) -> Result<Value> {
    Err(fault("not written yet"))
}

/// The same for `str(value)`.
pub fn builtin_str(machine: &mut Machine, value: Value) -> Result<Value> {
    Err(fault("not written yet"))
}

/// The same for `format(value, spec)`.
pub fn builtin_format(machine: &mut Machine, value: Value, spec: Value) -> Result<Value> {
    Err(fault("not written yet"))
}

/// A `repr` for a report, cut off at about `bytes_max`. It uses no fuel, and never calls the program.
pub fn describe(machine: &Machine, value: Value, bytes_max: usize) -> Result<String> {
    Err(fault("not written yet"))
}

impl Machine {
    /// `repr(value)`. May ask once.
    pub(crate) fn repr(&mut self, value: Value) -> Result<Value> {
        Err(fault("not written yet"))
    }

    /// `str(value)`. May ask once.
    pub(crate) fn str(&mut self, value: Value) -> Result<Value> {
        Err(fault("not written yet"))
    }

    /// One field of an f-string. May ask.
    pub(crate) fn format(
        &mut self,
        value: Value,
        conversion: Conversion,
        spec: Value,
    ) -> Result<Value> {
        Err(fault("not written yet"))
    }
}
