//! What a host must know to raise `Cancelled` in an agent.

use super::Request;
use crate::bytecode::Op;
use crate::machine::{Machine, Stop};
use crate::program::{ModuleId, Program};
use crate::stack::{Frame, Role};

impl Machine {
    /// Whether cleanup is running, or has called what is. See [`Code::is_cleanup`](crate::bytecode::Code::is_cleanup).
    pub fn is_cleaning_up(&self) -> bool {
        self.frames.iter().any(|frame| self.is_cleanup(frame))
    }

    /// Like [`Machine::run`], but returns `None` between two instructions once no cleanup is running and no exception
    /// is on its way up or being handled.
    pub fn finish_cleanup(&mut self) -> Option<Stop> {
        let mut outermost = 0;
        self.run_until(|machine| {
            // Of the frames below that one, only the top can have begun a cleanup since.
            let first = outermost.min(machine.frames.len().saturating_sub(1));
            let found = machine.frames[first..].iter().position(|it| machine.is_unfinished(it));
            outermost = first + found.unwrap_or(0);
            found.is_none()
        })
    }

    /// Where the frames stand, up to the first that is cleaning up. It is empty unless one is, inside a loop.
    pub fn loops_around_cleanup(&self) -> Vec<u32> {
        let Some(last) = self.frames.iter().position(|it| self.is_cleanup(it)) else {
            return Vec::new();
        };
        let is_in_a_loop = |frame: &Frame| {
            let later =
                self.program().routine(frame.routine).code.ops.iter().skip(frame.pc as usize);
            later.filter_map(|op| op.jump()).any(|(target, _)| target <= frame.pc)
        };
        let frames = &self.frames[..=last];
        if frames.iter().any(is_in_a_loop) {
            frames.iter().map(|it| it.pc).collect()
        } else {
            Vec::new()
        }
    }

    /// Like [`Machine::run`], but returns `None` just before one of those loops would begin its next round.
    pub fn finish_round(&mut self, loops: &mut Vec<u32>) -> Option<Stop> {
        self.run_until(|machine| {
            loops.truncate(machine.frames.len());
            let (Some(top), Some(&start)) = (machine.frames.last(), loops.last()) else {
                return false;
            };
            let op = machine.program().routine(top.routine).code.ops.get(top.pc as usize);
            loops.len() == machine.frames.len()
                && op
                    .and_then(|op| op.jump())
                    .is_some_and(|(target, _)| (target..=top.pc).contains(&start))
                && !machine.is_cleanup(top)
        })
    }

    fn run_until(&mut self, mut has_arrived: impl FnMut(&Machine) -> bool) -> Option<Stop> {
        self.heap.join_thread();
        while self.undelivered.is_some() || !has_arrived(self) {
            if self.heap.fuel.is_pause_due() {
                return Some(Stop::Paused);
            }
            self.heap.fuel.top_up();
            match self.step() {
                Stop::Paused => {}
                stop => return Some(stop),
            }
        }
        None
    }

    fn is_unfinished(&self, frame: &Frame) -> bool {
        let code = &self.program().routine(frame.routine).code;
        self.is_cleanup(frame)
            || code.ops.get(frame.pc as usize) == Some(&Op::Reraise)
            || code.handling.iter().any(|it| (it.start..it.end).contains(&frame.pc))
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
