//! An agent's call on a resource outside the cluster.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::OutsideRequest;

use super::post::Address;
use crate::common::sizes;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId};
use crate::outside::request_bytes;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutsideWait {
    /// The place whose resource it is, and whose leader makes the call.
    pub place: PlaceId,
    pub resource: Name,
    /// Storing the resident passes this on to that place.
    pub call: Option<Arc<Call>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub launch: LaunchKey,
    pub agent: AgentId,
    /// Whether `Cancelled` has yet to be raised in the agent.
    pub is_interruptible: bool,
    pub resource: Name,
    /// Names the call. For HTTP, it is the same if a cluster that is restored from a backup makes the call again.
    pub key: u128,
    pub request: OutsideRequest,
}

/// A call on its way to the place whose resource it uses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallLetter {
    pub reply_to: Address,
    pub call: Arc<Call>,
}

impl Call {
    pub fn size_bytes(&self) -> usize {
        sizes::OUTSIDE_CALL + request_bytes(&self.request)
    }

    /// Whether an attempt may change something outside, so that a record must first say that it is being made.
    pub fn needs_marks(&self) -> bool {
        matches!(&self.request, OutsideRequest::Http(it) if it.method != "GET")
    }
}
