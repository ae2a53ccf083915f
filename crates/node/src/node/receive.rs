//! Handles packets from other nodes, and passes each item to the part of the node that it is for.

use waypoint_place::PlaceId;

use super::Node;
use crate::disk::{GroupId, Room};
use crate::group::Group;
use crate::interface::{Now, Response};
use crate::map::{METADATA_GROUP, NodeId};
use crate::packet::{Incarnation, Item, Packet};
use crate::peers::News;
use crate::shared::Shared;

pub struct Question {
    from: NodeId,
    nonce: Incarnation,
    groups: Vec<(GroupId, u64)>,
}

impl Node {
    pub fn handle_packet(&mut self, now: Now, from: NodeId, packet: Packet) {
        self.note_input(now);
        if from == self.shared.me {
            return;
        }
        if self.shared.map.node(from).is_none() {
            return self.handle_introduction(packet);
        }
        // A node whose disk has hung still sends packets, but cannot answer a recovering replica.
        if packet.envelope.is_some_and(|envelope| !envelope.is_disk_hung) {
            self.members.note_alive(from);
        }
        if self.shared.room == Room::Full {
            return;
        }
        if self.shared.removed.contains(&from) {
            return self.turn_away(from, &packet);
        }
        let Some(packet) = self.hold_if_early(from, packet) else { return };
        self.shared.counters.packets_received += 1;
        self.compare_maps(from, packet.map_version);
        // With an older map, this node could not tell which nodes took over the removed nodes' slots.
        if packet.map_version <= self.shared.map.version {
            self.learn_removals(&packet.removed);
        }
        let knows_metadata_group =
            packet.map_version >= self.shared.map.slot_assignment(METADATA_GROUP).founded;
        let news = packet.envelope.map_or_else(News::default, |envelope| {
            self.shared.peers.handle_envelope(now.moment, from, envelope)
        });
        if news.has_restarted {
            self.shared.writer.purge_raft_messages(from);
            self.shared.purge_parked_raft_messages(from);
            self.with_groups_of(from, |group, shared| group.handle_peer_restarted(shared, from));
        }
        if news.has_revived {
            self.with_groups_of(from, |group, _| group.expect_progress(from));
            self.ask(from);
        }
        for item in packet.items {
            if !knows_metadata_group && matches!(item, Item::Command { at: METADATA_GROUP, .. }) {
                continue;
            }
            if self.is_from_an_earlier_slot(from, packet.map_version, &item) {
                continue;
            }
            // A Raft message for an earlier incarnation relies on promises that this one may have
            // forgotten.
            if news.is_for_me || !item.is_raft() {
                self.shared.peers.detours.hear_the_usual_way(from, &item);
                self.handle_item(from, item);
            }
        }
        for relayed in packet.relayed {
            self.shared.counters.relayed += u64::from(relayed.to != self.shared.me);
            if let Some((sender, item)) = self.shared.peers.mesh.receive(now.moment, from, relayed)
            {
                self.shared.peers.detours.hear_the_usual_way(sender, &item);
                self.handle_item(sender, item);
            }
        }
        for detoured in packet.detoured {
            if let Some((sender, item)) = self.shared.handle_detoured(from, detoured) {
                self.handle_item(sender, item);
            }
        }
    }

    /// Whether the item is from a replica that the sender had before it left the group and came back.
    /// Its new replica neither leads nor holds what the old one did.
    fn is_from_an_earlier_slot(&self, from: NodeId, map_version: u64, item: &Item) -> bool {
        let map = &self.shared.map;
        let Item::Raft { group, .. } = item else { return false };
        map_version < map.version && {
            let slot_assignment = map.slot_assignment(group.place());
            map_version < slot_assignment.epoch
                && slot_assignment.arrival.is_some_and(|it| it.node == from)
        }
    }

    fn turn_away(&mut self, from: NodeId, packet: &Packet) {
        // Two removed nodes must not tell each other so for ever.
        if !packet.items.contains(&Item::Removed) {
            self.shared.peers.send(from, Item::Removed);
        }
    }

