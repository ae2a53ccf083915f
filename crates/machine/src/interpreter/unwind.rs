//! Raising an exception, and finding who catches it.
//!
//! The machine keeps no stack of handlers or of exceptions being handled. Both are read off the
//! code's tables by each frame's `pc`, so there is nothing more to save, or to split at a boundary.

use super::Flow;
use super::price::{FRAMES_PER_FUEL, HANDLERS_PER_FUEL};
use crate::bytecode::{Handler, Handling, Op, Origin};
use crate::error::{Result, fault, raise, type_error};
use crate::heap::{Exception, Object, Position, VALUE_BYTES};
use crate::image::{Decoder, Encoder};
use crate::machine::Machine;
use crate::stack::{Frame, Role};
use crate::types::Type;
use crate::value::Value;

/// So many of the innermost frames are remembered even if the exception is caught and raised again.
const UNWOUND_FRAMES_KEPT: usize = 32;

/// So many exceptions are remembered that were raised while another was being handled.
const UNWINDINGS_KEPT: usize = 8;
/// So many of the operands that an exception's handlers have dropped are remembered.
const OPERANDS_KEPT: usize = 1024;

/// What the latest exceptions have removed from the stack, in case nobody catches them. It is only for
/// the report: a program cannot reach it, and it counts against no budget. An image has it only while a
/// handler waits, and only if there is room.
#[derive(Default)]
pub struct Unwound {
    latest: Unwinding,
    /// Those that were being handled when a later one was raised, oldest first.
    earlier: Vec<Unwinding>,
}

#[derive(Default)]
pub struct Unwinding {
    pub exception: Option<Value>,
    /// Innermost first, each with its base on the stack, and where its slots start in `slots`.
    frames: Vec<(Position, usize, usize)>,
    slots: Vec<Value>,
    /// The operands of the frames whose handlers have run.
    pub operands: Vec<Value>,
    /// The exception has left other frames too, for which there was no room.
    pub is_partial: bool,
}

impl Unwound {
    pub fn of(&self, exception: Value) -> Option<&Unwinding> {
        self.all().find(|each| each.exception == Some(exception))
    }

    fn all(&self) -> impl Iterator<Item = &Unwinding> {
        self.earlier.iter().chain([&self.latest])
    }

    /// Makes this exception the latest. The others are forgotten unless it may lead back to them.
    fn begin(&mut self, exception: Value, has_context: bool) {
        if self.latest.exception == Some(exception) {
            return;
        }
        let known = self.earlier.iter().position(|each| each.exception == Some(exception));
        let known = known.map(|index| self.earlier.remove(index));
        if has_context || known.is_some() {
            // The oldest is kept, since a handler may raise and catch any number of others.
            self.earlier.truncate(UNWINDINGS_KEPT - 1);
            self.earlier.push(std::mem::replace(&mut self.latest, known.unwrap_or_default()));
        } else {
            self.earlier.clear();
            self.latest.frames.clear();
            self.latest.slots.clear();
            self.latest.operands.clear();
            self.latest.is_partial = false;
        }
        self.latest.exception = Some(exception);
    }

    /// For an image whose stack begins at `stack_start`.
    pub(crate) fn write(all: &[&Unwinding], encoder: &mut Encoder, stack_start: usize) {
        encoder.output.count(all.len());
        for unwinding in all {
            encoder.value(unwinding.exception.unwrap_or(Value::NONE));
            encoder.output.byte(unwinding.is_partial.into());
            encoder.sequence(&unwinding.operands);
            encoder.output.count(unwinding.frames.len());
            for ((at, slots), (_, base, _)) in unwinding.frames().rev().zip(&unwinding.frames) {
                encoder.routine(at.routine);
                encoder.output.unsigned(at.pc.into());
                encoder.output.count(base.saturating_sub(stack_start));
                encoder.sequence(slots);
            }
        }
    }

    pub(crate) fn read(roots: &mut Decoder) -> Result<Unwound> {
        let mut unwound = Unwound::default();
        for _ in 0..roots.input.count()? {
            let (exception, is_partial) = (Some(roots.value()?), roots.input.flag()?);
            let operands = roots.sequence()?;
            if operands.len() > OPERANDS_KEPT || unwound.earlier.len() > UNWINDINGS_KEPT {
                return Err(fault("too much has been unwound"));
            }
            let mut it = Unwinding { exception, is_partial, operands, ..Unwinding::default() };
            for _ in 0..roots.input.count()? {
                let position = Position { routine: roots.routine()?, pc: roots.input.index()? };
                it.frames.push((position, roots.input.size()?, it.slots.len()));
                it.slots.extend(roots.sequence()?);
            }
            unwound.earlier.push(it);
        }
        unwound.latest = unwound.earlier.pop().unwrap_or_default();
        Ok(unwound)
    }
}

