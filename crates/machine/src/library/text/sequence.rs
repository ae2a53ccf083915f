//! Strings and bytes as sequences: their operators, items and slices.

use super::kind::{Text, buffer, charge_units, part, raw};
use super::offset::{length, offset};
use super::{percent, search};
use crate::bytecode::BinaryOp;
use crate::error::{Result, raise, type_error};
use crate::heap::{Heap, Object};
use crate::library::container::is_index;
use crate::library::container::slice::{Selection, Span};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// `+`, `*` and `%` with a plain string or bytes on either side, or `None`. May ask.
///
/// The right side of `%` should not be made plain, for its own `__str__` counts.
pub fn binary(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    if let (BinaryOp::Add, Some(short)) = (op, left.short_concatenation(right)) {
        return Ok(Some(short));
    }
    let classes = (machine.heap.builtin_type_of(left)?, machine.heap.builtin_type_of(right)?);
    match (op, classes) {
        (BinaryOp::Add, (Type::Str, Type::Str)) => machine.heap.concatenate(left, right).map(Some),
        (BinaryOp::Add, (Type::Bytes, _)) => concatenate_bytes(&mut machine.heap, left, right),
        (BinaryOp::Add, (Type::ByteArray, _)) => {
            let joined = concatenate_bytes(&mut machine.heap, left, right)?;
            as_byte_array(&mut machine.heap, joined)
        }
        (BinaryOp::Multiply, (Type::ByteArray, _) | (_, Type::ByteArray)) => {
            let (array, count) =
                if classes.0 == Type::ByteArray { (left, right) } else { (right, left) };
            let repeated = repeat::<[u8]>(machine, array, count)?;
            as_byte_array(&mut machine.heap, repeated)
        }
        (BinaryOp::Modulo, (Type::ByteArray, _)) => {
            let filled = percent::fill::<[u8]>(machine, left, right)?;
            as_byte_array(&mut machine.heap, Some(filled))
        }
        (BinaryOp::Multiply, (Type::Str, _)) => repeat::<str>(machine, left, right),
        (BinaryOp::Multiply, (Type::Bytes, _)) => repeat::<[u8]>(machine, left, right),
        (BinaryOp::Multiply, (_, Type::Str)) => repeat::<str>(machine, right, left),
        (BinaryOp::Multiply, (_, Type::Bytes)) => repeat::<[u8]>(machine, right, left),
        (BinaryOp::Modulo, (Type::Str, _)) => percent::fill::<str>(machine, left, right).map(Some),
        (BinaryOp::Modulo, (Type::Bytes, _)) => {
            percent::fill::<[u8]>(machine, left, right).map(Some)
        }
        _ => Ok(None),
    }
}

fn concatenate_bytes(heap: &mut Heap, left: Value, right: Value) -> Result<Option<Value>> {
    let (head, Some(tail)) = (heap.buffer(left)?, heap.bytes_like(right)?) else { return Ok(None) };
    heap.reserve(head.len() + tail.len())?;
    heap.new_bytes([head, tail].concat()).map(Some)
}

fn as_byte_array(heap: &mut Heap, bytes: Option<Value>) -> Result<Option<Value>> {
    bytes.map(|bytes| super::byte_array::copy_of(heap, bytes)).transpose()
}

pub(super) fn repeat<T: Text + ?Sized>(
    machine: &mut Machine,
    text: Value,
    count: Value,
) -> Result<Option<Value>> {
    if !is_index(&machine.heap, count)? {
        return Ok(None);
    }
    let count = usize::try_from(machine.index_i64(count)?).unwrap_or(0);
    let heap = &mut machine.heap;
    let once = raw::<T>(heap, &text)?;
    let bytes = once.len().saturating_mul(count);
    if isize::try_from(bytes).is_err() {
        return Err(raise(Type::OverflowError, "repeated string is too long"));
    }
    heap.reserve(bytes)?;
    heap.charge_bytes(bytes)?;
    let repeated = if bytes == 0 { Vec::new() } else { once.repeat(count) };
    T::build(heap, repeated).map(Some)
}

/// `text[key]` for a plain string or bytes. May ask.
#[inline]
pub fn get_item(machine: &mut Machine, text: Value, key: Value) -> Result<Value> {
    if let Some(character) = ascii_item(&machine.heap, text, key) {
        return Ok(character);
    }
    if is_bytes(&machine.heap, text)? {
        let selected = select::<[u8]>(machine, text, key)?;
        match selected.as_object().is_some() && machine.heap.is_byte_array(text) {
            true => super::byte_array::copy_of(&mut machine.heap, selected),
            false => Ok(selected),
        }
    } else {
        select::<str>(machine, text, key)
    }
}

