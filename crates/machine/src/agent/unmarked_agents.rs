//! The agents that a cleanup of an earlier release has started.
//!
//! Before format 15 nothing recorded that, and such an agent has left the cleanup's frames behind. But if only cleanups
//! lead to its function, nothing else can have started it. Code is followed by its names, and a function that ordinary code
//! may lead to as well does not count, so that `cancel` still ends every worker.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use crate::bytecode::{Constant, Op};
use crate::image::FINDERS_OF_METHODS;
use crate::machine::Machine;
use crate::program::{Program, Routine, RoutineId};
use crate::stack::Frame;

impl Machine {
    /// For the outermost agent of these frames. `main` and servers are never part of a cleanup.
    pub(super) fn is_unmarked_part_of_cleanup(&self, frames: &[Frame]) -> bool {
        let program = self.program();
        let started = program.only_for_cleanups.get_or_init(|| only_for_cleanups(program));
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

fn only_for_cleanups(program: &Program) -> BTreeSet<RoutineId> {
    if program.marks_every_cleanup() {
        return BTreeSet::new();
    }
    let all = (0..program.routines.len() as u32).map(RoutineId);
    let own = Vec::from_iter(all.filter(|it| program.module_of(*it).is_own));
    let (by_cleanups, _) = follow(program, &own, own.iter().copied(), true);
    // Python and the prelude call these without naming them.
    let is_called_anyway = |name: &str| name == "main" || name.ends_with("__");
    let ordinary = Vec::from_iter(own.iter().copied().filter(|it| {
        !by_cleanups.contains(it) || is_called_anyway(&program.routine(*it).code.name)
    }));
    let (mut by_others, names) = follow(program, &own, ordinary.iter().copied(), false);
    if FINDERS_OF_METHODS.iter().chain(&["eval", "exec"]).any(|it| names.contains(it)) {
        return BTreeSet::new();
    }
    by_others.extend(ordinary);
    &by_cleanups - &by_others
}

/// The functions and the names that these routines lead to, either from within their cleanups or outside every cleanup.
fn follow<'a>(
    program: &'a Program,
    own: &[RoutineId],
    from: impl Iterator<Item = RoutineId>,
    is_in_cleanup: bool,
) -> (BTreeSet<RoutineId>, HashSet<&'a str>) {
    let mut by_name = HashMap::<&str, Vec<RoutineId>>::default();
    for &id in own {
        by_name.entry(&program.routine(id).code.name).or_default().push(id);
    }
    let (mut reached, mut names) = (BTreeSet::new(), HashSet::default());
    let mut waiting = Vec::from_iter(from.map(|it| (it, false)));
    while let Some((id, is_called_by_cleanup)) = waiting.pop() {
        let routine = program.routine(id);
        let is_followed = |pc: &u32| {
            let is_cleanup = is_called_by_cleanup
                || routine.code.is_cleanup(*pc)
                || program.is_unmarked_cleanup(routine, *pc);
            is_cleanup == is_in_cleanup
        };
        for pc in (0..routine.code.ops.len() as u32).filter(is_followed) {
            let ops = &routine.code.ops[pc as usize..];
            let found = match (ops, name_in(program, routine, ops[0])) {
                // A plain `def` only gives its function a name. A decorator gets the function itself.
                ([Op::MakeFunction(made), next @ ..], _)
                    if calls_a_decorator(next)
                        || program.routine(RoutineId(*made)).code.name.starts_with('<') =>
                {
                    &[RoutineId(*made)][..]
                }
                (_, Some(name)) if names.insert(name) => by_name.get(name).map_or(&[][..], |it| it),
                _ => &[],
            };
            let new = found.iter().filter(|it| reached.insert(**it));
            waiting.extend(new.map(|it| (*it, is_in_cleanup)));
        }
    }
    (reached, names)
}

/// For the ops after a `def` has made its function.
fn calls_a_decorator(ops: &[Op]) -> bool {
    use Op::{Call, SetItem, StoreCell, StoreGlobal, StoreLocal};
    let is_store = |op: &Op| matches!(op, StoreLocal(_) | StoreCell(_) | StoreGlobal(_) | SetItem);
    ops.iter().take_while(|it| !is_store(it)).any(|it| *it == Call(1))
}

/// The variable, the attribute or the builtin that the op reads.
fn name_in<'a>(program: &'a Program, routine: &'a Routine, op: Op) -> Option<&'a str> {
    let code = &routine.code;
    match op {
        Op::LoadGlobal(slot) => Some(program.owner_of_global(slot).1),
        Op::LoadLocal(slot) | Op::LoadCell(slot) => Some(&code.locals[slot as usize]),
        Op::Const(at) | Op::GetAttr(at) | Op::LoadMethod(at) => {
            match &code.constants[at as usize] {
                // A class's body stores each method under a string.
                Constant::Str(_)
                    if matches!(op, Op::Const(_))
                        && code.locals.first().is_some_and(|it| it == ".class") =>
                {
                    None
                }
                Constant::Str(name) => Some(name),
                Constant::Builtin(name) => Some(name),
                _ => None,
            }
        }
        _ => None,
    }
}
