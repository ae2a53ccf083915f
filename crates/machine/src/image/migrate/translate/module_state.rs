//! Carrying over what an agent has changed of the globals and the frozen objects.
//!
//! There are three versions of each: what the old top levels left, what the agent has made of that, and what the new top
//! levels leave. Globals, attributes and keys are merged one by one. No change of either side is dropped in silence.

use foldhash::HashMap;

use super::super::anatomy::{has_identity, is_programs, owner, values_in};
use super::super::assignments::Effect;
use super::super::caches::settings_of;
use super::super::{Mismatch, Programs, Result};
use super::Translator;
use crate::bytecode::OTHER_GLOBALS;
use crate::heap::{Changed, Dict, Id, Object, Region};
use crate::value::Value;

/// A value of a merged object.
#[derive(Clone, Copy)]
enum Part {
    Agents(Value),
    New(Value),
}

/// What a changed object is to hold.
enum Merged {
    Agents,
    Items(Vec<Part>),
    Entries(Vec<[Part; 2]>),
}

/// Each entry with the digest of its key.
type Keyed = Vec<(u64, (Value, Value))>;

impl Translator<'_> {
    pub(super) fn module_state(&mut self) -> Result<()> {
        let (mut globals, mut objects) = (Vec::new(), Vec::new());
        let changes = self.source.heap.changes();
        if !changes.is_empty() {
            self.check_late_imports()?;
        }
        // Merging may find partners for the agent's own objects, so nothing is copied until all is merged.
        for (changed, value) in changes {
            match changed {
                Changed::Global(slot) => {
                    globals.extend(self.changed_global(slot, value)?.zip(Some(value)))
                }
                Changed::Object(id) => {
                    if let Some(new) = self.changed_object(id)? {
                        objects.push((new, value, self.merge(id, new)?));
                    }
                }
            }
        }
        self.check_first_values()?;
        let mut changes = Vec::new();
        for (slot, value) in globals {
            changes.extend([Value::int(slot.into()), self.value(value)?]);
        }
        for (new, copy, merged) in objects {
            changes.extend([Value::object(new), self.build(new, copy, merged)?]);
        }
        Ok(self.target.heap.adopt_changes(&changes)?)
    }

    /// The new slot of a global that the agent has assigned, or `None` if the new code has no use for it.
    fn changed_global(&mut self, slot: u32, value: Value) -> Result<Option<u32>> {
        let programs @ Programs { old, new } = self.programs;
        let (module, name) = old.owner_of_global(slot);
        let refuse = |name: &str, reason: &str| {
            Err(Mismatch(format!(
                "it has assigned `{name}` ({}), {reason}",
                old.module(module).file
            )))
        };
        let Some(new_slot) = programs.global(slot) else { return Ok(None) };
        if name == OTHER_GLOBALS {
            let slots = &new.module(new.owner_of_global(new_slot).0).globals;
            for key in self.source.heap.dict(value)?.keys() {
                let name = self.source.heap.str(&key)?;
                if slots.contains_key(name) {
                    return refuse(name, "which only the new version of that file names");
                }
            }
        }
        let (was, is) = (old.globals[slot as usize], new.globals[new_slot as usize]);
        if !was.is_unbound() && self.built[0].of(was) != self.built[1].of(is) {
            return refuse(name, "to which the new code gives another first value");
        }
        Ok(Some(new_slot))
    }

    /// The partner of an object that the agent has changed, or `None` if the change is of no use to the new code.
    fn changed_object(&mut self, id: Id) -> Result<Option<Id>> {
        let (migration, old) = (self.migration, &self.programs.old);
        let (partner, module) = (migration.counterparts.get(id), owner(old, id));
        let instance = migration.instances.get(&id).copied();
        let is_unused = || {
            !is_programs(old, module) && self.programs.module(module).is_none()
                || instance.is_some_and(|it| !has_identity(&self.source.heap, it))
        };
        if migration.caches.contains(&id) || partner.is_none() && is_unused() {
            return Ok(None);
        }
        if let Some(instance) = instance
            && let Object::Instance(instance) = self.source.heap.get(instance)?
        {
            self.check_library_fields(instance)?;
            self.check_attributes(instance)?;
        }
        partner.map(Some).ok_or_else(|| {
            let name = migration.counterparts.describe(self.programs, id);
            Mismatch(format!("it has changed {name}, and the new code has nothing that is clearly the same object"))
        })
    }

    fn conflict(&self, id: Id, key: Option<Value>) -> Mismatch {
        Mismatch(format!("both it and the new code have changed {}", self.describe_entry(id, key)))
    }

    pub(super) fn describe_entry(&self, id: Id, key: Option<Value>) -> String {
        let name = self.migration.counterparts.describe(self.programs, id);
        let key = key.as_ref().and_then(|key| self.source.heap.str(key).ok());
        let key = key.map(|key| format!("`{key:.100}` in ")).unwrap_or_default();
        key + &name
    }

    fn merge(&mut self, id: Id, partner: Id) -> Result<Merged> {
        let Programs { old, new } = self.programs;
        let versions = (
            &old.objects[id.index()],
            self.source.heap.get_or_tombstone(id)?,
            &new.objects[partner.index()],
        );
        match versions {
            (Object::Class(was), Object::Class(own), Object::Class(is)) => {
                if (was.name, was.qualified_name, was.base)
                    != (own.name, own.qualified_name, own.base)
                {
                    return Err(self.conflict(id, None));
                }
                self.merge_tables(id, [&was.attributes, &own.attributes, &is.attributes])
            }
            _ if self.built[0].of_contents(id) == self.built[1].of_contents(partner) => {
                Ok(Merged::Agents)
            }
            (Object::Dict(was), Object::Dict(own), Object::Dict(is))
            | (Object::Set(was), Object::Set(own), Object::Set(is)) => {
                self.merge_tables(id, [was, own, is])
            }
            // The library's lists are registries and counters, which any new import may add to. One of a single item may
            // be a setting, as is that of `csv.field_size_limit`.
            (Object::List(was), Object::List(own), Object::List(is))
                if !is_programs(old, owner(old, id)) =>
            {
                let is_setting = [was, own, is].iter().all(|it| it.len() == 1);
                Ok(own.strip_prefix(&was[..]).filter(|_| !is_setting).map_or(
                    Merged::Agents,
                    |added| {
                        let added = added.iter().copied().map(Part::Agents);
                        Merged::Items(is.iter().copied().map(Part::New).chain(added).collect())
                    },
                ))
            }
            _ => Err(self.conflict(id, None)),
        }
    }

    fn merge_tables(&mut self, id: Id, [was, own, is]: [&Dict; 3]) -> Result<Merged> {
        let keyed = |digests: Vec<u64>, table: &Dict| {
            Keyed::from_iter(digests.into_iter().zip(table.iter()))
        };
        let was = keyed(self.built[0].of_each(was.keys()), was);
        let own = keyed(self.held.of_each(own.keys()), own);
        let is = keyed(self.built[1].of_each(is.keys()), is);
        let [old_keys, own_keys, new_keys] =
            [&was, &own, &is].map(|it| Vec::from_iter(it.iter().map(|it| it.0)));
        let old = &self.programs.old;
        // After a `clear` or a `popitem`, nobody can tell whether the new keys would have gone too.
        if old_keys != new_keys
            && !own_keys.starts_with(&old_keys)
            && is_programs(old, owner(old, id))
            && !matches!(old.objects[id.index()], Object::Class(_))
        {
            return Err(self.conflict(id, None));
        }
        let [in_old, in_own, in_new] =
            [&was, &own, &is].map(|it| HashMap::from_iter(it.iter().copied()));
        for (digest, (key, value)) in &was {
            let (own, new) = (in_own.get(digest).map(|it| it.1), in_new.get(digest).map(|it| it.1));
            if own.or(new).is_some()
                && new.map(|it| self.built[1].of(it)) != Some(self.built[0].of(*value))
            {
                if own != Some(*value) {
                    return Err(self.conflict(id, Some(*key)));
                }
                self.check_first_entry(id, (*key, *value), new.is_some())?;
            }
        }
        let is_new = |it: &u64| !in_old.contains_key(it) && !in_own.contains_key(it);
        self.check_changed_keys(
            id,
            Effect::Removes,
            &new_keys.iter().copied().filter(is_new).collect(),
        )?;
        let mut entries = Vec::new();
        for (digest, (key, value)) in is {
            let value = match (in_old.get(&digest), in_own.get(&digest)) {
                (Some(_), None) => continue,
                (Some(was), Some(own)) if was.1 != own.1 => Part::Agents(own.1),
                (None, Some(own)) if self.held.of(own.1) == self.built[1].of(value) => {
                    self.identify(own.1, value);
                    Part::New(value)
                }
                (None, Some(own)) if self.only_declares(id, value, own.1) => Part::Agents(own.1),
                (None, Some(own)) => return Err(self.conflict(id, Some(own.0))),
                _ => Part::New(value),
            };
            entries.push((digest, [Part::New(key), value]));
        }
        let added =
            own.iter().filter(|it| !in_old.contains_key(&it.0) && !in_new.contains_key(&it.0));
        let as_added = |(key, value): (Value, Value)| [key, value].map(Part::Agents);
        Ok(Merged::Entries(if old_keys == new_keys {
            let merged = HashMap::from_iter(entries);
            own.iter()
                .map(|(digest, entry)| merged.get(digest).copied().unwrap_or(as_added(*entry)))
                .collect()
        } else {
            entries.into_iter().map(|it| it.1).chain(added.map(|it| as_added(it.1))).collect()
        }))
    }

    /// Whether the new top level only gives a first value to a key of this table that the agent has added by itself.
    fn only_declares(&mut self, table: Id, new: Value, own: Value) -> bool {
        let old = &self.programs.old;
        let settings = settings_of(&self.source.heap, own).zip(settings_of(self.heaps[1], new));
        let settings = settings.filter(|_| !is_programs(old, owner(old, table)));
        [Value::NONE, Value::int(0), Value::float(0.0)].contains(&new)
            || settings
                .is_some_and(|(own, new)| self.held.of_each(own) == self.built[1].of_each(new))
    }

    /// Lets what the new top level has made stand for an equal thing of the agent's, part for part.
    fn identify(&mut self, own: Value, new: Value) {
        let mut waiting = vec![(own, new)];
        while let Some((own, new)) = waiting.pop() {
            if let Some((id, partner)) = own.as_object().zip(new.as_object())
                && let Some((own, new)) = self.source.heap.peek(own).zip(self.target.heap.peek(new))
                && id.region() != Region::Frozen
                && self.objects.insert(id, partner).is_none()
            {
                waiting.extend(values_in(own).into_iter().zip(values_in(new)));
            }
        }
    }

    /// Makes the agent's copy of the new object.
    fn build(&mut self, new: Id, copy: Value, merged: Merged) -> Result<Value> {
        let built = &self.programs.new.objects[new.index()];
        let mut value = |part| match part {
            Part::Agents(value) => self.value(value),
            Part::New(value) => Ok(value),
        };
        let object = match merged {
            Merged::Agents => return self.value(copy),
            Merged::Items(items) => {
                Object::List(items.into_iter().map(value).collect::<Result<_>>()?)
            }
            Merged::Entries(entries) => {
                let entries = entries.into_iter().map(|[key, it]| Ok((value(key)?, value(it)?)));
                let table = Dict::from_entries(entries.collect::<Result<_>>()?);
                match built {
                    Object::Class(class) => {
                        let mut class = class.clone();
                        class.attributes = table;
                        Object::Class(class)
                    }
                    Object::Set(_) => Object::Set(table),
                    _ => Object::Dict(table),
                }
            }
        };
        let is_table = matches!(object, Object::Dict(_) | Object::Set(_));
        let merged = self.target.heap.allocate(object)?;
        self.tables.extend(is_table.then_some(merged));
        Ok(merged)
    }
}
