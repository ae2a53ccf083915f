//! Finding, counting and replacing. Every search takes linear time, whatever the needle.

use std::ops::Range;

use memchr::memmem;

use super::bytes::byte;
use super::kind::{Text, buffer, charge_units, part, raw, shared_methods};
use super::offset::{length, offset};
use crate::error::{Result, value_error};
use crate::heap::{Heap, View};
use crate::library::container::is_index;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const FROM_START: bool = false;
pub const FROM_END: bool = true;

pub const NATIVES: &[Native] = shared_methods! {
    "find" => find::<FROM_START>,
    "rfind" => find::<FROM_END>,
    "index" => index::<FROM_START>,
    "rindex" => index::<FROM_END>,
    "count" => count,
    "startswith" => has_affix::<FROM_START>,
    "endswith" => has_affix::<FROM_END>,
    "removeprefix" => remove_affix::<FROM_START>,
    "removesuffix" => remove_affix::<FROM_END>,
    "replace" => replace,
};

/// For a match that is this near, trying each position beats preparing a search.
const NEAR_BYTES: usize = 48;

/// The offset of the first match. It pays only for what it passed, so a loop of searches is linear.
#[inline]
pub fn first(heap: &Heap, text: &[u8], needle: &[u8]) -> Result<Option<usize>> {
    let found = position(text, needle);
    heap.charge_bytes(found.map_or(text.len(), |found| found + needle.len()))?;
    Ok(found)
}

#[inline]
fn position(text: &[u8], needle: &[u8]) -> Option<usize> {
    match *needle {
        _ if needle.len() > text.len() => None,
        [] => Some(0),
        [byte] => memchr::memchr(byte, text),
        [head, ..] => {
            let near = &text[..text.len().min(NEAR_BYTES)];
            let is_match = |window: &[u8]| window[0] == head && window == needle;
            let found = near.windows(needle.len()).position(is_match);
            found.or_else(|| (text.len() > NEAR_BYTES).then(|| memmem::find(text, needle))?)
        }
    }
}

/// The offset of the last match.
pub fn last(heap: &Heap, text: &[u8], needle: &[u8]) -> Result<Option<usize>> {
    let found = match *needle {
        _ if needle.len() > text.len() => return Ok(None),
        [byte] => memchr::memrchr(byte, text),
        _ => memmem::rfind(text, needle),
    };
    charge_units(heap, text.len() - found.unwrap_or(0))?;
    Ok(found)
}

/// What to look for. In bytes, an integer stands for one byte. May ask.
pub fn needle<T: Text + ?Sized>(machine: &mut Machine, needle: Value) -> Result<Value> {
    let heap = &machine.heap;
    if T::IS_STR || !is_index(heap, needle)? || heap.bytes_like(needle)?.is_some() {
        return raw::<T>(&machine.heap, &needle).map(|_| needle);
    }
    let byte = byte(machine, needle)?;
    machine.heap.new_bytes(vec![byte])
}

/// The part of a text that a method's `start` and `end` select.
struct Window {
    /// In units.
    start: usize,
    bytes: Range<usize>,
    /// Whether each unit of the whole text is one byte.
    is_narrow: bool,
}

/// `None` if the start is past the end, where not even the empty text is found. May ask.
fn window<T: Text + ?Sized>(
    machine: &mut Machine,
    text: Value,
    [start, end]: [Option<Value>; 2],
) -> Result<Option<Window>> {
    let length = length::<T>(&machine.heap, text)?;
    let mut bound = |bound: Option<Value>, default: usize| -> Result<usize> {
        let Some(bound) = bound.filter(|bound| !bound.is_none()) else { return Ok(default) };
        let index = machine.clamped_index(bound)?;
        let distance = usize::try_from(index.unsigned_abs()).unwrap_or(usize::MAX);
        Ok(if index < 0 { length.saturating_sub(distance) } else { distance })
    };
    let (start, end) = (bound(start, 0)?, bound(end, length)?.min(length));
    if start > end {
        return Ok(None);
    }
    let heap = &machine.heap;
    let bytes = offset::<T>(heap, text, length, start)?..offset::<T>(heap, text, length, end)?;
    Ok(Some(Window { start, bytes, is_narrow: raw::<T>(heap, &text)?.len() == length }))
}

fn locate<T: Text + ?Sized>(
    machine: &mut Machine,
    args: Args<'_>,
    from_end: bool,
) -> Result<Option<usize>> {
    let ([text, sought], bounds) = args.bind(["", ""], ["", ""])?;
    let window = window::<T>(machine, text, bounds)?;
    let sought = needle::<T>(machine, sought)?;
    let (Some(window), heap) = (window, &machine.heap) else { return Ok(None) };
    let (within, sought) = (T::of(heap, &text)?.cut(window.bytes), raw::<T>(heap, &sought)?);
    let search = if from_end { last } else { first };
    let Some(found) = search(heap, within.raw(), sought)? else { return Ok(None) };
    if window.is_narrow {
        return Ok(Some(window.start + found));
    }
    heap.charge_bytes(found)?;
    Ok(Some(window.start + within.cut(0..found).unit_count()))
}

