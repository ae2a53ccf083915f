//! Advancing an iterator with nothing but the heap. `iterate` says what each keeps in its fields.
//!
//! The fields may come from a hostile image, so none is trusted.

use num_bigint::BigInt;

use crate::error::{Interrupt, Result, fault, raise, type_error, unsupported, value_error};
use crate::heap::{Heap, Iter, Object, View};
use crate::library::modules::collections::is_unfinished;
use crate::library::modules::itertools::next_of_itertool;
use crate::library::text::memory_view;
use crate::types::Type;
use crate::value::Value;

/// Adapters nested deeper than this are left to the prelude, which bounds the recursion here.
const NATIVE_NESTING_MAX: u32 = 3;
/// A table's iterator keeps its entry in so many low bits of its position.
pub const ENTRY_BITS: u32 = 32;
const REPLACING_KEYS: &str = "replacing keys of a dict during a loop over it";
/// Stepping over a removed entry is one comparison.
pub const HOLES_PER_FUEL: usize = 16;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Item(Value),
    End,
    /// It is not a native iterator, and nothing was changed.
    NeedsProgram,
}

/// Takes the next item, if that cannot call the program.
#[inline(always)]
pub fn advance(heap: &mut Heap, iterator: Value) -> Result<Step> {
    if !is_native(heap, iterator)? {
        return Ok(Step::NeedsProgram);
    }
    Ok(next_native(heap, iterator)?.map_or(Step::End, Step::Item))
}

#[inline]
pub fn is_native(heap: &Heap, iterator: Value) -> Result<bool> {
    is_native_within(heap, iterator, NATIVE_NESTING_MAX)
}

fn is_native_within(heap: &Heap, iterator: Value, nesting: u32) -> Result<bool> {
    let Some(Object::Iterator(state)) = heap.object(iterator)? else { return Ok(false) };
    match state.class {
        Type::Map | Type::Filter | Type::SequenceIterator | Type::CallableIterator => Ok(false),
        Type::Reversed => Ok(!heap.may_override(state.source)?),
        Type::Enumerate | Type::Zip | Type::Itertool if nesting == 0 => Ok(false),
        Type::Enumerate => is_native_within(heap, state.source, nesting - 1),
        // Asking this of a pair is free, so the fast tier need not.
        Type::Zip if let [left, right] = *heap.items(state.source)? => {
            Ok(is_native_within(heap, left, nesting - 1)?
                && is_native_within(heap, right, nesting - 1)?)
        }
        Type::Zip | Type::Itertool => {
            for source in
                heap.items(if state.class == Type::Zip { state.source } else { state.extra })?
            {
                heap.charge(1)?;
                if !is_native_within(heap, *source, nesting - 1)? {
                    return Ok(false);
                }
            }
            Ok(true)
        }
        _ => Ok(true),
    }
}

/// The next item of an iterator that [`is_native`].
#[inline]
pub fn next_native(heap: &mut Heap, iterator: Value) -> Result<Option<Value>> {
    heap.charge(1)?;
    match crate::interpreter::take_next(heap, iterator) {
        None => next_of_any_kind(heap, iterator),
        item => Ok(item),
    }
}

