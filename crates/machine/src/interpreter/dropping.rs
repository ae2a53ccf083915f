//! What CPython does when an object loses its last holder, as far as that can be had without counting references.
//!
//! A generator that is suspended inside a `with` or a `finally` is *open*. The compiler calls `_drop` where a program
//! usually lets go of one, and that closes it if nothing else reaches it. Any other open generator that is dropped
//! makes the agent fail at its end, since its cleanup should have run earlier.

use std::collections::VecDeque;

use foldhash::HashSet;

use crate::bytecode::Op;
use crate::error::{Result, unsupported};
use crate::heap::{Id, Object, Region};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::program::RoutineId;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("_drop", |machine, args| {
        // The function and its argument are still on the stack.
        let end = machine.stack.len().saturating_sub(2);
        machine.close_unreached(&args.exactly::<1>()?, end..end + 2)
    }),
    Native::function("_drop_variables", |machine, _| {
        let frame = machine.frame();
        let code = &machine.program().routine(frame.routine).code;
        let slots = frame.base as usize..frame.base as usize + code.locals.len();
        let variables = machine.stack.get(slots.clone()).unwrap_or_default().to_vec();
        machine.close_unreached(&variables, slots)
    }),
    Native::function("_are_held", are_held),
];

/// How many values are looked at, from each that is dropped, for the generators inside it.
const VALUES_MAX: usize = 64;

impl Machine {
    /// Notes a generator that this frame has just made, if it can be open.
    pub(super) fn watch_generator(&mut self, generator: Value, routine: RoutineId) {
        let program = self.heap.program();
        if program.routine(routine).code.cleanups.is_empty() {
            return;
        }
        let caller = self.frames.iter().rev().nth(1);
        let ops = caller.and_then(|it| program.routine(it.routine).code.ops.get(it.pc as usize..));
        let is_for_loop = matches!(
            ops,
            Some([
                Op::Call(_) | Op::CallMethod(_) | Op::CallKeywords(_),
                Op::GetIter,
                Op::ForIter(_),
                ..
            ])
        ) && self.frame().role == crate::stack::Role::Call;
        let watched = &mut self.heap.identities.get_mut().generators;
        watched.extend(generator.as_object().map(|id| (id, is_for_loop)));
    }

    /// Closes the open generators in these values that nothing reaches but them and these slots of the stack.
    fn close_unreached(
        &mut self,
        dropped: &[Value],
        slots: std::ops::Range<usize>,
    ) -> Result<Value> {
        if !self.program().has_cleanups {
            return Ok(Value::NONE);
        }
        self.heap.charge(dropped.len())?;
        let mut open = Vec::new();
        for value in dropped {
            self.find_open_generators(*value, &mut open);
        }
        let is_loops_own = |id: &Id| {
            dropped == [Value::object(*id)]
                && self.heap.identities.borrow().generators.get(id) == Some(&true)
        };
        let mut unreached = HashSet::from_iter(open.iter().copied().filter(|id| !is_loops_own(id)));
        let own = open.iter().copied().find(is_loops_own);
        if !unreached.is_empty() {
            let outside = self.stack.iter().enumerate().filter(|(at, _)| !slots.contains(at));
            let roots = Vec::from_iter(outside.map(|(_, value)| *value));
            self.heap.charge(self.heap.remove_reached(&mut unreached, &roots, false)?)?;
        }
        open.retain(|id| unreached.contains(id) || own == Some(*id));
        if open.is_empty() {
            return Ok(Value::NONE);
        }
        let open = self.heap.new_list(open.into_iter().map(Value::object).collect())?;
        self.delegate("_close_dropped", &[open])
    }

    pub(super) fn holds_open_generator(&self, value: Value) -> bool {
        let mut open = Vec::new();
        if self.program().has_cleanups {
            self.find_open_generators(value, &mut open);
        }
        !open.is_empty()
    }

    /// Outer ones come first.
    fn find_open_generators(&self, value: Value, open: &mut Vec<Id>) {
        let (mut waiting, mut room) = (VecDeque::from([value]), VALUES_MAX);
        while let Some(value) = waiting.pop_front() {
            let Some(id) = value.as_object().filter(|id| id.region() != Region::Frozen) else {
                continue;
            };
            if self.heap.open_at(id).is_some() && !open.contains(&id) {
                open.push(id);
            }
            let count = match self.heap.peek(value) {
                Some(Object::List(items)) => items.len(),
                Some(Object::Tuple(items)) => items.len(),
                Some(Object::Dict(table)) => 2 * table.entries().len(),
                Some(Object::Generator(generator)) => generator.slots.len(),
                Some(Object::Iterator(_) | Object::Instance(_) | Object::Cell(_)) => 3,
                _ => continue,
            };
            if let (Some(left), Some(object)) = (room.checked_sub(count), self.heap.peek(value)) {
                room = left;
                object.for_each_value(|part| waiting.push_back(part));
            }
        }
    }

    /// For the end of an agent.
    pub(crate) fn check_no_generator_was_dropped(&self) -> Result<()> {
        if self.has_caller() {
            return Ok(());
        }
        let identities = self.heap.identities.borrow();
        let watched = identities.generators.keys().copied();
        let mut open =
            HashSet::from_iter(watched.filter(|id| self.heap.must_be_closed(*id).is_some()));
        if !open.is_empty() {
            self.heap.remove_reached(&mut open, &self.stack, false)?;
        }
        let dropped = open.into_iter().filter_map(|id| self.heap.must_be_closed(id));
        let Some(position) = dropped.chain(identities.dropped_generator).min() else {
            return Ok(());
        };
        let code = &self.program().routine(position.routine).code;
        Err(unsupported(format!(
            "dropping the generator `{}` while it waits inside a `with` or a `try` ({}, line {})",
            code.name,
            self.program().module_of(position.routine).file,
            code.lines.get(position.pc as usize).copied().unwrap_or(0),
        )))
    }
}

/// `_are_held(references)`: whether something other than a weak reference reaches the object of each of these.
fn are_held(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (heap, [references]) = (&machine.heap, args.exactly()?);
    let mut unreached = HashSet::default();
    for reference in heap.items(references)? {
        heap.charge(1)?;
        let Some(instance) = heap.instance(*reference)? else { continue };
        let table = heap.dict(instance.attributes)?;
        let boxes = table.iter().filter_map(|(_, value)| heap.weakly_held(value));
        unreached.extend(boxes.filter(|id| id.region() != Region::Frozen));
    }
    if !unreached.is_empty() {
        heap.charge(heap.remove_reached(&mut unreached, &machine.stack, true)?)?;
    }
    Ok(Value::bool(unreached.is_empty()))
}
