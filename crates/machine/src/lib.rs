//! Waypoint's abstract machine. Its control, stack, heap and code are plain data, so a running
//! program can be stopped between any two instructions, turned into bytes, and continued elsewhere.
//!
//! The machine does no IO, reads no clock and knows nothing of clusters: [`Machine::run`] returns a
//! [`Stop`], and the host answers it. The interpreter never re-enters itself, so nothing of a
//! program is ever on the host's stack.

mod agent;
pub mod bytecode;
mod cpython;
mod error;
mod heap;
mod image;
mod interpreter;
mod library;
mod machine;
mod module;
mod program;
mod stack;
mod types;
mod value;

pub use agent::{
    Answer, BUDGET_EXCEEDED, Clause, Encoding, Ending, Extent, Failure, FrameReport, Holder,
    MemoryReport, Problem, ROW_BYTES_MAX, RefusalReason, Request, SavedState, Site, TableOperation,
    Tags, add_json, row_bytes,
};
pub use cpython::cpython_module_lacks;
pub use heap::{fuel_spent_in_this_process, fuel_spent_on_this_thread};
pub use image::{ImageError, program_named_in};
pub use library::{PRELUDE, is_builtin, is_public, library_source, native_names};
pub use machine::{Budget, Machine, Output, Stop};
pub use module::{MODULES_MAX, Manifest, Module, ModuleError, ModuleHash, ProgramHash, Twins};
pub use program::Program;
