//! The keys under which the old code stores something, and the new code does not.
//!
//! A key that the source gives is a name like any other. One changed constant can move it for its writer and its reader at once.

use foldhash::HashSet;

use super::Migration;
use super::digests::Digests;
use super::escapes::called_name;
use super::names::own_routines;
use super::operands::looked_up;
use super::position::Outline;
use crate::bytecode::Op;
use crate::heap::{Heap, Position};
use crate::program::RoutineId;
use crate::value::{Unpacked, Value};

/// An old op that stores under one.
pub struct Store {
    pub at: Position,
    /// Whether the new code spells the key alike, as a constant that now has another value.
    pub has_other_value: bool,
}

pub fn abandoned(migration: &Migration, heaps: [&Heap; 2]) -> Vec<Store> {
    let (old, [mut was, mut is]) = (heaps[0].program(), migration.digests(heaps));
    let mut found = Vec::new();
    for routine in own_routines(old).filter(|it| old.module_of(*it).is_own) {
        let Some(partner) = migration.routines.get(routine) else { continue };
        let kept = HashSet::from_iter(keys(heaps[1], partner, &mut is).into_iter().map(|it| it.1));
        let lost = keys(heaps[0], routine, &mut was).into_iter().filter(|it| !kept.contains(&it.1));
        let spellings = HashSet::from_iter(kept.iter().map(|it| it[0]));
        found.extend(lost.map(|(pc, [spelling, _])| Store {
            at: Position { routine, pc },
            has_other_value: spellings.contains(&spelling),
        }));
    }
    found
}

/// Each op that stores under a string or a named constant, with the meaning of that expression and the digest of its value.
fn keys(heap: &Heap, routine: RoutineId, digests: &mut Digests) -> Vec<(u32, [u64; 2])> {
    let (program, outline) = (heap.program(), &Outline::of(heap.program(), routine));
    let (code, mut found) = (outline.code, Vec::new());
    for pc in (0..code.ops.len()).filter(|pc| outline.operands[*pc].is_some()) {
        let operands = outline.split(pc).1;
        let keys = match code.ops[pc..] {
            [Op::BuildDict(_), ..] => 0..operands.len(),
            [Op::DictSet(_), ..] => operands.len() - 2..operands.len(),
            [Op::SetItem, ..] => 2..3,
            // The start of `it[key] += 1`.
            [Op::Copy(1), Op::Copy(1), Op::GetItem, ..] => 1..2,
            [Op::GetItem, next, ..]
                if matches!(
                    looked_up(program, code, next),
                    Some("append" | "extend" | "add" | "update")
                ) =>
            {
                1..2
            }
            [Op::CallMethod(1..), ..]
                if called_name(program, outline, pc) == Some("setdefault") =>
            {
                2..3
            }
            _ => continue,
        };
        for nth in keys.step_by(2) {
            let [start, end] = [nth, nth + 1].map(|it| outline.start_of_operand(pc, it));
            let expression = &code.ops[start..end];
            let Some(key) = first_value(heap, routine, expression) else { continue };
            if !matches!(expression, [Op::Const(_)]) || heap.str(&key).is_ok() {
                found.push((pc as u32, [operands[nth].meaning, digests.of(key)]));
            }
        }
    }
    found
}

/// What a literal, a global, or an attribute of a class or a module gives after the top levels.
fn first_value(heap: &Heap, routine: RoutineId, expression: &[Op]) -> Option<Value> {
    let program = heap.program();
    match *expression {
        [Op::Const(at)] => Some(program.routine(routine).constants[at as usize]),
        [Op::LoadGlobal(slot)] => Some(heap.global(slot)),
        [ref owner @ .., op @ Op::GetAttr(_)] => {
            let name = looked_up(program, &program.routine(routine).code, op)?;
            let owner = first_value(heap, routine, owner)?;
            match owner.unpack() {
                Unpacked::Module(it) => program.global(it, name),
                _ => {
                    heap.class(owner).ok()?.and_then(|_| heap.class_attribute(owner, name).ok()?)
                }
            }
        }
        _ => None,
    }
}
