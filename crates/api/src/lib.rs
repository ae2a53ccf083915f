//! What goes over HTTP, as `docs/api.md` describes it. The server and the client share these types
//! and their checks, so the client can refuse bad input before it sends any.

mod backup;
mod cursors;
mod finding;
mod founding;
mod inspect;
mod json;
mod launch;
mod launcher;
mod launcher_watch;
mod lines;
mod lost;
mod members;
mod names;
mod outcome;
mod overview;
mod problem;
mod resource;
mod retire;
mod retry;
mod schedule;
mod send;
mod status;
mod table;
mod token;
mod trace;
mod upgrade;

use std::borrow::Borrow;

pub use backup::{BackupCut, Loaded, PieceHead};
pub use cursors::{Cursors, extend_checksum};
pub use finding::{Awaited, History, ListLine, ListedLaunch, Search, Visit, spell, word};
pub use founding::{Found, Founding};
pub use inspect::{
    Agent, BatchProgress, Batches, FailedChild, FailedLaunch, FailureGroup, Failures, Inspection,
    LaunchStatus, Queue, Shortage, SourceFile, Stuck, Wait, WaitGroup, Waiting, describe_seconds,
};
pub use json::{Json, from_slice};
pub use launch::{
    BatchName, Compiled, Homes, Launch, Launches, Limits, SourceDirectory, SourceFiles, Upload,
    Uploaded, Verdict, pause_between_lists_of_homes,
};
pub use launcher::{
    Attempt, Close, ClosedLaunchers, LastBeat, LauncherReport, LauncherStanding, LauncherTag,
    Launchers, ReportedState, Settle, Settlement, UnfinishedLauncher, UnfinishedState,
    check_expected,
};
pub use launcher_watch::{LauncherSource, LauncherWatch, SILENCE_MAX};
pub use lines::Lines;
pub use lost::{DeclareLost, Loss, Losses, awaited_outcomes};
pub use members::{AtRisk, Halts, NewPlace, Removal, Remove};
pub use names::{check_new_name, look_alike};
pub use outcome::{
    Cursor, Ending, Fault, Frame, Holder, Leftover, LeftoverKind, Leftovers, Memory, Outcome, Page,
    Path, Progress, Read, Report, State, Until,
};
pub use overview::{NodeHealth, NodeOverview, Overview, PlaceHealth, PlaceOverview, Sample};
pub use problem::{Code, Problem, Refusal};
pub use resource::{Binding, BoundResource, BoundResources};
pub use retire::{Retire, Retirement};
pub use retry::{Retried, Retry, RetryRefusal};
pub use schedule::{Overlap, RunStatus, Schedule, ScheduleRun, Schedules, SetSchedule};
pub use send::{Message, SendOnce};
pub use status::{Capacity, Condition, NodeStatus, PlaceStatus, Status, Totals, Usage};
pub use table::{
    Answer, Answers, Once, Operation, Row, RowPage, Session, TableGeneration, TableSize, Tables,
    Transaction,
};
pub use token::{
    AuditEntry, AuditLog, Bearer, DEFAULT_CEILINGS, Grant, Identity, ListedToken, OnwardPass,
    OnwardPasses, Proofs, RevokedToken, Role, Spread, Tokens, full_batch_name, owner_of_batch,
};
pub use trace::{Happening, Note, Site, Trace};
pub use upgrade::Finalized;
pub use waypoint_place::outside::Divergence;
pub use waypoint_place::{Cause, OnFailure, Progression, Resource, Tracing};

/// Names the cluster that a request is meant for. Optional.
pub const CLUSTER_HEADER: &str = "waypoint-cluster";
/// In a request to create or drop a table: its [`TableGeneration`] before the first try. Optional.
pub const GENERATION_HEADER: &str = "waypoint-generation";
/// In a request to accept a loss: the [`Halts::starts`] before the first try. Optional.
pub const STARTS_HEADER: &str = "waypoint-starts";
/// How many seconds a node may wait for a place before it answers `unavailable`. Optional.
pub const TIMEOUT_HEADER: &str = "waypoint-timeout";
/// The session that orders a binding or an unbinding. It is a header because nodes of protocol 13 refuse an unknown parameter.
pub const SESSION_HEADER: &str = "waypoint-session";
/// How many nodes the client's map lists, removed ones included. Optional.
pub const NODES_HEADER: &str = "waypoint-nodes";
/// The signature of `ca.key` on the request's token, for a node that cannot tell whether that has been revoked. Optional.
pub const COUNTERSIGNATURE_HEADER: &str = "waypoint-countersignature";
/// In a response: the version of the cluster map that its node has.
pub const MAP_HEADER: &str = "waypoint-map";
/// In a response, and perhaps in a request: the version of the protocol that its sender speaks.
pub const PROTOCOL_HEADER: &str = "waypoint-protocol";

/// Of a batch, a launch or a table. Each hop carries the first two.
pub const NAME_BYTES_MAX: usize = 256;
/// Of a launch's arguments, or of a row.
pub const VALUE_BYTES_MAX: usize = waypoint_machine::ROW_BYTES_MAX;
pub const BODY_BYTES_MAX: usize = 40 << 20;
/// The most that a compiled upload can carry in Base64. A program of source is held to the same.
pub const PROGRAM_BYTES_MAX: usize = BODY_BYTES_MAX / 4 * 3;
/// Of launches or operations in one request.
pub const ITEMS_MAX: usize = 16_384;
/// Of those that one message lists.
const NAMES_SHOWN_MAX: usize = 5;

/// Such as "n0, n1, n2, n3, n4 and 7 more".
pub fn name_some(names: &[impl Borrow<str>]) -> String {
    match names.split_at_checked(NAMES_SHOWN_MAX) {
        Some((shown, rest @ [_, ..])) => format!("{} and {} more", shown.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// `what` is how a message would call it, such as "a batch's name".
pub fn check_name(what: &str, name: &str) -> Result<(), Problem> {
    if name.is_empty() || name.len() > NAME_BYTES_MAX {
        let message = format!("{what} must have 1 to {NAME_BYTES_MAX} bytes, not {}", name.len());
        return Err(Problem::new(Code::Invalid, message));
    }
    Ok(())
}

fn check_size(what: &str, bytes: usize) -> Result<(), Problem> {
    if bytes > VALUE_BYTES_MAX {
        let message = format!("{what} may have {VALUE_BYTES_MAX} bytes at most, not {bytes}");
        return Err(Problem::new(Code::TooLarge, message));
    }
    Ok(())
}

/// Reads one JSON object. Left to itself, serde would also take an array of the fields.
pub fn parse_object<T: serde::de::DeserializeOwned>(text: &[u8]) -> Result<T, Problem> {
    let invalid = |message| Err(Problem::new(Code::Invalid, message));
    match json::without_mark(text).trim_ascii_start().first() {
        Some(b'{') => {}
        Some(b'[') => {
            return invalid(
                "expected a JSON object, not an array: `jq -c '.[]'` makes a line of each item",
            );
        }
        _ => return invalid("expected a JSON object"),
    }
    // Input is usually one line of many, and the caller knows which.
    json::from_user(text).map_err(|it| Problem {
        message: it.message.replace(" at line 1 column ", " at column "),
        ..it
    })
}
