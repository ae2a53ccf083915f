//! What a correction does to a launch of the old program: where it may be met, and in how many ways.
//!
//! This joins the edits, the `differences` in values and their `uses`. A difference that the library can get at, by its own
//! state, by a data file or by a name that it computes, has no uses to count, and so counts as many.

use foldhash::{HashMap, HashSet};

use super::anatomy::is_programs;
use super::differences::{Differences, Pair};
use super::edits::{Edit, StatementKind};
use super::influence::{Edge, Influence, Kind, MANY, NodeId};
use super::library_state;
use super::lookups::Lookups;
use super::operands::routine_meaning;
use super::past::Past;
use super::progress::{function_around, routine_of};
use super::reflection::Reflection;
use super::uses;
use super::{Migration, Programs};
use crate::bytecode::Constant;
use crate::heap::{Heap, Object, Position};
use crate::program::{ModuleId, Program, RoutineId};
use crate::value::{Unpacked, Value};

pub struct Effects {
    /// In how many ways `main` meets a difference.
    pub ways: u8,
    /// What any launch may run.
    pub whole: Past,
    /// The ops that read a value which differs.
    pub readers: Vec<Position>,
    pub unnamed: Vec<Unnamed>,
}

/// A value that differs, and that code which does not name it may read.
pub struct Unnamed {
    /// An agent has not met it unless it has reached one of these classes or modules.
    pub holders: Vec<Value>,
    pub description: String,
}

impl Effects {
    pub fn of(migration: &Migration, heaps: [&Heap; 2]) -> Effects {
        let (old, whole) = (heaps[0].program(), Past::of_any_launch(heaps[0]));
        let mut differences = Differences::new(migration, heaps);
        let names = uses::add_all(&mut differences, &whole);
        let root = differences.graph.add(Kind::Code);
        let main = old.module(old.main).globals.get("main").map(|it| differences.global(*it));
        let main = main.and_then(|it| differences.node(it));
        differences.graph.link(root, Edge::Part, main);
        let slots =
            (0..old.globals.len() as u32).filter(|it| is_programs(old, old.owner_of_global(*it).0));
        slots.for_each(|it| _ = differences.node(differences.global(it)));
        differences.finish();

        let mut unnamed = library_state::differences(&mut differences);
        unnamed.extend(library_state::of_logging(&mut differences));
        unnamed.extend(found_by_reflection(&mut differences, &whole));
        differences.finish();
        unnamed.extend(link_members(&mut differences, &names, &whole));
        unnamed.extend(library_state::changed_answers(&differences));
        unnamed.extend(changed_files(&mut differences));
        unnamed.extend(given_to_another_library(&differences));
        for (node, it) in &unnamed {
            let is_reached = it.holders.iter().any(|it| whole.may_have_reached(*it));
            differences.graph.link(root, Edge::Escape, is_reached.then_some(*node));
        }
        // Any correction that adds or removes a statement is judged without counting.
        let changes = migration.edits.all.iter().filter(|it| it.old.is_some() && it.new.is_some());
        changes.for_each(|it| add_edit(&mut differences, it, root));

        let influences = differences.graph.solve(&migration.programs);
        let readers =
            differences.readers.iter().filter(|it| influences[it.1].is_data).map(|it| it.0);
        Effects {
            ways: influences[root].ways,
            readers: readers.collect(),
            unnamed: unnamed
                .into_iter()
                .filter(|it| influences[it.0].is_data)
                .map(|it| it.1)
                .collect(),
            whole,
        }
    }
}

/// Links each member to its name, and returns those that can be found without it.
fn link_members(
    differences: &mut Differences,
    names: &HashMap<String, NodeId>,
    whole: &Past,
) -> Vec<(NodeId, Unnamed)> {
    let heap = differences.heaps[0];
    let (lookups, mut unnamed) = (Lookups::of(heap, whole), Vec::new());
    for member in std::mem::take(&mut differences.members) {
        if let Some(name) = names.get(&member.name) {
            differences.graph.link(*name, Edge::Part, Some(member.node));
        }
        let holder = Value::object(member.holder);
        // The library looks at these only to describe a function or a class.
        if !matches!(&*member.name, "__doc__" | "__wrapped__")
            && (member.is_implicit || lookups.may_find(&member))
        {
            let description = match heap.class_name(holder) {
                Ok(class) => format!("the class `{class:.100}`"),
                Err(_) => format!("the attribute `{:.100}`", member.name),
            };
            unnamed.push((member.node, Unnamed { holders: vec![holder], description }));
        }
    }
    unnamed
}

/// What the library, or a package, can find in the program's own modules. A package is taken to call nothing that it finds.
fn found_by_reflection(differences: &mut Differences, whole: &Past) -> Vec<(NodeId, Unnamed)> {
    let (programs, heap) = (&differences.migration.programs, differences.heaps[0]);
    if !matches!(whole, Past::Unknown) {
        return Vec::new();
    }
    let (old, mut found) = (heap.program(), Vec::new());
    let can_find_code = Reflection::of(old).is_imported_by(old);
    for module in (0..old.modules.len() as u32).map(ModuleId).filter(|it| old.module(*it).is_own) {
        let partner = programs.module(module).map_or(Value::UNBOUND, Value::module);
        let slots = old
            .module(module)
            .slots
            .clone()
            .filter(|it| !old.owner_of_global(*it).1.starts_with("__"));
        let is_data = |[was, _]: &Pair| {
            !was.is_unbound()
                && !matches!(
                    (was.unpack(), heap.peek(*was)),
                    (Unpacked::Module(_), _) | (_, Some(Object::Function(_)))
                )
        };
        let mut pairs = Vec::from_iter(slots.map(|it| differences.global(it)).filter(is_data));
        pairs.extend(can_find_code.then_some([Value::module(module), partner]));
        for node in pairs.into_iter().filter_map(|it| differences.node(it)) {
            let description = format!("what other code can find in {}", old.module(module).file);
            found.push((
                node,
                Unnamed { holders: vec![Value::module(ModuleId::PRELUDE)], description },
            ));
        }
    }
    found
}

