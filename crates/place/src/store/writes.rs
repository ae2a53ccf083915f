//! Writes to one table, packed end to end. A replica stores them as they come in a record, and need not unpack them
//! until its next flush.
//!
//! ```text
//! for each write:  the key's length, and whether the row existed | the value's length + 1, or 0 | key | value
//! ```
//!
//! Each byte of a number is ASCII, so the whole is text, and one check of it covers every key and value.

use serde::{Deserialize, Serialize};

use super::table::size;
use super::tables::Write;
use crate::ids::Name;

/// A byte of a number has so many of its bits. The next bit says that another byte follows.
const DIGIT_BITS: u32 = 6;
const MORE_DIGITS: usize = 1 << DIGIT_BITS;
const DIGITS_MAX: usize = 6;
/// Room for the two numbers of a row of a few kilobytes.
const USUAL_DIGITS: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub rows: u64,
    pub bytes: u64,
}

impl Totals {
    /// Counts a row of this [`size`].
    fn count(&mut self, bytes: u64) {
        self.rows += u64::from(bytes > 0);
        self.bytes += bytes;
    }

    /// `old` may have come from a peer, so it may be too large.
    pub fn replace(&mut self, old: Totals, new: Totals) {
        self.rows = (self.rows + new.rows).saturating_sub(old.rows);
        self.bytes = (self.bytes + new.bytes).saturating_sub(old.bytes);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedWrites")]
pub struct Writes {
    pub table: Name,
    /// The rows that they replace or delete. The leader measures those, so no other replica reads its disk.
    pub old: Totals,
    text: String,
    /// The rows that they set.
    #[serde(skip)]
    pub new: Totals,
    #[serde(skip)]
    count: usize,
}

#[derive(Deserialize)]
struct UncheckedWrites {
    table: Name,
    old: Totals,
    text: String,
}

impl TryFrom<UncheckedWrites> for Writes {
    type Error = &'static str;

    fn try_from(
        UncheckedWrites { table, old, text }: UncheckedWrites,
    ) -> Result<Writes, Self::Error> {
        let (mut rest, mut new, mut count) = (&*text, Totals::default(), 0);
        while !rest.is_empty() {
            let row = PackedWrite::take(&mut rest).ok_or("a write is garbled")?;
            new.count(size(row.key, row.value));
            count += 1;
        }
        Ok(Writes { table, old, text, new, count })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PackedWrite<'a> {
    pub key: &'a str,
    pub value: Option<&'a str>,
    pub row_existed: bool,
}

impl<'a> PackedWrite<'a> {
    #[inline]
    pub(super) fn take(text: &mut &'a str) -> Option<PackedWrite<'a>> {
        let (of_key, of_value) = (take_number(text)?, take_number(text)?);
        let (key, rest) = text.split_at_checked(of_key / 2)?;
        let (value, rest) = rest.split_at_checked(of_value.saturating_sub(1))?;
        *text = rest;
        Some(PackedWrite {
            key,
            value: (of_value > 0).then_some(value),
            row_existed: of_key % 2 == 1,
        })
    }
}

#[inline]
fn take_number(text: &mut &str) -> Option<usize> {
    let mut number = 0;
    for (at, digit) in text.bytes().map(usize::from).take(DIGITS_MAX).enumerate() {
        number |= (digit % MORE_DIGITS) << (at as u32 * DIGIT_BITS);
        if digit < MORE_DIGITS {
            *text = text.get(at + 1..)?;
            return Some(number);
        }
    }
    None
}

impl Writes {
    pub fn new(table: Name) -> Writes {
        let (old, text, new) = Default::default();
        Writes { table, old, text, new, count: 0 }
    }

    /// There must be some, all to one table, and all measured.
    pub fn pack(writes: &[Write]) -> Writes {
        let mut packed = Writes::new(writes[0].table.clone());
        let bytes =
            |it: &Write| USUAL_DIGITS + it.key.len() + it.value.as_deref().map_or(0, str::len);
        let usual_bytes: usize = writes.iter().map(bytes).sum();
        packed.text.reserve_exact(usual_bytes + usual_bytes / (MORE_DIGITS * DIGITS_MAX));
        for Write { key, value, old_bytes, .. } in writes {
            packed.push(key, value.as_deref(), old_bytes.unwrap_or(0));
        }
        packed
    }

    /// `old_bytes` is the [`size`] of the row that is there.
    pub fn push(&mut self, key: &str, value: Option<&str>, old_bytes: u64) {
        let of_key = 2 * key.len() + usize::from(old_bytes > 0);
        for mut number in [of_key, value.map_or(0, |value| value.len() + 1)] {
            while number >= MORE_DIGITS {
                self.text.push(char::from((MORE_DIGITS + number % MORE_DIGITS) as u8));
                number /= MORE_DIGITS;
            }
            self.text.push(char::from(number as u8));
        }
        self.text.extend([key, value.unwrap_or_default()]);
        self.old.count(old_bytes);
        self.new.count(size(key, value));
        self.count += 1;
    }

    pub(super) fn with_room(table: Name, bytes: usize) -> Writes {
        Writes { text: String::with_capacity(bytes), ..Writes::new(table) }
    }

    pub(super) fn has_room_for(&self, later: &Writes) -> bool {
        self.text.len() + later.text.len() <= self.text.capacity()
    }

    /// Adds later writes to the same table.
    pub(super) fn append(&mut self, later: &Writes) {
        self.text.push_str(&later.text);
        self.old.rows = self.old.rows.saturating_add(later.old.rows);
        self.old.bytes = self.old.bytes.saturating_add(later.old.bytes);
        self.new.replace(Totals::default(), later.new);
        self.count += later.count;
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn size_bytes(&self) -> usize {
        self.text.len()
    }

    pub(super) fn text(&self) -> &str {
        &self.text
    }

    pub fn iter(&self) -> impl Iterator<Item = PackedWrite<'_>> {
        let mut rest = self.text();
        std::iter::from_fn(move || PackedWrite::take(&mut rest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_of_any_length_are_decoded_as_they_were_packed() {
        let texts = [0, 1, 15, 16, 31, 32, 33, 2047, 2048, 200_000].map(|count| "é".repeat(count));
        let (mut writes, mut expected) = (Writes::new("t".into()), Vec::new());
        for (key, old_bytes) in texts.iter().zip([0, 20].into_iter().cycle()) {
            for value in texts.iter().map(|it| Some(&**it)).chain([None]) {
                writes.push(key, value, old_bytes);
                expected.push(PackedWrite { key, value, row_existed: old_bytes > 0 });
            }
        }
        let decoded: Writes = postcard::from_bytes(&postcard::to_stdvec(&writes).unwrap()).unwrap();
        assert!(decoded == writes && decoded.iter().eq(expected));
    }

    #[test]
    fn garbled_writes_are_refused() {
        for text in
            ["\x02", "\x04\x00k", "\x02\x03k1", "\x02\x02é", "é\x00", "@@@@@@@@@@@@\x00\x00"]
        {
            let bytes = postcard::to_stdvec(&("t", Totals::default(), text)).unwrap();
            assert!(postcard::from_bytes::<Writes>(&bytes).is_err(), "{text:?}");
        }
    }
}