    /// A connection to the peer broke, or could not be made.
    pub fn handle_unreachable(&mut self, now: Now, peer: NodeId) {
        self.note_input(now);
        self.requests.handle_unreachable(&mut self.shared, peer);
        for beyond in self.shared.peers.mesh.handle_unreachable(now.moment, peer) {
            self.shared.router.handle_unreachable(now.moment, beyond);
        }
        match self.shared.peers.handle_unreachable(peer) {
            true => self.handle_death(peer),
            false => self.shared.router.handle_unreachable(now.moment, peer),
        }
    }

    pub(super) fn handle_death(&mut self, peer: NodeId) {
        self.shared.counters.neighbours_lost += 1;
        self.shared.lags.forget(peer);
        self.shared.router.handle_unreachable(self.shared.now.moment, peer);
        // Marking the groups dirty is enough, because `tend` checks which nodes are alive.
        self.with_groups_of(peer, |_, _| {});
    }

    fn with_groups_of(&mut self, peer: NodeId, input: impl Fn(&mut Group, &mut Shared)) {
        for (id, group) in self.groups.iter_mut().filter(|(_, group)| group.has_replica_at(peer)) {
            input(group, &mut self.shared);
            self.dirty.push(*id);
        }
    }

    pub(super) fn handle_item(&mut self, from: NodeId, item: Item) {
        let shared = &mut self.shared;
        match item {
            Item::Raft { group, term, message, clock } => {
                self.with_group(group, |group, shared| {
                    group.handle_raft(shared, from, term, message, clock)
                });
            }
            Item::Question { nonce, groups } => {
                self.questions.push(Question { from, nonce, groups })
            }
            Item::Answers { nonce, .. } if nonce != shared.peers.incarnation() => {}
            Item::Answers { answers, .. } => {
                for (group, epoch, answer) in answers {
                    if self.is_in_epoch(group, epoch) {
                        self.with_group(group, |group, _| group.handle_answer(from, answer));
                    }
                }
            }
            Item::Place { message, .. } if shared.directory.listing(message.from).is_none() => {}
            Item::Place { term, message } => {
                let source = shared.directory.resolve(message.from);
                shared.router.hear(shared.now.moment, from, source, term);
                self.with_place(from, message.to, |group, shared| {
                    group.handle_message(shared, from, term, message);
                });
            }
            Item::Command { call, at, command } => self.with_place(from, at, |group, shared| {
                group.handle_command(shared, from, call, at, command);
            }),
            Item::Reply { call, reply } => {
                self.requests.handle_response(shared, call, Response::Reply(reply));
            }
            Item::Hint(hint) => {
                shared.hints.add(shared.now.moment, hint);
                self.groups.values_mut().for_each(|group| group.handle_hints(shared));
            }
            Item::WhoLeads(place) => {
                self.with_group(place.into(), |group, shared| {
                    group.tell_leader(shared, from, false)
                });
            }
            Item::Leader { place, term, leader, is_redirect } => {
                if is_redirect {
                    shared.router.handle_redirect(shared.now.moment, from, place);
                }
                if let Some(leader) = leader.filter(|node| shared.map.node(*node).is_some()) {
                    shared.router.learn(from, place, leader, term);
                }
            }
            Item::WantManifest(hash) => shared.handle_want_manifest(from, hash),
            Item::Manifest(manifest) => shared.handle_manifest(from, manifest),
            Item::WantModules(hashes) => shared.handle_want_modules(from, hashes),
            Item::Module(bytes) => shared.handle_module(bytes),
            Item::WantMap => shared.peers.send(from, Item::Map(shared.map.encode())),
            Item::Map(bytes) => self.handle_map_from_peer(&bytes),
            Item::WantReplica { group, epoch } => self.handle_want_replica(group, epoch),
            Item::Replica(moved) => self.handle_replica(from, moved),
            Item::WantReceipt { group, number } => self.handle_want_receipt(from, group, number),
            Item::Receipt(number) => {
                if let Some(group) = shared.replica_sender.handle_receipt(from, number) {
                    self.with_group(group, |_, _| {});
                }
            }
            Item::WantReport => self.handle_want_report(from),
            Item::Report(report) => self.handle_report(from, report),
            Item::Removed => self.learn_removals(&[self.shared.me]),
            Item::PresumedDead(node) => self.members.note_presumed_dead(shared.now.moment, node),
            Item::Check(_) | Item::Checked(_) => {}
            Item::CannotReach(node) => shared.router.handle_unreachable(shared.now.moment, node),
            Item::PathPing { sent_at, lane } => shared.handle_path_ping(from, sent_at, lane),
            Item::PathPong { sent_at, lane } => shared.handle_path_pong(from, sent_at, lane),
            Item::WantStatus(call) => {
                let status = Box::new(self.status());
                self.shared.peers.send(from, Item::Status(call, status));
            }
            Item::Status(call, status) => {
                self.requests.handle_response(shared, call, Response::Status(status));
            }
            Item::WantMetrics { call, since } => {
                let metrics = Box::new(self.metrics(since));
                self.shared.peers.send(from, Item::Metrics(call, metrics));
            }
            Item::Metrics(call, metrics) => {
                self.requests.handle_response(shared, call, Response::NodeMetrics(metrics));
            }
        }
    }

