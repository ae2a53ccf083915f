//! Handles packets from other nodes, and passes each item to the part of the node that it is for.

use waypoint_map::{METADATA_GROUP, Membership, NodeId};
use waypoint_place::PlaceId;

use super::Node;
use crate::disk::{GroupId, Room};
use crate::exclusion::Terms;
use crate::interface::{Output, Response};
use crate::net::News;
use crate::now::Now;
use crate::packet::{Item, Lane, Packet, Word};
use crate::replica::{Input, Leadership};

impl Node {
    pub fn handle_packet(&mut self, now: Now, from: NodeId, packet: Packet) {
        self.note_input(now);
        if from == self.me || self.has_foreign_map(from, packet.map_version) {
            return;
        }
        if self.topology.map.node(from).is_none() {
            return self.handle_introduction(from, packet);
        }
        if packet.envelope.is_some_and(|envelope| self.peers.compare_ages(from, &envelope)) {
            return self.outputs.push(Output::Restored);
        }
        if self.room == Room::Full {
            return;
        }
        if self.topology.removed.contains(&from) {
            return self.turn_away(from, &packet);
        }
        let Some(packet) = self.hold_if_early(from, packet) else { return };
        self.counters.packets_received += 1;
        self.compare_maps(from, packet.map_version);
        // With an older map, this node could not tell which nodes took over the removed nodes' slots.
        if packet.map_version <= self.topology.map.version {
            self.learn_removals(&packet.removed);
        }
        let news = packet.envelope.map_or_else(News::default, |envelope| {
            self.peers.handle_envelope(now.moment, from, envelope)
        });
        if let Some(wall_clock) = packet.wall_clock {
            self.peers.handle_wall_clock(now.moment, from, wall_clock);
        }
        if news.has_restarted {
            self.writer.purge_raft_messages(from);
            self.code.purge_parked_raft_messages(from);
            self.post_to_replicas_with(from, Input::PeerRestarted);
        }
        if news.has_revived {
            self.uptimes.greet(now.moment, &mut self.peers, from);
            self.announce_lineage(from);
            self.share_revocations(from);
            self.post_to_replicas_with(from, Input::PeerRevived);
            self.wake_replicas_that_miss_a_peer();
        }
        for item in packet.items {
            if self.must_ignore(packet.map_version, &item) {
                continue;
            }
            // A Raft message for an earlier incarnation relies on promises that this one may have
            // forgotten.
            if news.is_for_me || !item.is_raft() {
                self.peers.hear_directly(now.moment, from, &item);
                self.handle_item(from, item);
            }
        }
        if let Some(timestamps) = packet.timestamps {
            self.peers.handle_timestamps(now.moment, from, timestamps);
        }
        for routed in packet.routed {
            self.counters.relayed += u64::from(routed.path.to != self.me);
            if let Some(routed) = self.peers.handle_routed(now.moment, from, routed)
                && !self.must_ignore(routed.map_version, &routed.item)
            {
                self.handle_item(routed.path.from, routed.item);
            }
        }
    }

    /// Whether the item must not be acted on, because its sender has a map of this version.
    fn must_ignore(&self, map_version: u64, item: &Item) -> bool {
        let map = &self.topology.map;
        match *item {
            // The sender does not know that the metadata group has been founded again.
            Item::Command { at: METADATA_GROUP, .. } => {
                map_version < map.slot_assignment(METADATA_GROUP).founded
            }
            // The newer map may show that this node is no longer new, and so has started from an old disk.
            Item::Question { group, .. }
            | Item::Answer { group, .. }
            | Item::Warranted { group, .. } => {
                map_version > map.version
                    && !self.freshness.is_confirmed_since_start()
                    && map.is_new_in(group.place(), self.me)
            }
            _ => false,
        }
    }

    fn turn_away(&mut self, from: NodeId, packet: &Packet) {
        // The node would believe this and leave for good, so it must not rest on `cluster.json` alone.
        let map = &self.topology.map;
        let is_hearsay = map.is_placeholder() && map.membership(from) == Membership::Removed;
        // Two removed nodes must not tell each other so for ever.
        if !is_hearsay && !packet.items.contains(&Item::Removed) {
            self.peers.send(from, Item::Removed);
        }
    }

    /// A packet from the peer has been arriving for a while, and bytes of it still come. Call it a few times
    /// a second for as long as that lasts.
    pub fn handle_arriving(&mut self, now: Now, peer: NodeId, lane: Lane) {
        self.note_input(now);
        if peer != self.me && self.topology.is_member(peer) {
            self.peers.note_arriving(now.moment, peer);
            self.peers.send(peer, Item::Receiving(lane));
        }
    }

    /// Reports a round trip of the network to the peer. The shortest counts.
    pub fn handle_round_trip(&mut self, peer: NodeId, time: std::time::Duration) {
        self.peers.flows.note_round_trip(peer, time);
    }

