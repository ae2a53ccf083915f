//! The continuation: a list of frames over one stack of values.
//!
//! A frame's slots start at its `base`: its locals, then its operands, then any answers. The slot
//! just below `base` is its *anchor*, which holds what its role needs.

use std::cell::Cell;

use crate::heap::Position;
use crate::program::RoutineId;
use crate::value::Value;

/// Python's recursion limit. Frames of the library count too, so they get some slack.
pub const FRAMES_MAX: usize = 10_000 + 50;
/// Setting up so many slots of a frame costs one unit of fuel.
pub const SLOTS_PER_FUEL: usize = 8;
/// Room for a few calls, so that a shallow stack does not grow at each.
const SPARE_SLOTS_MIN: usize = 32;
/// A restored stack begins with that, and with the 256 slots that the inner loop can address in a frame.
const RESTORED_SPARE_SLOTS: usize = SPARE_SLOTS_MIN + 256;
const KEPT_SLOTS_MAX: usize = 4096;

thread_local! {
    /// The room of an earlier stack, which need not be filled again.
    static SPARE_ROOM: Cell<Vec<Value>> = const { Cell::new(Vec::new()) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame {
    pub routine: RoutineId,
    /// The instruction to run next; or, below the top, the one that is waiting for a callee.
    pub pc: u32,
    pub base: u32,
    /// How many slots hold the questions of the instruction at `pc`, and the answers so far.
    pub answers: u32,
    pub role: Role,
}

impl Frame {
    pub fn position(&self) -> Position {
        Position { routine: self.routine, pc: self.pc }
    }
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
    /// It runs between two of the caller's instructions, and its value is thrown away.
    Interlude,
}

/// The values of all the frames. It is a `Vec` whose spare room stays initialised, so that the fast
/// tier can work in that room with a top of its own, and hand over by setting one number.
#[derive(Clone, Default)]
pub struct Stack {
    /// What lies beyond `len` is stale, and is never read before it is written.
    room: Vec<Value>,
    len: usize,
}

impl Stack {
    pub fn of(values: &[Value]) -> Stack {
        let mut stack = Stack { room: SPARE_ROOM.take(), len: values.len() };
        stack.parts(values.len() + RESTORED_SPARE_SLOTS).0[..values.len()].copy_from_slice(values);
        stack
    }

    /// All the room, which is made at least this large, and how much of it is in use.
    #[inline]
    pub fn parts(&mut self, slots: usize) -> (&mut [Value], &mut usize) {
        if slots > self.room.len() {
            self.room.resize(slots + slots / 4, Value::UNBOUND);
        }
        (&mut self.room, &mut self.len)
    }

    #[inline]
    pub fn push(&mut self, value: Value) {
        self.lengthen(1)[0] = value;
    }

    #[inline]
    pub fn pop(&mut self) -> Option<Value> {
        self.len = self.len.checked_sub(1)?;
        Some(self.room[self.len])
    }

    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }

    #[inline]
    pub fn resize(&mut self, len: usize, value: Value) {
        self.truncate(len);
        self.lengthen(len - self.len).fill(value);
    }

    #[inline]
    pub fn extend(&mut self, values: impl IntoIterator<Item = Value>) {
        values.into_iter().for_each(|value| self.push(value));
    }

    /// Moves the values here, and leaves the vector empty.
    #[inline]
    pub fn append(&mut self, values: &mut Vec<Value>) {
        self.extend(values.drain(..));
    }

    pub fn remove_range(&mut self, range: std::ops::Range<usize>) {
        self.copy_within(range.end.., range.start);
        self.len -= range.len();
    }

    /// Takes so many more slots into use, for the caller to fill.
    #[inline]
    fn lengthen(&mut self, count: usize) -> &mut [Value] {
        let start = self.len;
        self.len += count;
        if self.len > self.room.len() {
            self.grow();
        }
        &mut self.room[start..self.len]
    }

    #[cold]
    fn grow(&mut self) {
        self.room.resize(self.len + self.len / 2 + SPARE_SLOTS_MIN, Value::UNBOUND);
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        if (RESTORED_SPARE_SLOTS..=KEPT_SLOTS_MAX).contains(&self.room.capacity()) {
            _ = SPARE_ROOM.try_with(|spare| spare.set(std::mem::take(&mut self.room)));
        }
    }
}

impl std::ops::Deref for Stack {
    type Target = [Value];

    #[inline]
    fn deref(&self) -> &[Value] {
        &self.room[..self.len]
    }
}

impl std::ops::DerefMut for Stack {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Value] {
        &mut self.room[..self.len]
    }
}
