//! The step of an agent that fails, in a launch that holds such agents. See `agent/hold.rs`.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use waypoint_machine::{Answer, Failure};

use super::run::Run;
use super::{AgentStep, Effects};
use crate::agent::cancellation::Cancellation;
use crate::agent::hold::{Hold, OnFailure};
use crate::agent::post::{Awaited, Post};
use crate::agent::report::Report;
use crate::agent::resident::{Boundary, Form, ResidentOption, Wait, Wakeup};
use crate::common::version::{VERSION_14, VERSION_16};

impl AgentStep {
    pub(super) fn holds_failures(&self) -> bool {
        self.resident.terms.on_failure == OnFailure::Hold
            && (self.cancellation.is_none() || self.goes_on_after_cancellation())
    }

    /// Only a launch's cancellation gives up the repair of its agents. Before format 16, the home would end the hold at once.
    fn goes_on_after_cancellation(&self) -> bool {
        self.cancellation == Some(Cancellation::ByHandle)
            && self.directory.cluster_version >= VERSION_16
    }

    /// Whether the step begins in a cleanup, or in an agent that one has started. Such an agent has no image at first.
    fn begins_in_cleanup(&self) -> bool {
        let look = || self.machine_before().is_some_and(|it| it.is_cleaning_up());
        self.resident.boundaries.first().is_some_and(Boundary::is_part_of_cleanup)
            || catch_unwind(AssertUnwindSafe(look)).unwrap_or(false)
    }

    /// See [`Resident::cancel_retry`](crate::agent::resident::Resident::cancel_retry).
    pub(super) fn cancel_retry(&mut self, cancellation: Cancellation) {
        // Only the home lets a handle end a hold, since it must then report the failure.
        let is_retry_final = self.goes_on_after_cancellation()
            && self.resident.cancellation_after_cleanup().is_none();
        let is_retried = self.resident.options.contains(&ResidentOption::Retried);
        if cancellation.of_launch().is_some() && is_retried || self.gives_up_cleanup() {
            // The callers are held too, and must not go on as if their calls had been made.
            self.resident.boundaries.iter_mut().rev().skip(1).for_each(Boundary::forget_handle);
        }
        if is_retried && !is_retry_final {
            let is_in_cleanup = !cancellation.kills() && self.begins_in_cleanup();
            self.resident.cancel_retry(cancellation, is_in_cleanup);
        }
    }

    /// Whether the launch's cancellation has ended a hold, and `Cancelled` must wait for the end of a cleanup.
    pub(super) fn gives_up_cleanup(&self) -> bool {
        self.resident.cancellation_after_cleanup().is_some()
            && self.cancellation.and_then(Cancellation::of_launch).is_some()
    }

    /// The effects of a step that is dropped, and whose machine then waits to be retried.
    pub(super) fn held(&self, failure: Failure) -> Effects {
        let (mut effects, mut resident) = (self.no_effects(), self.resident.clone());
        let (Some(agent), Wait::Over(wakeup)) = (resident.boundaries.last(), &resident.wait) else {
            return effects;
        };
        let report = Report::new(Failure { parting: None, ..failure }, self.place, agent);
        let awaited = Awaited::Retry(Arc::new(Hold { report, has_crossed_a_wait: false }));
        let (version, is_in_cleanup) = (self.directory.cluster_version, self.begins_in_cleanup());
        if self.goes_on_after_cancellation() || (is_in_cleanup && version >= VERSION_16) {
            effects.posts.push(Post::Spared(agent.agent));
        }
        effects.posts.push(Post::Await { agent: agent.agent, awaited });
        let mut wakeup = match wakeup {
            // The transaction has left nothing in its database, so a retry asks again.
            Wakeup::Receipt(it) if !it.has_written => Wakeup::Answer(Answer::Missing),
            // The home still has the siblings' values, and translates them if the retry brings new code.
            Wakeup::Ends(ends) => Wakeup::Answer(ends.answer.clone()),
            _ => wakeup.clone(),
        };
        // An inner agent has left for good, so its frames must not get the caller's `Cancelled`.
        let without_it = || self.machine_before()?.save().ok();
        if wakeup.drops_a_boundary()
            && let Ok(Some(image)) = catch_unwind(AssertUnwindSafe(without_it))
        {
            resident.form = Form::Image(image);
            wakeup = match (wakeup, agent.known_cancellation()) {
                (Wakeup::Answer(Answer::Unwound(_)), Some(reason)) => Wakeup::Cancelled(reason),
                _ => Wakeup::Start,
            };
        }
        resident.options = Vec::from_iter(
            (is_in_cleanup && version >= VERSION_14).then_some(ResidentOption::InCleanup),
        );
        resident.held = Some(Box::new(wakeup));
        resident.wait = Wait::Home { home: resident.terms.home };
        Effects { resident, ..effects }
    }
}

impl Run<'_> {
    /// Whether the exception that has ended an agent drops the step and holds it. One that was raised before the last
    /// wait is final. No retry could avoid it, and the step has the rest of the cleanup that waited.
    pub(super) fn holds_exception(&self) -> bool {
        let innermost = self.effects.resident.boundaries.last();
        let is_unwinding = innermost.is_some_and(|it| it.known_cancellation().is_some());
        self.step.holds_failures()
            && !(is_unwinding && self.machine.has_failed_with_cancelled())
            && !self.machine.was_unwinding_in(|| self.step.machine_before())
    }
}
