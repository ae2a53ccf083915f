//! What a launch's home hears about its agents: the posts of their steps, and after a place is lost,
//! which of them are alive.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use crate::agent::cancellation::Cancellation;
use crate::agent::launch::Limits;
use crate::agent::report::Report;
use crate::agent::trace::Note;
use crate::sizes;
use waypoint_primitives::ids::{AgentId, LaunchKey, PlaceId, ResidentId};

/// Everything that one step has to tell the launch's home. Each item is a *post*.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Posts {
    pub launch: LaunchKey,
    /// The machine's outermost agent. Together with `number`, it lets the home put the letters back in
    /// order.
    pub machine: AgentId,
    pub number: u64,
    pub address: Address,
    pub posts: Vec<Post>,
}

/// Where a waiting machine is. The machine cannot move until it is answered, so the address stays
/// valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    pub place: PlaceId,
    pub resident: ResidentId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Post {
    Output(String),
    Born {
        agent: AgentId,
        is_server: bool,
    },
    /// This agent now has a machine of its own, whose letters come after this post.
    Parted {
        agent: AgentId,
    },
    Send {
        to: AgentId,
        message: Bytes,
    },
    Reply {
        server: AgentId,
        reply: Bytes,
    },
    Await {
        agent: AgentId,
        awaited: Awaited,
    },
    /// `unreceived` counts the messages left in its inbox. If the agent has failed, `inbox` has them, unless
    /// there was no room.
    Ended {
        agent: AgentId,
        end: End,
        unreceived: u64,
        inbox: Vec<Bytes>,
        /// The value that ended its last wait, if it was stopped before a step had taken that. It is empty if
        /// it was large, because many agents may have a copy.
        answer: Option<Bytes>,
    },
    /// The machine is about to end because its launch was cancelled. A place can learn of a cancelled
    /// batch before the home does. Without this post, another agent could mistake the end for an
    /// ordinary failure and carry on.
    Cancelled,
    /// The launch must stop, because it has outgrown the memory of a place's nodes.
    OutOfRoom,
    /// A trace note, which is sent only if the launch is traced.
    Note(Box<Note>),
    /// Takes the place of an `Await` whose home was lost before it gave a verdict on the letter. That home
    /// may have acted on the letter, so its stand-in counts it as lost, and only saves what it reports.
    Interrupted,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Awaited {
    Message { timeout_seconds: Option<f64> },
    End { agent: AgentId },
    Reply { server: AgentId, call: Bytes },
    Call,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum End {
    Json(String),
    /// With the program that is needed to read it, which the stand-in of a lost home may lack.
    Parcel(Bytes, ProgramHash),
    Failed(Box<Report>),
    /// A server that was stopped through no fault of its own.
    Closed,
}

impl End {
    /// The agent's own report, or else one for this reason whose state is the value that it returned.
    pub fn into_report(self, reason: Cancellation, place: PlaceId) -> Option<Report> {
        let (kind, message) = reason.describe();
        let bare = Report::bare(kind, message, place);
        match self {
            End::Failed(report) => Some(*report),
            End::Json(value) => Some(bare.with_result(value)),
            End::Parcel(value, program) => Some(bare.with_parcel(program, value)),
            End::Closed => None,
        }
    }

    /// The program that is needed to show it.
    pub fn program(&self) -> Option<ProgramHash> {
        match self {
            End::Parcel(_, program) => Some(*program),
            End::Failed(report) => report.program(),
            End::Json(_) | End::Closed => None,
        }
    }

    /// The size of a failed agent's saved state, which does not count against any of the program's
    /// budgets.
    pub fn saved_bytes(&self) -> usize {
        if let End::Failed(report) = self { report.saved_bytes() } else { 0 }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            End::Json(text) => text.len(),
            End::Parcel(parcel, _) => parcel.len(),
            End::Failed(report) => report.size_bytes(),
            End::Closed => 0,
        }
    }
}

impl Post {
    /// The size of what a failed agent held, which does not count against any of the program's budgets.
    pub fn bulk_bytes(&self) -> usize {
        let Post::Ended { end, inbox, answer, .. } = self else { return 0 };
        end.saved_bytes() + inbox.iter().chain(answer).map(Bytes::len).sum::<usize>()
    }

    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Post::Output(text) => text.len(),
            Post::Note(note) => note.size_bytes(),
            Post::Ended { end, .. } => end.size_bytes() + self.bulk_bytes(),
            Post::Send { message: parcel, .. }
            | Post::Reply { reply: parcel, .. }
            | Post::Await { awaited: Awaited::Reply { call: parcel, .. }, .. } => parcel.len(),
            _ => 0,
        };
        sizes::POST + contents
    }
}

/// A machine that was seen alive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LiveAgent {
    pub agents: BTreeSet<AgentId>,
    /// `None` if it was first seen too late for its letters to be waited for.
    pub letters_sent: Option<u64>,
    /// The launch's limits. A stand-in needs them, because it has lost the launch record. `None` if the
    /// machine was seen only through a letter.
    pub limits: Option<Limits>,
}

/// By the machine's outermost agent.
pub type LiveAgents = BTreeMap<AgentId, LiveAgent>;
