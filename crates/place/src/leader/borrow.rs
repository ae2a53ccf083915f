//! Running the steps of machines that have been lent to this home. `state/loan.rs` explains loans.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::{Budget, Encoding, Machine, SavedState};

use super::Leader;
use crate::cancellation::Cancellation;
use crate::host::Context;
use crate::ids::{AgentId, LaunchKey, PlaceId};
use crate::launch::Terms;
use crate::letter::Letter;
use crate::post::{Loan, Post};
use crate::record::Change;
use crate::report::Report;
use crate::resident::{Boundary, Form, Resident, Wait};
use crate::step::{AgentStep, HOME_FUEL};
use crate::tables::Tables;
use crate::trace::Tracing;

/// Two lent machines could exchange messages for ever. This limit and [`HOME_FUEL`] keep the cost of
/// one letter to the place's thread about the same as the cost of one arrival.
const STEPS_PER_LETTER_MAX: usize = 16;
/// The most reports that are made for one loss recovery command. The coordinator asks again for the
/// rest.
const REPORTS_MAX: usize = 512;

impl Leader {
    /// Deals with every machine that the letter just read has woken, and with those that they wake.
    pub(super) fn run_woken_loans(&mut self, context: Context<'_>) {
        let mut attempts = 0..STEPS_PER_LETTER_MAX;
        while !self.draft.state().woken.is_empty() {
            match attempts.next().and_then(|_| self.attempt_at_home(context)) {
                Some(posts) => {
                    let counters = self.draft.counters();
                    counters.steps += 1;
                    counters.steps_at_home += 1;
                    self.draft.change(Change::StepAtHome(posts));
                }
                None => self.draft.change(Change::GiveBack),
            }
        }
    }

    /// Files a report from the home's copy of each agent that the loss recovery is about to fail. Only
    /// a leader can decode images, so applying `Judge` cannot make these reports. Returns whether all
    /// the reports have been filed.
    pub(super) fn report_from_loans(&mut self, context: Context<'_>) -> bool {
        let homes = self.draft.state().homes.iter();
        let launches = homes.flat_map(|(at, home)| home.running_from(None).map(|it| (*at, it)));
        let changes = launches.flat_map(|(at, (key, launch))| {
            launch.unreported_loans().filter_map(move |(agent, from, loan)| {
                let report = Box::new(report_from(&key, agent, loan, from, context)?);
                let letter = Box::new(Letter::Stranded { launch: key.clone(), agent, report });
                Some(Change::Read { at, from, letter })
            })
        });
        let changes: Vec<Change> = changes.take(REPORTS_MAX).collect();
        let is_last = changes.len() < REPORTS_MAX;
        changes.into_iter().for_each(|change| self.draft.change(change));
        is_last
    }

    /// What the oldest woken machine posts in its next step, if that step can be taken here.
    fn attempt_at_home(&self, context: Context<'_>) -> Option<Vec<Post>> {
        let state = self.draft.state();
        let (home, key, woken) = state.woken.front()?;
        let launch = state.homes.get(home)?.launch(key)?;
        if launch.is_cancelled() || state.loss_recovery.is_lost(woken.address.place) {
            return None;
        }
        // The loan may have been taken by a leader with a newer map, and `here()` needs the name.
        context.directory.listing(woken.address.place)?;
        let (program, limits) = (woken.loan.program, launch.limits());
        let tracing = launch.trace().map_or(Tracing::Off, |trace| trace.tracing);
        let (hops, trail) = (woken.loan.hops, woken.loan.trail.clone());
        let boundary = Boundary { hops, trail, ..Boundary::new(woken.agent, woken.is_server) };
        // The home lacks some of these fields and fills in placeholders. A step that would depend on
        // them is discarded.
        let resident = Resident {
            terms: Arc::new(Terms {
                launch: key.clone(),
                home: *home,
                program,
                limits,
                tables: None,
                tracing,
            }),
            boundaries: [boundary].into(),
            letters_sent: 0,
            last_reading: None,
            form: Form::Image(woken.loan.image.clone()),
            wait: Wait::Over(woken.wakeup.clone()),
            since: None,
            refusals: None,
        };
        let step = AgentStep {
            place: woken.address.place,
            id: woken.address.resident,
            resident,
            program: context.programs.get(&program)?.clone(),
            directory: context.directory.clone(),
            tables: Tables::default(),
            clock: state.clock,
            time_of_day: self.clock.time_of_day(),
            seed: Default::default(),
            cancellation: None,
            is_at_home: true,
            host_memory_bytes: context.backstop.memory_bytes_max(),
            fault: None,
        };
        let (effects, _) = step.watched_attempt(context.backstop, HOME_FUEL)?;
        matches!(effects.resident.wait, Wait::Home { is_lent: true, .. }).then_some(effects.posts)
    }
}

fn report_from(
    launch: &LaunchKey,
    agent: AgentId,
    loan: &Loan,
    place: PlaceId,
    context: Context<'_>,
) -> Option<Report> {
    let (program, (kind, message)) =
        (context.programs.get(&loan.program)?, Cancellation::PlaceLost.describe());
    // The image was within the agent's own budget when it was saved.
    let budget = Budget { fuel: u64::MAX, memory_bytes: u64::MAX };
    let describe = || {
        let machine = Machine::restore(program.clone(), loan.image.clone(), budget).ok()?;
        Some(machine.failure(kind, message))
    };
    if context.backstop.is_isolated(launch) {
        return None;
    }
    // A bug in the machine must not kill each new leader in turn.
    let describe = || catch_unwind(AssertUnwindSafe(describe)).ok()?;
    let mut failure = context.backstop.run(launch, Duration::ZERO, describe)?;
    let (program, bytes) = (loan.program, loan.image.clone());
    failure.saved = Some(Box::new(SavedState { program, encoding: Encoding::Image, bytes }));
    Some(Report { agent, failure, place, hops: loan.hops, trail: loan.trail.clone() })
}
