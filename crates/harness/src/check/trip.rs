//! One id of a script's batch. It had one agent at most, however often it was launched and from
//! wherever, and an outcome that only the loss of its own places could spoil.

use serde::Deserialize;
use serde_json::Value;

use super::changes::Changes;
use super::launches::{Finding, check_answers, require};
use super::{Promise, Report, Run, Span, Violation};
use crate::plan::{Step, Stop, Travelled, Trip};

#[derive(Default)]
pub struct Launch<'a> {
    pub attempts: Vec<Attempt<'a>>,
    /// Each `results --wait` since the first attempt, with the lines that it had for this id.
    pub readings: Vec<(Run<'a>, Vec<&'a Value>)>,
    pub may_be_cancelled: bool,
}

pub struct Attempt<'a> {
    /// Of the whole `launch` command.
    pub span: Span,
    pub trip: &'a Trip,
    /// If not, it may or may not have started.
    pub is_acknowledged: bool,
    /// It was told that a different launch has the id, so it is that one which it has had acknowledged.
    pub is_conflict: bool,
    /// The batch had been cancelled or forgotten before the command was given.
    pub is_closed: bool,
}

/// `rows` has the variants that reached their witnesses, and how often each did.
pub fn check(
    name: &str,
    launch: &Launch,
    rows: Option<&[(u32, u64)]>,
    changes: &Changes,
    report: &mut Report,
) -> Finding {
    report.count("trips", 1);
    report.count("duplicate_launches", launch.attempts.len() - 1);
    if let Some(rows) = rows {
        launch.check_witnesses(rows, changes)?;
    }
    let mut earlier: Option<&Value> = None;
    for (run, outcomes) in &launch.readings {
        let by_us = run.span.to_us;
        let is_safe = launch.must_be_on_record(changes, by_us);
        let outcome = match outcomes[..] {
            [outcome] => outcome,
            [] => {
                launch.check_absence(run, is_safe, changes)?;
                continue;
            }
            _ => return Err(violation(Promise::OneOutcome, format!("{run}, and listed it twice"))),
        };
        if let Some(earlier) = earlier.replace(outcome) {
            if earlier == outcome {
                continue;
            }
            require(launch.may_be_hidden(changes, by_us), Promise::OneOutcome, || {
                format!("its outcome changed from {earlier} to {outcome}")
            })?;
        }
        match outcome["error"]["type"].as_str() {
            None => launch.check_result(outcome, rows, by_us, changes, report)?,
            Some(error) => launch.check_failure(name, error, outcome, by_us, changes, report)?,
        }
    }
    if launch.may_be_hidden(changes, u64::MAX) {
        return Ok(());
    }
    let answer = |it: &Attempt| (it.trip.variant, it.is_acknowledged.then_some(it.is_conflict));
    let winner = rows.and_then(<[_]>::first).map(|(variant, _)| *variant);
    check_answers(&Vec::from_iter(launch.attempts.iter().map(answer)), winner)
}

fn violation(promise: Promise, detail: String) -> Violation {
    Violation { promise, detail }
}

