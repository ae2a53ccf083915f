//! Operators on numbers and strings, their overloads, and the truth of plain values.

use super::call::Entry;
use super::{Sprint, require};
use crate::bytecode::{BinaryOp, Comparison, Op, UnaryOp};
use crate::heap::{Heap, Object};
use crate::interpreter::SEQUENCE_MARK;
use crate::interpreter::callback::QUESTION_SLOTS;
use crate::interpreter::operator::SPELLINGS;
use crate::library::modules::{decimal, length_of_deque};
use crate::library::number::small_binary;
use crate::library::text::short_decimal;
use crate::stack::{Frame, Role};
use crate::value::Value;

const EMPTY: Value = Value::name("");
/// In the order of [`Comparison`].
const COMPARISON_NAMES: [Value; 6] = {
    use Comparison::*;
    const fn name(op: Comparison) -> Value {
        Value::name(op.method())
    }
    [
        name(Equal),
        name(NotEqual),
        name(Less),
        name(LessOrEqual),
        name(Greater),
        name(GreaterOrEqual),
    ]
};

impl Sprint<'_> {
    #[inline(always)]
    pub(super) fn has_two_strings(&self) -> bool {
        let (Some(left), Some(right)) = (self.peek(1), self.peek(0)) else { return false };
        is_str(self.heap, left) && is_str(self.heap, right)
    }

    #[inline(always)]
    pub(super) fn concatenate(&mut self) -> Option<()> {
        let (left, right) = (self.peek(1)?, self.peek(0)?);
        self.make(2, |heap| heap.concatenate(left, right))
    }

    /// Enters the special method of an operator, whose operands stay where they are.
    #[inline(never)]
    pub(super) fn ask_overload(&mut self, op: Op) -> Option<()> {
        let (left, right) = (self.peek(1)?, self.peek(0)?);
        if decimal::is_decimal(self.heap, left) {
            return self.operate_on_decimals(op, [left, right]);
        }
        let (name, method) = overload(self.heap, op, left, right)?;
        *self.stack.get_mut(self.top..)?.first_chunk_mut()? = [name, left];
        let anchor_at = self.top + QUESTION_SLOTS;
        let entry = Entry { anchor_at, first: self.top - 1, receiver: Some(left) };
        self.enter(method, entry, Role::Answer)?;
        self.frames.iter_mut().nth_back(1)?.answers = QUESTION_SLOTS as u32;
        Some(())
    }

    #[inline(never)]
    fn operate_on_decimals(&mut self, op: Op, operands: [Value; 2]) -> Option<()> {
        let (fuel, rest) = (self.fuel, self.heap.fuel.rest.get());
        let Some(value) = self.paying(|heap| decimal::operate(heap, op, operands))? else {
            // The general path tries again, and pays for it.
            self.fuel = fuel;
            self.heap.fuel.rest.set(rest);
            return None;
        };
        self.give(2, value);
        self.unless_collection_is_due()
    }

    /// Returns from such a method, and runs the operator again with its answer.
    #[inline(never)]
    pub(super) fn answer_overload(&mut self, caller: Frame, op: Op) -> Option<()> {
        let answer = self.peek(0)?;
        require(caller.answers as usize == QUESTION_SLOTS && answer != Value::NOT_IMPLEMENTED)?;
        let &[left, right, name, subject, _anchor] = self.stack.get(..self.base)?.last_chunk()?;
        require(subject == left && overload(self.heap, op, left, right)?.0 == name)?;
        self.frames.iter_mut().nth_back(1)?.answers = 0;
        // Besides the `Return`, the second run of the operator costs a unit, and so does its answer.
        self.fuel -= 2;
        self.return_to(caller, 2 + QUESTION_SLOTS, answer)
    }
}

/// A string or a small int in an f-string, with an empty spec.
#[inline(always)]
pub(super) fn field(heap: &Heap, value: Value, spec: Value) -> Option<Value> {
    require(spec == EMPTY)?;
    if is_str(heap, value) { Some(value) } else { short_decimal(value) }
}

