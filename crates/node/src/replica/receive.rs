//! Handles a replica's inputs, and filters out the messages that Raft must not see.

use waypoint_machine::ProgramHash;
use waypoint_map::NodeId;
use waypoint_place::{
    BackupCommand, Command, Context, Message, Place, PlaceId, SteadyClock, Timestamp,
};

use super::election::Candidate;
use super::interface::{Input, Output};
use super::raft::NUMBER_MAX;
use super::view::View;
use super::{Question, Replica};
use crate::exclusion::Doubt;
use crate::packet::{Call, Item, RaftMessage};
use crate::pages::PageRead;
use crate::provenance::History;

impl Replica {
    /// Call [`Replica::advance`] after any number of inputs.
    pub fn handle(&mut self, view: &View, input: Input) {
        self.is_steady &= input.is_ordinary();
        match input {
            Input::Raft { epoch, .. }
            | Input::Answer { epoch, .. }
            | Input::Exclusion { epoch, .. }
            | Input::OtherHistory { epoch, .. }
                if epoch != self.outputs.epoch => {}
            Input::Exclusion { from, message, warrants, .. } => {
                self.handle_exclusion(view, from, message, warrants)
            }
            Input::Ruling(ruling) => self.handle_ruling(view, ruling),
            Input::Raft { from, term, message, clock, history, .. } => {
                self.handle_raft(view, from, term, message, clock, history);
            }
            Input::Question { from, epoch, nonce } => {
                self.expect_progress(from);
                self.questions.push((from, Question { epoch, nonce }));
            }
            Input::Answer { answer, .. } if answer.term >= NUMBER_MAX => {}
            Input::Answer { from, answer, stance, terms, doubt, .. } => {
                let is_doubted = match doubt {
                    Doubt::Never => false,
                    Doubt::IfDataIsLost => self.outputs.provenance.has_lost_data(),
                    Doubt::Always => true,
                };
                let recovery = &mut self.recovery;
                if let Some(term) = self.exclusion.handle_answer(
                    from,
                    (answer, stance, *terms),
                    is_doubted,
                    recovery,
                ) && self.examine_answers(view)
                {
                    // Before the group's first election, the disk would otherwise be blank again, and so lost.
                    let least = u64::from(self.outputs.provenance.lost.is_some());
                    self.raft.take_term_as_voted(term.max(least));
                }
            }
            Input::OtherHistory { from, history, .. } => {
                self.handle_other_history(view, from, history)
            }
            Input::Suspended => self.handle_suspended(view),
            Input::Stopping => self.store_commit_before_stop(),
            Input::AcceptLoss => self.accept_loss(view),
            Input::Verdict { .. } if self.leading_term().is_none() => {}
            Input::Verdict { at, message } => {
                self.place.handle_message(Context { now: at, ..view.context() }, message);
                if self.place.wants_turn() {
                    self.request_turn();
                }
            }
            Input::Message { from, term, message } => {
                self.handle_message(view, from, term, message)
            }
            Input::Command {
                from,
                call,
                command: Command::Backup(BackupCommand::Read { number, offset }),
                at,
            } => {
                let reply = self.read_backup(view, at, number, offset);
                self.outputs.push(Output::Send(from, Item::Reply { call, reply }));
            }
            Input::Command { from, call, at, command } => {
                self.handle_command(view, from, call, at, command);
            }
            Input::CommandProbe { from, .. } if self.leading_term().is_none() => {
                self.tell_leader(view, from, true);
            }
            Input::CommandProbe { from, call, attempt } => {
                if self.tenure.as_ref().is_some_and(|tenure| !tenure.has_call((from, call))) {
                    self.outputs.push(Output::Send(from, Item::WantCommand { call, attempt }));
                }
            }
            Input::Notice { from, notice } => self.handle_notice(view, from, notice),
            Input::Sample { from, lane } => self.handle_sample(from, lane),
            Input::WhoLeads { from, is_redirect } => self.tell_leader(view, from, is_redirect),

            Input::Stored(stored) => self.handle_stored(view, stored),
            Input::Acknowledged { from, at } => {
                if let Some(follower) = self.followers.iter_mut().find(|it| it.node == from) {
                    follower.observe(view, at, &self.raft, &mut self.outputs);
                }
            }
            Input::Synced(number) => self.raft.handle_synced(number),
            Input::Permit(permit) => self.outputs.handle_permit(permit),
            Input::Stepped(stepped) => self.handle_stepped(view, stepped),
            Input::Throttle(owner, is_throttled) => self.place.set_throttled(owner, is_throttled),
            Input::PagesRead(read) => self.handle_pages_read(*read),

            Input::PeerRestarted(peer) => self.forget_peer(view, peer),
            Input::PeerRevived(peer) => {
                self.expect_progress(peer);
                self.ask_at = view.now;
                self.talks.ask_now();
            }
            Input::Rerouted(places) => {
                self.place.handle_rerouted(view.context(), &places);
                self.request_turn();
            }
            Input::SpedUp => {
                self.ask_at = view.now;
                self.talks.ask_now();
                self.election.handle_sped_up(view);
                self.transfer.handle_sped_up(view);
                self.request_turn();
            }
            Input::OutOfReach => self.hand_over(view),
            Input::HasRoom => self.ask_for_entries(view),
            Input::Hinted => {
                if self.place.handle_hints(&view.hints) {
                    self.request_turn();
                }
            }
            Input::MapConfirmed => self.request_turn(),
            Input::CheckpointWanted => self.checkpoints.handle_wanted(),
            Input::FlushWanted { bytes_min } => self.checkpoints.handle_flush_wanted(bytes_min),
            Input::Flushed(flushed) => self.handle_flushed(view, *flushed),
            Input::Trim(index) => self.trim(index),
        }
    }

