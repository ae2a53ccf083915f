//! When a replica campaigns, and when a leader steps down.
//!
//! Raft's election timer is not used. Instead, the node's failure detector says which nodes are alive,
//! and these rules apply:
//!
//! - A replica that has no living leader starts a pre-vote.
//! - A replica that has a living leader ignores pre-votes, so a replica with a bad link cannot depose a
//!   leader that has a quorum.
//! - A leader steps down if it has no quorum, or if its disk has hung and the others can replace it.
//! - Any other leader gives up leadership only by a `transfer`, or if it can commit nothing (`progress`).
//!
//! These rules affect only availability. Safety comes from Raft itself and from `recovery`.

use waypoint_map::{NodeId, Position};
use waypoint_place::Moment;

use super::raft::{Flow, Progress, Raft};
use super::slots::Slots;
use super::view::View;
use crate::exclusion::Exclusion;
use crate::random::Random;
use crate::recovery::Recovery;
use crate::timers::backoff;

/// In a group's first election, the other replicas wait this many times as long as usual for the
/// preferred leader. That node is usually just slow to connect, and any other winner would only have to
/// transfer the leadership to it.
const FIRST_ELECTION_TIMEOUT: u32 = 10;

pub struct Election {
    random: Random,
    campaign_at: Option<Moment>,
    failures: u32,
    step_down_at: Option<Moment>,
    /// When another replica's pre-vote was last ignored, because the leader still seemed alive here.
    ignored_at: Option<Moment>,
    /// Until then the replica lets the others campaign first, because it has resigned.
    rests_until: Moment,
}

/// The current leader, if its node is alive. The leader may be this replica.
pub fn living_leader(view: &View, raft: &Raft) -> Option<NodeId> {
    raft.leader().filter(|leader| view.is_alive(*leader))
}

impl Election {
    pub fn new(random: Random) -> Election {
        let (campaign_at, failures, step_down_at, ignored_at, rests_until) = Default::default();
        Election { random, campaign_at, failures, step_down_at, ignored_at, rests_until }
    }

    pub fn rest(&mut self, until: Moment) {
        self.rests_until = until;
    }

    pub fn handle_sped_up(&mut self, view: &View) {
        let latest = view.now + view.settings.election_retry_max;
        self.campaign_at = self.campaign_at.map(|due| due.min(latest));
    }

    /// Campaigns or steps down if that is due, and returns when it will next be due.
    pub fn advance(
        &mut self,
        view: &View,
        raft: &mut Raft,
        slots: &Slots,
        (recovery, exclusion): (&Recovery, &Exclusion),
    ) -> Option<Moment> {
        let is_ignored = |node| node != view.me && exclusion.ignores(node, &slots.configuration);
        let counts = |node| view.is_alive(node) && !is_ignored(node);
        // A node that has taken a slot by force cannot recover while the third member is dead, so being alive is not enough.
        let is_mute = |node| {
            raft.is_leader()
                && node != view.me
                && slots.configuration.lacks_a_removed_disk(node, &view.topology.removed)
                && matches!(raft.progress(node), Progress { flow: Flow::Probe, matched: 0, .. })
        };
        let is_alone = should_step_down(view, slots, |node| counts(node) && !is_mute(node));
        self.check_quorum(view, raft, is_alone);
        if let Some(leader) = raft.leader().filter(|leader| is_ignored(*leader)) {
            raft.forget_leader_if(leader);
        }
        // In a joint configuration, a leader can lose its quorum while a voter that the others need still hears
        // it. Only its pre-vote tells that voter that it has stepped down.
        let mut others = slots.configuration.members().filter(|node| *node != view.me);
        let is_worth_it =
            slots.has_quorum(counts) || (slots.configuration.is_joint() && others.any(counts));
        if living_leader(view, raft).is_some()
            || !recovery.is_done()
            || slots.configuration.learner() == Some(view.me)
            || view.node(view.me).is_disk_hung
            || !is_worth_it
        {
            (self.campaign_at, self.failures) = (None, 0);
            return self.step_down_at;
        }
        if self.campaign_at.is_none() {
            self.campaign_at = Some(self.first_campaign_at(view, raft, slots));
        }
        if self.campaign_at <= Some(view.now) {
            // A candidate's vote requests are held until its own vote is synced, so it must not start
            // again before that.
            if raft.is_synced() {
                raft.campaign();
            }
            self.postpone_campaign(view);
            self.failures = self.failures.saturating_add(1);
        }
        self.campaign_at
    }