impl Launch<'_> {
    pub fn is_acknowledged(&self) -> bool {
        self.first_ack_us() < u64::MAX
    }

    /// It has been acknowledged, and no loss can have hidden it.
    pub fn must_be_on_record(&self, changes: &Changes, by_us: u64) -> bool {
        self.first_ack_us() < by_us && !self.may_be_hidden(changes, by_us)
    }

    pub fn must_be_running(&self, changes: &Changes, by_us: u64) -> bool {
        let runs_on = |trip: &Trip| {
            trip.lingers
                && !changes.may_be_gone(&trip.start, by_us)
                && !may_meet_a_loss(trip, changes, by_us)
        };
        self.is_acknowledged()
            && !self.may_be_cancelled
            && self.rivals(by_us).all(|it| runs_on(it.trip))
    }

    fn first_ack_us(&self) -> u64 {
        let acknowledged = self.attempts.iter().filter(|attempt| attempt.is_acknowledged);
        acknowledged.map(|attempt| attempt.span.to_us).min().unwrap_or(u64::MAX)
    }

    /// The attempts that may have been first: those that began before any was acknowledged.
    fn rivals(&self, by_us: u64) -> impl Iterator<Item = &Attempt<'_>> {
        let by_us = self.first_ack_us().min(by_us);
        self.attempts.iter().filter(move |attempt| attempt.span.from_us < by_us)
    }

    fn may_have_lost_record(&self, changes: &Changes, by_us: u64) -> bool {
        self.rivals(by_us).any(|it| changes.may_have_lost_records(&it.trip.start, by_us))
    }

    fn may_be_hidden(&self, changes: &Changes, by_us: u64) -> bool {
        changes.may_hide_launches(by_us) && self.may_have_lost_record(changes, by_us)
    }

    /// The attempts that may have made the agent. If the first was lost without trace before it ran,
    /// a later one may take its place. The witnesses show whether that made a second agent.
    fn candidates(&self, changes: &Changes, by_us: u64) -> Vec<&Attempt<'_>> {
        let may_be_first = |attempt: &&Attempt| {
            let from_us = attempt.span.from_us;
            from_us < self.first_ack_us() || self.may_be_hidden(changes, attempt.span.to_us)
        };
        self.attempts.iter().filter(|it| it.span.from_us < by_us).filter(may_be_first).collect()
    }

    fn check_witnesses(&self, rows: &[(u32, u64)], changes: &Changes) -> Finding {
        for (variant, count) in rows {
            self.find_winner(*variant, changes)?;
            require(*count == 1, Promise::EffectsOnce, || {
                format!("variant {variant} ran {count} times")
            })?;
        }
        require(rows.len() <= 1, Promise::FirstLaunchWins, || {
            format!("several variants ran: {rows:?}")
        })
    }

    /// Finds the attempt with this variant, which is known to have run, and checks that it was allowed to.
    fn find_winner(&self, variant: u32, changes: &Changes) -> Finding<&Attempt<'_>> {
        let is_it = |attempt: &&Attempt| attempt.trip.variant == variant;
        let is_closed = self.attempts.iter().find(is_it).is_some_and(|attempt| attempt.is_closed);
        require(!is_closed, Promise::ClosedBatches, || {
            format!("variant {variant} ran, though the batch had been cancelled or forgotten")
        })?;
        self.candidates(changes, u64::MAX).into_iter().find(is_it).ok_or_else(|| {
            let detail =
                format!("variant {variant} ran, though another had been acknowledged before");
            violation(Promise::FirstLaunchWins, detail)
        })
    }

    /// A launch that started at one of two lost places may be missing, but then `results` must not exit 0.
    fn check_absence(&self, run: &Run, is_safe: bool, changes: &Changes) -> Finding {
        let is_due = self.first_ack_us() < run.span.from_us && (is_safe || run.has_succeeded());
        let promise = match changes.has_any_loss(run.span.to_us) {
            true => Promise::LossIsContained,
            false => Promise::OneOutcome,
        };
        require(!is_due, promise, || {
            let starts: Vec<_> = self.rivals(run.span.to_us).map(|it| &it.trip.start).collect();
            format!("{run}, with no outcome for this launch, which started at {starts:?}")
        })
    }

    fn check_result(
        &self,
        outcome: &Value,
        rows: Option<&[(u32, u64)]>,
        to_us: u64,
        changes: &Changes,
        report: &mut Report,
    ) -> Finding {
        let nonsense = || format!("it ended with {outcome}");
        let Travelled { variant, steps } = Travelled::deserialize(&outcome["result"])
            .map_err(|_| violation(Promise::Meaning, nonsense()))?;
        let Attempt { trip, span, .. } = self.find_winner(variant, changes)?;
        require(!trip.lingers && steps.len() == trip.stops.len(), Promise::Meaning, nonsense)?;
        require(rows.is_none_or(|rows| rows == [(variant, 1)]), Promise::EffectsOnce, || {
            format!("variant {variant} finished, but the witnesses have {rows:?}")
        })?;
        let (mut here, life) = (&trip.witness, Span { from_us: span.from_us, to_us });
        for (stop, step) in trip.stops.iter().zip(&steps) {
            report.count("stops_at_listed_places", usize::from(matches!(stop, Stop::Listed(_))));
            let detail = || format!("from {here}, {stop:?} came to {step:?}");
            require(step.refusal.as_deref() != Some("unknown"), Promise::KnownPlaces, detail)?;
            let is_as_told = !matches!(stop, Stop::Named(name) if *name != step.to);
            require(
                is_as_told && is_allowed(here, step, life, changes),
                Promise::Verdicts,
                detail,
            )?;
            here = &step.place;
        }
        Ok(())
    }

    fn check_failure(
        &self,
        name: &str,
        error: &str,
        outcome: &Value,
        by_us: u64,
        changes: &Changes,
        report: &mut Report,
    ) -> Finding {
        let detail = || format!("it ended with {} at {}", outcome["error"], outcome["place"]);
        let candidates = self.candidates(changes, by_us);
        let mut trips = candidates.iter().map(|attempt| attempt.trip);
        match error {
            "Cancelled" => require(self.may_be_cancelled, Promise::Meaning, detail),
            "Refused" => {
                let is_unknown = outcome["error"]["message"].to_string().contains("unknown");
                require(!is_unknown, Promise::KnownPlaces, detail)?;
                require(
                    trips.any(|trip| changes.may_be_gone(&trip.start, by_us)),
                    Promise::Meaning,
                    detail,
                )
            }
            "PlaceLost" => {
                report.count("trips_lost", 1);
                let is_justified = trips.any(|trip| may_meet_a_loss(trip, changes, by_us));
                require(is_justified, Promise::LossIsContained, detail)?;
                // The launch's name is the first argument of `main`.
                let has_state = outcome["state"].to_string().contains(name);
                require(
                    has_state || self.may_be_hidden(changes, by_us),
                    Promise::LossReports,
                    || format!("its report has the state {}", outcome["state"]),
                )
            }
            _ => Err(violation(Promise::Meaning, detail())),
        }
    }
}

fn may_meet_a_loss(trip: &Trip, changes: &Changes, by_us: u64) -> bool {
    changes.may_have_lost_records(&trip.start, by_us)
        || trip.stops.iter().any(|stop| match stop {
            Stop::Named(place) => changes.may_be_lost(place, by_us),
            Stop::Listed(_) => changes.has_any_loss(by_us),
        })
}

fn is_allowed(from: &str, step: &Step, life: Span, changes: &Changes) -> bool {
    let is_justified = match step.refusal.as_deref() {
        None => return step.place == step.to && step.to != changes.places.closed,
        Some("full") => changes.may_be_full(&step.to, life),
        Some("retired") => changes.may_be_gone(&step.to, life.to_us),
        Some(_) => false,
    };
    step.place == from && is_justified
}
