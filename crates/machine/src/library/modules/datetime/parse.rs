//! Reading the usual spellings of dates and times. The odd ones, and all mistakes, are left to Python.

use std::ops::RangeInclusive;

use super::format::{DAYS, MONTHS};
use super::{Moment, SECOND, class_of, micros_of_clock, ordinal, zones};
use crate::heap::{Heap, Kind};
use crate::library::shortcut::require;
use crate::value::Value;

/// The text that is left to read.
struct Rest<'a>(&'a [u8]);

impl Rest<'_> {
    #[inline(always)]
    fn take(&mut self, byte: u8) -> Option<()> {
        self.0 = self.0.strip_prefix(&[byte])?;
        Some(())
    }

    #[inline(always)]
    fn digits(&mut self, count: usize) -> Option<i64> {
        let add =
            |sum, digit: &u8| digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0'));
        self.0.split_off(..count)?.iter().try_fold(0, add)
    }

    /// How many digits are next, if any are.
    fn digits_ahead(&self, most: usize) -> Option<usize> {
        let count = self.0.iter().take(most).take_while(|it| it.is_ascii_digit()).count();
        (count > 0).then_some(count)
    }

    /// One digit or two.
    fn within(&mut self, range: RangeInclusive<i64>) -> Option<i64> {
        self.digits(self.digits_ahead(2)?).filter(|it| range.contains(it))
    }

    /// In microseconds.
    fn fraction(&mut self) -> Option<i64> {
        let count = self.digits_ahead(6)?;
        Some(self.digits(count)? * 10i64.pow(6 - count as u32))
    }

    /// `Z`, `+01:00` or `+0100` at the end of the text, in microseconds.
    fn offset(&mut self) -> Option<i64> {
        let sign = match self.0.split_off_first()? {
            b'Z' => return self.0.is_empty().then_some(0),
            b'+' => 1,
            b'-' => -1,
            _ => return None,
        };
        let hours = self.digits(2)?;
        self.take(b':');
        Some(sign * micros_of_clock([hours, self.digits(2)?, 0, 0])?).filter(|_| self.0.is_empty())
    }

    /// The position, from 1, of the name whose first letters are next.
    fn name(&mut self, names: &[&str], letters: usize) -> Option<i64> {
        names.iter().zip(1..).find_map(|(name, position)| {
            let (next, rest) = self.0.split_at_checked(letters.min(name.len()))?;
            require(next.eq_ignore_ascii_case(&name.as_bytes()[..next.len()]))?;
            self.0 = rest;
            Some(position)
        })
    }

    #[inline(always)]
    fn iso_date(&mut self) -> Option<i64> {
        let (digits, rest) = match *self.0 {
            [a, b, c, d, b'-', e, f, b'-', g, h, ref rest @ ..] => ([a, b, c, d, e, f, g, h], rest),
            _ => (*self.0.first_chunk()?, &self.0[8..]),
        };
        // All eight are checked at once, and then added up in pairs.
        let each = |byte: u8| u64::from_le_bytes([byte; 8]);
        let digits = u64::from_le_bytes(digits) ^ each(b'0');
        require((digits | digits.wrapping_add(each(6))) & each(0xf0) == 0)?;
        let [century, _, year, _, month, _, day, _] = (digits * 10 + (digits >> 8)).to_le_bytes();
        self.0 = rest;
        ordinal([i64::from(century) * 100 + i64::from(year), month.into(), day.into()])
    }

    fn iso_time(&mut self) -> Option<i64> {
        let mut clock = [self.digits(2)?, self.take(b':').and_then(|()| self.digits(2))?, 0, 0];
        if self.take(b':').is_some() {
            clock[2] = self.digits(2)?;
            clock[3] = self.take(b'.').map_or(Some(0), |()| self.fraction())?;
        }
        micros_of_clock(clock)
    }
}