fn find<T: Text + ?Sized, const END: bool>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    Ok(locate::<T>(machine, args, END)?.map_or(Value::int(-1), Value::count))
}

fn index<T: Text + ?Sized, const END: bool>(
    machine: &mut Machine,
    args: Args<'_>,
) -> Result<Value> {
    let found = locate::<T>(machine, args, END)?;
    let missing = if T::IS_STR { "substring not found" } else { "subsection not found" };
    found.map(Value::count).ok_or_else(|| value_error(missing))
}

fn count<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([text, sought], bounds) = args.bind(["", ""], ["", ""])?;
    let window = window::<T>(machine, text, bounds)?;
    let sought = needle::<T>(machine, sought)?;
    let (Some(window), heap) = (window, &machine.heap) else { return Ok(Value::int(0)) };
    let within = T::of(heap, &text)?.cut(window.bytes);
    heap.charge_bytes(within.raw().len())?;
    Ok(Value::count(match raw::<T>(heap, &sought)? {
        [] => within.unit_count() + 1,
        [byte] => memchr::memchr_iter(*byte, within.raw()).count(),
        sought if sought.len() > within.raw().len() => 0,
        sought => {
            let matches = memmem::find_iter(within.raw(), sought).count();
            heap.charge(matches)?;
            matches
        }
    }))
}

fn is_affix(heap: &Heap, text: &[u8], affix: &[u8], at_end: bool) -> Result<bool> {
    heap.charge_bytes(affix.len().min(text.len()))?;
    Ok(if at_end { text.ends_with(affix) } else { text.starts_with(affix) })
}

fn has_affix<T: Text + ?Sized, const END: bool>(
    machine: &mut Machine,
    args: Args<'_>,
) -> Result<Value> {
    let ([text, affix], bounds) = args.bind(["", ""], ["", ""])?;
    let range = match bounds {
        [None, None] => Some(0..raw::<T>(&machine.heap, &text)?.len()),
        _ => window::<T>(machine, text, bounds)?.map(|window| window.bytes),
    };
    let heap = &machine.heap;
    let whole = raw::<T>(heap, &text)?;
    let within = range.and_then(|range| whole.get(range));
    let affixes = match heap.plain_view(&affix)? {
        View::Tuple(affixes) => affixes,
        _ => std::slice::from_ref(&affix),
    };
    for affix in affixes {
        heap.charge(1)?;
        let affix = raw::<T>(heap, affix)?;
        if within.map_or(Ok(false), |within| is_affix(heap, within, affix, END))? {
            return Ok(Value::TRUE);
        }
    }
    Ok(Value::FALSE)
}

fn remove_affix<T: Text + ?Sized, const END: bool>(
    machine: &mut Machine,
    args: Args<'_>,
) -> Result<Value> {
    let [text, affix] = args.exactly()?;
    let heap = &mut machine.heap;
    let (whole, affix) = (raw::<T>(heap, &text)?, raw::<T>(heap, &affix)?);
    if !is_affix(heap, whole, affix, END)? {
        return Ok(text);
    }
    let rest = if END { 0..whole.len() - affix.len() } else { affix.len()..whole.len() };
    part::<T>(heap, text, rest)
}

/// An optional count, where a negative one means no limit. May ask.
pub fn limit(machine: &mut Machine, limit: Option<Value>) -> Result<usize> {
    let limit = limit.map(|limit| machine.index_i64(limit)).transpose()?;
    Ok(limit.and_then(|limit| usize::try_from(limit).ok()).unwrap_or(usize::MAX))
}

fn replace<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([text, old, new], [count]) = args.bind(["", "", ""], [""])?;
    raw::<T>(&machine.heap, &old).and(raw::<T>(&machine.heap, &new))?;
    let count = limit(machine, count)?;
    let heap = &mut machine.heap;
    let (whole, old, new) = (T::of(heap, &text)?, raw::<T>(heap, &old)?, raw::<T>(heap, &new)?);
    let bytes = whole.raw();
    let replaced = if old.is_empty() {
        let gaps = whole.units().map(|(unit, _)| unit.start).chain([bytes.len()]);
        splice(heap, bytes, gaps.take(count), 0, new)?
    } else {
        let Some(start) = first(heap, bytes, old)? else { return Ok(text) };
        let next = |&found: &usize| {
            let after = found + old.len();
            Some(after + position(&bytes[after..], old)?)
        };
        let matches = std::iter::successors(Some(start), next);
        splice(heap, bytes, matches.take(count), old.len(), new)?
    };
    T::build(heap, replaced)
}

/// The text with `new` in place of `old_bytes` at each of the offsets.
fn splice(
    heap: &Heap,
    text: &[u8],
    offsets: impl Iterator<Item = usize>,
    old_bytes: usize,
    new: &[u8],
) -> Result<Vec<u8>> {
    let mut out = buffer(heap, text.len())?;
    let mut copied = 0;
    for offset in offsets {
        heap.charge(1)?;
        heap.reserve(out.len() + new.len())?;
        out.extend_from_slice(&text[copied..offset]);
        out.extend_from_slice(new);
        copied = offset + old_bytes;
    }
    out.extend_from_slice(&text[copied..]);
    Ok(out)
}
