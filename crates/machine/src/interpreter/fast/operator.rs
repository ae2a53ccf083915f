//! Operators on numbers and strings, their overloads, and the truth of plain values.

use super::call::Entry;
use super::{Sprint, require};
use crate::bytecode::{BinaryOp, Comparison, Op};
use crate::heap::{BYTES_PER_FUEL, Heap, Kind, Object};
use crate::interpreter::SEQUENCE_MARK;
use crate::interpreter::callback::QUESTION_SLOTS;
use crate::interpreter::operator::SPELLINGS;
use crate::library::modules::length_of_deque;
use crate::library::number::small_binary;
use crate::library::packed;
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
    /// Enters the special method of an operator, whose operands stay where they are.
    #[inline(never)]
    pub(super) fn ask_overload(&mut self, op: Op) -> Option<()> {
        let (left, right) = (self.peek(1)?, self.peek(0)?);
        let (name, method) = overload(self.heap, op, left, right)?;
        *self.stack.get_mut(self.top..)?.first_chunk_mut()? = [name, left];
        let anchor_at = self.top + QUESTION_SLOTS;
        let entry = Entry { anchor_at, first: self.top - 1, receiver: Some(left), keywords: 0 };
        self.enter(method, entry, Role::Answer)?;
        self.frames.iter_mut().nth_back(1)?.answers = QUESTION_SLOTS as u32;
        Some(())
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

/// The left operand's special method and its name, where the right operand has no claim to go first.
#[inline(always)]
fn overload(heap: &Heap, op: Op, left: Value, right: Value) -> Option<(Value, Value)> {
    let Object::Instance(instance) = heap.glance(left)? else { return None };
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
pub fn arithmetic(op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    if let (Some(left), Some(right)) = (left.as_int(), right.as_int()) {
        return small_binary(op, left, right);
    }
    if left.is_short_str() {
        require(op == BinaryOp::Add)?;
        return left.short_concatenation(right);
    }
    float_arithmetic(op, left, right)
}

#[inline(always)]
pub(super) fn float_arithmetic(op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    left.as_float().or(right.as_float())?;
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
pub fn compare(heap: &Heap, op: Comparison, left: Value, right: Value) -> Option<bool> {
    if let (Some(left), Some(right)) = (left.as_int(), right.as_int()) {
        return Some(op.holds(Some(left.cmp(&right))));
    }
    compare_others(heap, op, left, right)
}

/// These commonest cases need no registers saved.
#[inline(never)]
fn compare_others(heap: &Heap, op: Comparison, left: Value, right: Value) -> Option<bool> {
    if let (Some(left), Some(right)) = (left.short_str_rank(), right.short_str_rank()) {
        return Some(op.holds(Some(left.cmp(&right))));
    }
    if let Some(one) = days_of_date(heap, left)
        && let Some(other) = days_of_date(heap, right)
    {
        return Some(op.holds(Some(one.cmp(&other))));
    }
    compare_rarer(heap, op, left, right)
}

#[inline(always)]
fn days_of_date(heap: &Heap, value: Value) -> Option<i32> {
    let Object::Instance(instance) = heap.glance_quickly(value)? else { return None };
    instance.days_of_date()
}

#[inline(never)]
fn compare_rarer(heap: &Heap, op: Comparison, left: Value, right: Value) -> Option<bool> {
    if let Some((one, instance)) = heap.packed(left) {
        if let (Kind::Date, Some((other, _))) = (one.kind, heap.packed(right)) {
            return (other.kind == Kind::Date).then(|| op.holds(Some(one.high.cmp(&other.high))));
        }
        // Only a zone can make packed instances cost fuel to compare.
        require(instance.is_self_contained())?;
        return Some(op.holds(Some(packed::order(heap, left, right)?)));
    }
    if let (Some(left), Some(right)) = (real(left), real(right)) {
        return Some(op.holds(left.partial_cmp(&right)));
    }
    let (left, right) = (heap.exact_str(&left)?, heap.exact_str(&right)?);
    (left.len().min(right.len()) < BYTES_PER_FUEL).then(|| op.holds(Some(left.cmp(right))))
}

#[inline(always)]
pub fn truth(heap: &Heap, value: Value) -> Option<bool> {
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
    let Some(object) = heap.glance(value) else { return value.as_float().map(|it| it != 0.0) };
    match object {
        Object::Unread(_) => Some(true),
        Object::List(items) => Some(!items.is_empty()),
        Object::Tuple(items) => Some(!items.is_empty()),
        Object::Dict(table) | Object::Set(table) | Object::FrozenSet(table) => {
            Some(!table.is_empty())
        }
        Object::Bytes(bytes) => Some(!bytes.is_empty()),
        Object::Str { .. }
        | Object::StrPrefix { .. }
        | Object::Function(_)
        | Object::Method { .. } => Some(true),
        Object::Instance(instance) => {
            if let Some(packed) = instance.packed().filter(|it| it.kind.is_decimal()) {
                return Some(packed.low != 0 || packed.high != 0);
            }
            let lacks = |name| heap.lacks(instance.class, name);
            let names = const { [Value::name("__bool__"), Value::name("__len__")] };
            require(lacks(names[0]))?;
            match heap.peek(instance.payload) {
                _ if !lacks(names[1]) => Some(length_of_deque(heap, value).ok()?? > 0),
                None if instance.payload.is_unbound() => Some(true),
                Some(Object::Dict(_) | Object::List(_) | Object::Tuple(_)) => {
                    truth_of_object(heap, instance.payload)
                }
                _ => None,
            }
        }
        _ => None,
    }
}
