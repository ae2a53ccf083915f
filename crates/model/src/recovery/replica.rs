//! One replica of a bare Raft. It consults `Recovery` and `Configuration` at the points where the
//! node's replica does.

use waypoint_map::{Configuration, NodeId};
use waypoint_node::arbiter::{Plea, Ruling, Warrants};
use waypoint_node::exclusion::{Exclusion, Pact, Pledge, Promises, Stance, Terms};
use waypoint_node::halt::find_halt;
use waypoint_node::provenance::{ANY_POSITION, History, Provenance, Reach};
use waypoint_node::recovery::{Answer, Position, Recovery};

use super::{Flaw, NODES_MAX};

/// The term of each entry. With one leader a term, that and its index identify it.
pub type Log = Vec<u8>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    /// The epoch of the newest map that the node has stored.
    pub epoch: u8,
    /// The member of that epoch's configuration that the node knows to be removed.
    pub removed: Option<u8>,
    pub term: u8,
    pub vote: Option<u8>,
    pub log: Log,
    /// Up to date only in a copy of the disk. A running replica has them in its `exclusion`.
    pub promises: Promises,
    /// Whether the disk was emptied, and its replica has not recovered since.
    pub is_lost: bool,
    pub history: History,
    /// The id of the history whose leader last wrote the log. Only the properties look at it.
    pub author: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Question,
    Answer {
        term: u8,
        last: Position,
        stance: (Stance, Terms),
        is_lost: bool,
    },
    /// The receiver may agree or not, so the model chooses: with no node, it refuses.
    Propose(Option<u8>),
    Pledge(Pledge, Warrants),
    Refuse,
    Amend(Warrants),
    Amended(Warrants),
    Plea(Plea),
    Ruling(Ruling),
    WantVote {
        term: u8,
        last: Position,
    },
    Vote {
        term: u8,
    },
    /// Carries a whole prefix of the leader's log, in place of Raft's entries and its consistency
    /// check.
    Append {
        term: u8,
        log: Log,
    },
    Appended {
        term: u8,
        length: usize,
    },
    Heartbeat {
        term: u8,
        round: u8,
    },
    HeartbeatHeard {
        term: u8,
        round: u8,
    },
}

pub enum Outcome {
    Nothing,
    Reply(Message),
    Elected,
    Committed(Log),
    ReadConfirmed { is_stale: bool },
}

/// A read that waits for a quorum to answer its round of heartbeats.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Read {
    round: u8,
    answered: [bool; NODES_MAX],
    /// Whether it missed an entry that was committed when it began. Only the properties look at it.
    is_stale: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    me: u8,
    pub disk: Disk,
    /// How many of the last entries a crash would lose. A leader sends them before it syncs.
    unsynced: usize,
    pub role: Role,
    pub recovery: Recovery,
    /// Whether it is recovering, and its bookmark shows that its disk has lost nothing.
    pub may_skip: bool,
    /// The epoch in which the node learned of the removal, or of a map without the removed node. This is in the
    /// watermark, so it outlasts the disk.
    pub removal_noted_in: Option<u8>,
    pub exclusion: Exclusion,
    /// Which nodes have voted for this candidate.
    votes: [bool; NODES_MAX],
    /// How much of this leader's log each voter has acknowledged, or 0 if that much is committed.
    matched: [u8; NODES_MAX],
    /// The length of this leader's log at the barrier of its epoch, or 0 if it has proposed none.
    pub barrier: u8,
    read: Option<Read>,
}

/// What a replica is told by its node.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub configuration: &'a Configuration,
    pub flaw: Option<Flaw>,
    /// If not, even an emptied replica trusts a pact. The real one never does, but that would hide the other flaws.
    pub may_remove: bool,
}

