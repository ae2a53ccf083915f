//! The shortcuts of `csv`, for dialects that have no escape character, and of the `StringIO` that it usually works on.

use super::{datetime, decimal};
use crate::heap::{Heap, Object, VALUE_BYTES};
use crate::library::number::float_repr;
use crate::library::shortcut::{Known, Shortcuts, require};
use crate::library::text::{offset, part};
use crate::value::{Unpacked, Value};

pub const SHORTCUTS: Shortcuts = ("_csv", &[("reader._parse", parse), ("writer._line", line)]);

pub const IO_SHORTCUTS: Shortcuts =
    ("io", &[("StringIO.write", write), ("StringIO.readline", read_line)]);

const QUOTE_MINIMAL: i64 = 0;
const QUOTE_ALL: i64 = 1;
const BYTES_PER_FUEL: usize = 4;
const FIELD_FUEL: usize = 4;

struct Dialect {
    delimiter: u8,
    quote: u8,
    quotes_all: bool,
    object: Value,
}

impl Dialect {
    /// That of a reader or a writer.
    #[inline]
    fn of(heap: &Heap, owner: Value) -> Option<Dialect> {
        let object = heap.slot(owner, "dialect")?;
        let character = |name| match *heap.slot(object, name)?.as_short_bytes()? {
            [byte] if !matches!(byte, b'\r' | b'\n' | b' ') => Some(byte),
            _ => None,
        };
        let (delimiter, quote) = (character("delimiter")?, character("quotechar")?);
        let quoting @ (QUOTE_MINIMAL | QUOTE_ALL) = heap.slot(object, "quoting")?.as_int()? else {
            return None;
        };
        require(heap.slot(object, "escapechar")?.is_none() && delimiter != quote)?;
        require(heap.slot(object, "doublequote")? == Value::TRUE)?;
        Some(Dialect { delimiter, quote, quotes_all: quoting == QUOTE_ALL, object })
    }
}

/// The fields of a record that is well formed, and all on this line.
fn parse(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let [reader, line] = args else { return None };
    let Dialect { delimiter, quote, object, .. } = Dialect::of(heap, *reader)?;
    let skips_spaces = heap.slot(object, "skipinitialspace")? == Value::TRUE;
    let limit = heap.items(heap.known(Known::FieldLimit)?).ok()?.first()?.as_int()?;
    let line = heap.exact_str(line).filter(|it| it.len() as i64 <= limit)?;
    heap.pay(line.len() / BYTES_PER_FUEL)?;
    let ending = line.iter().rev().take_while(|it| matches!(it, b'\r' | b'\n')).count();
    // Making a field needs the heap, so the line cannot be borrowed from it.
    let line = line[..line.len() - ending].to_vec();
    require(memchr::memchr2(b'\r', b'\n', &line).is_none())?;
    let (mut rest, mut fields) = (&line[..], Vec::with_capacity(8));
    while !line.is_empty() {
        heap.pay(FIELD_FUEL).and(heap.reserve(fields.len() * VALUE_BYTES).ok())?;
        while skips_spaces && let [b' ', later @ ..] = rest {
            rest = later;
        }
        if rest.first() == Some(&quote) {
            let mut field = Vec::new();
            // Each round takes a quote and what follows it, and drops the next quote.
            while rest.first() == Some(&quote) {
                field.extend_from_slice(rest.split_off(..1 + memchr::memchr(quote, &rest[1..])?)?);
                rest = &rest[1..];
            }
            fields.push(heap.str_of(&field[1..])?);
        } else {
            let length = rest.iter().position(|it| *it == delimiter).unwrap_or(rest.len());
            fields.push(heap.str_of(rest.split_off(..length)?)?);
        }
        let Some(next) = rest.split_off_first() else { break };
        require(*next == delimiter)?;
    }
    heap.new_list(fields).ok()
}

