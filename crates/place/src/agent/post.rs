//! What a launch's home hears about its agents: the posts of their steps, and after a place is lost,
//! which of them are alive.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use crate::agent::cancellation::Cancellation;
use crate::agent::joins::Siblings;
use crate::agent::launch::Limits;
use crate::agent::report::Report;
use crate::agent::resident::Boundary;
use crate::agent::trace::Note;
use crate::common::sizes;
use crate::ids::{AgentId, LaunchKey, PlaceId, ResidentId, Stamp};

/// Everything that one step has to tell the launch's home. Each item is a *post*.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Posts {
    pub launch: LaunchKey,
    /// The machine's outermost agent. Together with `number`, it lets the home put the letters back in
    /// order.
    pub machine: AgentId,
    pub number: u64,
    pub stamp: Stamp,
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
    /// The step knew that its launch is cancelled. A place can learn of a cancelled batch before the home
    /// does. Without this post, another agent could mistake an end for an ordinary failure and carry on.
    Cancelled {
        reason: Cancellation,
        /// The machine's innermost agent, if `Cancelled` has been raised in it.
        unwinding: Option<AgentId>,
    },
    /// The launch must stop, because it needs more than a place can ever hold.
    OutOfRoom,
    /// A trace note, which is sent only if the launch is traced.
    Note(Box<Note>),
    /// Takes the place of an `Await` whose home was lost before it gave a verdict on the letter. That home
    /// may have acted on the letter, so its stand-in counts it as lost, and only saves what it reports.
    Interrupted,
    /// Follows the birth of a server whose program has no `Cancelled`. Any cancellation must kill that server
    /// and its callers, and the home cannot see the program.
    CannotUnwind,
    /// The step has joined these without waiting. See `joins.rs`.
    Joined(Vec<AgentId>),
    /// Comes before the `Await` of an agent that is in the middle of a cleanup. It needs format 14.
    InCleanup(AgentId),
    /// A cleanup goes on with a wait that the home has interrupted, so its machine will forget the cancellation. It needs format 15.
    WaitsOn,
    /// `handle.cancel()`. It needs format 15.
    Cancel(AgentId),
    /// Comes before the end of a `main` that has returned. It needs format 15.
    Visited(std::sync::Arc<waypoint_primitives::visits::Visits>),
    /// No cancellation through the agent's handle ends the hold that follows: it is in a cleanup, or has failed after one.
    /// It needs format 16.
    Spared(AgentId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Awaited {
    Message {
        timeout_seconds: Option<f64>,
    },
    End {
        agent: AgentId,
    },
    Reply {
        server: AgentId,
        call: Bytes,
    },
    Call,
    /// See `credit.rs`.
    Credit {
        has_spawned: bool,
    },
    /// See `hold.rs`.
    Retry(std::sync::Arc<super::hold::Hold>),
    /// The end of one of its own children.
    Ends(Siblings),
    /// `join` with a timeout. It needs format 15.
    EndWithin {
        agent: AgentId,
        seconds: f64,
    },
    /// `Ends` with a timeout. It needs format 16.
    EndsWithin {
        siblings: Siblings,
        seconds: f64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum End {
    Json(String),
    /// With the program that is needed to read it, which the stand-in of a lost home may lack.
    Parcel(Bytes, ProgramHash),
    Failed(Box<Report>),
    /// A server that was stopped through no fault of its own.
    Closed,
    /// The result of `main`, and the parcel that its joiners get in place of that, unless it was too large. It needs format 14.
    JsonAndCopy(String, Option<Bytes>),
}

impl End {
    /// The agent's own report, or else one for this reason whose state is the value that it returned.
    pub(crate) fn into_report(self, reason: Cancellation, place: PlaceId) -> Option<Report> {
        let (kind, message) = reason.describe();
        let bare = Report::bare(kind, message, place);
        match self {
            End::Failed(report) => Some(*report),
            End::Json(value) | End::JsonAndCopy(value, _) => Some(bare.with_result(value)),
            End::Parcel(value, program) => Some(bare.with_parcel(program, value)),
            End::Closed => None,
        }
    }

    /// The program that is needed to show it.
    pub fn program(&self) -> Option<ProgramHash> {
        match self {
            End::Parcel(_, program) => Some(*program),
            End::Failed(report) => report.program(),
            End::Json(_) | End::JsonAndCopy(..) | End::Closed => None,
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
            End::JsonAndCopy(text, copy) => text.len() + copy.as_ref().map_or(0, Bytes::len),
            End::Parcel(parcel, _) => parcel.len(),
            End::Failed(report) => report.size_bytes(),
            End::Closed => 0,
        }
    }
}

impl Post {
    pub(crate) fn ended(boundary: &Boundary, end: End, answer: Option<Bytes>) -> Post {
        let has_failed = matches!(end, End::Failed(_));
        let inbox = boundary.inbox.iter().filter(|_| has_failed).cloned().collect();
        Post::Ended {
            agent: boundary.agent,
            end,
            unreceived: boundary.inbox.len() as u64,
            inbox,
            answer,
        }
    }

    /// The agent to whose mailbox it adds a message.
    pub fn receiver(&self) -> Option<AgentId> {
        if let Post::Send { to, .. } = self { Some(*to) } else { None }
    }

    /// The size of what a failed agent held, which does not count against any of the program's budgets.
    pub fn bulk_bytes(&self) -> usize {
        let Post::Ended { end, inbox, answer, .. } = self else { return 0 };
        end.saved_bytes() + inbox.iter().chain(answer).map(Bytes::len).sum::<usize>()
    }

    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Post::Output(text) => text.len(),
            Post::Joined(agents) => agents.len() * sizes::AGENT_ID,
            Post::Note(note) => note.size_bytes(),
            Post::Visited(visits) => visits.size_bytes(),
            Post::Ended { end, .. } => end.size_bytes() + self.bulk_bytes(),
            Post::Await { awaited: Awaited::Retry(hold), .. } => hold.report.size_bytes(),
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
