//! What a replica does when its group's configuration changes. The module `configuration` of
//! `waypoint_map` explains the protocol.

use waypoint_map::{Barrier, ClusterMap};
use waypoint_place::VersionedState;

use super::Replica;
use super::followers::Follower;
use super::interface::Output;
use super::slots::Slots;
use super::view::View;
use crate::disk::{Entry, Tail};
use crate::packet::RaftMessage;

impl Replica {
    pub fn is_founded_as_in(&self, map: &ClusterMap) -> bool {
        self.slots.founded == map.slot_assignment(self.outputs.group.place()).founded
    }

    /// Applies the view's map and removals to this replica, and returns whether it may have to recover
    /// again. This node must still be a member of the group.
    pub fn reassign_slots(&mut self, view: &View) -> bool {
        self.is_steady = false;
        let slots = Slots::of(view, self.outputs.group.place());
        let earlier = std::mem::replace(&mut self.slots, slots);
        let is_old = self.check_that_it_is_new(view);
        if self.slots.configuration.epoch != earlier.configuration.epoch {
            self.enter_epoch(view);
            self.restart_talks();
        } else if self.slots.recovery_peers == earlier.recovery_peers && !is_old {
            return false;
        }
        // A replica that had no peers to ask may have been using an old map, so it recovers again too.
        if !self.recovery.is_done() || earlier.recovery_peers.is_empty() {
            self.begin_recovery(view);
        }
        true
    }

    /// Forgets all that the peers have said, because any of them may have left and come back with a new
    /// replica in maps that this node skipped. A leader stays the leader.
    fn enter_epoch(&mut self, view: &View) {
        self.suspend_snapshot(view);
        let Replica { raft, outputs, followers, .. } = self;
        let configuration = &self.slots.configuration;
        self.other_histories.clear();
        self.tenure.iter_mut().for_each(|tenure| tenure.reads.forget_answers());
        self.lazy_follower.end(raft, &self.place);
        followers.iter_mut().for_each(|follower| follower.end_snapshot(outputs));
        followers.retain(|follower| configuration.has_member(follower.node));
        for node in configuration.members().filter(|node| *node != view.me) {
            match followers.iter_mut().find(|follower| follower.node == node) {
                Some(follower) => follower.expect_progress(),
                None => followers.push(Follower::new(node)),
            }
        }
        followers.iter_mut().for_each(|follower| follower.watch = Default::default());
        (outputs.epoch, self.barrier) = (configuration.epoch, None);
        // If the newcomer led, that may have been its earlier replica.
        let leader = raft.leader().filter(|it| configuration.has_member(*it));
        let leader = leader.filter(|leader| configuration.newcomer() != Some(*leader));
        if leader.is_none() {
            raft.step_down();
        }
        raft.reconfigure(configuration);
        // The leader may have entered the epoch first, and then its appends were ignored here. This makes
        // it send them again at once.
        if let Some(leader) = leader.filter(|it| *it != view.me && self.recovery.may_acknowledge())
        {
            let message = RaftMessage::HeartbeatHeard { commit: raft.commit(), round: 0 };
            outputs.push(Output::Send(leader, outputs.raft_item(view.now, raft.term(), message)));
        }
    }

    /// Proposes the epoch's barrier, if this replica leads and has yet to do so in its term.
    pub(super) fn propose_barrier(&mut self) {
        if self.slots.configuration.pending().is_some()
            && let Some(term) = self.leading_term()
            && self.barrier.is_none_or(|barrier| barrier.term != term)
            && self.raft.transferee().is_none()
            && self.recovery.is_done()
        {
            self.raft.propose(&Entry::default());
            self.barrier = Some(self.raft.last_position());
        }
    }

    /// The barrier of the current epoch, if this replica leads and has committed it.
    pub fn barrier(&self) -> Option<Barrier> {
        let barrier = self.barrier.filter(|barrier| Some(barrier.term) == self.leading_term())?;
        let newcomer = self.slots.configuration.pending()?.node;
        // While the old replica is excluded, a newcomer that votes is ignored too, so it cannot be waited for.
        let is_at_newcomer = self.raft.progress(newcomer).matched >= barrier.index
            || self.exclusion.ignores(newcomer, &self.slots.configuration);
        (barrier.index <= self.raft.commit()).then_some(Barrier { is_at_newcomer })
    }

    /// The committed state, and the entries after it.
    pub(crate) fn contents(&self) -> (VersionedState, Tail) {
        (self.place.state().clone(), self.raft.tail())
    }
}
