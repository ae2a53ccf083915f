//! Between strings and bytes: UTF-8, ASCII and Latin-1, and the `str` constructor.

use std::ops::Range;

use super::kind::{Text, charge_units};
use super::quote;
use crate::error::{Cause, Interrupt, Result, raise, type_error, unsupported};
use crate::heap::Heap;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// Stopping at bytes that mean nothing, and starting again after them.
const FUEL_PER_PROBLEM: usize = 4;

pub const NATIVES: &[Native] = &[
    Native::constructor("str()", construct),
    Native::method("str.encode", |machine, args| {
        let ([text], options) = args.bind([""], ["encoding", "errors"])?;
        encode(&mut machine.heap, text, options)
    }),
    Native::method("bytes.decode", decode_method),
    Native::method("bytearray.decode", decode_method),
];

fn decode_method(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([bytes], options) = args.bind([""], ["encoding", "errors"])?;
    decode(&mut machine.heap, bytes, options)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Encoding {
    Utf8,
    Ascii,
    Latin1,
}

/// Text that a codec cannot convert.
struct Problem {
    encoding: Encoding,
    /// In units.
    range: Range<usize>,
    reason: &'static str,
}

impl Encoding {
    fn named(name: &str) -> Result<Encoding> {
        if name == "utf-8" {
            return Ok(Encoding::Utf8);
        }
        match name.to_ascii_lowercase().replace(['-', ' '], "_").as_str() {
            "utf_8" | "utf8" | "u8" | "utf" => Ok(Encoding::Utf8),
            "ascii" | "us_ascii" | "646" | "us" => Ok(Encoding::Ascii),
            "latin_1" | "latin1" | "latin" | "l1" => Ok(Encoding::Latin1),
            "iso_8859_1" | "iso8859_1" | "8859" | "cp819" => Ok(Encoding::Latin1),
            _ => Err(unsupported(format!("the encoding '{name:.40}'"))),
        }
    }

    fn name(self) -> &'static str {
        match self {
            Encoding::Utf8 => "utf-8",
            Encoding::Ascii => "ascii",
            Encoding::Latin1 => "latin-1",
        }
    }
}

/// The encoding, and the name of the handler for errors, which matters only once there is one.
fn options<'a>(heap: &'a Heap, options: &'a [Option<Value>; 2]) -> Result<(Encoding, &'a str)> {
    let encoding = options[0].as_ref().map_or(Ok("utf-8"), |name| heap.str(name))?;
    let handler = options[1].as_ref().map_or(Ok("strict"), |name| heap.str(name))?;
    charge_units(heap, encoding.len())?;
    Ok((Encoding::named(encoding)?, handler))
}

fn construct(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    if let ([value], []) = (args.positional, args.keywords) {
        return machine.str(*value);
    }
    match args.bind([], ["object", "encoding", "errors"])?.1 {
        [None, ..] => machine.heap.new_str(""),
        [Some(value), None, None] => machine.str(value),
        [Some(bytes), encoding, errors] => decode(&mut machine.heap, bytes, [encoding, errors]),
    }
}

pub fn encode(heap: &mut Heap, string: Value, choices: [Option<Value>; 2]) -> Result<Value> {
    let (encoding, handler) = options(heap, &choices)?;
    let text = heap.str(&string)?;
    heap.reserve(text.len())?;
    if encoding == Encoding::Utf8 || text.is_ascii() {
        return text.as_bytes().piece().store(heap);
    }
    heap.charge(text.len())?;
    let (highest, reason) = match encoding {
        Encoding::Ascii => ('\x7f', "ordinal not in range(128)"),
        _ => ('\u{ff}', "ordinal not in range(256)"),
    };
    let mut out = Vec::with_capacity(text.len());
    for (position, character) in text.chars().enumerate() {
        match handler {
            _ if character <= highest => out.push(character as u8),
            "ignore" => {}
            "replace" => out.push(b'?'),
            "xmlcharrefreplace" => out.extend(format!("&#{};", u32::from(character)).bytes()),
            "backslashreplace" => {
                let mut escaped = String::new();
                quote::escape(&mut escaped, character);
                out.extend(escaped.bytes());
            }
            "strict" | "surrogateescape" | "surrogatepass" => {
                let run = text.chars().skip(position).take_while(|each| *each > highest).count();
                let problem = Problem { encoding, range: position..position + run, reason };
                return Err(problem.raise(heap, Type::UnicodeEncodeError, string)?);
            }
            _ => return Err(other_handler(handler)),
        }
    }
    heap.new_bytes(out)
}

