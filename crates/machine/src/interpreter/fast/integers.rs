//! Loops that only compute with small integers.
//!
//! Such a loop looks at the types of its slots once, and then works on their bare numbers. Each result also stays in
//! an *accumulator*, which is one of the host's registers, so a step need not wait for the last one's store. Before
//! anything unusual, such as an overflow or the loop's end, it stops, and the inner loop runs that instruction.

use std::ops::RangeInclusive;

use super::container::item;
use super::dash::WINDOW_SLOTS;
use super::divisor::{Divisor, Residue};
use super::registers::{Instruction, IntOp, Jump, Position, Slot};
use super::require;
use crate::bytecode::{BinaryOp, Comparison};
use crate::heap::Heap;
use crate::library::number::small_binary;
use crate::program::Routine;
use crate::types::Type;
use crate::value::Value;

/// A longer loop is not looked at, which keeps the search for loops linear.
const INSTRUCTIONS_MAX: usize = 64;

type Slots = [Value; WINDOW_SLOTS];

pub(super) struct IntegerLoop {
    steps: Box<[Step]>,
    /// For each step, the instruction that it is part of; and then the one after the loop.
    origins: Box<[u32]>,
    /// The variables that it uses, which must all hold integers; and its operands, which hold nothing between turns.
    variables: Box<[Slot]>,
    operands: Box<[Slot]>,
    /// That of a `for` loop, which must be over a range.
    iterator: Option<Slot>,
    straight: Option<Straight>,
}

/// The slot for the result comes first. The left operand is the accumulator.
#[derive(Clone, Copy)]
#[repr(u8)]
enum Step {
    Read(Slot),
    Write(Slot),
    Constant(Slot, i64),
    Global(Slot, u32),
    /// The accumulator is the key, and this slot has the container.
    Item(Slot, Slot),
    Add(Slot, Slot),
    Subtract(Slot, Slot),
    Multiply(Slot, Slot),
    Xor(Slot, Slot),
    /// Exchanges two slots, of which the accumulator has the first.
    Swap(Slot, Slot),
    Binary(Slot, BinaryOp, Slot),
    AddConstant(Slot, i64),
    Mask(Slot, i64),
    ShiftRight(Slot, i64),
    /// Multiplies by one constant, and then adds another.
    Scale(Slot, i64, i64),
    Quotient(Slot, Divisor),
    Remainder(Slot, Divisor),
    /// A `Scale` and a `Remainder`. The second has an `Add` between them.
    Modular(Slot, Residue),
    ModularSum(Slot, Slot, Residue),
    WithConstant(Slot, IntOp, i64),
    BinaryConstant(Slot, BinaryOp, i64),
    Next(Slot),
    /// These jump to a step, unless that is [`OUTSIDE`].
    Go(Jump),
    If(bool, Comparison, Slot, Jump),
    IfConstant(bool, Comparison, i32, Jump),
    /// A jump to the first step, if that is a `Next` and the second a `Read`, and those two.
    Again(Slot, Slot, i32),
    /// The same, if the accumulator already has what would be read.
    AgainAsItIs(Slot, i32),
}

const OUTSIDE: u32 = u32::MAX;

