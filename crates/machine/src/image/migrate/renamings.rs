//! Finding the variables, attributes and keys that a correction may have renamed, even if it uses their names again.
//!
//! Accesses that both versions have are set aside. An edited one has moved to another name if a new access of that name
//! resembles it more than any new one of its own name does, and more than it resembles any old one of that name.
//! So has a store, however little it resembles the new one, if a line that read its name now reads the other.
//! The agent's state is in the wrong place only if it may have run the old access.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};

use super::Programs;
use super::accesses::{Access, Accesses, Kind, Name, name_in};
use super::branches::on_one_path;
use super::names::{is_class_body, own_routines};
use super::operands::routine_meaning;
use super::past::Past;
use super::replacements::Route;
use super::routines::Routines;
use crate::bytecode::Op;
use crate::heap::{Object, Position};
use crate::program::{Program, RoutineId};

/// Beyond this many pairs of edited accesses, each write counts as moved, without comparing it.
pub const COMPARISONS_MAX: usize = 4_000_000;

/// By the old name. That of a local comes with its old routine.
#[derive(Default)]
pub struct Renamings(BTreeMap<(Kind, Option<RoutineId>), HashMap<String, Vec<Renaming>>>);

pub struct Renaming {
    pub to: String,
    /// Otherwise it is only a name that is read, or a string that might serve as a key.
    pub is_write: bool,
    /// See [`Access::method`].
    pub method: Option<String>,
    /// It matters to an agent that may have taken one of these, or to any if it is `None`.
    routes: Option<Vec<Route>>,
}

impl Renamings {
    pub fn find(programs: &Programs, routines: &Routines, build: &Past) -> Renamings {
        let Programs { old, new } = programs;
        let (mut found, mut shared, mut kept) =
            (Renamings::default(), [vec![], vec![]], HashSet::default());
        let mut added = BTreeSet::from_iter(own_routines(new));
        let mut pairs = Vec::new();
        for was in own_routines(old) {
            let is = routines.get(was).inspect(|it| _ = added.remove(it));
            let code = &old.routine(was).code;
            if is.is_some_and(|is| {
                code.locals == new.routine(is).code.locals
                    && routine_meaning(old, was) == routine_meaning(new, is)
            }) {
                let ops = code.ops.iter().filter(|_| !is_built(old, was));
                kept.extend(ops.filter_map(|op| name_in(old, code, *op)));
            } else {
                pairs.push([Some(was), is]);
            }
        }
        let added = added.into_iter().filter(|it| new.module_of(*it).is_own);
        for [was, is] in pairs.into_iter().chain(added.map(|it| [None, Some(it)])) {
            let locals = [(0, old, was), (1, new, is)].map(|(side, program, routine)| {
                let mut all = routine.map(|it| accesses(program, it)).unwrap_or_default();
                shared[side].extend(all.extract_if(.., |it| it.name.0 != Kind::Local));
                all
            });
            found.compare(old, build, was, locals, HashSet::default());
        }
        found.compare(old, build, None, shared, kept);
        found
    }

