//! A place's tables as every replica keeps them: the rows in the base, and each table's [`Backlog`] and totals.
//!
//! Only a leader reads rows, so only a leader pays for keeping them in order. It *opens* these when it is elected, and
//! from then on makes each write in its own [`Tables`] too.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::backlog::Backlog;
use super::base::{Base, Setter};
use super::beneath::Beneath;
use super::keys;
use super::table::Table;
use super::tables::Tables;
use super::writes::{PackedWrite, Totals, Writes};
use crate::ids::Name;

#[derive(Clone, Debug, Default)]
pub struct StoredTables {
    tables: BTreeMap<Name, StoredTable>,
    /// Of all the tables.
    totals: Totals,
    backlog_bytes: u64,
    /// A speculative state is never flushed or opened, so it keeps only the totals.
    lacks_rows: bool,
    /// Counts the drops from this copy and from the copies that it came from. Replicas need not agree on it.
    drops: u64,
    /// The dropped tables whose rows the base may still have, each with the number of its last drop.
    dropped: BTreeMap<Name, u64>,
}

#[derive(Clone, Debug, Default)]
struct StoredTable {
    totals: Totals,
    backlog: Backlog,
    /// `None` if the last flush left no row.
    flushed: Option<Beneath>,
}

impl StoredTable {
    /// It reads all the rows into memory if they fit in `room_bytes`, and takes that room.
    fn open(&self, room_bytes: &mut u64) -> Table {
        let mut table = self.flushed.clone().map(Table::above).unwrap_or_default();
        // A row that has come and gone is deleted too, because a flush that is under way may store it.
        table.set_all(self.backlog.sorted().map(|write| (write.key, write.value)));
        let Some(left_bytes) = room_bytes.checked_sub(self.totals.bytes) else { return table };
        *room_bytes = left_bytes;
        table.all_in_memory()
    }
}

impl StoredTables {
    /// Tables all of whose rows are in the base.
    pub fn flushed(totals: Vec<(Name, Totals)>, base: &Arc<dyn Base>) -> StoredTables {
        let mut all = StoredTables::default();
        for (name, totals) in totals {
            let flushed = (totals.rows > 0).then(|| Beneath::new(&name, base));
            all.totals.replace(Totals::default(), totals);
            all.tables.insert(name, StoredTable { totals, backlog: Backlog::default(), flushed });
        }
        all
    }

    pub fn create(&mut self, name: Name) {
        self.tables.entry(name).or_default();
    }

