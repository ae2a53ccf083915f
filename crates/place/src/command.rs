//! The commands that outside clients send to a place, and their replies. Every command is safe to
//! repeat.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, ProgramHash, SavedState, TableOperation};

use crate::ids::{AgentId, Era, LaunchKey, Name, PlaceId, SessionId, Timestamp};
use crate::launch::{KnownLaunch, NewLaunch};
use crate::leftovers::{Leftovers, Origin};
use crate::report::{Outcome, Report, outcome_bytes};
use crate::tables::answer_bytes;
use crate::trace::Trace;
use crate::view::{InspectQuery, View};

/// Pairs a reply with its command. The caller chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// A request to a place. Each variant's comment begins with the [`Reply`] that answers it. Any command
/// can also be answered with [`Reply::Rejected`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// `Done`, once the place has shown that it can commit.
    Ping,
    /// `Done`. Each change of capacity uses a new session, and is ignored once a change from a later
    /// session has applied. So a late duplicate cannot undo a newer change.
    SetCapacity { capacity: u64, session: SessionId },
    /// `Done`.
    CreateTable(Name),
    /// `Occupancy`.
    GetOccupancy,
    /// `Occupancy`. From now on the place refuses arrivals. This is the first stage of retirement.
    Close,
    /// `Occupancy`, while the place is too full to freeze. Otherwise the place freezes, and replies
    /// `Busy` until the successor has its handover state, and then `Done`. Only one place may be at
    /// this stage at a time, and each attempt must have a higher number than the last.
    Freeze { attempt: u64, successor: PlaceId, drops_tables: bool },
    /// `Occupancy`. Like `Close`, and no attempt up to this number will be finished. So the place thaws
    /// if one of them has frozen it. `successor_room_bytes` is the successor's last [`Occupancy::room_bytes`], if
    /// that was too little.
    Thaw { attempt: u64, successor_room_bytes: Option<u64> },
    /// `Done`, once every launch that the place holds or is about to take over is known at a second
    /// place too.
    DeliverCopies,
    /// `Published`, with the newest document. This document is stored if its version is higher than any
    /// before. The metadata group is a place that stores the cluster map in this way.
    Publish(Document),
    /// `Batches` once this place has finished the phase, and `Busy` until then.
    LossRecovery(LossRecoveryOrder),
    /// `Done`. The command does nothing if a newer copy of the lease is stored, or the batch is
    /// forgotten.
    WriteLease { batch: Name, lease: Lease },
    /// `Leases`: those of this batch.
    ListLeases(Name),
    /// `KnowsBatch`: whether anything at this place shows that the batch exists, or once did.
    KnowsBatch(Name),
    /// `ClosedBatches`.
    ListClosedBatches,
    /// `Done`. Tells a newly added place the names that an older place gave for `ListClosedBatches`.
    CloseBatches(ClosedBatches),
    /// `Session`. An idle session eventually expires.
    OpenSession,
    /// `Answers`. The operations are one atomic step. If any of them writes, `once` is required.
    Table { name: Name, operations: Vec<TableOperation>, once: Option<Once> },
    /// `Done`. The place keeps a copy of what is said of a launch, in case the launch's home is lost.
    Witness(KnownLaunch),
    /// What the read gives, or `NeedsRoom` if that is larger than `bytes_max`. The sender can so set
    /// memory aside for a large reply before it comes.
    Read { read: Box<Read>, bytes_max: u64 },

    // These go to the launches' registrar.
    /// `Done`, once the launch's home has committed it, or if a launch with the same key exists
    /// already.
    Launch(NewLaunch),
    /// `Home`.
    Locate(LaunchKey),
    /// `Done`. These launches, whose homes are lost, were found on a surviving replica of a lost place.
    /// Each gets an outcome, unless it has one already.
    Salvage(Vec<KnownLaunch>),

    // The rest go to a home.
    /// `Done` or `DoneInPart`, once the home, or its stand-in, knows of the loss.
    SalvageOutcomes(Box<Salvaged>),
    /// `Results`: the outcomes from position `from` on, in the order in which the launches ended.
    /// Without `wait`, the reply is up to date. With `wait`, the reply comes when there are new
    /// outcomes or after a timeout, and its count of running launches may be stale.
    Results { batch: Name, from: u64, wait: bool },
    /// `Progress`: the output from byte `from` on, and any trace from entry `notes_from` on. The reply
    /// comes when there is something new, or after a timeout.
    Follow { launch: LaunchKey, from: u64, notes_from: u64 },
    /// `Done`, once no agent of the launch can go on from a wait. Until then `Unheard`, and the command
    /// may be repeated. The launch is cancelled in either case.
    Cancel(LaunchKey),
    /// `Done`. Every place must be told, not only the homes.
    CancelBatch(Name),
    /// `Done`. For this long, the place answers new launches of the batch as if it were full. A repeat
    /// with the same `holder` replaces the time, so zero ends the hold. With `Duration::MAX` they are
    /// refused for good, as if the batch had been forgotten.
    HoldLaunches { batch: Name, holder: u64, time: Duration },
    /// `Done`. Every place must be told, not only the homes.
    Forget(Name),

    /// `View`. The query changes nothing.
    Inspect(Box<InspectQuery>),
    /// The same without waiting for a commit, so the view may be a deposed leader's.
    Glance(Box<InspectQuery>),
}

