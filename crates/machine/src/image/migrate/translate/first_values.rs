//! Checking that a new first value replaces nothing that the agent has chosen.
//!
//! An image shows which top-level objects an agent has written to, but not that it has stored a first value again.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use super::super::anatomy::{
    ancestors, has_identity, inherits, is_programs, library_payload, owner, values_in,
};
use super::super::assignments::{Assignment, Assignments, Effect, Part, Target};
use super::super::names::{assigned_to_self, own_functions};
use super::super::{Mismatch, Programs, Result};
use super::Translator;
use crate::heap::{Changed, Heap, Id, Object};
use crate::program::Program;
use crate::value::{Unpacked, Value};

/// The tables that the library's methods write to, each with a key if it is an instance's attributes.
pub type LibraryState = HashSet<(Id, Option<Value>)>;

impl<'a> Translator<'a> {
    pub(super) fn check_first_values(&mut self) -> Result<()> {
        let Programs { old, new } = self.programs;
        for (slot, &first) in (0..).zip(&old.globals) {
            let (module, name) = old.owner_of_global(slot);
            if first.is_unbound()
                || !is_programs(old, module)
                || name.ends_with("__")
                || self.source.heap.global(slot) != first
                || self.programs.global(slot).is_none_or(|kept| {
                    self.built[0].of(first) == self.built[1].of(new.globals[kept as usize])
                })
            {
                continue;
            }
            let (holder, is_installed) = (Value::module(module), !old.module(module).is_own);
            let hits = |it: &Assignment| match it.target {
                _ if it.effect != Effect::Assigns || !self.may_be(it.value, first) => false,
                Target::Global(it) => it == slot,
                Target::Entry { part, key, object } => {
                    part == Part::Attribute
                        && key.is_none_or(|it| self.heaps[0].str(&it).is_ok_and(|it| it == name))
                        && object.map_or_else(|| self.has_leaked(holder), |it| it == holder)
                }
            };
            if let Some(line) = self.line_that_may_have_run(is_installed, hits) {
                return Err(Mismatch(format!(
                    "it may have assigned `{name}` ({line}), to which the new code gives another first value"
                )));
            }
        }
        self.check_untouched_tables()
    }

    /// To remove a key that is not there, or to add one that is, does not even count as writing to the table.
    fn check_untouched_tables(&mut self) -> Result<()> {
        let Programs { old, new } = self.programs;
        let named =
            self.assignments(false).flat_map(|it| &it.all).filter_map(|it| match it.target {
                Target::Entry { object, .. } if it.effect != Effect::Assigns => object?.as_object(),
                _ => None,
            });
        let mut tables = BTreeSet::from_iter(named.map(Changed::Object));
        self.source.heap.changes().iter().for_each(|it| _ = tables.remove(&it.0));
        for table in tables {
            if let Changed::Object(id) = table
                && let Some(partner) = self.migration.counterparts.get(id)
                && let Object::Dict(was) | Object::Set(was) = &old.objects[id.index()]
                && let Object::Dict(is) | Object::Set(is) = &new.objects[partner.index()]
            {
                let was = HashSet::from_iter(self.built[0].of_each(was.keys()));
                let is = HashSet::from_iter(self.built[1].of_each(is.keys()));
                self.check_changed_keys(id, Effect::Removes, &(&is - &was))?;
                self.check_changed_keys(id, Effect::Adds, &(&was - &is))?;
            }
        }
        Ok(())
    }

    /// For a key of a table that the agent has written to, and which it has as the old top levels left it.
    /// `first` is its value there, and `is_kept` is whether the new ones have it, with another value.
    pub(super) fn check_first_entry(
        &self,
        table: Id,
        (key, first): (Value, Value),
        is_kept: bool,
    ) -> Result<()> {
        let (heap, name) = (self.heaps[0], self.describe_entry(table, Some(key)));
        let state = self.migration.library_state.get_or_init(|| library_state(heap));
        // The library registers a logger or a class again whenever it needs to.
        let is_registration = !is_kept
            && [key, first]
                .iter()
                .any(|it| it.as_object().is_some_and(|it| has_identity(heap, it)));
        if !is_registration && [None, Some(key)].iter().any(|it| state.contains(&(table, *it))) {
            return Err(Mismatch(format!(
                "it may have assigned {name} by way of the library, and the new code changes that too"
            )));
        }
        let line = self.line_that_may_have_set(table, |it, fixed| {
            (it.effect == Effect::Assigns || it.effect == Effect::Adds && !is_kept)
                && self.may_be(fixed, key)
                && self.may_be(it.value, first)
        });
        line.map_or(Ok(()), |line| {
            Err(Mismatch(format!(
                "it may have assigned {name} in {line}, and the new code changes that too"
            )))
        })
    }

    /// `keys` are the digests of those that the new top levels add, or drop, and `undo` is what would reverse that.
    pub(super) fn check_changed_keys(
        &self,
        table: Id,
        undo: Effect,
        keys: &HashSet<u64>,
    ) -> Result<()> {
        let hits = |it: &Assignment, fixed: Option<Value>| {
            it.effect == undo && fixed.is_none_or(|it| keys.contains(&self.digest(it)))
        };
        let line = (!keys.is_empty()).then(|| self.line_that_may_have_set(table, hits));
        let Some(line) = line.flatten() else { return Ok(()) };
        let (done, new) =
            if undo == Effect::Adds { ("added", "drops from") } else { ("removed", "adds to") };
        Err(Mismatch(format!(
            "in {line}, it may have {done} a key that the new code {new} {}",
            self.describe_entry(table, None)
        )))
    }

