//! Failing an agent without running it: when it is doomed, or when its step has been dropped. The
//! report holds its state as it last stood.

use std::panic::{AssertUnwindSafe, catch_unwind};

use waypoint_machine::{Answer, Failure, FrameReport, Machine};

use super::{AgentStep, Dropped, Effects};
use crate::command::Report;
use crate::letter::{Doom, End, Letter, Post};
use crate::resident::{Form, Wait, Wakeup};

const ARGUMENTS_SHOWN_BYTES_MAX: usize = 1000;

pub(super) fn dropped(kind: &str, message: &str) -> Dropped {
    Dropped::Failed(Box::new(Report::bare(kind, message, Default::default()).failure))
}

impl AgentStep {
    pub(super) fn doomed(&self, doom: Doom) -> Effects {
        let (kind, message) = doom.describe();
        let spares_others = doom == Doom::MailboxFull;
        let mut effects = self.fail(spares_others, |machine, is_server| match machine {
            _ if is_server && !spares_others => None,
            Some(machine) => Some(machine.failure(kind, message)),
            None => Some(Report::bare(kind, message, self.place).failure),
        });
        if doom == Doom::Cancelled {
            effects.posts.insert(0, Post::Cancelled);
        }
        effects
    }

    /// Whether the agent is lost is for the census to say. To any caller it has left either way.
    pub(super) fn stranded(&self) -> Effects {
        let mut effects = self.no_effects();
        let Some(boundary) = effects.resident.boundaries.pop() else { return effects };
        let (kind, message) = Doom::PlaceLost.describe();
        let bare = Report::bare(kind, message, self.place).failure;
        let mut report = Report::new(bare, self.place, &boundary);
        if let Ok(Some(failure)) =
            catch_unwind(AssertUnwindSafe(|| Some(self.machine_before()?.failure(kind, message))))
        {
            report.failure = failure;
        }
        let launch = self.resident.terms.launch.clone();
        effects.stranded =
            Some(Letter::Stranded { launch, agent: boundary.agent, report: Box::new(report) });
        effects.resident.wait = Wait::Over(Wakeup::Parted(boundary.agent));
        effects
    }

    /// The traceback shows where the step broke off, and the frames show the state before it.
    pub(super) fn dropped(&self, failure: Failure) -> Effects {
        self.fail(true, |machine, _| {
            Some(Failure {
                frames: machine
                    .map_or_else(|| self.launch_frames(&failure), Machine::frame_reports),
                ..failure.clone()
            })
        })
    }

    /// Before a launch's first step, all its state is its arguments.
    fn launch_frames(&self, failure: &Failure) -> Vec<FrameReport> {
        let Form::Arguments(json) = &self.resident.form else { return Vec::new() };
        let (shown, rest) = json.split_at(json.len().min(ARGUMENTS_SHOWN_BYTES_MAX));
        let mut text = shown.utf8_chunks().next().map_or("", |chunk| chunk.valid()).to_owned();
        text.push_str(if rest.is_empty() { "" } else { "..." });
        let outermost = failure.frames.first().filter(|frame| frame.function == "main");
        vec![FrameReport {
            file: failure.frames.first().map(|frame| frame.file.clone()).unwrap_or_default(),
            line: outermost.map_or(1, |frame| frame.line),
            function: "main".to_owned(),
            source: outermost.map(|frame| frame.source.clone()).unwrap_or_default(),
            variables: vec![("arguments".to_owned(), text)],
        }]
    }

    /// Fails the innermost boundary, and unless its callers are spared, each of those in turn.
    fn fail(
        &self,
        spares_callers: bool,
        describe: impl Fn(Option<&Machine>, bool) -> Option<Failure>,
    ) -> Effects {
        let with_state = || self.fail_from(self.machine_before(), spares_callers, &describe);
        catch_unwind(AssertUnwindSafe(with_state))
            .unwrap_or_else(|_| self.fail_from(None, false, &describe))
    }

    fn fail_from(
        &self,
        mut machine: Option<Machine>,
        spares_callers: bool,
        describe: impl Fn(Option<&Machine>, bool) -> Option<Failure>,
    ) -> Effects {
        let mut effects = self.no_effects();
        while let Some(boundary) = effects.resident.boundaries.pop() {
            let report = |failure| Box::new(Report::new(failure, self.place, &boundary));
            let end = describe(machine.as_ref(), boundary.is_server)
                .map(report)
                .map_or(End::Closed, End::Failed);
            effects.posts.push(Post::Ended {
                agent: boundary.agent,
                end,
                unreceived: boundary.inbox.len() as u64,
            });
            let Some(machine) = machine.as_mut().filter(|machine| machine.has_caller()) else {
                continue;
            };
            if spares_callers && let Ok(image) = machine.save() {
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
        let mut machine =
            Machine::restore(self.program.clone(), image.clone(), self.budget(u64::MAX)).ok()?;
        match self.resident.wait {
            Wait::Over(Wakeup::Parted(_)) => machine.resume(Answer::Departed),
            Wait::Over(Wakeup::Answer(Answer::Ended)) => machine.resume(Answer::Ended),
            _ => return Some(machine),
        }
        machine.step();
        Some(machine)
    }
}
