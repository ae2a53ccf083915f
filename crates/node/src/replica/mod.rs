//! One node's replica of one place: the place's state machine, and the Raft instance that replicates
//! it.
//!
//! A replica shares no mutable state with its node or with other replicas, so any thread can run it, and
//! a test can build it alone (see `tests`). It is driven in three steps:
//!
//! 1. [`Replica::handle`] takes any number of [`Input`]s, such as messages from peers.
//! 2. [`Replica::advance`] examines the state as a whole, and does whatever is due. For example, it
//!    schedules an election because the [`View`] shows no living leader, and not because it was told
//!    that the leader died. Extra calls are harmless, and no order of events can cause work to be
//!    forgotten.
//! 3. [`Replica::poll_output`] returns what the node must write and send.
//!
//! Each submodule, such as `election`, has its own state. It gets the other parts of the replica that it
//! needs as arguments.

mod arbitration;
mod backup;
mod checkpoint;
mod election;
mod followers;
mod host_size;
mod intact;
mod interface;
mod lazy_follower;
mod leaves;
mod log;
mod members;
mod membership;
mod preload;
mod probation;
mod progress;
mod provenance;
mod raft;
mod readmission;
mod reads;
mod receive;
mod role;
mod slots;
mod snapshot;
mod standby;
mod tenure;
#[cfg(test)]
mod tests;
mod transfer;
mod view;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use waypoint_machine::ProgramHash;
use waypoint_map::{ClusterMap, Incarnation, METADATA_GROUP, NodeId, Position};
use waypoint_place::{Moment, Place, VersionedState};

use self::checkpoint::Checkpoints;
use self::election::{Election, living_leader};
use self::followers::Follower;
use self::interface::OutputQueue;
pub use self::interface::{Event, Input, Output, Permit, RunSummary, Totals};
use self::lazy_follower::LazyFollower;
use self::progress::Progress;
pub use self::progress::{Trouble, UNFIT_FOR};
use self::raft::{HardState, Outgoing, Raft, Ready};
use self::readmission::Talks;
pub use self::role::Role;
use self::slots::Slots;
pub use self::standby::{Leadership, Standby, StoredAppend};
use self::tenure::Tenure;
use self::transfer::Transfer;
pub use self::view::{Pressure, View};
use crate::balance::{self, Lead};
use crate::disk::{Entry, GroupId, Room, StoredGroup, Write};
use crate::exclusion::Exclusion;
use crate::halt::Halt;
use crate::metrics::{LedPlace, PlaceMetrics};
use crate::packet::Item;
use crate::provenance::History;
use crate::random::Random;
use crate::recovery::Recovery;

pub struct Replica {
    slots: Slots,
    raft: Raft,
    place: Place,
    outputs: OutputQueue,
    random: Random,
    election: Election,
    transfer: Transfer,
    followers: Vec<Follower>,
    progress: Progress,
    probation: probation::Probation,
    lazy_follower: LazyFollower,
    preloads: preload::Preloads,
    checkpoints: Checkpoints,
    /// Present while the place acts as leader, which begins shortly after Raft's election is won.
    tenure: Option<Tenure>,
    leaves: leaves::Leaves,
    /// The term of the last record that was applied, or of the checkpoint that has it.
    record_term: u64,
    /// See `standby.rs`.
    is_steady: bool,

    recovery: Recovery,
    /// Whether the disk is known to have all that this replica has ever promised.
    is_intact: bool,
    /// When to next ask the peers whose answers recovery still needs.
    ask_at: Moment,
    opened_at: Moment,
    /// The last that came while recovery was waiting for a dead peer.
    held_pre_vote: Option<Box<Input>>,
    exclusion: Exclusion,
    talks: Talks,
    pleas: arbitration::Pleas,
    /// Why the last answers did not let recovery go on.
    halt: Option<Halt>,
    /// Where the log ended when it was opened, and what its answers say of that, if its files had been moved.
    moved_at: Option<(Position, Position)>,
    /// The peers that have said, since they last started, that their history is another.
    other_histories: BTreeMap<NodeId, History>,
    /// The barrier that this replica last proposed in its epoch.
    barrier: Option<Position>,

