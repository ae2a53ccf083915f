//! One table: an *overlay* of the rows that have changed since the last flush, above the base.

use std::borrow::Cow;
use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::base::{Base, Setter};
use super::keys;
use super::rows::{Rows, row_bytes};
use crate::ids::Name;

/// In the overlay, this hides a row of the base. No JSON is empty.
const TOMBSTONE: &str = "";

#[derive(Clone, Debug, Default)]
pub struct Table {
    overlay: Rows,
    /// Without it, the overlay is the whole table, and has no tombstones.
    beneath: Option<Beneath>,
}

#[derive(Clone)]
struct Beneath {
    base: Arc<dyn Base>,
    prefix: Arc<[u8]>,
    /// Of the whole table, overlay included.
    totals: Totals,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub rows: u64,
    pub bytes: u64,
}

impl Table {
    /// A table all of whose rows are in the base.
    pub fn flushed(name: &str, totals: Totals, base: &Arc<dyn Base>) -> Table {
        let beneath = || Beneath { base: base.clone(), prefix: keys::rows_of(name).into(), totals };
        Table { overlay: Rows::default(), beneath: (totals.rows > 0).then(beneath) }
    }

    pub fn totals(&self) -> Totals {
        let own = || Totals { rows: self.overlay.len() as u64, bytes: self.overlay.size_bytes() };
        self.beneath.as_ref().map_or_else(own, |it| it.totals)
    }

    /// How much larger the table would be after this call of [`Table::set`].
    pub fn growth_bytes(&self, key: &str, value: Option<&str>) -> i64 {
        size(key, value) as i64 - size(key, self.get(key).as_deref()) as i64
    }

    pub fn overlay_bytes(&self) -> u64 {
        self.overlay.size_bytes()
    }

    pub fn get(&self, key: &str) -> Option<Cow<'_, str>> {
        match (self.overlay.get(key), &self.beneath) {
            (Some(TOMBSTONE), Some(_)) => None,
            (None, Some(beneath)) => beneath.get(key).map(Cow::Owned),
            (changed, _) => changed.map(Cow::Borrowed),
        }
    }

    /// With `None` it deletes the row.
    pub fn set(&mut self, key: Name, value: Option<Name>) {
        let Some(beneath) = &self.beneath else { return self.overlay.set(key, value) };
        let (old, Totals { rows, bytes }) = (self.get(&key), beneath.totals);
        let totals = Totals {
            rows: rows + u64::from(value.is_some()) - u64::from(old.is_some()),
            bytes: bytes + size(&key, value.as_deref()) - size(&key, old.as_deref()),
        };
        // A row that comes and goes between two flushes leaves nothing behind.
        let value = value.or_else(|| beneath.get(&key).map(|_| TOMBSTONE.into()));
        self.overlay.set(key, value);
        self.beneath.iter_mut().for_each(|it| it.totals = totals);
    }

    /// Visits the rows in order, from this key on.
    pub fn scan<Stop>(
        &self,
        from: &str,
        mut visit: impl FnMut(&str, &str) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        let mut changed = self.overlay.starting_at(from);
        let Some(beneath) = &self.beneath else {
            return changed.try_for_each(|(key, value)| visit(key, value));
        };
        let (mut changed, mut flow) = (changed.peekable(), ControlFlow::Continue(()));
        let mut visit = |(key, value): (&str, &str)| match value {
            TOMBSTONE => ControlFlow::Continue(()),
            _ => visit(key, value),
        };
        let mut merge = |key: &str, value: &str| {
            while let Some(earlier) = changed.next_if(|(it, _)| *it < key) {
                visit(earlier)?;
            }
            visit(changed.next_if(|(it, _)| *it == key).unwrap_or((key, value)))
        };
        beneath.base.scan(&beneath.prefix, &beneath.key(from), &mut |key, value| {
            flow = merge(text(&key[beneath.prefix.len()..]), text(value));
            if flow.is_break() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        flow?;
        changed.try_for_each(visit)
    }

    /// Gives the changes that make the base equal to this table.
    pub fn flush(&self, name: &str, set: &mut Setter<'_>) {
        let mut stored = keys::rows_of(name);
        let prefix_bytes = stored.len();
        for (key, value) in self.overlay.starting_at("") {
            stored.truncate(prefix_bytes);
            stored.extend(key.as_bytes());
            set(&stored, (value != TOMBSTONE).then_some(value.as_bytes()));
        }
    }

    /// Moves onto the base that the flush of `copy` has made, and keeps only what differs from that.
    pub fn rebase(&mut self, name: &str, copy: &Table, base: &Arc<dyn Base>) {
        let is_flushed = |(key, value): &(&str, &str)| copy.overlay.get(key) == Some(value);
        let newer = self.overlay.starting_at("").filter(|row| !is_flushed(row));
        // These were deleted during the flush, when the base did not have them yet.
        let gone = copy.overlay.starting_at("").filter(|(key, _)| self.overlay.get(key).is_none());
        let mut overlay = Rows::default();
        for (key, value) in newer.chain(gone.map(|(key, _)| (key, TOMBSTONE))) {
            overlay.set(key.into(), Some(value.into()));
        }
        let (prefix, totals) = (keys::rows_of(name).into(), self.totals());
        *self = Table { overlay, beneath: Some(Beneath { base: base.clone(), prefix, totals }) };
    }

    /// A copy that shares no page of its overlay with this table.
    pub fn repacked(&self) -> Table {
        Table { overlay: self.overlay.repacked(), beneath: self.beneath.clone() }
    }
}

impl Beneath {
    fn key(&self, key: &str) -> Vec<u8> {
        [&self.prefix, key.as_bytes()].concat()
    }

    fn get(&self, key: &str) -> Option<String> {
        Some(String::from_utf8(self.base.get(&self.key(key))?).expect("only text was flushed"))
    }
}

fn text(bytes: &[u8]) -> &str {
    std::str::from_utf8(bytes).expect("only text was flushed")
}

fn size(key: &str, value: Option<&str>) -> u64 {
    value.map_or(0, |value| row_bytes(key, value))
}

impl fmt::Debug for Beneath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.totals.fmt(formatter)
    }
}

