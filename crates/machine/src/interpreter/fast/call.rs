//! Entering and leaving frames: calls with positional arguments, and generators.

use super::question::special_function;
use super::{FUEL_MARGIN, Sprint, require};
use crate::bytecode::{Code, Op};
use crate::heap::{
    Class, Function, Generator, GeneratorState, Heap, OBJECT_BYTES, Object, VALUE_BYTES,
};
use crate::interpreter::call::{binds_as_method, sole_constructor};
use crate::program::{Routine, RoutineId};
use crate::stack::{Frame, Role, SLOTS_PER_FUEL};
use crate::types::Type;
use crate::value::Value;

/// Where a call's operands are.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// The lowest operand, which the new frame's anchor replaces.
    pub anchor_at: usize,
    /// The arguments run from here to the top.
    pub first: usize,
    /// An argument that goes before them.
    pub receiver: Option<Value>,
    /// How many of the last arguments have keywords. Those lie just above the top.
    pub keywords: usize,
}

impl<'a> Sprint<'a> {
    #[inline(always)]
    pub(super) fn call(&mut self, count: usize) -> Option<()> {
        let first = self.top - count;
        self.call_at(first - 1, first, 0)
    }

    #[inline(always)]
    pub(super) fn call_method(&mut self, count: usize) -> Option<()> {
        let second = self.top - count - 1;
        self.call_at(second - 1, second + usize::from(self.stack.get(second)?.is_unbound()), 0)
    }

    #[inline(always)]
    pub(super) fn call_at(
        &mut self,
        anchor_at: usize,
        first: usize,
        keywords: usize,
    ) -> Option<()> {
        let callee = *self.stack.get(anchor_at)?;
        let entry = Entry { anchor_at, first, receiver: None, keywords };
        let Some(object) = self.heap.glance(callee) else {
            return self.call_next(callee, entry);
        };
        match *object {
            Object::Function(ref function) => {
                let routine = self.program.routine(function.routine);
                let count = self.top - anchor_at - 1;
                if first == anchor_at + 1
                    && keywords == 0
                    && routine.plain_arity == count
                    && function.cells.is_empty()
                {
                    return self.enter_plainly(function.routine, routine, anchor_at);
                }
                self.enter(callee, entry, Role::Call)
            }
            Object::Method { function, receiver } => {
                self.enter(function, Entry { receiver: Some(receiver), ..entry }, Role::Call)
            }
            Object::Class(ref class) if is_plainly_concrete(self.heap, class) => {
                require(class.builtin == Type::Object)?;
                self.instantiate(callee, entry)
            }
            Object::Class(ref class) => self.call_by_class(class.metaclass()?, callee, entry),
            Object::Instance(ref instance) => self.call_by_class(instance.class, callee, entry),
            _ => None,
        }
    }

    #[inline(never)]
    fn call_by_class(&mut self, class: Value, callee: Value, entry: Entry) -> Option<()> {
        let method = self.heap.inherited(class, const { Value::name("__call__") });
        let method = method.ok()?.filter(|it| binds_as_method(self.heap, *it))?;
        self.enter(method, Entry { receiver: Some(callee), ..entry }, Role::Call)
    }

    /// The commonest call, whose arguments are all there and already in their slots.
    #[inline(always)]
    fn enter_plainly(
        &mut self,
        id: RoutineId,
        routine: &'a Routine,
        anchor_at: usize,
    ) -> Option<()> {
        let (base, slots) = (anchor_at + 1, routine.code.locals.len());
        let cost = self.cost_of_frame(anchor_at, slots)?;
        self.stack.get_mut(self.top..base + slots)?.fill(Value::UNBOUND);
        *self.stack.get_mut(anchor_at)? = Value::NONE;
        self.frames.last_mut()?.pc = self.pc as u32;
        self.frames.push(Frame {
            routine: id,
            pc: 0,
            base: base as u32,
            answers: 0,
            role: Role::Call,
        });
        (self.routine, self.base, self.top, self.pc) = (routine, base, base + slots, 0);
        self.fuel -= cost;
        Some(())
    }