impl IntegerLoop {
    /// The last of these instructions jumps back to the first.
    pub(super) fn of(
        routine: &Routine,
        code: &[Instruction],
        positions: &[Position],
        span: RangeInclusive<usize>,
    ) -> Option<IntegerLoop> {
        let head = *span.start();
        let body = code.get(span).filter(|it| (1..=INSTRUCTIONS_MAX).contains(&it.len()))?;
        let translated: Vec<_> =
            body.iter().map(|it| translate(routine, *it)).collect::<Option<_>>()?;
        let is_target =
            |at| translated.iter().any(|(_, step)| { *step }.jump().is_some_and(|it| it.to == at));
        let (mut steps, mut origins, mut used, mut held) = (vec![], vec![], vec![], None);
        let mut joinable_from = 0;
        for (at, &(left, step)) in (head as u32..).zip(&translated) {
            require(at == head as u32 || !matches!(step, Step::Next(_)))?;
            held = held.filter(|_| !is_target(at));
            if is_target(at) {
                joinable_from = steps.len();
            }
            let is_popped = |slot: Slot| u32::from(slot) >= positions[at as usize + 1].top;
            if left == held
                && let Some((count, joined)) = step.joined_to(&steps[joinable_from..], is_popped)
            {
                steps.splice(steps.len() - count.., [joined]);
                origins.truncate(steps.len());
                held = joined.slots()[0];
                used.extend(held);
                continue;
            }
            steps.extend(left.filter(|_| left != held).map(Step::Read).into_iter().chain([step]));
            origins.resize(steps.len(), at);
            let [result, right] = step.slots();
            held = result.or(left).or(held);
            used.extend([result, left, right].into_iter().flatten());
        }
        require(
            !steps
                .iter()
                .any(|it| matches!(it, Step::Item(_, container) if used.contains(container))),
        )?;
        for jump in steps.iter_mut().filter_map(Step::jump) {
            jump.to = origins.iter().position(|it| *it == jump.to).map_or(OUTSIDE, |it| it as u32);
        }
        if let [Step::Next(to), Step::Read(from), .., ref mut last @ Step::Go(jump)] = steps[..] {
            *last = match held == Some(from) {
                true => Step::AgainAsItIs(to, jump.skipped),
                false => Step::Again(to, from, jump.skipped),
            };
        }
        origins.push((head + body.len()) as u32);
        used.sort_unstable();
        used.dedup();
        let (variables, operands) =
            used.split_at(used.partition_point(|it| u32::from(*it) < positions[head].top));
        Some(IntegerLoop {
            straight: Straight::of(&steps),
            steps: steps.into(),
            origins: origins.into(),
            variables: variables.into(),
            operands: operands.into(),
            iterator: if let Instruction::Next(_, iterator, _) = body[0] {
                Some(iterator)
            } else {
                None
            },
        })
    }

    /// Starts at the first instruction, and returns the one to run next. It keeps `credit` as the inner loop does.
    #[inline(always)]
    pub(super) fn run(&self, heap: &mut Heap, slots: &mut Slots, credit: &mut i64) -> usize {
        let has_integers =
            self.variables.iter().all(|it| slots[usize::from(*it)].as_int().is_some());
        let step = if has_integers { self.enter(heap, slots, credit) } else { None };
        self.origins[step.unwrap_or(0)] as usize
    }

    #[inline(never)]
    fn enter(&self, heap: &mut Heap, slots: &mut Slots, credit: &mut i64) -> Option<usize> {
        let iterator = self.iterator.map(|it| slots[usize::from(it)]);
        let mut counter = Counter::default();
        if let Some(iterator) = iterator {
            let state =
                heap.young_iterator(iterator).filter(|it| it.class == Type::RangeIterator)?;
            let (stop, stride) = (state.source.as_int()?, state.extra.as_int()?);
            require(stride > 0 && stop.checked_add(stride).is_some())?;
            counter = Counter { next: state.position, stop, stride };
        }
        self.operands.iter().for_each(|it| slots[usize::from(*it)] = Value::int(0));
        let mut progress = Progress { heap, steps: &self.steps, counter, credit: *credit };
        let left = self.straight.as_ref().and_then(|it| it.take_turns(slots, &mut progress));
        let at = self.steps.len() - left.unwrap_or_else(|| take_turns(slots, &mut progress));
        (counter, *credit) = (progress.counter, progress.credit);
        if let Some(state) = iterator.and_then(|it| heap.young_iterator(it)) {
            state.position = counter.next;
        }
        Some(at)
    }
}

