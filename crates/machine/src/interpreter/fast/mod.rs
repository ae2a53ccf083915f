//! The fast tier: the common cases of the common instructions, with the machine's registers held in
//! the host's.
//!
//! It defines nothing. An instruction here either leaves exactly the state that `dispatch` would,
//! fuel included, or *declines*, having changed nothing, and `dispatch` runs it. Declining is
//! written `None`, so a failed lookup, an overflow, an unexpected type and a lack of room on the
//! stack all take the same way out, by `?`. An instruction may write above the top of the stack
//! before it declines, for nothing is kept there.
//!
//! There are two loops. The inner one, `dash`, runs the routine's register form (`registers.rs`).
//! That includes the common cases (`common/`). When it declines, the outer one tries one op with the frames at hand.
//!
//! [`Machine::step`] never comes here, which is how the tests hold the two tiers to each other.

mod attribute;
mod bind;
mod call;
mod container;
mod dash;
mod divisor;
mod integers;
mod iterate;
mod native;
mod operator;
mod question;
mod registers;

use std::ops::ControlFlow;

use std::convert::Infallible;

pub use attribute::{lacks_attribute, method as plain_method, plain_attribute};
pub use call::{is_plainly_concrete, plain_arity};
pub use container::item as plain_item;
pub use operator::{
    arithmetic as plain_arithmetic, compare as plain_comparison, truth as plain_truth,
};
pub use registers::Registers;

use self::dash::{Exit, WINDOW_SLOTS};
use super::common;
use super::dispatch::function_in;
use super::operator::unary_spelling;
use super::stand_in::is_same_object;
use crate::bytecode::Op;
use crate::error::{Interrupt, Result};
use crate::heap::{Heap, Object};
use crate::library::shortcut::require;
use crate::machine::Machine;
use crate::program::{Program, Routine};
use crate::stack::Frame;
use crate::value::Value;

/// The most that an instruction here spends without asking the heap. The last of the fuel is left
/// to the general path, so that it runs out at the same instruction under both.
const FUEL_MARGIN: u64 = 16;

/// A machine in mid-stride, taken apart so that nothing has to be found twice.
struct Sprint<'a> {
    heap: &'a mut Heap,
    program: &'a Program,
    /// The top one's `pc` is stale.
    frames: &'a mut Vec<Frame>,
    frames_max: usize,
    stack: &'a mut [Value],
    top: usize,
    base: usize,
    routine: &'a Routine,
    pc: usize,
    /// What is left of the current slice. The heap's own count is stale, except within [`Sprint::paying`].
    fuel: u64,
    /// Whether the sprint ended before a call that is no common case, of something that is not an object.
    is_before_native: bool,
    /// Set by an instruction that fails too late to decline.
    interrupt: &'a mut Option<Interrupt>,
}

