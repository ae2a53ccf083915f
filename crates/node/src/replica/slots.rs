//! A group's members, as one replica has adopted them from the cluster map. The module `configuration` of
//! `waypoint_map` explains how they change.

use waypoint_map::{Configuration, METADATA_GROUP, NodeId};
use waypoint_place::PlaceId;

use super::view::View;

pub struct Slots {
    pub configuration: Configuration,
    /// See [`SlotAssignment::founded`](waypoint_map::SlotAssignment::founded).
    pub founded: u64,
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
        let configuration = topology.map.configuration(place);
        let peers = || configuration.members().filter(|node| *node != view.me);
        let remains = |node: &NodeId| !topology.removed.contains(node);
        let is_stopped = topology.map.is_stopped(place, &topology.removed);
        // The replicas of a stopped metadata group ignore each other, and a new group is founded.
        let is_silenced = is_stopped && place == METADATA_GROUP;
        Slots {
            founded: topology.map.slot_assignment(place).founded,
            recovery_peers: peers().filter(|node| is_stopped || remains(node)).collect(),
            trusted_peers: peers().filter(|node| !is_silenced && remains(node)).collect(),
            configuration,
        }
    }

    pub fn has_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.configuration.is_quorum(counts)
    }
}
