//! Catching up a follower that needs entries which the leader no longer has in memory.
//!
//! The leader sends its committed state as it is now, not its last checkpoint. Other threads encode
//! and decode it, and the follower stores the same bytes as its own checkpoint.

use raft::ProgressState;
use waypoint_place::Place;

use super::Group;
use crate::disk::{Write, WriteNumber};
use crate::job::{Decoded, Origin, Purpose, Work};
use crate::map::NodeId;
use crate::packet::{Item, RaftMessage, Snapshot};
use crate::shared::Shared;

/// A snapshot on its way to one follower. It holds one of the node's snapshot permits.
#[derive(Clone, Copy)]
pub struct Sending {
    index: u64,
    is_encoded: bool,
}

impl Group {
    pub(super) fn oldest_snapshot(&self) -> Option<u64> {
        self.followers.iter().filter_map(|follower| Some(follower.snapshot?.index)).min()
    }

    /// Starts, ends or abandons a snapshot. This replica must be the leader, and the follower must be
    /// alive.
    pub(super) fn tend_snapshot(&mut self, shared: &mut Shared, position: usize) {
        let node = self.followers[position].node;
        let is_awaited = self.progress(node).state == ProgressState::Snapshot;
        let is_on_its_way = shared.replica_sender.is_sending(self.id, node);
        match self.followers[position].snapshot {
            None => {}
            Some(_) if !is_awaited => _ = self.end_snapshot(shared, node),
            // The follower has given a receipt but no acknowledgement, so the snapshot was lost.
            Some(Sending { is_encoded: true, .. }) if !is_on_its_way => {
                self.abandon_snapshot(shared, node);
            }
            Some(_) => return,
        }
        if self.needs_snapshot(node) && !is_on_its_way && shared.snapshot_slots.take(self.id) {
            let index = self.applied.index;
            self.followers[position].snapshot = Some(Sending { index, is_encoded: false });
            self.progress_mut(node).become_snapshot(index);
            let (state, purpose) =
                (Box::new(self.place.state().clone()), Purpose::Snapshot { to: node });
            shared.start_job(Work::Encode {
                group: self.id,
                purpose,
                position: self.applied,
                state,
            });
        }
    }

    fn needs_snapshot(&mut self, node: NodeId) -> bool {
        let base = self.raw.store().base().index;
        let progress = self.progress_mut(node);
        // A late refusal of an append can make Raft look further back than it has to.
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        progress.recent_active && progress.next_idx <= base
    }

    /// Stops sending a snapshot to the node, and returns whether one was being sent.
    pub(super) fn end_snapshot(&mut self, shared: &mut Shared, node: NodeId) -> bool {
        let sending = self.follower(node).and_then(|follower| follower.snapshot.take());
        if sending.is_some() {
            shared.snapshot_slots.give_back();
            shared.replica_sender.cancel(self.id, node);
        }
        sending.is_some()
    }

    /// Gives up on a snapshot. It may have arrived anyway, so the follower is probed before another is
    /// sent.
    pub(super) fn abandon_snapshot(&mut self, shared: &mut Shared, node: NodeId) {
        if self.end_snapshot(shared, node) {
            self.probe_afresh(node);
        }
    }

    pub fn handle_snapshot_encoded(&mut self, shared: &mut Shared, to: NodeId, snapshot: Snapshot) {
        let (group, term, is_leader) = (self.id, self.raw.raft.term, self.is_raft_leader());
        let Some(follower) = self.follower(to).filter(|_| is_leader) else { return };
        let Some(sending) = &mut follower.snapshot else { return };
        if sending.index == snapshot.position.index && !sending.is_encoded {
            sending.is_encoded = true;
            shared.counters.snapshots_sent += 1;
            let message = RaftMessage::Snapshot(snapshot);
            let item = Item::Raft { group, term, message, clock: None };
            shared.replica_sender.send(group, to, WriteNumber::default(), item);
        }
    }

    pub fn is_taking_snapshot(&self) -> bool {
        self.is_decoding || self.installing.is_some()
    }

    pub(super) fn handle_snapshot(
        &mut self,
        shared: &mut Shared,
        from: NodeId,
        term: u64,
        snapshot: Snapshot,
    ) {
        if !std::mem::replace(&mut self.is_decoding, true) {
            let origin =
                Origin { node: from, incarnation: shared.peers.incarnation_of(from), term };
            shared.start_job(Work::Decode { group: self.id, origin, snapshot });
        }
    }

    /// Passes a decoded snapshot to Raft. To Raft, the time spent decoding is just a delay in the
    /// network.
    pub fn handle_snapshot_decoded(
        &mut self,
        shared: &Shared,
        origin: Origin,
        decoded: Option<Box<Decoded>>,
    ) {
        self.is_decoding = false;
        let Some(decoded) = decoded else { return };
        if origin.incarnation != shared.peers.incarnation_of(origin.node)
            || !self.listens_to(shared, origin.node)
            || !decoded.programs.iter().all(|hash| shared.code.has(*hash))
        {
            return;
        }
        let position = decoded.position;
        let bare = Snapshot { position, data: Default::default(), programs: Vec::new() };
        self.step(origin.node, origin.term, RaftMessage::Snapshot(bare));
        if self.raw.snap().is_some_and(|taken| taken.get_metadata().index == position.index) {
            self.installing = Some(decoded);
            // When Raft campaigns, it reads the entries after `applied`. Those before the snapshot are
            // gone.
            self.raw.raft.raft_log.applied = position.index;
        }
    }

    pub(super) fn install_snapshot(&mut self, shared: &mut Shared, index: u64) {
        let decoded = self.installing.take().filter(|decoded| decoded.position.index == index);
        let Decoded { position, data, state, programs } =
            *decoded.expect("Raft sees only snapshots that are decoded");
        assert!(self.tenure.is_none(), "only a follower takes a snapshot");
        self.place = Place::new(state);
        self.applied = position;
        self.raw.mut_store().restart_at(position);
        self.checkpoints.restart_at(index, data.len(), programs);
        let (group, term) = (self.id, position.term);
        self.last_write =
            shared.writer.write(Write::Checkpoint { group, index, term, data, discards_log: true });
        shared.counters.snapshots_installed += 1;
    }
}
