//! Adding a place, and removing a node.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewPlace {
    pub region: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Remove {
    /// Even if places are left with a bare majority, and without waiting for it to hand over.
    pub force: bool,
}

/// How far a removal has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Removal {
    Moving {
        /// How many have yet to be rebuilt elsewhere.
        replicas: u64,
        /// Other nodes that do not answer, which may be what it waits for.
        down: Vec<String>,
    },
    Removed {
        /// Places that cannot be rebuilt, because most of their replicas were on removed nodes.
        lost: Vec<String>,
        /// How many replicas have nowhere to go until a node is added.
        unreplaced: u64,
    },
}
