//! Checking that each call which is under way, or is about to be made, would still lead to the same function.

use super::super::anatomy::{ancestors, class_name, is_programs, owner};
use super::super::{Mismatch, Result};
use super::Translator;
use crate::heap::{Heap, Object, Position};
use crate::program::RoutineId;
use crate::stack::Frame;
use crate::value::{Unpacked, Value};

const REPLACED: &str =
    "the new code puts another function, or other decorators, in this one's place";

impl Translator<'_> {
    pub(super) fn check_call(&self, caller: Option<&Frame>, frame: &Frame) -> Result<()> {
        // All the wrappers of one decorator have one routine, so the function itself counts if the frame has it.
        let anchor = Some(self.source.stack[frame.base as usize - 1]);
        let anchor = anchor.filter(|it| self.routine_of(*it) == Some(frame.routine));
        let mut all = self.migration.counterparts.replacements.values().flatten();
        let is_replaced = all.any(|it| {
            self.routine_of(it.was) == Some(frame.routine)
                && anchor.is_none_or(|anchor| anchor == it.was)
                && (it.is_direct || self.past().may_have_taken(it.route))
        });
        if is_replaced && !self.is_called_by_name(caller, frame) {
            return Err(self.programs.in_frame(frame.position(), Mismatch(REPLACED.to_owned())));
        }
        Ok(())
    }

    pub(super) fn check_generator(&self, at: Position) -> Result<()> {
        let mut all = self.migration.counterparts.replacements.keys();
        // A function also makes a generator by returning an expression, or what an inner function gives.
        let own = self.programs.old.routine(at.routine);
        let makes_it = |id: RoutineId| {
            let maker = self.programs.old.routine(id);
            let rest = own.code.qualified_name.strip_prefix(&maker.code.qualified_name);
            id == at.routine
                || maker.module == own.module && rest.is_some_and(|it| it.starts_with(".<locals>"))
        };
        if all.any(|it| self.routine_of(*it).is_some_and(makes_it) && self.is_replaced(*it)) {
            return Err(self.programs.in_frame(at, Mismatch(REPLACED.to_owned())));
        }
        Ok(())
    }

    /// For a value that the agent holds, or the class of one.
    pub(super) fn check_not_replaced(&self, value: Value) -> Result<()> {
        if !self.is_replaced(value) {
            return Ok(());
        }
        let old = &self.programs.old;
        self.routine_of(value)
            .map(|it| self.migration.routines.require(self.programs, it))
            .transpose()?;
        let name = match (value.unpack(), self.routine_of(value)) {
            (Unpacked::Module(module), _) => &old.module(module).name,
            (_, Some(routine)) => &old.routine(routine).code.qualified_name,
            _ => &self.source.heap.class_name(value)?.to_owned(),
        };
        Err(Mismatch(format!(
            "it uses `{name}`, and may have found that by a name or key which now leads to something else, or to other decorators"
        )))
    }

    fn is_replaced(&self, value: Value) -> bool {
        let mut all = self.migration.counterparts.replacements.get(&value).into_iter().flatten();
        all.any(|it| self.past().may_have_taken(it.route))
    }

    pub(super) fn routine_of(&self, function: Value) -> Option<RoutineId> {
        if let Object::Function(it) = self.source.heap.peek(function)? {
            Some(it.routine)
        } else {
            None
        }
    }

    pub(super) fn is_called_by_name(&self, caller: Option<&Frame>, frame: &Frame) -> bool {
        let callee = caller.and_then(|it| self.migration.relocation(it.position()).ok()?.callee);
        matches!(
            callee.and_then(|it| self.heaps[1].peek(it)),
            Some(Object::Function(it)) if Some(it.routine) == self.migration.routines.get(frame.routine)
        )
    }

    /// If the routine is a method of the receiver's, the new code must find it there too.
    pub(super) fn check_method(&self, routine: Option<RoutineId>, receiver: Value) -> Result<()> {
        routine
            .and_then(|it| self.other_method(it, receiver))
            .map_or(Ok(()), |it| Err(Mismatch(it)))
    }

    fn other_method(&self, routine: RoutineId, receiver: Value) -> Option<String> {
        let name = &self.programs.old.routine(routine).code.qualified_name;
        let method = name.rsplit_once('.')?;
        let class_of = |heap: &Heap, receiver: Value| match heap.peek(receiver)? {
            Object::Instance(it) => Some(it.class),
            Object::Class(_) => Some(receiver),
            _ => None,
        };
        let class = class_of(&self.source.heap, receiver)?;
        let partner = self.migration.counterparts.get(receiver.as_object()?);
        let new_class = partner.and_then(|it| class_of(self.heaps[1], Value::object(it)));
        let new_class = new_class.or_else(|| self.new_class(class))?;
        let was = overriders(self.heaps[0], class, method)?;
        let Some(is) = overriders(self.heaps[1], new_class, method) else {
            return Some(format!(
                "the object of the method `{name}` is no `{}` in the new code",
                method.0
            ));
        };
        let class = is.into_iter().find(|it| !was.contains(it))?;
        Some(format!(
            "it has looked up `{name}`, and the new code overrides this method in `{class}`"
        ))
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
