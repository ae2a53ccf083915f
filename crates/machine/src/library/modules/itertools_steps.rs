//! Shortcuts for the `__next__` of those objects of `itertools` that have no native iterator inside.
//!
//! Each looks at the next item of a plain container before it takes it, so that it can still decline.

use super::operator;
use crate::bytecode::BinaryOp;
use crate::heap::{Heap, Iter, Object, VALUE_BYTES};
use crate::interpreter::{look_ahead, plain_arithmetic, plain_truth, take_next};
use crate::library::container::{builtin_iter, next_native, same, state_mut};
use crate::library::packed;
use crate::library::shortcut::{Known, Shortcuts, require};
use crate::types::Type;
use crate::value::Value;

pub const SHORTCUTS: Shortcuts = (
    "itertools",
    &[
        ("_Iterator.__iter__", |heap, args| {
            heap.special(*args.first()?, "__next__").ok()?.and(Some(args[0]))
        }),
        ("_Native.__next__", |heap, args| take_next(heap, heap.slot(*args.first()?, "_inner__")?)),
        ("count.__next__", |heap, args| take_next(heap, heap.slot(*args.first()?, "_inner__")?)),
        ("chain.__next__", chain),
        ("islice.__next__", slice),
        ("compress.__next__", compress),
        ("_tee.__next__", tee),
        ("_grouper._end__", end_of_group),
        ("cycle.__next__", cycle),
        ("accumulate.__next__", accumulate),
        ("zip_longest.__next__", zip_longest),
        ("_grouper.__next__", in_group),
    ],
);

const FUEL: usize = 6;
/// `compress` looks so far ahead for a selected item.
const SKIPPED_MAX: usize = 16;

fn cycle(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    if let Some(inner) = heap.slot(*args.first()?, "_inner__").filter(|it| !it.is_none()) {
        return next_native(heap, inner).ok()?;
    }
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
        .or_else(|| packed::operate(heap, BinaryOp::Add, total, item))?;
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

fn chain(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let source = heap.slot(*args.first()?, "_source__")?;
    take_next(heap, source).or_else(|| {
        let Object::Iterator(Iter { class: Type::ListIterator | Type::TupleIterator, .. }) =
            heap.peek_mut(source)?
        else {
            return None;
        };
        let sources = heap.slot(args[0], "_sources__")?;
        heap.peek_mut(sources)?;
        let (following, _) = look_ahead(heap, sources)?;
        require(
            matches!(heap.peek(following)?, Object::List(_) | Object::Tuple(_))
                && plain_truth(heap, following)?,
        )?;
        require(next_native(heap, source).ok()?.is_none())?;
        let source = builtin_iter(heap, following).ok()??;
        heap.set_slot(args[0], "_source__", source)?;
        take_next(heap, sources).and_then(|_| take_next(heap, source))
    })
}

/// Of a `cycle`, with a step of one.
fn slice(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[it] = args else { return None };
    let (source, taken) = (heap.slot(it, "_source__")?, heap.slot(it, "_taken__")?);
    require(heap.has_class(source, Known::Cycle) && heap.slot(it, "_wanted__")? == taken)?;
    require(
        heap.slot(it, "_step__")? == Value::int(1)
            && taken.as_int()? < heap.slot(it, "_stop__")?.as_int()?,
    )?;
    heap.set_slot(it, "_taken__", taken)?;
    let (item, next) = (cycle(heap, &[source])?, Value::int(taken.as_int()? + 1));
    heap.set_slot(it, "_taken__", next).and(heap.set_slot(it, "_wanted__", next)).and(Some(item))
}

fn compress(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let Object::Iterator(pairs) = heap.peek(heap.slot(*args.first()?, "_pairs__")?)? else {
        return None;
    };
    let &[data, selectors] = heap.items(pairs.source).ok()? else { return None };
    let ahead = items_ahead(heap, selectors).filter(|_| data != selectors)?;
    let skipped = ahead
        .iter()
        .take(SKIPPED_MAX)
        .take_while(|it| plain_truth(heap, **it) == Some(false))
        .count();
    require(plain_truth(heap, *ahead.get(skipped)?)?)?;
    let item = *items_ahead(heap, data)?.get(skipped)?;
    heap.pay(skipped)?;
    heap.peek_mut(selectors)?;
    for iterator in [data, selectors] {
        state_mut(heap, iterator).ok()?.position += 1 + skipped as i64;
    }
    Some(item)
}

/// What is left of a list or a tuple that an iterator has not finished.
fn items_ahead(heap: &Heap, iterator: Value) -> Option<&[Value]> {
    let Object::Iterator(state) = heap.peek(iterator)? else { return None };
    require(
        matches!(state.class, Type::ListIterator | Type::TupleIterator) && !state.source.is_none(),
    )?;
    heap.items(state.source).ok()?.get(state.position as usize..)
}

fn tee(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let link = heap.slot(*args.first()?, "_link__")?;
    if matches!(heap.peek_mut(link)?, Object::List(it) if it.is_empty()) {
        let next = heap.grow(2 * VALUE_BYTES).and_then(|()| heap.new_list(Vec::new())).ok()?;
        let item = take_next(heap, heap.slot(args[0], "_source__")?)?;
        *heap.list_mut(link).ok()? = vec![item, next];
    }
    let &[item, next] = heap.items(link).ok()? else { return None };
    heap.set_slot(args[0], "_link__", next).and(Some(item))
}

/// The `groupby` of a group that is still its current one, and whether the next item is in that group. If it is not and
/// `may_end`, it is taken, as by `_advance__`. An item that the `groupby` has already taken is given too.
#[inline(always)]
fn look_in_group(
    heap: &mut Heap,
    group: Value,
    may_end: bool,
) -> Option<(Value, bool, Option<Value>)> {
    let parent = heap.slot(group, "_parent__")?;
    let Object::Dict(slots) = heap.peek(heap.instance(parent).ok()??.attributes)? else {
        return None;
    };
    // `groupby.__new__` sets its slots in this order.
    let [source, function, held, held_key, group_key, number] =
        slots.entries().first_chunk()?.map(|it| it.1);
    require(number == heap.slot(group, "_number__")?)?;
    heap.pay(FUEL)?;
    if held != heap.known(Known::AbsentItem)? {
        return Some((parent, same(heap, group_key, held_key).ok()??, Some(held)));
    }
    require(function.is_none() || heap.has_class(function, Known::ItemGetter))?;
    let (item, _) = look_ahead(heap, source)?;
    let key = if function.is_none() { item } else { operator::items(heap, &[function, item])? };
    let is_in_group = group_key == key || same(heap, group_key, key).ok()??;
    if may_end && !is_in_group {
        heap.peek_mut(source)?;
        heap.set_slot(parent, "_key__", key).and(heap.set_slot(parent, "_item__", item))?;
        take_next(heap, source);
    }
    Some((parent, is_in_group, None))
}

fn in_group(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let (parent, true, held) = look_in_group(heap, *args.first()?, false)? else { return None };
    if held.is_none() {
        return take_next(heap, heap.slot(parent, "_source__")?);
    }
    let absent = heap.known(Known::AbsentItem)?;
    heap.set_slot(parent, "_key__", absent).and(heap.set_slot(parent, "_item__", absent)).and(held)
}

fn end_of_group(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    (!look_in_group(heap, *args.first()?, true)?.1).then_some(Value::NONE)
}
