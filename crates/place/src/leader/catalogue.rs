//! Creating, listing and dropping tables.

use std::collections::BTreeMap;

use super::Leader;
use super::command::CommandResult;
use crate::command::{Catalogue, CatalogueCommand, Rejection, Reply};
use crate::ids::Name;
use crate::record::Change;

/// Counts the commands to create or drop a table that this leader has taken, even those that changed nothing.
#[derive(Clone, Default)]
pub(super) struct Editions {
    latest: u64,
    by_table: BTreeMap<Name, u64>,
}

impl Editions {
    fn advance(&mut self, table: &Name) {
        self.latest += 1;
        self.by_table.insert(table.clone(), self.latest);
    }
}

impl Leader {
    /// A place's tables and bindings share one set of names.
    pub(super) fn create_table(&mut self, name: Name) -> CommandResult {
        if let Some(bound) = self.draft.state().outside.bindings.0.get(&name) {
            let kind = bound.binding.kind.describe();
            return Err(Rejection::Invalid(format!("`{name}` is {kind}: unbind it first")));
        }
        self.editions.advance(&name);
        self.draft.change(Change::CreateTable(name));
        Ok(Reply::Done)
    }

    pub(super) fn perform_on_catalogue(&mut self, command: CatalogueCommand) -> CommandResult {
        match command {
            CatalogueCommand::Create { name, edition } if self.is_current(&name, edition) => {
                self.create_table(name)?;
            }
            CatalogueCommand::Drop { name, deletes_rows, edition }
                if self.is_current(&name, edition) =>
            {
                self.editions.advance(&name);
                if self.catalogue().rows_of(&name).is_some_and(|rows| rows == 0 || deletes_rows) {
                    self.draft.change(Change::DropTable(name));
                }
            }
            _ => {}
        }
        Ok(Reply::Catalogue(self.catalogue()))
    }

    fn is_current(&self, table: &Name, (tenure, edition): (u64, u64)) -> bool {
        tenure == self.scheduler.tenure && self.editions.by_table.get(table) <= Some(&edition)
    }

    fn catalogue(&self) -> Catalogue {
        let tables = self.draft.state().tables.totals().into_iter();
        Catalogue {
            tables: tables.map(|(name, totals)| (name, totals.rows, totals.bytes)).collect(),
            edition: (self.scheduler.tenure, self.editions.latest),
        }
    }
}
