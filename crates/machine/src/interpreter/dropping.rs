//! What CPython does when an object loses its last holder, as far as that can be had without counting references.
//!
//! A generator that is suspended inside a `with` or a `finally` is *open*, and must be closed when it is dropped.
//! Most are *temporaries*, which only a loop holds, and the compiler calls `_drop` where that lets go. Any other is
//! *loose*: while there is one, the fast tier rests, and after each instruction the machine checks that it is still held.
//! So is an object for whose end a callback waits, and an open stream, which counts as a generator here. The rest are those
//! that a `with` statement will finish, and those for which there was no room or fuel. `overdue.rs` looks after them.

use std::collections::VecDeque;

use foldhash::HashSet;

use super::Flow;
use crate::bytecode::{CAUGHT, Op, Origin};
use crate::error::Result;
use crate::heap::{Dict, GeneratorState, Heap, Id, Object, Region, VALUE_BYTES, Watch, Watched};
use crate::library::container::position;
use crate::library::container::slice::Selection;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::program::{ModuleId, Routine, RoutineId};
use crate::stack::{Frame, Role};
use crate::value::{Unpacked, Value};

pub const NATIVES: &[Native] = &[
    Native::function("_drop", |machine, args| machine.drop_iterator(args.exactly::<1>()?[0])),
    // `main` returns once, so it can afford to close any number of generators with its variables.
    Native::function("_leave_main", |machine, _| {
        let late = machine.open_generators(Watch::Late);
        if !late.is_empty() {
            machine.check_no_generator_was_dropped()?;
            let watched = &mut machine.heap.identities.get_mut().generators;
            (watched.checks, watched.waste, watched.is_dear) = (0, 0, false);
            late.into_iter().for_each(|id| machine.watch(id, Watch::Loose));
        }
        Ok(Value::NONE)
    }),
    Native::function("_check_dropped_generators", |machine, _| {
        machine.check_no_generator_was_dropped().map(|()| Value::NONE)
    }),
    Native::function("_check_callbacks", |machine, _| {
        machine.check_no_callback_is_overdue().map(|()| Value::NONE)
    }),
    // `_clear_frames(module, number)`, for the ended frames of one of the module's functions.
    Native::function("_clear_frames", |machine, args| {
        let [module, number] = args.exactly()?;
        if let (Unpacked::Module(module), Some(number)) = (module.unpack(), number.as_int()) {
            let first = machine.program().module(module).top_level.0;
            machine.heap.release_ghosts_from(RoutineId(first.wrapping_add(number as u32)))?;
        }
        Ok(Value::NONE)
    }),
    Native::function("_unheld_references", unheld_references),
    // For a context manager's `__enter__`. Only a `with` statement is sure to call `__exit__`.
    Native::function("_loosen_unless_in_with", |machine, args| {
        let caller = machine.frames.iter().rev().nth(1);
        let ops = caller
            .and_then(|it| machine.program().routine(it.routine).code.ops.get(..=it.pc as usize));
        let is_in_with = matches!(ops, Some([.., Op::Unpack(2), Op::Call(0)]));
        match args.exactly::<1>()?[0].as_object().filter(|id| machine.watch_of(*id).is_some()) {
            Some(id) if !is_in_with => machine.loosen(id),
            Some(id) if machine.heap.is_open_stream(id) && !machine.is_awaited(id) => {
                machine.heap.identities.get_mut().generators.remove(id);
            }
            _ => {}
        }
        Ok(Value::NONE)
    }),
    // It watches an object if that is an open stream or a callback waits for it, and otherwise stops watching it.
    Native::function("_watch_for_end", |machine, args| {
        let [value] = args.exactly()?;
        match value.as_object() {
            _ if matches!(machine.heap.object(value)?, Some(Object::Class(_))) => {}
            Some(id) if id.region() == Region::Frozen => {
                machine.heap.identities.get_mut().generators.has_built = false;
            }
            Some(id) if machine.heap.is_open_stream(id) => machine.watch(id, Watch::Loose),
            Some(id) if machine.program().refuses_guesses() && !machine.is_awaited(id) => {
                machine.heap.identities.get_mut().generators.remove(id);
            }
            _ if machine.are_callbacks_too_dear() => {}
            Some(id) => machine.watch(id, Watch::Loose),
            None => {}
        }
        Ok(Value::NONE)
    }),
];

