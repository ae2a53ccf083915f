//! A model of recovery and of membership changes. Three replicas crash and restart, and one at a time
//! may come back with an empty or an old disk. With `--epochs`, replicas also move, to and from a
//! fourth node.
//!
//! The model's coordinator is more reckless than the real one. It begins or cancels a move
//! at any time, and goes on to the next stage as soon as the barrier is committed, whether or not the
//! newcomer has anything. Each node learns of each map at any later time, or skips it. Moves multiply
//! the states, so such a run begins with an elected leader, sends a whole log in one append, and rolls a
//! disk back to any earlier epoch and any prefix of its log instead of keeping a backup.
//!
//! To keep the number of states small, a message and its reply usually arrive in one action. But
//! either may be lost, and a bounded number may be *delayed*. A delayed message can arrive at any
//! later time and any number of times, even after its sender has restarted.
//!
//! The model assumes two things about the node. A message that was addressed to an earlier
//! incarnation of a replica is dropped. And a disk counts as good again once its replica has
//! recovered and synced.
//!
//! The model leaves out pre-votes (which only prevent elections), snapshots, groups of fewer than
//! three, a replica that stops waiting for a dead or removed peer, and a commit by the followers
//! before the leader's own sync.

mod replica;
mod walk;

use std::collections::BTreeSet;

use stateright::{Model, Property};
use waypoint_map::{Arrival, Configuration, Stage};

use self::replica::{Context, Disk, Log, Message, Outcome, Replica, Role, node};

pub const ONE_LEADER: &str = "a term has one leader";
pub const NOTHING_LOST: &str = "no committed entry is lost";
pub const CAN_RECOVER: &str = "the group can always recover";
pub const SURVIVES_ONE: &str = "the group can go on without any one node";

