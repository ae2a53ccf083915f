//! `bytearray`: the methods that change it. The others are those of `bytes`, with their results copied.

use std::ops::Range;

use super::bytes::{byte, contents_for, plain_contents};
use crate::bytecode::BinaryOp;
use crate::error::{Result, raise, type_error, value_error};
use crate::heap::{Heap, View};
use crate::library::container::slice::{Selection, Span};
use crate::library::container::{is_index, position};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("bytearray()", |machine, args| {
        let array = machine.heap.new_byte_array(Vec::new())?;
        initialize(machine, array, args, array)
    }),
    Native::method("bytearray.__init__", |machine, args| {
        let positional = &args.positional[1..];
        initialize(machine, args.positional[0], Args { positional, ..args }, Value::NONE)
    }),
    Native::method("bytearray.append", |machine, args| {
        let [array, item] = args.exactly()?;
        let item = byte(machine, item)?;
        append(machine, array, &[item])
    }),
    Native::method("bytearray.clear", |machine, args| {
        replace_all(machine, args.exactly::<1>()?[0], &[]).map(|()| Value::NONE)
    }),
    Native::method("bytearray.copy", |machine, args| {
        copy_of(&mut machine.heap, args.exactly::<1>()?[0])
    }),
    Native::method("bytearray.extend", extend),
    Native::method("bytearray.insert", insert),
    Native::method("bytearray.pop", pop),
    Native::method("bytearray.remove", remove),
    Native::method("bytearray.reverse", |machine, args| {
        let [array] = args.exactly()?;
        machine.heap.charge_bytes(machine.heap.buffer(array)?.len())?;
        machine.heap.byte_array_mut(array)?.bytes.reverse();
        Ok(Value::NONE)
    }),
];

/// A new `bytearray` with the contents of any buffer.
pub fn copy_of(heap: &mut Heap, bytes: Value) -> Result<Value> {
    let copy = heap.copy_of_bytes(bytes)?.unwrap_or_default();
    heap.new_byte_array(copy)
}

