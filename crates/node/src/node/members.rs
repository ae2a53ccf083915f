//! Removing nodes, and the coordinator's part in moving replica slots.
//!
//! A removal is an edit of the map. The coordinator then moves each of the node's slots as soon as that
//! is safe (`map::arrange`). That needs the other replicas to serve. One that has restarted may be waiting
//! for the node, and never stops waiting by itself, because its own disk may be an old copy. Only a *forced
//! removal* ends that wait, by giving up the node's disk permanently. It needs no quorum, because every
//! packet carries the news and each node stores it.
//!
//! While slots need to move, or a node asks for it (`outages.rs`), the coordinator runs a *survey*: it asks every node for a report, and
//! edits the map according to the reports. If the metadata group itself has lost a quorum of its disks,
//! the first remaining node runs the survey instead. Once all nodes have the same map and know of the
//! removals, which silence the old metadata group, that node founds a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_map::{Edit, METADATA_GROUP, NodeId, Report, Survey};
use waypoint_place::{Moment, PlaceId};

use super::Node;
use crate::disk::{BlobKey, GroupId, Room, Write};
use crate::interface::{Output, Response};
use crate::packet::{Item, Packet};
use crate::replica::{Trouble, UNFIT_FOR};

/// A larger cluster is surveyed less often, so that the coordinator's work does not grow with it.
const REPORTS_PER_INTERVAL_MAX: usize = 64;
/// The interval at which a node contacts others in search of a newer map grows by one step for this
/// many nodes. Any one answer is usually enough, and when all nodes start together, each contact opens
/// a new connection.
const NODES_PER_CONTACT_INTERVAL: usize = 32;
const CONTACT_INTERVALS_MAX: usize = 16;
/// How long loss recovery waits for a silent node that had a replica of the lost place.
const SALVAGE_SILENCE_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Members {
    /// The latest report from each node that is not silent.
    reports: BTreeMap<NodeId, Report>,
    /// For each node that owes a report: when it was first asked for it, and by when it should answer.
    unanswered: BTreeMap<NodeId, (Moment, Moment)>,
    /// The newcomers whose moves have stalled, and when that was last reported.
    stalled_at: BTreeMap<(PlaceId, NodeId), Moment>,
    survey_at: Moment,
    /// When all the nodes were last asked, and when those that had not answered were.
    asked_at: Option<Moment>,
    asked_again_at: Moment,
    /// Another node has asked for a survey, which runs until this time even if no slot needs to move.
    survey_wanted_until: Moment,
    /// How many nodes this one has contacted in search of a newer map.
    nodes_contacted: usize,
    /// How many times `ask_again_after` has passed since the last of those contacts.
    intervals_since_contact: usize,
    introduce_at: Moment,
}

impl Node {
    pub(super) fn force_removal(&mut self, node: NodeId, may_lose: &BTreeSet<PlaceId>) -> Response {
        if let Err(error) =
            self.topology.map.check_forced_removal(node, &self.topology.removed, may_lose)
        {
            return Response::EditRefused(error);
        }
        self.learn_removals(&[node]);
        Response::Map(self.topology.map.clone())
    }

    pub(super) fn learn_removals(&mut self, nodes: &[NodeId]) {
        let is_news = |it: &NodeId| {
            self.topology.map.node(*it).is_some() && !self.topology.removed.contains(it)
        };
        let news: Vec<NodeId> = nodes.iter().copied().filter(is_news).collect();
        if news.is_empty() {
            return;
        }
        self.drain_replicas();
        let removed: BTreeSet<NodeId> =
            self.topology.removed.iter().chain(&news).copied().collect();
        let data = postcard::to_stdvec(&removed).expect("writing to a vector cannot fail");
        self.writer.write(Write::PutBlob { key: BlobKey::Removed, data: data.into() });
        self.adopt(self.topology.map.clone(), removed);
        self.handle_removals(news);
        self.regroup();
    }

    pub(super) fn handle_removals(&mut self, news: impl IntoIterator<Item = NodeId>) {
        for node in news {
            if node == self.me {
                self.outputs.push(Output::Removed);
            }
            self.fail_requests_to(node);
            self.handle_death(node);
        }
    }

