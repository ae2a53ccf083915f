//! Replica slots: which nodes hold a group's replicas, and what a group loses without some of them.
//!
//! A group has up to three *slots*, and the map assigns a node to each. Only one slot of a group moves
//! at a time. `configuration.rs` explains how it moves, and `arrange.rs` decides when.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_place::PlaceId;

use super::{ClusterMap, METADATA_GROUP, NodeId, REPLICAS_MAX};
use crate::{Arrival, Configuration, Incarnation, Stage};

/// How a group's slots have changed since the cluster was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotAssignment {
    /// The version of the map in which the group's [`Configuration`] last changed, or in which the
    /// group was created.
    pub epoch: u64,
    /// The version in which the group last began from nothing.
    pub founded: u64,
    /// The move that is in progress. It ends when the new replica has recovered.
    pub arrival: Option<Arrival>,
    /// A newcomer whose slot began to move on before it had recovered, for as long as it has that slot and has
    /// still not recovered.
    pub unfilled: Option<NodeId>,
    /// For a place that was added later, the incarnations of its nodes that were running before the
    /// place was born. They cannot have lost any of its data, so they skip recovery. Cleared in the
    /// next epoch.
    #[serde(default)]
    pub first_runs: [Option<Incarnation>; REPLICAS_MAX],
}

impl ClusterMap {
    pub fn slot_assignment(&self, place: PlaceId) -> SlotAssignment {
        self.slot_assignments.get(&place.0).copied().unwrap_or_default()
    }

    pub fn configuration(&self, place: PlaceId) -> Configuration {
        let SlotAssignment { epoch, arrival, .. } = self.slot_assignment(place);
        Configuration { epoch, replicas: self.replicas(place).to_vec(), arrival }
    }

    /// The nodes that have a replica of the group: those with a slot, and any newcomer.
    pub fn members(&self, place: PlaceId) -> impl Iterator<Item = NodeId> + '_ {
        let replicas = self.replicas(place);
        let newcomer = self.slot_assignment(place).arrival.map(|arrival| arrival.node);
        replicas.iter().copied().chain(newcomer.filter(|node| !replicas.contains(node)))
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
        let configuration = self.configuration(place);
        configuration.has_lost_a_quorum(|node| {
            removed.contains(&node) || configuration.lacks_a_removed_disk(node, removed)
        })
    }

    /// Whether the group cannot continue in its current configuration. This includes a group of two with
    /// one node removed, even though the other node has everything that was committed.
    pub fn is_stopped(&self, place: PlaceId, removed: &BTreeSet<NodeId>) -> bool {
        let is_half_a_pair = |voters: &Vec<NodeId>| {
            voters.len() == 2 && voters.iter().any(|node| removed.contains(node))
        };
        self.configuration(place).sets_of_voters().iter().any(is_half_a_pair)
            || self.is_beyond_repair(place, removed)
    }

    /// Whether a group loses data or, if it is the metadata group, its quorum, when these nodes are gone.
    pub fn is_lost_without(&self, place: PlaceId, gone: &BTreeSet<NodeId>) -> bool {
        match place {
            METADATA_GROUP => self.is_stopped(place, gone),
            _ => self.is_beyond_repair(place, gone),
        }
    }

    /// The groups that may be lost if the node's disk is given up now. `up` has the nodes that are up,
    /// each with the groups whose replicas have yet to recover. Any of those may have an old disk, so they
    /// count as gone too, and so do the disks of all other nodes.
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
                    || up.get(it).is_none_or(|unsettled| unsettled.contains(place))
            };
            let source = self.slot_assignment(*place).arrival.and_then(|arrival| arrival.from);
            let gone = self.members(*place).chain(source).filter(is_gone).collect();
            self.is_lost_without(*place, &gone) && !self.is_lost_without(*place, &removed)
        };
        let groups =
            self.groups().filter(|it| !removed.contains(&node) && self.depends_on(*it, node));
        groups.filter(is_at_risk).collect()
    }

    /// Whether the node is a member of the group, or had a slot whose new replica has yet to recover.
    pub fn depends_on(&self, place: PlaceId, node: NodeId) -> bool {
        self.members(place).any(|member| member == node)
            || self.slot_assignment(place).arrival.is_some_and(|arrival| arrival.from == Some(node))
    }

    /// Whether the node is the group's only member.
    pub fn is_alone_in(&self, place: PlaceId, node: NodeId) -> bool {
        self.members(place).eq([node])
    }

    /// Whether a group that had only this node has since given another node a vote. That requires a
    /// barrier, which this node commits only once it has a map with the other member.
    pub fn has_needed(&self, node: NodeId, place: PlaceId) -> bool {
        let voters = self.configuration(place).sets_of_voters().concat();
        let has_another_voter = voters.iter().any(|voter| *voter != node);
        has_another_voter && !self.removed().contains(&node)
    }

    /// Whether the node has yet to report that it has recovered, since it came to the group.
    pub fn is_new_in(&self, place: PlaceId, node: NodeId) -> bool {
        let SlotAssignment { arrival, unfilled, .. } = self.slot_assignment(place);
        arrival.is_some_and(|arrival| arrival.node == node) || unfilled == Some(node)
    }

    /// The epoch of any configuration that begins in the map that is being made.
    pub(super) fn next_epoch(&self) -> u64 {
        self.version + 1
    }

    pub(super) fn configure(&mut self, place: PlaceId, configuration: Configuration) {
        let Configuration { epoch, replicas, arrival } = configuration;
        let before = self.slot_assignment(place);
        let overtaken =
            before.arrival.filter(|it| it.stage == Stage::Recovering && arrival.is_some());
        let mut unfilled = overtaken.map(|it| it.node).into_iter().chain(before.unfilled);
        let unfilled = unfilled.find(|node| replicas.contains(node));
        // The host that stands in for a chosen one is not chosen, so the old one can take the slot back when it returns.
        let has_left = |host| replicas.first().is_none_or(|first| !self.is_on(*first, host));
        if self.chosen_host(place, 0).is_some_and(has_left) {
            self.places[place.0 as usize].has_chosen_host = false;
        }
        match place {
            METADATA_GROUP => self.metadata_replicas = replicas,
            _ => self.places[place.0 as usize].replicas = replicas,
        }
        let slot_assignment = self.slot_assignments.entry(place.0).or_default();
        (slot_assignment.epoch, slot_assignment.arrival) = (epoch, arrival);
        (slot_assignment.first_runs, slot_assignment.unfilled) = (Default::default(), unfilled);
    }
}

impl Configuration {
    /// The sets of which a quorum needs a majority each.
    fn sets_of_voters(&self) -> Vec<Vec<NodeId>> {
        let incoming = self.is_joint().then(|| self.final_replicas());
        [self.replicas.clone()].into_iter().chain(incoming).collect()
    }

    /// Whether something committed may have been only on the disks that are gone.
    pub fn has_lost_a_quorum(&self, is_gone: impl Fn(NodeId) -> bool) -> bool {
        let is_quorum_gone = |voters: &Vec<NodeId>| {
            voters.iter().filter(|node| is_gone(**node)).count() > voters.len() / 2
        };
        self.sets_of_voters().iter().any(is_quorum_gone)
    }

    /// Whether the node took its slot from one that was removed by force, and has yet to recover what
    /// that disk held.
    pub fn lacks_a_removed_disk(&self, node: NodeId, removed: &BTreeSet<NodeId>) -> bool {
        let arrival = self.arrival.filter(|it| it.node == node && self.pending().is_none());
        arrival.and_then(|arrival| arrival.from).is_some_and(|from| removed.contains(&from))
    }
}
