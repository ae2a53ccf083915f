//! Which node sits in which of a group's slots, and how a slot changes hands.
//!
//! Raft's own membership changes are not used. A group has *slots*, and the map says who sits in
//! each. To the other replicas a new replica is the old one restarted, which the rule in `recovery`
//! already makes safe whatever its disk holds:
//!
//! - If the old replica is alive, it stops and sends its replica over. The slot was down for a while.
//! - If it is being removed and does not answer, the new one waits until the group's other replicas
//!   each hold all that the old one may have helped to commit, and then starts empty. Until then the
//!   old disk is not given up, and a node that was only paused can still send its replica.
//! - If it has been removed by force, the new one starts empty at once. The slot lost its disk.
//!
//! Each change raises the group's *epoch*, and a replica answers a rejoining peer only in its own
//! epoch. So by the time that the new replica takes part, all the others have stored a map by which
//! they ignore the old one; and a node that starts from an old map gets no answers until it has the
//! new. One slot of a group changes at a time.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_place::PlaceId;

use super::{ClusterMap, METADATA_GROUP, NodeId, REPLICAS_MAX};
use crate::interface::Status;
use crate::packet::Incarnation;

/// What has become of a group's slots since the cluster was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotAssignment {
    /// The version of the map in which a slot last changed hands.
    pub epoch: u64,
    /// The version in which the group last began from nothing.
    pub founded: u64,
    /// Until the newcomer has rejoined.
    pub arrival: Option<Arrival>,
    /// For a place that was added, until a slot changes hands: the runs of its nodes that began before
    /// the place existed. They cannot have forgotten anything of it, so they need not rejoin.
    #[serde(default)]
    pub first_runs: [Option<Incarnation>; REPLICAS_MAX],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub node: NodeId,
    /// Who sat there before. Nobody did if the group is growing.
    pub from: Option<NodeId>,
    /// The other replicas each hold all that `from` may have helped to commit, so the newcomer need
    /// not wait for its replica.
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

    /// Whether the group cannot go on as it is seated. One of two slots is so when either is removed,
    /// though the other has all that was committed.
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

    /// The groups that may be lost if the node's disk is given up now. `statuses` are those of the nodes
    /// that are up. The disks of all others count as gone too, and so do replicas that were emptied.
    pub fn groups_at_risk<'a>(
        &self,
        node: NodeId,
        statuses: impl IntoIterator<Item = &'a Status>,
    ) -> BTreeSet<PlaceId> {
        let up: BTreeMap<NodeId, &Status> = statuses.into_iter().map(|it| (it.node, it)).collect();
        let removed = self.removed();
        let is_at_risk = |place: &PlaceId| {
            let is_gone = |it: &NodeId| {
                *it == node
                    || removed.contains(it)
                    || up.get(it).is_none_or(|status| status.emptied.contains(place))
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

    /// Whether a group that was the node's alone has since taken in a newcomer. That needs the node's
    /// answer or its replica, which it gives only once it has the map that slots the newcomer.
    pub fn has_needed(&self, node: NodeId, place: PlaceId) -> bool {
        let (replicas, arrival) = (self.replicas(place), self.slot_assignment(place).arrival);
        let has_settled = arrival.is_none() && !replicas.is_empty() && replicas != [node];
        (has_settled || replicas.len() > 2) && !self.removed().contains(&node)
    }

    /// Gives the node the slot of `from`, or a new one.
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
