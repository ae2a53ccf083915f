//! The rows that a step has read, or would have read if they existed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};

use waypoint_machine::TableOperation;

#[derive(Clone, Default)]
pub struct Footprint {
    tables: BTreeMap<String, Rows>,
}

#[derive(Clone, Default)]
struct Rows {
    keys: BTreeSet<String>,
    /// None of these begins with another. The empty one stands for the whole table.
    prefixes: BTreeSet<String>,
}

impl Rows {
    fn has_prefix_of(&self, key: &str) -> bool {
        let mut earlier = self.prefixes.range::<str, _>((Unbounded, Included(key)));
        earlier.next_back().is_some_and(|prefix| key.starts_with(prefix))
    }

    fn add_prefix(&mut self, prefix: &str) {
        if !self.has_prefix_of(prefix) {
            let later = self.prefixes.range::<str, _>((Included(prefix), Unbounded));
            let longer: Vec<_> = later.take_while(|it| it.starts_with(prefix)).cloned().collect();
            longer.iter().for_each(|it| _ = self.prefixes.remove(it));
            self.prefixes.insert(prefix.to_owned());
        }
    }
}

impl Footprint {
    pub fn add(&mut self, table: &str, operation: &TableOperation) {
        let rows = self.tables.entry(table.to_owned()).or_default();
        match operation {
            TableOperation::Get { key }
            | TableOperation::Add { key, .. }
            | TableOperation::Clause { key, .. } => {
                rows.keys.insert(key.clone());
            }
            TableOperation::Scan { prefix, .. } => rows.add_prefix(prefix),
            TableOperation::Check | TableOperation::Put { .. } | TableOperation::Delete { .. } => {}
        }
    }

    pub fn add_table(&mut self, table: &str) {
        self.tables.entry(table.to_owned()).or_default().add_prefix("");
    }

    /// Adds the whole of each table of which `other` has any row.
    pub fn add_tables_of(&mut self, other: &Footprint) {
        let read = other.tables.iter().filter(|(_, it)| it.keys.len() + it.prefixes.len() > 0);
        read.for_each(|(table, _)| self.add_table(table));
    }

    pub fn has(&self, table: &str, key: &str) -> bool {
        self.tables
            .get(table)
            .is_some_and(|rows| rows.keys.contains(key) || rows.has_prefix_of(key))
    }
}
