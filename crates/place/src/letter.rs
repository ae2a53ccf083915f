//! Letters. A letter is anything other than an agent or a launch that one place hands off to another,
//! such as an agent's output, a message, or a call on a remote table. Each letter arrives exactly once,
//! but letters may arrive in any order.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{BUDGET_EXCEEDED, ProgramHash, TableOperation};

use crate::command::Report;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, ResidentId};
use crate::resident::{Resident, Wakeup};
use crate::state::{HandoverState, KnownLaunch, LiveAgents};
use crate::trace::Note;
use crate::trail::Trail;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Letter {
    /// From a machine to its launch's home.
    Posts(Posts),
    /// To a resident that waits for a letter.
    Wakeup { resident: ResidentId, wakeup: Wakeup },
    /// A call through a `resource` handle.
    TableCall { reply_to: Address, table: String, operation: TableOperation },
    /// The full list of what the sender wants stopped. It replaces any earlier version from that
    /// sender, and any list from `predecessors`, the retired places that the sender answers for.
    Cancellations {
        version: u64,
        predecessors: Vec<PlaceId>,
        cancellations: Vec<(Target, Cancellation)>,
    },
    /// To a home: the last state of an agent that was in doubt towards a place that is now lost. A home
    /// also files such a letter with itself, made from a loan.
    Stranded { launch: LaunchKey, agent: AgentId, report: Box<Report> },
    /// To a home: the agents that the sender has seen alive during a loss recovery.
    LiveAgents(Vec<(LaunchKey, LiveAgents)>),
    /// To the stand-in of a lost registrar: launches whose ids were claimed there.
    Claims(Vec<KnownLaunch>),
    /// To the stand-in of a lost home: launches that started there.
    LostRecords(Vec<KnownLaunch>),
    /// To a stand-in that was added after the cluster began. The stand-in may not know these names yet,
    /// if `place add` was interrupted.
    ClosedBatches(ClosedBatches),
    /// From a retiring place to its successor.
    HandoverState(Box<HandoverState>),
    /// A `Wakeup` for a lent machine that has taken steps at its home, with its image after the last of
    /// them.
    GiveBack { resident: ResidentId, image: Bytes, wakeup: Wakeup },
}

/// The names of the batches in which no more launches may run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClosedBatches {
    pub cancelled: Vec<Name>,
    pub forgotten: Vec<Name>,
}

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
        loan: Option<Box<Loan>>,
    },
    /// `unreceived` counts the messages left in its inbox.
    Ended {
        agent: AgentId,
        end: End,
        unreceived: u64,
    },
    /// The machine is about to end because its launch was cancelled. A place can learn of a cancelled
    /// batch before the home does. Without this post, another agent could mistake the end for an
    /// ordinary failure and carry on.
    Cancelled,
    /// A trace note, which is sent only if the launch is traced.
    Note(Box<Note>),
}

/// A copy of a waiting machine, with which its home may take its next steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loan {
    pub program: ProgramHash,
    pub image: Bytes,
    /// Whether the home has taken any steps, so that the image at the machine's own place is out of
    /// date.
    pub is_ahead: bool,
    /// The hop count and the trail are for the failure report, in case this is the only surviving copy.
    pub hops: u64,
    pub trail: Trail,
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
    Parcel(Bytes),
    Failed(Box<Report>),
    /// A server that was stopped through no fault of its own.
    Closed,
}

/// A whole launch, or one of its agents.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Target {
    pub launch: LaunchKey,
    pub agent: Option<AgentId>,
}

impl Target {
    /// The map's entry for this machine's whole launch, or else for its innermost agent.
    pub(crate) fn find<'a, T>(map: &'a BTreeMap<Target, T>, resident: &Resident) -> Option<&'a T> {
        if map.is_empty() {
            return None;
        }
        let get = |agent| map.get(&Target { launch: resident.terms.launch.clone(), agent });
        get(None).or_else(|| get(resident.boundaries.last().map(|boundary| boundary.agent)))
    }
}

/// Why an agent must stop. It stops at its next wait, but never while it is in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cancellation {
    Requested,
    MainFailed,
    /// Only servers are left.
    LaunchEnded,
    PlaceLost,
    TooManyAgents,
    TooMuchOutput,
    /// This is the only reason that stops one agent and lets the rest of the launch continue.
    MailboxFull,
    TooMuchKept,
    /// Some letters from the launch's agents to their home were lost with a place.
    LettersLost,
    /// Every agent that is left waits for another, after one was lost with a place.
    WaitsForLostAgent,
    /// The launch record was lost with its home, and cannot be rebuilt from the surviving agents.
    HomeLost,
}

