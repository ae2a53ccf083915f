//! What a host must know to raise `Cancelled` in an agent.

use super::Request;
use crate::bytecode::{Code, Op};
use crate::machine::{Machine, Stop};
use crate::program::{ModuleId, Program};
use crate::stack::Frame;

impl Machine {
    /// Whether cleanup is running, or has called what is. See [`Code::is_cleanup`](crate::bytecode::Code::is_cleanup).
    pub fn is_cleaning_up(&self) -> bool {
        self.frames.iter().any(|frame| self.is_cleanup(frame))
    }

    /// Like [`Machine::run`], but returns `None` between two instructions once no cleanup is running and no exception
    /// is on its way to a handler.
    pub fn finish_cleanup(&mut self) -> Option<Stop> {
        self.heap.join_thread();
        let mut outermost = 0;
        loop {
            // Of the frames below that one, only the top can have begun a cleanup since.
            let first = outermost.min(self.frames.len().saturating_sub(1));
            match self.frames[first..].iter().position(|frame| self.is_unfinished(frame)) {
                Some(found) => outermost = first + found,
                None if self.undelivered.is_none() => return None,
                None => {}
            }
            if let Some(stop) = self.step_or_stop() {
                return Some(stop);
            }
        }
    }

    pub(super) fn step_or_stop(&mut self) -> Option<Stop> {
        if self.heap.fuel.is_pause_due() {
            return Some(Stop::Paused);
        }
        self.heap.fuel.top_up();
        Some(self.step()).filter(|stop| !matches!(stop, Stop::Paused))
    }

    fn is_unfinished(&self, frame: &Frame) -> bool {
        let code = self.code_of(frame);
        self.is_cleanup(frame)
            || code.ops.get(frame.pc as usize) == Some(&Op::Reraise)
            || is_matching(code, frame.pc)
    }

    pub(super) fn code_of(&self, frame: &Frame) -> &Code {
        &self.program().routine(frame.routine).code
    }

    /// Whether the frame is in a cleanup or an `except` clause, or an exception is on its way to one.
    pub(super) fn is_in_handler(&self, frame: &Frame) -> bool {
        self.class_handled_by(frame).is_some() || self.is_unfinished(frame)
    }

    pub(super) fn class_handled_by(&self, frame: &Frame) -> Option<&str> {
        let code = self.code_of(frame);
        let handling = code.handling.iter().find(|it| (it.start..it.end).contains(&frame.pc))?;
        let slot = frame.base as usize + code.locals.len() + handling.operand as usize;
        Some(self.heap.bare_type_name(*self.stack.get(slot)?))
    }

    pub(super) fn is_cleanup(&self, frame: &Frame) -> bool {
        self.code_of(frame).is_cleanup(frame.pc) || self.is_all_cleanup(frame)
    }

    /// The prelude closes dropped generators, and reports an uncaught exception. Both would swallow `Cancelled`.
    pub(super) fn is_all_cleanup(&self, frame: &Frame) -> bool {
        let routine = self.program().routine(frame.routine);
        routine.module == ModuleId::PRELUDE
            && matches!(&*routine.code.name, "_close_dropped" | "_uncaught")
    }
}

/// Whether the op is in the head of an `except` clause, which ends with the jump after `MatchException`.
pub(super) fn is_matching(code: &Code, pc: u32) -> bool {
    let is_test = |at: &usize| code.ops[*at] == Op::MatchException;
    let Some(test) = (pc.saturating_sub(1) as usize..code.ops.len()).find(is_test) else {
        return false;
    };
    let first_heads = code.handlers.iter().map(|it| it.target);
    let later_heads = (0..test).filter(is_test).filter_map(|at| Some(code.ops[at + 1].jump()?.0));
    let head = first_heads.chain(later_heads).filter(|it| *it as usize <= test).max();
    head.is_some_and(|head| head <= pc)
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
