//! The natives of `struct` and `array`.

use half::f16;

use super::module_error;
use crate::error::{Result, raise, type_error};
use crate::heap::{Heap, VALUE_BYTES, View};
use crate::library::container::{is_index, position};
use crate::library::number::nan_payloads::float_to_pack;
use crate::library::number::packed::{Packing, native_size};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("struct.size", |machine, args| {
        let [error, format] = args.exactly()?;
        Ok(Value::count(Layout::read(machine, error, format)?.size))
    }),
    Native::function("struct.pack", pack),
    Native::function("struct.unpack", unpack),
    Native::function("array.item", item),
    Native::function("array.put", put),
];

const FUEL_PER_FIELD: usize = 4;

/// A code with its count. For `s` and `p` that is the length of one item, and `x` has no field.
struct Field {
    packing: Packing,
    offset: usize,
    count: usize,
}

struct Layout {
    fields: Vec<Field>,
    size: usize,
    items: usize,
    is_native: bool,
}

impl Layout {
    fn read(machine: &mut Machine, error: Value, format: Value) -> Result<Layout> {
        let heap = &machine.heap;
        let text = match heap.plain_view(&format)? {
            View::Str(text) => text.as_bytes(),
            View::Bytes(bytes) if heap.builtin_type_of(format)? == Type::Bytes => bytes,
            _ => return Err(heap.expected("a format as str or bytes", format)),
        };
        heap.reserve(text.len().saturating_mul(size_of::<Field>()))?;
        heap.charge(text.len() * FUEL_PER_FIELD)?;
        Layout::parse(text).map_err(|problem| module_error(machine, error, problem))
    }

    fn parse(text: &[u8]) -> std::result::Result<Layout, &'static str> {
        const TOO_LONG: &str = "total struct size too long";
        let (order, codes) = match text {
            [order @ (b'@' | b'=' | b'<' | b'>' | b'!'), codes @ ..] => (*order, codes),
            codes => (b'@', codes),
        };
        let mut layout = Layout { fields: Vec::new(), size: 0, items: 0, is_native: order == b'@' };
        let mut repeat: Option<usize> = None;
        for &code in codes {
            let size = match code {
                b'0'..=b'9' => {
                    let shifted = repeat.unwrap_or(0).checked_mul(10);
                    repeat = Some(
                        shifted
                            .and_then(|it| it.checked_add((code - b'0').into()))
                            .ok_or(TOO_LONG)?,
                    );
                    continue;
                }
                b' ' | b'\t'..=b'\r' if repeat.is_none() => continue,
                b'x' | b's' | b'p' => Some(1),
                b'l' | b'L' if !layout.is_native => Some(4),
                b'n' | b'N' | b'P' if !layout.is_native => None,
                _ => native_size(code),
            };
            let (size, count) =
                (size.ok_or("bad char in struct format")?, repeat.take().unwrap_or(1));
            let offset =
                if layout.is_native { layout.size.next_multiple_of(size) } else { layout.size };
            let end = count.checked_mul(size).and_then(|bytes| bytes.checked_add(offset));
            layout.size = end.filter(|end| isize::try_from(*end).is_ok()).ok_or(TOO_LONG)?;
            if code != b'x' {
                layout.items += if matches!(code, b's' | b'p') { 1 } else { count };
                let packing = Packing { code, size, is_big_endian: matches!(order, b'>' | b'!') };
                layout.fields.push(Field { packing, offset, count });
            }
        }
        if repeat.is_some() {
            Err("repeat count given without format specifier")
        } else {
            Ok(layout)
        }
    }

    /// Each item's packing, and where its bytes are.
    fn items(&self) -> impl Iterator<Item = (Packing, std::ops::Range<usize>)> {
        self.fields.iter().flat_map(|&Field { packing, offset, count }| {
            let (count, size) = if matches!(packing.code, b's' | b'p') {
                (1, count)
            } else {
                (count, packing.size)
            };
            (0..count)
                .map(move |index| (packing, offset + index * size..offset + (index + 1) * size))
        })
    }
}

/// `pack(error, format, values)`
fn pack(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [error, format, values] = args.exactly()?;
    let layout = Layout::read(machine, error, format)?;
    let count = machine.heap.items(values)?.len();
    if count != layout.items {
        let problem = format!("pack expected {} items for packing (got {count})", layout.items);
        return Err(module_error(machine, error, &problem));
    }
    machine.heap.reserve(layout.size)?;
    machine.heap.charge(count * FUEL_PER_FIELD)?;
    // The bytes are filled even if a later item then turns out to be wrong.
    machine.heap.charge_bytes(layout.size)?;
    let mut bytes = vec![0; layout.size];
    for (index, (packing, range)) in layout.items().enumerate() {
        let value = machine.heap.items(values)?[index];
        let problem = match packing.code {
            b's' | b'p' => pack_string(&machine.heap, packing.code, value, &mut bytes[range])?,
            _ => bits_of(machine, packing, value, layout.is_native)?
                .map(|bits| bytes[range].copy_from_slice(&packing.write(bits))),
        };
        problem.map_err(|problem| module_error(machine, error, problem))?;
    }
    machine.heap.new_bytes(bytes)
}

/// The inner error is the message of a `struct.error`.
type Packed<T> = Result<std::result::Result<T, &'static str>>;

