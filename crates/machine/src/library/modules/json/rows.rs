//! The rows of a scan to values.
//!
//! Neighbouring rows nearly always have the same fields. So a row is first read as if it were like the last one,
//! which takes one comparison for each field's name.

use super::read::{FUEL_PER_VALUE, Reader};
use super::scan::{Scanned, Scanner};
use super::verbatim_length;
use crate::agent::Rows;
use crate::error::{Result, fault};
use crate::heap::{Dict, Object};
use crate::value::Value;

const ROW_BYTES_PER_FUEL: usize = 8;
/// A tuple, a dict, a long key, and two long strings or decimals.
const OBJECTS_PER_ROW: usize = 5;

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
        for at in 0..rows.len() {
            let (key, json) = rows.get(at).ok_or_else(|| fault("a scan's rows are damaged"))?;
            let (key, start) = (self.heap.new_str(key)?, rows.start_of_json(at));
            // Only an object or an array surely ends with its row. The text after it lets more strings be read whole.
            self.scanner = match json.as_bytes().first() {
                Some(b'{' | b'[') => Scanner::new(rows.text(), start, true),
                _ => Scanner::new(json.trim_ascii_start(), 0, true),
            };
            let start = self.scanner.position;
            let value = match self.read_like(&fields)? {
                Some(value) => value,
                None => {
                    self.scanner.position = start;
                    let value = self.read_paid_value()?;
                    // Rows that keep differing are not read twice.
                    let is_promising = misses <= at / 4 && at + 2 < rows.len();
                    misses += usize::from(!fields.is_empty() || is_promising);
                    fields = if is_promising { self.last_fields()? } else { Vec::new() };
                    value
                }
            };
            pairs.push(self.heap.new_tuple([key, value])?);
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

    /// Reads an object that has just these fields. Otherwise it may stop anywhere.
    #[inline(always)]
    fn read_like(&mut self, fields: &[Field]) -> Scanned<Option<Value>> {
        let mut entries = Vec::with_capacity(fields.len());
        for field in fields {
            if !field.begins(self.scanner.rest()) {
                return Ok(None);
            }
            self.scanner.position += field.label.len();
            entries.push((field.key, self.read_field()?));
        }
        if fields.is_empty() || !self.scanner.take("}") {
            return Ok(None);
        }
        self.heap.charge(FUEL_PER_VALUE * (1 + fields.len()))?;
        Ok(Some(self.heap.allocate(Object::Dict(Dict::from_entries(entries)))?))
    }

    #[inline(always)]
    fn read_field(&mut self) -> Scanned<Value> {
        Ok(match self.scanner.peek() {
            Some(b'"') => match self.scanner.short_string() {
                Some(short) => short,
                None => self.heap.new_str(self.scanner.string()?)?,
            },
            Some(b'-' | b'0'..=b'9') => match self.scanner.small_int() {
                Some(small) => small,
                None => {
                    let (kind, text) = self.scanner.number()?;
                    self.number(kind, text)?
                }
            },
            _ => {
                self.scanner.skip_space();
                self.read_paid_value()?
            }
        })
    }
}
