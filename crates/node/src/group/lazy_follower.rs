//! The lazy follower: sending entries late to one follower, so that it never receives the images of
//! agents that stay only briefly.
//!
//! A commit needs two disks: the leader's and that of one follower, which is called the *partner*. The
//! other follower is *lazy*. The leader sends it each entry a moment later, on a periodic *tick*. By
//! then the entry is committed and most of its agents have left the place, so their images can be
//! elided (left out). To Raft, the lazy follower is just a follower that lags, so safety is unaffected.
//! An agent that stays at the place gets its third copy within [`TICKS_MAX`] ticks.
//!
//! The cost is that a commit waits for one chosen follower instead of the faster of two. The followers
//! therefore swap roles if the partner is much slower than partners usually are, or consistently slower
//! than the lazy follower. If anything else is wrong, such as a follower being down, no follower is
//! lazy and Raft replicates as usual.

use std::collections::VecDeque;
use std::time::Duration;

use raft::ProgressState;
use waypoint_place::Moment;

use super::{Group, wire};
use crate::lag::Stopwatch;
use crate::map::NodeId;
use crate::packet::RaftMessage;
use crate::shared::Shared;

/// The most ticks that an entry waits for its agents to leave. The lazy follower has the same time to
/// acknowledge an entry.
const TICKS_MAX: usize = 4;
/// A partner is given this many times as long as acknowledgements have lately taken.
const TIMEOUT_FACTOR: u32 = 4;
/// How many acknowledgements that average is mostly made of.
const AVERAGED_COUNT: u32 = 256;
/// How long the group goes without a lazy follower after one has failed to keep up.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LazyFollower {
    roles: Option<Roles>,
    /// Times the partner's acknowledgements.
    stopwatch: Stopwatch,
    tick_at: Option<Moment>,
    /// The log's progress at each of the last few ticks, oldest first.
    marks: VecDeque<Mark>,
    /// Elision is finished for all entries up to this index, so they may be sent to the lazy follower.
    elided: u64,
    rests_until: Moment,
}

#[derive(Clone, Copy)]
struct Roles {
    partner: NodeId,
    lazy: NodeId,
}

#[derive(Clone, Copy)]
struct Mark {
    applied: u64,
    /// The index of the last entry that had been sent to the lazy follower.
    sent: u64,
}

/// The average time that partners take to acknowledge, over all of a node's groups. `Lags` is
/// unsuitable for this: it tracks each node closely, so a partner that slowed down would raise its own
/// timeout.
#[derive(Default)]
pub struct Promptness {
    usual: Duration,
}

impl Promptness {
    fn note(&mut self, taken: Duration) {
        self.usual = (self.usual * (AVERAGED_COUNT - 1) + taken) / AVERAGED_COUNT;
    }
}

impl LazyFollower {
    pub fn repack(&mut self) {
        self.marks.shrink_to_fit();
    }
}

impl Group {
    pub(super) fn is_lazy(&self, node: NodeId) -> bool {
        self.lazy_follower.roles.is_some_and(|roles| roles.lazy == node)
    }

    pub(super) fn is_partner(&self, node: NodeId) -> bool {
        self.lazy_follower.roles.is_some_and(|roles| roles.partner == node)
    }

    pub(super) fn advance_lazy_follower(&mut self, shared: &mut Shared) -> Option<Moment> {
        if !self.may_be_lazy(shared) {
            self.end_lazy_mode();
        } else if self.lazy_follower.roles.is_none() && self.have_all_been_sent_the_committed() {
            let (a, b) = (self.followers[0].node, self.followers[1].node);
            let (partner, lazy) = if shared.lags.is_slower(a, b) { (b, a) } else { (a, b) };
            self.assign_roles(Roles { partner, lazy });
        }
        let timeout_ends_at = self.tend_partner(shared);
        [timeout_ends_at, self.tend_ticks(shared)].into_iter().flatten().min()
    }

    fn may_be_lazy(&self, shared: &Shared) -> bool {
        let is_sound = |node| {
            shared.peers.is_alive(node)
                && !shared.peers.is_stopping(node)
                && self.progress(node).state == ProgressState::Replicate
        };
        self.leading_term().is_some()
            && !self.is_transferring()
            && !shared.peers.is_stopping(shared.me)
            && self.slot_assignment.arrival.is_none()
            && self.lazy_follower.rests_until <= shared.now.moment
            && matches!(&self.followers[..], [a, b] if is_sound(a.node) && is_sound(b.node))
    }

    fn have_all_been_sent_the_committed(&self) -> bool {
        let committed = self.raw.raft.raft_log.committed;
        self.followers.iter().all(|follower| self.progress(follower.node).next_idx > committed)
    }

    /// Assigns the roles. A limit of zero appends in flight stops Raft from sending to the lazy
    /// follower.
    fn assign_roles(&mut self, roles: Roles) {
        self.raw.raft.adjust_max_inflight_msgs(wire::raft_id(roles.lazy), 0);
        self.lazy_follower.roles = Some(roles);
    }

    fn change_roles(&mut self, shared: &mut Shared, roles: Roles) {
        shared.counters.partners_changed += 1;
        self.end_lazy_mode();
        self.assign_roles(roles);
    }

