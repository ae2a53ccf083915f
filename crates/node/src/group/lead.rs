//! Connects a place to the rest of the cluster while this replica leads it, and redirects senders to
//! the leader at other times.
//!
//! A *tenure* is the period in which the place acts as leader. It begins when the empty entry that
//! starts the Raft term is applied, because all the records of earlier leaders have then been applied
//! too. It ends when Raft's term or role changes in any way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::eraftpb::{self, MessageType};
use waypoint_place::{Command, Message, Moment, Output, PlaceId, Stepped, Ticket};

use super::{Group, wire};
use crate::disk::Entry;
use crate::interface::LedPlace;
use crate::job::Work;
use crate::map::NodeId;
use crate::metrics::{PlaceMetrics, Rate};
use crate::packet::{Call, Item};
use crate::shared::Shared;

#[derive(Default)]
pub struct Tenure {
    term: u64,
    /// Commands that the place has yet to reply to.
    callers: BTreeMap<Ticket, (NodeId, Call)>,
    /// The same commands by caller, so that a command that is sent again is not queued twice.
    calls: BTreeSet<(NodeId, Call)>,
    tickets_issued: u64,
    /// The one entry whose commit is being timed, and when it was proposed.
    timed: Option<(u64, Moment)>,
    pub(super) hops: Rate,
}

impl Group {
    pub(super) fn begin_tenure(&mut self, shared: &mut Shared) {
        let seed = shared.random.bytes();
        self.clock = Some(self.place.lead(shared.context(), seed, self.clock));
        let hops = Rate::new(shared.now.moment);
        self.tenure = Some(Tenure { term: self.raw.raft.term, hops, ..Tenure::default() });
        shared.led.insert(self.id);
        shared.counters.elections += 1;
        self.transfer.begin_tenure();
        // A leader that has hung sends no redirects, so announce the new leader to recent senders
        // unasked.
        self.askers.extend(shared.router.correspondents(shared.now.moment));
    }

    /// The current term, if the place is in a tenure and Raft is still the leader of that same term.
    pub(super) fn leading_term(&self) -> Option<u64> {
        let term = self.tenure.as_ref()?.term;
        (self.is_raft_leader() && term == self.raw.raft.term).then_some(term)
    }

    pub(super) fn tend_tenure(&mut self, shared: &mut Shared) {
        if self.leading_term().is_none()
            && let Some(tenure) = self.tenure.take()
        {
            self.place.depose();
            shared.led.remove(&self.id);
            // The place has just dropped these nodes' offers and commands. A redirect saves them a
            // timeout.
            let mut senders = shared.router.correspondents(shared.now.moment);
            senders.extend(tenure.calls.iter().map(|(node, _)| *node));
            senders.into_iter().for_each(|node| self.tell_leader(shared, node, true));
        }
    }

    pub fn led_place(&self) -> Option<LedPlace> {
        let term = self.leading_term()?;
        Some(LedPlace { place: self.id.place(), term, summary: self.place.summary() })
    }

    pub fn metrics(&self, now: Moment) -> Option<PlaceMetrics> {
        Some(PlaceMetrics {
            place: self.id.place(),
            term: self.leading_term()?,
            place_summary: self.place.place_summary(now),
            hops_per_second: self.tenure.as_ref()?.hops.per_second(now),
        })
    }

    /// The leader to which senders should be directed. This replica counts only once its tenure has
    /// begun.
    pub fn serving_leader(&self, shared: &Shared) -> Option<NodeId> {
        self.living_leader(shared)
            .filter(|node| *node != shared.me || self.leading_term().is_some())
    }

    pub fn tell_leader(&mut self, shared: &mut Shared, to: NodeId, is_redirect: bool) {
        let (place, term) = (self.id.place(), self.raw.raft.term);
        let leader = self.serving_leader(shared);
        if leader.is_none() {
            self.askers.insert(to);
        }
        if leader.is_some() || is_redirect {
            shared.peers.send(to, Item::Leader { place, term, leader, is_redirect });
        }
    }

    pub(super) fn announce_leader(&mut self, shared: &mut Shared) {
        let Some(leader) = self.serving_leader(shared) else { return };
        let term = self.raw.raft.term;
        if self.announced.replace((leader, term)) != Some((leader, term)) {
            self.askers.insert(shared.me);
        }
        for node in std::mem::take(&mut self.askers) {
            self.tell_leader(shared, node, false);
        }
    }

    pub fn handle_message(
        &mut self,
        shared: &mut Shared,
        from: NodeId,
        term: u64,
        message: Message,
    ) {
        if self.leading_term().is_none() {
            return self.tell_leader(shared, from, true);
        }
        let missing = message.programs().find(|hash| !shared.code.has(*hash));
        if let Some(hash) = missing {
            return shared.park(hash, from, Item::Place { term, message });
        }
        self.place.handle_message(shared.context(), message);
        self.handle_place_input(shared);
    }

