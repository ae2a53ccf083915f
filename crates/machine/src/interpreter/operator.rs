//! Operators on any values: the program's special methods first, then the built-in meaning.
//! `arithmetic.rs` has the order in which the two operands of `+` and its like are asked.

use super::slots::accepts;
use super::stand_in::is_same_object;
use crate::bytecode::{BinaryOp, Comparison, UnaryOp};
use crate::error::{Result, key_error, type_error};
use crate::heap::{Object, View};
use crate::library::{container, number, text};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub(super) struct Spelling {
    pub op: BinaryOp,
    pub symbol: &'static str,
    pub forward: &'static str,
    pub reflected: &'static str,
    pub in_place: &'static str,
    /// The forward and in-place names as values, for the fast tier.
    pub names: [Value; 2],
}

macro_rules! spellings {
    ($($op:ident $symbol:literal $name:literal,)*) => {
        /// In the order of [`BinaryOp`].
        pub(super) const SPELLINGS: &[Spelling] = &[$(Spelling {
            op: BinaryOp::$op,
            symbol: $symbol,
            forward: concat!("__", $name, "__"),
            reflected: concat!("__r", $name, "__"),
            in_place: concat!("__i", $name, "__"),
            names: [Value::name(concat!("__", $name, "__")), Value::name(concat!("__i", $name, "__"))],
        },)*];
    };
}

spellings! {
    Add "+" "add",
    Subtract "-" "sub",
    Multiply "*" "mul",
    MatrixMultiply "@" "matmul",
    Divide "/" "truediv",
    FloorDivide "//" "floordiv",
    Modulo "%" "mod",
    Power "** or pow()" "pow",
    ShiftLeft "<<" "lshift",
    ShiftRight ">>" "rshift",
    And "&" "and",
    Or "|" "or",
    Xor "^" "xor",
    DivMod "divmod()" "divmod",
}

pub(super) fn unary_spelling(op: UnaryOp) -> (&'static str, &'static str) {
    match op {
        UnaryOp::Negative => ("-", "__neg__"),
        UnaryOp::Positive => ("+", "__pos__"),
        UnaryOp::Invert => ("~", "__invert__"),
    }
}

impl Machine {
    /// `bool(value)`. May ask.
    pub(crate) fn truth(&mut self, value: Value) -> Result<bool> {
        if let Some(answer) = self.ask_special(value, "__bool__", &[])? {
            return match self.heap.view(&answer)? {
                View::Bool(truth) => Ok(truth),
                _ => Err(self.heap.expected("__bool__ to return bool", answer)),
            };
        }
        let plain = self.heap.plain(value)?;
        Ok(match self.heap.view(&plain)? {
            View::None => false,
            View::Bool(truth) => truth,
            View::Int(number) => number != 0,
            View::Float(number) => number != 0.0,
            View::Other(Object::Complex(number)) => number.real != 0.0 || number.imag != 0.0,
            _ if self.heap.special(value, "__len__")?.is_some() => self.length(value)? != 0,
            View::Range(range) => range.len() != 0,
            _ => container::length(self, plain)? != Some(0),
        })
    }

    pub(super) fn unary(&mut self, op: UnaryOp, operand: Value) -> Result<Value> {
        let (symbol, name) = unary_spelling(op);
        if let Some(method) = self.heap.special(operand, name)? {
            return self.delegate_method(method, operand, &[]);
        }
        number::unary(self, op, self.heap.plain(operand)?)?.ok_or_else(|| {
            let class = self.heap.type_name(operand);
            type_error(format!("bad operand type for unary {symbol}: '{class}'"))
        })
    }

    pub(super) fn plain_binary(
        &mut self,
        op: BinaryOp,
        left: Value,
        right: Value,
    ) -> Result<Option<Value>> {
        if let Some(value) = number::binary(&mut self.heap, op, left, right)? {
            return Ok(Some(value));
        }
        if let Some(value) = text::binary(self, op, left, right)? {
            return Ok(Some(value));
        }
        container::binary(self, op, left, right)
    }

    /// The value of a special method, unless it is missing or gives `NotImplemented`.
    pub(super) fn try_special(
        &mut self,
        receiver: Value,
        name: &str,
        other: Value,
    ) -> Result<Option<Value>> {
        let answer = self.ask_special(receiver, name, &[other])?;
        Ok(answer.filter(|answer| *answer != Value::NOT_IMPLEMENTED))
    }

    pub(super) fn builtin_in_place(
        &mut self,
        op: BinaryOp,
        left: Value,
        right: Value,
    ) -> Result<Option<Value>> {
        let plain = self.heap.plain(left)?;
        let name = SPELLINGS[op as usize].in_place;
        if plain == left {
            return container::in_place(self, op, left, right);
        }
        if !crate::cpython::exists_in_cpython(self.heap.builtin_type_of(left)?, name) {
            return Ok(None);
        }
        // The plain operator would give back the plain value, where the instance is wanted.
        let name = self.heap.new_str(name)?;
        let answer = self.ask("_in_place_within", &[left, name, right])?;
        Ok((answer != Value::NOT_IMPLEMENTED).then_some(answer))
    }

