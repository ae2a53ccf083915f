//! What the compiler hands to the machine: portable code that refers to nothing outside its module
//! except by name.

mod op;
mod verify;

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

pub use op::{BinaryOp, Comparison, Conversion, Effect, Op, UnaryOp};
pub use verify::{Depths, Flaw, VerifyError, verify};

/// One compiled source file whose top level has not run yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unit {
    /// The name by which it is imported.
    pub name: String,
    /// The file's path from the directory in which it was found, as tracebacks show it.
    pub file: String,
    /// Empty unless its origin is [`Origin::Program`].
    pub source: String,
    pub origin: Origin,
    /// Whether it is in the main file's directory, rather than installed or part of the library.
    pub is_own: bool,
    /// Whether its code looks for a global before it takes any name for a builtin, as it must if it has
    /// `import *`.
    pub shadows_builtins: bool,
    /// The names of the slots that [`Op::LoadGlobal`] refers to.
    pub globals: Vec<String>,
    /// The first is the top level.
    pub codes: Vec<Code>,
}

/// Who wrote a module. Tracebacks show only the program's frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// One of the program's own files, or of a package that it imports.
    #[default]
    Program,
    /// CPython's own source of a standard module.
    Standard,
    /// Waypoint's own library. An attribute that it lacks is `Unsupported` rather than an `AttributeError`.
    Library,
}

/// The name of the global slot that holds a dict of the globals that have no slot of their own.
pub const OTHER_GLOBALS: &str = ".others";

/// The body of a function, a class or a module.
///
/// Its local slots are, in order: positional parameters, keyword-only parameters, `*args`,
/// `**kwargs`, other variables, and last one cell for each of `captures`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Code {
    pub name: String,
    pub qualified_name: String,
    pub doc: Option<String>,
    pub parameters: Parameters,
    /// A name for each slot. One that the compiler invented starts with a dot.
    pub locals: Vec<String>,
    /// The slots of the enclosing frame whose cells [`Op::MakeFunction`] closes over.
    pub captures: Vec<u32>,
    pub constants: Vec<Constant>,
    pub ops: Vec<Op>,
    /// The source line of each op, from 1.
    pub lines: Vec<u32>,
    /// The first that covers an op catches its exceptions, so inner ones come first.
    pub handlers: Vec<Handler>,
    /// Inner ones come first.
    pub handling: Vec<Handling>,
    /// The `Yield`s, in order, at which closing the generator would run some of its code, such as a `finally` block.
    pub cleanups: Vec<u32>,
    /// The calls, in order, whose values are held by nothing but the loop or call that reads them.
    /// After them come the ops that have a [`Mark`], and the start and the end of each stretch of cleanup, with
    /// `CLEANUP_EDGE` added. A field for those would keep a node of format 13 from reading the module.
    pub temporaries: Vec<u32>,
}

/// It is beyond any op's position.
const CLEANUP_EDGE: u32 = 1 << 31;

/// What an op is to a cancellation. It is added to the op's position. Stored code also has `1 << 29` and `3 << 29`, which nothing reads.
#[derive(Clone, Copy)]
#[repr(u32)]
pub enum Mark {
    /// It ends a `try` or `with` block, whose cleanup comes next.
    BlockEnd = 2 << 29,
}

impl Code {
    /// Where an exception that this op raises goes first.
    pub fn handler_at(&self, pc: u32) -> Option<&Handler> {
        self.handlers.iter().find(|handler| (handler.start..handler.end).contains(&pc))
    }

    /// Whether the op is in a `finally` block, in an `except` clause that ends with `raise`, or calls an `__exit__`.
    pub fn is_cleanup(&self, pc: u32) -> bool {
        let later_edges = self.temporaries.len()
            - self.temporaries.partition_point(|edge| *edge <= CLEANUP_EDGE | pc);
        later_edges % 2 == 1
    }

    pub fn has_mark(&self, mark: Mark, pc: u32) -> bool {
        self.temporaries.binary_search(&(mark as u32 | pc)).is_ok()
    }

    /// The stretches must be marked in order.
    pub fn mark_cleanup(&mut self, ops: std::ops::Range<u32>) {
        self.temporaries.extend([ops.start, ops.end].map(|edge| CLEANUP_EDGE | edge));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parameters {
    /// How many of the positional ones stand before a `/`.
    pub positional_only: u32,
    pub positional: u32,
    pub keyword_only: u32,
    pub has_star_args: bool,
    pub has_star_keywords: bool,
}

/// An exception in the ops `start..end` cuts the operands down to `depth`, is pushed, and goes to
/// `target`. Entering a `try` therefore costs nothing, and leaves nothing to save.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handler {
    pub start: u32,
    pub end: u32,
    pub target: u32,
    pub depth: u32,
}

/// During the ops `start..end`, the operand at index `operand` from the bottom is the exception
/// being handled: what a bare `raise` raises, and the `__context__` of any new one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handling {
    pub start: u32,
    pub end: u32,
    pub operand: u32,
}

/// Flat, so that decoding hostile bytes cannot recurse.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Constant {
    None,
    Ellipsis,
    Bool(bool),
    Int(BigInt),
    /// The bits of an `f64`, which keep `0.0` and `-0.0` apart.
    Float(u64),
    Str(String),
    Bytes(Vec<u8>),
    /// Indices of earlier constants of the same code.
    Tuple(Vec<u32>),
    /// A global of the prelude, a built-in class or a native function: `len`, `int`, `_extend`,
    /// `math.sqrt`.
    Builtin(String),
    /// The bits of the real part and of the imaginary part.
    Complex([u64; 2]),
}

/// A local of each function that can catch an exception. The machine keeps in it what such an exception holds of the frame.
pub const CAUGHT: &str = ".except";

/// A local of each function that may ask for `locals()`. It holds that dict, which is the same each time.
pub const SNAPSHOT: &str = ".local variables";
