//! Linking: checking modules, and numbering their code and values across one program.

use std::sync::Arc;

use super::{
    Change, Contents, ExternalObject, Manifest, Member, Module, ModuleError, ModuleHash, Owner,
    ProgramHash, malformed, read_all,
};
use crate::bytecode::Unit;
use crate::heap::{Id, Object, Region};
use crate::image::{Arena, Context, Externals, Locals, Names, read_identities};
use crate::machine::{Budget, Machine};
use crate::program::{LinkedModule, ModuleId, Program};
use crate::value::Value;

/// A bound on the time that is spent finding modules by name.
const MODULES_MAX: usize = 4096;

/// No byte of a module's arena decodes to more than this, so a module cannot claim a huge size.
const SIZE_PER_ARENA_BYTE_MAX: usize = 64;

/// Which module each part of a program came from.
#[derive(Default)]
pub struct Provenance {
    hash: ProgramHash,
    manifest: Manifest,
    /// For each module, the indices of the frozen objects that it owns, in rising order.
    pub(super) owned_objects: Vec<Vec<u32>>,
    /// The last module, if its top level has yet to run.
    pub(super) unbuilt: Option<Unbuilt>,
}

pub(super) struct Unbuilt {
    /// Encoded before linking renumbered its ops.
    pub unit: Vec<u8>,
    pub dependencies: Vec<u32>,
}

impl Program {
    /// Each module must come after those that it depends on.
    pub fn link(modules: &[Module]) -> Result<Program, ModuleError> {
        if modules.is_empty() {
            return Err(malformed("a program needs a module"));
        }
        Program::link_any(modules)
    }

    pub fn hash(&self) -> ProgramHash {
        self.provenance.hash
    }

    pub fn manifest(&self) -> &Manifest {
        &self.provenance.manifest
    }

    /// Whether this is an object that the top level of a library module made.
    pub(crate) fn is_from_library(&self, value: Value) -> bool {
        let Some(id) = value.as_object().filter(|id| id.region() == Region::Frozen) else {
            return false;
        };
        let owner = self.owner_of_object(id.index() as u32);
        owner.is_some_and(|(module, _)| self.modules[module as usize].is_library)
    }

    /// The module that owns a frozen object, and the object's position in it.
    pub(crate) fn owner_of_object(&self, index: u32) -> Option<(u32, u32)> {
        let mut owned = (0..).zip(&self.provenance.owned_objects);
        owned.find_map(|(module, owned)| Some((module, owned.binary_search(&index).ok()? as u32)))
    }

    /// The module whose top level has yet to run.
    pub(crate) fn unbuilt_module(&self) -> Option<&LinkedModule> {
        self.modules.last().filter(|_| self.provenance.unbuilt.is_some())
    }

    fn link_any(modules: &[Module]) -> Result<Program, ModuleError> {
        if modules.len() > MODULES_MAX {
            return Err(malformed("the program has too many modules"));
        }
        let mut program = Program::default();
        for module in modules {
            program.add_module(module)?;
        }
        program.provenance.hash = program.manifest().hash();
        Ok(program)
    }

    fn add_module(&mut self, module: &Module) -> Result<(), ModuleError> {
        let contents = Contents::read(module.bytes())?;
        let unit: Unit = read_all(contents.unit)?;
        let dependencies = self.find_dependencies(&contents)?;
        if unit.name != contents.name || !dependencies.starts_with(&self.required_by(&unit)?) {
            return Err(malformed("its name or its dependencies do not match its code"));
        }
        self.add_code(unit, module.hash())?;
        let externals = self.resolve(&contents, &dependencies)?;
        let first_object = Id::frozen(self.objects.len());
        let arena = Arena::open(module.bytes().slice_ref(contents.arena))?;
        let values = self.add_values(&arena, &externals)?;
        let impossible = || malformed("it changes something that cannot be changed");
        if values.len() != contents.changes.len() {
            return Err(impossible());
        }
        for (change, value) in contents.changes.iter().zip(values) {
            match *change {
                Change::Global { owner: Owner::Dependency(position), name } => {
                    let owner = dependencies.get(position as usize).ok_or_else(impossible)?;
                    let slot = self.modules[*owner as usize].globals.get(name);
                    self.globals[*slot.ok_or_else(impossible)? as usize] = value;
                }
                Change::Object { owner: Owner::Dependency(_), object } => {
                    let changed = externals.objects.list().get(object as usize);
                    let changed = Id::frozen(*changed.ok_or_else(impossible)? as usize);
                    let copy = value.as_object().filter(|copy| *copy >= first_object);
                    let copy =
                        copy.filter(|_| self.is_changeable(changed)).ok_or_else(impossible)?;
                    // Nothing refers to the copy itself.
                    self.objects[changed.index()] =
                        std::mem::replace(&mut self.objects[copy.index()], Object::Moved);
                }
                _ => return Err(impossible()),
            }
        }
        Ok(())
    }

    fn find_dependencies(&self, contents: &Contents) -> Result<Vec<u32>, ModuleError> {
        let find = |name: &&str| {
            let found = self.modules.iter().position(|module| module.name == *name);
            found.map(|index| index as u32).ok_or_else(|| ModuleError::MissingDependency {
                name: contents.name.to_owned(),
                missing: (*name).to_owned(),
            })
        };
        contents.dependencies.iter().map(find).collect()
    }

