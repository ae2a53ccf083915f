//! Decides which replica slots move next, and to which nodes. The decision depends only on the map and
//! on the nodes' recent reports, so a new coordinator can continue where another stopped.
//!
//! The moves are, in order of urgency:
//!
//! 1. A removed node's slots are refilled.
//! 2. A node that is silent, and is either leaving or has been down for long, is replaced.
//! 3. A group with too few slots grows, and a leaving node's slots move to other nodes.
//! 4. A joining node takes slots until it has its share.
//! 5. A slot leaves a region, zone or host that has another of its group (`crowding.rs`).
//! 6. While agents queue, slots leave the busiest hosts (`spread.rs`).
//!
//! Except for the first kind, a move begins only if the group's other replicas are all *sound* (up and
//! recovered). That only saves starting moves that could not finish. Safety comes from the barriers
//! (`configuration.rs`), so it does not matter how old the reports are, or how wrong the coordinator is
//! about which nodes are up. A leaving node is removed only once no group needs its disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_place::PlaceId;

use super::{
    Arrival, ClusterMap, Configuration, DiskId, Incarnation, METADATA_GROUP, Membership, NodeId,
    REPLICAS_MAX, SlotAssignment, Stage, Work,
};
use crate::spread::Shift;

/// The most slots that move at once, not counting moves that wait for a node that is down. Repairs have a
/// limit of their own, so that no other moves can hold them up.
const ARRIVALS_MAX: usize = 64;

/// No node is marked as down while several are silent and they make up one part in this many of the
/// cluster, or more. The cause is then probably a partition or a power cut, which copying cannot mend,
/// and the other nodes may not have room for all the replicas.
const MASS_OUTAGE_DIVISOR: usize = 3;

/// How far the map's version jumps when the metadata group is founded again. Removed nodes may have
/// held newer maps that the founder never saw, and the new version must be higher than theirs.
const FOUNDING_VERSION_GAP: u64 = 1000;

/// A node's report to the coordinator. The node sends it only once everything in it has been synced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub map_version: u64,
    pub incarnation: Incarnation,
    pub disk: DiskId,
    pub removed: BTreeSet<NodeId>,
    /// The groups in which the node has a replica that has not finished recovery.
    pub unsettled: BTreeSet<PlaceId>,
    /// Those of them whose replicas have no entries, or are known to have lost some.
    pub lacking: BTreeSet<PlaceId>,
    /// The groups that the node leads, and in which it has committed the barrier of the current epoch.
    pub barriers: BTreeMap<PlaceId, Barrier>,
    /// The groups whose newcomers are cut off, as their leaders or the newcomers themselves see it.
    pub unheard: BTreeSet<PlaceId>,
    /// The groups in which that has lasted for long, or whose newcomers have long made no progress.
    pub stalled: BTreeSet<PlaceId>,
    /// The node's neighbours that have been down for long enough to be replaced.
    pub long_down: BTreeSet<NodeId>,
    /// Whether it has yet to report launches of a lost place, of which it may hold the only trace.
    pub has_salvage: bool,
    /// Whether it has yet to give the outcomes of a lost place to its stand-in.
    pub owes_outcomes: bool,
    /// Such a node is given no more replicas.
    pub is_short_of_disk: bool,
    pub work: Work,
}

/// A barrier that is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barrier {
    /// Whether the newcomer has stored it, and so has a full copy. It is also set in the joint stage if the
    /// old replica is excluded, because the leader then hears the newcomer only once that has its slot.
    pub is_at_newcomer: bool,
}

