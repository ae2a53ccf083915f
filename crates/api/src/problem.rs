//! Errors as the API gives them: a stable code, what happened, and what to do next.
//!
//! One table says everything about each code, and the OpenAPI document is made from it. Within `/v1`
//! a code may be added, but never renamed, removed or given another status.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    pub code: Code,
    /// What happened. Unlike the code, it may change.
    pub message: String,
    /// What to do next.
    pub remedy: String,
}

/// The body of every response that is not a success.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Refusal {
    pub error: Problem,
}

macro_rules! codes {
    ($($(#[$attribute:meta])? $code:ident, $status:literal, $meaning:literal, $remedy:literal;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum Code {
            $(#[doc = $meaning] $(#[$attribute])? $code,)*
        }

        impl Code {
            pub const ALL: &[Code] = &[$(Code::$code),*];

            pub fn http_status(self) -> u16 {
                match self { $(Code::$code => $status,)* }
            }

            pub fn meaning(self) -> &'static str {
                match self { $(Code::$code => $meaning,)* }
            }

            pub fn remedy(self) -> &'static str {
                match self { $(Code::$code => $remedy,)* }
            }
        }
    };
}

codes! {
    Invalid, 400, "The request is malformed, or cannot be carried out. Nothing was done.",
        "correct the input, and send it again";
    Unauthorized, 401, "The token is missing, wrong, revoked or expired.",
        "use the operator's token, or one from `waypoint token create`";
    Forbidden, 403, "The token's role or tables do not allow this.",
        "ask the cluster's operator";
    NoSuchRoute, 404, "The API has no such path, or not with this method.",
        "see docs/api.md for the methods and paths";
    NoSuchPlace, 404, "The cluster has no place of that name.",
        "`waypoint status` lists the places";
    NoSuchTable, 404, "The place has no table of that name.",
        "create it with `waypoint table create`";
    NoSuchRow, 404, "The table has no row with that key.",
        "check the place and the key";
    NoSuchBatch, 404, "Nothing has been launched under that batch's name. Nothing was done.",
        "`waypoint batches` lists the batches";
    NoSuchLaunch, 404, "The batch has no launch with that id.",
        "check the batch and the id";
    UnknownProgram, 409, "No node that answered has the program. Upload it again.",
        "upload the program to this node, and try again";
    StillRunning, 409, "The batch cannot be forgotten yet.",
        "wait for the batch to end, or cancel it";
    NotHeld, 409, "The launch has no held agent, or none with that error.",
        "`waypoint inspect` shows what it is doing";
    Conflict, 409, "The id has been launched with another first place, other arguments or labels, or other source. Nothing was done.",
        "give it another id, or use another batch";
    NodesBehind, 409, "A node is down, or runs an earlier release, so the upgrade was not finalized.",
        "start those nodes with the new release, or remove them";
    ResourceUnusable, 409, "The node cannot use the service or the database. Nothing was bound.",
        "correct the binding, or start the resource; `--no-check` binds it all the same";
    LaunchEnded, 409, "The launch's `main` has ended, so it was not sent the message.",
        "`waypoint inspect` shows how it ended";
    LeaseExpired, 409, "A launcher has not finished, so a reader may lack outcomes. To a launcher: it has been closed.",
        "repeat that `waypoint launch`, or give it up with `waypoint close`, and then read the results again";
    UnexpectedCount, 409, "The batch has another number of outcomes than the reader expected.",
        "check the number, and that the batch has been sent all of its input";
    Superseded, 409, "A later write of the session has applied, or the table has been created again.",
        "number a session's writes upwards, and send one at a time";
    StaleCursor, 409, "A home has gone back to an earlier state, and has lost outcomes that the reader has had.",
        "read the results again from the start";
    WouldReopen, 409, "No other place knows the names of the closed batches, so the place was not declared lost.",
        "bring the place back, or give up those names too with --force";
    StillServing, 409, "The place still serves, so it was not declared lost.",
        "close it with `waypoint place retire`, which loses nothing, or give it up with --force";
    HoldsRows, 409, "The place cannot retire, or the table be dropped, without deleting rows.",
        "move and delete the rows, or give `--drop-tables`, which saves them to files first";
    HoldsResults, 409, "The place has more results than it can hand to a successor.",
        "read the largest batches' results, and `waypoint forget` them first";
    OutcomeUnknown, 409, "A write without `once` was not answered. **It may have applied, or may yet apply.**",
        "do not repeat it unless it is safe to apply twice; a write with `once` can always be repeated";
    Forgotten, 410, "The batch has been forgotten, and its name cannot be used again.",
        "use another name for the batch";
    SessionExpired, 410, "Whether the write applied cannot be known.",
        "read the rows to see whether the write applied";
    AnswersGone, 410, "**The write has applied,** but its answers are no longer kept.",
        "go on with the session's next write, and read the rows if you need their values";
    PlaceLost, 410, "A place that held some of the batch's launches has been declared lost.",
        "repeat the original launch, which runs nothing twice and gives every lost launch an outcome";
    PlaceRetired, 410, "The place has retired or is lost, and its tables are gone.",
        "`waypoint status` lists the places that remain";
    BackupGone, 410, "The backup has ended, or this replica no longer has its copy for it.",
        "read another replica, or begin a new backup";
    ConditionFailed, 412, "A condition on a row does not hold. Nothing was done.",
        "read the row again, and decide from its current value";
    TooLarge, 413, "A body, a value or a list is over its limit. Nothing was done.",
        "send less at a time";
    WrongCluster, 421, "The request names a cluster that is not this node's.",
        "use this cluster's directory, or stop the other cluster";
    Busy, 429, "Nothing was done, for lack of room.",
        "try again after a pause";
    Unavailable, 503, "A place did not answer in time. **The request may yet take effect.**",
        "try again, at any node; `waypoint status` shows what is down";
    // A client also reads a code that is newer than its build as this one.
    #[serde(other)]
    Internal, 500, "A fault in Waypoint.",
        "please report this, with the node's log";
}

impl Problem {
    pub fn new(code: Code, message: impl Into<String>) -> Problem {
        Problem { code, message: message.into(), remedy: code.remedy().to_owned() }
    }

    pub fn no_such_batch(name: &str) -> Problem {
        Problem::new(Code::NoSuchBatch, format!("there is no batch `{name}`"))
    }

    pub fn no_such_place(name: &str) -> Problem {
        Problem::new(Code::NoSuchPlace, format!("there is no place `{name:.80}`"))
    }
}

impl Code {
    /// Whether the same request may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self, Code::Busy | Code::Unavailable)
    }
}
