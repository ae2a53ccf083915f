//! Whose method performs `left + right`, `left += right` and their like.
//!
//! The language reference says that the left operand is asked, and then the right. CPython's rule has
//! more to it, and a subclass of a built-in type can tell. So this follows CPython's own structure.
//! A class has at most one *handler* for an operator, which serves it on either side. Sequences have
//! none for `+` and `*`: they are joined or repeated only once both operands' handlers have declined.

use super::operator::{SPELLINGS, Spelling};
use super::slots::accepts;
use crate::bytecode::{BinaryOp, Origin};
use crate::error::{Interrupt, Result, type_error};
use crate::heap::Object;
use crate::library::container;
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// A class of the library's has this attribute if it stands for a sequence that is written in C.
pub const SEQUENCE_MARK: &str = "_repeat__";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Handler {
    /// The one that a built-in class has, and that its subclasses inherit.
    Builtin(Type),
    /// The class defines the forward or the reflected method, and this calls them by name.
    Methods,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Left,
    Right,
}

#[derive(Clone, Copy)]
pub(super) struct Operation {
    pub op: BinaryOp,
    pub left: Value,
    pub right: Value,
    pub is_in_place: bool,
}

impl Operation {
    /// The operand on this side, and the other.
    fn seen_from(self, side: Side) -> (Value, Value) {
        if side == Side::Left { (self.left, self.right) } else { (self.right, self.left) }
    }

    fn spelling(self) -> &'static Spelling {
        &SPELLINGS[self.op as usize]
    }

    fn is_for_sequences(self) -> bool {
        matches!(self.op, BinaryOp::Add | BinaryOp::Multiply)
    }
}

/// Returns from the function if an attempt has given a value.
macro_rules! attempt {
    ($outcome:expr) => {
        if let Some(value) = $outcome? {
            return Ok(value.into());
        }
    };
}

impl Machine {
    /// `left + right` and the rest. May ask.
    pub(crate) fn binary(&mut self, op: BinaryOp, left: Value, right: Value) -> Result<Value> {
        let operation = Operation { op, left, right, is_in_place: false };
        if !self.heap.may_override(left)? && !self.heap.may_override(right)? {
            attempt!(self.plain_binary(op, left, right));
            return self.last_resort(operation);
        }
        attempt!(self.ask_handlers(operation));
        match self.inherits_sequence_method(operation, left)? {
            true => self.join_or_repeat(operation, Side::Left),
            false => self.repeat_right(operation),
        }
    }

    /// `left += right` and the rest. May ask or delegate.
    pub(super) fn in_place(&mut self, op: BinaryOp, left: Value, right: Value) -> Result<Value> {
        let operation = Operation { op, left, right, is_in_place: true };
        if !self.heap.may_override(left)? && !self.heap.may_override(right)? {
            attempt!(self.builtin_in_place(op, left, right));
            attempt!(self.plain_binary(op, left, right));
            return self.last_resort(operation);
        }
        let name = operation.spelling().in_place;
        let is_sequence = operation.is_for_sequences() && self.is_sequence(left)?;
        let is_immutable =
            matches!(self.heap.builtin_type_of(left)?, Type::Tuple | Type::Str | Type::Bytes);
        let grows = is_sequence && !is_immutable && !self.defines(left, name)?;
        if !grows {
            attempt!(self.in_place_method(operation));
        }
        // A subclass extends itself before anybody is asked. The built-in class does so last.
        if !(grows && op == BinaryOp::Add && self.is_of_subclass(left)?) {
            attempt!(self.ask_handlers(operation));
        }
        if grows {
            self.in_place_method(operation)?.ok_or_else(|| self.bad_operands(operation))
        } else if self.inherits_sequence_method(operation, left)? {
            self.join_or_repeat(operation, Side::Left)
        } else if self.heap.may_override(left)? {
            self.last_resort(operation)
        } else {
            self.repeat_right(operation)
        }
    }

