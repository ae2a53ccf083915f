//! Decides which replica slots move next, and to which nodes. The decision depends only on the map and
//! on the nodes' recent reports, so a new coordinator can continue where another stopped.
//!
//! The moves are, in order of urgency:
//!
//! 1. A removed node's slots are refilled.
//! 2. A group with too few slots grows.
//! 3. A leaving node's slots move to other nodes.
//! 4. A joining node takes slots until it has its share.
//!
//! A move makes one replica unavailable for a while, so only the first kind may begin while another of
//! the group's nodes is down. A node that is leaving and silent therefore loses a slot only in a group
//! whose other replicas are all *sound* (up and recovered), and it is removed only once no group needs
//! its disk. No group loses its quorum, however many nodes are leaving and however wrong the
//! coordinator is about which nodes are up.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_place::PlaceId;

use super::{
    Arrival, ClusterMap, METADATA_GROUP, Membership, NodeId, REPLICAS_MAX, SlotAssignment,
};
use crate::Position;

/// The most slots that move at once, not counting moves that wait for a node that is down.
const ARRIVALS_MAX: usize = 32;

/// How far the map's version jumps when the metadata group is founded again. Removed nodes may have
/// held newer maps that the founder never saw, and the new version must be higher than theirs.
const FOUNDING_VERSION_GAP: u64 = 1000;

/// A node's report to the coordinator. The node sends it only once everything in it has been synced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub map_version: u64,
    pub removed: BTreeSet<NodeId>,
    /// The groups in which the node has a slot and has not finished recovery.
    pub unsettled: BTreeSet<PlaceId>,
    /// Where the node's log ends, for each group in which it has recovered and in which a slot is
    /// moving.
    pub logs: BTreeMap<PlaceId, LogEnds>,
    /// Whether it has yet to report launches of a lost place, of which it may hold the only trace.
    pub has_salvage: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEnds {
    /// Where the replica's log ended at some time after it began to ignore the slot's old replica.
    /// So this covers every entry that the two of them committed together.
    pub fenced: Position,
    /// Where the synced part of the log ends now.
    pub synced: Position,
}

/// What the coordinator knows beyond the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub removed: BTreeSet<NodeId>,
    /// The reports of the nodes that are up.
    pub reports: BTreeMap<NodeId, Report>,
}

/// How many of the places' slots a node has, and for how many places it is the preferred leader.
#[derive(Clone, Copy, Default)]
struct Load {
    slots: usize,
    leads: usize,
}

impl ClusterMap {
    pub fn needs_arranging(&self) -> bool {
        let wanted = self.slots_wanted();
        let is_amiss = |place| {
            let replicas = self.replicas(place);
            replicas.len() < wanted || replicas.iter().any(|node| !self.membership(*node).stays())
        };
        let is_passing = |it: Membership| it == Membership::Joining || it.is_leaving();
        self.arrivals().next().is_some()
            || self.nodes.iter().any(|node| is_passing(node.membership))
            || self.groups().any(is_amiss)
    }

    pub(super) fn arrange(&mut self, survey: &Survey) {
        self.mark_removed(&survey.removed);
        self.note_returns(survey);
        let removed = self.removed();
        for (place, arrival) in self.arrivals().collect::<Vec<_>>() {
            let is_over = self.is_sound(survey, place, arrival.node);
            let mut ends = arrival.from.into_iter().chain([arrival.node]);
            let may_start_empty = arrival.may_start_empty
                || (ends.any(|node| self.is_leaving_in_silence(survey, node))
                    && self.do_others_hold_everything(survey, place, arrival.node));
            self.slot_assignments.entry(place.0).or_default().arrival =
                (!is_over).then_some(Arrival { may_start_empty, ..arrival });
        }
        let mut loads = self.loads();
        let is_going = |(place, _): &(PlaceId, Arrival)| {
            self.replicas(*place).iter().all(|node| survey.reports.contains_key(node))
        };
        for _ in self.arrivals().filter(is_going).count()..ARRIVALS_MAX {
            let Some((place, arrival)) = self.next_arrival(survey, &removed, &loads) else { break };
            self.slot(place, arrival);
            loads = self.loads();
        }
        self.conclude_memberships(survey, &loads);
    }

