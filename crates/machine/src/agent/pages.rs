//! Tells `Table.items` whether the rows that it has read ahead, its *page*, are still as the table has them.
//!
//! Within a step only the agent's own writes can change a table. So a page is current until the agent waits, or writes to
//! the part that the loop has yet to give. None of this is saved: to a restored machine every page is stale, and the loop reads again.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::{Request, TableOperation};
use crate::error::Result;
use crate::heap::Id;
use crate::machine::Machine;
use crate::value::Value;

/// A page also counts as stale after more writes than this in one turn of its loop, or after a write with a longer key.
const WRITES_MAX: usize = 64;
const WRITE_BYTES_MAX: usize = 1 << 10;

#[derive(Default)]
pub struct Pages {
    /// For each page, how many writes there had been when it was last known to be current.
    checked_at: HashMap<Id, usize>,
    /// The table and key of the latest writes, newest first.
    writes: VecDeque<(String, String)>,
    write_count: usize,
}

impl Machine {
    /// `page` is the list that a scan has just given.
    pub(super) fn watch_page(&mut self, page: Value) -> Value {
        let pages = self.pages.get_or_insert_default();
        pages.checked_at.extend(page.as_object().map(|id| (id, pages.write_count)));
        Value::NONE
    }

    /// Whether the rows from just past `after` to `last` are as they were when the page was read.
    pub(super) fn check_page(
        &mut self,
        page: Value,
        [table, after, last]: [Value; 3],
    ) -> Result<bool> {
        let Some(pages) = &mut self.pages else { return Ok(false) };
        let Some(checked_at) = page.as_object().and_then(|id| pages.checked_at.get_mut(&id)) else {
            return Ok(false);
        };
        let (table, after, last) =
            (self.heap.str(&table)?, self.heap.str(&after)?, self.heap.str(&last)?);
        let unchecked = pages.write_count - *checked_at;
        let mut writes = pages.writes.iter().take(unchecked);
        let is_current = unchecked <= pages.writes.len()
            && !writes
                .any(|(name, key)| name == table && after < key.as_str() && key.as_str() <= last);
        if is_current {
            *checked_at = pages.write_count;
        }
        Ok(is_current)
    }

    pub(super) fn note_for_pages(&mut self, request: &Request) {
        use TableOperation::{Add, Delete, Put};
        let Some(pages) = &mut self.pages else { return };
        match request {
            Request::Table {
                name,
                operation: Put { key, .. } | Add { key, .. } | Delete { key },
            } => {
                if name.len() + key.len() > WRITE_BYTES_MAX {
                    return self.pages = None;
                }
                pages.writes.truncate(WRITES_MAX - 1);
                pages.writes.push_front((name.clone(), key.clone()));
                pages.write_count += 1;
            }
            _ if request.is_wait() => self.pages = None,
            _ => {}
        }
    }
}
