//! The natives of `binascii`.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use super::module_error;
use crate::error::Result;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

const BYTES_PER_FUEL: usize = 4;

pub const NATIVES: &[Native] = &[
    Native::function("binascii.to_base64", |machine, args| {
        let bytes = machine.heap.buffer(args.exactly::<1>()?[0])?;
        machine.heap.reserve(bytes.len() / 3 * 4)?;
        machine.heap.charge(bytes.len() / BYTES_PER_FUEL)?;
        machine.heap.new_bytes(STANDARD.encode(bytes))
    }),
    Native::function("binascii.from_base64", |machine, args| {
        let [error, text, strict] = args.exactly()?;
        let text = machine.heap.buffer(text)?;
        machine.heap.charge(text.len())?;
        match from_base64(text, strict == Value::TRUE) {
            Ok(bytes) => machine.heap.new_bytes(bytes),
            Err(problem) => Err(module_error(machine, error, problem)),
        }
    }),
    Native::function("binascii.crc32", |machine, args| {
        checksum(machine, args, |start, bytes| {
            let mut hasher = crc32fast::Hasher::new_with_initial(start);
            hasher.update(bytes);
            hasher.finalize()
        })
    }),
    Native::function("zlib.adler32", |machine, args| {
        checksum(machine, args, |start, bytes| {
            let mut hasher = adler2::Adler32::from_checksum(start);
            hasher.write_slice(bytes);
            hasher.checksum()
        })
    }),
];

/// `checksum(data, start)`, whose start must fit 32 bits.
fn checksum(machine: &mut Machine, args: Args<'_>, of: fn(u32, &[u8]) -> u32) -> Result<Value> {
    let [data, start] = args.exactly()?;
    let start = machine.index_i64(start)? as u32;
    let bytes = machine.heap.buffer(data)?;
    machine.heap.charge(bytes.len() / BYTES_PER_FUEL)?;
    Ok(Value::int(of(start, bytes).into()))
}

/// The crate's decoder cannot skip what CPython's skips: other characters, and all that follows the padding.
fn from_base64(text: &[u8], is_strict: bool) -> std::result::Result<Vec<u8>, &'static str> {
    let mut bytes = Vec::with_capacity(text.len() / 4 * 3);
    let (mut bits, mut digits, mut pads, mut has_padding) = (0u32, 0, 0, false);
    for (position, &symbol) in text.iter().enumerate() {
        let digit = match symbol {
            b'A'..=b'Z' => symbol - b'A',
            b'a'..=b'z' => symbol - b'a' + 26,
            b'0'..=b'9' => symbol - b'0' + 52,
            b'+' => 62,
            b'/' => 63,
            b'=' if is_strict && position == 0 => return Err("Leading padding not allowed"),
            b'=' => {
                (has_padding, pads) = (true, pads + usize::from(digits >= 2));
                match digits >= 2 && digits + pads >= 4 {
                    true if is_strict && position + 1 < text.len() => {
                        return Err("Excess data after padding");
                    }
                    true => return Ok(bytes),
                    false => continue,
                }
            }
            _ if is_strict => return Err("Only base64 data is allowed"),
            _ => continue,
        };
        if is_strict && has_padding {
            return Err("Discontinuous padding not allowed");
        }
        bits = bits << 6 | u32::from(digit);
        if digits > 0 {
            bytes.push((bits >> (6 - 2 * digits)) as u8);
        }
        (digits, pads) = ((digits + 1) % 4, 0);
    }
    match digits {
        0 => Ok(bytes),
        1 => Err(
            "Invalid base64-encoded string: number of data characters cannot be 1 more than a multiple of 4",
        ),
        _ => Err("Incorrect padding"),
    }
}
