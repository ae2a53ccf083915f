//! A copy of the committed tables, from which the host answers small reads while the place gets on with its work.

use waypoint_machine::TableOperation;

use super::Leader;
use super::command::answered;
use crate::command::{Command, Read, Reply};
use crate::state::State;
use crate::store::tables::{QUICK_SCAN_BYTES_MAX, Tables, Transaction, is_write};

/// A read is *trivial* if it gets at most so many rows, each of which is in memory and no larger than this.
const TRIVIAL_ROWS_MAX: usize = 16;
const TRIVIAL_ROW_BYTES_MAX: usize = 4 << 10;

/// It is cheap to make and to clone. A reply from it is current only if the place has had no output since it was made,
/// and its replica still led after the read began. The host must make sure of both.
#[derive(Clone)]
pub struct PublishedTables(Tables);

impl Leader {
    /// There are none while the place might refuse a read, or leave it to its successor.
    pub fn publish(&self, committed: &State) -> Option<PublishedTables> {
        let is_serving = |state: &State| !state.is_halted && !state.lifecycle.is_frozen();
        (!self.is_loading() && is_serving(committed) && is_serving(self.draft.state()))
            .then(|| PublishedTables(self.draft.committed_tables().clone()))
    }
}

impl PublishedTables {
    /// Whether the command only reads one of these tables.
    pub fn covers(&self, command: &Command) -> bool {
        self.parts(command).is_some()
    }

    /// Whether [`PublishedTables::read`] takes only microseconds.
    pub fn is_trivial(&self, command: &Command) -> bool {
        let Some((table, operations, _)) = self.parts(command) else { return false };
        let is_at_hand = |operation: &TableOperation| {
            matches!(operation, TableOperation::Get { key }
                if self.0.bytes_at_hand(table, key).is_some_and(|it| it <= TRIVIAL_ROW_BYTES_MAX))
        };
        operations.len() <= TRIVIAL_ROWS_MAX && operations.iter().all(is_at_hand)
    }

    /// This may wait for the disk. It gives `None` for a command that the place itself must carry out, such as a long scan.
    pub fn read(&self, command: &Command) -> Option<Reply> {
        let (table, operations, bytes_max) = self.parts(command)?;
        let answers =
            Transaction::new(&self.0).perform_all(table, operations, QUICK_SCAN_BYTES_MAX)?;
        Some(answered(answers).unwrap_or_else(Reply::Rejected).within(bytes_max))
    }

    fn parts<'a>(&self, command: &'a Command) -> Option<(&'a str, &'a [TableOperation], usize)> {
        let Command::Read { read, bytes_max } = command else { return None };
        let Read::Table { name, operations } = &**read else { return None };
        let bytes_max = usize::try_from(*bytes_max).unwrap_or(usize::MAX);
        (self.0.exists(name) && !operations.iter().any(is_write))
            .then_some((name, operations, bytes_max))
    }
}
