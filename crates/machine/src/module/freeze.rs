//! Freezing: making modules of the values that the top levels have left.
//!
//! All of a program's top levels run on one heap, which is then divided among the modules. An object
//! that a global holds belongs to the first module that has such a global. Any other belongs to the
//! first module whose objects reach it. Modules count in the order in which their top levels ended.
//!
//! The objects are numbered in the order in which a trace from the globals meets them. So the bytes
//! do not depend on where they were allocated, nor on whether the machine was restored on the way.

use foldhash::HashMap;

use super::{
    Change, Contents, ExternalObject, MAGIC, Member, Module, ModuleError, Owner, Values, malformed,
};
use crate::bytecode::Origin;
use crate::heap::{Changed, Id, Region};
use crate::image::{Encoder, Externals, Names};
use crate::machine::Machine;
use crate::program::{ModuleId, Program, RoutineId};
use crate::value::{Unpacked, Value};

/// One module's share of the heap.
struct Share {
    module: u32,
    arena: Vec<u8>,
    externals: Externals,
    changed: Vec<Changed>,
}

/// Where each object will be found in any program.
#[derive(Default)]
struct Addresses<'a> {
    /// The module that owns an object, and the object's position in it.
    members: HashMap<Id, (u32, u32)>,
    /// The alphabetically first of its owner's globals that hold an object.
    names: HashMap<Id, &'a str>,
}

impl Machine {
    /// The modules that this machine has built, with the main one last. Call it once the top level has
    /// run to its end.
    pub fn freeze(&self) -> Result<Vec<Module>, ModuleError> {
        let program = self.program();
        let order = self.unbuilt_in_order();
        if order.is_empty() {
            return Err(malformed("only a top level can be frozen"));
        }
        let mut addresses = Addresses::of_linked(program);
        let shares = self.divide(&order, &mut addresses)?;
        let named: Vec<_> = order.iter().map(|module| self.name(*module, &mut addresses)).collect();
        let mut modules = Vec::new();
        for (share, named) in shares.into_iter().zip(named) {
            let module = program.module(ModuleId(share.module));
            let (name, mut unit) =
                (&module.name, Some(&program.provenance.unbuilt[&share.module][..]));
            // The code is the same in every program, even where a cache or a registry is not.
            if module.origin == Origin::Standard {
                modules.push(Contents { name, unit: unit.take(), values: None }.into_module()?);
            }
            let Share { module, arena, externals, changed } = share;
            let namer = Namer { program, addresses: &addresses, module, listed: Names::default() };
            let values = Some(namer.values(&arena, externals, &changed, named)?);
            modules.push(Contents { name, unit, values }.into_module()?);
        }
        Ok(modules)
    }

    /// The prelude keeps `sys.modules` in the order in which the top levels ended.
    pub(super) fn unbuilt_in_order(&self) -> Vec<u32> {
        let (program, mut order) = (self.program(), Names::default());
        let imported = program.global(ModuleId::PRELUDE, "_modules");
        let imported = imported.and_then(|modules| self.heap.dict(modules).ok());
        let imported = imported.into_iter().flat_map(|it| it.iter()).filter_map(|(_, it)| {
            if let Unpacked::Module(module) = it.unpack() { Some(module.0) } else { None }
        });
        let (unbuilt, main) = (&program.provenance.unbuilt, program.main_module().0);
        let others = imported.chain(unbuilt.keys().copied()).filter(|module| *module != main);
        for module in others.chain([main]).filter(|module| unbuilt.contains_key(module)) {
            order.position(module);
        }
        order.list().to_vec()
    }

    fn globals_of(&self, module: u32) -> Vec<Value> {
        let slots = self.program().module(ModuleId(module)).slots.clone();
        slots.map(|slot| self.heap.global(slot)).collect()
    }

    /// Encodes each module's objects, and notes their positions.
    fn divide(&self, order: &[u32], addresses: &mut Addresses) -> Result<Vec<Share>, ModuleError> {
        let program = self.program();
        let mut owners: HashMap<Id, u32> = HashMap::default();
        for &module in order {
            for id in self.globals_of(module).into_iter().filter_map(Value::as_object) {
                if id.region() != Region::Frozen {
                    owners.entry(id).or_insert(module);
                }
            }
        }
        let mut shares = Vec::new();
        for &module in order {
            // The main module carries the changes to the modules that were linked before this build.
            let mut changes = Vec::new();
            if module == program.main_module().0 {
                let is_unbuilt = |slot| slot as usize >= program.globals.len();
                changes = self.heap.changes();
                changes.retain(|(it, _)| !matches!(*it, Changed::Global(slot) if is_unbuilt(slot)));
            }
            let (changed, values): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
            let mut encoder = Encoder::exact(&self.heap, Vec::new());
            encoder.externals = Some(Externals::default());
            encoder.share = Some((&owners, module));
            encoder.sequence(&self.globals_of(module));
            encoder.sequence(&values);
            encoder.trace()?;
            self.write_identities(&mut encoder);
            let written = encoder.numbering.queue().to_vec();
            let (arena, externals) = encoder.finish();
            let constants = program.provenance.owned_objects[module as usize].len() as u32;
            for (id, position) in written.into_iter().zip(constants..) {
                owners.insert(id, module);
                addresses.members.insert(id, (module, position));
            }
            shares.push(Share { module, arena, externals: externals.unwrap_or_default(), changed });
        }
        Ok(shares)
    }

