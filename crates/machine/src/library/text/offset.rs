//! From the position of a code point to its offset in UTF-8.
//!
//! In ASCII they are the same. In other text, a position near either end is found by counting.

use super::kind::{Text, raw};
use crate::error::Result;
use crate::heap::{Heap, Object};
use crate::value::Value;

const MILESTONE_CHARS: usize = 64;
/// Counting from the nearest milestone, in instructions.
const COUNTING_FUEL: usize = 8;

/// The length of a plain string or bytes, in units.
#[inline]
pub fn length<T: Text + ?Sized>(heap: &Heap, value: Value) -> Result<usize> {
    match value.as_short_bytes() {
        Some(bytes) if bytes.is_ascii() => Ok(bytes.len()),
        _ if T::IS_STR => heap.char_count(value),
        _ => Ok(raw::<T>(heap, &value)?.len()),
    }
}

/// Where a unit starts in a plain value of `length` units. Past the end, it is the end.
#[inline]
pub fn offset<T: Text + ?Sized>(
    heap: &Heap,
    value: Value,
    length: usize,
    position: usize,
) -> Result<usize> {
    let bytes = raw::<T>(heap, &value)?.len();
    if position >= length {
        return Ok(bytes);
    }
    if bytes == length { Ok(position) } else { counted_offset(heap, value, length, position) }
}

fn counted_offset(heap: &Heap, string: Value, length: usize, position: usize) -> Result<usize> {
    heap.charge(COUNTING_FUEL)?;
    let text = heap.str(&string)?;
    if length - position <= MILESTONE_CHARS {
        return Ok(text.char_indices().nth_back(length - position - 1).map_or(0, |(at, _)| at));
    }
    heap.charge_bytes(position)?;
    Ok(skip(text, 0, position))
}

/// The offset that is `count` code points after `start`.
fn skip(text: &str, start: usize, count: usize) -> usize {
    let rest = text.get(start..).unwrap_or_default();
    rest.char_indices().nth(count).map_or(text.len(), |(at, _)| start + at)
}
