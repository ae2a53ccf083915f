//! Which corrections an agent may take. Its values are not computed again, so they must mean the same to the new code.
//!
//! They do if no edit is to code that it may have run. They are also taken to if the whole correction, apart from imports
//! and new functions, is one changed statement that stores to the same names: then nothing reads them in a new way.
//! A changed constant counts once for each line that reads it.

use std::collections::BTreeSet;

use super::anatomy::{inherits, is_programs, owner};
use super::edits::{Edit, Enclosure, Lines, Statement, StatementKind as Kind};
use super::names::{is_built, own_routines};
use super::past::Past;
use super::replacements::Route;
use super::stored_keys::Store;
use super::{Migration, Mismatch, Programs, Result, readers, stored_keys};
use crate::bytecode::Constant;
use crate::heap::{Heap, Id, Object, Position};
use crate::machine::Machine;
use crate::program::RoutineId;
use crate::value::Value;

const ADVICE: &str = "Change just one statement that has run, or add --keep-values if its variables are right for the new code";

/// What the top levels of the two programs leave differently.
pub struct Build {
    /// What the old ones may have called.
    past: Past,
    /// Each with the global that leads to it.
    differences: Vec<(Route, Option<u32>)>,
    /// The ops of the old functions that read those values.
    readers: Vec<Position>,
}

pub struct Rule<'a> {
    pub migration: &'a Migration,
    pub agent: &'a Machine,
    pub past: &'a Past,
    pub heaps: [&'a Heap; 2],
}

