//! Deciding which seats change hands next. It is a function of the map and of what the nodes have
//! lately reported, so any steward can carry on where another stopped.
//!
//! In order of urgency: a removed node's seats are refilled, a group with too few seats grows, a
//! leaving node's seats are handed on, and a joining node takes seats until it has its share. Only
//! the first is begun while one of the group's nodes is down, since a move takes one more away.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_place::PlaceId;

use super::{Arrival, ClusterMap, KEEPER, Membership, NodeId, REPLICAS_MAX, Seating};

/// How many seats change hands at once, not counting those that wait for a node that is down.
const ARRIVALS_MAX: usize = 32;

/// A founder cannot have seen what only removed nodes held, so its version must be clear of theirs.
const FOUNDING_VERSION_GAP: u64 = 1000;

/// What a node says of itself, once it is all on its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub map_version: u64,
    pub removed: BTreeSet<NodeId>,
    /// The groups in which it has a seat and has not yet rejoined.
    pub unsettled: BTreeSet<PlaceId>,
}

/// What the steward knows beyond the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub removed: BTreeSet<NodeId>,
    /// Of the nodes that are up.
    pub reports: BTreeMap<NodeId, Report>,
}

/// How many of the places' seats a node has, and how many of them are first.
#[derive(Clone, Copy, Default)]
struct Load {
    seats: usize,
    leads: usize,
}

impl ClusterMap {
    pub fn needs_arranging(&self) -> bool {
        let wanted = self.seats_wanted();
        let is_amiss = |place| {
            let replicas = self.replicas(place);
            replicas.len() < wanted || replicas.iter().any(|node| !self.membership(*node).stays())
        };
        let is_passing = |it| matches!(it, Membership::Joining | Membership::Leaving);
        self.arrivals().next().is_some()
            || self.nodes.iter().any(|node| is_passing(node.membership))
            || self.groups().any(is_amiss)
    }

    pub(super) fn arrange(&mut self, survey: &Survey) {
        self.mark_removed(&survey.removed);
        let removed = self.removed();
        for (place, arrival) in self.arrivals().collect::<Vec<_>>() {
            if !removed.contains(&arrival.node) && self.has_settled(survey, place, arrival.node) {
                self.seatings.entry(place.0).or_default().arrival = None;
            }
        }
        let mut loads = self.loads();
        let is_going = |(place, _): &(PlaceId, Arrival)| {
            self.replicas(*place).iter().all(|node| survey.reports.contains_key(node))
        };
        for _ in self.arrivals().filter(is_going).count()..ARRIVALS_MAX {
            let Some((place, arrival)) = self.next_arrival(survey, &removed, &loads) else { break };
            self.seat(place, arrival);
            loads = self.loads();
        }
        self.conclude_memberships(&loads);
    }

    /// A new keeper with one seat, which then grows. This must be the newest map that any node has.
    pub(crate) fn with_keeper_refounded(
        &self,
        at: NodeId,
        removed: &BTreeSet<NodeId>,
    ) -> ClusterMap {
        let version = self.version + FOUNDING_VERSION_GAP;
        let mut next = ClusterMap { version, keepers: vec![at], ..self.clone() };
        next.mark_removed(removed);
        next.seatings.insert(KEEPER.0, Seating { epoch: version, founded: version, arrival: None });
        next
    }

    /// For a new place.
    pub(super) fn choose_replicas(&self, region: Option<&str>) -> Vec<NodeId> {
        let (loads, mut chosen) = (self.loads(), Vec::new());
        for seat in 0..self.seats_wanted() {
            chosen.extend(self.best_node(self.staying(), region, &chosen, seat, &loads));
        }
        chosen
    }

    fn mark_removed(&mut self, removed: &BTreeSet<NodeId>) {
        for node in removed {
            if let Some(entry) = self.nodes.get_mut(node.0 as usize) {
                entry.membership = Membership::Removed;
            }
        }
    }

    fn staying(&self) -> impl Iterator<Item = NodeId> {
        self.node_ids().filter(|node| self.membership(*node).stays())
    }

    fn seats_wanted(&self) -> usize {
        self.staying().count().min(REPLICAS_MAX)
    }

    fn loads(&self) -> Vec<Load> {
        let mut loads = vec![Load::default(); self.nodes.len()];
        for (seat, node) in self.places.iter().flat_map(|it| it.replicas.iter().enumerate()) {
            loads[node.0 as usize].seats += 1;
            loads[node.0 as usize].leads += usize::from(seat == 0);
        }
        loads
    }

    fn has_settled(&self, survey: &Survey, place: PlaceId, node: NodeId) -> bool {
        survey.reports.get(&node).is_some_and(|report| {
            report.map_version >= self.seating(place).epoch && !report.unsettled.contains(&place)
        })
    }

