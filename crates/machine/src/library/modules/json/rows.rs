//! The rows of a scan, as a list of pairs whose dicts are still unread (`heap/unread.rs`).
//!
//! Neighbouring rows nearly always have the same fields. So we only check that a row has the *layout* of an earlier
//! one, and note where its values are and how large they will be. That is done for one field of many rows at a
//! time, so that the processor need not wait for each value's length before it goes on.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use super::bytes_equal;
use super::read::{FUEL_PER_VALUE, Fractions, Reader, are_distinct};
use super::scan::{Scanned, Scanner};
use super::spot::{Spot, pass_string, pass_word};
use super::text::{Text, has_next, key};
use crate::agent::Rows;
use crate::error::{Interrupt, fault};
use crate::heap::{Dict, ENTRY_BYTES, OBJECT_BYTES, PAIR_BYTES, Sheet};
use crate::library::shortcut::{Known, require};
use crate::value::Value;

const ROW_BYTES_PER_FUEL: usize = 8;
/// A tuple, a dict, a long key, and a few that the program will read or compute.
const OBJECTS_PER_ROW: usize = 8;
/// The text of so many rows stays in the processor's first cache.
const BLOCK_ROWS: usize = 32;
/// Fewer rows are not worth a layout.
const ROWS_MIN: usize = 4;
/// A scan tries to learn a layout so many times.
const LAYOUTS_MAX: usize = 8;
const FIELDS_MAX: usize = 1024;
/// The position of a row that does not have the layout.
const UNLIKE: usize = u32::MAX as usize;