impl Cancellation {
    /// The type and the message of the report.
    pub fn describe(self) -> (&'static str, &'static str) {
        match self {
            Cancellation::Requested => ("Cancelled", "the launch was cancelled by its owner"),
            Cancellation::MainFailed => ("Cancelled", "the launch's first agent failed"),
            Cancellation::LaunchEnded => ("Cancelled", "the launch has ended"),
            Cancellation::TooManyAgents => (
                BUDGET_EXCEEDED,
                "the launch has too many agents at once: join some, or raise --max-children",
            ),
            Cancellation::PlaceLost => (
                "PlaceLost",
                "a place that it depended on was declared lost; any state shown is the newest that survives, and may be stale",
            ),
            Cancellation::LettersLost => (
                "PlaceLost",
                "some of the launch's messages or output were lost with a place, so all of it was stopped; any state shown may be stale",
            ),
            Cancellation::WaitsForLostAgent => (
                "PlaceLost",
                "another agent of the launch was lost with a place, and all those that were left waited for each other with no timeout, so they were stopped",
            ),
            Cancellation::HomeLost => (
                "PlaceLost",
                "the place where the launch started was declared lost, and its record with it; it may have run in part, or to its end, and any state shown may be stale",
            ),
            Cancellation::TooMuchOutput => (BUDGET_EXCEEDED, "the launch has printed too much"),
            Cancellation::MailboxFull => (
                BUDGET_EXCEEDED,
                "the agent's mailbox is full: receive sooner, or raise --max-mailbox",
            ),
            Cancellation::TooMuchKept => (
                BUDGET_EXCEEDED,
                "the launch's ended agents have left too much: return less, or raise --max-memory",
            ),
        }
    }
}

impl End {
    /// The size of a failed agent's saved state, which does not count against any of the program's
    /// budgets.
    pub fn saved_bytes(&self) -> usize {
        if let End::Failed(report) = self { report.saved_bytes() } else { 0 }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            End::Json(text) => text.len(),
            End::Parcel(parcel) => parcel.len(),
            End::Failed(report) => report.size_bytes(),
            End::Closed => 0,
        }
    }
}

impl Post {
    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Post::Output(text) => text.len(),
            Post::Note(note) => note.size_bytes(),
            Post::Ended { end, .. } => end.size_bytes() + end.saved_bytes(),
            Post::Send { message: parcel, .. }
            | Post::Reply { reply: parcel, .. }
            | Post::Await { awaited: Awaited::Reply { call: parcel, .. }, .. } => parcel.len(),
            _ => 0,
        };
        let lent = match self {
            Post::Await { loan: Some(loan), .. } => loan.image.len(),
            _ => 0,
        };
        size_of::<Post>() + contents + lent
    }
}

impl Letter {
    /// The programs that a place needs once it has read this letter.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        let (handover_state, posts, stranded) = match self {
            Letter::HandoverState(handover_state) => (Some(handover_state), &[][..], None),
            Letter::Posts(letter) => (None, &letter.posts[..], None),
            Letter::Stranded { report, .. } => (None, &[][..], Some(report)),
            _ => (None, &[][..], None),
        };
        // A home has the code of its own launches, but the stand-in of a lost one may not.
        let failed = posts.iter().filter_map(|post| match post {
            Post::Ended { end: End::Failed(report), .. } => Some(report),
            _ => None,
        });
        let states = failed.chain(stranded).filter_map(|report| report.failure.saved.as_ref());
        let of_handover_state =
            handover_state.into_iter().flat_map(|handover_state| handover_state.programs());
        of_handover_state.chain(states.map(|saved| saved.program))
    }

    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Letter::Posts(letter) => letter.posts.iter().map(Post::size_bytes).sum(),
            Letter::Wakeup { wakeup, .. } => wakeup.size_bytes(),
            Letter::GiveBack { image, wakeup, .. } => image.len() + wakeup.size_bytes(),
            Letter::TableCall { operation: TableOperation::Put { value, .. }, .. } => value.len(),
            Letter::HandoverState(handover_state) => handover_state.size_bytes(),
            Letter::Stranded { report, .. } => report.size_bytes() + report.saved_bytes(),
            Letter::Claims(launches) | Letter::LostRecords(launches) => {
                KnownLaunch::size_bytes(launches)
            }
            Letter::Cancellations { cancellations, .. } => {
                cancellations.len() * size_of::<Target>()
            }
            _ => 0,
        };
        size_of::<Letter>() + contents
    }
}
