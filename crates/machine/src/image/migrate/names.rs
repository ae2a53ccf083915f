//! The names that a correction may have replaced with others, and the `class` statements that it has changed.
//!
//! State is carried over by name. If a name is gone and nothing has appeared that could replace it, its state is of no more
//! use. Otherwise the new name would start afresh, and a running total would be lost.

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
use crate::value::{Unpacked, Value};

pub struct Names {
    doubtful_globals: HashSet<u32>,
    /// For each class of the library, or of an installed package, whose methods assign new attributes.
    pub library_fields: HashMap<Id, LibraryFields>,
    /// The old nested functions whose defaults the new code writes differently.
    pub changed_defaults: BTreeSet<RoutineId>,
    /// The functions that the old top levels have made of each routine, and those that the new ones have.
    pub functions: [BTreeMap<RoutineId, Vec<Id>>; 2],
    /// For each of the program's own classes.
    pub fields: HashMap<Id, Fields>,
    /// The qualified names of the classes whose statements differ in more than the bodies of methods.
    pub changed_classes: HashSet<String>,
}

/// How the attributes that a class names have changed.
pub struct Fields {
    pub lost: BTreeSet<String>,
    pub gained: BTreeSet<String>,
    /// All that the new class names.
    pub new: BTreeSet<String>,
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
        let assigned = [old, &programs.new].map(|program| assigned_attributes(program));
        let classes = counterparts.tokens[0]
            .iter()
            .filter(|(id, _)| matches!(old.objects[id.index()], Object::Class(_)));
        let of_library = classes.clone().filter(|(id, _)| !old.module(owner(old, **id)).is_own);
        let classes = classes.filter(|(id, _)| is_programs(old, owner(old, **id)));
        let functions =
            Vec::from_iter(own_functions(old).filter_map(|id| Some((id, routines.get(id)?))));
        let compare = |(&was, &is): (&Id, &Id)| {
            let (old, new) =
                (fields(heaps[0], was, &assigned[0]), fields(heaps[1], is, &assigned[1]));
            (was, Fields { lost: &old - &new, gained: &new - &old, new })
        };
        let mut fields = HashMap::from_iter(classes.map(compare));
        let gained = BTreeSet::from_iter(fields.values().flat_map(|it| it.gained.clone()));
        // A field that one class has lost may be the one that another has gained.
        fields.values_mut().for_each(|it| it.gained.extend(&it.lost & &gained));
        Names {
            functions: [old, &programs.new].map(|it| frozen_functions(it)),
            doubtful_globals: doubtful_globals(programs, routines),
            library_fields: of_library
                .filter_map(|(was, is)| Some((*was, library_fields(heaps, [*was, *is])?)))
                .collect(),
            changed_defaults: changed_defaults(programs, routines, &functions),
            fields,
            changed_classes: changed_classes(programs, routines),
        }
    }

    pub fn may_have_been_renamed(&self, global: u32) -> bool {
        self.doubtful_globals.contains(&global)
    }
}

pub fn own_routines(program: &Program) -> impl Iterator<Item = RoutineId> {
    let all = (0..program.routines.len() as u32).map(RoutineId);
    all.filter(|id| is_programs(program, program.routine(*id).module))
}

pub fn own_functions(program: &Program) -> impl Iterator<Item = RoutineId> {
    own_routines(program).filter(|id| program.module_of(*id).top_level != *id)
}

/// Its one parameter is the class's namespace.
pub fn is_class_body(program: &Program, routine: RoutineId) -> bool {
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

fn doubtful_globals(programs: &Programs, routines: &Routines) -> HashSet<u32> {
    let Programs { old, new } = programs;
    let (mut gained, mut doubtful) = (global_stores(new), HashSet::default());
    let (mut lost, mut assigned_before) = (Vec::new(), HashSet::default());
    for (routine, slot) in global_stores(old) {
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
    // What is assigned to a property is kept under another name.
    let is_property = |name: &str| {
        let found = heap.class_attribute(Value::object(class), name).ok().flatten();
        matches!(found.and_then(|it| heap.peek(it)), Some(Property { .. }))
    };
    fields.retain(|name| !name.ends_with("__") && !name.starts_with('<') && !is_property(name));
    fields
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