    /// The frame comes first, for that is what may decline, and the instance is put in afterwards.
    #[inline(never)]
    fn instantiate(&mut self, class: Value, entry: Entry) -> Option<()> {
        if !self.heap.lacks(class, const { Value::name("__new__") }) {
            let entry = Entry { receiver: Some(class), ..entry };
            return self.enter(sole_constructor(self.heap, class)?, entry, Role::Call);
        }
        let initializer = self.heap.inherited(class, const { Value::name("__init__") }).ok()??;
        require(!self.heap.has_finalizer(class))?;
        // With this much to spare of both, making an instance cannot fail.
        require(self.fuel >= 2 * FUEL_MARGIN && self.heap.has_room(2 * OBJECT_BYTES))?;
        self.enter(initializer, Entry { receiver: Some(Value::NONE), ..entry }, Role::Initializer)?;
        let instance = self.paying(|heap| heap.new_instance(class, Value::UNBOUND))?;
        self.stack[entry.anchor_at..][..2].fill(instance);
        self.unless_collection_is_due()
    }

    #[inline(never)]
    pub(super) fn enter(&mut self, callee: Value, entry: Entry, role: Role) -> Option<()> {
        let Object::Function(function) = self.heap.glance(callee)? else { return None };
        let (id, base) = (function.routine, entry.anchor_at + 1);
        let routine = self.program.routine(id);
        require(function.cells.len() == routine.code.captures.len())?;
        // A builtin that is found in a class does not take the instance.
        require(self.program.binds_as_method(id) || entry.receiver.is_none())?;
        if entry.keywords > 0 || takes_more_than_positional(&routine.code) {
            return self.bind_and_enter(callee, entry, role);
        }
        let slots = routine.code.locals.len();
        let cost = self.cost_of_frame(entry.anchor_at, slots)?;
        let start = base + usize::from(entry.receiver.is_some());
        let given = start - base + self.top - entry.first;
        let defaults = missing_arguments(self.heap, function, routine, given)?;
        require(base + slots <= self.stack.len())?;
        if start != entry.first {
            shift(self.stack, entry.first..self.top, start);
        }
        self.stack[entry.anchor_at] = Value::NONE;
        if let Some(receiver) = entry.receiver {
            self.stack[base] = receiver;
        }
        if slots > given {
            fill_locals(&mut self.stack[base + given..base + slots], defaults, &function.cells);
        }
        self.fuel -= cost;
        self.top = base + slots;
        self.push_frame(id, base, 0, role)
    }

    /// The fuel of an instruction that pushes a frame, if there is room for one.
    #[inline(always)]
    pub(super) fn cost_of_frame(&self, below: usize, slots: usize) -> Option<u64> {
        let cost = 1 + (slots / SLOTS_PER_FUEL) as u64;
        let has_memory = self.heap.has_room((below + slots) * VALUE_BYTES);
        (self.frames.len() < self.frames_max && cost <= FUEL_MARGIN && has_memory).then_some(cost)
    }

    #[inline(always)]
    pub(super) fn push_frame(
        &mut self,
        routine: RoutineId,
        base: usize,
        pc: u32,
        role: Role,
    ) -> Option<()> {
        self.frames.last_mut()?.pc = self.pc as u32;
        self.frames.push(Frame { routine, pc, base: base as u32, answers: 0, role });
        self.routine = self.program.routine(routine);
        (self.base, self.pc) = (base, pc as usize);
        Some(())
    }

    #[inline(always)]
    pub(super) fn take_shortcut(&mut self, declined: u32) -> Option<()> {
        self.stack.get(self.top)?;
        let (routine, stack, base) = (self.routine, std::mem::take(&mut self.stack), self.base);
        let value = self.paying(|heap| Ok(routine.try_shortcut(heap, &stack[base..])));
        self.stack = stack;
        let Some(value) = value? else {
            self.jump(0, declined);
            return self.unless_collection_is_due();
        };
        self.give(0, value);
        self.unless_collection_is_due()?;
        let is_done =
            routine.code.ops.get(self.pc) == Some(&Op::Return) && self.fuel >= FUEL_MARGIN;
        if is_done { self.leave() } else { Some(()) }
    }

    /// The top frame, the one below it, and the instruction that waits there.
    #[inline(always)]
    fn frame_and_caller(&self) -> Option<(Frame, Frame, Op)> {
        let &[caller, frame] = self.frames.last_chunk()?;
        let waiting = self.program.routine(caller.routine).code.ops.get(caller.pc as usize)?;
        Some((frame, caller, *waiting))
    }

    /// Ends an instruction by popping its frame, and finishing the caller's with this value.
    #[inline(always)]
    pub(super) fn return_to(&mut self, caller: Frame, pops: usize, value: Value) -> Option<()> {
        self.pop_frame(caller);
        self.give(pops, value)
    }

