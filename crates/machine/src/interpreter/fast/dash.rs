//! The inner loop: it runs the register form, and stays in one frame.
//!
//! Its few variables must stay in the host's registers. So it is a function of its own, each instruction has
//! only its commonest case in line, and all that may allocate is behind [`Context::pay`].

use super::attribute::{method, plain_attribute, replace_attribute};
use super::container::{item, replace_item};
use super::operator::{compare, float_arithmetic, truth};
use super::registers::{Instruction, Jump, NO_ENTRY, Position, Registers, Slot};
use super::{FUEL_MARGIN, Sprint, bound, require};
use crate::bytecode::{BinaryOp, Comparison};
use crate::heap::{BYTES_PER_FUEL, Heap, Id, OBJECT_BYTES, Object, Region};
use crate::interpreter::common::{self, take_next};
use crate::interpreter::price::NATIVE_CALL_FUEL;
use crate::interpreter::stand_in::is_same_object;
use crate::library::modules::decimal;
use crate::library::number::small_binary;
use crate::library::shortcut::Shortcut;
use crate::value::Value;

/// The stack must have room for so many slots above the frame's base. Then no [`Slot`] is out of bounds.
pub(super) const WINDOW_SLOTS: usize = 1 << Slot::BITS;

/// The most that one op costs here, unless it is a common case, after which we look at the fuel.
const OP_FUEL_MAX: u64 = 2;

/// What the inner loop knows of the common cases of the op at which it stopped.
#[derive(Clone, Copy)]
pub(super) enum Exit {
    Untried,
    Declined,
    /// One has given this value, or has run out of fuel. Nothing but the heap shows that yet.
    Finished(Option<Value>),
}

struct Dash<'a, 'b> {
    slots: &'a mut [Value; WINDOW_SLOTS],
    /// The index of the instruction.
    at: usize,
    context: &'a mut Context<'b>,
}

/// What the loop can afford to keep in memory.
struct Context<'a> {
    heap: &'a mut Heap,
    constants: &'a [Value],
    registers: &'a Registers,
    /// The spare fuel plus the `pc`. Each op costs a unit, so this stays the same from one op to the next.
    credit: i64,
    /// With this much the frame can run straight to its end, so only a jump looks at the fuel.
    fuel_min: u64,
    exit: Exit,
    last_class_method: Option<ClassMethod>,
}

/// A class method of a frozen class, such as `date.fromisoformat`, which a loop would otherwise look up at each turn.
#[derive(Clone, Copy)]
struct ClassMethod {
    /// The instruction that found it, and the [`Heap::class_epoch`] then.
    at: usize,
    epoch: u32,
    class: Id,
    function: Id,
}

impl Sprint<'_> {
    /// Runs instructions until an op is for the outer loop.
    #[inline(always)]
    pub(super) fn dash(&mut self) -> Exit {
        let registers = self.routine.registers();
        let entry = registers.entries.get(self.pc).copied().unwrap_or(NO_ENTRY);
        let fuel_min = 2 * FUEL_MARGIN + registers.entries.len() as u64 * (1 + OP_FUEL_MAX);
        let slots = self.stack.get_mut(self.base..).and_then(<[Value]>::first_chunk_mut);
        let Some(slots) = slots.filter(|_| entry != NO_ENTRY && self.fuel >= fuel_min) else {
            return Exit::Untried;
        };
        let mut context = Context {
            heap: self.heap,
            constants: &self.routine.constants,
            registers,
            credit: (self.fuel - fuel_min) as i64 + self.pc as i64,
            fuel_min,
            exit: Exit::Untried,
            last_class_method: None,
        };
        let at = run(slots, &registers.code, entry as usize, &mut context);
        let Position { pc, top, .. } = registers.positions[at];
        (self.top, self.pc) = (self.base + top as usize, pc as usize);
        self.fuel = fuel_min.wrapping_add_signed(context.credit - i64::from(pc));
        context.exit
    }
}

#[inline(never)]
fn run(
    slots: &mut [Value; WINDOW_SLOTS],
    code: &[Instruction],
    at: usize,
    context: &mut Context,
) -> usize {
    let mut dash = Dash { slots, at, context };
    while let Some(instruction) = code.get(dash.at)
        && dash.instruction(instruction).is_some()
    {}
    dash.at
}

