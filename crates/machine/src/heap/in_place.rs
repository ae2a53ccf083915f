//! Making objects directly in their slots, for loops that make many.
//!
//! [`Heap::allocate`] copies an object that has just been written in smaller parts, and the processor must wait for those.

use super::{Dict, ENTRY_BYTES, Heap, OBJECT_BYTES, Object, VALUE_BYTES};
use crate::error::Result;
use crate::value::Value;

impl Heap {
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
