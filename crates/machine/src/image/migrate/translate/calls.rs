//! Checking that each call which is under way would still lead to the function that it has entered.

use super::super::anatomy::{ancestors, class_name, is_programs, owner};
use super::super::{Mismatch, Result};
use super::Translator;
use crate::heap::{Heap, Object};
use crate::stack::Frame;
use crate::value::Value;

impl Translator<'_> {
    pub(super) fn check_call(&self, caller: Option<&Frame>, frame: &Frame) -> Result<()> {
        let reason = if self.is_replaced(frame) && !self.is_called_by_name(caller, frame) {
            "the new code puts another function, or other decorators, in this one's place"
                .to_owned()
        } else if let Some(class) = self.new_override(frame) {
            format!("the new code overrides this method in `{class}`")
        } else {
            return Ok(());
        };
        Err(self.programs.in_frame(frame.position(), Mismatch(reason)))
    }

    /// All the wrappers of one decorator have one routine, so the function itself counts if the frame has it.
    fn is_replaced(&self, frame: &Frame) -> bool {
        let anchor = self.source.stack[frame.base as usize - 1];
        let is_known = matches!(self.source.heap.peek(anchor), Some(Object::Function(it)) if it.routine == frame.routine);
        let mut replaced = self.migration.counterparts.replaced_functions.iter();
        replaced.any(|it| it.0 == frame.routine && (!is_known || it.1 == anchor))
    }

    fn is_called_by_name(&self, caller: Option<&Frame>, frame: &Frame) -> bool {
        let callee = caller.and_then(|it| self.migration.relocation(it.position()).ok()?.callee);
        matches!(
            callee.and_then(|it| self.heaps[1].peek(it)),
            Some(Object::Function(it)) if Some(it.routine) == self.migration.routines.get(frame.routine)
        )
    }

    /// A class in which the method's receiver would now find it sooner.
    fn new_override(&self, frame: &Frame) -> Option<String> {
        let (heap, code) = (&self.source.heap, &self.programs.old.routine(frame.routine).code);
        let method =
            code.qualified_name.rsplit_once('.').filter(|_| code.parameters.positional > 0)?;
        let first = self.source.stack[frame.base as usize];
        let receiver = if let Object::Cell(it) = heap.peek(first)? { *it } else { first };
        let class =
            if let Object::Instance(it) = heap.peek(receiver)? { it.class } else { receiver };
        matches!(heap.peek(class)?, Object::Class(_)).then_some(())?;
        let is = overriders(self.heaps[1], self.new_class(class)?, method)?;
        let was = overriders(self.heaps[0], class, method)?;
        is.into_iter().find(|it| !was.contains(it))
    }
}

/// The program's classes that have the method, and come before `definer` among the ancestors, if that is one.
fn overriders(heap: &Heap, class: Value, (definer, method): (&str, &str)) -> Option<Vec<String>> {
    let (program, mut found) = (heap.program(), Vec::new());
    for ancestor in ancestors(heap, class) {
        let Some(Object::Class(class)) = heap.peek(ancestor) else { continue };
        let (name, _) = class_name(heap, class);
        if name == definer {
            return Some(found);
        }
        if is_programs(program, owner(program, ancestor.as_object()?))
            && heap.lookup_str(&class.attributes, method).ok()?.is_some()
        {
            found.push(name);
        }
    }
    None
}
