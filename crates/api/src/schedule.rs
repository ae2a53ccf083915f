//! Schedules, which make a batch at each of their ticks.

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{Limits, OnFailure};

/// A setting that is left out stays as it is. The defaults are those of a new schedule.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetSchedule {
    /// What an upload gave.
    #[schema(pattern = "^[0-9a-fA-F]{64}(-[0-9]*)?$")]
    pub program: String,
    /// Five fields, or six with seconds first.
    pub cron: String,
    /// A name such as `Europe/London`. By default UTC.
    pub zone: Option<String>,
    /// Where `plan` runs. By default the first open place.
    pub place: Option<String>,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub on_failure: Option<OnFailure>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overlap: Option<Overlap>,
    /// An older tick is skipped. By default 24 hours.
    pub catch_up_seconds: Option<u64>,
    /// A tick that has not ended so long after its time is late. With null, the default, it is once the next is due.
    #[serde(default, deserialize_with = "given", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub late_after_seconds: Option<Option<u64>>,
    /// A batch is forgotten so long after its end. With null, the default, none is.
    #[serde(default, deserialize_with = "given", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub keep_seconds: Option<Option<u64>>,
}

/// Tells null from a field that is left out.
fn given<'a, D: Deserializer<'a>>(field: D) -> Result<Option<Option<u64>>, D::Error> {
    Option::deserialize(field).map(Some)
}

/// What becomes of a tick while an earlier one runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Overlap {
    #[default]
    Wait,
    Skip,
    Allow,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Schedule {
    pub name: String,
    pub cron: String,
    pub zone: String,
    pub paused: bool,
    /// The times of the next ticks, in RFC 3339.
    pub next: Vec<String>,
    /// How many ticks have ever been skipped.
    pub skipped: u64,
    /// The last 100, oldest first.
    pub runs: Vec<ScheduleRun>,
    /// Where its next tick will begin.
    pub place: String,
    pub on_failure: OnFailure,
    pub overlap: Overlap,
    /// Those that are null have the cluster's defaults.
    #[serde(default)]
    pub limits: Limits,
    pub catch_up_seconds: u64,
    pub late_after_seconds: Option<u64>,
    pub keep_seconds: Option<u64>,
    /// By how much its oldest waiting or running tick is late, or 0.
    pub late_seconds: f64,
    /// Whether the last tick to end or the latest one failed, or later ones have been missed.
    pub failed: bool,
    /// It was lost with all the places that had it, and makes no tick until it is set again. Only its `name` is known.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ScheduleRun {
    /// The tick, in seconds since 1970.
    pub due: i64,
    /// It is null for a tick that was skipped.
    pub batch: Option<String>,
    pub status: RunStatus,
    /// The plan's.
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RunStatus {
    Waiting,
    Skipped,
    Running,
    Held,
    Failed,
    Done,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Schedules {
    /// By name.
    pub schedules: Vec<Schedule>,
    /// The `after` of the next request, if there may be more.
    pub next: Option<String>,
}
