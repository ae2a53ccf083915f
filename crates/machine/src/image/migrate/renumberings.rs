//! Finding the indexes, and the keys that are numbers or members of enums, which a correction changes both where they are
//! stored and where they are read.
//!
//! That is a renaming: the new code looks for `row[1]` where the agent has put `row[0]`. To change only one side is a fix.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::accesses::looked_up;
use super::anatomy::member_name;
use super::escapes::called_name;
use super::names::own_functions;
use super::operands::hash;
use super::position::Outline;
use super::routines::Routines;
use crate::bytecode::{BinaryOp, Constant, Op};
use crate::heap::{Heap, Position};
use crate::program::RoutineId;
use crate::value::{Unpacked, Value};

/// The keys are as [`label`] gives them.
pub struct Renumbering {
    /// The old op that stores.
    pub at: Position,
    pub from: String,
    pub to: String,
}

/// The keys and ops of a function's uses, by whether they store, and by what they store or where they read.
type Uses = BTreeMap<(bool, u64), Vec<(String, RangeInclusive<usize>)>>;

pub fn renumberings(routines: &Routines, [old, new]: [&Heap; 2]) -> Vec<Renumbering> {
    let (program, mut stores, mut reads) =
        (old.program(), Vec::new(), BTreeMap::<_, Vec<_>>::new());
    let functions = own_functions(program).filter(|it| program.module_of(*it).is_own);
    for (routine, partner) in functions.filter_map(|it| Some((it, routines.get(it)?))) {
        let mut is = uses(new, partner);
        for (what @ (is_store, _), was) in uses(old, routine) {
            let is = is.remove(&what).filter(|it| it.len() == was.len()).unwrap_or_default();
            for ((from, ops), (to, _)) in was.into_iter().zip(is).filter(|it| it.0.0 != it.1.0) {
                if is_store {
                    stores.push(((from, to), routine, ops));
                } else {
                    reads.entry((from, to)).or_default().push((routine, *ops.end()));
                }
            }
        }
    }
    stores.retain(|(keys, routine, ops)| {
        reads.get(keys).into_iter().flatten().any(|it| it.0 != *routine || !ops.contains(&it.1))
    });
    Vec::from_iter(stores.into_iter().map(|((from, to), routine, ops)| Renumbering {
        at: Position { routine, pc: *ops.end() as u32 },
        from,
        to,
    }))
}

/// As in `2` or `Kind.NET`. Other values have none.
pub fn label(heap: &Heap, key: Value) -> Option<String> {
    key.as_int().map(|it| it.to_string()).or_else(|| member_name(heap, key))
}

/// What a constant, a global, or an attribute of a class or a module gives after the top levels.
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

fn uses(heap: &Heap, routine: RoutineId) -> Uses {
    let (program, outline) = (heap.program(), &Outline::of(heap.program(), routine));
    let (code, mut uses) = (outline.code, Uses::new());
    for pc in (0..code.ops.len()).filter(|pc| outline.operands[*pc].is_some()) {
        let operands = outline.split(pc).1;
        let keyed = |what: usize, key: usize| {
            let [start, end] = [key, key + 1].map(|it| outline.start_of_operand(pc, it));
            let key = label(heap, first_value(heap, routine, &code.ops[start..end])?)?;
            Some((key, hash(operands[what].meaning)))
        };
        let in_order =
            |items: Vec<u64>| Vec::from_iter((0..).map(|it: u32| it.to_string()).zip(items));
        let (is_store, keys) = match &code.ops[pc..] {
            // Such a tuple is gone at once.
            [Op::BuildTuple(_), Op::Unpack(_) | Op::Binary(BinaryOp::Modulo), ..] => continue,
            [Op::BuildTuple(_) | Op::BuildList(_), ..] => {
                (true, in_order(operands.iter().map(|it| it.meaning).collect()))
            }
            [Op::Const(at), ..] if let Constant::Tuple(items) = &code.constants[*at as usize] => (
                true,
                in_order(items.iter().map(|it| hash(&code.constants[*it as usize])).collect()),
            ),
            [Op::BuildDict(_), ..] => {
                let keys = (0..operands.len()).step_by(2);
                (true, keys.filter_map(|nth| keyed(nth + 1, nth)).collect())
            }
            [Op::SetItem, ..] => (true, Vec::from_iter(keyed(1, 2))),
            // The start of `it[0] += 1`.
            [Op::Copy(1), Op::Copy(1), Op::GetItem, ..] => (true, Vec::from_iter(keyed(0, 1))),
            [Op::GetItem, next, ..] => {
                let adds = matches!(
                    looked_up(program, code, *next),
                    Some("append" | "extend" | "add" | "update")
                );
                (adds, Vec::from_iter(keyed(0, 1)))
            }
            [Op::CallMethod(1..), ..]
                if let Some(method @ ("get" | "pop" | "setdefault")) =
                    called_name(program, outline, pc) =>
            {
                (method == "setdefault", Vec::from_iter(keyed(0, 2)))
            }
            [Op::Unpack(count), targets @ ..] => {
                let is_variable = |it: &&Op| matches!(it, Op::StoreLocal(_) | Op::StoreCell(_));
                let plain = targets.iter().take(*count as usize).take_while(is_variable).count();
                (false, in_order(outline.meanings[pc + 1..][..plain].to_vec()))
            }
            _ => continue,
        };
        let ops = outline.start_of_operand(pc, 0)..=pc;
        for (key, what) in keys {
            uses.entry((is_store, what)).or_default().push((key, ops.clone()));
        }
    }
    uses
}