fn pack_string(heap: &Heap, code: u8, value: Value, field: &mut [u8]) -> Packed<()> {
    let View::Bytes(bytes) = heap.plain_view(&value)? else {
        return Ok(Err("argument for 's' must be a bytes object"));
    };
    let (length, room) = field.split_at_mut(usize::from(code == b'p' && !field.is_empty()));
    let kept = bytes.len().min(room.len());
    room[..kept].copy_from_slice(&bytes[..kept]);
    length.fill(kept.min(255) as u8);
    Ok(Ok(()))
}

/// May ask.
fn bits_of(machine: &mut Machine, packing: Packing, value: Value, is_native: bool) -> Packed<u64> {
    let heap = &machine.heap;
    let class = heap.builtin_type_of(value)?;
    let is_real = class == Type::Float
        || is_index(heap, value)?
        || heap.special(value, "__float__")?.is_some();
    Ok(match packing.code {
        b'c' if class != Type::Bytes => Err("char format requires a bytes object of length 1"),
        b'e' | b'f' | b'd' if !is_real => Err("required argument is not a float"),
        code @ (b'e' | b'f') if code == b'e' || !is_native => {
            let number =
                if code == b'e' { machine.real(value)? } else { float_to_pack(machine, value)? };
            let (bits, is_infinite) = match code {
                b'e' => (nearest_half(number).to_bits().into(), nearest_half(number).is_infinite()),
                _ => ((number as f32).to_bits().into(), (number as f32).is_infinite()),
            };
            if is_infinite && number.is_finite() {
                return Err(raise(
                    Type::OverflowError,
                    format!("float too large to pack with {} format", char::from(code)),
                ));
            }
            Ok(bits)
        }
        code if !b"c?fd".contains(&code) && !is_index(heap, value)? => {
            Err("required argument is not an integer")
        }
        _ => packing.pack(machine, value)?.ok_or("argument out of range"),
    })
}

/// The crate drops the low half of a float's bits before it rounds, so one bit must stand for them.
fn nearest_half(number: f64) -> f16 {
    let has_low_bits = number.to_bits() as u32 != 0;
    f16::from_f64_const(f64::from_bits(number.to_bits() | u64::from(has_low_bits) << 32))
}

/// `unpack(error, format, buffer, offset)`. With `None` for the offset, the buffer must fit exactly.
fn unpack(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [error, format, buffer, offset] = args.exactly()?;
    let layout = Layout::read(machine, error, format)?;
    let offset = (!offset.is_none()).then(|| machine.index_i64(offset)).transpose()?;
    let whole = machine.heap.buffer(buffer)?;
    let bytes = match offset {
        None => Some(whole).filter(|whole| whole.len() == layout.size),
        Some(offset) => {
            let start =
                usize::try_from(if offset < 0 { offset + whole.len() as i64 } else { offset });
            start.ok().and_then(|start| whole.get(start..)?.get(..layout.size))
        }
    };
    let Some(bytes) = bytes.map(<[u8]>::to_vec) else {
        return Err(module_error(
            machine,
            error,
            &format!("unpack requires a buffer of {} bytes", layout.size),
        ));
    };
    let heap = &mut machine.heap;
    heap.reserve(layout.items * VALUE_BYTES)?;
    heap.charge(layout.items * FUEL_PER_FIELD)?;
    heap.charge_bytes(bytes.len())?;
    let items = layout.items().map(|(packing, range)| match (packing.code, &bytes[range]) {
        (b'p', [length, rest @ ..]) => {
            heap.new_bytes(rest[..rest.len().min((*length).into())].to_vec())
        }
        (b's' | b'p', field) => heap.new_bytes(field.to_vec()),
        (b'e', field) => heap.new_float(f16::from_bits(packing.read(field) as u16).to_f64_const()),
        (_, field) => packing.unpack(packing.read(field), heap),
    });
    let items: Vec<_> = items.collect::<Result<_>>()?;
    heap.new_tuple(items)
}

fn storage(heap: &Heap, array: Value) -> Result<(Value, Packing)> {
    let storage =
        heap.storage_of(array)?.and_then(|(bytes, code)| Some((bytes, Packing::native(code)?)));
    storage.ok_or_else(|| type_error("expected an array"))
}

/// May ask.
fn locate(
    machine: &mut Machine,
    (bytes, packing): (Value, Packing),
    index: Value,
) -> Result<std::ops::Range<usize>> {
    let at =
        position(machine.clamped_index(index)?, machine.heap.buffer(bytes)?.len() / packing.size);
    let at = at.ok_or_else(|| raise(Type::IndexError, "array index out of range"))?;
    Ok(at * packing.size..(at + 1) * packing.size)
}

/// `item(array, index)`
fn item(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [array, index] = args.exactly()?;
    let storage @ (bytes, packing) = storage(&machine.heap, array)?;
    let range = locate(machine, storage, index)?;
    packing.unpack(packing.read(&machine.heap.buffer(bytes)?[range]), &mut machine.heap)
}

/// `put(array, value)` appends, and `put(array, value, index)` assigns.
fn put(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([array, value], [index]) = args.bind(["", ""], [""])?;
    let storage @ (bytes, packing) = storage(&machine.heap, array)?;
    let end = machine.heap.buffer(bytes)?.len();
    let range = index.map_or(Ok(end..end), |index| locate(machine, storage, index))?;
    let bits = packing.pack(machine, value)?;
    let bits = bits
        .ok_or_else(|| raise(Type::OverflowError, "the number is out of range for this array"))?;
    machine
        .heap
        .splice_bytes(bytes, range, &packing.write(bits), &machine.stack)
        .map(|()| Value::NONE)
}