const NODES_MAX: usize = 4;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RecoveryModel {
    #[arg(long, default_value_t = 2)]
    pub terms: u8,
    /// How many times replicas may campaign, in all.
    #[arg(long)]
    pub campaigns: Option<u8>,
    /// Entries proposed, besides the one with which each leader begins.
    #[arg(long, default_value_t = 0)]
    pub writes: u8,
    /// Restarts with the disk intact.
    #[arg(long, default_value_t = 1)]
    pub crashes: u8,
    /// Restarts with a bad disk, one after another.
    #[arg(long, default_value_t = 1)]
    pub bad_disks: u8,
    /// Whether a bad disk may be an old copy, as well as empty.
    #[arg(long)]
    pub rollbacks: bool,
    /// How many messages may be delayed at once.
    #[arg(long, default_value_t = 1)]
    pub delayed: usize,
    /// How many times the configuration may change. A whole move takes three.
    #[arg(long, default_value_t = 0)]
    pub epochs: u8,
    /// Whether a move may be cancelled, and a node be removed by force.
    #[arg(long)]
    pub setbacks: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    NoAbstention,
    AskOnePeer,
    /// It does not count itself as having voted in the highest term.
    VoteAgain,
    /// It votes for a candidate behind the highest position.
    VoteWhileBehind,
    /// It does not ask again a peer that has restarted.
    AskOnlyOnce,
    /// It takes what was addressed to an earlier incarnation.
    NoNonce,
    TwoBadDisks,
    /// Its disk is taken to be good again before what it has caught up on is synced.
    GoodBeforeSync,
    /// A move goes to its next stage without waiting for the barrier.
    NoBarrier,
    /// In the joint stage, a majority of the old voters is enough.
    OldQuorumOnly,
    /// A replica takes Raft's messages from other epochs.
    RaftAcrossEpochs,
    /// A replica answers a recovering peer from another epoch.
    AnswerAcrossEpochs,
    /// A restarted voter does not wait for the learner's answer.
    LearnerNotAsked,
    /// A restarted voter must catch up with the learner, which cannot lead.
    LearnerSetsTheTarget,
    /// The newcomer does not campaign in the joint stage.
    NewcomerNeverCampaigns,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Packet {
    from: u8,
    to: u8,
    epoch: u8,
    message: Message,
    is_from_earlier_life: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// By node. A node that is not a member has an empty one.
    replicas: [Replica; NODES_MAX],
    /// By epoch.
    configurations: Vec<Configuration>,
    /// Whether a node has been removed by force. No node is then left for another move.
    has_forced: bool,
    delayed: BTreeSet<Packet>,
    backup: Option<(u8, Disk)>,
    bad: Option<u8>,
    campaigns: u8,
    writes: u8,
    crashes: u8,
    bad_disks: u8,
    /// The fields from here on are history for the properties. This one is the term of each
    /// election won, sorted.
    elections: Vec<u8>,
    committed: Log,
    has_forked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Arrives,
    Delayed,
    ReplyLost,
    ReplyDelayed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign(u8),
    Propose(u8),
    Send(Packet, Fate),
    /// Delivers a delayed packet. A copy stays delayed, so it can arrive again.
    Deliver(Packet, Fate),
    Lose(Packet),
    Crash(u8),
    BackUp(u8),
    Wipe(u8),
    RollBack(u8),
    /// Rolls a disk back to this epoch and this length of its log.
    Forget(u8, u8, usize),
    /// The node learns of the map with this epoch.
    Adopt(u8, u8),
    /// Begins to move this node's replica.
    Move(u8),
    SkipBarrier,
    Cancel,
    Force(u8),
}

impl State {
    fn at(&self, replica: u8) -> &Replica {
        &self.replicas[usize::from(replica)]
    }

    fn at_mut(&mut self, replica: u8) -> &mut Replica {
        &mut self.replicas[usize::from(replica)]
    }

    fn newest(&self) -> &Configuration {
        self.configurations.last().expect("there is a first configuration")
    }

    fn known_to(&self, replica: u8) -> &Configuration {
        &self.configurations[usize::from(self.at(replica).disk.epoch)]
    }

    fn peers(&self, me: u8) -> Vec<u8> {
        let is_member = self.known_to(me).has_member(node(me));
        members(self.known_to(me)).filter(|it| is_member && *it != me).collect()
    }

    /// The one node that has no slot.
    fn spare(&self) -> u8 {
        (0..).find(|it| !self.newest().replicas.contains(&node(*it))).expect("the range is endless")
    }

    fn configure(&mut self, next: Configuration) {
        self.configurations.push(Configuration { epoch: self.configurations.len() as u64, ..next });
    }

    fn with_learner_for(&self, from: u8) -> Configuration {
        let (node, from) = (node(self.spare()), Some(node(from)));
        let arrival = Some(Arrival { node, from, stage: Stage::Learning });
        Configuration { arrival, ..self.newest().clone() }
    }

    fn rollbacks(&self, me: u8) -> impl Iterator<Item = Action> {
        let disk = &self.at(me).disk;
        (0..=disk.epoch).flat_map(move |epoch| {
            let was_member = self.configurations[usize::from(epoch)].has_member(node(me));
            let length_max = if was_member { disk.log.len() } else { 0 };
            (0..=length_max).map(move |length| Action::Forget(me, epoch, length))
        })
    }

    /// A disk is good again once its replica has recovered, or its node knows that it has none.
    fn is_good_again(&self, me: u8) -> bool {
        let known = self.known_to(me);
        self.at(me).recovery.is_done() && (known.has_member(node(me)) || known == self.newest())
    }

    /// The next message from one replica to another. Entries are sent one at a time, so that a
    /// fault can happen while a replica is catching up.
    fn next_packet(&self, from: u8, to: u8) -> Option<Packet> {
        let sender = self.at(from);
        let Disk { epoch, term, ref log, .. } = sender.disk;
        let message = match sender.role {
            _ if sender.recovery.wants_answer_from(node(to)) => Message::Question,
            Role::Follower => return None,
            Role::Candidate => Message::WantVote { term, last: sender.last() },
            Role::Leader => {
                let pairs = log.iter().zip(&self.at(to).disk.log);
                let shared = pairs.take_while(|(ours, theirs)| ours == theirs).count();
                let length = if self.configurations.len() > 1 { log.len() } else { shared + 1 };
                Message::Append { term, log: log[..log.len().min(length)].to_vec() }
            }
        };
        Some(Packet { from, to, epoch, message, is_from_earlier_life: false })
    }

    fn has_one_leader_a_term(&self) -> bool {
        self.elections.windows(2).all(|pair| pair[0] != pair[1])
    }

    /// Only the disks of the newest configuration count, so a node that has left may be destroyed.
    fn has_lost_nothing(&self) -> bool {
        let Some(&term) = self.committed.last() else { return true };
        let holds = |replica: &Replica| replica.disk.log.starts_with(&self.committed);
        let must_hold = |each: &&Replica| each.role == Role::Leader && each.disk.term >= term;
        !self.has_forked
            && members(self.newest()).any(|member| holds(self.at(member)))
            && self.replicas.iter().filter(must_hold).all(holds)
    }
}

fn members(configuration: &Configuration) -> impl Iterator<Item = u8> + '_ {
    configuration.members().map(|node| node.0 as u8)
}

