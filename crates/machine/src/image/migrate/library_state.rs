//! What the program's top levels leave in the library: its settings, such as the precision of decimals, and the program's own
//! functions and data that it has been given.

use std::mem::discriminant;

use foldhash::{HashMap, HashSet};

use super::anatomy::{attribute, has_identity, inherits, is_programs, owner};
use super::differences::{Differences, Pair};
use super::effects::Unnamed;
use super::influence::NodeId;
use crate::bytecode::Origin;
use crate::heap::{Dict, Heap, Id, Object};
use crate::program::{ModuleId, Program};
use crate::value::{Unpacked, Value};

/// These keep only a count of registrations, the lines of the source, and an agent's own affairs.
const BOOKKEEPERS: [&str; 3] = ["_abc", "linecache", "waypoint"];
/// The tables of these are caches, or list all that has been defined. [`changed_answers`] and [`of_logging`] have the rest.
const COLLECTORS: [&str; 5] = ["abc", "enum", "logging", "re", "typing"];

/// An entry that only one of the two has is a difference too, if both import the same modules of the library. Each import adds some.
pub fn differences(differences: &mut Differences) -> Vec<(NodeId, Unnamed)> {
    let (programs, old) = (&differences.migration.programs, differences.heaps[0].program());
    let of_programs =
        HashMap::from_iter(differences.nodes.iter().map(|(pair, node)| (*pair, *node)));
    let (mut found, mut seen) = (Vec::new(), HashSet::default());
    let library = |program: &Program| {
        let modules = program.modules.iter().filter(|it| it.origin != Origin::Program);
        HashSet::from_iter(modules.map(|it| it.name.clone()))
    };
    let imports_differ = library(old) != library(&programs.new);
    let mut modules = Vec::from_iter((0..old.modules.len() as u32).map(ModuleId));
    let is_collector = |module: &ModuleId| COLLECTORS.contains(&&*old.module(*module).name);
    // What these hold is theirs, although other modules lead to it.
    modules.sort_by_key(|it| !is_collector(it));
    for module in modules {
        let name = &old.module(module).name;
        let is_prelude = module == ModuleId::PRELUDE;
        if is_programs(old, module)
            || name.starts_with('<') && !is_prelude
            || BOOKKEEPERS.contains(&name.as_str())
        {
            continue;
        }
        let is_comparable = differences.is_one_release && programs.module(module).is_some();
        let mut waiting = Vec::new();
        for slot in old.module(module).slots.clone() {
            let pair = differences.global(slot);
            match (old.owner_of_global(slot).1, differences.objects(pair)) {
                (global, _) if is_prelude && global != "_collector" => {}
                // Each use of `total_ordering` gives these functions their names.
                (global, _)
                    if name == "functools"
                        && (global == "_convert" || global.contains("_from_")) => {}
                // The main file may have another name.
                ("argv" | "orig_argv", [Some(Object::List(was)), Some(Object::List(is))]) => {
                    let rest = [was, is].map(|it| it.get(1..).unwrap_or_default());
                    waiting.extend(items(rest));
                }
                _ => waiting.push(pair),
            }
        }
        let mut nodes = HashSet::default();
        while let Some(pair @ [was, is]) = waiting.pop() {
            let is_code = match differences.heaps[0].peek(was) {
                Some(Object::Function(it)) => is_programs(old, old.routine(it.routine).module),
                _ => false,
            };
            match parts(differences, pair, imports_differ || is_collector(&module)) {
                _ if !seen.insert(pair) => {}
                _ if !is_code && was.is_unbound() != is.is_unbound() => {
                    let counts = is_comparable && !imports_differ;
                    nodes.extend(counts.then_some(differences.scalar))
                }
                _ if is_code
                    || of_programs.contains_key(&pair) && is_programs_data(differences, was) =>
                {
                    nodes.extend(differences.node(pair))
                }
                Some(parts) => waiting.extend(parts),
                None if is_comparable && !was.is_unbound() => nodes.extend(differences.node(pair)),
                None => {}
            }
        }
        found.extend(nodes.into_iter().map(|it| (it, state_of(name))));
    }
    found
}

/// The keys and values of two dicts or sets of the library. One that the other lacks is paired with nothing.
fn entries(differences: &mut Differences, tables: [&Dict; 2]) -> Vec<Pair> {
    let (mut by_key, mut all) = (HashMap::default(), Vec::new());
    for (side, table) in tables.into_iter().enumerate() {
        for (key, value) in table.iter() {
            let at = *by_key.entry(differences.digests[side].of(key)).or_insert(all.len());
            all.resize(all.len().max(at + 1), [[Value::UNBOUND; 2]; 2]);
            (all[at][0][side], all[at][1][side]) = (key, value);
        }
    }
    // An import of the program's own adds an entry to `sys.modules`.
    all.retain(|[_, values]| !values.iter().any(|it| matches!(it.unpack(), Unpacked::Module(_))));
    all.concat()
}

