//! Modules: stubs until the codec lands.
#![allow(unused_variables)]

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bytecode::Unit;
use crate::machine::{Budget, Machine};
use crate::program::Program;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ModuleHash(pub [u8; 32]);

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ProgramHash(pub [u8; 32]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub modules: Vec<ModuleHash>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ModuleError {
    #[error("the module is malformed: {0}")]
    Malformed(String),
}

#[derive(Clone, Debug)]
pub struct Module {
    bytes: Bytes,
    name: String,
}

impl Manifest {
    pub fn hash(&self) -> ProgramHash {
        ProgramHash::default()
    }
}

impl Module {
    pub fn from_bytes(bytes: Bytes) -> Result<Module, ModuleError> {
        Ok(Module { bytes, name: String::new() })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn hash(&self) -> ModuleHash {
        ModuleHash([0; 32])
    }

    pub fn name(&self) -> &str {
        &self.name
    }
}

fn unfinished<T>() -> Result<T, ModuleError> {
    Err(ModuleError::Malformed("linking is not written yet".into()))
}

impl Program {
    pub fn link(modules: &[Module]) -> Result<Program, ModuleError> {
        unfinished()
    }

    pub fn hash(&self) -> ProgramHash {
        ProgramHash::default()
    }

    pub fn manifest(&self) -> &Manifest {
        const { &Manifest { modules: Vec::new() } }
    }
}

impl Machine {
    pub fn top_level(
        earlier: &[Module],
        unit: Unit,
        budget: Budget,
    ) -> Result<Machine, ModuleError> {
        unfinished()
    }

    pub fn freeze(&self) -> Result<Module, ModuleError> {
        unfinished()
    }
}
