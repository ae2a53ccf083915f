//! The coordinator's orders during a loss recovery.

use serde::{Deserialize, Serialize};

use crate::agent::launch::KnownLaunch;
use crate::ids::{Era, Name, PlaceId};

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

impl Phase {
    pub fn next(self) -> Option<Phase> {
        match self {
            Phase::Fence => Some(Phase::Watch),
            Phase::Watch => Some(Phase::List),
            Phase::List => Some(Phase::Part),
            Phase::Part => Some(Phase::Report),
            Phase::Report => Some(Phase::Judge),
            Phase::Judge => None,
        }
    }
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
    /// See `Directory::registrars`.
    pub registrars: std::ops::Range<u32>,
    /// For `Judge`: the batches that may have had launches of which no trace is left. After two losses
    /// they are all that any place named in its reply to `Report`. After a single one there are none, or
    /// only those that the lost place doubted as a stand-in.
    pub batches: Option<Vec<Name>>,
}

impl LossRecoveryOrder {
    /// Whether the launch has lost its record or its claim.
    pub(crate) fn concerns(&self, launch: &KnownLaunch) -> bool {
        let places = [launch.home, launch.key.registrar_among(&self.registrars)];
        self.lost.iter().any(|(lost, _)| places.contains(lost))
    }
}
