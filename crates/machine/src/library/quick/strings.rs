//! Methods of ASCII strings that are no longer than a line.

use smallvec::SmallVec;

use super::builtins::only;
use crate::heap::{Heap, Object};
use crate::library::shortcut::require;
use crate::value::Value;

const LINE_BYTES_MAX: usize = 256;
const BYTES_PER_FUEL: usize = 8;

type Line = SmallVec<[u8; 64]>;

pub const TABLE: super::Table = &[
    ("str.endswith", |heap, args| has_end(heap, args, <[u8]>::ends_with)),
    ("str.startswith", |heap, args| has_end(heap, args, <[u8]>::starts_with)),
    ("str.isalnum", |heap, args| are_all(heap, args, u8::is_ascii_alphanumeric)),
    ("str.isalpha", |heap, args| are_all(heap, args, u8::is_ascii_alphabetic)),
    ("str.isdigit", |heap, args| are_all(heap, args, u8::is_ascii_digit)),
    ("str.isspace", |heap, args| are_all(heap, args, is_space)),
    ("str.lower", |heap, args| convert(heap, args, <[u8]>::make_ascii_lowercase)),
    ("str.upper", |heap, args| convert(heap, args, <[u8]>::make_ascii_uppercase)),
    ("str.strip", |heap, args| strip(heap, args, [true, true])),
    ("str.lstrip", |heap, args| strip(heap, args, [true, false])),
    ("str.rstrip", |heap, args| strip(heap, args, [false, true])),
    ("str.removeprefix", |heap, args| without_end(heap, args, <[u8]>::strip_prefix)),
    ("str.removesuffix", |heap, args| without_end(heap, args, <[u8]>::strip_suffix)),
    ("str.replace", replace),
    ("str.split", split),
    ("str.join", join),
    ("str.partition", |heap, args| partition(heap, args, false)),
    ("str.rpartition", |heap, args| partition(heap, args, true)),
];

/// The text of such a string, once a pass over it has been paid for.
#[inline(always)]
fn line<'a>(heap: &'a Heap, value: &'a Value) -> Option<&'a [u8]> {
    let text = match heap.peek(*value) {
        None => value.as_short_bytes().filter(|_| value.is_short_ascii())?,
        Some(Object::Str { text, chars }) if *chars == text.len() && *chars <= LINE_BYTES_MAX => {
            text.as_bytes()
        }
        Some(_) => return None,
    };
    heap.pay(text.len() / BYTES_PER_FUEL).and(Some(text))
}

fn is_space(byte: &u8) -> bool {
    matches!(byte, b'\t'..=b'\r' | 0x1c..=b' ')
}

#[inline(always)]
fn has_end(heap: &Heap, args: &[Value], test: fn(&[u8], &[u8]) -> bool) -> Option<Value> {
    let [text, end] = args else { return None };
    let ends = match heap.peek(*end) {
        Some(Object::Tuple(ends)) if ends.len() <= BYTES_PER_FUEL => ends,
        _ => std::slice::from_ref(end),
    };
    let text = heap.exact_str(text)?;
    for end in ends {
        if test(text, end.as_short_bytes()?) {
            return Some(Value::TRUE);
        }
    }
    Some(Value::FALSE)
}

#[inline(always)]
fn are_all(heap: &Heap, args: &[Value], test: fn(&u8) -> bool) -> Option<Value> {
    line(heap, &only(args)?).map(|text| Value::bool(!text.is_empty() && text.iter().all(test)))
}

#[inline(always)]
fn convert(heap: &mut Heap, args: &[Value], change: fn(&mut [u8])) -> Option<Value> {
    let mut text = Line::from_slice(line(heap, &only(args)?)?);
    change(&mut text);
    heap.str_of(&text)
}