    /// Returns a map with a new metadata group, which has one slot and then grows. `self` must be the
    /// newest map that any node has.
    pub fn with_metadata_group_refounded(
        &self,
        at: NodeId,
        removed: &BTreeSet<NodeId>,
    ) -> ClusterMap {
        let version = self.version + FOUNDING_VERSION_GAP;
        let mut next = ClusterMap { version, metadata_replicas: vec![at], ..self.clone() };
        next.mark_removed(removed);
        next.slot_assignments.insert(
            METADATA_GROUP.0,
            SlotAssignment { epoch: version, founded: version, ..SlotAssignment::default() },
        );
        next
    }

    /// Chooses the replicas of a new place. A node that is down is chosen only if the others are too
    /// few, or share a host.
    pub(super) fn choose_replicas(
        &self,
        region: Option<&str>,
        is_up: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let (loads, mut chosen) = (self.loads(), Vec::new());
        for slot in 0..self.slots_wanted() {
            let best_of = |up| {
                let candidates = self.staying().filter(|node| is_up(*node) == up);
                self.best_node(candidates, region, &chosen, slot, &loads)
            };
            let best = [true, false].into_iter().filter_map(best_of);
            let best = best.min_by_key(|node| self.sharers_of_host(*node, &chosen));
            chosen.extend(best);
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

    /// Notes which presumed-dead nodes have returned. Only a report with the current map's version
    /// proves that the node was heard after it was presumed dead.
    fn note_returns(&mut self, survey: &Survey) {
        for (node, report) in &survey.reports {
            if self.membership(*node) == Membership::PresumedDead
                && report.map_version >= self.version
            {
                self.nodes[node.0 as usize].membership = Membership::Leaving;
            }
        }
    }

    fn staying(&self) -> impl Iterator<Item = NodeId> {
        self.node_ids().filter(|node| self.membership(*node).stays())
    }

    fn slots_wanted(&self) -> usize {
        self.staying().count().min(REPLICAS_MAX)
    }

    fn loads(&self) -> Vec<Load> {
        let mut loads = vec![Load::default(); self.nodes.len()];
        for (slot, node) in self.places.iter().flat_map(|it| it.replicas.iter().enumerate()) {
            loads[node.0 as usize].slots += 1;
            loads[node.0 as usize].leads += usize::from(slot == 0);
        }
        loads
    }

    /// The node's report, if the node is up and knows the group's current replicas.
    fn report_on<'a>(
        &self,
        survey: &'a Survey,
        place: PlaceId,
        node: NodeId,
    ) -> Option<&'a Report> {
        survey.reports.get(&node).filter(|report| {
            self.membership(node) != Membership::Removed
                && report.map_version >= self.slot_assignment(place).epoch
        })
    }

    fn is_sound(&self, survey: &Survey, place: PlaceId, node: NodeId) -> bool {
        self.report_on(survey, place, node).is_some_and(|it| !it.unsettled.contains(&place))
    }

    fn is_leaving_in_silence(&self, survey: &Survey, node: NodeId) -> bool {
        self.membership(node).is_leaving() && !survey.reports.contains_key(&node)
    }

    /// Whether each replica but the newcomer's holds every entry that the slot's old replica helped to
    /// commit. Once that is true it stays true, so it does not matter how old the survey is.
    fn do_others_hold_everything(&self, survey: &Survey, place: PlaceId, newcomer: NodeId) -> bool {
        let others = self.replicas(place).iter().filter(|node| **node != newcomer);
        let log_of = |node: &NodeId| self.report_on(survey, place, *node)?.logs.get(&place);
        let Some(logs) = others.map(log_of).collect::<Option<Vec<_>>>() else { return false };
        let needed = logs.iter().map(|log| log.fenced).max();
        needed.is_some_and(|needed| logs.iter().all(|log| log.synced >= needed))
    }

