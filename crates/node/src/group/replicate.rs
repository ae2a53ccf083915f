//! Heartbeats and probes, with which a leader repairs lost appends. Raft itself sends the appends.
//!
//! Heartbeats are not periodic. The leader sends one only to a living follower that lacks entries or
//! the commit index, and to which no append has been sent recently. The follower's answer makes Raft
//! send whatever is missing.
//!
//! Heartbeats overtake appends. While Raft is probing for the end of a follower's log, it repeats its
//! append at every answer to a heartbeat, even if the first copy is still crossing a slow link. So a
//! large probe is sent without its entries, which follow once the follower has accepted it.

use raft::{Progress, ProgressState};
use waypoint_place::Moment;

use super::snapshot::Sending;
use super::{Group, wire};
use crate::lag::{self, Stopwatch};
use crate::map::{METADATA_GROUP, NodeId};
use crate::packet::RaftMessage;
use crate::schedule::backoff;
use crate::shared::Shared;

/// Nothing depends on the partner learning the commit index quickly. The leader therefore waits this
/// many heartbeat intervals, in case the next append carries it.
const COMMIT_NEWS_FACTOR: u32 = 5;
/// A probe whose entries are larger than this is sent without them.
const PROBE_BYTES_MAX: usize = 1 << 10;

pub struct Follower {
    pub node: NodeId,
    sent_at: Moment,
    /// How many heartbeats have been sent since the follower last made progress.
    stalls: u32,
    /// The follower's match index and commit index when it last made progress.
    progress: (u64, u64),
    pub snapshot: Option<Sending>,
    stopwatch: Stopwatch,
}

impl Follower {
    pub fn new(node: NodeId) -> Follower {
        let sent_at = Moment::default();
        Follower {
            node,
            sent_at,
            stalls: 0,
            progress: (0, 0),
            snapshot: None,
            stopwatch: Stopwatch::default(),
        }
    }
}

impl Group {
    pub(super) fn progress(&self, node: NodeId) -> &Progress {
        self.raw.raft.prs().get(wire::raft_id(node)).expect("every replica has a progress")
    }

    pub(super) fn progress_mut(&mut self, node: NodeId) -> &mut Progress {
        self.raw.raft.mut_prs().get_mut(wire::raft_id(node)).expect("every replica has a progress")
    }