/// `fromisoformat(text)`
#[inline(always)]
pub(super) fn iso(heap: &mut Heap, kind: Kind, args: &[Value]) -> Option<Value> {
    let [class, text] = args else { return None };
    require(*class == class_of(heap, kind)?)?;
    let (mut rest, mut moment) = (Rest(heap.exact_str(text)?), Moment::zero(kind));
    if kind != Kind::Time {
        moment.days = rest.iso_date()?;
        if rest.0.is_empty() {
            return moment.store_as(heap, Some(*class));
        }
        require(kind == Kind::DateTime)?;
        rest.take(b'T').or_else(|| rest.take(b' '))?;
    }
    moment.micros = rest.iso_time()?;
    if !rest.0.is_empty() {
        let offset = rest.offset()?;
        moment.zone = zones::fixed(heap, offset)?;
    }
    moment.store(heap)
}

/// `datetime.strptime(text, format)`. CPython makes a regular expression that tries the longest reading of each
/// field first. This tries only that reading, so where it succeeds it agrees.
pub(super) fn by_directives(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    const YEAR: usize = 0;
    const MONTH: usize = 1;
    const DAY: usize = 2;
    const HOUR: usize = 3;
    const MINUTE: usize = 4;
    const SECONDS: usize = 5;
    const MICROS: usize = 6;
    const HALF: usize = 7;
    const OFFSET: usize = 8;
    const WEEKDAY: usize = 9;
    let [class, text, format] = args else { return None };
    require(*class == class_of(heap, Kind::DateTime)?)?;
    let (mut rest, mut format) = (Rest(heap.exact_str(text)?), heap.exact_str(format)?.iter());
    heap.pay(format.len())?;
    let (mut fields, mut has_twelve_hours) = ([None; WEEKDAY + 1], false);
    while let Some(byte) = format.next() {
        if *byte != b'%' {
            rest.take(*byte)?;
            continue;
        }
        let letter = *format.next()?;
        has_twelve_hours |= letter == b'I';
        let (field, number) = match letter {
            b'Y' => (YEAR, rest.digits(4)?),
            b'y' => (YEAR, rest.digits(2).map(|it| it + if it <= 68 { 2000 } else { 1900 })?),
            b'm' => (MONTH, rest.within(1..=12)?),
            b'b' => (MONTH, rest.name(&MONTHS, 3)?),
            b'B' => (MONTH, rest.name(&MONTHS, usize::MAX)?),
            b'd' => (DAY, rest.within(1..=31)?),
            b'a' => (WEEKDAY, rest.name(&DAYS, 3)?),
            b'A' => (WEEKDAY, rest.name(&DAYS, usize::MAX)?),
            b'H' => (HOUR, rest.within(0..=23)?),
            b'I' => (HOUR, rest.within(1..=12)? % 12),
            b'p' => (HALF, rest.name(&["AM", "PM"], 2)?),
            b'M' => (MINUTE, rest.within(0..=59)?),
            b'S' => (SECONDS, rest.within(0..=59)?),
            b'f' => (MICROS, rest.fraction()?),
            b'z' => (OFFSET, rest.offset()?),
            _ => return None,
        };
        require(fields[field].replace(number).is_none())?;
    }
    require(rest.0.is_empty())?;
    let [month, day] = [MONTH, DAY].map(|field| fields[field].unwrap_or(1));
    let days = ordinal([fields[YEAR].unwrap_or(1900), month, day])?;
    let clock = [HOUR, MINUTE, SECONDS, MICROS].map(|field| fields[field].unwrap_or(0));
    let is_afternoon = has_twelve_hours && fields[HALF] == Some(2);
    let micros = micros_of_clock(clock)? + i64::from(is_afternoon) * 12 * 3600 * SECOND;
    let zone = fields[OFFSET].map_or(Some(Value::NONE), |offset| zones::fixed(heap, offset))?;
    Moment { kind: Kind::DateTime, days, micros, fold: false, zone }.store(heap)
}
