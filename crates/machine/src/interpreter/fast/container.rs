//! Building and subscripting lists, tuples and dicts.

use std::ops::Range;

use super::{Sprint, bound, require};
use crate::bytecode::Op;
use crate::error::Result;
use crate::heap::{Heap, Object};
use crate::interpreter::common;
use crate::library::container::position;
use crate::library::text::part;
use crate::value::Value;

pub(super) fn list(heap: &mut Heap, items: &[Value]) -> Result<Value> {
    heap.new_list(items.to_vec())
}

pub(super) fn tuple(heap: &mut Heap, items: &[Value]) -> Result<Value> {
    heap.new_tuple(items)
}

impl Sprint<'_> {
    #[inline(always)]
    pub(super) fn build(
        &mut self,
        count: usize,
        build: impl FnOnce(&mut Heap, &[Value]) -> Result<Value>,
    ) -> Option<()> {
        self.stack.get(self.top - count)?;
        let stack = std::mem::take(&mut self.stack);
        let operands = &stack[self.top - count..self.top];
        let value = self.paying(|heap| build(heap, operands));
        self.stack = stack;
        self.give(count, value?);
        self.unless_collection_is_due()
    }

    #[inline(always)]
    pub(super) fn build_slice(&mut self) -> Option<()> {
        let (start, stop, step) = (self.peek(2)?, self.peek(1)?, self.peek(0)?);
        self.make(3, |heap| heap.allocate(Object::Slice { start, stop, step }))
    }

    #[inline(always)]
    pub(super) fn get_item(&mut self) -> Option<()> {
        let (container, key) = (self.peek(1)?, self.peek(0)?);
        if let Some(range) = ascii_slice(self.heap, container, key) {
            return self.make(2, |heap| part::<str>(heap, container, range));
        }
        let method = const { Value::name("__getitem__") };
        match self.heap.peek(container) {
            Some(Object::List(_)) => return self.common_case(Op::GetItem),
            Some(Object::Instance(it)) if !self.heap.lacks(it.class, method) => {
                return self.enter_special(1, method);
            }
            _ => {}
        }
        self.heap.fuel.slice.set(self.fuel - 1);
        let rest = self.heap.fuel.rest.get();
        let Some(item) = other_item(self.heap, container, key) else {
            // Declining costs nothing, even if the attempt began a new slice.
            self.heap.fuel.rest.set(rest);
            return None;
        };
        self.fuel = self.heap.fuel.slice.get() + 1;
        self.give(2, item)
    }

    #[inline(always)]
    pub(super) fn set_item(&mut self) -> Option<()> {
        let (value, container, key) = (self.peek(2)?, self.peek(1)?, self.peek(0)?);
        let dict = plain_dict(self.heap, container, const { Value::name("__setitem__") })?;
        self.insert(3, dict, key, value)
    }

    #[inline(always)]
    pub(super) fn insert(
        &mut self,
        pops: usize,
        table: Value,
        key: Value,
        value: Value,
    ) -> Option<()> {
        self.change(pops, |heap| heap.insert(table, key, value).map(drop))
    }

    #[inline(always)]
    pub(super) fn unpack(&mut self, count: usize) -> Option<()> {
        let items = common::unpacked(self.heap, self.peek(0)?)?;
        require(items.len() == count)?;
        let slots = self.stack.get_mut(self.top - 1..self.top - 1 + count)?;
        slots.iter_mut().zip(items.iter().rev()).for_each(|(slot, item)| *slot = item.by_words());
        self.top += count;
        self.finish(1)
    }
}

/// Sets an item that a list or a dict has already, where that costs no fuel.
#[inline(always)]
pub(super) fn replace_item(
    heap: &mut Heap,
    container: Value,
    key: Value,
    value: Value,
) -> Option<()> {
    if !matches!(heap.peek(container)?, Object::List(_)) {
        require(heap.is_free_key(key))?;
        return heap.replace_by_bits(container, key, value);
    }
    let index = key.as_int()?;
    let Object::List(items) = heap.peek_mut(container)? else { return None };
    let index = position(index, items.len())?;
    items[index] = value;
    Some(())
}

/// An item that costs no fuel to find.
#[inline(always)]
pub fn item(heap: &Heap, container: Value, key: Value) -> Option<Value> {
    let items: &[Value] = match heap.peek(container)? {
        Object::List(items) => items,
        Object::Tuple(items) => items,
        Object::Bytes(bytes) => {
            return Some(Value::int(bytes[position(key.as_int()?, bytes.len())?].into()));
        }
        Object::ByteArray(array) => {
            return Some(Value::int(
                array.bytes[position(key.as_int()?, array.bytes.len())?].into(),
            ));
        }
        Object::Dict(dict) if heap.is_free_key(key) => return heap.lookup_bits(dict, key),
        _ => return None,
    };
    bound(*items.get(position(key.as_int()?, items.len())?)?)
}

/// The bytes that a slice with no step selects from ASCII text, if there are some.
#[inline(always)]
fn ascii_slice(heap: &Heap, text: Value, key: Value) -> Option<Range<usize>> {
    let length = match heap.peek(text) {
        Some(Object::Str { text, chars }) if *chars == text.len() => text.len(),
        _ => text.as_short_bytes().filter(|_| text.is_short_ascii())?.len(),
    };
    common::selected(heap, key, length).filter(|range| !range.is_empty())
}

/// A character of ASCII text, or a dict's value for any key. It may spend fuel, but changes nothing.
fn other_item(heap: &Heap, container: Value, key: Value) -> Option<Value> {
    let ascii = match heap.peek(container) {
        Some(Object::Str { text, chars }) if *chars == text.len() => text.as_bytes(),
        None => container.as_short_bytes().filter(|bytes| bytes.is_ascii())?,
        Some(_) => {
            let dict = plain_dict(heap, container, const { Value::name("__getitem__") })?;
            return heap.lookup(heap.dict(dict).ok()?, key).ok()?;
        }
    };
    Value::short_if_ascii(&[ascii[position(key.as_int()?, ascii.len())?]])
}

/// A dict, or the one in an instance of a subclass that does not override this method.
#[inline(always)]
fn plain_dict(heap: &Heap, container: Value, method: Value) -> Option<Value> {
    match heap.peek(container)? {
        Object::Dict(_) => Some(container),
        Object::Instance(instance) => {
            require(heap.lacks(instance.class, method))?;
            matches!(heap.peek(instance.payload)?, Object::Dict(_)).then_some(instance.payload)
        }
        _ => None,
    }
}
