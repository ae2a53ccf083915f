//! Finding the names that a correction has replaced throughout, even if it uses them again for something else.
//!
//! A name counts as replaced if some line now has another in its place, and no line that had it was simply kept. So the
//! correction of one use of a wrong variable is no renaming.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use super::Programs;
use super::operands::{hash, meanings};
use crate::bytecode::{Constant, Op};
use crate::program::{Program, RoutineId};

#[derive(Clone, Copy)]
pub enum Kind {
    Local,
    Global,
    Attribute,
}

struct Line<'a> {
    meaning: u64,
    /// Its meaning apart from the names.
    shape: u64,
    /// Each with whether the line may change what it names.
    names: Vec<(&'a str, bool)>,
}

/// Each name that is replaced in these pairs of routines, with a name that has taken its place.
pub fn renamings(
    programs: &Programs,
    routines: impl IntoIterator<Item = (RoutineId, RoutineId)>,
    kind: Kind,
) -> BTreeMap<&str, &str> {
    let (mut replaced, mut kept) = (BTreeMap::new(), HashSet::default());
    for (was, is) in routines {
        let (old, new) = (lines(&programs.old, was, kind), lines(&programs.new, is, kind));
        let [in_old, in_new] =
            [&old, &new].map(|lines| HashSet::from_iter(lines.iter().map(|it| it.meaning)));
        let mut gained: HashMap<u64, Vec<&Line>> = HashMap::default();
        for line in new.iter().filter(|it| !in_old.contains(&it.meaning)) {
            gained.entry(line.shape).or_default().push(line);
        }
        for line in &old {
            for (at, &(name, may_change)) in line.names.iter().enumerate() {
                let twins = gained.get(&line.shape).into_iter().flatten();
                match twins.filter_map(|it| it.names.get(at)).find(|it| it.0 != name) {
                    Some(other) if may_change => _ = replaced.insert(name, other.0),
                    None if in_new.contains(&line.meaning) => _ = kept.insert(name),
                    _ => {}
                }
            }
        }
    }
    replaced.retain(|name, _| !kept.contains(name));
    replaced
}

fn lines(program: &Program, routine: RoutineId, kind: Kind) -> Vec<Line<'_>> {
    let (code, meanings) = (&program.routine(routine).code, meanings(program, routine));
    let name = |op: Op| -> Option<&str> {
        match (kind, op) {
            (
                Kind::Local,
                Op::LoadLocal(at) | Op::LoadCell(at) | Op::StoreLocal(at) | Op::StoreCell(at),
            ) => Some(code.locals[at as usize].as_str()).filter(|it| !it.starts_with('.')),
            (Kind::Global, Op::LoadGlobal(at) | Op::StoreGlobal(at)) => {
                Some(program.owner_of_global(at).1)
            }
            (Kind::Attribute, Op::GetAttr(at) | Op::SetAttr(at)) => {
                let Constant::Str(name) = &code.constants[at as usize] else { return None };
                Some(name)
            }
            _ => None,
        }
    };
    let mut lines = BTreeMap::new();
    for ((&op, number), meaning) in code.ops.iter().zip(code.lines.iter()).zip(meanings) {
        let line = lines.entry(number).or_insert(Line { meaning: 0, shape: 0, names: Vec::new() });
        let only_reads = matches!(op, Op::LoadLocal(_) | Op::LoadCell(_) | Op::GetAttr(_));
        let name = name(op);
        line.meaning = hash((line.meaning, meaning));
        line.shape = hash((line.shape, name.map_or(meaning, |_| only_reads.into())));
        line.names.extend(name.map(|name| (name, !only_reads)));
    }
    lines.into_values().collect()
}
