//! The encoding `unicode-escape`, which is that of a string literal, and its raw form, which has only `\u` and `\U`.

use super::quote;
use crate::error::{Result, unsupported};

pub fn encode(character: char, is_raw: bool, out: &mut Vec<u8>) {
    let mut escaped = String::new();
    match character {
        ..='\u{ff}' if is_raw => return out.push(character as u8),
        '\\' | '\n' | '\r' | '\t' => escaped.extend(character.escape_default()),
        ' '..='~' => escaped.push(character),
        _ => quote::escape(&mut escaped, character),
    }
    out.extend(escaped.bytes());
}

pub fn decode(mut rest: &[u8], is_raw: bool) -> Result<String> {
    let mut text = String::new();
    while let Some(&byte) = rest.split_off_first() {
        if byte != b'\\' {
            text.push(byte.into());
        } else if is_raw && !matches!(rest.first(), Some(b'u' | b'U')) {
            text.push('\\');
            text.extend(rest.split_off_first().map(|it| char::from(*it)));
        } else if unescape(&mut rest, &mut text).is_none() {
            return Err(unsupported("a name, a surrogate or a mistake in `unicode-escape`"));
        }
    }
    Ok(text)
}

/// Reads what follows a backslash.
fn unescape(rest: &mut &[u8], text: &mut String) -> Option<()> {
    let octal_digits = rest.iter().take(3).take_while(|it| matches!(it, b'0'..=b'7')).count();
    let (digits, radix) = match if octal_digits > 0 { b'0' } else { *rest.split_off_first()? } {
        b'0' => (octal_digits, 8),
        b'x' => (2, 16),
        b'u' => (4, 16),
        b'U' => (8, 16),
        b'\n' => return Some(()),
        letter => {
            match b"\\'\"abfnrtv".iter().position(|it| *it == letter) {
                Some(at) => text.push(b"\\'\"\x07\x08\x0c\n\r\t\x0b"[at].into()),
                None => text.extend(['\\', letter.into()]),
            }
            return Some(());
        }
    };
    let add = |code: u32, digit: &u8| Some(code * radix + char::from(*digit).to_digit(radix)?);
    text.push(char::from_u32(rest.split_off(..digits)?.iter().try_fold(0, add)?)?);
    Some(())
}