/// A command that changes nothing, and whose reply may be large. All but `Rows` mean what the
/// [`Command`] of the same name does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Read {
    /// `Rows`: the next rows of one snapshot of a table. Without `from`, a new snapshot is taken.
    Rows {
        name: Name,
        from: Option<RowCursor>,
    },
    Table {
        name: Name,
        operations: Vec<TableOperation>,
    },
    Results {
        batch: Name,
        from: u64,
        wait: bool,
    },
    Follow {
        launch: LaunchKey,
        from: u64,
        notes_from: u64,
    },
}

/// How far a snapshot of a table has been read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowCursor {
    /// The leadership in which the snapshot was taken, and its number there.
    pub(crate) snapshot: (u64, u64),
    pub(crate) next_key: String,
}

/// Identifies a write, so that it applies once however often it is sent. A session has one write in
/// progress at a time, and numbers its writes upwards from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Once {
    pub session: SessionId,
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Occupancy(Occupancy),
    Batches {
        /// The batches that the place knows of. The list is complete only after `Phase::Report`.
        known: Vec<Name>,
        /// The batches that earlier losses left in doubt, less those forgotten since, if it has that list.
        doubtful: Option<Vec<Name>>,
    },
    Published(Document),
    Leases(Vec<Lease>),
    KnowsBatch(bool),
    Session(SessionId),
    Home(PlaceId),
    ClosedBatches(ClosedBatches),
    /// One for each operation: `Done`, `Missing` or `Json`.
    Answers(Vec<Answer>),
    Results(Results),
    Progress {
        output: String,
        trace: Option<Box<Trace>>,
        outcome: Option<Arc<Outcome>>,
    },
    Rejected(Rejection),
    View(Box<View>),
    /// Answers `Close` at a place that has already begun to hand over to this successor.
    HandingOver(PlaceId),
    /// `[key, value]` pairs as JSON, and where to go on unless they are the last.
    Rows {
        json: String,
        next: Option<RowCursor>,
    },
    /// The place has no room yet for the whole states in what was salvaged, or for any of it. It has taken the rest.
    DoneInPart,
    /// The launch is cancelled, but its agents may be at these places, which have yet to hear of that.
    Unheard(Vec<PlaceId>),
}

impl Reply {
    pub fn has_outcomes(&self) -> bool {
        match self {
            Reply::Results(results) => !results.outcomes.is_empty(),
            Reply::Progress { outcome, .. } => outcome.is_some(),
            Reply::View(view) => matches!(**view, View::Ended(_)),
            _ => false,
        }
    }

    /// The size of a reply to a [`Read`].
    pub fn read_bytes(&self) -> usize {
        match self {
            Reply::Answers(answers) => answers.iter().map(answer_bytes).sum(),
            Reply::Rows { json, .. } => json.len(),
            Reply::Results(results) => results.outcomes.iter().map(|it| outcome_bytes(it)).sum(),
            Reply::Progress { output, trace, outcome } => {
                let trace_bytes = trace.as_deref().map_or(0, Trace::size_bytes);
                output.len() + trace_bytes + outcome.as_deref().map_or(0, outcome_bytes)
            }
            _ => 0,
        }
    }

