//! Freezing: making a module of the values that a top level has left.
//!
//! The objects are numbered in the order in which a trace from the globals meets them. So the bytes
//! do not depend on where they were allocated, nor on whether the machine was restored on the way.

use super::{Contents, ExternalObject, MAGIC, Member, Module, ModuleError, Owner, malformed};
use crate::heap::Id;
use crate::image::{Encoder, Externals, Names};
use crate::machine::Machine;
use crate::program::{Program, RoutineId};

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
        let hash = |module: &u32| program.manifest().modules[*module as usize];
        let contents = Contents {
            name: &module.name,
            dependencies: owners.dependencies.list().iter().map(hash).collect(),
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
}

impl<'a> Owners<'a> {
    fn new(program: &'a Program, required: &[u32]) -> Owners<'a> {
        let mut dependencies = Names::default();
        for module in required {
            dependencies.position(*module);
        }
        Owners { program, dependencies }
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
                let member = Member { owner: self.owner(module), position: position as u32 };
                return Ok(ExternalObject::Owned(member));
            }
        }
        Err(malformed("a frozen object belongs to no module"))
    }
}
