//! The inner loop: the [`Fused`] instructions, which stay in one frame and allocate nothing.
//!
//! It is a loop of its own so that its few variables stay in the host's registers. In one loop with
//! calls and allocation, the compiler kept even `pc` in memory.

use super::attribute::{method, own_attribute, replace_attribute};
use super::container::{item, replace_item};
use super::fuse::Fused;
use super::iterate::take_next;
use super::operator::{arithmetic, compare, field, truth};
use super::{FUEL_MARGIN, Sprint, bound, require};
use crate::bytecode::{BinaryOp, Comparison};
use crate::heap::Heap;
use crate::program::Program;
use crate::value::Value;

struct Dash<'a> {
    code: &'a [Fused],
    /// The stack, from the frame's base up.
    slots: &'a mut [Value],
    top: usize,
    pc: usize,
    /// The fuel above the least that a jump needs.
    spare_fuel: i64,
}

/// The most that one op costs here.
const OP_FUEL_MAX: u64 = 2;
/// A jump looks at the fuel before it pays for its group: two loads, a comparison and itself.
const JUMP_FUEL_MAX: u64 = 4;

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

/// What the inner loop reads besides its own frame.
struct Surroundings<'a> {
    heap: &'a mut Heap,
    program: &'a Program,
    constants: &'a [Value],
}

/// What is to happen after an instruction. All but the first name the op at `pc`, which is for the
/// outer loop, and save it a second dispatch.
#[derive(Clone, Copy)]
pub(super) enum Next {
    Stay,
    Call(u32),
    CallMethod(u32),
    Return,
    Yield,
    ForIter,
    Other,
}

impl Sprint<'_> {
    /// Runs fused instructions until one is for the outer loop.
    #[inline(always)]
    pub(super) fn dash(&mut self) -> Option<Next> {
        let code = &*self.routine.fused;
        // With this much the frame can run straight to its end, so only a jump looks at the fuel.
        let fuel_min = FUEL_MARGIN + JUMP_FUEL_MAX + code.len() as u64 * OP_FUEL_MAX;
        let spare_fuel = self.fuel.checked_sub(fuel_min)?.try_into().ok()?;
        let slots = self.stack.get_mut(self.base..)?;
        let mut dash = Dash { code, slots, top: self.top - self.base, pc: self.pc, spare_fuel };
        let mut around = Surroundings {
            heap: self.heap,
            program: self.program,
            constants: &self.routine.constants,
        };
        let next = loop {
            match dash.instruction(&mut around) {
                Some(Next::Stay) => {}
                Some(next) => break next,
                None => break Next::Other,
            }
        };
        (self.top, self.pc) = (self.base + dash.top, dash.pc);
        self.fuel = fuel_min.wrapping_add_signed(dash.spare_fuel);
        Some(next)
    }
}

impl Surroundings<'_> {
    #[inline(always)]
    fn constant(&self, index: u32) -> Option<Value> {
        self.constants.get(index as usize).copied()
    }
}