    /// Leaves out the outcomes that do not fit, or else says how much room the reply needs.
    pub(crate) fn within(mut self, bytes_max: usize) -> Reply {
        if let Reply::Results(results) = &mut self {
            let mut bytes = 0;
            results.outcomes.retain(|outcome| {
                let is_first = bytes == 0;
                bytes += outcome_bytes(outcome);
                is_first || bytes <= bytes_max
            });
        }
        match self.read_bytes() {
            bytes if bytes > bytes_max => Reply::Rejected(Rejection::NeedsRoom(bytes as u64)),
            _ => self,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Document {
    pub version: u64,
    pub bytes: Bytes,
}

/// What keeps a place from retiring.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupancy {
    pub agents: u64,
    pub servers: u64,
    pub rows: u64,
    /// The size of the outcomes and mailboxes that a successor would be sent.
    pub handover_bytes: u64,
    /// The most that this place's disks could be handed by another place.
    pub room_bytes: u64,
    /// It is known only after a `Thaw` that named the successor's room.
    pub fit: Option<HandoverFit>,
    /// The launches that the first few residents belong to.
    pub launches: Vec<LaunchKey>,
}

/// How a handover compares with the room that the successor was last known to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverFit {
    /// Outcomes are compressed, so this may be far less than [`Occupancy::handover_bytes`].
    pub stored_bytes: u64,
    pub room_bytes: u64,
}

impl Occupancy {
    /// The handover state travels as one letter, and a freeze cannot be undone. So this limit is well
    /// below what the network and the log can carry, leaving room for what the successor already holds.
    pub const HANDOVER_BYTES_MAX: u64 = 256 << 20;

    pub fn is_handover_too_large(&self) -> bool {
        self.handover_bytes > Occupancy::HANDOVER_BYTES_MAX
    }

    /// What the handover would take of the successor's disks, at most.
    pub fn stored_bytes(&self) -> u64 {
        self.fit.map_or(self.handover_bytes, |it| it.stored_bytes)
    }

    pub fn allows_freezing(&self, drops_tables: bool) -> bool {
        self.agents + self.servers == 0
            && (self.rows == 0 || drops_tables)
            && !self.is_handover_too_large()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Results {
    pub outcomes: Vec<Arc<Outcome>>,
    /// How many of the batch's launches have ended at this home, in all.
    pub ended: u64,
    /// The checksum of the ids of the outcomes before the position that was asked for.
    pub checksum: u32,
    pub running: u64,
    /// The home was lost while the batch existed, so some launches may have left no trace.
    pub may_be_incomplete: bool,
    /// The era rises each time the home is lost. The stand-in then lists the outcomes in a new order.
    pub era: Era,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// Nothing was done. Try again shortly.
    #[error("the place is busy")]
    Busy,
    /// The same as `Busy`, but the cause needs an operator's attention.
    #[error(
        "the disk of its node is nearly full, and it takes no launches or new rows until some space \
         is freed: delete rows, forget batches, or enlarge the disk"
    )]
    ShortOfDisk,
    /// The same as `Busy`, but the cause may need the owner's attention.
    #[error(
        "its nodes are short of memory, and it takes no launches until some agents have ended or \
         some batches are forgotten"
    )]
    ShortOfMemory,
    /// A registrar reports that this home cannot take the launch now. Nothing was done, so try again
    /// shortly.
    #[error(
        "it has too many launches waiting to start, or is short of memory or disk (forgetting a batch frees its outcomes and its failed agents' states)"
    )]
    HomeBusy(PlaceId),
    /// A registrar reports that this home has not answered yet. The registrar keeps offering the
    /// launch, so ask again.
    #[error("it has not answered the offer of a launch")]
    HomeSilent(PlaceId),
    #[error("there is no table `{0}`")]
    NoSuchTable(Name),
    /// There is no trace of the launch, but it may have been known here before the place was lost.
    #[error(
        "the place has been declared lost, so it cannot tell whether this id of the batch was \
         launched before; if it was not, launch it in a new batch"
    )]
    Lost,
    /// The place has retired. Its successor answers for its launches, but for nothing else.
    #[error("the place is gone, and its tables with it")]
    Retired,
    #[error("there is no such launch")]
    NoSuchLaunch,
    #[error("the batch `{0}` has been forgotten, and its name cannot be used again")]
    Forgotten(Name),
    #[error("{0} of the batch's launches are still running here")]
    StillRunning(u64),
    /// Whether the write applied cannot be known.
    #[error("the session has expired")]
    SessionExpired,
    /// A later write of the session has applied, so this write is a late duplicate.
    #[error("the session has gone past this write")]
    Superseded,
    #[error("{0}")]
    Invalid(String),
    #[error("the reply needs about {0} bytes")]
    NeedsRoom(u64),
    /// Begin the dump again.
    #[error("its snapshot of the table is gone, perhaps because it has a new leader")]
    SnapshotGone,
}

