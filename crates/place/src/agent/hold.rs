//! Holding a failed agent, so that its owner can retry it.
//!
//! The step that fails is dropped. Its machine keeps the image and the wakeup with which that step began, sends its
//! report to the home, and waits for one answer, as it does in `receive`. So the home alone decides when a hold
//! ends (`home/holds.rs`), and failovers, retirements and losses treat a hold like any other wait for the home.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_machine::{Answer, ProgramHash, program_named_in};

use super::cancellation::Cancellation;
use super::launch::Limits;
use super::report::Report;
use super::resident::{Boundary, Resident, ResidentOption, Wait, Wakeup};

/// What becomes of an agent that fails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OnFailure {
    /// Its failure is final.
    #[default]
    Fail,
    /// Its step is dropped, and it waits until it is retried or cancelled.
    Hold,
}

/// Why an agent is held.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    pub report: Report,
    /// The exception was raised before the agent's last wait. Only ca691e6b holds such an agent.
    pub has_crossed_a_wait: bool,
}

/// The home's answer to a held machine that is retried.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    pub limits: Limits,
    pub code: Option<NewCode>,
}

/// All that a held machine has of its program, translated for another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewCode {
    pub program: ProgramHash,
    pub state: Bytes,
    /// The messages and the answer that it has been given, and has yet to use.
    pub parcels: Vec<Bytes>,
}

impl Release {
    pub fn program(&self) -> Option<ProgramHash> {
        self.code.as_ref().map(|code| code.program)
    }

    pub fn size_bytes(&self) -> usize {
        self.code
            .iter()
            .flat_map(|code| code.parcels.iter().chain([&code.state]))
            .map(Bytes::len)
            .sum()
    }
}

impl Boundary {
    /// Lets an agent that has had its handle's `Cancelled` get its launch's too.
    pub(crate) fn forget_handle(&mut self) {
        self.cancellation.take_if(|it| *it == Cancellation::ByHandle);
    }
}

impl Resident {
    /// If a caller's handle has ended the hold, `Cancelled` unwinds every agent from the innermost to that one.
    pub(crate) fn pass_cancellation_inwards(&mut self) {
        let Wait::Over(Wakeup::CallerCancelled(caller)) = self.wait else { return };
        self.wait = Wait::Over(Wakeup::Cancelled(Cancellation::ByHandle));
        let Some((_, callers)) = self.boundaries.split_last_mut() else { return };
        for boundary in callers.iter_mut().skip_while(|it| it.agent != caller) {
            boundary.forget_handle();
            boundary.cancellation.get_or_insert(Cancellation::DueByHandle);
        }
    }

    /// If the wait that is over was a hold, goes back to the step that failed.
    pub(super) fn end_hold(&mut self) {
        let Wait::Over(answer) = &mut self.wait else { return };
        let Some(wakeup) = self.held.take() else { return };
        match std::mem::replace(answer, *wakeup) {
            Wakeup::Retry(release) => self.release(*release),
            Wakeup::AskAgain(release) => {
                self.options.push(ResidentOption::AsksAgain);
                self.release(*release)
            }
            Wakeup::Cancelled(cancellation) => self.cancel_hold(cancellation),
            _ => {}
        }
    }

    /// For a hold that has just ended. An earlier release may not have said that it was in a cleanup, and only a step can see
    /// that. So a cancellation waits for the step, as it does after a retry.
    pub(crate) fn leave_cancellation_to_step(&mut self) {
        if let Wait::Over(Wakeup::Cancelled(reason)) = self.wait
            && !reason.kills()
            && !self.is_in_cleanup()
        {
            self.options
                .extend([ResidentOption::Retried, ResidentOption::CancelledInCleanup(reason)]);
            self.wait = Wait::Over(Wakeup::Start);
        }
    }

    /// If it was retried and has not run since, the cancellation ends its hold after all.
    pub(crate) fn cancel_retry(&mut self, cancellation: Cancellation, is_in_cleanup: bool) {
        self.options.retain(|it| {
            !matches!(it, ResidentOption::Retried | ResidentOption::CancelledInCleanup(_))
        });
        self.options.extend(is_in_cleanup.then_some(ResidentOption::InCleanup));
        self.cancel_hold(cancellation);
    }

    fn release(&mut self, Release { limits, code }: Release) {
        let terms = Arc::make_mut(&mut self.terms);
        terms.limits = limits;
        if let Some(NewCode { program, state, parcels }) = code {
            (terms.program, *self.form.bytes_mut()) = (program, state);
            self.parcels_mut().zip(parcels).for_each(|(old, new)| *old = new);
        }
    }

    /// See [`NewCode::parcels`]. A message from outside is JSON, which any program can read.
    pub(crate) fn parcels_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let wakeup = if let Wait::Over(wakeup) = &mut self.wait {
            Some(wakeup)
        } else {
            self.held.as_deref_mut()
        };
        let answers = match wakeup {
            Some(Wakeup::Messages(messages)) => &mut messages[..],
            Some(Wakeup::Answer(Answer::Parcel(parcel) | Answer::Failed(_, parcel))) => {
                std::slice::from_mut(parcel)
            }
            _ => &mut [],
        };
        let inboxes = self.boundaries.iter_mut().flat_map(|boundary| &mut boundary.inbox);
        inboxes.chain(answers).filter(|parcel| program_named_in(parcel).is_some())
    }

    /// Whether this gives up the hold of an agent that has gone on after its handle's `Cancelled`. It gets a second one,
    /// because nothing else keeps the step that was dropped from running.
    pub(crate) fn is_given_up_by(&self, cancellation: Cancellation) -> bool {
        let known = self.boundaries.last().and_then(|it| it.cancellation);
        known == Some(Cancellation::ByHandle) && cancellation.of_launch().is_some()
    }

    /// The step would only fail again, and never get to a wait at which `Cancelled` could be raised. So that is
    /// raised at the last wait instead. Where it cannot be, as in a server, the step runs, and its failure is final.
    fn cancel_hold(&mut self, cancellation: Cancellation) {
        if self.is_in_cleanup() && !cancellation.kills() {
            return self.options.push(ResidentOption::CancelledInCleanup(cancellation));
        }
        let is_interrupted =
            self.is_interrupted_by(cancellation) || self.is_given_up_by(cancellation);
        let (Some(agent), Wait::Over(wakeup)) = (self.boundaries.last_mut(), &mut self.wait) else {
            return;
        };
        if !is_interrupted || wakeup.drops_a_boundary() {
            agent.cancellation = Some(cancellation);
        } else if let Wakeup::Messages(unreceived) =
            std::mem::replace(wakeup, Wakeup::Cancelled(cancellation))
        {
            agent.inbox.extend(unreceived);
        }
    }
}

impl Wakeup {
    /// What it brings, if it ends a hold by a retry.
    pub fn release(&self) -> Option<&Release> {
        if let Wakeup::Retry(it) | Wakeup::AskAgain(it) = self { Some(it) } else { None }
    }

    /// Whether the image still has the frames of an inner agent that has left or ended.
    pub fn drops_a_boundary(&self) -> bool {
        matches!(self, Wakeup::Parted(_) | Wakeup::Answer(Answer::Ended | Answer::Unwound(_)))
    }
}
