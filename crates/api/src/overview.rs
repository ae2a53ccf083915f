//! The cluster at a glance, and its recent past. `None` stands for what could not be reached.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// When it was gathered, in seconds since 1970 by the clock of the node that answered.
    pub time: f64,
    /// The nodes that did not answer, so that nothing is known of the places that they may lead.
    pub unreachable: Vec<String>,
    pub nodes: Vec<NodeOverview>,
    pub places: Vec<PlaceOverview>,
    /// The length of each sample of the history.
    pub step_seconds: u64,
    /// An hour at most: oldest first, without gaps, and up to the last step that has ended.
    pub history: Vec<Sample>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeOverview {
    pub name: String,
    pub health: NodeHealth,
    /// How many places it leads.
    pub leads: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeHealth {
    Up,
    /// Some of its replicas may not vote yet.
    Recovering,
    /// It is handing over the places that it leads.
    Stopping,
    /// Only the node itself can tell this. To the others it is unreachable.
    DiskFull,
    /// Its disk has stopped completing writes.
    DiskHung,
    Unreachable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlaceOverview {
    pub name: String,
    pub health: PlaceHealth,
    pub leader: Option<String>,
    /// The nodes that have its replicas.
    pub nodes: Vec<String>,
    /// Those in doubt included.
    pub agents: Option<u64>,
    pub capacity: Option<u64>,
    /// Hops from here that have no verdict yet.
    pub in_doubt: Option<u64>,
    /// How long its leader has waited for the oldest of them. It is 0 if there is none.
    pub oldest_doubt_seconds: Option<f64>,
    /// Agents that it accepted, over the last few seconds.
    pub hops_per_second: Option<f64>,
    /// Launches whose home this is, and that have not ended.
    pub launches_running: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PlaceHealth {
    /// It has a leader, and the nodes of all its replicas are up.
    Healthy,
    /// It has a leader, but the node of a replica is not up.
    Degraded,
    /// No node that answered leads it, or most of its replicas did not answer.
    Unavailable,
    /// Its disks have forgotten what it had committed, and it has stopped until it is declared lost.
    Halted,
}

/// One step of the history, summed over the nodes that answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// When it began, in seconds since 1970.
    pub time: f64,
    /// Whether some node's share is missing: it did not answer, or was not running, or has restarted since.
    pub partial: bool,
    pub hops_per_second: f64,
    pub refusals_per_second: f64,
    /// From when the source first offered the agent until it heard that it was accepted. `None` if none was.
    pub hop_ms_p50: Option<f64>,
    pub hop_ms_p99: Option<f64>,
    /// How many launches ended in this step, those that failed included.
    pub launches_ended: u64,
    pub launches_failed: u64,
}
