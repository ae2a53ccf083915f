//! What a host must know of a failure to group it with others, and to tell whether a retry could avoid it.

use super::{Failure, Site};
use crate::heap::Region;
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::value::Value;

impl Failure {
    /// The last line of the program that its traceback names. Its frames may show an earlier state.
    pub fn site(&self) -> Option<Site> {
        let entries = self.traceback.strip_suffix('\n')?.strip_suffix(&self.message)?;
        let (file, rest) = entries.rsplit_once("\n  File \"")?.1.split_once("\", line ")?;
        let (line, function) = rest.lines().next()?.split_once(", in ")?;
        Some(Site {
            file: file.to_owned(),
            line: line.parse().ok()?,
            function: function.to_owned(),
        })
    }
}

impl Machine {
    /// For a machine whose innermost agent has just failed with an exception: whether that exception was already on its
    /// way up in the image from which the machine was restored. `restore` restores that image again.
    pub fn was_unwinding_in(&self, restore: impl FnOnce() -> Option<Machine>) -> bool {
        let is_old = |it: &Value| it.as_object().is_some_and(|id| id.region() != Region::Young);
        let exception = self.uncaught_exception().filter(is_old);
        exception.is_some_and(|it| {
            restore().is_some_and(|earlier| earlier.is_handling(it) || earlier.is_closing_for(it))
        })
    }

    /// For such a machine: whether the exception is the `Cancelled` that a host raises.
    pub fn has_failed_with_cancelled(&self) -> bool {
        let class = self.uncaught_exception().and_then(|it| self.heap.class_of(it).ok());
        class.is_some() && class == self.program().global(ModuleId::PRELUDE, "_Cancelled")
    }

    /// See [`Machine::report_uncaught`].
    fn uncaught_exception(&self) -> Option<Value> {
        let (_, slots) = self.live_frames().next()?;
        self.heap.items(*slots.first()?).ok()?.first().copied()
    }

    /// Whether the exception waits among a frame's operands, while generators that it has dropped are closed.
    fn is_closing_for(&self, exception: Value) -> bool {
        let frames = Vec::from_iter(self.live_frames());
        frames.windows(2).any(|pair| {
            let [below, above] = [0, 1].map(|at| self.program().routine(pair[at].0.routine));
            (above.module, &*above.code.name) == (ModuleId::PRELUDE, "_close_dropped")
                && pair[0].1.iter().skip(below.code.locals.len()).any(|it| *it == exception)
        })
    }

    fn is_handling(&self, exception: Value) -> bool {
        self.live_frames().any(|(at, slots)| {
            let code = &self.program().routine(at.routine).code;
            let mut handling =
                code.handling.iter().filter(|it| (it.start..it.end).contains(&at.pc));
            handling
                .any(|it| slots.get(code.locals.len() + it.operand as usize) == Some(&exception))
        })
    }
}
