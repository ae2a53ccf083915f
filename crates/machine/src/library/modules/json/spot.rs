//! Where a field of an unread row is. For the commonest forms of value, passing over one notes enough
//! that reading it later needs no search and no checks.

use super::scan::{SmallNumber, number_of_digits};
use super::{non_digits, quotes_and_escapes};
use crate::heap::{Id, OBJECT_BYTES};
use crate::library::shortcut::require;
use crate::value::{SHORT_STR_BYTES_MAX, Value};

/// An offset in the text, or an object's address, in 32 bits. Then a byte each for the length of its text, for the
/// digits before its point, and for its form.
#[derive(Clone, Copy, Default)]
pub struct Spot(u64);

const ANY: u8 = 0;
const OBJECT: u8 = 1;
/// It has no escapes, and its length is without its quotes.
const SHORT_STR: u8 = 2;
/// These two have no sign, and fit a word.
const INTEGER: u8 = 3;
const FRACTION: u8 = 4;
/// Like a short one, but its length takes both bytes.
const LONG_STR: u8 = 5;

/// A value that has been passed over.
pub(super) struct Passed {
    /// Its offset is zero.
    pub spot: Spot,
    pub length: usize,
    pub size_bytes: usize,
}

impl Spot {
    #[inline(always)]
    fn new(form: u8, length: usize, whole: usize) -> Spot {
        Spot((u64::from(form) << 16 | (whole as u64) << 8 | length as u64) << 32)
    }

    #[inline(always)]
    pub(super) fn at(self, offset: usize) -> Spot {
        Spot(self.0 | offset as u64)
    }

    #[inline(always)]
    pub fn object(id: Id) -> Spot {
        Spot::new(OBJECT, 0, 0).at(id.to_bits() as usize)
    }

    #[inline(always)]
    pub fn as_object(self) -> Option<Id> {
        ((self.0 >> 48) as u8 == OBJECT).then_some(Id::from_bits(self.0 as u32))
    }

    #[inline(always)]
    pub(super) fn offset(self) -> usize {
        self.0 as u32 as usize
    }

    #[inline(always)]
    pub(super) fn long_str(self, text: &str) -> Option<&str> {
        require((self.0 >> 48) as u8 == LONG_STR)?;
        let start = self.offset() + 1;
        text.get(start..start + usize::from((self.0 >> 32) as u16))
    }

    /// If it has another known form, its value, or else its number with a fraction.
    #[inline(always)]
    pub(super) fn read(self, text: &[u8]) -> Option<Result<Value, SmallNumber>> {
        let [.., length, whole, form, _] = self.0.to_le_bytes();
        let (length, whole, at) = (usize::from(length), usize::from(whole), self.offset());
        if form == OBJECT {
            return Some(Ok(Value::object(self.as_object()?)));
        }
        let window: &[u8; 17] = text.get(at..at + 17)?.try_into().ok()?;
        let word = u64::from_le_bytes(*window.first_chunk()?);
        Some(if form == INTEGER {
            Ok(Value::int(number_of_digits(word << (64 - 8 * length)) as i64))
        } else if form == SHORT_STR {
            Ok(Value::short_ascii(*window.last_chunk()?, length)?)
        } else {
            require(form == FRACTION)?;
            let after = u64::MAX << (8 * whole);
            let joined = (word & !after) << 8 | word & after << 8;
            let digits = number_of_digits(joined << (64 - 8 * length));
            Err(SmallNumber { is_negative: false, digits, places: length - whole - 1, length })
        })
    }
}

/// Passes a string with no escapes.
#[inline(always)]
pub(super) fn pass_string(window: &[u8; 17], text: &[u8], start: usize) -> Option<Passed> {
    require(window[0] == b'"')?;
    let (mut chunk, mut length) = (window.last_chunk()?, 0);
    let mut rest = text.get(start + window.len()..)?;
    let mut special = quotes_and_escapes(chunk);
    while special == 0 {
        (chunk, rest) = rest.split_first_chunk()?;
        (special, length) = (quotes_and_escapes(chunk), length + chunk.len());
    }
    let first = special.trailing_zeros() as usize;
    require(chunk.get(first) == Some(&b'"'))?;
    length += first;
    let (spot, size_bytes) = match length <= SHORT_STR_BYTES_MAX {
        true => (Spot::new(SHORT_STR, length, 0), 0),
        false if length >> 16 == 0 => (Spot::new(LONG_STR, length, 0), OBJECT_BYTES + length),
        false => (Spot::new(ANY, 0, 0), OBJECT_BYTES + length),
    };
    Some(Passed { spot, length: length + 2, size_bytes })
}

/// Passes `null`, a `bool`, or a short number with no exponent that is not so small that `repr` would give it one.
#[inline(always)]
pub(super) fn pass_word(chunk: &[u8; 16], fraction_bytes: usize) -> Option<Passed> {
    let sign = usize::from(chunk[0] == b'-');
    let others = non_digits(chunk) ^ sign as u32;
    let whole = others.trailing_zeros() as usize;
    let (form, length, size_bytes) = match *chunk.get(whole)? {
        b',' | b'}' if whole > 0 => (INTEGER, whole, 0),
        b'.' => {
            let end = (others & (others - 1)).trailing_zeros() as usize;
            require(matches!(*chunk.get(end)?, b',' | b'}'))?;
            require(fraction_bytes > 0 || !chunk[sign..].starts_with(b"0.000"))?;
            (FRACTION, end, fraction_bytes)
        }
        _ if chunk.starts_with(b"null") || chunk.starts_with(b"true") => (ANY, 4, 0),
        _ if chunk.starts_with(b"false") => (ANY, 5, 0),
        _ => return None,
    };
    let form = if length + 8 * sign <= 8 { form } else { ANY };
    Some(Passed { spot: Spot::new(form, length, whole), length, size_bytes })
}
