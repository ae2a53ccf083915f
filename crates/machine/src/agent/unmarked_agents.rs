//! The agents that a cleanup of an earlier release may have started.
//!
//! Before format 15 nothing recorded that, and such an agent has left the cleanup's frames behind. So in a program of an
//! earlier release, an agent counts as part of a cleanup if a cleanup that starts agents leads to its function. Code is
//! followed by its names, which errs on the side of sparing an agent.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use crate::bytecode::{Constant, Op};
use crate::machine::Machine;
use crate::program::{Program, Routine, RoutineId};
use crate::stack::Frame;

impl Machine {
    /// For the outermost agent of these frames. `main` and servers are never part of a cleanup.
    pub(super) fn may_be_unmarked_part_of_cleanup(&self, frames: &[Frame]) -> bool {
        let program = self.program();
        let started = program.started_by_cleanups.get_or_init(|| started_by_cleanups(program));
        if started.is_empty() {
            return false;
        }
        let is_first = |it: &&Frame| {
            program.module_of(it.routine).is_own
                || matches!(&*program.routine(it.routine).code.name, "_launch" | "_serve")
        };
        frames.iter().find(is_first).is_some_and(|it| started.contains(&it.routine))
    }
}

fn started_by_cleanups(program: &Program) -> BTreeSet<RoutineId> {
    let mut started = BTreeSet::new();
    if program.marks_every_cleanup() {
        return started;
    }
    let all = (0..program.routines.len() as u32).map(RoutineId);
    let own = Vec::from_iter(all.filter(|it| program.module_of(*it).is_own));
    let mut by_name = HashMap::<&str, Vec<RoutineId>>::default();
    for &id in &own {
        by_name.entry(&program.routine(id).code.name).or_default().push(id);
    }
    for &id in &own {
        let mut waiting = cleanup_ops(program, program.routine(id));
        let (mut names, mut reached) = (HashSet::default(), BTreeSet::new());
        while let Some((routine, op)) = waiting.pop() {
            let found = match (op, name_in(program, routine, op)) {
                (Op::MakeFunction(made), _) => &[RoutineId(made)][..],
                (_, Some(name)) if names.insert(name) => by_name.get(name).map_or(&[][..], |it| it),
                _ => &[],
            };
            for routine in found.iter().filter(|it| reached.insert(**it)) {
                let routine = program.routine(*routine);
                waiting.extend(routine.code.ops.iter().map(|op| (routine, *op)));
            }
        }
        if names.contains("agent") || names.contains("spawn") {
            started.extend(reached);
        }
    }
    started
}

/// With those of each line that gives an `ExitStack` a callback.
fn cleanup_ops<'a>(program: &'a Program, routine: &'a Routine) -> Vec<(&'a Routine, Op)> {
    let ops = || (0..).zip(&routine.code.ops).zip(&routine.code.lines);
    let callbacks = ops().filter(|it| name_in(program, routine, *it.0.1) == Some("callback"));
    let callbacks = HashSet::from_iter(callbacks.map(|it| it.1));
    let found = ops().filter(|((pc, _), line)| {
        routine.code.is_cleanup(*pc)
            || program.is_unmarked_cleanup(routine, *pc)
            || callbacks.contains(line)
    });
    found.map(|it| (routine, *it.0.1)).collect()
}

/// The variable or the attribute that the op reads.
fn name_in<'a>(program: &'a Program, routine: &'a Routine, op: Op) -> Option<&'a str> {
    match op {
        Op::LoadGlobal(slot) => Some(program.owner_of_global(slot).1),
        Op::LoadLocal(slot) | Op::LoadCell(slot) => Some(&routine.code.locals[slot as usize]),
        Op::GetAttr(at) | Op::LoadMethod(at) => match &routine.code.constants[at as usize] {
            Constant::Str(name) => Some(name),
            _ => None,
        },
        _ => None,
    }
}
