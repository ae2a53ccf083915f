//! Looking at work under way: batches, one launch's agents, and the longest waits.
//!
//! Each answer is gathered from the places that answered in time. `unreachable` names the rest, and
//! unless it is empty, every count is only a lower bound and the answer has an `error`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Cause, Frame, Memory, Outcome, Path, Problem, Report, Resource};

/// Batches that have not been forgotten, by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Batches {
    pub batches: Vec<BatchProgress>,
    /// There may be more: ask again with this as `after`.
    pub next: Option<String>,
    pub unreachable: Vec<String>,
    /// Why the answer is not whole, if it is not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchProgress {
    pub name: String,
    /// The sum of the next four.
    pub acknowledged: u64,
    /// It includes those that have yet to start.
    pub running: u64,
    pub held: u64,
    pub done: u64,
    pub failed: u64,
    /// How many agents other than `main` have failed, in launches that run or have ended.
    #[serde(default)]
    pub failed_children: u64,
    /// When its first launch was recorded, in seconds since 1970.
    pub began: f64,
    /// From then until now, or until its last launch ended if none is running.
    pub seconds: f64,
    /// A home that was declared lost may have had launches of it, which are not counted.
    pub partly_lost: bool,
    /// How many of its launchers are still sending.
    pub launchers_sending: u64,
    /// How many have failed or fallen silent, and have been neither repeated nor closed.
    pub launchers_stopped: u64,
}

/// A batch's failures by their cause, and some of its failed launches, earliest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Failures {
    /// How many there are in all.
    pub failed: u64,
    pub failures: Vec<FailedLaunch>,
    /// How many launches are held.
    pub held: u64,
    /// The commonest first.
    pub groups: Vec<FailureGroup>,
    /// How many agents other than `main` have failed. One that was only cancelled is not counted.
    #[serde(default)]
    pub failed_children: u64,
    /// Some of those, with the children of launches that still run first.
    #[serde(default)]
    pub children: Vec<FailedChild>,
    /// The error of the plan that was to fill a tick's batch, until the batch is closed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plan_error: Option<String>,
    pub unreachable: Vec<String>,
    /// Why the answer is not whole, if it is not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

/// All the agents that have failed, or are held, with one type of error at one line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailureGroup {
    /// It is `(others)` for the causes beyond the 256 that one home tells apart.
    #[serde(rename = "type")]
    pub kind: String,
    /// These three are null if no line of the program was running.
    pub file: Option<String>,
    pub line: Option<u32>,
    pub function: Option<String>,
    /// The sum of the next three.
    pub count: u64,
    /// How many launches have failed so.
    pub failed: u64,
    pub failed_children: u64,
    /// How many agents are held.
    pub held: u64,
    pub example: FailedLaunch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailedLaunch {
    pub id: String,
    #[serde(rename = "type")]
    pub kind: String,
    /// Only its start.
    pub message: String,
    pub place: String,
}

/// An agent other than `main` that has failed. Its launch may still succeed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailedChild {
    pub batch: String,
    /// That of its launch.
    pub id: String,
    /// Eight hex digits, which two of very many children may share.
    pub agent: String,
    #[serde(rename = "type")]
    pub kind: String,
    /// Only its start.
    pub message: String,
    pub place: String,
    /// Whether its launch is still running.
    pub running: bool,
}

