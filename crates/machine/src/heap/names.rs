//! Lasting names: how two agents of a launch agree that they mean the same object.
//!
//! A frozen object has the same address in every agent, and needs no other name. These get one:
//!
//! - the classes, functions and instances that the top level of a late module makes, by where in the module they are;
//! - any other class that an agent makes, and a time zone, by a number that is used only once in the launch;
//! - a message's copy of a frozen instance that the sender has changed, by the address of the original.
//!
//! A message holds a copy of such an object together with its name. `image::arrival` lets the receiver use its own.
//! Where that would lose a change of the sender's, the copy stays, and may become an *alias*: it keeps its own
//! contents, but counts as its original for `hash`, and for `is`, `==` and `id` as far as `aliases.rs` allows.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use twox_hash::XxHash3_64;

use super::{Heap, Id, Object, Region};
use crate::error::Result;
use crate::program::ModuleId;
use crate::value::Value;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Name {
    pub maker: Maker,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Maker {
    Agent,
    /// The number is the index of a frozen object.
    Build,
    /// The top level of this late module. What it names is never collected.
    Module(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Named {
    pub name: Name,
    /// Whether it is this agent's own object of that name, rather than a copy of another agent's.
    pub is_own: bool,
    /// Whether the receiver of a copy uses its own object only if that has the same contents.
    pub is_data: bool,
    /// For a copy, how new it is: see `versions`. For the agent's own data of a late module, the digest of what the
    /// top level left in it. It is 0 if neither is known.
    pub version: u64,
}

impl Named {
    pub fn own(name: Name, is_data: bool) -> Named {
        Named { name, is_own: true, is_data, version: 0 }
    }
}

impl Name {
    pub fn new(maker: Maker, text: &[u8], number: u64) -> Name {
        Name { maker, number: XxHash3_64::oneshot_with_seed(number, text) }
    }

    pub fn of_frozen(object: Id) -> Name {
        Name { maker: Maker::Build, number: object.index() as u64 }
    }

    fn of_part(self, position: u64) -> Name {
        Name::new(self.maker, &position.to_le_bytes(), self.number)
    }
}

impl Heap {
    pub fn named(&self, object: Id) -> Option<Named> {
        if object.region() == Region::Frozen {
            return Some(Named::own(Name::of_frozen(object), true));
        }
        self.identities.borrow().names.get(&object).copied()
    }

    pub fn set_name(&mut self, object: Id, named: Named) {
        self.identities.get_mut().names.insert(object, named);
    }

    /// The object of which this is an alias, or else the value itself.
    #[inline]
    pub fn original(&self, value: Value) -> Value {
        let Some(id) = value.as_object() else { return value };
        self.identities.borrow().originals.get(&id).copied().map_or(value, Value::object)
    }

    /// Names what the globals of a late module reach, once its top level has run. Returns what it has named.
    ///
    /// A top level that makes other agents does so before each too, and `fork` counts those. Whatever is in the list
    /// `passing` leaves it, and loses its name, if the globals no longer reach it. Such a name is never used again.
    pub fn name_top_level(
        &mut self,
        module: ModuleId,
        fork: Option<u64>,
        passing: Value,
    ) -> Result<Vec<Value>> {
        let (program, maker) = (self.program.clone(), Maker::Module(module.0));
        let global = |slot: u32| {
            let name = Name::new(maker, program.global_names[slot as usize].as_bytes(), 0);
            (self.global(slot), name, true)
        };
        let mut waiting = VecDeque::from_iter(program.module(module).slots.clone().map(global));
        // The last slot has the dict of the other globals. Their positions there may differ between agents.
        if let Some((others, ..)) = waiting.pop_back().filter(|it| !it.0.is_unbound()) {
            for (name, value) in self.dict(others)?.iter() {
                waiting.push_back((value, Name::new(maker, self.str(&name)?.as_bytes(), 0), false));
            }
        }
        let (mut seen, mut named) = (HashSet::default(), Vec::new());
        let mut listed = Vec::new();
        // An object is the same everywhere if a global or a class holds it. Its position in a list may mean nothing.
        while let Some((value, mut name, is_declared)) = waiting.pop_front() {
            self.charge(1)?;
            let Some(id) = value.as_object().filter(|id| id.region() != Region::Frozen) else {
                continue;
            };
            let (object, earlier) = (self.get_or_tombstone(id)?, self.named(id));
            if !seen.insert(id) || earlier.is_some_and(|it| it.name.maker != maker) {
                continue;
            }
            name = earlier.map_or(name, |it| it.name);
            let new = match object {
                _ if earlier.is_some() => None,
                Object::Function(function) => {
                    let name = name.of_part(function.routine.0.into());
                    listed.extend((!is_declared).then_some(id));
                    Some(Named::own(name, !is_declared))
                }
                // A function under `functools.cache` is a function like any other, whatever it has cached.
                Object::Instance(it)
                    if is_declared
                        && !self.lacks(it.class, const { Value::name("__is_cache__") }) =>
                {
                    Some(Named::own(name, false))
                }
                Object::Instance(it) if !self.is_container(it) => {
                    listed.extend((!is_declared).then_some(id));
                    Some(Named::own(name, true))
                }
                // It is never the receiver's own. The name only shows that it is module state, and does not move.
                Object::Generator(_) if fork.is_none() => {
                    Some(Named { is_own: false, ..Named::own(name, true) })
                }
                _ => None,
            };
            let (mut position, is_class) = (0, matches!(object, Object::Class(_)));
            object.for_each_value(|part| {
                position += 1;
                if part.as_object().is_some() {
                    waiting.push_back((part, name.of_part(position), is_class));
                }
            });
            self.charge(position as usize)?;
            named.extend(new.map(|new| (id, new)));
        }
        // So such an object is named by all that it holds, as well as by its position.
        let is_older =
            |id| self.identities.borrow().names.contains_key(&id) || program.is_changeable(id);
        let (wholes, listed) = (self.digests(&listed, is_older)?, HashSet::from_iter(listed));
        let dropped = self.items(passing)?.iter().filter_map(|it| it.as_object());
        for id in Vec::from_iter(dropped.filter(|id| !seen.contains(id))) {
            self.identities.get_mut().names.remove(&id);
        }
        self.list_mut(passing)?.retain(|it| it.as_object().is_some_and(|id| seen.contains(&id)));
        let names = self.identities.get_mut().names.values();
        let taken = names.filter(|it| it.is_own && it.name.maker == maker).map(|it| it.name);
        let taken = HashSet::from_iter(taken);
        for (id, mut new) in named.iter().copied() {
            if listed.contains(&id) {
                new.name = new.name.of_part(wholes[&id].number);
            }
            if let Some(fork @ 1..) = fork {
                new.name = new.name.of_part(!fork);
            }
            // A global may have held another object at the first fork.
            while taken.contains(&new.name) {
                new.name = new.name.of_part(u64::MAX);
            }
            self.set_name(id, new);
        }
        Ok(named.into_iter().map(|(id, _)| Value::object(id)).collect())
    }

    /// The agent's own objects that have these names. It is free of charge, because the work depends on garbage.
    pub fn find_named(&self, names: &HashSet<Name>, stack: &[Value]) -> Result<HashMap<Name, Id>> {
        let (mut found, mut perhaps_garbage) = (HashMap::default(), HashMap::default());
        for name in names.iter().filter(|name| name.maker == Maker::Build) {
            let frozen = Id::frozen(name.number as usize);
            found.extend(self.program.is_changeable(frozen).then_some((*name, frozen)));
        }
        for (id, Named { name, is_own, .. }) in &self.identities.borrow().names {
            match name.maker {
                _ if !is_own || !names.contains(name) => {}
                Maker::Agent => drop(perhaps_garbage.insert(*id, *name)),
                Maker::Build | Maker::Module(_) => drop(found.insert(*name, *id)),
            }
        }
        // An agent must not be able to tell whether garbage has been collected, so only a live object counts.
        if !perhaps_garbage.is_empty() {
            let mut garbage = perhaps_garbage.keys().copied().collect();
            self.remove_reached(&mut garbage, stack)?;
            let live = perhaps_garbage.into_iter().filter(|(id, _)| !garbage.contains(id));
            found.extend(live.map(|(id, name)| (name, id)));
        }
        found.retain(|_, id| self.get(*id).is_ok());
        Ok(found)
    }
}
