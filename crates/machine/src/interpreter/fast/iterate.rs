//! `for` loops over the built-in containers.

use super::{Sprint, require};
use crate::bytecode::Op;
use crate::heap::{Heap, Iter, OBJECT_BYTES, Object, VALUE_BYTES};
use crate::interpreter::dispatch::NEXT;
use crate::library::container::{ENTRY_BITS, Step, advance, new_iterator, range_iterator};
use crate::types::Type;
use crate::value::Value;

const PAIR_BYTES: usize = OBJECT_BYTES + 2 * VALUE_BYTES;

impl Sprint<'_> {
    #[inline(always)]
    pub(super) fn get_iter(&mut self) -> Option<()> {
        let iterable = self.peek(0)?;
        let class = match *self.heap.peek(iterable)? {
            Object::List(_) => Type::ListIterator,
            Object::Tuple(_) => Type::TupleIterator,
            Object::Range(range) => return self.make(1, |heap| range_iterator(heap, range)),
            Object::Iterator(_) | Object::Generator(_) => return self.finish(0),
            _ => return None,
        };
        self.make(1, |heap| new_iterator(heap, class, iterable, Value::NONE, 0))
    }

    #[inline(always)]
    pub(super) fn for_iter(&mut self) -> Option<()> {
        let iterator = self.peek(0)?;
        match self.heap.peek(iterator)? {
            Object::Generator(_) => self.resume(0, iterator, Value::NONE),
            Object::Instance(_) => self.advance_instance(iterator),
            _ => self.advance_builtin(iterator),
        }
    }

    #[inline(never)]
    fn advance_instance(&mut self, iterator: Value) -> Option<()> {
        let (fuel, rest) = (self.fuel, self.heap.fuel.rest.get());
        self.stack.get(self.top)?;
        if let Some(item) = self.paying(|heap| Ok(heap.special_shortcut(iterator, NEXT)))? {
            self.give(0, item);
        } else if self.ask_for_item(iterator).is_none() {
            self.fuel = fuel;
            self.heap.fuel.rest.set(rest);
            return None;
        }
        self.unless_collection_is_due()
    }

    #[inline(never)]
    fn advance_builtin(&mut self, iterator: Value) -> Option<()> {
        let &[Op::ForIter(target), following] =
            self.routine.code.ops.get(self.pc..)?.first_chunk()?
        else {
            return None;
        };
        self.stack.get(self.top + 1)?;
        if following == Op::Unpack(2) && self.unpack_pair(iterator).is_some() {
            return self.unless_collection_is_due();
        }
        let (fuel, rest) = (self.fuel, self.heap.fuel.rest.get());
        match self.paying(|heap| advance(heap, iterator))? {
            Step::Item(item) => self.give(0, item.by_words()),
            Step::End => self.jump(1, target),
            Step::NeedsProgram => {
                self.fuel = fuel;
                self.heap.fuel.rest.set(rest);
                self.ask_for_item(iterator)
            }
        }?;
        self.unless_collection_is_due()
    }

    /// `ForIter` and then `Unpack`. The tuple between them is paid for, and never made.
    #[inline(always)]
    fn unpack_pair(&mut self, iterator: Value) -> Option<()> {
        require(self.heap.has_room(PAIR_BYTES))?;
        let (first, second, fuel) = take_pair(self.heap, iterator)?;
        self.fuel -= fuel;
        self.paying(|heap| heap.grow(PAIR_BYTES))?;
        self.give(0, second.by_words());
        self.give(0, first.by_words())
    }
}

/// Advances an `enumerate`, a `zip` of two, or a dict's items. Also gives the fuel that `advance`
/// would have taken, the tuple aside.
#[inline(always)]
fn take_pair(heap: &mut Heap, iterator: Value) -> Option<(Value, Value, u64)> {
    let state = changeable(heap, iterator)?;
    let Iter { class, source, extra, .. } = *state;
    match class {
        Type::Enumerate => {
            let next_count = Value::int(extra.as_int()?.checked_add(1)?);
            let item = take_next(heap, source)?;
            changeable(heap, iterator)?.extra = next_count;
            Some((extra, item, 2))
        }
        Type::Zip => {
            let Object::Tuple(sources) = heap.peek(source)? else { return None };
            let [left, right] = **sources else { return None };
            changeable(heap, right).filter(|_| left != right)?;
            let (second, position) = look_ahead(heap, right)?;
            let first = take_next(heap, left)?;
            changeable(heap, right)?.position = position;
            Some((first, second, 5))
        }
        Type::DictItemIterator => {
            let Object::Iterator(state) = heap.peek(iterator)? else { return None };
            let ((key, value), position) = entry_ahead(heap, state)?;
            changeable(heap, iterator)?.position = position;
            Some((key, value, 1))
        }
        _ => None,
    }
}

/// The next item of a range or of a container, unless it has ended.
#[inline(always)]
pub fn take_next(heap: &mut Heap, iterator: Value) -> Option<Value> {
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
    let Object::Iterator(state) = heap.peek(iterator)? else { return None };
    let at = state.position;
    if state.class == Type::RangeIterator {
        let (stop, step) = (state.source.as_int()?, state.extra.as_int()?);
        require(if step > 0 { at < stop } else { at > stop })?;
        return Some((Value::int(at), at.checked_add(step)?));
    }
    if !matches!(state.class, Type::ListIterator | Type::TupleIterator) {
        require(!matches!(state.class, Type::Itertool | Type::Zip | Type::Enumerate | Type::Map))?;
        return look_ahead_in_table(heap, state);
    }
    match heap.peek(state.source)? {
        Object::List(items) => Some((*items.get(at as usize)?, at + 1)),
        Object::Tuple(items) => Some((*items.get(at as usize)?, at + 1)),
        _ => None,
    }
}

#[inline(never)]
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
