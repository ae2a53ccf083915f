//! What a leader does for followers that fall behind: heartbeats and snapshots. Raft itself sends the
//! appends.
//!
//! Heartbeats are not periodic. The leader sends one only to a living follower that lacks entries or
//! the commit index, and to which no append has been sent recently. The follower's answer makes Raft
//! send whatever is missing.
//!
//! A follower that needs entries which the leader no longer has in memory gets a snapshot. That is the
//! leader's committed state as it is now, not its last checkpoint. Other threads encode and decode it,
//! and the follower stores the same bytes as its own checkpoint.

use waypoint_machine::ProgramHash;
use waypoint_map::{METADATA_GROUP, NodeId};
use waypoint_place::{Moment, Place};

use super::interface::{Event, Output, OutputQueue, Permit};
use super::lazy_follower::LazyFollower;
use super::progress::Watch;
use super::raft::{Flow, Raft};
use super::view::View;
use crate::health::{SAMPLE_MAX, Stopwatch};
use crate::job::{Purpose, Work};
use crate::packet::{Item, Lane, RaftMessage, Snapshot};
use crate::timers::backoff;

/// Nothing depends on the partner learning the commit index quickly. The leader therefore waits this
/// many heartbeat intervals, in case the next append carries it.
const COMMIT_NEWS_FACTOR: u32 = 5;

/// Another replica of the group, as this one sees it while it leads.
pub struct Follower {
    pub node: NodeId,
    pub watch: Watch,
    /// The programs of the snapshot that is being sent, which the follower may have to fetch from here.
    pub programs: Vec<ProgramHash>,
    sent_at: Moment,
    /// How many heartbeats have been sent since the follower last made progress.
    stalls: u32,
    /// The follower's match index and commit index when it last made progress.
    progress: (u64, u64),
    stopwatch: Stopwatch,
    /// The snapshot that the follower waits for. It holds one of the node's snapshot permits.
    snapshot: Option<Sending>,
    /// Whether a snapshot, perhaps an abandoned one, may still arrive. No other is sent meanwhile.
    is_snapshot_in_flight: bool,
}

#[derive(Clone, Copy)]
struct Sending {
    index: u64,
    is_encoded: bool,
}

impl Follower {
    pub fn new(node: NodeId) -> Follower {
        Follower {
            node,
            watch: Watch::default(),
            programs: Vec::new(),
            sent_at: Moment::default(),
            stalls: 0,
            progress: (0, 0),
            stopwatch: Stopwatch::default(),
            snapshot: None,
            is_snapshot_in_flight: false,
        }
    }

    pub fn note_append_sent(&mut self, now: Moment) {
        self.sent_at = now;
    }

    /// Resets the backoff of heartbeats, because whatever kept the follower from answering may be over.
    pub fn expect_progress(&mut self) {
        self.stalls = 0;
    }

    /// The index of the snapshot that is being sent. The follower will need the entries after it.
    pub fn snapshot_index(&self) -> Option<u64> {
        self.snapshot.map(|sending| sending.index)
    }

    /// The lane by which the follower gets what it is waiting for.
    pub fn awaited_lane(&self) -> Lane {
        if self.is_snapshot_in_flight { Lane::Bulk } else { Lane::Normal }
    }

    /// Whether the follower needs a snapshot that this node has yet to make.
    pub fn awaits_encoding(&self, raft: &mut Raft) -> bool {
        match self.snapshot {
            Some(sending) => !sending.is_encoded,
            None => !self.is_snapshot_in_flight && raft.needs_snapshot(self.node),
        }
    }

    /// Times the follower's acknowledgements, and gives up on its snapshot if it cannot take one now.
    /// Returns whether it is a living follower of this replica.
    pub fn observe(&mut self, view: &View, raft: &mut Raft, outputs: &mut OutputQueue) -> bool {
        if !raft.is_leader() || !view.is_alive(self.node) {
            self.stopwatch = Stopwatch::default();
            self.abandon_snapshot(raft, outputs);
            return false;
        }
        let progress = raft.progress(self.node);
        // The metadata group's replicas are far apart on purpose, so their times would mislead.
        if progress.flow != Flow::Replicate || outputs.group.place() == METADATA_GROUP {
            self.stopwatch = Stopwatch::default();
        } else if let Some(lap) =
            self.stopwatch.lap(view.now, progress.sent, progress.matched, SAMPLE_MAX)
        {
            outputs.note(Event::Acknowledged(self.node, lap.taken));
        }
        true
    }

