//! From source files to a program: a compiler for the agent language, and the builder that runs
//! each module's top level once and freezes it.

#![allow(dead_code)]
mod build;
mod diagnostic;
mod sources;

pub use build::{BuildError, Built, build, build_with, check, compile};
pub use diagnostic::{Diagnostic, Diagnostics, Kind};
pub use sources::Sources;