    /// Reports that a large packet to or from the peer took so long, while the node's link carried so many bytes that way.
    pub fn handle_transfer(
        &mut self,
        now: Now,
        peer: NodeId,
        bytes: u64,
        taken: std::time::Duration,
    ) {
        self.health.link.note_transfer(now.moment, peer, bytes, taken);
    }

    /// A connection to the peer broke, or could not be made.
    pub fn handle_unreachable(&mut self, now: Now, peer: NodeId) {
        self.note_input(now);
        self.fail_requests_to(peer);
        match self.peers.handle_unreachable(now.moment, peer) {
            true => self.handle_death(peer),
            false => self.router.handle_unreachable(now.moment, peer),
        }
    }

    /// The peer's machine has refused a connection. Call [`Node::handle_unreachable`] too.
    pub fn handle_refused(&mut self, now: Now, peer: NodeId) {
        self.note_input(now);
        if self.peers.note_refused(peer) {
            self.wake_replicas_that_miss_a_peer();
        }
    }

    pub(super) fn handle_death(&mut self, peer: NodeId) {
        self.counters.neighbours_lost += 1;
        self.health.forget(peer);
        self.router.handle_unreachable(self.now.moment, peer);
        self.wake_replicas_that_miss_a_peer();
    }

    /// The groups that this node shares with the peer.
    fn groups_with(&self, peer: NodeId) -> Vec<GroupId> {
        let ids = self.scheduler.ids();
        ids.filter(|id| self.topology.map.members(id.place()).any(|node| node == peer)).collect()
    }

    fn post_to_replicas_with(&mut self, peer: NodeId, input: fn(NodeId) -> Input) {
        self.groups_with(peer).into_iter().for_each(|id| self.scheduler.post(id, input(peer)));
    }

