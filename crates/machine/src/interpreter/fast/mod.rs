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
//! When it declines, the outer one tries one op with the frames and the heap at hand.
//!
//! [`Machine::step`] never comes here, which is how the tests hold the two tiers to each other.

mod attribute;
mod bind;
mod call;
mod container;
mod dash;
mod iterate;
mod native;
mod operator;
mod question;
mod registers;

use std::ops::ControlFlow;

use std::convert::Infallible;

pub use attribute::plain_attribute;
pub use call::plain_arity;
pub use container::item as plain_item;
pub use iterate::{look_ahead, take_next};
pub use operator::arithmetic as plain_arithmetic;
pub use registers::Registers;

use self::dash::WINDOW_SLOTS;
use super::common;
use super::dispatch::function_in;
use super::stand_in::is_same_object;
use crate::bytecode::{BinaryOp, Op};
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
            let op = self.sprint(program)?;
            if self.heap.wants_collection() || !self.call_native_directly(op)? {
                break;
            }
            if self.has_loose_generators() || !self.heap.identities.get_mut().generators.has_built {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns the instruction that it stopped before.
    #[inline]
    fn sprint(&mut self, program: &Program) -> Result<Op> {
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
            interrupt: &mut interrupt,
        };
        sprint.run();
        let Sprint { top, pc, fuel, .. } = sprint;
        let op = sprint.routine.code.ops[pc];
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
            self.dash()?;
            match self.load_operands()? {
                Op::Call(count) => self.call(count as usize),
                Op::CallMethod(count) => self.call_method(count as usize),
                Op::Return => self.leave(),
                Op::Yield => self.suspend(),
                Op::ForIter(_) => self.for_iter(),
                op => self.instruction(op),
            }?;
            // A store is part of the group before it, so the inner loop cannot begin there.
            if let Op::StoreLocal(slot) = *self.routine.code.ops.get(self.pc)?
                && self.fuel > 0
            {
                self.store(slot)?;
            }
        }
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

            Op::Unary(op) => self.unary(op),
            Op::Not => self.decide(1, !operator::truth(self.heap, self.peek(0)?)?),
            Op::Binary(BinaryOp::Add) | Op::InPlace(BinaryOp::Add) if self.has_two_strings() => {
                self.concatenate()
            }
            op @ (Op::Binary(_) | Op::InPlace(_) | Op::Compare(_)) => self.ask_overload(op),
            Op::Is(negated) => {
                let is_same = is_same_object(self.heap, self.peek(1)?, self.peek(0)?).ok()?;
                self.decide(2, is_same != negated)
            }
            Op::Contains(_) => self.common_case(op),

            Op::GetItem => self.get_item(),
            Op::SetItem => self.set_item(),
            Op::SetAttr(name) => self.set_attribute(self.constant(name)?),
            Op::GetIter => self.get_iter(),
            Op::GetAttr(name) => self.get_attribute(self.constant(name)?),

            Op::BuildList(count) => self.build(count as usize, container::list),
            Op::BuildTuple(count) => self.build(count as usize, container::tuple),
            Op::BuildDict(pairs) => self.build(2 * pairs as usize, Heap::dict_of_pairs),
            Op::BuildSlice => self.build_slice(),
            Op::BuildString(count) => self.build(count as usize, Heap::join),
            Op::ListAppend(depth) => {
                let (list, item) = (self.peek(depth as usize + 1)?, self.peek(0)?);
                self.change(1, |heap| heap.append(list, item))
            }
            Op::SetAdd(depth) => {
                self.insert(1, self.peek(depth as usize + 1)?, self.peek(0)?, Value::NONE)
            }
            Op::DictSet(depth) => {
                self.insert(2, self.peek(depth as usize + 2)?, self.peek(1)?, self.peek(0)?)
            }
            Op::Unpack(count) => self.unpack(count as usize),

            Op::CallKeywords(count) => self.call_keywords(count as usize),
            Op::CallSpread => self.call_spread(),
            Op::Shortcut(target) => self.take_shortcut(target),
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

    /// The same for work that may decline. Then the general path tries again, and pays for it.
    #[inline(always)]
    fn attempt(
        &mut self,
        pops: usize,
        work: impl FnOnce(&mut Heap) -> Option<Value>,
    ) -> Option<()> {
        self.stack.get(self.top - pops)?;
        let (fuel, rest) = (self.fuel, self.heap.fuel.rest.get());
        let Some(value) = self.paying(|heap| Ok(work(heap)))? else {
            self.fuel = fuel;
            self.heap.fuel.rest.set(rest);
            return None;
        };
        self.give(pops, value);
        self.unless_collection_is_due()
    }

    #[inline(always)]
    fn common_case(&mut self, op: Op) -> Option<()> {
        let (left, right) = (self.peek(1)?, self.peek(0)?);
        self.attempt(2, |heap| common::with_two(heap, op, left, right))
    }

    /// An instruction that changes the heap, and leaves no value.
    #[inline(always)]
    fn change(&mut self, pops: usize, work: impl FnOnce(&mut Heap) -> Result<()>) -> Option<()> {
        self.paying(work)?;
        self.finish(pops);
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