impl RecoveryModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn nodes(&self) -> std::ops::Range<u8> {
        0..if self.epochs == 0 { 3 } else { NODES_MAX as u8 }
    }

    fn may_campaign(&self, state: &State, me: u8) -> bool {
        state.at(me).may_campaign(Context { configuration: state.known_to(me), flaw: self.flaw })
    }

    fn adopt(&self, state: &mut State, me: u8, epoch: u8) {
        let was_member = state.known_to(me).has_member(node(me));
        let configuration = &state.configurations[usize::from(epoch)];
        state.replicas[usize::from(me)]
            .adopt(was_member, Context { configuration, flaw: self.flaw });
    }

    /// The coordinator acts at once. That loses no history, because nodes may hear of it late.
    fn enter_next_stage(&self, state: &mut State) {
        let stage = if state.newest().is_joint() { Stage::Recovering } else { Stage::Joint };
        if state.newest().epoch < u64::from(self.epochs) {
            state.configure(state.newest().at_stage(0, stage));
        }
    }

    fn is_heard(&self, state: &State, packet: &Packet) -> bool {
        let is_recovery = matches!(packet.message, Message::Question | Message::Answer { .. });
        let flaw = if is_recovery { Flaw::AnswerAcrossEpochs } else { Flaw::RaftAcrossEpochs };
        let known = state.known_to(packet.to);
        (u64::from(packet.epoch) == known.epoch || self.has(flaw))
            && known.has_member(node(packet.from))
            && known.has_member(node(packet.to))
    }

    fn tell_of_restart(&self, state: &mut State, to: u8, restarted: u8) {
        if !self.has(Flaw::AskOnlyOnce) {
            state.at_mut(to).recovery.handle_peer_restarted(node(restarted));
        }
    }

    fn restart(&self, state: &mut State, me: u8, disk: Disk) {
        let configuration = &state.configurations[usize::from(disk.epoch)];
        *state.at_mut(me) = Replica::start(me, disk, Context { configuration, flaw: self.flaw });
        self.nodes().for_each(|peer| self.tell_of_restart(state, peer, me));
        for mut packet in std::mem::take(&mut state.delayed) {
            packet.is_from_earlier_life |= packet.from == me;
            if packet.to != me || self.has(Flaw::NoNonce) {
                state.delayed.insert(packet);
            }
        }
    }

    fn spoil(&self, state: &mut State, me: u8, disk: Disk) {
        (state.bad, state.bad_disks) = (Some(me), state.bad_disks + 1);
        self.restart(state, me, disk);
    }

    fn send(&self, state: &mut State, packet: Packet, fate: Fate) {
        if fate == Fate::Delayed {
            state.delayed.insert(packet);
            return;
        }
        if !self.is_heard(state, &packet) {
            return;
        }
        let Packet { from, to, message, is_from_earlier_life, .. } = packet;
        // To the node, a packet from an earlier incarnation looks like a restart of its sender, and
        // so does the next packet from the current one.
        if is_from_earlier_life {
            self.tell_of_restart(state, to, from);
        }
        let epoch = state.at(to).disk.epoch;
        let configuration = &state.configurations[usize::from(epoch)];
        let context = Context { configuration, flaw: self.flaw };
        let outcome = state.replicas[usize::from(to)].handle(from, message, context);
        if let Outcome::Committed(log) = &outcome
            && (1..=log.len()).contains(&state.at(to).barrier.into())
            && state.known_to(to) == state.newest()
        {
            self.enter_next_stage(state);
        }
        match outcome {
            Outcome::Reply(message) if !is_from_earlier_life && fate != Fate::ReplyLost => {
                let fate = if fate == Fate::Arrives { fate } else { Fate::Delayed };
                self.send(
                    state,
                    Packet { from: to, to: from, epoch, message, is_from_earlier_life },
                    fate,
                );
            }
            Outcome::Nothing | Outcome::Reply(_) => {}
            Outcome::Elected => {
                state.elections.push(state.at(to).disk.term);
                state.elections.sort_unstable();
            }
            Outcome::Committed(log) if log.starts_with(&state.committed) => state.committed = log,
            Outcome::Committed(log) => state.has_forked |= !state.committed.starts_with(&log),
        }
        if is_from_earlier_life {
            self.tell_of_restart(state, to, from);
        }
    }

    fn talk(&self, state: &mut State, from: u8, among: &[u8]) {
        for to in among.iter().filter(|to| **to != from) {
            if let Some(packet) = state.next_packet(from, *to) {
                self.send(state, packet, Fate::Arrives);
            }
        }
    }

    /// Checks liveness: with no more faults, and without help from any other node, each of these
    /// members must recover and hold a newly committed entry.
    fn can_go_on(&self, state: &State, among: &[u8]) -> bool {
        let (mut state, newest) = (state.clone(), state.newest().epoch as u8);
        // This script must not start another stage.
        let this = RecoveryModel { epochs: newest, ..*self };
        for me in among.iter().copied() {
            state.at_mut(me).take_role(Role::Follower);
            if state.at(me).disk.epoch < newest {
                self.adopt(&mut state, me, newest);
            }
        }
        among.iter().for_each(|me| self.talk(&mut state, *me, among));
        let may_campaign = among.iter().copied().filter(|me| self.may_campaign(&state, *me));
        let Some(best) = may_campaign.max_by_key(|me| state.at(*me).last()) else { return false };
        while state.at(best).disk.term <= self.terms {
            state.at_mut(best).campaign();
        }
        for _ in 0..state.at(best).disk.log.len() + 2 {
            this.talk(&mut state, best, among);
        }
        let is_level = |each: &Replica| each.recovery.is_done() && each.disk.log == state.committed;
        state.committed.last() > Some(&self.terms) && among.iter().all(|me| is_level(state.at(*me)))
    }

    fn can_recover(&self, state: &State) -> bool {
        self.can_go_on(state, &members(state.newest()).collect::<Vec<_>>())
    }

    /// A move must not use up the group's tolerance of one failure. This holds whenever all the voters
    /// have recovered, which is how the real coordinator leaves them unless a node is down.
    fn survives_one_failure(&self, state: &State) -> bool {
        let newest = state.newest();
        let voters = || members(newest).filter(|it| newest.learner() != Some(node(*it)));
        let has_recovered =
            |me| state.known_to(me).has_member(node(me)) && state.at(me).recovery.is_done();
        let without = |failed| voters().filter(|it| *it != failed).collect::<Vec<_>>();
        self.epochs == 0
            || !voters().all(has_recovered)
            || voters().all(|it| self.can_go_on(state, &without(it)))
    }

    fn changes(&self, state: &State, actions: &mut Vec<Action>) {
        let newest = state.newest();
        if newest.epoch == u64::from(self.epochs) || state.has_forced {
            return;
        }
        match newest.pending() {
            Some(_) if self.has(Flaw::NoBarrier) => actions.push(Action::SkipBarrier),
            Some(_) => {}
            None => actions.extend(members(newest).map(Action::Move)),
        }
        let may_force = state.bad.is_none()
            && state.bad_disks < self.bad_disks
            && state.known_to(state.spare()) == newest;
        match newest.pending() {
            Some(_) if self.setbacks => actions.push(Action::Cancel),
            None if self.setbacks && may_force => {
                actions.extend(members(newest).map(Action::Force))
            }
            _ => {}
        }
    }

    fn faults(&self, state: &State, me: u8, actions: &mut Vec<Action>) {
        if state.crashes < self.crashes {
            actions.push(Action::Crash(me));
        }
        // Without moves the replicas are symmetric, so the first bad disk may as well be the first's.
        let is_like_the_first = self.epochs == 0 && state.bad_disks == 0 && me != 0;
        if state.bad_disks == self.bad_disks || is_like_the_first {
            return;
        }
        if self.rollbacks && self.epochs == 0 && state.backup.is_none() {
            actions.push(Action::BackUp(me));
        }
        if state.bad.is_none_or(|bad| bad == me) || self.has(Flaw::TwoBadDisks) {
            match state.backup {
                Some((of, _)) if of == me => actions.push(Action::RollBack(me)),
                _ if self.rollbacks && self.epochs > 0 => actions.extend(state.rollbacks(me)),
                _ => actions.push(Action::Wipe(me)),
            }
        }
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = State {
            replicas: std::array::from_fn(|me| Replica::recovered(me as u8, Disk::default())),
            configurations: vec![Configuration {
                epoch: 0,
                replicas: (0..3).map(node).collect(),
                arrival: None,
            }],
            has_forced: false,
            delayed: BTreeSet::new(),
            backup: None,
            bad: None,
            campaigns: 0,
            writes: 0,
            crashes: 0,
            bad_disks: 0,
            elections: Vec::new(),
            committed: Log::new(),
            has_forked: false,
        };
        // The last replica is about to move, and either it or another leads.
        let led_by = |leader| {
            let mut state = first.clone();
            state.at_mut(leader).campaign();
            (0..2).for_each(|_| self.talk(&mut state, leader, &[0, 1, 2]));
            state.configure(state.with_learner_for(2));
            state
        };
        if self.epochs == 0 { vec![first] } else { vec![led_by(0), led_by(2)] }
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let fates = [Fate::Arrives, Fate::ReplyLost, Fate::ReplyDelayed, Fate::Delayed];
        let fates = if state.delayed.len() < self.delayed { &fates[..] } else { &fates[..2] };
        for (me, replica) in self.nodes().zip(&state.replicas) {
            if self.may_campaign(state, me)
                && replica.disk.term < self.terms
                && self.campaigns != Some(state.campaigns)
            {
                actions.push(Action::Campaign(me));
            }
            if replica.role == Role::Leader && state.writes < self.writes {
                actions.push(Action::Propose(me));
            }
            for packet in state.peers(me).into_iter().filter_map(|to| state.next_packet(me, to)) {
                actions.extend(fates.iter().map(|fate| Action::Send(packet.clone(), *fate)));
            }
            let newer = replica.disk.epoch + 1..state.configurations.len() as u8;
            actions.extend(newer.map(|epoch| Action::Adopt(me, epoch)));
            self.faults(state, me, actions);
        }
        self.changes(state, actions);
        for packet in &state.delayed {
            actions.extend(fates.iter().map(|fate| Action::Deliver(packet.clone(), *fate)));
            actions.push(Action::Lose(packet.clone()));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Campaign(me) => {
                state.campaigns += u8::from(self.campaigns.is_some());
                state.at_mut(me).campaign();
            }
            Action::Propose(me) => {
                state.writes += 1;
                state.at_mut(me).propose();
            }
            Action::Send(packet, fate) | Action::Deliver(packet, fate) => {
                self.send(&mut state, packet, fate);
            }
            Action::Lose(packet) => state.delayed.retain(|other| *other != packet),
            Action::Crash(me) => {
                state.crashes += 1;
                self.restart(&mut state, me, before.at(me).synced());
            }
            Action::BackUp(me) => state.backup = Some((me, before.at(me).synced())),
            Action::Wipe(me) => self.spoil(&mut state, me, Disk::default()),
            Action::RollBack(me) => {
                let (_, disk) = state.backup.take()?;
                self.spoil(&mut state, me, disk);
            }
            Action::Forget(me, epoch, length) => {
                let log = before.at(me).disk.log[..length].to_vec();
                let term = log.last().copied().unwrap_or(0);
                self.spoil(&mut state, me, Disk { epoch, term, vote: None, log });
            }
            Action::Adopt(me, epoch) => self.adopt(&mut state, me, epoch),
            Action::Move(from) => state.configure(before.with_learner_for(from)),
            Action::SkipBarrier => self.enter_next_stage(&mut state),
            Action::Cancel => {
                state.configure(Configuration { arrival: None, ..before.newest().clone() })
            }
            Action::Force(from) => {
                state.configure(before.with_learner_for(from).at_stage(0, Stage::Recovering));
                (state.bad, state.bad_disks) = (Some(before.spare()), state.bad_disks + 1);
                state.has_forced = true;
            }
        }
        state.bad = state.bad.filter(|bad| !state.is_good_again(*bad));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| state.has_one_leader_a_term()),
            Property::always(NOTHING_LOST, |_, state: &State| state.has_lost_nothing()),
            Property::always(CAN_RECOVER, RecoveryModel::can_recover),
            Property::always(SURVIVES_ONE, RecoveryModel::survives_one_failure),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 1 votes for the newcomer, is rolled back to when that was a learner, and votes again. This
    /// history is too long for a search, and too unlikely for a walk.
    #[test]
    fn a_voter_that_does_not_ask_the_learner_can_vote_twice() {
        for flaw in [None, Some(Flaw::LearnerNotAsked)] {
            let model = RecoveryModel {
                terms: 2,
                campaigns: None,
                writes: 0,
                crashes: 0,
                bad_disks: 1,
                rollbacks: true,
                delayed: 0,
                epochs: 2,
                setbacks: false,
                flaw,
            };
            let state = &mut model.init_states().remove(0);
            (0..4).for_each(|me| model.adopt(state, me, 1));
            [3, 0].into_iter().for_each(|me| model.talk(state, me, &[0, 1, 2, 3]));
            assert!(state.newest().is_joint() && state.at(3).recovery.is_done());
            [1, 3].into_iter().for_each(|me| model.adopt(state, me, 2));
            state.at_mut(3).campaign();
            model.talk(state, 3, &[1]);
            *state = model.next_state(state, Action::Forget(1, 1, 2)).unwrap();
            model.talk(state, 1, &[0, 2, 3]);
            state.at_mut(0).campaign();
            model.talk(state, 0, &[1]);
            model.adopt(state, 2, 2);
            model.talk(state, 3, &[2]);
            assert_eq!(state.has_one_leader_a_term(), flaw.is_none());
        }
    }
}
