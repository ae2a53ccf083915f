//! A launch record's part in taking a plan's lines. `schedules/plan.rs` has the protocol.

use std::ops::Deref;

use waypoint_machine::Answer;

use super::launch::{Effects, Launch};
use super::parts::{LaunchMut, Parts, Whole};
use crate::agent::output::Printed;
use crate::agent::resident::Wakeup;
use crate::ids::AgentId;
use crate::schedules::{PLAN_READER, pause_line};

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    pub fn has_paused_after(&self, count: u64) -> bool {
        self.machines().get(AgentId::FIRST).is_some_and(|it| it.calling == Some(PLAN_READER))
            && self.output_from(0).contains(&pause_line(count))
    }
}

impl LaunchMut<'_> {
    pub fn take_lines(&mut self, effects: &mut Effects) {
        // After a loss, the output also says which letters have been read. The launch is about to end then.
        if self.newest_output.losses.is_none() {
            *self.all_output_mut() = Printed::default();
        }
        self.wake(AgentId::FIRST, Wakeup::Answer(Answer::Done), effects);
    }
}
