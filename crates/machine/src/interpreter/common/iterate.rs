//! Making and advancing the iterators of the built-in containers, where that cannot fail half way.

use crate::heap::{Heap, Iter, Object, PAIR_BYTES};
use crate::interpreter::dispatch::NEXT;
use crate::library::container::{ENTRY_BITS, builtin_iter, next_native};
use crate::library::modules::collections::ring;
use crate::library::modules::itertools::{self, inner_iterator};
use crate::library::shortcut::{Known, require};
use crate::types::Type;
use crate::value::Value;

const ITER: Value = Value::name("__iter__");

#[inline(never)]
pub fn iterator(heap: &mut Heap, iterable: Value) -> Option<Value> {
    match heap.peek(iterable) {
        Some(Object::Class(_)) => None,
        Some(Object::Instance(it)) if heap.lacks(it.class, ITER) => {
            let inner = it.payload;
            require(matches!(
                heap.peek(inner)?,
                Object::Tuple(_) | Object::List(_) | Object::Dict(_)
            ))?;
            builtin_iter(heap, inner).ok()?
        }
        Some(Object::Instance(_)) => {
            inner_iterator(heap, iterable).or_else(|| heap.special_shortcut(iterable, ITER))
        }
        _ => builtin_iter(heap, iterable).ok()?,
    }
}

#[inline(never)]
pub fn next(heap: &mut Heap, iterator: Value) -> Option<Value> {
    use Type::{
        BytesIterator, DictItemIterator, DictKeyIterator, DictValueIterator, Enumerate,
        ListIterator, ListReverseIterator, Map, RangeIterator, SetIterator, StrAsciiIterator,
        StrIterator, TupleIterator, Zip,
    };
    let Object::Iterator(state) = heap.glance(iterator)? else {
        let end = const { Value::name("_end__") };
        return heap
            .special_shortcut(iterator, NEXT)
            .or_else(|| heap.special_shortcut(iterator, end).and(Some(Value::EXHAUSTED)));
    };
    let Iter { class, source, extra, .. } = *state;
    match class {
        Enumerate | Zip | DictItemIterator
            if heap.has_room(PAIR_BYTES)
                && let Some(pair) = take_pair(heap, iterator) =>
        {
            heap.pay(2)?;
            heap.new_tuple(pair).ok()
        }
        RangeIterator | ListIterator | TupleIterator | ListReverseIterator | StrIterator
        | StrAsciiIterator | BytesIterator | SetIterator | DictKeyIterator | DictValueIterator
        | DictItemIterator => Some(next_native(heap, iterator).ok()?.unwrap_or(Value::EXHAUSTED)),
        Type::Itertool | Type::DequeIterator => {
            heap.pay(1).and_then(|()| take_next(heap, iterator))
        }
        Type::SequenceIterator if extra == Value::TRUE => heap.special_shortcut(source, NEXT),
        Type::CallableIterator => {
            // That of `finditer`, whose matches never equal its `None`.
            let &Object::Method { receiver, .. } = heap.peek(source)? else { return None };
            require(extra.is_none() && heap.has_class(receiver, Known::Scanner))?;
            super::call(heap, source, &[])
                .map(|it| if it.is_none() { Value::EXHAUSTED } else { it })
        }
        Map => match heap.peek(source)? {
            Object::Tuple(sources) => mapped::<2>(heap, extra, sources[..].try_into().ok()?),
            _ => mapped(heap, extra, [source]),
        },
        _ => None,
    }
}

fn mapped<const N: usize>(heap: &mut Heap, function: Value, sources: [Value; N]) -> Option<Value> {
    require(N == 1 || sources[0] != sources[N - 1])?;
    let (mut items, mut positions) = ([Value::NONE; N], [0; N]);
    for (at, source) in sources.into_iter().enumerate() {
        changeable(heap, source)?;
        (items[at], positions[at]) = look_ahead(heap, source)?;
        // Given an iterator, the function could advance this very one.
        require(!matches!(heap.glance(items[at]), Some(Object::Iterator(_))))?;
        require(heap.special(items[at], "__next__").ok()?.is_none())?;
    }
    let value = super::call(heap, function, &items)?;
    for (source, position) in sources.into_iter().zip(positions) {
        changeable(heap, source)?.position = position;
    }
    Some(value)
}

