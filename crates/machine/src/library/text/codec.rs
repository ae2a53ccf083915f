//! Between strings and bytes, with the handlers for errors; and the `str` constructor.

use super::encoding::{Encoding, Problem};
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
        encode(&mut machine.heap, text, options).or_else(|error| {
            delegate_if_in_python(machine, "encode", text, options).and(Err(error))
        })
    }),
    Native::method("bytes.decode", decode_method),
    Native::method("bytearray.decode", decode_method),
];

/// Like `strict`, for an encoding that an outside service has named, so one that we lack must not stop the agent. It is a
/// handler and not a native, because a node of 0.3 can still run a program that names it.
const LABEL: &str = "waypoint.label";

fn decode_method(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([bytes], options) = args.bind([""], ["encoding", "errors"])?;
    decode(&mut machine.heap, bytes, options)
        .or_else(|error| delegate_if_in_python(machine, "decode", bytes, options).and(Err(error)))
}

/// An encoding that we lack may be one of CPython's modules, or have been registered. Programs of earlier releases lack the helper.
fn delegate_if_in_python(
    machine: &Machine,
    direction: &str,
    subject: Value,
    [encoding, errors]: [Option<Value>; 2],
) -> Result<()> {
    let Some(encoding) = encoding else { return Ok(()) };
    let is_label = errors.is_some_and(|it| machine.heap.str(&it).is_ok_and(|it| it == LABEL));
    if !is_label && machine.heap.str(&encoding).is_ok_and(|it| Encoding::named(it).is_err()) {
        let helper = format!("_{direction}_in_python");
        if machine.helper(&helper).is_ok() {
            let arguments = Vec::from_iter([subject, encoding].into_iter().chain(errors));
            return machine.delegate(&helper, &arguments);
        }
    }
    Ok(())
}

/// The encoding, and the name of the handler for errors, which matters only once there is one.
fn options<'a>(heap: &'a Heap, options: &'a [Option<Value>; 2]) -> Result<(Encoding, &'a str)> {
    let encoding = options[0].as_ref().map_or(Ok("utf-8"), |name| heap.str(name))?;
    let handler = options[1].as_ref().map_or(Ok("strict"), |name| heap.str(name))?;
    charge_units(heap, encoding.len())?;
    match Encoding::named(encoding) {
        Ok(Encoding::Escapes { .. }) | Err(_) if handler == LABEL => {
            Err(raise(Type::LookupError, format!("unknown encoding: {encoding:.40}")))
        }
        found => Ok((found?, handler)),
    }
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
    if encoding == Encoding::Utf8 || (text.is_ascii() && encoding.includes_ascii()) {
        return text.as_bytes().piece().store(heap);
    }
    heap.charge(text.len() * encoding.fuel_per_byte())?;
    let mut out = encoding.byte_order_mark().to_vec();
    for (position, character) in text.chars().enumerate() {
        heap.reserve(out.len())?;
        let mut replacement = String::new();
        match handler {
            _ if encoding.encode(character, &mut out) => {}
            "ignore" => {}
            "replace" => replacement.push('?'),
            "xmlcharrefreplace" => replacement = format!("&#{};", u32::from(character)),
            "backslashreplace" => quote::escape(&mut replacement, character),
            "strict" | "surrogateescape" | "surrogatepass" => {
                let run = text
                    .chars()
                    .skip(position)
                    .take_while(|each| !encoding.encode(*each, &mut out))
                    .count();
                let problem = encoding.out_of_range(position..position + run);
                return Err(problem.raise(heap, Type::UnicodeEncodeError, string)?);
            }
            _ => return Err(other_handler(heap, handler)),
        }
        if !replacement.chars().all(|each| encoding.encode(each, &mut out)) {
            return Err(unsupported("a replacement that the encoding lacks too"));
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
        _ => charge_units(heap, bytes.len() * encoding.fuel_per_byte())?,
    }
    if let Encoding::Escapes { is_raw } = encoding {
        return heap.new_str(super::escapes::decode(bytes, is_raw)?);
    }
    let (encoding, bytes, mut done) = encoding.after_byte_order_mark(bytes);
    let mut out = String::new();
    while let Some(problem) = encoding.decode_until_problem(bytes, done, &mut out) {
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
            "strict" | LABEL => {
                let copy = bytes.piece().store(heap)?;
                return Err(problem.raise(heap, Type::UnicodeDecodeError, copy)?);
            }
            _ => return Err(other_handler(heap, handler)),
        }
    }
    heap.new_str(out)
}

impl Problem {
    fn raise(self, heap: &mut Heap, class: Type, object: Value) -> Result<Interrupt> {
        let (encoding, reason) = (heap.new_str(self.encoding)?, heap.new_str(self.reason)?);
        let (start, end) = (Value::count(self.range.start), Value::count(self.range.end));
        Ok(Cause::RaiseWith(class, vec![encoding, heap.plain(object)?, start, end, reason]).into())
    }
}

fn other_handler(heap: &Heap, name: &str) -> Interrupt {
    let registered = || {
        let codecs = heap.program().module_named("_codecs")?;
        let handlers = heap.dict(heap.program().global(codecs, "_registered_handlers")?).ok()?;
        heap.lookup_str(handlers, name).ok()?
    };
    match name {
        _ if registered().is_some() => unsupported(format!("the error handler '{name:.40}'")),
        "surrogateescape" | "surrogatepass" | "namereplace" => {
            unsupported(format!("the error handler '{name}'"))
        }
        "xmlcharrefreplace" => type_error("don't know how to handle UnicodeDecodeError"),
        _ => raise(Type::LookupError, format!("unknown error handler name '{name:.40}'")),
    }
}
