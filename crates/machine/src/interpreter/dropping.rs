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
use crate::stack::Role;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("_drop", |machine, args| {
        // The function and its argument are still on the stack.
        let end = machine.stack.len().saturating_sub(2);
        machine.close_unreached(&args.exactly::<1>()?, end..end + 2, VALUES_MAX)
    }),
    Native::function("_drop_variables", |machine, _| {
        let frame = machine.frame();
        let code = &machine.program().routine(frame.routine).code;
        let slots = frame.base as usize..frame.base as usize + code.locals.len();
        let variables = machine.stack.get(slots.clone()).unwrap_or_default().to_vec();
        // `main` returns once, so it can afford to look through all that it holds, if there is anything to find.
        let is_thorough = code.qualified_name == "main"
            && machine.heap.first_dropped_generator(|_| false).is_some();
        machine.close_unreached(
            &variables,
            slots,
            if is_thorough { usize::MAX } else { VALUES_MAX },
        )
    }),
    Native::function("_check_dropped_generators", |machine, _| {
        machine.check_no_generator_was_dropped().map(|()| Value::NONE)
    }),
    Native::function("_are_held", are_held),
];

/// How many values are looked at, from each that is dropped, for the generators inside it.
const VALUES_MAX: usize = 64;

impl Machine {
    /// Notes a generator that this frame has just made, if it can be open or is a temporary that can hold one that is.
    pub(super) fn watch_generator(&mut self, generator: Value, routine: RoutineId) {
        let program = self.heap.program();
        if !program.has_cleanups {
            return;
        }
        let is_temporary = self.frames.iter().rev().nth(1).is_some_and(|caller| {
            let code = &program.routine(caller.routine).code;
            code.ops.get(caller.pc as usize) == Some(&Op::GetIter)
                || self.frame().role == Role::Call
                    && code.temporaries.binary_search(&caller.pc).is_ok()
        });
        if is_temporary || !program.routine(routine).code.cleanups.is_empty() {
            let watched = &mut self.heap.identities.get_mut().generators;
            watched.extend(generator.as_object().map(|id| (id, is_temporary)));
        }
    }

    /// Closes the open generators in these values that nothing reaches but them and these slots of the stack.
    /// It looks at no more than `room` values inside each.
    fn close_unreached(
        &mut self,
        dropped: &[Value],
        slots: std::ops::Range<usize>,
        room: usize,
    ) -> Result<Value> {
        if !self.program().has_cleanups {
            return Ok(Value::NONE);
        }
        let (mut open, mut seen) = (Vec::new(), HashSet::default());
        for value in dropped {
            let work = self.find_open_generators(*value, room, &mut seen, &mut open);
            self.heap.charge(1 + work / VALUES_MAX * VALUES_MAX)?;
        }
        let doubtful = open.iter().filter(|(_, is_owned)| !is_owned);
        let mut unreached = HashSet::from_iter(doubtful.map(|(id, _)| *id));
        if !unreached.is_empty() {
            let outside = self.stack.iter().enumerate().filter(|(at, _)| !slots.contains(at));
            let roots = Vec::from_iter(outside.map(|(_, value)| *value));
            self.heap.charge(self.heap.remove_reached(&mut unreached, &roots, false)?)?;
        }
        open.retain(|(id, is_owned)| *is_owned || unreached.contains(id));
        if open.is_empty() {
            return Ok(Value::NONE);
        }
        let open =
            self.heap.new_list(open.into_iter().map(|(id, _)| Value::object(id)).collect())?;
        self.delegate("_close_dropped", &[open])
    }

    pub(super) fn holds_open_generator(&self, value: Value) -> bool {
        let mut open = Vec::new();
        if self.program().has_cleanups {
            self.find_open_generators(value, VALUES_MAX, &mut HashSet::default(), &mut open);
        }
        !open.is_empty()
    }

    /// Adds each to `open`, outer ones first, with whether it is sure that only `value` holds it. That is so if it is
    /// a temporary, and so is each generator on the way to it. Returns how many values it has looked at.
    fn find_open_generators(
        &self,
        value: Value,
        room: usize,
        seen: &mut HashSet<Id>,
        open: &mut Vec<(Id, bool)>,
    ) -> usize {
        let (mut waiting, mut work) = (VecDeque::from([(value, true)]), 0);
        while let Some((value, mut is_owned)) = waiting.pop_front() {
            let Some(id) = value.as_object().filter(|id| id.region() != Region::Frozen) else {
                continue;
            };
            let Some(object) = self.heap.peek(value) else { continue };
            let count = match object {
                Object::List(items) => items.len(),
                Object::Tuple(items) => items.len(),
                Object::Dict(table) => 2 * table.entries().len(),
                Object::Generator(generator) => {
                    is_owned &= self.heap.identities.borrow().generators.get(&id) == Some(&true);
                    generator.slots.len()
                }
                Object::Iterator(_) | Object::Instance(_) | Object::Cell(_) => 3,
                _ => continue,
            };
            if !seen.insert(id) {
                continue;
            }
            open.extend(self.heap.open_at(id).map(|_| (id, is_owned)));
            if count <= room - work {
                work += count;
                object.for_each_value(|part| waiting.push_back((part, is_owned)));
            }
        }
        work
    }

    /// For the end of an agent, or of the top levels.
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

/// `_are_held(references)`: whether something other than a weak reference reaches the object of each of these,
/// and the work that it took to tell.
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
    let mut work = 0;
    if !unreached.is_empty() {
        work = heap.remove_reached(&mut unreached, &machine.stack, true)?;
        heap.charge(work)?;
    }
    let work = Value::int(work.min(i32::MAX as usize) as _);
    machine.heap.new_tuple(vec![Value::bool(unreached.is_empty()), work])
}