/// How many values are looked at, in what is dropped, for the generators inside it.
const VALUES_MAX: usize = 256;
/// Of a larger variable, a caught exception keeps only the generators.
const KEPT_BYTES_MAX: usize = 64 << 10;
/// So many of the build's generators are watched, and as many of its other objects.
pub(super) const LOOSE_MAX: usize = 256;
/// The work after an instruction can grow with the number of loose generators. Watching has become *dear* once a step has
/// checked on a generator so often and has over `LOOSE_MAX`, or has wasted `WASTE_MAX`. Only a few then stay loose.
const CHECKS_MAX: usize = 10_000_000;
/// The others are *crowded*. One of those is loose again when it is taken out of a container.
const FEW: usize = 12;
/// What a check costs beyond this much fuel is waste, if it finds nothing dropped.
const CHECK_FUEL: u64 = 32;
/// When a step wastes so much since the last drop, and watching was dear already, the machine stops watching.
const WASTE_MAX: u64 = 8_000_000;
/// A step may spend so much on finding that callbacks are due. What it spends beyond `WASTE_MAX` is given back.
const CALLBACK_FUEL_MAX: u64 = 75_000_000;

impl Machine {
    /// Notes a generator that this frame has just made, if it can be open or is a temporary that can hold one that is.
    pub(super) fn watch_generator(&mut self, generator: Value, routine: RoutineId) {
        let program = self.heap.program();
        let Some(id) = generator.as_object().filter(|_| program.has_cleanups) else { return };
        let Some(&caller) = self.frames.iter().rev().nth(1) else { return };
        let (module, code) =
            (program.module_of(caller.routine), &program.routine(caller.routine).code);
        let is_read_there = module.origin == Origin::Program
            && code.ops.get(caller.pc as usize) == Some(&Op::GetIter)
            || self.frame().role == Role::Call
                && code.temporaries.binary_search(&caller.pc).is_ok();
        if is_read_there
            && (caller.role != Role::Generator || self.is_temporary(self.anchor(caller)))
        {
            self.watch(id, Watch::Temporary);
        } else if module.name == "contextlib" && !program.routine(routine).code.cleanups.is_empty()
        {
            self.watch(id, Watch::Late);
        } else {
            // A generator expression holds the temporaries of its first `for`.
            if program.routine(routine).code.name == "<genexpr>" {
                self.loosen_all_in(&[generator]);
            }
            self.loosen(id);
        }
    }

    fn watch(&mut self, id: Id, watch: Watch) {
        self.heap.identities.get_mut().generators.insert(id, watch);
        self.heap.forget_proof();
    }

    /// For a generator that has finished. A callback may still wait for it to be dropped.
    pub(super) fn stop_watching(&mut self, generator: Value) {
        if let Some(id) = generator.as_object()
            && !(self.has_loose_generators() && self.is_awaited(id))
        {
            self.heap.identities.get_mut().generators.remove(id);
        }
    }

    fn watch_of(&self, id: Id) -> Option<Watch> {
        self.heap.identities.borrow().generators.all().get(&id).copied()
    }

    fn is_temporary(&self, value: Value) -> bool {
        value.as_object().and_then(|id| self.watch_of(id)) == Some(Watch::Temporary)
    }

    fn is_a_generator(&self, id: Id) -> bool {
        matches!(self.heap.peek(Value::object(id)), Some(Object::Generator(_)))
            || self.heap.is_open_stream(id)
    }

    fn loosen(&mut self, id: Id) {
        let Some(Object::Generator(generator)) = self.heap.peek(Value::object(id)) else { return };
        if self.program().routine(generator.routine).code.cleanups.is_empty() {
            return self.heap.identities.get_mut().generators.remove(id);
        }
        self.watch(id, Watch::Loose);
    }

    /// Watches the build's unfinished generators and its objects that callbacks wait for, unless that has been done for this module state.
    #[inline]
    pub(super) fn watch_built_generators(&mut self) -> Result<()> {
        if self.heap.identities.get_mut().generators.has_built {
            Ok(())
        } else {
            self.find_built_generators()
        }
    }

