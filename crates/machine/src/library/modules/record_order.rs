//! Comparing two instances of a dataclass as the methods of `dataclasses.py` would, with no frame and no tuples.

use std::cmp::Ordering;

use crate::bytecode::Comparison;
use crate::heap::{Access, Heap, Instance, Object};
use crate::library::container::{Order, order, same};
use crate::library::shortcut::{Known, require};
use crate::value::Value;

const FUEL_PER_FIELD: usize = 2;

/// It declines unless both have one class, and all their fields are their own and compare without the program.
#[inline]
pub fn compare_records(heap: &Heap, op: Comparison, left: Value, right: Value) -> Option<bool> {
    require(matches!(heap.peek(left)?, Object::Instance(_)))?;
    order_of_records(heap, op, left, right).map(|order| op.holds(order))
}

/// How they lie by the method for this comparison. For `==`, unequal records have no order.
pub fn order_of_records(
    heap: &Heap,
    op: Comparison,
    left: Value,
    right: Value,
) -> Option<Option<Ordering>> {
    let (Object::Instance(left), Object::Instance(right)) = (heap.peek(left)?, heap.peek(right)?)
    else {
        return None;
    };
    require(left.class == right.class)?;
    let mut difference = None;
    for name in compared_fields(heap, left.class, op)? {
        heap.pay(FUEL_PER_FIELD)?;
        require(heap.access(left.class, *name) >= Access::Read)?;
        let field = |it: &Instance| heap.lookup(heap.dict(it.attributes).ok()?, *name).ok()?;
        // Even after a difference, a missing field raises.
        let (one, other) = (field(left)?, field(right)?);
        if difference.is_none() && !same(heap, one, other).ok()?? {
            difference = Some((one, other));
        }
    }
    match difference {
        None => Some(Some(Ordering::Equal)),
        Some(_) if op == Comparison::Equal => Some(None),
        Some((one, other)) => match order(heap, one, other).ok()? {
            Order::Known(order) => Some(order),
            _ => None,
        },
    }
}

fn compared_fields(heap: &Heap, class: Value, op: Comparison) -> Option<&[Value]> {
    let model = if op == Comparison::Equal { Known::RecordEquality } else { Known::RecordOrdering };
    let [Object::Function(model), Object::Function(method)] = [
        heap.peek(heap.known(model)?)?,
        heap.peek(heap.class_attribute(class, op.method()).ok()??)?,
    ] else {
        return None;
    };
    require(method.routine == model.routine)?;
    let mut names = None;
    for cell in &method.cells {
        let &Object::Cell(held) = heap.peek(*cell)? else { return None };
        match held.as_native() {
            // The program may have stored the method under another's name.
            Some(test) => require(test.get().name.ends_with(op.method()))?,
            None => names = Some(heap.items(held).ok()?),
        }
    }
    names
}
