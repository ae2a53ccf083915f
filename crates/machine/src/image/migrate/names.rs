//! The definitions that a correction changes, and that an agent may have made something from.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};

use super::Programs;
use super::anatomy::{ancestors, attribute, is_programs, owner};
use super::counterparts::Counterparts;
use super::operands::routine_meaning;
use super::position::Outline;
use super::routines::{Routines, Uses, made_by};
use crate::bytecode::{Constant, Op};
use crate::heap::{Heap, Id, Object};
use crate::program::{Program, RoutineId};
use crate::value::Value;

pub struct Names {
    /// For each class of the library, or of an installed package, whose methods assign new attributes.
    pub library_fields: HashMap<Id, LibraryFields>,
    /// The old nested functions whose defaults the new code writes differently.
    pub changed_defaults: BTreeSet<RoutineId>,
    /// The functions that the old top levels have made of each routine, and those that the new ones have.
    pub functions: [BTreeMap<RoutineId, Vec<Id>>; 2],
    /// The qualified names of the classes whose statements differ in more than the bodies of methods.
    pub changed_classes: HashSet<String>,
}

pub struct LibraryFields {
    /// The new attributes for which the class has no value of its own.
    pub needed: Vec<String>,
    pub replaced: BTreeSet<String>,
}

impl Names {
    pub fn compare(
        programs: &Programs,
        routines: &Routines,
        counterparts: &Counterparts,
        heaps: [&Heap; 2],
    ) -> Names {
        let old = &programs.old;
        let classes = counterparts.tokens[0]
            .iter()
            .filter(|(id, _)| matches!(old.objects[id.index()], Object::Class(_)));
        let of_library = classes.filter(|(id, _)| !old.module(owner(old, **id)).is_own);
        let functions =
            Vec::from_iter(own_functions(old).filter_map(|id| Some((id, routines.get(id)?))));
        Names {
            functions: [old, &programs.new].map(|it| frozen_functions(it)),
            library_fields: of_library
                .filter_map(|(was, is)| Some((*was, library_fields(heaps, [*was, *is])?)))
                .collect(),
            changed_defaults: changed_defaults(programs, routines, &functions),
            changed_classes: changed_classes(programs, routines),
        }
    }
}

pub fn own_routines(program: &Program) -> impl Iterator<Item = RoutineId> {
    let all = (0..program.routines.len() as u32).map(RoutineId);
    all.filter(|id| is_programs(program, program.routine(*id).module))
}

pub fn own_functions(program: &Program) -> impl Iterator<Item = RoutineId> {
    own_routines(program).filter(|id| program.module_of(*id).top_level != *id)
}

/// Whether it is a top level, or the body of a class.
pub fn is_built(program: &Program, routine: RoutineId) -> bool {
    program.module_of(routine).top_level == routine || is_class_body(program, routine)
}

/// Its one parameter is the class's namespace.
fn is_class_body(program: &Program, routine: RoutineId) -> bool {
    program.routine(routine).code.locals.first().is_some_and(|it| it == ".class")
}

fn frozen_functions(program: &Program) -> BTreeMap<RoutineId, Vec<Id>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (index, object) in program.objects.iter().enumerate() {
        if let Object::Function(it) = object
            && is_programs(program, program.routine(it.routine).module)
        {
            all.entry(it.routine).or_default().push(Id::frozen(index));
        }
    }
    all
}

fn changed_defaults(
    Programs { old, new }: &Programs,
    routines: &Routines,
    functions: &[(RoutineId, RoutineId)],
) -> BTreeSet<RoutineId> {
    let defaults = |program: &Program, maker: RoutineId| {
        let outline = Outline::of(program, maker);
        let at = |pc| Vec::from_iter(outline.split(pc).1.iter().map(|it| it.meaning));
        BTreeMap::from_iter(made_by(program, maker).map(|(pc, made)| (RoutineId(made), at(pc))))
    };
    let mut changed = BTreeSet::new();
    for &(was, is) in
        functions.iter().filter(|it| routine_meaning(old, it.0) != routine_meaning(new, it.1))
    {
        let (was, is) = (defaults(old, was), defaults(new, is));
        let differs = |id: &RoutineId| {
            routines.get(*id).and_then(|it| is.get(&it)).is_some_and(|it| *it != was[id])
        };
        changed.extend(was.keys().copied().filter(differs));
    }
    changed
}

fn library_fields(heaps: [&Heap; 2], classes: [Id; 2]) -> Option<LibraryFields> {
    let classes = classes.map(Value::object);
    let [old, new] = [0, 1].map(|side| assigned_to_self(heaps[side], classes[side]));
    let is_needed = |name: &&String| {
        let found = heaps[1].class_attribute(classes[1], name).ok().flatten();
        found.is_none_or(|it| attribute(heaps[1], it, "<slot>").is_some())
    };
    let needed = new.difference(&old).filter(is_needed).cloned().collect();
    (!new.is_subset(&old)).then(|| LibraryFields { needed, replaced: &old - &new })
}

/// This goes by the class's own functions, since several modules of the library have classes of one name.
pub fn assigned_to_self(heap: &Heap, class: Value) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    let classes = ancestors(heap, class).filter_map(|it| heap.class(it).ok()?);
    for (_, method) in classes.flat_map(|it| it.attributes.iter()) {
        let Some(Object::Function(method)) = heap.peek(method) else { continue };
        let code = &heap.program().routine(method.routine).code;
        for ops in code.ops.windows(2) {
            if let [Op::LoadLocal(slot) | Op::LoadCell(slot), Op::SetAttr(at)] = *ops
                && code.locals[slot as usize] == "self"
                && let Constant::Str(name) = &code.constants[at as usize]
            {
                names.insert(name.clone());
            }
        }
    }
    names
}

/// Each function, with each global that it assigns.
pub fn global_stores(program: &Program) -> BTreeSet<(RoutineId, u32)> {
    let of = |id| {
        let ops = program.routine(id).code.ops.iter();
        ops.filter_map(
            move |op| if let Op::StoreGlobal(slot) = op { Some((id, *slot)) } else { None },
        )
    };
    own_functions(program).flat_map(of).collect()
}

fn changed_classes(programs: &Programs, routines: &Routines) -> HashSet<String> {
    let Programs { old, new } = programs;
    let mut uses = [old, new].map(|it| Uses::of(it));
    let bodies = own_routines(old).filter(|id| is_class_body(old, *id));
    let changed = bodies.filter(|&was| {
        routines.get(was).is_none_or(|is| {
            routine_meaning(old, was) != routine_meaning(new, is)
                || uses[0].get(was) != uses[1].get(is)
        })
    });
    changed.map(|id| old.routine(id).code.qualified_name.clone()).collect()
}
