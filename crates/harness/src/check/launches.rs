//! One id of the batch: it had one agent, from a launch that could have been first, with one outcome.

use waypoint_client::api::{Ending, Outcome};

use super::cells::Access;
use super::changes::Changes;
use super::{Promise, Report, Span, Violation, fanout, nap, relay, tour};
use crate::history::Listing;
use crate::plan::{Finish, Job, Plan, Tour};

#[derive(Default)]
pub struct Launch<'a> {
    pub attempts: Vec<Attempt<'a>>,
    /// When its owner had the outcome, the output up to then, and the outcome.
    pub followed: Option<(u64, &'a str, &'a Outcome)>,
    pub listed: Vec<(Listing, &'a Outcome)>,
    pub is_cancelled: bool,
}

pub struct Attempt<'a> {
    pub span: Span,
    pub plan: &'a Plan,
    /// If not, it was refused after a place was lost, and may or may not have started.
    pub is_acknowledged: bool,
    /// It was told that a different launch has the id, so it is that one which it has had acknowledged.
    pub is_conflict: bool,
}

pub type Finding<T = ()> = Result<T, Violation>;

pub fn require(holds: bool, promise: Promise, detail: impl FnOnce() -> String) -> Finding {
    if holds { Ok(()) } else { Err(Violation { promise, detail: detail() }) }
}

/// One variant took the id. Each answer must have acknowledged that variant, or refused any other as a conflict.
/// `answers` has the variant of each attempt, and if it was answered, whether with a conflict.
pub fn check_answers(answers: &[(u32, Option<bool>)], winner: Option<u32>) -> Finding {
    let fits = |taker: u32| {
        winner.is_none_or(|winner| winner == taker)
            && answers.iter().all(|(variant, is_conflict)| *is_conflict != Some(*variant == taker))
    };
    require(answers.iter().any(|(variant, _)| fits(*variant)), Promise::FirstLaunchWins, || {
        format!("variant {winner:?} ran, and these were or were not conflicts: {answers:?}")
    })
}

impl Launch<'_> {
    pub fn is_acknowledged(&self) -> bool {
        self.attempts.iter().any(|each| each.is_acknowledged)
    }

    /// Adds the agent's table writes to `accesses`, and its hops to `hops`.
    pub fn check(
        &self,
        id: &str,
        changes: &Changes,
        accesses: &mut Vec<Access>,
        hops: &mut Vec<Span>,
        report: &mut Report,
    ) {
        // Nobody follows a launch that was refused. If it ran all the same, it is judged as listed.
        let (mut followed, listed_output);
        followed = self.followed;
        if !self.attempts.is_empty() && !self.is_acknowledged() {
            let Some((_, outcome)) = self.listed.first() else { return };
            listed_output = Vec::from_iter(outcome.output.iter()).join("\n");
            followed = Some((u64::MAX, &listed_output, outcome));
        }
        let (Some(Attempt { plan, .. }), Some((to_us, output, outcome))) =
            (self.attempts.first(), followed)
        else {
            return report
                .breach(Promise::OneOutcome, format!("{id} lacks a launch or an outcome"));
        };
        report.count("launches", 1);
        report.count("duplicate_launches", self.attempts.len() - 1);
        report.count("cancelled", usize::from(error_of(outcome) == Some("Cancelled")));

        let from_us = self.attempts.iter().map(|each| each.span.from_us).min().unwrap_or(0);
        let life = Span { from_us, to_us };
        let variant = match &plan.job {
            Job::Tour(job) => tour::read_visits(outcome).and_then(|visits| {
                tour::collect(plan, job, &visits, life, accesses, hops, report);
                tour::check(plan, job, changes, life, &visits, outcome)
            }),
            Job::Relay(job) => relay::check(job, outcome, report),
            Job::Fanout(job) => fanout::check(job, outcome, report),
            Job::Nap(job) => nap::check(job, life, outcome, report),
        };
        let answer = |it: &Attempt| (it.plan.variant, it.is_acknowledged.then_some(it.is_conflict));
        let answers = Vec::from_iter(self.attempts.iter().map(answer));
        let findings = [
            check_answers(&answers, variant.as_ref().ok().copied().flatten()),
            variant.and_then(|variant| variant.map_or(Ok(()), |it| self.check_winner(it))),
            self.check_ending(plan, outcome),
            self.check_listings(outcome),
            require(output.lines().eq(outcome.output.iter()), Promise::Output, || {
                format!("its owner saw {output:?}, but the outcome has {:?}", outcome.output)
            }),
        ];
        for Violation { promise, detail } in findings.into_iter().filter_map(Result::err) {
            report.breach(promise, format!("{id}: {detail}"));
        }
    }

    /// A launch that was sent after another had been acknowledged cannot be the one that ran.
    fn check_winner(&self, variant: u32) -> Finding {
        let acknowledged = self.attempts.iter().filter(|each| each.is_acknowledged);
        let first_ack_us = acknowledged.map(|each| each.span.to_us).min().unwrap_or(u64::MAX);
        let mut rivals = self.attempts.iter().filter(|each| each.span.from_us < first_ack_us);
        require(rivals.any(|each| each.plan.variant == variant), Promise::FirstLaunchWins, || {
            format!("variant {variant} ran, though another had been acknowledged before")
        })
    }

    fn check_ending(&self, plan: &Plan, outcome: &Outcome) -> Finding {
        let error = error_of(outcome);
        let is_as_planned = match plan.job {
            Job::Tour(Tour { finish: Finish::Linger, .. }) => false,
            Job::Tour(Tour { finish: Finish::Raise, .. }) => error == Some("LookupError"),
            _ => error.is_none(),
        };
        let is_excused = |kind: &str| self.is_cancelled && kind == "Cancelled";
        let holds = (is_as_planned || error.is_some_and(is_excused))
            && (outcome.status == Ending::Done) == error.is_none()
            && outcome.failures.iter().all(|failure| is_excused(&failure.error.kind));
        require(holds, Promise::Meaning, || {
            format!("it ended with {:?}, and its children {:?}", outcome.error, outcome.failures)
        })
    }

    fn check_listings(&self, outcome: &Outcome) -> Finding {
        [Listing::DuringFaults, Listing::Afterwards].into_iter().try_for_each(|listing| {
            let listed = self.listed.iter().filter(|(which, _)| *which == listing);
            let listed: Vec<&Outcome> = listed.map(|(_, outcome)| *outcome).collect();
            require(listed == [outcome], Promise::OneOutcome, || match listed.len() {
                1 => format!("listed {listing:?} as {:?}, but followed to {outcome:?}", listed[0]),
                times => format!("listed {listing:?} {times} times"),
            })
        })
    }
}

pub fn error_of(outcome: &Outcome) -> Option<&str> {
    outcome.error.as_ref().map(|error| error.kind.as_str())
}
