//! What the interpreter's costlier steps pay, besides the unit of their instruction.
//!
//! Each was set by timing a loop of nothing else, so that no loop lasts much more than twice as long
//! on the same fuel as an ordinary program does.

pub const NATIVE_CALL_FUEL: usize = 3;
/// Finding a function of the prelude, and leaving the instruction for it.
pub const HELPER_FUEL: usize = 6;
/// Making an exception: four objects, and usually a message.
pub const EXCEPTION_FUEL: usize = 12;
/// Searching all the built-in ancestors for a name, and then CPython's list of them.
pub const MEMBER_SEARCH_FUEL: usize = 10;
/// Copying the arguments of `f(*items)`.
pub const SPREAD_ARGUMENTS_PER_FUEL: usize = 4;
/// Matching keywords to parameters, for each pair of the two.
pub const NAME_COMPARISONS_PER_FUEL: usize = 4;
/// Looking down the stack.
pub const FRAMES_PER_FUEL: usize = 4;
/// Searching a code's table for the handler of an instruction.
pub const HANDLERS_PER_FUEL: usize = 8;
