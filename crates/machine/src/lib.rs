//! Waypoint's abstract machine. Its control, stack, heap and code are plain data, so a running
//! program can be stopped between any two instructions, turned into bytes, and continued elsewhere.
//!
//! The machine does no IO, reads no clock and knows nothing of clusters: [`Machine::run`] returns a
//! [`Stop`], and the host answers it. The interpreter never re-enters itself, so nothing of a
//! program is ever on the host's stack.
//!
//! # The files
//!
//! - `machine.rs`, `stack.rs`: The whole state of a machine: frames, one stack of values, and a heap.
//! - `value.rs`, `types.rs`: A value is two words. Small numbers and short strings fit inside it. Each value has one
//!   canonical form.
//! - `error.rs`: The ways in which an instruction can end early, such as by raising an exception or by making a
//!   request.
//! - `program.rs`, `module/`: Programs, and how modules are built, frozen and linked. `twins.rs` spares an agent the
//!   large tables of a late module. `import` itself is in `interpreter/imports.py`.
//! - `bytecode/`: The one table of opcodes with their stack effects, and the verifier.
//! - `heap/`: Objects, the garbage collector, and the ordered hash table behind dicts and sets. An object is *frozen*
//!   (part of the program, and copied on write), *restored* (from an image) or *young*. A scan's rows stay text until they are used
//!   (`unread.rs`). `identity.rs` gives out ids,
//!   `names.rs` gives classes and some other objects names that last through a message, `exports.rs` finds the views
//!   that forbid a resize, and `dict/slots.rs` keeps sets of numbers in CPython's order.
//! - `interpreter/`: `dispatch.rs` defines every opcode. `common/` has the cases that need only the heap, and `fast/` runs
//!   those, and calls, in a tighter loop. Calls,
//!   attributes, operators, classes, generators and unwinding have a file each. `dropping.rs` closes the generators
//!   that a program lets go of, which `heap/reach.rs` finds without counting references.
//! - `agent/`: The Python module `waypoint`, *boundaries* (which mark the part of the stack that a hop takes along),
//!   and failure reports. `request.rs` is all that a host needs to know. `saved.rs` keeps a failed agent's whole state
//!   for `inspect --full`, and `held.rs` finds the parts of it that no variable shows.
//! - `image/`: One encoding, `image/codec/`, for images, modules and *parcels* (single values, such as messages).
//!   `docs/internals/images.md` has the format. `arrival.rs` puts the receiver's own classes and named objects in place
//!   of a message's copies.
//! - `library/`: Built-in types, and the modules that stand for CPython's C modules. Each has tables of *natives*
//!   (functions written in Rust), and `.py` files for the functions that call back into the program. The files listed
//!   in `library/mod.rs` form the *prelude*, the first module of every program. `shortcut.rs` lets Rust do the common
//!   cases of any of the library's Python functions, and `quick/` those of natives.

mod agent;
pub mod bytecode;
mod cpython;
mod data_files;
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
    MemoryReport, Problem, ROW_BYTES_MAX, RefusalReason, Request, ResultCopy, Rows, SavedState,
    Site, TableOperation, Tags, add_json, row_bytes,
};
pub use agent::{HttpRequest, Isolation, OutsideRequest, Statement};
pub use cpython::cpython_module_lacks;
pub use heap::{fuel_spent_in_this_process, fuel_spent_on_this_thread};
pub use image::{ImageError, Migration, Mismatch, edits, program_named_in};
pub use library::{PRELUDE, has_shortcut, is_builtin, is_public, library_source, native_names};
pub use machine::{Budget, Machine, Output, Stop};
pub use module::{MODULES_MAX, Manifest, Module, ModuleError, ModuleHash, ProgramHash, Twins};
pub use program::Program;
