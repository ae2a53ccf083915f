//! From source files to a program: a compiler for the agent language, and the builder that runs
//! each module's top level once and freezes it.
//!
//! One file goes through four passes, which [`unit`] strings together:
//!
//! 1. [`parse`] turns text into Ruff's syntax tree, as Python 3.11 reads it, and bounds its depth.
//! 2. [`subset`] finds what is Python but not the agent language.
//! 3. [`scope`] decides which variable each name means, and lays out every frame.
//! 4. [`generate`] writes the bytecode.
//!
//! Each pass after the first reports what it finds and goes on, so a user sees all of a file's
//! errors at once. [`load`] finds a module by its name, and [`build`](mod@build) runs the top levels.

mod archive;
mod build;
mod builtins;
mod check;
mod data_readers;
mod diagnostic;
mod distributions;
mod extensions;
mod generate;
mod generated;
mod imports;
mod load;
mod parse;
mod prefetch;
mod scope;
mod sources;
mod standard;
mod statements;
mod subset;
mod surrogates;
mod trials;
mod unit;

pub use archive::Archive;
pub use build::{BuildError, Built, build, build_library_only, compile};
pub use check::check;
pub use diagnostic::{Diagnostic, Diagnostics, Kind};
pub use sources::{SentDirectory, Sources};
pub use statements::statements;
