//! Checking that no state has moved between a variable, a global, an attribute and a key, or to another module or class.
//!
//! What the agent may have run is compared with what a fresh run of the new code may have run by the same point. If only the
//! first stores under one name, and the second stores more under another, that other may lack what the agent has gathered.

use std::collections::{BTreeMap, BTreeSet};

use super::super::accesses::{Accesses, Kind};
use super::super::names::own_functions;
use super::super::past::Past;
use super::super::renamings::is_built;
use super::super::variables::{first_captured, may_read};
use super::super::{Mismatch, Programs, Result};
use super::Translator;
use crate::bytecode::Op;
use crate::heap::{Changed, Heap, Object, Position};
use crate::value::{Unpacked, Value};

/// An op's use of a name.
pub struct Use {
    kind: Kind,
    name: String,
    /// The function of a variable, and the module or class of what is assigned, if the source shows that.
    owner: Option<String>,
    at: Position,
    is_write: bool,
}

/// A name, with its function if it is a variable's.
type Home<'a> = (Kind, &'a str, Option<&'a str>);

/// The writes of each home that is used at all.
type Homes<'a> = BTreeMap<Home<'a>, Vec<&'a Use>>;

impl Translator<'_> {
    pub(super) fn check_homes(&self) -> Result<()> {
        let Programs { new: program, .. } = self.programs;
        let [old, new] = self.migration.uses.get_or_init(|| self.heaps.map(uses));
        let (old, new) = (homes(old, self.past()), homes(new, &Past::of(&self.target)));
        let count = |homes: &Homes, home: &Home| homes.get(home).map_or(0, Vec::len);
        // A new variable starts unbound, which is checked with its frame. A display makes a new dict.
        let outlasts = |it: &&Use| {
            let op = program.routine(it.at.routine).code.ops[it.at.pc as usize];
            it.kind != Kind::Local && !matches!(op, Op::BuildDict(_) | Op::DictSet(_))
        };
        let gained = new.iter().filter(|(home, writes)| writes.len() > count(&old, home));
        let gained = Vec::from_iter(gained.filter_map(|it| it.1.iter().copied().find(outlasts)));
        for (home, writes) in &old {
            let is_successor = |is: &&Use| {
                // Within these kinds, `renamings` and `names` can tell more.
                let is_comparable = is.kind != home.0 || is.kind == Kind::Attribute;
                let [one, other] = [home.1, &is.name].map(|it| it.trim_matches('_'));
                is_comparable && (!new.contains_key(home) || one.eq_ignore_ascii_case(other))
            };
            let has_lost = writes.len() > count(&new, home);
            let successor = has_lost.then(|| gained.iter().copied().find(is_successor)).flatten();
            if let Some(is) = successor.or_else(|| with_other_owner(writes, new.get(home)?))
                && self.has_state(writes[0])
            {
                let line = program.routine(is.at.routine).code.lines[is.at.pc as usize];
                return Err(Mismatch(format!(
                    "it has stored something in `{}`, which the new code may have moved to `{}` ({}, line {line})",
                    home.1,
                    is.name,
                    program.module_of(is.at.routine).file
                )));
            }
        }
        Ok(())
    }

    /// Whether the agent has anything under the name that the old code could still have used.
    fn has_state(&self, Use { kind, name, at, .. }: &Use) -> bool {
        let (old, heap) = (&self.programs.old, &self.source.heap);
        match kind {
            Kind::Local => {
                let code = &old.routine(at.routine).code;
                let frames = || self.positions.iter().filter(|it| it.routine == at.routine);
                (0..code.locals.len()).filter(|slot| code.locals[*slot] == *name).any(|slot| {
                    slot >= first_captured(code) || frames().any(|it| may_read(old, *it, slot))
                })
            }
            Kind::Global => heap.changes().iter().any(
                |it| matches!(it.0, Changed::Global(slot) if old.owner_of_global(slot).1 == name),
            ),
            Kind::Attribute | Kind::Key => self.objects.keys().chain(&self.copies).any(|id| {
                let table = match heap.peek(Value::object(*id)) {
                    Some(Object::Dict(table)) => table,
                    Some(Object::Class(class)) => &class.attributes,
                    _ => return false,
                };
                matches!(heap.lookup_str(table, name), Ok(Some(_)))
            }),
        }
    }
}

/// A write of the new code in another module or class, if it no longer writes in one, or in an instance, as the old code did.
fn with_other_owner<'a>(old: &[&'a Use], new: &[&'a Use]) -> Option<&'a Use> {
    let only_in = |own: &[&'a Use], other: &[&'a Use]| {
        let known = BTreeSet::from_iter(other.iter().map(|it| &it.owner));
        own.iter().copied().find(|it| it.owner.is_some() && !known.contains(&it.owner))
    };
    let in_instances = |all: &[&Use]| {
        all.iter().filter(|it| it.kind == Kind::Attribute && it.owner.is_none()).count()
    };
    let has_left_one = only_in(old, new).is_some() || in_instances(old) > in_instances(new);
    only_in(new, old).filter(|_| has_left_one)
}

fn homes<'a>(uses: &'a [Use], past: &Past) -> Homes<'a> {
    let mut homes = Homes::new();
    for it in uses.iter().filter(|it| past.may_have_run(it.at)) {
        let function = it.owner.as_deref().filter(|_| it.kind == Kind::Local);
        homes.entry((it.kind, &it.name, function)).or_default().extend(it.is_write.then_some(it));
    }
    homes
}

/// Those in the functions of the program's own files.
fn uses(heap: &Heap) -> Vec<Use> {
    let program = heap.program();
    let functions = own_functions(program)
        .filter(|it| program.module_of(*it).is_own && !is_built(program, *it));
    let module_name =
        |it| if it == program.main { String::new() } else { program.module(it).name.clone() };
    let all = functions.flat_map(|it| Accesses::of(program, it).all).map(|access| {
        let (routine, (kind, name)) = (program.routine(access.at.routine), access.name);
        let is_assigned = matches!(routine.code.ops[access.at.pc as usize], Op::StoreGlobal(_));
        let (kind, owner) = match (kind, access.owner) {
            (Kind::Local, _) => (kind, Some(routine.code.qualified_name.clone())),
            (Kind::Global, _) => (kind, is_assigned.then(|| module_name(routine.module))),
            (_, Some(it)) if let Unpacked::Module(it) = it.unpack() => {
                (Kind::Global, Some(module_name(it)))
            }
            (_, Some(it)) if let Some(Object::Class(_)) = heap.peek(it) => {
                (kind, heap.class_name(it).ok().map(|it| it.to_owned()))
            }
            _ => (kind, None),
        };
        Use { kind, name: name.to_owned(), owner, at: access.at, is_write: access.is_write }
    });
    all.collect()
}