    /// `left < right` and the rest, with reflection and `NotImplemented`. May ask.
    pub(crate) fn compare(&mut self, op: Comparison, left: Value, right: Value) -> Result<Value> {
        let value = match self.heap.may_override(left)? || self.heap.may_override(right)? {
            true => self.overloaded_compare(op, left, right)?,
            false => container::compare(self, op, left, right)?,
        };
        match (value, op) {
            (Some(value), _) => Ok(value),
            (None, Comparison::Equal) => Ok(Value::bool(is_same_object(&self.heap, left, right)?)),
            (None, Comparison::NotEqual) => {
                Ok(Value::bool(!is_same_object(&self.heap, left, right)?))
            }
            (None, _) => Err(container::incomparable(&self.heap, op, left, right)),
        }
    }

    fn overloaded_compare(
        &mut self,
        op: Comparison,
        left: Value,
        right: Value,
    ) -> Result<Option<Value>> {
        let (left_class, right_class) = (self.heap.class_of(left)?, self.heap.class_of(right)?);
        let mut sides = [(op, left, right), (op.reflected(), right, left)];
        if left_class != right_class && self.heap.is_subclass(right_class, left_class)? {
            sides.reverse();
        }
        for (op, receiver, other) in sides {
            let name = op.method();
            let value = match self.heap.special(receiver, name)? {
                Some(_) => self.try_special(receiver, name, other)?,
                None => self.builtin_compare(op, receiver, other)?,
            };
            if value.is_some() {
                return Ok(value);
            }
        }
        Ok(None)
    }

    /// The comparison method that the receiver inherits from its built-in ancestor.
    pub(super) fn builtin_compare(
        &mut self,
        op: Comparison,
        receiver: Value,
        other: Value,
    ) -> Result<Option<Value>> {
        let (left, right) = (self.heap.plain(receiver)?, self.heap.plain(other)?);
        let right = match self.heap.builtin_type_of(left)? {
            Type::DictKeys | Type::DictItems
                if right != other && accepts(&self.heap, left, right)? =>
            {
                let symbol = self.heap.new_str(op.symbol())?;
                return self.ask("_compare_as_sets", &[symbol, left, other]).map(Some);
            }
            Type::MemoryView if !matches!(op, Comparison::Equal | Comparison::NotEqual) => {
                return Ok(None);
            }
            // These two compare themselves with any buffer, such as an `array`.
            Type::MemoryView
                if self.heap.may_override(right)? && self.heap.copy_of_bytes(right)?.is_some() =>
            {
                let symbol = self.heap.new_str(op.symbol())?;
                return self.ask("_compare_buffers", &[symbol, left, right]).map(Some);
            }
            Type::ByteArray if self.heap.may_override(right)? => {
                match self.heap.copy_of_bytes(right)? {
                    Some(bytes) => self.heap.new_bytes(bytes)?,
                    None => right,
                }
            }
            _ => right,
        };
        if !self.heap.may_override(left)? {
            let accepts = accepts(&self.heap, left, right)?;
            return if accepts { container::compare(self, op, left, right) } else { Ok(None) };
        }
        match op {
            Comparison::NotEqual if self.heap.special(receiver, "__eq__")?.is_some() => {
                let Some(equal) = self.try_special(receiver, "__eq__", other)? else {
                    return Ok(None);
                };
                Ok(Some(Value::bool(!self.truth(equal)?)))
            }
            Comparison::Equal | Comparison::NotEqual if receiver == other => {
                Ok(Some(Value::bool(op == Comparison::Equal)))
            }
            _ => Ok(None),
        }
    }

    /// `item in container`. May ask.
    pub(crate) fn contains(&mut self, container: Value, item: Value) -> Result<bool> {
        match self.ask_special(container, "__contains__", &[item])? {
            Some(answer) => self.truth(answer),
            None => container::contains(self, container, item),
        }
    }

    pub(super) fn get_item(&mut self, container: Value, key: Value) -> Result<Value> {
        if let Some(method) = self.heap.special(container, "__getitem__")? {
            return self.delegate_method(method, container, &[key]);
        }
        if self.heap.builtin_type_of(container)? == Type::Type {
            return self.delegate("_subscript_class", &[container, key]);
        }
        self.builtin_get_item(container, key)
    }

    pub(super) fn builtin_get_item(&mut self, container: Value, key: Value) -> Result<Value> {
        let plain = self.heap.plain(container)?;
        let View::Dict(_) = self.heap.view(&plain)? else {
            return container::get_item(self, plain, key);
        };
        match (self.lookup_key(plain, key)?, self.heap.special(container, "__missing__")?) {
            (Some(value), _) => Ok(value),
            (None, Some(method)) => self.delegate_method(method, container, &[key]),
            (None, None) => Err(key_error(key)),
        }
    }

    pub(super) fn set_item(&mut self, container: Value, key: Value, value: Value) -> Result<()> {
        match self.heap.special(container, "__setitem__")? {
            Some(method) => self.delegate_method(method, container, &[key, value]),
            None => container::set_item(self, self.heap.plain(container)?, key, value),
        }
    }

    pub(super) fn delete_item(&mut self, container: Value, key: Value) -> Result<()> {
        match self.heap.special(container, "__delitem__")? {
            Some(method) => self.delegate_method(method, container, &[key]),
            None => container::delete_item(self, self.heap.plain(container)?, key),
        }
    }
}
