//! The machine's part in running a schedule's plan, whose output is the channel for its lines. See `plan.py`.

use super::Request;
use crate::error::Result;
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::value::Value;

/// The host sets it for each step, so it is not saved.
pub(crate) struct PlanStep {
    lines: u64,
    lines_max: u64,
}

impl Machine {
    /// From now on the output has only what `_Plan.main` prints, so no text can pass for a line. The machine asks
    /// for a `sleep(0)` after `lines_max` lines.
    pub fn keep_only_lines(&mut self, lines_max: u64) {
        self.plan_step = Some(PlanStep { lines: 0, lines_max });
    }

    /// How many lines it has printed since [`Machine::keep_only_lines`].
    pub fn lines_yielded(&self) -> u64 {
        self.plan_step.as_ref().map_or(0, |step| step.lines)
    }

    pub(crate) fn print(&mut self, text: &str) -> Result<Value> {
        if self.plan_step.is_some() && !self.is_in_plan_loop() {
            return Ok(Value::NONE);
        }
        self.write(text);
        // The mark of a pause has only a count, and must stay in one step with the call that follows it.
        let is_line = || text.matches(' ').nth(1).is_some();
        if let Some(step) = self.plan_step.as_mut().filter(|_| is_line()) {
            step.lines += 1;
            if step.lines == step.lines_max {
                return self.request(Request::Sleep { seconds: 0.0 });
            }
        }
        Ok(Value::NONE)
    }

    fn is_in_plan_loop(&self) -> bool {
        let routine = self.program().routine(self.frame().routine);
        routine.module == ModuleId::PRELUDE && routine.code.qualified_name == "_Plan.main"
    }
}
