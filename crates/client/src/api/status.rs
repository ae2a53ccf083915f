//! A cluster in numbers. `None` stands for what could not be reached.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    pub places: Vec<PlaceStatus>,
    pub totals: Totals,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub up: bool,
    /// How many of its replicas may not vote yet.
    pub recovering: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlaceStatus {
    pub name: String,
    pub leader: Option<String>,
    pub replicas: Vec<String>,
    /// Those in doubt included.
    pub agents: Option<u64>,
    pub in_doubt: Option<u64>,
    pub mailboxes: Option<u64>,
    pub servers: Option<u64>,
    pub capacity: Option<u64>,
    /// Launches whose home this is, and that have not ended.
    pub launches_running: Option<u64>,
    /// Those of them that wait for room at their first place.
    pub launches_waiting: Option<u64>,
    pub rows: Option<u64>,
}

/// Summed over the nodes that answered, each since it last started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub hops: Option<u64>,
    pub refusals: Option<u64>,
    pub code_fetches: Option<u64>,
    pub code_bytes: Option<u64>,
    pub steps: Option<u64>,
    pub elections: Option<u64>,
    pub snapshots: Option<u64>,
}

/// What one node's process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub peak_memory_bytes: u64,
    /// Written to its log.
    pub disk_bytes: u64,
    pub syncs: u64,
    /// Sent to other nodes.
    pub wire_bytes: u64,
    pub packets: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Capacity {
    pub capacity: u64,
}
