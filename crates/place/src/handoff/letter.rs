//! Letters. A letter is anything other than an agent or a launch that one place hands off to another,
//! such as an agent's output, a message, or a call on a remote table. Each letter arrives exactly once,
//! but letters may arrive in any order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, TableOperation};

use crate::agent::cancellation::{CancellationList, Cancellations};
use crate::agent::credit::ShareNews;
use crate::agent::launch::KnownLaunch;
use crate::agent::post::{Address, LiveAgents, Post, Posts};
use crate::agent::report::Report;
use crate::agent::resident::Wakeup;
use crate::command::ClosedBatches;
use crate::common::sizes;
use crate::handoff::handover::HandoverPart;
use crate::handoff::outcome_copies::CopyLetter;
use crate::home::Home;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, ResidentId, Timestamp};
use crate::launchers::{Launcher, Launchers};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Letter {
    /// From a machine to its launch's home.
    Posts(Posts),
    /// To a resident that waits for a letter.
    Wakeup { resident: ResidentId, owner: Name, wakeup: Wakeup },
    /// A call through a `resource` handle.
    TableCall { reply_to: Address, launch: LaunchKey, table: String, operation: TableOperation },
    /// The full list of what the sender wants stopped. It replaces any earlier version from that
    /// sender, and any list from `predecessors`, the retired places that the sender answers for.
    Cancellations { version: u64, predecessors: Vec<PlaceId>, cancellations: CancellationList },
    /// To a home: the last state of an agent that was in doubt towards a place that is now lost.
    Stranded { launch: LaunchKey, agent: AgentId, report: Box<Report> },
    /// To a home: the agents that the sender has seen alive during a loss recovery.
    LiveAgents(Vec<(LaunchKey, LiveAgents)>),
    /// To the stand-in of a lost registrar: launches whose ids were claimed there.
    Claims(Vec<KnownLaunch>),
    /// To the stand-in of a lost home: launches that started there.
    LostRecords(Vec<KnownLaunch>),
    /// To a witness: launches that no place but the sender knows of.
    Copies(Vec<KnownLaunch>),
    /// To a stand-in that was added after the cluster began. The stand-in may not know these names yet,
    /// if `place add` was interrupted.
    ClosedBatches(ClosedBatches),
    /// From a retiring place to its successor.
    HandoverState(Box<HandoverState>),
    /// What follows that, if the homes do not fit in it.
    HandoverPart(Box<HandoverPart>),
    /// About the second copies of outcomes.
    Outcomes(Box<CopyLetter>),
    /// To a witness: facts about launchers, each with its batch.
    Launchers(Vec<(Name, Launcher)>),
    /// Between a place and a home, about a launch that lacks room there.
    Share { launch: LaunchKey, news: ShareNews },
    /// A `Wakeup` answers it.
    Outside(crate::agent::outside::CallLetter),
    /// A `Wakeup` with messages. It says whose they are, in case they must be salvaged. It needs format 14.
    Delivery { resident: ResidentId, launch: LaunchKey, agent: AgentId, wakeup: Wakeup },
    /// From a retiring place to its successor. It needs format 15.
    Schedules(Vec<crate::schedules::StoredSchedule>),
}

/// What a retired place leaves behind. Tables and agents are never part of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HandoverState {
    pub attempt: u64,
    pub homes: BTreeMap<PlaceId, Home>,
    /// The start of what the maps of `homes` hold.
    pub first_part: HandoverPart,
    pub clock: Timestamp,
    pub cancellations: Cancellations,
    /// The batches that a later loss recovery must be told about.
    pub batches: Vec<Name>,
    /// The successor may have been added after these were cancelled, forgotten or put in doubt.
    pub closed: ClosedBatches,
    /// By batch and holder: until when no new launch is accepted, measured by `clock`.
    pub launch_holds: BTreeMap<(Name, u64), Timestamp>,
    pub launchers: Launchers,
}

