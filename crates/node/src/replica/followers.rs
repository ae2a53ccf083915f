//! What a leader does for followers that fall behind: heartbeats and snapshots. Raft itself sends the
//! appends.
//!
//! Heartbeats are not periodic. The leader sends one only to a living follower that lacks entries or
//! the commit index, and to which no append has been sent recently. The follower's answer makes Raft
//! send whatever is missing.
//!
//! A follower that needs entries which the leader no longer has gets a snapshot (`snapshot/`).

use waypoint_map::NodeId;
use waypoint_place::{Moment, Place};

use super::interface::{Event, OutputQueue, Permit};
use super::lazy_follower::LazyFollower;
use super::progress::Watch;
use super::raft::{Flow, Raft};
use super::snapshot::Sender;
use super::view::View;
use crate::health::{SAMPLE_MAX, Stopwatch};
use crate::packet::{Lane, WantedPages};
use crate::random::Random;
use crate::timers::backoff;

/// Nothing depends on the partner learning the commit index quickly. The leader therefore waits this
/// many heartbeat intervals, in case the next append carries it.
const COMMIT_NEWS_FACTOR: u32 = 5;

/// The entries that follow a snapshot wait in memory. It begins again if they exceed this, and all that the node may retain.
const BACKLOG_BYTES_MAX: usize = 256 << 20;

/// Another replica of the group, as this one sees it while it leads.
pub struct Follower {
    pub node: NodeId,
    pub watch: Watch,
    sent_at: Moment,
    /// How many heartbeats have been sent since the follower last made progress.
    stalls: u32,
    /// The follower's match index and commit index when it last made progress.
    progress: (u64, u64),
    stopwatch: Stopwatch,
    /// The snapshot that the follower waits for.
    pub snapshot: Option<Box<Sender>>,
    /// Of the entries that wait behind that snapshot, the last that has been measured, and the size of the largest.
    backlog: (u64, usize),
}

impl Follower {
    pub fn new(node: NodeId) -> Follower {
        Follower {
            node,
            watch: Watch::default(),
            sent_at: Moment::default(),
            stalls: 0,
            progress: (0, 0),
            stopwatch: Stopwatch::default(),
            snapshot: None,
            backlog: (0, 0),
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
        self.snapshot.as_ref().map(|sender| sender.position.index)
    }

    /// The size of the largest entry that waits behind the snapshot. It is still on its way: further huge ones would
    /// outrun each snapshot, and all those would pin their states in memory.
    pub fn largest_waiting_bytes(&self) -> usize {
        self.backlog.1
    }

    fn measure_backlog(&mut self, raft: &Raft) {
        let Some(index) = self.snapshot_index() else { return };
        let (first, last) = (index.max(self.backlog.0) + 1, raft.applied().index);
        let new = (first <= last).then(|| raft.log().run(first, last + 1, u64::MAX)).flatten();
        let sizes = new.into_iter().flatten().map(|entry| entry.data.len());
        self.backlog = (last, sizes.fold(self.backlog.1, usize::max));
    }

    /// The lane by which the follower gets what it is waiting for.
    pub fn awaited_lane(&self) -> Lane {
        if self.snapshot.is_some() { Lane::Bulk } else { Lane::Normal }
    }

    /// Whether the follower needs pages that this node has yet to read.
    pub fn awaits_pages(&self, raft: &mut Raft) -> bool {
        match &self.snapshot {
            Some(sender) => sender.is_held_up_here(),
            None => raft.needs_snapshot(self.node),
        }
    }

    pub fn pages_received(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |sender| sender.progress())
    }

    /// Times the follower's acknowledgements. Returns whether it is a living follower of this replica.
    pub fn observe(
        &mut self,
        view: &View,
        now: Moment,
        raft: &Raft,
        outputs: &mut OutputQueue,
    ) -> bool {
        if !raft.is_leader() || !view.is_alive(self.node) {
            self.stopwatch = Stopwatch::default();
            return false;
        }
        let progress = raft.progress(self.node);
        // Some groups' replicas are far apart on purpose, so their times would mislead.
        if progress.flow != Flow::Replicate
            || view.topology.map.spans_regions(outputs.group.place())
        {
            self.stopwatch = Stopwatch::default();
        } else if let Some(lap) =
            self.stopwatch.lap(now, progress.sent, progress.matched, SAMPLE_MAX)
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

    /// Starts, continues or ends a snapshot, and returns when to call it again.
    pub fn advance_snapshot(
        &mut self,
        view: &View,
        raft: &mut Raft,
        outputs: &mut OutputQueue,
        (place, random): (&Place, &mut Random),
    ) -> Option<Moment> {
        if self.snapshot.is_some() && raft.progress(self.node).flow != Flow::Snapshot {
            self.end_snapshot(outputs);
        }
        if self.snapshot.is_none()
            && raft.is_leader()
            && raft.needs_snapshot(self.node)
            && view.is_alive(self.node)
            && outputs.take_permit(Permit::Snapshot)
        {
            let id = u64::from_le_bytes(random.bytes());
            self.snapshot =
                Some(Box::new(Sender::new(view.now, self.node, raft.applied(), id, place.state())));
            raft.await_snapshot(self.node, raft.applied().index);
            outputs.note(Event::SnapshotSent);
        }
        self.measure_backlog(raft);
        let is_outrun = self.snapshot_index().is_some_and(|index| index < raft.applied().index)
            && raft.log().size_bytes() > view.settings.retained_bytes_max.max(BACKLOG_BYTES_MAX);
        let deadline = self.snapshot.as_mut()?.advance(view, raft.term(), outputs);
        if deadline.is_none() || is_outrun {
            self.abandon_snapshot(raft, outputs);
        }
        deadline
    }

    pub fn handle_wanted_pages(
        &mut self,
        now: Moment,
        raft: &mut Raft,
        outputs: &mut OutputQueue,
        wanted: WantedPages,
    ) {
        if self.snapshot.as_mut().is_some_and(|sender| !sender.handle_wanted(now, wanted)) {
            self.abandon_snapshot(raft, outputs);
        }
    }

    pub fn end_snapshot(&mut self, outputs: &mut OutputQueue) {
        self.backlog = (0, 0);
        self.snapshot.take().into_iter().for_each(|mut sender| sender.return_permit(outputs));
    }

    /// Gives up on a snapshot. It may have arrived anyway, so the follower is probed before another is
    /// sent.
    fn abandon_snapshot(&mut self, raft: &mut Raft, outputs: &mut OutputQueue) {
        self.end_snapshot(outputs);
        raft.probe_again(self.node);
    }
}
