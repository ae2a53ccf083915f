//! Freezing: making a module of the values that a top level has left.
//!
//! The objects are numbered in the order in which a trace from the globals meets them. So the bytes
//! do not depend on where they were allocated, nor on whether the machine was restored on the way.

use foldhash::HashMap;

use super::{
    Change, Contents, ExternalObject, MAGIC, Member, Module, ModuleError, Owner, malformed,
};
use crate::heap::{Changed, Id};
use crate::image::{Encoder, Externals, Names};
use crate::machine::Machine;
use crate::program::{ModuleId, Program, RoutineId};
use crate::value::Value;

impl Machine {
    /// The module that this machine has built. Call it once the top level has run to its end.
    pub fn freeze(&self) -> Result<Module, ModuleError> {
        let program = self.program();
        let (Some(unbuilt), Some(module)) = (&program.provenance.unbuilt, program.modules.last())
        else {
            return Err(malformed("only a top level can be frozen"));
        };
        let is_own = |changed| matches!(changed, Changed::Global(slot) if slot as usize >= program.globals.len());
        let (changed, values): (Vec<_>, Vec<_>) =
            self.heap.changes().into_iter().filter(|(changed, _)| !is_own(*changed)).unzip();
        let (arena, mut externals) = self.encode_values(&values)?;
        let mut owners = Owners::new(program, &unbuilt.dependencies);
        let changes = changed.into_iter().map(|changed| owners.change(changed, &mut externals));
        let changes = changes.collect::<Result<_, _>>()?;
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
            changes,
            arena: &arena,
        };
        let bytes = postcard::to_extend(&contents, MAGIC.to_vec()).map_err(malformed)?;
        Module::from_bytes(bytes.into())
    }

    fn encode_values(&self, changes: &[Value]) -> Result<(Vec<u8>, Externals), ModuleError> {
        let mut encoder = Encoder::exact(&self.heap, Vec::new());
        encoder.externals = Some(Externals::default());
        let slots = self.program().globals.len()..self.program().global_names.len();
        encoder.sequence(&Vec::from_iter(slots.map(|slot| self.heap.global(slot as u32))));
        encoder.sequence(changes);
        encoder.trace()?;
        self.write_identities(&mut encoder);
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
        let (module, position) = self.member(index)?;
        let owner = self.owner(module);
        Ok(match self.holders.get(&(module, index as usize)) {
            Some(name) => ExternalObject::Global { owner, name },
            None => ExternalObject::Owned(Member { owner, position }),
        })
    }

    /// The module that owns a frozen object, and the object's position in it.
    fn member(&self, index: u32) -> Result<(u32, u32), ModuleError> {
        let found = self.program.owner_of_object(index);
        found.ok_or_else(|| malformed("a frozen object belongs to no module"))
    }

    fn change(
        &mut self,
        changed: Changed,
        externals: &mut Externals,
    ) -> Result<Change<'a>, ModuleError> {
        Ok(match changed {
            Changed::Global(slot) => {
                let (module, name) = self.program.owner_of_global(slot);
                Change::Global { owner: self.owner(module.0), name }
            }
            Changed::Object(id) => {
                let index = id.index() as u32;
                let owner = self.owner(self.member(index)?.0);
                Change::Object { owner, object: externals.objects.position(index) }
            }
        })
    }
}
