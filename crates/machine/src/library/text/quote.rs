//! Strings and bytes as the literals that would make them.

use std::fmt::Write;

use super::unicode;

/// The longest escape, `\xff`, is this many times as long as what it stands for.
pub const GROWTH_MAX: usize = 4;

pub fn quote_str(out: &mut String, text: &str) {
    let quote = quote_for(text.as_bytes());
    out.push(quote);
    if text.bytes().all(|byte| matches!(byte, b' '..=b'~') && byte != b'\\' && byte != b'\'') {
        out.push_str(text);
    } else {
        text.chars().for_each(|each| push(out, each, quote, unicode::is_printable(each)));
    }
    out.push(quote);
}

pub fn quote_bytes(out: &mut String, bytes: &[u8]) {
    let quote = quote_for(bytes);
    out.extend(['b', quote]);
    for &byte in bytes {
        push(out, char::from(byte), quote, matches!(byte, b' '..=b'~'));
    }
    out.push(quote);
}

/// What `ascii` does to a `repr`.
pub fn escape_non_ascii(text: &str) -> String {
    let mut out = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_ascii() { out.push(character) } else { escape(&mut out, character) }
    }
    out
}

pub fn escape(out: &mut String, character: char) {
    // Writing to a string cannot fail.
    let _ = match u32::from(character) {
        code @ ..=0xff => write!(out, "\\x{code:02x}"),
        code @ ..=0xffff => write!(out, "\\u{code:04x}"),
        code => write!(out, "\\U{code:08x}"),
    };
}

fn quote_for(text: &[u8]) -> char {
    if text.contains(&b'\'') && !text.contains(&b'"') { '"' } else { '\'' }
}

fn push(out: &mut String, character: char, quote: char, is_printable: bool) {
    match character {
        '\t' => out.push_str("\\t"),
        '\n' => out.push_str("\\n"),
        '\r' => out.push_str("\\r"),
        _ if character == quote || character == '\\' => out.extend(['\\', character]),
        _ if is_printable => out.push(character),
        _ => escape(out, character),
    }
}
