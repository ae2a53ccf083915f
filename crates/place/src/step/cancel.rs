//! The steps of a cancelled launch.
//!
//! **`Cancelled` is raised only at a wait outside every cleanup,** such as a `finally` block, because otherwise it would skip the rest
//! of an undo. An agent that a cleanup has started is part of that cleanup, wherever it goes.
//!
//! The place wakes a sleeper for it, and so does the home an agent in `receive` or `join`. The caller of `agent(f)` gets it when
//! `f` has ended by it. Any other agent goes on as usual, and gets it as the answer to its next request to wait.
//! Only the machine knows that a cleanup is running, so the step tells whoever could interrupt its wait.

use bytes::Bytes;
use waypoint_machine::{
    Answer, Failure, Machine, Problem, Program, Request, Stop, program_named_in,
};

use super::failure::dropped;
use super::pause::Pending;
use super::run::{Next, Run};
use super::{AgentStep, Dropped, Effects};
use crate::agent::cancellation::{Cancellation, InterruptedWait};
use crate::agent::hold::OnFailure;
use crate::agent::post::{End, Post};
use crate::agent::report::Report;
use crate::agent::resident::{Boundary, Form, Resident, ResidentOption, Wait, Wakeup};
use crate::common::version::{VERSION_14, VERSION_15};
use crate::ids::AgentId;

/// The library enters a boundary within this many instructions of getting its handle.
const ENTRY_INSTRUCTIONS_MAX: usize = 1000;

/// Whether this cancellation ends the resident's agents without running them.
pub fn ends_unrun(cancellation: Cancellation, resident: &Resident, program: &Program) -> bool {
    let was_born_cancelled = matches!(resident.wait, Wait::Over(Wakeup::Cancelled(_)))
        && !matches!(resident.form, Form::Image(_));
    // What a committed block prints and sends belongs to its transaction.
    let has_committed = matches!(&resident.wait, Wait::Over(Wakeup::Receipt(it)) if it.has_written && it.block.is_some());
    cancellation.kills() || was_born_cancelled || !(program.can_unwind() || has_committed)
}

/// The answer that raises `Cancelled` in the resident's innermost agent.
pub(super) fn raise_in(resident: &mut Resident, cancellation: Cancellation) -> Answer {
    Answer::Error(Problem::Cancelled, mark(resident, cancellation))
}

/// Notes that the innermost agent must never be interrupted again, and returns the exception's message.
fn mark(resident: &mut Resident, cancellation: Cancellation) -> String {
    if let Some(boundary) = resident.boundaries.last_mut() {
        boundary.cancellation = Some(cancellation);
    }
    cancellation.describe().1.to_owned()
}

/// Tells a machine that has just been restored what its image cannot.
pub(super) fn note_origin(resident: &Resident, machine: &mut Machine) {
    if resident.boundaries.first().is_some_and(Boundary::is_part_of_cleanup) {
        machine.count_as_cleanup();
    }
}

impl AgentStep {
    /// The cancellation that holds for new agents too.
    fn cancellation_of_launch(&self) -> Option<Cancellation> {
        self.cancellation?.of_launch()
    }

    /// Whether the machine is in a cleanup, and the cluster's format has a way to say so.
    pub(super) fn declares_cleanup(&self, machine: &Machine) -> bool {
        self.directory.cluster_version >= VERSION_14 && machine.is_cleaning_up()
    }

    /// The cancellation that is raised in `receive`, although a client's message has ended that wait. The step may come
    /// long after the message, as it does in a paused cluster. The messages stay in the inbox.
    pub(super) fn cancellation_before(
        &self,
        messages: &[Bytes],
        machine: &Machine,
    ) -> Option<Cancellation> {
        self.cancellation.filter(|it| {
            self.resident.is_interrupted_by(*it)
                && messages.first().is_some_and(|it| program_named_in(it).is_none())
                && !machine.is_cleaning_up()
        })
    }

    /// What the boundary of an agent that a cleanup has started must have, to be spared. Format 14 can only say that the
    /// agent has had its `Cancelled`.
    fn mark_of_cleanup(&self) -> Option<Cancellation> {
        let is_known = self.directory.cluster_version >= VERSION_15;
        if is_known { Some(Cancellation::PartOfCleanup) } else { self.cancellation }
    }

