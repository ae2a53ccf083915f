//! The scripts' batches: what `launch`, `results`, `cancel` and `forget` said, and how they exited.
//!
//! A batch is used by one script at a time, so only its first two launches can overlap. `trip` judges
//! each id of a batch by itself.

use std::collections::BTreeMap;

use serde_json::Value;

use super::changes::{Changes, broken_by_failure};
use super::trip::{self, Attempt, Launch};
use super::{Promise, Report, Run};
use crate::command::{Command, RUNS_TABLE};

/// By `BATCH/ID`, the variants that left a row at a witness, and the count in each row.
type Witnessed<'a> = BTreeMap<&'a str, Vec<(u32, u64)>>;

/// A batch, as far as its commands have been read.
#[derive(Default)]
struct Batch<'a> {
    launches: BTreeMap<&'a str, Launch<'a>>,
    /// A `cancel` of the whole batch has succeeded.
    is_cancelled: bool,
    is_forgotten: bool,
    /// The last `results --wait` succeeded, and nothing has been launched since.
    has_ended: bool,
}

pub fn check(runs: &[Run], changes: &Changes, report: &mut Report) {
    let mut batches: BTreeMap<&str, Batch> = BTreeMap::new();
    for run in runs {
        if let Command::Launch { batch, .. }
        | Command::Results { batch }
        | Command::Cancel { batch, .. }
        | Command::Forget { batch } = run.command
        {
            batches.entry(batch).or_default().add(run, changes, report);
        }
    }
    let witnessed = read_witnesses(runs);
    for (name, batch) in &batches {
        for (id, launch) in &batch.launches {
            let name = format!("{name}/{id}");
            let rows = witnessed.as_ref().map(|all| all.get(&*name).map_or(&[][..], Vec::as_slice));
            if let Err(violation) = trip::check(&name, launch, rows, changes, report) {
                report.breach(violation.promise, format!("{name}: {}", violation.detail));
            }
        }
    }
}

/// `None` if the run did not get as far as reading them.
fn read_witnesses<'a>(runs: &[Run<'a>]) -> Option<Witnessed<'a>> {
    let is_of_runs =
        |run: &&Run| matches!(run.command, Command::Dump { table } if table == RUNS_TABLE);
    let mut witnessed = Witnessed::new();
    for row in &runs.iter().rfind(is_of_runs).filter(|run| run.has_succeeded())?.exit.stdout {
        let (launch, variant) = row["key"].as_str()?.rsplit_once('/')?;
        witnessed.entry(launch).or_default().push((variant.parse().ok()?, row["value"].as_u64()?));
    }
    Some(witnessed)
}

fn id_of(line: &Value) -> &str {
    line["id"].as_str().unwrap_or("")
}

impl<'a> Batch<'a> {
    fn add(&mut self, run: &Run<'a>, changes: &Changes, report: &mut Report) {
        if self.launches.is_empty() && !matches!(run.command, Command::Launch { .. }) {
            report.count("mistyped_commands", 1);
            if run.has_succeeded() {
                report.breach(Promise::ExitStatus, format!("{run}, but there is no such batch"));
            }
            return;
        }
        let may_fail = match run.command {
            Command::Launch { .. } => self.add_launch(run, changes, report),
            Command::Results { .. } => self.add_results(run, changes, report),
            Command::Cancel { id, .. } => self.add_cancel(run, id.as_deref(), changes, report),
            _ => self.add_forget(run, changes, report),
        };
        if !run.has_succeeded() && !may_fail {
            report.breach(broken_by_failure(run), run.to_string());
        }
    }

    /// Like the three that follow, this returns whether the command had a good reason to fail.
    fn add_launch(&mut self, run: &Run<'a>, changes: &Changes, report: &mut Report) -> bool {
        let Command::Launch { trips, .. } = run.command else { return false };
        self.has_ended = false;
        let is_closed = self.is_cancelled || self.is_forgotten;
        report.count("launches_under_closed_names", if is_closed { trips.len() } else { 0 });
        if self.is_forgotten && (run.has_succeeded() || !run.exit.stdout.is_empty()) {
            let acknowledged: Vec<&str> = run.exit.stdout.iter().map(id_of).collect();
            let detail = format!("{run}, and acknowledged {acknowledged:?} of a forgotten batch");
            report.breach(Promise::ClosedBatches, detail);
        }
        let mut conflicts = 0;
        for trip in trips {
            let is_acknowledged = run.exit.stdout.iter().any(|line| id_of(line) == trip.id);
            if run.has_succeeded() && !is_acknowledged {
                report.breach(Promise::ExitStatus, format!("{run}, but left out {}", trip.id));
            }
            let is_conflict = run.exit.stderr.contains(&format!("conflict: the id `{}`", trip.id));
            let is_acknowledged = is_acknowledged || is_conflict;
            conflicts += usize::from(is_conflict);
            let launch = self.launches.entry(&trip.id).or_default();
            launch.may_be_cancelled |= self.is_cancelled;
            launch.attempts.push(Attempt {
                span: run.span,
                trip,
                is_acknowledged,
                is_conflict,
                is_closed,
            });
        }
        // After two losses, the cluster may be unable to tell whether an id has been used.
        let by_us = run.span.to_us;
        let is_refused_for_loss =
            changes.may_hide_launches(by_us) && run.exit.stderr.contains("lost");
        is_closed
            || is_refused_for_loss
            || (conflicts > 0 && conflicts + run.exit.stdout.len() == trips.len())
            || trips.iter().any(|trip| changes.may_be_gone(&trip.start, by_us))
    }

    fn add_results(&mut self, run: &Run<'a>, changes: &Changes, report: &mut Report) -> bool {
        self.has_ended = run.has_succeeded();
        for line in run.exit.stdout.iter().filter(|line| !self.launches.contains_key(id_of(line))) {
            report.breach(Promise::OneOutcome, format!("{run}, and nobody launched {line}"));
        }
        for (id, launch) in &mut self.launches {
            let outcomes = run.exit.stdout.iter().filter(|line| id_of(line) == *id).collect();
            launch.readings.push((*run, outcomes));
        }
        changes.may_hide_launches(run.span.to_us)
            || !self.launches.values().any(Launch::is_acknowledged)
    }

    fn add_cancel(
        &mut self,
        run: &Run,
        id: Option<&str>,
        changes: &Changes,
        report: &mut Report,
    ) -> bool {
        report.count("cancels", usize::from(run.has_succeeded()));
        self.is_cancelled |= id.is_none() && run.has_succeeded();
        let mut may_fail = true;
        for (_, launch) in self.launches.iter_mut().filter(|(it, _)| id.is_none_or(|id| id == **it))
        {
            launch.may_be_cancelled = true;
            may_fail &= !launch.must_be_on_record(changes, run.span.to_us);
        }
        may_fail
    }

    fn add_forget(&mut self, run: &Run, changes: &Changes, report: &mut Report) -> bool {
        report.count("forgets", usize::from(run.has_succeeded()));
        self.is_forgotten = run.has_succeeded();
        let by_us = run.span.to_us;
        if self.is_forgotten && self.launches.values().any(|it| it.must_be_running(changes, by_us))
        {
            report.breach(Promise::ExitStatus, format!("{run}, but the batch was running"));
        }
        // An agent whose record was lost may still be running, although `results` has returned.
        let is_whole = |launch: &Launch| launch.must_be_on_record(changes, by_us);
        !(self.has_ended && self.launches.values().all(is_whole))
    }
}