    fn in_place_method(&mut self, operation: Operation) -> Result<Option<Value>> {
        let (Operation { op, left, right, .. }, name) = (operation, operation.spelling().in_place);
        match self.heap.special(left, name)? {
            Some(_) => self.try_special(left, name, right),
            None => self.builtin_in_place(op, left, right),
        }
    }

    fn ask_handlers(&mut self, operation: Operation) -> Result<Option<Value>> {
        let Operation { left, right, .. } = operation;
        let (left_class, right_class) = (self.heap.class_of(left)?, self.heap.class_of(right)?);
        let of_left = self.handler(operation, left)?;
        let of_right =
            if left_class == right_class { None } else { self.handler(operation, right)? };
        let mut order = [(Side::Left, of_left), (Side::Right, of_right)];
        if of_right.is_some() && self.heap.is_subclass(right_class, left_class)? {
            let reflection = |value| self.heap.special(value, operation.spelling().reflected);
            if of_left != of_right || reflection(left)? != reflection(right)? {
                order.reverse();
            }
        }
        for (side, _) in order.into_iter().filter(|(_, handler)| handler.is_some()) {
            attempt!(self.method_on(operation, side));
        }
        Ok(None)
    }

    fn handler(&self, operation: Operation, value: Value) -> Result<Option<Handler>> {
        let Spelling { forward, reflected, .. } = operation.spelling();
        if self.defines(value, forward)? || self.defines(value, reflected)? {
            return Ok(Some(Handler::Methods));
        }
        let class = self.heap.builtin_type_of(value)?;
        let has_none = operation.is_for_sequences() && self.is_sequence(value)?;
        Ok((!has_none).then_some(Handler::Builtin(class)))
    }

    /// Calls the forward method of the left operand, or the reflected one of the right, inherited or not.
    fn method_on(&mut self, operation: Operation, side: Side) -> Result<Option<Value>> {
        let ((receiver, other), spelling) = (operation.seen_from(side), operation.spelling());
        let name = if side == Side::Left { spelling.forward } else { spelling.reflected };
        match self.defines(receiver, name)? {
            true => self.try_special(receiver, name, other),
            false => self.builtin_method_on(operation, side),
        }
    }

    /// The same for the method of the operand's built-in ancestor.
    pub(super) fn builtin_method_on(
        &mut self,
        operation: Operation,
        side: Side,
    ) -> Result<Option<Value>> {
        let (Operation { op, left, right, .. }, (receiver, other)) =
            (operation, operation.seen_from(side));
        if operation.is_for_sequences() && self.is_sequence(receiver)? {
            let exists = (op, side) != (BinaryOp::Add, Side::Right);
            return exists.then(|| self.join_or_repeat(operation, side)).transpose();
        }
        let class = self.heap.builtin_type_of(receiver)?;
        match class {
            Type::DictKeys | Type::DictItems => container::binary(self, op, left, right),
            Type::Str | Type::Bytes | Type::ByteArray => {
                let formats = op == BinaryOp::Modulo && self.heap.builtin_type_of(left)? == class;
                if formats { self.format_percent(left, right) } else { Ok(None) }
            }
            Type::MemoryView => Ok(None),
            _ if !accepts(&self.heap, receiver, other)? => Ok(None),
            // Like `dict(value)`, this asks a subclass that has its own order for its keys and values.
            Type::Dict
                if op == BinaryOp::Or
                    && (self.defines(left, "__iter__")? || self.defines(right, "__iter__")?) =>
            {
                self.ask("_dict_union_in_own_order", &[left, right]).map(Some)
            }
            _ => self.plain_binary(op, self.heap.plain(left)?, self.heap.plain(right)?),
        }
    }

    fn format_percent(&mut self, template: Value, operand: Value) -> Result<Option<Value>> {
        let text = self.plain_binary(BinaryOp::Modulo, self.heap.plain(template)?, operand)?;
        let is_itself =
            self.heap.str(&template).is_ok_and(|it| !it.is_empty() && !it.contains('%'));
        Ok(if is_itself { Some(template) } else { text })
    }