/// Advances an `enumerate`, a `zip` of two, or a dict's items.
#[inline(always)]
fn take_pair(heap: &mut Heap, iterator: Value) -> Option<[Value; 2]> {
    let state = changeable(heap, iterator)?;
    let Iter { class, source, extra, .. } = *state;
    match class {
        Type::Enumerate => {
            let next_count = Value::int(extra.as_int()?.checked_add(1)?);
            let item = take_next(heap, source)?;
            changeable(heap, iterator)?.extra = next_count;
            Some([extra, item])
        }
        Type::Zip => {
            let Object::Tuple(sources) = heap.glance(source)? else { return None };
            let [left, right] = **sources else { return None };
            changeable(heap, right).filter(|_| left != right)?;
            // An iterator of `itertools` might draw on the other one, unless it has no sources.
            let &mut Iter { class, extra, .. } = changeable(heap, left)?;
            require(class != Type::Itertool || heap.items(extra).ok()?.is_empty())?;
            let (second, position) = look_ahead(heap, right)?;
            let first = take_next(heap, left)?;
            changeable(heap, right)?.position = position;
            Some([first, second])
        }
        Type::DictItemIterator => {
            let Object::Iterator(state) = heap.glance(iterator)? else { return None };
            let ((key, value), position) = entry_ahead(heap, state)?;
            changeable(heap, iterator)?.position = position;
            Some([key, value])
        }
        _ => None,
    }
}

/// The next item of a range or of a container, unless it has ended.
#[inline(always)]
pub fn take_next(heap: &mut Heap, iterator: Value) -> Option<Value> {
    let Some(state) = heap.young_iterator(iterator) else { return take_other(heap, iterator) };
    let (at, source) = (state.position, state.source);
    if state.class == Type::RangeIterator && state.extra == Value::int(1) {
        require(at < source.as_int()?)?;
        state.position = at + 1;
        return Some(Value::int(at));
    }
    if state.class != Type::ListIterator {
        return take_other(heap, iterator);
    }
    let Object::List(items) = heap.glance(source)? else { return None };
    let item = *items.get(at as usize)?;
    heap.young_iterator(iterator)?.position = at + 1;
    Some(item)
}

#[inline(never)]
fn take_other(heap: &mut Heap, iterator: Value) -> Option<Value> {
    match heap.peek(iterator)? {
        Object::Iterator(Iter {
            class: Type::Itertool,
            position: ..itertools::PLAIN_KINDS,
            ..
        }) => itertools::take_plainly(heap, iterator),
        Object::Iterator(Iter { class: Type::DequeIterator, .. }) => {
            ring::take_plainly(heap, iterator)
        }
        _ => take_from_container(heap, iterator),
    }
}

#[inline(always)]
pub fn take_from_container(heap: &mut Heap, iterator: Value) -> Option<Value> {
    let (item, position) = look_ahead(heap, iterator)?;
    changeable(heap, iterator)?.position = position;
    Some(item.by_words())
}

#[inline(always)]
fn changeable(heap: &mut Heap, iterator: Value) -> Option<&mut Iter> {
    let Object::Iterator(state) = heap.peek_mut(iterator)? else { return None };
    Some(state)
}

/// The next item, and the position after it.
#[inline(always)]
pub fn look_ahead(heap: &Heap, iterator: Value) -> Option<(Value, i64)> {
    let Object::Iterator(state) = heap.glance(iterator)? else { return None };
    let at = state.position;
    if state.class == Type::RangeIterator {
        let (stop, step) = (state.source.as_int()?, state.extra.as_int()?);
        require(if step > 0 { at < stop } else { at > stop })?;
        return Some((Value::int(at), at.checked_add(step)?));
    }
    if state.class == Type::StrAsciiIterator {
        let byte = *heap.exact_str(&state.source)?.get(at as usize)?;
        return Some((Value::short_if_ascii(&[byte])?, at + 1));
    }
    if !matches!(state.class, Type::ListIterator | Type::TupleIterator) {
        return look_ahead_in_table(heap, state);
    }
    match heap.peek(state.source)? {
        Object::List(items) => Some((*items.get(at as usize)?, at + 1)),
        Object::Tuple(items) => Some((*items.get(at as usize)?, at + 1)),
        _ => None,
    }
}

#[inline(always)]
fn look_ahead_in_table(heap: &Heap, state: &Iter) -> Option<(Value, i64)> {
    let is_of_values = state.class == Type::DictValueIterator;
    require(is_of_values || matches!(state.class, Type::DictKeyIterator | Type::SetIterator))?;
    let ((key, value), position) = entry_ahead(heap, state)?;
    Some((if is_of_values { value } else { key }, position))
}

/// The entry at an iterator's position, if there is one and the table has not changed.
#[inline(always)]
fn entry_ahead(heap: &Heap, state: &Iter) -> Option<((Value, Value), i64)> {
    let (Object::Dict(table) | Object::Set(table)) = heap.peek(state.source)? else { return None };
    let given = state.position >> ENTRY_BITS;
    require(state.extra == Value::count(table.len()) && given < table.len() as i64)?;
    let entry = *table.entries().get(state.position as u32 as usize)?;
    (!entry.0.is_unbound()).then_some((entry, state.position + (1 << ENTRY_BITS) + 1))
}
