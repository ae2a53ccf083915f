//! What a traced launch tells of its agents as they run.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Memory;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Trace {
    /// The number of the first note here. If it is more than was asked for, those between are gone.
    pub from: u64,
    pub notes: Vec<Note>,
    /// The largest `measured` so far.
    pub peak: Option<Note>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Note {
    /// `main`, or the handle of another agent of the launch.
    pub agent: String,
    pub place: String,
    /// How much the launch had printed by then.
    pub output_bytes: u64,
    /// How many hops all its agents had made by then.
    pub hops: u64,
    /// Null for the end of a wait, and of an agent.
    pub site: Option<Site>,
    pub happening: Happening,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Site {
    /// The function in which the agent began.
    pub entry: String,
    pub file: String,
    pub line: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Happening {
    Going {
        to: String,
    },
    /// Null is for ever.
    Sleeping {
        seconds: Option<f64>,
    },
    Receiving,
    Joining,
    Calling,
    Arrived {
        from: String,
    },
    Refused {
        reason: String,
    },
    /// Any other end of a wait.
    Resumed,
    Ended,
    /// Why a hop is about to be refused.
    TooLarge {
        image_bytes: u64,
        limit_bytes: u64,
        memory: Memory,
    },
    Measured {
        memory: Memory,
    },
}
