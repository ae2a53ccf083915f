//! The dicts in which the library remembers answers that new code may change. They are emptied, not translated.

use foldhash::HashSet;

use super::anatomy::{attribute, inherits};
use super::variables::first_captured;
use crate::heap::{Heap, Id, Object};
use crate::value::Value;

pub fn frozen_caches(heap: &Heap) -> HashSet<Id> {
    let program = heap.program();
    let patterns =
        program.module_named("re").and_then(|re| program.global(re, "_cache")?.as_object());
    let held = (0..program.objects.len()).filter_map(|index| cache_of(heap, Id::frozen(index)));
    held.chain(patterns).collect()
}

/// The attributes of an instance that the library makes on first use, such as the decimal context or a logger, without
/// those that only show how it has been used.
pub fn settings_of(heap: &Heap, value: Value) -> Option<Vec<Value>> {
    let Object::Instance(instance) = heap.peek(value)? else { return None };
    let attributes = heap.dict(instance.attributes).ok()?.iter();
    let settings = attributes.filter(|(name, _)| !matches!(heap.str(name), Ok("flags" | "_cache")));
    Some(settings.flat_map(|(name, value)| [name, value]).chain([instance.class]).collect())
}

/// A logger's enabled levels, an abstract class's known subclasses, or the handlers that `singledispatch` has chosen.
pub fn cache_of(heap: &Heap, holder: Id) -> Option<Id> {
    let own = |name| attribute(heap, Value::object(holder), name);
    let cache = match heap.get(holder).ok()? {
        Object::Instance(it) if inherits(heap, it.class, "Filterer") => own("_cache"),
        Object::Instance(it) if inherits(heap, it.class, "_abc_data") => own("answers"),
        Object::Function(it) => {
            let code = &heap.program().routine(it.routine).code;
            (code.qualified_name == "singledispatch.<locals>.dispatch").then_some(())?;
            let mut cells = code.locals[first_captured(code)..].iter().zip(&it.cells);
            let (_, cell) = cells.find(|(name, _)| *name == "dispatch_cache")?;
            let Object::Cell(table) = heap.peek(*cell)? else { return None };
            attribute(heap, *table, "data")
        }
        _ => None,
    };
    cache?.as_object()
}