/// The slot of an instruction's left operand, and its step.
fn translate(routine: &Routine, instruction: Instruction) -> Option<(Option<Slot>, Step)> {
    use Instruction as I;
    let constant = |index: u32| routine.constants[index as usize].as_int();
    Some(match instruction {
        I::Move(to, from) => (Some(from), Step::Write(to)),
        I::Load(to, index) => (None, Step::Constant(to, constant(index)?)),
        I::Global(to, slot) => (None, Step::Global(to, slot)),
        I::Item(to, container, key) => (Some(key), Step::Item(to, container)),
        I::Add(to, a, b) => (Some(a), Step::Add(to, b)),
        I::Multiply(to, a, b) => (Some(a), Step::Multiply(to, b)),
        I::Subtract(to, a, b) => (Some(a), Step::Subtract(to, b)),
        I::Xor(to, a, b) => (Some(a), Step::Xor(to, b)),
        I::Swap(one, other) => (Some(one), Step::Swap(one, other)),
        I::Binary(_, BinaryOp::Divide, ..) | I::BinaryConstant(_, BinaryOp::Divide, ..) => {
            return None;
        }
        I::Binary(to, op, a, b) => (Some(a), Step::Binary(to, op, b)),
        I::WithInt(to, IntOp::Add, a, b) => (Some(a), Step::AddConstant(to, b)),
        I::WithInt(to, IntOp::And, a, b) => (Some(a), Step::Mask(to, b)),
        I::WithInt(to, IntOp::ShiftRight, a, b) => (Some(a), Step::ShiftRight(to, b)),
        I::WithInt(to, IntOp::Multiply, a, b) => (Some(a), Step::Scale(to, b, 0)),
        I::WithInt(to, IntOp::FloorDivide, a, b @ 2..) => {
            (Some(a), Step::Quotient(to, Divisor::new(b)?))
        }
        I::WithInt(to, IntOp::Modulo, a, b @ 2..) => {
            (Some(a), Step::Remainder(to, Divisor::new(b)?))
        }
        I::WithInt(to, op, a, b) => (Some(a), Step::WithConstant(to, op, b)),
        I::BinaryConstant(to, op, a, b) => (Some(a), Step::BinaryConstant(to, op, constant(b)?)),
        I::Next(to, ..) => (None, Step::Next(to)),
        I::Jump(jump) | I::Loop(.., jump) => (None, Step::Go(jump)),
        I::If(when, a, jump) => (Some(a), Step::IfConstant(when, Comparison::NotEqual, 0, jump)),
        I::IfCompare(when, op, a, b, jump) => (Some(a), Step::If(when, op, b, jump)),
        I::IfCompareInt(when, op, a, b, jump) => (Some(a), Step::IfConstant(when, op, b, jump)),
        _ => return None,
    })
}

impl Step {
    /// One step for this and the last few before it, and their count, if nothing else needs their results.
    fn joined_to(
        self,
        earlier: &[Step],
        is_popped: impl Fn(Slot) -> bool,
    ) -> Option<(usize, Step)> {
        use Step::*;
        let (count, joined) = match (earlier, self) {
            (&[.., Scale(_, factor, 0)], AddConstant(to, addend)) => (1, Scale(to, factor, addend)),
            (&[.., Scale(_, factor, addend)], Remainder(to, modulus)) => {
                (1, Modular(to, Residue::new(factor, addend, modulus)))
            }
            (&[.., Scale(scaled, factor, addend), Add(_, other)], Remainder(to, modulus))
                if other != scaled =>
            {
                (2, ModularSum(to, other, Residue::new(factor, addend, modulus)))
            }
            _ => return None,
        };
        let mut results = earlier[earlier.len() - count..].iter().map(|it| it.slots()[0]);
        let is_unused = |it: Option<Slot>| it == joined.slots()[0] || it.is_some_and(&is_popped);
        results.all(is_unused).then_some((count, joined))
    }

    fn jump(&mut self) -> Option<&mut Jump> {
        let (Step::Go(jump) | Step::If(.., jump) | Step::IfConstant(.., jump)) = self else {
            return None;
        };
        Some(jump)
    }

