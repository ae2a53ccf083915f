//! The steps of a cancelled launch.
//!
//! `Cancelled` is raised by a step that begins with [`Wakeup::Cancelled`]. The place gives that
//! wakeup to a sleeper, and the home to an agent in `receive` or `join`. Any other agent goes on as usual
//! until it asks for its next wait, and that step then ends with the same wakeup instead.

use waypoint_machine::{Answer, Failure, Problem, Program, Request, Stop};

use super::failure::dropped;
use super::run::{Next, Run};
use super::{AgentStep, Dropped, Effects};
use crate::agent::cancellation::Cancellation;
use crate::agent::post::{End, Post};
use crate::agent::report::Report;
use crate::agent::resident::{Boundary, Form, Resident, Wait, Wakeup};

/// The library enters a boundary within this many instructions of getting its handle.
const ENTRY_INSTRUCTIONS_MAX: usize = 1000;

/// Whether this cancellation ends the resident's agents without running them.
pub fn ends_unrun(cancellation: Cancellation, resident: &Resident, program: &Program) -> bool {
    let was_born_cancelled = matches!(resident.wait, Wait::Over(Wakeup::Cancelled(_)))
        && !matches!(resident.form, Form::Image(_));
    cancellation.kills() || was_born_cancelled || !program.can_unwind()
}

/// The answer that raises `Cancelled` in the resident's innermost agent, which is never interrupted again.
pub(super) fn raise_in(resident: &mut Resident, cancellation: Cancellation) -> Answer {
    if let Some(boundary) = resident.boundaries.last_mut() {
        boundary.cancellation = Some(cancellation);
    }
    Answer::Error(Problem::Cancelled, cancellation.describe().1.to_owned())
}

impl AgentStep {
    /// Begins the step's letter, if it has one, with what the home may not know of the cancellation. That is
    /// not worth a letter of its own, whose loss with a place would kill the launch.
    pub(super) fn tell_home_of_cancellation(&self, effects: &mut Effects) {
        use Cancellation::{Killed, MainFailed, Requested};
        if let Some(reason @ (Requested | MainFailed | Killed)) = self.cancellation
            && !effects.posts.is_empty()
        {
            let innermost = effects.resident.boundaries.last();
            let unwinding = innermost.filter(|it| it.cancellation.is_some()).map(|it| it.agent);
            effects.posts.insert(0, Post::Cancelled { reason, unwinding });
        }
    }
}

impl Run<'_> {
    /// What takes the place of this request, if `Cancelled` is due there.
    pub(super) fn interrupt(&mut self, request: &Request) -> Option<Next> {
        let resident = &mut self.effects.resident;
        let cancellation = self.step.cancellation.filter(|it| resident.is_interrupted_by(*it))?;
        // The caller of `agent(f)` waits for `f`, and must not go on as if that had run. But its program
        // may rely on the step not ending here.
        if *request == Request::NewHandle {
            self.machine.resume(raise_in(resident, cancellation));
            return Some(Next::Continue);
        }
        request.is_wait().then_some(Next::Wait(Wait::Over(Wakeup::Cancelled(cancellation))))
    }

    /// The boundary and the first wakeup of a spawned child. A server runs even in a cancelled launch,
    /// because a handler may need it.
    pub(super) fn birth_of(&mut self, boundary: Boundary) -> (Boundary, Wakeup) {
        let cancellation = self.step.cancellation;
        if !boundary.is_server {
            return (boundary, cancellation.map_or(Wakeup::Start, Wakeup::Cancelled));
        }
        if !self.step.program.can_unwind() {
            self.effects.posts.push(Post::CannotUnwind);
        }
        (Boundary { cancellation, ..boundary }, Wakeup::Start)
    }

    /// Ends the boundary that `agent(f)` has just been given a handle for, before it calls `f`.
    pub(super) fn end_inner_unrun(&mut self, cancellation: Cancellation) -> Result<Next, Dropped> {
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

    /// Reports any exception that ends an unwinding agent as `Cancelled`.
    pub(super) fn as_cancelled(&mut self, mut failure: Failure) -> Result<Failure, Dropped> {
        let Some(cancellation) = self.innermost()?.cancellation else { return Ok(failure) };
        let (kind, message) = cancellation.describe();
        if failure.kind != kind {
            // It stays an exception, so that it counts as a failure which the owner should look at.
            failure.message = format!(
                "{message}, and the agent then failed: {}: {}",
                failure.kind, failure.message
            );
            failure.kind = kind.to_owned();
            return Ok(failure);
        }
        let was_just_raised = matches!(self.step.resident.wait, Wait::Over(Wakeup::Cancelled(_)));
        if was_just_raised && self.first_depth == 1 && !self.has_effects() {
            return Err(Dropped::NothingToUndo(cancellation));
        }
        Ok(Failure { is_exception: false, ..failure })
    }
}
