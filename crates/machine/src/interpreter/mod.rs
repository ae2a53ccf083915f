//! The interpreter: a loop that takes the machine from one state to the next.
//!
//! `dispatch` defines every instruction. One that cannot finish by itself returns an interrupt,
//! which this module turns into a new frame, an unwinding or a stop. So the loop never re-enters
//! itself, and between any two instructions the whole state is in the machine's fields.
//! `fast` runs the common cases of the same instructions, to the same effect.

mod after_failure;
mod arithmetic;
mod assign;
mod attribute;
mod call;
mod callback;
mod class;
mod common;
mod descriptor;
mod dispatch;
mod dropping;
mod exception;
mod fast;
mod frames;
mod generator;
mod ghosts;
mod inheritance;
mod members;
mod modules;
mod operator;
mod overdue;
mod parameters;
mod price;
mod slots;
mod stand_in;
mod text_names;
mod unwind;

use std::sync::Arc;

pub use arithmetic::SEQUENCE_MARK;
pub use call::binds_as_method;
pub use common::{
    call as common_call, call_special, is_str, look_ahead, operate as common_case,
    take_from_container, take_next,
};
pub use fast::{
    Registers, is_plainly_concrete, lacks_attribute, plain_arithmetic, plain_arity,
    plain_attribute, plain_comparison, plain_item, plain_method, plain_truth,
};
pub use generator::Resumption;
pub use parameters::{missing_arguments, too_many_arguments};
pub use unwind::{Unwinding, Unwound};

use self::callback::{ANSWER_SLOTS, QUESTION_SLOTS};
use crate::agent::Ending;
use crate::bytecode::Op;
use crate::error::{Cause, Interrupt, Result, fault, type_error, unsupported};
use crate::library::Native;
use crate::machine::{Machine, Stop};
use crate::program::Program;
use crate::stack::{Frame, Role};
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[&[Native]] = &[
    assign::NATIVES,
    attribute::NATIVES,
    class::NATIVES,
    descriptor::NATIVES,
    dropping::NATIVES,
    exception::NATIVES,
    frames::NATIVES,
    generator::NATIVES,
    inheritance::NATIVES,
    modules::NATIVES,
    slots::OBJECT_NATIVES,
    slots::NATIVES,
    slots::INT,
    slots::FLOAT,
    slots::STR,
    slots::BYTES,
    slots::BYTE_ARRAY,
    slots::MEMORY_VIEW,
    slots::COMPLEX,
    slots::LIST,
    slots::TUPLE,
    slots::DICT,
    slots::SET,
    slots::FROZENSET,
];

/// `None` while the machine can go on by itself.
type Flow = Option<Stop>;

impl Machine {
    /// Runs until the machine needs its host.
    pub fn run(&mut self) -> Stop {
        self.heap.join_thread();
        self.read_recursion_limit();
        let program = self.spare_program.take().unwrap_or_else(|| self.heap.program().clone());
        loop {
            if self.heap.fuel.is_pause_due() {
                return Stop::Paused;
            }
            self.heap.fuel.top_up();
            let outcome =
                self.watch_built_generators().and_then(|()| self.run_fast(&program)).and_then(
                    |fast| if fast.is_break() { Ok(None) } else { self.try_advance(&program) },
                );
            if let Some(stop) = self.settle(outcome) {
                self.spare_program = matches!(stop, Stop::Request(_)).then_some(program);
                return stop;
            }
        }
    }

    /// Runs one instruction, and returns [`Stop::Paused`] unless it stops for another reason.
    pub fn step(&mut self) -> Stop {
        self.read_recursion_limit();
        let program = Arc::clone(self.heap.program());
        // What holds a generator must be known before an instruction drops it.
        let has_lost_paths = self.has_loose_generators() && !self.heap.knows_paths();
        let paths = if has_lost_paths {
            self.unheld_generators().map(drop)
        } else {
            self.watch_built_generators()
        };
        let outcome = paths.and_then(|()| self.try_advance(&program));
        self.settle(outcome).unwrap_or(Stop::Paused)
    }

