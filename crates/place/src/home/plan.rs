//! A launch record's part in taking a plan's lines. `schedules/plan.rs` has the protocol.

use std::ops::Deref;

use waypoint_machine::Answer;

use super::launch::{Effects, Launch};
use super::parts::{LaunchMut, Parts, Whole};
use crate::agent::output::Printed;
use crate::agent::resident::Wakeup;
use crate::common::version::VERSION_16;
use crate::ids::AgentId;
use crate::schedules::{PLAN_READER, pause_line};

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    pub fn has_paused_after(&self, count: u64) -> bool {
        self.is_paused_plan(AgentId::FIRST) && self.output_from(0).contains(&pause_line(count))
    }

    /// Unlike a call to a server, this wait is ended by a cancellation, because nobody would take the lines.
    pub(super) fn is_paused_plan(&self, machine: AgentId) -> bool {
        self.machines().get(machine).is_some_and(|it| it.calling == Some(PLAN_READER))
    }
}

impl LaunchMut<'_> {
    /// Whether it is a plan that the driver will wake, so that its agents are not deadlocked.
    pub(super) fn awaits_driver(&self, effects: &Effects) -> bool {
        effects.version >= VERSION_16 && self.is_paused_plan(AgentId::FIRST)
    }

    pub fn take_lines(&mut self, effects: &mut Effects) {
        // Once letters are lost, the output also says which have been read. The launch is about to end then.
        let losses = self.newest_output.losses.as_ref();
        if losses.is_none_or(|it| it.marks.is_none() && effects.version >= VERSION_16) {
            *self.all_output_mut() = Printed::default();
        }
        self.wake(AgentId::FIRST, Wakeup::Answer(Answer::Done), effects);
    }
}
