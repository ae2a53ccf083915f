//! Finding the `partial`s of the top levels whose arguments a correction changes. They act as defaults do.

use super::anatomy::{attribute, inherits};
use super::counterparts::Counterparts;
use super::digests::Digests;
use super::routines::Routines;
use crate::heap::{Heap, Id, Object};
use crate::program::RoutineId;
use crate::value::Value;

/// Each old one, after the routine that it calls.
pub fn corrected_partials(
    routines: &Routines,
    counterparts: &Counterparts,
    heaps: [&Heap; 2],
) -> Vec<(RoutineId, Id)> {
    let [mut old, mut new] = Digests::both(heaps, routines, &counterparts.tokens);
    let corrected = |(&id, &partner): (&Id, &Id)| {
        let (was, is) = (parts(heaps[0], id)?, parts(heaps[1], partner)?);
        let differs = old.of(was[1]) != new.of(is[1])
            || old.of_contents(was[2].as_object()?) != new.of_contents(is[2].as_object()?);
        differs.then_some((routine_of(heaps[0], was[0])?, id))
    };
    counterparts.tokens[0].iter().filter_map(corrected).collect()
}

/// Its function, its arguments and its keywords.
fn parts(heap: &Heap, id: Id) -> Option<[Value; 3]> {
    let Object::Instance(instance) = heap.get(id).ok()? else { return None };
    let own = |name| attribute(heap, Value::object(id), name);
    if inherits(heap, instance.class, "partial") {
        return heap.items(own("_parts__")?).ok()?.try_into().ok();
    }
    inherits(heap, instance.class, "partialmethod").then_some(())?;
    Some([own("func")?, own("args")?, own("keywords")?])
}

fn routine_of(heap: &Heap, called: Value) -> Option<RoutineId> {
    let function = match heap.peek(called)? {
        Object::Method { function, .. } => *function,
        Object::Class(_) => heap.class_attribute(called, "__init__").ok()??,
        _ => called,
    };
    if let Object::Function(it) = heap.peek(function)? { Some(it.routine) } else { None }
}