    #[inline(always)]
    pub(super) fn pop_frame(&mut self, caller: Frame) {
        self.frames.pop();
        self.top = self.base - 1;
        self.routine = self.program.routine(caller.routine);
        (self.base, self.pc) = (caller.base as usize, caller.pc as usize);
    }

    /// Hands an instruction to a special method of its first operand, which has so many operands above it.
    #[inline(never)]
    pub(super) fn enter_special(&mut self, others: usize, name: Value) -> Option<()> {
        let (instance, first) = (self.peek(others)?, self.top - others);
        let entry = Entry { anchor_at: first - 1, first, receiver: Some(instance), keywords: 0 };
        self.enter(special_function(self.heap, instance, name)?, entry, Role::Call)
    }

    #[inline(always)]
    pub(super) fn leave(&mut self) -> Option<()> {
        require(!self.routine.returns_slowly)?;
        let [caller, frame] = self.frames.last_chunk()?;
        let (routine, pc) = (self.program.routine(caller.routine), caller.pc as usize);
        let is_called = matches!(routine.code.ops.get(pc)?, Op::Call(_) | Op::CallMethod(_));
        if !is_called || frame.role != Role::Call {
            return self.leave_otherwise();
        }
        *self.stack.get_mut(self.base - 1)? = self.peek(0)?;
        (self.routine, self.top, self.base, self.pc) =
            (routine, self.base, caller.base as usize, pc + 1);
        self.frames.pop();
        self.fuel -= 1;
        Some(())
    }

    #[inline(never)]
    fn leave_otherwise(&mut self) -> Option<()> {
        use Op::*;
        let (frame, caller, waiting) = self.frame_and_caller()?;
        if let (Role::Generator, ForIter(end)) = (frame.role, waiting) {
            return self.end_generator(caller, end);
        }
        if let (Role::Generator, Send(end)) = (frame.role, waiting) {
            let value = self.peek(0)?;
            self.end_generator(caller, end)?;
            self.stack[self.top] = value;
            self.top += 1;
            return Some(());
        }
        if frame.role == Role::Answer {
            return match waiting {
                ForIter(end) => self.answer_with_item(caller, end),
                _ => self.answer_overload(caller, waiting),
            };
        }
        require(matches!(
            waiting,
            Call(_)
                | CallMethod(_)
                | CallKeywords(_)
                | CallSpread
                | GetAttr(_)
                | GetItem
                | Unary(_)
        ))?;
        let value = match (frame.role, self.peek(0)?) {
            (Role::Call, value) => value,
            (Role::Initializer, Value::NONE) => *self.stack.get(self.base - 1)?,
            _ => return None,
        };
        self.return_to(caller, 0, value)
    }

    /// Only the general path can watch a generator.
    #[inline(never)]
    pub(super) fn make_generator(&mut self) -> Option<()> {
        let (frame, caller, waiting) = self.frame_and_caller()?;
        require(!self.program.has_cleanups && !self.routine.returns_slowly)?;
        require(frame.role == Role::Call && matches!(waiting, Op::Call(_) | Op::CallMethod(_)))?;
        let locals = self.stack.get(self.base..self.top)?;
        let mut slots = Vec::with_capacity(locals.len() + 2);
        slots.extend_from_slice(locals);
        let (routine, pc) = (frame.routine, self.pc as u32);
        let generator = Box::new(Generator { routine, state: GeneratorState::Created, pc, slots });
        let generator = self.paying(|heap| heap.allocate(Object::Generator(generator)))?;
        self.return_to(caller, 0, generator);
        self.unless_collection_is_due()
    }

    #[inline(never)]
    fn end_generator(&mut self, caller: Frame, end: u32) -> Option<()> {
        let anchor = *self.stack.get(self.base - 1)?;
        let Object::Generator(generator) = self.heap.peek_mut(anchor)? else { return None };
        (generator.state, generator.slots) = (GeneratorState::Finished, Vec::new());
        self.heap.identities.get_mut().generators.remove(anchor.as_object()?);
        self.pop_frame(caller);
        self.jump(1, end)
    }

    #[inline(always)]
    pub(super) fn send(&mut self) -> Option<()> {
        self.resume(1, self.peek(1)?, self.peek(0)?)
    }

