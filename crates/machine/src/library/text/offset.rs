//! From the position of a code point to its offset in UTF-8.
//!
//! In ASCII they are the same. In other text, a position near either end is found by counting. For
//! the rest, the heap remembers *milestones*: the offset of every 64th code point. They are only a
//! cache, which no image holds, so laying them is free of charge and a restored agent uses the same
//! fuel as one that never moved.

use super::kind::{Text, raw};
use crate::error::Result;
use crate::heap::{Heap, Object, Region};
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
    // A buffer only grows, so its milestones serve every string that is a prefix of it.
    let owner = match heap.object(string)? {
        Some(Object::StrPrefix { buffer, .. }) => Some(*buffer),
        _ => string.as_object(),
    };
    let Some(owner) = owner.filter(|_| position >= MILESTONE_CHARS) else {
        return Ok(skip(text, 0, position));
    };
    // Those of a frozen string outlast the step. Waiting for another thread could take for ever in a
    // forked process.
    let shared = (owner.region() == Region::Frozen).then(|| heap.program().milestones.try_lock());
    let (mut shared, mut own) = (shared.and_then(|it| it.ok()), heap.milestones.borrow_mut());
    let known = shared.as_deref_mut().unwrap_or(&mut own);
    let milestones = known.entry(owner).or_insert_with(|| vec![0]);
    let nearest = position / MILESTONE_CHARS;
    while milestones.len() <= nearest {
        milestones.push(skip(text, milestones[milestones.len() - 1], MILESTONE_CHARS));
    }
    Ok(skip(text, milestones[nearest], position % MILESTONE_CHARS))
}

/// The offset that is `count` code points after `start`.
fn skip(text: &str, start: usize, count: usize) -> usize {
    let rest = text.get(start..).unwrap_or_default();
    rest.char_indices().nth(count).map_or(text.len(), |(at, _)| start + at)
}