    pub(super) fn request_turn(&mut self) {
        self.tenure.iter_mut().for_each(|tenure| tenure.request_turn());
    }

    /// Answers a heartbeat that the leader has yet to send, which makes Raft send whatever is missing. The
    /// answer acknowledges no entry and no round of reads, so it promises nothing.
    pub(super) fn ask_for_entries(&mut self, view: &View) {
        if let Some(leader) = self.raft.leader().filter(|it| self.listens_to(*it))
            && self.recovery.may_acknowledge()
        {
            let answer = RaftMessage::HeartbeatHeard { commit: self.raft.commit(), round: 0 };
            self.outputs.send_raft(view.now, leader, self.raft.term(), answer);
        }
    }

    fn expect_progress(&mut self, node: NodeId) {
        self.follower(node).into_iter().for_each(|follower| follower.expect_progress());
    }

    /// Forgets what was known about a peer that has restarted, including that it was the leader and
    /// what it had acknowledged. Those entries may be gone from its disk.
    fn forget_peer(&mut self, view: &View, peer: NodeId) {
        let Some(follower) = self.followers.iter_mut().find(|it| it.node == peer) else { return };
        follower.end_snapshot(&mut self.outputs);
        if self.receiver.as_ref().is_some_and(|receiver| receiver.is_from(peer)) {
            self.suspend_snapshot(view);
        }
        self.recovery.handle_peer_restarted(peer);
        self.other_histories.remove(&peer);
        self.raft.forget_peer(peer);
    }

    fn handle_message(&mut self, view: &View, from: NodeId, term: u64, message: Message) {
        if self.leading_term().is_none() {
            return self.tell_leader(view, from, true);
        }
        let missing = message.programs().find(|hash| !view.has_program(*hash));
        if let Some(hash) = missing {
            return self.park(hash, from, Item::Place { term, message });
        }
        if let Some(message) = self.unless_preloading(view, from, message) {
            self.give_to_place(view, message);
        }
    }

    pub(super) fn give_to_place(&mut self, view: &View, message: Message) {
        self.place.handle_message(view.context(), message);
        self.request_turn();
    }

    fn handle_command(
        &mut self,
        view: &View,
        from: NodeId,
        call: Call,
        at: PlaceId,
        command: Command,
    ) {
        let is_leading = self.leading_term().is_some();
        let Some(tenure) = self.tenure.as_mut().filter(|_| is_leading) else {
            return self.tell_leader(view, from, true);
        };
        match command.program().filter(|hash| !view.has_program(*hash)) {
            Some(hash) => self.park(hash, from, Item::Command { call, at, command }),
            None => tenure.handle_command(&mut self.place, (from, call), at, command),
        }
    }

    fn park(&mut self, hash: ProgramHash, from: NodeId, item: Item) {
        self.outputs.push(Output::Park(hash, from, Box::new(item)));
    }