struct Layout<'t> {
    names: Vec<(Value, Value)>,
    /// The text before each value, such as `,"qty":`, and the first byte of that value in the first row.
    labels: SmallVec<[(&'t [u8], u8); 8]>,
    cells: Vec<Cell<Spot>>,
}

/// A row whose fields are being passed.
#[derive(Clone, Copy, Default)]
struct Cursor {
    row: usize,
    position: usize,
    end: usize,
    size_bytes: usize,
}

/// A row that has a layout.
#[derive(Clone, Copy)]
struct Located {
    layout: u8,
    first_cell: u32,
    size_bytes: usize,
}

impl<'t> Reader<'_, 't> {
    /// A list of `(key, value)`.
    pub fn read_rows(&mut self, rows: &'t Arc<Rows>) -> Scanned<Value> {
        self.heap.charge(rows.text().len() / ROW_BYTES_PER_FUEL)?;
        self.heap.expect_objects(OBJECTS_PER_ROW * rows.len())?;
        let decimal =
            self.heap.known(Known::Decimal).filter(|_| self.fractions == Fractions::Decimal);
        let mut located = vec![None; rows.len()];
        let mut sheets = [0; LAYOUTS_MAX];
        if decimal.is_some() || self.fractions == Fractions::Float {
            let (layouts, mut text) = (self.locate(rows, &mut located), None);
            for (sheet, Layout { names, cells, .. }) in sheets.iter_mut().zip(layouts) {
                self.heap.charge(FUEL_PER_VALUE * cells.len())?;
                let text = text.get_or_insert_with(|| self.keep(rows, decimal)).clone();
                *sheet =
                    self.heap.add_sheet(Sheet { text, names: Dict::from_entries(names), cells });
            }
            // The text stays until a collection, so it must bring one nearer even if the rows are smaller.
            let size_bytes: usize = located.iter().flatten().map(|it| it.size_bytes).sum();
            self.heap.grow_by_many(size_bytes.max(text.map_or(0, |_| rows.text().len() / 2)))?;
        }
        let (mut pairs, mut size_bytes) = (Vec::with_capacity(rows.len()), 0);
        self.heap.reserve_scratch(rows.len() * PAIR_BYTES)?;
        for (at, located) in located.into_iter().enumerate() {
            let value = match located {
                Some(Located { layout, first_cell, size_bytes }) => {
                    self.heap.store_unread(sheets[usize::from(layout)], first_cell, size_bytes)
                }
                None => self.read_row(rows, at)?,
            };
            pairs.push(self.heap.store_row(
                rows.key(at).ok_or_else(damaged)?,
                value,
                &mut size_bytes,
            ));
        }
        self.heap.grow_by_many(size_bytes)?;
        Ok(self.heap.new_list(pairs)?)
    }

    #[inline(never)]
    fn read_row(&mut self, rows: &'t Rows, at: usize) -> Scanned<Value> {
        let (_, json) = rows.get(at).ok_or_else(damaged)?;
        // Only an object or an array surely ends with its row. The text after it lets more strings be read whole.
        self.scanner = match json.as_bytes().first() {
            Some(b'{' | b'[') => Scanner::new(rows.text(), rows.extent_of_json(at).start, true),
            _ => Scanner::new(json.trim_ascii_start(), 0, true),
        };
        self.read_paid_value()
    }

    fn keep(&self, rows: &Arc<Rows>, decimal: Option<Value>) -> Text {
        let long_keys = || self.long_keys.iter().map(|(text, key)| (text.to_string(), *key));
        Text {
            rows: rows.clone(),
            decimal,
            long_keys: self.has_nested_long_keys.then(|| Arc::new(long_keys().collect())),
        }
    }

    fn locate(&mut self, rows: &'t Rows, located: &mut [Option<Located>]) -> Vec<Layout<'t>> {
        let (mut layouts, mut tries) = (Vec::new(), 0);
        let mut cursors = [Cursor::default(); BLOCK_ROWS];
        for first in (0..rows.len()).step_by(BLOCK_ROWS) {
            let mut block = first..rows.len().min(first + BLOCK_ROWS);
            let mut number = 0;
            while let Some(row) = block.clone().find(|row| located[*row].is_none()) {
                block.start = row;
                if number == layouts.len() {
                    if tries == LAYOUTS_MAX || rows.len() - row < ROWS_MIN {
                        break;
                    }
                    tries += 1;
                    let Some(layout) = self.learn(rows, row, layouts.is_empty()) else {
                        block.start += 1;
                        continue;
                    };
                    layouts.push(layout);
                }
                let (fields, mut count) = (layouts[number].names.len(), 0);
                let size_bytes = OBJECT_BYTES + fields * ENTRY_BYTES;
                let extents = rows.extents_of_json(block.clone()).zip(&located[block.clone()]);
                for (row, (Range { start: position, end }, located)) in (row..).zip(extents) {
                    // Otherwise short rows would pay for the cells of a wide layout.
                    if located.is_none() && end > position + fields {
                        cursors[count] = Cursor { row, position, end, size_bytes };
                        count += 1;
                    }
                }
                let (layout, mut found) = (&mut layouts[number], 0);
                self.compare(rows, layout, &mut cursors[..count], |cursor, first_cell| {
                    let Cursor { row, size_bytes, .. } = *cursor;
                    located[row] = Some(Located { layout: number as u8, first_cell, size_bytes });
                    found += 1;
                });
                if found == block.len() {
                    break;
                }
                number += 1;
            }
        }
        layouts
    }

    fn learn(&mut self, rows: &'t Rows, row: usize, is_first: bool) -> Option<Layout<'t>> {
        let mut scanner = Scanner::new(rows.text(), rows.extent_of_json(row).start, true);
        let (mut names, mut labels) = (Vec::with_capacity(8), SmallVec::new());
        let mut has_more = scanner.take("{");
        while has_more {
            let start = scanner.position - 1;
            names.push((
                key(&mut scanner, |text| self.key(text).ok())?,
                Value::count(names.len() + 1),
            ));
            labels.push((&rows.text().as_bytes()[start..scanner.position], scanner.peek()?));
            self.measure(&mut scanner, 0).and(require(names.len() <= FIELDS_MAX))?;
            has_more = has_next(&mut scanner, "}")?;
        }
        require(!names.is_empty() && are_distinct(names.iter().map(|it| it.0)))?;
        let cells = if is_first { rows.len() * (1 + names.len()) } else { 0 };
        let cells = Vec::with_capacity(cells.min(rows.text().len() / size_of::<Spot>()));
        Some(Layout { names, labels, cells })
    }

    /// Adds the cells of those rows that have the layout, and tells `found` of each.
    fn compare(
        &mut self,
        rows: &'t Rows,
        Layout { labels, cells, .. }: &mut Layout<'t>,
        cursors: &mut [Cursor],
        mut found: impl FnMut(&Cursor, u32),
    ) {
        let (text, first, width) = (rows.text(), cells.len(), 1 + labels.len());
        cells.resize(first + cursors.len() * width, Cell::default());
        for (&(label, sample), field) in labels.iter().zip(1..) {
            let column = cells.get(first + field..).unwrap_or_default();
            let unlike = match sample {
                b'"' => self.pass_column::<true>(text, label, cursors, column, width),
                _ => self.pass_column::<false>(text, label, cursors, column, width),
            };
            if unlike == cursors.len() {
                break;
            }
        }
        let mut end = first;
        for (cursor, start) in cursors.iter().zip((first..).step_by(width)) {
            if cursor.position + 1 == cursor.end
                && text.as_bytes().get(cursor.position) == Some(&b'}')
            {
                if start != end {
                    (0..width).for_each(|field| cells[end + field].set(cells[start + field].get()));
                }
                found(cursor, end as u32);
                end += width;
            }
        }
        cells.truncate(end);
    }

    /// Passes one field of each row, and counts the rows that are [`UNLIKE`].
    #[inline(never)]
    fn pass_column<const EXPECTS_STRINGS: bool>(
        &mut self,
        text: &'t str,
        label: &[u8],
        cursors: &mut [Cursor],
        cells: &[Cell<Spot>],
        width: usize,
    ) -> usize {
        let fraction_bytes = if self.fractions == Fractions::Decimal { OBJECT_BYTES } else { 0 };
        let (bytes, mut ending, mut unlike) = (text.as_bytes(), [0; 16], 0);
        let (head, tail) = label.split_at(label.len().saturating_sub(16));
        ending[16 - tail.len()..].copy_from_slice(tail);
        // Each has the end of a label, and the beginning of a value.
        let (ignored, windows) = (0xffff >> tail.len(), bytes.windows(16 + 17));
        for (cursor, cell) in cursors.iter_mut().zip(cells.iter().step_by(width)) {
            let start = cursor.position + label.len();
            if let Some(window) = windows.clone().nth(start.wrapping_sub(16))
                && let Some((before, window)) = window.split_first_chunk()
                && let Some(window @ [chunk @ .., _]) = window.first_chunk::<17>()
                && bytes_equal(before, ending) | ignored == 0xffff
                && (head.is_empty() || bytes[cursor.position..].starts_with(head))
                && let Some(passed) = match EXPECTS_STRINGS {
                    true => pass_string(window, bytes, start),
                    false => pass_word(chunk, fraction_bytes),
                }
            {
                cell.set(passed.spot.at(start));
                cursor.position = start + passed.length;
                cursor.size_bytes += passed.size_bytes;
            } else if self.pass_any_field(text, label, cursor).is_some() {
                cell.set(Spot::default().at(start));
            } else {
                cursor.position = UNLIKE;
                unlike += 1;
            }
        }
        unlike
    }

    #[cold]
    #[inline(never)]
    fn pass_any_field(&mut self, text: &'t str, label: &[u8], cursor: &mut Cursor) -> Option<()> {
        require(text.as_bytes().get(cursor.position..)?.starts_with(label))?;
        let mut scanner = Scanner::new(text, cursor.position + label.len(), true);
        cursor.size_bytes += self.measure(&mut scanner, 0)?;
        cursor.position = scanner.position;
        Some(())
    }
}

#[cold]
fn damaged() -> Interrupt {
    fault("a scan's rows are damaged")
}