/// Of two copies of one lease, the greater is the newer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lease {
    /// The launcher draws it at random.
    pub id: Name,
    pub renewal: u64,
    pub state: LeaseState,
    /// Launchers that begin with the same launch have the same one. It is `None` before that launch.
    pub fingerprint: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaseState {
    Sending,
    /// A reader saw that the launcher had stopped renewing. It may be dead, or only paused.
    Expired,
    /// Since its last renewal, a repeat of the launcher has finished or the batch has been cancelled.
    Overtaken,
    /// The launcher failed. With the highest number, the lease was closed after it had been overtaken.
    Abandoned,
    /// The launcher sent all of its input.
    Finished,
}

impl Lease {
    /// Whether the other launcher may have sent what this one had yet to send.
    pub(crate) fn may_be_repeated_by(&self, other: &Lease) -> bool {
        self.fingerprint.is_none() || self.fingerprint == other.fingerprint
    }

    /// Notes that readers no longer need this launcher if it stays silent.
    pub(crate) fn overtake(&mut self) {
        match self.state {
            LeaseState::Sending => self.state = LeaseState::Overtaken,
            LeaseState::Expired => (self.renewal, self.state) = (u64::MAX, LeaseState::Abandoned),
            LeaseState::Overtaken | LeaseState::Abandoned | LeaseState::Finished => {}
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Wait until the place has fenced the lost place, and has sent a letter to the home of each agent
    /// that the fence stranded.
    #[default]
    Fence,
    /// Start noting every agent that is here or arrives, and wait for the verdicts on everything in
    /// flight.
    Watch,
    /// Each home lists the agents that it believes to be alive.
    List,
    /// Wait until each caller whose agent has left has told its home so.
    Part,
    /// Tell each home which of its agents this place has seen.
    Report,
    /// Each home fails the agents on its list that no place saw.
    Judge,
}

/// The order to carry out one phase of one loss recovery. Every place is given the same order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LossRecoveryOrder {
    /// Higher for each new loss recovery. If another place is lost meanwhile, the new recovery replaces
    /// this one.
    pub era: Era,
    pub phase: Phase,
    /// The places that have been lost since the last loss recovery ended, and those that they answered for,
    /// each with the place that now takes its launches.
    pub lost: Vec<(PlaceId, PlaceId)>,
    /// How many places are registrars.
    pub registrars: u32,
    /// For `Judge`: the batches that may have had launches of which no trace is left. After two losses
    /// they are all that any place named in its reply to `Report`. After a single one there are none, or
    /// only those that the lost place doubted as a stand-in.
    pub batches: Option<Vec<Name>>,
}

/// What a surviving replica of a lost place had of one batch, for one home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Salvaged {
    /// That of the latest loss. An earlier stand-in, which has been lost too, must not take it.
    pub era: Era,
    pub batch: Name,
    /// The lost place's steady clock in this replica, which shows how up to date it is.
    pub clock: Timestamp,
    /// The one program that the states of their failed agents need, if any.
    pub program: Option<ProgramHash>,
    pub outcomes: Vec<Found>,
    /// The reports on the agents that were there, each with the id of its launch.
    pub agents: Vec<(Name, Report)>,
    /// The whole states that it kept for other homes, likewise. See `state/left.rs`.
    pub left: Vec<(Name, AgentId, SavedState)>,
    /// The output of the launches that were still running, likewise.
    pub printed: Vec<(Name, Printed)>,
    pub leftovers: Vec<SalvagedLeftovers>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SalvagedLeftovers {
    pub id: Name,
    pub origin: Origin,
    /// Of two from one origin, the one with the greater age is kept.
    pub age: u64,
    pub leftovers: Arc<Leftovers>,
}

/// What a running launch had printed, as a replica of its lost home has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Printed {
    pub text: String,
    pub letters: LettersPrinted,
}

/// The letters that an output covers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LettersPrinted {
    /// How many of each machine's letters. Their senders may send them again.
    pub counts: BTreeMap<AgentId, u64>,
    /// The launch's machine, if it had only one after those letters. Then that machine's next letter is known to come
    /// next in the output. Among several, any line may follow from a line of another that is lost or yet to come.
    pub sole_machine: Option<AgentId>,
}