impl Context<'_> {
    fn is_quorum(&self, counts: impl Fn(usize) -> bool) -> bool {
        let counts = |node: NodeId| counts(node.0 as usize);
        match self.flaw {
            Some(Flaw::OldQuorumOnly) => {
                Configuration { arrival: None, ..self.configuration.clone() }.is_quorum(counts)
            }
            _ => self.configuration.is_quorum(counts),
        }
    }

    fn is_learner(&self, replica: u8) -> bool {
        self.configuration.learner() == Some(node(replica))
    }

    /// The peers that a recovering replica asks, as in the node's `Slots`.
    fn recovery_peers(&self, me: u8, removed: Option<u8>) -> impl Iterator<Item = NodeId> {
        let configuration = self.configuration;
        let is_stopped_without = move |gone: &NodeId| {
            let needs = |voters: &[NodeId]| voters.len() <= 2 && voters.contains(gone);
            needs(&configuration.replicas)
                || (configuration.is_joint() && needs(&configuration.final_replicas()))
        };
        let dropped = removed.map(node).filter(|it| !is_stopped_without(it));
        configuration.members().filter(move |it| *it != node(me) && Some(*it) != dropped)
    }

    /// A node that has no replica has nothing to recover.
    fn new_recovery(&self, me: u8, removed: Option<u8>) -> Recovery {
        let asked = match self.flaw {
            _ if !self.configuration.has_member(node(me)) => 0,
            Some(Flaw::NoAbstention) => 0,
            Some(Flaw::AskOnePeer) => 1,
            _ => NODES_MAX,
        };
        let is_skipped = |peer| {
            self.flaw == Some(Flaw::LearnerNotAsked) && self.configuration.learner() == Some(peer)
        };
        let peers = self.recovery_peers(me, removed).filter(|it| !is_skipped(*it));
        Recovery::new(peers.take(asked))
    }
}

fn provenance(is_lost: bool, history: History) -> Provenance {
    Provenance { lost: is_lost.then_some(ANY_POSITION), history, is_accepted: false }
}

pub fn node(replica: u8) -> NodeId {
    NodeId(replica.into())
}

impl Replica {
    pub fn recovered(me: u8, mut disk: Disk) -> Replica {
        let exclusion = Exclusion::new(std::mem::take(&mut disk.promises));
        let (role, recovery) = (Role::Follower, Recovery::new([]));
        let (votes, matched) = Default::default();
        Replica {
            me,
            disk,
            unsynced: 0,
            role,
            recovery,
            may_skip: false,
            removal_noted_in: None,
            exclusion,
            votes,
            matched,
            barrier: 0,
            read: None,
        }
    }

    pub fn restart(&mut self, disk: Disk, context: Context<'_>) {
        let recovery = context.new_recovery(self.me, disk.removed);
        let removal_noted_in = self.removal_noted_in;
        *self = Replica { recovery, removal_noted_in, ..Replica::recovered(self.me, disk) };
    }

    /// Whether it waits for an excluded peer, although its ally vouches for it.
    pub fn doubts_pacts(&self, Context { flaw, may_remove, .. }: Context<'_>) -> bool {
        let Disk { epoch, removed, is_lost, .. } = self.disk;
        let is_behind =
            self.removal_noted_in.is_some_and(|it| (epoch, removed.is_some()) < (it, true));
        (is_lost && may_remove && flaw != Some(Flaw::EmptyDiskTrustsAPact))
            || (is_behind && flaw != Some(Flaw::RemovalOnlyOnDisk))
    }

    /// Adopts a newer map in place of the `earlier` one.
    pub fn adopt(&mut self, earlier: Context<'_>, context: Context<'_>) {
        let epoch = context.configuration.epoch as u8;
        if [earlier, context].iter().any(|it| !it.configuration.has_member(node(self.me))) {
            self.restart(Disk { epoch, ..Disk::default() }, context);
            return;
        }
        let was_alone = earlier.recovery_peers(self.me, self.disk.removed).next().is_none();
        (self.disk.epoch, self.unsynced) = (epoch, 0);
        self.exclusion = Exclusion::new(self.exclusion.promises.clone());
        self.disk.removed.take_if(|it| !context.configuration.has_member(node(*it)));
        if !self.recovery.is_done() || was_alone {
            self.recovery = context.new_recovery(self.me, self.disk.removed);
        }
        match self.role == Role::Leader && !context.is_learner(self.me) {
            true => self.take_role(Role::Leader),
            false => self.take_role(Role::Follower),
        }
        self.propose_barrier(context);
    }

