//! The operations on a row that only outside clients have. An agent needs none, because its step is atomic.

use serde::{Deserialize, Serialize};

/// Values are JSON text. A clause that does not hold is answered with
/// [`Problem::ConditionFailed`](super::Problem::ConditionFailed).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clause {
    /// `Done`.
    Equals(String),
    /// `Done`, if the row exists and has one of these entity tags.
    Matches(Tags),
    /// `Done`, unless it does.
    MatchesNone(Tags),
    /// `Json`: the sum, which replaces the row or that field of it.
    Add { amount: String, field: Option<String>, min: Option<String>, max: Option<String> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tags {
    Any,
    Listed(Vec<String>),
}

impl Clause {
    pub fn size_bytes(&self) -> usize {
        match self {
            Clause::Equals(value) => value.len(),
            Clause::Matches(Tags::Listed(tags)) | Clause::MatchesNone(Tags::Listed(tags)) => {
                tags.iter().map(String::len).sum()
            }
            Clause::Matches(Tags::Any) | Clause::MatchesNone(Tags::Any) => 0,
            Clause::Add { amount, field, min, max } => {
                [field, min, max].into_iter().flatten().chain([amount]).map(String::len).sum()
            }
        }
    }
}

impl Tags {
    pub fn include(&self, tag: impl FnOnce() -> String) -> bool {
        match self {
            Tags::Any => true,
            Tags::Listed(tags) => tags.contains(&tag()),
        }
    }
}
