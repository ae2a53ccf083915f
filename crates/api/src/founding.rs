//! Founding a new cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_map::DiskId;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Found {
    /// The cluster's first map, encoded, in base 64. Without it, the request changes nothing.
    pub map: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Founding {
    /// The id of the node's disk, once that is durable.
    #[schema(required, value_type = Option<u64>)]
    pub disk: Option<DiskId>,
    /// Whether the node has stored a map.
    pub founded: bool,
}
