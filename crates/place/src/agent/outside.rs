//! An agent's call on a resource outside the cluster.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{HttpRequest, Isolation, OutsideRequest, Statement};

use super::post::Address;
use crate::common::sizes;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, Timestamp};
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
#[serde(from = "StoredCall", into = "StoredCall")]
pub struct Call {
    pub launch: LaunchKey,
    pub agent: AgentId,
    /// Whether `Cancelled` has yet to be raised in the agent.
    pub is_interruptible: bool,
    pub resource: Name,
    /// Names the call. For HTTP, it is the same if a cluster that is restored from a backup makes the call again.
    pub key: u128,
    pub request: OutsideRequest,
    pub timing: Timing,
}

/// When a call may be made. Any but the default needs format 15.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    pub deadline: Option<Deadline>,
    /// What the service has asked for with `Retry-After`, by the steady clock of the resource's place.
    pub not_before: Option<Timestamp>,
    /// What a held agent at another place was answered. It gets that again, unless the status is now in the binding's `retry_on`.
    pub earlier_response: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deadline {
    /// So many seconds after the call reaches the resource's place.
    After(f64),
    /// By the steady clock of that place.
    At(Timestamp),
}

impl Timing {
    /// Two values of `not_before` that have always passed, so that any release can store them. Each marks a call that
    /// `--ask-again` makes again after a response that may have been to a repeat. With the second, it is known to have been.
    pub const AFTER_A_RESPONSE: Timestamp = Timestamp(0);
    pub const AFTER_A_LOST_ANSWER: Timestamp = Timestamp(1);
}

/// The released struct has no list of options, so a timing is in a last variant of the request.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Call")]
struct StoredCall {
    launch: LaunchKey,
    agent: AgentId,
    is_interruptible: bool,
    resource: Name,
    key: u128,
    request: StoredRequest,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "OutsideRequest")]
enum StoredRequest {
    Http(HttpRequest),
    Sql(Statement),
    Transaction(Isolation),
    Timed(OutsideRequest, Timing),
}

impl From<Call> for StoredCall {
    fn from(call: Call) -> StoredCall {
        let Call { launch, agent, is_interruptible, resource, key, request, timing } = call;
        let request = match request {
            request if timing != Timing::default() => StoredRequest::Timed(request, timing),
            OutsideRequest::Http(it) => StoredRequest::Http(it),
            OutsideRequest::Sql(it) => StoredRequest::Sql(it),
            OutsideRequest::Transaction(it) => StoredRequest::Transaction(it),
        };
        StoredCall { launch, agent, is_interruptible, resource, key, request }
    }
}

impl From<StoredCall> for Call {
    fn from(stored: StoredCall) -> Call {
        let StoredCall { launch, agent, is_interruptible, resource, key, request } = stored;
        let (request, timing) = match request {
            StoredRequest::Http(it) => (OutsideRequest::Http(it), Timing::default()),
            StoredRequest::Sql(it) => (OutsideRequest::Sql(it), Timing::default()),
            StoredRequest::Transaction(it) => (OutsideRequest::Transaction(it), Timing::default()),
            StoredRequest::Timed(request, timing) => (request, timing),
        };
        Call { launch, agent, is_interruptible, resource, key, request, timing }
    }
}

/// A call on its way to the place whose resource it uses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallLetter {
    pub reply_to: Address,
    pub call: Arc<Call>,
}

impl Call {
    pub fn size_bytes(&self) -> usize {
        let earlier_bytes = self.timing.earlier_response.as_ref().map_or(0, Bytes::len);
        sizes::OUTSIDE_CALL + request_bytes(&self.request) + earlier_bytes
    }

    /// Its deadline, once it has reached the resource's place.
    pub fn due(&self) -> Option<Timestamp> {
        if let Some(Deadline::At(due)) = self.timing.deadline { Some(due) } else { None }
    }

    /// Whether an attempt may change something outside, so that a record must first say that it is being made.
    pub fn needs_marks(&self) -> bool {
        matches!(&self.request, OutsideRequest::Http(it) if it.method != "GET")
    }

    /// Whether it is on a database, and its deadline must not wait for a fence unless a commit may have been sent.
    pub fn is_timed_transaction(&self) -> bool {
        !matches!(self.request, OutsideRequest::Http(_)) && self.timing.deadline.is_some()
    }
}
