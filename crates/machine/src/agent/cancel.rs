//! What a host must know to raise `Cancelled` in an agent.

use super::Request;
use crate::bytecode::{Code, Op, Origin};
use crate::error::Result;
use crate::heap::Object;
use crate::machine::{Machine, Stop};
use crate::program::{ModuleId, Program};
use crate::stack::Frame;
use crate::value::Value;

/// The variable `args` of `_perform`, in `waypoint.py`.
const PERFORMED_ARGS_SLOT: usize = 2;

/// What the host says in each step, because no image has it.
#[derive(Default)]
pub struct HostsWord {
    is_part_of_cleanup: bool,
    is_cancellation_due: bool,
}

impl Machine {
    /// Says that a cleanup has started the outermost agent, which makes all that the machine runs a part of that.
    pub fn count_as_cleanup(&mut self) {
        self.hosts_word.is_part_of_cleanup = true;
    }

    /// Says whether the host will answer the next wait outside every cleanup with `Cancelled`.
    pub fn expect_cancellation(&mut self, is_due: bool) {
        self.hosts_word.is_cancellation_due = is_due;
    }

    /// Whether cleanup is running, or has called or started what is. See [`Code::is_cleanup`].
    pub fn is_cleaning_up(&self) -> bool {
        self.is_cleanup_among(&self.frames)
    }

    /// Whether a cleanup has started the innermost agent.
    pub fn is_called_by_cleanup(&self) -> bool {
        self.is_cleanup_among(&self.frames[..self.innermost_boundary()])
    }

    fn is_cleanup_among(&self, frames: &[Frame]) -> bool {
        self.is_started_by_cleanup(frames) || frames.iter().any(|frame| self.is_cleanup(frame))
    }

    fn is_started_by_cleanup(&self, frames: &[Frame]) -> bool {
        self.hosts_word.is_part_of_cleanup || self.is_unmarked_part_of_cleanup(frames)
    }

    /// Packs the `(name, args, keywords)` of a call on a server.
    ///
    /// A cleanup's call has its `args` in a list, which tells the server that its method is part of that cleanup. The library
    /// of every release takes a list as it takes a tuple, and keeps it in the frame of `_perform`.
    pub(super) fn pack_call(&mut self, call: Value) -> Result<bytes::Bytes> {
        self.require_agent()?;
        if self.is_cleaning_up()
            && let [name, args, keywords] = *self.heap.items(call)?
        {
            let args = self.heap.new_list(self.heap.items(args)?.to_vec())?;
            let call = self.heap.new_tuple(&[name, args, keywords][..])?;
            return self.pack(call);
        }
        match self.hosts_word.is_cancellation_due {
            // The call will not be made, so the caller keeps what was to go by `move`.
            true => Ok(self.capture_value(call)?.bytes),
            false => self.pack(call),
        }
    }

    /// Like [`Machine::run`], but returns `None` between two instructions once no cleanup is running and no exception
    /// is on its way to a handler.
    pub fn finish_cleanup(&mut self) -> Option<Stop> {
        if self.is_started_by_cleanup(&self.frames) {
            return Some(self.run());
        }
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

    fn step_or_stop(&mut self) -> Option<Stop> {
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

    fn code_of(&self, frame: &Frame) -> &Code {
        &self.program().routine(frame.routine).code
    }

    fn is_cleanup(&self, frame: &Frame) -> bool {
        let routine = self.program().routine(frame.routine);
        let is_library = || self.program().module(routine.module).origin == Origin::Library;
        let args = || self.heap.peek(*self.stack.get(frame.base as usize + PERFORMED_ARGS_SLOT)?);
        match &*routine.code.name {
            // The prelude closes dropped generators, and reports an uncaught exception. Both would swallow `Cancelled`.
            "_close_dropped" | "_uncaught" if routine.module == ModuleId::PRELUDE => true,
            "_perform" if is_library() => matches!(args(), Some(Object::List(_))),
            _ => {
                routine.code.is_cleanup(frame.pc)
                    || self.program().is_unmarked_cleanup(routine, frame.pc)
            }
        }
    }
}

/// Whether the op is in the head of an `except` clause, which ends with the jump after `MatchException`.
fn is_matching(code: &Code, pc: u32) -> bool {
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
            IsBound { .. } | Cancel { .. } | NeedUpgrade { .. } => false,
            Here | Places | Now | SteadyClock | Random { .. } | Table { .. } => false,
            NewHandle | Spawn { .. } | Send { .. } | Reply { .. } => false,
        }
    }
}
