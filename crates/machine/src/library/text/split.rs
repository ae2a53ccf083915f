//! Taking text apart, and joining it again.

use std::ops::Range;

use smallvec::SmallVec;

use super::kind::{Piece, Text, buffer, charge_units, part, raw, shared_methods};
use super::search::{FROM_END, FROM_START, first, last, limit};
use crate::error::{Result, type_error, value_error};
use crate::heap::{Heap, Object, VALUE_BYTES};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

const LEFT: u8 = 1;
const RIGHT: u8 = 2;
const BOTH: u8 = LEFT | RIGHT;

pub const NATIVES: &[Native] = shared_methods! {
    "split" => split::<FROM_START>,
    "rsplit" => split::<FROM_END>,
    "splitlines" => split_lines,
    "partition" => partition::<FROM_START>,
    "rpartition" => partition::<FROM_END>,
    "strip" => strip::<BOTH>,
    "lstrip" => strip::<LEFT>,
    "rstrip" => strip::<RIGHT>,
    "join" => join,
};

/// The items of a list to be. Those that need the heap wait until it is no longer borrowed.
#[derive(Default)]
struct Pieces {
    items: Vec<Value>,
    waiting: Vec<(usize, Object)>,
    size_bytes: usize,
}

impl Pieces {
    #[inline]
    fn push<T: Text + ?Sized>(&mut self, heap: &Heap, text: &T, range: Range<usize>) -> Result<()> {
        let item = match text.cut(range).piece() {
            Piece::Short(value) => value,
            Piece::Long(object) => {
                self.size_bytes += object.size_bytes();
                self.waiting.push((self.items.len(), object));
                Value::NONE
            }
        };
        self.items.push(item);
        self.size_bytes += VALUE_BYTES;
        heap.reserve(self.size_bytes)?;
        heap.charge(1)
    }

    fn store(mut self, heap: &mut Heap) -> Result<Vec<Value>> {
        for (position, object) in self.waiting {
            self.items[position] = heap.allocate(object)?;
        }
        Ok(self.items)
    }
}

fn split<T: Text + ?Sized, const END: bool>(
    machine: &mut Machine,
    args: Args<'_>,
) -> Result<Value> {
    let ([text], [separator, splits_max]) = args.bind([""], ["sep", "maxsplit"])?;
    let splits_max = limit(machine, splits_max)?;
    let heap = &mut machine.heap;
    let text = T::of(heap, &text)?;
    let pieces = match separator.filter(|separator| !separator.is_none()) {
        Some(separator) => {
            split_at(heap, text, separator_of::<T>(heap, &separator)?, splits_max, END)?
        }
        None if END => split_words(heap, text, text.units().rev(), splits_max, END)?,
        None => split_words(heap, text, text.units(), splits_max, END)?,
    };
    let mut items = pieces.store(heap)?;
    if END {
        items.reverse();
    }
    heap.new_list(items)
}

fn separator_of<'a, T: Text + ?Sized>(heap: &'a Heap, separator: &'a Value) -> Result<&'a [u8]> {
    match raw::<T>(heap, separator)? {
        [] => Err(value_error("empty separator")),
        separator => Ok(separator),
    }
}

#[inline]
fn split_at<T: Text + ?Sized>(
    heap: &Heap,
    text: &T,
    separator: &[u8],
    splits_max: usize,
    from_end: bool,
) -> Result<Pieces> {
    let mut pieces = Pieces::default();
    let mut rest = 0..text.raw().len();
    while pieces.items.len() < splits_max {
        let search = if from_end { last } else { first };
        let Some(found) = search(heap, &text.raw()[rest.clone()], separator)? else { break };
        let found = rest.start + found;
        let (before, after) = (rest.start..found, found + separator.len()..rest.end);
        let piece;
        (piece, rest) = if from_end { (after, before) } else { (before, after) };
        pieces.push(heap, text, piece)?;
    }
    pieces.push(heap, text, rest)?;
    Ok(pieces)
}

#[inline]
fn split_words<T: Text + ?Sized>(
    heap: &Heap,
    text: &T,
    mut units: impl Iterator<Item = (Range<usize>, char)>,
    splits_max: usize,
    from_end: bool,
) -> Result<Pieces> {
    let end = text.raw().len();
    charge_units(heap, end)?;
    let mut pieces = Pieces::default();
    while let Some((begun, _)) = units.find(|(_, unit)| !T::is_space(*unit)) {
        let may_split = pieces.items.len() < splits_max;
        let space = if may_split { units.find(|(_, unit)| T::is_space(*unit)) } else { None };
        let word = if from_end {
            space.map_or(0, |(space, _)| space.end)..begun.end
        } else {
            begun.start..space.map_or(end, |(space, _)| space.start)
        };
        pieces.push(heap, text, word)?;
        if !may_split {
            break;
        }
    }
    Ok(pieces)
}