fn next_of_any_kind(heap: &mut Heap, iterator: Value) -> Result<Option<Value>> {
    let state = state(heap, iterator)?.clone();
    let found = match state.class {
        Type::RangeIterator if state.extra.is_none() => {
            let range = super::wide_range::Wide::read(heap, state.source)?;
            let Some(item) = range.item(state.position) else { return Ok(None) };
            state_mut(heap, iterator)?.position = state.position.saturating_add(1);
            return heap.new_int(item).map(Some);
        }
        Type::RangeIterator => return next_of_range(state_mut(heap, iterator)?),
        Type::Enumerate => {
            let item = next_native(heap, state.source)?;
            return item.map(|item| numbered(heap, iterator, item)).transpose();
        }
        Type::Zip => return next_of_zip(heap, &state),
        Type::DequeIterator | Type::DequeReverseIterator => {
            return crate::library::modules::next_of_deque(heap, iterator, &state);
        }
        _ if state.source.is_none() => return Ok(None),
        Type::ListIterator
        | Type::TupleIterator
        | Type::BytesIterator
        | Type::ByteArrayIterator
        | Type::StrIterator
        | Type::StrAsciiIterator => item_after(heap, &state)?,
        Type::Itertool => {
            let item = next_of_itertool(heap, &state)?;
            if item.is_some() {
                return Ok(item);
            } else if !heap.items(state.extra)?.is_empty() {
                // It lets go of its sources, which may have items left.
                state_mut(heap, iterator)?.extra = heap.new_tuple([])?;
            }
            None
        }
        Type::MemoryIterator => {
            let item = memory_view::item_at(heap, state.source, state.position)?;
            item.map(|item| (item, state.position + 1))
        }
        Type::Reversed if matches!(heap.peek(state.source), Some(Object::MemoryView(_))) => {
            let position = state.position.saturating_sub(1);
            memory_view::item_at(heap, state.source, position)?.map(|item| (item, position))
        }
        Type::ListReverseIterator | Type::Reversed => item_before(heap, &state)?,
        _ => next_of_table(heap, &state)?,
    };
    let state = state_mut(heap, iterator)?;
    match found {
        Some((_, position)) => state.position = position,
        None => state.source = Value::NONE,
    }
    Ok(found.map(|(item, _)| item))
}

#[inline(always)]
pub fn state(heap: &Heap, iterator: Value) -> Result<&Iter> {
    match heap.object(iterator)? {
        Some(Object::Iterator(state)) => Ok(state),
        _ => Err(type_error(format!("'{}' object is not an iterator", heap.type_name(iterator)))),
    }
}

#[inline(always)]
pub fn state_mut(heap: &mut Heap, iterator: Value) -> Result<&mut Iter> {
    match heap.object_mut(iterator)? {
        Some(Object::Iterator(state)) => Ok(state),
        _ => Err(malformed()),
    }
}

fn next_of_range(state: &mut Iter) -> Result<Option<Value>> {
    let (stop, step) = state.source.as_int().zip(state.extra.as_int()).ok_or_else(malformed)?;
    let current = state.position;
    let has_ended = if step > 0 { current >= stop } else { current <= stop };
    if has_ended {
        return Ok(None);
    }
    state.position = current.saturating_add(step);
    Ok(Some(Value::int(current)))
}

/// An item and the position after it.
type Found = Option<(Value, i64)>;

#[inline(always)]
fn item_after(heap: &Heap, state: &Iter) -> Result<Found> {
    let Ok(index) = usize::try_from(state.position) else { return Ok(None) };
    let found = match heap.view(&state.source)? {
        View::List(items) | View::Tuple(items) => items.get(index).map(|item| (*item, 1)),
        View::Bytes(bytes) => bytes.get(index).map(|byte| (Value::int(i64::from(*byte)), 1)),
        View::Str(text) => text.get(index..).and_then(|rest| character(rest.chars().next()?)),
        _ => return Err(malformed()),
    };
    Ok(found.map(|(item, width)| (item, state.position + width)))
}

fn item_before(heap: &Heap, state: &Iter) -> Result<Found> {
    let Ok(end @ 1..) = usize::try_from(state.position) else { return Ok(None) };
    let found = match heap.view(&state.source)? {
        View::List(items) | View::Tuple(items) => items.get(end - 1).map(|item| (*item, 1)),
        View::Bytes(bytes) => bytes.get(end - 1).map(|byte| (Value::int(i64::from(*byte)), 1)),
        View::Str(text) => text.get(..end).and_then(|rest| character(rest.chars().next_back()?)),
        _ => return Err(malformed()),
    };
    Ok(found.map(|(item, width)| (item, state.position - width)))
}

/// A string of one character, and its width in bytes.
fn character(character: char) -> Option<(Value, i64)> {
    let text = Value::short_str(character.encode_utf8(&mut [0; 4]))?;
    Some((text, character.len_utf8() as i64))
}

