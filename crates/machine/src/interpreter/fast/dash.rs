//! The inner loop: it runs the register form, stays in one frame, and makes no object.
//!
//! It is a loop of its own so that its few variables stay in the host's registers. In one loop with
//! calls and allocation, the compiler kept even `pc` in memory.

use super::attribute::{method, plain_attribute, replace_attribute};
use super::container::{item, replace_item};
use super::iterate::take_next;
use super::native::{COMMON_CALL_FUEL_MAX, append, common_call};
use super::operator::{arithmetic, compare, field, truth};
use super::registers::{Instruction, Jump, NO_ENTRY, Slot};
use super::{FUEL_MARGIN, Sprint, bound, require};
use crate::bytecode::BinaryOp;
use crate::heap::{Heap, Object};
use crate::interpreter::stand_in::is_same_object;
use crate::value::Value;

/// The stack must have room for so many slots above the frame's base. Then no [`Slot`] is out of bounds.
pub(super) const WINDOW_SLOTS: usize = 1 << Slot::BITS;

/// The most that one op costs here.
const OP_FUEL_MAX: u64 = 1 + COMMON_CALL_FUEL_MAX as u64;

struct Dash<'a> {
    slots: &'a mut [Value; WINDOW_SLOTS],
    /// The index of the instruction.
    at: usize,
    /// The spare fuel plus the `pc`. Each op costs a unit, so this stays the same from one op to the next.
    credit: i64,
}

impl Sprint<'_> {
    /// Runs instructions until an op is for the outer loop.
    #[inline(always)]
    pub(super) fn dash(&mut self) -> Option<()> {
        let registers = self.routine.registers();
        let entry = *registers.entries.get(self.pc)?;
        // With this much the frame can run straight to its end, so only a jump looks at the fuel.
        let fuel_min = FUEL_MARGIN + registers.entries.len() as u64 * (1 + OP_FUEL_MAX);
        if entry == NO_ENTRY || self.fuel < fuel_min {
            return Some(());
        }
        let slots = self.stack.get_mut(self.base..)?.first_chunk_mut()?;
        let credit = (self.fuel - fuel_min) as i64 + self.pc as i64;
        let dash = Dash { slots, at: entry as usize, credit };
        let (at, credit) = dash.run(&registers.code, self.heap, &self.routine.constants);
        let (pc, top) = registers.positions[at];
        (self.top, self.pc) = (self.base + top as usize, pc as usize);
        self.fuel = fuel_min.wrapping_add_signed(credit - i64::from(pc));
        Some(())
    }
}

