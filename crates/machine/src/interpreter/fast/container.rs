//! Subscripting lists, tuples and dicts, where that costs no fuel.

use super::{bound, require};
use crate::heap::{Heap, Object};
use crate::library::container::position;
use crate::value::Value;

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