    fn can_spare_a_seat(&self, survey: &Survey, place: PlaceId) -> bool {
        let is_sound = |node: &NodeId| {
            self.membership(*node) != Membership::Removed && self.has_settled(survey, place, *node)
        };
        self.seating(place).arrival.is_none() && self.replicas(place).iter().all(is_sound)
    }

    fn next_arrival(
        &self,
        survey: &Survey,
        removed: &BTreeSet<NodeId>,
        loads: &[Load],
    ) -> Option<(PlaceId, Arrival)> {
        let fill = |place, seat: usize| {
            let mut others = self.replicas(place).to_vec();
            let from = (seat < others.len()).then(|| others.remove(seat));
            let up = self.staying().filter(|it| survey.reports.contains_key(it));
            let node = self.best_node(up, self.region_of_place(place), &others, seat, loads)?;
            Some((place, Arrival { node, from }))
        };
        let refill = |place| {
            let seat = self.replicas(place).iter().position(|node| removed.contains(node))?;
            let arrival = self.seating(place).arrival;
            let is_free = arrival.is_none_or(|it| it.node == self.replicas(place)[seat]);
            (is_free && !self.is_beyond_repair(place, removed)).then(|| fill(place, seat))?
        };
        let wanted = self.seats_wanted();
        let grow_or_hand_on = |place| {
            let replicas = self.replicas(place);
            let leaving = replicas.iter().position(|node| !self.membership(*node).stays());
            fill(place, (replicas.len() < wanted).then_some(replicas.len()).or(leaving)?)
        };
        let sound = || self.groups().filter(|place| self.can_spare_a_seat(survey, *place));
        let mut joining = self.node_ids().filter(|node| {
            self.membership(*node) == Membership::Joining && survey.reports.contains_key(node)
        });
        (self.groups().find_map(refill))
            .or_else(|| sound().find_map(grow_or_hand_on))
            .or_else(|| joining.find_map(|node| self.seat_to_take(node, sound(), loads)))
    }

    fn best_node(
        &self,
        candidates: impl Iterator<Item = NodeId>,
        region: Option<&str>,
        others: &[NodeId],
        seat: usize,
        loads: &[Load],
    ) -> Option<NodeId> {
        candidates.filter(|node| self.may_sit(region, *node, others)).min_by_key(|node| {
            let Load { seats, leads } = loads[node.0 as usize];
            let sharers =
                (self.sharers_of_region(*node, others), self.sharers_of_host(*node, others));
            (sharers, if seat == 0 { leads } else { 0 }, seats)
        })
    }

    /// Each seat taken makes the loads more even or the keepers further apart, so the taking ends.
    fn seat_to_take(
        &self,
        node: NodeId,
        among: impl Iterator<Item = PlaceId>,
        loads: &[Load],
    ) -> Option<(PlaceId, Arrival)> {
        let own = loads[node.0 as usize];
        let is_near = |it| it == KEEPER || self.region_of_place(it) == self.region_of_node(node);
        let open = among.filter(|it| is_near(*it) && !self.replicas(*it).contains(&node));
        let seats = open.flat_map(|it| (0..self.replicas(it).len()).map(move |seat| (it, seat)));
        let ranked = seats.filter_map(|(place, seat)| {
            let mut others = self.replicas(place).to_vec();
            let from = others.remove(seat);
            let theirs = loads[from.0 as usize];
            let is_fair = match place {
                KEEPER => {
                    self.sharers_of_region(node, &others) < self.sharers_of_region(from, &others)
                }
                _ => theirs.seats > own.seats + 1 && (seat > 0 || theirs.leads > own.leads + 1),
            };
            let is_as_safe =
                self.sharers_of_host(node, &others) <= self.sharers_of_host(from, &others);
            let rank = (if seat == 0 { theirs.leads } else { 0 }, theirs.seats, Reverse(place));
            (is_fair && is_as_safe).then_some((rank, place, from))
        });
        ranked.max().map(|(_, place, from)| (place, Arrival { node, from: Some(from) }))
    }

    /// Whether it was to leave, and has handed on all that it had. It is never given a seat again.
    pub(crate) fn is_drained(&self, node: NodeId) -> bool {
        self.membership(node) == Membership::Leaving
            && self.is_still(node)
            && self.groups_at(node).next().is_none()
    }

    fn is_still(&self, node: NodeId) -> bool {
        self.arrivals().all(|(_, it)| it.node != node && it.from != Some(node))
    }

    fn conclude_memberships(&mut self, loads: &[Load]) {
        let is_growing = self.groups().any(|it| self.replicas(it).len() < self.seats_wanted());
        for node in self.node_ids() {
            let has_its_share =
                || !is_growing && self.seat_to_take(node, self.groups(), loads).is_none();
            let next = match self.membership(node) {
                Membership::Joining if self.is_still(node) && has_its_share() => Membership::Member,
                Membership::Leaving if self.is_drained(node) => Membership::Removed,
                unchanged => unchanged,
            };
            self.nodes[node.0 as usize].membership = next;
        }
    }
}
