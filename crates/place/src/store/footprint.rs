//! A set of rows, such as those that a step has read or would have read if they existed.

use std::collections::BTreeMap;
use std::mem::take;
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

#[derive(Clone)]
enum Spans {
    /// The usual case, which needs no allocation.
    One(Name, End),
    Many(Tree),
}

#[derive(Clone, Default)]
struct Tree {
    /// The end of each span, by its first key. None overlap.
    ends: BTreeMap<Name, End>,
    bytes: usize,
}

/// The lowest bytes that are beyond a span.
type End = SmallVec<[u8; 24]>;

/// A range of one table's keys.
#[derive(Clone, Copy, PartialEq)]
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
    fn iter(&self) -> impl Iterator<Item = (&Name, &End)> {
        let (one, many) = match self {
            Spans::One(first, end) => (Some((first, end)), Default::default()),
            Spans::Many(tree) => (None, tree.ends.iter()),
        };
        one.into_iter().chain(many)
    }

    fn len(&self) -> usize {
        if let Spans::Many(tree) = self { tree.ends.len() } else { 1 }
    }

    /// The first span that ends after this key.
    fn at_or_after(&self, key: &str) -> Option<(&Name, &End)> {
        match self {
            Spans::One(first, end) => (key.as_bytes() < &end[..]).then_some((first, end)),
            Spans::Many(tree) => tree.at_or_after(key),
        }
    }

    fn add(&mut self, first: Name, end: End) {
        match self {
            Spans::One(own_first, own_end) if *own_first <= first && end <= *own_end => {}
            Spans::One(own_first, own_end) => {
                let mut tree = Tree::default();
                tree.add(take(own_first), take(own_end));
                tree.add(first, end);
                *self = Spans::Many(tree);
            }
            Spans::Many(tree) => tree.add(first, end),
        }
    }
}

impl Tree {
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

    /// One span for each table, from the first of these rows to the last. They must be in order, as a step's are.
    pub fn around(writes: &[Write]) -> Footprint {
        debug_assert!(writes.is_sorted_by_key(|write| (&write.table, &write.key)));
        let mut rows = Footprint::default();
        for writes in writes.chunk_by(|one, next| one.table == next.table) {
            let (first, last) = (&writes[0], &writes[writes.len() - 1]);
            rows.add(Span { table: &first.table, first: &first.key, end: &end_of(&last.key, 0) });
        }
        rows
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span<'_>> {
        self.tables.iter().flat_map(|(table, spans)| {
            spans.iter().map(move |(first, end)| Span { table, first, end })
        })
    }

    pub fn add(&mut self, span: Span<'_>) {
        if !span.reaches(span.first) {
            return;
        }
        let (first, end) = (span.first.into(), End::from_slice(span.end));
        match self.position(span.table) {
            Ok(at) => self.tables[at].1.add(first, end),
            Err(at) => self.tables.insert(at, (span.table.into(), Spans::One(first, end))),
        }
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
            TableOperation::Scan { prefix, after, .. }
            | TableOperation::Page { prefix, after, .. } => {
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
            TableOperation::Scan { prefix, after, limit: Some(_) }
            | TableOperation::Page { prefix, after, .. } => {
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

    pub fn at_or_after(&self, table: &str, key: &str) -> Option<Span<'_>> {
        let (table, spans) = &self.tables[self.position(table).ok()?];
        spans.at_or_after(key).map(|(first, end)| Span { table, first, end })
    }

    pub fn span_around(&self, table: &str, key: &str) -> Option<Span<'_>> {
        self.at_or_after(table, key).filter(|span| span.first <= key)
    }

    pub fn has(&self, table: &str, key: &str) -> bool {
        self.span_around(table, key).is_some()
    }

    /// Lanes and locks nearly always have one span.
    #[inline]
    pub fn overlaps(&self, other: &Footprint) -> bool {
        match (&self.tables[..], &other.tables[..]) {
            ([(table, Spans::One(first, end))], [(its_table, Spans::One(its_first, its_end))]) => {
                first.as_bytes() < &its_end[..]
                    && its_first.as_bytes() < &end[..]
                    && table == its_table
            }
            _ => self.has_any_span_in(other),
        }
    }

    fn has_any_span_in(&self, other: &Footprint) -> bool {
        let count = |it: &Footprint| it.tables.iter().map(|(_, it)| it.len()).sum::<usize>();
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
