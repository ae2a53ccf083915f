//! Generators. A suspended one is a frame kept in the heap; to run, it is moved back onto the
//! stack, so a `go` inside it is a `go` like any other.

use super::Flow;
use crate::bytecode::Op;
use crate::error::{Cause, Result, fault, type_error, value_error};
use crate::heap::{Generator, GeneratorState, Object};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::program::RoutineId;
use crate::stack::{Frame, Role};
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::method("generator.__next__", |_, args| {
        resume(args.exactly::<1>()?[0], Resumption::Send(Value::NONE))
    }),
    Native::method("generator.send", send),
    Native::method("generator.throw", throw),
    Native::method("generator.close", |machine, args| {
        machine.delegate("_close", &args.exactly::<1>()?)
    }),
    Native::getter("generator.__name__", name),
    Native::getter("generator.__qualname__", name),
    Native::getter("generator.gi_running", |machine, args| {
        is_in(machine, args, GeneratorState::Running)
    }),
    Native::getter("generator.gi_suspended", |machine, args| {
        is_in(machine, args, GeneratorState::Suspended)
    }),
];

#[derive(Clone, Copy, Debug)]
pub enum Resumption {
    Send(Value),
    Throw(Value),
}

impl Machine {
    pub(super) fn is_generator(&self, value: Value) -> Result<bool> {
        Ok(matches!(self.heap.object(value)?, Some(Object::Generator(_))))
    }

    fn generator(&self, value: Value) -> Result<&Generator> {
        match self.heap.object(value)? {
            Some(Object::Generator(generator)) => Ok(generator),
            _ => Err(fault("a frame's generator is not one")),
        }
    }

    pub(super) fn make_generator(&mut self) -> Result<Value> {
        let Frame { routine, pc, base, .. } = self.frame();
        let slots = self.stack[base as usize..].to_vec();
        let generator = Generator { routine, state: GeneratorState::Created, pc, slots };
        let generator = self.heap.allocate(Object::Generator(Box::new(generator)))?;
        self.watch_generator(generator, routine);
        Ok(generator)
    }

    /// The resuming instruction has popped its operands, unless one is the generator it iterates.
    pub(super) fn resume_generator(&mut self, value: Value, how: Resumption) -> Result<Flow> {
        let generator = self.generator(value)?;
        match (generator.state, how) {
            (GeneratorState::Running, _) => return Err(value_error("generator already executing")),
            (GeneratorState::Finished, Resumption::Send(_)) => {
                return self.iteration_ended(Value::NONE).map(|()| None);
            }
            (GeneratorState::Finished, Resumption::Throw(exception)) => {
                return self.unwind(exception);
            }
            (GeneratorState::Created, Resumption::Send(sent)) if !sent.is_none() => {
                return Err(type_error("can't send non-None value to a just-started generator"));
            }
            _ => self.check_room_for_frame(generator.slots.len())?,
        }
        let generator = generator_mut(self.heap.object_mut(value)?)?;
        generator.state = GeneratorState::Running;
        self.stack.push(value);
        let base = self.stack.len() as u32;
        self.stack.append(&mut generator.slots);
        let Generator { routine, pc, .. } = *generator;
        self.frames.push(Frame { routine, pc, base, answers: 0, role: Role::Generator });
        match how {
            Resumption::Send(sent) => self.finish(0, [sent]),
            Resumption::Throw(exception) if self.is_delegating(routine, pc) => {
                self.unwind(exception)
            }
            Resumption::Throw(exception) => self.raise_within_frame(exception),
        }
    }

    /// Whether this instruction is in a `yield from`, which passes a thrown exception on untouched.
    fn is_delegating(&self, routine: RoutineId, pc: u32) -> bool {
        let code = &self.heap.program().routine(routine).code;
        let handler = code.handlers.iter().find(|each| (each.start..each.end).contains(&pc));
        handler.is_some_and(|handler| matches!(code.ops[handler.target as usize], Op::Throw(_)))
    }

    /// Whether the generator is suspended in a `yield from` of an instance with its own `throw`.
    fn delegates_throw_to_program(&self, value: Value) -> Result<bool> {
        let generator = self.generator(value)?;
        let Some(&iterator) = generator.slots.last() else { return Ok(false) };
        Ok(generator.state == GeneratorState::Suspended
            && self.is_delegating(generator.routine, generator.pc)
            && self.heap.special(iterator, "throw")?.is_some())
    }

