//! A node's status, which `waypoint status` gathers from every node.

use serde::{Deserialize, Serialize};
use waypoint_map::{Incarnation, NodeId};
use waypoint_place::{PlaceId, Summary};

use crate::halt::Halt;

/// One node's report on itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// The newest map that it has synced.
    pub map_version: u64,
    pub replicas: u64,
    /// How many of its replicas have yet to catch up and sync. Until then its disk counts as bad.
    pub recovering: u64,
    /// The groups of those replicas. Each may have lost data that only its peers still have.
    pub unsettled: Vec<PlaceId>,
    /// Those of them that cannot recover, because more than one of the group's disks is bad.
    pub halted: Vec<(PlaceId, Halt)>,
    /// How many of its replicas are ending an exclusion. Until then they need their ally.
    pub readmitting: u64,
    /// The neighbours that it takes for dead.
    pub unreachable: Vec<NodeId>,
    /// Whether its link is too slow for it to lead.
    pub is_too_slow: bool,
    /// The distant neighbours whose acknowledgements take far longer than the others'.
    pub slow_followers: Vec<NodeId>,
    /// The best that its link has lately done with a large packet, or zero.
    pub link_kib_per_second: u32,
    /// The groups that the node leads, including the metadata group. If two nodes claim the same group,
    /// the one with the higher term is right.
    pub led: Vec<LedPlace>,
    pub counters: Counters,
    /// How many programs it holds.
    pub programs: u64,
    /// The size of the log entries that it holds in memory.
    pub retained_bytes: u64,
    pub is_congested: bool,
    /// A node with a full disk answers no peer, so only its own clients can see this.
    pub is_disk_full: bool,
    pub is_disk_overdrawn: bool,
    /// Writes wait for its disk, which completes nothing. Its peers count it as down meanwhile.
    pub is_disk_hung: bool,
    pub is_stopping: bool,
    /// The name of the binary that it runs.
    pub release: String,
    /// The newest version that its binary supports.
    pub newest_version: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedPlace {
    pub place: PlaceId,
    pub term: u64,
    pub summary: Summary,
    /// The followers that are so far behind that they need a snapshot, or that it has excluded.
    pub far_behind: Vec<NodeId>,
}

/// Counts of events since the node started. The first eight count what it committed as a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub hops: u64,
    pub refusals: u64,
    pub steps: u64,
    pub long_steps: u64,
    pub conflicts: u64,
    pub letters: u64,
    pub launches_ended: u64,
    pub launches_failed: u64,
    /// Records that it proposed.
    pub records: u64,
    /// Modules that it had to get from another node.
    pub code_fetches: u64,
    pub code_bytes: u64,
    /// Elections that the node won.
    pub elections: u64,
    /// How often the node has declared a neighbour dead.
    pub neighbours_lost: u64,
    /// How often a lazy follower and the other follower swapped roles, because the other was slow.
    pub partners_changed: u64,
    pub snapshots_sent: u64,
    pub snapshots_installed: u64,
    pub checkpoints: u64,
    pub packets_sent: u64,
    pub packets_received: u64,
    /// Items that it was given to pass on to other nodes.
    pub relayed: u64,
}

impl Counters {
    pub(crate) fn add_place(&mut self, place: waypoint_place::Counters) {
        self.hops += place.hops;
        self.refusals += place.refusals;
        self.steps += place.steps;
        self.conflicts += place.conflicts;
        self.long_steps += place.long_steps;
        self.letters += place.letters;
        self.launches_ended += place.launches_ended;
        self.launches_failed += place.launches_failed;
    }
}