impl Printed {
    pub(crate) fn size_bytes(&self) -> usize {
        size_of::<Printed>()
            + self.text.len()
            + self.letters.counts.len() * size_of::<(AgentId, u64)>()
    }

    /// This is greater for a replica that is more up to date.
    pub(crate) fn extent(&self) -> (usize, u128) {
        (self.text.len(), self.letters.counts.values().copied().map(u128::from).sum())
    }
}

/// An outcome that a replica of a lost place has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Found {
    pub outcome: Arc<Outcome>,
    pub evidence: Evidence,
}

/// What decides between two outcomes of one launch whose home is lost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub trust: Trust,
    /// By the time of day of the place where the launch ended.
    pub ended_at: Timestamp,
    /// When a stand-in first gave the launch a provisional outcome. It is the end of time if none has.
    pub judged_at: Timestamp,
}

impl Evidence {
    pub(crate) fn new(trust: Trust, ended_at: Timestamp) -> Evidence {
        Evidence { trust, ended_at, judged_at: Timestamp(u64::MAX) }
    }

    /// Takes in the evidence for another outcome, and returns whether that one is to be believed. An ending
    /// that came after the first judgement is not, whichever of the two knows of that judgement.
    pub(crate) fn yield_to(&mut self, other: Evidence) -> bool {
        let judged_at = self.judged_at.min(other.judged_at);
        let rank = |it: &Evidence| (it.ended_at <= judged_at, it.trust);
        let is_better = rank(&other) > rank(self);
        *self = Evidence { judged_at, ..if is_better { other } else { *self } };
        is_better
    }
}

/// What an outcome of a lost home rests on. Of two for one launch, the greater is believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trust {
    /// No replica has said how the launch ended, so it is reported as lost.
    Unknown,
    /// It ended in an entry that may never have been committed, so it is reported as lost.
    Doubtful,
    /// It is in a log whose last entry has this term.
    Logged(u64),
    /// The same in the log of a stand-in, where the launch ran on after its home's log had ceased to count.
    Continued(u64),
}

impl Salvaged {
    pub(crate) fn size_bytes(&self) -> usize {
        let agents = self.agents.iter().map(|(_, it)| it.size_bytes() + it.saved_bytes());
        let left = self.left.iter().map(|(.., saved)| saved.bytes.len());
        let printed = self.printed.iter().map(|(_, it)| it.size_bytes());
        let outcomes = self.outcomes.iter().map(|found| found.outcome.size_bytes());
        let leftovers = self.leftovers.iter().map(|it| it.leftovers.size_bytes());
        outcomes.chain(agents).chain(left).chain(printed).chain(leftovers).sum()
    }

    /// Takes out all that only `inspect --full` shows.
    pub(crate) fn drop_states(&mut self) {
        self.outcomes.iter_mut().for_each(|found| Arc::make_mut(&mut found.outcome).drop_states());
        self.agents.iter_mut().for_each(|(_, report)| report.failure.saved = None);
        (self.left, self.leftovers) = Default::default();
    }
}

/// The names of the batches in which no more launches may run, or may have run without trace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClosedBatches {
    /// False if the sender was added lately, and still waits for these names itself.
    pub is_complete: bool,
    pub cancelled: Vec<Name>,
    pub forgotten: Vec<Name>,
    /// The batches in which a loss may have hidden launches, if the sender has that list.
    pub doubtful: Option<Vec<Name>>,
}

impl Command {
    /// The program that the node must have before it passes this command to the place.
    pub fn program(&self) -> Option<ProgramHash> {
        match self {
            Command::Launch(launch) => Some(launch.terms.program),
            Command::SalvageOutcomes(salvaged) => salvaged.program,
            _ => None,
        }
    }

    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Command::Launch(launch) => launch.arguments.len(),
            Command::Salvage(launches) => KnownLaunch::size_bytes(launches),
            Command::SalvageOutcomes(salvaged) => salvaged.size_bytes(),
            Command::Read { read, .. } => match &**read {
                Read::Table { operations, .. } => {
                    operations.iter().map(crate::tables::operation_bytes).sum()
                }
                _ => 0,
            },
            Command::Table { operations, .. } => {
                operations.iter().map(crate::tables::operation_bytes).sum()
            }
            _ => 0,
        };
        size_of::<Command>() + contents
    }
}