    /// Makes a table that has these rows. Their keys must differ.
    pub fn create_with<'a>(&mut self, name: Name, rows: impl Iterator<Item = (&'a str, &'a str)>) {
        let mut writes = Writes::new(name.clone());
        rows.for_each(|(key, value)| writes.push(key, Some(value), 0));
        self.create(name);
        self.write(writes.into());
    }

    /// Drops a table with all its rows.
    pub fn remove(&mut self, name: Name) {
        let Some(table) = self.tables.remove(&name) else { return };
        self.totals.replace(table.totals, Totals::default());
        self.backlog_bytes -= table.backlog.size_bytes();
        self.drops += 1;
        self.dropped.insert(name, self.drops);
    }

    pub fn write(&mut self, writes: Arc<Writes>) {
        let Some(table) = self.tables.get_mut(&writes.table) else { return };
        let old = table.totals;
        table.totals.replace(writes.old, writes.new);
        self.totals.replace(old, table.totals);
        if !self.lacks_rows {
            self.backlog_bytes += writes.size_bytes() as u64;
            table.backlog.push(writes);
        }
    }

    /// Gives the rows in a form that can be read, and from now on keeps only the totals. Tables of `small_bytes` in all
    /// are read into memory.
    pub fn take_rows(&mut self, small_bytes: u64) -> Tables {
        let opened = self.open(small_bytes);
        (self.lacks_rows, self.backlog_bytes) = (true, 0);
        self.tables.values_mut().for_each(|it| (it.backlog, it.flushed) = Default::default());
        opened
    }

    /// Whether it keeps rows, and not only their totals.
    pub fn has_rows(&self) -> bool {
        !self.lacks_rows
    }

    pub fn open(&self, small_bytes: u64) -> Tables {
        Tables::of(self.opened(small_bytes).map(|(name, _, table)| (name.clone(), table)))
    }

    fn opened(&self, mut room_bytes: u64) -> impl Iterator<Item = (&Name, Totals, Table)> {
        assert!(!self.lacks_rows, "a speculative state has no rows");
        self.tables.iter().map(move |(name, it)| (name, it.totals, it.open(&mut room_bytes)))
    }

    pub fn exists(&self, name: &str) -> bool {
        self.tables.contains_key(name)
    }

    /// How many tables there are.
    pub fn count(&self) -> usize {
        self.tables.len()
    }

    pub fn rows(&self) -> u64 {
        self.totals.rows
    }

    pub fn size_bytes(&self) -> u64 {
        self.totals.bytes
    }

    pub fn size_bytes_of(&self, table: &str) -> u64 {
        self.tables.get(table).map_or(0, |it| it.totals.bytes)
    }

    /// A flush frees all of it.
    pub fn memory_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    pub fn totals(&self) -> Vec<(Name, Totals)> {
        self.tables.iter().map(|(name, table)| (name.clone(), table.totals)).collect()
    }

    pub fn try_for_each_row<E>(
        &self,
        mut visit: impl FnMut(&str, &str, &str) -> Result<(), E>,
    ) -> Result<(), E> {
        self.opened(0)
            .try_for_each(|(name, _, rows)| try_for_each(&rows, |key, it| visit(name, key, it)))
    }

    pub fn cleared_prefixes(&self) -> impl Iterator<Item = Vec<u8>> {
        self.dropped.keys().map(|name| keys::rows_of(name))
    }

    /// Gives the changes that make the base equal to these tables.
    pub fn flush(&self, set: &mut Setter<'_>) {
        assert!(!self.lacks_rows, "a speculative state is flushed");
        for (name, table) in &self.tables {
            let mut stored = keys::rows_of(name);
            let prefix_bytes = stored.len();
            let lasting = table.backlog.sorted().filter(|it| it.value.is_some() || it.row_existed);
            for PackedWrite { key, value, .. } in lasting {
                stored.truncate(prefix_bytes);
                stored.extend(key.as_bytes());
                set(&stored, value.map(str::as_bytes));
            }
        }
    }

    /// Moves onto the base that the flush of `copy` has made.
    pub fn rebase(&mut self, copy: &StoredTables, base: &Arc<dyn Base>) {
        self.dropped.retain(|_, number| *number > copy.drops);
        let kept = copy.tables.iter().filter(|(name, _)| !self.dropped.contains_key(*name));
        for (name, copied) in kept.filter(|_| !self.lacks_rows) {
            let own = self.tables.get_mut(name).expect("it has not been dropped");
            own.backlog.forget(&copied.backlog);
            own.flushed = (copied.totals.rows > 0).then(|| Beneath::new(name, base));
            self.backlog_bytes -= copied.backlog.size_bytes();
        }
    }
}

fn try_for_each<E>(
    rows: &Table,
    mut visit: impl FnMut(&str, &str) -> Result<(), E>,
) -> Result<(), E> {
    let flow = rows.scan("", "", |key, value| visit(key, value).map_or_else(Break, Continue));
    flow.break_value().map_or(Ok(()), Err)
}

impl PartialEq for StoredTables {
    fn eq(&self, other: &StoredTables) -> bool {
        self.opened(0).eq(other.opened(0))
    }
}

/// Every row, wherever it is.
impl Serialize for StoredTables {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        bytes.collect_seq(self.opened(0).map(|(name, totals, rows)| (name, Counted(totals, rows))))
    }
}

struct Counted(Totals, Table);

impl Serialize for Counted {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        let mut list = bytes.serialize_seq(Some(self.0.rows as usize))?;
        try_for_each(&self.1, |key, value| list.serialize_element(&(key, value)))?;
        list.end()
    }
}

impl<'de> Deserialize<'de> for StoredTables {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<StoredTables, D::Error> {
        let mut tables = StoredTables::default();
        for (name, rows) in Vec::<(Name, Vec<(&str, &str)>)>::deserialize(bytes)? {
            if tables.exists(&name) || !rows.is_sorted_by(|a, b| a.0 < b.0) {
                return Err(serde::de::Error::custom("a table's rows are out of order"));
            }
            tables.create_with(name, rows.into_iter());
        }
        Ok(tables)
    }
}