impl Unwinding {
    /// Outermost first, each with its locals and then its operands.
    pub fn frames(&self) -> impl DoubleEndedIterator<Item = (Position, &[Value])> {
        self.frames.iter().enumerate().rev().map(|(index, (position, _, start))| {
            let end = self.frames.get(index + 1).map_or(self.slots.len(), |(.., start)| *start);
            (*position, &self.slots[*start..end])
        })
    }
}

impl Machine {
    /// What `raise value` raises. May ask.
    pub(super) fn exception_to_raise(&mut self, value: Value) -> Result<Value> {
        let exception = match value.as_type() {
            Some(builtin) if builtin.is_exception() => self.new_exception(value, &[])?,
            _ if self.is_class(value)? && self.heap.builtin_ancestor(value)?.is_exception() => {
                self.ask("_call", &[value])?
            }
            _ => value,
        };
        match self.heap.exception(exception)? {
            Some(_) => Ok(exception),
            None => Err(type_error("exceptions must derive from BaseException")),
        }
    }

    pub(super) fn raise(&mut self, exception: Value) -> Result<Flow> {
        self.link_context(exception, self.innermost_boundary())?;
        self.unwind(exception)
    }

    /// For `throw`, whose context is only what the generator itself is handling.
    pub(super) fn raise_within_frame(&mut self, exception: Value) -> Result<Flow> {
        self.link_context(exception, self.frames.len() - 1)?;
        self.unwind(exception)
    }

    pub(super) fn raise_from(&mut self, value: Value, cause: Value) -> Result<Flow> {
        let exception = self.exception_to_raise(value)?;
        let cause = if cause.is_none() { cause } else { self.exception_to_raise(cause)? };
        let payload = self.exception_mut(exception)?;
        payload.cause = cause;
        payload.suppress_context = true;
        self.raise(exception)
    }

    pub(super) fn raise_handled(&mut self) -> Result<Flow> {
        match self.handled_exception(self.innermost_boundary())? {
            Some(exception) => self.reraise(exception),
            None => Err(raise(Type::RuntimeError, "No active exception to reraise")),
        }
    }

