//! The inner loop: the [`Fused`] instructions, which stay in one frame and allocate nothing.
//!
//! It is a loop of its own so that its few variables stay in the host's registers. In one loop with
//! calls and allocation, the compiler kept even `pc` in memory.

use super::attribute::own_attribute;
use super::container::{item, next_of_sequence};
use super::fuse::Fused;
use super::operator::{arithmetic, compare, field, truth};
use super::{FUEL_MARGIN, Sprint, bound};
use crate::bytecode::{BinaryOp, Comparison};
use crate::value::Value;

struct Dash<'a> {
    code: &'a [Fused],
    /// The stack, from the frame's base up.
    slots: &'a mut [Value],
    top: usize,
    pc: usize,
    fuel: u64,
}

/// A group of instructions: how many operands it takes from the stack, and how many ops it covers.
#[derive(Clone, Copy)]
struct Span {
    pops: usize,
    ops: usize,
}

const LOAD: Span = Span { pops: 0, ops: 1 };
/// An operator with both its operands on the stack, with one, and with neither.
const BOTH: Span = Span { pops: 2, ops: 1 };
const ONE: Span = Span { pops: 1, ops: 2 };
const NEITHER: Span = Span { pops: 0, ops: 3 };

impl Sprint<'_> {
    /// Runs fused instructions until one declines, and returns that one.
    #[inline(always)]
    pub(super) fn dash(&mut self) -> Fused {
        let slots = std::mem::take(&mut self.stack);
        let mut dash = Dash {
            code: &self.routine.fused,
            slots: &mut slots[self.base..],
            top: self.top - self.base,
            pc: self.pc,
            fuel: self.fuel,
        };
        while dash.fuel >= FUEL_MARGIN && dash.instruction(self).is_some() {}
        (self.top, self.pc, self.fuel) = (self.base + dash.top, dash.pc, dash.fuel);
        self.stack = slots;
        self.routine.fused[self.pc]
    }
}

