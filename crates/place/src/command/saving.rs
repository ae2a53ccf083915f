//! Saving the tables of a retiring place, so that it drops no row that the operator lacks.

use serde::{Deserialize, Serialize};

use crate::ids::Name;

/// Both are answered by `Saving`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SaveCommand {
    /// Makes writes wait for a few seconds, so that a save can finish. Repeat it for as long as that takes.
    Pause,
    /// The tables have been read since they had this revision. They may be dropped if they still have it.
    Confirm(Revision),
}

/// While a place's tables keep their revision, no row changes, unless it goes with a dropped table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision(pub [u64; 2]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Saving {
    Due { revision: Revision, tables: Vec<Name> },
    Saved,
}