    fn can_lose_a_slot(&self, survey: &Survey, place: PlaceId) -> bool {
        let is_sound = |node: &NodeId| self.is_sound(survey, place, *node);
        self.slot_assignment(place).arrival.is_none() && self.replicas(place).iter().all(is_sound)
    }

    /// The slot of a node that is leaving and silent, if the group can go on without it.
    fn silent_slot(&self, survey: &Survey, place: PlaceId) -> Option<usize> {
        let replicas = self.replicas(place);
        let slot = replicas.iter().position(|node| self.is_leaving_in_silence(survey, *node))?;
        // Unless the new node may start empty, its replica may still be on the slot's previous node.
        let is_free = (self.slot_assignment(place).arrival)
            .is_none_or(|arrival| arrival.node == replicas[slot] && arrival.may_start_empty);
        let is_sound =
            |node: &NodeId| *node == replicas[slot] || self.is_sound(survey, place, *node);
        (is_free && replicas.len() > 1 && replicas.iter().all(is_sound)).then_some(slot)
    }

    fn next_arrival(
        &self,
        survey: &Survey,
        removed: &BTreeSet<NodeId>,
        loads: &[Load],
    ) -> Option<(PlaceId, Arrival)> {
        let fill = |place, slot: usize| {
            let mut others = self.replicas(place).to_vec();
            let from = (slot < others.len()).then(|| others.remove(slot));
            // A node that has not heard that it lost an earlier slot here would keep its old replica.
            let up = self.staying().filter(|it| self.report_on(survey, place, *it).is_some());
            let node = self.best_node(up, self.region_of_place(place), &others, slot, loads)?;
            Some((place, Arrival::new(node, from)))
        };
        let refill = |place| {
            let slot = self.replicas(place).iter().position(|node| removed.contains(node))?;
            let arrival = self.slot_assignment(place).arrival;
            let is_free = arrival.is_none_or(|it| it.node == self.replicas(place)[slot]);
            (is_free && !self.is_beyond_repair(place, removed)).then(|| fill(place, slot))?
        };
        let wanted = self.slots_wanted();
        let grow_or_hand_on = |place| {
            let replicas = self.replicas(place);
            let leaving = replicas.iter().position(|node| !self.membership(*node).stays());
            fill(place, (replicas.len() < wanted).then_some(replicas.len()).or(leaving)?)
        };
        let sound = || self.groups().filter(|place| self.can_lose_a_slot(survey, *place));
        let mut joining = self.node_ids().filter(|node| {
            self.membership(*node) == Membership::Joining && survey.reports.contains_key(node)
        });
        (self.groups().find_map(refill))
            .or_else(|| self.groups().find_map(|it| fill(it, self.silent_slot(survey, it)?)))
            .or_else(|| sound().find_map(grow_or_hand_on))
            .or_else(|| {
                joining.find_map(|node| {
                    let known = sound().filter(|it| self.report_on(survey, *it, node).is_some());
                    self.slot_to_take(node, known, loads)
                })
            })
    }

    fn best_node(
        &self,
        candidates: impl Iterator<Item = NodeId>,
        region: Option<&str>,
        others: &[NodeId],
        slot: usize,
        loads: &[Load],
    ) -> Option<NodeId> {
        candidates.filter(|node| self.may_hold_replica(region, *node, others)).min_by_key(|node| {
            let Load { slots, leads } = loads[node.0 as usize];
            let sharers =
                (self.sharers_of_region(*node, others), self.sharers_of_host(*node, others));
            (sharers, if slot == 0 { leads } else { 0 }, slots)
        })
    }