impl HandoverState {
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.homes.values().flat_map(Home::programs)
    }

    /// An estimate, which is large enough that the letter is preceded by a probe.
    pub fn size_bytes(&self) -> usize {
        (1 << 20) + self.first_part.size_bytes()
    }
}

impl Letter {
    pub fn handover_part(&self) -> Option<&HandoverPart> {
        match self {
            Letter::HandoverState(handover_state) => Some(&handover_state.first_part),
            Letter::HandoverPart(part) => Some(part),
            _ => None,
        }
    }

    /// The programs that a place needs once it has read this letter.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        let (handover_state, posts, stranded) = match self {
            Letter::HandoverState(handover_state) => (Some(handover_state), &[][..], None),
            Letter::Posts(letter) => (None, &letter.posts[..], None),
            Letter::Stranded { report, .. } => (None, &[][..], Some(report)),
            _ => (None, &[][..], None),
        };
        // A home has the code of its own launches, but the stand-in of a lost one may not.
        let of_ends = posts.iter().filter_map(|post| match post {
            Post::Ended { end, .. } => end.program(),
            Post::Send { message, .. } => waypoint_machine::program_named_in(message),
            _ => None,
        });
        let of_handover_state =
            handover_state.into_iter().flat_map(|handover_state| handover_state.programs());
        let of_copies = if let Letter::Outcomes(it) = self { it.programs() } else { Vec::new() };
        let of_retry = match self {
            Letter::Wakeup { wakeup, .. } if let Some(release) = wakeup.release() => {
                release.program()
            }
            _ => None,
        };
        let schedules = if let Letter::Schedules(all) = self { &all[..] } else { &[] };
        let of_schedules = schedules.iter().flat_map(|it| it.programs.iter().copied());
        let of_ends = of_ends.chain(of_retry).chain(of_copies).chain(of_schedules);
        of_handover_state.chain(of_ends).chain(stranded.and_then(|report| report.program()))
    }

    /// The owner whose agent it is from or for. The places' own letters count as the operator's.
    pub fn owner(&self) -> &str {
        match self {
            Letter::Posts(Posts { launch, .. })
            | Letter::TableCall { launch, .. }
            | Letter::Share { launch, .. }
            | Letter::Delivery { launch, .. }
            | Letter::Stranded { launch, .. } => launch.owner(),
            Letter::Outside(letter) => letter.call.launch.owner(),
            Letter::Wakeup { owner, .. } => owner,
            Letter::Copies(launches) if let [launch] = &launches[..] => launch.key.owner(),
            Letter::Outcomes(letter) => letter.owner(),
            _ => "",
        }
    }

    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Letter::Posts(letter) => letter.posts.iter().map(Post::size_bytes).sum(),
            Letter::Outside(letter) => letter.call.size_bytes(),
            Letter::Wakeup { wakeup, .. } | Letter::Delivery { wakeup, .. } => wakeup.size_bytes(),
            Letter::Share { news: ShareNews::Stalled(stall), .. } => {
                (stall.blocked.len() + stall.waiting.len()) * sizes::LETTER_COUNT
            }
            Letter::TableCall { operation, .. } => crate::store::tables::operation_bytes(operation),
            Letter::HandoverState(handover_state) => handover_state.size_bytes(),
            Letter::HandoverPart(part) => part.size_bytes(),
            Letter::Outcomes(letter) => letter.size_bytes(),
            Letter::Stranded { report, .. } => report.size_bytes() + report.saved_bytes(),
            Letter::Claims(launches) | Letter::LostRecords(launches) | Letter::Copies(launches) => {
                KnownLaunch::size_bytes(launches)
            }
            Letter::Cancellations { cancellations, .. } => cancellations.len() * sizes::TARGET,
            Letter::Schedules(all) => all.iter().map(|it| it.size_bytes()).sum(),
            Letter::Launchers(all) => all.iter().map(|(batch, it)| it.size_bytes(batch)).sum(),
            _ => 0,
        };
        sizes::LETTER + contents
    }
}
