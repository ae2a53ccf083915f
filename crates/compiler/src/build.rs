//! Builds a program: runs the top level of each of its modules once, and freezes what it leaves.
#![allow(dead_code, unused_variables)]

use std::path::PathBuf;

use waypoint_machine::bytecode::Unit;
use waypoint_machine::{Budget, Failure, Machine, Module, ModuleError, Output, Stop};

use crate::{Diagnostics, Sources};

pub struct Built {
    /// In the order that `Program::link` wants: the prelude first and the main module last.
    pub modules: Vec<Module>,
    /// What the top levels printed.
    pub output: String,
}

#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    #[error("cannot read {}: {error}", path.display())]
    Read { path: PathBuf, error: std::io::Error },
    /// The first file that has errors, with all of them.
    #[error(transparent)]
    Compile(#[from] Diagnostics),
    /// A top level failed, after printing `output`.
    #[error("{}", failure.traceback)]
    Failed { output: String, failure: Failure },
    /// The machine refused a module's code, or could not freeze its values.
    #[error(transparent)]
    Module(#[from] ModuleError),
    #[error("cannot start the compiler's thread: {0}")]
    Thread(std::io::Error),
}

/// Compiles one file that imports only the library, and runs nothing.
pub fn compile(file: &str, source: &str) -> Result<Unit, BuildError> {
    Ok(Unit::default())
}

/// Compiles every file of a program, and runs nothing.
pub fn check(sources: &Sources) -> Result<(), BuildError> {
    Ok(())
}

pub fn build(sources: &Sources, budget: Budget) -> Result<Built, BuildError> {
    build_with(sources, budget, |machine, _| machine.run())
}

/// Like [`build`], but `drive` runs the main module's top level to its end. It may replace the
/// machine with a restored one, if it first moves the old one's output to the vector.
pub fn build_with(
    sources: &Sources,
    budget: Budget,
    drive: impl FnOnce(&mut Machine, &mut Vec<Output>) -> Stop,
) -> Result<Built, BuildError> {
    Ok(Built { modules: Vec::new(), output: String::new() })
}