/// The same for two lists, by position.
fn items([was, is]: [&[Value]; 2]) -> Vec<Pair> {
    let at = |at: usize| [was, is].map(|all| all.get(at).copied().unwrap_or(Value::UNBOUND));
    (0..was.len().max(is.len())).map(at).collect()
}

fn state_of(module: &str) -> Unnamed {
    Unnamed {
        holders: vec![Value::module(ModuleId::PRELUDE)],
        description: format!("the state of `{module}`"),
    }
}

/// Its tables and its loggers are compared whole, for a handler or a filter can give the program whatever is logged.
pub fn of_logging(differences: &mut Differences) -> Vec<(NodeId, Unnamed)> {
    let (programs, old) = (&differences.migration.programs, differences.heaps[0].program());
    let module = old.module_named("logging").filter(|it| {
        differences.is_one_release && !is_programs(old, *it) && programs.module(*it).is_some()
    });
    let Some(module) = module else { return Vec::new() };
    // These list every handler, so each import may add to them.
    let is_setting =
        |name: &str| !name.ends_with("__") && !matches!(name, "_handlers" | "_handlerList");
    let slots =
        old.module(module).slots.clone().filter(|it| is_setting(old.owner_of_global(*it).1));
    let mut pairs = Vec::from_iter(slots.map(|it| differences.global(it)));
    pairs.retain(|it| !it.iter().any(|it| it.is_unbound()));
    let (heaps, mut now) = (differences.heaps, HashMap::<_, Vec<_>>::default());
    loggers(heaps, 1).for_each(|(name, is)| now.entry(name).or_default().push(is));
    for (name, was) in loggers(heaps, 0) {
        pairs.extend(now.get(&name).into_iter().flatten().map(|is| [was, *is]));
    }
    let is_any_alone = has_logger_of_its_own(heaps, 0) || has_logger_of_its_own(heaps, 1);
    let alone = is_any_alone.then_some(differences.scalar);
    let nodes = pairs.into_iter().filter_map(|it| differences.node(it)).chain(alone);
    nodes.map(|it| (it, state_of("logging"))).collect()
}

/// Whether this version has set up a logger that the other lacks. One that is named after a module of its own logs only for that.
fn has_logger_of_its_own(heaps: [&Heap; 2], side: usize) -> bool {
    let (heap, others) = (heaps[side], HashSet::from_iter(loggers(heaps, 1 - side).map(|it| it.0)));
    let is_of_its_module = |name: &str| {
        [0, 1].map(|it| heaps[it].program().module_named(name).is_some()) == [side == 0, side == 1]
    };
    loggers(heaps, side).any(|(name, logger)| {
        let has_any = |field| {
            attribute(heap, logger, field)
                .is_some_and(|it| heap.items(it).is_ok_and(|it| !it.is_empty()))
        };
        let is = |field, value| attribute(heap, logger, field) == Some(value);
        let is_set_up = has_any("handlers")
            || has_any("filters")
            || !is("propagate", Value::TRUE)
            || !is("disabled", Value::FALSE);
        is_set_up && !others.contains(&name) && !is_of_its_module(&name)
    })
}

/// What the [`BOOKKEEPERS`] can tell a program: which classes count as which, and the levels of loggers.
pub fn changed_answers(differences: &Differences) -> Vec<(NodeId, Unnamed)> {
    let heaps = differences.heaps;
    let [old_classes, new_classes] = heaps
        .map(|heap| HashSet::from_iter(frozen(heap).filter_map(|it| heap.class_name(it).ok())));
    let one_sided = HashSet::from_iter(old_classes.symmetric_difference(&new_classes).copied());
    let [was, is] = heaps.map(|heap| {
        let mut all = registrations(heap, differences.is_one_release);
        all.retain(|names| !names.iter().any(|it| one_sided.contains(it)));
        all
    });
    let has_logged = heaps[0].program().module_named("logging").is_some();
    let changed =
        [("abc", was != is), ("logging", has_logged && levels(heaps, 0) != levels(heaps, 1))];
    changed.into_iter().filter(|it| it.1).map(|it| (differences.scalar, state_of(it.0))).collect()
}

fn frozen(heap: &Heap) -> impl Iterator<Item = Value> {
    (0..heap.program().objects.len()).map(|index| Value::object(Id::frozen(index)))
}

