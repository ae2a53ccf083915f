//! JSON, for the module `json` and for everything that passes between an agent and a table.
//!
//! The writer and the reader are native, keep their own stacks, and never call the program. When a
//! value needs the program's help the writer gives up, and `json.py` takes that one level apart.
//! When there are hooks the reader lists the steps that build the value, and `json.py` takes them.

mod check;
mod digits;
mod flat;
mod read;
mod rows;
mod scan;
mod spot;
mod text;
mod write;

use std::sync::Arc;

use wide::{CmpEq, CmpGt, CmpLt, i8x16};

use crate::agent::Rows;
use crate::error::{Result, fault, raise, value_error};
use crate::heap::Heap;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;
pub use digits::finite_float;
pub use read::Fractions;
use read::Reader;
use scan::{Problem, Scanner};
pub use spot::Spot;
pub use text::{Made, Text};
use write::{Style, Writer};

/// CPython's default recursion limit, which is what stops it.
const NESTING_MAX: usize = 1000;

pub const NATIVES: &[Native] =
    &[Native::function("json.write", write), Native::function("json.read", read)];

/// `json.dumps(value, separators=(",", ":"), ensure_ascii=False, allow_nan=False)`, except that floats
/// keep their [`digits`], and that no object has a key twice. May ask.
pub fn encode(machine: &mut Machine, value: Value) -> Result<String> {
    let plain = match machine.earlier_answer("_json_data") {
        Some(plain) => plain,
        None => match encode_plain(machine, value)? {
            Some(text) => return Ok(text),
            None => machine.ask("_json_data", &[value])?,
        },
    };
    let text = encode_plain(machine, plain)?;
    text.ok_or_else(|| fault("plain data needed the program's help to be written as JSON"))
}

/// The same, or `None` if it would have to ask.
pub fn encode_plain(machine: &mut Machine, value: Value) -> Result<Option<String>> {
    if let Some(text) = flat::write(&machine.heap, value, false) {
        return Ok(Some(text));
    }
    let mut writer = Writer::new(machine, Style::COMPACT, 0);
    let (text, may_repeat_keys) = (writer.write(value)?, writer.may_repeat_keys);
    drop(writer);
    match text {
        Some(text) if may_repeat_keys => {
            let merged = decode(machine, &text)?;
            Writer::new(machine, Style::COMPACT, 0).write(merged)
        }
        text => Ok(text),
    }
}

/// The same with each packed `Decimal` as a number, or `None` if there is more to do.
pub fn encode_with_decimals(machine: &Machine, value: Value) -> Result<Option<String>> {
    if let Some(text) = flat::write(&machine.heap, value, true) {
        return Ok(Some(text));
    }
    let mut writer = Writer::new(machine, Style { has_default: true, ..Style::COMPACT }, 0);
    Ok(writer.write(value)?.filter(|_| !writer.may_repeat_keys))
}

/// What [`encode`] gave, from the string in which the library has kept it. The library comes from the
/// program's owner, and a host trusts the text, so it is checked.
pub fn encoded_earlier(machine: &Machine, text: Value) -> Result<String> {
    let text = machine.heap.str(&text)?.to_owned();
    machine.heap.charge_bytes(text.len())?;
    check::is_compact(&text).then_some(text).ok_or_else(|| fault("a result is not JSON"))
}

/// `json.loads(text)`, except that a syntax error is a plain `ValueError`. Never asks.
pub fn decode(machine: &mut Machine, text: &str) -> Result<Value> {
    decode_as(&mut machine.heap, text, Fractions::Float)
}

pub fn decode_as(heap: &mut Heap, text: &str, fractions: Fractions) -> Result<Value> {
    raising(Reader::building(heap, Scanner::new(text, 0, true)).with(fractions).read_document())
}

/// A list of `(key, value)`.
pub fn decode_rows(heap: &mut Heap, rows: &Arc<Rows>, fractions: Fractions) -> Result<Value> {
    let scanner = Scanner::new(rows.text(), 0, true);
    raising(Reader::building(heap, scanner).with(fractions).read_rows(rows))
}

fn raising(outcome: scan::Scanned<Value>) -> Result<Value> {
    match outcome {
        Ok(value) => Ok(value),
        Err(Problem::Interrupt(interrupt)) => Err(interrupt),
        Err(Problem::Syntax { message, at }) => Err(value_error(format!("{message}: byte {at}"))),
    }
}