    pub(super) fn handle_raft(
        &mut self,
        view: &View,
        from: NodeId,
        term: u64,
        message: RaftMessage,
        clock: Option<(Timestamp, u64)>,
        history: History,
    ) {
        if !self.recovery.may_acknowledge() {
            // Its sender would ask again only after an ever longer pause.
            if matches!(message, RaftMessage::WantVote { is_pre_vote: true, .. })
                && self.slots.recovery_peers.iter().any(|peer| !view.is_alive(*peer))
            {
                let epoch = self.outputs.epoch;
                self.held_pre_vote = Some(Box::new(Input::Raft {
                    from,
                    epoch,
                    term,
                    message,
                    clock: None,
                    history,
                }));
            }
            return;
        }
        if !self.listens_to(from)
            || !self.raft.is_possible(term, &message)
            || !has_readable_records(&message)
            || !self.hear_history(term, &message, history)
        {
            return;
        }
        self.hear_clock(view, term, &message, clock);
        if message.is_heartbeat_or_probe() {
            self.tell_if_working(view, from);
        }
        if view.is_swamped(self.outputs.group.place())
            && matches!(&message, RaftMessage::Append { entries, .. } if !entries.is_empty())
        {
            self.outputs.push(Output::WantRoom);
            return self.tell_if_working(view, from);
        }
        if let Some(hash) = self.missing_program(view, &message) {
            self.awaited_program = Some((hash, view.now));
            let (group, epoch) = (self.outputs.group, self.outputs.epoch);
            let item = Item::Raft { group, epoch, term, message, clock: None, history };
            return self.park(hash, from, item);
        }
        match message {
            RaftMessage::WantVote { is_pre_vote: true, .. } if self.raft.is_leader() => {
                if let Some(follower) = self.followers.iter_mut().find(|it| it.node == from) {
                    follower.expect_progress();
                    follower.send_heartbeat(view, &self.raft, &mut self.outputs);
                }
            }
            RaftMessage::WantVote { is_pre_vote, last } => {
                let candidate = Candidate { node: from, term, is_pre_vote, last };
                self.election.handle_want_vote(view, &mut self.raft, &self.recovery, candidate);
            }
            RaftMessage::Snapshot(part) => self.handle_snapshot_part(view, (from, term), *part),
            RaftMessage::Preload(preload) => {
                if let Some(append) = self.handle_preload(view, from, *preload) {
                    self.handle_raft(view, from, term, append, clock, history);
                }
            }
            RaftMessage::WantPages(wanted) => {
                if let Some(follower) = self.followers.iter_mut().find(|it| it.node == from) {
                    follower.handle_wanted_pages(
                        view.now,
                        &mut self.raft,
                        &mut self.outputs,
                        *wanted,
                    );
                }
            }
            RaftMessage::HeartbeatHeard { round: round @ 1.., .. } => {
                if let Some(tenure) = self.tenure.as_mut().filter(|it| it.term == term) {
                    tenure.reads.handle_answer(from, round);
                }
            }
            RaftMessage::TimeoutNow if !self.recovery.is_done() => {}
            _ => self.raft.handle_message(from, term, message),
        }
    }

    /// Updates the place's steady clock from a message. The leader's reading is authoritative. A
    /// replica also accepts any peer's reading that comes from a later leader than its own, so the votes
    /// that elect it also tell it the time.
    fn hear_clock(
        &mut self,
        view: &View,
        term: u64,
        message: &RaftMessage,
        clock: Option<(Timestamp, u64)>,
    ) {
        use RaftMessage::{Append, Heartbeat, TimeoutNow};
        let is_from_leader = term >= self.raft.term()
            && matches!(message, Append { .. } | Heartbeat { .. } | TimeoutNow);
        if let Some((reading, origin)) = clock
            && (is_from_leader || self.outputs.clock.is_none_or(|(_, known)| known < origin))
        {
            self.outputs.clock = Some((SteadyClock { reading, read_at: view.now }, origin));
        }
    }

    fn missing_program(&self, view: &View, message: &RaftMessage) -> Option<ProgramHash> {
        let is_missing = |hash: &&ProgramHash| !view.has_program(**hash);
        match message {
            // Raft stores nothing from a stale append, and its code may have been freed on every node.
            RaftMessage::Append { after, .. } if after.index < self.raft.commit() => None,
            RaftMessage::Append { entries, .. } => {
                let mut named = entries.iter().flat_map(|entry| &entry.programs);
                self.awaited_program(view).or_else(|| named.find(is_missing).copied())
            }
            RaftMessage::Snapshot(snapshot) => snapshot.programs.iter().find(is_missing).copied(),
            _ => None,
        }
    }

    /// The program for which a Raft message is parked, while it is worth waiting for. A program that a
    /// stray message referred to may never arrive. The view shows a fetch only from the next round.
    pub(super) fn awaited_program(&self, view: &View) -> Option<ProgramHash> {
        let (hash, parked_at) = self.awaited_program?;
        let is_coming = parked_at == view.now || view.programs_coming.contains(&hash);
        (is_coming && !view.has_program(hash)).then_some(hash)
    }

    /// The snapshot or the backup that wanted the pages may have ended meanwhile.
    fn handle_pages_read(&mut self, read: PageRead) {
        let senders = self.followers.iter_mut().flat_map(|follower| &mut follower.snapshot);
        let exported = self.export.as_mut().map(|export| &mut export.source);
        let digests = self.receiver.as_mut().and_then(|receiver| receiver.digests.as_mut());
        let mut sources = senders.map(|sender| &mut sender.source).chain(exported).chain(digests);
        if let Some(source) = sources.find(|source| source.id == read.source) {
            source.handle_read(read);
        }
    }
}

/// A record that cannot be read must never reach a log, where it would stop the replica for good.
pub fn has_readable_records(message: &RaftMessage) -> bool {
    let RaftMessage::Append { entries, .. } = message else { return true };
    entries.iter().all(|it| it.data.is_empty() || Place::can_read(&it.data, &it.programs))
}