    #[cold]
    fn find_built_generators(&mut self) -> Result<()> {
        let mut built = Vec::new();
        if self.program().has_cleanups && !self.at_top_level() {
            built.extend(self.program().frozen_generators().iter().take(LOOSE_MAX));
            built.retain(|id| {
                matches!(self.heap.peek(Value::object(*id)), Some(Object::Generator(it)) if it.state != GeneratorState::Finished)
            });
        }
        let awaited = self.awaited().flat_map(|table| table.iter());
        let awaited = awaited.filter_map(|(_, boxes)| self.awaited_by(boxes));
        let awaited = awaited.filter(|id| id.region() == Region::Frozen && !built.contains(id));
        let mut awaited = Vec::from_iter(awaited.take(LOOSE_MAX));
        if !self.at_top_level() {
            let streams = self.program().frozen_streams().iter();
            awaited.extend(streams.filter(|id| self.heap.is_open_stream(**id)));
        }
        built.extend(self.heap.watch_dormant(awaited));
        self.heap.identities.get_mut().generators.set_built(built);
        let loose = self.heap.identities.get_mut().generators.loose().to_vec();
        if !loose.is_empty() {
            // One that nothing holds yet has stayed with the agent that gave this one its module state.
            let unheld = HashSet::from_iter(self.heap.unheld(None, &loose, &self.stack)?);
            self.heap.identities.get_mut().generators.retain(|id| !unheld.contains(id));
            self.heap.forget_proof();
        }
        Ok(())
    }

    /// The prelude's table of the weak references that have callbacks.
    pub(super) fn awaited(&self) -> impl Iterator<Item = &Dict> {
        let table = self.program().global(ModuleId::PRELUDE, "_awaited");
        table.and_then(|table| self.heap.dict(table).ok()).into_iter()
    }

    /// The object of an entry in that table, unless it has ended or is a class, which never ends.
    pub(super) fn awaited_by(&self, boxes: Value) -> Option<Id> {
        let mut references =
            self.heap.items(boxes).ok()?.iter().filter_map(|it| self.heap.weakly_held(*it));
        let target = references.find_map(|it| target_of(&self.heap, Value::object(it)));
        target.filter(|id| !matches!(self.heap.peek(Value::object(*id)), Some(Object::Class(_))))
    }

    /// Whether a callback waits for the end of an object.
    fn is_awaited(&self, id: Id) -> bool {
        self.heap.known_identity(id).is_some_and(|it| {
            let key = Value::int(it.id as i64);
            self.awaited().any(|table| matches!(self.heap.lookup(table, key), Ok(Some(_))))
        })
    }

    /// Loosens the temporaries in these values, and returns all the loose generators there.
    fn loosen_all_in(&mut self, values: &[Value]) -> Vec<Value> {
        let mut loose = Vec::new();
        for (id, _) in self.watched_in(values) {
            if self.watch_of(id) == Some(Watch::Temporary) {
                self.loosen(id);
            }
            loose.extend((self.watch_of(id) == Some(Watch::Loose)).then_some(Value::object(id)));
        }
        loose
    }

    /// Closes the open temporaries in an iterator whose reader is about to let go of it.
    fn drop_iterator(&mut self, iterator: Value) -> Result<Value> {
        let mut inside = self.watched_in(&[iterator]);
        inside.retain(|(id, is_owned)| *is_owned && self.heap.open_at(*id).is_some());
        let open = Vec::from_iter(inside.into_iter().map(|(id, _)| Value::object(id)));
        if open.is_empty() {
            return Ok(Value::NONE);
        }
        let open = self.heap.new_list(open)?;
        self.delegate("_close_dropped", &[open, Value::FALSE])
    }

    pub(super) fn holds_open_generator(&self, value: Value) -> bool {
        self.watched_in(&[value]).iter().any(|(id, _)| self.heap.open_at(*id).is_some())
    }