    /// What the sequence on this side does for `+` or `*`. It never declines.
    fn join_or_repeat(&mut self, operation: Operation, side: Side) -> Result<Value> {
        let (sequence, other) = operation.seen_from(side);
        let value = if self.heap.special(sequence, SEQUENCE_MARK)?.is_some() {
            let name = if operation.op == BinaryOp::Add { "__add__" } else { "__mul__" };
            let name = if self.defines(sequence, name)? { SEQUENCE_MARK } else { name };
            self.try_special(sequence, name, other)?
        } else if operation.op == BinaryOp::Add {
            self.plain_binary(operation.op, self.heap.plain(sequence)?, self.heap.plain(other)?)?
        } else if container::is_index(&self.heap, other)? {
            let count = self.index(other)?;
            self.plain_binary(operation.op, self.heap.plain(sequence)?, count)?
        } else {
            None
        };
        value.ok_or_else(|| self.bad_operands(operation))
    }

    fn repeat_right(&mut self, operation: Operation) -> Result<Value> {
        let repeats = operation.op == BinaryOp::Multiply
            && self.inherits_sequence_method(operation, operation.right)?;
        if repeats {
            self.join_or_repeat(operation, Side::Right)
        } else {
            self.last_resort(operation)
        }
    }

    /// `int | None`, or else the error.
    fn last_resort(&mut self, operation: Operation) -> Result<Value> {
        let Operation { op, left, right, .. } = operation;
        match (op, self.heap.builtin_type_of(left)?, self.heap.builtin_type_of(right)?) {
            (BinaryOp::Or, Type::Type, Type::Type | Type::None)
            | (BinaryOp::Or, Type::None, Type::Type) => self.ask("_union", &[left, right]),
            _ => Err(self.bad_operands(operation)),
        }
    }

    fn bad_operands(&self, operation: Operation) -> Interrupt {
        let [left, right] = [operation.left, operation.right].map(|it| self.heap.type_name(it));
        let symbol = match (operation.spelling().symbol, operation.is_in_place) {
            (symbol, true) => format!("{}=", symbol.trim_end_matches(" or pow()")),
            (symbol, false) => symbol.to_owned(),
        };
        type_error(format!("unsupported operand type(s) for {symbol}: '{left}' and '{right}'"))
    }

    fn is_sequence(&self, value: Value) -> Result<bool> {
        use Type::{ByteArray, Bytes, List, Str, Tuple};
        Ok(matches!(self.heap.builtin_type_of(value)?, List | Tuple | Str | Bytes | ByteArray)
            || self.heap.special(value, SEQUENCE_MARK)?.is_some())
    }

    /// Whether the value is a sequence whose class has left this operator as it was.
    fn inherits_sequence_method(&self, operation: Operation, value: Value) -> Result<bool> {
        Ok(operation.is_for_sequences()
            && self.is_sequence(value)?
            && !self.defines(value, operation.spelling().forward)?
            && !(operation.op == BinaryOp::Multiply && self.defines(value, "__rmul__")?))
    }

    /// Whether a sequence's class is one that the program derived.
    fn is_of_subclass(&self, sequence: Value) -> Result<bool> {
        let Some(class) = self.heap.class(self.heap.class_of(sequence)?)? else { return Ok(false) };
        Ok(self.heap.lookup_str(&class.attributes, SEQUENCE_MARK)?.is_none())
    }

    /// Whether the value has this special method, other than from a built-in class or a sequence of the library's.
    fn defines(&self, value: Value, name: &str) -> Result<bool> {
        let Some(method) = self.heap.special(value, name)? else { return Ok(false) };
        let is_librarys = matches!(self.heap.peek(method), Some(Object::Function(it)) if self.program().module_of(it.routine).origin == Origin::Library);
        Ok(!is_librarys || self.heap.special(value, SEQUENCE_MARK)?.is_none())
    }
}
