//! Catching up a follower that needs entries which the leader no longer has in memory.
//!
//! The leader sends its committed state as it is now, not its last checkpoint. Other threads encode
//! and decode it, and the follower stores the same bytes as its own checkpoint.

use raft::ProgressState;
use waypoint_place::{Moment, Place};

use super::Group;
use crate::disk::Write;
use crate::job::{Decoded, Origin, Purpose, Work};
use crate::map::NodeId;
use crate::packet::{Item, RaftMessage, Snapshot};
use crate::shared::Shared;

/// A snapshot on its way to one follower. It holds one of the node's slots.
#[derive(Clone, Copy)]
pub struct Sending {
    index: u64,
    /// `None` while it is being encoded.
    lost_at: Option<Moment>,
}

impl Group {
    pub(super) fn oldest_snapshot(&self) -> Option<u64> {
        self.followers.iter().filter_map(|follower| Some(follower.snapshot?.index)).min()
    }

    /// For a living follower of this leader.
    pub(super) fn tend_snapshot(&mut self, shared: &mut Shared, position: usize) -> Option<Moment> {
        let node = self.followers[position].node;
        let is_awaited = self.progress(node).state == ProgressState::Snapshot;
        let follower = &mut self.followers[position];
        match follower.snapshot {
            None => {}
            Some(_) if !is_awaited => {
                follower.snapshots_lost = 0;
                self.end_snapshot(shared, node);
            }
            Some(Sending { lost_at: Some(lost_at), .. }) if lost_at <= shared.now.moment => {
                follower.snapshots_lost = follower.snapshots_lost.saturating_add(1);
                self.abandon_snapshot(shared, node);
            }
            Some(Sending { lost_at, .. }) => return lost_at,
        }
        if self.needs_snapshot(node) && shared.snapshot_slots.take(self.id) {
            let index = self.applied.index;
            self.followers[position].snapshot = Some(Sending { index, lost_at: None });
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
        None
    }

    fn needs_snapshot(&mut self, node: NodeId) -> bool {
        let base = self.raw.store().base().index;
        let progress = self.progress_mut(node);
        // A late refusal of an append can make Raft look further back than it has to.
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        progress.recent_active && progress.next_idx <= base
    }

    /// Says whether there was one.
    pub(super) fn end_snapshot(&mut self, shared: &mut Shared, node: NodeId) -> bool {
        let sending = self.follower(node).and_then(|follower| follower.snapshot.take());
        sending.inspect(|_| shared.snapshot_slots.give_back()).is_some()
    }

    /// It may have arrived for all that, so the follower is asked before it is sent another.
    pub(super) fn abandon_snapshot(&mut self, shared: &mut Shared, node: NodeId) {
        if self.end_snapshot(shared, node) {
            self.probe_afresh(node);
        }
    }

    pub fn handle_snapshot_encoded(&mut self, shared: &mut Shared, to: NodeId, snapshot: Snapshot) {
        let (group, term, is_leader) = (self.id, self.raw.raft.term, self.is_raft_leader());
        let Some(follower) = self.follower(to).filter(|_| is_leader) else { return };
        let Some(Sending { index, lost_at: lost_at @ None }) = &mut follower.snapshot else {
            return;
        };
        if *index == snapshot.position.index {
            let timeout =
                shared.settings.sending_timeout(snapshot.data.len(), follower.snapshots_lost);
            *lost_at = Some(shared.now.moment + timeout);
            shared.counters.snapshots_sent += 1;
            shared.peers.send(
                to,
                Item::Raft { group, term, message: RaftMessage::Snapshot(snapshot), clock: None },
            );
        }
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

    /// Only now does Raft see it, as if it had been slow to arrive.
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
            // Raft reads the entries after this index when it stands, and they are gone.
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
