//! Keeping a state in its host's store, at the cost of what has changed.
//!
//! The host takes a copy of the committed state, and stores what [`State::flush`] gives in one atomic
//! write, on any thread. It then passes the copy and the new base to `Place::handle_flushed`. Only one
//! flush may be under way, and one that fails is simply dropped.

use std::fmt;
use std::sync::Arc;

use super::State;
use crate::common::encoding::{self, FORMAT_VERSION, Malformed};
use crate::store::base::{Base, Setter};
use crate::store::keys;
use crate::store::tables::Tables;

/// What one replica knows of its own store.
#[derive(Clone, Default)]
pub struct Storage {
    base: Option<Arc<dyn Base>>,
}

/// Replicas agree whatever each has flushed.
impl PartialEq for Storage {
    fn eq(&self, _: &Storage) -> bool {
        true
    }
}

impl fmt::Debug for Storage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Storage").finish_non_exhaustive()
    }
}

impl State {
    /// About how much memory the state takes. Replicas differ in this.
    pub fn memory_bytes(&self) -> u64 {
        if self.backup.loading_bytes() > 0 {
            return self.loaded_pages().memory_bytes();
        }
        self.size_bytes() - self.tables.size_bytes() + self.tables.memory_bytes()
    }

    /// About how much memory a flush would free. Replicas differ in this.
    pub fn unflushed_bytes(&self) -> u64 {
        self.tables.unflushed_bytes()
    }

    /// What [`State::flush`] gives the changes to.
    pub fn base(&self) -> Option<Arc<dyn Base>> {
        self.storage.base.clone()
    }

    /// Gives each key that has changed since the last flush.
    pub fn flush(&self, set: &mut Setter<'_>) {
        let mut header = self.clone();
        let tables = std::mem::take(&mut header.tables);
        set(keys::HEADER, Some(&encoding::encode(FORMAT_VERSION, &(header, tables.totals()), 0)));
        tables.flush(set);
    }

    /// The state that was last flushed to this base. Only the header is read.
    pub fn open(base: &Arc<dyn Base>) -> Result<State, Malformed> {
        let missing = || Malformed("they have no header".to_owned());
        let (mut state, totals): (State, _) = encoding::decode(
            FORMAT_VERSION,
            &crate::store::header::read(&**base).ok_or_else(missing)?,
        )?;
        state.tables = Tables::flushed(totals, base);
        state.storage.base = Some(base.clone());
        Ok(state)
    }

    pub(crate) fn rebase(&mut self, copy: &State, base: &Arc<dyn Base>) {
        self.tables.rebase(&copy.tables, base);
        self.storage.base = Some(base.clone());
    }
}