    /// The watched generators in these values, outer ones first, each with whether it is sure that nothing else holds it.
    /// That is so if it is a temporary, and so is each generator on the way to it. Other objects count if they are crowded.
    fn watched_in(&self, values: &[Value]) -> Vec<(Id, bool)> {
        let mut found = Vec::new();
        if self.heap.identities.borrow().generators.all().is_empty() {
            return found;
        }
        let mut waiting = VecDeque::from_iter(values.iter().map(|value| (*value, true)));
        let (mut seen, mut room) = (HashSet::default(), VALUES_MAX);
        while let Some((value, mut is_owned)) = waiting.pop_front() {
            let Some(id) = value.as_object().filter(|id| id.region() != Region::Frozen) else {
                continue;
            };
            let Some(object) = self.heap.peek(value) else { continue };
            if !matches!(object, Object::Generator(_))
                && let Some(watch) = self.watch_of(id)
                && (watch == Watch::Crowded || self.heap.is_open_stream(id))
            {
                found.push((id, false));
            }
            let count = match object {
                Object::List(items) => items.len(),
                Object::Tuple(items) => items.len(),
                Object::Dict(table) => 2 * table.entries().len(),
                Object::Generator(generator) => generator.slots.len(),
                Object::Iterator(_) | Object::Instance(_) | Object::Cell(_) => 3,
                _ => continue,
            };
            if !seen.insert(id) {
                continue;
            }
            if let Object::Generator(_) = object {
                is_owned &= self.is_temporary(value);
                found.extend(self.watch_of(id).map(|_| (id, is_owned)));
            }
            if count <= room {
                room -= count;
                object.for_each_value(|part| waiting.push_back((part, is_owned)));
            }
        }
        found
    }

    /// For when an exception is about to remove the top frame's slots from `first` up. CPython's traceback would hold
    /// the frame, so the exception keeps their generators, but for those of a C function or of the failed instruction.
    pub(super) fn unwind_generators(&mut self, exception: Value, first: usize) -> Result<()> {
        if self.heap.identities.get_mut().generators.all().is_empty() {
            return Ok(());
        }
        let (frame, slots) = (self.frame(), self.stack.get(first..).unwrap_or_default().to_vec());
        let before = self.program().routine(frame.routine).slots_before(frame.pc);
        let below = before.map_or(0, |(op, slots)| slots.saturating_sub(op.effect().pops as usize));
        let count = (frame.base as usize + below).saturating_sub(first).min(slots.len());
        self.loosen_all_in(&slots[count..]);
        let mut kept = self.loosen_all_in(&slots[..count]);
        if !kept.is_empty() && self.program().module_of(frame.routine).origin != Origin::Library {
            // A tuple is emptied from its end.
            kept.reverse();
            kept.push(self.exception_mut(exception)?.generators);
            self.exception_mut(exception)?.generators = self.heap.new_tuple(kept)?;
        }
        Ok(())
    }

    /// The slot of the top frame that stands for the frame in the exceptions that it has caught.
    fn caught_slot(&self) -> Option<usize> {
        let frame = self.frame();
        let locals = &self.program().routine(frame.routine).code.locals;
        Some(frame.base as usize + locals.iter().position(|it| it == CAUGHT)?)
    }

    /// CPython's traceback also holds the frame that catches. The exception gets a list, which is filled when that frame ends.
    pub(super) fn note_catcher(&mut self, exception: Value) -> Result<()> {
        let matters = self.program().has_cleanups
            || self.program().names_views
            || self.has_loose_generators();
        let Some(slot) = self.caught_slot().filter(|_| matters) else {
            return Ok(());
        };
        if self.stack[slot].as_object().is_none() {
            self.stack[slot] = self.heap.new_list(Vec::new())?;
        }
        let kept = [self.stack[slot], self.exception_mut(exception)?.generators];
        self.exception_mut(exception)?.generators = self.heap.new_tuple(kept)?;
        Ok(())
    }

    /// For the end of the top frame. The exceptions that it has caught keep those of its variables that hold generators,
    /// and ghosts of its views.
    pub(super) fn leave_generators_to_caught(&mut self) -> Result<()> {
        let has_generators = self.has_loose_generators();
        if !has_generators && !self.program().names_views {
            return Ok(());
        }
        let Some(slot) = self.caught_slot().filter(|it| self.stack[*it].as_object().is_some())
        else {
            return Ok(());
        };
        // A list is emptied from its end.
        let count = self.program().routine(self.frame().routine).code.locals.len();
        let variables = self.stack[self.frame().base as usize..][..count].iter().rev().copied();
        let mut kept = Vec::new();
        for variable in variables.filter(|_| has_generators) {
            let inside = self.watched_in(&[variable]);
            if !inside.is_empty() && self.is_small(variable) {
                kept.push(variable);
            } else {
                // The exception may hop, and must not take a large value along.
                kept.extend(inside.iter().rev().map(|(id, _)| Value::object(*id)));
            }
        }
        kept.extend(self.ghosts_of_views_in_frame()?);
        self.heap.grow(kept.len() * VALUE_BYTES)?;
        *self.heap.list_mut(self.stack[slot])? = kept;
        Ok(())
    }

