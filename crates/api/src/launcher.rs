//! What launchers say of themselves, and what readers are told of them.
//!
//! A *launcher* is a client that sends launches to a batch. It reports that it has begun, again every
//! second, and once more when it has finished. A reader of results succeeds only if every launcher has
//! finished or has been closed, so silence can cause a false alarm, but never a false success.
//! `waypoint_place::launchers` describes the protocol.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_place::schedules::PLAN_LAUNCHER;

use super::{Code, Problem, check_name, name_some};

/// Says which launcher has sent some launches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LauncherTag {
    /// The launcher draws it at random.
    #[schema(min_length = 1, max_length = 256)]
    pub id: String,
    /// A launcher repeats the earlier ones of its name. Once it has given a name, it gives no other.
    #[serde(default)]
    #[schema(min_length = 1, max_length = 256)]
    pub name: Option<String>,
    /// It begins at 0, and rises each time that the launcher hears that it has been replaced.
    #[serde(default)]
    pub attempt: u32,
    /// Of the launches that it has read. Give it only with a `name`, and after an answer that has `fingerprints`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(pattern = "^[0-9a-f]{26}$")]
    pub fingerprint: Option<String>,
}

/// One attempt of one launcher.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Attempt {
    #[schema(min_length = 1, max_length = 256)]
    pub id: String,
    pub attempt: u32,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LauncherReport {
    pub launcher: LauncherTag,
    /// Higher in each of the launcher's reports.
    pub beat: u64,
    pub state: ReportedState,
    /// With `finished`: the `namesakes` in the answer to its first report that had its name.
    #[serde(default)]
    pub replaces: Vec<Attempt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReportedState {
    /// More launches may come.
    Sending,
    /// The launcher has stopped before the end of its input.
    Failed,
    /// The launcher has launched nothing, and is to count as never having started.
    Withdrawn,
    /// Every launch of its input has had its last verdict.
    Finished,
}

/// The answer to a launcher's report.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LauncherStanding {
    /// The launcher must stop, because the cluster takes no more of its launches.
    pub is_closed: bool,
    /// A repeat of this attempt has finished. To count again, the launcher must begin its next one.
    pub is_replaced: bool,
    /// After `failed`: nothing but this launcher shows that the batch exists.
    pub is_alone: bool,
    /// The other unfinished launchers of its name.
    pub namesakes: Vec<Attempt>,
    /// The latest that those have given, by id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprints: Option<BTreeMap<String, String>>,
}

/// A launcher that has neither finished nor been closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnfinishedLauncher {
    pub id: String,
    pub name: Option<String>,
    pub attempt: u32,
    /// The latest that it has given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<String>,
    /// It rises for as long as the launcher lives. It may fall when a place gets a new leader.
    pub beat: u64,
    pub state: UnfinishedState,
    /// A repeat of it has finished, or the batch is cancelled. It is closed once it no longer sends.
    pub is_replaced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UnfinishedState {
    Sending,
    /// A reader has given up waiting for its next beat. It may be dead, or only paused.
    Silent,
    Failed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Launchers {
    pub unfinished: Vec<UnfinishedLauncher>,
    /// Whether the batch has had any launcher. If so it exists, even if it has no launch.
    pub has_any: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Settle {
    /// The launchers that the reader has given up waiting for.
    #[serde(default)]
    pub silent: Vec<LastBeat>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LastBeat {
    pub id: String,
    pub beat: u64,
}

/// What all places together know of a batch's launchers. Only the unfinished ones can add a launch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Settlement {
    pub launchers: Launchers,
    /// It changes whenever another launcher begins.
    pub mark: String,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Close {
    /// The ids of the launchers to close, so that a late try spares those that began since. By default, all.
    #[serde(default)]
    pub launchers: Option<BTreeSet<String>>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ClosedLaunchers {
    /// The launchers that this request closed, as they were before.
    pub closed: Vec<UnfinishedLauncher>,
}

impl LauncherTag {
    pub fn check(&self) -> Result<(), Problem> {
        check_name("a launcher's id", &self.id)?;
        self.name.iter().try_for_each(|name| check_name("a launcher's name", name))
    }
}

impl UnfinishedLauncher {
    /// Such as "`north` (failed)".
    pub fn describe(&self) -> String {
        let state = match self.state {
            UnfinishedState::Sending => "sending",
            UnfinishedState::Silent => "silent",
            UnfinishedState::Failed => "failed",
        };
        match &self.name {
            Some(name) => format!("`{}` ({state})", name.escape_debug()),
            None => format!("one without a name ({state})"),
        }
    }
}

impl Launchers {
    pub fn check_all_finished(&self, batch: &str) -> Result<(), Problem> {
        if self.unfinished.is_empty() {
            return Ok(());
        }
        let mut plans = self.unfinished.iter().filter(|it| it.id == PLAN_LAUNCHER);
        if let Some(error) = plans.find_map(|it| it.name.as_ref()) {
            let message = format!("the plan of `{batch}` has failed with {error}");
            let remedy =
                "launch the rest into the batch yourself, and accept it with `waypoint close`";
            return Err(Problem {
                remedy: remedy.into(),
                ..Problem::new(Code::LeaseExpired, message)
            });
        }
        let all = Vec::from_iter(self.unfinished.iter().map(UnfinishedLauncher::describe));
        let message = format!(
            "outcomes may be missing, because not every launcher of `{batch}` has finished: {}",
            name_some(&all)
        );
        Err(Problem::new(Code::LeaseExpired, message))
    }
}

impl Problem {
    pub fn launcher_closed() -> Problem {
        let message = "this launcher has been closed, by `waypoint close` or because it was silent \
                       after a repeat of it had finished or its batch was cancelled";
        let remedy = "repeat the launch, and then read the results again".to_owned();
        Problem { remedy, ..Problem::new(Code::LeaseExpired, message) }
    }
}

/// Fails if a reader has had another number of outcomes than it was told to expect.
pub fn check_expected(batch: &str, expected: Option<u64>, count: u64) -> Result<(), Problem> {
    let Some(expected) = expected.filter(|expected| *expected != count) else { return Ok(()) };
    let message = format!("expected {expected} outcomes of `{batch}`, but found {count}");
    Err(Problem::new(Code::UnexpectedCount, message))
}
