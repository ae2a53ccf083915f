//! Retiring a place.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Retire {
    // It lets a place retire without first emptying its tables. It is off because their rows are
    // lost. Use it once they have been dumped, or are not wanted. The entry
    // journal/decisions/22-retirement.md covers retirement but not this switch, and its gain was not
    // measured.
    pub drop_tables: bool,
}

/// How far a retirement has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Retirement {
    /// The place refuses arrivals, and these have yet to leave or end.
    Occupied {
        agents: u64,
        servers: u64,
        /// Those of the first few, as `batch/id`.
        launches: Vec<String>,
    },
    HandingOver {
        successor: String,
    },
    /// The successor has taken over, but a node that is up has not heard.
    Releasing,
    /// Every node that is up has dropped its replica. The others will when they return.
    Retired,
}