    /// Whether all that a value reaches of the agent's own data fits in `KEPT_BYTES_MAX`.
    fn is_small(&self, value: Value) -> bool {
        let (mut waiting, mut seen, mut bytes) = (vec![value], HashSet::default(), 0);
        while let Some(value) = waiting.pop() {
            if value.as_object().is_some_and(|id| id.region() != Region::Frozen && seen.insert(id))
                && let Some(object) = self.heap.peek(value)
            {
                bytes += object.size_bytes();
                if bytes > KEPT_BYTES_MAX {
                    return false;
                }
                object.for_each_value(|part| waiting.push(part));
            }
        }
        true
    }

    /// For a value that the top frame returns. If it is an agent's result, the exceptions in it leave without their frames.
    pub(super) fn release_generators_of_result(&mut self, value: Value) -> Result<()> {
        let is_result = matches!(self.frames[..], [.., Frame { role: Role::Boundary, .. }, _]);
        if !is_result || !self.has_loose_generators() || self.at_top_level() {
            return Ok(());
        }
        let is_own = |id: Id| id.region() != Region::Frozen;
        let roots = value.as_object().into_iter().filter(|id| is_own(*id));
        for id in self.heap.parts_first(roots, &mut HashSet::default(), is_own)? {
            if matches!(self.heap.peek(Value::object(id)), Some(Object::Exception(_)))
                && let Object::Exception(exception) = self.heap.get_mut(id)?
            {
                exception.generators = Value::NONE;
            }
        }
        Ok(())
    }

    #[inline]
    pub(super) fn has_loose_generators(&mut self) -> bool {
        let watched = &self.heap.identities.get_mut().generators;
        !watched.loose().is_empty() || watched.is_crowded()
    }

    /// Runs an instruction while some generators are crowded. Any that it takes out of a container or an attribute become loose.
    #[cold]
    pub(super) fn execute_watching(&mut self, routine: &Routine, op: Op) -> Result<Flow> {
        let (mut pops, mut removed) = (false, None);
        match op {
            Op::SetItem | Op::DeleteItem => match self.slice_of(self.peek(1), self.peek(0)) {
                Some(items) => self.watch_together(items, false)?,
                None => removed = self.item_at(self.peek(1), self.peek(0)),
            },
            Op::SetAttr(name) | Op::DeleteAttr(name) => {
                let instance = self.heap.instance(self.peek(0)).ok().flatten();
                let name = routine.constants[name as usize];
                removed = instance.and_then(|it| self.item_at(it.attributes, name));
            }
            Op::Call(_) | Op::CallMethod(_) => {
                if let Unpacked::Native(callee) = self.peek(op.effect().pops as usize - 1).unpack()
                {
                    let name = callee.get().name;
                    pops = name.contains("pop");
                    if name.ends_with(".clear") {
                        self.watch_contents(self.peek(0))?;
                    }
                    removed = (name.ends_with("remove") || name.ends_with("discard"))
                        .then(|| self.peek(0));
                }
            }
            _ => {}
        }
        // What holds a generator must be known before the instruction drops it.
        if removed.is_some_and(|it| self.loosen_crowded_in(it)) {
            self.unheld_generators()?;
        }
        let flow = self.execute(routine, op)?;
        if pops {
            self.loosen_crowded_in(self.peek(0));
        }
        Ok(flow)
    }

    /// For a container that is about to be cleared. That drops its contents as dropping a copy of it would.
    fn watch_contents(&mut self, container: Value) -> Result<()> {
        let container = self.heap.plain(container)?;
        if let Some(id) = container.as_object()
            && self.heap.is_own_container(id)
        {
            let mut contents = Vec::new();
            match self.heap.peek(container) {
                Some(Object::List(items)) => contents.clone_from(items),
                // A list is emptied from its end, and a table from its start.
                Some(Object::Dict(table) | Object::Set(table)) => {
                    contents.extend(table.iter().rev().flat_map(|(key, value)| [value, key]));
                }
                _ => {}
            }
            self.watch_together(contents, self.watch_of(id) == Some(Watch::Loose))?;
        }
        Ok(())
    }

