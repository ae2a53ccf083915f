//! What a replica does when one of its group's replica slots moves to another node. `map::slots`
//! explains the protocol.

use raft::eraftpb::{ConfChange, ConfChangeType};
use waypoint_place::State;

use super::replicate::Follower;
use super::{Group, wire};
use crate::disk::{Checkpoint, GroupId, StoredGroup, WriteNumber};
use crate::map::{LogEnds, NodeId};
use crate::recovery::{Position, Recovery};
use crate::shared::Shared;

/// The peers that a recovering replica must hear from.
///
/// A removed node is left out, because its disk counts as the group's one bad disk. There are two
/// exceptions. If a quorum of disks is gone, the group must not continue without the data that it lost.
/// If the removed node was the only other replica, a disk rolled back to that time would have no peer
/// to ask.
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

    /// Applies the current map and removals to this replica, and returns whether anything changed. This
    /// node must still have a slot in the group.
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
        // The node left and came back in maps that this node skipped, so its replica is a new one.
        if let Some(arrival) = slot_assignment.arrival.filter(|_| is_new_epoch)
            && arrival.node != shared.me
            && earlier.contains(&arrival.node)
        {
            self.handle_peer_restarted(shared, arrival.node);
        }
        // A replica that had no peers to ask may have been using an old map, so it recovers again too.
        if !self.recovery.is_done() || self.recovery_peers.is_empty() {
            self.recovered_by = None;
            self.recovery = Recovery::new(recovery_peers.iter().copied());
        }
        self.recovery_peers = recovery_peers;
        true
    }

    /// Whether this replica is still recovering, and started empty although it may once have held data.
    /// A new replica that did not take over an old one's data had nothing to lose.
    pub fn may_be_emptied(&self) -> bool {
        let is_new = self.slot_assignment.arrival.is_some_and(|arrival| {
            wire::raft_id(arrival.node) == self.raw.raft.id
                && (arrival.may_start_empty || arrival.from.is_none())
        });
        self.started_empty && !self.recovery.is_done() && !is_new
    }

    /// Lets recovery continue without the answer of a dead node, or of the new node that is waiting for
    /// the dead node's replica. Does nothing if there is any sign that the dead node holds the only
    /// copy of some data.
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

    /// Where this replica's log ends. Returns `None` during recovery, because the disk may have lost
    /// entries.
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

    /// Holds back this replica's replies until the given batch, which stores its initial data, is
    /// synced.
    pub fn note_written(&mut self, number: WriteNumber) {
        self.last_write = number;
    }

    /// Everything that this replica has stored. The checkpoint's data is left empty, and the state is
    /// returned in its place, not yet encoded.
    pub fn stored_contents(&self) -> (StoredGroup, State) {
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
