//! What a node tells those who watch it: how it is now, and what it has lately done.
//!
//! A hop pays for this with one count in a histogram, and a record with one sum. All else is worked
//! out when somebody asks, and nothing here has a timer or bears on any decision.

mod histogram;
mod history;
mod rate;

use serde::{Deserialize, Serialize};
use waypoint_place::{PlaceId, PlaceSummary};

pub use self::histogram::Histogram;
pub use self::history::{History, HistoryPage, STEP, STEPS_KEPT, Tally};
pub use self::rate::Rate;
use crate::interface::Counters;
use crate::map::NodeId;

/// Unlike a [`Status`](crate::Status) it visits no launch, so it can be asked for often.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeMetrics {
    pub replicas: u64,
    /// How many of them have yet to catch up and sync.
    pub recovering: u64,
    /// The groups of those that know of no living leader.
    pub leaderless: Vec<PlaceId>,
    /// The metadata group is not among them.
    pub led: Vec<PlaceMetrics>,
    /// How many nodes share a group with it.
    pub neighbours: u64,
    /// Those of them that it takes for dead.
    pub unreachable: Vec<Unreachable>,
    pub is_congested: bool,
    pub is_short_of_disk: bool,
    pub is_disk_full: bool,
    pub is_disk_hung: bool,
    pub is_stopping: bool,
    pub counters: Counters,
    /// Since it started, from each first offer of an agent until the verdict that accepted it.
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
    /// Its packets arrive, so it is the way there that is broken.
    pub is_heard: bool,
}

impl NodeMetrics {
    /// Why clients would be better served at another node, if they would.
    pub fn why_not_ready(&self) -> Option<&'static str> {
        let is_cut_off = self.neighbours > 0 && self.unreachable.len() as u64 == self.neighbours;
        let reasons = [
            (self.is_disk_hung, "its disk is hung"),
            (self.is_disk_full, "its disk is full"),
            (self.is_stopping, "it is stopping"),
            (is_cut_off, "it reaches none of its peers"),
            (self.recovering > 0, "its replicas are recovering"),
        ];
        reasons.into_iter().find_map(|(is_so, reason)| is_so.then_some(reason))
    }
}
