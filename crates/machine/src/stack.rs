//! The continuation: a list of frames over one stack of values.
//!
//! A frame's slots start at its `base`: its locals, then its operands, then any answers. The slot
//! just below `base` is its *anchor*, which holds what its role needs.

use crate::program::RoutineId;

/// Python's recursion limit. Frames of the library count too, so they get some slack.
pub const FRAMES_MAX: usize = 10_000 + 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame {
    pub routine: RoutineId,
    /// The instruction to run next; or, below the top, the one that is waiting for a callee.
    pub pc: u32,
    pub base: u32,
    /// How many answers the instruction at `pc` has been given so far.
    pub answers: u32,
    pub role: Role,
}

/// Why a frame was entered, which decides what becomes of its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Its value is that of the caller's instruction, whose operands are already popped.
    Call,
    /// Its value is an answer for the caller's instruction, which keeps its operands and runs again.
    Answer,
    /// Like `Call`, but it is an `__init__`: the value is the new instance, in its anchor.
    Initializer,
    /// Like `Call`, but it is the running generator in its anchor. A `ForIter` or a `Send` that
    /// resumed it keeps the iterator among its operands.
    Generator,
    /// Like `Call`, but it is the outermost frame of the agent whose handle is in its anchor. The
    /// bottom frame is always one.
    Boundary,
}
