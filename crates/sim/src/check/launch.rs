//! Checks that a launch did what its source says, by comparing its outcome and its marks with its
//! plan. A *mark* is a line that a test agent prints to record one step, and the *plan* lists the
//! expected marks.

use std::collections::BTreeMap;

use waypoint_place::{Outcome, Report};

use super::{Checked, require};
use crate::workloads::{Ending, Plan};

/// One line that `agents/trail.py` printed.
pub struct Mark<'a> {
    pub actor: &'a str,
    pub count: u64,
    pub label: &'a str,
    pub place: &'a str,
    pub ticket: u64,
    version: u64,
}

impl Mark<'_> {
    pub fn parse(line: &str) -> Result<Mark<'_>, String> {
        let garbled = || format!("the line `{line}` is garbled");
        let number = |field: &str| field.parse::<u64>().map_err(|_| garbled());
        let [actor, count, label, place, ticket, version, _] =
            line.split(' ').collect::<Vec<_>>()[..]
        else {
            return Err(garbled());
        };
        let (count, ticket, version) = (number(count)?, number(ticket)?, number(version)?);
        Ok(Mark { actor, count, label, place, ticket, version })
    }
}

/// A launch as its owner knows it.
pub struct Launched<'a> {
    pub plan: &'a Plan,
    pub version: u64,
    pub places: &'a [String],
    /// Whether a cancel had been sent by the time that the outcome came.
    pub may_be_cancelled: bool,
}

impl Launched<'_> {
    pub fn check(&self, outcome: &Outcome) -> Checked {
        let reports = || outcome.result.as_ref().err().map(|report| &**report).into_iter();
        let is_cancelled = |report: &Report| self.is_end_by_cancel(&report.failure.kind);
        let was_cut_short =
            self.may_be_cancelled && reports().chain(&outcome.failures).any(is_cancelled);
        if !(self.may_be_cancelled && reports().any(is_cancelled)) {
            self.check_result(outcome)?;
        }
        self.check_failures(outcome, was_cut_short)?;
        self.check_trails(&outcome.output, was_cut_short)
    }

    /// A cancelled launch holds nobody, so an agent that stumbles before its next wait fails for good. The
    /// owner checks that one which was held first does not.
    fn is_end_by_cancel(&self, kind: &str) -> bool {
        let holds = self.plan.on_failure == waypoint_place::OnFailure::Hold;
        kind == "Cancelled" || holds && matches!(kind, "LookupError" | "BudgetExceeded")
    }

    fn check_result(&self, outcome: &Outcome) -> Checked {
        match (&self.plan.ending, &outcome.result) {
            (Ending::Returns(expected), Ok(json)) => {
                let value = serde_json::from_str::<serde_json::Value>(json).ok();
                require!(value.as_ref() == Some(expected), "it returned {json}, not {expected}");
            }
            (Ending::Fails { kind, place, variable }, Err(report)) => {
                let failure = &report.failure;
                require!(failure.kind == *kind, "it did not fail by {kind}: {}", failure.traceback);
                let reported = &self.places[report.place.0 as usize];
                require!(reported == place, "it failed at {place}, and is reported at {reported}");
                let mut variables = failure.frames.iter().flat_map(|frame| &frame.variables);
                let is_shown = variables.any(|(name, value)| (&**name, &**value) == *variable);
                require!(is_shown, "its report lacks {variable:?}: {:?}", failure.frames);
            }
            (_, Ok(json)) => return Err(format!("it cannot return, and returned {json}")),
            (_, Err(report)) => return Err(format!("it failed: {}", report.failure.traceback)),
        }
        Ok(())
    }

    fn check_failures(&self, outcome: &Outcome, was_cut_short: bool) -> Checked {
        let mut expected = self.plan.failures.clone();
        for Report { failure, .. } in &outcome.failures {
            match expected.iter().position(|kind| *kind == failure.kind) {
                Some(position) => drop(expected.remove(position)),
                None if was_cut_short && self.is_end_by_cancel(&failure.kind) => {}
                None => return Err(format!("a child failed: {}", failure.traceback)),
            }
        }
        if !was_cut_short {
            require!(expected.is_empty(), "failures went unreported: {expected:?}");
            let (counted, sent) = (outcome.dead_letters, self.plan.dead_letters);
            require!(counted == sent, "{counted} dead letters were counted, not {sent}");
        }
        Ok(())
    }

    fn check_trails(&self, output: &str, was_cut_short: bool) -> Checked {
        let mut trails: BTreeMap<&str, Vec<Mark<'_>>> =
            self.plan.trails.keys().map(|actor| (actor.as_str(), Vec::new())).collect();
        for line in output.lines() {
            let mark = Mark::parse(line)?;
            let trail = trails.get_mut(mark.actor).ok_or(format!("nobody prints `{line}`"))?;
            require!(mark.count == trail.len() as u64, "`{line}` is out of turn");
            require!(mark.version == self.version, "`{line}` is from another release");
            let earlier = trail.iter().rfind(|earlier| earlier.place == mark.place);
            let is_in_order = earlier.is_none_or(|earlier| earlier.ticket < mark.ticket);
            require!(is_in_order, "`{line}` took effect out of program order");
            let has_stayed = trail.last().is_some_and(|last| last.place == mark.place);
            require!(mark.label != "refused" || has_stayed, "`{line}`: a refusal moved it");
            trail.push(mark);
        }
        for (actor, marks) in trails {
            let marks = marks.iter().filter(|mark| mark.label != "refused");
            let left: Vec<_> = marks.map(|mark| (mark.label, mark.place.to_owned())).collect();
            let meant = &self.plan.trails[actor];
            if let Ending::Unwinds { is_killed } = self.plan.ending {
                let is_in_debt = left.last().is_some_and(|it| it.0 == "lend");
                require!(
                    is_killed || !is_in_debt,
                    "the cleanup of {actor} was cut short: {left:?}"
                );
                let (out, back) = left.split_at(left.partition_point(|it| it.0 != "return"));
                let owed = Vec::from_iter(out.iter().rev().map(|it| ("return", it.1.clone())));
                let owed = if meant.iter().any(|it| it.0 == "repay") { Vec::new() } else { owed };
                let has_returned = back == owed || (is_killed && owed.starts_with(back));
                require!(meant.starts_with(out) && has_returned, "{actor} left {left:?}");
                continue;
            }
            let may_stop = was_cut_short || self.plan.bystanders.contains(&actor);
            let is_right = left == *meant || (may_stop && meant.starts_with(&left));
            require!(is_right, "{actor} left {left:?}, not {meant:?}");
        }
        Ok(())
    }
}