impl Dash<'_> {
    #[inline(always)]
    fn instruction(&mut self, sprint: &mut Sprint<'_>) -> Option<()> {
        use Fused::*;
        let constant = |index: u16| sprint.constant(index.into());
        match *self.code.get(self.pc)? {
            Const(index) => self.push(LOAD, sprint.constant(index)?),
            Local(slot) => self.push(LOAD, bound(*self.slots.get(slot as usize)?)?),
            LocalLocal(first, second) => {
                let pair = [self.local(first)?, self.local(second)?];
                *self.slots.get_mut(self.top..)?.first_chunk_mut()? = pair;
                self.top += 2;
                self.pass(Span { pops: 0, ops: 2 })
            }
            Store(slot) => {
                *self.slots.get_mut(slot as usize)? = self.peek(0)?;
                self.pass(Span { pops: 1, ops: 1 })
            }
            Global(slot) => self.push(LOAD, sprint.global(slot)?),
            Pop => self.pass(Span { pops: 1, ops: 1 }),
            Copy(depth) => self.push(LOAD, self.peek(depth as usize)?),
            Swap(depth) => {
                let (upper, lower) = (self.peek(0)?, self.peek(depth as usize)?);
                self.slots[self.top - 1 - depth as usize] = upper;
                self.push(Span { pops: 1, ops: 1 }, lower)
            }
            Jump(target) => self.branch(Span { pops: 0, ops: 1 }, true, target),
            JumpIf(when, target) => {
                let is_taken = truth(sprint.heap, self.peek(0)?)? == when;
                self.branch(Span { pops: 1, ops: 1 }, is_taken, target)
            }
            ForIter(_) => {
                self.slots.get(self.top)?;
                let item = next_of_sequence(sprint.heap, self.peek(0)?)?;
                // Taking an item costs a unit, besides the instruction's.
                self.fuel -= 1;
                self.give(LOAD, item)
            }

            Binary(op) => self.binary(BOTH, op, self.peek(1)?, self.peek(0)?),
            BinaryLocal(op, b) => self.binary(ONE, op, self.peek(0)?, self.local(b)?),
            BinaryConst(op, b) => self.binary(ONE, op, self.peek(0)?, constant(b)?),
            BinaryLocalLocal(op, a, b) => self.binary(NEITHER, op, self.local(a)?, self.local(b)?),
            BinaryLocalConst(op, a, b) => self.binary(NEITHER, op, self.local(a)?, constant(b)?),

            Compare(op) => self.compare(BOTH, op, self.peek(1)?, self.peek(0)?),
            CompareLocal(op, b) => self.compare(ONE, op, self.peek(0)?, self.local(b)?),
            CompareConst(op, b) => self.compare(ONE, op, self.peek(0)?, constant(b)?),
            CompareLocalLocal(op, a, b) => {
                self.compare(NEITHER, op, self.local(a)?, self.local(b)?)
            }
            CompareLocalConst(op, a, b) => self.compare(NEITHER, op, self.local(a)?, constant(b)?),

            Field(spec) => {
                self.push(ONE, field(sprint.heap, self.peek(0)?, sprint.constant(spec)?)?)
            }
            Item => self.give(BOTH, item(sprint.heap, self.peek(1)?, self.peek(0)?)?),
            ItemConst(key) => {
                self.give(ONE, item(sprint.heap, self.peek(0)?, sprint.constant(key)?)?)
            }
            ItemLocalLocal(a, b) => {
                self.give(NEITHER, item(sprint.heap, self.local(a)?, self.local(b)?)?)
            }
            ItemLocalConst(a, b) => {
                self.give(NEITHER, item(sprint.heap, self.local(a)?, constant(b)?)?)
            }
            Attribute(name) => {
                let value = own_attribute(sprint.heap, self.peek(0)?, sprint.constant(name)?)?;
                self.push(Span { pops: 1, ops: 1 }, value)
            }
            AttributeLocal(slot, name) => {
                let value = own_attribute(sprint.heap, self.local(slot)?, constant(name)?)?;
                self.push(Span { pops: 0, ops: 2 }, value)
            }
            Call(_) | CallMethod(_) | Method(_) | SetAttribute(_) | SetItem => None,
            Return | Yield | Other => None,
        }
    }

    #[inline(always)]
    fn local(&self, slot: u16) -> Option<Value> {
        bound(*self.slots.get(usize::from(slot))?)
    }

    /// Looking at the tag makes the compiler read the value as two words, as it was written. One wide
    /// read of two recent writes would stall the processor.
    #[inline(always)]
    fn peek(&self, depth: usize) -> Option<Value> {
        bound(*self.slots.get(self.top - 1 - depth)?)
    }

    #[inline(always)]
    fn pass(&mut self, span: Span) -> Option<()> {
        self.top -= span.pops;
        self.pc += span.ops;
        self.fuel -= span.ops as u64;
        Some(())
    }

    #[inline(always)]
    fn push(&mut self, span: Span, value: Value) -> Option<()> {
        *self.slots.get_mut(self.top - span.pops)? = value;
        self.top += 1;
        self.pass(span)
    }

    /// Pushes the value, or stores it straight away if that comes next.
    #[inline(always)]
    fn give(&mut self, span: Span, value: Value) -> Option<()> {
        let Some(&Fused::Store(slot)) = self.code.get(self.pc + span.ops) else {
            return self.push(span, value);
        };
        *self.slots.get_mut(slot as usize)? = value;
        self.pass(Span { ops: span.ops + 1, ..span })
    }

    #[inline(always)]
    fn branch(&mut self, span: Span, is_taken: bool, target: u32) -> Option<()> {
        if !is_taken {
            return self.pass(span);
        }
        // This keeps it a branch, which the processor can predict, and not a conditional move.
        self.code.get(target as usize)?;
        self.pass(span);
        self.pc = target as usize;
        Some(())
    }

    #[inline(always)]
    fn binary(&mut self, span: Span, op: BinaryOp, left: Value, right: Value) -> Option<()> {
        self.give(span, arithmetic(op, left, right)?)
    }

    #[inline(always)]
    fn compare(&mut self, span: Span, op: Comparison, left: Value, right: Value) -> Option<()> {
        let holds = compare(op, left, right)?;
        let Some(&Fused::JumpIf(when, target)) = self.code.get(self.pc + span.ops) else {
            return self.push(span, Value::bool(holds));
        };
        self.branch(Span { ops: span.ops + 1, ..span }, holds == when, target)
    }
}