impl Context<'_> {
    /// Tries a common case at the heap's prices. Unless the loop may then go on, it says why not in `exit`.
    #[inline(always)]
    fn pay(
        &mut self,
        at: usize,
        work: impl FnOnce(&mut Heap, &Position) -> Option<Value>,
    ) -> Option<Value> {
        let position = self.registers.positions.get(at)?;
        let before = self.fuel_min.wrapping_add_signed(self.credit - i64::from(position.after));
        self.heap.fuel.slice.set(before);
        let value = common::free_if_declined(self.heap, |heap| work(heap, position));
        let after = self.heap.fuel.slice.get();
        if value.is_some() && after >= self.fuel_min && !self.heap.wants_collection() {
            self.credit += after.wrapping_sub(before) as i64;
            return value;
        }
        let has_declined = value.is_none() && after > 0;
        self.exit = if has_declined { Exit::Declined } else { Exit::Finished(value) };
        None
    }

    #[inline(never)]
    fn operate(&mut self, at: usize, operands: &[Value]) -> Option<Value> {
        self.pay(at, |heap, position| common::operate(heap, position.op, operands))
    }

    /// The operands may be locals, and so unbound.
    #[inline(never)]
    fn with_two(&mut self, at: usize, left: Value, right: Value) -> Option<Value> {
        self.operate(at, &[bound(left)?, bound(right)?])
    }

    #[inline(never)]
    fn binary(&mut self, at: usize, left: Value, right: Value) -> Option<Value> {
        let (left, right) = (bound(left)?, bound(right)?);
        self.pay(at, |heap, position| common::binary(heap, position.op, left, right))
    }

    /// The commonest case of [`Context::binary`], whose price is known beforehand. Two integers come here only
    /// if their result overflows, and then it does here too.
    #[inline(always)]
    fn money(&mut self, op: BinaryOp, left: Value, right: Value) -> Option<Value> {
        match op {
            BinaryOp::Add => self.money_by(|| BinaryOp::Add, left, right),
            BinaryOp::Subtract => self.money_by(|| BinaryOp::Subtract, left, right),
            BinaryOp::Multiply => self.money_by(|| BinaryOp::Multiply, left, right),
            _ => None,
        }
    }

    /// Each operator has a copy of its own.
    #[inline(never)]
    fn money_by(&mut self, op: impl Fn() -> BinaryOp, left: Value, right: Value) -> Option<Value> {
        const FUEL: i64 = (decimal::SMALL_FUEL + OBJECT_BYTES / BYTES_PER_FUEL) as i64;
        require(self.credit >= FUEL)?;
        let (class, packed) = decimal::exact_result(self.heap, op(), left, right)?;
        let value = self.heap.new_packed_freely(class, packed)?;
        self.credit -= FUEL;
        Some(value)
    }

    #[inline(never)]
    fn call(&mut self, at: usize, operands: &[Value]) -> Option<Value> {
        self.pay(at, |heap, _| common::call_of(heap, operands))
    }

    /// The same, for a function that has this shortcut, and is given all its parameters in order.
    #[inline(never)]
    fn call_shortcut(
        &mut self,
        at: usize,
        shortcut: Shortcut,
        arguments: &[Value],
    ) -> Option<Value> {
        self.pay(at, |heap, _| heap.pay(NATIVE_CALL_FUEL).and_then(|()| shortcut(heap, arguments)))
    }

    #[inline(always)]
    fn method(&mut self, at: usize, object: Value, name: u32) -> Option<[Value; 2]> {
        let frozen = object.as_object().filter(|id| id.region() == Region::Frozen);
        if let (Some(id), Some(last)) = (frozen, &self.last_class_method)
            && (last.at, last.class, last.epoch) == (at, id, self.heap.class_epoch())
        {
            return Some([Value::object(last.function), object]);
        }
        let [function, receiver] = method(self.heap, object, *self.constants.get(name as usize)?)?;
        if let Some(class) = frozen
            && receiver == object
        {
            self.remember_if_class_method(at, class, function);
        }
        Some([function.by_words(), receiver.by_words()])
    }

    #[inline(never)]
    fn remember_if_class_method(&mut self, at: usize, class: Id, function: Value) {
        if let Some(Object::Class(_)) = self.heap.glance(Value::object(class)) {
            let epoch = self.heap.class_epoch();
            let found = |function| ClassMethod { at, epoch, class, function };
            self.last_class_method = function.as_object().map(found);
        }
    }

    #[inline(never)]
    fn next(&mut self, at: usize, iterator: Value) -> Option<Value> {
        self.pay(at, |heap, _| common::next(heap, iterator))
    }

    #[inline(never)]
    fn set_item(&mut self, at: usize, operands: &[Value; 3]) -> Option<()> {
        let [value, container, key] = *operands;
        require(!value.is_unbound() && !key.is_unbound())?;
        replace_item(self.heap, container, key, value)
            .or_else(|| self.operate(at, operands).map(drop))
    }

    #[inline(never)]
    fn set_attribute(&mut self, at: usize, &[value, object, name]: &[Value; 3]) -> Option<()> {
        let value = bound(value)?;
        replace_attribute(self.heap, object, name, value).or_else(|| {
            self.pay(at, |heap, _| common::set_attribute(heap, object, name, value)).map(drop)
        })
    }

    /// For a call or a loop that surely needs a frame.
    #[inline(always)]
    fn decline(&mut self) -> Option<()> {
        self.exit = Exit::Declined;
        None
    }
}

