//! How launches and agents end: a launch's outcome, and the report on an agent that failed.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Encoding, Failure, FrameReport, ProgramHash, SavedState};

use crate::agent::cancellation::Cancellation;
use crate::agent::launch::ARGUMENTS_SHOWN_BYTES_MAX;
use crate::agent::leftovers::Leftovers;
use crate::agent::particulars::Particulars;
use crate::agent::resident::Boundary;
use crate::agent::trace::{Trace, memory_bytes};
use crate::agent::trail::Trail;
use crate::common::sizes;
use crate::ids::{AgentId, Name, PlaceId};

/// Ends the traceback of a report that [is unconfirmed](Report::is_unconfirmed). Every format can carry it there.
const UNCONFIRMED: &str = "This state is unconfirmed: it may show a step that never took effect.\n";

/// How a launch ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub id: Name,
    /// The JSON that `main` returned, or why it did not.
    pub result: Result<String, Box<Report>>,
    pub output: String,
    /// How much of the end of `output` was printed after letters had been lost.
    pub after_gap_bytes: usize,
    /// The starts and ends of the parts of the output, in the order in which readers of the running launch got them.
    /// It is empty if that is the output's own order.
    pub arrival: Vec<(usize, usize)>,
    /// The reports of the launch's other agents that failed.
    pub failures: Vec<Report>,
    pub dead_letters: u64,
    pub trace: Option<Box<Trace>>,
    /// The launch printed more than a home keeps.
    pub has_dropped_output: bool,
    /// Only if an agent has failed. Like the whole states, they are sent only on request.
    pub leftovers: Option<Arc<Leftovers>>,
    pub options: Vec<OutcomeOption>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OutcomeOption {
    /// It needs version 15.
    Particulars(Particulars),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub agent: AgentId,
    pub failure: Failure,
    pub place: PlaceId,
    pub hops: u64,
    pub trail: Trail,
    /// The home had no room for the agent's whole state, so `place` keeps it. See `state/left.rs`.
    pub is_state_left: bool,
}

impl Outcome {
    pub fn particulars(&self) -> Option<&Particulars> {
        self.options.first().map(|OutcomeOption::Particulars(it)| it)
    }

    /// The output before the gap that a reader lacks who has followed the running launch for so many bytes.
    pub fn output_unread_after(&self, read_bytes: usize) -> String {
        let (before_gap, _) = self.output_around_gap();
        // A trace gives positions in what readers got.
        if self.arrival.is_empty() || (read_bytes == 0 && self.trace.is_none()) {
            return before_gap.get(read_bytes..).unwrap_or_default().to_owned();
        }
        let mut to_skip = read_bytes;
        let parts = self.arrival.iter().filter_map(|&(start, end)| {
            let skipped = to_skip.min(end.saturating_sub(start));
            to_skip -= skipped;
            before_gap.get(start + skipped..end.min(before_gap.len()))
        });
        parts.collect()
    }

    /// Roughly its size, with the whole states of its failed agents.
    pub(crate) fn size_bytes(&self) -> usize {
        let reports = self.reports().map(Report::size_bytes);
        let trace = self.trace.as_ref().map_or(0, |trace| trace.size_bytes());
        let texts =
            self.id.len() + self.output_bytes() + self.result.as_ref().map_or(0, String::len);
        let particulars = self.particulars().map_or(0, Particulars::size_bytes);
        sizes::OUTCOME + texts + trace + particulars + reports.sum::<usize>() + self.saved_bytes()
    }

    fn output_bytes(&self) -> usize {
        self.output.len() + self.arrival.len() * sizes::OUTPUT_PART
    }

    /// Drops the whole states of its failed agents, and keeps their short forms.
    pub(crate) fn drop_states(&mut self) {
        self.reports_mut().for_each(|report| report.failure.saved = None);
        self.leftovers = None;
    }

    /// The program that is needed to show the whole states and the leftovers.
    pub(crate) fn program(&self) -> Option<ProgramHash> {
        self.reports().find_map(Report::program).or_else(|| self.leftovers.as_ref()?.program())
    }

    /// The output up to the first lost letter, and what survives of the rest.
    pub fn output_around_gap(&self) -> (&str, &str) {
        let gap = self.output.len().saturating_sub(self.after_gap_bytes);
        self.output.split_at_checked(gap).unwrap_or((&self.output, ""))
    }

    /// Whether any of its agents was lost with a place, or stopped because of a loss.
    pub fn has_suffered_a_loss(&self) -> bool {
        self.reports().any(Report::may_be_stale)
    }

    /// If an agent is lost together with its last letters, nothing shows whether it had printed.
    pub fn may_lack_output(&self) -> bool {
        self.has_dropped_output || self.has_suffered_a_loss()
    }

    pub(crate) fn reports_mut(&mut self) -> impl Iterator<Item = &mut Report> {
        let main = self.result.as_mut().err().map(|report| &mut **report);
        main.into_iter().chain(&mut self.failures)
    }

    /// The reports of all its agents that failed, with `main`'s first.
    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.result.as_ref().err().map(|report| &**report).into_iter().chain(&self.failures)
    }
}

pub(crate) fn outcome_bytes(outcome: &Outcome) -> usize {
    let result = outcome.result.as_ref().map_or_else(|report| report.size_bytes(), String::len);
    sizes::OUTCOME
        + outcome.id.len()
        + result
        + outcome.output_bytes()
        + outcome.particulars().map_or(0, Particulars::size_bytes)
        + outcome.trace.as_ref().map_or(0, |trace| trace.size_bytes())
        + outcome.failures.iter().map(Report::size_bytes).sum::<usize>()
}

