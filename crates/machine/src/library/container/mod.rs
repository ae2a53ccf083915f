//! Lists, tuples, dicts, sets, ranges and slices, and iterating over anything.
#![allow(unused_variables)]

pub mod slice;

use super::Native;
use crate::bytecode::{BinaryOp, Comparison};
use crate::error::{Result, fault};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[&[Native]] = &[];

/// An operator with a plain list, tuple, dict, set or view on either side, or `None`. May ask.
pub fn binary(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    Err(fault("not written yet"))
}

/// `left += right` and the rest where it changes the plain `left`, which it returns; or `None`. May delegate.
pub fn in_place(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    Err(fault("not written yet"))
}

/// A comparison of two plain values of any built-in types, or `None` if they have none. May ask.
pub fn compare(
    machine: &mut Machine,
    op: Comparison,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    Err(fault("not written yet"))
}

/// `container[key]` for any plain value. May ask.
pub fn get_item(machine: &mut Machine, container: Value, key: Value) -> Result<Value> {
    Err(fault("not written yet"))
}

/// `container[key] = value` for any plain value. May ask.
pub fn set_item(machine: &mut Machine, container: Value, key: Value, value: Value) -> Result<()> {
    Err(fault("not written yet"))
}

/// `del container[key]` for any plain value. May ask.
pub fn delete_item(machine: &mut Machine, container: Value, key: Value) -> Result<()> {
    Err(fault("not written yet"))
}

/// `item in container` for anything without a `__contains__` of the program's. May ask.
pub fn contains(machine: &mut Machine, container: Value, item: Value) -> Result<bool> {
    Err(fault("not written yet"))
}

/// The length of a plain value, if it has one.
pub fn length(machine: &Machine, value: Value) -> Result<Option<u64>> {
    Err(fault("not written yet"))
}

/// An iterator over a plain value, if it is iterable. An iterator or a generator is its own.
pub fn builtin_iter(machine: &mut Machine, value: Value) -> Result<Option<Value>> {
    Err(fault("not written yet"))
}

impl Machine {
    /// `len(value)`. May ask.
    pub(crate) fn length(&mut self, value: Value) -> Result<u64> {
        Err(fault("not written yet"))
    }

    /// `iter(value)`. May ask.
    pub(crate) fn iterate(&mut self, value: Value) -> Result<Value> {
        Err(fault("not written yet"))
    }

    /// The next item of any iterator. It may ask, and it advances the iterator, so nothing may ask after it.
    pub(crate) fn next(&mut self, iterator: Value) -> Result<Option<Value>> {
        Err(fault("not written yet"))
    }

    /// All the items of any iterable. It asks once for all but a plain container, so more questions may follow.
    pub(crate) fn collect(&mut self, iterable: Value) -> Result<Vec<Value>> {
        Err(fault("not written yet"))
    }
}