fn decode(heap: &mut Heap, source: Value, choices: [Option<Value>; 2]) -> Result<Value> {
    let bytes = <[u8]>::of(heap, &source)?;
    let (encoding, handler) = options(heap, &choices)?;
    heap.reserve(bytes.len())?;
    match encoding {
        Encoding::Utf8 => heap.charge_bytes(bytes.len())?,
        Encoding::Ascii | Encoding::Latin1 => charge_units(heap, bytes.len())?,
    }
    let (mut out, mut done) = (String::new(), 0);
    while let Some(problem) = decode_until_problem(encoding, bytes, done, &mut out) {
        heap.charge(FUEL_PER_PROBLEM)?;
        heap.reserve(out.len())?;
        done = problem.range.end;
        match handler {
            "ignore" => {}
            "replace" => out.push(char::REPLACEMENT_CHARACTER),
            "backslashreplace" => {
                for &byte in &bytes[problem.range] {
                    quote::escape(&mut out, byte.into());
                }
            }
            "strict" => {
                let copy = bytes.piece().store(heap)?;
                return Err(problem.raise(heap, Type::UnicodeDecodeError, copy)?);
            }
            _ => return Err(other_handler(handler)),
        }
    }
    heap.new_str(out)
}

/// Decodes from `start` to the end, or to the first bytes that mean nothing.
fn decode_until_problem(
    encoding: Encoding,
    bytes: &[u8],
    start: usize,
    out: &mut String,
) -> Option<Problem> {
    let rest = &bytes[start..];
    if encoding != Encoding::Utf8 {
        let is_wrong = |byte: &u8| encoding == Encoding::Ascii && !byte.is_ascii();
        let wrong = rest.iter().position(is_wrong);
        out.extend(rest[..wrong.unwrap_or(rest.len())].iter().copied().map(char::from));
        let range = start + wrong?..start + wrong? + 1;
        return Some(Problem { encoding, range, reason: "ordinal not in range(128)" });
    }
    let error = std::str::from_utf8(rest).map(|text| out.push_str(text)).err()?;
    let (valid, wrong) = rest.split_at(error.valid_up_to());
    out.push_str(&String::from_utf8_lossy(valid));
    let reason = match (error.error_len(), wrong[0]) {
        (None, _) => "unexpected end of data",
        (_, 0xc2..=0xf4) => "invalid continuation byte",
        _ => "invalid start byte",
    };
    let start = start + valid.len();
    Some(Problem {
        encoding,
        range: start..start + error.error_len().unwrap_or(wrong.len()),
        reason,
    })
}

impl Problem {
    fn raise(self, heap: &mut Heap, class: Type, object: Value) -> Result<Interrupt> {
        let (encoding, reason) = (heap.new_str(self.encoding.name())?, heap.new_str(self.reason)?);
        let (start, end) = (Value::count(self.range.start), Value::count(self.range.end));
        Ok(Cause::RaiseWith(class, vec![encoding, heap.plain(object)?, start, end, reason]).into())
    }
}

fn other_handler(name: &str) -> Interrupt {
    match name {
        "surrogateescape" | "surrogatepass" | "namereplace" => {
            unsupported(format!("the error handler '{name}'"))
        }
        "xmlcharrefreplace" => type_error("don't know how to handle UnicodeDecodeError"),
        _ => raise(Type::LookupError, format!("unknown error handler name '{name:.40}'")),
    }
}
