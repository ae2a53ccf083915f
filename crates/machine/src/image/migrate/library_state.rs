//! What the program's top levels leave in the library: its settings, such as the precision of decimals, and the program's own
//! functions and data that it has been given.

use std::mem::discriminant;

use foldhash::{HashMap, HashSet};

use super::anatomy::{has_identity, is_programs, owner};
use super::differences::{Differences, Pair};
use super::effects::Unnamed;
use super::influence::NodeId;
use crate::heap::Object;
use crate::program::ModuleId;
use crate::value::{Unpacked, Value};

/// These keep only caches, counts of what has been defined, and the means of writing output.
const BOOKKEEPERS: [&str; 8] =
    ["_abc", "abc", "enum", "linecache", "logging", "re", "typing", "waypoint"];

/// An entry that only one of the two has is no difference, for each import adds some.
pub fn differences(differences: &mut Differences) -> Vec<(NodeId, Unnamed)> {
    let (programs, old) = (&differences.migration.programs, differences.heaps[0].program());
    let of_programs =
        HashMap::from_iter(differences.nodes.iter().map(|(pair, node)| (*pair, *node)));
    let (mut found, mut seen) = (Vec::new(), HashSet::default());
    for module in (1..old.modules.len() as u32).map(ModuleId) {
        let name = &old.module(module).name;
        if is_programs(old, module) || name.starts_with('<') || BOOKKEEPERS.contains(&name.as_str())
        {
            continue;
        }
        let is_comparable = differences.is_one_release && programs.module(module).is_some();
        // The main file may have another name.
        let slots = old
            .module(module)
            .slots
            .clone()
            .filter(|it| !old.owner_of_global(*it).1.ends_with("argv"));
        let mut waiting = Vec::from_iter(slots.map(|it| differences.global(it)));
        let mut nodes = HashSet::default();
        while let Some(pair @ [was, is]) = waiting.pop() {
            let is_code = match differences.heaps[0].peek(was) {
                Some(Object::Function(it)) => is_programs(old, old.routine(it.routine).module),
                _ => false,
            };
            match parts(differences, pair) {
                _ if is.is_unbound() && !is_code || !seen.insert(pair) => {}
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
        let unnamed = || Unnamed {
            holders: vec![Value::module(ModuleId::PRELUDE)],
            description: format!("the state of `{name}`"),
        };
        found.extend(nodes.into_iter().map(|it| (it, unnamed())));
    }
    found
}

fn is_programs_data(differences: &Differences, old: Value) -> bool {
    let program = differences.heaps[0].program();
    old.as_object().is_some_and(|it| is_programs(program, owner(program, it)))
}

/// `None` for a value that is compared as a whole.
fn parts(differences: &mut Differences, pair @ [was, _]: Pair) -> Option<Vec<Pair>> {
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
        Object::List(_) => {
            Some(differences.contents([one, other])).map(|it| if it.1 { it.0 } else { Vec::new() })
        }
        _ => Some(differences.contents([one, other]).0),
    }
}
