//! What a replica does when a slot of its group changes hands, its own or another's.

use raft::eraftpb::{ConfChange, ConfChangeType};
use waypoint_place::State;

use super::replicate::Follower;
use super::{Group, wire};
use crate::disk::{Checkpoint, GroupId, StoredGroup, WriteNumber};
use crate::map::{LogEnds, NodeId};
use crate::recovery::{Position, Recovery};
use crate::shared::Shared;

/// Those that a rejoining replica must hear from. A removed node is excused, since its disk is the
/// group's one bad disk; but not if there are more, or the group would go on without what it lost;
/// nor if it was the only other, or a disk rolled back to that time would have nobody to ask.
pub(super) fn recovery_peers(shared: &Shared, id: GroupId) -> Vec<NodeId> {
    let is_stopped = shared.map.is_stopped(id.place(), &shared.removed);
    let others = shared.map.replicas(id.place()).iter().filter(|node| **node != shared.me);
    others.filter(|node| is_stopped || !shared.removed.contains(node)).copied().collect()
}

impl Group {
    pub fn epoch(&self) -> u64 {
        self.slot_assignment.epoch
    }

    pub fn is_founded_as_in(&self, shared: &Shared) -> bool {
        self.slot_assignment.founded == shared.map.slot_assignment(self.id.place()).founded
    }

    /// Follows the map and the removals, and says whether they made any difference. This node must
    /// still have a slot.
    pub fn reassign_slots(&mut self, shared: &mut Shared) -> bool {
        let (slot_assignment, recovery_peers) =
            (shared.map.slot_assignment(self.id.place()), recovery_peers(shared, self.id));
        let is_new_epoch = slot_assignment.epoch != self.slot_assignment.epoch;
        let has_changed = is_new_epoch || recovery_peers != self.recovery_peers;
        self.slot_assignment = slot_assignment;
        if !has_changed {
            return false;
        }
        self.fenced.take_if(|_| is_new_epoch);
        // The roles name followers, and Raft is about to forget those that lose their slots.
        self.end_lazy_mode();
        let replicas = shared.map.replicas(self.id.place()).to_vec();
        let earlier = std::mem::replace(&mut self.replicas, replicas.clone());
        // Adding comes first, so that no quorum on the way is smaller than the true one.
        for node in replicas.iter().filter(|node| !earlier.contains(node)) {
            self.change_voters(ConfChangeType::AddNode, *node);
            self.followers.push(Follower::new(*node));
            self.forget_progress(shared, *node);
        }
        for node in earlier.iter().filter(|node| !replicas.contains(node)) {
            self.handle_peer_restarted(shared, *node);
            self.followers.retain(|follower| follower.node != *node);
            self.change_voters(ConfChangeType::RemoveNode, *node);
        }
        // It left and came back in maps that this node skipped. Its replica is a new one all the same.
        if let Some(arrival) = slot_assignment.arrival.filter(|_| is_new_epoch)
            && arrival.node != shared.me
            && earlier.contains(&arrival.node)
        {
            self.handle_peer_restarted(shared, arrival.node);
        }
        // One that had nobody to ask may have been going by an old map.
        if !self.recovery.is_done() || self.recovery_peers.is_empty() {
            self.recovered_by = None;
            self.recovery = Recovery::new(recovery_peers.iter().copied());
        }
        self.recovery_peers = recovery_peers;
        true
    }

    /// Whether it has yet to rejoin, and started with nothing although it may have held something.
    /// A newcomer that did not take over a replica has had nothing to lose.
    pub fn may_be_emptied(&self) -> bool {
        let is_new = self.slot_assignment.arrival.is_some_and(|arrival| {
            wire::raft_id(arrival.node) == self.raw.raft.id
                && (arrival.may_start_empty || arrival.from.is_none())
        });
        self.started_empty && !self.recovery.is_done() && !is_new
    }

    /// Rejoins without the answer of a dead node, or of the newcomer that waits for its replica. It does
    /// not if there is any sign that the dead node holds the only copy of something.
    pub fn stop_waiting_for(&mut self, shared: &Shared, dead: NodeId) {
        let arrival = self.slot_assignment.arrival;
        let waiting = arrival.filter(|it| {
            it.from == Some(dead) && !it.may_start_empty && shared.peers.is_alive(it.node)
        });
        let peer = waiting.map_or(dead, |arrival| arrival.node);
        let Some(highest) = self.recovery.highest_position_without(peer) else { return };
        let is_safe = match highest.index {
            _ if !self.started_empty => true,
            // Nobody has anything, as in a new cluster of which one node never started.
            0 => arrival.is_none(),
            _ => !self.may_be_emptied(),
        };
        if is_safe && let Some(term) = self.recovery.excuse(peer) {
            self.take_term_as_voted(term);
        }
    }

    /// `None` until it has rejoined, for its disk may have forgotten.
    pub fn log_ends(&mut self) -> Option<LogEnds> {
        let last = Some(self.last_position()).filter(|_| self.recovery.is_done())?;
        let log = &self.raw.raft.raft_log;
        let synced = Position { term: log.term(log.persisted).ok()?, index: log.persisted };
        Some(LogEnds { fenced: *self.fenced.get_or_insert(last), synced })
    }

    fn change_voters(&mut self, change_type: ConfChangeType, node: NodeId) {
        let change = ConfChange { change_type, node_id: wire::raft_id(node), ..Default::default() };
        self.raw.apply_conf_change(&change).expect("one voter comes or goes, and this one stays");
    }

    /// It says nothing until what it was recovered from is synced.
    pub fn note_written(&mut self, number: WriteNumber) {
        self.last_write = number;
    }

    /// All that it has written, with the state that stands for the checkpoint's data.
    pub fn belongings(&self) -> (StoredGroup, State) {
        let (log, (term, vote)) = (self.raw.store(), self.written_vote);
        let (index, data) = (self.applied.index, Default::default());
        let stored = StoredGroup {
            term,
            vote: wire::node_id(vote),
            commit: index,
            checkpoint: (index > 0).then_some(Checkpoint { index, term: self.applied.term, data }),
            entries: log.entries_after(index),
        };
        (stored, self.place.state().clone())
    }
}