    /// Contacts the other nodes in turn. If this node's map is very old, none of the neighbours that it
    /// lists may be left to supply a newer one.
    pub(super) fn contact_next_node(&mut self) {
        let intervals = self.topology.map.nodes.len().div_ceil(NODES_PER_CONTACT_INTERVAL);
        self.members.intervals_since_contact += 1;
        if self.members.intervals_since_contact < intervals.min(CONTACT_INTERVALS_MAX) {
            return;
        }
        self.members.intervals_since_contact = 0;
        self.members.nodes_contacted += 1;
        let next =
            (self.me.0 as usize + self.members.nodes_contacted) % self.topology.map.nodes.len();
        self.peers.greet(NodeId(next as u32));
    }

    /// Sends the map, unasked, to silent neighbours that are older than this node. An older node that
    /// has lost its disk may know none of the current nodes, and then it can neither answer them nor
    /// ask for their map.
    pub(super) fn introduce_self(&mut self) {
        if self.topology.map.slot_assignments.is_empty()
            || self.topology.map.is_placeholder()
            || self.now.moment < self.members.introduce_at
        {
            return;
        }
        self.members.introduce_at = self.now.moment + self.settings.introduction_interval;
        let is_unheard = |node: &NodeId| *node < self.me && !self.peers.is_alive(*node);
        for node in self.peers.neighbours().filter(is_unheard).collect::<Vec<_>>() {
            self.peers.send(node, Item::Map(self.topology.map.encode()));
        }
    }

    /// Handles a packet from a node that this node's map does not list yet. Only a map is accepted from
    /// it.
    pub(super) fn handle_introduction(&mut self, from: NodeId, packet: Packet) {
        for item in packet.items {
            if let Item::Map(bytes) = item {
                self.handle_offered_map(from, &bytes);
            }
        }
    }

    /// The survey lasts until after the sender would have asked again.
    pub(super) fn handle_want_survey(&mut self) {
        self.members.survey_wanted_until =
            self.now.moment + self.settings.introduction_interval * 2;
    }

    pub(super) fn handle_want_report(&mut self, from: NodeId) {
        // A report waits for the writes so far, which must include all that it tells of.
        self.drain_replicas();
        let barrier_of =
            |(place, _)| Some((place, self.scheduler.lock(GroupId::from(place))?.barrier()?));
        let view = self.view();
        let moves_that_are = |trouble| {
            let trouble_of =
                |place: PlaceId| self.scheduler.lock(place.into())?.trouble_with_move(&view);
            let moving = self.topology.map.arrivals().map(|(place, _)| place);
            moving.filter(|place| trouble_of(*place) == Some(trouble)).collect()
        };
        let is_lacking =
            |id: &GroupId| self.scheduler.lock(*id).is_some_and(|it| it.may_lack_entries());
        let report = Report {
            unheard: moves_that_are(Trouble::Unheard),
            stalled: moves_that_are(Trouble::Stalled),
            map_version: self.topology.map.version,
            incarnation: self.peers.incarnation(),
            disk: self.disk.id,
            removed: self.topology.removed.clone(),
            unsettled: self.scheduler.recovering().map(GroupId::place).collect(),
            lacking: self.scheduler.recovering().filter(is_lacking).map(GroupId::place).collect(),
            barriers: self.topology.map.arrivals().filter_map(barrier_of).collect(),
            long_down: self.long_down().collect(),
            has_salvage: !self.salvage.is_empty(),
            owes_outcomes: self.owes_outcomes(),
            is_short_of_disk: self.room != Room::Plenty || self.account().is_disk_tight(),
            work: self.work(),
        };
        self.send_once_synced(self.writer.latest(), from, Item::Report(Box::new(report)));
    }

    pub(super) fn handle_report(&mut self, from: NodeId, report: Report) {
        let map = &self.topology.map;
        for (place, arrival) in map.arrivals().filter(|(place, _)| report.stalled.contains(place)) {
            if report.map_version >= map.slot_assignment(place).epoch {
                self.members.stalled_at.insert((place, arrival.node), self.now.moment);
            }
        }
        self.members.unanswered.remove(&from);
        self.members.reports.insert(from, report);
    }

    /// Whether a node that had a replica of a lost place may still send outcomes to the stand-in.
    pub(super) fn awaits_salvaged_outcomes(&self) -> bool {
        let (map, members) = (&self.topology.map, &self.members);
        let is_done = |node: &NodeId| {
            let has_sent =
                |it: &Report| it.map_version >= map.directory_version && !it.owes_outcomes;
            let is_long = |since: &Moment| self.now.moment.since(*since) >= SALVAGE_SILENCE_MAX;
            !self.topology.is_member(*node)
                || members.reports.get(node).is_some_and(has_sent)
                || members.unanswered.get(node).is_some_and(|(_, due)| is_long(due))
        };
        map.loss_recovery.as_ref().is_some_and(|recovery| !recovery.holders.iter().all(is_done))
    }