    pub(super) fn handle_item(&mut self, from: NodeId, item: Item) {
        let now = self.now.moment;
        match item {
            Item::Raft { group, epoch, term, message, clock, history } => {
                self.handle_raft(
                    group,
                    Leadership { node: from, epoch, term, history },
                    message,
                    clock,
                );
            }
            Item::Lineage(lineage) => _ = self.check_lineage(from, None, lineage),
            Item::Superseded { lineage, .. } => self.handle_superseded(lineage),
            Item::Question { group, epoch, nonce, has_accepted_loss, lineage } => {
                if !self.check_lineage(from, Some(group), lineage) {
                    return;
                }
                if has_accepted_loss {
                    self.empty_learner(group, epoch);
                }
                self.scheduler.post(group, Input::Question { from, epoch, nonce });
            }
            Item::Answer { group, epoch, nonce, answer, stance, lineage } => {
                let word = Word::Answer { nonce, answer, stance, lineage };
                self.handle_word(from, group, epoch, (word, Terms::default()));
            }
            Item::Exclusion { group, epoch, message } => {
                self.handle_word(from, group, epoch, (Word::Exclusion(message), Terms::default()));
            }
            Item::Warranted { group, epoch, word } => self.handle_word(from, group, epoch, *word),
            Item::Plea { group, nonce, plea } => self.handle_plea(from, group, nonce, plea),
            Item::Ruling { nonce, .. } if nonce != self.nonce => {}
            Item::Ruling { group, ruling, .. } => self.handle_ruling(group, ruling),
            Item::Revocations(shared) => self.handle_revocations(shared),
            Item::OtherHistory { group, epoch, history } => {
                self.scheduler.post(group, Input::OtherHistory { from, epoch, history });
            }
            Item::AcceptLoss { incarnation, .. } if incarnation != self.peers.incarnation() => {}
            Item::AcceptLoss { group, .. } => self.scheduler.post(group, Input::AcceptLoss),
            Item::Place { message, .. }
                if self.topology.directory.listing(message.from).is_none() => {}
            Item::Place { term, message } => {
                self.load.note_message(&message);
                self.router.hear(now, from, self.topology.directory.resolve(message.from), term);
                if let Some(message) = self.scheduler.defer_verdict(now, message.to.into(), message)
                {
                    self.post_to_place(from, message.to, Input::Message { from, term, message });
                }
            }
            Item::Command { call, at, command } => {
                self.load.note_command(&command);
                if let Some(command) = self.take_read((from, call), at, command) {
                    self.post_to_place(from, at, Input::Command { from, call, at, command });
                }
            }
            Item::WantVouch { group, caller } => self.vouch(from, group, caller, true),
            Item::Vouch(vouch) => self.handle_vouch(from, vouch),
            Item::CommandProbe { call, at, attempt } => {
                self.post_to_place(from, at, Input::CommandProbe { from, call, attempt });
            }
            Item::WantCommand { call, .. } if call.incarnation != self.peers.incarnation() => {}
            Item::WantCommand { call, attempt } => {
                self.requests.handle_want_command(call.id, attempt)
            }
            Item::Notice { group, notice } => {
                self.scheduler.post_from_peer(now, group, from, Input::Notice { from, notice })
            }
            Item::Sample { group, lane, .. } => {
                self.scheduler.post(group, Input::Sample { from, lane })
            }
            Item::Receiving(lane) => self.peers.note_receiving(now, from, lane),
            Item::Mark { sent_at, lane, is_echo: false } => {
                self.peers.send(from, Item::Mark { sent_at, lane, is_echo: true });
            }
            Item::Mark { sent_at, lane, .. } => {
                self.peers.flows.handle_echo(now, from, sent_at, lane)
            }
            Item::Reply { call, reply } => self.handle_response(call, Response::Reply(reply)),
            Item::Uptimes(readings) => self.uptimes.hear(now, &readings),
            Item::Hint(hint) => self.hints.add(now, hint),
            Item::WhoLeads(place) => {
                self.test_reach(place);
                self.scheduler.post(place.into(), Input::WhoLeads { from, is_redirect: false });
            }
            Item::Leader { place, term, leader, is_redirect } => {
                if is_redirect {
                    self.router.handle_redirect(now, from, place);
                }
                if let Some(leader) = leader.filter(|node| self.topology.map.node(*node).is_some())
                {
                    self.router.learn(from, place, leader, term);
                }
            }
            Item::WantManifest(hash) => {
                self.code.handle_want_manifest(now, &mut self.peers, from, hash)
            }
            Item::Manifest(manifest) => {
                self.code.handle_manifest(now, &mut self.peers, from, manifest)
            }
            Item::WantModules(hashes) => {
                self.code.handle_want_modules(&mut self.peers, from, hashes)
            }
            Item::Module(bytes) => {
                let size_bytes = bytes.len() as u64;
                if self.code.handle_module(&mut self.writer, bytes) {
                    self.peers.flows.note_arriving(now, from);
                    self.counters.code_fetches += 1;
                    self.counters.code_bytes += size_bytes;
                }
            }
            // The node cannot yet tell which replicas it lacks, so it counts as down.
            Item::WantMap | Item::WantReport | Item::WantStatus(_)
                if self.topology.map.is_placeholder() => {}
            Item::WantMap => self.peers.send(from, Item::Map(self.topology.map.encode())),
            Item::Map(bytes) => self.handle_offered_map(from, &bytes),
            Item::WantSurvey => self.handle_want_survey(),
            Item::Strained => self.handle_strained(),
            Item::WantReport => self.handle_want_report(from),
            Item::Report(report) => self.handle_report(from, *report),
            Item::Removed => self.learn_removals(&[self.me]),
            Item::PathPong { padding, .. } if !padding.is_empty() => self.handle_padded_pong(from),
            Item::PathPing { .. } | Item::PathPong { .. } => {}
            Item::CannotReach(node) => self.router.handle_unreachable(now, node),
            Item::WantStatus(call) => {
                let status = Box::new(self.status());
                self.peers.send(from, Item::Status(call, status));
            }
            Item::Status(call, status) => {
                self.handle_response(call, Response::Status(status));
            }
            Item::WantMetrics { call, since } => {
                let metrics = Box::new(self.metrics(since));
                self.peers.send(from, Item::Metrics(call, metrics));
            }
            Item::Metrics(call, metrics) => {
                self.handle_response(call, Response::NodeMetrics(metrics));
            }
        }
    }

    fn handle_word(
        &mut self,
        from: NodeId,
        group: GroupId,
        epoch: u64,
        (word, terms): (Word, Terms),
    ) {
        let input = match word {
            Word::Answer { nonce, answer, stance, lineage } => {
                if nonce != self.nonce || !self.check_lineage(from, Some(group), lineage) {
                    return;
                }
                let (doubt, terms) = (self.doubt_of_ally(group), Box::new(terms));
                Input::Answer { from, epoch, answer, stance, terms, doubt }
            }
            Word::Exclusion(message) => {
                Input::Exclusion { from, epoch, message, warrants: terms.pledged }
            }
        };
        self.scheduler.post(group, input);
    }

    /// Gives the input to the replica that answers for the place, or tells the sender that it is not
    /// here.
    pub(super) fn post_to_place(&mut self, from: NodeId, at: PlaceId, input: Input) {
        let place = self.topology.directory.resolve(at);
        match self.scheduler.contains(place.into()) {
            true => self.scheduler.post(place.into(), input),
            false => self.redirect(from, place),
        }
    }

    /// Tells the node that this one has no replica of the place.
    pub(super) fn redirect(&mut self, node: NodeId, place: PlaceId) {
        self.peers.send(node, Item::Leader { place, term: 0, leader: None, is_redirect: true });
    }
}