    /// Recovery's questions, which are answered once everything before them has been handed to the disk.
    questions: Vec<(NodeId, Question)>,
    /// The nodes to notify as soon as there is a leader.
    askers: BTreeSet<NodeId>,
    /// The last leader that was announced, and its term.
    announced: Option<(NodeId, u64)>,
    /// The program for which a Raft message was parked, and when. Later appends queue behind it.
    awaited_program: Option<(ProgramHash, Moment)>,
    receiver: Option<Box<snapshot::Receiver>>,
    remnant: Option<Box<snapshot::Remnant>>,
    /// A snapshot that Raft has accepted, until its next `Ready`.
    installing: Option<snapshot::Staged>,
    export: Option<Box<backup::Export>>,
}

struct Question {
    epoch: u64,
    nonce: Incarnation,
}

impl Replica {
    /// Decodes the stored checkpoint, or returns a new place's state if there is no checkpoint.
    pub fn stored_state(
        map: &ClusterMap,
        id: GroupId,
        stored: &StoredGroup,
    ) -> Result<VersionedState, String> {
        if let Some(opened) = &stored.opened {
            return Ok(opened.state.clone());
        }
        match &stored.checkpoint {
            Some(checkpoint) => {
                VersionedState::decode(&checkpoint.data).map_err(|error| error.to_string())
            }
            None => {
                let (place, tables) = (id.place(), map.first_tables(id.place()));
                let first_places = (place != METADATA_GROUP).then_some(map.first_places);
                Ok(VersionedState::initial(place, map.first_capacity(place), &tables, first_places))
            }
        }
    }

    /// Rebuilds a replica from what was stored. `lost` is how far its log may have reached, if its node
    /// knows that it has lost entries. The error says what is wrong with the stored data.
    pub fn open(
        view: &View,
        id: GroupId,
        stored: &StoredGroup,
        state: VersionedState,
        lost: Option<Position>,
        seed: [u8; 32],
    ) -> Result<Replica, String> {
        let slots = Slots::of(view, id.place());
        let raft = Raft::new(view.me, &slots.configuration, stored, &view.settings)?;
        let programs = stored.opened.as_ref().map(|it| it.programs.clone());
        let checkpoints = Checkpoints::open(stored, programs.unwrap_or_else(|| state.programs()));
        if let Some(hash) = checkpoints.programs().find(|hash| !view.has_program(*hash)) {
            return Err(format!("the program {hash} is missing"));
        }
        let first_runs = view.topology.map.slot_assignment(id.place()).first_runs;
        let is_first_run = first_runs.contains(&Some(view.incarnation));
        let peers = slots.configuration.members().filter(|node| *node != view.me);
        let mut random = Random::new(seed);
        let mut replica = Replica {
            raft,
            place: Place::new(state),
            outputs: OutputQueue::new(id, slots.configuration.epoch),
            election: Election::new(Random::new(random.bytes())),
            random,
            transfer: Transfer::default(),
            followers: peers.map(Follower::new).collect(),
            progress: Progress::default(),
            probation: Default::default(),
            lazy_follower: LazyFollower::default(),
            preloads: Default::default(),
            checkpoints,
            tenure: None,
            leaves: Default::default(),
            record_term: stored.base().term,
            recovery: Recovery::new([]),
            is_intact: false,
            is_steady: false,
            halt: None,
            moved_at: None,
            other_histories: BTreeMap::new(),
            ask_at: view.now,
            exclusion: Exclusion::new(stored.exclusion.clone()),
            talks: Talks::new(stored.exclusion.clone()),
            pleas: Default::default(),
            barrier: None,
            opened_at: view.now,
            held_pre_vote: None,
            questions: Vec::new(),
            askers: BTreeSet::new(),
            announced: None,
            awaited_program: None,
            receiver: None,
            remnant: None,
            installing: None,
            export: None,
            slots,
        };
        replica.open_provenance(view, stored, lost, is_first_run);
        Ok(replica)
    }

    /// Handles the inputs, does whatever is due, and adds all the outputs to `outputs`.
    pub fn run(
        &mut self,
        view: &View,
        inputs: impl Iterator<Item = Input>,
        outputs: &mut VecDeque<Output>,
    ) -> RunSummary {
        self.place.prefetch();
        outputs.extend(std::iter::from_fn(|| self.poll_output()));
        self.outputs.swap(outputs);
        inputs.for_each(|input| self.handle(view, input));
        let summary = self.advance(view);
        self.outputs.swap(outputs);
        summary
    }

