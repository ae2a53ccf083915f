//! The tokens of JSON text. Messages and their positions are those that CPython gives.

use std::borrow::Cow;

use super::{plain_bytes, verbatim_length};
use crate::error::{Interrupt, unsupported};
use crate::library::shortcut::require;
use crate::value::Value;

pub const POWERS_OF_TEN: [u64; 19] = {
    let (mut powers, mut at) = ([1; 19], 1);
    while at < powers.len() {
        powers[at] = 10 * powers[at - 1];
        at += 1;
    }
    powers
};

pub enum Problem {
    /// `at` counts bytes.
    Syntax {
        message: &'static str,
        at: usize,
    },
    Interrupt(Interrupt),
}

impl From<Interrupt> for Problem {
    fn from(interrupt: Interrupt) -> Problem {
        Problem::Interrupt(interrupt)
    }
}

pub type Scanned<T> = std::result::Result<T, Problem>;

/// The kinds of number, for each of which a program may have a hook.
#[derive(Clone, Copy)]
pub enum Number {
    Int,
    Float,
    /// `NaN`, `Infinity` or `-Infinity`.
    Constant,
}

#[derive(Clone, Copy)]
pub struct SmallNumber {
    pub is_negative: bool,
    /// All its digits as one integer, and how many of them follow the point.
    pub digits: u64,
    pub places: usize,
    /// Of its text.
    pub length: usize,
}

impl SmallNumber {
    #[inline(always)]
    pub fn as_int(self) -> Value {
        Value::int(if self.is_negative { -(self.digits as i64) } else { self.digits as i64 })
    }
}

#[derive(Clone, Copy)]
pub struct Scanner<'t> {
    pub text: &'t str,
    /// In bytes, and always between two characters.
    pub position: usize,
    /// Whether a control character in a string is an error.
    is_strict: bool,
}

impl<'t> Scanner<'t> {
    pub fn new(text: &'t str, position: usize, is_strict: bool) -> Scanner<'t> {
        Scanner { text, position, is_strict }
    }

    #[inline]
    pub fn peek(&self) -> Option<u8> {
        self.text.as_bytes().get(self.position).copied()
    }

    #[inline]
    pub fn rest(&self) -> &'t [u8] {
        self.text.as_bytes().get(self.position..).unwrap_or_default()
    }

    pub fn remaining_bytes(&self) -> usize {
        self.rest().len()
    }

    /// Passes this word if it is next, and says whether it was.
    #[inline(always)]
    pub fn take(&mut self, word: &str) -> bool {
        let is_next = self.rest().starts_with(word.as_bytes());
        self.position += if is_next { word.len() } else { 0 };
        is_next
    }

    #[inline]
    pub fn skip_space(&mut self) {
        while matches!(self.peek(), Some(b' ' | b'\t' | b'\n' | b'\r')) {
            self.position += 1;
        }
    }

    #[cold]
    pub fn problem(&self, message: &'static str) -> Problem {
        Problem::Syntax { message, at: self.position }
    }

    /// Passes a string that is short enough to be a value by itself, and is plain ASCII.
    #[inline(always)]
    pub fn short_string(&mut self) -> Option<Value> {
        let &[b'"', ref bytes @ ..] = self.rest().first_chunk::<17>()? else { return None };
        let length = plain_bytes(bytes);
        require(*bytes.get(length)? == b'"')?;
        let value = Value::short_ascii(*bytes, length)?;
        self.position += length + 2;
        Some(value)
    }

    /// Passes an integer that surely fits 64 bits.
    #[inline(always)]
    pub fn small_int(&mut self) -> Option<Value> {
        let number = self.small_number_ahead().filter(|it| it.places == 0)?;
        self.position += number.length;
        Some(number.as_int())
    }

    /// The number that is next, if it has few digits and no exponent, and ends an item.
    #[inline(always)]
    pub fn small_number_ahead(&self) -> Option<SmallNumber> {
        let rest = self.rest();
        let first = usize::from(*rest.first()? == b'-');
        let (mut digits, count) = leading_digits(&rest[first..]);
        require(count > 0 && (count == 1) | (rest[first] != b'0'))?;
        let (mut at, mut places) = (first + count, 0);
        if *rest.get(at)? == b'.' {
            let (fraction, count) = leading_digits(&rest[at + 1..]);
            let scale = POWERS_OF_TEN.get(count).filter(|_| count > 0)?;
            digits = digits.wrapping_mul(*scale).wrapping_add(fraction);
            (at, places) = (at + 1 + count, count);
        }
        let is_small =
            at < i64::MAX.ilog10() as usize && matches!(*rest.get(at)?, b',' | b'}' | b']');
        is_small.then_some(SmallNumber { is_negative: first == 1, digits, places, length: at })
    }

