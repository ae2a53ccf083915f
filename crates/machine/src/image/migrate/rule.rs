//! Which corrections an agent may take. Its values are not computed again, so they must mean the same to the new code.
//!
//! Every difference between the two programs is taken to have been met, unless the agent's `past` shows it to be out of
//! reach. If one may have been, the values are still taken to be right if the whole correction, apart from imports and new
//! functions, is one changed statement that stores to the same names, and `main` comes to it in only one way (`effects`).
//! Then nothing reads those values in a new way.

use std::collections::BTreeSet;

use super::anatomy::inherits;
use super::edits::{Edit, Enclosure, Statement, StatementKind as Kind};
use super::effects::Effects;
use super::influence::MANY;
use super::names::{is_built, own_routines};
use super::past::Past;
use super::progress::{function_around, may_have_come_to, routine_of};
use super::replacements::Route;
use super::stored_keys::Store;
use super::{Migration, Mismatch, Programs, Result, stored_keys};
use crate::bytecode::Constant;
use crate::heap::{Heap, Id, Object, Position};
use crate::machine::Machine;
use crate::program::RoutineId;
use crate::value::Value;

const ADVICE: &str = "Change just one statement that has run, or add --keep-values if its variables are right for the new code";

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
        let (edit, value) =
            (counted.iter().copied().find(|it| self.may_have_run(it)), self.changed_value_met());
        let reason = match (
            edit.or_else(|| self.cause(&counted).filter(|_| value.is_some())),
            value,
        ) {
            (None, None) => return Ok(()),
            (Some(edit), _) if let Some(reason) = self.why_not_the_one(edit, &counted) => {
                format!("{} {reason}", self.place(edit))
            }
            (Some(edit), _) if let Some(reason) = self.moved_key(edit) => reason,
            (_, Some(value)) if self.has_many_ways() => value,
            (Some(edit), None) if self.has_many_ways() => {
                format!(
                    "{} may have run, and more than one line may use it, one to store a value and one to read it back",
                    self.place(edit)
                )
            }
            _ => return Ok(()),
        };
        Err(Mismatch(format!("{reason}. {ADVICE}")))
    }

    fn effects(&self) -> &Effects {
        self.migration.effects.get_or_init(|| Effects::of(self.migration, self.heaps))
    }

    /// The ways are counted from `main`, so they say nothing of an agent that began elsewhere.
    fn has_many_ways(&self) -> bool {
        let Effects { ways, whole, .. } = self.effects();
        let old = &self.migration.programs.old;
        let mut own = self.agent.frames.iter().filter(|it| old.module_of(it.routine).is_own);
        *ways >= MANY || own.any(|it| !whole.may_have_run(it.position()))
    }

    /// Says how the agent may have met a value that the correction changes, if it may have.
    fn changed_value_met(&self) -> Option<String> {
        let (effects, old) = (self.effects(), &self.migration.programs.old);
        let line = |at: &Position| {
            let line = old.routine(at.routine).code.lines[at.pc as usize];
            format!("line {line} of the old {}", old.module_of(at.routine).file)
        };
        let readers = || effects.readers.iter().filter(|it| effects.whole.may_have_run(**it));
        if let Some(first) =
            effects.readers.iter().find(|it| self.past.may_have_run(**it)).map(line)
        {
            return Some(match readers().map(line).find(|it| *it != first) {
                Some(other) => format!(
                    "{first} may have run, and both it and {other} read a value that the correction changes"
                ),
                None => format!(
                    "{first} may have run, and may lead more than one line to read a value that the correction changes"
                ),
            });
        }
        let is_met = |holder: &Value| self.past.may_have_reached(*holder);
        let met = effects.unnamed.iter().find(|it| it.holders.iter().any(is_met))?;
        Some(format!(
            "the correction changes {}, so code that may have run and code to come may read a value that the correction changes",
            met.description
        ))
    }

    /// The edit that is likeliest to be why a value has changed.
    fn cause<'e>(&self, counted: &[&'e Edit]) -> Option<&'e Edit> {
        let old = &self.migration.programs.old;
        let is_built = |it: &Edit| {
            function_around(it).is_none_or(|at| may_have_come_to(old, it, at, self.build()))
        };
        counted.iter().copied().min_by_key(|it| (!is_built(it), function_around(it).is_some()))
    }

    /// Why this is not the one changed statement that may have run.
    fn why_not_the_one(&self, edit: &Edit, counted: &[&Edit]) -> Option<String> {
        let other = counted.iter().find(|it| !std::ptr::eq(**it, edit));
        Some(match (changed_stores(edit), other) {
            (None, _) if edit.old.is_none() => "is added to code that may have run".to_owned(),
            (None, _) => "may have run, and is removed".to_owned(),
            (Some(names), _) if !names.is_empty() => {
                let names = Vec::from_iter(names.iter().map(|it| format!("`{it:.100}`")));
                format!("may have run, and now stores to other names ({})", names.join(", "))
            }
            (Some(_), other) => {
                format!("may have run, and is not the only edit: {} is another", self.place(other?))
            }
        })
    }

    fn moved_key(&self, edit: &Edit) -> Option<String> {
        let (migration, old) = (self.migration, &self.migration.programs.old);
        let all =
            migration.abandoned_keys.get_or_init(|| stored_keys::abandoned(migration, self.heaps));
        let may_have_run = |it: &&Store| {
            self.past.may_have_run(it.at)
                || it.has_other_value
                    && (is_built(old, it.at.routine) || self.build().may_have_run(it.at))
        };
        let at = all.iter().find(may_have_run)?.at;
        Some(format!(
            "line {} of the old {} may have run, and {} makes it store under another key",
            old.routine(at.routine).code.lines[at.pc as usize],
            old.module_of(at.routine).file,
            self.place(edit)
        ))
    }

    /// What the old top levels may have called.
    fn build(&self) -> &Past {
        self.migration.build.get_or_init(|| Past::of_build(self.heaps[0]))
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
            (Kind::Import(name), _, None) => {
                function_around(edit).is_none() || !self.is_uncovered(edit, name)
            }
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

    /// Whether a function that no longer imports this name finds something else by it.
    fn is_uncovered(&self, edit: &Edit, name: &str) -> bool {
        let programs @ Programs { new, .. } = &self.migration.programs;
        let global = programs.module(edit.module).and_then(|it| new.global(it, name));
        global.is_some_and(|it| !it.is_unbound()) || new.public_builtin(name).is_some()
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
            Some(function) => routine_of(
                &self.migration.programs.old,
                edit.module,
                &function.kind,
                &function.lines,
            )
            .is_some_and(|it| {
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
            return may_have_come_to(&self.migration.programs.old, edit, at, self.past);
        }
        let Statement { kind, lines, stores, .. } = edit.statement();
        let class = edit.within.iter().rev().find_map(|it| match &it.kind {
            Kind::Class(name) => Some(name),
            _ => None,
        });
        let old = &self.migration.programs.old;
        // The agent itself has run the top level of a late module.
        let is_late = old.global(edit.module, "__name__").is_none_or(Value::is_unbound);
        self.agent.has_started(edit.module)
            && match (kind, class) {
                _ if is_late => true,
                (Kind::Function(name), _) => {
                    let routine =
                        edit.old.as_ref().and_then(|_| routine_of(old, edit.module, kind, lines));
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
}

/// The names that only one version stores to, or `None` if there is only one version. A method that is called for its
/// effect is taken to store to its receiver.
fn changed_stores(edit: &Edit) -> Option<BTreeSet<String>> {
    let (old, new) = edit.old.as_ref().zip(edit.new.as_ref())?;
    let mut names = &old.stores ^ &new.stores;
    if old.kind != new.kind {
        names.extend([old, new].into_iter().filter_map(|it| match &it.kind {
            Kind::Function(name) | Kind::Class(name) => Some(name.clone()),
            _ => None,
        }));
    }
    if let (Kind::MethodCall(was), Kind::MethodCall(is)) = (&old.kind, &new.kind)
        && was != is
    {
        names.extend([was.clone(), is.clone()]);
    }
    Some(names)
}