/// What the coordinator knows beyond the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub removed: BTreeSet<NodeId>,
    /// The reports of the nodes that are up.
    pub reports: BTreeMap<NodeId, Report>,
    /// The nodes that have yet to answer an earlier request, and so may have died since their reports.
    pub overdue: BTreeSet<NodeId>,
    /// The nodes that have had time to report, and have not. It is empty when a survey has just begun.
    pub silent: BTreeSet<NodeId>,
    /// Those of them that have been silent for too long to be merely paused or slow.
    pub long_silent: BTreeSet<NodeId>,
    /// The newcomers whose moves have lately stalled. Other nodes are preferred to them.
    pub avoided: BTreeSet<(PlaceId, NodeId)>,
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
            replicas.len() < wanted
                || self.slot_assignment(place).unfilled.is_some()
                || replicas.iter().any(|node| self.must_give_up_slots(*node))
        };
        let is_passing = |it: Membership| it == Membership::Joining || it.is_leaving();
        self.arrivals().next().is_some()
            || !self.founding.unborn.is_empty()
            || self.nodes.iter().any(|node| is_passing(node.membership))
            || self.groups().any(is_amiss)
            || self.crowded_groups().next().is_some()
    }

    pub(super) fn arrange(&mut self, survey: &Survey) {
        let exiting = self.nodes_that_may_exit(survey);
        self.mark_removed(&survey.removed);
        self.mark_removed(&exiting);
        self.note_returns(survey);
        self.note_long_outages(survey);
        self.found_places(survey);
        self.note_fillings(survey);
        for (place, arrival) in self.arrivals().collect::<Vec<_>>() {
            self.advance_move(survey, place, arrival);
        }
        let (removed, mut loads) = (self.removed(), self.loads());
        let is_going = |(place, _): &(PlaceId, Arrival)| {
            let mut needed = self.members(*place).filter(|node| !self.must_give_up_slots(*node));
            needed.all(|node| survey.reports.contains_key(&node))
        };
        let is_repair = |(_, it): &(PlaceId, Arrival)| {
            it.from.is_some_and(|it| removed.contains(&it) || self.is_to_be_replaced(survey, it))
        };
        let mut going = self.arrivals().filter(is_going).count();
        for _ in self.arrivals().filter(is_going).filter(is_repair).count()..ARRIVALS_MAX {
            let Some((place, first)) = self.next_repair(survey, &removed, &loads) else { break };
            self.configure(place, first);
            (loads, going) = (self.loads(), going + 1);
        }
        for _ in going..ARRIVALS_MAX {
            let Some((place, first)) = self.next_move(survey, &loads) else { break };
            self.configure(place, first);
            loads = self.loads();
        }
        self.conclude_joins(survey, &loads);
        self.follow_load(survey);
    }

    fn follow_load(&mut self, survey: &Survey) {
        let is_known = |node| survey.reports.contains_key(&node) || survey.silent.contains(&node);
        let is_calm = self.loss_recovery.is_none() && self.backup.is_none();
        if !is_calm || self.needs_arranging() || !self.staying().all(is_known) {
            return;
        }
        let work = survey.reports.iter().map(|(node, report)| (*node, &report.work)).collect();
        let may_take = |place, node| {
            self.may_begin_move(survey, place) && self.can_take_replica(survey, place, node)
        };
        for Shift { place, from, to } in self.spread(&work, ARRIVALS_MAX, may_take) {
            self.configure(place, self.with_learner(place, to, Some(from)));
        }
    }

    /// Returns a map with a new metadata group, which has one slot and then grows. `self` must be the
    /// newest map that any node has.
    pub fn with_metadata_group_refounded(
        &self,
        at: NodeId,
        disk: DiskId,
        removed: &BTreeSet<NodeId>,
    ) -> ClusterMap {
        let version = self.version + FOUNDING_VERSION_GAP;
        let mut next = ClusterMap { version, metadata_replicas: vec![at], ..self.clone() };
        next.mark_removed(removed);
        next.founding.name(METADATA_GROUP, at, disk);
        next.slot_assignments.insert(
            METADATA_GROUP.0,
            SlotAssignment { epoch: version, founded: version, ..SlotAssignment::default() },
        );
        next
    }

    /// Chooses the replicas of a new place. A node that is down is chosen only if the others are too
    /// few, or share a zone or a host.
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
            let best = best.min_by_key(|node| self.crowding(*node, &chosen));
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

    /// Notes which nodes have returned. For one that is presumed dead, only a report with the current
    /// map's version proves that it was heard after it was presumed dead.
    fn note_returns(&mut self, survey: &Survey) {
        for (node, report) in &survey.reports {
            let was_down = self.down.remove(node);
            let next = match self.membership(*node) {
                Membership::PresumedDead if report.map_version >= self.version => {
                    Membership::Leaving
                }
                Membership::Member if was_down => Membership::Joining,
                _ => continue,
            };
            self.nodes[node.0 as usize].membership = next;
        }
    }

    fn note_fillings(&mut self, survey: &Survey) {
        for (place, assignment) in self.slot_assignments.clone() {
            if assignment.unfilled.is_some_and(|node| self.is_sound(survey, PlaceId(place), node)) {
                self.slot_assignments
                    .insert(place, SlotAssignment { unfilled: None, ..assignment });
            }
        }
    }

    /// Marks the nodes that a neighbour has found down for long, and that the coordinator cannot hear
    /// either. Nodes that have been replaced already do not count towards a mass outage.
    fn note_long_outages(&mut self, survey: &Survey) {
        self.down = &self.down - &self.removed();
        let is_replaced =
            |it: &NodeId| self.down.contains(it) && self.groups_at(*it).next().is_none();
        let in_use: BTreeSet<NodeId> = self.staying().filter(|it| !is_replaced(it)).collect();
        let silent = &in_use & &survey.silent;
        if silent.len() == 1 || silent.len() * MASS_OUTAGE_DIVISOR < in_use.len() {
            let named = survey.reports.values().flat_map(|report| &report.long_down);
            self.down.extend(named.filter(|node| silent.contains(node)));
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
        let replicas = self.place_ids().map(|place| self.configuration(place).final_replicas());
        for (slot, node) in replicas.flat_map(|replicas| replicas.into_iter().enumerate()) {
            loads[node.0 as usize].slots += 1;
            loads[node.0 as usize].leads += usize::from(slot == 0);
        }
        loads
    }

    /// The node's report, if the node is up and knows the group's current configuration.
    fn report_on<'a>(
        &self,
        survey: &'a Survey,
        place: PlaceId,
        node: NodeId,
    ) -> Option<&'a Report> {
        survey.reports.get(&node).filter(|report| {
            self.membership(node) != Membership::Removed
                && self.founding.is_born(place)
                && report.map_version >= self.slot_assignment(place).epoch
        })
    }

    fn reports_on<'a>(
        &self,
        survey: &'a Survey,
        place: PlaceId,
    ) -> impl Iterator<Item = &'a Report> {
        self.members(place).filter_map(move |node| self.report_on(survey, place, node))
    }

    fn is_sound(&self, survey: &Survey, place: PlaceId, node: NodeId) -> bool {
        self.report_on(survey, place, node).is_some_and(|it| !it.unsettled.contains(&place))
    }

    /// A node that does not know the current epoch may still have a replica from an earlier one, which
    /// would not recover before it took part.
    fn can_take_replica(&self, survey: &Survey, place: PlaceId, node: NodeId) -> bool {
        self.report_on(survey, place, node).is_some_and(|report| !report.is_short_of_disk)
    }

    fn are_others_sound(&self, survey: &Survey, place: PlaceId, except: Option<NodeId>) -> bool {
        let mut others = self.replicas(place).iter().filter(|node| Some(**node) != except);
        others.all(|node| self.is_sound(survey, place, *node))
    }

    pub(super) fn must_give_up_slots(&self, node: NodeId) -> bool {
        !self.membership(node).stays() || self.down.contains(&node)
    }

    /// Whether the node's slots are to move without its help.
    fn is_to_be_replaced(&self, survey: &Survey, node: NodeId) -> bool {
        self.must_give_up_slots(node) && survey.silent.contains(&node)
    }

    /// Whether the slot is to move without its node's help. That includes a newcomer that has the slot, and
    /// is cut off from the replicas from which it should recover, or cannot be filled by them.
    fn is_slot_to_be_replaced(&self, survey: &Survey, place: PlaceId, node: NodeId) -> bool {
        let is_stranded = self.configuration(place).newcomer() == Some(node)
            && self.reports_on(survey, place).any(|it| it.stalled.contains(&place))
            && self.is_alone_unsettled(survey, place, node);
        is_stranded || self.is_to_be_replaced(survey, node)
    }

    /// Whether the node is up and has yet to recover, while the other replicas are sound.
    fn is_alone_unsettled(&self, survey: &Survey, place: PlaceId, node: NodeId) -> bool {
        self.report_on(survey, place, node).is_some_and(|it| it.unsettled.contains(&place))
            && self.are_others_sound(survey, place, Some(node))
    }

    /// Takes a move to its next stage, or ends or cancels it, if the reports call for
    /// that.
    fn advance_move(&mut self, survey: &Survey, place: PlaceId, arrival: Arrival) {
        let (current, epoch) = (self.configuration(place), self.next_epoch());
        let cancelled = self.after_cancelling(survey, place, arrival);
        let Arrival { node, from, stage } = arrival;
        let is_removed = |member| self.membership(member) == Membership::Removed;
        let is_newcomer_sound = self.is_sound(survey, place, node);
        let mut others = current.members().filter(|member| Some(*member) != from);
        let has_a_copy = |voter| {
            !survey.overdue.contains(voter)
                && survey.reports.get(voter).is_some_and(|it| !it.lacking.contains(&place))
        };
        let next = match stage {
            Stage::Recovering if is_newcomer_sound => {
                Configuration { arrival: None, ..current.clone() }
            }
            Stage::Recovering => return,
            // Cancelling would delete what may be the last copy, and help no replica.
            _ if !current.replicas.iter().any(has_a_copy) && !is_removed(node) => return,
            _ if current.members().any(is_removed) || self.must_give_up_slots(node) => cancelled,
            _ if self.reports_on(survey, place).any(|it| it.stalled.contains(&place)) => cancelled,
            Stage::Learning if self.may_advance(survey, place, arrival) => {
                current.at_stage(epoch, Stage::Joint)
            }
            Stage::Joint if self.may_advance(survey, place, arrival) => {
                current.at_stage(epoch, Stage::Recovering)
            }
            // Another slot must move first.
            _ if others.clone().any(|it| self.is_to_be_replaced(survey, it)) => cancelled,
            // The newcomer cannot vote, so the old voters are better off without it.
            Stage::Joint if !is_newcomer_sound && others.any(|it| survey.silent.contains(&it)) => {
                cancelled
            }
            Stage::Joint if self.is_newcomer_shut_out(survey, place, arrival) => cancelled,
            // A restarted voter would wait for the learner's answer. In the metadata group it would then be
            // too late to cancel.
            _ if survey.silent.contains(&node)
                && (place == METADATA_GROUP || !self.are_others_sound(survey, place, None)) =>
            {
                cancelled
            }
            _ => return,
        };
        self.configure(place, next);
    }

    /// The configuration that follows if the move is cancelled. A slot that was leaving a replica which has yet to
    /// recover goes straight to another node. That may be a stranded newcomer, which the map would otherwise forget.
    fn after_cancelling(&self, survey: &Survey, place: PlaceId, arrival: Arrival) -> Configuration {
        let is_stranded = |node: &NodeId| {
            arrival.from == Some(*node) && self.is_alone_unsettled(survey, place, *node)
        };
        let slot = self.replicas(place).iter().position(is_stranded);
        let next = slot.and_then(|slot| self.move_slot(survey, place, slot, &self.loads()));
        let epoch = self.next_epoch();
        next.unwrap_or(Configuration { epoch, arrival: None, ..self.configuration(place) })
    }

    /// Whether the leader has nothing more for a newcomer that has yet to recover, while the old replica is in
    /// service. If the others have excluded that one, they will fill the newcomer only as a learner.
    fn is_newcomer_shut_out(&self, survey: &Survey, place: PlaceId, arrival: Arrival) -> bool {
        let report = |node| self.report_on(survey, place, node);
        let mut barriers = self.reports_on(survey, place).filter_map(|it| it.barriers.get(&place));
        barriers.any(|barrier| barrier.is_at_newcomer)
            && report(arrival.node).is_some_and(|it| it.unsettled.contains(&place))
            && arrival.from.and_then(report).is_some()
    }

    /// Whether the stage's barrier is committed, and either the newcomer has its copy or there is no
    /// point in waiting for that, because the old replica is not in service.
    fn may_advance(&self, survey: &Survey, place: PlaceId, arrival: Arrival) -> bool {
        // A short pause must not cost the group its third copy.
        let is_gone = |node| {
            self.membership(node) == Membership::PresumedDead
                || self.down.contains(&node)
                || survey.long_silent.contains(&node)
        };
        let is_old_replica_out =
            arrival.from.is_some_and(|it| self.is_to_be_replaced(survey, it) && is_gone(it))
                && self.are_others_sound(survey, place, arrival.from)
                && survey.reports.contains_key(&arrival.node);
        // A newcomer that is cut off gets the slot only as a last resort, after it has stalled once.
        if self.reports_on(survey, place).any(|it| it.unheard.contains(&place))
            && !(is_old_replica_out && survey.avoided.contains(&(place, arrival.node)))
        {
            return false;
        }
        let barrier_at = |node| self.report_on(survey, place, node)?.barriers.get(&place);
        self.members(place).filter_map(barrier_at).any(|barrier| {
            is_old_replica_out
                || (barrier.is_at_newcomer && self.is_sound(survey, place, arrival.node))
        })
    }

    fn may_begin_move(&self, survey: &Survey, place: PlaceId) -> bool {
        self.slot_assignment(place).arrival.is_none() && self.are_others_sound(survey, place, None)
    }

    /// A replica that is cut off from both others never recovers, and they can commit the barriers alone.
    fn may_hand_on(&self, survey: &Survey, place: PlaceId, node: NodeId) -> bool {
        let is_spare = self.replicas(place).len() == REPLICAS_MAX
            && self.report_on(survey, place, node).is_some();
        self.slot_assignment(place).arrival.is_none()
            && self.are_others_sound(survey, place, is_spare.then_some(node))
    }

    /// Chooses the next move away from a node that is gone, and returns its first configuration.
    fn next_repair(
        &self,
        survey: &Survey,
        removed: &BTreeSet<NodeId>,
        loads: &[Load],
    ) -> Option<(PlaceId, Configuration)> {
        (self.groups().find_map(|it| Some((it, self.refill(survey, it, removed, loads)?)))).or_else(
            || self.groups().find_map(|it| Some((it, self.replace_silent(survey, it, loads)?))),
        )
    }

    /// Chooses the next of the other moves.
    fn next_move(&self, survey: &Survey, loads: &[Load]) -> Option<(PlaceId, Configuration)> {
        let wanted = self.slots_wanted();
        let grow_or_hand_on = |place| {
            let replicas = self.replicas(place);
            let may_leave = |node: &NodeId| {
                !self.membership(*node).stays() && self.may_hand_on(survey, place, *node)
            };
            let may_grow = replicas.len() < wanted && self.may_begin_move(survey, place);
            let slot =
                may_grow.then_some(replicas.len()).or(replicas.iter().position(may_leave))?;
            Some((place, self.move_slot(survey, place, slot, loads)?))
        };
        let sound = || self.groups().filter(|place| self.may_begin_move(survey, *place));
        let mut joining = self.node_ids().filter(|node| {
            self.membership(*node) == Membership::Joining && survey.reports.contains_key(node)
        });
        let for_members = self.groups().find_map(grow_or_hand_on).or_else(|| {
            joining.find_map(|node| {
                let known = sound().filter(|it| self.can_take_replica(survey, *it, node));
                let known = known.filter(|it| !survey.avoided.contains(&(*it, node)));
                let (place, from) = self.slot_to_take(node, known, loads)?;
                Some((place, self.with_learner(place, node, Some(from))))
            })
        });
        for_members.or_else(|| self.next_move_to_spread(survey, loads))
    }

    fn next_move_to_spread(
        &self,
        survey: &Survey,
        loads: &[Load],
    ) -> Option<(PlaceId, Configuration)> {
        let mut ways = self.ways_to_spread().filter(|it| self.may_begin_move(survey, it.0));
        ways.find_map(|(place, slot, takers)| {
            let mut others = self.replicas(place).to_vec();
            let from = others.remove(slot);
            let able = takers.into_iter().filter(|node| {
                self.can_take_replica(survey, place, *node)
                    && !survey.avoided.contains(&(place, *node))
            });
            let node = self.best_node(able, self.region_of_place(place), &others, slot, loads)?;
            Some((place, self.with_learner(place, node, Some(from))))
        })
    }

    /// The first slot whose node passes the test, unless another slot of the group is moving. A newcomer
    /// that has its slot can be replaced before it has recovered.
    fn free_slot(&self, place: PlaceId, test: impl Fn(NodeId) -> bool) -> Option<usize> {
        let arrival = self.slot_assignment(place).arrival;
        let is_free = |node: NodeId| arrival.is_none_or(|arrival| arrival.node == node);
        self.replicas(place).iter().position(|node| is_free(*node) && test(*node))
    }

    /// Gives away a slot whose disk was given up by force. If its new node is replaced in turn before it
    /// has recovered, the slot still lacks that disk.
    fn refill(
        &self,
        survey: &Survey,
        place: PlaceId,
        removed: &BTreeSet<NodeId>,
        loads: &[Load],
    ) -> Option<Configuration> {
        let is_second_try = |node| {
            self.is_slot_to_be_replaced(survey, place, node)
                && self.configuration(place).lacks_a_removed_disk(node, removed)
        };
        let slot = self.free_slot(place, |node| removed.contains(&node) || is_second_try(node))?;
        let first = self.move_slot(survey, place, slot, loads)?;
        let mut last = first.at_stage(first.epoch, Stage::Recovering);
        if is_second_try(self.replicas(place)[slot]) {
            last.arrival.as_mut()?.from = self.slot_assignment(place).arrival?.from;
        }
        (!self.is_beyond_repair(place, removed)).then_some(last)
    }

    /// Moves a slot whose node is silent. A group of two can commit no barrier without that node, so it
    /// waits, unless the operator has said that the node is dead. Its disk then counts as the group's one
    /// bad disk, and the other replica has every committed entry.
    fn replace_silent(
        &self,
        survey: &Survey,
        place: PlaceId,
        loads: &[Load],
    ) -> Option<Configuration> {
        let replicas = self.replicas(place);
        let slot =
            self.free_slot(place, |node| self.is_slot_to_be_replaced(survey, place, node))?;
        if replicas.len() == 1 || !self.are_others_sound(survey, place, Some(replicas[slot])) {
            return None;
        }
        let first = self.move_slot(survey, place, slot, loads)?;
        let is_dead = self.membership(replicas[slot]) == Membership::PresumedDead;
        match replicas.len() {
            2 => is_dead.then(|| first.at_stage(first.epoch, Stage::Recovering)),
            _ => Some(first),
        }
    }

    /// Chooses a node for the slot, which may be a new one, and returns the move's first configuration.
    fn move_slot(
        &self,
        survey: &Survey,
        place: PlaceId,
        slot: usize,
        loads: &[Load],
    ) -> Option<Configuration> {
        let mut others = self.replicas(place).to_vec();
        let from = (slot < others.len()).then(|| others.remove(slot));
        let troubled: BTreeSet<NodeId> = survey.avoided.iter().map(|(_, node)| *node).collect();
        let trouble = |node| {
            u8::from(troubled.contains(&node)) + u8::from(survey.avoided.contains(&(place, node)))
        };
        let best_with = |level| {
            let up = self.staying().filter(|it| self.can_take_replica(survey, place, *it));
            let up = up.filter(|it| Some(*it) != from && trouble(*it) == level);
            let (host, region) = (self.chosen_host(place, slot), self.region_of_place(place));
            let (there, elsewhere): (Vec<_>, _) =
                up.partition(|node| host.is_some_and(|it| self.is_on(*node, it)));
            let best =
                |nodes: Vec<_>| self.best_node(nodes.into_iter(), region, &others, slot, loads);
            best(there).or_else(|| best(elsewhere))
        };
        let node = (0..=2).find_map(best_with)?;
        Some(self.with_learner(place, node, from))
    }

    fn with_learner(&self, place: PlaceId, node: NodeId, from: Option<NodeId>) -> Configuration {
        let arrival = Some(Arrival { node, from, stage: Stage::Learning });
        Configuration { epoch: self.next_epoch(), arrival, ..self.configuration(place) }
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
            (self.crowding(*node, others), if slot == 0 { leads } else { 0 }, slots)
        })
    }

    /// Chooses a slot for a joining node to take, and returns its group and its present node. Each such
    /// move spreads a group over more zones or hosts, or the metadata group over more regions, or else makes the
    /// loads more even. None undoes a spread, so the moves come to an end.
    fn slot_to_take(
        &self,
        node: NodeId,
        among: impl Iterator<Item = PlaceId>,
        loads: &[Load],
    ) -> Option<(PlaceId, NodeId)> {
        let own = loads[node.0 as usize];
        let is_near =
            |it| self.spans_regions(it) || self.region_of_place(it) == self.region_of_node(node);
        let open = among.filter(|it| is_near(*it) && !self.replicas(*it).contains(&node));
        let slots = open.flat_map(|it| (0..self.replicas(it).len()).map(move |slot| (it, slot)));
        let ranked = slots.filter_map(|(place, slot)| {
            let mut others = self.replicas(place).to_vec();
            let from = others.remove(slot);
            let theirs = loads[from.0 as usize];
            let (then, now) = (self.crowding(node, &others), self.crowding(from, &others));
            let is_fair = match self.spans_regions(place) {
                true => then.region < now.region,
                false => theirs.slots > own.slots + 1 && (slot > 0 || theirs.leads > own.leads + 1),
            };
            // Of two replicas in one zone or on one host, the one that is not the preferred leader moves.
            let is_safer = then < now && slot > 0;
            let leads = if slot == 0 { theirs.leads } else { 0 };
            let rank = (is_safer, leads, theirs.slots, Reverse(place));
            let may_go = self.chosen_host(place, slot).is_none_or(|it| self.is_on(node, it));
            (is_safer || (is_fair && then <= now && may_go)).then_some((rank, place, from))
        });
        ranked.max().map(|(_, place, from)| (place, from))
    }

    /// Whether the node would take more slots if it were joining.
    pub fn lacks_its_share(&self, node: NodeId) -> bool {
        let still = self.groups().filter(|place| self.slot_assignment(*place).arrival.is_none());
        self.slot_to_take(node, still, &self.loads()).is_some()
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

    /// The drained nodes that can be removed. This map must first have reached a node that stays outside
    /// the metadata group, or else every node that is up. If that group were lost just after a node had
    /// exited, and nobody knew that it was drained, the others would wait for it to found a new group.
    fn nodes_that_may_exit(&self, survey: &Survey) -> BTreeSet<NodeId> {
        let has_map =
            |node| survey.reports.get(&node).is_some_and(|it| it.map_version >= self.version);
        let mut awaited = self.node_ids().filter(|it| self.membership(*it) != Membership::Removed);
        let is_known =
            self.staying().any(|it| has_map(it) && !self.metadata_replicas.contains(&it))
                || awaited.all(|node| has_map(node) || survey.silent.contains(&node));
        let may_exit =
            |node: &NodeId| self.is_drained(*node) && !self.may_have_salvage(survey, *node);
        self.node_ids().filter(|node| is_known && may_exit(node)).collect()
    }

    /// A node that has some replicas does without the slots to which its moves have stalled.
    fn conclude_joins(&mut self, survey: &Survey, loads: &[Load]) {
        let is_growing = self.groups().any(|it| self.replicas(it).len() < self.slots_wanted());
        for node in self.node_ids() {
            let is_open = |place: &PlaceId| {
                !survey.avoided.contains(&(*place, node)) || self.groups_at(node).next().is_none()
            };
            if self.membership(node) == Membership::Joining
                && !is_growing
                && self.is_still(node)
                && self.slot_to_take(node, self.groups().filter(is_open), loads).is_none()
            {
                self.nodes[node.0 as usize].membership = Membership::Member;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Edit, NodeEntry};

    /// Nine nodes and two places. The metadata group is on n0, n3 and n6, and n8 has no replicas.
    fn nine_nodes() -> ClusterMap {
        let entry = |number| NodeEntry {
            name: format!("n{number}"),
            host: format!("host-{number}"),
            peer_address: String::new(),
            http_address: String::new(),
            membership: Membership::Member,
            region: None,
            zone: None,
        };
        ClusterMap::new((0..9).map(entry).collect(), 2, 1)
    }

    #[test]
    fn a_node_lacks_its_share_only_if_it_could_take_a_slot() {
        let nodes = nine_nodes().nodes;
        assert!(ClusterMap::new(nodes.clone(), 3, 1).lacks_its_share(NodeId(8)));
        assert!(!ClusterMap::new(nodes, 9, 1).lacks_its_share(NodeId(8)));
    }

    #[test]
    fn only_a_voter_or_a_forced_removal_ends_a_move_whose_newcomer_may_have_the_last_copy() {
        let (place, node, mut map) = (PlaceId(0), NodeId(8), nine_nodes());
        let voter = map.replicas(place)[0];
        map.configure(place, map.with_learner(place, node, Some(voter)));
        map.down.insert(node);
        let is_cancelled = |survey: Survey| {
            let mut next = map.clone();
            next.arrange(&survey);
            next.configuration(place).newcomer().is_none()
        };
        assert!(!is_cancelled(Survey::default()));
        assert!(is_cancelled(Survey { removed: [node].into(), ..Survey::default() }));
        let reports = [(voter, Report::default())].into();
        let survey = Survey { reports, ..Survey::default() };
        assert!(!is_cancelled(Survey { overdue: [voter].into(), ..survey.clone() }));
        assert!(is_cancelled(survey));
    }

    #[test]
    fn a_newcomer_stays_new_until_it_has_recovered_even_if_a_move_from_it_is_cancelled() {
        let (place, node, mut map) = (PlaceId(0), NodeId(8), nine_nodes());
        map.configure(
            place,
            map.with_learner(place, node, Some(NodeId(2))).at_stage(1, Stage::Recovering),
        );
        map.configure(place, map.with_learner(place, NodeId(7), Some(node)));
        assert!(map.is_new_in(place, node));
        map.configure(place, Configuration { arrival: None, ..map.configuration(place) });
        assert!(map.is_new_in(place, node) && map.needs_arranging());
        let report = Report { map_version: 2, ..Report::default() };
        map.arrange(&Survey { reports: [(node, report)].into(), ..Survey::default() });
        assert!(!map.is_new_in(place, node) && !map.needs_arranging());
    }

    #[test]
    fn a_node_that_answers_is_removed_only_once_it_has_reported_the_launches_of_lost_places() {
        let (node, mut map) = (NodeId(8), nine_nodes());
        for edit in [Edit::DrainNode(node), Edit::DeclareLost(PlaceId(0))] {
            map = map.edited(&edit).unwrap().unwrap();
        }
        let is_removed = |map_version, has_salvage| {
            let report = Report { map_version, has_salvage, ..Report::default() };
            let (mut next, silent) = (map.clone(), (0..8).map(NodeId).collect());
            next.arrange(&Survey { reports: [(node, report)].into(), silent, ..Survey::default() });
            next.membership(node) == Membership::Removed
        };
        assert!(!is_removed(map.version, true));
        assert!(!is_removed(map.version - 1, false));
        assert!(is_removed(map.version, false));
    }

    #[test]
    fn a_drained_node_is_removed_only_once_that_is_known_outside_the_metadata_group() {
        let map = nine_nodes().edited(&Edit::DrainNode(NodeId(8))).unwrap().unwrap();
        let is_removed = |informed: &[u32]| {
            let map_version = |node: NodeId| map.version - u64::from(!informed.contains(&node.0));
            let report =
                |node| (node, Report { map_version: map_version(node), ..Report::default() });
            let mut next = map.clone();
            next.arrange(&Survey {
                reports: map.node_ids().map(report).collect(),
                ..Survey::default()
            });
            next.membership(NodeId(8)) == Membership::Removed
        };
        assert!(!is_removed(&[0, 3, 6, 8]));
        assert!(is_removed(&[0, 1]));
    }
}
