//! Making objects directly in their slots, for loops that make many.
//!
//! [`Heap::allocate`] copies an object that has just been written in smaller parts, and the processor must wait for those.

use super::{Dict, ENTRY_BYTES, Heap, Id, OBJECT_BYTES, Object, Region, VALUE_BYTES};
use crate::error::Result;
use crate::value::Value;

impl Heap {
    /// Like `new_str`, if the caller knows that the text is ASCII.
    #[inline(always)]
    pub fn new_ascii(&mut self, text: &str) -> Result<Value> {
        let make = || Object::Str { text: text.to_owned(), chars: text.len() };
        match Value::short_str(text) {
            Some(short) => Ok(short),
            None => self.make_in_place(OBJECT_BYTES + text.len(), make),
        }
    }

    #[inline(always)]
    pub fn new_pair(&mut self, first: Value, second: Value) -> Result<Value> {
        let make = || Object::Tuple([first.by_words(), second.by_words()].into());
        self.make_in_place(OBJECT_BYTES + 2 * VALUE_BYTES, make)
    }

    /// A dict whose keys are known to be distinct.
    #[inline(always)]
    pub fn new_record(&mut self, entries: Vec<(Value, Value)>) -> Result<Value> {
        let bytes = OBJECT_BYTES + entries.len() * ENTRY_BYTES;
        self.make_in_place(bytes, || Object::Dict(Dict::from_entries(entries)))
    }

    #[inline(always)]
    fn make_in_place(&mut self, size_bytes: usize, make: impl FnOnce() -> Object) -> Result<Value> {
        self.grow(size_bytes)?;
        let id = self.free.pop().unwrap_or_else(|| {
            self.young.resize_with(self.young.len() + 1, || Object::Free);
            Id::new(Region::Young, self.young.len() - 1)
        });
        let slot = &mut self.young[id.index()];
        std::mem::forget(std::mem::replace(slot, make()));
        debug_assert_eq!(slot.size_bytes(), size_bytes);
        Ok(Value::object(id))
    }
}
