//! Which node sits in which of a group's seats, and how a seat changes hands.
//!
//! Raft's own membership changes are not used. A group has *seats*, and the map says who sits in
//! each. To the other replicas a new occupant is the old one restarted, which the rule in `rejoin`
//! already makes safe whatever its disk holds:
//!
//! - If the old occupant is alive, it stops and sends its replica over. The seat was down for a while.
//! - If it has been removed, the new one starts empty. The seat lost its disk.
//!
//! Each change raises the group's *epoch*, and a replica answers a rejoining peer only in its own
//! epoch. So by the time that the new occupant takes part, all the others have stored a map by which
//! they ignore the old one; and a node that starts from an old map gets no answers until it has the
//! new. One seat of a group changes at a time.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use waypoint_place::PlaceId;

use super::{ClusterMap, KEEPER, NodeId};

/// What has become of a group's seats since the cluster was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    /// The version of the map in which a seat last changed hands.
    pub epoch: u64,
    /// The version in which the group last began from nothing.
    pub founded: u64,
    /// Until the newcomer has rejoined.
    pub arrival: Option<Arrival>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub node: NodeId,
    /// Who sat there before. Nobody did if the group is growing.
    pub from: Option<NodeId>,
}

impl ClusterMap {
    pub fn seating(&self, place: PlaceId) -> Seating {
        self.seatings.get(&place.0).copied().unwrap_or_default()
    }

    /// Every group that has replicas, the keeper first.
    pub fn groups(&self) -> impl Iterator<Item = PlaceId> {
        [KEEPER].into_iter().chain(self.place_ids().filter(|it| !self.replicas(*it).is_empty()))
    }

    pub fn arrivals(&self) -> impl Iterator<Item = (PlaceId, Arrival)> {
        self.seatings.iter().filter_map(|(place, it)| Some((PlaceId(*place), it.arrival?)))
    }

    /// Whether so many of the group's disks are gone that something committed may be on none.
    pub fn is_beyond_repair(&self, place: PlaceId, removed: &BTreeSet<NodeId>) -> bool {
        let (replicas, arrival) = (self.replicas(place), self.seating(place).arrival);
        let came_from = |node| arrival.filter(|it| it.node == node).map(|it| it.from);
        let is_gone = |node: &&NodeId| {
            removed.contains(node)
                || came_from(**node).flatten().is_some_and(|from| removed.contains(&from))
        };
        let is_quorum_gone =
            |seats: &[NodeId]| seats.iter().filter(is_gone).count() > seats.len() / 2;
        // A new seat is the last, and may hold nothing yet.
        let is_growing = arrival.is_some_and(|arrival| arrival.from.is_none());
        let earlier = &replicas[..replicas.len().saturating_sub(usize::from(is_growing))];
        is_quorum_gone(replicas) || is_quorum_gone(earlier)
    }

    /// Whether the group cannot go on as it is seated. One of two seats is so when either is removed,
    /// though the other has all that was committed.
    pub fn is_stopped(&self, place: PlaceId, removed: &BTreeSet<NodeId>) -> bool {
        let replicas = self.replicas(place);
        let is_half_a_pair = replicas.len() == 2 && replicas.iter().any(|it| removed.contains(it));
        is_half_a_pair || self.is_beyond_repair(place, removed)
    }

    /// Whether a group that was the node's alone has since taken in a newcomer. That needs the node's
    /// answer or its replica, which it gives only once it has the map that seats the newcomer.
    pub fn has_needed(&self, node: NodeId, place: PlaceId) -> bool {
        let (replicas, arrival) = (self.replicas(place), self.seating(place).arrival);
        let has_settled = arrival.is_none() && !replicas.is_empty() && replicas != [node];
        (has_settled || replicas.len() > 2) && !self.removed().contains(&node)
    }

    /// Gives the node the seat of `from`, or a new one.
    pub(super) fn seat(&mut self, place: PlaceId, arrival: Arrival) {
        let replicas = match place {
            KEEPER => &mut self.keepers,
            _ => &mut self.places[place.0 as usize].replicas,
        };
        match replicas.iter_mut().find(|node| Some(**node) == arrival.from) {
            Some(seat) => *seat = arrival.node,
            None => replicas.push(arrival.node),
        }
        let seating = self.seatings.entry(place.0).or_default();
        (seating.epoch, seating.arrival) = (self.version + 1, Some(arrival));
    }
}
