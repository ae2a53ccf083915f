//! The rows of a scan to values.
//!
//! Neighbouring rows nearly always have the same fields. So a row is first read as if it were like the last one,
//! which takes one comparison for each field's name.

use super::read::{FUEL_PER_VALUE, Fractions, Reader};
use super::scan::{Scanned, Scanner, SmallNumber};
use super::{digits, verbatim_length};
use crate::agent::Rows;
use crate::error::{Result, fault};
use crate::library::modules::decimal;
use crate::library::shortcut::require;
use crate::value::Value;

const ROW_BYTES_PER_FUEL: usize = 8;
/// A tuple, a dict, a long key, two long strings or decimals, and a few that the program will compute from those.
const OBJECTS_PER_ROW: usize = 9;

struct Field {
    key: Value,
    /// The text before its value, such as `,"qty":`. `head` has the first bytes of that, and `mask` covers them.
    label: String,
    head: u128,
    mask: u128,
}

impl Field {
    fn new(key: Value, label: String) -> Field {
        let (mut head, length) = ([0; 16], label.len().min(16));
        head[..length].copy_from_slice(&label.as_bytes()[..length]);
        Field { key, head: u128::from_le_bytes(head), mask: u128::MAX >> (128 - 8 * length), label }
    }

    #[inline(always)]
    fn begins(&self, text: &[u8]) -> bool {
        match text.first_chunk().filter(|_| self.label.len() <= 16) {
            Some(head) => u128::from_le_bytes(*head) & self.mask == self.head,
            None => text.starts_with(self.label.as_bytes()),
        }
    }
}

impl<'t> Reader<'_, 't> {
    /// A list of `(key, value)`.
    pub fn read_rows(&mut self, rows: &'t Rows) -> Scanned<Value> {
        self.heap.charge(rows.text().len() / ROW_BYTES_PER_FUEL)?;
        self.heap.expect_objects(OBJECTS_PER_ROW * rows.len())?;
        let (mut pairs, mut fields, mut misses) = (Vec::with_capacity(rows.len()), Vec::new(), 0);
        let (is_ascii, mut has_long_names) = (rows.text().is_ascii(), false);
        for at in 0..rows.len() {
            let (key, json) = rows.get(at).ok_or_else(|| fault("a scan's rows are damaged"))?;
            let key = if is_ascii { self.heap.new_ascii(key)? } else { self.heap.new_str(key)? };
            // Only an object or an array surely ends with its row. The text after it lets more strings be read whole.
            let scanner = match json.as_bytes().first() {
                Some(b'{' | b'[') => Scanner::new(rows.text(), rows.start_of_json(at), true),
                _ => Scanner::new(json.trim_ascii_start(), 0, true),
            };
            let value = match self.read_like(scanner, &fields, has_long_names) {
                Some(value) => value,
                None => {
                    self.restart(scanner);
                    let value = self.read_paid_value()?;
                    // Rows that keep differing are not read twice.
                    let is_promising = misses <= at / 4 && at + 2 < rows.len();
                    misses += usize::from(!fields.is_empty() || is_promising);
                    fields = if is_promising { self.last_fields()? } else { Vec::new() };
                    has_long_names = fields.iter().any(|it| !it.key.is_short_str());
                    value
                }
            };
            pairs.push(self.heap.new_pair(key, value)?);
        }
        Ok(self.heap.new_list(pairs)?)
    }

    /// Those of an object that was read lately, up to the first whose name needs an escape.
    fn last_fields(&self) -> Result<Vec<Field>> {
        let mut fields = Vec::with_capacity(self.distinct_keys.len());
        for key in &self.distinct_keys {
            let (name, before) =
                (self.heap.str(key)?, if fields.is_empty() { "{\"" } else { ",\"" });
            self.heap.charge(1 + name.len() / ROW_BYTES_PER_FUEL)?;
            if verbatim_length(name.as_bytes(), false) < name.len() {
                break;
            }
            fields.push(Field::new(*key, [before, name, "\":"].concat()));
        }
        Ok(fields)
    }

    /// Reads an object that has just these fields. It also declines at an error, which the general reader then meets.
    #[inline(never)]
    fn read_like(
        &mut self,
        mut scanner: Scanner<'t>,
        fields: &[Field],
        has_long_names: bool,
    ) -> Option<Value> {
        let mut entries = Vec::with_capacity(fields.len());
        for field in fields {
            require(field.begins(scanner.rest()))?;
            scanner.position += field.label.len();
            entries.push((field.key, self.read_field(&mut scanner)?));
        }
        require(!fields.is_empty() && scanner.peek()? == b'}')?;
        self.heap.pay(FUEL_PER_VALUE * (1 + fields.len()))?;
        self.heap.new_record(entries, has_long_names).ok()
    }

    /// The scanner is not the reader's own, so that it can stay in registers.
    #[inline(always)]
    fn read_field(&mut self, scanner: &mut Scanner<'t>) -> Option<Value> {
        if scanner.peek()? == b'"' {
            if let Some(short) = scanner.short_string() {
                return Some(short);
            } else if let Some(text) = scanner.plain_string() {
                return self.heap.new_ascii(text).ok();
            }
        } else if let Some(number) = scanner.small_number_ahead()
            && let Some(value) = self.small_number(number)
        {
            scanner.position += number.length;
            return Some(value);
        }
        self.scanner = *scanner;
        let value = self.read_other_field();
        scanner.position = self.scanner.position;
        value
    }

    #[inline(always)]
    fn small_number(&mut self, number: SmallNumber) -> Option<Value> {
        match self.fractions {
            _ if number.places == 0 => Some(number.as_int()),
            Fractions::Float => digits::read_small(number),
            Fractions::Decimal => {
                self.heap.pay(1)?;
                decimal::with_places(
                    self.heap,
                    number.is_negative,
                    number.digits,
                    number.places as i8,
                )
            }
        }
    }

    #[inline(never)]
    fn read_other_field(&mut self) -> Option<Value> {
        if let b'-' | b'0'..=b'9' = self.scanner.peek()? {
            let (kind, text) = self.scanner.number().ok()?;
            return self.number(kind, text).ok();
        }
        self.scanner.skip_space();
        self.read_paid_value().ok()
    }
}
