//! A tick from its start to its end. Each change says which stage it follows, so a repeat or a late one does nothing.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use waypoint_api::{Limits, OnFailure, RunStatus};
use waypoint_machine::ProgramHash;
use waypoint_place::{Name, PlaceId};

use crate::schedule::{Expiry, Schedule};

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
    /// Those of the plan's launches, while it has not ended. If they are not known, any place may be one.
    pub homes: Option<BTreeSet<PlaceId>>,
    pub(crate) late_after: Option<u64>,
    pub(crate) keep: Option<u64>,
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

/// What a tick launches. It is fixed at the tick's start, so that every attempt makes the same launches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub place: PlaceId,
    pub program: ProgramHash,
    pub has_plan: bool,
    pub limits: Limits,
    pub tables: Option<Vec<Name>>,
    pub on_failure: OnFailure,
}

/// How a plan has ended.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Verdict {
    pub error: Option<String>,
    pub homes: Option<BTreeSet<PlaceId>>,
}

/// The launches of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    /// Without those that are held.
    pub running: u64,
    pub held: u64,
    pub failed: u64,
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
}

impl Schedule {
    pub fn run(&self, due: i64) -> Option<&Run> {
        self.runs.iter().find(|run| run.due == due)
    }

    fn run_at(&mut self, due: i64, stages: &[Stage]) -> Option<&mut Run> {
        self.runs.iter_mut().find(|run| run.due == due && stages.contains(&run.stage))
    }

    pub fn refuse(&mut self, due: i64, reason: &str) {
        if let Some(run) = self.run_at(due, &[Stage::Planning]) {
            *run = Run { due, stage: Stage::Refused, error: Some(cut(reason)), ..Run::default() };
            self.has_failed = true;
            self.drop_old_runs();
        }
    }

    pub fn end_plan(&mut self, due: i64, verdict: &Verdict) {
        if let Some(run) = self.run_at(due, &[Stage::Planning]) {
            (run.error, run.homes) = (verdict.error.as_deref().map(cut), verdict.homes.clone());
            run.stage = Stage::Planned;
            if run.order.take().is_some_and(|order| order.has_plan) {
                self.expiries.insert(Expiry { at: 0, due, is_plan: true, keep: 0 });
            }
        }
    }

    pub fn note_announced(&mut self, due: i64) {
        self.run_at(due, &[Stage::Planned]).into_iter().for_each(|run| run.stage = Stage::Running);
        self.drop_old_runs();
    }

    /// The counts must have been taken after the plan had ended.
    pub fn note_counts(&mut self, due: i64, counts: Counts, now: i64) {
        let stages = [Stage::Planned, Stage::Running, Stage::Held];
        let Some(run) = self.run_at(due, &stages) else { return };
        run.has_failed_launch |= counts.failed > 0;
        run.stage = match counts {
            _ if run.stage == Stage::Planned => return,
            Counts { running: 1.., .. } => Stage::Running,
            Counts { held: 1.., .. } => Stage::Held,
            _ if run.has_failed_launch || run.error.is_some() => Stage::Failed,
            _ => Stage::Done,
        };
        if !run.is_launched() {
            // The last launch may have ended late in this second.
            let expiry = run.keep.take().map(|keep| Expiry {
                at: (now + 1).saturating_add_unsigned(keep),
                due,
                is_plan: false,
                keep,
            });
            run.homes = None;
            self.has_failed = run.stage == Stage::Failed || self.last_missed > Some(due);
            self.expiries.extend(expiry);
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