    fn propose_barrier(&mut self, context: Context<'_>) {
        if self.role == Role::Leader
            && context.configuration.pending().is_some()
            && self.barrier == 0
            && self.recovery.is_done()
        {
            self.propose();
            self.barrier = self.disk.log.len() as u8;
        }
    }

    /// A removal travels by gossip, so a node may learn of it in any epoch.
    pub fn learn_removal(&mut self, removed: u8, context: Context<'_>) {
        self.disk.removed = Some(removed);
        let is_dropped =
            context.recovery_peers(self.me, Some(removed)).all(|it| it != node(removed));
        if is_dropped && !self.recovery.is_done() {
            self.recovery = context.new_recovery(self.me, Some(removed));
            self.propose_barrier(context);
        }
    }

    /// Goes on without the answer of a peer that is presumed dead.
    pub fn excuse(&mut self, dead: u8, context: Context<'_>) {
        self.recovery = context.new_recovery(self.me, Some(dead));
    }

    pub fn is_intact(&self, context: Context<'_>) -> bool {
        let has_peers = context.recovery_peers(self.me, self.disk.removed).next().is_some();
        let is_member = context.configuration.has_member(node(self.me));
        self.may_skip || (self.recovery.is_done() && has_peers && is_member)
    }

    pub fn skip(&mut self, peer: u8, context: Context<'_>) {
        self.recovery.skip(node(peer));
        self.advance(context);
    }

    /// Votes and acknowledgements count only within one term and one epoch.
    pub fn take_role(&mut self, role: Role) {
        self.role = role;
        (self.votes, self.matched, self.barrier, self.read) = Default::default();
    }

    pub fn may_campaign(&self, context: Context<'_>) -> bool {
        let is_newcomer =
            context.configuration.pending().is_some_and(|it| it.node == node(self.me));
        context.configuration.has_member(node(self.me))
            && self.recovery.is_done()
            && !context.is_learner(self.me)
            && !(is_newcomer && context.flaw == Some(Flaw::NewcomerNeverCampaigns))
    }

    pub fn synced(&self) -> Disk {
        let mut disk = Disk { promises: self.exclusion.promises.clone(), ..self.disk.clone() };
        disk.log.truncate(disk.log.len() - self.unsynced);
        disk
    }

    pub fn last(&self) -> Position {
        let term = self.disk.log.last().copied().unwrap_or(0);
        Position { term: term.into(), index: self.disk.log.len() as u64 }
    }

    pub fn campaign(&mut self) {
        (self.disk.term, self.disk.vote) = (self.disk.term + 1, Some(self.me));
        self.take_role(Role::Candidate);
        (self.votes[usize::from(self.me)], self.unsynced) = (true, 0);
    }

    pub fn begin_read(&mut self, round: u8, is_stale: bool) {
        self.read = Some(Read { round, answered: Default::default(), is_stale });
    }

    pub fn heartbeat(&self) -> Option<Message> {
        Some(Message::Heartbeat { term: self.disk.term, round: self.read.as_ref()?.round })
    }

    fn answer_heartbeat(&mut self, term: u8, round: u8) -> Outcome {
        if term < self.disk.term {
            return Outcome::Nothing;
        }
        self.learn_term(term);
        self.take_role(Role::Follower);
        Outcome::Reply(Message::HeartbeatHeard { term, round })
    }

    fn count_echo(&mut self, from: u8, round: u8, context: Context<'_>) -> Outcome {
        let counts =
            |it: &&mut Read| it.round == round || context.flaw == Some(Flaw::AnyRoundConfirms);
        let Some(read) = self.read.as_mut().filter(counts) else { return Outcome::Nothing };
        read.answered[usize::from(from)] = true;
        let is_confirmed = context.is_quorum(|it| it == usize::from(self.me) || read.answered[it]);
        let confirmed = self.read.take_if(|_| is_confirmed);
        confirmed.map_or(Outcome::Nothing, |it| Outcome::ReadConfirmed { is_stale: it.is_stale })
    }