    /// Sends a heartbeat if one is due, and returns when the next will be.
    pub fn advance_heartbeat(
        &mut self,
        view: &View,
        raft: &Raft,
        outputs: &mut OutputQueue,
        lazy_follower: &LazyFollower,
    ) -> Option<Moment> {
        if self.snapshot.is_some() || lazy_follower.is_lazy(self.node) {
            return None;
        }
        let progress = raft.progress(self.node);
        if self.progress != (progress.matched, progress.commit) {
            (self.progress, self.stalls) = ((progress.matched, progress.commit), 0);
        }
        let has_all = progress.matched == raft.last_index();
        if has_all && progress.commit >= raft.commit() {
            return None;
        }
        let may_wait = has_all && lazy_follower.is_partner(self.node);
        let interval =
            view.settings.heartbeat_interval * if may_wait { COMMIT_NEWS_FACTOR } else { 1 };
        if self.sent_at + backoff(interval, self.stalls) <= view.now {
            self.stalls = self.stalls.saturating_add(1);
            self.send_heartbeat(view, raft, outputs);
        }
        Some(self.sent_at + backoff(interval, self.stalls))
    }

    pub fn send_heartbeat(&mut self, view: &View, raft: &Raft, outputs: &mut OutputQueue) {
        outputs.send_raft(view.now, self.node, raft.term(), raft.heartbeat(self.node, 0));
        self.sent_at = view.now;
    }

    /// Starts, ends or abandons a snapshot.
    pub fn advance_snapshot(&mut self, raft: &mut Raft, outputs: &mut OutputQueue, place: &Place) {
        let applied = raft.applied();
        match self.snapshot {
            None => {}
            Some(_) if raft.progress(self.node).flow != Flow::Snapshot => {
                self.end_snapshot(outputs)
            }
            // The follower has given a receipt but no acknowledgement, so the snapshot was lost.
            Some(Sending { is_encoded: true, .. }) if !self.is_snapshot_in_flight => {
                self.abandon_snapshot(raft, outputs);
            }
            Some(_) => return,
        }
        if raft.needs_snapshot(self.node)
            && !self.is_snapshot_in_flight
            && outputs.take_permit(Permit::Snapshot)
        {
            self.snapshot = Some(Sending { index: applied.index, is_encoded: false });
            raft.await_snapshot(self.node, applied.index);
            outputs.push(Output::Job(Work::Encode {
                group: outputs.group,
                purpose: Purpose::Snapshot { to: self.node },
                position: applied,
                state: Box::new(place.state().clone()),
            }));
        }
    }

    pub fn handle_snapshot_encoded(
        &mut self,
        raft: &Raft,
        outputs: &mut OutputQueue,
        snapshot: Snapshot,
    ) {
        let Some(sending) = self.snapshot.as_mut().filter(|_| raft.is_leader()) else { return };
        if sending.index == snapshot.position.index && !sending.is_encoded {
            (sending.is_encoded, self.is_snapshot_in_flight) = (true, true);
            self.programs.clone_from(&snapshot.programs);
            let (group, message) = (outputs.group, RaftMessage::Snapshot(snapshot));
            let item = Item::Raft {
                group,
                epoch: outputs.epoch,
                term: raft.term(),
                message,
                clock: None,
                history: outputs.provenance.history,
            };
            outputs.push(Output::SendSnapshot(self.node, item));
            outputs.note(Event::SnapshotSent);
        }
    }

    pub fn handle_snapshot_settled(&mut self) {
        self.is_snapshot_in_flight = false;
    }

    pub fn end_snapshot(&mut self, outputs: &mut OutputQueue) {
        if self.snapshot.take().is_some() {
            self.programs = Vec::new();
            outputs.push(Output::ReturnPermit(Permit::Snapshot));
            outputs.push(Output::CancelSnapshot(self.node));
        }
    }

    /// Gives up on a snapshot. It may have arrived anyway, so the follower is probed before another is
    /// sent.
    fn abandon_snapshot(&mut self, raft: &mut Raft, outputs: &mut OutputQueue) {
        if self.snapshot.is_some() {
            self.end_snapshot(outputs);
            raft.probe_again(self.node);
        }
    }
}
