//! What only `bytes` has: its constructor, and hexadecimal.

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
    match machine.heap.view(&bytes)? {
        View::Bytes(_) => Ok(Some(bytes)),
        _ if own.is_some() => Err(type_error("__bytes__ returned non-bytes")),
        _ => Ok(None),
    }
}

fn construct(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let source = match args.bind([], ["source", "encoding", "errors"])?.1 {
        [None, None, None] => return machine.heap.new_bytes(Vec::new()),
        [Some(source), None, None] => source,
        [Some(text), encoding @ Some(_), errors] => {
            return encode(&mut machine.heap, text, [encoding, errors]);
        }
        _ => return Err(args.error("needs both a string and its encoding")),
    };
    if let Some(bytes) = as_bytes(machine, source)? {
        return Ok(bytes);
    }
    if let View::Str(_) = machine.heap.plain_view(&source)? {
        return Err(type_error("string argument without an encoding"));
    }
    if is_index(&machine.heap, source)? {
        let count = usize::try_from(machine.index_i64(source)?);
        let count = count.map_err(|_| value_error("negative count"))?;
        machine.heap.reserve(count)?;
        return machine.heap.new_bytes(vec![0; count]);
    }
    match from_plain_items(machine, source)? {
        Some(bytes) => machine.heap.new_bytes(bytes),
        // Not asked for: the items may change the list, and a second try would then see another.
        None => machine.delegate("_bytes_from_items", &[source]),
    }
}

/// `None` unless the source is a list or a tuple of integers that all fit.
fn from_plain_items(machine: &Machine, source: Value) -> Result<Option<Vec<u8>>> {
    let heap = &machine.heap;
    if !matches!(heap.object(source)?, Some(Object::List(_) | Object::Tuple(_))) {
        return Ok(None);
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
    let bytes = <[u8]>::of(heap, &bytes)?;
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