impl Dash<'_, '_> {
    #[inline(always)]
    fn instruction(&mut self, it: &Instruction) -> Option<()> {
        use Instruction::*;
        match *it {
            Move(to, from) => self.set(to, self.bound(from)?),
            MoveAndGo(to, from, next) => {
                self.set(to, self.bound(from)?).map(|()| self.at = next as usize)
            }
            Load(to, index) => self.set(to, self.constant(index)?),
            Clear(slot) => self.set(slot, Value::UNBOUND),
            Global(to, slot) => self.set(to, self.heap().global_or_builtin(slot)?),
            Cell(to, cell) => match self.heap().glance(self.get(cell))? {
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
            Xor(to, a, b) => self.binary(to, BinaryOp::Xor, a, self.get(b)),
            Binary(to, op, a, b) => self.binary(to, op, a, self.get(b)),
            WithInt(to, op, a, b) => match self.get(a).as_int().and_then(|a| op.apply(a, b)) {
                Some(result) => self.set(to, Value::int(result)),
                None => self
                    .context
                    .binary(self.at, self.get(a), Value::int(b))
                    .and_then(|it| self.set(to, it)),
            },
            BinaryConstant(to, op, a, b) => self.binary(to, op, a, self.constant(b)?),

            Compare(to, op, a, b) => {
                let truth = self.compare(op, a, self.get(b))?;
                self.set(to, Value::bool(truth))
            }
            CompareConstant(to, op, a, b) => {
                let truth = self.compare(op, a, self.constant(b)?)?;
                self.set(to, Value::bool(truth))
            }
            Jump(jump) => self.jump_if(true, jump),
            If(when, a, jump) => self.jump_if(truth(self.heap(), self.get(a))? == when, jump),
            IfNone(when, a, jump) => self.jump_if(self.bound(a)?.is_none() == when, jump),
            IfCompare(when, op, a, b, jump) => {
                let truth = self.compare(op, a, self.get(b))?;
                self.jump_if(truth == when, jump)
            }
            IfCompareInt(when, op, a, b, jump) => {
                let truth = self.compare(op, a, Value::int(b.into()))?;
                self.jump_if(truth == when, jump)
            }
            IfCompareConstant(when, op, a, b, jump) => {
                let truth = self.compare(op, a, self.constant(b)?)?;
                self.jump_if(truth == when, jump)
            }
            Next(to, iterator, end) => {
                let iterator = self.get(iterator);
                if let Object::Generator(_) = self.heap().glance(iterator)? {
                    return self.context.decline();
                }
                if self.take_next(to, iterator).is_some() {
                    return Some(());
                }
                match self.context.next(self.at, iterator)? {
                    Value::EXHAUSTED => self.jump_if(true, end),
                    item => self.set(to, item),
                }
            }
            Loop(to, iterator, jump) => {
                self.jump_if(true, jump)?;
                self.take_next(to, self.get(iterator)).or(Some(()))
            }
            Spin(index) => {
                let Context { heap, registers, credit, .. } = self.context;
                self.at = registers.loops.get(index as usize)?.run(heap, self.slots, credit);
                Some(())
            }

            Item(to, a, key) => self.item(to, self.get(a), self.get(key)),
            ItemConstant(to, a, key) => {
                let (container, key) = (self.get(a), self.constant(key)?);
                let found = match self.heap().young(container) {
                    Some((id, &Object::Unread(row))) => self.context.heap.field_of(id, row, key),
                    Some((_, Object::Dict(dict))) if key.is_short_str() => {
                        self.heap().lookup_name(dict, key)
                    }
                    Some(_) => None,
                    None => match self.heap().glance(container) {
                        Some(Object::Dict(dict)) if key.is_short_str() => {
                            self.heap().lookup_name(dict, key)
                        }
                        _ => None,
                    },
                };
                if let Some(value) = found.and_then(bound) {
                    return self.set(to, value);
                }
                self.item(to, container, key)
            }
            SetItem(value, a, key) => {
                self.context.set_item(self.at, &[self.get(value), self.get(a), self.get(key)])?;
                self.pass()
            }
            SetItemConstant(value, a, key) => {
                self.context
                    .set_item(self.at, &[self.get(value), self.get(a), self.constant(key)?])?;
                self.pass()
            }
            Attribute(to, a, name) => {
                self.set(to, plain_attribute(self.heap(), self.get(a), self.constant(name)?)?)
            }
            SetAttribute(value, a, name) => {
                let operands = [self.get(value), self.get(a), self.constant(name)?];
                self.context.set_attribute(self.at, &operands)?;
                self.pass()
            }
            Method(to, a, name) => {
                let [function, receiver] = self.context.method(self.at, self.get(a), name)?;
                self.slots[usize::from(to.wrapping_add(1))] = receiver;
                self.set(to, function)
            }
            UnpackPair(first, second, pair) => {
                let [one, other] = *common::unpacked(self.heap(), self.get(pair))? else {
                    return None;
                };
                self.slots[usize::from(first)] = one.by_words();
                self.set(second, other.by_words())
            }
            Unpack(first, count) => {
                let items = common::unpacked(self.context.heap, self.get(first))?;
                require(items.len() == usize::from(count))?;
                let slots = self.slots[usize::from(first)..].iter_mut();
                slots.zip(items.iter().rev()).for_each(|(slot, item)| *slot = item.by_words());
                self.pass()
            }
            Append(list, item) => {
                let (list, item) = (self.get(list), self.bound(item)?);
                self.context.heap.append_freely(list, item)?;
                self.pass()
            }
            Common(to, first, count) => {
                let operands = self.slots[usize::from(first)..].get(..usize::from(count))?;
                match self.context.operate(self.at, operands)? {
                    value if value.is_unbound() => self.pass(),
                    value => self.set(to, value),
                }
            }
            Call(to, callee, last) => {
                let operands = self.slots.get(usize::from(callee)..usize::from(last) + 1)?;
                if let Some(Object::Function(it)) = self.heap().glance(self.get(callee)) {
                    let routine = self.heap().program().routine(it.routine);
                    let Some(shortcut) = routine.shortcut else { return self.context.decline() };
                    let (_, arguments) = common::callee_and_arguments(operands)?;
                    if arguments.len() == routine.plain_arity {
                        let value = self.context.call_shortcut(self.at, shortcut, arguments)?;
                        return self.set(to, value);
                    }
                }
                let value = self.context.call(self.at, operands)?;
                self.set(to, value)
            }
            Not(to, a) => self.set(to, Value::bool(!truth(self.heap(), self.get(a))?)),
            IfSame(when, a, b, jump) => {
                let (one, other) = (self.bound(a)?, self.bound(b)?);
                let is_same = one == other || is_same_object(self.heap(), one, other).ok()?;
                self.jump_if(is_same == when, jump)
            }
            Leave => None,
        }
    }

    #[inline(always)]
    fn heap(&self) -> &Heap {
        self.context.heap
    }

    #[inline(always)]
    fn constant(&self, index: u32) -> Option<Value> {
        self.context.constants.get(index as usize).copied()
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
        let left = self.get(left);
        if let (Some(left), Some(right)) = (left.as_int(), right.as_int())
            && let Some(value) = small_binary(op, left, right)
        {
            return self.set(to, value);
        }
        if let Some(value) = float_arithmetic(op, left, right) {
            return self.set(to, value);
        }
        if let Some(value) = self.context.money(op, left, right) {
            return self.set(to, value);
        }
        let value = self.context.binary(self.at, left, right)?;
        self.set(to, value)
    }

    #[inline(always)]
    fn compare(&mut self, op: Comparison, left: Slot, right: Value) -> Option<bool> {
        match compare(self.heap(), op, self.get(left), right) {
            None => Some(self.context.with_two(self.at, self.get(left), right)? == Value::TRUE),
            truth => truth,
        }
    }

    #[inline(always)]
    fn item(&mut self, to: Slot, container: Value, key: Value) -> Option<()> {
        if let Some(value) = self.context.heap.unread_item(container, key) {
            return self.set(to, value);
        }
        let value = match item(self.heap(), container, key) {
            Some(value) => value,
            None => self.context.with_two(self.at, container, key)?,
        };
        self.set(to, value)
    }

    /// After a common case there is always credit.
    #[inline(always)]
    fn jump_if(&mut self, is_taken: bool, Jump { to, skipped }: Jump) -> Option<()> {
        if !is_taken {
            return self.pass();
        }
        require(self.context.credit >= 0)?;
        self.context.credit += i64::from(skipped);
        self.at = to as usize;
        Some(())
    }

    #[inline(always)]
    fn take_next(&mut self, to: Slot, iterator: Value) -> Option<()> {
        let item = take_next(self.context.heap, iterator)?;
        // Taking an item costs a unit, besides the op's.
        self.context.credit -= 1;
        self.set(to, item)
    }
}
