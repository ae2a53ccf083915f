//! Pairing the routines of two programs, by their modules and their qualified names.
//!
//! One that has left its file is paired with a routine of its name that has appeared in exactly one other file.

use std::collections::{BTreeMap, BTreeSet};

use super::anatomy::is_programs;
use super::digests::unique_pairs;
use super::operands::{hash, routine_meaning};
use super::position::Outline;
use super::{Mismatch, Programs, Result};
use crate::bytecode::Op;
use crate::program::{ModuleId, Program, RoutineId};

pub struct Routines(BTreeMap<RoutineId, RoutineId>);

impl Routines {
    pub fn pair(programs: &Programs) -> Routines {
        let (old, new, mut pairs) =
            (by_name(&programs.old), by_name(&programs.new), BTreeMap::new());
        let in_new = |module: u32, name| Some((programs.module(ModuleId(module))?.0, name));
        let kept =
            BTreeSet::from_iter(old.keys().filter_map(|&(module, name)| in_new(module, name)));
        let mut arrivals: BTreeMap<&str, Vec<&Vec<RoutineId>>> = BTreeMap::new();
        for (key, routines) in &new {
            if !kept.contains(key) && is_programs(&programs.new, ModuleId(key.0)) {
                arrivals.entry(key.1).or_default().push(routines);
            }
        }
        let mut uses = [&programs.old, &programs.new].map(|program| Uses::of(program));
        for (&(module, name), old) in &old {
            let can_move = is_programs(&programs.old, ModuleId(module)) && !name.starts_with('<');
            let moved =
                || arrivals.get(name).filter(|it| can_move && it.len() == 1).map(|it| it[0]);
            match (&old[..], in_new(module, name).and_then(|key| new.get(&key)).or_else(moved)) {
                (_, None) => {}
                ([old], Some(new)) if new.len() == 1 => _ = pairs.insert(*old, new[0]),
                (old, Some(new)) => pairs.extend(pair_namesakes(&mut uses, [old, new])),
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
/// before, and none can have moved. Otherwise only those are paired whose code is unchanged, and like no other's.
fn pair_namesakes(
    uses: &mut [Uses; 2],
    routines: [&[RoutineId]; 2],
) -> Vec<(RoutineId, RoutineId)> {
    let [old, new] = routines;
    let in_order = || old.iter().copied().zip(new.iter().copied()).collect();
    let [old_code, new_code] = [0, 1].map(|side| {
        Vec::from_iter(routines[side].iter().map(|id| routine_meaning(uses[side].program, *id)))
    });
    if old_code == new_code {
        return in_order();
    }
    let [old_uses, new_uses] =
        [0, 1].map(|side| Vec::from_iter(routines[side].iter().map(|id| uses[side].get(*id))));
    let by_use = BTreeMap::from_iter(unique_pairs(&old_uses, &new_uses));
    if old.len() == new.len() {
        let edited = Vec::from_iter((0..old.len()).filter(|at| old_code[*at] != new_code[*at]));
        let has_stayed = |at: &usize| by_use.get(at).map_or(edited.len() == 1, |to| to == at);
        if edited.iter().all(has_stayed) {
            return in_order();
        }
    }
    let by_code = unique_pairs(&old_code, &new_code).into_iter();
    let agreed = by_code.filter(|(was, is)| by_use.get(was).is_none_or(|to| to == is));
    agreed.map(|(was, is)| (old[was], new[is])).collect()
}

/// What is done with each function where it is made: the name or key that it gets, or the call that it is passed to.
pub struct Uses<'a> {
    program: &'a Program,
    makers: BTreeMap<u32, RoutineId>,
    known: BTreeMap<u32, u64>,
}

impl<'a> Uses<'a> {
    pub fn of(program: &'a Program) -> Uses<'a> {
        let all = (0..program.routines.len() as u32).map(RoutineId);
        let makers =
            all.flat_map(|maker| made_by(program, maker).map(move |(_, made)| (made, maker)));
        Uses { program, makers: makers.collect(), known: BTreeMap::new() }
    }

    pub fn get(&mut self, RoutineId(routine): RoutineId) -> u64 {
        if let Some(&maker) =
            self.makers.get(&routine).filter(|_| !self.known.contains_key(&routine))
        {
            let outline = Outline::of(self.program, maker);
            self.known.extend(
                made_by(self.program, maker).map(|(pc, made)| (made, use_of(&outline, pc))),
            );
        }
        self.known.get(&routine).copied().unwrap_or(0)
    }
}

pub fn made_by(program: &Program, maker: RoutineId) -> impl Iterator<Item = (usize, u32)> {
    let ops = program.routine(maker).code.ops.iter().enumerate();
    ops.filter_map(
        |(pc, op)| if let Op::MakeFunction(made) = op { Some((pc, *made)) } else { None },
    )
}

/// Follows the value that the op makes through the expressions that it becomes a part of, until one is stored or dropped.
fn use_of(outline: &Outline, made: usize) -> u64 {
    let (mut depth, mut sum) = (outline.split(made).0.len(), 0);
    for (pc, op) in outline.code.ops.iter().enumerate().skip(made + 1) {
        let (beneath, own) = outline.split(pc);
        let Some(at) = depth.checked_sub(beneath.len()).filter(|at| *at < own.len()) else {
            continue;
        };
        sum = match op {
            Op::BuildList(_) | Op::BuildSet(_) => sum,
            Op::BuildTuple(_) => hash((
                sum,
                Vec::from_iter(own.iter().filter(|it| it.fixed.is_some()).map(|it| it.meaning)),
            )),
            Op::BuildDict(_) => hash((sum, own[at & !1].meaning)),
            _ => hash((
                sum,
                outline.meanings[pc],
                at,
                Vec::from_iter(own.iter().map(|it| it.meaning)),
            )),
        };
        if op.effect().pushes == 0 {
            break;
        }
        depth = beneath.len();
    }
    sum
}
