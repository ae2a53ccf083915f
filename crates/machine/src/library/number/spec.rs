//! The format-spec mini-language, which numbers and strings share:
//!
//! `[[fill]align][sign][z][#][0][width][grouping][.precision][kind]`
//!
//! This file only parses a spec and pads to its width. What each kind accepts is up to its user.

use crate::error::{Result, value_error};
use crate::heap::Heap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spec {
    pub fill: Option<char>,
    pub align: Option<Align>,
    pub sign: Option<Sign>,
    /// `z`: a float that rounds to negative zero loses its sign.
    pub no_negative_zero: bool,
    /// `#`.
    pub alternate: bool,
    /// A `0` before the width. It changes the default fill and, for numbers, the default alignment.
    pub zero_pad: bool,
    pub width: usize,
    /// `,` or `_`.
    pub grouping: Option<char>,
    pub precision: Option<usize>,
    pub kind: Option<char>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Align {
    Left,
    Right,
    Center,
    /// `=`: between a number's sign and its digits.
    AfterSign,
}

/// What stands before a number that is not negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    Plus,
    Minus,
    Space,
}

impl Align {
    fn of(symbol: char) -> Option<Align> {
        match symbol {
            '<' => Some(Align::Left),
            '>' => Some(Align::Right),
            '^' => Some(Align::Center),
            '=' => Some(Align::AfterSign),
            _ => None,
        }
    }
}

impl Spec {
    pub fn parse(text: &str) -> Result<Spec> {
        let mut cursor = Cursor(text);
        let (fill, align) = cursor.fill_and_align();
        let spec = Spec {
            fill,
            align,
            sign: cursor.sign(),
            no_negative_zero: cursor.take('z'),
            alternate: cursor.take('#'),
            zero_pad: fill.is_none() && cursor.take('0'),
            width: cursor.number()?.unwrap_or(0),
            grouping: [',', '_'].into_iter().find(|&symbol| cursor.take(symbol)),
            precision: cursor.precision()?,
            kind: cursor.next(),
        };
        if !cursor.0.is_empty() {
            return Err(value_error(format!("Invalid format specifier '{text}'")));
        }
        spec.check_grouping()?;
        Ok(spec)
    }

    fn check_grouping(&self) -> Result<()> {
        match (self.grouping, self.kind) {
            (None, _) | (_, None | Some('d' | 'e' | 'E' | 'f' | 'F' | 'g' | 'G' | '%')) => Ok(()),
            (Some('_'), Some('b' | 'o' | 'x' | 'X')) => Ok(()),
            (Some(grouping), Some(kind)) => {
                Err(value_error(format!("Cannot specify '{grouping}' with '{kind}'.")))
            }
        }
    }

    pub fn fill_char(&self) -> char {
        self.fill.unwrap_or(if self.zero_pad { '0' } else { ' ' })
    }

    /// `head` and `body`, filled to the width. Only [`Align::AfterSign`] puts anything between them.
    pub fn pad(&self, heap: &Heap, default: Align, head: &str, body: &str) -> Result<String> {
        let missing = self.width.saturating_sub(head.chars().count() + body.chars().count());
        let fill = self.fill_char();
        let bytes = missing.saturating_mul(fill.len_utf8()).saturating_add(head.len() + body.len());
        heap.reserve(bytes)?;
        heap.charge_bytes(bytes)?;
        let (before, between, after) = match self.align.unwrap_or(default) {
            Align::Left => (0, 0, missing),
            Align::Right => (missing, 0, 0),
            Align::Center => (missing / 2, 0, missing - missing / 2),
            Align::AfterSign => (0, missing, 0),
        };
        let mut padded = String::with_capacity(bytes);
        padded.extend(std::iter::repeat_n(fill, before));
        padded.push_str(head);
        padded.extend(std::iter::repeat_n(fill, between));
        padded.push_str(body);
        padded.extend(std::iter::repeat_n(fill, after));
        Ok(padded)
    }
}

/// What is left of a spec.
struct Cursor<'a>(&'a str);

impl Cursor<'_> {
    fn next(&mut self) -> Option<char> {
        let first = self.0.chars().next()?;
        self.0 = &self.0[first.len_utf8()..];
        Some(first)
    }

    fn take(&mut self, symbol: char) -> bool {
        self.0.starts_with(symbol) && self.next().is_some()
    }

    fn fill_and_align(&mut self) -> (Option<char>, Option<Align>) {
        let has_fill = self.0.chars().nth(1).and_then(Align::of).is_some();
        let fill = if has_fill { self.next() } else { None };
        let align = self.0.chars().next().and_then(Align::of);
        if align.is_some() {
            self.next();
        }
        (fill, align)
    }

    fn sign(&mut self) -> Option<Sign> {
        let signs = [('+', Sign::Plus), ('-', Sign::Minus), (' ', Sign::Space)];
        signs.into_iter().find(|&(symbol, _)| self.take(symbol)).map(|(_, sign)| sign)
    }

    fn number(&mut self) -> Result<Option<usize>> {
        let mut number: Option<i64> = None;
        while let Some(digit) = self.0.chars().next().and_then(|first| first.to_digit(10)) {
            self.next();
            let shifted = number.unwrap_or(0).checked_mul(10);
            number = shifted.and_then(|shifted| shifted.checked_add(digit.into()));
            number.ok_or_else(|| value_error("Too many decimal digits in format string"))?;
        }
        Ok(number.map(|number| usize::try_from(number).unwrap_or(usize::MAX)))
    }

    fn precision(&mut self) -> Result<Option<usize>> {
        if !self.take('.') {
            return Ok(None);
        }
        self.number()?.map(Some).ok_or_else(|| value_error("Format specifier missing precision"))
    }
}
