//! What a replica does when one of its group's replica slots moves to another node. The module `slots`
//! of `waypoint_map` explains the protocol.

use waypoint_map::{ClusterMap, LogEnds, NodeId, Position};
use waypoint_place::State;

use super::Replica;
use super::followers::Follower;
use super::slots::Slots;
use super::view::View;
use crate::disk::{Checkpoint, StoredGroup};
use crate::recovery::Recovery;

impl Replica {
    pub fn is_founded_as_in(&self, map: &ClusterMap) -> bool {
        self.slots.assignment.founded == map.slot_assignment(self.outbox.group.place()).founded
    }

    /// Applies the view's map and removals to this replica, and returns whether it may have to recover
    /// again. This node must still have a slot in the group.
    pub fn reassign_slots(&mut self, view: &View) -> bool {
        let slots = Slots::of(view, self.outbox.group.place());
        let earlier = std::mem::replace(&mut self.slots, slots);
        let is_new_epoch = self.slots.assignment.epoch != earlier.assignment.epoch;
        if !is_new_epoch && self.slots.recovery_peers == earlier.recovery_peers {
            return false;
        }
        self.fenced.take_if(|_| is_new_epoch);
        // The roles name followers, and Raft is about to forget those that lose their slots.
        self.lazy_follower.end(&mut self.raft, &self.place);
        let nodes = self.slots.nodes.clone();
        // Adding comes first, so that no quorum on the way is smaller than the true one.
        for &node in nodes.iter().filter(|node| !earlier.nodes.contains(node)) {
            self.raft.add_voter(node);
            self.followers.push(Follower::new(node));
            self.forget_peer(node);
        }
        for &node in earlier.nodes.iter().filter(|node| !nodes.contains(node)) {
            self.forget_peer(node);
            self.followers.retain(|follower| follower.node != node);
            self.raft.remove_voter(node);
        }
        // The node left and came back in maps that this node skipped, so its replica is a new one.
        if let Some(arrival) = self.slots.assignment.arrival.filter(|_| is_new_epoch) {
            self.forget_peer(arrival.node);
        }
        // A replica that had no peers to ask may have been using an old map, so it recovers again too.
        if !self.recovery.is_done() || earlier.recovery_peers.is_empty() {
            self.recovery = Recovery::new(self.slots.recovery_peers.iter().copied());
            self.ask_at = view.now;
        }
        true
    }

    /// Whether this replica is still recovering, and started empty although it may once have held data.
    /// A new replica that did not take over an old one's data had nothing to lose.
    pub fn may_be_emptied(&self, me: NodeId) -> bool {
        let is_new = self.slots.assignment.arrival.is_some_and(|arrival| {
            arrival.node == me && (arrival.may_start_empty || arrival.from.is_none())
        });
        self.started_empty && !self.recovery.is_done() && !is_new
    }

    /// Lets recovery continue without the answer of a dead node, or of the new node that is waiting for
    /// the dead node's replica. Does nothing if there is any sign that the dead node holds the only
    /// copy of some data.
    pub(super) fn stop_waiting_for(&mut self, view: &View, dead: NodeId) {
        let arrival = self.slots.assignment.arrival;
        let waiting = arrival
            .filter(|it| it.from == Some(dead) && !it.may_start_empty && view.is_alive(it.node));
        let peer = waiting.map_or(dead, |arrival| arrival.node);
        let Some(highest) = self.recovery.highest_position_without(peer) else { return };
        let is_safe = match highest.index {
            _ if !self.started_empty => true,
            // Nobody has anything, as in a new cluster of which one node never started.
            0 => arrival.is_none(),
            _ => !self.may_be_emptied(view.me),
        };
        if is_safe && let Some(term) = self.recovery.excuse(peer) {
            self.raft.take_term_as_voted(term);
        }
    }

    /// Where this replica's log ends. Returns `None` during recovery, because the disk may have lost
    /// entries.
    pub fn log_ends(&mut self) -> Option<LogEnds> {
        let last = Some(self.raft.last_position()).filter(|_| self.recovery.is_done())?;
        let synced = self.raft.synced_position()?;
        Some(LogEnds { fenced: *self.fenced.get_or_insert(last), synced })
    }

    /// Everything that this replica has stored. The checkpoint's data is left empty, and the state is
    /// returned in its place, not yet encoded.
    pub fn stored_contents(&self) -> (StoredGroup, State) {
        let (applied, (term, vote)) = (self.raft.applied(), self.raft.written_vote());
        let (Position { index, .. }, data) = (applied, Default::default());
        let stored = StoredGroup {
            term,
            vote,
            commit: index,
            checkpoint: (index > 0).then_some(Checkpoint { index, term: applied.term, data }),
            entries: self.raft.log().entries_after(index),
        };
        (stored, self.place.state().clone())
    }
}
