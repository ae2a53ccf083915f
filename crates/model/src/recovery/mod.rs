//! A model of recovery and of membership changes. Replicas crash and restart, and one at a time may
//! come back with an empty or an old disk. Options add the rest of the protocol:
//!
//! | option | what may happen |
//! |---|---|
//! | `--epochs` | Replicas move, and a group that begins with one or two (`--replicas`) grows to three. |
//! | `--setbacks` | A move or a growth is cancelled. |
//! | `--exclusions` | Two replicas exclude a third, and readmit it, at any time and whether or not it is silent. |
//! | `--arbiters` | A pledge may have warrants, and ends when those are revoked. An arbiter's disk may be emptied at any time. |
//! | `--deaths` | A node is presumed dead. A pair then replaces it without barriers. |
//! | `--removal` | One node is removed by force, at any stage of a move. Its peers drop it from their recovery as each hears of that, its slot is refilled without barriers, and other moves may follow. |
//! | `--reads` | A leader confirms a read by a round of heartbeats. |
//! | `--histories` | Replicas name and compare their histories. |
//! | `--second-history` | All replicas start once without their disks or watermarks, and each real disk returns at any time. |
//! | `--bookmarks` | A process may restart without its machine. If its replica had recovered, it then does without any answers that it likes. |
//! | `--snapshots` | The bad disk may be a machine that is restored with its memory. It then finds a gap in its clock. |
//!
//! The model runs the real `find_halt` too. With one bad disk it must never halt the group, and with any
//! number of emptied disks (`--empty-together`) it must halt the group before an entry is committed over
//! another.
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
//! # What counts as the one bad disk
//!
//! - An empty or old disk, until its replica has recovered and synced. A group's only voter has none.
//! - A pair's node that is presumed dead, for as long as the coordinator presumes so.
//! - A node that was removed by force, until the newcomer in its slot has recovered.
//! - A pair's node that was replaced without barriers, until the newcomer has recovered **and the old
//!   node has the new map or has stopped for good**. Otherwise the other node can be rolled back, and
//!   the two can serve as a second group.
//!
//! # What the model assumes about the node
//!
//! - A message that was addressed to an earlier incarnation of a replica is dropped.
//! - An answer to a proposal is dropped if the proposer may have contradicted it since it asked.
//! - A restored machine's clock shows a gap. Without one, only a peer that has heard from it since can tell it,
//!   and the flaw `RestoreUnnoticed` shows what happens until then.
//! - A node's watermark shows it that it has forgotten a removal, unless its disk is empty, which it knows in any case.
//!   An empty disk whose watermark is known to be the latest is like one that is rolled back to its beginning.
//! - A node never goes back to a map in which its replica was alone, or to any before it.
//! - A node hears of a removal only once it has the configuration in which that happened. The real node
//!   takes such news only if its map is as new as the sender's. That is the same, unless the operator
//!   gave the command to a node with an old map.
//!
//! # What it leaves out
//!
//! - Pre-votes (which only prevent elections), snapshots, and a commit by the followers before the
//!   leader's own sync.
//! - That a replica which has halted tells its peers.
//! - How the real coordinator chooses moves, and the founding of a new metadata group.
//! - A second removal, the removal of a node that has already left the group, and the replacement of a
//!   newcomer that was given its slot without barriers and has not recovered.
//! - Whether a group can go on without the ally of a pledge that has no warrants. It cannot, and that is the known issue K2c.
//! - An arbiter's disk that goes back unnoticed, and the exchange of revocations that mends it.
//! - Whether a group can go on while a node that is presumed dead stays silent. The check of liveness
//!   does without a removed node, but lets that one answer.

mod arbiters;
#[cfg(test)]
mod histories;
mod replica;
mod walk;

use std::collections::BTreeSet;

use stateright::{Model, Property};
use waypoint_map::{Arrival, Configuration, NodeId, Stage};
use waypoint_node::exclusion::{Exclusion, Pact};
use waypoint_node::provenance::{History, Reach};

use self::arbiters::{Arbiter, is_arbiter};
use self::replica::{Context, Disk, Log, Message, Outcome, Replica, Role, node};

pub const ONE_LEADER: &str = "a term has one leader";
pub const NOTHING_LOST: &str = "no committed entry is lost";
pub const NO_FORK: &str = "no entry is committed over another";
pub const FIRST_HISTORY_KEPT: &str = "a second history never overwrites the last copy of the first";
pub const READS_ARE_CURRENT: &str = "a confirmed read has seen every earlier commit";
pub const CAN_RECOVER: &str = "the group can always recover";
pub const SURVIVES_ONE: &str = "the group can go on without any one node";

pub const TWO_SUFFICE: &str = "two replicas that have excluded the third can restart without it";

pub const KILL_NEEDS_NO_THIRD: &str = "two recovered replicas that are killed need no third";

const NODES_MAX: usize = 5;