/// The commonest case: a small index, in range, into an ASCII string.
#[inline]
fn ascii_item(heap: &Heap, text: Value, key: Value) -> Option<Value> {
    let index = key.as_int()?;
    let bytes = match heap.object(text).ok()? {
        Some(Object::Str { text, chars }) if text.len() == *chars => text.as_bytes(),
        _ => text.as_short_bytes().filter(|bytes| bytes.is_ascii())?,
    };
    let position = if index < 0 { index + bytes.len() as i64 } else { index };
    Value::short_if_ascii(&[*bytes.get(usize::try_from(position).ok()?)?])
}

#[inline]
fn is_bytes(heap: &Heap, text: Value) -> Result<bool> {
    Ok(matches!(heap.object(text)?, Some(Object::Bytes(_) | Object::ByteArray(_))))
}

fn select<T: Text + ?Sized>(machine: &mut Machine, text: Value, key: Value) -> Result<Value> {
    let length = length::<T>(&machine.heap, text)?;
    let selection = match key.as_int().and_then(|index| usize::try_from(index).ok()) {
        Some(position) if position < length => Selection::One(position),
        _ => machine.select(key, length)?,
    };
    let heap = &mut machine.heap;
    let offset = |position| offset::<T>(heap, text, length, position);
    match selection {
        Selection::One(position) if T::IS_STR => {
            let (start, string) = (offset(position)?, heap.str(&text)?);
            string.cut(start..string.ceil_char_boundary(start + 1)).piece().store(heap)
        }
        Selection::One(position) => Ok(Value::int(raw::<T>(heap, &text)?[position].into())),
        Selection::Slice(Span { count: 0, .. }) => T::build(heap, Vec::new()),
        Selection::Slice(Span { start, step: 1, count, .. }) => {
            let range = offset(start as usize)?..offset(start as usize + count)?;
            part::<T>(heap, text, range)
        }
        Selection::Slice(span) => {
            let (first, last) = (span.positions().next(), span.positions().next_back());
            let (lowest, highest) = (first.min(last).unwrap_or(0), first.max(last).unwrap_or(0));
            let range = offset(lowest)?..offset(highest + 1)?;
            let picked = pick(heap, T::of(heap, &text)?.cut(range), highest + 1 - lowest, span)?;
            T::build(heap, picked)
        }
    }
}

/// Every `step`th unit of the stretch of `length` units that a span covers.
fn pick<T: Text + ?Sized>(heap: &Heap, stretch: &T, length: usize, span: Span) -> Result<Vec<u8>> {
    let (bytes, stride) = (stretch.raw(), span.step.unsigned_abs() as usize);
    let mut picked = buffer(heap, span.count)?;
    let is_narrow = bytes.len() == length;
    charge_units(heap, if is_narrow { span.count } else { bytes.len() })?;
    match (is_narrow, span.step > 0) {
        (true, true) => picked.extend(bytes.iter().step_by(stride)),
        (true, false) => picked.extend(bytes.iter().rev().step_by(stride)),
        (false, true) => {
            picked.extend(stretch.units().step_by(stride).flat_map(|(unit, _)| &bytes[unit]));
        }
        (false, false) => {
            picked.extend(stretch.units().rev().step_by(stride).flat_map(|(unit, _)| &bytes[unit]));
        }
    }
    Ok(picked)
}

/// `item in text` for a plain string or bytes. May ask.
pub fn contains(machine: &mut Machine, text: Value, item: Value) -> Result<bool> {
    if is_bytes(&machine.heap, text)? {
        let item = if is_index(&machine.heap, item)? { machine.index(item)? } else { item };
        let item = search::needle::<[u8]>(machine, item)?;
        let heap = &machine.heap;
        return Ok(
            search::first(heap, raw::<[u8]>(heap, &text)?, raw::<[u8]>(heap, &item)?)?.is_some()
        );
    }
    let heap = &machine.heap;
    if heap.builtin_type_of(item)? != Type::Str {
        let found = heap.type_name(item);
        return Err(type_error(format!(
            "'in <string>' requires string as left operand, not {found}"
        )));
    }
    Ok(search::first(heap, raw::<str>(heap, &text)?, raw::<str>(heap, &item)?)?.is_some())
}
