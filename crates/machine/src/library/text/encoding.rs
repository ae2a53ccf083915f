//! The text encodings: Unicode's own, and those that are tables.

use std::ops::Range;

use super::escapes;
use super::tables::Table;
use crate::error::{Result, unsupported};

#[derive(Clone, PartialEq)]
pub enum Encoding {
    Utf8,
    /// UTF-8 with a byte order mark.
    Utf8Signed,
    Ascii,
    Latin1,
    /// UTF-16 or UTF-32. Without a byte order, it has a byte order mark.
    Wide {
        unit_bytes: usize,
        is_big_endian: Option<bool>,
    },
    Table(&'static Table),
    /// `unicode-escape` or `raw-unicode-escape`. It is decoded as a whole, by [`escapes::decode`].
    Escapes {
        is_raw: bool,
    },
}

/// Text that a codec cannot convert.
pub struct Problem {
    pub encoding: &'static str,
    /// In units.
    pub range: Range<usize>,
    pub reason: &'static str,
}

impl Encoding {
    pub fn named(name: &str) -> Result<Encoding> {
        if name == "utf-8" {
            return Ok(Encoding::Utf8);
        }
        let wide = |unit_bytes, is_big_endian| Encoding::Wide { unit_bytes, is_big_endian };
        Ok(match name.to_ascii_lowercase().replace(['-', ' '], "_").as_str() {
            "utf_8" | "utf8" | "u8" | "utf" => Encoding::Utf8,
            "utf_8_sig" => Encoding::Utf8Signed,
            "ascii" | "us_ascii" | "646" | "us" => Encoding::Ascii,
            "latin_1" | "latin1" | "latin" | "l1" => Encoding::Latin1,
            "iso_8859_1" | "iso8859_1" | "8859" | "cp819" => Encoding::Latin1,
            "utf_16" | "utf16" | "u16" => wide(2, None),
            "utf_16_le" | "utf_16le" => wide(2, Some(false)),
            "utf_16_be" | "utf_16be" => wide(2, Some(true)),
            "utf_32" | "utf32" | "u32" => wide(4, None),
            "utf_32_le" | "utf_32le" => wide(4, Some(false)),
            "utf_32_be" | "utf_32be" => wide(4, Some(true)),
            "unicode_escape" => Encoding::Escapes { is_raw: false },
            "raw_unicode_escape" => Encoding::Escapes { is_raw: true },
            other => Encoding::Table(
                Table::named(other)
                    .ok_or_else(|| unsupported(format!("the encoding '{name:.40}'")))?,
            ),
        })
    }

    pub fn includes_ascii(&self) -> bool {
        matches!(self, Encoding::Utf8 | Encoding::Ascii | Encoding::Latin1)
    }

    pub fn fuel_per_byte(&self) -> usize {
        if matches!(self, Encoding::Table(_) | Encoding::Escapes { .. } | Encoding::Wide { .. }) {
            4
        } else {
            1
        }
    }

    /// What an encoded text begins with.
    pub fn byte_order_mark(&self) -> &'static [u8] {
        match *self {
            Encoding::Utf8Signed => b"\xef\xbb\xbf",
            Encoding::Wide { unit_bytes, is_big_endian: None } => &b"\xff\xfe\0\0"[..unit_bytes],
            _ => b"",
        }
    }

    /// The encoding of the rest of a text, the bytes that an error would show, and where in them to start.
    pub fn after_byte_order_mark(self, bytes: &[u8]) -> (Encoding, &[u8], usize) {
        let mark = self.byte_order_mark();
        match self {
            Encoding::Utf8Signed => (Encoding::Utf8, bytes.strip_prefix(mark).unwrap_or(bytes), 0),
            Encoding::Wide { unit_bytes, is_big_endian: None } => {
                let is_big_endian = bytes.iter().take(unit_bytes).eq(mark.iter().rev());
                let start = if is_big_endian || bytes.starts_with(mark) { unit_bytes } else { 0 };
                (Encoding::Wide { unit_bytes, is_big_endian: Some(is_big_endian) }, bytes, start)
            }
            _ => (self, bytes, 0),
        }
    }