    /// Those that matter to an agent with this past.
    pub fn of<'a>(
        &'a self,
        (kind, name): Name,
        scope: Option<RoutineId>,
        past: impl Fn() -> &'a Past,
    ) -> Vec<&'a Renaming> {
        let all = self.0.get(&(kind, scope)).and_then(|it| it.get(name)).into_iter().flatten();
        all.filter(|it| {
            it.routes.as_ref().is_none_or(|all| all.iter().any(|it| past().may_have_taken(*it)))
        })
        .collect()
    }

    pub fn has_keys(&self) -> bool {
        self.0.contains_key(&(Kind::Key, None))
    }

    fn compare<'a>(
        &mut self,
        program: &Program,
        build: &Past,
        scope: Option<RoutineId>,
        [old, new]: [Vec<Access<'a>>; 2],
        mut kept: HashSet<Name<'a>>,
    ) {
        let ([lost, same], [gained, _]) =
            (edited_and_same(&old, &new), edited_and_same(&new, &old));
        kept.extend(same.iter().map(|it| it.name));
        let [lost_by_name, gained_by_name] = [&lost, &gained].map(|all| {
            let mut by_name = HashMap::<Name, Vec<&Access>>::default();
            all.iter().for_each(|it| by_name.entry(it.name).or_default().push(it));
            by_name
        });
        let best = |access: &Access, among: &HashMap<Name, Vec<&Access>>| {
            let namesakes = among.get(&access.name).into_iter().flatten();
            namesakes
                .filter(|it| it.is_write || !access.is_write)
                .map(|it| likeness(access, it))
                .max()
        };
        let is_too_many = lost.len() * gained.len() > COMPARISONS_MAX;
        let gained = gained.iter().filter(|_| !is_too_many);
        let gained = Vec::from_iter(gained.map(|it| (*it, best(it, &lost_by_name))));
        let taken_over =
            if is_too_many { Default::default() } else { reads_taken_over(&lost, &gained, &kept) };
        for was in lost {
            let (kind, name) = was.name;
            let mut successors = BTreeSet::new();
            if is_too_many {
                successors.extend(was.is_write.then_some((name, true)));
            } else {
                let (stays, is_kept) = (best(was, &gained_by_name), kept.contains(&was.name));
                // A display that is still there with all its keys has not become another.
                let mut namesakes = gained_by_name.get(&was.name).into_iter().flatten();
                let display = was.display.filter(|_| namesakes.any(|it| it.display == was.display));
                let has_sibling =
                    LazyCell::new(|| is_stored_in_another_branch(program, was, &same));
                for (is, had) in gained.iter().filter(|it| {
                    it.0.name.0 == kind
                        && it.0.name.1 != name
                        && (display.is_none() || it.0.display == display)
                }) {
                    let (percent, is_write) = (likeness(was, is), was.is_write && is.is_write);
                    let is_replaced = stays.is_none() && percent >= 50;
                    // While a line still uses a name as before, it takes an exchange or a plain replacement to doubt it.
                    let is_evidence = match (kind, is_write) {
                        (Kind::Key, true) => true,
                        (_, true) => !is_kept || had.is_some() || is_replaced,
                        _ if gained_by_name.contains_key(&was.name)
                            && had.is_none()
                            && percent < 100 =>
                        {
                            false
                        }
                        (Kind::Key, false) => is_replaced,
                        (Kind::Global, false) => !is_kept,
                        (Kind::Local | Kind::Attribute, false) => false,
                    };
                    let is_read_instead = is_write && taken_over.contains(&(was.name, is.name));
                    let is_redirected =
                        || is_write && had.is_none() && kept.contains(&is.name) && *has_sibling;
                    if is_read_instead
                        || is_evidence && Some(percent) > stays.max(*had) && !is_redirected()
                    {
                        successors.insert((is.name.1, is_write));
                    }
                }
            }
            for (to, is_write) in successors {
                let known = self.0.entry((kind, scope)).or_default().entry(name.to_owned());
                known.or_default().push(Renaming {
                    to: to.to_owned(),
                    is_write,
                    method: was.method.map(str::to_owned),
                    routes: routes_to(program, build, was.at),
                });
            }
        }
    }
}

