//! Patterns that name a range of surrogates, as in `"[\ud800-\udfff]"`.
//!
//! No string can hold a surrogate. But `re` reads the escapes themselves just as it would the characters, so an installed
//! package's literal that has such a range keeps them as they are written.

use ruff_python_ast::StringLiteral;

/// Each escape of a surrogate or of U+FFFD in a literal's source, and each plain U+FFFD, with its offset. The parser gives U+FFFD for all.
fn replaced(source: &str) -> Vec<(usize, u32)> {
    let (mut found, mut characters) = (Vec::new(), source.char_indices());
    while let Some((at, character)) = characters.next() {
        let digits = |count| u32::from_str_radix(source.get(at + 2..at + 2 + count)?, 16).ok();
        let code = match character {
            '\\' => match characters.next() {
                Some((_, 'u')) => digits(4),
                Some((_, 'U')) => digits(8),
                other => other.map(|(_, it)| it.into()),
            },
            plain => Some(plain.into()),
        };
        found.extend(code.filter(|it| matches!(it, 0xD800..=0xDFFF | 0xFFFD)).map(|it| (at, it)));
    }
    found
}

/// The value of a literal that has a range of surrogates, with each written as an escape.
pub fn as_pattern(literal: &StringLiteral, file: &str) -> Option<String> {
    if !literal.value.contains(char::REPLACEMENT_CHARACTER) {
        return None;
    }
    let source = &file[literal.range];
    let codes = replaced(source);
    let is_range = |pair: &[(usize, u32)]| {
        pair.iter().all(|(_, code)| *code != 0xFFFD)
            && source.get(pair[0].0 + 6..pair[1].0) == Some("-")
    };
    let mut pieces = literal.value.split(char::REPLACEMENT_CHARACTER);
    if !codes.windows(2).any(is_range) || pieces.clone().count() != codes.len() + 1 {
        return None;
    }
    let mut pattern = pieces.next()?.to_owned();
    for ((_, code), piece) in codes.into_iter().zip(pieces) {
        let is_escaped = pattern.bytes().rev().take_while(|it| *it == b'\\').count() % 2 == 1;
        pattern += &format!("{}u{code:04x}{piece}", if is_escaped { "" } else { "\\" });
    }
    Some(pattern)
}
