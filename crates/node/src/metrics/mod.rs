//! Metrics for monitoring: a node's current condition and its recent activity.
//!
//! Collecting them costs one histogram update for each hop, and a few additions for each record.
//! Everything else is computed on request. Nothing here has a timer or affects any decision.

mod histogram;
mod history;
mod rate;
mod status;

use serde::{Deserialize, Serialize};
use waypoint_map::NodeId;
use waypoint_place::{PlaceId, PlaceSummary};

pub use self::histogram::Histogram;
pub use self::history::{History, HistoryPage, STEP, STEPS_KEPT, Tally};
pub use self::rate::Rate;
pub use self::status::{Counters, LedPlace, Status};

/// A node's metrics. Unlike a [`Status`](crate::Status), they are gathered without visiting any launch,
/// so they can be requested often.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeMetrics {
    pub replicas: u64,
    /// How many of them have yet to catch up and sync.
    pub recovering: u64,
    /// How many of them are readmitting a peer.
    pub readmitting: u64,
    /// Whether it has yet to be recovered with all its neighbours up, at any one time since its start.
    pub is_rejoining: bool,
    /// The groups whose replicas on this node know of no serving leader.
    pub leaderless: Vec<PlaceId>,
    /// The groups whose replicas on this node cannot recover, because more than one disk is bad.
    pub halted: Vec<PlaceId>,
    /// The places that the node leads, not including the metadata group.
    pub led: Vec<PlaceMetrics>,
    /// Those whose homes it leads. Other nodes are not sent this.
    #[serde(skip)]
    pub launches: waypoint_place::LaunchCounts,
    /// The middle two of its own clock and its neighbours', the earlier first. Other nodes are not sent this.
    #[serde(skip)]
    pub times_of_day: [waypoint_place::Timestamp; 2],
    /// How many nodes share a group with it.
    pub neighbours: u64,
    /// The neighbours that the node considers dead.
    pub unreachable: Vec<Unreachable>,
    pub is_congested: bool,
    pub is_short_of_disk: bool,
    pub is_disk_full: bool,
    pub is_disk_hung: bool,
    /// Whether it has lately given up a place because its entries did not reach the other replicas.
    pub is_stalled: bool,
    pub is_stopping: bool,
    pub counters: Counters,
    /// The time from an agent's first offer to the verdict that accepted it, for all hops since the
    /// start.
    pub hop_times: Histogram,
    pub history: HistoryPage,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlaceMetrics {
    pub place: PlaceId,
    pub term: u64,
    pub place_summary: PlaceSummary,
    pub hops_per_second: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unreachable {
    pub node: NodeId,
    /// Whether the neighbour's packets still arrive, which means that only the route to it is broken.
    pub is_heard: bool,
}

impl NodeMetrics {
    /// Why clients would be better served at another node, or a rolling restart must not go on from this one.
    ///
    /// A neighbour that dies later is no reason. It fails its own probe, and a load balancer would otherwise
    /// drop all the nodes that still serve.
    pub fn why_not_ready(&self) -> Option<&'static str> {
        let is_cut_off = self.neighbours > 0 && self.unreachable.len() as u64 == self.neighbours;
        let reasons = [
            (self.is_disk_hung, "its disk is hung"),
            (self.is_disk_full, "its disk is full"),
            (self.is_stopping, "it is stopping"),
            (is_cut_off, "it reaches none of its peers"),
            (self.is_stalled, "its writes have lately not reached its peers"),
            (self.recovering > 0, "its replicas are recovering"),
            (self.readmitting > 0, "its replicas are readmitting a peer"),
            (self.is_rejoining, "a peer has been down since it started"),
        ];
        reasons.into_iter().find_map(|(is_so, reason)| is_so.then_some(reason))
    }
}