    /// Decides whether this replica may take part, and who leads. Returns when to call it again.
    fn advance_standing(&mut self, view: &View) -> Option<Moment> {
        self.advance_recovery(view);
        if let Some(pre_vote) = self.held_pre_vote.take_if(|_| self.recovery.may_acknowledge()) {
            self.handle(view, *pre_vote);
        }
        let recovery = self.ask_peers(view);
        self.advance_backup(view);
        let standing = (&self.recovery, &self.exclusion);
        let election = self.election.advance(view, &mut self.raft, &self.slots, standing);
        self.end_tenure_if_deposed(view);
        let Replica { raft, outputs, slots, tenure, .. } = self;
        let transfer = self.transfer.advance(view, raft, outputs, slots, tenure.is_some());
        self.name_history();
        [recovery, election, transfer].into_iter().flatten().min()
    }

    /// Does whatever is due. The view must be no older than any that the replica has seen.
    pub fn advance(&mut self, view: &View) -> RunSummary {
        self.give_up_if_stalled(view);
        self.is_steady = self.is_steady && self.has_sound_group(view);
        let mut standing = if self.is_steady { None } else { self.advance_standing(view) };

        // Commits are applied first, because they can give the place more to do in its turn.
        self.handle_ready(view);
        self.propose_barrier();
        let fuel_before = self.place.inline_fuel();
        let preloads = self.advance_preloads(view);
        self.take_turn(view);
        let fuel = self.place.inline_fuel() - fuel_before;
        let tick = self.advance_lazy_follower(view);
        self.handle_ready(view);
        self.advance_provenance();
        let leaves = self.advance_leaves(view);
        let turn = self.end_turn(view);
        let reads = self.confirm_reads(view);
        let followers = self.advance_followers(view);
        let snapshot = self.advance_receiver(view);

        let applied = self.raft.applied();
        let checkpoint =
            self.checkpoints.advance(view, &mut self.outputs, &mut self.place, applied);
        self.trim(self.raft.held_by_all());
        let progress = self.watch_followers(view);
        if !self.is_steady {
            self.announce_leader(view);
            standing = standing.into_iter().chain(self.advance_exclusion(view)).min();
            self.answer_questions(view);
            self.is_steady = standing.is_none() && self.has_become_steady(view);
        }
        self.outputs.return_unused_permits();

        let more = self.raft.has_ready().then_some(view.now);
        let deadlines = [
            standing, tick, turn, leaves, reads, followers, snapshot, preloads, checkpoint,
            progress, more,
        ];
        self.outputs.counted_bytes = self.place.size_bytes();
        let working_bytes = self.place.working_bytes();
        self.outputs.stored_bytes = self.outputs.counted_bytes.saturating_sub(working_bytes);
        let usage = self.place.state().usage();
        let under_way = self.place.agents_under_way();
        let costs = self.place.take_costs();
        self.tenure.iter_mut().for_each(|it| it.meter.add(costs.micros.total() as u64));
        RunSummary {
            deadline: deadlines.into_iter().flatten().min(),
            may_defer_sync: !self.raft.is_held_up_by_sync(),
            has_backlog: turn.is_some_and(|due| due <= view.now)
                || self.place.backlog_paused_until().is_some(),
            fuel,
            costs,
            leading_term: self.leading_term(),
            has_open_offers: self.place.has_open_offers(),
            lazy_follower: self
                .followers
                .iter()
                .map(|it| it.node)
                .find(|it| self.lazy_follower.is_lazy(*it)),
            commit: self.raft.commit(),
            standby: self.standby(view),
            role: self.role(view),
            expects_laggard: self.raft.is_leader()
                || self.followers.iter().any(|it| !view.is_alive(it.node)),
            has_caught_up: self.recovery.is_done(),
            is_intact: self.is_intact,
            is_readmitting: !self.is_steady && self.is_readmitting(view),
            retained_index: Some(self.trimmable_index())
                .filter(|it| self.raft.log().base().index < *it),
            under_way: under_way.clone(),
            load: Totals {
                agents_under_way: under_way.total(),
                paused_bytes: self.place.paused_bytes(),
                agent_bytes: usage.agent_bytes as usize,
                load_bytes: usage.load_bytes() as usize,
                moving_bytes: self.place.uncommitted_bytes()
                    + self.followers.iter().map(Follower::largest_waiting_bytes).sum::<usize>(),
                mail_bytes: self.place.mail_bytes() as usize,
                state_bytes: self.outputs.counted_bytes as usize,
                working_bytes: working_bytes as usize,
                header_bytes: self.place.header_bytes() as usize,
                retained_bytes: self.raft.log().size_bytes(),
                unflushed_bytes: self.checkpoints.unflushed_bytes(),
                flushing_bytes: self.checkpoints.flushing_bytes(),
            },
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop()
    }

    /// Steps down before the replica is dropped, so that the nodes which wait for replies look for the
    /// next leader at once.
    pub fn close(&mut self, view: &View) {
        self.followers.iter_mut().for_each(|follower| follower.end_snapshot(&mut self.outputs));
        self.raft.step_down();
        self.end_tenure_if_deposed(view);
    }

    /// Asks the peers for the answers that recovery needs, and returns when to ask again. A peer that
    /// stays dead is asked too, if another peer can pass the question on. A group's only voter always asks
    /// its learner, since an answer by a detour is all that it needs to serve.
    fn ask_peers(&mut self, view: &View) -> Option<Moment> {
        let has_relay = self.slots.recovery_peers.iter().any(|node| view.is_alive(*node))
            || self.slots.has_quorum(|node| node == view.me);
        let may_answer = |node| view.is_alive(node) || (has_relay && !view.node(node).is_disk_hung);
        let is_wanted =
            |node: &&NodeId| self.recovery.wants_answer_from(**node) && may_answer(**node);
        let is_connecting = view.now.since(self.opened_at) < view.settings.dead_after;
        let mut peers = self.slots.recovery_peers.iter().filter(is_wanted).peekable();
        peers.peek()?;
        if self.ask_at <= view.now {
            self.ask_at = view.now + view.settings.ask_again_after;
            let (group, epoch) = (self.outputs.group, self.outputs.epoch);
            for peer in peers.filter(|peer| view.is_alive(**peer) || !is_connecting) {
                let (nonce, has_accepted_loss) = (view.nonce, self.outputs.provenance.is_accepted);
                let lineage = view.lineage;
                let question = Item::Question { group, epoch, nonce, has_accepted_loss, lineage };
                self.outputs.push(Output::Send(*peer, question));
            }
        }
        Some(self.ask_at)
    }

    /// The answers wait for the disk, so they report only what is durable.
    fn answer_questions(&mut self, view: &View) {
        for (from, question @ Question { epoch, nonce }) in std::mem::take(&mut self.questions) {
            // The peer must not count as recovered while it is still ignored, because somebody might
            // then stop a node that is needed for its readmission.
            if !self.listens_to(from) && self.is_readmitting(view) {
                self.questions.retain(|(earlier, _)| *earlier != from);
                self.questions.push((from, question));
            } else if epoch == self.outputs.epoch {
                let is_learner = self.slots.configuration.learner() == Some(view.me);
                let answer = self.own_answer(view);
                let (stance, terms) = self.exclusion.stance_towards(from, is_learner);
                self.talks.void_proposals();
                let (group, lineage) = (self.outputs.group, view.lineage);
                let answer = Item::Answer { group, epoch, nonce, answer, stance, lineage };
                self.outputs.push(Output::SendOnceSynced(from, answer.on(terms)));
            }
        }
    }

    /// Writes, sends and applies whatever Raft has ready. Nothing here waits for the disk.
    fn handle_ready(&mut self, view: &View) {
        if let Some(ready) = self.raft.poll_ready() {
            self.carry_out_ready(view, ready);
        }
    }

    fn carry_out_ready(&mut self, view: &View, ready: Ready) {
        let group = self.outputs.group;
        if let Some(index) = ready.snapshot {
            self.install_snapshot(index);
        }
        if !ready.entries.is_empty() {
            self.checkpoints.note_logged(&ready.entries);
            self.outputs.push(Output::Write(Write::Entries { group, entries: ready.entries }));
        }
        if let Some(hard_state) = ready.hard_state {
            self.write_hard_state(hard_state);
        }
        if let Some(number) = ready.number {
            self.outputs.push(Output::AwaitSync(number));
        }
        for Outgoing { to, term, message, awaits_sync } in ready.messages {
            let message = self.preloads.abridge(view, to, message);
            let item = self.outputs.raft_item(view.now, term, message);
            if let Some(follower) = self.follower(to).filter(|_| item.is_append()) {
                follower.note_append_sent(view.now);
            }
            self.outputs.push(match awaits_sync {
                true => Output::SendOnceSynced(to, item),
                false => Output::Send(to, item),
            });
        }
        self.apply(view, ready.committed);
    }

    fn write_hard_state(&mut self, HardState { term, vote, commit, led_term }: HardState) {
        let group = self.outputs.group;
        self.outputs.push(Output::Write(Write::HardState { group, term, vote, commit, led_term }));
    }

    fn apply(&mut self, view: &View, entries: Vec<(Position, Bytes)>) {
        let (mut cost, mut total) = (0, waypoint_place::Counters::default());
        let mut run = Vec::new();
        for (Position { term, index }, record) in entries {
            self.checkpoints.note_applied(view.now, size_of::<Entry>() + record.len());
            if record.is_empty() {
                // An empty entry begins each term. Any later one is a barrier.
                if self.raft.is_leader() && term == self.raft.term() && self.tenure.is_none() {
                    self.follow(&std::mem::take(&mut run));
                    self.begin_tenure(view);
                }
                continue;
            }
            self.record_term = term;
            cost += balance::replica_cost(record.len());
            let Some(tenure) = &mut self.tenure else {
                run.push(record);
                continue;
            };
            let counters = (self.place.handle_committed(view.context(), &record))
                .expect("a leader does not decode its own records");
            if self.place.wants_turn() {
                tenure.request_turn();
            }
            total += counters;
            cost +=
                tenure.note_applied(view.now, &mut self.outputs, (index, record.len()), counters);
        }
        self.follow(&run);
        // If this disk becomes the place's last, it must show that these outcomes were committed.
        if total.launches_ended > 0 && self.tenure.is_some() {
            let hard_state = self.raft.take_hard_state();
            self.write_hard_state(hard_state);
        }
        if cost > 0 {
            self.outputs.note(Event::Applied { cost, counters: total });
        }
    }

    fn follow(&mut self, records: &[Bytes]) {
        // Skipping a record would make this replica differ from the others for ever.
        if !records.is_empty()
            && let Err(error) = self.place.follow(records)
        {
            let (group, index) = (self.outputs.group, self.raft.applied().index);
            panic!("the entries of {group:?} up to {index} are committed, but {error}")
        }
    }

    /// Runs the place if this replica leads it. Raft would drop a proposal during a transfer, and the
    /// place must never have one dropped.
    fn take_turn(&mut self, view: &View) {
        if let Some(tenure) = self.tenure.as_mut().filter(|_| self.raft.transferee().is_none()) {
            tenure.take_turn(
                view,
                &mut self.raft,
                &mut self.outputs,
                (&mut self.place, &mut self.leaves),
            );
        }
    }

    fn advance_leaves(&mut self, view: &View) -> Option<Moment> {
        let may_take_turns = self.raft.transferee().is_none()
            && self.tenure.as_ref().is_some_and(|it| !it.is_paused(view.now));
        // It asks for a permit in that turn.
        if !may_take_turns && leaves::wants_any(&self.place) {
            self.request_turn();
        }
        self.leaves.advance(view.now, &mut self.outputs, &self.place, may_take_turns)
    }

    /// Passes on the place's outputs, and returns when it needs its next turn.
    fn end_turn(&mut self, view: &View) -> Option<Moment> {
        let tenure = self.tenure.as_mut()?;
        tenure.send_outputs(&mut self.outputs, &mut self.place);
        tenure.deadline(view.now, &self.place).filter(|_| self.raft.transferee().is_none())
    }

    fn confirm_reads(&mut self, view: &View) -> Option<Moment> {
        self.leading_term()?;
        self.tenure.as_mut()?.confirm_reads(view, &self.raft, &mut self.outputs, &self.slots)
    }

    fn advance_lazy_follower(&mut self, view: &View) -> Option<Moment> {
        self.raft.update_held_by_all();
        let is_settled = self.tenure.is_some()
            && self.raft.transferee().is_none()
            && self.slots.configuration.arrival.is_none();
        let pair = match &self.followers[..] {
            [a, b] if is_settled => Some([a.node, b.node]),
            _ => None,
        };
        self.lazy_follower.advance(view, &mut self.raft, &mut self.outputs, &self.place, pair)
    }

    fn advance_followers(&mut self, view: &View) -> Option<Moment> {
        let Replica { raft, outputs, place, lazy_follower, random, .. } = self;
        let deadlines = self.followers.iter_mut().flat_map(|follower| {
            let snapshot = follower.advance_snapshot(view, raft, outputs, (place, random));
            let heartbeat = (follower.observe(view, view.now, raft, outputs))
                .then(|| follower.advance_heartbeat(view, raft, outputs, lazy_follower));
            [snapshot, heartbeat.flatten()]
        });
        deadlines.flatten().min()
    }

    fn follower(&mut self, node: NodeId) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.node == node)
    }

    /// A follower that is being sent a snapshot will need the entries after it, so those stay in memory.
    fn trimmable_index(&self) -> u64 {
        let snapshots = self.followers.iter().filter_map(Follower::snapshot_index);
        snapshots.fold(self.raft.applied().index, u64::min)
    }

    /// Drops applied entries from memory. They are useful only to a replica that lacks them.
    fn trim(&mut self, index: u64) {
        let index = index.min(self.trimmable_index());
        self.raft.log_mut().trim(index);
        self.checkpoints.release_programs(self.raft.log().base().index);
    }

    fn begin_tenure(&mut self, view: &View) {
        // A leader's clock may be behind that of the one before it. So an earlier leader's clock could end
        // the waits that a later one has recorded too soon.
        let heard = self.outputs.clock.filter(|(_, origin)| *origin >= self.record_term);
        let clock = self.place.lead(view.context(), self.random.bytes(), heard.map(|it| it.0));
        self.outputs.clock = Some((clock, self.raft.term()));
        self.tenure = Some(Tenure::new(view.now, self.raft.term()));
        self.transfer.begin_tenure();
        self.probation.begin_tenure(view.now);
    }

    /// The current term, if the place is in a tenure and Raft is still the leader of that same term.
    fn leading_term(&self) -> Option<u64> {
        let term = self.tenure.as_ref()?.term;
        (self.raft.is_leader() && term == self.raft.term()).then_some(term)
    }

    fn end_tenure_if_deposed(&mut self, view: &View) {
        if self.leading_term().is_none()
            && let Some(mut tenure) = self.tenure.take()
        {
            tenure.send_outputs(&mut self.outputs, &mut self.place);
            self.place.depose();
            // The place has just dropped these nodes' commands. A redirect saves them a timeout.
            tenure.callers().into_iter().for_each(|node| self.tell_leader(view, node, true));
        }
    }

    /// The leader to which senders should be directed. This replica counts only once its tenure has
    /// begun.
    pub fn serving_leader(&self, view: &View) -> Option<NodeId> {
        living_leader(view, &self.raft).filter(|it| *it != view.me || self.leading_term().is_some())
    }

    fn tell_leader(&mut self, view: &View, to: NodeId, is_redirect: bool) {
        let (place, term) = (self.outputs.group.place(), self.raft.term());
        let leader = self.serving_leader(view);
        if leader.is_none() {
            self.askers.insert(to);
        }
        if leader.is_some() || is_redirect {
            self.outputs.push(Output::Send(to, Item::Leader { place, term, leader, is_redirect }));
        }
    }

    fn announce_leader(&mut self, view: &View) {
        let Some(leader) = self.serving_leader(view) else { return };
        if self.announced.replace((leader, self.raft.term())) != self.announced {
            self.askers.insert(view.me);
        }
        while let Some(node) = self.askers.pop_first() {
            self.tell_leader(view, node, false);
        }
    }

    /// Ends a balancing round for a place that this replica leads. Returns a description of the place
    /// for the balancer, if its leadership may be transferred now.
    pub fn end_round(&mut self, view: &View, length: Duration) -> Option<Lead> {
        let load = self.tenure.as_mut()?.end_round(length)?;
        let preferred_leader = *self.slots.configuration.replicas.first()?;
        let need = self.place.host_need(view.now);
        let is_settled = load == 0
            && need != waypoint_place::HostNeed::Larger
            && preferred_leader == view.me
            && view.pressure.disk == Room::Plenty
            && !view.node(view.me).is_too_slow;
        if is_settled || self.transfer.is_under_way() || self.transfer.is_resting(view.now) {
            return None;
        }
        // A node that is the preferred leader of only one place is taken to be that depot's own
        // machine.
        let group = self.outputs.group;
        let is_tied = group.place() == METADATA_GROUP
            || view.topology.first_slots.get(&preferred_leader) == Some(&1);
        // A slow node gets little done, so its load can look low. Only an idle place may be transferred
        // to such a node, because an idle place has no way to measure that the node is fast again.
        let transferees = self
            .transfer
            .fit_to_lead(view, &self.raft, &self.slots)
            .filter(|node| !view.node(*node).is_too_slow)
            .filter(|node| load == 0 || !view.followers.is_slow(*node))
            .filter(|node| view.members(group.place()).avoided() != Some(*node))
            .collect();
        let agents = self.place.state().current()?.agents();
        let away_for = (preferred_leader != view.me).then_some(self.tenure.as_ref()?.led_for);
        let lead = Lead { group, load, away_for, agents, transferees, preferred_leader, is_tied };
        Some(host_size::suit(lead, need, view))
    }

    /// How long the commit that is being timed has taken so far.
    pub fn pending_commit(&self, now: Moment) -> Option<Duration> {
        self.tenure.as_ref()?.pending_commit(now)
    }

    /// The possible transferees when this node is stopping. There are none just after an attempt has
    /// timed out, because an election costs less than a second timeout.
    pub fn transferees_before_stop(&self, view: &View) -> impl Iterator<Item = NodeId> {
        self.transfer
            .fit_to_lead(view, &self.raft, &self.slots)
            .filter(|_| !self.transfer.has_just_timed_out(view.now))
    }

    pub fn transfer_leadership(&mut self, transferee: NodeId) {
        self.transfer.choose(transferee);
    }

    pub fn is_transferring(&self) -> bool {
        self.transfer.is_under_way()
    }

    pub fn led_place(&self) -> Option<LedPlace> {
        let (place, term) = (self.outputs.group.place(), self.leading_term()?);
        let is_far_behind = |node: &NodeId| {
            self.raft.progress(*node).matched < self.raft.log().base().index
                || self.exclusion.promises.pacts.iter().any(|pact| pact.excluded == *node)
        };
        let far_behind = self.followers.iter().map(|it| it.node).filter(is_far_behind).collect();
        Some(LedPlace { place, term, summary: self.place.summary(), far_behind })
    }

    pub fn metrics(&self, now: Moment) -> Option<PlaceMetrics> {
        Some(PlaceMetrics {
            place: self.outputs.group.place(),
            term: self.leading_term()?,
            place_summary: self.place.place_summary(now),
            hops_per_second: self.tenure.as_ref()?.hops.per_second(now),
        })
    }

    /// It is empty unless the replica leads.
    pub fn launch_counts(&self) -> waypoint_place::LaunchCounts {
        self.leading_term().map(|_| self.place.launch_counts()).unwrap_or_default()
    }

    /// The index of the last entry that has been applied, and the state after it.
    pub fn applied(&self) -> (u64, &VersionedState) {
        (self.raft.applied().index, self.place.state())
    }

    /// The code that the node must keep for this replica's sake.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        let senders = self.followers.iter().flat_map(|follower| &follower.snapshot);
        let received = self.receiver.iter().flat_map(|receiver| receiver.programs());
        let sent = senders.flat_map(|sender| &sender.source.programs).chain(received).copied();
        let stored = self.checkpoints.programs().chain(self.pinned_programs());
        stored.chain(self.place.programs_not_proposed()).chain(self.preloads.programs()).chain(sent)
    }
}