    pub fn propose(&mut self) {
        self.disk.log.push(self.disk.term);
        self.unsynced += 1;
    }

    /// What a replica does on finding that it has been suspended for long.
    pub fn recover_again(&mut self, context: Context<'_>) {
        self.take_role(Role::Follower);
        self.may_skip = false;
        self.exclusion
            .retain_standing(|_, _| context.flaw == Some(Flaw::RulingFromBeforeTheRestore));
        self.recovery = context.new_recovery(self.me, self.disk.removed);
    }

    fn provenance(&self) -> Provenance {
        provenance(self.disk.is_lost, self.disk.history)
    }

    /// Returns whether Raft may see the message.
    fn hear_history(&mut self, message: &Message, theirs: History, flaw: Option<Flaw>) -> bool {
        let is_from_leader =
            matches!(*message, Message::Append { term, .. } if term >= self.disk.term);
        let own = &mut self.disk.history;
        if is_from_leader {
            own.follow(theirs);
        }
        let is_same =
            if is_from_leader { own.id == theirs.id } else { !own.conflicts_with(theirs) };
        is_same || flaw == Some(Flaw::HistoriesNotCompared)
    }

    pub fn handle(
        &mut self,
        from: u8,
        message: Message,
        history: History,
        context: Context<'_>,
    ) -> Outcome {
        let flaw = context.flaw;
        // A replica syncs before it answers or counts any message.
        self.unsynced = 0;
        let outcome = match message {
            Message::Question => {
                let may_lead =
                    !context.is_learner(self.me) || flaw == Some(Flaw::LearnerSetsTheTarget);
                let last = if may_lead { self.last() } else { Position::default() };
                let stance = self.exclusion.stance_towards(node(from), context.is_learner(self.me));
                Outcome::Reply(Message::Answer {
                    term: self.disk.term,
                    last,
                    stance,
                    is_lost: self.disk.is_lost,
                })
            }
            Message::Answer { term, last, stance, is_lost } => {
                let is_compared = flaw != Some(Flaw::HistoriesNotCompared);
                let history = if is_compared { history } else { History::default() };
                let provenance = provenance(is_lost, history);
                let answer = Answer { term: term.into(), position: last, provenance };
                self.handle_answer(from, answer, stance, context)
            }
            _ if self.disk.removed == Some(from) => Outcome::Nothing,
            Message::Propose(wish) => self.handle_proposal(from, wish.map(node), context),
            Message::Pledge(pledge, warrants) => {
                self.exclusion.handle_pledge(node(from), pledge, warrants);
                Outcome::Nothing
            }
            Message::Amend(warrants) => (self.exclusion.amend(node(from), warrants))
                .map_or(Outcome::Nothing, |it| Outcome::Reply(Message::Amended(it))),
            Message::Amended(warrants) => {
                self.exclusion.handle_amended(node(from), warrants);
                Outcome::Nothing
            }
            Message::Ruling(ruling) => {
                self.handle_ruling(ruling, flaw);
                Outcome::Nothing
            }
            Message::Refuse => {
                self.exclusion.handle_refusal(node(from));
                Outcome::Nothing
            }
            _ if from != self.me && self.ignores(from, context) => Outcome::Nothing,
            Message::Heartbeat { round, .. } if from == self.me => {
                self.count_echo(from, round, context)
            }
            Message::Heartbeat { term, round } if flaw == Some(Flaw::EchoWhileAsking) => {
                self.answer_heartbeat(term, round)
            }
            _ if from != self.me && !self.recovery.may_acknowledge() => Outcome::Nothing,
            _ if !self.hear_history(&message, history, flaw) => Outcome::Nothing,
            Message::Heartbeat { term, round } => self.answer_heartbeat(term, round),
            Message::HeartbeatHeard { term, round } if self.is(Role::Leader, term) => {
                self.count_echo(from, round, context)
            }
            Message::WantVote { term, last } => self.handle_want_vote(from, term, last, flaw),
            Message::Vote { term } if self.is(Role::Candidate, term) => {
                self.count_vote(from, context)
            }
            Message::Append { term, log } if term >= self.disk.term => {
                if !self.disk.log.starts_with(&log) {
                    self.disk.author = history.id as u8;
                }
                self.append(term, log, flaw)
            }
            Message::Appended { term, length }
                if self.is(Role::Leader, term) && self.disk.log.get(length - 1) == Some(&term) =>
            {
                self.count_acknowledgement(from, length as u8, context)
            }
            _ => Outcome::Nothing,
        };
        self.advance(context);
        outcome
    }

