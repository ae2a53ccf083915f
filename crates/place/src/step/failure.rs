//! Failing an agent without running it: when it is killed, or when its step has been dropped. The
//! report holds its state as it last stood.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use waypoint_machine::{Answer, Encoding, Failure, Machine, SavedState};

use super::{AgentStep, Dropped, Effects};
use crate::agent::cancellation::Cancellation;
use crate::agent::post::{End, Post};
use crate::agent::report::Report;
use crate::agent::resident::{Form, Wait, Wakeup};
use crate::handoff::letter::Letter;

/// Many agents inside one machine can fail in one step, and the state of each may include all the
/// machine's data. Once their saved states reach this total, only the outermost agent's state is still
/// saved.
pub(super) const SAVED_BYTES_MAX: usize = 64 << 20;
/// A larger call or reply is not sent back to the home when its agent is stopped.
const KEPT_ANSWER_BYTES_MAX: usize = 16 << 10;

pub(super) fn dropped(kind: &str, message: &str) -> Dropped {
    Dropped::Failed(Box::new(Report::bare(kind, message, Default::default()).failure))
}

impl AgentStep {
    pub(super) fn cancelled(&self, cancellation: Cancellation) -> Effects {
        let (kind, message) = cancellation.describe();
        let exempts_others =
            matches!(cancellation, Cancellation::MailboxFull | Cancellation::ByHandle);
        let mut effects = self.fail(exempts_others, |machine, is_server| match machine {
            _ if is_server && cancellation == Cancellation::LaunchEnded => None,
            Some(machine) => Some(machine.failure(kind, message)),
            None => Some(self.without_machine(Report::bare(kind, message, self.place).failure)),
        });
        if cancellation == Cancellation::OutOfRoom {
            effects.posts.insert(0, Post::OutOfRoom);
        }
        Effects { only_stops: true, ..effects }
    }

    /// Reports an agent that was in doubt towards a lost place. The loss recovery decides whether the
    /// agent is lost. Either way, any caller continues as if the agent had left.
    pub(super) fn stranded(&self) -> Effects {
        let mut effects = self.no_effects();
        let Some(boundary) = effects.resident.boundaries.pop() else { return effects };
        let (kind, message) = Cancellation::PlaceLost.describe();
        let bare = Report::bare(kind, message, self.place).failure;
        let mut report = Report::new(bare, self.place, &boundary);
        report.failure.saved = self.resident.stored_state().map(Box::new);
        let describe = || {
            let mut machine = self.machine_before()?;
            let saved = self.save_innermost(&mut machine).map(Box::new);
            Some(Failure { saved, ..machine.failure(kind, message) })
        };
        if let Ok(Some(failure)) = catch_unwind(AssertUnwindSafe(describe)) {
            report.failure = failure;
        }
        let launch = self.resident.terms.launch.clone();
        effects.stranded =
            Some(Letter::Stranded { launch, agent: boundary.agent, report: Box::new(report) });
        effects.resident.wait = Wait::Over(Wakeup::Parted(boundary.agent));
        effects
    }

    /// Fails an agent whose step was discarded. The traceback shows where the step stopped, and the
    /// frames show the state before the step.
    pub(super) fn dropped(&self, failure: Failure) -> Effects {
        if self.holds_failures() {
            return self.held(failure);
        }
        self.fail(true, |machine, _| {
            Some(match machine {
                Some(machine) => Failure { frames: machine.frame_reports(), ..failure.clone() },
                None => self.without_machine(failure.clone()),
            })
        })
    }

    /// Completes the failure of an agent that has no image yet. Its only state is its arguments or its
    /// task.
    fn without_machine(&self, mut failure: Failure) -> Failure {
        let at_failure = std::mem::take(&mut failure.frames);
        if let Some(saved) = self.resident.stored_state().filter(|it| it.encoding == Encoding::Task)
            && !self.is_undecodable
        {
            let frame = catch_unwind(AssertUnwindSafe(|| saved.task_frame(self.program.clone())));
            failure.frames.extend(frame.ok().flatten());
        }
        let Form::Arguments(json) = &self.resident.form else { return failure };
        let report = Report { failure, ..Report::bare("", "", self.place) };
        let mut failure = report.with_arguments(json).failure;
        if let (Some(outermost), [frame]) = (at_failure.first(), &mut failure.frames[..]) {
            frame.file = outermost.file.clone();
            if outermost.function == frame.function {
                (frame.line, frame.source) = (outermost.line, outermost.source.clone());
            }
        }
        failure
    }

