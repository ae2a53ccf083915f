//! Raft, in our own types. This is the only file that uses the `raft` crate.
//!
//! We use that crate for elections and for replicating the log, but never tick it and never use its
//! protobuf encoding. The rest of `replica` decides when to campaign, when to send a heartbeat and when
//! to send a snapshot. Some of that needs the crate's internals, so check every method here when you
//! upgrade it.

use bytes::Bytes;
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, Message, MessageType};
use raft::{
    Changer, GetEntriesContext, INVALID_ID, ProgressState, ProgressTracker, RawNode, StateRole,
    StorageError,
};
use waypoint_machine::ProgramHash;
use waypoint_map::{Configuration, NodeId, Position};

use super::log::Log;
use crate::disk::{Entry, StoredGroup, Tail};
use crate::packet::RaftMessage;
use crate::settings::Settings;

/// An upper bound on terms and indexes. No correct peer comes near it, and below it Raft's sums cannot
/// overflow.
pub const NUMBER_MAX: u64 = 1 << 62;
/// A replica that is far behind applies this much at a time, so that other replicas get their turns.
const APPLY_BYTES_MAX: u64 = 4 << 20;
const BYTES_PER_STORED_COMMIT: usize = 256 << 10;
/// A probe whose entries are larger than this is sent without them.
const PROBE_BYTES_MAX: usize = 1 << 10;

pub struct Raft {
    raw: RawNode<Storage>,
    appends_in_flight_max: usize,
    /// The term and the vote, as last written.
    written_vote: (u64, u64),
    /// The size of the entries that have been written since the commit index was.
    bytes_since_commit: usize,
    /// The number of the last [`Ready`] that had writes, and of the last one that is synced.
    written: u64,
    synced: u64,
    applied: Position,
    held_by_all: u64,
    /// The last term in which this replica has led, and whether that was since it was opened.
    led_term: u64,
    has_led: bool,
}