    pub fn handle_command(
        &mut self,
        shared: &mut Shared,
        from: NodeId,
        call: Call,
        at: PlaceId,
        command: Command,
    ) {
        let is_leading = self.leading_term().is_some();
        let Some(tenure) = self.tenure.as_mut().filter(|_| is_leading) else {
            return self.tell_leader(shared, from, true);
        };
        if let Some(hash) = command.program().filter(|hash| !shared.code.has(*hash)) {
            return shared.park(hash, from, Item::Command { call, at, command });
        }
        if tenure.calls.insert((from, call)) {
            tenure.tickets_issued += 1;
            let ticket = Ticket(tenure.tickets_issued);
            tenure.callers.insert(ticket, (from, call));
            self.place.handle_command(ticket, at, command);
            self.handle_place_input(shared);
        }
    }

    pub fn handle_stepped(&mut self, shared: &mut Shared, stepped: Stepped) {
        self.place.handle_stepped(shared.context(), stepped);
        self.handle_place_input(shared);
    }

    pub fn handle_hints(&mut self, shared: &mut Shared) {
        if self.place.handle_hints(&shared.hints) {
            self.handle_place_input(shared);
        }
    }

    pub fn handle_rerouted(&mut self, shared: &mut Shared, place: PlaceId) {
        self.place.handle_rerouted(shared.context(), place);
        self.handle_place_input(shared);
    }

    /// Sends the place's outputs at once, and queues the place for a turn in which to do any further
    /// work.
    pub(super) fn handle_place_input(&mut self, shared: &mut Shared) {
        if self.tenure.is_some() {
            self.send_outputs(shared);
            shared.runnable.push(self.id);
        }
    }

    /// Raft would drop a proposal during a transfer, and the place must never have one dropped.
    fn can_propose(&self) -> bool {
        self.leading_term().is_some() && !self.is_transferring()
    }

    pub fn take_turn(&mut self, shared: &mut Shared) {
        if !self.can_propose() {
            return;
        }
        self.place.advance(shared.context());
        while let Some(proposal) = self.place.poll_proposal(shared.now.moment) {
            let programs = proposal.programs.into_iter().collect();
            self.propose(Entry { data: proposal.record, programs, index: 0, term: 0 });
            shared.counters.records += 1;
            self.begin_timing(shared.now.moment);
        }
        self.send_outputs(shared);
        self.update_share(shared);
    }

    fn begin_timing(&mut self, now: Moment) {
        if let Some(tenure) = &mut self.tenure {
            tenure.timed.get_or_insert((self.raw.raft.raft_log.last_index(), now));
        }
    }

    /// Reports a commit that has been pending for a whole balancing round, without waiting for it to
    /// finish.
    pub(super) fn note_stall(&self, shared: &mut Shared, round: Duration) {
        let timed = self.tenure.as_ref().and_then(|it| it.timed);
        let taken = timed.map(|(_, since)| shared.now.moment.since(since));
        if let Some(taken) = taken.filter(|taken| *taken >= round) {
            shared.balancer.slow_score.note_commit(taken);
        }
    }

    pub(super) fn end_timing(&mut self, shared: &mut Shared) {
        let is_applied = |(index, _): &mut (u64, Moment)| *index <= self.applied.index;
        if let Some((_, since)) = self.tenure.as_mut().and_then(|it| it.timed.take_if(is_applied)) {
            shared.balancer.slow_score.note_commit(shared.now.moment.since(since));
        }
    }

    /// `RawNode::propose` would want the record as a vector, and so copy it.
    fn propose(&mut self, entry: Entry) {
        let message = eraftpb::Message {
            msg_type: MessageType::MsgPropose,
            from: self.raw.raft.id,
            entries: vec![wire::entry_to_raft(&entry)].into(),
            ..Default::default()
        };
        self.raw.raft.step(message).expect("a leader that is not handing over takes any proposal");
    }

    pub(super) fn place_deadline(&self, shared: &mut Shared) -> Option<Moment> {
        let now = shared.now.moment;
        let due = self.place.next_deadline(now).filter(|_| self.can_propose())?;
        if due <= now {
            shared.runnable.push(self.id);
        }
        (due > now).then_some(due)
    }

    fn send_outputs(&mut self, shared: &mut Shared) {
        let Some(tenure) = &mut self.tenure else { return };
        while let Some(output) = self.place.poll_output() {
            match output {
                Output::Send { message, is_retry } => {
                    let place = shared.directory.resolve(message.to);
                    if let Some(to) = shared.router.route(shared.now.moment, place, is_retry) {
                        if is_retry {
                            shared.peers.detours.suspect(to);
                        }
                        shared.peers.send(to, Item::Place { term: tenure.term, message });
                    }
                }
                Output::Reply { ticket, reply } => {
                    if let Some((to, call)) = tenure.callers.remove(&ticket) {
                        tenure.calls.remove(&(to, call));
                        shared.peers.send(to, Item::Reply { call, reply });
                    }
                }
                Output::Run(step) => shared.start_job(Work::Step(self.id, step)),
                Output::ConfirmMap => shared.freshness.want_confirmation(shared.now.moment),
                Output::Broadcast(hint) => {
                    for node in shared.map.node_ids().filter(|it| !shared.removed.contains(it)) {
                        shared.peers.send(node, Item::Hint(hint.clone()));
                    }
                }
                Output::Hopped(time) => shared.history.count_hop_time(time),
            }
        }
    }
}
