//! What a place answers to a command.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::Answer;

use crate::agent::report::{Outcome, outcome_bytes};
use crate::agent::trace::Trace;
use crate::command::view::View;
use crate::command::{ClosedBatches, Document, Occupancy, RowCursor};
use crate::ids::{Era, Name, PlaceId, SessionId};
use crate::store::tables::answer_bytes;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Occupancy(Occupancy),
    Saving(super::Saving),
    Batches {
        /// The batches that the place knows of. The list is complete only after `Phase::Report`.
        known: Vec<Name>,
        /// The batches that earlier losses left in doubt, less those forgotten since, if it has that list.
        doubtful: Option<Vec<Name>>,
    },
    Published(Document),
    Launchers(Vec<crate::launchers::Roll>),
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
    /// The launch is cancelled, but its agents may be at these places, which have yet to hear of that. None is named
    /// while they have no room to hear more.
    Unheard(Vec<PlaceId>),
    Backup(super::BackupReply),
    Decided(Vec<super::Decided>),
    Outside(super::OutsideReply),
    Hold(Box<super::hold::HoldReply>),
    Catalogue(super::Catalogue),
    Recollection(Box<super::Recollection>),
    Schedule(crate::schedules::ScheduleReply),
    /// `None` if they have not been recorded, so that any place may be one.
    Homes(Option<Vec<PlaceId>>),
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Results {
    pub outcomes: Vec<Arc<Outcome>>,
    /// How many outcomes of the batch this home shows, in all.
    pub ended: u64,
    /// The checksum of the ids of the outcomes before the position that was asked for.
    pub checksum: u32,
    /// How many launches have no outcome to show yet.
    pub running: u64,
    /// How many of those have ended all the same.
    pub unshown: u64,
    /// How many of those again have their outcomes only elsewhere, because this stand-in has no room for them.
    pub awaited: u64,
    /// How many of the running launches are held.
    pub held: u64,
    /// How many holds have ever ended.
    pub released: u64,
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
         some batches are forgotten (before `waypoint upgrade finalize`, every kept or forgotten batch \
         takes memory at each place)"
    )]
    ShortOfMemory,
    /// A registrar reports that this home cannot take the launch now. Nothing was done, so try again
    /// shortly.
    #[error("launches are queueing there, and `waypoint stuck` says why")]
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
    #[error("{0}")]
    ConditionFailed(String),
    #[error(
        "the write has applied, but its answers were dropped to make room for those of later writes"
    )]
    AnswersGone,
    #[error("the launcher has been closed")]
    LauncherClosed,
    #[error("the id has been launched with {0}")]
    Conflict(crate::agent::fingerprint::Difference),
    #[error("the launch's `main` has ended")]
    LaunchEnded,
    /// The same as `Busy`, until `main` has received some of its messages.
    #[error("the mailbox of the launch's `main` is full")]
    MailboxFull,
}
