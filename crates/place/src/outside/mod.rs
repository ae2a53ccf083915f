//! Resources outside the cluster, as data: what a name is bound to, what an agent may ask of it, and how an attempt
//! to reach it can end. `leader/outside/` has the protocol.

mod binding;
mod history;
mod http;
mod lapse;
mod receipt;
mod response;
mod secrets;
mod sql;
mod stored;

use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, OutsideRequest, Problem};

pub use self::binding::{Binding, Kind, Manners};
pub(crate) use self::binding::{Bindings, Bound};
pub(crate) use self::history::{FormerDatabase, History};
pub use self::http::is_about_the_connection;
pub(crate) use self::lapse::Lapse;
pub(crate) use self::receipt::{BlockStart, input_bytes};
pub use self::receipt::{Divergence, Receipt, Slot, SlotRow, aborts, sql_error};
pub(crate) use self::response::Precedent;
pub use self::response::{ResponseHead, status_of};
pub(crate) use self::sql::{NO_BARE_JSON, takes_bare_json};
pub use self::sql::{may_outlast_a_reset, schema_refusal, without_comments};

/// Of a request, and of its answer. Each is stored in a record.
pub const BYTES_MAX: usize = 16 << 20;

/// A call's number at the place that makes it. Never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CallId(pub u64);

/// One try to reach a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt {
    /// Tells one leader's attempts from another's.
    pub(crate) tenure: u64,
    /// Its highest bit is [`Attempt::ONLY_ONCE`].
    pub(crate) number: u64,
    pub(crate) call: Option<CallId>,
}

impl Attempt {
    /// Says that the binding under which it left was not idempotent. Version 13 has no field for that.
    pub(crate) const ONLY_ONCE: u64 = 1 << 63;

    pub(crate) fn may_be_repeated(self) -> bool {
        self.number & Attempt::ONLY_ONCE == 0
    }
}

/// What the host has to say of an attempt. The texts are for people, and never contain a secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttemptResult {
    /// It has not ended yet.
    UnderWay,
    Answered(Answer),
    /// A probe has connected. Or a request has not left, for lack of [an idle connection](crate::Exchange::expects_connection).
    Reachable,
    /// No connection could be made, so the request has certainly not left.
    Unreachable(String),
    /// The request may have had its effect, but there was no answer.
    Unanswered(String),
    /// A transaction has committed, or its program has rolled it back.
    Ended(Box<Receipt>),
    /// A transaction has certainly not committed, and is to be run again.
    Aborted(String),
    /// The slots that a fence was for, in any order.
    Fenced(Vec<SlotRow>),
    /// The status is in the `retry_on` of the binding under which it left, so it has had no effect. It needs format 15.
    Declined(ResponseHead),
    /// It has not ended yet, and the service may still be sent more of its request. It needs format 16.
    InTransit,
    /// Its request or its commit can be sent as soon as its call is marked. It needs format 16.
    Ready,
}

impl AttemptResult {
    pub fn withdrawn() -> AttemptResult {
        AttemptResult::Unreachable("its leader has withdrawn it".to_owned())
    }

    pub(crate) fn is_final(&self) -> bool {
        !matches!(self, AttemptResult::UnderWay | AttemptResult::InTransit | AttemptResult::Ready)
    }

    pub(crate) fn size_bytes(&self) -> usize {
        match self {
            AttemptResult::Answered(Answer::Bytes(bytes)) => bytes.len(),
            AttemptResult::Ended(receipt) => receipt.size_bytes(),
            AttemptResult::Fenced(rows) => rows.iter().map(|row| row.receipt.len()).sum(),
            _ => 0,
        }
    }
}

pub(crate) fn request_bytes(request: &OutsideRequest) -> usize {
    match request {
        OutsideRequest::Http(it) => it.body.len() + http::head_bytes(it),
        OutsideRequest::Sql(it) => {
            let texts = it.parameters.iter().map(|(_, text)| text.as_ref().map_or(0, String::len));
            it.sql.len() + texts.map(|bytes| crate::common::sizes::MESSAGE + bytes).sum::<usize>()
        }
        OutsideRequest::Transaction(_) => 0,
    }
}

/// The exception for a request that no resource of its kind may be sent, by the rules of that format.
pub(crate) fn check(request: &OutsideRequest, version: u8) -> Result<(), Answer> {
    let value_error = |message| Answer::Error(Problem::ValueError, message);
    if request_bytes(request) > BYTES_MAX {
        return Err(value_error(format!("a request may have {} MiB at most", BYTES_MAX >> 20)));
    }
    match request {
        OutsideRequest::Http(it) => http::check(it).map_err(value_error),
        OutsideRequest::Sql(it) => sql::check(&it.sql, version),
        OutsideRequest::Transaction(_) => Ok(()),
    }
}

pub(crate) fn in_doubt(resource: &str, why: &str) -> Answer {
    Answer::Text(format!("the call to '{resource}' may or may not have had its effect: {why}"))
}

/// The exception for making this request of a table.
pub(crate) fn is_a_table(name: &str, request: &OutsideRequest) -> Answer {
    let message = format!("'{name}' is a table, not {}", Kind::of(request).describe());
    Answer::Error(Problem::TypeError, message)
}