    /// For values that are about to leave a container. If any is crowded, a new list of them is watched, which nothing holds.
    fn watch_together(&mut self, values: Vec<Value>, is_any_crowded: bool) -> Result<()> {
        self.heap.charge(values.len())?;
        if is_any_crowded || values.iter().any(|it| !self.crowded_in(*it).is_empty()) {
            let copy = self.heap.new_list(values)?;
            copy.as_object().into_iter().for_each(|id| self.watch(id, Watch::Loose));
        }
        Ok(())
    }

    /// The items of a list that a slice of plain numbers selects.
    fn slice_of(&mut self, list: Value, key: Value) -> Option<Vec<Value>> {
        let &Object::Slice { start, stop, step } = self.heap.peek(key)? else { return None };
        let list = self.heap.plain(list).ok()?;
        let is_plain = [start, stop, step].iter().all(|it| it.is_none() || it.as_int().is_some());
        let length = self.heap.items(list).ok().filter(|_| is_plain)?.len();
        let Selection::Slice(span) = self.select(key, length).ok()? else { return None };
        let items = self.heap.items(list).ok()?;
        Some(span.positions().map(|at| items[at]).collect())
    }

    /// The item of a list or a dict, if it can be had without running any of the program's code.
    fn item_at(&self, container: Value, key: Value) -> Option<Value> {
        let container = self.heap.instance(container).ok()?.map_or(container, |it| it.payload);
        match self.heap.peek(container)? {
            Object::List(items) => Some(items[position(key.as_int()?, items.len())?]),
            Object::Dict(table) => self.heap.lookup(table, key).ok()?,
            _ => None,
        }
    }

    fn crowded_in(&self, value: Value) -> Vec<Id> {
        let frames =
            self.heap.exception(value).ok().flatten().map_or(Value::NONE, |it| it.generators);
        let watched = self.watched_in(&[value, frames]).into_iter().map(|(id, _)| id);
        watched.filter(|id| self.watch_of(*id) == Some(Watch::Crowded)).collect()
    }

    /// Says whether there were any.
    fn loosen_crowded_in(&mut self, value: Value) -> bool {
        let crowded = self.crowded_in(value);
        crowded.iter().for_each(|id| self.watch(*id, Watch::Loose));
        !crowded.is_empty()
    }

    pub(super) fn unheld_generators(&mut self) -> Result<Vec<Id>> {
        self.watch_built_generators()?;
        let is_still_held = self.heap.is_still_held(None, &self.stack)?;
        self.heap.note_untouched_slots(self.frames.last().map_or(0, |it| it.base as usize - 1));
        if is_still_held {
            return Ok(Vec::new());
        }
        let loose = self.heap.identities.get_mut().generators.loose().to_vec();
        let fuel = self.fuel_left();
        let unheld = self.heap.unheld(None, &loose, &self.stack)?;
        let waste = fuel.saturating_sub(self.fuel_left()).saturating_sub(CHECK_FUEL);
        let watched = &mut self.heap.identities.get_mut().generators;
        watched.waste = if unheld.is_empty() { watched.waste + waste } else { 0 };
        watched.checks += if unheld.is_empty() { loose.len() } else { 0 };
        let is_wasteful = watched.waste > WASTE_MAX;
        if is_wasteful && watched.is_dear {
            watched.waste = 0;
            self.unwatch_all_but_generators().give_up();
        } else if unheld.is_empty() {
            let are_many = watched.checks > CHECKS_MAX && loose.len() > LOOSE_MAX;
            if !watched.is_dear && (is_wasteful || are_many) {
                (watched.is_dear, watched.waste) = (true, 0);
            }
            if watched.is_dear && loose.len() > 4 * FEW {
                self.crowd(&loose);
            }
        }
        Ok(unheld)
    }

    /// Keeps only the first few and the latest few loose. Containers stand in for the others, and show when those are dropped together.
    fn crowd(&mut self, loose: &[Id]) {
        let mut holders = self.heap.common_holders(loose);
        let earlier =
            loose.iter().filter(|id| self.heap.is_own_container(**id) && !holders.contains(id));
        holders.extend(Vec::from_iter(earlier));
        let is_kept = |id: &Id| {
            self.is_a_generator(*id) || id.region() != Region::Frozen && self.is_awaited(*id)
        };
        let others = HashSet::from_iter(loose.iter().copied().filter(|id| !is_kept(id)));
        let watched = &mut self.heap.identities.get_mut().generators;
        others.iter().for_each(|id| watched.remove(*id));
        watched.keep_loose(FEW);
        holders.into_iter().take(FEW).for_each(|id| self.watch(id, Watch::Loose));
    }

