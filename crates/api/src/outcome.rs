//! How launches ended, and the cursors by which that is read.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Json, Lines, Problem, Trace};

/// It has `result` if it is done, and `error`, `place` and `state` if it has failed or is held.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    pub id: String,
    pub status: Ending,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "Json::present")]
    pub result: Option<Json>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Fault>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub place: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<State>,
    #[schema(value_type = Vec<String>)]
    pub output: Lines,
    /// If letters were lost with a place, `output` ends there. This is what survives of the lines that came later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub output_after_gap: Option<Lines>,
    /// True if lines may be missing from `output`: an agent was lost with a place, or too much was printed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub output_incomplete: bool,
    /// Of its other agents.
    pub failures: Vec<Report>,
    pub dead_letters: u64,
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    /// Only in an inspection with `full`, if an agent has failed and something is left over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leftovers: Option<Leftovers>,
}

/// A launch's data that is in no agent's state, and in no report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Leftovers {
    pub items: Vec<Leftover>,
    /// False if some were dropped for lack of room, are too large to show, or may have been lost with a place.
    pub complete: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Leftover {
    pub kind: LeftoverKind,
    /// The agent that a message was for, or that anything else is from.
    pub agent: String,
    /// Only a replica of a lost place had it, so it may come from a step that never took effect.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    /// Those of a state. Anything else is one frame, whose first variable is named after the kind.
    pub frames: Vec<Frame>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LeftoverKind {
    /// A message that was never received.
    Message,
    /// What an agent returned, if nobody had taken it.
    Result,
    /// An agent that only a replica of a lost place knew of.
    State,
    /// What only such a replica knew to have been printed.
    Output,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Done,
    Failed,
    /// It has not ended: some of its agents have failed, and wait to be retried or cancelled.
    Held,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// `main`, or eight hex digits, as in the `repr` of the agent's handle. It has sixteen if another has the same eight.
    #[serde(default)]
    pub agent: String,
    pub error: Fault,
    pub place: String,
    pub state: State,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Fault {
    /// The exception's class, or `Unsupported`, `BudgetExceeded`, `Cancelled` or `PlaceLost`.
    #[serde(rename = "type")]
    pub kind: String,
    pub message: String,
    pub traceback: String,
    /// What to do about it, if the mistake is a common one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub help: Option<String>,
}

/// Where an agent stood when it failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct State {
    /// Outermost first.
    pub frames: Vec<Frame>,
    pub place: String,
    pub hops: u64,
    #[serde(default)]
    pub path: Path,
    /// Only if it ran out of memory, or failed straight after a `too_large` refusal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory: Option<Memory>,
    /// True in a `PlaceLost` report: this is the newest state that survives, and the agent may have gone
    /// further. If nothing newer survives, it is one frame that holds the launch's `arguments` as JSON.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
    /// True if a `stale` state may also show a step that never took effect, because the only replica that had the step did not
    /// know whether it was committed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    /// Only in an inspection with `full`: whether `frames` has every frame and the whole of every variable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub complete: Option<bool>,
}

/// The places that an agent has passed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Path {
    /// From the place where the agent was made to the one where it is.
    pub places: Vec<String>,
    /// How many more it passed between the first of them and the second.
    pub left_out: u64,
}

/// Which variables hold an agent's bytes, as its memory budget counts them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Memory {
    pub total_bytes: u64,
    /// The largest few, in falling order. What several reach counts once, for the outermost.
    pub holders: Vec<Holder>,
    /// If not, counting was cut short, and every size is a lower bound.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Holder {
    pub file: String,
    pub line: u32,
    pub function: String,
    /// Null for what the function's unfinished expressions and loops hold.
    pub variable: Option<String>,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Frame {
    pub file: String,
    pub line: u32,
    pub function: String,
    pub source: String,
    /// The start of each one's `repr`, or all of it if the state is `complete`.
    pub variables: IndexMap<String, String>,
}

/// What one launch has printed since the last time, and its outcome once it has ended or is held.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    pub output: String,
    /// Only if the launch is traced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trace: Option<Trace>,
    pub outcome: Option<Outcome>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Read {
    pub cursors: Vec<Cursor>,
    #[serde(default)]
    pub until: Until,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    pub home: String,
    /// How many of this home's outcomes the reader has had.
    pub from: u64,
    /// The `era` of the pages that `from` counts. Without it, `from` counts those of the current era.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub era: Option<u16>,
    /// The CRC-32 of those outcomes' ids, each followed by a newline. With it, the reader gets `stale_cursor` if the
    /// home has lost any of them, and so may have others at their positions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<u32>,
}

/// When the reading of a home is finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Until {
    /// After the outcomes that it has now.
    #[default]
    Now,
    /// After its last outcome, once a current read shows nothing running.
    Ended,
    /// Never: the reader hangs up.
    Closed,
}

/// The next outcomes of one home. Its last page has `finished` or an `error`.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Page {
    pub home: String,
    pub from: u64,
    /// It rises each time the home is lost, and the pages then begin again at 0. They may name
    /// launches whose outcomes the reader has had already.
    #[serde(default)]
    pub era: u16,
    pub outcomes: Vec<Outcome>,
    /// Launches that are held, which come after the outcomes. No cursor counts them, so they may come again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub held: Vec<Outcome>,
    pub finished: bool,
    /// How many of the batch's launches were running here when they were last counted.
    #[serde(default)]
    pub running: u64,
    /// How many of those have ended, but at a lost home whose stand-in has no room for their outcomes.
    #[serde(default)]
    pub awaited: u64,
    /// The home was declared lost, and another place answers in its name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stand_in: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

impl Page {
    /// Whether it shows that the batch has, or may have had, a launch at this home.
    pub fn shows_launches(&self) -> bool {
        let is_lost = self.error.as_ref().is_some_and(|it| it.code == super::Code::PlaceLost);
        !self.outcomes.is_empty() || self.running > 0 || is_lost
    }
}

impl Progress {
    pub fn has_news(&self) -> bool {
        let has_notes = self.trace.as_ref().is_some_and(|trace| !trace.notes.is_empty());
        !self.output.is_empty() || has_notes || self.outcome.is_some()
    }
}

impl Outcome {
    /// For a held launch, given the reports on its held agents.
    pub fn held(id: String, mut reports: impl Iterator<Item = Report>, output: Lines) -> Outcome {
        let (error, place, state) = reports
            .next()
            .map_or((None, None, None), |it| (Some(it.error), Some(it.place), Some(it.state)));
        Outcome {
            id,
            status: Ending::Held,
            result: None,
            error,
            place,
            state,
            output,
            output_after_gap: None,
            output_incomplete: false,
            failures: reports.collect(),
            dead_letters: 0,
            labels: BTreeMap::new(),
            leftovers: None,
        }
    }

    /// The report on `main`, if it failed.
    pub fn report(&self) -> Option<Report> {
        Some(Report {
            agent: "main".to_owned(),
            error: self.error.clone()?,
            place: self.place.clone()?,
            state: self.state.clone()?,
        })
    }
}
