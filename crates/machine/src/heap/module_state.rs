//! Module state: what an agent has changed of the globals and objects that the top levels left.
//!
//! The program's own values are shared by all its agents and never change. The first time that an
//! agent changes a frozen object, it gets a shallow copy. The copy is an ordinary object of its heap,
//! so it is collected, saved and restored like any other, but no value ever holds the copy's address.
//! Values go on holding the frozen address, which the heap redirects. So identity is not affected.

use std::cell::OnceCell;

use foldhash::{HashMap, HashSet};

use super::{Heap, Id, Instance, Object, Region};
use crate::bytecode::Origin;
use crate::error::{Result, fault};
use crate::program::Program;
use crate::value::Value;

pub(super) struct ModuleState {
    /// Every global of the program, or nothing until the first assignment to one.
    globals: Vec<Value>,
    /// The address of the agent's copy of each frozen object that it has changed.
    copies: HashMap<Id, Id>,
    /// The [`filter_bit`] of each object that has a copy, so that most others are known to have none at once.
    filter: [u64; FILTER_WORDS],
}

const FILTER_WORDS: usize = 16;

#[inline(always)]
fn filter_bit(frozen: Id) -> (usize, u64) {
    (frozen.index() / 64 % FILTER_WORDS, 1 << (frozen.index() % 64))
}

/// What an agent has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Changed {
    /// The global in this slot.
    Global(u32),
    /// This frozen object.
    Object(Id),
}

impl Default for ModuleState {
    fn default() -> ModuleState {
        ModuleState { globals: Vec::new(), copies: HashMap::default(), filter: [0; FILTER_WORDS] }
    }
}

impl ModuleState {
    /// The roots that it gives the collector.
    pub(super) fn roots(&self) -> impl Iterator<Item = Value> {
        self.globals.iter().copied().chain(self.copies.values().copied().map(Value::object))
    }

    #[inline]
    pub(super) fn copy_of(&self, frozen: Id) -> Option<Id> {
        if self.may_have_copy(frozen) { self.copies.get(&frozen).copied() } else { None }
    }

    #[inline(always)]
    pub(super) fn may_have_copy(&self, frozen: Id) -> bool {
        let (word, bit) = filter_bit(frozen);
        self.filter[word] & bit != 0
    }
}

impl Program {
    /// What the top levels left in a global slot. It is unbound for a module that has not been built.
    #[inline(always)]
    fn initial_global(&self, slot: usize) -> Value {
        self.globals.get(slot).copied().unwrap_or(Value::UNBOUND)
    }

    #[cold]
    #[inline(never)]
    fn fallback(&self, slot: u32) -> Option<Value> {
        self.fallbacks.get(slot as usize).copied().filter(|value| !value.is_unbound())
    }

    /// The frozen data that holds this frozen object. Classes and functions are not data.
    fn holders_of(&self, held: Id) -> impl Iterator<Item = Id> {
        let is_data = |id: &Id| match self.objects.get(id.index()) {
            None | Some(Object::Class(_) | Object::Function(_) | Object::Str { .. }) => false,
            Some(_) => true,
        };
        let pairs = self.holders.get_or_init(|| {
            let mut pairs = Vec::new();
            for holder in (0..self.objects.len()).map(Id::frozen).filter(is_data) {
                self.objects[holder.index()].for_each_value(|part| {
                    pairs.extend(part.as_object().filter(is_data).map(|held| (held, holder)));
                });
            }
            pairs.sort_unstable();
            pairs.dedup();
            pairs.into()
        });
        let from = &pairs[pairs.partition_point(|pair| pair.0 < held)..];
        from.iter().take_while(move |pair| pair.0 == held).map(|pair| pair.1)
    }

    /// Whether a change to this frozen object can be a change to an instance.
    pub(super) fn is_held_by_data(&self, id: Id) -> bool {
        matches!(self.objects.get(id.index()), Some(Object::Instance(_)))
            || self.holders_of(id).next().is_some()
    }

    /// Whether this is a frozen object of a kind that can change. Constants never are, so what the
    /// verifier has found out about them stays true.
    pub(crate) fn is_changeable(&self, id: Id) -> bool {
        use Object::*;
        id.region() == Region::Frozen
            && self.objects.get(id.index()).is_some_and(|object| {
                matches!(object, List(_) | Dict(_) | Set(_) | Iterator(_) | Cell(_) | Generator(_))
                    || matches!(object, Function(_) | Class(_) | Instance(_) | Exception(_))
                    || matches!(object, ByteArray(_) | MemoryView(_))
            })
    }
}

impl Heap {
    /// What a global slot holds, which may be nothing.
    #[inline(always)]
    pub fn global(&self, slot: u32) -> Value {
        match self.module_state.globals.get(slot as usize) {
            Some(value) => *value,
            None => self.program.initial_global(slot as usize),
        }
    }

    /// The same, or else the builtin of its name.
    #[inline(always)]
    pub fn global_or_builtin(&self, slot: u32) -> Option<Value> {
        let value = self.global(slot);
        if value.is_unbound() { self.program.fallback(slot) } else { Some(value) }
    }