/// One launch, as its home and the places saw it, each at its own moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Inspection {
    pub batch: String,
    pub id: String,
    pub status: LaunchStatus,
    /// It is unknown if neither the home nor the registrar answers. The launch may then not exist.
    pub home: Option<String>,
    /// It has been cancelled or has failed, and its agents are unwinding or being killed.
    pub stopping: bool,
    /// `main` comes first, and then those that most need attention.
    pub agents: Vec<Agent>,
    /// How many more agents it has: too many to list, on the move, or where nobody answers.
    pub unlisted: u64,
    /// The program's own files, while it runs.
    pub sources: Vec<SourceFile>,
    /// While it runs: the reports on the first few of its agents that have failed. Afterwards they are
    /// all in `outcome`.
    #[serde(default)]
    pub failures: Vec<Report>,
    /// How many more of its agents have failed.
    #[serde(default)]
    pub unlisted_failures: u64,
    pub outcome: Option<Outcome>,
    pub unreachable: Vec<String>,
    /// Why the answer is not whole, if it is not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LaunchStatus {
    Running,
    /// `outcome` has the reports on the agents that are held.
    Held,
    Done,
    Failed,
    /// Its home does not answer.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Agent {
    /// `main`, or eight hex digits. It has sixteen if another agent has the same eight.
    pub id: String,
    /// Whether it serves a `ref`.
    pub server: bool,
    /// For one in doubt, the source. For a launch that has not started, its home.
    pub place: String,
    pub hops: u64,
    pub wait: Wait,
    /// Outermost first, as of its last wait. Empty before its first step, and for all but the first few
    /// agents of a place: ask for one by `agent`.
    pub frames: Vec<Frame>,
    /// Always false. Earlier releases set it if the frames could be out of date.
    pub stale: bool,
    pub path: Path,
    /// The size of its saved state.
    pub bytes: u64,
    pub memory: Option<Memory>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SourceFile {
    pub file: String,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Wait {
    pub cause: Cause,
    /// The place that it waits for, if any.
    pub towards: Option<String>,
    /// The HTTP service or the database of that place that it waits for, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resource: Option<String>,
    /// How long it has waited, if that is known.
    pub seconds: Option<f64>,
    /// The same as a time, in seconds since 1970.
    pub since: Option<f64>,
    /// It may have begun earlier, under another leader.
    pub at_least: bool,
    /// Until its timer or its timeout.
    pub seconds_left: Option<f64>,
    /// How many times in a row it has been refused.
    pub refusals: u64,
    /// All of this in a few words, such as "in doubt towards depot-3 for 4m 10s".
    pub text: String,
}

/// The waits that have lasted longer than `older_than` seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Stuck {
    pub older_than: f64,
    /// Those that need attention come first. Then they are in the order of [`Cause`], longest first.
    pub groups: Vec<WaitGroup>,
    /// The places at which most work queues, however short its waits. The longest queue is first.
    #[serde(default)]
    pub queues: Vec<Queue>,
    /// The nodes that have so little room that places refuse launches.
    #[serde(default)]
    pub shortages: Vec<Shortage>,
    /// Some failed children of launches that still run, whose other agents may be waiting for them.
    #[serde(default)]
    pub failed_children: Vec<FailedChild>,
    pub unreachable: Vec<String>,
    /// Why the answer is not whole, if it is not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

/// The agents that wait for one place, wherever they are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Queue {
    pub place: String,
    /// The sum of the next five.
    pub agents: u64,
    /// Those that are taking a step there, or are in line for one.
    pub running: u64,
    /// Those whose hop to it has no verdict yet, or that wait for room there.
    pub arriving: u64,
    /// Launches that wait to start there.
    pub starting: u64,
    /// Those that wait for one of its outside resources.
    pub outside: u64,
    /// Those that wait for its tables, or for it as their launch's home.
    pub other: u64,
    /// The longest of their waits.
    pub seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Shortage {
    pub node: String,
    pub lacks: Resource,
    /// The places that refuse launches for that reason.
    pub places: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WaitGroup {
    /// The longest of its waits. `towards` is null if it stands for several places.
    pub wait: Wait,
    /// What they have in common, such as "in doubt towards depot-3".
    pub title: String,
    pub count: u64,
    /// Whether the cluster holds them up, rather than their own programs.
    pub needs_attention: bool,
    /// What is wrong with the outside resource that they wait for, if anything is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trouble: Option<String>,
    /// What an operator can do.
    pub advice: Option<String>,
    /// Longest first.
    pub examples: Vec<Waiting>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Waiting {
    pub batch: String,
    pub id: String,
    pub place: String,
    pub seconds: f64,
    /// For a cancelled launch that is still cleaning up: where one of its agents stands, such as "loan.py, line 7, in main".
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub line: Option<String>,
}

/// A length of time for people, in two units at most.
pub fn describe_seconds(seconds: f64) -> String {
    let whole = seconds as u64;
    match whole {
        0 => format!("{}ms", (seconds * 1e3) as u64),
        1..60 => format!("{whole}s"),
        60..3600 => format!("{}m {}s", whole / 60, whole % 60),
        3600..86_400 => format!("{}h {}m", whole / 3600, whole / 60 % 60),
        _ => format!("{}d {}h", whole / 86_400, whole / 3600 % 24),
    }
}