    /// Chooses a slot for a joining node to take. Each such move makes the loads more even, or spreads
    /// the metadata group over more regions, so the moves come to an end.
    fn slot_to_take(
        &self,
        node: NodeId,
        among: impl Iterator<Item = PlaceId>,
        loads: &[Load],
    ) -> Option<(PlaceId, Arrival)> {
        let own = loads[node.0 as usize];
        let is_near =
            |it| it == METADATA_GROUP || self.region_of_place(it) == self.region_of_node(node);
        let open = among.filter(|it| is_near(*it) && !self.replicas(*it).contains(&node));
        let slots = open.flat_map(|it| (0..self.replicas(it).len()).map(move |slot| (it, slot)));
        let ranked = slots.filter_map(|(place, slot)| {
            let mut others = self.replicas(place).to_vec();
            let from = others.remove(slot);
            let theirs = loads[from.0 as usize];
            let is_fair = match place {
                METADATA_GROUP => {
                    self.sharers_of_region(node, &others) < self.sharers_of_region(from, &others)
                }
                _ => theirs.slots > own.slots + 1 && (slot > 0 || theirs.leads > own.leads + 1),
            };
            let is_as_safe =
                self.sharers_of_host(node, &others) <= self.sharers_of_host(from, &others);
            let rank = (if slot == 0 { theirs.leads } else { 0 }, theirs.slots, Reverse(place));
            (is_fair && is_as_safe).then_some((rank, place, from))
        });
        ranked.max().map(|(_, place, from)| (place, Arrival::new(node, Some(from))))
    }

    /// Whether the node is leaving and has no replicas left. Such a node is never given a slot again.
    pub fn is_drained(&self, node: NodeId) -> bool {
        self.membership(node).is_leaving()
            && self.is_still(node)
            && self.groups_at(node).next().is_none()
    }

    fn is_still(&self, node: NodeId) -> bool {
        self.arrivals().all(|(_, it)| it.node != node && it.from != Some(node))
    }

    /// A node that does not yet know of the latest loss cannot say whether it has launches to report.
    fn may_have_salvage(&self, survey: &Survey, node: NodeId) -> bool {
        let report = survey.reports.get(&node);
        report.is_some_and(|it| it.has_salvage || it.map_version < self.directory_version)
    }

    fn conclude_memberships(&mut self, survey: &Survey, loads: &[Load]) {
        let is_growing = self.groups().any(|it| self.replicas(it).len() < self.slots_wanted());
        for node in self.node_ids() {
            let has_its_share =
                || !is_growing && self.slot_to_take(node, self.groups(), loads).is_none();
            let next = match self.membership(node) {
                Membership::Joining if self.is_still(node) && has_its_share() => Membership::Member,
                _ if self.is_drained(node) && !self.may_have_salvage(survey, node) => {
                    Membership::Removed
                }
                unchanged => unchanged,
            };
            self.nodes[node.0 as usize].membership = next;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Edit, NodeEntry};

    #[test]
    fn a_node_that_answers_is_removed_only_once_it_has_reported_the_launches_of_lost_places() {
        let entry = |number| NodeEntry {
            name: format!("n{number}"),
            host: format!("host-{number}"),
            peer_address: String::new(),
            http_address: String::new(),
            membership: Membership::Member,
            region: None,
        };
        // This node has no replicas, so nothing else holds up its removal.
        let node = NodeId(8);
        let mut map = ClusterMap::new((0..9).map(entry).collect(), 2, 1);
        for edit in [Edit::DrainNode(node), Edit::DeclareLost(PlaceId(0))] {
            map = map.edited(&edit).unwrap().unwrap();
        }
        let is_removed = |map_version, has_salvage| {
            let report = Report { map_version, has_salvage, ..Report::default() };
            let mut next = map.clone();
            next.arrange(&Survey { reports: [(node, report)].into(), ..Survey::default() });
            next.membership(node) == Membership::Removed
        };
        assert!(!is_removed(map.version, true));
        assert!(!is_removed(map.version - 1, false));
        assert!(is_removed(map.version, false));
    }
}