/// Runs a method of `bytes`, and turns the bytes in its result into new arrays.
pub fn like_bytes(
    machine: &mut Machine,
    args: Args<'_>,
    method: fn(&mut Machine, Args<'_>) -> Result<Value>,
) -> Result<Value> {
    let result = method(machine, args)?;
    let heap = &mut machine.heap;
    let (parts, is_list) = match heap.view(&result)? {
        View::Bytes(_) => return copy_of(heap, result),
        View::List(parts) => (parts.to_vec(), true),
        View::Tuple(parts) => (parts.to_vec(), false),
        _ => return Ok(result),
    };
    let parts: Vec<_> = parts.into_iter().map(|part| copy_of(heap, part)).collect::<Result<_>>()?;
    if is_list { heap.new_list(parts) } else { heap.new_tuple(parts) }
}

fn splice(machine: &mut Machine, array: Value, range: Range<usize>, new: &[u8]) -> Result<()> {
    machine.heap.splice_bytes(array, range, new, &machine.stack)
}

fn append(machine: &mut Machine, array: Value, more: &[u8]) -> Result<Value> {
    let end = machine.heap.buffer(array)?.len();
    splice(machine, array, end..end, more).map(|()| Value::NONE)
}

fn replace_all(machine: &mut Machine, array: Value, new: &[u8]) -> Result<()> {
    splice(machine, array, 0..machine.heap.buffer(array)?.len(), new)
}

fn initialize(machine: &mut Machine, array: Value, args: Args<'_>, result: Value) -> Result<Value> {
    let arguments = args.bind([], ["source", "encoding", "errors"])?.1;
    let contents = contents_for(machine, args, arguments)?;
    replace_all(machine, array, contents.as_deref().unwrap_or_default())?;
    match contents {
        Ok(_) => Ok(result),
        Err(items) => machine.delegate("_initialize_bytes", &[array, items, result]),
    }
}

fn extend(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [array, items] = args.exactly()?;
    match plain_contents(machine, items)? {
        Some(more) => append(machine, array, &more),
        None => machine.delegate("_extend_bytes", &[array, items, Value::NONE]),
    }
}

fn insert(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [array, index, item] = args.exactly()?;
    let (index, item) = (machine.index_i64(index)?, byte(machine, item)?);
    let length = machine.heap.buffer(array)?.len() as i64;
    let at = (if index < 0 { index + length } else { index }).clamp(0, length) as usize;
    splice(machine, array, at..at, &[item]).map(|()| Value::NONE)
}

fn pop(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([array], [index]) = args.bind([""], [""])?;
    let index = index.map_or(Ok(-1), |index| machine.index_i64(index))?;
    let bytes = machine.heap.buffer(array)?;
    let problem =
        if bytes.is_empty() { "pop from empty bytearray" } else { "pop index out of range" };
    let at = position(index, bytes.len()).ok_or_else(|| raise(Type::IndexError, problem))?;
    let item = Value::int(bytes[at].into());
    splice(machine, array, at..at + 1, &[]).map(|()| item)
}

fn remove(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [array, item] = args.exactly()?;
    let item = byte(machine, item)?;
    let heap = &mut machine.heap;
    let at = super::search::first(heap, heap.buffer(array)?, &[item])?;
    let at = at.ok_or_else(|| value_error("value not found in bytearray"))?;
    splice(machine, array, at..at + 1, &[]).map(|()| Value::NONE)
}

/// `array += right` and `array *= right`. May ask.
pub fn in_place(
    machine: &mut Machine,
    op: BinaryOp,
    array: Value,
    right: Value,
) -> Result<Option<Value>> {
    match op {
        BinaryOp::Add => {
            let Some(more) = machine.heap.copy_of_bytes(right)? else { return Ok(None) };
            append(machine, array, &more)?;
        }
        BinaryOp::Multiply => {
            let Some(all) = super::sequence::repeat::<[u8]>(machine, array, right)? else {
                return Ok(None);
            };
            let all = machine.heap.copy_of_bytes(all)?.unwrap_or_default();
            replace_all(machine, array, &all)?;
        }
        _ => return Ok(None),
    }
    Ok(Some(array))
}

/// `array[key] = value`, or `del array[key]` without a value. May ask.
pub fn set_item(
    machine: &mut Machine,
    array: Value,
    key: Value,
    value: Option<Value>,
) -> Result<()> {
    let span = match (machine.select(key, machine.heap.buffer(array)?.len())?, value) {
        (Selection::Slice(span), _) => span,
        (Selection::One(at), None) => return splice(machine, array, at..at + 1, &[]),
        (Selection::One(at), Some(item)) => {
            let item = byte(machine, item)?;
            machine.heap.byte_array_mut(array)?.bytes[at] = item;
            return Ok(());
        }
    };
    let new = value.map_or(Ok(Vec::new()), |value| assigned_bytes(machine, value))?;
    set_slice(machine, array, span, &new)
}

/// May ask.
fn assigned_bytes(machine: &mut Machine, value: Value) -> Result<Vec<u8>> {
    let (heap, class) = (&machine.heap, machine.heap.builtin_type_of(value)?);
    let is_number = is_index(heap, value)?
        || heap.special(value, "__int__")?.or(heap.special(value, "__float__")?).is_some();
    if is_number && class != Type::ByteArray
        || matches!(class, Type::Str | Type::Float | Type::Complex)
    {
        return Err(type_error(
            "can assign only bytes, buffers, or iterables of ints in range(0, 256)",
        ));
    }
    if let Some(bytes) = plain_contents(machine, value)? {
        return Ok(bytes);
    }
    let bytes = machine.ask("_bytes_from_items", &[value])?;
    Ok(machine.heap.copy_of_bytes(bytes)?.unwrap_or_default())
}

fn set_slice(machine: &mut Machine, array: Value, span: Span, new: &[u8]) -> Result<()> {
    if span.step == 1 {
        return splice(machine, array, span.start as usize..span.start as usize + span.count, new);
    }
    let heap = &mut machine.heap;
    // As in CPython, assigning no bytes to an extended slice deletes it.
    if new.is_empty() {
        let bytes = heap.buffer(array)?;
        heap.charge(bytes.len())?;
        let mut kept: Vec<_> = bytes.iter().copied().map(Some).collect();
        span.positions().for_each(|at| kept[at] = None);
        return replace_all(machine, array, &Vec::from_iter(kept.into_iter().flatten()));
    }
    if new.len() != span.count {
        return Err(value_error(format!(
            "attempt to assign bytes of size {} to extended slice of size {}",
            new.len(),
            span.count
        )));
    }
    super::kind::charge_units(heap, span.count)?;
    let bytes = &mut heap.byte_array_mut(array)?.bytes;
    span.positions().zip(new).for_each(|(at, item)| bytes[at] = *item);
    Ok(())
}
