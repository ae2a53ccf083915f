//! The tables that a leader reads: as they are with every change so far, after each proposed record, and as committed.
//!
//! Each write is made once, to the speculative tables. The others are earlier copies of those, which share most of their
//! pages.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::record::Change;
use crate::state::State;
use crate::store::base::Base;
use crate::store::tables::Tables;

pub struct DraftTables {
    pub speculative: Tables,
    /// Oldest first.
    proposed: VecDeque<Tables>,
    pub committed: Tables,
}

impl DraftTables {
    /// Takes the rows out of a new speculative state.
    pub fn new(state: &mut State) -> DraftTables {
        let speculative = state.take_rows();
        DraftTables { committed: speculative.clone(), proposed: VecDeque::new(), speculative }
    }

    #[inline]
    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Writes(writes) => self.speculative.write_packed(writes),
            Change::CreateTable(name) => self.speculative.create(name.clone()),
            Change::DropTable(name) => self.speculative.remove(name),
            _ => {}
        }
    }

    pub fn propose(&mut self) {
        self.proposed.push_back(self.speculative.clone());
    }

    pub fn commit(&mut self) {
        self.committed = self.proposed.pop_front().expect("a record was proposed");
    }

    /// Freezes the committed tables for a flush, and goes back to them. The caller then applies and proposes again all
    /// that is uncommitted.
    pub fn freeze(&mut self, committed: &State) {
        self.committed.freeze(committed.small_tables_bytes());
        self.proposed.clear();
        self.speculative = self.committed.clone();
    }

    pub fn rebase(&mut self, base: &Arc<dyn Base>) {
        let all = self.proposed.iter_mut().chain([&mut self.committed, &mut self.speculative]);
        all.for_each(|tables| tables.rebase(base));
    }

    /// Reads the tables afresh, into new memory. Nothing may be uncommitted.
    pub fn repack(&mut self, committed: &State) {
        self.committed.replace_by_equal(committed.tables.open(committed.small_tables_bytes()));
        self.proposed.shrink_to_fit();
        self.speculative = self.committed.clone();
    }
}
