//! A set of rows, such as those that a step has read or would have read if they existed.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use smallvec::SmallVec;
use waypoint_machine::TableOperation;

use super::tables::Write;
use crate::ids::Name;

/// Stands for all the tables that do not exist, because a step may ask for any number of them.
pub const ABSENT_TABLES: &str = "";
/// Beyond this, a table's spans become one that covers them all.
const TABLE_BYTES_MAX: usize = 4 << 20;
const SPAN_BYTES: usize = 64;
/// No text has this byte, so it sorts after every way of going on from a prefix.
const PAST_ALL_TEXT: u8 = 0xff;

#[derive(Clone, Default)]
pub struct Footprint {
    tables: SmallVec<[(Name, Spans); 1]>,
}

#[derive(Clone, Default)]
struct Spans {
    /// The end of each span, by its first key. None overlap.
    ends: BTreeMap<Name, End>,
    bytes: usize,
}

/// The lowest bytes that are beyond a span.
type End = SmallVec<[u8; 24]>;

/// A range of one table's keys.
#[derive(Clone, Copy)]
pub struct Span<'a> {
    pub table: &'a str,
    pub first: &'a str,
    end: &'a [u8],
}

impl Span<'_> {
    pub fn reaches(&self, key: &str) -> bool {
        key.as_bytes() < self.end
    }
}

fn end_of(text: &str, last_byte: u8) -> End {
    let mut end = End::from_slice(text.as_bytes());
    end.push(last_byte);
    end
}

fn first_of_scan(prefix: &str, after: Option<&str>) -> Name {
    after
        .filter(|key| *key >= prefix)
        .map_or_else(|| prefix.into(), |key| [key, "\0"].into_iter().collect())
}

impl Spans {
    /// The first span that ends after this key.
    fn at_or_after(&self, key: &str) -> Option<(&Name, &End)> {
        let earlier = self.ends.range::<str, _>((Unbounded, Included(key))).next_back();
        let around = earlier.filter(|(_, end)| key.as_bytes() < &end[..]);
        around.or_else(|| self.ends.range::<str, _>((Included(key), Unbounded)).next())
    }

    fn add(&mut self, mut first: Name, mut end: End) {
        while let Some((other, other_end)) = self.at_or_after(&first)
            && other.as_bytes() < &end[..]
        {
            let other = other.clone();
            self.bytes -= SPAN_BYTES + other.len() + other_end.len();
            end = end.max(self.ends.remove(&other).expect("it was just found"));
            first = first.min(other);
        }
        self.bytes += SPAN_BYTES + first.len() + end.len();
        self.ends.insert(first, end);
        if self.bytes > TABLE_BYTES_MAX && self.ends.len() > 1 {
            let (first, end) = (self.ends.keys().next(), self.ends.values().next_back());
            let (first, end) = first.cloned().zip(end.cloned()).expect("there are spans");
            self.add(first, end);
        }
    }
}

impl Footprint {
    pub fn of_writes(writes: &[Write]) -> Footprint {
        let mut rows = Footprint::default();
        writes.iter().for_each(|write| rows.add_key(&write.table, &write.key));
        rows
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span<'_>> {
        self.tables.iter().flat_map(|(table, spans)| {
            spans.ends.iter().map(move |(first, end)| Span { table, first, end })
        })
    }

    pub fn add(&mut self, span: Span<'_>) {
        if !span.reaches(span.first) {
            return;
        }
        let at = self.position(span.table).unwrap_or_else(|at| {
            self.tables.insert(at, (span.table.into(), Spans::default()));
            at
        });
        self.tables[at].1.add(span.first.into(), End::from_slice(span.end));
    }

    pub fn add_key(&mut self, table: &str, key: &str) {
        self.add(Span { table, first: key, end: &end_of(key, 0) });
    }

    pub fn add_table(&mut self, table: &str) {
        self.add(Span { table, first: "", end: &[PAST_ALL_TEXT] });
    }

