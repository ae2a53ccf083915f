//! A model of recovery: three replicas crash and restart, and one at a time may come back with an
//! empty or an old disk.
//!
//! To keep the number of states small, a message and its reply usually arrive in one action. But
//! either may be lost, and a bounded number may be *delayed*. A delayed message can arrive at any
//! later time and any number of times, even after its sender has restarted.
//!
//! The model assumes two things about the node. A message that was addressed to an earlier
//! incarnation of a replica is dropped. And a disk counts as good again once its replica has
//! recovered and synced.
//!
//! The model leaves out pre-votes (which only prevent elections), snapshots, membership changes,
//! and a commit by both followers before the leader's own sync.

mod replica;

use std::collections::BTreeSet;

use stateright::{Model, Property};

use self::replica::{Disk, Log, Message, Outcome, Replica, Role, node};

pub const ONE_LEADER: &str = "a term has one leader";
pub const NOTHING_LOST: &str = "no committed entry is lost";
pub const CAN_RECOVER: &str = "the group can always recover";

const REPLICAS: [u8; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RecoveryModel {
    #[arg(long, default_value_t = 2)]
    pub terms: u8,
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
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Packet {
    from: u8,
    to: u8,
    message: Message,
    is_from_earlier_life: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    delayed: BTreeSet<Packet>,
    backup: Option<(u8, Disk)>,
    bad: Option<u8>,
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
}

fn peers(me: u8) -> [u8; 2] {
    [(me + 1) % 3, (me + 2) % 3]
}

impl State {
    fn at(&self, replica: u8) -> &Replica {
        &self.replicas[usize::from(replica)]
    }

    fn at_mut(&mut self, replica: u8) -> &mut Replica {
        &mut self.replicas[usize::from(replica)]
    }

    /// The next message from one replica to another. Entries are sent one at a time, so that a
    /// fault can happen while a replica is catching up.
    fn next_packet(&self, from: u8, to: u8) -> Option<Packet> {
        let sender = self.at(from);
        let Disk { term, ref log, .. } = sender.disk;
        let message = match sender.role {
            _ if sender.recovery.wants_answer_from(node(to)) => Message::Question,
            Role::Follower => return None,
            Role::Candidate => Message::WantVote { term, last: sender.last() },
            Role::Leader => {
                let pairs = log.iter().zip(&self.at(to).disk.log);
                let shared = pairs.take_while(|(ours, theirs)| ours == theirs).count();
                Message::Append { term, log: log[..log.len().min(shared + 1)].to_vec() }
            }
        };
        Some(Packet { from, to, message, is_from_earlier_life: false })
    }

    fn has_one_leader_a_term(&self) -> bool {
        self.elections.windows(2).all(|pair| pair[0] != pair[1])
    }

    fn has_lost_nothing(&self) -> bool {
        let Some(&term) = self.committed.last() else { return true };
        let holds = |replica: &Replica| replica.disk.log.starts_with(&self.committed);
        let must_hold = |each: &&Replica| each.role == Role::Leader && each.disk.term >= term;
        !self.has_forked
            && self.replicas.iter().any(holds)
            && self.replicas.iter().filter(must_hold).all(holds)
    }
}

impl RecoveryModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn tell_of_restart(&self, state: &mut State, to: u8, restarted: u8) {
        if !self.has(Flaw::AskOnlyOnce) {
            state.at_mut(to).recovery.handle_peer_restarted(node(restarted));
        }
    }

    fn restart(&self, state: &mut State, me: u8, disk: Disk) {
        let asked = match self.flaw {
            Some(Flaw::NoAbstention) => 0,
            Some(Flaw::AskOnePeer) => 1,
            _ => 2,
        };
        *state.at_mut(me) = Replica::start(me, disk, &peers(me)[..asked]);
        peers(me).into_iter().for_each(|peer| self.tell_of_restart(state, peer, me));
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
        let Packet { from, to, message, is_from_earlier_life } = packet;
        // To the node, a packet from an earlier incarnation looks like a restart of its sender, and
        // so does the next packet from the current one.
        if is_from_earlier_life {
            self.tell_of_restart(state, to, from);
        }
        match state.at_mut(to).handle(from, message, self.flaw) {
            Outcome::Reply(message) if !is_from_earlier_life && fate != Fate::ReplyLost => {
                let fate = if fate == Fate::Arrives { fate } else { Fate::Delayed };
                self.send(
                    state,
                    Packet { from: to, to: from, message, is_from_earlier_life },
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

    fn talk_to_peers(&self, state: &mut State, from: u8) {
        for to in peers(from) {
            if let Some(packet) = state.next_packet(from, to) {
                self.send(state, packet, Fate::Arrives);
            }
        }
    }

    /// Checks liveness: with no more faults, every replica must recover and hold a newly committed
    /// entry.
    fn can_recover(&self, state: &State) -> bool {
        let mut state = state.clone();
        for me in REPLICAS {
            state.at_mut(me).role = Role::Follower;
            self.talk_to_peers(&mut state, me);
        }
        let may_campaign = REPLICAS.into_iter().filter(|me| state.at(*me).recovery.is_done());
        let Some(best) = may_campaign.max_by_key(|me| state.at(*me).last()) else { return false };
        while state.at(best).disk.term <= self.terms {
            state.at_mut(best).campaign();
        }
        for _ in 0..state.at(best).disk.log.len() + 2 {
            self.talk_to_peers(&mut state, best);
        }
        let is_level = |each: &Replica| each.recovery.is_done() && each.disk.log == state.committed;
        state.committed.last() > Some(&self.terms) && state.replicas.iter().all(is_level)
    }

    fn faults(&self, state: &State, me: u8, actions: &mut Vec<Action>) {
        if state.crashes < self.crashes {
            actions.push(Action::Crash(me));
        }
        // The replicas are symmetric, so the first bad disk may as well be the first replica's.
        if state.bad_disks == self.bad_disks || (state.bad_disks == 0 && me != 0) {
            return;
        }
        if self.rollbacks && state.backup.is_none() {
            actions.push(Action::BackUp(me));
        }
        if state.bad.is_none_or(|bad| bad == me) || self.has(Flaw::TwoBadDisks) {
            match state.backup {
                Some((of, _)) if of == me => actions.push(Action::RollBack(me)),
                _ => actions.push(Action::Wipe(me)),
            }
        }
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            replicas: REPLICAS.map(|me| Replica::start(me, Disk::default(), &[])),
            delayed: BTreeSet::new(),
            backup: None,
            bad: None,
            writes: 0,
            crashes: 0,
            bad_disks: 0,
            elections: Vec::new(),
            committed: Log::new(),
            has_forked: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let fates = [Fate::Arrives, Fate::ReplyLost, Fate::ReplyDelayed, Fate::Delayed];
        let fates = if state.delayed.len() < self.delayed { &fates[..] } else { &fates[..2] };
        for (me, replica) in (0..).zip(&state.replicas) {
            if replica.recovery.is_done() && replica.disk.term < self.terms {
                actions.push(Action::Campaign(me));
            }
            if replica.role == Role::Leader && state.writes < self.writes {
                actions.push(Action::Propose(me));
            }
            for packet in peers(me).into_iter().filter_map(|to| state.next_packet(me, to)) {
                actions.extend(fates.iter().map(|fate| Action::Send(packet.clone(), *fate)));
            }
            self.faults(state, me, actions);
        }
        for packet in &state.delayed {
            actions.extend(fates.iter().map(|fate| Action::Deliver(packet.clone(), *fate)));
            actions.push(Action::Lose(packet.clone()));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Campaign(me) => state.at_mut(me).campaign(),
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
        }
        state.bad = state.bad.filter(|bad| !state.at(*bad).recovery.is_done());
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| state.has_one_leader_a_term()),
            Property::always(NOTHING_LOST, |_, state: &State| state.has_lost_nothing()),
            Property::always(CAN_RECOVER, RecoveryModel::can_recover),
        ]
    }
}
