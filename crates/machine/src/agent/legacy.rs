//! What only the programs that f37bc3b1 built need. They are stored, so none of this may change or go.
//!
//! Their module `waypoint` lends nothing to an inner agent that hops. It reads the code ahead of the
//! traveller with these natives, and guesses which changes that will undo.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use super::departure::{name_in, next_certain, start_of};
use crate::bytecode::{Code, Constant, Op, Origin};
use crate::error::Result;
use crate::heap::{Changed, Id, Object, Position, Region};
use crate::library::container::length;
use crate::library::modules::json;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::program::{ModuleId, Program, RoutineId};
use crate::stack::Frame;
use crate::value::{Unpacked, Value};

pub const NATIVES: &[Native] = &[
    Native::function("agent.enclose", super::natives::enter),
    Native::function("agent.instances_reached", instances_reached),
    Native::function("agent.uses_ahead", uses_ahead),
    Native::function("agent.globals_ahead", globals_ahead),
];

impl Program {
    pub(crate) fn is_legacy(&self) -> bool {
        self.global(ModuleId::PRELUDE, "_Lent").is_none()
    }
}

impl Machine {
    /// Their `sys` has a global that counts the assignments to each stream.
    pub(crate) fn count_assignment(&mut self, sys: ModuleId, stream: Value) -> Result<()> {
        let name = format!("_{}_assignments", self.heap.str(&stream)?);
        if let Some(&counter) = self.program().module(sys).globals.get(&name) {
            let count = self.heap.global_mut(counter)?;
            *count = Value::int(count.as_int().unwrap_or(0).wrapping_add(1));
        }
        Ok(())
    }

    /// The result of `main`, if that has returned and its finalizers are running.
    pub(crate) fn result_before_finalizers(&mut self) -> Option<String> {
        let frame = self.frames.get(2).filter(|_| !self.has_caller())?;
        let program = self.program();
        (program.module_of(frame.routine).name == "_weakref"
            && program.routine(frame.routine).code.name == "finalize_at_exit")
            .then_some(())?;
        let [_, result, text] = *self.stack.get(frame.base as usize..)?.first_chunk()?;
        self.check_no_generator_was_dropped().ok()?;
        if !text.is_none() {
            return json::encoded_earlier(self, text).ok();
        }
        json::encode_plain(self, result).ok()?
    }

    /// The loops ahead in a frame of the program's that its variables already show to be empty.
    pub(super) fn empty_loops(&self, frame: &Frame) -> Vec<Position> {
        if self.program().module_of(frame.routine).origin != Origin::Program {
            return Vec::new();
        }
        let ops = &self.program().routine(frame.routine).code.ops;
        (frame.pc as usize + 1..ops.len())
            .filter(|at| ops[*at] == Op::GetIter && self.empty_operand(frame, *at).is_some())
            .filter_map(|at| (at + 1..ops.len()).find(|at| !matches!(ops[*at], Op::MakeCell(_))))
            .map(|at| Position { routine: frame.routine, pc: at as u32 })
            .collect()
    }

    /// Where the operand of the op at `user` begins, if it is going to be empty, or a count below 1.
    fn empty_operand(&self, frame: &Frame, user: usize) -> Option<usize> {
        const VIEWS: [&str; 3] = ["items", "keys", "values"];
        const KEEP_EMPTY: [&str; 6] = ["range", "len", "enumerate", "sorted", "reversed", "list"];
        let (routine, at) = (self.program().routine(frame.routine), user.checked_sub(1)?);
        let ops = &routine.code.ops;
        let before = ops.get(frame.pc as usize + 1..at)?;
        let name = |at: u32| match &routine.code.constants[at as usize] {
            Constant::Str(name) | Constant::Builtin(name) => Some(&**name),
            _ => None,
        };
        // After `import *`, a builtin is an unbound global.
        let keeps_empty = |function: Op| match function {
            Op::Const(at) => name(at).is_some_and(|it| KEEP_EMPTY.contains(&it)),
            Op::LoadGlobal(slot) if self.heap.global(slot).is_unbound() => {
                KEEP_EMPTY.contains(&&*self.program().global_names[slot as usize])
            }
            _ => false,
        };
        let local = |slot: u32| self.stack[(frame.base + slot) as usize];
        let (value, store) = match (before.last(), ops[at]) {
            (_, Op::Const(at)) => (routine.constants[at as usize], None),
            (_, Op::LoadLocal(slot)) => (local(slot), Some(Op::StoreLocal(slot))),
            (_, Op::LoadGlobal(slot)) => (self.heap.global(slot), Some(Op::StoreGlobal(slot))),
            (_, Op::LoadCell(slot)) => match self.heap.peek(local(slot))? {
                Object::Cell(value) => (*value, Some(Op::StoreCell(slot))),
                _ => return None,
            },
            (Some(Op::LoadMethod(method)), Op::CallMethod(0))
                if VIEWS.contains(&name(*method)?) =>
            {
                return self.empty_operand(frame, at - 1);
            }
            (_, Op::Call(1)) => {
                let start = self.empty_operand(frame, at)? - 1;
                return keeps_empty(ops[start]).then_some(start);
            }
            _ => return None,
        };
        let only_reads = |user: usize| match (ops[user.saturating_sub(2)], ops[user]) {
            (_, Op::GetIter | Op::Not | Op::JumpIfTrue(_) | Op::JumpIfFalse(_)) => true,
            (_, Op::LoadMethod(method)) => name(method).is_some_and(|it| VIEWS.contains(&it)),
            (function, Op::Call(1)) => keeps_empty(function),
            _ => false,
        };
        // Any other use of a container on the way might fill it, and any function might fill a global one.
        let is_empty = match value.as_int() {
            Some(count) => count < 1,
            None => {
                !value.is_unbound()
                    && !matches!(ops[at], Op::LoadGlobal(_))
                    && (at - before.len()..at).all(|it| ops[it] != ops[at] || only_reads(it + 1))
                    && matches!(length(self, value), Ok(Some(0)))
            }
        };
        (is_empty && !store.is_some_and(|it| before.contains(&it))).then_some(at)
    }
}