/// Each abstract class and a class that is registered with it. Between releases, either must be the program's.
fn registrations(heap: &Heap, is_one_release: bool) -> Vec<[&str; 2]> {
    let program = heap.program();
    let is_own =
        |class: Value| class.as_object().is_some_and(|it| is_programs(program, owner(program, it)));
    let registry = |class| {
        let Object::Class(class) = heap.peek(class)? else { return None };
        let data = heap.lookup_str(&class.attributes, "_abc_impl").ok()??;
        heap.items(attribute(heap, data, "registry")?).ok()
    };
    let pairs = frozen(heap)
        .flat_map(|base| registry(base).unwrap_or_default().iter().map(move |it| [base, *it]))
        .filter(|it| is_one_release || it.iter().copied().any(is_own));
    let mut all = Vec::from_iter(pairs.map(|it| it.map(|it| heap.class_name(it).unwrap_or("?"))));
    all.sort_unstable();
    all
}

/// Those that are set, by the logger's name. That of `logging.disable` has none.
fn levels(heaps: [&Heap; 2], side: usize) -> Vec<(String, i64)> {
    let heap = heaps[side];
    let level_of = |value| {
        let Object::Instance(it) = heap.peek(value)? else { return None };
        let (_, field) = [("Logger", "level"), ("Manager", "_disable")]
            .into_iter()
            .find(|(class, _)| inherits(heap, it.class, class))?;
        let level = attribute(heap, value, field)?.as_int().filter(|it| *it != 0)?;
        Some((name_of(heaps, side, value), level))
    };
    let mut all = Vec::from_iter(frozen(heap).filter_map(level_of));
    all.sort_unstable();
    all
}

fn loggers(heaps: [&Heap; 2], side: usize) -> impl Iterator<Item = (String, Value)> {
    let heap = heaps[side];
    let is_logger = move |value: &Value| matches!(heap.peek(*value), Some(Object::Instance(it)) if inherits(heap, it.class, "Logger"));
    frozen(heap).filter(is_logger).map(move |it| (name_of(heaps, side, it), it))
}

/// The main file may have another name, and a logger may have either by `__name__` or by a literal.
pub fn name_of(heaps: [&Heap; 2], side: usize, logger: Value) -> String {
    let name = attribute(heaps[side], logger, "name").unwrap_or(Value::NONE);
    let name = heaps[side].str(&name).unwrap_or_default();
    let (first, rest) = name.split_at(name.find('.').unwrap_or(name.len()));
    let is_main = heaps.iter().any(|it| it.program().module(it.program().main).name == first);
    [if is_main { "__main__" } else { first }, rest].concat()
}

fn is_programs_data(differences: &Differences, old: Value) -> bool {
    let program = differences.heaps[0].program();
    old.as_object().is_some_and(|it| is_programs(program, owner(program, it)))
}

/// `None` for a value that is compared as a whole. With `may_grow`, a table's new and lost entries are left out.
fn parts(
    differences: &mut Differences,
    pair @ [was, _]: Pair,
    may_grow: bool,
) -> Option<Vec<Pair>> {
    let (heap, objects) = (differences.heaps[0], differences.objects(pair));
    if matches!(was.unpack(), Unpacked::Module(_))
        || was.as_object().is_some_and(|it| differences.migration.caches.contains(&it))
    {
        return Some(Vec::new());
    }
    let [Some(one), Some(other)] = objects else { return None };
    match one {
        _ if discriminant(one) != discriminant(other) => None,
        Object::Class(_) if is_programs_data(differences, was) => Some(Vec::new()),
        Object::Class(_) => Some(differences.attributes(pair).into_iter().map(|it| it.1).collect()),
        Object::Instance(it) if super::anatomy::inherits(heap, it.class, "Logger") => {
            Some(Vec::new())
        }
        Object::Tuple(_)
        | Object::Method { .. }
        | Object::StaticMethod(_)
        | Object::ClassMethod(_)
        | Object::Property { .. } => Some(differences.contents([one, other]).0),
        _ if !has_identity(heap, was.as_object()?) => None,
        Object::List(_) if may_grow => {
            Some(differences.contents([one, other])).map(|it| if it.1 { it.0 } else { Vec::new() })
        }
        Object::Dict(_) | Object::Set(_) if may_grow => {
            let in_both =
                differences.contents([one, other]).0.into_iter().filter(|it| !it[1].is_unbound());
            Some(in_both.collect())
        }
        Object::List(was) if let Object::List(is) = other => Some(items([was, is])),
        Object::Dict(was) | Object::Set(was) if let Object::Dict(is) | Object::Set(is) = other => {
            Some(entries(differences, [was, is]))
        }
        Object::Instance(_) | Object::Function(_) | Object::Generator(_) => {
            Some(differences.contents([one, other]).0)
        }
        _ => Some(differences.contents([one, other])).filter(|it| it.1).map(|it| it.0),
    }
}