    /// Brings the machine to rest between two instructions, however the first of them ended.
    #[inline]
    fn settle(&mut self, mut outcome: Result<Flow>) -> Flow {
        // Acting on an interrupt can cause another, as when a callee rejects its arguments.
        let mut has_looked = false;
        let flow = loop {
            match outcome {
                Ok(None) if self.has_loose_generators() && !has_looked => {
                    (has_looked, outcome) = (true, self.close_loose_generators());
                }
                Ok(flow) => break flow,
                Err(interrupt) => outcome = self.handle(interrupt),
            }
        };
        self.answers.clear();
        flow
    }

    fn try_advance(&mut self, program: &Program) -> Result<Flow> {
        if let Some(answer) = self.undelivered.take() {
            return self.accept(answer).map(|()| None);
        }
        if self.is_waiting || self.frames.is_empty() {
            return Err(fault("the machine was run without the answer that it waits for"));
        }
        if self.heap.wants_collection() {
            self.collect_garbage()?;
        }
        self.heap.charge(1)?;
        let answers = std::mem::take(&mut self.frame_mut().answers) as usize;
        self.answers_used = 0;
        if answers > 0 {
            self.heap.charge(answers / ANSWER_SLOTS)?;
            let first = self.stack.len() - answers;
            self.answers.extend_from_slice(&self.stack[first..]);
            self.stack.truncate(first);
        }
        let frame = self.frame();
        let routine = program.routine(frame.routine);
        let op = routine.code.ops[frame.pc as usize];
        let outcome = if self.heap.identities.get_mut().generators.is_crowded() {
            self.execute_watching(routine, op)
        } else {
            self.execute(routine, op)
        };
        if answers > 0 && !outcome.as_ref().is_err_and(Interrupt::is_fatal) {
            self.check_answers_were_used()?;
        }
        outcome
    }

    fn handle(&mut self, interrupt: Interrupt) -> Result<Flow> {
        match *interrupt.0 {
            Cause::Raise(class, message) => {
                if class == Type::RecursionError {
                    self.check_recursion_limit()?;
                }
                let message = self.heap.new_str(message)?;
                Err(Cause::RaiseWith(class, vec![message]).into())
            }
            Cause::RaiseWith(class, arguments) => {
                let exception = self.new_exception(Value::builtin_type(class), &arguments)?;
                self.raise(exception)
            }
            Cause::Throw(exception) => self.raise(exception),
            Cause::Ask { question, function, arguments } => {
                self.frame_mut().answers = (self.answers.len() + QUESTION_SLOTS) as u32;
                self.stack.append(&mut self.answers);
                self.stack.extend(question);
                self.enter(function, &arguments, &[], Role::Answer, Value::NONE)
            }
            Cause::Delegate { function, arguments } => {
                self.pop_operands();
                self.enter(function, &arguments, &[], Role::Call, Value::NONE)
            }
            Cause::Resume { generator, how } => {
                self.pop_operands();
                self.resume_generator(generator, how)
            }
            Cause::Boundary { function, arguments, handle } => {
                self.pop_operands();
                self.enter(function, &arguments, &[], Role::Boundary, handle)
            }
            Cause::Stop(stop) => {
                self.pop_operands();
                self.is_waiting = true;
                Ok(Some(stop))
            }
            Cause::CustomKey => Err(unsupported("a key with its own `__hash__` in this operation")),
            fatal @ (Cause::Unsupported(_) | Cause::Exhausted(_) | Cause::Fault(_)) => {
                // Only a program of `agent/legacy.rs` keeps its result if a finalizer is `Unsupported`.
                if matches!(fatal, Cause::Unsupported(_))
                    && let Some(result) = self.result_before_finalizers()
                {
                    self.is_waiting = true;
                    return Ok(Some(Stop::Ended(Ending::Json(result))));
                }
                Ok(Some(Stop::Failed(Box::new(self.failure_from(fatal.into())))))
            }
        }
    }

