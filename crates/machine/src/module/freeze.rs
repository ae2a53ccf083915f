//! Freezing: making a module of the values that a top level has left.
//!
//! The objects are numbered in the order in which a trace from the globals meets them. So the bytes
//! do not depend on where they were allocated, nor on whether the machine was restored on the way.

use foldhash::HashMap;

use super::{Contents, ExternalObject, MAGIC, Member, Module, ModuleError, Owner, malformed};
use crate::heap::Id;
use crate::image::{Encoder, Externals, Names};
use crate::machine::Machine;
use crate::program::{ModuleId, Program, RoutineId};

impl Machine {
    /// The module that this machine has built. Call it once the top level has run to its end.
    pub fn freeze(&self) -> Result<Module, ModuleError> {
        let program = self.program();
        let (Some(unbuilt), Some(module)) = (&program.provenance.unbuilt, program.modules.last())
        else {
            return Err(malformed("only a top level can be frozen"));
        };
        let (arena, externals) = self.encode_globals()?;
        let mut owners = Owners::new(program, &unbuilt.dependencies);
        let objects = externals.objects.list().iter().map(|index| owners.object(*index));
        let objects = objects.collect::<Result<_, _>>()?;
        let routines = externals.routines.list().iter().map(|id| owners.routine(*id)).collect();
        let modules = externals.modules.list().iter().map(|id| owners.owner(*id)).collect();
        let name = |module: &u32| program.modules[*module as usize].name.as_str();
        let contents = Contents {
            name: &module.name,
            dependencies: owners.dependencies.list().iter().map(name).collect(),
            unit: &unbuilt.unit,
            objects,
            routines,
            modules,
            arena: &arena,
        };
        let bytes = postcard::to_extend(&contents, MAGIC.to_vec()).map_err(malformed)?;
        Module::from_bytes(bytes.into())
    }

    fn encode_globals(&self) -> Result<(Vec<u8>, Externals), ModuleError> {
        let mut encoder = Encoder::exact(&self.heap, Vec::new());
        encoder.externals = Some(Externals::default());
        encoder.sequence(&self.unfrozen_globals);
        encoder.trace()?;
        let (arena, externals) = encoder.finish();
        Ok((arena, externals.unwrap_or_default()))
    }
}

/// Turns the program's numbers into names that hold in any program.
struct Owners<'a> {
    program: &'a Program,
    dependencies: Names,
    /// By module and frozen object: the alphabetically first of the module's globals that hold it.
    holders: HashMap<(u32, usize), &'a str>,
}

impl<'a> Owners<'a> {
    fn new(program: &'a Program, required: &[u32]) -> Owners<'a> {
        let mut dependencies = Names::default();
        for module in required {
            dependencies.position(*module);
        }
        let mut holders = HashMap::default();
        for (module, linked) in (0..).zip(&program.modules) {
            for name in linked.globals.keys().map(String::as_str) {
                let value = program.global(ModuleId(module), name);
                if let Some(id) = value.and_then(|value| value.as_object()) {
                    let first = holders.entry((module, id.index())).or_insert(name);
                    *first = name.min(first);
                }
            }
        }
        Owners { program, dependencies, holders }
    }

    fn owner(&mut self, module: u32) -> Owner {
        if module as usize + 1 == self.program.modules.len() {
            return Owner::Itself;
        }
        Owner::Dependency(self.dependencies.position(module))
    }

    fn routine(&mut self, routine: u32) -> Member {
        let module = self.program.routine(RoutineId(routine)).module;
        let position = routine - self.program.module(module).top_level.0;
        Member { owner: self.owner(module.0), position }
    }

    fn object(&mut self, index: u32) -> Result<ExternalObject<'a>, ModuleError> {
        if let Some(text) = self.program.interned_text(Id::frozen(index as usize)) {
            return Ok(ExternalObject::Interned(text));
        }
        for (module, owned) in (0..).zip(&self.program.provenance.owned_objects) {
            if let Ok(position) = owned.binary_search(&index) {
                let owner = self.owner(module);
                return Ok(match self.holders.get(&(module, index as usize)) {
                    Some(name) => ExternalObject::Global { owner, name },
                    None => ExternalObject::Owned(Member { owner, position: position as u32 }),
                });
            }
        }
        Err(malformed("a frozen object belongs to no module"))
    }
}