/// `instances_reached(value, class, with_module_state)`: the instances of a class that the value reaches without
/// going through a frozen object.
pub(super) fn instances_reached(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (heap, [value, class, with_module_state]) = (&mut machine.heap, args.exactly()?);
    let mut roots = vec![value];
    for (changed, value) in heap.changes().into_iter().filter(|_| with_module_state == Value::TRUE)
    {
        match (changed, heap.peek(value)) {
            // No value may hold the address of a frozen object's copy.
            (Changed::Object(_), Some(copy)) => copy.for_each_part(|part| roots.push(part)),
            _ => roots.push(value),
        }
    }
    let is_own = |id: Id| id.region() != Region::Frozen;
    let roots = roots.into_iter().filter_map(Value::as_object).filter(|id| is_own(*id));
    let mut reached = heap.parts_first(roots, &mut HashSet::default(), is_own)?;
    let (mut frozen, mut candidates) = (BTreeSet::new(), Vec::new());
    for id in &reached {
        heap.get_or_tombstone(*id)?.for_each_part(|it| match it.unpack() {
            Unpacked::Object(id) if !is_own(id) => _ = frozen.insert(id),
            Unpacked::Native(_) | Unpacked::ShortStr(_) => candidates.push(it),
            _ => {}
        });
    }
    reached.extend(frozen);
    candidates.extend(reached.into_iter().filter(|id| heap.get(*id).is_ok()).map(Value::object));
    let mut instances = Vec::new();
    for candidate in candidates {
        if heap.is_subclass(heap.class_of(candidate)?, class)? {
            instances.push(candidate);
        }
    }
    heap.new_list(instances)
}

/// `uses_ahead(starts, name)` lists the uses of a name in the program's code that may run from those positions,
/// functions or methods on, or with `None` anywhere. A use is shown as the global whose attribute it is, or else as `None`.
///
/// Code is taken to call every function of the program whose name it mentions. `name=` asks only for assignments to an attribute.
/// A third argument names a context manager whose blocks are left out.
pub(super) fn uses_ahead(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (heap, ([starts, sought], [manager])) = (&mut machine.heap, args.bind(["", ""], [""])?);
    let manager = manager.as_ref().filter(|it| !it.is_none()).map(|it| heap.str(it)).transpose()?;
    let (program, sought) = (heap.program(), heap.str(&sought)?);
    let (sought, is_assigned) = (sought.trim_end_matches('='), sought.ends_with('='));
    let is_programs = |id: &RoutineId| program.module_of(*id).origin == Origin::Program;
    let whole = |routine| Position { routine, pc: 0 };
    heap.charge(program.routines.len())?;
    let mut by_name = HashMap::<&str, Vec<Position>>::default();
    for id in (0..program.routines.len() as u32).map(RoutineId).filter(is_programs) {
        by_name.entry(&program.routine(id).code.name).or_default().push(whole(id));
    }
    let (mut waiting, mut uses) = (Vec::new(), Vec::new());
    if starts.is_none() {
        waiting.extend(by_name.drain().flat_map(|(_, all)| all));
    } else {
        heap.charge(heap.items(starts)?.len())?;
        let mut running = HashSet::default();
        for &start in heap.items(starts)? {
            let (start, receiver) = match heap.peek(start) {
                Some(Object::Method { function, receiver }) => (*function, *receiver),
                _ => (start, Value::NONE),
            };
            let Some(position) = start_of(heap, start) else { continue };
            if start.as_int().is_none() && program.routine(position.routine).code.name == sought {
                uses.push(receiver);
            }
            // The positions come first. A function that is running does not start again just because it is held.
            let is_new = running.insert(position.routine.0) || start.as_int().is_some();
            waiting.extend(Some(position).filter(|it| is_new && is_programs(&it.routine)));
        }
    }
    waiting.sort_unstable();
    while let Some(Position { routine, pc }) = waiting.pop() {
        let ops = &program.routine(routine).code.ops;
        heap.charge(ops.len())?;
        let mut skipped = 0..0;
        for at in pc as usize..ops.len() {
            let Some(name) = name_in(program, routine, ops[at]) else { continue };
            if Some(name) == manager && !skipped.contains(&at) {
                heap.charge(ops.len())?;
                skipped = at..end_of_block(&program.routine(routine).code, at).unwrap_or(at);
            }
            if skipped.contains(&at) {
                continue;
            }
            waiting.extend(by_name.remove(name).unwrap_or_default());
            let is_attribute =
                matches!(ops[at], Op::GetAttr(_) | Op::SetAttr(_) | Op::LoadMethod(_));
            match ops[at.saturating_sub(1)] {
                _ if name != sought || is_assigned && !matches!(ops[at], Op::SetAttr(_)) => {}
                Op::LoadGlobal(slot) if is_attribute && !heap.global(slot).is_unbound() => {
                    uses.push(heap.global(slot))
                }
                _ => uses.push(Value::NONE),
            }
        }
    }
    heap.new_list(uses)
}

