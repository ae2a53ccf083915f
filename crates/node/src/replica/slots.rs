//! The nodes that hold a group's replicas, as one replica has adopted them from the cluster map. The
//! module `slots` of `waypoint_map` explains how a replica slot moves.

use waypoint_map::{METADATA_GROUP, NodeId, SlotAssignment};
use waypoint_place::PlaceId;

use super::view::View;

pub struct Slots {
    /// The first is the preferred leader.
    pub nodes: Vec<NodeId>,
    pub assignment: SlotAssignment,
    /// The peers that this replica must hear from before it can finish its recovery.
    ///
    /// A removed node is left out, because its disk counts as the group's one bad disk. There are two
    /// exceptions. If a quorum of disks is gone, the group must not continue without the data that it
    /// lost. If the removed node was the only other replica, a disk rolled back to that time would have
    /// no peer to ask.
    pub recovery_peers: Vec<NodeId>,
    /// The peers whose messages this replica handles.
    pub trusted_peers: Vec<NodeId>,
}

impl Slots {
    pub fn of(view: &View, place: PlaceId) -> Slots {
        let topology = &view.topology;
        let nodes = topology.map.replicas(place).to_vec();
        let peers = || nodes.iter().copied().filter(|node| *node != view.me);
        let remains = |node: &NodeId| !topology.removed.contains(node);
        let is_stopped = topology.map.is_stopped(place, &topology.removed);
        // The replicas of a stopped metadata group ignore each other, and a new group is founded.
        let is_silenced = is_stopped && place == METADATA_GROUP;
        Slots {
            assignment: topology.map.slot_assignment(place),
            recovery_peers: peers().filter(|node| is_stopped || remains(node)).collect(),
            trusted_peers: peers().filter(|node| !is_silenced && remains(node)).collect(),
            nodes,
        }
    }

    pub fn has_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.nodes.iter().filter(|node| counts(**node)).count() > self.nodes.len() / 2
    }
}