    #[inline(always)]
    pub(super) fn resume(&mut self, pops: usize, value: Value, sent: Value) -> Option<()> {
        let Object::Generator(generator) = self.heap.glance(value)? else { return None };
        let has_yet_to_start = generator.state == GeneratorState::Created && sent.is_none();
        require(generator.state == GeneratorState::Suspended || has_yet_to_start)?;
        let (anchor_at, count) = (self.top - pops, generator.slots.len());
        let cost = self.cost_of_frame(anchor_at, count)?;
        let room = self.stack.get_mut(anchor_at..anchor_at + count + 2)?;
        let Object::Generator(generator) = self.heap.peek_mut(value)? else { return None };
        (room[0], room[count + 1]) = (value, sent);
        for (slot, value) in room[1..].iter_mut().zip(&generator.slots) {
            *slot = *value;
        }
        generator.slots.clear();
        generator.state = GeneratorState::Running;
        let (routine, pc) = (generator.routine, generator.pc + 1);
        self.fuel -= cost;
        self.top = anchor_at + count + 2;
        self.push_frame(routine, anchor_at + 1, pc, Role::Generator)
    }

    #[inline(always)]
    pub(super) fn suspend(&mut self) -> Option<()> {
        let (frame, caller, waiting) = self.frame_and_caller()?;
        require(
            frame.role == Role::Generator
                && matches!(waiting, Op::ForIter(_) | Op::Send(_) | Op::Call(_)),
        )?;
        require(self.heap.unyielding.is_empty())?;
        let (yielded, slots) = (self.peek(0)?, self.stack.get(self.base..self.top - 1)?);
        let anchor = *self.stack.get(self.base - 1)?;
        let Object::Generator(generator) = self.heap.peek_mut(anchor)? else { return None };
        generator.slots.clear();
        generator.slots.extend_from_slice(slots);
        (generator.routine, generator.pc) = (frame.routine, self.pc as u32);
        generator.state = GeneratorState::Suspended;
        self.return_to(caller, 0, yielded)
    }
}

/// Whether a class's metaclass has no say in calling it.
#[inline(always)]
pub fn is_plainly_concrete(heap: &Heap, class: &Class) -> bool {
    class.metaclass().is_none() || has_passive_metaclass(heap, class)
}

#[inline(never)]
fn has_passive_metaclass(heap: &Heap, class: &Class) -> bool {
    let is_empty = |names| matches!(heap.peek(names), Some(Object::FrozenSet(it)) if it.is_empty());
    class.metaclass().is_some_and(|it| heap.lacks(it, const { Value::name("__call__") }))
        && heap
            .lookup_str(&class.attributes, "__abstractmethods__")
            .is_ok_and(|it| it.is_none_or(is_empty))
}

/// The defaults that complete a call with so many positional arguments, if that is all it takes.
#[inline(always)]
fn missing_arguments<'a>(
    heap: &'a Heap,
    function: &Function,
    routine: &Routine,
    given: usize,
) -> Option<&'a [Value]> {
    let missing = (routine.code.parameters.positional as usize).checked_sub(given)?;
    if missing == 0 {
        return Some(&[]);
    }
    let Object::Tuple(defaults) = heap.glance(function.defaults)? else { return None };
    defaults.get(defaults.len().checked_sub(missing)?..)
}

/// `copy_within`, without a call that costs more than moving a few values.
#[inline(always)]
fn shift(stack: &mut [Value], from: std::ops::Range<usize>, to: usize) {
    let (start, count) = (from.start, from.len());
    for step in 0..count {
        let offset = if to < start { step } else { count - 1 - step };
        stack[to + offset] = stack[start + offset].by_words();
    }
}

/// One loop, because three calls of `memcpy` cost more than the few slots of a usual frame.
#[inline(always)]
pub(super) fn fill_locals(slots: &mut [Value], defaults: &[Value], cells: &[Value]) {
    let first_cell = slots.len().wrapping_sub(cells.len());
    for (index, slot) in slots.iter_mut().enumerate() {
        let value = defaults.get(index).or(cells.get(index.wrapping_sub(first_cell)));
        *slot = value.copied().unwrap_or(Value::UNBOUND);
    }
}

/// How many arguments fill the parameters of a function that has only positional ones, and no
/// closure. For any other, a number that no call has.
pub fn plain_arity(code: &Code) -> usize {
    let is_plain = !takes_more_than_positional(code) && code.captures.is_empty();
    if is_plain { code.parameters.positional as usize } else { usize::MAX }
}

#[inline(always)]
fn takes_more_than_positional(code: &Code) -> bool {
    let parameters = code.parameters;
    parameters.keyword_only > 0 || parameters.has_star_args || parameters.has_star_keywords
}