    pub(super) fn follower(&mut self, node: NodeId) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.node == node)
    }

    pub(super) fn note_sent(&mut self, node: NodeId, now: Moment) {
        if let Some(follower) = self.follower(node) {
            follower.sent_at = now;
        }
    }

    /// Resets the backoff of heartbeats, because whatever kept the follower from answering may be over.
    pub fn expect_progress(&mut self, node: NodeId) {
        if let Some(follower) = self.follower(node) {
            follower.stalls = 0;
        }
    }

    /// Forgets the follower's acknowledgements, because the entries may be gone from its disk.
    pub(super) fn forget_progress(&mut self, shared: &mut Shared, node: NodeId) {
        self.end_snapshot(shared, node);
        self.probe_afresh(node);
        let progress = self.progress_mut(node);
        (progress.matched, progress.committed_index) = (0, 0);
    }

    /// Makes Raft find out again where the follower's log ends, starting from the end of ours.
    pub(super) fn probe_afresh(&mut self, node: NodeId) {
        let next_index = self.raw.raft.raft_log.last_index() + 1;
        let progress = self.progress_mut(node);
        progress.become_probe();
        (progress.next_idx, progress.recent_active) = (next_index, false);
    }

    pub(super) fn empty_if_large_probe(&self, to: NodeId, message: &mut RaftMessage) {
        if let RaftMessage::Append { entries, .. } = message
            && self.is_probing(to)
            && entries.iter().map(|entry| entry.data.len()).sum::<usize>() > PROBE_BYTES_MAX
        {
            entries.clear();
        }
    }

    /// Ends a probe that the follower has accepted. Raft does so itself only if the match index rises,
    /// which need not happen after an empty probe.
    pub(super) fn end_probe_if_accepted(&mut self, from: NodeId, term: u64, index: u64) {
        let is_accepted = |progress: &Progress| progress.next_idx == index + 1;
        if term == self.raw.raft.term && self.is_probing(from) && is_accepted(self.progress(from)) {
            self.progress_mut(from).become_replicate();
            self.raw.raft.send_append(wire::raft_id(from));
        }
    }

    fn is_probing(&self, node: NodeId) -> bool {
        let progress = self.raw.raft.prs().get(wire::raft_id(node));
        self.is_raft_leader() && progress.is_some_and(|it| it.state == ProgressState::Probe)
    }

    pub(super) fn tend_followers(&mut self, shared: &mut Shared) -> Option<Moment> {
        if self.is_raft_leader() {
            let matched = self.followers.iter().map(|each| self.progress(each.node).matched);
            self.held_by_all = matched.fold(self.raw.raft.raft_log.committed, u64::min);
        }
        let lazy_follower = self.advance_lazy_follower(shared);
        self.time_replication(shared);
        let positions = 0..self.followers.len();
        let tend = |position: usize| {
            let node = self.followers[position].node;
            if !self.is_raft_leader() || !shared.peers.is_alive(node) {
                self.abandon_snapshot(shared, node);
                return None;
            }
            self.tend_snapshot(shared, position);
            match self.followers[position].snapshot {
                Some(_) => None,
                None if self.is_lazy(node) => None,
                None => self.tend_heartbeat(shared, position),
            }
        };
        positions.filter_map(tend).chain(lazy_follower).min()
    }

    fn time_replication(&mut self, shared: &mut Shared) {
        let (now, is_leader) = (shared.now.moment, self.is_raft_leader());
        // The metadata group's replicas are far apart on purpose.
        if !is_leader || self.id.place() == METADATA_GROUP {
            return self.followers.iter_mut().for_each(|it| it.stopwatch = Stopwatch::default());
        }
        for position in 0..self.followers.len() {
            let Progress { next_idx, matched, state, .. } =
                *self.progress(self.followers[position].node);
            let Follower { node, stopwatch, .. } = &mut self.followers[position];
            if state != ProgressState::Replicate || !shared.peers.is_alive(*node) {
                *stopwatch = Stopwatch::default();
            } else if let Some(lap) = stopwatch.lap(now, next_idx - 1, matched, lag::TIME_MAX) {
                shared.lags.note_acknowledgement(*node, lap.taken);
            }
        }
    }

    fn tend_heartbeat(&mut self, shared: &mut Shared, position: usize) -> Option<Moment> {
        let node = self.followers[position].node;
        let Progress { matched, committed_index, .. } = *self.progress(node);
        let (log, is_partner) = (&self.raw.raft.raft_log, self.is_partner(node));
        let follower = &mut self.followers[position];
        if follower.progress != (matched, committed_index) {
            (follower.progress, follower.stalls) = ((matched, committed_index), 0);
        }
        if matched == log.last_index() && committed_index >= log.committed {
            return None;
        }
        let lacks_only_commit = is_partner && matched == log.last_index();
        let factor = if lacks_only_commit { COMMIT_NEWS_FACTOR } else { 1 };
        let interval = shared.settings.heartbeat_interval * factor;
        if follower.sent_at + backoff(interval, follower.stalls) <= shared.now.moment {
            follower.stalls = follower.stalls.saturating_add(1);
            self.send_heartbeat(shared, node);
        }
        let follower = &self.followers[position];
        Some(follower.sent_at + backoff(interval, follower.stalls))
    }

    pub(super) fn send_heartbeat(&mut self, shared: &mut Shared, to: NodeId) {
        let commit = self.progress(to).matched.min(self.raw.raft.raft_log.committed);
        let message = RaftMessage::Heartbeat { commit, held_by_all: self.held_by_all };
        shared.peers.send(to, self.raft_item(shared, self.raw.raft.term, message));
        self.note_sent(to, shared.now.moment);
    }
}