    /// The whole state of the machine's innermost boundary. Usually the stored image is just that.
    pub(super) fn save_innermost(&self, machine: &mut Machine) -> Option<SavedState> {
        let has_lost_a_boundary =
            matches!(&self.resident.wait, Wait::Over(wakeup) if wakeup.drops_a_boundary());
        if has_lost_a_boundary || self.resident.boundaries.len() > 1 {
            return machine.save_frames().or_else(|| self.resident.stored_state());
        }
        Some(SavedState { encoding: Encoding::Image, ..self.resident.stored_state()? })
    }

    /// Fails the innermost agent and then, unless `exempts_callers` is set, each of its callers in
    /// turn.
    fn fail(
        &self,
        exempts_callers: bool,
        describe: impl Fn(Option<&Machine>, bool) -> Option<Failure>,
    ) -> Effects {
        let with_state = || self.fail_from(self.machine_before(), exempts_callers, &describe);
        catch_unwind(AssertUnwindSafe(with_state))
            .unwrap_or_else(|_| self.fail_from(None, false, &describe))
    }

    fn fail_from(
        &self,
        mut machine: Option<Machine>,
        exempts_callers: bool,
        describe: impl Fn(Option<&Machine>, bool) -> Option<Failure>,
    ) -> Effects {
        let (mut effects, mut saved_bytes) = (self.no_effects(), 0);
        let mut answer = match &self.resident.wait {
            Wait::Over(Wakeup::Answer(Answer::Parcel(value))) => {
                Some(if value.len() <= KEPT_ANSWER_BYTES_MAX {
                    value.clone()
                } else {
                    Bytes::new()
                })
            }
            _ => None,
        };
        while let Some(boundary) = effects.resident.boundaries.pop() {
            let mut failure = describe(machine.as_ref(), boundary.is_server);
            if let Some(failure) = &mut failure
                && (saved_bytes <= SAVED_BYTES_MAX || effects.resident.boundaries.is_empty())
            {
                let saved = match &mut machine {
                    Some(machine) => self.save_innermost(machine),
                    None => self.resident.stored_state(),
                };
                failure.saved = saved.map(Box::new);
            }
            let report = |failure| Box::new(Report::new(failure, self.place, &boundary));
            let end = failure.map(report).map_or(End::Closed, End::Failed);
            saved_bytes += end.saved_bytes();
            effects.posts.push(Post::ended(&boundary, end, answer.take()));
            let Some(machine) = machine.as_mut().filter(|machine| machine.has_caller()) else {
                continue;
            };
            if exempts_callers && let Ok(image) = machine.save() {
                effects.resident.form = Form::Image(image);
                effects.resident.wait = Wait::Over(Wakeup::Answer(Answer::Ended));
                break;
            }
            machine.resume(Answer::Ended);
            machine.step();
        }
        effects
    }

    /// The machine as the step finds it, less any boundary that has left or ended.
    pub(super) fn machine_before(&self) -> Option<Machine> {
        let Form::Image(image) = &self.resident.form else { return None };
        if self.is_undecodable {
            return None;
        }
        let mut machine =
            Machine::restore(self.program.clone(), image.clone(), self.budget(u64::MAX)).ok()?;
        super::cancel::note_origin(&self.resident, &mut machine);
        match self.resident.wait {
            Wait::Over(Wakeup::Parted(_)) => machine.resume(Answer::Departed),
            Wait::Over(Wakeup::Answer(Answer::Ended | Answer::Unwound(_))) => {
                machine.resume(Answer::Ended)
            }
            _ => return Some(machine),
        }
        machine.step();
        Some(machine)
    }
}