impl Rule<'_> {
    pub fn check(&self) -> Result<()> {
        let all = &self.migration.edits.all;
        let counted = Vec::from_iter(all.iter().filter(|it| !self.is_free(it)));
        match counted[..] {
            [] => return self.check_readers(None),
            [only] if changed_stores(only).is_some_and(|it| it.is_empty()) => {
                return self.check_keys(only).and_then(|()| self.check_readers(Some(only)));
            }
            _ => {}
        }
        let has_run = counted.iter().copied().find(|it| self.may_have_run(it));
        let Some(edit) = has_run.or_else(|| self.cause_of_a_value_that_it_used()) else {
            return Ok(());
        };
        let other = counted.iter().find(|it| !std::ptr::eq(**it, edit));
        let reason = match (changed_stores(edit), other) {
            (None, _) if edit.old.is_none() => "is added to code that may have run".to_owned(),
            (None, _) => "may have run, and is removed".to_owned(),
            (Some(names), Some(other)) if names.is_empty() => {
                format!("may have run, and is not the only edit: {} is another", self.place(other))
            }
            (Some(names), _) => {
                let names = Vec::from_iter(names.iter().map(|it| format!("`{it:.100}`")));
                format!("may have run, and now stores to other names ({})", names.join(", "))
            }
        };
        Err(Mismatch(format!("{} {reason}. {ADVICE}", self.place(edit))))
    }

    fn check_keys(&self, edit: &Edit) -> Result<()> {
        let (migration, old) = (self.migration, &self.migration.programs.old);
        let all =
            migration.abandoned_keys.get_or_init(|| stored_keys::abandoned(migration, self.heaps));
        let may_have_run = |it: &&Store| {
            self.past.may_have_run(it.at)
                || it.has_other_value
                    && (is_built(old, it.at.routine) || self.build().past.may_have_run(it.at))
        };
        let Some(at) = all.iter().find(may_have_run).map(|it| it.at) else { return Ok(()) };
        Err(Mismatch(format!(
            "line {} of the old {} may have run, and {} makes it store under another key. {ADVICE}",
            old.routine(at.routine).code.lines[at.pc as usize],
            old.module_of(at.routine).file,
            self.place(edit)
        )))
    }

    fn check_readers(&self, edit: Option<&Edit>) -> Result<()> {
        let (build, old) = (self.build(), &self.migration.programs.old);
        let line = |at: &Position| {
            let line = old.routine(at.routine).code.lines[at.pc as usize];
            format!("line {line} of the old {}", old.module_of(at.routine).file)
        };
        // An attribute or a key of the same name may belong to something else, so the agent must have got at such a value.
        let has_used = build.differences.iter().any(|it| self.past.may_have_taken(it.0));
        let has_run =
            build.readers.iter().find(|it| has_used && self.past.may_have_run(**it)).map(line);
        if let Some(first) = &has_run
            && let Some(other) = build.readers.iter().map(line).find(|it| it != first)
        {
            return Err(Mismatch(format!(
                "{first} may have run, and both it and {other} read a value that the correction changes. {ADVICE}"
            )));
        }
        // An edit that no top level has run cannot be why the value has changed, so that is a second change.
        // That does not go for a reader in the edited statement itself, which counts already.
        let is_edited = |at: &Position| {
            let routine = old.routine(at.routine);
            let statement =
                edit.filter(|it| it.module == routine.module).and_then(|it| it.old.as_ref());
            statement.is_some_and(|it| *it.lines.start() == routine.code.lines[at.pc as usize])
        };
        match edit.zip(build.readers.iter().find(|it| !is_edited(it))) {
            Some((edit, reader))
                if function_around(edit)
                    .is_some_and(|at| !self.may_have_come_to(edit, at, &build.past))
                    && (has_run.is_some() || self.may_have_run(edit)) =>
            {
                Err(Mismatch(format!(
                    "{} is not the only edit: {} may read a value that the correction changes. {ADVICE}",
                    self.place(edit),
                    has_run.unwrap_or_else(|| line(reader))
                )))
            }
            _ => Ok(()),
        }
    }

    fn place(&self, edit: &Edit) -> String {
        let Programs { old, new } = &self.migration.programs;
        match edit.new.as_ref().zip(self.migration.programs.module(edit.module)) {
            Some((it, module)) => {
                format!("line {} of the new {}", it.lines.start(), new.module(module).file)
            }
            None => format!("line {} of the old {}", edit.line, old.module(edit.module).file),
        }
    }

    /// An import or a new function counts as no edit, unless it gives another meaning to a name.
    fn is_free(&self, edit: &Edit) -> bool {
        match (&edit.statement().kind, &edit.old, &edit.new) {
            (Kind::Import(_), _, None) => true,
            (Kind::Import(name) | Kind::Function(name), None, _) => {
                !self.has_used(edit, name) && !self.hides(edit, name)
            }
            _ => false,
        }
    }

    /// Whether the old code has something else by this name, so that lines which have not been edited may do something else.
    fn hides(&self, edit: &Edit, name: &str) -> bool {
        let old = &self.migration.programs.old;
        if let Some(Enclosure { kind: Kind::Class(class), .. }) = edit.within.last() {
            // A function's class does not exist yet, so any method may be one that it inherits.
            if function_around(edit).is_some() {
                return own_routines(old)
                    .any(|it| old.module_of(it).is_own && old.routine(it).code.name == name);
            }
            let (heap, mut objects) = (self.heaps[0], old.objects.iter().enumerate());
            return objects.any(|(index, object)| {
                let value = Value::object(Id::frozen(index));
                matches!(object, Object::Class(_))
                    && inherits(heap, value, class)
                    && heap.class_attribute(value, name).is_ok_and(|it| it.is_some())
            });
        }
        old.global(edit.module, name).is_some_and(|it| !it.is_unbound())
            || self.is_builtin_in_use(edit, name)
    }

    fn is_builtin_in_use(&self, edit: &Edit, name: &str) -> bool {
        let routines = self.migration.programs.old.routines.iter();
        let mut constants =
            routines.filter(|it| it.module == edit.module).flat_map(|it| &it.code.constants);
        constants.any(|it| matches!(it, Constant::Builtin(it) if it == name))
    }

    /// For a name of the scope that the edit is in.
    fn has_used(&self, edit: &Edit, name: &str) -> bool {
        match edit.within.iter().rfind(|it| matches!(it.kind, Kind::Function(_) | Kind::Class(_))) {
            Some(Enclosure { kind: Kind::Class(class), .. }) => {
                (function_around(edit).is_some() || self.has_reached(class))
                    && (name.ends_with("__") || self.past.may_have_named(name))
            }
            Some(function) => self.routine_of(edit, function).is_some_and(|it| {
                let code = &self.migration.programs.old.routine(it).code;
                code.locals.iter().any(|it| it == name) || self.has_read(edit, name)
            }),
            None => self.has_read(edit, name),
        }
    }

    /// For a global, or a builtin that one could hide.
    fn has_read(&self, edit: &Edit, name: &str) -> bool {
        let old = &self.migration.programs.old;
        if let Some(slot) = old.module(edit.module).globals.get(name) {
            return self.past.may_have_taken(Route::Global(*slot));
        }
        self.past.may_have_named(name) && self.is_builtin_in_use(edit, name)
    }

    fn has_reached(&self, class: &str) -> bool {
        let mut objects = self.migration.programs.old.objects.iter().enumerate();
        objects.any(|(index, object)| {
            matches!(object, Object::Class(it) if self.heaps[0].str(&it.name).is_ok_and(|it| it == class))
                && self.past.may_have_taken(Route::PartOf(Id::frozen(index)))
        })
    }

    /// The new top levels have run afresh, so a definition there counts only if the agent may have used it.
    fn may_have_run(&self, edit: &Edit) -> bool {
        if let Some(at) = function_around(edit) {
            return self.may_have_come_to(edit, at, self.past);
        }
        let Statement { kind, lines, stores, .. } = edit.statement();
        let class = edit.within.iter().rev().find_map(|it| match &it.kind {
            Kind::Class(name) => Some(name),
            _ => None,
        });
        self.agent.has_started(edit.module)
            && match (kind, class) {
                (Kind::Function(name), _) => {
                    let whole = Enclosure { kind: kind.clone(), lines: lines.clone(), body: 0 };
                    let routine = edit.old.as_ref().and_then(|_| self.routine_of(edit, &whole));
                    self.has_used(edit, name)
                        || routine.is_some_and(|routine| {
                            self.past.may_have_run(Position { routine, pc: 0 })
                        })
                }
                (_, Some(class)) | (Kind::Class(class), _) => self.has_reached(class),
                // The values of those that were there before are compared.
                (Kind::Import(_) | Kind::Assignment, _) => match edit.old {
                    None => stores.iter().any(|it| self.has_read(edit, it)),
                    Some(_) => self.has_run_a_lambda_of(edit),
                },
                (Kind::MethodCall(_) | Kind::Try | Kind::Other, _) => true,
            }
    }

    /// Or a generator expression.
    fn has_run_a_lambda_of(&self, edit: &Edit) -> bool {
        (0..).zip(&self.migration.programs.old.routines).any(|(id, it)| {
            it.module == edit.module
                && !is_built(&self.migration.programs.old, RoutineId(id))
                && it.code.lines.iter().max().is_some_and(|it| edit.statement().lines.contains(it))
                && self.past.may_have_run(Position { routine: RoutineId(id), pc: 0 })
        })
    }

    /// Whether a call of the function `edit.within[at]` may have come as far as the edit.
    fn may_have_come_to(&self, edit: &Edit, at: usize, past: &Past) -> bool {
        let Some(routine) = self.routine_of(edit, &edit.within[at]) else { return true };
        let code = &self.migration.programs.old.routine(routine).code;
        // Such a block as `pass` has no op to tell by.
        let may_have_entered = |lines: Lines| {
            let ops = (0..).zip(&code.lines).filter(|it| lines.contains(it.1));
            ops.map(|(pc, _)| past.may_have_run(Position { routine, pc }))
                .reduce(|one, other| one || other)
                .unwrap_or(true)
        };
        if edit.statement().kind == Kind::Try {
            // The others of its statements are still there, so only what it may have caught matters.
            return code.handlers.iter().any(|it| {
                edit.statement().lines.contains(&code.lines[it.start as usize])
                    && past.may_have_run(Position { routine, pc: it.target })
            });
        }
        let mut blocks = edit.within[at + 1..].iter().filter(|it| it.kind == Kind::Other);
        may_have_entered(0..=u32::MAX)
            && blocks.all(|it| may_have_entered(it.body..=*it.lines.end()))
            && past.last_line(routine, code).is_none_or(|it| it >= edit.line)
            // What is added to a block, such as a loop's body, may have been passed on the way to an earlier line.
            && (at + 1 < edit.within.len() || past.may_have_passed(routine, code, edit.line))
    }

    /// A function inside it may have the same name.
    fn routine_of(&self, edit: &Edit, function: &Enclosure) -> Option<RoutineId> {
        let Kind::Function(name) = &function.kind else { return None };
        let routines = (0..).zip(&self.migration.programs.old.routines);
        let namesakes = routines.filter(|(_, it)| {
            it.module == edit.module
                && it.code.name == *name
                && it.code.lines.iter().max().is_some_and(|it| function.lines.contains(it))
        });
        namesakes.min_by_key(|it| it.1.code.qualified_name.len()).map(|it| RoutineId(it.0))
    }

    fn build(&self) -> &Build {
        self.migration.build.get_or_init(|| Build::compare(self.migration, self.heaps))
    }

    /// An edit that a top level has run, if the agent may have used a value which they now leave differently.
    fn cause_of_a_value_that_it_used(&self) -> Option<&Edit> {
        let build = self.build();
        let (_, global) = build.differences.iter().find(|it| self.past.may_have_taken(it.0))?;
        let name = global.map(|it| self.migration.programs.old.owner_of_global(it).1);
        let causes = self.migration.edits.all.iter().filter(|edit| {
            function_around(edit).is_none_or(|at| self.may_have_come_to(edit, at, &build.past))
        });
        causes.min_by_key(|it| {
            (name.is_none_or(|name| !it.statement().stores.contains(name)), self.is_free(it))
        })
    }
}

