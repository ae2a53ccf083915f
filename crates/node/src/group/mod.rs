//! One node's replica of one place: the place's state machine, and the Raft instance that replicates
//! it.
//!
//! An input, such as a message from a peer, changes the group's state. The node then calls
//! [`Group::tend`], which examines the state as a whole, does whatever is due, and returns the time at
//! which it must be called again. For example, `tend` schedules an election because it finds no living
//! leader, and not because it was told that the leader died. Extra calls are therefore harmless, and no
//! order of events can cause work to be forgotten.

mod checkpoint;
mod election;
mod lazy_follower;
mod lead;
mod log;
mod ready;
mod receive;
mod replicate;
mod slots;
mod snapshot;
mod transfer;
mod wire;

use std::collections::BTreeSet;

use raft::eraftpb::{ConfState, HardState};
use raft::{RawNode, StateRole};
use waypoint_machine::ProgramHash;
use waypoint_place::{Moment, Place, State, SteadyClock};

use self::checkpoint::Checkpoints;
use self::election::Election;
use self::lazy_follower::LazyFollower;
pub use self::lazy_follower::Promptness;
use self::lead::Tenure;
use self::log::Log;
use self::replicate::Follower;
use self::transfer::Transfer;
use crate::disk::{GroupId, StoredGroup, WriteNumber};
use crate::job::Decoded;
use crate::map::{NodeId, SlotAssignment};
use crate::packet::{Item, RaftMessage};
use crate::recovery::{Position, Recovery};
use crate::shared::{Shared, Totals};

/// A replica that is far behind applies this much at a time, so that its node stays responsive.
const APPLY_BYTES_MAX: u64 = 4 << 20;

pub struct Group {
    id: GroupId,
    replicas: Vec<NodeId>,
    slot_assignment: SlotAssignment,
    /// The other replicas that must answer before this one can finish its recovery.
    recovery_peers: Vec<NodeId>,
    raw: RawNode<Log>,
    place: Place,
    /// The place's steady clock, once this replica has led or has heard from one that knows it.
    clock: Option<SteadyClock>,
    /// The position of the last entry that has been applied to the place's committed state.
    applied: Position,
    recovery: Recovery,
    /// The batch of writes that completed this replica's recovery.
    recovered_by: Option<WriteNumber>,
    started_empty: bool,
    /// See [`LogEnds::fenced`](crate::map::LogEnds::fenced). It is noted when first asked for in an epoch.
    fenced: Option<Position>,
    election: Election,
    transfer: Transfer,
    /// The other replicas, as a leader sees them.
    followers: Vec<Follower>,
    lazy_follower: LazyFollower,
    appends_in_flight_max: usize,
    /// Present while the place acts as leader, which begins shortly after Raft's election is won.
    tenure: Option<Tenure>,
    /// The nodes to notify as soon as there is a leader.
    askers: BTreeSet<NodeId>,
    /// The last leader that was announced, and its term.
    announced: Option<(NodeId, u64)>,
    checkpoints: Checkpoints,

    /// The batch that contains Raft's most recent write.
    last_write: WriteNumber,
    /// The term and the vote, as last written.
    written_vote: (u64, u64),
    held_by_all: u64,
    is_in_retained: bool,
    /// The program for which an append is parked. Later appends queue behind it.
    awaited_program: Option<ProgramHash>,
    is_decoding: bool,
    /// A snapshot that Raft has accepted, until its next `Ready`.
    installing: Option<Box<Decoded>>,
    share: Totals,
}

impl Group {
    /// Decodes the stored checkpoint, or returns a new place's state if there is no checkpoint.
    pub fn stored_state(
        shared: &Shared,
        id: GroupId,
        stored: &StoredGroup,
    ) -> Result<State, String> {
        let (map, place) = (&shared.map, id.place());
        match &stored.checkpoint {
            Some(checkpoint) => State::decode(&checkpoint.data).map_err(|error| error.to_string()),
            None => Ok(State::new(place, map.initial_capacity, &map.first_tables(place))),
        }
    }