#[inline(always)]
fn next_of_table(heap: &mut Heap, state: &Iter) -> Result<Found> {
    let table = heap.dict(state.source)?;
    let (given, from) = (state.position >> ENTRY_BITS, state.position as u32 as usize);
    if state.extra != Value::count(table.len()) {
        let Some(guard) = heap.items(state.extra).ok().and_then(|it| it.first_chunk()) else {
            let kind = if state.class == Type::SetIterator { "Set" } else { "dictionary" };
            return Err(raise(Type::RuntimeError, format!("{kind} changed size during iteration")));
        };
        if !is_unfinished(heap, guard, table.len(), given)? {
            return Ok(None);
        }
    }
    let is_reversed = matches!(
        state.class,
        Type::DictReverseKeyIterator
            | Type::DictReverseValueIterator
            | Type::DictReverseItemIterator
    );
    let entries = table.entries();
    let is_live = |entry: &usize| !entries[*entry].0.is_unbound();
    let entry = if is_reversed {
        (0..from.min(entries.len())).rfind(is_live)
    } else {
        (from..entries.len()).find(is_live)
    };
    heap.charge(from.abs_diff(entry.unwrap_or(from)) / HOLES_PER_FUEL)?;
    let Some(entry) = entry else {
        // Keys were replaced, and some have moved behind the iterator. CPython moves them at other moments.
        let is_of_dict = state.class != Type::SetIterator && state.extra.as_int().is_some();
        if is_of_dict && !is_reversed && given < table.len() as i64 {
            return Err(unsupported(REPLACING_KEYS));
        }
        return Ok(None);
    };
    if given >= table.len() as i64 && state.class != Type::SetIterator {
        // CPython may end the loop instead if the new keys have filled its table, which is two thirds of a power of two.
        let room = (table.len() * 3).div_ceil(2).next_power_of_two().max(8) * 2 / 3;
        if entries.len() > room && heap.program().refuses_guesses() {
            return Err(unsupported(REPLACING_KEYS));
        }
        return Err(raise(Type::RuntimeError, "dictionary keys changed during iteration"));
    }
    let (key, value) = entries[entry];
    let item = match state.class {
        Type::DictValueIterator | Type::DictReverseValueIterator => value,
        Type::DictItemIterator | Type::DictReverseItemIterator => heap.new_tuple([key, value])?,
        _ => key,
    };
    let next = entry + usize::from(!is_reversed);
    Ok(Some((item, (given + 1) << ENTRY_BITS | next as i64)))
}

/// Pairs an item with the count of an `enumerate`, which it advances.
#[inline(always)]
pub fn numbered(heap: &mut Heap, enumerate: Value, item: Value) -> Result<Value> {
    let count = state(heap, enumerate)?.extra;
    let next = match heap.view(&count)? {
        View::Int(small) if small < i64::MAX => Value::int(small + 1),
        View::Int(small) => heap.new_int(BigInt::from(small) + 1)?,
        View::BigInt(big) => heap.new_int(big + 1)?,
        _ => return Err(malformed()),
    };
    state_mut(heap, enumerate)?.extra = next;
    heap.new_tuple([count, item])
}

fn next_of_zip(heap: &mut Heap, state: &Iter) -> Result<Option<Value>> {
    let width = heap.items(state.source)?.len();
    let mut row = smallvec::SmallVec::with_capacity(width);
    for column in 0..width {
        match next_of_column(heap, state, column)? {
            Some(item) => row.push(item),
            None if state.extra == Value::TRUE => return end_of_strict_zip(heap, state, column),
            None => return Ok(None),
        }
    }
    if width == 0 { Ok(None) } else { heap.allocate(Object::Tuple(row)).map(Some) }
}

fn next_of_column(heap: &mut Heap, zip: &Iter, column: usize) -> Result<Option<Value>> {
    let source = heap.items(zip.source)?.get(column).copied().ok_or_else(malformed)?;
    next_native(heap, source)
}

fn end_of_strict_zip(heap: &mut Heap, zip: &Iter, ended: usize) -> Result<Option<Value>> {
    if ended > 0 {
        return Err(uneven_zip(ended, "shorter"));
    }
    for column in 1..heap.items(zip.source)?.len() {
        if next_of_column(heap, zip, column)?.is_some() {
            return Err(uneven_zip(column, "longer"));
        }
    }
    Ok(None)
}

#[cold]
fn uneven_zip(column: usize, how: &str) -> Interrupt {
    let earlier =
        if column == 1 { "argument 1".to_owned() } else { format!("arguments 1-{column}") };
    value_error(format!("zip() argument {} is {how} than {earlier}", column + 1))
}

#[cold]
fn malformed() -> Interrupt {
    fault("an iterator's fields do not suit its class")
}
