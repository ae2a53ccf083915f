//! When a replica campaigns, and when a leader steps down.
//!
//! Raft's election timer is not used. Instead, `peers` says which nodes are alive, and these rules
//! apply:
//!
//! - A replica that has no living leader starts a pre-vote.
//! - A replica that has a living leader ignores pre-votes, so a replica with a bad link cannot depose a
//!   leader that has a quorum.
//! - A leader steps down if it has no quorum, or if its disk has hung and the others can replace it.
//! - Any other leader gives up leadership only by a `transfer`.
//!
//! These rules affect only availability. Safety comes from Raft itself and from `recovery`.

use raft::eraftpb::MessageType;
use raft::{INVALID_ID, StateRole};
use waypoint_place::Moment;

use super::{Group, wire};
use crate::map::NodeId;
use crate::packet::RaftMessage;
use crate::recovery::Position;
use crate::schedule::backoff;
use crate::shared::Shared;

/// In a group's first election, the other replicas wait this many times as long as usual for the
/// preferred leader. That node is usually just slow to connect, and any other winner would only have to
/// transfer the leadership to it.
const FIRST_ELECTION_TIMEOUT: u32 = 10;

#[derive(Default)]
pub struct Election {
    campaign_at: Option<Moment>,
    failures: u32,
    step_down_at: Option<Moment>,
    /// When another replica's pre-vote was last ignored, because the leader still seemed alive here.
    ignored_at: Option<Moment>,
}

impl Group {
    /// The current leader, if its node is alive. The leader may be this replica.
    pub(super) fn living_leader(&self, shared: &Shared) -> Option<NodeId> {
        wire::node_id(self.raw.raft.leader_id).filter(|leader| shared.peers.is_alive(*leader))
    }

    fn has_living_quorum(&self, shared: &Shared) -> bool {
        let living = self.replicas.iter().filter(|node| shared.peers.is_alive(**node));
        living.count() > self.replicas.len() / 2
    }

    /// When all the disks have hung together, an election would only add to the delay.
    fn should_step_down(&self, shared: &Shared) -> bool {
        if !shared.is_disk_hung() {
            return !self.has_living_quorum(shared);
        }
        let is_well = |node| shared.peers.is_alive(node) && !shared.peers.is_disk_hung(node);
        self.replicas.iter().filter(|node| is_well(**node)).count() > self.replicas.len() / 2
    }

    pub(super) fn tend_election(&mut self, shared: &mut Shared) -> Option<Moment> {
        let step_down_at = self.tend_quorum(shared);
        if self.living_leader(shared).is_some()
            || !self.recovery.is_done()
            || shared.is_disk_hung()
            || !self.has_living_quorum(shared)
        {
            (self.election.campaign_at, self.election.failures) = (None, 0);
            return step_down_at;
        }
        let now = shared.now.moment;
        let campaign_at =
            self.election.campaign_at.unwrap_or_else(|| self.first_campaign_at(shared));
        self.election.campaign_at = Some(campaign_at);
        if now < campaign_at {
            return Some(campaign_at);
        }
        // A candidate's vote requests are held until its own vote is synced, so it must not start again
        // yet.
        if shared.writer.is_synced(self.last_write) {
            let _ = self.raw.campaign();
        }
        self.postpone_campaign(shared);
        self.election.failures = self.election.failures.saturating_add(1);
        self.election.campaign_at
    }

    /// The living replicas campaign one after another in the map's order, so that they seldom split the
    /// vote.
    fn first_campaign_at(&self, shared: &mut Shared) -> Moment {
        // A replica whose pre-vote we have just ignored will not retry for a while, so do not wait for
        // it.
        let is_recent = |moment| shared.now.moment.since(moment) < shared.settings.election_retry;
        if self.election.ignored_at.is_some_and(is_recent) {
            return shared.now.moment;
        }
        let before_me = self.replicas.iter().take_while(|node| **node != shared.me);
        let newcomer = self.slot_assignment.arrival.map(|arrival| arrival.node);
        let may_campaign =
            |node: &&NodeId| shared.peers.is_alive(**node) && Some(**node) != newcomer;
        let rank = before_me.filter(may_campaign).count() as u32;
        let timeout = if self.raw.raft.term == 0 { FIRST_ELECTION_TIMEOUT } else { 1 };
        let stagger = shared.settings.election_stagger * rank * timeout;
        shared.now.moment + stagger + shared.random.jitter(stagger / 4)
    }

    fn postpone_campaign(&mut self, shared: &mut Shared) {
        let pause = backoff(shared.settings.election_retry, self.election.failures)
            .min(shared.settings.election_retry_max);
        self.election.campaign_at = Some(shared.now.moment + pause + shared.random.jitter(pause));
    }

    /// Steps down if necessary, but only after a delay, because a broken connection usually comes back
    /// at once.
    fn tend_quorum(&mut self, shared: &Shared) -> Option<Moment> {
        let now = shared.now.moment;
        let step_down_at = self.election.step_down_at.take();
        if !self.is_raft_leader() || !self.should_step_down(shared) {
            return None;
        }
        let step_down_at = step_down_at.unwrap_or(now + shared.settings.dead_after);
        match step_down_at <= now {
            true => self.raw.raft.become_follower(self.raw.raft.term, INVALID_ID),
            false => self.election.step_down_at = Some(step_down_at),
        }
        self.election.step_down_at
    }

    pub(super) fn handle_want_vote(
        &mut self,
        shared: &mut Shared,
        from: NodeId,
        term: u64,
        is_pre_vote: bool,
        last: Position,
    ) {
        if is_pre_vote && self.is_raft_leader() {
            self.expect_progress(from);
            return self.send_heartbeat(shared, from);
        }
        if is_pre_vote && term > self.raw.raft.term {
            // If our leader asks for a pre-vote, it has stepped down. It announces that in no other
            // way.
            self.forget_leader_if(from);
        }
        let is_content = is_pre_vote && self.living_leader(shared).is_some_and(|node| node != from);
        let is_candidate = self.raw.raft.state == StateRole::Candidate;
        if is_content {
            self.election.ignored_at = Some(shared.now.moment);
        } else if last < self.last_position() && !is_candidate {
            // The candidate's log is behind ours, so it will not get our vote. Campaign without waiting
            // for it.
            self.election.campaign_at = Some(shared.now.moment);
        }
        if is_content || !self.recovery.may_vote_for(last) {
            return;
        }
        let said_before = self.raw.raft.msgs.len();
        self.step(from, term, RaftMessage::WantVote { is_pre_vote, last });
        let kinds = [MessageType::MsgRequestVoteResponse, MessageType::MsgRequestPreVoteResponse];
        let said = self.raw.raft.msgs.get(said_before);
        if said.is_some_and(|said| kinds.contains(&said.msg_type) && !said.reject) {
            self.postpone_campaign(shared);
        }
    }
}
