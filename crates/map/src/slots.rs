//! Replica slots: which nodes hold a group's replicas, and how a replica moves to another node.
//!
//! Raft's own protocol for membership changes is not used. Instead, a group has up to three *slots*,
//! and the map assigns a node to each. When a slot moves, the other replicas treat the new replica as
//! if the old one had restarted. The rule in `recovery` already makes that safe, whatever its disk
//! holds. There are three cases:
//!
//! - If the old node is alive, it stops its replica and sends the data to the new node. To the group,
//!   the slot was down for a while.
//! - If the old node is being removed and does not answer, the new node waits until each other replica
//!   holds everything that the old one may have helped to commit, and then starts empty. Until then the
//!   old disk is not given up, and a node that was only paused can still send its replica.
//! - If the old node has been removed by force, the new node starts empty at once. To the group, the
//!   slot lost its disk.
//!
//! Each move raises the group's *epoch*, and a replica answers a recovering peer only if their epochs
//! are equal. So by the time that the new replica takes part, all the others have stored a map that
//! makes them ignore the old one. A node that starts from an old map gets no answers until it has the
//! new map. Only one slot of a group moves at a time.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_place::PlaceId;

use super::{ClusterMap, METADATA_GROUP, NodeId, REPLICAS_MAX};
use crate::Incarnation;

/// How a group's slots have changed since the cluster was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotAssignment {
    /// The version of the map in which a slot last moved, or in which the group was created.
    pub epoch: u64,
    /// The version in which the group last began from nothing.
    pub founded: u64,
    /// The move that is in progress. It ends when the new replica has recovered.
    pub arrival: Option<Arrival>,
    /// For a place that was added later, the incarnations of its nodes that were running before the
    /// place existed. They cannot have lost any of its data, so they skip recovery. Cleared when a slot
    /// moves.
    #[serde(default)]
    pub first_runs: [Option<Incarnation>; REPLICAS_MAX],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub node: NodeId,
    /// The slot's previous node, or `None` if the group is growing.
    pub from: Option<NodeId>,
    /// Whether each other replica holds everything that `from` may have helped to commit, so that the
    /// new node need not wait for the old replica.
    #[serde(default)]
    pub may_start_empty: bool,
}

impl Arrival {
    pub(super) fn new(node: NodeId, from: Option<NodeId>) -> Arrival {
        Arrival { node, from, may_start_empty: false }
    }
}

impl ClusterMap {
    pub fn slot_assignment(&self, place: PlaceId) -> SlotAssignment {
        self.slot_assignments.get(&place.0).copied().unwrap_or_default()
    }

    /// Every group that has replicas, the metadata group first.
    pub fn groups(&self) -> impl Iterator<Item = PlaceId> {
        [METADATA_GROUP]
            .into_iter()
            .chain(self.place_ids().filter(|it| !self.replicas(*it).is_empty()))
    }

    pub fn arrivals(&self) -> impl Iterator<Item = (PlaceId, Arrival)> {
        self.slot_assignments.iter().filter_map(|(place, it)| Some((PlaceId(*place), it.arrival?)))
    }

    /// Whether so many of the group's disks are gone that something committed may be on none.
    pub fn is_beyond_repair(&self, place: PlaceId, removed: &BTreeSet<NodeId>) -> bool {
        let (replicas, arrival) = (self.replicas(place), self.slot_assignment(place).arrival);
        let came_from = |node| arrival.filter(|it| it.node == node).map(|it| it.from);
        let is_gone = |node: &&NodeId| {
            removed.contains(node)
                || came_from(**node).flatten().is_some_and(|from| removed.contains(&from))
        };
        let is_quorum_gone =
            |slots: &[NodeId]| slots.iter().filter(is_gone).count() > slots.len() / 2;
        // A new slot is the last, and may hold nothing yet.
        let is_growing = arrival.is_some_and(|arrival| arrival.from.is_none());
        let earlier = &replicas[..replicas.len().saturating_sub(usize::from(is_growing))];
        is_quorum_gone(replicas) || is_quorum_gone(earlier)
    }

    /// Whether the group cannot continue with its current slots. This includes a group of two with one
    /// node removed, even though the other node has everything that was committed.
    pub fn is_stopped(&self, place: PlaceId, removed: &BTreeSet<NodeId>) -> bool {
        let replicas = self.replicas(place);
        let is_half_a_pair = replicas.len() == 2 && replicas.iter().any(|it| removed.contains(it));
        is_half_a_pair || self.is_beyond_repair(place, removed)
    }

    /// Whether a group loses data or, if it is the metadata group, its quorum, when these nodes are gone.
    pub fn is_lost_without(&self, place: PlaceId, gone: &BTreeSet<NodeId>) -> bool {
        match place {
            METADATA_GROUP => self.is_stopped(place, gone),
            _ => self.is_beyond_repair(place, gone),
        }
    }

    /// The groups that may be lost if the node's disk is given up now. `up` has the nodes that are up,
    /// each with the groups whose replicas it started empty. Those replicas count as gone too, and so do
    /// the disks of all other nodes.
    pub fn groups_at_risk<'a>(
        &self,
        node: NodeId,
        up: impl IntoIterator<Item = (NodeId, &'a [PlaceId])>,
    ) -> BTreeSet<PlaceId> {
        let up: BTreeMap<NodeId, &[PlaceId]> = up.into_iter().collect();
        let removed = self.removed();
        let is_at_risk = |place: &PlaceId| {
            let is_gone = |it: &NodeId| {
                *it == node
                    || removed.contains(it)
                    || up.get(it).is_none_or(|emptied| emptied.contains(place))
            };
            let source = self.slot_assignment(*place).arrival.and_then(|arrival| arrival.from);
            let gone =
                self.replicas(*place).iter().copied().chain(source).filter(is_gone).collect();
            self.is_lost_without(*place, &gone) && !self.is_lost_without(*place, &removed)
        };
        let groups =
            self.groups().filter(|it| !removed.contains(&node) && self.depends_on(*it, node));
        groups.filter(is_at_risk).collect()
    }

    /// Whether the node has a slot in the group, or still holds the replica of one that it had.
    pub fn depends_on(&self, place: PlaceId, node: NodeId) -> bool {
        self.replicas(place).contains(&node)
            || self.slot_assignment(place).arrival.is_some_and(|arrival| arrival.from == Some(node))
    }

    /// Whether a group that had only this node has since admitted another replica. That requires this
    /// node's answer or its replica, which it gives only once it has the map that assigns the new slot.
    pub fn has_needed(&self, node: NodeId, place: PlaceId) -> bool {
        let (replicas, arrival) = (self.replicas(place), self.slot_assignment(place).arrival);
        let has_settled = arrival.is_none() && !replicas.is_empty() && replicas != [node];
        (has_settled || replicas.len() > 2) && !self.removed().contains(&node)
    }

    /// Gives the arriving node the slot of `arrival.from`, or a new slot, and starts a new epoch.
    pub(super) fn slot(&mut self, place: PlaceId, arrival: Arrival) {
        let replicas = match place {
            METADATA_GROUP => &mut self.metadata_replicas,
            _ => &mut self.places[place.0 as usize].replicas,
        };
        match replicas.iter_mut().find(|node| Some(**node) == arrival.from) {
            Some(slot) => *slot = arrival.node,
            None => replicas.push(arrival.node),
        }
        let slot_assignment = self.slot_assignments.entry(place.0).or_default();
        (slot_assignment.epoch, slot_assignment.arrival) = (self.version + 1, Some(arrival));
        slot_assignment.first_runs = Default::default();
    }
}