/// The end of the `with` block whose manager is named at this op, unless that is given one positional argument or the block yields.
fn end_of_block(code: &Code, at: usize) -> Option<usize> {
    let begins = |op: &Op| matches!(op, Op::Const(it) if matches!(&code.constants[*it as usize], Constant::Builtin(name) if name == "_with_methods"));
    let enters = |ops: &[Op]| ops[1..] == [Op::Call(1), Op::Unpack(2), Op::Call(0)];
    code.ops[at.saturating_sub(2)..at].iter().find(|it| begins(it))?;
    let call = at + code.ops[at..].windows(4).position(enters)?;
    let body = call as u32 + 4;
    let end = code.handlers.iter().find(|it| (it.start..it.end).contains(&body))?.target as usize;
    let is_plain = !matches!(code.ops[call], Op::Call(1) | Op::CallMethod(1));
    (is_plain && !code.ops.get(at..end)?.contains(&Op::Yield)).then_some(end)
}

/// `globals_ahead(positions, empty_loops)` lists each global that the program's code is bound to read from those positions on,
/// if nothing is raised and no other loop is empty. Each is in a pair with the attribute that is taken from it, or `None`.
pub(super) fn globals_ahead(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (heap, [starts, empty_loops]) = (&mut machine.heap, args.exactly()?);
    let program = heap.program().clone();
    let empty_loops =
        BTreeSet::from_iter(heap.items(empty_loops)?.iter().filter_map(|it| start_of(heap, *it)));
    let frames = Vec::from_iter(heap.items(starts)?.iter().filter_map(|it| start_of(heap, *it)));
    // The hop has succeeded, so in `if go(depot):` it is known whether the call's value is true.
    let truth_of = |callee: &Position| {
        let name = &program.routine(callee.routine).code.name;
        let is_hop = program.module_of(callee.routine).name == "waypoint"
            && matches!(&**name, "go" | "travel");
        is_hop.then_some(name == "go")
    };
    let resumed = |(at, frame): (usize, &Position)| {
        (frame.routine, frame.pc as usize + 1, frames.get(at + 1).and_then(truth_of))
    };
    let mut waiting = Vec::from_iter(frames.iter().enumerate().map(resumed));
    let (mut seen, mut pairs) = (HashSet::default(), Vec::new());
    while let Some((routine, mut at, mut truth)) = waiting.pop() {
        if !seen.insert((routine.0, at)) || program.module_of(routine).origin != Origin::Program {
            continue;
        }
        // A new call of the same function has other variables.
        let is_resumed = at > 0;
        let is_empty =
            |at| is_resumed && empty_loops.contains(&Position { routine, pc: at as u32 });
        let routine = program.routine(routine);
        let ops = &routine.code.ops;
        heap.charge(ops.len())?;
        while let Some(&op) = ops.get(at) {
            match op {
                Op::ForIter(end) if end as usize > at && is_empty(at) => {
                    at = end as usize;
                    continue;
                }
                Op::LoadGlobal(slot) if !heap.global(slot).is_unbound() => {
                    let attribute = match ops.get(at + 1) {
                        Some(Op::GetAttr(name) | Op::LoadMethod(name)) => {
                            routine.constants[*name as usize]
                        }
                        _ => Value::NONE,
                    };
                    if let Some(Object::Function(it)) = heap.peek(heap.global(slot)) {
                        waiting.push((it.routine, 0, None));
                    }
                    pairs.push(heap.new_tuple(&[heap.global(slot), attribute][..])?);
                }
                // A comprehension is called as soon as it is made.
                Op::MakeFunction(inner)
                    if program.routine(RoutineId(inner)).code.name.ends_with("comp>") =>
                {
                    waiting.push((RoutineId(inner), 0, None));
                }
                _ => {}
            }
            at = next_certain(ops, at, truth);
            truth = truth.filter(|_| op == Op::Copy(0));
        }
    }
    heap.new_list(pairs)
}