    pub(super) fn suspend_generator(&mut self) -> Result<Flow> {
        let frame = self.frame();
        if frame.role != Role::Generator {
            return Err(fault("a frame that is no generator yields"));
        }
        let (anchor, yielded) = (self.anchor(frame), self.peek(0));
        if anchor.as_object().is_some_and(|id| self.heap.unyielding.contains(&id)) {
            let message = "a generator cannot yield inside a transaction block";
            return Err(crate::error::raise(crate::types::Type::RuntimeError, message));
        }
        let generator = generator_mut(self.heap.object_mut(anchor)?)?;
        generator.slots.clear();
        generator.slots.extend_from_slice(&self.stack[frame.base as usize..self.stack.len() - 1]);
        (generator.routine, generator.pc) = (frame.routine, frame.pc);
        generator.state = GeneratorState::Suspended;
        self.pop_frame();
        match self.current_op() {
            Op::ForIter(_) | Op::Send(_) => self.finish(0, [yielded]),
            _ => self.deliver(yielded).map(|()| None),
        }
    }

    /// Its frame has been popped.
    pub(crate) fn finish_generator(&mut self, generator: Value) -> Result<()> {
        self.stop_watching(generator);
        let generator = generator_mut(self.heap.object_mut(generator)?)?;
        generator.state = GeneratorState::Finished;
        generator.slots = Vec::new();
        Ok(())
    }

    pub(super) fn generator_returned(&mut self, generator: Value, value: Value) -> Result<()> {
        self.finish_generator(generator)?;
        self.iteration_ended(value)
    }

    /// Tells the instruction that resumed a generator that it has ended.
    fn iteration_ended(&mut self, value: Value) -> Result<()> {
        match self.current_op() {
            Op::ForIter(target) => self.jump(1, [], target).map(drop),
            Op::Send(target) => self.jump(1, [value], target).map(drop),
            _ => {
                let arguments = if value.is_none() { Vec::new() } else { vec![value] };
                Err(Cause::RaiseWith(Type::StopIteration, arguments).into())
            }
        }
    }

    pub(super) fn send_onward(&mut self, target: u32) -> Result<Flow> {
        let (iterator, sent) = (self.peek(1), self.peek(0));
        if self.is_generator(iterator)? {
            self.stack.pop();
            return self.resume_generator(iterator, Resumption::Send(sent));
        }
        if sent.is_none() && self.is_native_iterator(iterator)? {
            return match self.next(iterator)? {
                Some(item) => self.finish(1, [item]),
                None => self.jump(2, [Value::NONE], target),
            };
        }
        self.pass_onward("_send_onward", target)
    }

    pub(super) fn throw_onward(&mut self, target: u32) -> Result<Flow> {
        self.pass_onward("_throw_onward", target)
    }

    /// The helper answers with whether the iterator has ended, and with what it gave; or with `None`
    /// and an exception that is to be thrown into this frame.
    fn pass_onward(&mut self, helper: &str, target: u32) -> Result<Flow> {
        let answer = self.ask(helper, &[self.peek(1), self.peek(0)])?;
        match *self.heap.items(answer)? {
            [Value::TRUE, returned] => self.jump(2, [returned], target),
            [Value::FALSE, yielded] => self.finish(1, [yielded]),
            [Value::NONE, exception] => self.raise_within_frame(exception),
            _ => Err(fault("`yield from` got a malformed answer")),
        }
    }
}

fn generator_mut(object: Option<&mut Object>) -> Result<&mut Generator> {
    match object {
        Some(Object::Generator(generator)) => Ok(generator),
        _ => Err(fault("a frame's generator is not one")),
    }
}

fn resume(generator: Value, how: Resumption) -> Result<Value> {
    Err(Cause::Resume { generator, how }.into())
}

fn send(_: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [generator, sent] = args.exactly()?;
    resume(generator, Resumption::Send(sent))
}

fn throw(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([generator, thrown], [value, traceback]) = args.bind(["", ""], ["", ""])?;
    if machine.delegates_throw_to_program(generator)? {
        let forwarded = machine.ask("_forwarded", &args.positional[1..])?;
        if !forwarded.is_none() {
            return resume(generator, Resumption::Throw(machine.exception_to_raise(forwarded)?));
        }
    }
    let traceback = machine.heap.builtin_type_of(traceback.unwrap_or(Value::NONE))?;
    if !matches!(traceback, Type::None | Type::Traceback) {
        return Err(args.error("third argument must be a traceback object"));
    }
    let exception = match value.filter(|value| !value.is_none()) {
        Some(value) => machine.ask("_exception_with_value", &[thrown, value])?,
        None if machine.heap.class(thrown)?.is_some() => {
            let no_arguments = machine.heap.new_tuple([])?;
            machine.ask("_exception_with_value", &[thrown, no_arguments])?
        }
        None => thrown,
    };
    resume(generator, Resumption::Throw(machine.exception_to_raise(exception)?))
}

fn name(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [generator] = args.exactly()?;
    let routine = machine.generator(generator)?.routine;
    let code = &machine.heap.program().routine(routine).code;
    let name = if args.name == "generator.__name__" { &code.name } else { &code.qualified_name };
    machine.heap.new_str(name.clone())
}

fn is_in(machine: &mut Machine, args: Args<'_>, state: GeneratorState) -> Result<Value> {
    let [generator] = args.exactly()?;
    Ok(Value::bool(machine.generator(generator)?.state == state))
}
