//! Tells `Table.items` whether the rows that it has read ahead, its *page*, are still as the table has them.
//!
//! Within a step only the agent's own writes can change a table. So a page is current until the agent waits, or writes to
//! the part that the loop has yet to give. None of this is saved: to a restored machine every page is stale, and the loop reads again.
//!
//! Reading a page from another place is itself a wait, so two such loops side by side would spoil each other's pages for ever.
//! Each *remote* page therefore has a token, and a loop that waits for its next page carries the others' tokens across that wait.

use std::collections::{BTreeMap, VecDeque};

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
    /// The token of each remote page that is current, with its table's name if the agent can write to that without a wait.
    remote: BTreeMap<i64, Option<String>>,
}

impl Machine {
    /// What a loop carries while it replaces the page of this token. It carries nothing while it reads its first.
    pub(super) fn other_pages(&mut self, token: Value) -> Result<Value> {
        let (Some(token), Some(pages)) = (self.page_token(token)?, &mut self.pages) else {
            return Ok(Value::NONE);
        };
        pages.remote.remove(&token);
        let others = postcard::to_extend(&pages.remote, Vec::new()).unwrap_or_default();
        self.heap.new_bytes(bytes::Bytes::from(others))
    }

    /// `page` is the list that a scan has just given, and `others` is what [`Self::other_pages`] gave before that.
    pub(super) fn watch_page(
        &mut self,
        page: Value,
        token: Value,
        local_table: Option<Value>,
        others: Value,
    ) -> Result<Value> {
        let token = self.page_token(token)?;
        let local_table = local_table.map(|name| self.string(name)).transpose()?;
        let others: Option<BTreeMap<i64, Option<String>>> =
            if others.is_none() { None } else { postcard::from_bytes(&self.bytes(others)?).ok() };
        let pages = self.pages.get_or_insert_default();
        pages.checked_at.extend(page.as_object().map(|id| (id, pages.write_count)));
        pages.remote.extend(others.into_iter().flatten().chain(token.map(|it| (it, local_table))));
        Ok(Value::NONE)
    }

    fn page_token(&mut self, token: Value) -> Result<Option<i64>> {
        (!token.is_none()).then(|| self.clamped_index(token)).transpose()
    }

    /// Whether the rows from just past `after` to `last` are as they were when the page was read.
    pub(super) fn check_page(
        &mut self,
        page: Value,
        token: Value,
        [table, after, last]: [Value; 3],
    ) -> Result<bool> {
        let token = self.page_token(token)?;
        let Some(pages) = &mut self.pages else { return Ok(false) };
        if token.is_some_and(|it| pages.remote.contains_key(&it)) {
            return Ok(true);
        }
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
                pages.remote.retain(|_, table| table.as_ref() != Some(name));
                pages.writes.truncate(WRITES_MAX - 1);
                pages.writes.push_front((name.clone(), key.clone()));
                pages.write_count += 1;
            }
            _ if request.is_wait() => self.pages = None,
            _ => {}
        }
    }
}