    fn advance(&mut self, context: Context<'_>) {
        self.recovery.handle_own_position(self.last());
        self.disk.is_lost &= !self.recovery.is_done();
        self.may_skip &= !self.recovery.is_done();
        self.propose_barrier(context);
        self.advance_exclusion(context);
    }

    fn handle_ruling(&mut self, ruling: Ruling, flaw: Option<Flaw>) {
        if flaw == Some(Flaw::OneRevocationSuffices) && ruling.plea.revoke.is_some() {
            for (_, plea) in Vec::from_iter(self.exclusion.revocations_for(ruling.plea.pact)) {
                self.exclusion.handle_ruling(Ruling { plea, ..ruling });
            }
        }
        self.exclusion.handle_ruling(ruling);
    }

    fn ignores(&self, peer: u8, Context { configuration, flaw, .. }: Context<'_>) -> bool {
        match flaw {
            Some(Flaw::HearTheExcluded) => false,
            _ => self.exclusion.ignores(node(peer), configuration),
        }
    }

    fn handle_proposal(&mut self, from: u8, wish: Option<NodeId>, context: Context<'_>) -> Outcome {
        let flaw = context.flaw;
        let Some(excluded) = wish else {
            self.exclusion.refuse(node(from));
            return Outcome::Reply(Message::Refuse);
        };
        let has_recovered = self.recovery.is_done() || flaw == Some(Flaw::PledgeWhileRecovering);
        let pact = Pact { ally: node(from), excluded };
        if !has_recovered || !self.exclusion.may_enter(pact) {
            return Outcome::Nothing;
        }
        let warrants = self.exclusion.enter(pact);
        let (term, position) = match flaw {
            Some(Flaw::VouchWhileBehind) => Default::default(),
            _ => (self.disk.term.into(), self.last()),
        };
        Outcome::Reply(Message::Pledge(Pledge { excluded, term, position }, warrants))
    }

    fn take_answer(
        &mut self,
        from: u8,
        answer: Answer,
        (mut stance, mut terms): (Stance, Terms),
        context: Context<'_>,
    ) -> Option<u64> {
        match context.flaw {
            Some(Flaw::KeepVouching) if !stance.vouches => {
                return self.recovery.handle_answer(node(from), answer);
            }
            Some(Flaw::TrustOwnExclusion) if self.exclusion.is_in_force() => {
                (stance, _) = self.exclusion.stance_towards(node(from), false);
            }
            Some(Flaw::RenewalIgnoresWarrants) => terms.pledged.clear(),
            Some(Flaw::ArbitersNotAsked) if let Some(excluded) = stance.excluded => {
                let plea = Plea { pact: Pact { ally: node(from), excluded }, revoke: None };
                for &standing in &terms.vouched {
                    self.exclusion.handle_ruling(Ruling { plea, standing });
                }
            }
            _ => {}
        }
        let is_doubted = self.doubts_pacts(context);
        let heard = (answer, stance, terms);
        self.exclusion.handle_answer(node(from), heard, is_doubted, &mut self.recovery)
    }

    fn advance_exclusion(&mut self, context: Context<'_>) {
        let is_peer =
            |it: &NodeId| *it != node(self.me) && self.disk.removed.map(node) != Some(*it);
        if self.exclusion.is_in_force() && self.recovery.may_acknowledge() {
            let peers: Vec<NodeId> = context.configuration.members().filter(is_peer).collect();
            // The promises are written after the log, and synced with it.
            self.unsynced = 0;
            self.exclusion.advance(self.disk.term.into(), self.last(), &peers);
        }
    }

