//! Retrying held launches.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Limits, Problem};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct Retry {
    /// Only this launch.
    pub id: Option<String>,
    /// Only the agents that are held for an error of this type.
    pub error: Option<String>,
    /// A corrected program to go on with, as an upload has named it.
    pub program: Option<String>,
    /// Take `program` however it edits code that has run. The agents' values are not computed again.
    // A node of 0.3 refuses this field.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keep_values: bool,
    /// Make each agent's last wait again, if that was a `GET`, a call that has had no effect, or a refused hop.
    // An earlier release refuses this field.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub ask_again: bool,
    /// What is left out stays as each launch has it.
    pub limits: Limits,
    /// Change nothing, and say what would happen.
    pub dry_run: bool,
    /// A random number. A repeat of the request with the same one retries no launch again, and counts them all.
    pub once: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Retried {
    /// How many launches go on, or would.
    pub retried: u64,
    /// How many cannot, and stay held as they were.
    pub refused: u64,
    /// The first 10,000 of those.
    pub refusals: Vec<RetryRefusal>,
    /// Why the answer is not whole, if it is not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RetryRefusal {
    pub id: String,
    pub reason: String,
}