    /// Adds what an operation reads. `last_key` is where a scan has stopped for its limit.
    pub fn add_read(&mut self, table: &str, operation: &TableOperation, last_key: Option<&str>) {
        match operation {
            TableOperation::Get { key }
            | TableOperation::Add { key, .. }
            | TableOperation::Clause { key, .. } => self.add_key(table, key),
            TableOperation::Scan { prefix, after, .. } => {
                let first = &first_of_scan(prefix, after.as_deref());
                let end =
                    last_key.map_or_else(|| end_of(prefix, PAST_ALL_TEXT), |key| end_of(key, 0));
                self.add(Span { table, first, end: &end });
            }
            TableOperation::Check | TableOperation::Put { .. } | TableOperation::Delete { .. } => {}
        }
    }

    /// Adds what an operation is sure to read. Of a scan with a limit, that is only where it begins.
    pub fn add_coming_read(&mut self, table: &str, operation: &TableOperation) {
        match operation {
            TableOperation::Scan { prefix, after, limit: Some(_) } => {
                self.add_key(table, &first_of_scan(prefix, after.as_deref()))
            }
            _ => self.add_read(table, operation, None),
        }
    }

    pub fn add_all(&mut self, other: &Footprint) {
        other.spans().for_each(|span| self.add(span));
    }

    /// Adds the whole of each table of which `other` has any row.
    pub fn add_tables_of(&mut self, other: &Footprint) {
        other.tables.iter().for_each(|(table, _)| self.add_table(table));
    }

    fn position(&self, table: &str) -> Result<usize, usize> {
        self.tables.binary_search_by(|(name, _)| name.as_str().cmp(table))
    }

    fn at_or_after(&self, table: &str, key: &str) -> Option<Span<'_>> {
        let (table, spans) = &self.tables[self.position(table).ok()?];
        spans.at_or_after(key).map(|(first, end)| Span { table, first, end })
    }

    pub fn span_around(&self, table: &str, key: &str) -> Option<Span<'_>> {
        self.at_or_after(table, key).filter(|span| span.first <= key)
    }

    pub fn has(&self, table: &str, key: &str) -> bool {
        self.span_around(table, key).is_some()
    }

    pub fn overlaps(&self, other: &Footprint) -> bool {
        let count = |it: &Footprint| it.tables.iter().map(|(_, it)| it.ends.len()).sum::<usize>();
        let (few, many) = if count(self) <= count(other) { (self, other) } else { (other, self) };
        few.spans().any(|span| {
            many.at_or_after(span.table, span.first).is_some_and(|it| span.reaches(it.first))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_footprint_has_just_the_rows_that_its_operations_could_have_seen() {
        let mut random = fastrand::Rng::with_seed(1);
        let digits = |number: u32| format!("{number:b}")[1..].replace('1', "é");
        let keys: Vec<String> = (1..128).map(digits).collect();
        let mut draw = || {
            let (mut rows, mut seen) = (Footprint::default(), vec![false; keys.len()]);
            for _ in 0..random.usize(..4) {
                let mut key = || keys[random.usize(..31)].clone();
                let (prefix, after) = (key(), key());
                let after = random.bool().then_some(after);
                let last = random.bool().then(|| prefix.clone() + &keys[random.usize(..3)]);
                let is_get = random.bool();
                for (key, seen) in keys.iter().zip(&mut seen) {
                    let is_scanned = key.starts_with(&prefix)
                        && after.as_ref() < Some(key)
                        && last.as_ref().is_none_or(|last| key <= last);
                    *seen |= if is_get { *key == prefix } else { is_scanned };
                }
                let operation = match is_get {
                    true => TableOperation::Get { key: prefix },
                    false => TableOperation::Scan { prefix, after, limit: None },
                };
                rows.add_read("t", &operation, last.as_deref());
            }
            assert!(keys.iter().map(|key| rows.has("t", key)).eq(seen.iter().copied()));
            assert!(!keys.iter().any(|key| rows.has("u", key)));
            (rows, seen)
        };
        for _ in 0..2000 {
            let ((one, of_one), (other, of_other)) = (draw(), draw());
            assert_eq!(one.overlaps(&other), of_one.iter().zip(of_other).any(|(a, b)| *a && b));
        }
    }

    #[test]
    fn very_many_keys_become_one_span_that_has_them_all() {
        let mut rows = Footprint::default();
        (100_000..200_000).for_each(|key| rows.add_key("t", &key.to_string()));
        assert!(rows.spans().count() < TABLE_BYTES_MAX / SPAN_BYTES);
        assert!((100_000..200_000).all(|key| rows.has("t", &key.to_string())));
        assert!(!rows.has("t", "3"));
    }
}