    /// Names the module's objects that its globals hold, and returns [`Values::named`].
    fn name<'a>(&'a self, module: u32, addresses: &mut Addresses<'a>) -> Vec<(u32, u32)> {
        let first_slot = self.program().module(ModuleId(module)).slots.start;
        let mut named = Vec::new();
        for (slot, value) in (0..).zip(self.globals_of(module)) {
            if let Some(id) = value.as_object()
                && let Some(&(owner, position)) = addresses.members.get(&id)
                && owner == module
            {
                addresses
                    .offer_name(id, &self.program().global_names[(first_slot + slot) as usize]);
                named.push((slot, position));
            }
        }
        named
    }
}

impl<'a> Addresses<'a> {
    /// Those of the constants, and of the values of the modules that were linked before this build.
    fn of_linked(program: &'a Program) -> Addresses<'a> {
        let mut addresses = Addresses::default();
        for (module, owned) in (0..).zip(&program.provenance.owned_objects) {
            let member = |(position, index)| (Id::frozen(index as usize), (module, position));
            addresses.members.extend((0..).zip(owned.iter().copied()).map(member));
        }
        for (slot, index) in &program.provenance.named {
            addresses
                .offer_name(Id::frozen(*index as usize), &program.global_names[*slot as usize]);
        }
        addresses
    }

    fn offer_name(&mut self, id: Id, name: &'a str) {
        let first = self.names.entry(id).or_insert(name);
        *first = name.min(first);
    }
}

/// Turns the program's numbers into names that hold in any program, for one module.
struct Namer<'a> {
    program: &'a Program,
    addresses: &'a Addresses<'a>,
    module: u32,
    /// The other modules that have been mentioned so far.
    listed: Names,
}

impl<'a> Namer<'a> {
    fn values(
        mut self,
        arena: &'a [u8],
        mut externals: Externals,
        changed: &[Changed],
        named: Vec<(u32, u32)>,
    ) -> Result<Values<'a>, ModuleError> {
        let changes = changed.iter().map(|it| self.change(*it, &mut externals)).collect();
        let objects = externals.objects.list().iter().map(|bits| self.object(Id::from_bits(*bits)));
        let objects = objects.collect::<Result<_, _>>()?;
        let routines = externals.routines.list().iter().map(|id| self.routine(*id)).collect();
        let modules = externals.modules.list().iter().map(|id| self.owner(*id)).collect();
        let name = |module: &u32| self.program.modules[*module as usize].name.as_str();
        let dependencies = self.listed.list().iter().map(name).collect();
        Ok(Values { dependencies, named, objects, routines, modules, changes, arena })
    }

    fn owner(&mut self, module: u32) -> Owner {
        if module == self.module {
            return Owner::Itself;
        }
        Owner::Dependency(self.listed.position(module))
    }

    fn routine(&mut self, routine: u32) -> Member {
        let module = self.program.routine(RoutineId(routine)).module;
        let position = routine - self.program.module(module).top_level.0;
        Member { owner: self.owner(module.0), position }
    }

    fn object(&mut self, id: Id) -> Result<ExternalObject<'a>, ModuleError> {
        if id.region() == Region::Frozen
            && let Some(text) = self.program.interned_text(id)
        {
            return Ok(ExternalObject::Interned(text));
        }
        let member = self.addresses.members.get(&id);
        let (module, position) = *member.ok_or_else(|| malformed("an object has no module"))?;
        let owner = self.owner(module);
        Ok(match self.addresses.names.get(&id) {
            Some(name) => ExternalObject::Global { owner, name },
            None => ExternalObject::Owned(Member { owner, position }),
        })
    }

    fn change(&mut self, changed: Changed, externals: &mut Externals) -> Change<'a> {
        match changed {
            Changed::Global(slot) => {
                let (module, name) = self.program.owner_of_global(slot);
                Change::Global { owner: self.owner(module.0), name }
            }
            Changed::Object(id) => Change::Object(externals.objects.position(id.to_bits())),
        }
    }
}

impl Contents<'_> {
    fn into_module(self) -> Result<Module, ModuleError> {
        Module::from_bytes(postcard::to_extend(&self, MAGIC.to_vec()).map_err(malformed)?.into())
    }
}