#[inline(always)]
fn strip(heap: &mut Heap, args: &[Value], [at_start, at_end]: [bool; 2]) -> Option<Value> {
    let (whole, set) = match args {
        [text] => (line(heap, text)?, None),
        [text, set] => (line(heap, text)?, Some(set.as_short_bytes()?)),
        _ => return None,
    };
    let goes = |byte: &&u8| set.map_or_else(|| is_space(byte), |set| set.contains(byte));
    let text = &whole[if at_start { whole.iter().take_while(goes).count() } else { 0 }..];
    let text =
        &text[..text.len() - if at_end { text.iter().rev().take_while(goes).count() } else { 0 }];
    if text.len() == whole.len() {
        return Some(args[0]);
    }
    match Value::short_if_ascii(text) {
        None => heap.str_of(&Line::from_slice(text)),
        short => short,
    }
}

#[inline(always)]
fn without_end(
    heap: &mut Heap,
    args: &[Value],
    strip: for<'a> fn(&'a [u8], &[u8]) -> Option<&'a [u8]>,
) -> Option<Value> {
    let [text, end] = args else { return None };
    match strip(line(heap, text)?, end.as_short_bytes().filter(|it| !it.is_empty())?) {
        Some(rest) => heap.str_of(&Line::from_slice(rest)),
        None => Some(*text),
    }
}

/// Each occurrence of one character.
fn replace(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let [whole, old, new] = args else { return None };
    let (text, [old], new) = (line(heap, whole)?, old.as_short_bytes()?, new.as_short_bytes()?)
    else {
        return None;
    };
    if !text.contains(old) || new == [*old] {
        return Some(*whole);
    }
    let mut replaced = Line::new();
    for byte in text {
        if byte == old { replaced.extend_from_slice(new) } else { replaced.push(*byte) }
    }
    heap.str_of(&replaced)
}

/// At each occurrence of one character, or at spaces.
fn split(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let (text, separator) = match args {
        [text] => (text, None),
        [text, separator] | [text, separator, _] => {
            (text, Some(<[u8; 1]>::try_from(separator.as_short_bytes()?).ok()?[0]))
        }
        _ => return None,
    };
    let (text, mut parts) = (Line::from_slice(line(heap, text)?), Vec::new());
    let cuts = args.get(2).map_or(Some(text.len()), |it| it.as_int()?.try_into().ok())?;
    for part in
        text.splitn(cuts + 1, |byte| separator.map_or_else(|| is_space(byte), |it| it == *byte))
    {
        if separator.is_some() || !part.is_empty() {
            parts.push(heap.str_of(part)?);
        }
    }
    heap.pay(parts.len())?;
    heap.new_list(parts).ok()
}

fn join(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let [separator, parts] = args else { return None };
    let Object::List(parts) = heap.peek(*parts)? else { return None };
    let (separator, mut text) = (separator.as_short_bytes()?, Line::new());
    require(parts.len() <= LINE_BYTES_MAX / BYTES_PER_FUEL)?;
    for (at, part) in parts.iter().enumerate() {
        let parts = [if at == 0 { &[] } else { separator }, part.as_short_bytes()?];
        parts.into_iter().flatten().for_each(|byte| text.push(*byte));
    }
    heap.pay(parts.len())?;
    heap.str_of(&text)
}

/// At one character.
fn partition(heap: &mut Heap, args: &[Value], is_from_end: bool) -> Option<Value> {
    const EMPTY: Value = Value::name("");
    let &[whole, separator] = args else { return None };
    let (text, [byte]) = (Line::from_slice(line(heap, &whole)?), separator.as_short_bytes()?)
    else {
        return None;
    };
    let is_it = |it: &u8| it == byte;
    let parts = match if is_from_end {
        text.iter().rposition(is_it)
    } else {
        text.iter().position(is_it)
    } {
        Some(at) => [heap.str_of(&text[..at])?, separator, heap.str_of(&text[at + 1..])?],
        None if is_from_end => [EMPTY, EMPTY, whole],
        None => [whole, EMPTY, EMPTY],
    };
    heap.new_tuple(parts).ok()
}