    /// Appends a character, or returns `false` if the encoding lacks it.
    pub fn encode(&self, character: char, out: &mut Vec<u8>) -> bool {
        match *self {
            Encoding::Utf8 | Encoding::Utf8Signed => {
                out.extend(character.encode_utf8(&mut [0; 4]).bytes())
            }
            Encoding::Wide { unit_bytes, is_big_endian } => {
                let mut push = |unit: u32| match is_big_endian {
                    Some(true) => out.extend(&unit.to_be_bytes()[4 - unit_bytes..]),
                    _ => out.extend(&unit.to_le_bytes()[..unit_bytes]),
                };
                match unit_bytes {
                    2 => character
                        .encode_utf16(&mut [0; 2])
                        .iter()
                        .for_each(|unit| push((*unit).into())),
                    _ => push(character.into()),
                }
            }
            Encoding::Table(table) => {
                return table.encode(character).map(|it| out.extend(it)).is_some();
            }
            Encoding::Escapes { is_raw } => escapes::encode(character, is_raw, out),
            _ if character.is_ascii() => out.push(character as u8),
            Encoding::Latin1 if character <= '\u{ff}' => out.push(character as u8),
            _ => return false,
        }
        true
    }

    /// The problem with units that the encoding lacks.
    pub fn out_of_range(&self, range: Range<usize>) -> Problem {
        let (encoding, reason) = match self {
            Encoding::Ascii => ("ascii", "ordinal not in range(128)"),
            Encoding::Table(table) if table.is_multibyte() => {
                return table.problem(range.start..range.start + 1);
            }
            Encoding::Table(table) => return table.problem(range),
            _ => ("latin-1", "ordinal not in range(256)"),
        };
        Problem { encoding, range, reason }
    }

    /// Decodes from `start` to the end, or to the first bytes that mean nothing.
    pub fn decode_until_problem(
        &self,
        bytes: &[u8],
        start: usize,
        out: &mut String,
    ) -> Option<Problem> {
        match *self {
            Encoding::Utf8 | Encoding::Utf8Signed => return decode_utf8(bytes, start, out),
            Encoding::Wide { unit_bytes, is_big_endian } => {
                return decode_wide(unit_bytes, is_big_endian == Some(true), bytes, start, out);
            }
            Encoding::Table(table) => return table.decode(bytes, start, out),
            _ => {}
        }
        for (position, &byte) in (start..).zip(&bytes[start..]) {
            if !byte.is_ascii() && *self == Encoding::Ascii {
                return Some(self.out_of_range(position..position + 1));
            }
            out.push(byte.into());
        }
        None
    }
}

fn decode_utf8(bytes: &[u8], start: usize, out: &mut String) -> Option<Problem> {
    let rest = &bytes[start..];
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
        encoding: "utf-8",
        range: start..start + error.error_len().unwrap_or(wrong.len()),
        reason,
    })
}

fn decode_wide(
    unit_bytes: usize,
    is_big_endian: bool,
    bytes: &[u8],
    mut at: usize,
    out: &mut String,
) -> Option<Problem> {
    let encoding = [["utf-16-le", "utf-16-be"], ["utf-32-le", "utf-32-be"]][unit_bytes / 4]
        [usize::from(is_big_endian)];
    let packing =
        crate::library::number::packed::Packing { code: b'I', size: unit_bytes, is_big_endian };
    let unit = |at: usize| Some(packing.read(bytes.get(at..at + unit_bytes)?) as u32);
    while at < bytes.len() {
        let problem = |end, reason| Some(Problem { encoding, range: at..end, reason });
        let (code, length) = match (unit(at), unit_bytes) {
            (None, _) => return problem(bytes.len(), "truncated data"),
            (Some(high @ 0xd800..0xdc00), 2) => match unit(at + 2) {
                Some(low @ 0xdc00..0xe000) => (0x10000 + ((high - 0xd800) << 10) + low - 0xdc00, 4),
                Some(_) => return problem(at + 2, "illegal UTF-16 surrogate"),
                None => return problem(bytes.len(), "unexpected end of data"),
            },
            (Some(code), _) => (code, unit_bytes),
        };
        out.push(match (char::from_u32(code), code) {
            (Some(character), _) => character,
            _ if unit_bytes == 2 => return problem(at + 2, "illegal encoding"),
            (_, ..0xe000) => {
                return problem(at + 4, "code point in surrogate code point range(0xd800, 0xe000)");
            }
            _ => return problem(at + 4, "code point not in range(0x110000)"),
        });
        at += length;
    }
    None
}