    fn count_vote(&mut self, from: u8, context: Context<'_>) -> Outcome {
        self.votes[usize::from(from)] = !context.is_learner(from);
        if !context.is_quorum(|voter| self.votes[voter]) {
            return Outcome::Nothing;
        }
        self.take_role(Role::Leader);
        self.propose();
        if context.configuration.pending().is_some() && self.recovery.is_done() {
            self.barrier = self.disk.log.len() as u8;
        }
        Outcome::Elected
    }

    fn count_acknowledgement(&mut self, from: u8, length: u8, context: Context<'_>) -> Outcome {
        if context.is_learner(from) {
            return Outcome::Nothing;
        }
        let (me, matched) = (usize::from(self.me), &mut self.matched);
        matched[usize::from(from)] = length.max(matched[usize::from(from)]);
        let is_committed = |length: &u8| context.is_quorum(|it| it == me || matched[it] >= *length);
        let Some(committed) =
            matched.iter().copied().filter(|it| *it > 0).filter(is_committed).max()
        else {
            return Outcome::Nothing;
        };
        matched.iter_mut().filter(|it| **it <= committed).for_each(|it| *it = 0);
        if self.disk.history.id != 0 {
            self.disk.history.reach = Reach::Committed;
        }
        Outcome::Committed(self.disk.log[..committed.into()].to_vec())
    }

    fn is(&self, role: Role, term: u8) -> bool {
        (self.role, self.disk.term) == (role, term)
    }

    fn learn_term(&mut self, term: u8) {
        if term > self.disk.term {
            (self.disk.term, self.disk.vote) = (term, None);
            self.take_role(Role::Follower);
        }
    }

    fn handle_answer(
        &mut self,
        from: u8,
        theirs: Answer,
        stance: (Stance, Terms),
        context: Context<'_>,
    ) -> Outcome {
        if let Some(highest) = self.take_answer(from, theirs, stance, context) {
            let (term, position) = (self.disk.term.into(), self.last());
            let own = Answer { term, position, provenance: self.provenance() };
            let answers = self.recovery.answers().chain([(node(self.me), own)]).collect();
            let removed = self.disk.removed.map(node).into_iter().collect();
            if find_halt(context.configuration, &removed, &answers).is_some() {
                self.recovery = context.new_recovery(self.me, self.disk.removed);
                return Outcome::Nothing;
            }
            self.take_term_as_voted(highest as u8, context.flaw);
        }
        Outcome::Nothing
    }

    fn take_term_as_voted(&mut self, term: u8, flaw: Option<Flaw>) {
        self.learn_term(term);
        if self.disk.term == term && term > 0 && flaw != Some(Flaw::VoteAgain) {
            self.disk.vote.get_or_insert(self.me);
        }
    }

    fn handle_want_vote(
        &mut self,
        from: u8,
        term: u8,
        last: Position,
        flaw: Option<Flaw>,
    ) -> Outcome {
        if !self.recovery.may_vote_for(last) && flaw != Some(Flaw::VoteWhileBehind) {
            return Outcome::Nothing;
        }
        self.learn_term(term);
        let is_free = self.disk.vote.is_none_or(|vote| vote == from);
        if term < self.disk.term || !is_free || last < self.last() {
            return Outcome::Nothing;
        }
        self.disk.vote = Some(from);
        Outcome::Reply(Message::Vote { term })
    }

    fn append(&mut self, term: u8, log: Log, flaw: Option<Flaw>) -> Outcome {
        self.learn_term(term);
        self.take_role(Role::Follower);
        let length = log.len();
        if !self.disk.log.starts_with(&log) {
            self.disk.log = log;
            if flaw == Some(Flaw::GoodBeforeSync) && !self.recovery.is_done() {
                self.unsynced = 1;
                return Outcome::Nothing;
            }
        }
        Outcome::Reply(Message::Appended { term, length })
    }
}
