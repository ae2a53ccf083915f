//! Handles Raft messages and recovery answers from the other replicas, and filters out the messages
//! that Raft must not see.

use raft::INVALID_ID;
use waypoint_machine::ProgramHash;
use waypoint_place::{Place, SteadyClock, Timestamp};

use super::{Group, wire};
use crate::disk::Entry;
use crate::map::{METADATA_GROUP, NodeId};
use crate::packet::{Item, RaftMessage};
use crate::recovery::Answer;
use crate::shared::Shared;

impl Group {
    /// The message must have been addressed to this incarnation of the node.
    pub fn handle_raft(
        &mut self,
        shared: &mut Shared,
        from: NodeId,
        term: u64,
        message: RaftMessage,
        clock: Option<Timestamp>,
    ) {
        let is_from_peer = self.listens_to(shared, from);
        if !is_from_peer || !self.recovery.may_acknowledge() || !self.is_possible(term, &message) {
            return;
        }
        self.hear_clock(shared, term, &message, clock);
        if let Some(hash) = self.missing_program(shared, &message) {
            self.awaited_program = Some(hash);
            return shared.park(
                hash,
                from,
                Item::Raft { group: self.id, term, message, clock: None },
            );
        }
        match message {
            RaftMessage::WantVote { is_pre_vote, last } => {
                self.handle_want_vote(shared, from, term, is_pre_vote, last);
            }
            RaftMessage::Snapshot(snapshot) => self.handle_snapshot(shared, from, term, snapshot),
            RaftMessage::TimeoutNow if !self.recovery.is_done() => {}
            RaftMessage::Append { held_by_all, .. }
            | RaftMessage::Heartbeat { held_by_all, .. } => {
                self.held_by_all = held_by_all;
                self.step(from, term, message);
            }
            RaftMessage::Appended { index, .. } => {
                self.step(from, term, message);
                self.end_probe_if_accepted(from, term, index);
            }
            _ => self.step(from, term, message),
        }
    }

    /// Updates the place's steady clock from a message. The leader's reading is authoritative. A
    /// replica that has no reading yet accepts any peer's, so the votes that elect it also tell it the
    /// time.
    fn hear_clock(
        &mut self,
        shared: &Shared,
        term: u64,
        message: &RaftMessage,
        clock: Option<Timestamp>,
    ) {
        let is_from_leader = term >= self.raw.raft.term
            && matches!(
                message,
                RaftMessage::Append { .. }
                    | RaftMessage::Heartbeat { .. }
                    | RaftMessage::TimeoutNow
            );
        if let Some(reading) = clock
            && (is_from_leader || self.clock.is_none())
        {
            self.clock = Some(SteadyClock { reading, read_at: shared.now.moment });
        }
    }

    pub(super) fn listens_to(&self, shared: &Shared, node: NodeId) -> bool {
        let is_silenced = self.id.place() == METADATA_GROUP && shared.is_metadata_group_lost;
        let is_peer = node != shared.me && self.has_replica_at(node);
        is_peer && !is_silenced && !shared.removed.contains(&node)
    }

    /// Whether a correct peer could have sent the message. The `raft` crate panics on some that it
    /// could not.
    fn is_possible(&self, term: u64, message: &RaftMessage) -> bool {
        let last_index = self.raw.raft.raft_log.last_index();
        let is_stale = term < self.raw.raft.term;
        let is_possible = match message {
            RaftMessage::Append { after, entries, .. } => {
                let is_readable = |entry: &Entry| {
                    entry.data.is_empty() || Place::can_read(&entry.data, &entry.programs)
                };
                wire::can_follow(*after, entries, term) && entries.iter().all(is_readable)
            }
            RaftMessage::Snapshot(snapshot) => {
                snapshot.position.index > 0 && wire::can_follow(snapshot.position, &[], term)
            }
            RaftMessage::Heartbeat { commit, .. } => is_stale || *commit <= last_index,
            RaftMessage::Appended { index, .. } => *index <= last_index,
            RaftMessage::NotAppended { hint, .. } => hint.index < wire::NUMBER_MAX,
            _ => true,
        };
        is_possible && (1..wire::NUMBER_MAX).contains(&term)
    }

    fn missing_program(&self, shared: &Shared, message: &RaftMessage) -> Option<ProgramHash> {
        let is_missing = |hash: &&ProgramHash| !shared.code.has(**hash);
        match message {
            // Raft stores nothing from a stale append, and its code may have been freed on every node.
            RaftMessage::Append { after, .. } if after.index < self.raw.raft.raft_log.committed => {
                None
            }
            RaftMessage::Append { entries, .. } => {
                let mut named = entries.iter().flat_map(|entry| &entry.programs);
                let awaited = self.awaited_program.filter(|hash| shared.is_coming_soon(*hash));
                awaited.or_else(|| named.find(is_missing).copied())
            }
            RaftMessage::Snapshot(snapshot) => snapshot.programs.iter().find(is_missing).copied(),
            _ => None,
        }
    }

    pub(super) fn step(&mut self, from: NodeId, term: u64, message: RaftMessage) {
        let mut message = wire::to_raft(message);
        (message.from, message.to, message.term) = (wire::raft_id(from), self.raw.raft.id, term);
        if message.has_snapshot() {
            message
                .mut_snapshot()
                .mut_metadata()
                .set_conf_state(self.raw.raft.prs().conf().to_conf_state());
        }
        // `step` fails only for a message that Raft has no use for.
        let _ = self.raw.step(message);
    }

    /// This replica's answer to a recovering peer. The caller must not send it until all the group's
    /// writes are synced.
    pub fn answer(&mut self, asker: NodeId) -> Answer {
        self.expect_progress(asker);
        Answer { term: self.raw.raft.term, position: self.last_position() }
    }

    pub fn handle_answer(&mut self, from: NodeId, answer: Answer) {
        if answer.term >= wire::NUMBER_MAX {
            return;
        }
        if let Some(term) = self.recovery.handle_answer(from, answer) {
            self.take_term_as_voted(term);
        }
    }

    pub(super) fn take_term_as_voted(&mut self, term: u64) {
        let raft = &mut self.raw.raft;
        if term > raft.term {
            raft.become_follower(term, INVALID_ID);
        }
        // Recording a vote for itself stops this replica from voting for anyone else in this term.
        if raft.term == term && raft.vote == INVALID_ID && term > 0 {
            raft.vote = raft.id;
        }
    }

    /// Forgets what was known about a peer that has restarted, including that it was the leader.
    pub fn handle_peer_restarted(&mut self, shared: &mut Shared, peer: NodeId) {
        self.recovery.handle_peer_restarted(peer);
        self.raw.raft.msgs.retain(|message| message.to != wire::raft_id(peer));
        self.forget_leader_if(peer);
        self.forget_progress(shared, peer);
    }

    pub(super) fn forget_leader_if(&mut self, peer: NodeId) {
        let raft = &mut self.raw.raft;
        if raft.leader_id == wire::raft_id(peer) {
            raft.become_follower(raft.term, INVALID_ID);
        }
    }
}