    /// The longest number that starts here.
    pub fn number(&mut self) -> Scanned<(Number, &'t str)> {
        let start = self.position;
        self.take("-");
        if !self.take("0") && !self.digits() {
            self.position = start;
            let constant = ["NaN", "Infinity", "-Infinity"].into_iter().find(|it| self.take(it));
            let constant = constant.ok_or_else(|| self.problem("Expecting value"))?;
            return Ok((Number::Constant, constant));
        }
        let whole_end = self.position;
        if !(self.take(".") && self.digits()) {
            self.position = whole_end;
        }
        let fraction_end = self.position;
        if !self.exponent() {
            self.position = fraction_end;
        }
        let kind = if self.position == whole_end { Number::Int } else { Number::Float };
        Ok((kind, &self.text[start..self.position]))
    }

    fn exponent(&mut self) -> bool {
        if !self.take("e") && !self.take("E") {
            return false;
        }
        if !self.take("-") {
            self.take("+");
        }
        self.digits()
    }

    #[inline]
    fn digits(&mut self) -> bool {
        let count = self.rest().iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.position += count;
        count > 0
    }

    /// The string whose opening quote is next.
    #[inline]
    pub fn string(&mut self) -> Scanned<Cow<'t, str>> {
        let start = self.position;
        self.position += 1;
        let verbatim = self.verbatim();
        if self.take("\"") {
            return Ok(Cow::Borrowed(verbatim));
        }
        self.rest_of_string(start, verbatim.to_owned()).map(Cow::Owned)
    }

    #[inline]
    fn verbatim(&mut self) -> &'t str {
        let start = self.position;
        self.position += verbatim_length(self.rest(), false);
        &self.text[start..self.position]
    }

    fn rest_of_string(&mut self, start: usize, mut text: String) -> Scanned<String> {
        while !self.take("\"") {
            match self.rest() {
                [] | [b'\\'] => {
                    return Err(Problem::Syntax {
                        message: "Unterminated string starting at",
                        at: start,
                    });
                }
                [b'\\', b'u', ..] => text.push(self.unicode_escape()?),
                [b'\\', letter, ..] => {
                    text.push(unescape(*letter).ok_or_else(|| self.problem("Invalid \\escape"))?);
                    self.position += 2;
                }
                _ if self.is_strict => return Err(self.problem("Invalid control character at")),
                [control, ..] => {
                    text.push(char::from(*control));
                    self.position += 1;
                }
            }
            text.push_str(self.verbatim());
        }
        Ok(text)
    }

    fn unicode_escape(&mut self) -> Scanned<char> {
        let first = self.code_unit()?;
        let has_second = (0xD800..0xDC00).contains(&first) && self.rest().starts_with(b"\\u");
        let second = has_second.then(|| self.code_unit()).transpose()?;
        let decoded = char::decode_utf16([first].into_iter().chain(second)).next();
        Ok(decoded.and_then(Result::ok).ok_or_else(|| unsupported("a lone surrogate in JSON"))?)
    }

    /// `\uXXXX`, which something must follow.
    fn code_unit(&mut self) -> Scanned<u16> {
        self.position += 1;
        let digits = self.rest().get(1..6).map(|digits| &digits[..4]);
        let add = |unit: u16, digit: &u8| Some(unit << 4 | char::from(*digit).to_digit(16)? as u16);
        let unit = digits.and_then(|digits| digits.iter().try_fold(0, add));
        let unit = unit.ok_or_else(|| self.problem("Invalid \\uXXXX escape"))?;
        self.position += 5;
        Ok(unit)
    }
}

/// The number that they spell, which may wrap, and how many they are. It has no branch for each digit, since a
/// processor cannot guess their count.
#[inline(always)]
fn leading_digits(text: &[u8]) -> (u64, usize) {
    let each = |byte: u8| u64::from_le_bytes([byte; 8]);
    let word = text.first_chunk().map_or(0, |it| u64::from_le_bytes(*it) ^ each(b'0'));
    let bits = ((word | word.wrapping_add(each(6))) & each(0xf0)).trailing_zeros() & !7;
    if !(8..64).contains(&bits) {
        return any_leading_digits(text);
    }
    (number_of_digits(word << (64 - bits)), bits as usize / 8)
}

/// Each byte is a digit or zero, and the lowest is the first.
#[inline(always)]
pub fn number_of_digits(word: u64) -> u64 {
    let pairs = (word & 0x0f0f_0f0f_0f0f_0f0f).wrapping_mul(10 << 8 | 1) >> 8;
    let fours = (pairs & 0x00ff_00ff_00ff_00ff).wrapping_mul(100 << 16 | 1) >> 16;
    (fours & 0x0000_ffff_0000_ffff).wrapping_mul(10_000 << 32 | 1) >> 32
}

#[inline(never)]
fn any_leading_digits(text: &[u8]) -> (u64, usize) {
    let digits = text.iter().take_while(|it| it.is_ascii_digit()).map(|it| u64::from(it - b'0'));
    digits.fold((0, 0), |(sum, count), digit| (sum.wrapping_mul(10).wrapping_add(digit), count + 1))
}

fn unescape(letter: u8) -> Option<char> {
    Some(match letter {
        b'"' | b'\\' | b'/' => char::from(letter),
        b'b' => '\x08',
        b'f' => '\x0c',
        b'n' => '\n',
        b'r' => '\r',
        b't' => '\t',
        _ => return None,
    })
}
