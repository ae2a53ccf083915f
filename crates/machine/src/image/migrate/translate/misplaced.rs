//! Checking that what the agent may have stored is where the new code will look for it, and is not taken for a first value.

use super::super::accesses::{Kind, Name, Target};
use super::super::anatomy::{is_programs, owner, values_in};
use super::super::past::Past;
use super::super::renamings::Renaming;
use super::super::{Mismatch, Programs, Result};
use super::Translator;
use crate::heap::{Dict, Id, Object};
use crate::program::RoutineId;
use crate::value::Value;

/// A longer start or end of a key is not taken for a piece of an f-string.
const PIECE_BYTES_MAX: usize = 64;

impl Translator<'_> {
    pub(super) fn past(&self) -> &Past {
        self.past.get_or_init(|| Past::of(self.source))
    }

    pub(super) fn renamings(&self, name: Name, scope: Option<RoutineId>) -> Vec<&Renaming> {
        self.migration.renamings.of(name, scope, || self.past())
    }

    /// Those that may have left something in this value. No `append` can have run on a number or a set.
    pub(super) fn renamings_of(
        &self,
        held: Value,
        name: Name,
        scope: Option<RoutineId>,
    ) -> Vec<&Renaming> {
        let mut all = self.renamings(name, scope);
        all.retain(|it| match (it.method.as_deref(), self.source.heap.peek(held)) {
            (Some("append" | "extend" | "insert"), Some(Object::Dict(_) | Object::Set(_))) => false,
            (Some("add"), Some(Object::Dict(_) | Object::List(_))) => false,
            (Some("update"), Some(Object::List(_))) => false,
            (Some(_), None) => held.is_unbound() || !held.is_immediate_data(),
            _ => true,
        });
        all
    }

    /// Whether the new code may keep under another name what the agent has kept under this global. Another name for
    /// `partner`, which is what the global's object has become, is as good.
    pub(super) fn is_renamed(&self, slot: u32, partner: Option<Id>) -> bool {
        let Programs { old, new } = self.programs;
        let (module, name) = old.owner_of_global(slot);
        let is_alias = |other: &str| {
            let mut slots = new.modules.iter().filter_map(|it| it.globals.get(other));
            other != name
                && partner.is_some_and(|id| {
                    slots.any(|it| new.globals[*it as usize] == Value::object(id))
                })
        };
        is_programs(old, module)
            && self.renamings((Kind::Global, name), None).iter().any(|it| !is_alias(&it.to))
    }

    pub(super) fn check_keys(&self, table: &Dict, keys: impl Iterator<Item = Value>) -> Result<()> {
        if !self.migration.renamings.has_keys() {
            return Ok(());
        }
        let heap = &self.source.heap;
        let parts = keys.flat_map(|key| match heap.peek(key) {
            Some(tuple @ Object::Tuple(_)) => values_in(tuple),
            _ => vec![key],
        });
        for part in parts {
            let Ok(key) = heap.str(&part) else { continue };
            let held = heap.lookup_str(table, key).ok().flatten().unwrap_or(Value::UNBOUND);
            let renamings =
                pieces(key).flat_map(|it| self.renamings_of(held, (Kind::Key, it), None));
            let lacks = |name: &str| !matches!(heap.lookup_str(table, name), Ok(Some(_)));
            if let Some(Renaming { to, .. }) = { renamings }.find(|it| it.is_write || lacks(&it.to))
            {
                return Err(Mismatch(format!(
                    "it holds the key `{key:.100}`, for which the new code may use `{to:.100}`"
                )));
            }
        }
        Ok(())
    }

    /// An image does not show that a global was given back its first value, which the new first value must then not replace.
    pub(super) fn check_first_values(&mut self) -> Result<()> {
        let Programs { old, new } = self.programs;
        for (slot, &first) in (0..).zip(&old.globals) {
            let (module, name) = old.owner_of_global(slot);
            if is_programs(old, module)
                && !first.is_unbound()
                && !name.ends_with("__")
                && self.source.heap.global(slot) == first
                && let Some(kept) = self.programs.global(slot)
                && self.built[0].of(first) != self.built[1].of(new.globals[kept as usize])
                && let Some(line) = self.line_that_may_assign(first, |target| match target {
                    Target::Global(it) => *it == slot,
                    Target::Attribute(it) => it == name && module != old.main,
                    Target::Item { .. } => false,
                })
            {
                return Err(Mismatch(format!(
                    "it may have assigned `{name}` ({line}), to which the new code gives another first value"
                )));
            }
        }
        Ok(())
    }

    /// The same for an entry of a top-level object that the agent has written to.
    pub(super) fn check_first_entry(&self, table: Id, (key, first): (Value, Value)) -> Result<()> {
        let (old, heap) = (&self.programs.old, self.heaps[0]);
        let has_attributes = self.migration.instances.contains_key(&table)
            || matches!(old.objects[table.index()], Object::Class(_));
        let could_be = |container: Value| match heap.peek(container) {
            Some(Object::Instance(it)) => it.payload == Value::object(table),
            other => other.is_none() || container == Value::object(table),
        };
        let hits = |target: &Target| match *target {
            Target::Global(_) => false,
            Target::Attribute(ref name) => {
                has_attributes && heap.str(&key).is_ok_and(|it| it == name)
            }
            Target::Item { key: fixed, container } => {
                !has_attributes
                    && fixed.is_none_or(|it| self.are_equal(it, key))
                    && container.is_none_or(could_be)
            }
        };
        let line =
            is_programs(old, owner(old, table)).then(|| self.line_that_may_assign(first, hits));
        let Some(line) = line.flatten() else { return Ok(()) };
        let name = self.describe_entry(table, Some(key));
        Err(Mismatch(format!(
            "it may have assigned {name} in {line}, and the new code changes that too"
        )))
    }

    fn line_that_may_assign(&self, value: Value, hits: impl Fn(&Target) -> bool) -> Option<String> {
        let mut all = self.migration.assignments().iter().filter(|it| hits(&it.target));
        let found = all.find(|it| {
            it.value.is_none_or(|it| self.are_equal(it, value)) && self.past().may_have_run(it.at)
        })?;
        let (old, at) = (&self.programs.old, found.at);
        Some(format!(
            "{}, line {}",
            old.module_of(at.routine).file,
            old.routine(at.routine).code.lines[at.pc as usize]
        ))
    }

    /// For two values of the old program.
    fn are_equal(&self, one: Value, other: Value) -> bool {
        let [mut digests, _] = self.migration.digests(self.heaps);
        digests.of(one) == digests.of(other)
    }
}

/// The key, and each start and end of it that reaches to a punctuation mark, as `qty/` does in `qty/bolts`.
fn pieces(key: &str) -> impl Iterator<Item = &str> {
    let marks = key.match_indices(|it: char| !it.is_alphanumeric());
    let pieces = marks.flat_map(|(at, mark)| [&key[..at + mark.len()], &key[at..]]);
    pieces.filter(|it| it.len() <= PIECE_BYTES_MAX).chain([key])
}