    pub(super) fn end_lazy_mode(&mut self) {
        let Some(Roles { lazy, .. }) = self.lazy_follower.roles.take() else { return };
        self.lazy_follower.stopwatch = Stopwatch::default();
        self.lazy_follower.marks.iter_mut().for_each(|mark| mark.sent = 0);
        self.raw.raft.adjust_max_inflight_msgs(wire::raft_id(lazy), self.appends_in_flight_max);
        if self.is_raft_leader() && self.has_replica_at(lazy) {
            self.elide_through(self.applied.index, self.lazy_follower.elided);
            self.raw.raft.send_append(wire::raft_id(lazy));
        }
    }

    fn tend_partner(&mut self, shared: &mut Shared) -> Option<Moment> {
        let Roles { partner, lazy } = self.lazy_follower.roles?;
        let (now, matched) = (shared.now.moment, self.progress(partner).matched);
        let timeout = shared.promptness.usual * TIMEOUT_FACTOR;
        let timeout = timeout.max(shared.settings.partner_timeout_min);
        let last_index = self.raw.raft.raft_log.last_index();
        if let Some(lap) = self.lazy_follower.stopwatch.lap(now, last_index, matched, timeout) {
            shared.promptness.note(lap.taken);
            if lap.is_overdue {
                self.change_roles(shared, Roles { partner: lazy, lazy: partner });
                return self.tend_partner(shared);
            }
        }
        self.lazy_follower.stopwatch.started_at().map(|since| since + timeout)
    }

    /// Runs the tick if it is due. Entries are also elided while a follower is down, so that its
    /// backlog takes little memory and is quick to send when it returns.
    fn tend_ticks(&mut self, shared: &mut Shared) -> Option<Moment> {
        let now = shared.now.moment;
        if self.lazy_follower.tick_at.take_if(|due| *due <= now).is_some() && self.is_raft_leader()
        {
            self.tick(shared);
        }
        let log = &self.raw.raft.raft_log;
        let is_behind = |Roles { lazy, .. }| {
            let progress = self.progress(lazy);
            progress.matched < log.last_index() || progress.committed_index < log.committed
        };
        let has_work = self.is_raft_leader()
            && (self.lazy_follower.roles.is_some_and(is_behind)
                || self.lazy_follower.elided.max(self.held_by_all) < self.applied.index);
        if has_work {
            self.lazy_follower.tick_at.get_or_insert(now + shared.settings.lazy_follower_tick);
        } else {
            self.lazy_follower.tick_at = None;
            self.lazy_follower.marks.clear();
        }
        self.lazy_follower.tick_at
    }

    fn tick(&mut self, shared: &mut Shared) {
        if let Some(Roles { partner, lazy }) = self.lazy_follower.roles
            && shared.lags.is_slower(partner, lazy)
        {
            self.change_roles(shared, Roles { partner: lazy, lazy: partner });
        }
        let is_full = self.lazy_follower.marks.len() >= TICKS_MAX - 1;
        let oldest = self.lazy_follower.marks.pop_front_if(|_| is_full);
        let applied = self.applied.index;
        let overdue = match shared.totals.retained_bytes > shared.settings.retained_bytes_max / 2 {
            true => applied,
            false => oldest.map_or(0, |mark| mark.applied),
        };
        self.elide_through(applied, overdue);
        let mut sent = 0;
        if let Some(Roles { lazy, .. }) = self.lazy_follower.roles {
            let is_answering = self.progress(lazy).matched >= oldest.map_or(0, |it| it.sent);
            match is_answering && self.send_elided(shared, lazy) {
                true => sent = self.progress(lazy).next_idx - 1,
                false => self.rest(shared),
            }
        }
        self.lazy_follower.marks.push_back(Mark { applied, sent });
    }

    fn rest(&mut self, shared: &Shared) {
        self.lazy_follower.rests_until = shared.now.moment + REST;
        self.end_lazy_mode();
    }

    /// Elides the entries up to `last`. Those up to `overdue` count as finished even if they still have
    /// images.
    fn elide_through(&mut self, last: u64, overdue: u64) {
        let first = self.lazy_follower.elided.max(self.raw.store().base().index) + 1;
        self.lazy_follower.elided = first - 1;
        for index in first..=last {
            let has_images = self.raw.mut_store().elide(index, &self.place);
            if self.lazy_follower.elided + 1 == index && (!has_images || index <= overdue) {
                self.lazy_follower.elided = index;
            }
        }
    }

    /// Sends the entries whose elision is finished, and returns whether all of them could be sent. Even
    /// an empty append is sent: it carries the commit index, and a rejection shows that an earlier one
    /// was lost.
    fn send_elided(&mut self, shared: &mut Shared, to: NodeId) -> bool {
        let (term, ripe) = (self.raw.raft.term, self.lazy_follower.elided);
        let (commit, held_by_all) = (self.raw.raft.raft_log.committed, self.held_by_all);
        for _ in 0..self.appends_in_flight_max {
            let sent = self.progress(to).next_idx - 1;
            let run = self.raw.store().run_after(sent, ripe, shared.settings.append_bytes_max);
            let Some((after, entries)) = run else { return false };
            let sent = sent + entries.len() as u64;
            self.progress_mut(to).optimistic_update(sent);
            let message = RaftMessage::Append { after, entries, commit, held_by_all };
            shared.peers.send(to, self.raft_item(shared, term, message));
            if sent >= ripe {
                return true;
            }
        }
        false
    }
}
