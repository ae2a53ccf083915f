//! A tick from its start to its end. Each change says which stage it follows, so a repeat or a late one does nothing.
//!
//! No stage after `Running` is final: a batch that gets another launch runs again.

use serde::{Deserialize, Serialize};
use waypoint_api::{Limits, OnFailure, RunStatus};
use waypoint_machine::ProgramHash;
use waypoint_place::{Name, PlaceId};

use crate::expiry::Expiry;
use crate::schedule::Schedule;

pub(crate) const RUNS_SHOWN: usize = 100;
const ERROR_BYTES_MAX: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub due: i64,
    pub stage: Stage,
    /// It is there while the stage is `Planning`.
    pub order: Option<Order>,
    pub error: Option<String>,
    /// Whether a launch has been seen to fail. Its batch may be forgotten before it is seen to end.
    pub(crate) has_failed_launch: bool,
    pub(crate) late_after: Option<u64>,
    pub(crate) keep: Option<u64>,
    /// When it last began to run, and the latest time at which it is known to have run. These need format 16.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) span: Option<(i64, i64)>,
    /// It is there until a driver has leave to make the batch, and is the latest time for that. So long the tick only
    /// waits, and can be skipped. This needs format 16.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) begin_by: Option<i64>,
    /// The limits before any token's ceilings, for as long as it waits. This needs format 16.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) wanted: Option<Limits>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Planning,
    /// The plan has ended. Readers of the batch's results have yet to be told how.
    Planned,
    Running,
    Held,
    Done,
    Failed,
    /// Somebody else had used the batch's name.
    Refused,
    #[default]
    Skipped,
}

/// What a tick launches. It is fixed before the tick's batch is made, so that every attempt makes the same launches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub place: PlaceId,
    pub program: ProgramHash,
    pub has_plan: bool,
    pub limits: Limits,
    pub tables: Option<Vec<Name>>,
    pub on_failure: OnFailure,
}

/// The launches of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    /// Without those that are held.
    pub running: u64,
    pub held: u64,
    pub failed: u64,
    /// With those that have failed.
    pub ended: u64,
    /// By the clock of that launch's home.
    pub last_ended: Option<i64>,
    /// Some homes have not answered, so there may be more.
    pub is_partial: bool,
}

impl Run {
    pub fn status(&self) -> RunStatus {
        match self.stage {
            Stage::Planning | Stage::Planned | Stage::Running => RunStatus::Running,
            Stage::Held => RunStatus::Held,
            Stage::Done => RunStatus::Done,
            Stage::Failed | Stage::Refused => RunStatus::Failed,
            Stage::Skipped => RunStatus::Skipped,
        }
    }

    /// Whether only its launches decide what becomes of it.
    pub fn is_launched(&self) -> bool {
        matches!(self.stage, Stage::Running | Stage::Held)
    }

    /// Whether its batch had no launch that ran or was held, when it was last counted.
    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Done | Stage::Failed)
    }

    /// Whether it has no batch yet, because a place that it needs has not answered.
    pub fn is_waiting(&self) -> bool {
        self.begin_by.is_some()
    }

    pub(crate) fn begin(&mut self, now: i64) {
        if self.begin_by.take().is_some() {
            (self.span, self.wanted) = (Some((now, now)), None);
        }
    }

    fn note_running_at(&mut self, time: i64) {
        self.span.iter_mut().for_each(|(_, until)| *until = time.max(*until));
    }
}

impl Schedule {
    pub fn run(&self, due: i64) -> Option<&Run> {
        self.runs.iter().find(|run| run.due == due)
    }

    pub(crate) fn run_at(&mut self, due: i64, stages: &[Stage]) -> Option<&mut Run> {
        self.runs.iter_mut().find(|run| run.due == due && stages.contains(&run.stage))
    }

    pub(crate) fn refuse(&mut self, due: i64, reason: &str) {
        if let Some(run) = self.run_at(due, &[Stage::Planning]) {
            *run = Run { due, stage: Stage::Refused, error: Some(cut(reason)), ..Run::default() };
            self.has_failed = true;
            self.drop_old_runs();
        }
    }