    /// The same for a change, if the agent already has its own globals.
    #[inline(always)]
    pub fn peek_global_mut(&mut self, slot: u32) -> Option<&mut Value> {
        if self.identities.get_mut().generators.has_dormant_under(Changed::Global(slot)) {
            return None;
        }
        self.module_state.globals.get_mut(slot as usize)
    }

    /// Copying the globals is free of charge, because it is repeated after every restore.
    pub fn global_mut(&mut self, slot: u32) -> Result<&mut Value> {
        self.wake_under(Changed::Global(slot));
        let globals = &mut self.module_state.globals;
        // In a build, the program grows.
        if globals.len() < self.program.global_names.len() {
            globals
                .extend_from_slice(self.program.globals.get(globals.len()..).unwrap_or_default());
            globals.resize(self.program.global_names.len(), Value::UNBOUND);
        }
        globals.get_mut(slot as usize).ok_or_else(|| fault("there is no such global"))
    }

    /// The address of the agent's copy of a frozen object. The first call makes it, and pays for it.
    #[cold]
    pub(super) fn copy_on_write(&mut self, frozen: Id) -> Result<Id> {
        if let Some(copy) = self.module_state.copy_of(frozen) {
            return Ok(copy);
        }
        if !self.program.is_changeable(frozen) {
            return Err(fault("an immutable object cannot be changed"));
        }
        self.grow(self.program.objects[frozen.index()].size_bytes())?;
        let copy = self.store(self.program.objects[frozen.index()].clone());
        self.wake_under(Changed::Object(frozen));
        self.redirect(frozen, copy)
    }

    pub(super) fn has_changed(&self, part: Changed) -> bool {
        match part {
            Changed::Global(slot) => {
                self.global(slot) != self.program.initial_global(slot as usize)
            }
            Changed::Object(frozen) => self.module_state.copy_of(frozen).is_some(),
        }
    }

    fn redirect(&mut self, frozen: Id, copy: Value) -> Result<Id> {
        let copy = copy.as_object().filter(|id| id.region() != Region::Frozen);
        let Some(copy) = copy.filter(|_| self.program.is_changeable(frozen)) else {
            return Err(fault("module state has a copy that no agent could have made"));
        };
        if matches!(self.program.objects[frozen.index()], Object::Class(_)) {
            self.class_cache.stop_sharing();
        }
        let state = &mut self.module_state;
        state.copies.insert(frozen, copy);
        let (word, bit) = filter_bit(frozen);
        state.filter[word] |= bit;
        Ok(copy)
    }

    /// Each global that differs from the program's, with its value, and each frozen object that was
    /// changed, with its copy. They are sorted, so equal states give equal images.
    #[inline]
    pub fn changes(&self) -> Vec<(Changed, Value)> {
        let ModuleState { globals, copies, .. } = &self.module_state;
        if globals.is_empty() && copies.is_empty() {
            return Vec::new();
        }
        let globals = (0..).zip(globals);
        let globals = globals
            .filter(|(slot, value)| **value != self.program.initial_global(*slot as usize))
            .map(|(slot, value)| (Changed::Global(slot), *value));
        let copies = copies.iter().map(|(id, copy)| (Changed::Object(*id), Value::object(*copy)));
        let mut changes: Vec<_> = globals.chain(copies).collect();
        changes.sort_unstable_by_key(|(changed, _)| *changed);
        changes
    }

    /// [`Heap::changes`] as an image holds them: a slot's number or a frozen object, then its value.
    #[inline]
    pub fn changes_as_values(&self) -> Vec<Value> {
        let pair = |(changed, value)| match changed {
            Changed::Global(slot) => [Value::int(slot.into()), value],
            Changed::Object(frozen) => [Value::object(frozen), value],
        };
        self.changes().into_iter().flat_map(pair).collect()
    }

    /// Takes on the module state that [`Heap::changes_as_values`] gave. It checks every entry.
    #[cold]
    pub fn adopt_changes(&mut self, changes: &[Value]) -> Result<()> {
        let malformed = || fault("module state names something that the program does not have");
        let (pairs, []) = changes.as_chunks() else { return Err(malformed()) };
        if !self.changes().is_empty() {
            return Err(fault("only a new agent can be given module state"));
        }
        self.identities.get_mut().generators.has_built = false;
        for &[changed, value] in pairs {
            if let Some(frozen) = changed.as_object() {
                self.redirect(frozen, value)?;
            } else {
                let slot = changed.as_int().and_then(|slot| slot.try_into().ok());
                *self.global_mut(slot.ok_or_else(malformed)?)? = value;
            }
        }
        Ok(())
    }