    fn line_that_may_have_set(
        &self,
        table: Id,
        hits: impl Fn(&Assignment, Option<Value>) -> bool,
    ) -> Option<String> {
        let (old, whole) = (&self.programs.old, Value::object(table));
        let instance = self.migration.instances.get(&table).copied().map(Value::object);
        let is_class = matches!(old.objects[table.index()], Object::Class(_));
        let own_part = if instance.is_some() || is_class { Part::Attribute } else { Part::Item };
        let is_it = |object: Value| match self.heaps[0].peek(object) {
            Some(Object::Instance(it)) => [it.payload, it.attributes].contains(&whole),
            _ => object == whole,
        };
        // Any dict of the library's could be in a variable, but it is only by its name that a program writes to one.
        let may_be_any =
            || instance.is_some() || is_programs(old, owner(old, table)) && self.has_leaked(whole);
        self.line_that_may_have_run(true, |it| {
            matches!(it.target, Target::Entry { part, key, object }
                if part == own_part && object.map_or_else(may_be_any, is_it) && hits(it, key))
        })
    }

    /// Whether an op that does not name this module or table may have come to it.
    fn has_leaked(&self, value: Value) -> bool {
        let old = &self.programs.old;
        let is_own_module = matches!(value.unpack(), Unpacked::Module(it) if old.module(it).is_own);
        let leaks = self.assignments(!is_own_module).filter_map(|all| all.leaks.get(&value));
        self.migration.parts.get_or_init(|| parts_of_objects(old)).contains(&value)
            || leaks.flatten().any(|at| self.past().may_have_run(*at))
    }

    /// Those of the program's own files, and perhaps of its installed packages, which may take long to find.
    fn assignments(&self, with_installed: bool) -> impl Iterator<Item = &'a Assignments> + use<'a> {
        let (old, all) = (&self.programs.old, &self.migration.assignments);
        all.iter().zip([true, false]).take(1 + usize::from(with_installed)).map(
            |(known, is_own)| {
                let functions = own_functions(old).filter(|it| old.module_of(*it).is_own == is_own);
                known.get_or_init(|| Assignments::of(old, functions))
            },
        )
    }

    fn line_that_may_have_run(
        &self,
        with_installed: bool,
        hits: impl Fn(&Assignment) -> bool,
    ) -> Option<String> {
        let mut all = self.assignments(with_installed).flat_map(|it| &it.all);
        let at = all.find(|it| hits(it) && self.past().may_have_run(it.at))?.at;
        let old = &self.programs.old;
        let line = old.routine(at.routine).code.lines[at.pc as usize];
        Some(format!("{}, line {line}", old.module_of(at.routine).file))
    }

    /// Whether an operand of the old code may equal a value of the old top levels.
    fn may_be(&self, fixed: Option<Value>, value: Value) -> bool {
        fixed.is_none_or(|it| self.digest(it) == self.digest(value))
    }

    fn digest(&self, old: Value) -> u64 {
        let [mut digests, _] = self.migration.digests(self.heaps);
        digests.of(old)
    }
}

/// The objects and modules that a frozen object holds. The library only lists the program's modules.
fn parts_of_objects(program: &Program) -> HashSet<Value> {
    let mut parts = HashSet::default();
    for (index, object) in program.objects.iter().enumerate() {
        let payload = library_payload(program, Value::object(Id::frozen(index)));
        object.for_each_value(|part| match part.unpack() {
            _ if Some(part) == payload => {}
            Unpacked::Module(_) if !is_programs(program, owner(program, Id::frozen(index))) => {}
            Unpacked::Module(_) | Unpacked::Object(_) => {
                _ = parts.insert(library_payload(program, part).unwrap_or(part))
            }
            _ => {}
        });
    }
    parts
}

/// The attributes that the library's classes assign to their instances, and the containers that they keep there.
fn library_state(heap: &Heap) -> LibraryState {
    let (program, mut state, mut waiting) = (heap.program(), LibraryState::default(), Vec::new());
    let mut fields_by_class = HashMap::default();
    for object in &program.objects {
        let Object::Instance(instance) = object else { continue };
        let attributes = instance.attributes;
        let Some((id, Object::Dict(table))) = attributes.as_object().zip(heap.peek(attributes))
        else {
            continue;
        };
        let fields = fields_by_class.entry(instance.class).or_insert_with(|| {
            // A cache adds only what it lacks, and can add it again.
            if inherits(heap, instance.class, "_lru_cache_wrapper") {
                return HashSet::default();
            }
            let of_library = ancestors(heap, instance.class).filter(|it| {
                it.as_object().is_some_and(|it| !is_programs(program, owner(program, it)))
            });
            HashSet::from_iter(of_library.flat_map(|it| assigned_to_self(heap, it)))
        });
        for (name, value) in table.iter() {
            if heap.str(&name).is_ok_and(|it| fields.contains(it)) {
                state.insert((id, Some(name)));
                waiting.push(value);
            }
        }
    }
    while let Some(value) = waiting.pop() {
        use Object::{Dict, List, Set, Tuple};
        if let Some((id, it @ (Dict(_) | Set(_) | List(_) | Tuple(_)))) =
            value.as_object().zip(heap.peek(value))
            && state.insert((id, None))
        {
            waiting.extend(values_in(it));
        }
    }
    state
}
