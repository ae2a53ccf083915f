//! Making objects directly in their slots, for loops that make many.
//!
//! [`Heap::allocate`] copies an object that has just been written in smaller parts, and the processor must wait for those.

use std::cell::Cell;

use super::{Dict, ENTRY_BYTES, Heap, LARGE_BYTES, OBJECT_BYTES, Object, VALUE_BYTES};
use crate::error::Result;
use crate::value::Value;

/// The allocator keeps smaller blocks for each thread itself.
const SPARE_SLOTS_MIN: usize = 256;
const EXPECTED_SLOTS_MAX: usize = LARGE_BYTES / OBJECT_BYTES;

thread_local! {
    /// The empty slots of an earlier heap. Unlike a new block, they are probably still in this core's cache.
    static SPARE_SLOTS: Cell<Vec<Object>> = const { Cell::new(Vec::new()) };
}

impl Drop for Heap {
    fn drop(&mut self) {
        if (SPARE_SLOTS_MIN..=EXPECTED_SLOTS_MAX).contains(&self.young.capacity()) {
            self.young.clear();
            _ = SPARE_SLOTS.try_with(|spare| spare.set(std::mem::take(&mut self.young)));
        }
    }
}

impl Heap {
    /// Makes room for about so many more objects at once, which is cheaper than growing by steps.
    pub fn expect_objects(&mut self, count: usize) -> Result<()> {
        self.reserve_scratch(count.saturating_mul(OBJECT_BYTES / 4))?;
        if self.young.capacity() < SPARE_SLOTS_MIN && count >= SPARE_SLOTS_MIN {
            let earlier = std::mem::replace(&mut self.young, SPARE_SLOTS.take());
            self.young.extend(earlier);
        }
        self.young.reserve(count.saturating_sub(self.free.len()).min(EXPECTED_SLOTS_MAX));
        Ok(())
    }

    /// Like `new_str`, if the caller knows that the text is ASCII.
    #[inline(always)]
    pub fn new_ascii(&mut self, text: &str) -> Result<Value> {
        let make = || Object::Str { text: text.into(), chars: text.len() };
        match Value::short_str(text) {
            Some(short) => Ok(short),
            None => self.make_in_place(OBJECT_BYTES + text.len(), make),
        }
    }

    #[inline(always)]
    pub fn new_pair(&mut self, first: Value, second: Value) -> Result<Value> {
        let make = || Object::Tuple(smallvec::SmallVec::from_buf([first, second]));
        self.make_in_place(OBJECT_BYTES + 2 * VALUE_BYTES, make)
    }

    /// A dict whose keys are known to be distinct strings.
    #[inline(always)]
    pub fn new_record(
        &mut self,
        entries: Vec<(Value, Value)>,
        has_long_names: bool,
    ) -> Result<Value> {
        let bytes = OBJECT_BYTES + entries.len() * ENTRY_BYTES;
        self.make_in_place(bytes, || Object::Dict(Dict::of_names(entries, has_long_names)))
    }

    #[inline(always)]
    fn make_in_place(&mut self, size_bytes: usize, make: impl FnOnce() -> Object) -> Result<Value> {
        self.grow(size_bytes)?;
        Ok(self.store_with(make))
    }
}
