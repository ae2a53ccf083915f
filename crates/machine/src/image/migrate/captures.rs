//! The variables of closures that a correction has surely renamed, and that therefore keep their values.
//!
//! That is so if a closure has lost one variable and gained one, neither name is in the other version of the outermost
//! function, and every line that used the old name uses the new one in the same way.

use std::collections::BTreeMap;

use super::Programs;
use super::accesses::{Accesses, Kind};
use super::names::own_functions;
use super::variables::first_captured;
use crate::program::{Program, RoutineId};

/// For each old routine, the old names and the new ones.
pub type NewNames = BTreeMap<RoutineId, Vec<(String, String)>>;

pub fn renamed(
    Programs { old, new }: &Programs,
    pairs: &BTreeMap<RoutineId, RoutineId>,
) -> NewNames {
    let mut found = NewNames::new();
    for (&was, &is) in pairs.iter().filter(|it| old.module_of(*it.0).is_own) {
        let [before, now] = [&old.routine(was).code, &new.routine(is).code]
            .map(|it| &it.locals[first_captured(it)..]);
        let [lost, gained] = [(before, now), (now, before)]
            .map(|(own, other)| Vec::from_iter(own.iter().filter(|it| !other.contains(it))));
        let (&[from], &[to]) = (&lost[..], &gained[..]) else { continue };
        let (old_users, new_users) = (users(old, was, from), users(new, is, to));
        let is_unchanged = |(was, is): (&RoutineId, &RoutineId)| {
            pairs.get(was) == Some(is) && uses(old, *was, from) == uses(new, *is, to)
        };
        if users(old, was, to).is_empty()
            && users(new, is, from).is_empty()
            && old_users.len() == new_users.len()
            && old_users.iter().zip(&new_users).all(is_unchanged)
        {
            for user in old_users {
                found.entry(user).or_default().push((from.clone(), to.clone()));
            }
        }
    }
    found
}

/// The functions that have a variable of this name, within the outermost function around the closure.
fn users(program: &Program, closure: RoutineId, name: &String) -> Vec<RoutineId> {
    let outermost = |id: RoutineId| {
        let routine = program.routine(id);
        (routine.module, routine.code.qualified_name.split(".<locals>").next())
    };
    own_functions(program)
        .filter(|it| {
            outermost(*it) == outermost(closure) && program.routine(*it).code.locals.contains(name)
        })
        .collect()
}

fn uses(program: &Program, routine: RoutineId, name: &str) -> Vec<(bool, Vec<u64>)> {
    let all = Accesses::of(program, routine).all.into_iter();
    all.filter(|it| it.name == (Kind::Local, name)).map(|it| (it.is_write, it.shape)).collect()
}