/// What a leader knows of one follower's log.
#[derive(Clone, Copy)]
pub struct Progress {
    pub flow: Flow,
    /// The follower has every entry up to this index.
    pub matched: u64,
    /// Every entry up to this index has been sent.
    pub sent: u64,
    /// The follower's commit index.
    pub commit: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flow {
    /// The leader is finding out where the follower's log ends.
    Probe,
    /// The leader sends entries without waiting for acknowledgements.
    Replicate,
    /// The leader waits for the follower to install a snapshot.
    Snapshot,
}

/// What Raft needs to have written, sent and applied, in that order.
pub struct Ready {
    /// The index of a snapshot to install. It replaces the whole log.
    pub snapshot: Option<u64>,
    pub entries: Vec<Entry>,
    pub hard_state: Option<HardState>,
    /// If there are writes, the number to give to [`Raft::handle_synced`] once they are durable.
    pub number: Option<u64>,
    pub messages: Vec<Outgoing>,
    pub committed: Vec<(Position, Bytes)>,
}

pub struct HardState {
    pub term: u64,
    pub vote: Option<NodeId>,
    pub commit: u64,
    pub led_term: u64,
}

pub struct Outgoing {
    pub to: NodeId,
    pub term: u64,
    pub message: RaftMessage,
    /// Whether the message makes a promise, and so must wait until all writes are synced. A leader's
    /// appends make none, and leave while it syncs its own copy.
    pub awaits_sync: bool,
}

impl Raft {
    /// The error says what is wrong with the stored data.
    pub fn new(
        me: NodeId,
        configuration: &Configuration,
        stored: &StoredGroup,
        settings: &Settings,
    ) -> Result<Raft, String> {
        let base = stored.base();
        if !can_follow(base, &stored.entries, stored.term) {
            return Err("its entries do not follow from its checkpoint and its term".to_owned());
        }
        let hard_state = eraftpb::HardState {
            term: stored.term,
            vote: stored.vote.map_or(INVALID_ID, raft_id),
            commit: stored.commit.clamp(base.index, base.index + stored.entries.len() as u64),
            ..Default::default()
        };
        let members = track(configuration, 1, 1).conf().to_conf_state();
        let initial = raft::RaftState::new(hard_state, members);
        let mut log = Log::new(base);
        log.append(&stored.entries);
        let config = raft::Config {
            id: raft_id(me),
            applied: base.index,
            pre_vote: true,
            // A follower learns of a commit with the next append, or else by a heartbeat.
            skip_bcast_commit: true,
            max_size_per_msg: settings.append_bytes_max.max(1) as u64,
            max_inflight_msgs: settings.appends_in_flight_max(),
            max_committed_size_per_ready: APPLY_BYTES_MAX,
            ..Default::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raw = RawNode::new(&config, Storage { initial, log }, &logger)
            .map_err(|error| error.to_string())?;
        Ok(Raft {
            bytes_since_commit: 0,
            written_vote: (raw.raft.term, raw.raft.vote),
            raw,
            appends_in_flight_max: config.max_inflight_msgs,
            written: 0,
            synced: 0,
            applied: base,
            held_by_all: 0,
            led_term: stored.led_term,
            has_led: false,
        })
    }

    pub fn term(&self) -> u64 {
        self.raw.raft.term
    }

    pub fn leader(&self) -> Option<NodeId> {
        node_id(self.raw.raft.leader_id)
    }

    pub fn is_leader(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    pub fn is_candidate(&self) -> bool {
        self.raw.raft.state == StateRole::Candidate
    }

    pub fn commit(&self) -> u64 {
        self.raw.raft.raft_log.committed
    }

    /// The position of the last entry or snapshot that a [`Ready`] has given out to be applied.
    pub fn applied(&self) -> Position {
        self.applied
    }

    /// The index up to which every replica has the committed entries, as far as this one knows. None
    /// needs to keep those in memory for another.
    pub fn held_by_all(&self) -> u64 {
        self.held_by_all
    }

    pub fn has_led_this_term(&self) -> bool {
        self.has_led && self.led_term == self.term()
    }

    pub fn tail(&self) -> Tail {
        let entries = self.log().entries_after(self.applied.index);
        let mut tail = Tail::new(entries, self.commit(), self.led_term);
        // Until it restarts, a leader knows that it never saw these committed.
        tail.doubtful.retain(|_| !self.has_led);
        tail
    }

    /// The hard state as it is now. The caller must write it.
    pub fn take_hard_state(&mut self) -> HardState {
        let eraftpb::HardState { term, vote, commit, .. } = self.raw.raft.hard_state();
        self.bytes_since_commit = 0;
        HardState { term, vote: node_id(vote), commit, led_term: self.led_term }
    }

    pub fn update_held_by_all(&mut self) {
        if self.is_leader() {
            let raft = &self.raw.raft;
            // The followers can commit a first entry that the leader has yet to sync.
            let followers = raft.prs().iter().filter(|(id, it)| **id != raft.id || it.matched == 0);
            self.held_by_all = followers.map(|(_, it)| it.matched).fold(self.commit(), u64::min);
        }
    }

    pub fn last_index(&self) -> u64 {
        self.raw.raft.raft_log.last_index()
    }

    pub fn last_position(&self) -> Position {
        Position { term: self.raw.raft.raft_log.last_term(), index: self.last_index() }
    }

    pub fn is_synced(&self) -> bool {
        self.synced >= self.written
    }

    /// Whether the next sync can let the replica commit or apply anything before another message comes.
    pub fn is_held_up_by_sync(&self) -> bool {
        let raft = &self.raw.raft;
        let mut followers = raft.prs().iter().filter(|(id, _)| **id != raft.id);
        match self.is_leader() {
            true if raft.prs().is_singleton() => true,
            true => followers.any(|(_, it)| it.matched > raft.raft_log.persisted),
            false => self.commit() > raft.raft_log.persisted,
        }
    }

    /// The entries that have been in a [`Ready`], and have not been trimmed.
    pub fn log(&self) -> &Log {
        &self.raw.store().log
    }

    pub fn log_mut(&mut self) -> &mut Log {
        &mut self.raw.mut_store().log
    }

    /// Whether a correct peer could have sent the message. The `raft` crate panics on some that it
    /// could not.
    pub fn is_possible(&self, term: u64, message: &RaftMessage) -> bool {
        let is_possible = match message {
            RaftMessage::Append { after, entries, .. } => can_follow(*after, entries, term),
            RaftMessage::Snapshot(snapshot) => {
                snapshot.position.index > 0 && can_follow(snapshot.position, &[], term)
            }
            RaftMessage::Heartbeat { commit, .. } => {
                term < self.term() || *commit <= self.last_index()
            }
            RaftMessage::Appended { index, .. } => *index <= self.last_index(),
            RaftMessage::NotAppended { hint, .. } => hint.index < NUMBER_MAX,
            _ => true,
        };
        is_possible && (1..NUMBER_MAX).contains(&term)
    }

    /// The message must have passed [`Raft::is_possible`].
    pub fn handle_message(&mut self, from: NodeId, term: u64, message: RaftMessage) {
        let mut acknowledged = None;
        match message {
            RaftMessage::Append { held_by_all, .. }
            | RaftMessage::Heartbeat { held_by_all, .. } => {
                self.held_by_all = held_by_all;
            }
            RaftMessage::Appended { index, .. } => acknowledged = Some(index),
            _ => {}
        }
        to_raft(message).into_iter().for_each(|message| self.step(from, term, message));

        // Raft ends a probe only if the match index rises, which need not happen after an empty probe.
        if term == self.term()
            && self.is_probing(from)
            && acknowledged == Some(self.progress(from).sent)
        {
            self.progress_mut(from).become_replicate();
            self.raw.raft.send_append(raft_id(from));
        }
    }

    fn step(&mut self, from: NodeId, term: u64, message: Message) {
        // This fails only for a message that Raft has no use for.
        let _ =
            self.raw.step(Message { from: raft_id(from), to: self.raw.raft.id, term, ..message });
    }

    /// Takes the node as the leader of this term. If the term is over, tells the node so, and returns false.
    pub fn follow(&mut self, leader: NodeId, term: u64) -> bool {
        if (self.leader(), self.term()) != (Some(leader), term) {
            let heartbeat = Message { msg_type: MessageType::MsgHeartbeat, ..Default::default() };
            self.step(leader, term, heartbeat);
        }
        (self.leader(), self.term()) == (Some(leader), term)
    }

    /// Returns whether the vote or the pre-vote was granted.
    pub fn handle_want_vote(
        &mut self,
        from: NodeId,
        term: u64,
        is_pre_vote: bool,
        last: Position,
    ) -> bool {
        let sent_before = self.raw.raft.msgs.len();
        self.handle_message(from, term, RaftMessage::WantVote { is_pre_vote, last });
        let kinds = [MessageType::MsgRequestVoteResponse, MessageType::MsgRequestPreVoteResponse];
        let response = self.raw.raft.msgs.get(sent_before);
        response.is_some_and(|it| kinds.contains(&it.msg_type) && !it.reject)
    }

    /// Returns whether the snapshot is accepted, and so will be in the next [`Ready`].
    pub fn handle_snapshot(&mut self, from: NodeId, term: u64, position: Position) -> bool {
        let mut message = Message { msg_type: MessageType::MsgSnapshot, ..Default::default() };
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (position.index, position.term);
        metadata.set_conf_state(self.raw.raft.prs().conf().to_conf_state());
        self.step(from, term, message);
        let is_accepted =
            self.raw.snap().is_some_and(|it| it.get_metadata().index == position.index);
        if is_accepted {
            // When Raft campaigns, it reads the entries after `applied`. Those before the snapshot are
            // gone.
            self.raw.raft.raft_log.applied = position.index;
        }
        is_accepted
    }

    pub fn handle_synced(&mut self, number: u64) {
        self.synced = self.synced.max(number);
        self.raw.on_persist_ready(number);
    }

    /// Starts a pre-vote, which becomes an election if it succeeds.
    pub fn campaign(&mut self) {
        // This fails only if the replica already leads.
        let _ = self.raw.campaign();
    }

    /// Becomes a follower that knows no leader.
    pub fn step_down(&mut self) {
        self.raw.raft.become_follower(self.term(), INVALID_ID);
    }

    pub fn forget_leader_if(&mut self, node: NodeId) {
        if self.leader() == Some(node) {
            self.step_down();
        }
    }

    /// Adopts the term if it is newer, and ensures that the replica gives no new vote in it.
    pub fn take_term_as_voted(&mut self, term: u64) {
        let raft = &mut self.raw.raft;
        if term > raft.term {
            raft.become_follower(term, INVALID_ID);
        }
        if raft.term == term && raft.vote == INVALID_ID && term > 0 {
            raft.vote = raft.id;
        }
    }

    /// The replica must lead, and must not be transferring its leadership.
    pub fn propose(&mut self, entry: &Entry) {
        // `RawNode::propose` would want the record as a vector, and so copy it.
        let message = Message {
            msg_type: MessageType::MsgPropose,
            from: self.raw.raft.id,
            entries: vec![entry_to_raft(entry)].into(),
            ..Default::default()
        };
        self.raw.raft.step(message).expect("a leader that is not transferring takes any proposal");
    }

    pub fn transferee(&self) -> Option<NodeId> {
        self.raw.raft.lead_transferee.and_then(node_id)
    }

    pub fn transfer_leadership(&mut self, to: NodeId) {
        self.raw.transfer_leader(raft_id(to));
    }

    pub fn abort_transfer(&mut self) {
        self.raw.raft.abort_leader_transfer();
    }

    /// Replaces the configuration, which must include this replica. Acknowledgements, votes and unsent
    /// messages of the old one are dropped, and a leader probes every follower again.
    pub fn reconfigure(&mut self, configuration: &Configuration) {
        let (next_index, raft) = (self.last_index() + 1, &mut self.raw.raft);
        let mut tracker = track(configuration, self.appends_in_flight_max, next_index);
        let own = raft.prs().get(raft.id).expect("a member has a progress");
        *tracker.get_mut(raft.id).expect("this replica stays a member") = own.clone();
        *raft.mut_prs() = tracker;
        raft.msgs.clear();
        raft.post_conf_change();
        if self.is_leader() {
            self.raw.raft.bcast_append();
        }
    }

    /// The node must be a member.
    pub fn progress(&self, node: NodeId) -> Progress {
        let progress = self.raw.raft.prs().get(raft_id(node)).expect("a member has a progress");
        let flow = match progress.state {
            ProgressState::Probe => Flow::Probe,
            ProgressState::Replicate => Flow::Replicate,
            ProgressState::Snapshot => Flow::Snapshot,
        };
        let sent = progress.next_idx.saturating_sub(1);
        Progress { flow, matched: progress.matched, sent, commit: progress.committed_index }
    }

    /// The node must be a member.
    pub fn heartbeat(&self, node: NodeId, round: u64) -> RaftMessage {
        let commit = self.progress(node).matched.min(self.commit());
        RaftMessage::Heartbeat { commit, held_by_all: self.held_by_all, round }
    }

    fn progress_mut(&mut self, node: NodeId) -> &mut raft::Progress {
        self.raw.raft.mut_prs().get_mut(raft_id(node)).expect("a member has a progress")
    }

    fn is_probing(&self, node: NodeId) -> bool {
        let progress = self.raw.raft.prs().get(raft_id(node));
        self.is_leader() && progress.is_some_and(|it| it.state == ProgressState::Probe)
    }

    /// Forgets everything that the peer has said, and drops what was about to be sent to it.
    pub fn forget_peer(&mut self, node: NodeId) {
        self.raw.raft.msgs.retain(|message| message.to != raft_id(node));
        self.forget_leader_if(node);
        self.probe_again(node);
        let progress = self.progress_mut(node);
        (progress.matched, progress.committed_index) = (0, 0);
    }

    /// Makes Raft find out again where the follower's log ends, starting from the end of ours.
    pub fn probe_again(&mut self, node: NodeId) {
        let next_index = self.last_index() + 1;
        let progress = self.progress_mut(node);
        progress.become_probe();
        (progress.next_idx, progress.recent_active) = (next_index, false);
    }

    /// Whether the follower has answered, and needs entries that have been trimmed.
    pub fn needs_snapshot(&mut self, node: NodeId) -> bool {
        let base = self.log().base().index;
        let progress = self.progress_mut(node);
        // A late refusal of an append can make Raft look further back than it has to.
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        progress.recent_active && progress.next_idx <= base
    }

    /// Stops appends to the follower until it has acknowledged this index.
    pub fn await_snapshot(&mut self, node: NodeId, index: u64) {
        self.progress_mut(node).become_snapshot(index);
    }

    /// Stops Raft from sending appends to the follower. [`Raft::next_append`] still makes them.
    pub fn pause_appends(&mut self, node: NodeId) {
        self.raw.raft.adjust_max_inflight_msgs(raft_id(node), 0);
    }

    pub fn resume_appends(&mut self, node: NodeId) {
        self.raw.raft.adjust_max_inflight_msgs(raft_id(node), self.appends_in_flight_max);
        if self.is_leader() {
            self.raw.raft.send_append(raft_id(node));
        }
    }

    /// Returns the follower's next append, which goes no further than `last`, and counts it as sent.
    /// Returns `None` if its entries have been trimmed.
    pub fn next_append(&mut self, to: NodeId, last: u64, bytes_max: usize) -> Option<RaftMessage> {
        let sent = self.progress(to).sent;
        let after = Position { term: self.log().term(sent)?, index: sent };
        let entries: Vec<Entry> =
            self.log().run(sent + 1, last.max(sent) + 1, bytes_max as u64)?.cloned().collect();
        self.progress_mut(to).optimistic_update(sent + entries.len() as u64);
        Some(RaftMessage::Append {
            after,
            entries,
            commit: self.commit(),
            held_by_all: self.held_by_all,
        })
    }

    pub fn has_ready(&self) -> bool {
        self.raw.has_ready()
    }

    /// The caller must carry out all of the result before it calls any other method.
    pub fn poll_ready(&mut self) -> Option<Ready> {
        let mut ready = self.has_ready().then(|| self.raw.ready())?;
        let snapshot = (!ready.snapshot().is_empty()).then(|| {
            let metadata = ready.snapshot().get_metadata();
            self.applied = Position { term: metadata.term, index: metadata.index };
            *self.log_mut() = Log::new(self.applied);
            metadata.index
        });
        // `into_iter` would reuse each vector for the smaller type, and shrinking it costs more than a new one.
        let entries: Vec<Entry> = ready.take_entries().drain(..).map(entry_from_raft).collect();
        self.log_mut().append(&entries);
        let is_new_leader = self.is_leader() && self.led_term != self.term();
        if is_new_leader {
            (self.led_term, self.has_led) = (self.term(), true);
        }
        // A new commit index alone is not worth a write, because the leader repeats it after a restart.
        // But a start holds all the entries after the stored one in memory, so it is written now and then.
        let eraftpb::HardState { term, vote, .. } = self.raw.raft.hard_state();
        let has_voted = std::mem::replace(&mut self.written_vote, (term, vote)) != (term, vote);
        self.bytes_since_commit += entries.iter().map(Entry::size_bytes).sum::<usize>();
        let is_due =
            has_voted || is_new_leader || self.bytes_since_commit > BYTES_PER_STORED_COMMIT;
        let hard_state = is_due.then(|| self.take_hard_state());

        let at_once = ready.take_messages().into_iter().map(|message| (message, false));
        let held = ready.take_persisted_messages().into_iter().map(|message| (message, true));
        let messages = (at_once.chain(held))
            .filter_map(|(message, awaits_sync)| self.outgoing(message, awaits_sync))
            .collect();
        let committed: Vec<(Position, Bytes)> = (ready.take_committed_entries().drain(..))
            .map(|entry| (Position { term: entry.term, index: entry.index }, entry.data))
            .collect();

        let has_writes = snapshot.is_some() || !entries.is_empty() || has_voted;
        let number = ready.number();
        self.raw.advance_append_async(ready);
        if has_writes {
            self.written = number;
        } else if self.is_synced() {
            self.raw.on_persist_ready(number);
        }
        if let (Some((first, _)), Some((last, _))) = (committed.first(), committed.last()) {
            assert_eq!(first.index, self.applied.index + 1, "entries are applied in order");
            self.applied = *last;
            self.raw.advance_apply_to(last.index);
        }
        let number = has_writes.then_some(number);
        Some(Ready { snapshot, entries, hard_state, number, messages, committed })
    }

    fn outgoing(&self, message: Message, awaits_sync: bool) -> Option<Outgoing> {
        let (to, term) = (node_id(message.to)?, message.term);
        let mut message = from_raft(message, self.held_by_all)?;
        // Raft repeats a probe at every answer to a heartbeat, even if the first copy is still crossing
        // a slow link. So a large probe leaves without its entries, which follow once it is accepted.
        if let RaftMessage::Append { entries, .. } = &mut message
            && self.is_probing(to)
            && entries.iter().map(|entry| entry.data.len()).sum::<usize>() > PROBE_BYTES_MAX
        {
            entries.clear();
        }
        Some(Outgoing { to, term, message, awaits_sync })
    }

    /// Frees the memory that buffers hold beyond their contents.
    pub fn shrink(&mut self) {
        self.log_mut().shrink();
        self.raw.raft.maybe_free_inflight_buffers();
        self.raw.raft.msgs.shrink_to_fit();
        self.raw.raft.raft_log.unstable.entries.shrink_to_fit();
    }
}

/// Makes Raft's form of a configuration. The crate builds one only from a series of changes.
fn track(configuration: &Configuration, in_flight_max: usize, next_index: u64) -> ProgressTracker {
    use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
    let change = |change_type, node| ConfChangeSingle {
        change_type,
        node_id: raft_id(node),
        ..Default::default()
    };
    let mut tracker = ProgressTracker::new(in_flight_max);
    let voters = configuration.replicas.iter().map(|node| change(AddNode, *node));
    for change in voters.chain(configuration.learner().map(|node| change(AddLearnerNode, node))) {
        let (next, changes) = Changer::new(&tracker).simple(&[change]).expect("one node is added");
        tracker.apply_conf(next, changes, next_index);
    }
    if let Some(arrival) = configuration.arrival.filter(|_| configuration.is_joint()) {
        let mut changes = Vec::from_iter(arrival.from.map(|node| change(RemoveNode, node)));
        changes.push(change(AddNode, arrival.node));
        let (next, changes) =
            Changer::new(&tracker).enter_joint(false, &changes).expect("the newcomer is a voter");
        tracker.apply_conf(next, changes, next_index);
    }
    tracker
}

struct Storage {
    /// The hard state and the members, as they were when the replica was opened.
    initial: raft::RaftState,
    log: Log,
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<raft::RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let run = self.log.run(low, high, max_size.into().unwrap_or(u64::MAX));
        Ok(run.ok_or(StorageError::Compacted)?.map(entry_to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.log.term(index).ok_or_else(|| match index < self.log.base().index {
            true => StorageError::Compacted.into(),
            false => StorageError::Unavailable.into(),
        })
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last_index())
    }

    /// The replica sends snapshots itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

/// Raft's ids are one higher than ours, because Raft reserves 0 to mean "no node".
fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

fn node_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(|id| NodeId(id as u32))
}

fn entry_to_raft(entry: &Entry) -> eraftpb::Entry {
    eraftpb::Entry {
        index: entry.index,
        term: entry.term,
        data: entry.data.clone(),
        context: entry
            .programs
            .iter()
            .map(|hash| hash.0)
            .collect::<Vec<_>>()
            .into_flattened()
            .into(),
        ..Default::default()
    }
}

fn entry_from_raft(entry: eraftpb::Entry) -> Entry {
    let programs = entry.context.as_chunks().0.iter().copied().map(ProgramHash).collect();
    Entry { index: entry.index, term: entry.term, data: entry.data, programs }
}

/// Converts a message for sending. Returns `None` for the kinds of message that are never used here.
fn from_raft(message: Message, held_by_all: u64) -> Option<RaftMessage> {
    let Message { index, commit, msg_type, .. } = message;
    let position = Position { term: message.log_term, index };
    Some(match msg_type {
        MessageType::MsgAppend => {
            let entries = message.entries.into_iter().map(entry_from_raft).collect();
            RaftMessage::Append { after: position, entries, commit, held_by_all }
        }
        MessageType::MsgAppendResponse if message.reject => {
            let hint = Position { term: message.log_term, index: message.reject_hint };
            RaftMessage::NotAppended { index, hint, commit }
        }
        MessageType::MsgAppendResponse => RaftMessage::Appended { index, commit },
        MessageType::MsgHeartbeatResponse => {
            let round = message.context[..].try_into().map_or(0, u64::from_le_bytes);
            RaftMessage::HeartbeatHeard { commit, round }
        }
        MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
            let is_pre_vote = msg_type == MessageType::MsgRequestPreVote;
            RaftMessage::WantVote { is_pre_vote, last: position }
        }
        MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse => {
            let is_pre_vote = msg_type == MessageType::MsgRequestPreVoteResponse;
            RaftMessage::Vote { is_pre_vote, is_granted: !message.reject }
        }
        MessageType::MsgTimeoutNow => RaftMessage::TimeoutNow,
        _ => return None,
    })
}

/// Converts a received message. Returns `None` for those that the replica handles itself.
fn to_raft(message: RaftMessage) -> Option<Message> {
    let of = |msg_type| Message { msg_type, ..Default::default() };
    Some(match message {
        RaftMessage::Append { after, entries, commit, .. } => Message {
            index: after.index,
            log_term: after.term,
            entries: entries.iter().map(entry_to_raft).collect(),
            commit,
            ..of(MessageType::MsgAppend)
        },
        RaftMessage::Appended { index, commit } => {
            Message { index, commit, ..of(MessageType::MsgAppendResponse) }
        }
        RaftMessage::NotAppended { index, hint, commit } => Message {
            index,
            reject: true,
            reject_hint: hint.index,
            log_term: hint.term,
            commit,
            ..of(MessageType::MsgAppendResponse)
        },
        // The answer repeats the context.
        RaftMessage::Heartbeat { commit, round, .. } => {
            let context = round.to_le_bytes().to_vec().into();
            Message { commit, context, ..of(MessageType::MsgHeartbeat) }
        }
        RaftMessage::HeartbeatHeard { commit, .. } => {
            Message { commit, ..of(MessageType::MsgHeartbeatResponse) }
        }
        RaftMessage::Snapshot(_) | RaftMessage::WantPages(_) | RaftMessage::Preload(_) => {
            return None;
        }
        RaftMessage::WantVote { is_pre_vote, last } => {
            let kind = match is_pre_vote {
                true => MessageType::MsgRequestPreVote,
                false => MessageType::MsgRequestVote,
            };
            Message { index: last.index, log_term: last.term, ..of(kind) }
        }
        RaftMessage::Vote { is_pre_vote, is_granted } => {
            let kind = match is_pre_vote {
                true => MessageType::MsgRequestPreVoteResponse,
                false => MessageType::MsgRequestVoteResponse,
            };
            Message { reject: !is_granted, ..of(kind) }
        }
        RaftMessage::TimeoutNow => of(MessageType::MsgTimeoutNow),
    })
}

/// Whether the entries could follow that position in a log of this term.
pub fn can_follow(after: Position, entries: &[Entry], term: u64) -> bool {
    let mut last = after;
    let is_possible = after.index < NUMBER_MAX && (after.term == 0) == (after.index == 0);
    let follows = |entry: &Entry| {
        let follows = entry.index == last.index + 1 && entry.term >= last.term.max(1);
        last = Position { term: entry.term, index: entry.index };
        follows
    };
    is_possible && entries.iter().all(follows) && last.term <= term
}
