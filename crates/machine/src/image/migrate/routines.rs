//! Pairing the routines of two programs, by their modules and their qualified names.

use std::collections::BTreeMap;

use super::operands::meanings;
use super::{Mismatch, Programs, Result};
use crate::program::{ModuleId, Program, RoutineId};

pub struct Routines(BTreeMap<RoutineId, RoutineId>);

impl Routines {
    pub fn pair(programs: &Programs) -> Routines {
        let (new, mut pairs) = (by_name(&programs.new), BTreeMap::new());
        for ((module, name), old) in by_name(&programs.old) {
            match (
                &old[..],
                programs.module(ModuleId(module)).and_then(|it| new.get(&(it.0, name))),
            ) {
                (_, None) => {}
                ([old], Some(new)) if new.len() == 1 => _ = pairs.insert(*old, new[0]),
                (old, Some(new)) => pairs.extend(pair_namesakes(programs, old, new)),
            }
        }
        Routines(pairs)
    }

    pub fn get(&self, old: RoutineId) -> Option<RoutineId> {
        self.0.get(&old).copied()
    }

    pub fn require(&self, programs: &Programs, old: RoutineId) -> Result<RoutineId> {
        let name = &programs.old.routine(old).code.qualified_name;
        self.get(old).ok_or_else(|| {
            Mismatch(format!("the new code has no function that is clearly `{name}`"))
        })
    }
}

fn by_name(program: &Program) -> BTreeMap<(u32, &str), Vec<RoutineId>> {
    let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (id, routine) in (0..).zip(&program.routines) {
        all.entry((routine.module.0, &*routine.code.qualified_name))
            .or_default()
            .push(RoutineId(id));
    }
    all
}

/// Pairs routines that share a name, as the lambdas of one function do. They are paired in order if there are as many as
/// before, and none has moved. Otherwise only those are paired whose code is unchanged, and like no other's.
fn pair_namesakes(
    programs: &Programs,
    old: &[RoutineId],
    new: &[RoutineId],
) -> Vec<(RoutineId, RoutineId)> {
    let mut positions: BTreeMap<Vec<u64>, [Vec<usize>; 2]> = BTreeMap::new();
    for (side, (program, routines)) in
        [(&programs.old, old), (&programs.new, new)].into_iter().enumerate()
    {
        for (position, routine) in routines.iter().enumerate() {
            positions.entry(meanings(program, *routine)).or_default()[side].push(position);
        }
    }
    let has_stayed = |[was, is]: &[Vec<usize>; 2]| {
        was.iter().all(|it| is.binary_search(it).is_ok())
            || is.iter().all(|it| was.binary_search(it).is_ok())
    };
    if old.len() == new.len() && positions.values().all(has_stayed) {
        return old.iter().copied().zip(new.iter().copied()).collect();
    }
    let unique = positions.values().filter(|[was, is]| was.len() == 1 && is.len() == 1);
    unique.map(|[was, is]| (old[was[0]], new[is[0]])).collect()
}
