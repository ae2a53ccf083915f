//! The text of an exception, and the fields of those that codecs raise.

use super::quote;
use crate::error::{Result, unsupported};
use crate::heap::{Heap, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::getter("UnicodeDecodeError.encoding", codec_field::<0>),
    Native::getter("UnicodeDecodeError.object", codec_field::<1>),
    Native::getter("UnicodeDecodeError.start", codec_field::<2>),
    Native::getter("UnicodeDecodeError.end", codec_field::<3>),
    Native::getter("UnicodeDecodeError.reason", codec_field::<4>),
    Native::getter("UnicodeEncodeError.encoding", codec_field::<0>),
    Native::getter("UnicodeEncodeError.object", codec_field::<1>),
    Native::getter("UnicodeEncodeError.start", codec_field::<2>),
    Native::getter("UnicodeEncodeError.end", codec_field::<3>),
    Native::getter("UnicodeEncodeError.reason", codec_field::<4>),
];

pub enum Message {
    Text(String),
    /// `str` of this value.
    Str(Value),
    /// `repr` of this value.
    Repr(Value),
    /// The form with an error number, which the prelude writes.
    OsError,
}

/// What `str` makes of a value, if it is an exception.
pub fn message(machine: &Machine, value: Value) -> Result<Option<Message>> {
    let heap = &machine.heap;
    let Some(exception) = heap.exception(value)? else { return Ok(None) };
    let class = heap.builtin_type_of(value)?;
    let arguments = heap.items(exception.arguments)?;
    if let Some(text) = codec_message(heap, class, arguments)? {
        return Ok(Some(Message::Text(text)));
    }
    Ok(Some(match *arguments {
        [] if class.is_subtype_of(Type::SyntaxError) => Message::Str(Value::NONE),
        [_, _, ..] if class.is_subtype_of(Type::SyntaxError) => {
            return Err(unsupported("printing a `SyntaxError` that has a position"));
        }
        [] => Message::Text(String::new()),
        [key] if class == Type::KeyError => Message::Repr(key),
        [only] => Message::Str(only),
        [_, _] if class.is_subtype_of(Type::OsError) => Message::OsError,
        _ => Message::Repr(exception.arguments),
    }))
}

fn codec_message(heap: &Heap, class: Type, arguments: &[Value]) -> Result<Option<String>> {
    let [encoding, object, start, end, reason] = arguments else { return Ok(None) };
    let (Some(start), Some(end)) = (start.as_int(), end.as_int()) else { return Ok(None) };
    let last = end.saturating_sub(1);
    let single = usize::try_from(start).ok().filter(|_| start == last);
    let problem = match (class, heap.plain_view(object)?) {
        (Type::UnicodeDecodeError, View::Bytes(bytes)) => {
            match single.and_then(|position| bytes.get(position)) {
                Some(byte) => format!("decode byte {byte:#04x} in position {start}"),
                None => format!("decode bytes in position {start}-{last}"),
            }
        }
        (Type::UnicodeEncodeError, View::Str(text)) => {
            heap.charge_bytes(text.len())?;
            match single.and_then(|position| text.chars().nth(position)) {
                Some(character) => {
                    let mut escaped = String::new();
                    quote::escape(&mut escaped, character);
                    format!("encode character '{escaped}' in position {start}")
                }
                None => format!("encode characters in position {start}-{last}"),
            }
        }
        _ => return Ok(None),
    };
    Ok(Some(format!("'{}' codec can't {problem}: {}", heap.str(encoding)?, heap.str(reason)?)))
}

fn codec_field<const POSITION: usize>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [error] = args.exactly()?;
    let error = machine.heap.exception(error)?.ok_or_else(|| args.error("needs an exception"))?;
    match machine.heap.items(error.arguments)? {
        fields @ [_, _, _, _, _] => Ok(fields[POSITION]),
        _ => Err(unsupported("a codec's error without its five arguments")),
    }
}
