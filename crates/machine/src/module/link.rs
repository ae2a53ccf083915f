//! Linking: checking modules, and numbering their code and values across one program.
//!
//! Modules may refer to each other in cycles. So the linker adds all the code, then gives every object
//! its address, and only then decodes the objects. The prelude goes through all that first, because the
//! other modules' constants name its values.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;

use super::{
    Change, Contents, ExternalObject, Manifest, Member, Module, ModuleError, Owner, ProgramHash,
    Values, malformed, read_all,
};
use crate::bytecode::Unit;
use crate::heap::{Id, Object};
use crate::image::{Arena, Context, Externals, Locals, Names, read_identities};
use crate::program::{ModuleId, Program};
use crate::value::Value;

/// A bound on the length of a manifest.
pub const MODULES_MAX: usize = 4096;

/// No byte of a module's arena decodes to more than this, so a module cannot claim a huge size.
const SIZE_PER_ARENA_BYTE_MAX: usize = 64;

/// Which module each part of a program came from.
#[derive(Default)]
pub struct Provenance {
    pub(super) hash: ProgramHash,
    pub(super) manifest: Manifest,
    /// For each module, the indices of the frozen objects that it owns, in rising order.
    pub(super) owned_objects: Vec<Vec<u32>>,
    /// By global slot: the index of the object that its module froze there, if the module owns it.
    pub(super) named: HashMap<u32, u32>,
    /// The modules that are being built, each with its unit as it was before linking renumbered its ops.
    pub(super) unbuilt: BTreeMap<u32, Vec<u8>>,
}

/// A module's values, which have their addresses and have yet to be decoded.
struct Pending<'a> {
    module: u32,
    values: Values<'a>,
    arena: Arena,
    indices: Range<usize>,
}

impl Program {
    /// The prelude must come first, and the main module last.
    pub fn link(modules: &[Module]) -> Result<Program, ModuleError> {
        if modules.is_empty() {
            return Err(malformed("a program needs a module"));
        }
        Program::link_any(modules)
    }

    /// About how much memory the program takes. This takes time in proportion to its objects.
    pub fn size_bytes(&self) -> usize {
        // Each op is also held in its fused form, with its depth and its line.
        let of_code =
            self.routines.iter().map(|it| size_of_val(it) + 4 * size_of_val(&*it.code.ops));
        let of_sources = self.modules.iter().map(|module| module.source.len());
        let of_objects = self.objects.iter().map(|object| object.size_bytes());
        of_code.chain(of_sources).chain(of_objects).sum()
    }

    pub fn hash(&self) -> ProgramHash {
        self.provenance.hash
    }

    pub fn manifest(&self) -> &Manifest {
        &self.provenance.manifest
    }

    /// The module that owns a frozen object, and the object's position in it.
    pub(crate) fn owner_of_object(&self, index: u32) -> Option<(u32, u32)> {
        let mut owned = (0..).zip(&self.provenance.owned_objects);
        owned.find_map(|(module, owned)| Some((module, owned.binary_search(&index).ok()? as u32)))
    }

    /// The first of the modules whose top levels are being run.
    pub(crate) fn first_unbuilt(&self) -> Option<u32> {
        self.provenance.unbuilt.keys().next().copied()
    }

    pub(super) fn link_any(modules: &[Module]) -> Result<Program, ModuleError> {
        if modules.len() > MODULES_MAX {
            return Err(malformed("the program has too many modules"));
        }
        let mut program = Program::default();
        let (prelude, rest) = modules.split_at(modules.len().min(1));
        program.add_modules(prelude)?;
        program.add_modules(rest)?;
        program.main = ModuleId(program.modules.len().saturating_sub(1) as u32);
        program.provenance.manifest.modules = modules.iter().map(Module::hash).collect();
        program.provenance.hash = program.manifest().hash();
        Ok(program)
    }

    fn add_modules(&mut self, modules: &[Module]) -> Result<(), ModuleError> {
        let first = self.modules.len();
        let mut all_values = Vec::new();
        for module in modules {
            let contents = Contents::read(module.bytes())?;
            if let Some(unit) = contents.unit {
                self.add_code(read_all(unit)?)?;
            }
            // Values come with their code, or straight after it.
            if self.modules.last().is_none_or(|last| last.name != contents.name) {
                return Err(malformed("its name does not match its code"));
            }
            all_values.extend(contents.values.map(|values| (module, values)));
            if !(first + all_values.len()..=first + all_values.len() + 1)
                .contains(&self.modules.len())
            {
                return Err(malformed("it does not have one set of values"));
            }
        }
        if first + all_values.len() != self.modules.len() {
            return Err(malformed("its values are missing"));
        }
        self.globals.resize(self.global_names.len(), Value::UNBOUND);
        let mut pending = Vec::new();
        for (id, (module, values)) in (first as u32..).zip(all_values) {
            let arena = Arena::open(module.bytes().slice_ref(values.arena))?;
            pending.push(self.reserve(id, values, arena)?);
        }
        pending.into_iter().try_for_each(|each| self.add_values(each))
    }

    pub(super) fn add_code(&mut self, unit: Unit) -> Result<ModuleId, ModuleError> {
        if self.module_named(&unit.name).is_some() {
            return Err(ModuleError::Duplicate(unit.name));
        }
        let first_object = self.objects.len();
        let module = self.add_unit(unit).map_err(ModuleError::Malformed)?;
        let constants = first_object..self.objects.len();
        let owned = constants.filter(|index| self.interned_text(Id::frozen(*index)).is_none());
        self.provenance.owned_objects.push(owned.map(|index| index as u32).collect());
        Ok(module)
    }