impl Dash<'_> {
    #[inline(always)]
    fn instruction(&mut self, around: &mut Surroundings<'_>) -> Option<Next> {
        use Fused::*;
        let constant = |index: u16| around.constant(index.into());
        match *self.code.get(self.pc)? {
            Const(index) => self.push(LOAD, around.constant(index)?),
            Local(slot) => self.push(LOAD, bound(*self.slots.get(slot as usize)?)?),
            LocalLocal(first, second) => {
                self.push_pair(Span { pops: 0, ops: 2 }, [self.local(first)?, self.local(second)?])
            }
            Store(slot) => {
                *self.slots.get_mut(slot as usize)? = self.peek(0)?;
                self.pass(Span { pops: 1, ops: 1 })
            }
            Global(slot) => self.push(LOAD, around.heap.global_or_builtin(slot)?),
            Pop => self.pass(Span { pops: 1, ops: 1 }),
            Copy(depth) => self.push(LOAD, self.peek(depth as usize)?),
            Swap(depth) => {
                let (upper, lower) = (self.peek(0)?, self.peek(depth as usize)?);
                self.slots[self.top - 1 - depth as usize] = upper;
                self.push(Span { pops: 1, ops: 1 }, lower)
            }
            Jump(target) => self.branch(Span { pops: 0, ops: 1 }, true, target),
            JumpIf(when, target) => {
                let is_taken = truth(around.heap, self.peek(0)?)? == when;
                self.branch(Span { pops: 1, ops: 1 }, is_taken, target)
            }
            ForIter => self.for_iter(around.heap).or(Some(Next::ForIter)),
            Loop(target) => {
                self.branch(Span { pops: 0, ops: 1 }, true, target)?;
                self.for_iter(around.heap).or(Some(Next::ForIter))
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
                self.push(ONE, field(around.heap, self.peek(0)?, around.constant(spec)?)?)
            }
            Item => self.give(BOTH, item(around.heap, self.peek(1)?, self.peek(0)?)?),
            ItemConst(key) => {
                self.give(ONE, item(around.heap, self.peek(0)?, around.constant(key)?)?)
            }
            ItemLocalLocal(a, b) => {
                self.give(NEITHER, item(around.heap, self.local(a)?, self.local(b)?)?)
            }
            ItemLocalConst(a, b) => {
                self.give(NEITHER, item(around.heap, self.local(a)?, constant(b)?)?)
            }
            Attribute(name) => {
                let value = own_attribute(around.heap, self.peek(0)?, around.constant(name)?)?;
                self.push(Span { pops: 1, ops: 1 }, value)
            }
            AttributeLocal(slot, name) => {
                let value = own_attribute(around.heap, self.local(slot)?, constant(name)?)?;
                self.push(Span { pops: 0, ops: 2 }, value)
            }
            SetAttribute(name) => {
                let name = around.constant(name)?;
                replace_attribute(around.heap, self.peek(0)?, name, self.peek(1)?)?;
                self.pass(Span { pops: 2, ops: 1 })
            }
            SetItem => {
                replace_item(around.heap, self.peek(1)?, self.peek(0)?, self.peek(2)?)?;
                self.pass(Span { pops: 3, ops: 1 })
            }
            Method(name) => {
                let (object, name) = (self.peek(0)?, around.constant(name)?);
                self.push_pair(
                    Span { pops: 1, ops: 1 },
                    method(around.heap, around.program, object, name)?,
                )
            }
            MethodLocal(slot, name) => {
                let pair = method(around.heap, around.program, self.local(slot)?, constant(name)?)?;
                self.push_pair(Span { pops: 0, ops: 2 }, pair)
            }
            Call(count) => Some(Next::Call(count)),
            CallMethod(count) => Some(Next::CallMethod(count)),
            Return => Some(Next::Return),
            ReturnLocal(slot) => self.push(LOAD, self.local(slot)?).and(Some(Next::Return)),
            Yield => Some(Next::Yield),
            Other => None,
        }
    }

    #[inline(always)]
    fn for_iter(&mut self, heap: &mut Heap) -> Option<Next> {
        self.slots.get(self.top)?;
        let item = take_next(heap, self.peek(0)?)?;
        // Taking an item costs a unit, besides the instruction's.
        self.spare_fuel -= 1;
        self.give(LOAD, item)
    }

    #[inline(always)]
    fn push_pair(&mut self, span: Span, pair: [Value; 2]) -> Option<Next> {
        *self.slots.get_mut(self.top - span.pops..)?.first_chunk_mut()? = pair;
        self.top += 2;
        self.pass(span)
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
    fn pass(&mut self, span: Span) -> Option<Next> {
        self.top -= span.pops;
        self.pc += span.ops;
        self.spare_fuel -= span.ops as i64;
        Some(Next::Stay)
    }

    #[inline(always)]
    fn push(&mut self, span: Span, value: Value) -> Option<Next> {
        *self.slots.get_mut(self.top - span.pops)? = value;
        self.top += 1;
        self.pass(span)
    }

    /// Pushes the value, or stores it straight away if that comes next.
    #[inline(always)]
    fn give(&mut self, span: Span, value: Value) -> Option<Next> {
        let Some(&Fused::Store(slot)) = self.code.get(self.pc + span.ops) else {
            return self.push(span, value);
        };
        *self.slots.get_mut(slot as usize)? = value;
        self.pass(Span { ops: span.ops + 1, ..span })
    }

    #[inline(always)]
    fn branch(&mut self, span: Span, is_taken: bool, target: u32) -> Option<Next> {
        if !is_taken {
            return self.pass(span);
        }
        require(self.spare_fuel >= 0)?;
        self.pass(span);
        self.pc = target as usize;
        Some(Next::Stay)
    }

    #[inline(always)]
    fn binary(&mut self, span: Span, op: BinaryOp, left: Value, right: Value) -> Option<Next> {
        self.give(span, arithmetic(op, left, right)?)
    }

    #[inline(always)]
    fn compare(&mut self, span: Span, op: Comparison, left: Value, right: Value) -> Option<Next> {
        let holds = compare(op, left, right)?;
        let Some(&Fused::JumpIf(when, target)) = self.code.get(self.pc + span.ops) else {
            return self.push(span, Value::bool(holds));
        };
        self.branch(Span { ops: span.ops + 1, ..span }, holds == when, target)
    }
}
