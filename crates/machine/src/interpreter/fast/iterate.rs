//! `for` loops over what is no common case.

use super::Sprint;
use crate::heap::Object;
use crate::library::container::{Step, advance};
use crate::value::Value;

impl Sprint<'_> {
    #[inline(always)]
    pub(super) fn for_iter(&mut self, end: u32) -> Option<()> {
        let iterator = self.peek(0)?;
        match self.heap.peek(iterator)? {
            Object::Generator(_) => self.resume(0, iterator, Value::NONE),
            Object::Instance(_) => self.ask_for_item(iterator),
            _ => self.advance_builtin(iterator, end),
        }
    }

    #[inline(never)]
    fn advance_builtin(&mut self, iterator: Value, end: u32) -> Option<()> {
        self.stack.get(self.top)?;
        let (fuel, rest) = (self.fuel, self.heap.fuel.rest.get());
        match self.paying(|heap| advance(heap, iterator))? {
            Step::Item(item) => self.give(0, item.by_words()),
            Step::End => self.jump(1, end),
            Step::NeedsProgram => {
                self.fuel = fuel;
                self.heap.fuel.rest.set(rest);
                self.ask_for_item(iterator)
            }
        }?;
        self.unless_collection_is_due()
    }
}