    /// Rebuilds a replica from what was stored. The error says what is wrong with the stored data.
    pub fn recover(
        shared: &Shared,
        id: GroupId,
        stored: &StoredGroup,
        state: State,
    ) -> Result<Group, String> {
        let replicas = shared.map.replicas(id.place()).to_vec();
        let base = stored.checkpoint.as_ref().map(|it| Position { term: it.term, index: it.index });
        let base = base.unwrap_or_default();
        if !wire::can_follow(base, &stored.entries, stored.term) {
            return Err("its entries do not follow from its checkpoint and its term".to_owned());
        }
        let bytes = stored.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.data.len());
        let mut checkpoints = Checkpoints::new(base.index, bytes, state.programs());
        checkpoints.note_logged(&stored.entries);
        if let Some(hash) = checkpoints.programs().find(|hash| !shared.code.has(*hash)) {
            return Err(format!("the program {hash} is missing"));
        }
        let raw = start_raft(shared, &replicas, base, stored)?;
        let peers = || replicas.iter().copied().filter(|node| *node != shared.me);
        let recovery_peers = slots::recovery_peers(shared, id);
        let slot_assignment = shared.map.slot_assignment(id.place());
        let is_first_run = slot_assignment.first_runs.contains(&Some(shared.peers.incarnation()));
        let to_ask = if is_first_run { &[] } else { &recovery_peers[..] };
        Ok(Group {
            id,
            written_vote: (raw.raft.term, raw.raft.vote),
            raw,
            place: Place::new(state),
            clock: None,
            applied: base,
            recovery: Recovery::new(to_ask.iter().copied()),
            recovery_peers,
            started_empty: stored.term == 0,
            fenced: None,
            slot_assignment,
            election: Election::default(),
            transfer: Transfer::default(),
            followers: peers().map(Follower::new).collect(),
            lazy_follower: LazyFollower::default(),
            appends_in_flight_max: shared.settings.appends_in_flight_max(),
            tenure: None,
            askers: BTreeSet::new(),
            announced: None,
            checkpoints,
            last_write: WriteNumber::default(),
            held_by_all: 0,
            is_in_retained: false,
            awaited_program: None,
            is_decoding: false,
            recovered_by: None,
            installing: None,
            share: Totals::default(),
            replicas,
        })
    }

    /// Does what is due, and says when it must be called again if there is no input first.
    pub fn tend(&mut self, shared: &mut Shared) -> Option<Moment> {
        self.recovery.handle_own_position(self.last_position());
        let election = self.tend_election(shared);
        let transfer = self.tend_transfer(shared);
        self.tend_tenure(shared);
        self.handle_ready(shared);
        if self.recovery.is_done() {
            self.recovered_by.get_or_insert(self.last_write);
        }
        let followers = self.tend_followers(shared);
        let checkpoint = self.tend_checkpoint(shared);
        self.tend_memory(shared);
        self.announce_leader(shared);
        self.update_share(shared);
        let more = self.raw.has_ready().then_some(shared.now.moment);
        let place = self.place_deadline(shared);
        [election, transfer, followers, checkpoint, more, place].into_iter().flatten().min()
    }

    /// Shuts the replica down, and releases its permits and its share of the node's totals.
    pub fn dissolve(mut self: Box<Self>, shared: &mut Shared) {
        for node in self.replicas.clone() {
            self.end_snapshot(shared, node);
        }
        self.release_transfer(shared);
        // Stepping down redirects the nodes that wait for replies, so they find the next leader at
        // once.
        self.raw.raft.become_follower(self.raw.raft.term, raft::INVALID_ID);
        self.tend_tenure(shared);
        shared.totals.replace_share(self.share, Totals::default());
        shared.writer.purge_persisted(self.id);
    }

    fn update_share(&mut self, shared: &mut Shared) {
        let share = Totals {
            agents_under_way: self.place.agents_under_way(),
            load_bytes: self.place.state().load_bytes(),
            retained_bytes: self.raw.store().size_bytes(),
        };
        shared.totals.replace_share(std::mem::replace(&mut self.share, share), share);
    }

    pub fn has_replica_at(&self, node: NodeId) -> bool {
        self.replicas.contains(&node)
    }

    /// Whether this replica's disk can be relied on again, so that another disk of the group may be
    /// replaced. Catching up is not enough: until the new entries are synced, a power cut would lose
    /// them.
    pub fn has_recovered(&self, shared: &Shared) -> bool {
        self.recovered_by.is_some_and(|write| shared.writer.is_synced(write))
    }

    pub fn recovery(&self) -> &Recovery {
        &self.recovery
    }

    pub fn applied(&self) -> (u64, &State) {
        (self.applied.index, self.place.state())
    }

    /// The code that the node must keep for this replica's sake.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        self.checkpoints.programs().chain(self.place.programs_not_proposed())
    }

    fn raft_item(&self, shared: &Shared, term: u64, message: RaftMessage) -> Item {
        let clock = self.clock.map(|clock| clock.at(shared.now.moment));
        Item::Raft { group: self.id, term, message, clock }
    }

    fn is_raft_leader(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    fn last_position(&self) -> Position {
        let log = &self.raw.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }
}

fn start_raft(
    shared: &Shared,
    replicas: &[NodeId],
    base: Position,
    stored: &StoredGroup,
) -> Result<RawNode<Log>, String> {
    let hard_state = HardState {
        term: stored.term,
        vote: stored.vote.map_or(raft::INVALID_ID, wire::raft_id),
        commit: stored.commit.clamp(base.index, base.index + stored.entries.len() as u64),
        ..Default::default()
    };
    let voters = replicas.iter().copied().map(wire::raft_id).collect();
    let mut log = Log::new(hard_state, ConfState { voters, ..Default::default() }, base);
    log.append(&stored.entries);
    let config = raft::Config {
        id: wire::raft_id(shared.me),
        applied: base.index,
        pre_vote: true,
        // A follower learns of a commit with the next append, or else by a heartbeat.
        skip_bcast_commit: true,
        max_size_per_msg: shared.settings.append_bytes_max.max(1) as u64,
        max_inflight_msgs: shared.settings.appends_in_flight_max(),
        max_committed_size_per_ready: APPLY_BYTES_MAX,
        ..Default::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, log, &logger).map_err(|error| error.to_string())
}
