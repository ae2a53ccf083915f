//! The changes that backups and restores make to a place.

use serde::{Deserialize, Serialize};

use crate::command::Load;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupChange {
    /// The place has reached this stage of the backup with this number.
    Reach(u64, CutStage),
    Load(Load),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CutStage {
    Prepared,
    /// The state just after this change is the one that the backup holds.
    Cut,
    #[default]
    Over,
}
