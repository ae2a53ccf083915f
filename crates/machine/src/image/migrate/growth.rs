//! Whether a list of equal items that has grown can be taken to have grown at its end.
//!
//! The list itself cannot show that. Its positions get their meanings elsewhere: from another list, from constants, or from
//! literals in the code. So all of those must be as they were, apart from additions at their ends.

use super::Programs;
use super::anatomy::{is_programs, owner, values_in};
use super::candidates::Pair;
use super::digests::Digests;
use super::names::own_functions;
use super::operands::{hash, meanings};
use super::routines::Routines;
use crate::bytecode::{Constant, Op};
use crate::heap::{Heap, Object};
use crate::program::{Program, RoutineId};
use crate::value::Value;

/// `named` has the objects that are paired by their names.
pub fn only_appends(
    programs: &Programs,
    routines: &Routines,
    heaps: [&Heap; 2],
    named: &[Pair],
    digests: &mut [Digests; 2],
) -> bool {
    let Programs { old, new } = programs;
    let is_kept = |name: &str, was: Value, is: Option<Value>| match heaps[0].str(&was) {
        _ if name.ends_with("__") => true,
        Ok(text) => is.is_some_and(|is| heaps[1].str(&is).is_ok_and(|it| it.starts_with(text))),
        Err(_) => was.as_int().is_none() || is == Some(was),
    };
    let keeps_global = |(slot, was): (u32, &Value)| {
        let (module, name) = old.owner_of_global(slot);
        !is_programs(old, module)
            || is_kept(name, *was, programs.global(slot).map(|it| new.globals[it as usize]))
    };
    let keeps_object =
        |&(was, is): &Pair| match [&old.objects[was.index()], &new.objects[is.index()]] {
            _ if !is_programs(old, owner(old, was)) => true,
            [Object::Class(was), Object::Class(is)] => was.attributes.iter().all(|(key, value)| {
                let name = heaps[0].str(&key).unwrap_or_default();
                is_kept(name, value, heaps[1].lookup_str(&is.attributes, name).ok().flatten())
            }),
            [was @ (Object::List(_) | Object::Tuple(_) | Object::Dict(_)), is] => {
                digests[1].of_each(items(is)).starts_with(&digests[0].of_each(items(was)))
            }
            _ => true,
        };
    let keeps_labels = |was: RoutineId| {
        routines.get(was).is_none_or(|is| labels(new, is).starts_with(&labels(old, was)))
    };
    (0..).zip(&old.globals).all(keeps_global)
        && named.iter().all(keeps_object)
        && own_functions(old).all(keeps_labels)
}

fn items(object: &Object) -> Vec<Value> {
    let Object::Dict(table) = object else { return values_in(object) };
    table.iter().flat_map(|(key, value)| [key, value]).collect()
}

/// What may give positions their meanings in a function: its strings, its constant tuples, and expressions like `AMOUNTS[0]`.
fn labels(program: &Program, routine: RoutineId) -> Vec<u64> {
    let (code, meanings) = (&program.routine(routine).code, meanings(program, routine));
    let label = |pc: usize| match code.ops[pc..] {
        [Op::LoadGlobal(_), Op::Const(_), Op::GetItem, ..] => Some(hash(&meanings[pc..pc + 2])),
        [Op::Const(at), ..] => {
            matches!(code.constants[at as usize], Constant::Str(_) | Constant::Tuple(_))
                .then_some(meanings[pc])
        }
        _ => None,
    };
    (0..code.ops.len()).filter_map(label).collect()
}