impl Machine {
    /// Runs instructions until one needs the general path, or is interrupted as it would be there.
    /// It breaks off after one that gave the machine something to watch, which that instruction may also have dropped.
    pub(super) fn run_fast(&mut self, program: &Program) -> Result<ControlFlow<()>> {
        if self.undelivered.is_some() || self.is_waiting || self.has_loose_generators() {
            return Ok(ControlFlow::Continue(()));
        }
        if self.frames.last().is_none_or(|frame| frame.answers > 0) {
            return Ok(ControlFlow::Continue(()));
        }
        while !self.heap.wants_collection() {
            let Some(op) = self.sprint(program)? else { break };
            if !self.call_native_directly(op)? {
                break;
            }
            if self.has_loose_generators() || !self.heap.identities.get_mut().generators.has_built {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns the instruction that it stopped before, if that calls a native.
    #[inline]
    fn sprint(&mut self, program: &Program) -> Result<Option<Op>> {
        let frame = self.frame();
        let routine = program.routine(frame.routine);
        let (stack, len) = self.stack.parts(frame.base as usize + WINDOW_SLOTS);
        let mut interrupt = None;
        let mut sprint = Sprint {
            fuel: self.heap.fuel.slice.get(),
            heap: &mut self.heap,
            program,
            frames: &mut self.frames,
            frames_max: self.frames_max,
            stack,
            top: *len,
            base: frame.base as usize,
            routine,
            pc: frame.pc as usize,
            is_before_native: false,
            interrupt: &mut interrupt,
        };
        sprint.run();
        let Sprint { top, pc, fuel, .. } = sprint;
        let op = sprint.is_before_native.then(|| sprint.routine.code.ops[pc]);
        *len = top;
        self.frame_mut().pc = pc as u32;
        self.heap.fuel.slice.set(fuel);
        interrupt.map_or(Ok(op), Err)
    }
}

impl Sprint<'_> {
    /// `None` from an instruction ends the sprint: it declined, was interrupted, or made a collection due.
    #[inline(never)]
    fn run(&mut self) -> Option<Infallible> {
        loop {
            let exit = self.dash();
            let op = self.load_operands()?;
            match exit {
                Exit::Declined => {}
                Exit::Finished(value) => return self.finish_common_case(op, value).and(None),
                Exit::Untried if common::has_cases(op) && self.try_common_case(op)? => continue,
                Exit::Untried => {}
            }
            match op {
                Op::Call(count) => self.call(count as usize),
                Op::CallMethod(count) => self.call_method(count as usize),
                Op::Return => self.leave(),
                Op::Yield => self.suspend(),
                Op::ForIter(end) => self.for_iter(end),
                op => self.instruction(op),
            }?;
        }
    }

    /// Says whether that has run the instruction.
    #[inline(never)]
    fn try_common_case(&mut self, op: Op) -> Option<bool> {
        self.stack.get(self.top)?;
        self.heap.fuel.slice.set(self.fuel - 1);
        let operands = self.stack.get(self.top - op.effect().pops as usize..self.top)?;
        match common::attempt(self.heap, op, operands) {
            None if self.heap.fuel.left() > 0 => Some(false),
            value => self.finish_common_case(op, value).and(Some(true)),
        }
    }

    /// The heap has the fuel that is left after the instruction. With no value, that has run out.
    #[inline(never)]
    fn finish_common_case(&mut self, op: Op, value: Option<Value>) -> Option<()> {
        self.fuel = self.heap.fuel.slice.get() + u64::from(value.is_some());
        let (pops, pushes) = (op.effect().pops as usize, op.effect().pushes as usize);
        match (op, value) {
            (_, None) => {
                *self.interrupt = self.heap.check_fuel().err();
                None
            }
            (Op::ForIter(end), Some(Value::EXHAUSTED)) => self.jump(1, end),
            (_, Some(common::NO_VALUE)) => self.finish(pops - pushes),
            (_, Some(value)) => self.give(pops + 1 - pushes, value),
        }?;
        self.unless_collection_is_due()
    }

    /// Runs the loads with which a group begins, and returns the op after them.
    #[inline(always)]
    fn load_operands(&mut self) -> Option<Op> {
        loop {
            require(self.fuel >= FUEL_MARGIN)?;
            match *self.routine.code.ops.get(self.pc)? {
                Op::Const(index) => self.give(0, self.constant(index)?)?,
                Op::LoadLocal(slot) => self.give(0, bound(self.local(slot)?)?)?,
                op => return Some(op),
            }
        }
    }

    #[inline(always)]
    fn store(&mut self, slot: u32) -> Option<()> {
        *self.stack.get_mut(self.base + slot as usize)? = self.peek(0)?;
        self.finish(1)
    }

    #[inline(never)]
    fn instruction(&mut self, op: Op) -> Option<()> {
        match op {
            Op::Pop => self.finish(1),
            Op::Jump(target) => self.jump(0, target),
            Op::JumpIfFalse(target) | Op::JumpIfTrue(target) => {
                let is_taken =
                    operator::truth(self.heap, self.peek(0)?)? == matches!(op, Op::JumpIfTrue(_));
                if is_taken { self.jump(1, target) } else { self.finish(1) }
            }
            Op::StoreLocal(slot) => self.store(slot),
            Op::ClearLocal(slot) => {
                *self.stack.get_mut(self.base + slot as usize)? = Value::UNBOUND;
                self.finish(0)
            }
            Op::MakeCell(slot) => {
                let held = self.local(slot)?;
                self.stack[self.base + slot as usize] =
                    self.paying(|heap| heap.allocate(Object::Cell(held)))?;
                self.finish(0);
                self.unless_collection_is_due()
            }
            Op::MakeFunction(routine) => {
                let function =
                    function_in(self.program, routine, self.stack.get(self.base..self.top)?);
                self.make(2, |heap| heap.allocate(function))
            }
            Op::LoadCell(slot) => match self.heap.peek(self.local(slot)?)? {
                Object::Cell(value) => self.give(0, bound(*value)?),
                _ => None,
            },
            Op::StoreCell(slot) => {
                let (cell, value) = (self.local(slot)?, self.peek(0)?);
                let Object::Cell(held) = self.heap.peek_mut(cell)? else { return None };
                *held = value;
                self.finish(1)
            }
            Op::StoreGlobal(slot) => {
                *self.heap.peek_global_mut(slot).filter(|it| !it.is_unbound())? = self.peek(0)?;
                self.finish(1)
            }

            Op::Unary(op) => self.enter_special(0, Value::short_str(unary_spelling(op).1)?),
            Op::Not => self.decide(1, !operator::truth(self.heap, self.peek(0)?)?),
            op @ (Op::Binary(_) | Op::InPlace(_) | Op::Compare(_)) => self.ask_overload(op),
            Op::Is(negated) => {
                let is_same = is_same_object(self.heap, self.peek(1)?, self.peek(0)?).ok()?;
                self.decide(2, is_same != negated)
            }

            Op::GetItem => self.enter_special(1, const { Value::name("__getitem__") }),
            Op::GetAttr(name) => self.get_attribute(self.constant(name)?),
            Op::ListAppend(depth) => {
                let (list, item) = (self.peek(depth as usize + 1)?, self.peek(0)?);
                self.paying(|heap| heap.append(list, item))?;
                self.finish(1);
                self.unless_collection_is_due()
            }

            Op::CallKeywords(count) => self.call_keywords(count as usize),
            Op::CallSpread => self.call_spread(),
            Op::Shortcut(target) => self.take_shortcut(target),
            Op::MakeGenerator => self.make_generator(),
            Op::Send(_) => self.send(),
            _ => None,
        }
    }

    #[inline(always)]
    fn constant(&self, index: u32) -> Option<Value> {
        self.routine.constants.get(index as usize).copied()
    }

    #[inline(always)]
    fn local(&self, slot: u32) -> Option<Value> {
        self.stack.get(self.base + slot as usize).copied()
    }

    #[inline(always)]
    fn peek(&self, depth: usize) -> Option<Value> {
        bound(*self.stack.get(self.top - 1 - depth)?)
    }

    /// Ends an instruction that leaves no value.
    #[inline(always)]
    fn finish(&mut self, pops: usize) -> Option<()> {
        self.top -= pops;
        self.pc += 1;
        self.fuel -= 1;
        Some(())
    }

    /// Ends an instruction by replacing its operands with a value.
    #[inline(always)]
    fn give(&mut self, pops: usize, value: Value) -> Option<()> {
        *self.stack.get_mut(self.top - pops)? = value;
        self.top += 1;
        self.finish(pops)
    }

    #[inline(always)]
    fn jump(&mut self, pops: usize, target: u32) -> Option<()> {
        self.finish(pops);
        self.pc = target as usize;
        Some(())
    }

    /// Ends an instruction that gives a `bool`, and runs the branch on it if that comes next.
    #[inline(always)]
    fn decide(&mut self, pops: usize, truth: bool) -> Option<()> {
        let (when, target) = match *self.routine.code.ops.get(self.pc + 1)? {
            Op::JumpIfFalse(target) => (false, target),
            Op::JumpIfTrue(target) => (true, target),
            _ => return self.give(pops, Value::bool(truth)),
        };
        self.finish(pops);
        if truth == when { self.jump(0, target) } else { self.finish(0) }
    }

    /// Does the whole of an instruction's work on the heap, at the heap's prices. It leaves only
    /// the instruction's own unit to spend, and the instruction must not decline afterwards.
    #[inline(always)]
    fn paying<T>(&mut self, work: impl FnOnce(&mut Heap) -> Result<T>) -> Option<T> {
        // The general path pays for the instruction first, and we pay as it finishes.
        self.heap.fuel.slice.set(self.fuel - 1);
        let rest = self.heap.fuel.rest.get();
        match work(self.heap) {
            Ok(value) => {
                self.fuel = self.heap.fuel.slice.get() + 1;
                Some(value)
            }
            // The general path starts again and pays for it, because only it can call the program.
            Err(interrupt) if interrupt.is_custom_key() => {
                self.heap.fuel.rest.set(rest);
                None
            }
            Err(interrupt) => {
                self.fuel = self.heap.fuel.slice.get();
                *self.interrupt = Some(interrupt);
                None
            }
        }
    }

    /// An instruction that makes a value on the heap.
    #[inline(always)]
    fn make(&mut self, pops: usize, work: impl FnOnce(&mut Heap) -> Result<Value>) -> Option<()> {
        self.stack.get(self.top - pops)?;
        let value = self.paying(work)?;
        self.give(pops, value);
        self.unless_collection_is_due()
    }

    #[inline(always)]
    fn unless_collection_is_due(&self) -> Option<()> {
        require(!self.heap.wants_collection())
    }
}

#[inline(always)]
fn bound(value: Value) -> Option<Value> {
    (!value.is_unbound()).then_some(value)
}
