//! What a surviving replica of a lost place gives to its stand-in.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, SavedState};

use crate::agent::leftovers::{Leftovers, Origin};
use crate::agent::report::{Outcome, Report};
pub use crate::home::output::Printed;
use crate::ids::{AgentId, Era, Name, Timestamp};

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
