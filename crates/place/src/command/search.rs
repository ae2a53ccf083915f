//! The queries that find launches at a home, and that read what it has of their visits. They need version 15.
//!
//! A search goes through a batch's launch records in the order of their ids, and then through its outcomes. A launch may
//! end in between, and must not be found twice. So each page of records says how many outcomes there were at that moment.
//! A launch in the page's range of ids whose outcome has a later position has been considered as a record.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_primitives::visits::Visits;

use crate::agent::labels::Labels;
use crate::ids::{Era, Name, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Progression {
    Running,
    Held,
    Done,
    Failed,
}

/// A launch must pass every test.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    pub labels: Vec<(String, String)>,
    /// Any will do if there are none.
    pub statuses: Vec<Progression>,
    /// `main` waits for a message.
    pub is_receiving: bool,
    pub since: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub batch: Name,
    pub filter: Filter,
    pub scope: Scope,
}

/// The launches that a search looks at.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scope {
    Id(Name),
    /// From this id on.
    Records(Name),
    /// At these positions.
    Outcomes(Range<u64>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Matches {
    pub launches: Vec<Match>,
    /// The part of the scope that is left.
    pub rest: Option<Scope>,
    /// How many outcomes the batch has here.
    pub outcomes: u64,
    /// This stand-in has had no room for some outcomes, or does not know whether some launches pass the filter.
    pub lacks_some: bool,
    pub era: Era,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Match {
    pub id: Name,
    pub status: Progression,
    pub labels: Labels,
    pub started_at: Option<Timestamp>,
    pub ended_at: Option<Timestamp>,
    /// That of its outcome.
    pub position: Option<u64>,
}

/// What a home has of one agent's visits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptVisits {
    pub launch: Match,
    pub whereabouts: Keeper,
}

/// Who has an agent's visits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Keeper {
    /// The agent has ended or is held. If it is not `whole`, it may have made later visits.
    Home {
        visits: Arc<Visits>,
        is_whole: bool,
    },
    /// The agent, if it is alive.
    Agent,
    Nobody,
    /// Ask again, from this position among the launch's reports.
    Unsure(u64),
}

impl Filter {
    pub fn admits(&self, status: Progression) -> bool {
        (self.statuses.is_empty() || self.statuses.contains(&status))
            && !(self.is_receiving && matches!(status, Progression::Done | Progression::Failed))
    }
}
