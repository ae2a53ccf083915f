//! The commands that list, create and drop a place's tables.

use serde::{Deserialize, Serialize};

use crate::ids::Name;

/// All are answered by `Catalogue`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CatalogueCommand {
    List,
    /// Drops the table if it is empty, or with `deletes_rows` whatever it holds. It does nothing if
    /// it has been told to create or drop that table since this `edition`, so a late copy cannot harm a new table of the same name.
    Drop {
        name: Name,
        deletes_rows: bool,
        edition: (u64, u64),
    },
    /// Creates the table, on the same condition. It needs `VERSION_14`.
    Create {
        name: Name,
        edition: (u64, u64),
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalogue {
    /// Each table's name, how many rows it has, and their size.
    pub tables: Vec<(Name, u64, u64)>,
    /// The leadership, and how often it has been told to create or drop a table.
    pub edition: (u64, u64),
}

impl Catalogue {
    pub fn rows_of(&self, table: &str) -> Option<u64> {
        self.tables.iter().find(|(name, ..)| **name == *table).map(|(_, rows, _)| *rows)
    }
}