    /// Ends the top frame with this value.
    fn leave(&mut self, value: Value) -> Result<Flow> {
        if self.frame().role == Role::Boundary {
            // An agent ends by telling its host, so only a top level gets here.
            if !self.at_top_level() {
                return Err(fault("an agent returned past its boundary"));
            }
            return Ok(Some(Stop::Built));
        }
        self.leave_generators_to_caught()?;
        self.release_generators_of_result(value)?;
        let (role, anchor) = self.pop_frame();
        match role {
            Role::Answer => {
                self.stack.push(value);
                self.frame_mut().answers += 1;
            }
            Role::Initializer if value.is_none() => self.deliver(anchor)?,
            Role::Initializer => return Err(type_error("__init__() should return None")),
            Role::Generator => self.generator_returned(anchor, value)?,
            Role::Interlude => {}
            Role::Call | Role::Boundary => self.deliver(value)?,
        }
        Ok(None)
    }

    /// Finishes the top frame's instruction, whose operands are popped, with a value that was
    /// computed elsewhere.
    pub(crate) fn deliver(&mut self, value: Value) -> Result<()> {
        use Op::*;
        match self.current_op() {
            Call(_) | CallMethod(_) | CallKeywords(_) | CallSpread => self.stack.push(value),
            GetItem | GetAttr(_) | GetIter | Unary(_) | Binary(_) | InPlace(_) | Compare(_) => {
                self.stack.push(value);
            }
            LoadMethod(_) => self.stack.extend([value, Value::UNBOUND]),
            SetItem | DeleteItem | SetAttr(_) | DeleteAttr(_) => {}
            _ => return Err(fault("a value came back to an instruction that expects none")),
        }
        self.frame_mut().pc += 1;
        Ok(())
    }

    /// Removes the top frame, and returns its role and its anchor.
    pub(crate) fn pop_frame(&mut self) -> (Role, Value) {
        let frame = self.frames.pop().expect("a running machine has a frame");
        let anchor = self.anchor(frame);
        self.stack.truncate(frame.base as usize - 1);
        self.heap.note_touched_slot(self.frames.last().map_or(0, |it| it.base as usize - 1));
        (frame.role, anchor)
    }

    pub(crate) fn anchor(&self, frame: Frame) -> Value {
        self.stack[frame.base as usize - 1]
    }

    fn pop_operands(&mut self) {
        let pops = self.current_op().effect().pops as usize;
        self.stack.truncate(self.stack.len() - pops);
    }

    fn current_op(&self) -> Op {
        let frame = self.frame();
        self.heap.program().routine(frame.routine).code.ops[frame.pc as usize]
    }

    #[inline]
    pub(crate) fn frame(&self) -> Frame {
        *self.frames.last().expect("a running machine has a frame")
    }

    #[inline]
    fn frame_mut(&mut self) -> &mut Frame {
        self.frames.last_mut().expect("a running machine has a frame")
    }

    /// The operand at this depth. The top is at depth 0.
    #[inline]
    fn peek(&self, depth: usize) -> Value {
        self.stack[self.stack.len() - 1 - depth]
    }

    fn top(&self, count: usize) -> &[Value] {
        &self.stack[self.stack.len() - count..]
    }

    /// Finishes an instruction: replaces its operands with its results, and moves on.
    #[inline]
    fn finish<const N: usize>(&mut self, pops: usize, results: [Value; N]) -> Result<Flow> {
        self.stack.truncate(self.stack.len() - pops);
        self.stack.extend(results);
        self.frame_mut().pc += 1;
        Ok(None)
    }

    /// The same, going on at `target`.
    #[inline]
    fn jump<const N: usize>(
        &mut self,
        pops: usize,
        results: [Value; N],
        target: u32,
    ) -> Result<Flow> {
        self.finish(pops, results)?;
        self.frame_mut().pc = target;
        Ok(None)
    }
}