impl Dash<'_> {
    #[inline(always)]
    fn run(mut self, code: &[Instruction], heap: &mut Heap, constants: &[Value]) -> (usize, i64) {
        while let Some(instruction) = code.get(self.at)
            && self.instruction(instruction, heap, constants).is_some()
        {}
        (self.at, self.credit)
    }

    #[inline(always)]
    fn instruction(
        &mut self,
        it: &Instruction,
        heap: &mut Heap,
        constants: &[Value],
    ) -> Option<()> {
        use Instruction::*;
        let constant = |index: u32| constants.get(index as usize).copied();
        match *it {
            Move(to, from) => self.set(to, self.bound(from)?),
            Load(to, index) => self.set(to, constant(index)?),
            Global(to, slot) => self.set(to, heap.global_or_builtin(slot)?),
            Cell(to, cell) => match heap.peek(self.get(cell))? {
                Object::Cell(value) => self.set(to, bound(*value)?),
                _ => None,
            },
            Swap(one, other) => {
                let (upper, lower) = (self.bound(one)?, self.bound(other)?);
                self.slots[usize::from(other)] = upper;
                self.set(one, lower)
            }

            Add(to, a, b) => self.binary(to, BinaryOp::Add, a, self.get(b)),
            Subtract(to, a, b) => self.binary(to, BinaryOp::Subtract, a, self.get(b)),
            Multiply(to, a, b) => self.binary(to, BinaryOp::Multiply, a, self.get(b)),
            Xor(to, a, b) => self.set(to, Value::int(self.int(a)? ^ self.int(b)?)),
            Binary(to, op, a, b) => self.binary(to, op, a, self.get(b)),
            AddInt(to, a, b) => self.binary(to, BinaryOp::Add, a, Value::int(b)),
            SubtractInt(to, a, b) => self.binary(to, BinaryOp::Subtract, a, Value::int(b)),
            MultiplyInt(to, a, b) => self.binary(to, BinaryOp::Multiply, a, Value::int(b)),
            AndInt(to, a, b) => self.set(to, Value::int(self.int(a)? & b)),
            ModuloInt(to, a, b) => self.set(to, Value::int(self.int(a)?.checked_rem_euclid(b)?)),
            FloorDivideInt(to, a, b) => {
                self.set(to, Value::int(self.int(a)?.checked_div_euclid(b)?))
            }
            ShiftRightInt(to, a, bits) => self.set(to, Value::int(self.int(a)? >> bits)),
            BinaryConstant(to, op, a, b) => self.binary(to, op, a, constant(b)?),

            Compare(to, op, a, b) => {
                self.set(to, Value::bool(compare(heap, op, self.get(a), self.get(b))?))
            }
            CompareConstant(to, op, a, b) => {
                self.set(to, Value::bool(compare(heap, op, self.get(a), constant(b)?)?))
            }
            Jump(jump) => self.jump_if(true, jump),
            If(when, a, jump) => self.jump_if(truth(heap, self.get(a))? == when, jump),
            IfNone(when, a, jump) => self.jump_if(self.bound(a)?.is_none() == when, jump),
            IfCompare(when, op, a, b, jump) => {
                self.jump_if(compare(heap, op, self.get(a), self.get(b))? == when, jump)
            }
            IfCompareInt(when, op, a, b, jump) => {
                self.jump_if(compare(heap, op, self.get(a), Value::int(b.into()))? == when, jump)
            }
            IfCompareConstant(when, op, a, b, jump) => {
                self.jump_if(compare(heap, op, self.get(a), constant(b)?)? == when, jump)
            }
            Next(to, iterator) => self.next(heap, to, iterator),
            Loop(to, iterator, jump) => {
                self.jump_if(true, jump)?;
                self.next(heap, to, iterator)
            }

            Item(to, a, key) => self.set(to, item(heap, self.get(a), self.get(key))?),
            ItemConstant(to, a, key) => self.set(to, item(heap, self.get(a), constant(key)?)?),
            SetItem(value, a, key) => {
                replace_item(heap, self.get(a), self.get(key), self.bound(value)?)?;
                self.pass()
            }
            SetItemConstant(value, a, key) => {
                replace_item(heap, self.get(a), constant(key)?, self.bound(value)?)?;
                self.pass()
            }
            Attribute(to, a, name) => {
                self.set(to, plain_attribute(heap, self.get(a), constant(name)?)?)
            }
            SetAttribute(value, a, name) => {
                replace_attribute(heap, self.get(a), constant(name)?, self.bound(value)?)?;
                self.pass()
            }
            Method(to, a, name) => {
                let [function, receiver] = method(heap, self.get(a), constant(name)?)?;
                self.slots[usize::from(to.wrapping_add(1))] = receiver;
                self.set(to, function)
            }
            Field(to, a, spec) => self.set(to, field(heap, self.get(a), constant(spec)?)?),
            UnpackPair(first, second, pair) => {
                let Object::Tuple(items) = heap.peek(self.get(pair))? else { return None };
                let [one, other] = **items else { return None };
                self.slots[usize::from(first)] = one.by_words();
                self.set(second, other.by_words())
            }
            Append(list, item) => {
                append(heap, self.get(list), self.bound(item)?).and_then(|()| self.pass())
            }
            Call(to, callee, last) => {
                require(self.get(callee).as_object().is_none())?;
                // `LoadMethod` leaves a gap if there is no receiver.
                let has_gap = self.get(callee.wrapping_add(1)).is_unbound();
                let first = usize::from(callee) + 1 + usize::from(has_gap);
                let arguments = self.slots.get(first..=usize::from(last))?;
                let (value, fuel) = common_call(heap, self.get(callee), arguments)?;
                self.credit -= fuel as i64;
                self.set(to, value.by_words())
            }
            Not(to, a) => self.set(to, Value::bool(!truth(heap, self.get(a))?)),
            IfSame(when, a, b, jump) => {
                self.jump_if(is_same_object(heap, self.get(a), self.get(b)).ok()? == when, jump)
            }
            Leave => None,
        }
    }

    #[inline(always)]
    fn get(&self, slot: Slot) -> Value {
        self.slots[usize::from(slot)]
    }

    /// Looking at the tag makes the compiler read the value as two words, as it was written. One wide
    /// read of two recent writes would stall the processor.
    #[inline(always)]
    fn bound(&self, slot: Slot) -> Option<Value> {
        bound(self.get(slot))
    }

    #[inline(always)]
    fn int(&self, slot: Slot) -> Option<i64> {
        self.get(slot).as_int()
    }

    #[inline(always)]
    fn pass(&mut self) -> Option<()> {
        self.at += 1;
        Some(())
    }

    #[inline(always)]
    fn set(&mut self, slot: Slot, value: Value) -> Option<()> {
        self.slots[usize::from(slot)] = value;
        self.pass()
    }

    #[inline(always)]
    fn binary(&mut self, to: Slot, op: BinaryOp, left: Slot, right: Value) -> Option<()> {
        self.set(to, arithmetic(op, self.get(left), right)?)
    }

    #[inline(always)]
    fn jump_if(&mut self, is_taken: bool, Jump { to, skipped }: Jump) -> Option<()> {
        if !is_taken {
            return self.pass();
        }
        require(self.credit >= 0)?;
        (self.at, self.credit) = (to as usize, self.credit + i64::from(skipped));
        Some(())
    }

    #[inline(always)]
    fn next(&mut self, heap: &mut Heap, to: Slot, iterator: Slot) -> Option<()> {
        let item = take_next(heap, self.get(iterator))?;
        // Taking an item costs a unit, besides the op's.
        self.credit -= 1;
        self.set(to, item)
    }
}
