//! What `bytes` has and `str` has not: its constructor, and hexadecimal. `bytearray` shares them.

use super::codec::encode;
use super::kind::{Text, buffer, charge_units};
use crate::error::{Result, type_error, value_error};
use crate::heap::{Heap, Object, View};
use crate::library::container::is_index;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("bytes()", construct),
    Native::method("bytes.hex", hex),
    Native::static_method("bytes.fromhex", from_hex),
    Native::method("bytes.__bytes__", |_, args| Ok(args.exactly::<1>()?[0])),
    Native::method("bytearray.hex", hex),
    Native::method("memoryview.hex", hex),
    Native::static_method("bytearray.fromhex", |machine, args| {
        super::byte_array::like_bytes(machine, args, from_hex)
    }),
    Native::function("_is_buffer", |machine, args| {
        let [value] = args.exactly()?;
        let is_view = matches!(machine.heap.object(value)?, Some(Object::MemoryView(_)));
        Ok(Value::bool(is_view || machine.heap.storage_of(value)?.is_some()))
    }),
    Native::function("_byte", |machine, args| {
        Ok(Value::int(byte(machine, args.exactly::<1>()?[0])?.into()))
    }),
];

/// An integer that fits a byte. May ask.
pub fn byte(machine: &mut Machine, value: Value) -> Result<u8> {
    u8::try_from(machine.clamped_index(value)?)
        .map_err(|_| value_error("bytes must be in range(0, 256)"))
}

/// Bytes, or what the program's `__bytes__` makes of a value. May ask.
pub fn as_bytes(machine: &mut Machine, value: Value) -> Result<Option<Value>> {
    let own = machine.ask_special(value, "__bytes__", &[])?;
    let bytes = machine.heap.plain(own.unwrap_or(value))?;
    match machine.heap.object(bytes)? {
        Some(Object::Bytes(_)) => Ok(Some(bytes)),
        _ if own.is_some() => Err(type_error("__bytes__ returned non-bytes")),
        _ => Ok(None),
    }
}

fn construct(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let arguments = args.bind([], ["source", "encoding", "errors"])?.1;
    if let [Some(source), None, None] = arguments
        && let Some(bytes) = as_bytes(machine, source)?
    {
        return Ok(bytes);
    }
    match contents_for(machine, args, arguments)? {
        Ok(bytes) => machine.heap.new_bytes(bytes),
        // Not asked for: the items may change the list, and a second try would then see another.
        Err(items) => machine.delegate("_bytes_from_items", &[items]),
    }
}

/// What the arguments of `bytes` or `bytearray` stand for, or else an iterable that only the prelude can
/// read. May ask.
pub fn contents_for(
    machine: &mut Machine,
    args: Args<'_>,
    arguments: [Option<Value>; 3],
) -> Result<std::result::Result<Vec<u8>, Value>> {
    let source = match arguments {
        [None, None, None] => return Ok(Ok(Vec::new())),
        [Some(source), None, None] => source,
        [Some(text), encoding @ Some(_), errors] => {
            encode(&mut machine.heap, text, [encoding, errors])?
        }
        _ => return Err(args.error("needs both a string and its encoding")),
    };
    if let View::Str(_) = machine.heap.plain_view(&source)? {
        return Err(type_error("string argument without an encoding"));
    }
    if is_index(&machine.heap, source)? {
        let count = usize::try_from(machine.index_i64(source)?);
        let count = count.map_err(|_| value_error("negative count"))?;
        machine.heap.reserve(count)?;
        return Ok(Ok(vec![0; count]));
    }
    Ok(plain_contents(machine, source)?.ok_or(source))
}

/// `None` unless the source is a buffer, or a list or a tuple of integers that all fit.
pub fn plain_contents(machine: &Machine, source: Value) -> Result<Option<Vec<u8>>> {
    let heap = &machine.heap;
    if !matches!(heap.object(source)?, Some(Object::List(_) | Object::Tuple(_))) {
        return heap.copy_of_bytes(source);
    }
    let items = heap.items(source)?;
    heap.charge(items.len())?;
    Ok(items.iter().map(|item| u8::try_from(item.as_int()?).ok()).collect())
}

fn hex(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    let ([bytes], [separator, group]) = args.bind([""], ["sep", "bytes_per_sep"])?;
    let group = group.map_or(Ok(1), |group| machine.index_i64(group))?;
    let heap = &mut machine.heap;
    let separator = separator.map(|separator| hex_separator(heap, separator)).transpose()?;
    let bytes = heap.gathered_bytes(bytes)?.unwrap_or_default();
    charge_units(heap, bytes.len())?;
    let mut out = buffer(heap, bytes.len().saturating_mul(2 + usize::from(separator.is_some())))?;
    let digits = |byte: &u8| [DIGITS[usize::from(byte >> 4)], DIGITS[usize::from(byte & 15)]];
    let Some(separator) = separator else {
        out.extend(bytes.iter().flat_map(digits));
        return str::build(heap, out);
    };
    for (position, byte) in bytes.iter().enumerate() {
        // A positive size counts its groups from the right.
        let distance = if group > 0 { bytes.len() - position } else { position };
        if position > 0 && (distance as u64).is_multiple_of(group.unsigned_abs()) {
            out.push(separator);
        }
        out.extend(digits(byte));
    }
    str::build(heap, out)
}

fn hex_separator(heap: &Heap, separator: Value) -> Result<u8> {
    let bytes = match heap.plain_view(&separator)? {
        View::Str(text) => text.as_bytes(),
        View::Bytes(bytes) => bytes,
        _ => return Err(type_error("sep must be str or bytes.")),
    };
    match *bytes {
        [byte] if byte.is_ascii() => Ok(byte),
        _ => Err(value_error("sep must be one ASCII character.")),
    }
}

fn from_hex(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text] = args.exactly()?;
    let heap = &mut machine.heap;
    let text = heap.str(&text)?;
    charge_units(heap, text.len())?;
    let mut out = buffer(heap, text.len() / 2)?;
    let digit = |position: usize| {
        let digit = text.as_bytes().get(position).and_then(|byte| char::from(*byte).to_digit(16));
        digit.ok_or_else(|| {
            value_error(format!(
                "non-hexadecimal number found in fromhex() arg at position {position}"
            ))
        })
    };
    let mut position = 0;
    while let Some(&byte) = text.as_bytes().get(position) {
        if <[u8]>::is_space(byte.into()) {
            position += 1;
        } else {
            out.push((digit(position)? * 16 + digit(position + 1)?) as u8);
            position += 2;
        }
    }
    heap.new_bytes(out)
}
