//! How a node turns modules into a program.

use std::sync::Arc;

use waypoint_machine::{Module, ModuleError, Program};

/// The result depends only on the modules, so a host that runs many nodes may share it among them.
#[derive(Clone, Copy, Debug)]
pub struct Linker(pub waypoint_place::Link);

impl Linker {
    pub fn link(self, modules: &[Module]) -> Result<Arc<Program>, ModuleError> {
        self.0(modules)
    }
}

impl Default for Linker {
    fn default() -> Linker {
        Linker(|modules| Program::link(modules).map(Arc::new))
    }
}

/// Every linker gives the same programs.
impl PartialEq for Linker {
    fn eq(&self, _: &Linker) -> bool {
        true
    }
}

impl Eq for Linker {}