    /// Those of its result and of its right operand.
    fn slots(self) -> [Option<Slot>; 2] {
        use Step::*;
        match self {
            Add(to, right) | Multiply(to, right) | Binary(to, _, right) | Again(to, right, _) => {
                [Some(to), Some(right)]
            }
            Write(to) | Constant(to, _) | Global(to, _) | Item(to, _) | Next(to) => {
                [Some(to), None]
            }
            AddConstant(to, _) | Scale(to, ..) | Quotient(to, _) | Remainder(to, _) => {
                [Some(to), None]
            }
            Subtract(to, right) | Xor(to, right) | Swap(to, right) | ModularSum(to, right, _) => {
                [Some(to), Some(right)]
            }
            Mask(to, _) | ShiftRight(to, _) => [Some(to), None],
            WithConstant(to, ..) | BinaryConstant(to, ..) | Modular(to, _) => [Some(to), None],
            Read(right) | If(_, _, right, _) => [None, Some(right)],
            Go(_) | IfConstant(..) | AgainAsItIs(..) => [None, None],
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Counter {
    next: i64,
    stop: i64,
    stride: i64,
}

/// What only some steps need, and can therefore stay in memory.
struct Progress<'a> {
    heap: &'a Heap,
    steps: &'a [Step],
    counter: Counter,
    credit: i64,
}

struct Turn<'a, 'b> {
    slots: &'a mut Slots,
    /// The steps after the one that is running.
    later: std::slice::Iter<'b, Step>,
    accumulator: i64,
    progress: &'a mut Progress<'b>,
}

/// Returns how many steps of the last turn have not run.
#[inline(never)]
fn take_turns(slots: &mut Slots, progress: &mut Progress) -> usize {
    let mut turn = Turn { slots, later: progress.steps.iter(), accumulator: 0, progress };
    while let Some(step) = turn.later.next() {
        if turn.step::<true>(step).is_none() {
            return turn.later.len() + 1;
        }
    }
    0
}

/// The body of a `for` loop whose only jump is the one at its end. All its turns cost the same, so their number is known
/// beforehand, and none need look at the range or at the fuel.
struct Straight {
    /// The loop's variable, and the slot that the first step takes.
    number: Slot,
    first_read: Slot,
    /// The fuel of a turn.
    price: i64,
    body: Box<[StraightStep]>,
}

#[derive(Clone, Copy)]
struct StraightStep {
    /// The [`Step::Read`] that comes before it, which would take longer to find than to run.
    read: Option<Slot>,
    /// How many of the loop's steps have not run, if this one declines.
    left: u8,
    step: Step,
}

impl Straight {
    fn of(steps: &[Step]) -> Option<Straight> {
        let [Step::Next(number), Step::Read(first_read), ref inner @ .., last] = *steps else {
            return None;
        };
        let (mut read, skipped) = match last {
            Step::Again(.., skipped) => (Some(first_read), skipped),
            Step::AgainAsItIs(_, skipped) => (None, skipped),
            _ => return None,
        };
        let mut body = Vec::new();
        for (at, mut step) in inner.iter().copied().enumerate() {
            require(step.jump().is_none())?;
            match step {
                Step::Read(slot) => read = Some(slot),
                _ => {
                    let left = (inner.len() - at + 1).try_into().ok()?;
                    body.push(StraightStep { read: read.take(), left, step });
                }
            }
        }
        let price = 1 - i64::from(skipped);
        (price > 0).then(|| Straight { number, first_read, price, body: body.into() })
    }

    /// Like [`take_turns`], but it declines a loop of few turns.
    #[inline(never)]
    fn take_turns(&self, slots: &mut Slots, progress: &mut Progress) -> Option<usize> {
        const TURNS_MIN: i64 = 8;
        let Counter { next: first, stop, stride } = progress.counter;
        let (span, credit) = (stop.checked_sub(first)?, progress.credit - 1);
        require(span > stride.checked_mul(TURNS_MIN)? && credit >= 0)?;
        let last = first + ((span - 1) / stride).min(credit / self.price + 1) * stride;
        let numbers = Counter { next: first, stop: last, stride };
        // A sum or a recurrence is often a single step. Each kind gets a loop that need not ask what its step is.
        macro_rules! by_kind {
            ($($kind:ident)*) => {
                match *self.body {
                    $([only @ StraightStep { step: Step::$kind(..), .. }] => {
                        self.repeat(&[only], numbers, slots, progress)
                    })*
                    _ => self.repeat(&self.body, numbers, slots, progress),
                }
            };
        }
        let (number, left) = by_kind!(Add Subtract Xor Scale Modular ModularSum);
        progress.counter.next = number + stride;
        progress.credit = credit - (number - first) / stride * self.price;
        Some(left)
    }

    /// The last turn has the number `stop`. Returns the number of the turn at which it ends, and how many steps are left.
    #[inline(always)]
    fn repeat(
        &self,
        body: &[StraightStep],
        Counter { next: mut number, stop, stride }: Counter,
        slots: &mut Slots,
        progress: &mut Progress,
    ) -> (i64, usize) {
        let (mut turn, to) =
            (Turn { slots, later: [].iter(), accumulator: 0, progress }, self.number);
        *turn.slot(to) = number;
        turn.accumulator = *turn.slot(self.first_read);
        loop {
            for StraightStep { read, left, step } in body {
                if let Some(from) = *read {
                    turn.accumulator = *turn.slot(from);
                }
                if turn.step::<false>(step).is_none() {
                    return (number, usize::from(*left));
                }
            }
            if number == stop {
                return (number, 1);
            }
            number += stride;
            *turn.slot(to) = number;
        }
    }
}

impl Turn<'_, '_> {
    #[inline(always)]
    fn step<const MAY_JUMP: bool>(&mut self, step: &Step) -> Option<()> {
        use Step::*;
        let left = self.accumulator;
        let (to, result) = match *step {
            Read(from) => (from, *self.slot(from)),
            Write(to) => (to, left),
            Constant(to, number) => (to, number),
            Global(to, slot) => (to, self.progress.heap.global_or_builtin(slot)?.as_int()?),
            Item(to, container) => {
                (to, integer_item(self.progress.heap, self.slots[usize::from(container)], left)?)
            }
            Add(to, right) => (to, left.checked_add(*self.slot(right))?),
            Subtract(to, right) => (to, left.checked_sub(*self.slot(right))?),
            Multiply(to, right) => (to, left.checked_mul(*self.slot(right))?),
            Xor(to, right) => (to, left ^ *self.slot(right)),
            Swap(to, other) => (to, std::mem::replace(self.slot(other), left)),
            Binary(to, op, right) => (to, small_binary(op, left, *self.slot(right))?.as_int()?),
            AddConstant(to, right) => (to, IntOp::Add.apply(left, right)?),
            Mask(to, right) => (to, IntOp::And.apply(left, right)?),
            ShiftRight(to, right) => (to, IntOp::ShiftRight.apply(left, right)?),
            Scale(to, factor, addend) => (to, left.checked_mul(factor)?.checked_add(addend)?),
            Quotient(to, ref divisor) => (to, divisor.quotient(left)),
            Remainder(to, ref divisor) => (to, divisor.remainder(left)),
            Modular(to, ref residue) => (to, residue.of(left, 0)?),
            ModularSum(to, right, ref residue) => (to, residue.of(left, *self.slot(right))?),
            WithConstant(to, op, right) => (to, op.apply(left, right)?),
            BinaryConstant(to, op, right) => (to, small_binary(op, left, right)?.as_int()?),
            Next(_) | Go(_) | If(..) | IfConstant(..) | Again(..) | AgainAsItIs(..)
                if !MAY_JUMP =>
            {
                return None;
            }
            Next(to) => (to, self.count()?),
            Go(jump) => return self.jump_if(true, jump),
            If(when, op, right, jump) => {
                let order = left.cmp(self.slot(right));
                return self.jump_if(op.holds(Some(order)) == when, jump);
            }
            IfConstant(when, op, right, jump) => {
                return self.jump_if(op.holds(Some(left.cmp(&right.into()))) == when, jump);
            }
            Again(to, from, skipped) => {
                return self.again(to, skipped).map(|()| self.accumulator = *self.slot(from));
            }
            AgainAsItIs(to, skipped) => return self.again(to, skipped),
        };
        (*self.slot(to), self.accumulator) = (result, result);
        Some(())
    }

    #[inline(always)]
    fn slot(&mut self, slot: Slot) -> &mut i64 {
        self.slots[usize::from(slot)].known_int()
    }

    #[inline(always)]
    fn again(&mut self, to: Slot, skipped: i32) -> Option<()> {
        require(self.progress.credit >= 0)?;
        *self.slot(to) = self.count()?;
        self.progress.credit += i64::from(skipped);
        self.later = self.progress.steps[2..].iter();
        Some(())
    }

    #[inline(always)]
    fn count(&mut self) -> Option<i64> {
        let number = self.progress.counter.next;
        require(number < self.progress.counter.stop)?;
        self.progress.counter.next += self.progress.counter.stride;
        self.progress.credit -= 1;
        Some(number)
    }

    #[inline(always)]
    fn jump_if(&mut self, is_taken: bool, Jump { to, skipped }: Jump) -> Option<()> {
        if is_taken {
            require(self.progress.credit >= 0 && to != OUTSIDE)?;
            self.progress.credit += i64::from(skipped);
            self.later = self.progress.steps[to as usize..].iter();
        }
        Some(())
    }
}

#[inline(never)]
fn integer_item(heap: &Heap, container: Value, key: i64) -> Option<i64> {
    item(heap, container, Value::int(key))?.as_int()
}
