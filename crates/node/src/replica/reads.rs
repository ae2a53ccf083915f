//! Confirms a read without writing anything, as Raft's *ReadIndex* does.
//!
//! A leader may have been deposed without knowing it. So it holds each reply, and begins a new *round* of heartbeats.
//! A follower's answer repeats the round, and so shows that the follower was still in this term after the read. Once a
//! quorum has answered, no other leader can have been elected before the read.
//!
//! A follower answers only when it would also acknowledge an entry, so one with an old disk confirms nothing until it
//! has learned the current term. The place has no replies before its tenure, which begins with a commit in this term,
//! and it holds each one until the records that it has seen are committed.

use std::collections::{BTreeMap, VecDeque};

use waypoint_map::NodeId;
use waypoint_place::{Moment, Reply, Ticket};

use super::interface::OutputQueue;
use super::raft::Raft;
use super::slots::Slots;
use super::view::View;

/// The unconfirmed replies of one tenure. Its rounds count from 1, because other heartbeats have round 0.
#[derive(Default)]
pub struct Reads {
    round: u64,
    /// Each reply with the round that it began, oldest first.
    held: VecDeque<(u64, Ticket, Reply)>,
    /// The last round that each follower has answered.
    answered: BTreeMap<NodeId, u64>,
    send_at: Moment,
}

impl Reads {
    pub fn hold(&mut self, ticket: Ticket, reply: Reply) {
        (self.round, self.send_at) = (self.round + 1, Moment::default());
        self.held.push_back((self.round, ticket, reply));
    }

    /// The answer must be of this tenure's term.
    pub fn handle_answer(&mut self, from: NodeId, round: u64) {
        if round <= self.round {
            let answered = self.answered.entry(from).or_default();
            *answered = round.max(*answered);
        }
    }

    /// For a new epoch, in which nothing counts that the peers have said before.
    pub fn forget_answers(&mut self) {
        self.answered.clear();
        self.send_at = Moment::default();
    }

    /// The last round that a follower has answered, if the oldest reply needs a later one.
    pub fn awaited_after(&self, node: NodeId) -> Option<u64> {
        let answered = self.answered.get(&node).copied().unwrap_or(0);
        (answered < self.held.front()?.0).then_some(answered)
    }

    pub fn poll_confirmed(&mut self, view: &View, slots: &Slots) -> Option<(Ticket, Reply)> {
        let has_answered =
            |node, round| node == view.me || self.answered.get(&node) >= Some(&round);
        let (_, ticket, reply) =
            self.held.pop_front_if(|it| slots.has_quorum(|node| has_answered(node, it.0)))?;
        Some((ticket, reply))
    }

    /// Sends the last round, whose answers confirm the earlier ones too. Returns when it will be sent again.
    pub fn advance(
        &mut self,
        view: &View,
        raft: &Raft,
        outputs: &mut OutputQueue,
        slots: &Slots,
    ) -> Option<Moment> {
        self.held.front()?;
        if self.send_at <= view.now {
            self.send_at = view.now + view.settings.heartbeat_interval;
            for node in slots.configuration.members() {
                if node != view.me && view.is_alive(node) {
                    outputs.send_raft(
                        view.now,
                        node,
                        raft.term(),
                        raft.heartbeat(node, self.round),
                    );
                }
            }
        }
        Some(self.send_at)
    }
}
