//! Calls into the library's Python that are so common that they are answered natively where that is easy.
//! Each gives `None`, having changed nothing, if the Python must run.

use super::collections::{self, ring};
use crate::error::Result;
use crate::heap::{Dict, Heap, Object};
use crate::library::shortcut::{Known, Shortcuts, require};
use crate::types::Type;
use crate::value::Value;

pub const RECORD_SHORTCUTS: Shortcuts = ("_records", &[("_record", record)]);
pub const ABC_SHORTCUTS: Shortcuts = ("_abc", &[("_abc_instancecheck", remembered_instance_check)]);
pub const COLLECTION_SHORTCUTS: Shortcuts = (
    "_collections",
    &[
        ("defaultdict.__missing__", fill_in_default),
        ("deque.__getitem__", ring::item),
        ("deque.__iter__", ring::forwards),
        ("deque.extend", ring::fill),
        ("deque.rotate", ring::turn),
        ("_note_change", |heap, args| collections::note_change(heap, *args.first()?)),
        ("OrderedDict.move_to_end", collections::move_to_back),
    ],
);
pub const COUNTER_SHORTCUTS: Shortcuts =
    ("collections", &[("Counter.__missing__", |_, _| Some(Value::int(0)))]);

const FUEL: usize = 6;

/// A call of a function under `functools.lru_cache`, if its result is in the cache.
pub fn cache_hit(heap: &mut Heap, wrapper: Value, arguments: &[Value]) -> Result<Option<Value>> {
    let parts = || {
        let Object::Instance(instance) = heap.peek(wrapper)? else { return None };
        heap.lookup_bits(
            &heap.class(instance.class).ok()??.attributes,
            const { Value::name("__is_cache__") },
        )?;
        let parts = heap
            .lookup_bits(heap.dict(instance.attributes).ok()?, const { Value::name("_parts__") })?;
        let [_, size_max, Value::FALSE, entries, counts] = *heap.items(parts).ok()? else {
            return None;
        };
        let hits = heap.items(counts).ok()?.first()?.as_int()?.checked_add(1)?;
        matches!(heap.peek(entries)?, Object::Dict(_)).then_some((size_max, entries, counts, hits))
    };
    let Some((size_max, entries, counts, hits)) = parts() else { return Ok(None) };
    heap.charge(FUEL)?;
    let key = match *arguments {
        [only]
            if crate::heap::is_simple(only)
                || matches!(heap.peek(only), Some(Object::Str { .. })) =>
        {
            only
        }
        _ => heap.new_tuple(arguments)?,
    };
    let position = match heap.find(heap.dict(entries)?, key) {
        Ok(Some(position)) => position,
        Err(error) if error.is_fatal() => return Err(error),
        _ => return Ok(None),
    };
    let result = heap.dict(entries)?.entries()[position].1;
    heap.list_mut(counts)?[0] = Value::int(hits);
    if !size_max.is_none() && position + 1 < heap.dict(entries)?.entries().len() {
        heap.move_to_back(entries, position)?;
    }
    Ok(Some(result))
}

fn record(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[class, fields] = args else { return None };
    require(heap.class(class).ok()??.builtin == Type::Tuple)?;
    let fields = heap.new_tuple(heap.items(fields).ok()?.to_vec()).ok()?;
    heap.new_instance(class, fields).ok()
}

/// `isinstance`, if the class's metaclass is `ABCMeta` itself and has answered for the instance's class before.
pub fn remembered_by_abc(heap: &mut Heap, class: Value, instance: Value) -> Option<Value> {
    let metaclass = heap.class(class).ok()??.metaclass();
    require(metaclass == heap.known(Known::AbcMeta))?;
    let check = heap.class_attribute(metaclass?, "__instancecheck__").ok()??;
    let Object::Function(check) = heap.peek(check)? else { return None };
    require(heap.program().module_of(check.routine).name == "abc")?;
    remembered_instance_check(heap, &[class, instance])
}

fn remembered_instance_check(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[wanted, instance] = args else { return None };
    let class = heap.class_of(instance).ok()?;
    let hooks = const { [Value::name("__class__"), Value::name("__stand_in__")] };
    require(hooks.iter().all(|name| heap.inherited_directly(class, *name) == Some(None)))?;
    heap.pay(FUEL)?;
    let key =
        if heap.may_override(class).ok()? { Value::int(heap.id_of(class).ok()?) } else { class };
    let data = heap.inherited(wanted, const { Value::name("_abc_impl") }).ok()??;
    let answer = heap.lookup_bits(heap.dict(heap.slot(data, "answers")?).ok()?, key)?;
    let denial = *heap.items(heap.known(Known::Registrations)?).ok()?.first()?;
    (answer == Value::TRUE || answer == denial).then_some(Value::bool(answer == Value::TRUE))
}

fn fill_in_default(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[mapping, key] = args else { return None };
    let Object::Instance(instance) = *heap.peek(mapping)? else { return None };
    require(matches!(heap.peek(instance.payload)?, Object::Dict(_)))?;
    require(heap.lacks(instance.class, const { Value::name("__setitem__") }))?;
    let value = empty(heap, heap.slot(mapping, "_factory__")?)?;
    heap.insert(instance.payload, key, value).ok().and(Some(value))
}

/// What one of the usual factories gives.
pub(super) fn empty(heap: &mut Heap, factory: Value) -> Option<Value> {
    if heap.known(Known::Decimal) == Some(factory) {
        return crate::interpreter::common_call(heap, factory, &[]);
    }
    match factory.as_type()? {
        Type::Int => Some(Value::int(0)),
        Type::Float => Some(Value::float(0.0)),
        Type::List => heap.new_list(Vec::new()).ok(),
        Type::Dict => heap.new_dict().ok(),
        Type::Set => heap.allocate(Object::Set(Dict::default())).ok(),
        _ => None,
    }
}