    /// The living replicas campaign one after another in the map's order, so that they seldom split the
    /// vote.
    fn first_campaign_at(&mut self, view: &View, raft: &Raft, slots: &Slots) -> Moment {
        if view.now < self.rests_until {
            return view.now + view.settings.election_retry_max;
        }
        // A replica whose pre-vote we have just ignored will not retry for a while, so do not wait for
        // it.
        if self.ignored_at.is_some_and(|at| view.now.since(at) < view.settings.election_retry) {
            return view.now;
        }
        let before_me = slots.configuration.members().take_while(|node| *node != view.me);
        let rank = before_me.filter(|node| view.is_alive(*node)).count();
        let timeout = if raft.term() == 0 { FIRST_ELECTION_TIMEOUT } else { 1 };
        let stagger = view.settings.election_stagger * rank as u32 * timeout;
        view.now + stagger + self.random.jitter(stagger / 4)
    }

    fn postpone_campaign(&mut self, view: &View) {
        let pause = backoff(view.settings.election_retry, self.failures)
            .min(view.settings.election_retry_max);
        self.campaign_at = Some(view.now + pause + self.random.jitter(pause));
    }

    /// Steps down if necessary, but only after a delay, because a broken connection usually comes back
    /// at once.
    fn check_quorum(&mut self, view: &View, raft: &mut Raft, should_step_down: bool) {
        let step_down_at = self.step_down_at.take();
        if !raft.is_leader() || !should_step_down {
            return;
        }
        match step_down_at.unwrap_or(view.now + view.settings.dead_after) {
            due if due <= view.now => raft.step_down(),
            due => self.step_down_at = Some(due),
        }
    }

    /// Handles a request for a vote, or for a pre-vote at a replica that does not lead.
    pub fn handle_want_vote(
        &mut self,
        view: &View,
        raft: &mut Raft,
        recovery: &Recovery,
        Candidate { node, term, is_pre_vote, last }: Candidate,
    ) {
        if is_pre_vote && term > raft.term() {
            // If our leader asks for a pre-vote, it has stepped down. It announces that in no other
            // way.
            raft.forget_leader_if(node);
        }
        if is_pre_vote && living_leader(view, raft).is_some_and(|leader| leader != node) {
            self.ignored_at = Some(view.now);
            return;
        }
        if last < raft.last_position() && !raft.is_candidate() && self.rests_until <= view.now {
            // The candidate's log is behind ours, so it will not get our vote. Campaign without waiting
            // for it.
            self.campaign_at = Some(view.now);
        }
        if recovery.may_vote_for(last) && raft.handle_want_vote(node, term, is_pre_vote, last) {
            // A replica that has resigned was to wait longer, and would otherwise race the candidate.
            let rest = self.campaign_at.filter(|_| view.now < self.rests_until);
            self.postpone_campaign(view);
            self.campaign_at = self.campaign_at.max(rest);
        }
    }
}

pub struct Candidate {
    pub node: NodeId,
    pub term: u64,
    pub is_pre_vote: bool,
    pub last: Position,
}

fn should_step_down(view: &View, slots: &Slots, counts: impl Fn(NodeId) -> bool) -> bool {
    match view.node(view.me).is_disk_hung {
        // When all the disks have hung together, an election would only add to the delay.
        true => slots.has_quorum(|node| counts(node) && !view.node(node).is_disk_hung),
        false => !slots.has_quorum(counts),
    }
}