    /// Makes the step begin by asking again for a cleanup's wait that has been interrupted, if that is how it was woken.
    pub(super) fn unfinished_wait(&self, machine: &Machine, effects: &mut Effects) -> Pending {
        let wait = match &self.resident.wait {
            Wait::Over(Wakeup::Interrupted(_, wait)) if machine.is_cleaning_up() => **wait,
            _ => return Pending::Nothing,
        };
        if !matches!(wait, InterruptedWait::Sleep { .. }) {
            effects.posts.push(Post::WaitsOn);
        }
        // Format 13 has moved the reading on to the end of the sleep already.
        let reading = &mut effects.resident.last_reading;
        *reading = reading.map(|it| it.min(self.time_of_day));
        Pending::Stop(Stop::Request(match wait {
            InterruptedWait::Sleep { until, is_time_of_day: false } => {
                Request::Sleep { seconds: until.since(self.clock).as_secs_f64() }
            }
            InterruptedWait::Sleep { until, is_time_of_day: true } => {
                Request::SleepUntil { seconds_since_1970: until.seconds_since_1970() }
            }
            InterruptedWait::Receive { seconds_left } => {
                Request::Receive { timeout_seconds: seconds_left }
            }
            InterruptedWait::Join(agent) => {
                Request::Join { agent: agent.to_handle(), timeout_seconds: None }
            }
        }))
    }

    /// For a resident that sleeps with this machine's image.
    pub(super) fn options_for(&self, machine: &Machine) -> Vec<ResidentOption> {
        Vec::from_iter(self.declares_cleanup(machine).then_some(ResidentOption::InCleanup))
    }

    /// Begins the step's letter, if it has one, with what the home may not know of the cancellation. That is
    /// not worth a letter of its own, whose loss with a place would kill the launch.
    pub(super) fn tell_home_of_cancellation(&self, effects: &mut Effects) {
        if let Some(reason) = self.cancellation
            && (!reason.kills() || reason == Cancellation::Killed)
            && !effects.posts.is_empty()
        {
            let innermost = effects.resident.boundaries.last();
            let unwinding = innermost.filter(|it| it.is_spared()).map(|it| it.agent);
            effects.posts.insert(0, Post::Cancelled { reason, unwinding });
        }
    }
}