fn line(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[writer, row] = args else { return None };
    let Dialect { delimiter, quote, quotes_all, object } = Dialect::of(heap, writer)?;
    let ending = heap.slot(object, "lineterminator")?;
    let ending = ending.as_short_bytes().filter(|it| matches!(*it, b"\r\n" | b"\n"))?;
    require(matches!(heap.peek(row)?, Object::List(_) | Object::Tuple(_)))?;
    let mut text = Vec::with_capacity(128);
    for value in heap.items(row).ok()? {
        let start = text.len();
        put_as_str(heap, value, &mut text)?;
        heap.pay(FIELD_FUEL + (text.len() - start) / BYTES_PER_FUEL)?;
        heap.reserve(2 * text.len()).ok()?;
        let is_special =
            |byte: &u8| [delimiter, quote, ending[0], b'\n'].iter().any(|it| it == byte);
        if quotes_all || text[start..].iter().any(is_special) {
            let field = text.split_off(start);
            text.push(quote);
            for byte in field {
                text.extend(std::iter::repeat_n(byte, 1 + usize::from(byte == quote)));
            }
            text.push(quote);
        }
        text.push(delimiter);
    }
    // A record of one empty field is a special case.
    require(text.pop().is_some() && !text.is_empty())?;
    text.extend_from_slice(ending);
    heap.new_str(String::from_utf8(text).ok()?).ok()
}

fn put_as_str(heap: &Heap, value: &Value, text: &mut Vec<u8>) -> Option<()> {
    if let Some(bytes) = heap.exact_str(value) {
        text.extend_from_slice(bytes);
        return Some(());
    }
    match value.unpack() {
        Unpacked::None => {}
        Unpacked::Bool(truth) => text.extend(if truth { "True" } else { "False" }.bytes()),
        Unpacked::Int(number) => text.extend(itoa::Buffer::new().format(number).bytes()),
        Unpacked::Float(number) => {
            heap.pay(4 * FIELD_FUEL)?;
            text.extend(float_repr(number).bytes());
        }
        _ if heap.packed(*value)?.0.kind.is_decimal() => {
            text.extend(decimal::to_json(heap, *value)?)
        }
        _ => text.extend(datetime::to_str(heap, *value)?),
    }
    Some(())
}

/// The text of an open `StringIO` that translates no line ends, and its position and `newline`.
fn open_text(heap: &Heap, stream: Value) -> Option<(Value, usize, bool)> {
    require(heap.slot(stream, "_is_closed__")? == Value::FALSE)?;
    let is_universal = match heap.slot(stream, "_newline__")?.as_short_bytes()? {
        b"" => true,
        b"\n" => false,
        _ => return None,
    };
    let position = heap.slot(stream, "_position__")?.as_int()?.try_into().ok()?;
    let text = heap.slot(stream, "_text__").filter(|it| heap.exact_str(it).is_some())?;
    Some((text, position, is_universal))
}

fn write(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[stream, more] = args else { return None };
    let (text, position, false) = open_text(heap, stream)? else { return None };
    let length = heap.exact_str(&more).and_then(|_| heap.char_count(more).ok())?;
    require(position == heap.char_count(text).ok()?)?;
    let text = heap.concatenate(text, more).ok()?;
    heap.set_slot(stream, "_text__", text)?;
    heap.set_slot(stream, "_position__", Value::count(position + length))?;
    Some(Value::count(length))
}

fn read_line(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[stream, size] = args else { return None };
    let (text, position, is_universal) =
        open_text(heap, stream).filter(|_| size == Value::int(-1))?;
    let start = offset::offset::<str>(heap, text, heap.char_count(text).ok()?, position).ok()?;
    let rest = &heap.exact_str(&text)?[start..];
    let end = memchr::memchr2(b'\n', if is_universal { b'\r' } else { b'\n' }, rest);
    let length = end.map_or(rest.len(), |at| at + 1 + usize::from(rest[at..].starts_with(b"\r\n")));
    heap.pay(FIELD_FUEL)?;
    let line = part::<str>(heap, text, start..start + length).ok()?;
    let position = Value::count(position + heap.char_count(line).ok()?);
    heap.set_slot(stream, "_position__", position).and(Some(line))
}
