//! What a surviving replica of a lost place gives to its stand-in.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, SavedState};

use crate::agent::leftovers::{Leftovers, Origin};
use crate::agent::report::{Outcome, Report};
use waypoint_primitives::ids::{AgentId, Era, Name, Timestamp};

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
    /// This is greater for a replica that is more up to date.
    pub fn extent(&self) -> (usize, u128) {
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
    pub fn new(trust: Trust, ended_at: Timestamp) -> Evidence {
        Evidence { trust, ended_at, judged_at: Timestamp(u64::MAX) }
    }

    /// Takes in the evidence for another outcome, and returns whether that one is to be believed. An ending
    /// that came after the first judgement is not, whichever of the two knows of that judgement.
    pub fn yield_to(&mut self, other: Evidence) -> bool {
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
