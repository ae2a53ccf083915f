//! What an agent asks of its host, and what the host can answer.
//!
//! Handles are bytes that the host chose. A *parcel* is one captured value, which only a machine
//! running the same program can open. Table values are JSON text.

use bytes::Bytes;
use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use super::exact_sum::{EXACTLY, exact_sum, survives_as_float};
use crate::library::number::DECIMAL_DIGITS_MAX;
use crate::types::Type;

/// Each says what answers it. [`Answer::Error`] can answer any.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// `Text`: the place's name.
    Here,
    /// `Json`: the sorted names of the open places.
    Places,
    /// `Number`: seconds since 1970.
    Now,
    /// `Number`: seconds on a clock that never jumps, even at a hop. Only differences mean anything.
    SteadyClock,
    /// `Bytes`: so many random ones.
    Random { bytes: usize },
    /// A call on a table of this place, by a `rebind` handle.
    Table { name: String, operation: TableOperation },
    /// `Bytes`: the handle for a new boundary inside this machine.
    NewHandle,
    /// `Bytes`: the handle of a new agent or server at this place, made by `Machine::spawn`.
    Spawn { task: Bytes, is_server: bool },
    /// `Done`.
    Send { to: Bytes, message: Bytes },
    /// `Done`. A server has this for the caller of the call that it last took.
    Reply { reply: Bytes },
    /// `Done` if the name is bound here to something outside the cluster, and otherwise `Missing`.
    IsBound { name: String },
    /// `Done`. That agent is to be cancelled, but not its children.
    Cancel { agent: Bytes },
    /// `Done`. The host stops the agent instead, if its cluster cannot have this feature of format 15 yet.
    NeedUpgrade { feature: String },

    // The rest are waits: each ends a step.
    /// `Refused` here. Or `Arrived` there, and `Departed` here if a caller stays behind.
    /// `is_patient` means that it will ask again for as long as the place is full, and do nothing else.
    Go { place: String, is_patient: bool },
    /// `Done`.
    Sleep { seconds: f64 },
    /// `Done`, at about that time of day.
    SleepUntil { seconds_since_1970: f64 },
    /// `Parcel`: the next message. `Missing` once the time is up.
    Receive { timeout_seconds: Option<f64> },
    /// `Parcel`, or `Json` for the launch's first agent: its value. Or [`Failure::answer`](super::Failure::answer).
    /// `Missing` once the time is up.
    Join { agent: Bytes, timeout_seconds: Option<f64> },
    /// `Parcel`: the server's reply.
    Call { server: Bytes, call: Bytes },
    /// `Parcel`: the next call for this server.
    TakeCall,
    /// A call on a table of any place, by a `resource` handle.
    RemoteTable { place: String, name: String, operation: TableOperation },
    /// A call on what the name is bound to at that place, or else at this one.
    Outside {
        place: Option<String>,
        name: String,
        request: Box<super::OutsideRequest>,
        deadline_seconds: Option<f64>,
    },
    /// `Done`, or the `Json` of an error. It ends a step only if the transaction commits.
    EndTransaction { commits: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableOperation {
    /// `Done`, if there is such a table.
    Check,
    /// `Json`, or `Missing`.
    Get {
        key: String,
    },
    /// `Done`.
    Put {
        key: String,
        value: String,
    },
    /// `Json`: the sum, by [`add_json`].
    Add {
        key: String,
        amount: String,
    },
    /// `Done`.
    Delete {
        key: String,
    },
    /// `Rows`. A client gets `Json`: an array of `[key, value]`.
    Scan {
        prefix: String,
        after: Option<String>,
        limit: Option<u64>,
    },
    Clause {
        key: String,
        clause: Box<super::Clause>,
    },
    /// `Rows`. Like a scan, but the host may end it after any row, to bound its size. Version 14 has added it.
    Page {
        prefix: String,
        after: Option<String>,
        limit: Option<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Missing,
    Number(f64),
    Text(String),
    Json(String),
    Bytes(Bytes),
    Parcel(Bytes),
    Arrived,
    Refused(RefusalReason),
    /// The innermost boundary has been accepted elsewhere: its caller goes on.
    Departed,
    /// The innermost boundary has ended or failed, or is to be dropped: its caller goes on.
    Ended,
    /// Raises in the agent.
    Error(Problem, String),
    /// The joined agent has failed with this message, and left this [`Failure::parting`](super::Failure::parting).
    Failed(String, Bytes),
    /// Like `Ended`, but `Cancelled` is raised in the caller, with this message.
    Unwound(String),
    Rows(std::sync::Arc<super::Rows>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalReason {
    Full,
    Retired,
    Unknown,
    TooLarge,
}

impl RefusalReason {
    pub fn name(self) -> &'static str {
        match self {
            RefusalReason::Full => "full",
            RefusalReason::Retired => "retired",
            RefusalReason::Unknown => "unknown",
            RefusalReason::TooLarge => "too_large",
        }
    }
}

/// The exceptions that a host can raise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Problem {
    NoSuchResource,
    AgentFailed,
    Deadlock,
    Gone,
    TypeError,
    ValueError,
    Cancelled,
    ConditionFailed,
    RuntimeError,
    /// It needs format 15.
    TimeoutError,
}

impl Problem {
    pub(super) fn class(self) -> Type {
        match self {
            Problem::NoSuchResource => Type::NoSuchResource,
            Problem::AgentFailed => Type::AgentFailed,
            Problem::Deadlock => Type::Deadlock,
            Problem::Gone => Type::Gone,
            Problem::TypeError => Type::TypeError,
            Problem::ValueError | Problem::ConditionFailed => Type::ValueError,
            Problem::RuntimeError => Type::RuntimeError,
            Problem::Cancelled => Type::Cancelled,
            Problem::TimeoutError => Type::TimeoutError,
        }
    }
}

/// The value with which the innermost boundary ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The result of `main`.
    Json(String),
    Parcel(Bytes),
}

/// A larger row could not be dumped and loaded again.
pub const ROW_BYTES_MAX: usize = 33 << 20;

/// The most that a row takes in a dump. A byte of the key can take six when it is escaped, and so can
/// each letter of the value that would steer a terminal.
pub fn row_bytes(key: &str, json: &str) -> usize {
    let steers = |letter: &char| matches!(letter, '\u{80}'..='\u{9f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    let growth = match json.is_ascii() {
        true => 0,
        false => json.chars().filter(steers).map(|letter| 6 - letter.len_utf8()).sum(),
    };
    6 * key.len() + json.len() + growth
}

/// The sum of two JSON numbers as Python would add them, for a table's `add`. They are added as decimals if `right` starts with
/// a mark that no JSON does, or if `left` has digits that a float would lose.
pub fn add_json(left: &str, right: &str) -> Result<String, (Problem, String)> {
    let (right, is_exact) = right.strip_prefix(EXACTLY).map_or((right, false), |it| (it, true));
    let is_number =
        |text: &str| text.starts_with(|first: char| first == '-' || first.is_ascii_digit());
    let not_a_number = || (Problem::TypeError, "only a number can be added to".to_owned());
    let too_large = || (Problem::ValueError, "the sum is too large for JSON".to_owned());
    if !is_number(left) || !is_number(right) {
        return Err(not_a_number());
    }
    if left.len().max(right.len()) > DECIMAL_DIGITS_MAX + 1 {
        return Err(too_large());
    }
    if let (Ok(left), Ok(right)) = (left.parse::<BigInt>(), right.parse::<BigInt>()) {
        let sum = (left + right).to_string();
        let digits = sum.trim_start_matches('-').len();
        return if digits <= DECIMAL_DIGITS_MAX { Ok(sum) } else { Err(too_large()) };
    }
    let float = |text: &str| text.parse::<f64>().map_err(|_| not_a_number());
    let sum = float(left)? + float(right)?;
    if !sum.is_finite() {
        return Err(too_large());
    }
    if is_exact || !survives_as_float(left, float(left)?) {
        return exact_sum(left, right).ok_or_else(too_large);
    }
    Ok(ryu::Buffer::new().format_finite(sum).to_owned())
}
