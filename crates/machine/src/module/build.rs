//! The machine in which a program's top levels run.
//!
//! It starts with the main module's code. When an `import` names a module that the program lacks, the
//! machine stops with [`crate::Stop::Import`], and its builder adds the module's code.

use std::sync::Arc;

use super::{Module, ModuleError, ModuleHash, malformed};
use crate::bytecode::Unit;
use crate::heap::Fuel;
use crate::machine::{Budget, Machine};
use crate::program::{ModuleId, Program};
use crate::stack::{Frame, Role};
use crate::value::Value;

impl Machine {
    /// A machine about to run a unit's top level, as the main module of a program. `earlier` has the
    /// modules that have been built, starting with the prelude. It is empty for the prelude itself.
    pub fn top_level(
        earlier: &[Module],
        unit: Unit,
        budget: Budget,
    ) -> Result<Machine, ModuleError> {
        let mut program = Program::link_any(earlier)?;
        program.main = program.add_unbuilt(unit)?;
        // The module has no hash yet, but an image of its top level must still name this program.
        let encoded = &program.provenance.unbuilt[&program.main.0];
        let stand_in = ModuleHash(blake3::derive_key("waypoint unbuilt module 1", encoded));
        program.provenance.manifest.modules.push(stand_in);
        program.provenance.hash = program.manifest().hash();
        Ok(Machine::for_top_level(Arc::new(program), budget))
    }

    /// A machine about to run the top level of the program's main module.
    pub fn for_top_level(program: Arc<Program>, budget: Budget) -> Machine {
        let routine = program.module(program.main_module()).top_level;
        let locals = program.routine(routine).code.locals.len();
        let mut machine = Machine::new(program, budget);
        machine.stack.push(Value::NONE);
        machine.stack.resize(1 + locals, Value::UNBOUND);
        machine.frames.push(Frame { routine, pc: 0, base: 1, answers: 0, role: Role::Boundary });
        machine
    }

    /// Adds a module to the program that is being built. Its top level runs when it is imported.
    pub fn add_module(&mut self, unit: Unit) -> Result<(), ModuleError> {
        let program = self.heap.program_mut();
        program.ok_or_else(|| malformed("its program is in use"))?.add_unbuilt(unit).map(drop)
    }

    /// Adds to the budget, so that the library's top levels do not use up the program's.
    pub fn extend_budget(&mut self, more: Budget) {
        self.heap.fuel = Fuel::new(self.fuel_left().saturating_add(more.fuel));
        self.heap.raise_limit(more.memory_bytes as usize);
    }

    /// Replaces the frames of a build with a call of one of the prelude's functions. The machine stops
    /// with [`crate::Stop::Built`] when that returns.
    pub fn call_prelude(&mut self, function: &str, arguments: &[&str]) -> Result<(), ModuleError> {
        // The call before this one may have failed half way.
        (self.is_waiting, self.undelivered) = (false, None);
        self.frames.clear();
        self.stack.truncate(0);
        let arguments = arguments.iter().map(|text| self.heap.new_str(*text));
        let arguments: Vec<Value> = arguments.collect::<Result<_, _>>()?;
        self.enter(self.helper(function)?, &arguments, &[], Role::Boundary, Value::NONE)?;
        Ok(())
    }

    /// Whether the main module has defined a `main` to launch.
    pub fn has_main(&self) -> bool {
        self.has_entry_point("main")
    }

    pub(crate) fn has_entry_point(&self, name: &str) -> bool {
        matches!(self.global_by_name(self.program().main_module(), name), Ok(Some(_)))
    }

    /// Whether the module's top level has begun to run.
    pub fn has_run(&self, module: &str) -> bool {
        self.program().module_named(module).is_some_and(|module| self.has_started(module))
    }
}

impl Program {
    fn add_unbuilt(&mut self, unit: Unit) -> Result<ModuleId, ModuleError> {
        let encoded = postcard::to_stdvec(&unit).map_err(malformed)?;
        let module = self.add_code(unit)?;
        self.provenance.unbuilt.insert(module.0, encoded);
        Ok(module)
    }
}