/// The data of packages, and their entry points.
fn changed_files(differences: &mut Differences) -> Vec<(NodeId, Unnamed)> {
    let (programs, old) = (&differences.migration.programs, differences.heaps[0].program());
    let mut found = Vec::new();
    for module in (0..old.modules.len() as u32).map(ModuleId) {
        let name = &old.module(module).name;
        if (name.starts_with("<data of ") || name == "<entry points>")
            && !programs.have_same_code(module)
        {
            let description = format!("the {}", name.trim_matches(['<', '>']));
            found.push((
                differences.scalar,
                Unnamed { holders: openers_of_files(old), description },
            ));
        }
    }
    found
}

/// What the top levels do to the library's state shows only beside the same library. Otherwise they may have put any changed
/// value there that they read, and any statement of theirs that is run for its effect may have changed it.
fn given_to_another_library(differences: &Differences) -> Vec<(NodeId, Unnamed)> {
    let (edits, old) = (&differences.migration.edits.all, differences.heaps[0].program());
    let kinds = Vec::from_iter(
        edits.iter().filter(|it| function_around(it).is_none()).map(|it| &it.statement().kind),
    );
    if differences.is_one_release
        || kinds
            .iter()
            .all(|it| matches!(it, StatementKind::Function(_) | StatementKind::Import(_)))
    {
        return Vec::new();
    }
    let has_effect =
        kinds.iter().any(|it| matches!(it, StatementKind::MethodCall(_) | StatementKind::Other));
    let read = differences
        .readers
        .iter()
        .filter(|it| old.module_of(it.0.routine).top_level == it.0.routine)
        .map(|it| it.1);
    let unnamed = || Unnamed {
        holders: vec![Value::module(ModuleId::PRELUDE)],
        description: "what a top level may give to another release's library".to_owned(),
    };
    read.chain(has_effect.then_some(differences.scalar)).map(|it| (it, unnamed())).collect()
}

/// The modules of the library through which a program can read those, and the builtin.
fn openers_of_files(program: &Program) -> Vec<Value> {
    let opens = |it: &Constant| match it {
        Constant::Builtin(name) => name == "open" || name == "_files_with",
        Constant::Str(text) => text.starts_with("<data of ") || text == "<entry points>",
        _ => false,
    };
    let routines = program
        .routines
        .iter()
        .filter(|it| it.module != ModuleId::PRELUDE && !is_programs(program, it.module));
    let modules = routines
        .filter(|it| it.code.constants.iter().any(opens))
        .map(|it| Value::module(it.module));
    Vec::from_iter(HashSet::from_iter(modules.chain(program.builtin("open"))))
}

fn add_edit(differences: &mut Differences, edit: &Edit, root: NodeId) {
    let (migration, old) = (differences.migration, differences.heaps[0].program());
    let (statement, one) = (edit.statement(), Influence { ways: 1, depth: 1, is_data: false });
    let routine = match function_around(edit) {
        Some(at) => routine_of(old, edit.module, &edit.within[at].kind, &edit.within[at].lines),
        None => Some(old.module(edit.module).top_level),
    };
    let Some(routine) = routine else {
        return differences.graph.0[root].own.ways = MANY;
    };
    let is_changed_inside = |it: &RoutineId| {
        let code = &old.routine(*it).code;
        old.routine(*it).module == edit.module
            && code.name.starts_with('<')
            && *it != old.module(edit.module).top_level
            && code.lines.iter().any(|it| statement.lines.contains(it))
            && migration.routines.get(*it).is_none_or(|is| {
                routine_meaning(old, *it) != routine_meaning(&migration.programs.new, is)
            })
    };
    // Its lambdas and generator expressions, or the function whose parameters it gives, count wherever they are called.
    let mut inner =
        Vec::from_iter((0..old.routines.len() as u32).map(RoutineId).filter(is_changed_inside));
    let defined = routine_of(old, edit.module, &statement.kind, &statement.lines);
    inner.extend(
        defined
            .filter(|it| function_around(edit).is_some() || has_other_parameters(migration, *it)),
    );
    let graph = &mut differences.graph;
    if inner.is_empty() || routine == old.module(edit.module).top_level {
        inner.push(routine);
    }
    inner.into_iter().for_each(|it| graph.0[it.0 as NodeId].own = one);
}

fn has_other_parameters(migration: &Migration, routine: RoutineId) -> bool {
    let parameters = |program: &Program, routine: RoutineId| {
        let routine = program.routine(routine);
        (routine.code.parameters, routine.code.locals[..routine.keywords.len()].to_vec())
    };
    let Programs { old, new } = &migration.programs;
    migration.routines.get(routine).is_none_or(|it| parameters(old, routine) != parameters(new, it))
}