// The options are off because each multiplies the states, so a run can be large in only one or two
// ways (journal/decisions/29-models.md). Larger bounds than those recorded did not finish in a few minutes
// and 5 GB (journal/decisions/97-copy-first.md). The counts below are of whole runs, whose other bounds are
// in the entry.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RecoveryModel {
    /// How many replicas the group begins with. With `--epochs`, it may grow to three.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub replicas: u8,
    #[arg(long, default_value_t = 2)]
    pub terms: u8,
    // A bound lets a search with moves finish: a whole move with one campaign took 85,372,091
    // states (journal/decisions/97-copy-first.md). The saving was not measured. No reason for its being off
    // is recorded, but it leaves elections out. Set it with `--epochs`.
    /// How many times replicas may campaign, in all.
    #[arg(long)]
    pub campaigns: Option<u8>,
    // It covers entries from clients, in 8,486,362 states with one write (journal/decisions/29-models.md). It
    // is off to keep the search small. Raise it after a change to how logs are compared.
    /// Entries proposed, besides the one with which each leader begins.
    #[arg(long, default_value_t = 0)]
    pub writes: u8,
    // It covers the confirmation of reads (journal/decisions/126-reads-by-heartbeats.md). It is off to keep
    // the search small. Raise it after a change to what a follower answers.
    /// How many reads may begin.
    #[arg(long, default_value_t = 0)]
    pub reads: u8,
    /// Restarts with the disk intact.
    #[arg(long, default_value_t = 1)]
    pub crashes: u8,
    /// Bad disks, one after another. A node that is presumed dead or removed by force counts as one.
    #[arg(long, default_value_t = 1)]
    pub bad_disks: u8,
    // It covers restored disks, in 568,854 to 13,772,952 states (journal/decisions/29-models.md). It is off
    // to keep the search small. Use it after any change to recovery.
    /// Whether a bad disk may be an old copy, as well as empty.
    #[arg(long)]
    pub rollbacks: bool,
    // It checks that a group halts and does not fork (journal/bugs/R3-second-history.md). Its gain was
    // not measured. It is off to keep the search small, and it goes beyond one bad disk. Use it
    // after a change to `find_halt`.
    /// Whether disks may be emptied while others are bad. The group may then halt, and lose entries.
    #[arg(long, conflicts_with_all = ["rollbacks", "epochs"])]
    pub empty_together: bool,
    // It covers the comparison of histories (journal/bugs/R3-second-history.md). Its gain was not
    // measured. It is off to keep the search small. Use it after a change to `provenance.rs`.
    /// Whether replicas keep the ids of their histories.
    #[arg(long)]
    pub histories: bool,
    // It checks that a second history never overwrites the first (journal/bugs/R3-second-history.md).
    // Its gain was not measured. It is off to keep the search small, and it goes beyond one bad
    // disk. Use it after a change to how a group begins.
    /// Whether all replicas may begin the group again, and get their real disks back later.
    #[arg(long, requires = "histories", conflicts_with_all = ["epochs", "bad_disks"])]
    pub second_history: bool,
    // It found a replica that voted twice in one term
    // (journal/bugs/R14c-answers-from-before-the-restore.md). Its gain has no figure. It is off to keep
    // the search small. Use it after a change to how a restore is noticed.
    /// Whether a bad disk may come with the memory of a running replica.
    #[arg(long, conflicts_with = "epochs")]
    pub snapshots: bool,
    // It covers the restart of a process beside a dead node (journal/decisions/190-bookmarks.md). It is off to
    // keep the search small. Use it after any change to recovery.
    /// Whether a crash may leave the node's bookmark in the kernel's memory.
    #[arg(long)]
    pub bookmarks: bool,
    /// How many messages may be delayed at once.
    #[arg(long, default_value_t = 1)]
    pub delayed: usize,
    // It covers moves. A whole one, with an election and a bad disk, took 85,372,091 states
    // (journal/decisions/97-copy-first.md). It is off to keep the search small. Raise it after a change to
    // moves.
    /// How many times the configuration may change. A whole move takes three.
    #[arg(long, default_value_t = 0)]
    pub epochs: u8,
    // It covers cancelled moves, in 60,106,246 states with four epochs (journal/decisions/97-copy-first.md).
    // It is off to keep the search small. Use it with `--epochs`, after a change to moves.
    /// Whether a move may be cancelled.
    #[arg(long)]
    pub setbacks: bool,
    // With it, a random walk found a flaw in the first design after 4.5 million steps
    // (journal/bugs/K2-excluding-a-silent-replica.md). It is off to keep the search small. Raise it
    // after a change to `exclusion.rs`.
    /// How many proposals to exclude a replica, or to be released, may be sent.
    #[arg(long, default_value_t = 0)]
    pub exclusions: u8,
    // It covers the end of an exclusion whose ally is dead (journal/decisions/1240-arbiters.md). It is off to keep
    // the search small. Raise it, with `--exclusions`, after a change to `exclusion.rs` or `arbiter.rs`.
    /// How many nodes outside the group issue warrants.
    #[arg(long, default_value_t = 0)]
    pub arbiters: u8,
    // It covers a node that is wrongly presumed dead, in 309,843 states with one crash
    // (journal/decisions/97-copy-first.md). It is off to keep the search small. Use it after a change to
    // removals.
    /// Whether a node may be presumed dead.
    #[arg(long)]
    pub deaths: bool,
    // It covers `node remove --force`, in 415,562 states with one crash (journal/decisions/97-copy-first.md).
    // It is off to keep the search small. Use it after a change to removals.
    /// Whether one node may be removed by force.
    #[arg(long)]
    pub removal: bool,
    // It reaches a refill and a whole move in 1,943,648 states, where `--removal` took 1,853,427
    // for two stages and no election (journal/decisions/97-copy-first.md). No reason for its being off is
    // recorded, but it leaves out removals during a move. Use it to check what follows a removal.
    /// Whether the run begins with that removal, which leaves far fewer states for the moves after it.
    #[arg(long, requires = "epochs")]
    pub removal_first: bool,
    // A flaw shows that the model can fail. The entry journal/decisions/29-models.md records that all fifteen
    // of that time, in both models, were found. It is off because it breaks the protocol. Use it
    // after a change to the model.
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
    /// An emptied replica forgets that it was emptied when it restarts.
    LossNotStored,
    /// A history's id binds a replica before any entry is committed.
    BoundByAProposal,
    /// Replicas name their histories, but do not compare them.
    HistoriesNotCompared,
    /// A replica that is restored with its memory goes on as if nothing had happened.
    RestoreUnnoticed,
    /// A restored replica recovers again, but takes answers to the questions that it asked before.
    AnswersFromBeforeTheRestore,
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
    /// A node whose replica was once alone can go back to the map of that time.
    FounderForgetsItsPeers,
    /// A pair replaces a node without barriers although it is not presumed dead.
    PairReplacesASilentNode,
    /// A restarted replica stops waiting for a node that is presumed dead.
    StopWaitingForTheDead,
    /// Another disk is bad before a removed node's slot has been refilled and has recovered.
    BadDiskBesideTheRemoved,
    /// Another disk is bad while the replaced node of a pair still runs with its old map.
    BadDiskBesideTheReplaced,
    /// A node takes news of a removal from a peer whose map is newer than its own.
    RemovalAheadOfTheMap,
    /// A replica takes Raft's messages from a node that it has excluded.
    HearTheExcluded,
    /// A replica vouches for a peer before it has reached the peer's term and position.
    VouchWhileBehind,
    /// A replica pledges before it has recovered.
    PledgeWhileRecovering,
    /// A restarted replica believes its own disk, which says that a node is excluded.
    TrustOwnExclusion,
    /// A restarted replica vouches for a peer that does not renew its pledge.
    KeepVouching,
    /// A replica takes an answer to a proposal that it has since contradicted.
    LateAnswers,
    /// A replica answers a heartbeat before it may acknowledge an entry.
    EchoWhileAsking,
    /// The answer to an earlier round confirms a read.
    AnyRoundConfirms,
    /// A replica counts as intact although it had yet to recover when its process was killed.
    IntactBeforeRecovery,
    /// The bookmark is kept on the disk, and so is rolled back with it.
    BookmarkOnDisk,
    /// A node that is rolled back does not notice that it has forgotten a removal.
    RemovalOnlyOnDisk,
    /// A replica that knows that it has lost its disk does without an excluded peer.
    EmptyDiskTrustsAPact,
    /// A restarted replica relies on its ally's word without asking whether a warrant of it stands.
    ArbitersNotAsked,
    /// A pledge ends when any one of its warrants is revoked.
    OneRevocationSuffices,
    /// An emptied arbiter issues the same warrants again.
    WarrantNamesNoDisk,
    /// An old disk goes on vouching under other warrants than its ally would revoke.
    RenewalIgnoresWarrants,
    /// A replica that is restored with its memory still takes the warrants to stand that stood then.
    RulingFromBeforeTheRestore,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Packet {
    from: u8,
    to: u8,
    epoch: u8,
    message: Message,
    /// The sender's.
    history: History,
    is_from_earlier_life: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// By node. A node that is not a member has an empty one.
    replicas: [Replica; NODES_MAX],
    arbiters: Vec<Arbiter>,
    /// By epoch.
    configurations: Vec<Configuration>,
    /// The node that is presumed dead. It keeps running, because the operator may be wrong.
    dead: Option<u8>,
    /// The node that was removed by force. It keeps running too.
    removed: Option<u8>,
    /// The epoch in which it was removed.
    removed_in: u8,
    /// A newcomer that was given its slot without barriers, and has yet to recover.
    refilling: Option<u8>,
    /// The node of a pair that lost its slot in that way, until it has the newest map.
    replaced: Option<u8>,
    delayed: BTreeSet<Packet>,
    backup: Option<(u8, Disk)>,
    snapshot: Option<(u8, Replica)>,
    /// The real disks that are away while a second history runs, and what the first had committed.
    real_disks: Option<(Vec<Option<Disk>>, Log)>,
    histories_named: u8,
    /// How many of them belong to the first history, once there is a second.
    first_histories: u8,
    bad: Option<u8>,
    campaigns: u8,
    writes: u8,
    crashes: u8,
    bad_disks: u8,
    proposals: u8,
    reads: u8,
    /// The fields from here on are history for the properties. This one is the term of each
    /// election won, sorted.
    elections: Vec<u8>,
    committed: Log,
    has_forked: bool,
    has_read_the_past: bool,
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
    Read(u8),
    Send(Packet, Fate),
    /// Delivers a delayed packet. A copy stays delayed, so it can arrive again.
    Deliver(Packet, Fate),
    Lose(Packet),
    /// Sends a proposal to exclude a node, or to be released.
    Negotiate(Packet, Fate),
    /// Sends a plea to an arbiter.
    Plead(Packet, Fate),
    EmptyArbiter(usize),
    Crash(u8),
    /// A crash of the process alone, which keeps its bookmark.
    Kill(u8),
    /// An intact replica does without this peer's answer.
    Skip(u8, u8),
    BackUp(u8),
    Wipe(u8),
    RollBack(u8),
    TakeSnapshot(u8),
    RestoreSnapshot(u8),
    StartWithoutDisks,
    ReturnDisk(u8),
    /// Rolls a disk back to this epoch and this length of its log.
    Forget(u8, u8, usize),
    /// The node learns of the map with this epoch.
    Adopt(u8, u8),
    /// Begins to move this node's replica.
    Move(u8),
    Grow,
    SkipBarrier,
    Cancel,
    PresumeDead(u8),
    /// With a flaw, this replica stops waiting for the node that is presumed dead.
    Excuse(u8),
    /// No node presumes it dead any more.
    EndPresumption,
    Force(u8),
    LearnRemoval(u8),
    /// Gives this node's slot to a newcomer, without barriers.
    Refill(u8),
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

    /// The members that this one talks to, itself included.
    fn peers(&self, me: u8) -> Vec<u8> {
        let is_member = self.known_to(me).has_member(node(me));
        members(self.known_to(me)).filter(|_| is_member).collect()
    }

    /// The node that is given the next slot. While a removed node's slot waits, a node that has never had
    /// a replica is preferred, so that one which has left may still have an old map afterwards.
    fn spare(&self) -> u8 {
        let is_free =
            |it: &u8| !self.newest().replicas.contains(&node(*it)) && self.removed != Some(*it);
        let is_used = |it: u8| self.configurations.iter().any(|each| each.has_member(node(it)));
        let free = (0..NODES_MAX as u8).filter(is_free);
        free.min_by_key(|it| self.removed_member().is_some() && is_used(*it)).expect("one is free")
    }

    /// The removed node, if it is still a member.
    fn removed_member(&self) -> Option<u8> {
        self.removed.filter(|it| self.newest().has_member(node(*it)))
    }

    fn configure(&mut self, next: Configuration) {
        self.configurations.push(Configuration { epoch: self.configurations.len() as u64, ..next });
    }

    fn with_learner_for(&self, from: Option<u8>) -> Configuration {
        let (node, from) = (node(self.spare()), from.map(node));
        let arrival = Some(Arrival { node, from, stage: Stage::Learning });
        Configuration { arrival, ..self.newest().clone() }
    }

    /// A removed node that learns that it has no replica only falls silent, which adds no history unless
    /// it lets another disk be bad.
    fn is_worth_adopting(&self, me: u8, epoch: u8) -> bool {
        self.removed != Some(me)
            || self.configurations[usize::from(epoch)].has_member(node(me))
            || [self.bad, self.replaced].contains(&Some(me))
    }

    fn note_removal_in_watermarks(&mut self) {
        let Some(removed) = self.removed else { return };
        for replica in &mut self.replicas {
            let Disk { epoch, removed: known, .. } = replica.disk;
            let has_left = !self.configurations[usize::from(epoch)].has_member(node(removed));
            if known.is_some() {
                replica.removal_noted_in.get_or_insert(epoch);
            } else if has_left && epoch > self.removed_in {
                // Any disk from before this epoch is behind.
                replica.removal_noted_in.get_or_insert(epoch - 1);
            }
        }
    }

    fn cancel(&mut self) {
        self.configure(Configuration { arrival: None, ..self.newest().clone() });
    }

    fn refill(&mut self, from: u8) {
        self.refilling = Some(self.spare());
        self.replaced = Some(from).filter(|_| self.newest().replicas.len() == 2);
        self.configure(self.with_learner_for(Some(from)).at_stage(0, Stage::Recovering));
    }

    fn rollbacks(&self, me: u8, oldest: u8) -> impl Iterator<Item = Action> {
        let disk = &self.at(me).disk;
        (oldest..=disk.epoch).flat_map(move |epoch| {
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
        let Disk { term, ref log, .. } = sender.disk;
        let is_only_voter = self.known_to(from).is_quorum(|it| it == node(from));
        let message = match sender.role {
            // A replica that is a quorum by itself needs only its own sync.
            Role::Candidate if from == to && is_only_voter => Message::Vote { term },
            Role::Leader if from == to && is_only_voter => {
                Message::Appended { term, length: log.len() }
            }
            _ if from == to => return None,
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
        Some(self.packet(from, to, message))
    }

    fn packet(&self, from: u8, to: u8, message: Message) -> Packet {
        let Disk { epoch, history, .. } = self.at(from).disk;
        Packet { from, to, epoch, message, history, is_from_earlier_life: false }
    }

    fn keeps_the_first_history(&self) -> bool {
        let Some((away, committed)) = &self.real_disks else { return true };
        let mut disks = away.iter().flatten().chain(self.replicas.iter().map(|it| &it.disk));
        disks.any(|it| it.author <= self.first_histories && it.log.starts_with(committed))
    }

    /// Whether the replica holds the answer of a peer that had lost its disk then, and has recovered since, and
    /// there is a second loss to add to it.
    fn believes_in_a_past_loss(&self, me: u8) -> bool {
        let answers = self.at(me).recovery.answers();
        let told = answers.filter(|(_, answer)| answer.provenance.lost.is_some());
        let told = Vec::from_iter(told.map(|(peer, _)| peer.0 as u8));
        let is_lost = |it: &u8| self.at(*it).disk.is_lost;
        let losses = members(self.newest()).filter(|it| told.contains(it) || is_lost(it)).count();
        !told.iter().all(is_lost) && losses > 1
    }

    /// Whether one of these has an exclusion that cannot end without a member that is not among them.
    fn needs_another_to_readmit(&self, among: &[u8]) -> bool {
        let absent = || members(self.newest()).filter(|it| !among.contains(it));
        among.iter().any(|me| {
            let peers = Vec::from_iter(self.newest().members().filter(|it| *it != node(*me)));
            let mut promises = self.at(*me).exclusion.promises.clone();
            promises.pacts.retain(|pact| !promises.warrants.pledged.contains_key(pact));
            let exclusion = Exclusion::new(promises);
            absent().any(|it| exclusion.awaits_refusal_from(node(it), &peers))
        })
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

    /// The nodes that have had a replica, and the one that is given the next.
    fn nodes(&self, state: &State) -> std::ops::Range<u8> {
        let spare = (self.epochs > 0).then(|| state.spare());
        0..state.configurations.iter().flat_map(members).chain(spare).max().unwrap_or(0) + 1
    }

    fn may_campaign(&self, state: &State, me: u8) -> bool {
        state.at(me).may_campaign(self.context(state.known_to(me)))
    }

    fn context<'a>(&self, configuration: &'a Configuration) -> Context<'a> {
        Context { configuration, flaw: self.flaw, may_remove: self.removal || self.removal_first }
    }

    fn adopt(&self, state: &mut State, me: u8, epoch: u8) {
        let [earlier, context] = [state.at(me).disk.epoch, epoch]
            .map(|epoch| self.context(&state.configurations[usize::from(epoch)]));
        state.replicas[usize::from(me)].adopt(earlier, context);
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
        let is_from_a_peer = (u64::from(packet.epoch) == known.epoch || self.has(flaw))
            && known.has_member(node(packet.from));
        (is_from_a_peer || is_arbiter(packet.from)) && known.has_member(node(packet.to))
    }

    fn tell_of_restart(&self, state: &mut State, to: u8, restarted: u8) {
        if !self.has(Flaw::AskOnlyOnce) {
            state.at_mut(to).recovery.handle_peer_restarted(node(restarted));
        }
    }

    fn restart(&self, state: &mut State, me: u8, disk: Disk) {
        let configuration = &state.configurations[usize::from(disk.epoch)];
        state.replicas[usize::from(me)].restart(disk, self.context(configuration));
        self.nodes(state).for_each(|peer| self.tell_of_restart(state, peer, me));
        for mut packet in std::mem::take(&mut state.delayed) {
            packet.is_from_earlier_life |= packet.from == me;
            if packet.to != me || self.has(Flaw::NoNonce) {
                state.delayed.insert(packet);
            }
        }
    }

    /// The replica's nonce is new, so no earlier question gets an answer that counts.
    fn renew_nonce(&self, state: &mut State, me: u8, unless: Flaw) {
        let is_stale = |node| node == me && !self.has(unless);
        for mut packet in std::mem::take(&mut state.delayed) {
            use Message::{
                Amend, Amended, Answer, Plea, Pledge, Propose, Question, Refuse, Ruling,
            };
            let asks = matches!(packet.message, Question | Propose(_) | Amend(_) | Plea(_));
            let answers = matches!(
                packet.message,
                Answer { .. } | Pledge(..) | Refuse | Amended(_) | Ruling(_)
            );
            packet.is_from_earlier_life |= asks && is_stale(packet.from);
            if !(answers && is_stale(packet.to)) {
                state.delayed.insert(packet);
            }
        }
    }

    fn emptied_disk(&self) -> Disk {
        Disk { is_lost: true, ..Disk::default() }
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
        if is_arbiter(packet.to) {
            return self.plead(state, packet, fate);
        }
        if !self.is_heard(state, &packet) {
            return;
        }
        let Packet { from, to, message, history, is_from_earlier_life, .. } = packet;
        self.void_proposals(state, to, &message);
        // To the node, a packet from an earlier incarnation looks like a restart of its sender, and
        // so does the next packet from the current one.
        if is_from_earlier_life {
            self.tell_of_restart(state, to, from);
        }
        let epoch = state.at(to).disk.epoch;
        let configuration = &state.configurations[usize::from(epoch)];
        let context = self.context(configuration);
        let outcome = state.replicas[usize::from(to)].handle(from, message, history, context);
        if let Outcome::Committed(log) = &outcome
            && (1..=log.len()).contains(&state.at(to).barrier.into())
            && state.known_to(to) == state.newest()
        {
            self.enter_next_stage(state);
        }
        match outcome {
            Outcome::Reply(message) if !is_from_earlier_life && fate != Fate::ReplyLost => {
                let fate = if fate == Fate::Arrives { fate } else { Fate::Delayed };
                self.send(state, state.packet(to, from, message), fate);
            }
            Outcome::Nothing | Outcome::Reply(_) => {}
            Outcome::ReadConfirmed { is_stale } => state.has_read_the_past |= is_stale,
            Outcome::Elected => {
                state.elections.push(state.at(to).disk.term);
                state.elections.sort_unstable();
                if self.histories && state.at(to).disk.history.id == 0 {
                    state.histories_named += 1;
                    let (id, disk) =
                        (state.histories_named, &mut state.replicas[usize::from(to)].disk);
                    let bound = self.has(Flaw::BoundByAProposal).then_some(Reach::Committed);
                    disk.history = History { id: id.into(), reach: bound.unwrap_or_default() };
                    disk.author = id;
                }
            }
            Outcome::Committed(log) if log.starts_with(&state.committed) => state.committed = log,
            Outcome::Committed(log) => state.has_forked |= !state.committed.starts_with(&log),
        }
        if is_from_earlier_life {
            self.tell_of_restart(state, to, from);
        }
    }

    /// Stands for the counts in the node's tickets. A proposal that is still on its way is marked as from
    /// an earlier life, so that its answer is dropped.
    fn void_proposals(&self, state: &mut State, me: u8, heard: &Message) {
        let (pledges, refuses) = match heard {
            _ if self.has(Flaw::LateAnswers) || state.proposals == 0 => return,
            Message::Question => (true, true),
            Message::Propose(wish) => (wish.is_some(), wish.is_none()),
            Message::Amend(_) if state.at(me).exclusion.promises.vouches => (false, true),
            _ => return,
        };
        for mut packet in std::mem::take(&mut state.delayed) {
            let is_void = match packet.message {
                Message::Pledge(..) | Message::Propose(Some(_)) => refuses,
                Message::Refuse | Message::Propose(None) => pledges,
                Message::Amend(_) | Message::Amended(_) => pledges,
                _ => false,
            };
            match packet.message {
                Message::Propose(_) | Message::Amend(_) => {
                    packet.is_from_earlier_life |= is_void && packet.from == me
                }
                _ if is_void && packet.to == me => continue,
                _ => {}
            }
            state.delayed.insert(packet);
        }
    }

    /// The proposals that a replica might send.
    fn proposals(&self, state: &State, from: u8) -> Vec<Packet> {
        let (sender, known) = (state.at(from), state.known_to(from));
        let (exclusion, peers) = (&sender.exclusion, Vec::from_iter(known.members()));
        let pacts = peers.iter().filter_map(|excluded| Pact::of(known, node(from), *excluded));
        let pacts = pacts.filter(|pact| exclusion.may_enter(*pact) && !exclusion.has_pledge());
        let wishes = pacts.map(|pact| (pact.ally, Some(pact.excluded.0 as u8)));
        let is_awaited = |it: &&NodeId| **it != node(from) && exclusion.is_in_force();
        let releases = peers.iter().filter(is_awaited).map(|peer| (*peer, None));
        let packets = wishes
            .chain(releases)
            .map(|(to, wish)| state.packet(from, to.0 as u8, Message::Propose(wish)));
        let amendment = exclusion.amendment().filter(|_| sender.recovery.is_done());
        let amendment =
            amendment.map(|(to, it)| state.packet(from, to.0 as u8, Message::Amend(it)));
        packets.chain(amendment).filter(|_| sender.recovery.may_acknowledge()).collect()
    }

    /// These replicas ask their arbiters and each other to be released from any exclusion.
    fn readmit(&self, state: &mut State, among: &[u8]) {
        among.iter().for_each(|me| self.revoke(state, *me));
        for (from, to) in among.iter().flat_map(|from| among.iter().map(move |to| (*from, *to))) {
            if from != to && state.at(from).exclusion.is_in_force() {
                self.send(state, state.packet(from, to, Message::Propose(None)), Fate::Arrives);
            }
        }
    }

    /// If two of three replicas vouch for each other, they need only each other and an arbiter, even if both restart.
    fn two_suffice(&self, state: &State) -> bool {
        let all: Vec<u8> = members(state.newest()).collect();
        let vouches = |me: u8, peer: u8, third: u8| {
            let exclusion = &state.at(me).exclusion;
            state.known_to(me) == state.newest()
                && exclusion.pact() == Some(Pact { ally: node(peer), excluded: node(third) })
                && exclusion.promises.vouches
                && self.has_a_standing_word(state, me, peer, third)
                && !state.at(me).doubts_pacts(self.context(state.newest()))
        };
        let [x, y, z] = all[..] else { return true };
        let is_settled = state.newest().pending().is_none() && state.removed_member().is_none();
        [(x, y, z), (y, z, x), (z, x, y)].into_iter().all(|(a, b, third)| {
            if !is_settled || !vouches(a, b, third) || !vouches(b, a, third) {
                return true;
            }
            let mut state = state.clone();
            for me in [a, b] {
                let disk = state.at(me).synced();
                self.restart(&mut state, me, disk);
            }
            self.can_go_on(&state, &[a, b])
        })
    }

    /// The exception is a third replica that is the ally of a pledge without warrants, which is the known issue K2c.
    fn kill_needs_no_third(&self, state: &State) -> bool {
        // A lost entry shows here first, which would hide the property that a flaw really breaks.
        if !self.bookmarks
            || self.flaw.is_some()
            || state.newest().arrival.is_some()
            || state.removed.is_some()
        {
            return true;
        }
        let [x, y, z] = Vec::from_iter(members(state.newest()))[..] else { return true };
        let is_ready = |me| state.known_to(me) == state.newest() && state.at(me).recovery.is_done();
        [([x, y], z), ([y, z], x), ([z, x], y)].into_iter().all(|(pair, third)| {
            if !pair.into_iter().all(is_ready) || state.needs_another_to_readmit(&pair) {
                return true;
            }
            let mut after = state.clone();
            for me in pair {
                self.restart(&mut after, me, state.at(me).synced());
                after.at_mut(me).skip(third, self.context(state.newest()));
            }
            self.can_go_on(&after, &pair)
        })
    }

    fn talk(&self, state: &mut State, from: u8, among: &[u8]) {
        for to in among {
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
        // Everyone asks once. A replica that was told of a loss which has since been made good may take the
        // next bad disk for a second one, and must then ask again.
        let misled = Vec::from_iter(among.iter().filter(|me| state.believes_in_a_past_loss(**me)));
        among.iter().for_each(|me| self.consult(&mut state, *me));
        among.iter().chain(misled).for_each(|me| self.talk(&mut state, *me, among));
        self.readmit(&mut state, among);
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

    /// A removed node does not help, so the coordinator first takes it out of the group.
    fn can_recover(&self, state: &State) -> bool {
        if let Some(removed) = state.removed_member() {
            let mut state = state.clone();
            state.cancel();
            if state.removed_member().is_some() {
                let (spare, newest) = (state.spare(), state.newest().epoch as u8);
                self.adopt(&mut state, spare, newest);
                state.refill(removed);
            }
            return self.can_recover(&state);
        }
        self.can_go_on(state, &members(state.newest()).collect::<Vec<_>>())
    }

    /// A move must not use up the group's tolerance of one failure. This holds whenever all the voters
    /// have recovered, which is how the real coordinator leaves them unless a node is down.
    ///
    /// The failure of the ally of a pledge without warrants is left out. That is the known issue K2c, whose own test is
    /// in `histories.rs`.
    fn survives_one_failure(&self, state: &State) -> bool {
        let newest = state.newest();
        let voters = || members(newest).filter(|it| newest.learner() != Some(node(*it)));
        let has_recovered =
            |me| state.known_to(me).has_member(node(me)) && state.at(me).recovery.is_done();
        let without = |failed| voters().filter(|it| *it != failed).collect::<Vec<_>>();
        (self.epochs == 0 && self.arbiters == 0)
            || newest.replicas.len() < 3
            || state.removed_member().is_some()
            || !voters().all(has_recovered)
            || voters()
                .map(without)
                .all(|rest| state.needs_another_to_readmit(&rest) || self.can_go_on(state, &rest))
    }

    fn changes(&self, state: &State, actions: &mut Vec<Action>) {
        let newest = state.newest();
        if newest.epoch == u64::from(self.epochs) || state.refilling.is_some() {
            return;
        }
        if newest.pending().is_some() {
            actions.extend(self.has(Flaw::NoBarrier).then_some(Action::SkipBarrier));
            let may_cancel = self.setbacks || state.removed_member().is_some();
            actions.extend(may_cancel.then_some(Action::Cancel));
            return;
        }
        let size = newest.replicas.len();
        if !self.removal_first || state.removed_member().is_none() {
            actions.extend((size < 3).then_some(Action::Grow));
            actions.extend(members(newest).filter(|_| size > 1).map(Action::Move));
        }
        let may_refill = |it: &u8| {
            let is_dead = state.dead == Some(*it) || self.has(Flaw::PairReplacesASilentNode);
            state.removed == Some(*it) || (size == 2 && is_dead)
        };
        if state.known_to(state.spare()) == newest {
            actions.extend(members(newest).filter(may_refill).map(Action::Refill));
        }
    }

    /// What follows once a node is presumed dead or is removed.
    fn absences(&self, state: &State, actions: &mut Vec<Action>) {
        if let Some(dead) = state.dead {
            let is_waiting = |me: &u8| {
                self.has(Flaw::StopWaitingForTheDead)
                    && state.at(*me).recovery.wants_answer_from(node(dead))
            };
            actions.extend(self.nodes(state).filter(is_waiting).map(Action::Excuse));
            actions.push(Action::EndPresumption);
        }
        if let Some(removed) = state.removed {
            let is_news = |me: &u8| {
                let is_peer = *me != removed && state.peers(*me).contains(&removed);
                let Disk { epoch, removed: known, .. } = state.at(*me).disk;
                let has_map = epoch >= state.removed_in || self.has(Flaw::RemovalAheadOfTheMap);
                is_peer && has_map && known.is_none()
            };
            actions.extend(self.nodes(state).filter(is_news).map(Action::LearnRemoval));
        }
    }

    /// Whether this node's disk may be bad now, which it may if no other is, and it is not the only copy.
    fn may_be_bad(&self, state: &State, me: u8) -> bool {
        let counts = |node: Option<u8>, unless| node.filter(|_| !self.has(unless));
        let refill_flaw = match state.removed {
            Some(_) => Flaw::BadDiskBesideTheRemoved,
            None => Flaw::PairReplacesASilentNode,
        };
        let bad = [
            counts(state.bad, Flaw::TwoBadDisks),
            state.dead.filter(|_| state.newest().replicas.len() < 3),
            counts(state.removed_member(), Flaw::BadDiskBesideTheRemoved),
            counts(state.refilling, refill_flaw),
            counts(state.replaced, Flaw::BadDiskBesideTheReplaced),
        ];
        let is_only_one = bad.into_iter().flatten().all(|it| it == me);
        state.newest().replicas != [node(me)] && (is_only_one || self.empty_together)
    }

    /// The oldest epoch that a bad disk can take the node back to. Before a lone replica lets another
    /// join, its node writes the map to the cluster directory, which is not on that disk.
    fn oldest_epoch(&self, state: &State, me: u8) -> u8 {
        let alone = state.configurations.iter().rposition(|it| members(it).eq([me]));
        let alone = alone.filter(|_| !self.has(Flaw::FounderForgetsItsPeers));
        alone.map_or(0, |epoch| epoch as u8 + 1)
    }

    fn faults(&self, state: &State, me: u8, actions: &mut Vec<Action>) {
        if state.crashes < self.crashes {
            actions.push(Action::Crash(me));
            actions.extend(self.bookmarks.then_some(Action::Kill(me)));
        }
        if state.at(me).may_skip {
            actions.extend(state.peers(me).into_iter().map(|peer| Action::Skip(me, peer)));
        }
        match &state.real_disks {
            Some((away, _)) if away[usize::from(me)].is_some() => {
                actions.push(Action::ReturnDisk(me))
            }
            None if self.second_history && me == 0 && !state.committed.is_empty() => {
                actions.push(Action::StartWithoutDisks)
            }
            _ => {}
        }
        // Without moves the replicas are symmetric, so the first bad disk may as well be the first's.
        let is_like_the_first = self.epochs == 0 && state.bad_disks == 0 && me != 0;
        if state.bad_disks >= self.bad_disks || is_like_the_first {
            return;
        }
        if self.rollbacks && (self.epochs == 0 || self.exclusions > 0) && state.backup.is_none() {
            actions.push(Action::BackUp(me));
        }
        actions.extend(
            (self.snapshots && state.snapshot.is_none()).then_some(Action::TakeSnapshot(me)),
        );
        if !self.may_be_bad(state, me) {
            return;
        }
        if state.snapshot.as_ref().is_some_and(|(of, _)| *of == me) {
            actions.push(Action::RestoreSnapshot(me));
        }
        match (&state.backup, self.oldest_epoch(state, me)) {
            (Some((of, disk)), oldest) if *of == me && disk.epoch >= oldest => {
                actions.push(Action::RollBack(me))
            }
            (_, oldest) if self.rollbacks && self.epochs > 0 => {
                actions.extend(state.rollbacks(me, oldest))
            }
            (_, 0) => actions.push(Action::Wipe(me)),
            (_, oldest) => actions.push(Action::Forget(me, oldest, 0)),
        }
        if state.newest().has_member(node(me)) && state.refilling.is_none() {
            actions
                .extend((self.deaths && state.dead.is_none()).then_some(Action::PresumeDead(me)));
            actions.extend((self.removal && state.removed.is_none()).then_some(Action::Force(me)));
        }
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = State {
            replicas: std::array::from_fn(|me| Replica::recovered(me as u8, Disk::default())),
            arbiters: vec![Arbiter::default(); self.arbiters.into()],
            configurations: vec![Configuration {
                epoch: 0,
                replicas: (0..self.replicas).map(node).collect(),
                arrival: None,
            }],
            dead: None,
            removed: None,
            removed_in: 0,
            refilling: None,
            replaced: None,
            delayed: BTreeSet::new(),
            backup: None,
            snapshot: None,
            real_disks: None,
            histories_named: 0,
            first_histories: 0,
            bad: None,
            campaigns: 0,
            writes: 0,
            crashes: 0,
            bad_disks: 0,
            proposals: 0,
            reads: 0,
            elections: Vec::new(),
            committed: Log::new(),
            has_forked: false,
            has_read_the_past: false,
        };
        let led_by = |leader| {
            let (mut state, all) = (first.clone(), Vec::from_iter(0..self.replicas));
            state.at_mut(leader).campaign();
            (0..2).for_each(|_| self.talk(&mut state, leader, &all));
            state
        };
        if self.epochs == 0 {
            return vec![first];
        }
        if self.removal_first {
            // Either the leader is removed, or another.
            let force = |me| self.next_state(&led_by(0), Action::Force(me));
            return (0..2).filter_map(force).collect();
        }
        if self.replicas < 3 || self.removal {
            return vec![led_by(0)];
        }
        // Only a move can come first. The last replica moves, and either it or another leads.
        let mut states = vec![led_by(0), led_by(2)];
        states.iter_mut().for_each(|state| state.configure(state.with_learner_for(Some(2))));
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let fates = [Fate::Arrives, Fate::ReplyLost, Fate::ReplyDelayed, Fate::Delayed];
        let fates = if state.delayed.len() < self.delayed { &fates[..] } else { &fates[..2] };
        for (me, replica) in self.nodes(state).zip(&state.replicas) {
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
            let has_tenure =
                replica.role == Role::Leader && state.committed.contains(&replica.disk.term);
            actions.extend((has_tenure && state.reads < self.reads).then_some(Action::Read(me)));
            if let Some(heartbeat) = replica.heartbeat() {
                for to in state.peers(me) {
                    let packet = state.packet(me, to, heartbeat.clone());
                    let fates = if to == me { &fates[..1] } else { fates };
                    actions.extend(fates.iter().map(|fate| Action::Send(packet.clone(), *fate)));
                }
            }
            if state.proposals < self.exclusions {
                for packet in self.proposals(state, me) {
                    actions.extend(fates.iter().map(|it| Action::Negotiate(packet.clone(), *it)));
                }
            }
            for packet in self.pleas(state, me) {
                actions.extend(fates.iter().map(|fate| Action::Plead(packet.clone(), *fate)));
            }
            let newer = replica.disk.epoch + 1..state.configurations.len() as u8;
            let newer = newer.filter(|epoch| state.is_worth_adopting(me, *epoch));
            actions.extend(newer.map(|epoch| Action::Adopt(me, epoch)));
            self.faults(state, me, actions);
        }
        self.changes(state, actions);
        self.absences(state, actions);
        self.arbiter_faults(state, actions);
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
            Action::Read(me) => {
                let is_stale = !before.at(me).disk.log.starts_with(&before.committed);
                state.reads += 1;
                state.at_mut(me).begin_read(before.reads, is_stale);
            }
            Action::Send(packet, fate)
            | Action::Deliver(packet, fate)
            | Action::Plead(packet, fate) => self.send(&mut state, packet, fate),
            Action::EmptyArbiter(arbiter) => state.arbiters[arbiter].empty(),
            Action::Negotiate(packet, fate) => {
                state.proposals += 1;
                self.send(&mut state, packet, fate);
            }
            Action::Lose(packet) => state.delayed.retain(|other| *other != packet),
            Action::Crash(me) => {
                state.crashes += 1;
                let mut disk = before.at(me).synced();
                disk.is_lost &= !self.has(Flaw::LossNotStored);
                self.restart(&mut state, me, disk);
            }
            Action::Kill(me) => {
                let is_intact = before.at(me).is_intact(self.context(before.known_to(me)));
                state.crashes += 1;
                self.restart(&mut state, me, before.at(me).synced());
                state.at_mut(me).may_skip = is_intact || self.has(Flaw::IntactBeforeRecovery);
            }
            Action::Skip(me, peer) => {
                state.at_mut(me).skip(peer, self.context(before.known_to(me)))
            }
            Action::BackUp(me) => state.backup = Some((me, before.at(me).synced())),
            Action::Wipe(me) => {
                // The watermark may go with the disk.
                state.at_mut(me).removal_noted_in = None;
                self.spoil(&mut state, me, self.emptied_disk());
            }
            Action::RollBack(me) => {
                let (_, disk) = state.backup.take()?;
                self.spoil(&mut state, me, disk);
                state.at_mut(me).may_skip = self.has(Flaw::BookmarkOnDisk);
            }
            Action::TakeSnapshot(me) => state.snapshot = Some((me, before.at(me).clone())),
            Action::RestoreSnapshot(me) => {
                // Its incarnation stays the same, so its peers see no restart.
                *state.at_mut(me) = state.snapshot.take()?.1;
                (state.bad, state.bad_disks) = (Some(me), state.bad_disks + 1);
                if !self.has(Flaw::RestoreUnnoticed) {
                    state.at_mut(me).recover_again(self.context(before.known_to(me)));
                }
                self.renew_nonce(&mut state, me, Flaw::AnswersFromBeforeTheRestore);
            }
            Action::StartWithoutDisks => {
                let away = (0..self.replicas).map(|me| Some(before.at(me).synced())).collect();
                state.real_disks = Some((away, std::mem::take(&mut state.committed)));
                state.first_histories = state.histories_named;
                (0..self.replicas).for_each(|me| self.restart(&mut state, me, Disk::default()));
            }
            Action::ReturnDisk(me) => {
                let disk = state.real_disks.as_mut()?.0[usize::from(me)].take()?;
                self.restart(&mut state, me, disk);
            }
            Action::Forget(me, epoch, length) => {
                let log = before.at(me).disk.log[..length].to_vec();
                let term = log.last().copied().unwrap_or(0);
                let history =
                    if length > 0 { before.at(me).disk.history } else { History::default() };
                self.spoil(&mut state, me, Disk { epoch, term, log, history, ..Disk::default() });
            }
            Action::Adopt(me, epoch) => self.adopt(&mut state, me, epoch),
            Action::Move(from) => state.configure(before.with_learner_for(Some(from))),
            Action::Grow => state.configure(before.with_learner_for(None)),
            Action::SkipBarrier => self.enter_next_stage(&mut state),
            Action::Cancel => state.cancel(),
            Action::PresumeDead(me) => {
                (state.dead, state.bad_disks) = (Some(me), state.bad_disks + 1)
            }
            Action::Excuse(me) => {
                state.at_mut(me).excuse(before.dead?, self.context(before.known_to(me)));
            }
            Action::EndPresumption => state.dead = None,
            Action::Force(me) => {
                (state.removed, state.removed_in) = (Some(me), before.newest().epoch as u8);
                state.bad_disks += 1;
            }
            Action::LearnRemoval(me) => {
                state.at_mut(me).learn_removal(before.removed?, self.context(before.known_to(me)));
            }
            Action::Refill(from) => state.refill(from),
        }
        if self.exclusions > 0 {
            state.note_removal_in_watermarks();
        }
        state.bad = state.bad.filter(|bad| !state.is_good_again(*bad));
        state.refilling = state.refilling.filter(|newcomer| !state.is_good_again(*newcomer));
        state.replaced = state.replaced.filter(|it| state.known_to(*it) != state.newest());
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.second_history {
            let is_kept = |_: &Self, state: &State| state.keeps_the_first_history();
            return vec![Property::always(FIRST_HISTORY_KEPT, is_kept)];
        }
        if self.empty_together {
            return vec![Property::always(NO_FORK, |_, state: &State| !state.has_forked)];
        }
        vec![
            Property::always(ONE_LEADER, |_, state: &State| state.has_one_leader_a_term()),
            Property::always(NOTHING_LOST, |_, state: &State| state.has_lost_nothing()),
            Property::always(READS_ARE_CURRENT, |_, state: &State| !state.has_read_the_past),
            Property::always(CAN_RECOVER, RecoveryModel::can_recover),
            Property::always(SURVIVES_ONE, RecoveryModel::survives_one_failure),
            Property::always(TWO_SUFFICE, RecoveryModel::two_suffice),
            Property::always(KILL_NEEDS_NO_THIRD, RecoveryModel::kill_needs_no_third),
        ]
    }
}