fn split_lines<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([text], [keep_ends]) = args.bind([""], ["keepends"])?;
    let keep_ends = keep_ends.map_or(Ok(0), |keep| machine.index_i64(keep))? != 0;
    let heap = &mut machine.heap;
    let text = T::of(heap, &text)?;
    let bytes = text.raw();
    charge_units(heap, bytes.len())?;
    let (mut pieces, mut start) = (Pieces::default(), 0);
    for (ending, _) in text.units().filter(|(_, unit)| T::is_line_break(*unit)) {
        if ending.start >= start {
            let next = ending.end + usize::from(bytes[ending.start..].starts_with(b"\r\n"));
            pieces.push(heap, text, start..if keep_ends { next } else { ending.start })?;
            start = next;
        }
    }
    if start < bytes.len() {
        pieces.push(heap, text, start..bytes.len())?;
    }
    let items = pieces.store(heap)?;
    heap.new_list(items)
}

fn partition<T: Text + ?Sized, const END: bool>(
    machine: &mut Machine,
    args: Args<'_>,
) -> Result<Value> {
    let [text, given] = args.exactly()?;
    let heap = &mut machine.heap;
    let (whole, separator) = (raw::<T>(heap, &text)?, separator_of::<T>(heap, &given)?);
    let (end, search) = (whole.len(), if END { last } else { first });
    let middle = match search(heap, whole, separator)? {
        Some(found) => found..found + separator.len(),
        None if END => 0..0,
        None => end..end,
    };
    let before = part::<T>(heap, text, 0..middle.start)?;
    let after = part::<T>(heap, text, middle.end..end)?;
    let middle =
        if T::IS_STR && !middle.is_empty() { given } else { part::<T>(heap, text, middle)? };
    heap.new_tuple([before, middle, after])
}

fn strip<T: Text + ?Sized, const SIDES: u8>(
    machine: &mut Machine,
    args: Args<'_>,
) -> Result<Value> {
    let ([text], [unwanted]) = args.bind([""], [""])?;
    let heap = &mut machine.heap;
    let whole = T::of(heap, &text)?;
    let kept = match unwanted.filter(|unwanted| !unwanted.is_none()) {
        None => trim(whole, SIDES, T::is_space),
        Some(unwanted) => {
            let unwanted = T::of(heap, &unwanted)?;
            heap.charge(unwanted.raw().len())?;
            let mut units: SmallVec<[char; 32]> = unwanted.units().map(|(_, unit)| unit).collect();
            units.sort_unstable();
            trim(whole, SIDES, |unit| units.binary_search(&unit).is_ok())
        }
    };
    charge_units(heap, whole.raw().len() - kept.len())?;
    part::<T>(heap, text, kept)
}

#[inline]
fn trim<T: Text + ?Sized>(text: &T, sides: u8, is_unwanted: impl Fn(char) -> bool) -> Range<usize> {
    let (mut start, mut end) = (0, text.raw().len());
    let is_kept = |(_, unit): &(Range<usize>, char)| !is_unwanted(*unit);
    if sides & LEFT != 0 {
        start = text.units().find(is_kept).map_or(end, |(unit, _)| unit.start);
    }
    if sides & RIGHT != 0 && start < end {
        end = text.units().rfind(is_kept).map_or(0, |(unit, _)| unit.end);
    }
    start..end
}

fn join<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [separator, iterable] = args.exactly()?;
    let joined = match machine.heap.object(iterable)? {
        Some(Object::List(_) | Object::Tuple(_)) => {
            join_items::<T>(&machine.heap, separator, machine.heap.items(iterable)?)?
        }
        _ => {
            let sequence = machine.as_sequence(iterable)?;
            let items = machine.collect(sequence)?;
            join_items::<T>(&machine.heap, separator, &items)?
        }
    };
    T::build(&mut machine.heap, joined)
}

fn join_items<T: Text + ?Sized>(heap: &Heap, separator: Value, items: &[Value]) -> Result<Vec<u8>> {
    let separator = raw::<T>(heap, &separator)?;
    heap.charge(items.len())?;
    let mut bytes = separator.len().saturating_mul(items.len().saturating_sub(1));
    for (position, item) in items.iter().enumerate() {
        let Ok(text) = raw::<T>(heap, item) else {
            heap.view(item)?;
            let wanted = if T::IS_STR { "str instance" } else { "a bytes-like object" };
            let found = heap.type_name(*item);
            return Err(type_error(format!(
                "sequence item {position}: expected {wanted}, {found} found"
            )));
        };
        bytes = bytes.saturating_add(text.len());
    }
    let mut joined = buffer(heap, bytes)?;
    for (position, item) in items.iter().enumerate() {
        match separator {
            _ if position == 0 => {}
            [] => {}
            [byte] => joined.push(*byte),
            _ => joined.extend_from_slice(separator),
        }
        joined.extend_from_slice(raw::<T>(heap, item)?);
    }
    Ok(joined)
}