    /// To show that an old object was dropped takes a search of the whole heap. The limit on those must not depend on the
    /// fuel that is left, because a host first tries a step with only a little.
    pub(super) fn are_callbacks_too_dear(&self) -> bool {
        let watched = &self.heap.identities.borrow().generators;
        watched.callback_fuel > if watched.is_dear { WASTE_MAX } else { CALLBACK_FUEL_MAX }
    }

    fn unwatch_all_but_generators(&mut self) -> &mut Watched {
        let watched = &self.heap.identities.get_mut().generators;
        let mut others = HashSet::from_iter(watched.all().keys().chain(watched.loose()).copied());
        others.retain(|id| !self.is_a_generator(*id));
        let watched = &mut self.heap.identities.get_mut().generators;
        watched.remove_all(&others);
        watched
    }

    /// Starts to close the loose generators that the last instruction has dropped.
    #[cold]
    pub(super) fn close_loose_generators(&mut self) -> Result<Flow> {
        let fuel = self.fuel_left();
        let unheld = self.unheld_generators()?;
        if unheld.is_empty() {
            return self.collect_cycles_if_due();
        }
        if self.check_room_for_frame(0).is_err() {
            return Ok(None);
        }
        let garbage = self.heap.last_holders(&unheld, &self.stack)?;
        // Late ones may have gone with them. Any that this garbage holds was dropped just now.
        let is_cheap = self.heap.identities.get_mut().generators.all().len() <= LOOSE_MAX;
        let is_holder = self.heap.is_own_container(unheld[0]) && !self.is_awaited(unheld[0]);
        let mut late = if is_cheap || is_holder || unheld.len() > 1 {
            self.watched_as(Watch::Late, |id| {
                self.heap.open_at(id).is_some() || !self.is_a_generator(id)
            })
        } else {
            Vec::new()
        };
        if !late.is_empty() {
            late = self.heap.unheld(None, &late, &self.stack)?;
            self.heap.forget_proof();
        }
        let is_open = |id| self.heap.open_at(id).is_some();
        let mut freed = self.heap.freed_by_counting(&garbage, is_open)?;
        let is_unheld = HashSet::from_iter(unheld.iter().copied());
        freed.retain(|id| is_unheld.contains(id) || late.binary_search(id).is_ok());
        let ended = freed.iter().filter(|id| is_open(**id) || self.is_awaited(**id));
        let open = Vec::from_iter(ended.map(|id| Value::object(*id)));
        // The others are held by these, which may yet use them. If there are none, they are held by cycles.
        let cyclic = unheld.iter().filter(|id| open.is_empty() && is_open(**id));
        let cyclic = Vec::from_iter(cyclic.map(|id| Value::object(*id)));
        let is_cyclic = !cyclic.is_empty();
        let mut of_cycles = HashSet::default();
        if is_cyclic && !late.is_empty() {
            // The managers of their `with` statements stay open with them.
            let is_entered = |id: Id| id.region() != Region::Frozen;
            self.heap.parts_first(unheld.iter().copied(), &mut of_cycles, is_entered)?;
            of_cycles.retain(|id| late.binary_search(id).is_ok());
        }
        let is_for_callbacks =
            !open.is_empty() && !open.iter().filter_map(|it| it.as_object()).any(is_open);
        let spent = if is_for_callbacks { fuel.saturating_sub(self.fuel_left()) } else { 0 };
        let waits_for_collector = |id: &Id| {
            open.is_empty()
                && id.region() != Region::Frozen
                && !is_open(*id)
                && self.is_awaited(*id)
        };
        let uncollected = Vec::from_iter(unheld.iter().copied().filter(waits_for_collector));
        let watched = &mut self.heap.identities.get_mut().generators;
        if watched.callback_fuel > WASTE_MAX {
            self.heap.fuel.rest.update(|rest| rest + spent);
        }
        watched.callback_fuel += spent;
        watched.remove_all(&if open.is_empty() { is_unheld } else { HashSet::from_iter(freed) });
        watched.remove_all(&of_cycles);
        uncollected.into_iter().for_each(|id| watched.insert(id, Watch::Late));
        if is_for_callbacks && self.are_callbacks_too_dear() {
            self.unwatch_all_but_generators();
        }
        if open.is_empty() && !is_cyclic {
            return Ok(None);
        }
        let cyclic = if is_cyclic { self.heap.new_list(cyclic)? } else { Value::FALSE };
        // While the list is watched, `collect_cycles_if_due` sees every instruction.
        if let Some(id) = cyclic.as_object().filter(|_| self.program().refuses_guesses()) {
            self.watch(id, Watch::Loose);
        }
        let arguments = [self.heap.new_list(open)?, cyclic];
        self.enter(self.helper("_close_dropped")?, &arguments, &[], Role::Interlude, Value::NONE)
    }

