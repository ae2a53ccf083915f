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
    /// Gives each key that has changed since the last flush.
    pub fn flush(&self, set: &mut Setter<'_>) {
        let mut header = self.clone();
        let tables = std::mem::take(header.tables.catch_up());
        set(keys::HEADER, Some(&encoding::encode(FORMAT_VERSION, &(header, tables.totals()), 0)));
        tables.flush(set);
    }

    /// The state that was last flushed to this base. Only the header is read.
    pub fn open(base: &Arc<dyn Base>) -> Result<State, Malformed> {
        let missing = || Malformed("they have no header".to_owned());
        let (mut state, totals): (State, _) =
            encoding::decode(FORMAT_VERSION, &crate::store::header::read(&**base).ok_or_else(missing)?)?;
        *state.tables.catch_up() = Tables::flushed(totals, base);
        Ok(state)
    }

    pub(crate) fn rebase(&mut self, copy: &State, base: &Arc<dyn Base>) {
        self.tables.catch_up().rebase(&copy.tables.to_tables(), base);
    }
}
