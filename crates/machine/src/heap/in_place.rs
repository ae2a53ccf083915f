//! Making objects directly in their slots, for loops that make many.
//!
//! [`Heap::allocate`] copies an object that has just been written in smaller parts, and the processor must wait for those.

use std::cell::Cell;

use super::{Heap, LARGE_BYTES, OBJECT_BYTES, Object, PAIR_BYTES};
use crate::error::Result;
use crate::value::{SHORT_STR_BYTES_MAX, Value};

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
            for object in self.young.iter_mut().filter(|it| !it.surely_owns_nothing()) {
                *object = Object::Free;
            }
            // Forgetting a drain empties the vector without a look at its items.
            std::mem::forget(self.young.drain(..));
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

    /// A pair of a key and a value. It adds their size to `size_bytes`, which the caller pays.
    #[inline(always)]
    pub fn store_row(&mut self, key: &str, value: Value, size_bytes: &mut usize) -> Value {
        let short = if key.len() <= SHORT_STR_BYTES_MAX { Value::short_str(key) } else { None };
        let key = short.unwrap_or_else(|| {
            let chars = if is_long_ascii(key.as_bytes()) { key.len() } else { key.chars().count() };
            *size_bytes += OBJECT_BYTES + key.len();
            self.store_with(|| Object::Str { text: key.into(), chars })
        });
        *size_bytes += PAIR_BYTES;
        self.store_with(|| Object::Tuple(smallvec::SmallVec::from_buf([key, value])))
    }
}

/// It has no loop for the last few bytes, and so needs at least 16.
#[inline(always)]
pub fn is_long_ascii(text: &[u8]) -> bool {
    let (Some((first, rest)), Some(last)) = (text.split_first_chunk(), text.last_chunk()) else {
        return false;
    };
    let ends = u128::from_le_bytes(*first) | u128::from_le_bytes(*last);
    let bits = rest.as_chunks().0.iter().fold(ends, |bits, it| bits | u128::from_le_bytes(*it));
    bits & u128::from_le_bytes([0x80; 16]) == 0
}

impl Object {
    /// For the commonest objects, this is quicker to find out than how to drop them.
    #[inline(always)]
    pub(super) fn surely_owns_nothing(&self) -> bool {
        matches!(self, Object::Instance(_) | Object::Unread(_) | Object::Free)
            || matches!(self, Object::Tuple(items) if !items.spilled())
            || matches!(self, Object::Str { text, .. } if !text.is_heap_allocated())
    }
}
