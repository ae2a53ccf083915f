//! Retiring a place.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Retire {
    /// Waits in the stage `saving` until the caller has saved the tables, and then drops them.
    pub save_tables: bool,
    /// The `revision` of the stage `saving`, once every table has been dumped since that was given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved: Option<String>,
    // It spares the caller the save, a gain that was not measured. It is off because the rows are lost,
    // those of the last agents included (journal/decisions/160-saving-before-dropping.md). Use it only
    // if no row is wanted.
    /// Drops the tables unsaved.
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
    /// The last agent has left. Writes wait for 5 s after each such answer.
    Saving {
        revision: String,
        tables: Vec<String>,
    },
    HandingOver {
        successor: String,
    },
    /// The successor has taken over, but a node that is up has not heard.
    Releasing,
    /// Every node that is up has dropped its replica. The others will when they return.
    Retired,
}
