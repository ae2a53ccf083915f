//! The commands that outside clients send to a place, and their replies. Every command is safe to
//! repeat.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{
    Answer, Encoding, Failure, FrameReport, Holder, MemoryReport, ProgramHash, SavedState,
    TableOperation,
};

use crate::ids::{AgentId, Era, LaunchKey, Name, PlaceId, SessionId};
use crate::inspect::{InspectQuery, View};
use crate::letter::{Cancellation, ClosedBatches};
use crate::resident::{Boundary, Terms};
use crate::state::{KnownLaunch, Lease, LossRecoveryOrder};
use crate::trace::Trace;
use crate::trail::Trail;

pub(crate) const ARGUMENTS_SHOWN_BYTES_MAX: usize = 1000;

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
    /// `Occupancy`, while the place is too full to freeze. Otherwise the place freezes permanently, and
    /// replies `Busy` until the successor has taken over, and then `Done`. Only one place may be at
    /// this stage at a time, and each attempt must have a higher number than the last.
    Freeze { attempt: u64, successor: PlaceId, drops_tables: bool },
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
    /// `Results`: the outcomes from position `from` on, in the order in which the launches ended.
    /// Without `wait`, the reply is up to date. With `wait`, the reply comes when there are new
    /// outcomes or after a timeout, and its count of running launches may be stale.
    Results { batch: Name, from: u64, wait: bool },
    /// `Progress`: the output from byte `from` on, and any trace from entry `notes_from` on. The reply
    /// comes when there is something new, or after a timeout.
    Follow { launch: LaunchKey, from: u64, notes_from: u64 },
    /// `Done`.
    Cancel(LaunchKey),
    /// `Done`. Every place must be told, not only the homes.
    CancelBatch(Name),
    /// `Done`. Every place must be told, not only the homes.
    Forget(Name),

    /// `View`. The query changes nothing, and needs no commit.
    Inspect(Box<InspectQuery>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewLaunch {
    pub terms: Arc<Terms>,
    /// A JSON array.
    pub arguments: Bytes,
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
    /// The batches that the place knows of. The list is complete only after `Phase::Report`.
    Batches(Vec<Name>),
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
    /// The launches that the first few residents belong to.
    pub launches: Vec<LaunchKey>,
}

impl Occupancy {
    /// The handover state travels as one letter, and a freeze cannot be undone. So this limit is well
    /// below what the network and the log can carry, leaving room for what the successor already holds.
    pub const HANDOVER_BYTES_MAX: u64 = 256 << 20;

    pub fn is_handover_too_large(&self) -> bool {
        self.handover_bytes > Occupancy::HANDOVER_BYTES_MAX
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
        "the disk of its node is nearly full, and it takes no launches until some space is freed"
    )]
    ShortOfDisk,
    /// A registrar reports that this home cannot take the launch now. Nothing was done, so try again
    /// shortly.
    #[error("it has too many launches waiting to start, or is short of memory or disk")]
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
}

/// How a launch ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub id: Name,
    /// The JSON that `main` returned, or why it did not.
    pub result: Result<String, Box<Report>>,
    pub output: String,
    /// The reports of the launch's other agents that failed.
    pub failures: Vec<Report>,
    pub dead_letters: u64,
    pub trace: Option<Box<Trace>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub agent: AgentId,
    pub failure: Failure,
    pub place: PlaceId,
    pub hops: u64,
    pub trail: Trail,
}

impl Command {
    /// The program that the node must have before it passes this command to the place.
    pub fn program(&self) -> Option<ProgramHash> {
        match self {
            Command::Launch(launch) => Some(launch.terms.program),
            _ => None,
        }
    }

    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Command::Launch(launch) => launch.arguments.len(),
            Command::Salvage(launches) => KnownLaunch::size_bytes(launches),
            Command::Table { operations, .. } => {
                operations.iter().map(crate::tables::operation_bytes).sum()
            }
            _ => 0,
        };
        size_of::<Command>() + contents
    }
}

impl Outcome {
    /// The reports of all its agents that failed, with `main`'s first.
    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.result.as_ref().err().map(|report| &**report).into_iter().chain(&self.failures)
    }
}

impl NewLaunch {
    pub fn size_bytes(&self) -> usize {
        size_of::<Terms>() + self.arguments.len()
    }
}

impl Report {
    pub(crate) fn new(failure: Failure, place: PlaceId, agent: &Boundary) -> Report {
        Report { agent: agent.agent, failure, place, hops: agent.hops, trail: agent.trail.clone() }
    }

    /// The size of the agent's whole state, which [`Report::size_bytes`] leaves out.
    pub(crate) fn saved_bytes(&self) -> usize {
        self.failure.saved.as_ref().map_or(0, |saved| saved.bytes.len())
    }

    /// A copy without the agent's whole state, for a reply.
    pub(crate) fn short(&self) -> Report {
        let mut report = self.clone();
        report.failure.saved = None;
        report
    }

    /// Whether the agent was only stopped with the rest of its launch.
    pub fn is_cancellation(&self) -> bool {
        !self.failure.is_exception && self.failure.kind == Cancellation::Requested.describe().0
    }

    /// Whether the agent may have got further than the state that is shown, at a place that was lost.
    pub fn may_be_stale(&self) -> bool {
        !self.failure.is_exception && self.failure.kind == Cancellation::PlaceLost.describe().0
    }

    /// Shows the launch's arguments as the agent's state, for when nothing newer is known. The full
    /// arguments are saved only if the program is known.
    pub(crate) fn with_arguments(mut self, program: Option<ProgramHash>, json: &Bytes) -> Report {
        let (shown, rest) = json.split_at(json.len().min(ARGUMENTS_SHOWN_BYTES_MAX));
        let mut text = shown.utf8_chunks().next().map_or("", |chunk| chunk.valid()).to_owned();
        text.push_str(if rest.is_empty() { "" } else { "..." });
        self.failure.frames = vec![FrameReport::of_arguments(text)];
        let saved =
            |program| SavedState { program, encoding: Encoding::Arguments, bytes: json.clone() };
        self.failure.saved = program.map(saved).map(Box::new);
        self
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let Failure { message, traceback, frames, help, memory, .. } = &self.failure;
        let variables = frames.iter().flat_map(|frame| &frame.variables);
        size_of::<Report>()
            + memory.as_deref().map_or(0, memory_bytes)
            + help.as_ref().map_or(0, String::len)
            + message.len()
            + traceback.len()
            + frames.iter().map(|frame| size_of_val(frame) + frame.source.len()).sum::<usize>()
            + variables.map(|each| size_of_val(each) + each.0.len() + each.1.len()).sum::<usize>()
    }

    /// A report for an agent that has no frames to show.
    pub(crate) fn bare(kind: &str, message: &str, place: PlaceId) -> Report {
        let failure = Failure {
            kind: kind.to_owned(),
            message: message.to_owned(),
            traceback: format!("{kind}: {message}\n"),
            ..Failure::default()
        };
        Report { agent: AgentId::FIRST, failure, place, hops: 0, trail: Trail::default() }
    }
}

/// The memory that the report itself occupies.
pub(crate) fn memory_bytes(report: &MemoryReport) -> usize {
    let size = |holder: &Holder| {
        let variable_bytes = holder.variable.as_ref().map_or(0, String::len);
        size_of::<Holder>() + holder.file.len() + holder.function.len() + variable_bytes
    };
    report.holders.iter().map(size).sum()
}
