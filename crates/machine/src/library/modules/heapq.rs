//! The shortcuts of `heapq` and `bisect`, for items that compare without the program's help.
//!
//! Each makes all its comparisons before it moves anything, so that it can still decline.

use crate::bytecode::Comparison;
use crate::heap::{Heap, Object};
use crate::library::container::{Order, order};
use crate::library::modules::record_order::compare_records;
use crate::library::shortcut::{Shortcuts, require};
use crate::value::Value;

pub const SHORTCUTS: Shortcuts = (
    "_heapq",
    &[
        ("heappush", push),
        ("heappop", pop),
        ("heapreplace", |heap, args| {
            let &[list, item] = args else { return None };
            replace_first(heap, list, item, items(heap, list)?.len())
        }),
        ("heapify", heapify),
    ],
);

pub const BISECT_SHORTCUTS: Shortcuts = (
    "bisect",
    &[
        ("bisect_left", |heap, args| {
            bisect(heap, args, |item, sought| is_less(heap, item, sought))
        }),
        ("bisect_right", |heap, args| {
            bisect(heap, args, |item, sought| Some(!is_less(heap, sought, item)?))
        }),
    ],
);

#[inline(always)]
fn is_less(heap: &Heap, left: Value, right: Value) -> Option<bool> {
    heap.pay(1)?;
    if let Some(is_less) = compare_records(heap, Comparison::Less, left, right) {
        return Some(is_less);
    }
    let Order::Known(order) = order(heap, left, right).ok()? else { return None };
    Some(order.is_some_and(|it| it.is_lt()))
}

fn items(heap: &Heap, list: Value) -> Option<&[Value]> {
    let Object::List(items) = heap.peek(list)? else { return None };
    Some(items)
}

fn parent(at: usize) -> usize {
    (at - 1) / 2
}

fn push(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[list, item] = args else { return None };
    let items = items(heap, list)?;
    let (mut place, mut at) = (items.len(), items.len());
    while place > 0 && is_less(heap, item, items[parent(place)])? {
        place = parent(place);
    }
    heap.append(list, item).ok()?;
    let items = heap.list_mut(list).ok()?;
    while at > place {
        items.swap(at, parent(at));
        at = parent(at);
    }
    Some(Value::NONE)
}

/// Where an item at `top` ends up. As in CPython it sinks all the way along the smaller children, and then rises.
fn place_below(heap: &Heap, items: &[Value], top: usize, item: Value) -> Option<usize> {
    let mut at = top;
    while let Some([left, rest @ ..]) = items.get(2 * at + 1..) {
        let goes_left = rest.first().map_or(Some(true), |right| is_less(heap, *left, *right))?;
        at = 2 * at + 1 + usize::from(!goes_left);
    }
    while at > top && is_less(heap, item, items[at])? {
        at = parent(at);
    }
    Some(at)
}

/// Puts the item in its place, moves up those above it, and returns the one that was at `top`.
fn settle(items: &mut [Value], top: usize, mut at: usize, mut item: Value) -> Value {
    while at > top {
        std::mem::swap(&mut item, &mut items[at]);
        at = parent(at);
    }
    std::mem::replace(&mut items[top], item)
}

/// The list is cut to `length` first.
fn replace_first(heap: &mut Heap, list: Value, item: Value, length: usize) -> Option<Value> {
    require(length > 0)?;
    let place = place_below(heap, &items(heap, list)?[..length], 0, item)?;
    let items = heap.list_mut(list).ok()?;
    items.truncate(length);
    Some(settle(items, 0, place, item))
}

fn pop(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    match *items(heap, *args.first()?)? {
        [_] => crate::library::container::shorten(heap, args[0], Vec::pop).ok()?,
        [ref rest @ .., last] => replace_first(heap, args[0], last, rest.len()),
        [] => None,
    }
}

fn heapify(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let items = items(heap, *args.first()?)?;
    heap.pay(items.len())?;
    let mut items = items.to_vec();
    for top in (0..items.len() / 2).rev() {
        let (place, item) = (place_below(heap, &items, top, items[top])?, items[top]);
        settle(&mut items, top, place, item);
    }
    *heap.list_mut(args[0]).ok()? = items;
    Some(Value::NONE)
}

#[inline(always)]
fn bisect(
    heap: &Heap,
    args: &[Value],
    precedes: impl Fn(Value, Value) -> Option<bool>,
) -> Option<Value> {
    let &[sequence, sought, low, high, Value::NONE] = args else { return None };
    let (items, mut low) = (heap.items(sequence).ok()?, usize::try_from(low.as_int()?).ok()?);
    let mut high = if high.is_none() { items.len() } else { high.as_int()?.try_into().ok()? };
    while low < high {
        let middle = low.midpoint(high);
        if precedes(*items.get(middle)?, sought)? { low = middle + 1 } else { high = middle }
    }
    Some(Value::count(low))
}
