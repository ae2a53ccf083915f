//! Checking that what the agent may have stored is where the new code will look for it.

use super::super::accesses::{Kind, Name};
use super::super::anatomy::{is_programs, values_in};
use super::super::past::Past;
use super::super::renamings::Renaming;
use super::super::renumberings::{Renumbering, label};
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

    pub(super) fn check_numbers(&self) -> Result<()> {
        let (old, heap) = (&self.programs.old, &self.source.heap);
        let has = |id: &Id, key: &str| match heap.peek(Value::object(*id)) {
            Some(Object::Dict(it)) => it.keys().any(|it| label(heap, it).as_deref() == Some(key)),
            _ => heap
                .items(Value::object(*id))
                .is_ok_and(|it| key.parse().is_ok_and(|at: usize| at < it.len())),
        };
        let stored = self.migration.renumberings.iter().find(|it| {
            self.past().may_have_run(it.at)
                && self.objects.keys().chain(&self.copies).any(|id| has(id, &it.from))
        });
        let Some(Renumbering { at, from, to }) = stored else { return Ok(()) };
        Err(Mismatch(format!(
            "it may have stored something under the index or key {from} ({}, line {}), for which the new code uses {to}",
            old.module_of(at.routine).file,
            old.routine(at.routine).code.lines[at.pc as usize]
        )))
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
}

/// The key, and each start and end of it that reaches to a punctuation mark, as `qty/` does in `qty/bolts`.
fn pieces(key: &str) -> impl Iterator<Item = &str> {
    let marks = key.match_indices(|it: char| !it.is_alphanumeric());
    let pieces = marks.flat_map(|(at, mark)| [&key[..at + mark.len()], &key[at..]]);
    pieces.filter(|it| it.len() <= PIECE_BYTES_MAX).chain([key])
}
