//! Creating, listing and dropping tables.

use super::Leader;
use crate::command::{Catalogue, CatalogueCommand, Rejection, Reply};
use crate::ids::Name;
use crate::record::Change;

impl Leader {
    /// A place's tables and bindings share one set of names.
    pub(super) fn create_table(&mut self, name: Name) -> Result<Reply, Rejection> {
        if let Some(bound) = self.draft.state().outside.bindings.0.get(&name) {
            let kind = bound.binding.kind.describe();
            return Err(Rejection::Invalid(format!("`{name}` is {kind}: unbind it first")));
        }
        self.draft.change(Change::CreateTable(name));
        Ok(Reply::Done)
    }

    pub(super) fn perform_on_catalogue(&mut self, command: CatalogueCommand) -> Reply {
        if let CatalogueCommand::Drop { name, deletes_rows, edition } = command
            && edition == self.catalogue().edition
            && self.catalogue().rows_of(&name).is_some_and(|rows| rows == 0 || deletes_rows)
        {
            self.tables_dropped += 1;
            self.draft.change(Change::DropTable(name));
        }
        Reply::Catalogue(self.catalogue())
    }

    fn catalogue(&self) -> Catalogue {
        let tables = self.draft.state().tables.totals().into_iter();
        Catalogue {
            tables: tables.map(|(name, totals)| (name, totals.rows, totals.bytes)).collect(),
            edition: (self.scheduler.tenure, self.tables_dropped),
        }
    }
}
