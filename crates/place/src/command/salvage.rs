//! What a surviving replica of a lost place gives to its stand-in.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, SavedState};

use crate::agent::leftovers::{Leftovers, Origin};
pub use crate::agent::output::Printed;
use crate::agent::report::{Outcome, Report};
use crate::ids::{AgentId, Era, Name, PlaceId, Timestamp};

/// What a surviving replica of a lost place had of one batch, for one home.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Salvaged {
    /// That of the latest loss. An earlier stand-in, which has been lost too, must not take it.
    pub era: Era,
    pub batch: Name,
    /// The lost place's steady clock in this replica, which shows how up to date it is.
    pub clock: Timestamp,
    /// The one program that the states of their failed agents need, if any.
    pub program: Option<ProgramHash>,
    pub outcomes: Vec<Found>,
    /// The outcomes that the stand-in has already from another source, so that only their trust is new.
    pub confirmed: Vec<(Name, Trust)>,
    /// The outcomes that will come later, each with the least trust that it will have.
    pub promised: Vec<(Name, Trust)>,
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

/// An outcome of a lost home, which a witness or a surviving replica has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Found {
    pub outcome: Arc<Outcome>,
    pub trust: Trust,
}

impl Found {
    pub(crate) fn witness(&self) -> Option<PlaceId> {
        if let Trust::Witnessed(place) = self.trust { Some(place) } else { None }
    }
}

/// What an outcome of a lost home rests on. Of those that come before the launch is judged, the greatest is believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trust {
    /// It ended in an entry that may never have been committed, so it is reported as lost.
    Doubtful,
    /// The home of this era has it in a log whose last entry has this term.
    Logged { era: Era, term: u64 },
    /// This place, which has not been lost, has a copy. So readers may have been shown it.
    Witnessed(PlaceId),
}

impl Trust {
    /// For an outcome that the home of this era has certainly committed.
    pub(crate) fn committed(era: Era) -> Trust {
        Trust::Logged { era, term: u64::MAX }
    }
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
