//! Errors as the API gives them: a stable code, what happened, and what to do next.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    pub code: Code,
    pub message: String,
    pub remedy: String,
}

/// The body of every response that is not a success.
#[derive(Debug, Serialize, Deserialize)]
pub struct Refusal {
    pub error: Problem,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request is malformed, or cannot be carried out as it stands.
    Invalid,
    TooLarge,
    /// The bearer token is missing, wrong or revoked.
    Unauthorized,
    /// The token is good, but not for this.
    Forbidden,
    /// The request names a cluster that is not this node's.
    WrongCluster,
    NoSuchRoute,
    NoSuchPlace,
    NoSuchTable,
    NoSuchRow,
    NoSuchLaunch,
    /// This node does not have the program.
    UnknownProgram,
    /// The batch has been forgotten.
    Forgotten,
    /// The batch cannot be forgotten yet.
    StillRunning,
    /// Whether the write applied cannot be known.
    SessionExpired,
    /// The place that held some of the batch's launches has been declared lost.
    PlaceLost,
    /// The place has retired, or has been declared lost, and has no tables.
    PlaceRetired,
    /// The place cannot retire without dropping them.
    HoldsRows,
    /// The place has more of them than it can hand to a successor.
    HoldsResults,
    /// A later write of the session has applied.
    Superseded,
    /// Nothing was done, for lack of room.
    Busy,
    /// A place did not answer in time. The request may yet take effect.
    Unavailable,
    /// A fault in Waypoint, or a code that is newer than this build.
    #[serde(other)]
    Internal,
}

impl Problem {
    pub fn new(code: Code, message: impl Into<String>) -> Problem {
        Problem { code, message: message.into(), remedy: code.remedy().to_owned() }
    }

    pub fn no_such_place(name: &str) -> Problem {
        Problem::new(Code::NoSuchPlace, format!("there is no place `{name:.80}`"))
    }
}

impl Code {
    pub fn http_status(self) -> u16 {
        match self {
            Code::Invalid => 400,
            Code::Unauthorized => 401,
            Code::Forbidden => 403,
            Code::NoSuchRoute
            | Code::NoSuchPlace
            | Code::NoSuchTable
            | Code::NoSuchRow
            | Code::NoSuchLaunch => 404,
            Code::UnknownProgram
            | Code::StillRunning
            | Code::Superseded
            | Code::HoldsRows
            | Code::HoldsResults => 409,
            Code::Forgotten | Code::SessionExpired | Code::PlaceLost | Code::PlaceRetired => 410,
            Code::TooLarge => 413,
            Code::WrongCluster => 421,
            Code::Busy => 429,
            Code::Internal => 500,
            Code::Unavailable => 503,
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self, Code::Busy | Code::Unavailable)
    }

    fn remedy(self) -> &'static str {
        match self {
            Code::Invalid => "correct the input, and send it again",
            Code::TooLarge => "send less at a time",
            Code::Unauthorized => "use the operator's token, or one from `waypoint token create`",
            Code::Forbidden => "ask the cluster's operator",
            Code::WrongCluster => "use this cluster's directory, or stop the other cluster",
            Code::NoSuchRoute => "see docs/api.md for the methods and paths",
            Code::NoSuchPlace => "`waypoint status` lists the places",
            Code::NoSuchTable => "create it with `waypoint table create`",
            Code::NoSuchRow => "check the place and the key",
            Code::NoSuchLaunch => "check the batch and the id",
            Code::UnknownProgram => "upload the program to this node, and try again",
            Code::Forgotten => "use another name for the batch",
            Code::StillRunning => "wait for the batch to end, or cancel it",
            Code::SessionExpired => "read the rows to see whether the write applied",
            Code::PlaceLost => {
                "check the depots' tables, and launch what is missing in a new batch"
            }
            Code::PlaceRetired => "`waypoint status` lists the places that remain",
            Code::HoldsRows => "move and delete the rows, or give `--drop-tables`",
            Code::HoldsResults => {
                "read the largest batches' results, and `waypoint forget` them first"
            }
            Code::Superseded => "number a session's writes upwards, and send one at a time",
            Code::Busy => "try again after a pause",
            Code::Unavailable => "try again, at any node; `waypoint status` shows what is down",
            Code::Internal => "please report this, with the node's log",
        }
    }
}
