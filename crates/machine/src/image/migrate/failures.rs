//! Where an error is certain to end the agent.
//!
//! Nothing here asks what a handler takes, for an `except`, an `__exit__` or the library's own code can decide that in any
//! way. An error is fatal only if every frame that can be beneath it is known, and none of those stands under a handler
//! that has a choice.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::anatomy::is_programs;
use super::names::{is_built, own_routines};
use super::past::{FINDERS_OF_METHODS, Past};
use super::uses::consumer;
use crate::bytecode::{Code, Constant, Op};
use crate::heap::{Heap, Object, Position};
use crate::program::{Program, RoutineId};

pub struct Failures<'a> {
    program: &'a Program,
    /// An error that leaves one of these ends the agent.
    fatal: BTreeSet<RoutineId>,
}

impl<'a> Failures<'a> {
    /// `whole` is what any launch may run.
    pub fn of(heap: &'a Heap, whole: &Past) -> Failures<'a> {
        let program = heap.program();
        let function = |value| match heap.peek(value) {
            Some(Object::Function(it)) => Some(it.routine),
            _ => None,
        };
        let mut failures = Failures { program, fatal: BTreeSet::default() };
        if FINDERS_OF_METHODS.iter().any(|it| whole.may_have_named(it)) {
            return failures;
        }
        // These may be called from anywhere.
        let mut loose = BTreeSet::default();
        let mut by_name = HashMap::<&str, Vec<RoutineId>>::default();
        for (slot, value) in (0..).zip(program.globals.iter()) {
            let (Some(routine), (module, name)) = (function(*value), program.owner_of_global(slot))
            else {
                continue;
            };
            if is_programs(program, module) && is_programs(program, program.routine(routine).module)
            {
                by_name.entry(name).or_default().push(routine);
            } else {
                loose.insert(routine);
            }
        }
        for object in &program.objects {
            object.for_each_value(|it| loose.extend(function(it)));
        }
        let mut calls = Vec::new();
        for id in own_routines(program) {
            let routine = program.routine(id);
            let code = &routine.code;
            // A generator fails in whatever reads it.
            loose.extend(code.ops.contains(&Op::Yield).then_some(id));
            for (pc, op) in (0..).zip(&code.ops) {
                match *op {
                    _ if !whole.may_have_run(Position { routine: id, pc }) => {}
                    Op::MakeFunction(made) if !is_built(program, id) => {
                        loose.insert(RoutineId(made));
                    }
                    Op::Const(at) | Op::GetAttr(at) | Op::LoadMethod(at)
                        if let Constant::Str(name) = &code.constants[at as usize] =>
                    {
                        loose.extend(by_name.get(name.as_str()).into_iter().flatten());
                    }
                    Op::LoadGlobal(slot)
                        if let Some(callee) = function(program.globals[slot as usize]) =>
                    {
                        match consumer(&routine.depths, code, pc as usize) {
                            Some((call, 0)) if is_plain_call(code.ops[call]) => {
                                calls.push((Position { routine: id, pc: call as u32 }, callee))
                            }
                            _ => _ = loose.insert(callee),
                        }
                    }
                    _ => {}
                }
            }
        }
        failures.fatal.extend(by_name.into_values().flatten().filter(|it| !loose.contains(it)));
        loop {
            let before = failures.fatal.len();
            for (call, callee) in &calls {
                if !failures.is_fatal(*call) {
                    failures.fatal.remove(callee);
                }
            }
            if failures.fatal.len() == before {
                return failures;
            }
        }
    }

    /// Whether no agent gets past an error that this op raises.
    pub fn is_fatal(&self, at: Position) -> bool {
        self.fatal.contains(&at.routine) && lets_out(&self.program.routine(at.routine).code, at.pc)
    }
}

/// Whether every handler around the op only tidies up and raises again, as that of a loop or a comprehension does.
fn lets_out(code: &Code, mut pc: u32) -> bool {
    let target_at = |pc| code.handler_at(pc).map(|it| it.target);
    while let Some(start) = target_at(pc) {
        let is_straight = |op: &&Op| op.falls_through() && op.jump().is_none();
        let end = start + code.ops[start as usize..].iter().take_while(is_straight).count() as u32;
        if end <= pc
            || code.ops.get(end as usize) != Some(&Op::Reraise)
            || (start..end).any(|it| target_at(it) != target_at(end))
        {
            return false;
        }
        pc = end;
    }
    true
}

fn is_plain_call(op: Op) -> bool {
    matches!(op, Op::Call(_) | Op::CallKeywords(_) | Op::CallSpread)
}
