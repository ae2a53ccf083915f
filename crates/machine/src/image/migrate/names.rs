//! The names that a correction may have replaced with others, and the `class` statements that it has changed.
//!
//! State is carried over by name. If a name is gone and nothing has appeared that could replace it, its state is of no more
//! use. Otherwise the new name would start afresh, and a running total would be lost.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};

use super::Programs;
use super::anatomy::{ancestors, is_programs, owner};
use super::counterparts::Counterparts;
use super::operands::meanings;
use super::routines::{Routines, Uses};
use crate::bytecode::{Constant, Op};
use crate::heap::{Heap, Id, Object};
use crate::program::{Program, RoutineId};
use crate::value::{Unpacked, Value};

pub struct Names {
    doubtful_globals: HashSet<u32>,
    /// For each of the program's own classes.
    pub fields: HashMap<Id, Fields>,
    /// The qualified names of the classes whose statements differ in more than the bodies of methods.
    pub changed_classes: HashSet<String>,
}

/// How the attributes that a class names have changed.
pub struct Fields {
    pub lost: BTreeSet<String>,
    pub has_gained: bool,
}

impl Names {
    pub fn compare(
        programs: &Programs,
        routines: &Routines,
        counterparts: &Counterparts,
        heaps: [&Heap; 2],
    ) -> Names {
        let old = &programs.old;
        let assigned = [old, &programs.new].map(|program| assigned_attributes(program));
        let classes = counterparts.tokens[0].iter().filter(|(id, _)| {
            matches!(old.objects[id.index()], Object::Class(_))
                && is_programs(old, owner(old, **id))
        });
        let compare = |(&was, &is): (&Id, &Id)| {
            let (old, new) =
                (fields(heaps[0], was, &assigned[0]), fields(heaps[1], is, &assigned[1]));
            (was, Fields { lost: &old - &new, has_gained: !new.is_subset(&old) })
        };
        Names {
            doubtful_globals: doubtful_globals(programs, routines),
            fields: classes.map(compare).collect(),
            changed_classes: changed_classes(programs, routines),
        }
    }

    pub fn may_have_been_renamed(&self, global: u32) -> bool {
        self.doubtful_globals.contains(&global)
    }
}

fn own_routines(program: &Program) -> impl Iterator<Item = RoutineId> {
    let all = (0..program.routines.len() as u32).map(RoutineId);
    all.filter(|id| is_programs(program, program.routine(*id).module))
}

/// Each function, with each global that it assigns.
fn assignments(program: &Program) -> BTreeSet<(RoutineId, u32)> {
    let functions = own_routines(program).filter(|id| program.module_of(*id).top_level != *id);
    let of = |id| {
        let ops = program.routine(id).code.ops.iter();
        ops.filter_map(
            move |op| if let Op::StoreGlobal(slot) = op { Some((id, *slot)) } else { None },
        )
    };
    functions.flat_map(of).collect()
}

fn doubtful_globals(programs: &Programs, routines: &Routines) -> HashSet<u32> {
    let Programs { old, new } = programs;
    let (mut gained, mut doubtful) = (assignments(new), HashSet::default());
    let (mut lost, mut assigned_before) = (Vec::new(), HashSet::default());
    for (routine, slot) in assignments(old) {
        assigned_before.extend(programs.global(slot));
        if !routines.get(routine).zip(programs.global(slot)).is_some_and(|it| gained.remove(&it)) {
            lost.push((routines.get(routine), slot));
        }
    }
    // The name may live on, as an import or for another purpose, while something else is assigned in its place.
    let has_new_variable = gained.iter().any(|(_, slot)| !assigned_before.contains(slot));
    let assigns_another = |id: RoutineId| gained.range((id, 0)..=(id, u32::MAX)).next().is_some();
    lost.retain(|(routine, _)| has_new_variable || routine.is_some_and(assigns_another));
    doubtful.extend(lost.into_iter().map(|(_, slot)| slot));
    let is_data = |slot: u32| match new.globals[slot as usize].unpack() {
        Unpacked::Object(id) => {
            !matches!(new.objects[id.index()], Object::Function(_) | Object::Class(_))
        }
        _ => new.globals[slot as usize].is_immediate_data(),
    };
    if has_new_variable || programs.new_globals().any(is_data) || has_new_attribute(programs) {
        let own = (0..old.globals.len() as u32)
            .filter(|slot| is_programs(old, old.owner_of_global(*slot).0));
        doubtful.extend(own.filter(|slot| programs.global(*slot).is_none()));
    }
    doubtful
}

fn has_new_attribute(Programs { old, new }: &Programs) -> bool {
    let [old, new] =
        [old, new].map(|it| BTreeSet::from_iter(assigned_attributes(it).into_values().flatten()));
    !new.is_subset(&old)
}

/// The attributes that functions assign, by the qualified name of the class or function in which they are defined.
type Assigned<'a> = BTreeMap<&'a str, BTreeSet<&'a str>>;

fn assigned_attributes(program: &Program) -> Assigned<'_> {
    let mut assigned = Assigned::new();
    for code in own_routines(program).map(|id| &program.routine(id).code) {
        let scope = code.qualified_name.rsplit_once('.').map_or("", |(scope, _)| scope);
        for op in &code.ops {
            if let Op::SetAttr(at) = op
                && let Constant::Str(name) = &code.constants[*at as usize]
            {
                assigned.entry(scope).or_default().insert(name);
            }
        }
    }
    assigned
}

/// The attributes that a class and its bases annotate, give a value to, or assign in their methods.
fn fields(heap: &Heap, class: Id, assigned: &Assigned) -> BTreeSet<String> {
    use Object::{ClassMethod, Function, Property, StaticMethod};
    let mut fields = BTreeSet::new();
    for class in ancestors(heap, Value::object(class)).filter_map(|it| heap.class(it).ok()?) {
        let in_methods = heap.str(&class.qualified_name).ok().and_then(|name| assigned.get(name));
        fields.extend(in_methods.into_iter().flatten().map(|name| (*name).to_owned()));
        let annotations = heap.lookup_str(&class.attributes, "__annotations__").ok().flatten();
        let annotated =
            annotations.and_then(|it| heap.dict(it).ok()).into_iter().flat_map(|it| it.keys());
        let data = class.attributes.iter().filter(|(_, value)| {
            !matches!(
                heap.peek(*value),
                Some(Function(_) | Property { .. } | StaticMethod(_) | ClassMethod(_))
            )
        });
        let names = annotated.chain(data.map(|(name, _)| name));
        fields.extend(names.filter_map(|name| heap.str(&name).ok().map(str::to_owned)));
    }
    fields.retain(|name| !name.ends_with("__") && !name.starts_with('<'));
    fields
}

fn changed_classes(programs: &Programs, routines: &Routines) -> HashSet<String> {
    let Programs { old, new } = programs;
    let (marker, mut uses) =
        (Constant::Str("__qualname__".to_owned()), [old, new].map(|it| Uses::of(it)));
    let bodies = own_routines(old).filter(|id| old.routine(*id).code.constants.contains(&marker));
    let changed = bodies.filter(|&was| {
        routines.get(was).is_none_or(|is| {
            meanings(old, was) != meanings(new, is) || uses[0].get(was) != uses[1].get(is)
        })
    });
    changed.map(|id| old.routine(id).code.qualified_name.clone()).collect()
}