    pub(super) fn exception_matches(&self, exception: Value, classes: Value) -> Result<bool> {
        let candidates = match self.heap.object(classes)? {
            Some(Object::Tuple(items)) => items,
            _ => &[classes][..],
        };
        for class in candidates {
            if !self.is_class(*class)? || !self.heap.builtin_ancestor(*class)?.is_exception() {
                return Err(type_error(
                    "catching classes that do not inherit from BaseException is not allowed",
                ));
            }
        }
        self.heap.charge(candidates.len())?;
        // A handler goes by inheritance alone, and never asks a metaclass.
        let raised = self.heap.class_of(exception)?;
        for class in candidates {
            if self.heap.is_subclass(raised, *class)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Raises at the top frame's instruction.
    pub(super) fn unwind(&mut self, exception: Value) -> Result<Flow> {
        self.extend_traceback(exception)?;
        self.find_handler(exception)
    }

    /// The same for an exception that is being handled, whose traceback names the top frame already.
    pub(super) fn reraise(&mut self, exception: Value) -> Result<Flow> {
        self.note_forgotten_frames(exception)?;
        self.find_handler(exception)
    }

    /// Notes whether an exception that is being handled has left frames that are no longer known.
    fn note_forgotten_frames(&mut self, handled: Value) -> Result<()> {
        if self.unwound.of(handled).is_none()
            && self.exception_unless_moved(handled)?.is_some_and(|it| it.traceback.len() > 1)
        {
            self.unwound.begin(handled, true);
            self.unwound.latest.is_partial = true;
        }
        Ok(())
    }

    /// What an exception has unwound, and then each exception that led to it.
    pub(crate) fn unwindings_of(&self, mut exception: Value) -> Result<Vec<&Unwinding>> {
        let mut chain: Vec<&Unwinding> = Vec::new();
        while let Some(unwinding) = self.unwound.of(exception)
            && chain.iter().all(|it| it.exception != Some(exception))
        {
            chain.push(unwinding);
            let Some(payload) = self.exception_unless_moved(exception)? else { break };
            exception = if payload.context.is_none() { payload.cause } else { payload.context };
        }
        Ok(chain)
    }

    /// The same for all that these frames are handling, oldest first. Those that have removed nothing of
    /// the program's are left out, unless they lead to one that has.
    pub(crate) fn unwindings_handled_by(&self, frames: &[Frame]) -> Result<Vec<&Unwinding>> {
        let (program, mut found) = (self.heap.program(), Vec::new());
        let is_programs = |at: &Position| program.module_of(at.routine).origin == Origin::Program;
        let has_data = |it: &&Unwinding| {
            it.is_partial
                || it.frames.iter().any(|(at, ..)| is_programs(at))
                || it.operands.iter().any(|operand| operand.as_object().is_some())
        };
        for frame in frames.iter().take_while(|_| self.unwound.latest.exception.is_some()) {
            let code = &program.routine(frame.routine).code;
            for handling in code.handling.iter().filter(|it| (it.start..it.end).contains(&frame.pc))
            {
                let slot = frame.base as usize + code.locals.len() + handling.operand as usize;
                let chain =
                    self.unwindings_of(self.stack.get(slot).copied().unwrap_or(Value::NONE))?;
                if chain.iter().any(has_data) {
                    found.extend(chain.iter().map(|it| it.exception));
                }
            }
        }
        Ok(self.unwound.all().filter(|it| found.contains(&it.exception)).collect())
    }

    fn find_handler(&mut self, exception: Value) -> Result<Flow> {
        let Some(payload) = self.heap.exception(exception)? else {
            return Err(fault("what is raised is no exception"));
        };
        let has_context = !payload.context.is_none() || !payload.cause.is_none();
        // An exception that leaves a loop closes its generator, and is not the context of these two.
        let kind = self.heap.builtin_type_of(exception)?;
        let may_be_closing = matches!(kind, Type::GeneratorExit | Type::StopIteration);
        self.unwound.begin(exception, has_context || may_be_closing);
        let mut exception = exception;
        while !self.catch(exception)? {
            if self.frame().role == Role::Boundary {
                return self.report_uncaught(exception).map(|()| None);
            }
            self.remember_frame();
            self.unwind_generators(exception, self.frame().base as usize)?;
            self.unwind_views(exception)?;
            self.leave_generators_to_caught()?;
            if let (Role::Generator, generator) = self.pop_frame() {
                self.finish_generator(generator)?;
                exception = self.escaping_generator(exception)?;
            }
            self.extend_traceback(exception)?;
        }
        Ok(None)
    }

    /// Goes to the top frame's handler, if it has one.
    fn catch(&mut self, exception: Value) -> Result<bool> {
        let Frame { routine, mut pc, base, .. } = self.frame();
        let code = &self.heap.program().routine(routine).code;
        let (handler, height) = loop {
            self.heap.charge(1 + code.handlers.len() / HANDLERS_PER_FUEL)?;
            let covers = |each: &&Handler| (each.start..each.end).contains(&pc);
            let Some(&handler) = code.handlers.iter().find(covers) else { return Ok(false) };
            let height = base as usize + code.locals.len() + handler.depth as usize;
            // Only a `for` loop's handler starts so. If it has nothing to close, a report can still show the iterator.
            let is_loops = code.ops[handler.target as usize] == Op::Swap(1);
            if !is_loops
                || self.stack.get(height - 1).is_some_and(|it| self.holds_open_generator(*it))
            {
                break (handler, height);
            }
            pc = handler.target;
        };
        self.unwind_generators(exception, height)?;
        self.unwind_views_of_comprehension(exception, handler.target, height)?;
        self.note_catcher(exception)?;
        let operands = &mut self.unwound.latest.operands;
        let room = OPERANDS_KEPT - operands.len();
        operands.extend(self.stack.iter().skip(height).take(room));
        self.stack.resize(height, Value::NONE);
        self.frame_mut().answers = 0;
        self.jump(0, [exception], handler.target)?;
        Ok(true)
    }

    /// One exception can be raised any number of times. A frame therefore replaces those that used its
    /// part of the stack before it, so that no more is remembered than a stack can hold.
    fn remember_frame(&mut self) {
        let frame = self.frame();
        let Unwinding { frames, slots, .. } = &mut self.unwound.latest;
        while frames.len() > UNWOUND_FRAMES_KEPT
            && let Some((.., start)) = frames.pop_if(|(_, base, _)| *base <= self.stack.len())
        {
            slots.truncate(start);
        }
        frames.push((frame.position(), frame.base as usize, slots.len()));
        slots.extend(&self.stack[frame.base as usize..]);
    }

    /// Collects the garbage. What an exception has unwound is kept while the exception is being
    /// handled, unless the budget has no room for it.
    pub(super) fn collect_garbage(&mut self) -> Result<()> {
        let exceptions: Vec<Value> = self.unwound.all().filter_map(|it| it.exception).collect();
        if exceptions.iter().any(|exception| self.stack.contains(exception)) {
            let mut roots = vec![&self.stack[..], &exceptions];
            roots.extend(self.unwound.all().flat_map(|it| [&it.slots[..], &it.operands]));
            if self.heap.collect(&roots).is_ok() {
                return Ok(());
            }
        }
        self.unwound = Unwound::default();
        self.heap.collect(&[&self.stack])
    }

    /// A `StopIteration` must not pass for the generator's own end.
    fn escaping_generator(&mut self, exception: Value) -> Result<Value> {
        if self.heap.builtin_type_of(exception)? != Type::StopIteration {
            return Ok(exception);
        }
        let message = self.heap.new_str("generator raised StopIteration")?;
        let error = self.new_exception(Value::builtin_type(Type::RuntimeError), &[message])?;
        let payload = self.exception_mut(error)?;
        (payload.cause, payload.context, payload.suppress_context) = (exception, exception, true);
        self.unwound.latest.exception = Some(error);
        Ok(error)
    }

    fn extend_traceback(&mut self, exception: Value) -> Result<()> {
        let Frame { routine, pc, .. } = self.frame();
        let program = self.heap.program();
        if program.module_of(routine).origin == Origin::Program {
            self.heap.grow(VALUE_BYTES)?;
            self.exception_mut(exception)?.traceback.push(Position { routine, pc });
        }
        Ok(())
    }

    /// What the frames from `first` up are handling. The library's own handlers do not count.
    pub(super) fn handled_exception(&self, first: usize) -> Result<Option<Value>> {
        let program = self.heap.program();
        self.heap.charge((self.frames.len() - first) / FRAMES_PER_FUEL)?;
        for (depth, frame) in self.frames[first..].iter().rev().enumerate() {
            let routine = program.routine(frame.routine);
            let covers = |each: &&Handling| (each.start..each.end).contains(&frame.pc);
            let is_hidden = program.module(routine.module).origin == Origin::Library
                && !(depth == 0 && self.current_op() == Op::RaiseHandled);
            // While `yield from` passes a thrown exception on, its own generator is not yet running.
            let is_passing_on =
                depth > 0 && matches!(routine.code.ops[frame.pc as usize], Op::Throw(_));
            if let Some(handling) =
                routine.code.handling.iter().find(covers).filter(|_| !is_hidden && !is_passing_on)
            {
                let slot =
                    frame.base as usize + routine.code.locals.len() + handling.operand as usize;
                return Ok(self.stack.get(slot).copied());
            }
        }
        Ok(None)
    }

    fn link_context(&mut self, exception: Value, first_frame: usize) -> Result<()> {
        let Some(context) = self.handled_exception(first_frame)? else { return Ok(()) };
        self.note_forgotten_frames(context)?;
        if context == exception {
            return Ok(());
        }
        // Cut the chain where it would lead back. A program can close a loop in it by hand, so the
        // walk remembers a waypost, which it moves at each power of two.
        let (mut link, mut waypost) = (context, context);
        for count in 1usize.. {
            self.heap.charge(1)?;
            let Some(next) = self.exception_unless_moved(link)?.map(|it| it.context) else {
                break;
            };
            if next == exception {
                self.exception_mut(link)?.context = Value::NONE;
            }
            if next == exception || next == waypost {
                break;
            }
            link = next;
            if count.is_power_of_two() {
                waypost = link;
            }
        }
        self.exception_mut(exception)?.context = context;
        Ok(())
    }

    /// For following a chain of exceptions, which ends at one that has moved away.
    pub(crate) fn exception_unless_moved(&self, value: Value) -> Result<Option<&Exception>> {
        self.heap.exception(value).or_else(|it| if it.is_fatal() { Err(it) } else { Ok(None) })
    }

    pub(super) fn exception_mut(&mut self, exception: Value) -> Result<&mut Exception> {
        let payload =
            self.heap.instance(exception)?.map_or(Value::NONE, |instance| instance.payload);
        match self.heap.object_mut(payload)? {
            Some(Object::Exception(payload)) => Ok(payload),
            _ => Err(fault("what is raised is no exception")),
        }
    }
}