    /// Whether a message must hold a copy of this frozen object. If not, the message only names it, and the
    /// receiver finds its own. That is right for a class, a function and an instance that is as the build left
    /// it, and makes no difference for what can neither change nor hold anything that can.
    pub fn is_sent_by_value(&self, frozen: Id, changed: &OnceCell<HashSet<Id>>) -> bool {
        use Object::*;
        match self.get_or_tombstone(frozen) {
            Ok(Complex(_) | SpelledFloat { .. }) => false,
            Ok(Str { .. } | Bytes(_) | BigInt(_) | Range(_) | WideRange(_) | Nan { .. }) => false,
            Ok(Function(_) | Class(_) | Property { .. } | StaticMethod(_) | ClassMethod(_)) => {
                false
            }
            Ok(Instance(instance)) => {
                self.is_container(instance)
                    || changed.get_or_init(|| self.changed_data()).contains(&frozen)
            }
            _ => true,
        }
    }

    /// Those of a message's objects that lie inside the unchanged frozen instances which it names. It must only name
    /// them too, or an iterator would arrive over a copy of the `deque` that arrives beside it.
    pub fn parts_among(&self, objects: &[Id], instances: &HashSet<Id>) -> Result<HashSet<Id>> {
        let can_change = |id: &Id| !self.changes_only_its_caches(Value::object(*id));
        let mut inside = Vec::from_iter(instances.iter().copied().filter(can_change));
        if inside.is_empty() {
            return Ok(HashSet::default());
        }
        // An instance may be far larger than the message, so the search starts from the parts.
        let mut waiting =
            Vec::from_iter(objects.iter().copied().filter(|id| id.region() == Region::Frozen));
        let (mut seen, mut held) =
            (HashSet::from_iter(waiting.clone()), HashMap::<Id, Vec<Id>>::default());
        while let Some(part) = waiting.pop() {
            for holder in self.program.holders_of(part) {
                self.charge(1)?;
                held.entry(holder).or_default().push(part);
                waiting.extend(seen.insert(holder).then_some(holder));
            }
        }
        let mut parts = HashSet::default();
        while let Some(holder) = inside.pop() {
            inside
                .extend(held.remove(&holder).into_iter().flatten().filter(|id| parts.insert(*id)));
        }
        Ok(parts)
    }

    /// The frozen objects that the agent has changed, and the frozen data from which any of them can be reached.
    fn changed_data(&self) -> HashSet<Id> {
        let mut waiting = Vec::from_iter(self.module_state.copies.keys().copied());
        let (mut seen, mut changed) = (HashSet::default(), HashSet::default());
        while let Some(id) = waiting.pop() {
            if seen.insert(id) && !self.changes_only_its_caches(Value::object(id)) {
                changed.insert(id);
                waiting.extend(self.program.holders_of(id));
            }
        }
        changed
    }

    /// True of an enum's member or a logger, and of a value of the library's that can be hashed, such as a date.
    pub fn changes_only_its_caches(&self, value: Value) -> bool {
        let Some(Object::Instance(instance)) = self.peek(value) else { return false };
        let attribute = |name| self.class_attribute(instance.class, name).ok().flatten();
        let is_library = |name: Value| {
            let module = self.str(&name).ok().and_then(|name| self.program.module_named(name));
            let module = module.map(|it| self.program.module(it));
            // A `UserString` can be hashed, and yet it can change.
            module.is_some_and(|it| it.origin != Origin::Program && it.name != "collections")
        };
        self.has_canonical_form(value)
            || attribute("__hash__").is_some_and(|method| method.as_object().is_some())
                && attribute("__module__").is_some_and(is_library)
                && !self.has_new_attribute(instance)
    }

    /// Whether the agent has set a public attribute of a frozen instance, other than by filling a `cached_property`.
    fn has_new_attribute(&self, instance: &Instance) -> bool {
        let Ok(Some(dict)) = self.instance_dict(instance) else { return false };
        let frozen = dict.as_object().filter(|id| self.module_state.copy_of(*id).is_some());
        let (Some(Object::Dict(first)), Ok(now)) =
            (frozen.and_then(|id| self.program.objects.get(id.index())), self.dict(dict))
        else {
            return false;
        };
        let is_public = |name: &str| {
            !name.starts_with('_') && matches!(self.class_attribute(instance.class, name), Ok(None))
        };
        now.iter().any(|(key, value)| {
            self.str(&key).is_ok_and(is_public) && self.lookup_bits(first, key) != Some(value)
        })
    }

    /// Whether the library has a method `__canonical__` that finds the receiver's own object for a copy of this one.
    pub fn has_canonical_form(&self, value: Value) -> bool {
        let Some(Object::Instance(instance)) = self.peek(value) else { return false };
        matches!(
            self.inherited(instance.class, const { Value::name("__canonical__") }),
            Ok(Some(_))
        )
    }

    /// Whether it is of a subclass of a built-in container. A message always copies those, as it does plain ones.
    pub fn is_container(&self, instance: &Instance) -> bool {
        use Object::{ByteArray, Dict, List, Set};
        matches!(self.peek(instance.payload), Some(List(_) | Dict(_) | Set(_) | ByteArray(_)))
            && matches!(self.class_attribute(instance.class, "__canonical__"), Ok(None))
    }
}
