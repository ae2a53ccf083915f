//! Whether a few objects are still live, for the rare operations whose meaning depends on that.

use std::borrow::Cow;
use std::collections::VecDeque;

use foldhash::HashSet;

use super::{GeneratorState, Heap, Id, Object, Position, Region, Stored};
use crate::error::Result;
use crate::value::Value;

/// A search opens a larger object only when it has nothing else left.
const SMALL_BYTES_MAX: usize = 2048;

impl Heap {
    /// Removes from `sought` the objects that the stack or the module state reaches. The search is breadth-first from
    /// the top of the stack, and ends once all are found. Returns its work, which does not depend on garbage or on hops.
    pub fn remove_reached(
        &self,
        sought: &mut HashSet<Id>,
        stack: &[Value],
        skips_weak: bool,
    ) -> Result<usize> {
        let changed = self.changes().into_iter().map(|(_, value)| value);
        let mut waiting = VecDeque::from_iter(stack.iter().rev().copied().chain(changed));
        let (mut seen, mut work) = (HashSet::default(), waiting.len());
        let mut large = VecDeque::new();
        while !sought.is_empty() {
            let object = if let Some(value) = waiting.pop_front() {
                let id = value.as_object().filter(|id| id.region() != Region::Frozen);
                let Some(id) = id.filter(|id| seen.insert(*id)) else { continue };
                sought.remove(&id);
                let Stored::Object(object) = self.stored(id)? else { continue };
                if matches!(*object, Object::Str { .. } | Object::StrPrefix { .. })
                    || skips_weak && weak_target(&object).is_some()
                {
                    continue;
                }
                if object.size_bytes() > SMALL_BYTES_MAX {
                    // This keeps it decoded, so that the next search passes it at no cost.
                    large.push_back(self.get_or_tombstone(id)?);
                    continue;
                }
                object
            } else {
                let Some(object) = large.pop_front() else { break };
                Cow::Borrowed(object)
            };
            object.for_each_value(|part| {
                if part.as_object().is_some() {
                    waiting.push_back(part);
                    work += 1;
                }
            });
        }
        Ok(work)
    }

    /// The object in the box in which a weak reference keeps it.
    pub fn weakly_held(&self, value: Value) -> Option<Id> {
        weak_target(self.peek(value)?)
    }

    /// Where a generator waits, if closing it would run some of its code.
    pub fn open_at(&self, id: Id) -> Option<Position> {
        let Ok(Object::Generator(generator)) = self.get_or_tombstone(id) else { return None };
        let Position { routine, pc } = Position { routine: generator.routine, pc: generator.pc };
        let is_open = generator.state == GeneratorState::Suspended
            && self.program.routine(routine).code.cleanups.binary_search(&pc).is_ok();
        is_open.then_some(Position { routine, pc })
    }

    /// The same, if it is of the program's own files. An installed package is trusted not to rely on being closed.
    pub fn must_be_closed(&self, id: Id) -> Option<Position> {
        self.open_at(id).filter(|it| self.program.module_of(it.routine).is_own)
    }

    /// The first place at which a generator waited when it was dropped, counting those that are not kept now.
    pub fn first_dropped_generator(&self, is_kept: impl Fn(&Id) -> bool) -> Option<Position> {
        let identities = self.identities.borrow();
        let dropped = identities.generators.keys().filter(|id| !is_kept(id));
        dropped.filter_map(|id| self.must_be_closed(*id)).chain(identities.dropped_generator).min()
    }
}

fn weak_target(object: &Object) -> Option<Id> {
    match object {
        Object::Tuple(items) if items.len() == 2 && items[0] == const { Value::name("<weak>") } => {
            items[1].as_object()
        }
        _ => None,
    }
}