    /// Skips the ticks that wait and that `is_chosen`. One that was made early is not used up.
    pub(crate) fn withdraw(&mut self, is_chosen: impl Fn(&Run) -> bool) {
        self.runs.retain_mut(|run| {
            if run.is_waiting() && is_chosen(run) {
                if self.made_early.remove(&run.due) {
                    return false;
                }
                *run = Run { due: run.due, stage: Stage::Skipped, ..Run::default() };
                self.skipped += 1;
            }
            true
        });
    }

    /// Format 15 has no spans, so the driver remembers when it has started a tick.
    pub fn recall_start(&mut self, due: i64, time: i64) {
        if let Some(run) = self.run_at(due, &[Stage::Planning, Stage::Planned, Stage::Running]) {
            run.span.get_or_insert((time, time));
        }
    }

    /// The plan goes on, and the tick fails at its end. This must be stored before the plan drops that line.
    pub fn note_bad_line(&mut self, due: i64, error: &str) {
        if let Some(run) = self.run_at(due, &[Stage::Planning]) {
            run.error.get_or_insert_with(|| cut(error));
        }
    }

    /// Without an error, the plan has ended well and every line has had its verdict.
    pub fn end_plan(&mut self, due: i64, error: Option<&str>, now: i64) {
        if let Some(run) = self.run_at(due, &[Stage::Planning]) {
            let errors = run.error.take().into_iter().chain(error.map(cut));
            (run.error, run.stage) =
                (errors.reduce(|a, b| format!("{a}; then {b}")), Stage::Planned);
            run.begin(now);
            run.note_running_at(now);
            // What a failed plan has left stays for as long as the tick's batch.
            if run.order.take().is_some_and(|order| order.has_plan) && run.error.is_none() {
                self.expiries.insert(Expiry::of_plan(due));
            }
        }
    }

    pub fn note_announced(&mut self, due: i64) {
        self.run_at(due, &[Stage::Planned]).into_iter().for_each(|run| run.stage = Stage::Running);
        self.drop_old_runs();
    }

    /// The counts must have been taken after the plan had ended.
    pub fn note_counts(&mut self, due: i64, counts: Counts, now: i64) {
        let stages = [Stage::Planned, Stage::Running, Stage::Held, Stage::Done, Stage::Failed];
        let Some(run) = self.run_at(due, &stages) else { return };
        run.has_failed_launch |= counts.failed > 0;
        let stage = match counts {
            _ if run.stage == Stage::Planned => return,
            Counts { running: 1.., .. } => Stage::Running,
            Counts { is_partial: true, .. } if run.is_launched() => return,
            Counts { held: 1.., .. } => Stage::Held,
            _ if run.has_failed_launch || run.error.is_some() => Stage::Failed,
            _ => Stage::Done,
        };
        match (std::mem::replace(&mut run.stage, stage), counts.last_ended) {
            (earlier, _) if earlier == stage => return,
            (Stage::Running, Some(time)) => run.note_running_at(time.min(now)),
            // It has rested, and is known to run only since this second.
            _ if stage == Stage::Running => run.span = Some((now - 1, now)),
            _ => {}
        }
        if run.has_ended() {
            let expiry = run.keep.take().map(|keep| Expiry::of_batch(due, keep, now));
            self.expiries.extend(expiry);
            // A tick that makes up for an old one says nothing of the latest.
            let ended = self.runs.iter().filter(|it| it.has_ended() || it.stage == Stage::Refused);
            let latest = ended.filter(|it| it.due <= now.max(due)).max_by_key(|it| it.due);
            self.has_failed = stage == Stage::Failed
                || latest
                    .is_some_and(|it| it.stage != Stage::Done || self.last_missed > Some(it.due));
            self.drop_old_runs();
        }
    }

    pub(crate) fn drop_old_runs(&mut self) {
        if self.periods.is_empty() {
            self.has_failed = false;
            return self.runs.retain(|run| run.stage < Stage::Running);
        }
        let old = ..self.runs.len().saturating_sub(RUNS_SHOWN);
        self.runs.extract_if(old, |run| run.stage > Stage::Held).for_each(drop);
    }
}

fn cut(error: &str) -> String {
    error[..error.floor_char_boundary(ERROR_BYTES_MAX)].to_owned()
}
