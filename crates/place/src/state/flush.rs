//! Keeping a state in its host's store, at the cost of what has changed.
//!
//! The host takes a copy of the committed state, and stores what [`State::flush`] gives in one atomic
//! write, on any thread. It then passes the copy and the new base to `Place::handle_flushed`. Only one
//! flush may be under way, and one that fails is simply dropped.

use std::sync::Arc;

use super::State;
use crate::common::encoding::{self, FORMAT_VERSION, Malformed};
use crate::store::base::{Base, Setter};
use crate::store::keys;
use crate::store::tables::Tables;

impl State {
    /// About how much memory the state takes. Replicas differ in this.
    pub fn memory_bytes(&self) -> u64 {
        self.size_bytes() - self.tables.size_bytes() + self.tables.memory_bytes()
    }

    /// About how much memory a flush would free. Replicas differ in this.
    pub fn unflushed_bytes(&self) -> u64 {
        self.tables.unflushed_bytes()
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
        Ok(state)
    }

    pub(crate) fn rebase(&mut self, copy: &State, base: &Arc<dyn Base>) {
        self.tables.rebase(&copy.tables, base);
    }
}