/// The left operand's special method and its name, where the right operand has no claim to go first.
#[inline(always)]
fn overload(heap: &Heap, op: Op, left: Value, right: Value) -> Option<(Value, Value)> {
    let Object::Instance(instance) = heap.peek(left)? else { return None };
    let is_alike =
        matches!(heap.peek(right), Some(Object::Instance(it)) if it.class == instance.class);
    require(instance.payload.is_unbound() && (is_alike || right.is_immediate_data()))?;
    let name = match op {
        Op::Binary(op) => SPELLINGS[op as usize].names[0],
        Op::InPlace(op) => {
            // A sequence repeats itself in place only once `__mul__` has declined.
            let mark = const { Value::name(SEQUENCE_MARK) };
            require(op != BinaryOp::Multiply || heap.lacks(instance.class, mark))?;
            let [forward, in_place] = SPELLINGS[op as usize].names;
            if heap.lacks(instance.class, in_place) { forward } else { in_place }
        }
        Op::Compare(op) => COMPARISON_NAMES[op as usize],
        _ => return None,
    };
    Some((name, heap.inherited(instance.class, name).ok()??))
}

#[inline(always)]
fn is_str(heap: &Heap, value: Value) -> bool {
    value.is_short_str()
        || matches!(heap.peek(value), Some(Object::Str { .. } | Object::StrPrefix { .. }))
}

#[inline(always)]
pub(super) fn arithmetic(op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    if let (Some(left), Some(right)) = (left.as_int(), right.as_int()) {
        // Two comparisons cost less than the jump table that the other operators need.
        return match op {
            BinaryOp::Add => left.checked_add(right).map(Value::int),
            _ if op == BinaryOp::Subtract => left.checked_sub(right).map(Value::int),
            _ => small_binary(op, left, right),
        };
    }
    if left.is_short_str() {
        require(op == BinaryOp::Add)?;
        return left.short_concatenation(right);
    }
    let (left, right) = (real(left)?, real(right)?);
    let result = match op {
        BinaryOp::Add => left + right,
        BinaryOp::Subtract => left - right,
        BinaryOp::Multiply => left * right,
        BinaryOp::Divide if right != 0.0 => left / right,
        _ => return None,
    };
    // A NaN is an object.
    (!result.is_nan()).then_some(Value::float(result))
}

/// A float, or an int that is small enough to be one exactly.
#[inline(always)]
fn real(value: Value) -> Option<f64> {
    value.as_float().or_else(|| Some(i32::try_from(value.as_int()?).ok()?.into()))
}

#[inline(always)]
pub(super) fn unary(op: UnaryOp, operand: Value) -> Option<Value> {
    match (op, operand.as_int()) {
        (UnaryOp::Negative, Some(number)) => number.checked_neg().map(Value::int),
        (UnaryOp::Invert, Some(number)) => Some(Value::int(!number)),
        (UnaryOp::Negative, None) => Some(Value::float(-operand.as_float()?)),
        _ => None,
    }
}

#[inline(always)]
pub(super) fn compare(op: Comparison, left: Value, right: Value) -> Option<bool> {
    if let (Some(left), Some(right)) = (left.as_int(), right.as_int()) {
        return Some(op.holds(Some(left.cmp(&right))));
    }
    if let (Some(left), Some(right)) = (left.short_str_rank(), right.short_str_rank()) {
        return Some(op.holds(Some(left.cmp(&right))));
    }
    Some(op.holds(real(left)?.partial_cmp(&real(right)?)))
}

#[inline(always)]
pub(super) fn truth(heap: &Heap, value: Value) -> Option<bool> {
    match value.as_int() {
        Some(number) => Some(number != 0),
        None if value == Value::TRUE => Some(true),
        None if value == Value::FALSE || value.is_none() => Some(false),
        None if value.is_short_str() => Some(value != EMPTY),
        None => truth_of_object(heap, value),
    }
}

#[inline(never)]
fn truth_of_object(heap: &Heap, value: Value) -> Option<bool> {
    match heap.peek(value)? {
        Object::List(items) => Some(!items.is_empty()),
        Object::Tuple(items) => Some(!items.is_empty()),
        Object::Dict(table) | Object::Set(table) => Some(!table.is_empty()),
        Object::Str { .. } | Object::Function(_) => Some(true),
        Object::Instance(instance) if instance.payload.is_unbound() => {
            let lacks = |name| heap.lacks(instance.class, name);
            let names = const { [Value::name("__bool__"), Value::name("__len__")] };
            require(lacks(names[0]))?;
            if lacks(names[1]) { Some(true) } else { Some(length_of_deque(heap, value).ok()?? > 0) }
        }
        _ => None,
    }
}