impl Run<'_> {
    /// The cancellation for which `Cancelled` has yet to be raised in the innermost agent.
    fn due_cancellation(&self) -> Option<Cancellation> {
        // One that came through a handle is only for the agent with which the step began.
        if self.step.cancellation?.of_launch().is_none()
            && self.effects.resident.innermost() != self.step.resident.innermost()
        {
            return None;
        }
        self.step.cancellation.filter(|it| self.effects.resident.is_interrupted_by(*it))
    }

    pub(super) fn run_machine(&mut self) -> Stop {
        // A held step would only fail again, so no more of it runs than its cleanup.
        if self.step.resident.cancellation_after_cleanup().is_some()
            && self.meters.block.is_none()
            && let Some(cancellation) = self.due_cancellation().or_else(|| {
                self.step.cancellation.filter(|it| self.effects.resident.is_given_up_by(*it))
            })
        {
            if let Some(stop) = self.machine.finish_cleanup() {
                return stop;
            }
            self.refuel();
            self.machine.resume(raise_in(&mut self.effects.resident, cancellation));
        }
        self.machine.expect_cancellation(self.due_cancellation().is_some());
        self.machine.run()
    }

    /// Raises `Cancelled` in place of this request if it is due there, and returns whether it did.
    pub(super) fn interrupt(&mut self, request: &Request) -> bool {
        // The caller of `agent(f)` waits for `f`, and must not go on as if that had run.
        let is_wait = request.is_wait() || *request == Request::NewHandle;
        let is_due = |_: &_| is_wait && !self.machine.is_cleaning_up();
        let Some(cancellation) = self.due_cancellation().filter(is_due) else { return false };
        // After the wait, the handlers would have had a step's fuel to themselves.
        self.refuel();
        self.machine.resume(raise_in(&mut self.effects.resident, cancellation));
        true
    }

    /// How the caller of `agent(f)` goes on, now that `f` has ended. `has_unwound` is set if `Cancelled` ended it.
    pub(super) fn answer_to_caller(&mut self, has_unwound: bool) -> Answer {
        let caller = self.effects.resident.boundaries.last();
        let is_due = caller.is_some_and(|it| it.cancellation == Some(Cancellation::DueByHandle));
        match self
            .due_cancellation()
            .or(is_due.then_some(Cancellation::ByHandle))
            .filter(|_| has_unwound && !self.machine.is_called_by_cleanup())
        {
            Some(cancellation) => Answer::Unwound(mark(&mut self.effects.resident, cancellation)),
            None => Answer::Ended,
        }
    }

    /// The boundary and the first wakeup of a spawned child. A server runs even in a cancelled launch,
    /// because a handler may need it.
    pub(super) fn birth_of(&mut self, boundary: Boundary) -> (Boundary, Wakeup) {
        let cancellation = self.step.cancellation_of_launch();
        if !boundary.is_server && self.machine.is_cleaning_up() {
            return (
                Boundary { cancellation: self.step.mark_of_cleanup(), ..boundary },
                Wakeup::Start,
            );
        }
        if !boundary.is_server {
            return (boundary, cancellation.map_or(Wakeup::Start, Wakeup::Cancelled));
        }
        if !self.step.program.can_unwind() {
            self.effects.posts.push(Post::CannotUnwind);
        }
        (Boundary { cancellation, ..boundary }, Wakeup::Start)
    }

    /// Decides the fate of the boundary that `agent(f)` has just been given a handle for.
    pub(super) fn admit_inner(&mut self) -> Result<Next, Dropped> {
        match self.step.cancellation_of_launch().filter(|_| !self.machine.is_cleaning_up()) {
            Some(cancellation) => self.end_inner_unrun(cancellation),
            None => Ok(Next::Continue),
        }
    }

    /// For an inner agent that is about to hop. Only its caller's frames show that it is part of a cleanup, and those stay behind.
    pub(super) fn mark_traveller(&mut self) -> Result<(), Dropped> {
        if self.machine.is_called_by_cleanup() {
            self.innermost()?.cancellation = self.step.mark_of_cleanup();
        }
        Ok(())
    }

    /// Lets an agent whose failure is final close the generators that the exception holds.
    pub(super) fn drop_exception(&mut self, failure: &Failure) -> Result<Next, Dropped> {
        if self.innermost()?.agent == AgentId::FIRST && self.step.cancellation.is_none() {
            self.meters.posts_before_failure = Some(self.effects.posts.len());
        }
        self.machine.drop_exception(failure);
        Ok(Next::Continue)
    }

    /// For a step that ends in a wait. If `main` has failed, its generators may wait for an agent that only its failure ends.
    pub(super) fn tell_home_of_failure(&mut self) {
        if let Some(position) = self.meters.posts_before_failure {
            let post = Post::Cancelled { reason: Cancellation::MainFailed, unwinding: None };
            self.effects.posts.insert(position, post);
        }
    }

    /// Ends the boundary that `agent(f)` has just been given a handle for, before it calls `f`.
    fn end_inner_unrun(&mut self, cancellation: Cancellation) -> Result<Next, Dropped> {
        for _ in 0..ENTRY_INSTRUCTIONS_MAX {
            match self.machine.step() {
                Stop::Paused if self.machine.depth() < self.effects.resident.boundaries.len() => {}
                Stop::Paused => {
                    let (kind, message) = cancellation.describe();
                    let failure = self.machine.failure(kind, message);
                    let report = Report::new(failure, self.step.place, self.innermost()?);
                    return self.end(End::Failed(Box::new(report)));
                }
                Stop::Failed(failure) => return Err(Dropped::Failed(failure)),
                _ => break,
            }
        }
        Err(dropped("MachineFault", "the machine did not enter the boundary that it asked for"))
    }

    /// For a failure. If it is a handle's `Cancelled` that was on its way through a cleanup when the agent's hold was given up,
    /// the agent needs no second one, and ends by the first. This place may have yet to hear of the launch's cancellation.
    pub(super) fn recall_handle(&mut self, failure: &Failure) {
        if self.step.resident.terms.on_failure == OnFailure::Hold
            && (&*failure.kind, &*failure.message) == Cancellation::ByHandle.describe()
            && self.machine.has_failed_with_cancelled()
            && let Some(agent) = self.effects.resident.boundaries.last_mut()
        {
            agent.cancellation.get_or_insert(Cancellation::ByHandle);
        }
    }

    /// Keeps [`Run::as_cancelled`] from taking a program's own class of that name for ours.
    pub(super) fn tell_from_cancelled(&self, mut failure: Failure) -> Failure {
        let innermost = self.effects.resident.boundaries.last();
        if failure.kind == "Cancelled"
            && innermost.is_some_and(|it| it.known_cancellation().is_some())
            && !self.machine.has_failed_with_cancelled()
        {
            failure.kind = "the program's own Cancelled".to_owned();
        }
        failure
    }

    /// Reports any exception that ends an unwinding agent with its cancellation's type.
    pub(super) fn as_cancelled(&mut self, mut failure: Failure) -> Result<Failure, Dropped> {
        let Some(cancellation) = self.innermost()?.known_cancellation() else { return Ok(failure) };
        let (kind, message) = cancellation.describe();
        if failure.kind != "Cancelled" {
            // It stays an exception, so that it counts as a failure which the owner should look at.
            failure.message = format!(
                "{message}, and the agent then failed: {}: {}",
                failure.kind, failure.message
            );
            failure.kind = kind.to_owned();
            return Ok(failure);
        }
        if cancellation == Cancellation::ByHandle {
            // The launch goes on, so those who join it need the state of what was lent to it.
            return Ok(Failure { message: message.to_owned(), is_exception: false, ..failure });
        }
        let is_new =
            matches!(&self.step.resident.boundaries[..], [only] if only.cancellation.is_none());
        if is_new && !self.has_effects() {
            return Err(Dropped::NothingToUndo(cancellation));
        }
        Ok(Failure { kind: kind.to_owned(), is_exception: false, ..failure })
    }
}
