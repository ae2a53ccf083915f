//! The reasons why a call gives up. Most calls wait for a node or a place that is down, and do not
//! fail. Only the inspection calls fail if no node answers.

use crate::api::{Code, Problem};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The cluster's directory cannot be used.
    #[error("{0}")]
    Directory(String),
    /// A backup cannot be written or read for now.
    #[error("{0}")]
    Backup(String),
    /// The request cannot succeed, as a node or the client's own checks found.
    #[error("{}: {}", .0.message, .0.remedy)]
    Refused(#[from] Problem),
    /// An inspection call found that no node answers.
    #[error(
        "no node of the cluster answers: start its nodes (`waypoint status` names them), or check the network"
    )]
    NoNodeAnswers,
    /// An item of an input stream is invalid. The items before it have taken effect.
    #[error("line {number}: {problem}")]
    BadLine {
        /// The item's position in the input, counted from 1.
        number: u64,
        problem: Problem,
    },
}

impl Error {
    pub fn code(&self) -> Option<Code> {
        match self {
            Error::Directory(_) => None,
            Error::NoNodeAnswers | Error::Backup(_) => Some(Code::Unavailable),
            Error::Refused(problem) | Error::BadLine { problem, .. } => Some(problem.code),
        }
    }

    /// Whether the caller asked for something wrong, as opposed to the work having failed.
    pub fn is_bad_input(&self) -> bool {
        use Code::{
            Conflict, HoldsResults, HoldsRows, Internal, LeaseExpired, PlaceLost, ResourceUnusable,
            SessionExpired, StaleCursor, StillRunning, StillServing, Superseded, Unavailable,
            UnexpectedCount, WouldReopen,
        };
        !matches!(
            self.code(),
            Some(
                StillRunning
                    | ResourceUnusable
                    | SessionExpired
                    | Code::AnswersGone
                    | Code::NotHeld
                    | Code::ConditionFailed
                    | Superseded
                    | StaleCursor
                    | Conflict
                    | LeaseExpired
                    | UnexpectedCount
                    | PlaceLost
                    | HoldsRows
                    | StillServing
                    | WouldReopen
                    | HoldsResults
                    | Internal
                    | Unavailable
            )
        )
    }
}

impl From<waypoint_config::Error> for Error {
    fn from(error: waypoint_config::Error) -> Error {
        match error {
            waypoint_config::Error::Store(message) => Error::Backup(message),
            other => Error::Directory(other.to_string()),
        }
    }
}