/// The old and the new name of each line that stores under neither, and differs only in which of them it reads.
/// If nothing reads the old name any more, any new read may have taken its place.
fn reads_taken_over<'a>(
    lost: &[&Access<'a>],
    gained: &[(&Access<'a>, Option<usize>)],
    kept: &HashSet<Name<'a>>,
) -> HashSet<(Name<'a>, Name<'a>)> {
    let gained = Vec::from_iter(gained.iter().map(|it| it.0));
    let [lost, gained] = [lost, &gained].map(|all| {
        let line = |it: &Access<'a>| (it.name, it.at.routine.0, it.line);
        let writes = HashSet::from_iter(all.iter().filter(|it| it.is_write).map(|it| line(it)));
        Vec::from_iter(
            all.iter().filter(|it| it.name.0 != Kind::Key && !writes.contains(&line(it))),
        )
    });
    let still_read = HashSet::from_iter(gained.iter().map(|it| it.name));
    let pairs = lost.iter().flat_map(|was| gained.iter().map(move |is| (was, is)));
    let pairs = pairs.filter(|(was, is)| {
        was.shape == is.shape || !still_read.contains(&was.name) && !kept.contains(&was.name)
    });
    pairs.map(|(was, is)| (was.name, is.name)).collect()
}

/// A renaming changes every branch that stores under the name. To change only one is to send other things elsewhere.
fn is_stored_in_another_branch(program: &Program, was: &Access, unchanged: &[&Access]) -> bool {
    let is_on_path = on_one_path(&program.routine(was.at.routine).code, was.at.pc as usize);
    let mut stores = unchanged.iter().filter(|it| it.is_write && it.name == was.name);
    stores.any(|it| it.at.routine == was.at.routine && !is_on_path[it.at.pc as usize])
}

/// A string that a top level only puts in a global matters once the agent has read that, or an imported copy.
fn routes_to(program: &Program, build: &Past, at: Position) -> Option<Vec<Route>> {
    if !is_built(program, at.routine) {
        return Some(vec![Route::Op(at)]);
    }
    let [Op::Const(_), Op::StoreGlobal(slot), ..] =
        program.routine(at.routine).code.ops[at.pc as usize..]
    else {
        return None;
    };
    let copies = (0..).zip(&program.globals).filter(|it| *it.1 == program.globals[slot as usize]);
    let slots = Vec::from_iter(copies.map(|it| it.0));
    let names = HashSet::from_iter(slots.iter().map(|it| program.owner_of_global(*it).1));
    // A function that a top level calls may have read it too.
    let is_read = own_routines(program).any(|routine| {
        let code = &program.routine(routine).code;
        (0..).zip(&code.ops).any(|(pc, op)| {
            matches!(op, Op::LoadGlobal(_) | Op::GetAttr(_))
                && name_in(program, code, *op).is_some_and(|it| names.contains(it.1))
                && (is_built(program, routine) || build.may_have_run(Position { routine, pc }))
        })
    });
    (!is_read).then(|| slots.into_iter().map(Route::Global).collect())
}

pub fn is_built(program: &Program, routine: RoutineId) -> bool {
    program.module_of(routine).top_level == routine || is_class_body(program, routine)
}

/// What a top level stores is paired by its value, and functions, classes and modules by their names. So these are left out.
fn accesses(program: &Program, routine: RoutineId) -> Vec<Access<'_>> {
    let (mut all, globals) =
        (Accesses::of(program, routine).all, &program.module_of(routine).globals);
    if is_built(program, routine) {
        all.retain(|it| it.name.0 == Kind::Key);
        all.iter_mut().for_each(|it| it.is_write = false);
    }
    let is_data = |slot: &u32| {
        let value = program.globals[*slot as usize];
        match value.as_object().map(|it| &program.objects[it.index()]) {
            Some(object) => !matches!(object, Object::Function(_) | Object::Class(_)),
            None if value.is_unbound() => program.fallbacks[*slot as usize].is_unbound(),
            None => value.is_immediate_data(),
        }
    };
    all.retain(|it| it.name.0 != Kind::Global || globals.get(it.name.1).is_none_or(is_data));
    all
}

fn edited_and_same<'a, 'b>(
    own: &'b [Access<'a>],
    other: &[Access<'a>],
) -> [Vec<&'b Access<'a>>; 2] {
    let mut counts = HashMap::<_, isize>::default();
    other.iter().for_each(|it| *counts.entry((it.name, it.is_write, &it.shape)).or_default() += 1);
    let (edited, same) = own.iter().partition(|it| {
        let count = counts.entry((it.name, it.is_write, &it.shape)).or_default();
        *count -= 1;
        *count < 0
    });
    [edited, same]
}

/// How much of their shapes the two have in common, in percent.
fn likeness(one: &Access, other: &Access) -> usize {
    200 * count_common(&one.shape, &other.shape) / (one.shape.len() + other.shape.len())
}

/// Both must be sorted.
pub fn count_common(one: &[u64], other: &[u64]) -> usize {
    let mut rest = other.iter().peekable();
    let is_common = |part: &&u64| {
        while rest.next_if(|it| it < part).is_some() {}
        rest.next_if_eq(part).is_some()
    };
    one.iter().filter(is_common).count()
}