/// `write(value, depth, style)`: the text, or `None` if the program must help.
fn write(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value, depth, style] = args.exactly()?;
    let heap = &machine.heap;
    let style: &[Value; 9] = heap.items(style)?.try_into().map_err(|_| fault("a bad style"))?;
    let [indent, item_separator, key_separator, flags @ ..] = style;
    let [skip_keys, ensure_ascii, check_circular, allow_nan, sort_keys, has_default] =
        flags.map(|flag| flag == Value::TRUE);
    let style = Style {
        indent: (!indent.is_none()).then(|| heap.str(indent)).transpose()?,
        item_separator: heap.str(item_separator)?,
        key_separator: heap.str(key_separator)?,
        skip_keys,
        ensure_ascii,
        check_circular,
        allow_nan,
        sort_keys,
        has_default,
        is_for_host: false,
    };
    let depth = depth.as_int().map_or(0, |depth| depth.clamp(0, NESTING_MAX as i64) as usize);
    let text = Writer::new(machine, style, depth).write(value)?;
    match text {
        Some(text) => machine.heap.new_str(text),
        None => Ok(Value::NONE),
    }
}

/// `read(text, start, strict, as_steps)`: `(value or steps, position, error message or None)`.
/// With `None` for a start, the text must be one value and whitespace.
fn read(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text, start, strict, as_steps] = args.exactly()?;
    let heap = &mut machine.heap;
    heap.charge_bytes(heap.str(&text)?.len())?;
    // The reader allocates, so it cannot borrow the text from the heap.
    let text = heap.str(&text)?.to_owned();
    let start_chars = usize::try_from(start.as_int().unwrap_or(0)).unwrap_or(usize::MAX);
    let start_bytes = text.char_indices().nth(start_chars).map_or(text.len(), |(at, _)| at);
    let scanner = Scanner::new(&text, start_bytes, strict == Value::TRUE);
    let mut reader = match as_steps {
        Value::TRUE => Reader::listing_steps(heap, scanner)?,
        _ => Reader::building(heap, scanner),
    };
    let outcome = if start.is_none() { reader.read_document() } else { reader.read_value() };
    let (steps, end) = (reader.steps(), reader.position());
    let (value, at, message) = match outcome {
        Ok(value) => (value, end, Value::NONE),
        Err(Problem::Syntax { message, at }) => (Value::NONE, at, heap.new_str(message)?),
        Err(Problem::Interrupt(interrupt)) => return Err(interrupt),
    };
    let position = text.get(..at).unwrap_or(&text).chars().count();
    heap.new_tuple([steps.unwrap_or(value), Value::count(position), message])
}

fn check_nesting(depth: usize) -> Result<()> {
    if depth >= NESTING_MAX {
        return Err(raise(Type::RecursionError, "maximum recursion depth exceeded in JSON"));
    }
    Ok(())
}

/// How many bytes at the start can stand in a JSON string as they are. With `ascii_only`, DEL and
/// all that follows it cannot.
#[inline]
fn verbatim_length(bytes: &[u8], ascii_only: bool) -> usize {
    let mut plain = 0;
    for chunk in bytes.as_chunks().0 {
        let count = plain_bytes(chunk);
        plain += count;
        if count < chunk.len() {
            break;
        }
    }
    if bytes.len() - plain < 16 && bytes.last_chunk().is_some_and(|it| plain_bytes(it) == it.len())
    {
        return bytes.len();
    }
    let highest = if ascii_only { b'~' } else { u8::MAX };
    let is_special = |byte: &u8| matches!(*byte, ..b' ' | b'"' | b'\\') || *byte > highest;
    let special = bytes[plain..].iter().position(is_special);
    special.map_or(bytes.len(), |offset| plain + offset)
}

/// How many of these come before the first that is a quote, a backslash, or not printable ASCII.
#[inline(always)]
fn plain_bytes(chunk: &[u8; 16]) -> usize {
    let (bytes, each) = (bytemuck::cast::<_, i8x16>(*chunk), |byte: u8| i8x16::splat(byte as i8));
    // A byte that is not ASCII is negative.
    let unprintable = bytes.cmp_lt(each(b' ')) | bytes.cmp_eq(each(0x7f));
    let special = unprintable | bytes.cmp_eq(each(b'"')) | bytes.cmp_eq(each(b'\\'));
    (special.move_mask() as u16).trailing_zeros() as usize
}

/// A bit for each byte that is the same in both.
#[inline(always)]
fn bytes_equal(chunk: &[u8; 16], other: [u8; 16]) -> u32 {
    let [one, other] = [*chunk, other].map(bytemuck::cast::<_, i8x16>);
    one.cmp_eq(other).move_mask() as u32
}

/// A bit for each quote and each backslash.
#[inline(always)]
fn quotes_and_escapes(chunk: &[u8; 16]) -> u16 {
    let (bytes, each) = (bytemuck::cast::<_, i8x16>(*chunk), |byte: u8| i8x16::splat(byte as i8));
    (bytes.cmp_eq(each(b'"')) | bytes.cmp_eq(each(b'\\'))).move_mask() as u16
}

/// A bit for each byte that is not a digit.
#[inline(always)]
fn non_digits(chunk: &[u8; 16]) -> u32 {
    let (bytes, each) = (bytemuck::cast::<_, i8x16>(*chunk), |byte: u8| i8x16::splat(byte as i8));
    (bytes.cmp_lt(each(b'0')) | bytes.cmp_gt(each(b'9'))).move_mask() as u32
}
