//! Checking that a new class reads an old instance as it was meant, and that a class which the agent made is up to date.

use super::super::anatomy::{
    ancestors, attribute, class_name, is_programs, member_name, owner, tuple_fields,
};
use super::super::{Mismatch, OLDER_LIBRARY, Result};
use super::Translator;
use crate::heap::{Class, Id, Instance, Object, Region, Storage};
use crate::value::Value;

impl Translator<'_> {
    /// `None` for a class that the agent has made, or that is gone.
    pub(super) fn new_class(&self, old: Value) -> Option<Value> {
        self.migration.counterparts.get(old.as_object()?).map(Value::object)
    }

    pub(super) fn misfit(&self, instance: &Instance, reason: &str) -> Mismatch {
        let name = self.source.heap.class_name(instance.class).unwrap_or_default();
        Mismatch(format!("it holds an instance of `{name}`, {reason}"))
    }

    pub(super) fn instance(&mut self, id: Id, instance: &Instance) -> Result<Instance> {
        self.check_member(id, instance)?;
        self.check_library_fields(instance)?;
        self.check_attributes(instance)?;
        self.check_dataclass(id, instance)?;
        let (class, attributes) = (self.value(instance.class)?, self.value(instance.attributes)?);
        Ok(Instance { class, attributes, payload: self.payload(instance)? })
    }

    /// A member of an enum is never copied. A combination of flags is, if they have kept their values.
    fn check_member(&mut self, id: Id, instance: &Instance) -> Result<()> {
        let [old, new] = self.heaps;
        let Some(name) = member_name(&self.source.heap, Value::object(id)) else { return Ok(()) };
        let gone = || {
            Mismatch(format!("it holds `{name}`, which the new code lacks, or numbers differently"))
        };
        let Some(class) = self.new_class(instance.class) else { return Ok(()) };
        if id.region() == Region::Frozen {
            return Err(gone());
        }
        for flag in name.split(['.', '|']).skip(1) {
            let [was, is] = [(old, instance.class), (new, class)].map(|(heap, class)| {
                let members = heap.dict(heap.class_attribute(class, "_member_map_").ok()??).ok()?;
                attribute(heap, heap.lookup_str(members, flag).ok()??, "_value_")
            });
            if was.map(|it| self.built[0].of(it)) != is.map(|it| self.built[1].of(it)) {
                return Err(gone());
            }
        }
        Ok(())
    }

    /// The library's classes may keep their state in other attributes after an upgrade.
    pub(super) fn check_library_fields(&self, instance: &Instance) -> Result<()> {
        let (heap, changed) = (&self.source.heap, &self.migration.names.library_fields);
        let Some(Object::Dict(table)) =
            heap.peek(instance.attributes).filter(|_| !changed.is_empty())
        else {
            return Ok(());
        };
        let has = |name: &str| matches!(heap.lookup_str(table, name), Ok(Some(_)));
        for fields in ancestors(heap, instance.class).filter_map(|it| changed.get(&it.as_object()?))
        {
            let lacking = fields.needed.iter().find(|it| !has(it));
            if let Some(name) = lacking.or_else(|| fields.replaced.iter().find(|it| has(it))) {
                return Err(self.misfit(
                    instance,
                    &format!(
                        "whose fields differ in the new code's version of its library (`{name}`){OLDER_LIBRARY}"
                    ),
                ));
            }
        }
        Ok(())
    }

    /// The new class must find each attribute where the instance has it.
    pub(super) fn check_attributes(&self, instance: &Instance) -> Result<()> {
        let (heap, new) = (&self.source.heap, self.heaps[1]);
        let (Some(class), Some(Object::Dict(table))) =
            (self.new_class(instance.class), heap.peek(instance.attributes))
        else {
            return Ok(());
        };
        let old = &self.programs.old;
        if !instance.class.as_object().is_some_and(|it| is_programs(old, owner(old, it))) {
            return Ok(());
        }
        let beside = heap.dict_beside_slots(instance)?.and_then(|it| heap.dict(it).ok());
        let beside = beside.into_iter().flat_map(|it| it.keys()).map(|key| (key, true));
        for (key, is_beside) in table.keys().map(|key| (key, false)).chain(beside) {
            let Some(name) = heap.str(&key).ok().filter(|it| *it != "__dict__") else { continue };
            let is_slot = || {
                let found = new.class_attribute(class, name).ok().flatten();
                found.and_then(|it| attribute(new, it, "<slot>")).is_some()
            };
            let was_reachable =
                is_beside || heap.storage(instance.class, key)? != Storage::BesideSlots;
            if was_reachable && is_beside != (new.has_slots(class)? && !is_slot()) {
                return Err(self.misfit(
                    instance,
                    &format!("whose attribute `{name}` does not fit the new `__slots__`"),
                ));
            }
        }
        Ok(())
    }

    /// A named tuple may gain fields at its end, if they have defaults.
    fn payload(&mut self, instance: &Instance) -> Result<Value> {
        let ([old, new], heap) = (self.heaps, &self.source.heap);
        let Some(class) = self.new_class(instance.class) else {
            return self.value(instance.payload);
        };
        let (was, is) = (old.builtin_ancestor(instance.class)?, new.builtin_ancestor(class)?);
        if was != is && !(was.is_exception() && is.is_exception()) {
            return Err(self.misfit(
                instance,
                &format!("which now inherits from `{}`, not `{}`", is.name(), was.name()),
            ));
        }
        let (Some(Object::Tuple(items)), Some(was)) =
            (heap.peek(instance.payload), tuple_fields(old, instance.class))
        else {
            return self.value(instance.payload);
        };
        let is = tuple_fields(new, class).unwrap_or_default();
        if was == is {
            return self.value(instance.payload);
        }
        let default = |name: &&str| {
            let defaults = new.dict(new.class_attribute(class, "_field_defaults").ok()??).ok()?;
            new.lookup_str(defaults, name).ok()?
        };
        let added: Option<Vec<_>> =
            is.strip_prefix(&was[..]).and_then(|it| it.iter().map(default).collect());
        let added = added.ok_or_else(|| {
            self.misfit(
                instance,
                &format!("whose fields were ({}), and are now ({})", was.join(", "), is.join(", ")),
            )
        })?;
        let items = items.iter().map(|item| self.value(*item)).chain(added.into_iter().map(Ok));
        let tuple = Object::Tuple(items.collect::<Result<_>>()?);
        Ok(self.target.heap.allocate(tuple)?)
    }

    /// A `class` statement that the agent has run is not run again, so it must still say the same.
    pub(super) fn class(&mut self, id: Id, class: &mut Class) -> Result<()> {
        let (heap, new) = (&self.source.heap, self.heaps[1]);
        let (name, _) = class_name(heap, class);
        if id.region() == Region::Frozen {
            return Err(Mismatch(format!("it uses the class `{name}`, which the new code lacks")));
        }
        let has_other_bases = |base: Value| {
            let was = ancestors(heap, base).map(|it| self.new_class(it).unwrap_or(it));
            self.new_class(base).is_some_and(|base| !ancestors(new, base).eq(was))
        };
        if self.migration.names.changed_classes.contains(&name)
            || ancestors(heap, Value::object(id)).any(has_other_bases)
        {
            return Err(Mismatch(format!(
                "it has already defined the class `{name}`, of which the new code changes more than the bodies of methods"
            )));
        }
        (class.name, class.qualified_name) =
            (self.value(class.name)?, self.value(class.qualified_name)?);
        Ok(())
    }
}