    /// Gives a module's objects their addresses.
    fn reserve<'a>(
        &mut self,
        module: u32,
        values: Values<'a>,
        arena: Arena,
    ) -> Result<Pending<'a>, ModuleError> {
        let indices = self.objects.len()..self.objects.len() + arena.count();
        if arena.size_bytes() > room_bytes(&arena) || indices.end > Id::INDEX_MAX {
            return Err(malformed("its values are too large"));
        }
        self.objects.resize(indices.end, Object::Moved);
        let owned = &mut self.provenance.owned_objects[module as usize];
        owned.extend(indices.clone().map(|index| index as u32));
        for (slot, position) in &values.named {
            let slot = self.modules[module as usize].slots.clone().nth(*slot as usize);
            let (slot, index) = slot.zip(owned.get(*position as usize)).ok_or_else(missing)?;
            self.provenance.named.insert(slot, *index);
        }
        Ok(Pending { module, values, arena, indices })
    }

    fn add_values(&mut self, pending: Pending) -> Result<(), ModuleError> {
        let Pending { module, values, arena, indices } = pending;
        let dependencies = self.find_dependencies(module, &values)?;
        let externals = self.resolve(module, &values, &dependencies)?;
        let locals = Locals::From(Id::frozen(indices.start));
        let context = Context { program: self, locals, externals: Some(&externals) };
        let mut objects = Vec::with_capacity(arena.count());
        arena.decode_all(context, |object| objects.push(object))?;
        let mut roots = arena.roots(context, room_bytes(&arena));
        let (globals, changed) = (roots.sequence()?, roots.sequence()?);
        let identities = read_identities(&mut roots)?.of_objects;
        roots.input.finish()?;
        self.ids.extend(identities.into_iter().map(|(object, identity)| (object, identity.id)));
        let slots = self.modules[module as usize].slots.clone();
        if globals.len() != slots.len() || changed.len() != values.changes.len() {
            return Err(malformed("it does not have a value for each global and each change"));
        }
        self.globals[slots.start as usize..slots.end as usize].copy_from_slice(&globals);
        self.objects[indices.clone()].iter_mut().zip(objects).for_each(|(at, it)| *at = it);
        for (change, value) in values.changes.iter().zip(changed) {
            self.apply(change, value, &dependencies, &externals, &indices)
                .ok_or_else(|| malformed("it changes something that cannot be changed"))?;
        }
        Ok(())
    }

    /// `own` has the indices of the objects of the module that makes the change.
    fn apply(
        &mut self,
        change: &Change,
        value: Value,
        dependencies: &[u32],
        externals: &Externals,
        own: &Range<usize>,
    ) -> Option<()> {
        match *change {
            Change::Global { owner: Owner::Dependency(position), name } => {
                let owner = *dependencies.get(position as usize)?;
                self.globals[*self.modules[owner as usize].globals.get(name)? as usize] = value;
            }
            Change::Global { owner: Owner::Itself, .. } => return None,
            Change::Object(position) => {
                let changed =
                    Id::frozen(*externals.objects.list().get(position as usize)? as usize);
                let copy = value.as_object().filter(|copy| own.contains(&copy.index()));
                let copy = copy.filter(|_| self.is_changeable(changed))?;
                // Nothing refers to the copy itself.
                self.objects[changed.index()] =
                    std::mem::replace(&mut self.objects[copy.index()], Object::Moved);
            }
        }
        Some(())
    }

    fn find_dependencies(&self, module: u32, values: &Values) -> Result<Vec<u32>, ModuleError> {
        let find = |name: &&str| {
            self.module_named(name).map(|it| it.0).ok_or_else(|| ModuleError::MissingDependency {
                name: self.modules[module as usize].name.clone(),
                missing: (*name).to_owned(),
            })
        };
        values.dependencies.iter().map(find).collect()
    }

    /// The program's numbers for what a module's values refer to.
    fn resolve(
        &mut self,
        itself: u32,
        values: &Values,
        dependencies: &[u32],
    ) -> Result<Externals, ModuleError> {
        let module = |owner: Owner| match owner {
            Owner::Itself => Some(itself),
            Owner::Dependency(position) => dependencies.get(position as usize).copied(),
        };
        let objects = names(&values.objects, |object| match *object {
            ExternalObject::Interned(text) => Some(self.intern(text).as_object()?.index() as u32),
            ExternalObject::Global { owner, name } => {
                let slot = self.modules[module(owner)? as usize].globals.get(name)?;
                self.provenance.named.get(slot).copied()
            }
            ExternalObject::Owned(Member { owner, position }) => {
                let owned = &self.provenance.owned_objects[module(owner)? as usize];
                owned.get(position as usize).copied()
            }
        })?;
        let routines = names(&values.routines, |member| {
            let owner = module(member.owner)?;
            let routine = self.modules[owner as usize].top_level.0.checked_add(member.position)?;
            (self.routines.get(routine as usize)?.module.0 == owner).then_some(routine)
        })?;
        let modules = names(&values.modules, |owner| module(*owner))?;
        Ok(Externals { objects, routines, modules })
    }
}

fn room_bytes(arena: &Arena) -> usize {
    arena.encoded_bytes().saturating_mul(SIZE_PER_ARENA_BYTE_MAX)
}

fn missing() -> ModuleError {
    malformed("it refers to something that is missing")
}

fn names<T>(listed: &[T], resolve: impl FnMut(&T) -> Option<u32>) -> Result<Names, ModuleError> {
    let numbers: Option<Vec<u32>> = listed.iter().map(resolve).collect();
    numbers.map(Names::from_list).ok_or_else(missing)
}
