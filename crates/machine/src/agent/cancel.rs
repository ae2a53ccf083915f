//! What a host must know to raise `Cancelled` in an agent.

use super::Request;
use crate::machine::{Machine, Stop};
use crate::program::{ModuleId, Program};
use crate::stack::{Frame, Role};

impl Machine {
    /// Whether cleanup is running, or has called what is. See [`Code::is_cleanup`](crate::bytecode::Code::is_cleanup).
    pub fn is_cleaning_up(&self) -> bool {
        self.frames.iter().any(|frame| self.is_cleanup(frame))
    }

    /// Like [`Machine::run`], but returns `None` between two instructions as soon as no cleanup is running.
    pub fn finish_cleanup(&mut self) -> Option<Stop> {
        self.heap.join_thread();
        let mut outermost = 0;
        loop {
            // Of the frames below that one, only the top can have begun a cleanup since.
            let first = outermost.min(self.frames.len().saturating_sub(1));
            match self.frames[first..].iter().position(|frame| self.is_cleanup(frame)) {
                Some(found) => outermost = first + found,
                None if self.undelivered.is_none() => return None,
                None => {}
            }
            if self.heap.fuel.is_pause_due() {
                return Some(Stop::Paused);
            }
            self.heap.fuel.top_up();
            match self.step() {
                Stop::Paused => {}
                stop => return Some(stop),
            }
        }
    }

    /// The report of an uncaught exception is the last cleanup of an agent.
    fn is_cleanup(&self, frame: &Frame) -> bool {
        let code = &self.program().routine(frame.routine).code;
        code.is_cleanup(frame.pc) || (frame.role == Role::Boundary && code.name == "_uncaught")
    }
}

impl Program {
    /// Whether its library has `Cancelled`. The authors of an older program did not expect that exception, so
    /// its agents can only be killed.
    pub fn can_unwind(&self) -> bool {
        self.global(ModuleId::PRELUDE, "_Cancelled").is_some()
    }
}

impl Request {
    /// Whether it ends a step.
    pub fn is_wait(&self) -> bool {
        use Request::*;
        match self {
            Go { .. } | Sleep { .. } | Receive { .. } | Join { .. } => true,
            SleepUntil { .. } | Call { .. } | TakeCall | RemoteTable { .. } => true,
            Outside { .. } | EndTransaction { .. } => true,
            IsBound { .. } => false,
            Here | Places | Now | SteadyClock | Random { .. } | Table { .. } => false,
            NewHandle | Spawn { .. } | Send { .. } | Reply { .. } => false,
        }
    }
}
