//! The cluster as one node knows it: the map, the removals, and what follows from the two; and the
//! state of each neighbour.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use waypoint_map::{ClusterMap, METADATA_GROUP, NodeId};
use waypoint_place::{Directory, Moment};

use crate::packet::Lane;

/// A node makes a new one whenever its map or its removals change.
pub struct Topology {
    pub map: Arc<ClusterMap>,
    /// The nodes that are known to be removed. The set only grows, and may be ahead of the map: a
    /// removal must not wait for the metadata group, which may itself be waiting for the removed node.
    pub removed: BTreeSet<NodeId>,
    /// The removals that the map does not show yet.
    pub unmapped_removals: Vec<NodeId>,
    /// Whether removals have stopped the metadata group. If so, a new group is founded.
    pub is_metadata_group_lost: bool,
    pub needs_arranging: bool,
    pub directory: Arc<Directory>,
    /// How many places each node is the first replica of.
    pub first_slots: BTreeMap<NodeId, usize>,
}

/// What the failure detector says of one node.
#[derive(Clone, Copy, Default)]
pub struct NodeState {
    /// `None` while the node counts as dead. A node always counts itself as alive.
    pub alive_since: Option<Moment>,
    /// Whether its machine has refused a connection since its last packet. A firewall can do that too, so
    /// safety must not depend on it.
    pub has_crashed: bool,
    pub is_stopping: bool,
    pub is_short_of_disk: bool,
    pub is_disk_hung: bool,
    pub account: crate::account::Account,
    /// By lane: when it last said that a large packet from this node was still arriving.
    pub receiving_at: [Option<Moment>; Lane::ALL.len()],
    /// Whether it is across a wide area, where a large packet takes long.
    pub is_far: bool,
    /// Whether it says that it is too slow to lead.
    pub is_too_slow: bool,
}

impl Topology {
    pub fn new(map: Arc<ClusterMap>, mut removed: BTreeSet<NodeId>) -> Topology {
        let shown = map.removed();
        let unmapped_removals: Vec<NodeId> = removed.difference(&shown).copied().collect();
        removed.extend(shown);
        Topology {
            is_metadata_group_lost: map.is_stopped(METADATA_GROUP, &removed),
            needs_arranging: !unmapped_removals.is_empty() || map.needs_arranging(),
            directory: Arc::new(map.directory()),
            first_slots: map.first_slots(),
            unmapped_removals,
            removed,
            map,
        }
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.map.node(node).is_some() && !self.removed.contains(&node)
    }

    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.map.node_ids().filter(|node| !self.removed.contains(node))
    }
}
