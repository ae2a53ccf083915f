//! Listing and dropping tables. Rows are deleted a page at a time, so that a large table holds up no other work.

use super::Leader;
use crate::command::{Catalogue, CatalogueCommand, Reply};
use crate::record::Change;

const ROWS_DELETED_AT_ONCE_MAX: usize = 4096;

impl Leader {
    pub(super) fn perform_on_catalogue(&mut self, command: CatalogueCommand) -> Reply {
        if let CatalogueCommand::Drop { name, deletes_rows, edition } = command
            && edition == self.catalogue().edition
        {
            let count = if deletes_rows { ROWS_DELETED_AT_ONCE_MAX } else { 0 };
            for deletion in self.draft.tables().first_deletions(&name, count) {
                self.draft.change(Change::Write(deletion));
            }
            if self.catalogue().rows_of(&name) == Some(0) {
                self.tables_dropped += 1;
                self.draft.change(Change::DropTable(name));
            }
        }
        Reply::Catalogue(self.catalogue())
    }

    fn catalogue(&self) -> Catalogue {
        let tables = self.draft.tables().totals().into_iter();
        Catalogue {
            tables: tables.map(|(name, totals)| (name, totals.rows, totals.bytes)).collect(),
            edition: (self.scheduler.tenure, self.tables_dropped),
        }
    }
}