impl From<Rows> for Table {
    fn from(overlay: Rows) -> Table {
        Table { overlay, beneath: None }
    }
}

impl PartialEq for Table {
    fn eq(&self, other: &Table) -> bool {
        let compare = |key: &str, value: &str| match other.get(key).as_deref() == Some(value) {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        };
        self.totals() == other.totals() && self.scan("", compare).is_continue()
    }
}

/// Every row, wherever it is.
impl Serialize for Table {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        let mut list = bytes.serialize_seq(Some(self.totals().rows as usize))?;
        let flow = self.scan("", |key, value| {
            list.serialize_element(&(key, value))
                .map_or_else(ControlFlow::Break, ControlFlow::Continue)
        });
        flow.break_value().map_or_else(|| list.end(), Err)
    }
}

impl<'de> Deserialize<'de> for Table {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Table, D::Error> {
        Rows::deserialize(bytes).map(Table::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::base::MemoryBase;

    fn rows(table: &Table, from: &str) -> Vec<(String, String)> {
        let mut rows = Vec::new();
        let _ = table.scan(from, |key, value| {
            rows.push((key.to_owned(), value.to_owned()));
            if rows.len() < 20 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        rows
    }

    #[test]
    fn flushes_that_overlap_writes_change_nothing_that_a_reader_can_see() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut table, mut unflushed) = (Table::default(), Table::default());
        let mut memory = MemoryBase::default();
        memory.set(&[keys::rows_of("u"), b"0".to_vec()].concat(), Some(b"another table's"));
        for round in 0..200 {
            let (copy, deletes_percent) = (table.clone(), random.u8(..=100));
            for _ in 0..random.usize(..80) {
                let key = Name::from(random.u8(..40).to_string());
                let value = Name::from("7".repeat(random.choice([1, 2, 300]).unwrap()));
                let value = (random.u8(..100) >= deletes_percent).then_some(value);
                assert_eq!(table.get(&key), unflushed.get(&key));
                table.set(key.clone(), value.clone());
                unflushed.set(key.clone(), value);
                assert_eq!(rows(&table, &key), rows(&unflushed, &key));
            }
            // Every third flush fails.
            if round % 3 > 0 {
                copy.flush("t", &mut |key, value| memory.set(key, value));
                let base: Arc<dyn Base> = Arc::new(memory.clone());
                table.rebase("t", &copy, &base);
                assert_eq!(Table::flushed("t", copy.totals(), &base), copy);
            }
            assert_eq!(table.totals(), unflushed.totals());
            assert_eq!(postcard::to_stdvec(&table), postcard::to_stdvec(&unflushed));
        }
    }

    #[test]
    fn a_flush_costs_only_what_has_changed_and_lasted() {
        let (mut table, mut memory) = (Table::default(), MemoryBase::default());
        (0..1000).for_each(|key| table.set(key.to_string().into(), Some("1".into())));
        table.flush("t", &mut |key, value| memory.set(key, value));
        table.rebase("t", &table.clone(), &(Arc::new(memory) as Arc<dyn Base>));
        for (key, value) in [("5", Some("2")), ("6", None), ("brief", Some("3")), ("brief", None)] {
            table.set(key.into(), value.map(Name::from));
        }
        let mut changes = Vec::new();
        table.flush("t", &mut |key, value| changes.push((key.to_vec(), value.is_some())));
        assert_eq!(changes, [(b"\x01\x01t5".to_vec(), true), (b"\x01\x01t6".to_vec(), false)]);
    }
}