    pub(super) fn survey_deadline(&self) -> Option<Moment> {
        let is_surveyor = match self.topology.is_metadata_group_lost {
            true => {
                self.topology.members().find(|it| !self.topology.map.is_drained(*it))
                    == Some(self.me)
            }
            false => {
                (self.topology.needs_arranging
                    || self.topology.map.loss_recovery.is_some()
                    || self.now.moment < self.members.survey_wanted_until)
                    && self.scheduler.led().contains(&METADATA_GROUP.into())
            }
        };
        (is_surveyor && !self.topology.map.is_placeholder()).then_some(self.members.survey_at)
    }

    pub(super) fn survey(&mut self) {
        if self.topology.is_metadata_group_lost {
            // The lost metadata group may have told drained nodes to exit without telling any other
            // node.
            let drained = self.topology.members().filter(|it| self.topology.map.is_drained(*it));
            self.learn_removals(&drained.collect::<Vec<_>>());
        }
        let remaining: BTreeSet<NodeId> = self.topology.members().collect();
        self.ask_for_reports(&remaining);
        let (now, settings, members) = (self.now.moment, &self.settings, &mut self.members);
        // A node is silent only if it was asked, and has had time to answer. That time is the longer of
        // the timeouts then and now, since the coordinator's slowdown may have changed.
        let silent_for = |time: Duration| -> BTreeSet<NodeId> {
            let is_late =
                |(at, due): (Moment, Moment)| due.max(at + settings.dead_after) + time <= now;
            members
                .unanswered
                .iter()
                .filter(|(_, it)| is_late(**it))
                .map(|(node, _)| *node)
                .collect()
        };
        let (silent, long_silent) =
            (silent_for(Duration::ZERO), silent_for(settings.presumed_dead_after));
        members.reports.retain(|node, _| remaining.contains(node) && !silent.contains(node));
        members.stalled_at.retain(|_, at| now.since(*at) < settings.stall_after * UNFIT_FOR);
        let overdue = members.unanswered.iter().filter(|(_, (asked_at, _))| *asked_at < now);
        let survey = Survey {
            overdue: overdue.map(|(node, _)| *node).collect(),
            removed: self.topology.removed.clone(),
            silent,
            long_silent,
            reports: members.reports.clone(),
            avoided: members.stalled_at.keys().copied().collect(),
        };
        if self.topology.is_metadata_group_lost {
            return self.refound_metadata_group(&survey, remaining.len());
        }
        let edit = Edit::Arrange(survey);
        if !self.tasks.is_arranging() && matches!(self.topology.map.edited(&edit), Ok(Some(_))) {
            self.begin_edit(edit, None);
        }
    }

    fn ask_for_reports(&mut self, nodes: &BTreeSet<NodeId>) {
        let (now, settings, members) = (self.now.moment, &self.settings, &mut self.members);
        // After a gap in the survey, what a node has or has not said is out of date.
        if now.since(members.survey_at) > settings.dead_after {
            (members.reports, members.unanswered, members.asked_at) = Default::default();
        }
        members.survey_at = now + settings.search_interval;
        members.unanswered.retain(|node, _| nodes.contains(node));
        if members.asked_again_at + settings.ask_again_after <= now {
            members.asked_again_at = now;
            let unanswered = members.unanswered.iter();
            for (node, _) in unanswered.filter(|(_, it)| it.0 + settings.ask_again_after <= now) {
                self.peers.send(*node, Item::WantReport);
                self.peers.suspect(*node);
            }
        }
        let intervals = nodes.len().div_ceil(REPORTS_PER_INTERVAL_MAX) as u32;
        if members.asked_at.is_none_or(|at| at + settings.search_interval * intervals <= now) {
            members.asked_at = Some(now);
            // Many reports take a while to read.
            let due =
                now + settings.dead_after + settings.search_interval * intervals.saturating_sub(1);
            for node in nodes {
                members.unanswered.entry(*node).or_insert((now, due));
                self.peers.send(*node, Item::WantReport);
            }
        }
    }

    fn refound_metadata_group(&mut self, survey: &Survey, remaining: usize) {
        let map = &self.topology.map;
        let agrees = |it: &&Report| it.map_version == map.version && it.removed == survey.removed;
        if survey.reports.values().filter(agrees).count() == remaining {
            let map = map.with_metadata_group_refounded(self.me, self.disk.id, &survey.removed);
            self.forget_loss();
            self.handle_map(&map.encode());
        }
    }
}
