//! Strings and bytes as the literals that would make them.

use super::unicode;

/// The longest escape, `\xff`, is this many times as long as what it stands for.
pub const GROWTH_MAX: usize = 4;

/// Whether a byte always stands for itself.
#[inline]
pub fn is_plain(byte: u8) -> bool {
    matches!(byte, b' '..=b'~') && byte != b'\\' && byte != b'\''
}

pub fn quote_str(out: &mut String, text: &str) {
    let quote = quote_for(text.as_bytes());
    out.push(quote);
    if text.bytes().all(is_plain) {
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
    let code = u32::from(character);
    let (prefix, digits) = match code {
        ..=0xff => ("\\x", 2),
        0x100..=0xffff => ("\\u", 4),
        _ => ("\\U", 8),
    };
    out.push_str(prefix);
    out.extend(
        (0..digits).rev().filter_map(|place| char::from_digit(code >> (4 * place) & 15, 16)),
    );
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
