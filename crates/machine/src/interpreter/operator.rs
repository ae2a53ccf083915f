//! Operators and truth on any values.

use crate::bytecode::{BinaryOp, Comparison};
use crate::error::{Result, fault};
use crate::machine::Machine;
use crate::value::Value;

impl Machine {
    /// `bool(value)`. May ask.
    pub(crate) fn truth(&mut self, _value: Value) -> Result<bool> {
        Err(fault("not written yet"))
    }

    /// `left + right` and the rest, with reflection and `NotImplemented`. May ask.
    pub(crate) fn binary(&mut self, _op: BinaryOp, _left: Value, _right: Value) -> Result<Value> {
        Err(fault("not written yet"))
    }

    /// `left < right` and the rest, with reflection and `NotImplemented`. May ask.
    pub(crate) fn compare(
        &mut self,
        _op: Comparison,
        _left: Value,
        _right: Value,
    ) -> Result<Value> {
        Err(fault("not written yet"))
    }
}