/// Which of the statements around the edit is the innermost function.
fn function_around(edit: &Edit) -> Option<usize> {
    edit.within.iter().rposition(|it| matches!(it.kind, Kind::Function(_)))
}

/// The names that only one version stores to, or `None` if there is only one version. A method that is called for its
/// effect is taken to store to its receiver.
fn changed_stores(edit: &Edit) -> Option<BTreeSet<String>> {
    let (old, new) = edit.old.as_ref().zip(edit.new.as_ref())?;
    let mut names = &old.stores ^ &new.stores;
    if let (Kind::MethodCall(was), Kind::MethodCall(is)) = (&old.kind, &new.kind)
        && was != is
    {
        names.extend([was.clone(), is.clone()]);
    }
    Some(names)
}

impl Build {
    fn compare(migration: &Migration, heaps: [&Heap; 2]) -> Build {
        let programs @ Programs { old, new } = &migration.programs;
        let ([mut was, mut is], mut differences) = (migration.digests(heaps), Vec::new());
        for (slot, &first) in (0..).zip(&old.globals) {
            let (module, name) = old.owner_of_global(slot);
            let now = programs.global(slot).map_or(Value::UNBOUND, |it| new.globals[it as usize]);
            // The main file may have another name.
            if is_programs(old, module) && !name.ends_with("__") && was.of(first) != is.of(now) {
                differences.push((Route::Global(slot), Some(slot)));
            }
        }
        for (&id, &partner) in &migration.counterparts.tokens[0] {
            if is_programs(old, owner(old, id))
                && !is_loggers(migration, heaps[0], id)
                && (was.of_contents(id) != is.of_contents(partner)
                    || was.of_class_data(id) != is.of_class_data(partner))
            {
                differences
                    .push((Route::PartOf(id), migration.counterparts.globals.get(&id).copied()));
            }
        }
        differences.sort_by_key(|it| it.1.unwrap_or(u32::MAX));
        let readers =
            readers::of_changed_values(migration, heaps, differences.iter().map(|it| it.0));
        Build { past: Past::of_build(heaps[0]), differences, readers }
    }
}

/// A logger is often named after the main file, and gives the program no values.
fn is_loggers(migration: &Migration, heap: &Heap, id: Id) -> bool {
    let instance = migration.instances.get(&id).copied().unwrap_or(id);
    matches!(heap.get(instance), Ok(Object::Instance(it)) if inherits(heap, it.class, "Logger"))
}
