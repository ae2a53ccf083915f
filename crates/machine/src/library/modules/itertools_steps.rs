//! Shortcuts for the `__next__` of those objects of `itertools` that have no native iterator inside.
//!
//! Each looks at the next item of a plain container before it takes it, so that it can still decline.

use super::operator;
use crate::bytecode::{BinaryOp, Op};
use crate::heap::Heap;
use crate::interpreter::{look_ahead, plain_arithmetic, take_next};
use crate::library::container::same;
use crate::library::packed;
use crate::library::shortcut::{Known, Shortcuts, require};
use crate::value::Value;

pub const SHORTCUTS: Shortcuts = (
    "itertools",
    &[
        ("chain.__next__", |heap, args| take_next(heap, heap.slot(*args.first()?, "_source__")?)),
        ("cycle.__next__", cycle),
        ("accumulate.__next__", accumulate),
        ("zip_longest.__next__", zip_longest),
        ("_grouper.__next__", in_group),
    ],
);

const FUEL: usize = 6;

fn cycle(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let at = heap.slot(*args.first()?, "_replayed__")?.as_int()? as usize;
    let seen = heap.items(heap.slot(args[0], "_seen__")?).ok()?;
    let (item, next) = (*seen.get(at)?, if at + 1 == seen.len() { 0 } else { at + 1 });
    heap.set_slot(args[0], "_replayed__", Value::count(next)).and(Some(item))
}

fn accumulate(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[it] = args else { return None };
    require(heap.slot(it, "_function__")?.is_none())?;
    heap.pay(FUEL)?;
    let (source, total) = (heap.slot(it, "_source__")?, heap.slot(it, "_total__")?);
    // This finds out whether the slots can be changed without a copy.
    heap.set_slot(it, "_total__", total)?;
    let (item, _) = look_ahead(heap, source)?;
    let total = plain_arithmetic(BinaryOp::Add, total, item)
        .or_else(|| packed::operate(heap, Op::Binary(BinaryOp::Add), total, item))?;
    take_next(heap, source)?;
    heap.set_slot(it, "_total__", total).and(Some(total))
}

fn zip_longest(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[left, right] = heap.items(heap.slot(*args.first()?, "_sources__")?).ok()? else {
        return None;
    };
    heap.pay(FUEL)?;
    heap.peek_mut(right).filter(|_| left != right)?;
    let row = [look_ahead(heap, left)?.0, look_ahead(heap, right)?.0];
    let row = heap.new_tuple(row).ok()?;
    take_next(heap, left)?;
    take_next(heap, right).and(Some(row))
}

/// The next item of a group of `groupby`, unless it is the first or the group has ended.
fn in_group(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let parent = heap.slot(*args.first()?, "_parent__")?;
    let (function, source) = (heap.slot(parent, "_function__")?, heap.slot(parent, "_source__")?);
    require(function.is_none() || heap.has_class(function, Known::ItemGetter))?;
    require(heap.slot(parent, "_group__")? == heap.slot(args[0], "_number__")?)?;
    require(heap.slot(parent, "_item__")? == heap.known(Known::AbsentItem)?)?;
    heap.pay(2 * FUEL)?;
    let (item, _) = look_ahead(heap, source)?;
    let key = if function.is_none() { item } else { operator::items(heap, &[function, item])? };
    require(same(heap, heap.slot(parent, "_group_key__")?, key).ok()??)?;
    take_next(heap, source)
}