    /// The modules on which a unit's code depends: the prelude, then those that it imports.
    fn required_by(&self, unit: &Unit) -> Result<Vec<u32>, ModuleError> {
        let mut required = Names::default();
        if !self.modules.is_empty() {
            required.position(0);
        }
        for name in &unit.imports {
            let found = self.modules.iter().position(|module| module.name == *name);
            let missing = || malformed(format!("it imports `{name}`, which has not been built"));
            required.position(found.ok_or_else(missing)? as u32);
        }
        Ok(required.list().to_vec())
    }

    fn add_code(&mut self, unit: Unit, hash: ModuleHash) -> Result<(), ModuleError> {
        if self.modules.iter().any(|module| module.name == unit.name) {
            return Err(ModuleError::Duplicate(unit.name));
        }
        let first_object = self.objects.len();
        self.add_unit(unit).map_err(ModuleError::Malformed)?;
        let constants = first_object..self.objects.len();
        let owned = constants.filter(|index| self.interned_text(Id::frozen(*index)).is_none());
        self.provenance.owned_objects.push(owned.map(|index| index as u32).collect());
        self.provenance.manifest.modules.push(hash);
        Ok(())
    }

    /// The program's numbers for what the last module's values refer to.
    fn resolve(
        &mut self,
        contents: &Contents,
        dependencies: &[u32],
    ) -> Result<Externals, ModuleError> {
        let itself = self.modules.len() as u32 - 1;
        let module = |owner: Owner| match owner {
            Owner::Itself => Some(itself),
            Owner::Dependency(position) => dependencies.get(position as usize).copied(),
        };
        let objects = names(&contents.objects, |object| match *object {
            ExternalObject::Interned(text) => Some(self.intern(text).as_object()?.index() as u32),
            ExternalObject::Global { owner, name } => {
                Some(self.global(ModuleId(module(owner)?), name)?.as_object()?.index() as u32)
            }
            ExternalObject::Owned(Member { owner, position }) => {
                let owned = &self.provenance.owned_objects[module(owner)? as usize];
                owned.get(position as usize).copied()
            }
        })?;
        let routines = names(&contents.routines, |member| {
            let owner = module(member.owner)?;
            let routine = self.modules[owner as usize].top_level.0.checked_add(member.position)?;
            (self.routines.get(routine as usize)?.module.0 == owner).then_some(routine)
        })?;
        let modules = names(&contents.modules, |owner| module(*owner))?;
        Ok(Externals { objects, routines, modules })
    }

    /// Adds the last module's frozen objects and globals. Returns the values of its changes.
    fn add_values(
        &mut self,
        arena: &Arena,
        externals: &Externals,
    ) -> Result<Vec<Value>, ModuleError> {
        let room_bytes = arena.encoded_bytes().saturating_mul(SIZE_PER_ARENA_BYTE_MAX);
        let indices = self.objects.len()..self.objects.len() + arena.count();
        if arena.size_bytes() > room_bytes || indices.end > Id::INDEX_MAX {
            return Err(malformed("its values are too large"));
        }
        let locals = Locals::From(Id::frozen(indices.start));
        let context = Context { program: self, locals, externals: Some(externals) };
        let mut objects = Vec::with_capacity(arena.count());
        arena.decode_all(context, |object| objects.push(object))?;
        let mut roots = arena.roots(context, room_bytes);
        let (globals, changes) = (roots.sequence()?, roots.sequence()?);
        let identities = read_identities(&mut roots)?.of_objects;
        roots.input.finish()?;
        self.ids.extend(identities.into_iter().map(|(object, identity)| (object, identity.id)));
        if self.globals.len() + globals.len() != self.global_names.len() {
            return Err(malformed("it does not have a value for each global"));
        }
        self.globals.extend(globals);
        self.objects.extend(objects);
        if let Some(owned) = self.provenance.owned_objects.last_mut() {
            owned.extend(indices.map(|index| index as u32));
        }
        Ok(changes)
    }
}

fn names<T>(listed: &[T], resolve: impl FnMut(&T) -> Option<u32>) -> Result<Names, ModuleError> {
    let numbers: Option<Vec<u32>> = listed.iter().map(resolve).collect();
    numbers.map(Names::from_list).ok_or_else(|| malformed("it refers to something that is missing"))
}

impl Machine {
    /// A machine about to run a unit's top level. `earlier` has the prelude and all that the unit
    /// imports, in an order that links; it is empty for the prelude itself.
    pub fn top_level(
        earlier: &[Module],
        unit: Unit,
        budget: Budget,
    ) -> Result<Machine, ModuleError> {
        let mut program = Program::link_any(earlier)?;
        let dependencies = program.required_by(&unit)?;
        let encoded = postcard::to_stdvec(&unit).map_err(malformed)?;
        // The module has no hash yet, but an image of its top level must still name this program.
        let stand_in = ModuleHash(blake3::derive_key("waypoint unbuilt module 1", &encoded));
        program.add_code(unit, stand_in)?;
        program.provenance.hash = program.manifest().hash();
        program.provenance.unbuilt = Some(Unbuilt { unit: encoded, dependencies });
        Ok(Machine::for_top_level(Arc::new(program), budget))
    }
}