    /// CPython collects cycles after some hundreds of new containers. This counts the instructions that can make one.
    fn collect_cycles_if_due(&mut self) -> Result<Flow> {
        use Op::{BuildDict, BuildList, BuildSet, BuildTuple, Call, CallMethod};
        let Some(frame) = self.frames.last() else { return Ok(None) };
        let program = self.program();
        if let Some(
            BuildDict(_) | BuildList(_) | BuildSet(_) | BuildTuple(_) | Call(_) | CallMethod(_),
        ) = program.routine(frame.routine).code.ops.get(frame.pc as usize)
            && program.module_of(frame.routine).origin == Origin::Program
            && let Some(&slot) = program.module(ModuleId::PRELUDE).globals.get("_until_collection")
            && let Some(left @ 1..) = self.heap.global(slot).as_int()
            && self.check_room_for_frame(0).is_ok()
        {
            *self.heap.global_mut(slot)? = Value::int(left - 1);
            if left == 1 {
                let collect = self.helper("_collect_cycles")?;
                return self.enter(collect, &[Value::FALSE], &[], Role::Interlude, Value::NONE);
            }
        }
        Ok(None)
    }

    pub(super) fn open_generators(&self, watch: Watch) -> Vec<Id> {
        self.watched_as(watch, |id| self.heap.open_at(id).is_some())
    }

    /// The crowded ones count as late.
    fn watched_as(&self, watch: Watch, is_wanted: impl Fn(Id) -> bool) -> Vec<Id> {
        let watched = &self.heap.identities.borrow().generators;
        let is_chosen = |it: Watch| it == watch || (it, watch) == (Watch::Crowded, Watch::Late);
        let chosen = watched.all().iter().filter(|(_, it)| is_chosen(**it)).map(|(id, _)| *id);
        let mut wanted = Vec::from_iter(chosen.filter(|id| is_wanted(*id)));
        wanted.sort_unstable();
        wanted
    }
}

fn target_of(heap: &Heap, reference: Value) -> Option<Id> {
    let instance = heap.instance(reference).ok()??;
    heap.dict(instance.attributes).ok()?.iter().find_map(|(_, it)| heap.weakly_held(it))
}

/// `_unheld_references(references)`, for a weak reference's box, or a set or dict with weak references in it. Gives each
/// reference whose object nothing holds, with whether counting would have freed that, which it does not in a cycle.
fn unheld_references(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([container], heap) = (args.exactly()?, &mut machine.heap);
    let group = container.as_object();
    if group.is_none() || heap.is_still_held(group, &machine.stack)? {
        return Ok(Value::NONE);
    }
    let mut references = match heap.peek(container) {
        Some(Object::Set(table) | Object::Dict(table)) => {
            heap.charge(table.entries().len() / 4)?;
            let parts = table.iter().flat_map(|(key, value)| [key, value]);
            Vec::from_iter(parts.filter_map(|it| Some((it, target_of(heap, it)?))))
        }
        _ => Vec::from_iter(heap.weakly_held(container).map(|id| (container, id))),
    };
    // A class is part of a cycle.
    references.retain(|(_, id)| !matches!(heap.peek(Value::object(*id)), Some(Object::Class(_))));
    let targets = Vec::from_iter(references.iter().map(|(_, id)| *id));
    let unheld = heap.unheld(group, &targets, &machine.stack)?;
    if unheld.is_empty() {
        return Ok(Value::NONE);
    }
    let freed = HashSet::from_iter(heap.freed_by_counting(&unheld, |_| false)?);
    let unheld = HashSet::from_iter(unheld);
    let ended = references.into_iter().filter(|(_, id)| unheld.contains(id));
    let pairs = ended.map(|(it, id)| heap.new_tuple([it, Value::bool(freed.contains(&id))]));
    let pairs = pairs.collect::<Result<_>>()?;
    heap.new_list(pairs)
}