    /// The sender asks again if this node is still busy with the transfer. The receipt waits for the
    /// disk so that it follows Raft's acknowledgement of a snapshot.
    fn handle_want_receipt(&mut self, from: NodeId, id: GroupId, number: u64) {
        let is_busy = self.moves.awaited.get(&id) == Some(&true)
            || self.groups.get(&id).is_some_and(|group| group.is_taking_snapshot())
            || self.shared.is_state_waiting_for_code(id);
        if !is_busy {
            self.shared.send_once_synced(self.shared.writer.latest(), from, Item::Receipt(number));
        }
    }

    /// Gives the input to the group that answers for the place, or tells the sender that it is not here.
    fn with_place(
        &mut self,
        from: NodeId,
        at: PlaceId,
        input: impl FnOnce(&mut Group, &mut Shared),
    ) {
        let place = self.shared.directory.resolve(at);
        if self.groups.contains_key(&place.into()) {
            return self.with_group(place.into(), input);
        }
        self.shared
            .peers
            .send(from, Item::Leader { place, term: 0, leader: None, is_redirect: true });
    }

    fn is_in_epoch(&self, id: GroupId, epoch: u64) -> bool {
        self.groups.get(&id).is_some_and(|group| group.epoch() == epoch)
    }

    /// Sends the peer one question on behalf of all the recovering replicas that still need its answer.
    pub(super) fn ask(&mut self, peer: NodeId) {
        let wants_answer = |id: &GroupId| self.groups[id].recovery().wants_answer_from(peer);
        let groups = self.recovering.iter().copied().filter(wants_answer);
        let groups: Vec<_> = groups.map(|id| (id, self.groups[&id].epoch())).collect();
        if !groups.is_empty() {
            let nonce = self.shared.peers.incarnation();
            self.shared.peers.send(peer, Item::Question { nonce, groups });
        }
    }

    /// Answers other nodes' recovering replicas. Every group must have been tended since its last
    /// input, so that the answers report only what has been written.
    pub(super) fn answer_questions(&mut self) {
        for Question { from, nonce, groups } in std::mem::take(&mut self.questions) {
            let mut answers = Vec::new();
            for (id, epoch) in groups {
                if self.is_in_epoch(id, epoch) {
                    self.with_group(id, |group, _| answers.push((id, epoch, group.answer(from))));
                }
            }
            let written = self.shared.writer.latest();
            self.shared.send_once_synced(written, from, Item::Answers { nonce, answers });
        }
    }
}