impl Report {
    pub(crate) fn new(failure: Failure, place: PlaceId, agent: &Boundary) -> Report {
        let (hops, trail) = (agent.hops, agent.trail.clone());
        Report { agent: agent.agent, failure, place, hops, trail, is_state_left: false }
    }

    /// The size of the agent's whole state, which [`Report::size_bytes`] leaves out.
    pub(crate) fn saved_bytes(&self) -> usize {
        self.failure.saved.as_ref().map_or(0, |saved| saved.bytes.len())
    }

    /// The program that is needed to show the agent's whole state.
    pub(crate) fn program(&self) -> Option<ProgramHash> {
        self.failure.saved.as_ref()?.needed_program()
    }

    /// A copy without the agent's whole state, for a reply.
    pub(crate) fn short(&self) -> Report {
        let mut report = self.clone();
        report.failure.saved = None;
        report
    }

    /// Whether the agent was only stopped with the rest of its launch.
    pub fn is_cancellation(&self) -> bool {
        !self.failure.is_exception && self.failure.kind == Cancellation::Requested.describe().0
    }

    /// Whether the agent may have got further than the state that is shown, at a place that was lost.
    pub fn may_be_stale(&self) -> bool {
        !self.failure.is_exception && self.failure.kind == Cancellation::PlaceLost.describe().0
    }

    /// Whether the state comes from a record that no surviving replica knew to be committed.
    pub fn is_unconfirmed(&self) -> bool {
        self.may_be_stale() && self.failure.traceback.ends_with(UNCONFIRMED)
    }

    /// A failure that is unconfirmed may not have happened, so it counts as a loss.
    pub(crate) fn into_unconfirmed(mut self) -> Report {
        if !self.may_be_stale() {
            let (kind, message) = Cancellation::PlaceLost.describe();
            self = Report::bare(kind, message, self.place).with_state_of(self);
        }
        if !self.is_unconfirmed() {
            self.failure.traceback += UNCONFIRMED;
        }
        self
    }

    /// Shows the state in another report, but keeps this one's reason.
    pub(crate) fn with_state_of(self, mut known: Report) -> Report {
        if !known.may_be_stale() {
            known.failure.traceback = self.failure.traceback;
        }
        known.failure.kind = self.failure.kind;
        known.failure.message = self.failure.message;
        (known.failure.is_exception, known.failure.help) = (false, None);
        known
    }

    /// Orders the copies of one agent: by its hops, and last of all one that shows how it ended.
    pub(crate) fn progress(&self) -> u64 {
        let encoding = self.failure.saved.as_ref().map(|saved| saved.encoding);
        let has_returned = matches!(encoding, Some(Encoding::Result | Encoding::Parcel));
        if has_returned || self.is_state_left || !self.may_be_stale() {
            u64::MAX
        } else {
            self.hops
        }
    }

    /// Shows the launch's arguments as the agent's state, for when nothing newer is known.
    pub(crate) fn with_arguments(self, json: &Bytes) -> Report {
        self.with_json(Encoding::Arguments, json.clone())
    }

    /// Shows what `main` returned as its state.
    pub(crate) fn with_result(self, json: String) -> Report {
        self.with_json(Encoding::Result, json.into())
    }

    /// The same for a child. Only the program can turn its value into text.
    pub(crate) fn with_parcel(mut self, program: ProgramHash, bytes: Bytes) -> Report {
        let text = "<see `waypoint inspect --full`>".to_owned();
        self.failure.frames = vec![FrameReport::of_result(text)];
        self.failure.saved =
            Some(Box::new(SavedState { program, encoding: Encoding::Parcel, bytes }));
        self
    }

    fn with_json(mut self, encoding: Encoding, json: Bytes) -> Report {
        let (program, bytes) = (ProgramHash::default(), start_of(&json).into());
        let short = SavedState { program, encoding, bytes };
        self.failure.frames = vec![short.text_frame()];
        self.failure.saved = Some(Box::new(SavedState { bytes: json, ..short }));
        self
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let Failure { message, traceback, frames, help, memory, parting, .. } = &self.failure;
        let variables = frames.iter().flat_map(|frame| &frame.variables);
        sizes::REPORT
            + memory.as_deref().map_or(0, memory_bytes)
            + help.as_ref().map_or(0, String::len)
            + parting.as_ref().map_or(0, |it| it.len())
            + message.len()
            + traceback.len()
            + frames.iter().map(|frame| sizes::FRAME + frame.source.len()).sum::<usize>()
            + variables.map(|each| sizes::VARIABLE + each.0.len() + each.1.len()).sum::<usize>()
    }

    /// A report for an agent that has no frames to show.
    pub(crate) fn bare(kind: &str, message: &str, place: PlaceId) -> Report {
        let failure = Failure {
            kind: kind.to_owned(),
            message: message.to_owned(),
            traceback: format!("{kind}: {message}\n"),
            ..Failure::default()
        };
        let trail = Trail::default();
        Report { agent: AgentId::FIRST, failure, place, hops: 0, trail, is_state_left: false }
    }
}

fn start_of(json: &[u8]) -> String {
    let (shown, rest) = json.split_at(json.len().min(ARGUMENTS_SHOWN_BYTES_MAX));
    let text = shown.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    [text, if rest.is_empty() { "" } else { "..." }].concat()
}
