//! The native parts of `collections`.

pub mod ring;

use crate::bytecode::Origin;
use crate::error::{Result, key_error, raise};
use crate::heap::{Heap, Object, View};
use crate::library::container::state_mut;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// A lookup, an addition and a store.
const FUEL_PER_ITEM: usize = 4;

pub const NATIVES: &[Native] = &[
    Native::function("collections.tally", tally),
    Native::function("collections.move_to_end", move_to_end),
    Native::function("collections.guarded", guarded),
];

/// The slot in which an `OrderedDict` counts the changes that its size does not give away.
const CHANGES: Value = Value::name("_changes__");

/// `tally(counter, items)` counts a list or a tuple for as long as that needs no help from the
/// program, and returns how many items it counted.
fn tally(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [counter, items] = args.exactly()?;
    let heap = &mut machine.heap;
    if heap.special(counter, "get")?.is_some() || heap.special(counter, "__setitem__")?.is_some() {
        return Ok(Value::count(0));
    }
    let counts = heap.plain(counter)?;
    let mut counted = 0;
    while let Some(&item) = heap.items(items)?.get(counted) {
        heap.charge(FUEL_PER_ITEM)?;
        let found = heap.find(heap.dict(counts)?, item);
        if found.as_ref().is_err_and(|error| error.is_custom_key()) {
            break;
        }
        match found? {
            None => drop(heap.insert(counts, item, Value::int(1))?),
            Some(position) => match heap.view(&heap.dict(counts)?.entries()[position].1)? {
                View::Int(count) if count < i64::MAX => {
                    heap.dict_mut(counts)?.set_value_at(position, Value::int(count + 1));
                }
                _ => break,
            },
        }
        counted += 1;
    }
    Ok(Value::count(counted))
}

/// `move_to_end(dict, key, last)` says whether the key has moved.
fn move_to_end(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [dict, key, last] = args.exactly()?;
    if !matches!(machine.heap.view(&dict)?, View::Dict(_)) {
        return Err(args.error("needs a dict"));
    }
    let position = machine.find_key(dict, key)?.ok_or_else(|| key_error(key))?;
    let table = machine.heap.dict_mut(dict)?;
    table.drop_trailing_holes();
    match last {
        Value::TRUE if position + 1 < table.entries().len() => {
            machine.heap.move_to_back(dict, position)?
        }
        Value::FALSE if position > table.start() => machine.heap.move_to_front(dict, position)?,
        _ => return Ok(Value::FALSE),
    }
    Ok(Value::TRUE)
}

/// The shortcut of `_note_change`, for all changes but the first.
pub fn note_change(heap: &mut Heap, ordered: Value) -> Option<Value> {
    let changes = heap.slot(ordered, "_changes__")?.as_int()?.checked_add(1)?;
    heap.set_slot(ordered, "_changes__", Value::int(changes)).and(Some(Value::NONE))
}

/// The shortcut of `OrderedDict.move_to_end`.
pub fn move_to_back(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[ordered, key, Value::TRUE] = args else { return None };
    let dict = heap.plain(ordered).ok()?;
    let Object::Dict(table) = heap.peek(dict)? else { return None };
    // Once the entry has been taken out, there must be room to put it back.
    let position =
        heap.find(table, key).ok()?.filter(|_| heap.has_room(2 * crate::heap::ENTRY_BYTES))?;
    let table = heap.dict_mut(dict).ok()?;
    table.drop_trailing_holes();
    if position + 1 < table.entries().len() {
        note_change(heap, ordered)?;
        heap.move_to_back(dict, position).ok()?;
    }
    Some(Value::NONE)
}

/// `guarded(ordered, iterator)` makes a dict's new iterator notice the changes of an `OrderedDict`, and returns it.
fn guarded(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (heap, [ordered, iterator]) = (&mut machine.heap, args.exactly()?);
    let slots = heap.instance(ordered)?.ok_or_else(|| args.error("needs an instance"))?.attributes;
    let size = Value::count(heap.dict(heap.plain(ordered)?)?.len());
    let changes = heap.lookup_bits(heap.dict(slots)?, CHANGES).unwrap_or(Value::NONE);
    state_mut(heap, iterator)?.extra = heap.new_tuple([size, slots, changes])?;
    Ok(iterator)
}

/// Whether a `guarded` iterator has more to give. CPython looks one key ahead, so it misses a change after the last.
pub fn is_unfinished(heap: &Heap, guard: &[Value; 3], size: usize, given: i64) -> Result<bool> {
    let [first_size, slots, changes] = *guard;
    if first_size == Value::int(given) {
        return Ok(false);
    }
    let now = heap.lookup_bits(heap.dict(slots)?, CHANGES).unwrap_or(Value::NONE);
    if now != changes || first_size != Value::count(size) {
        return Err(raise(Type::RuntimeError, "OrderedDict mutated during iteration"));
    }
    Ok(true)
}

/// The dict inside an `OrderedDict`, unless its class has a say in what it holds. Any other value stays as it is.
pub fn unless_overridden(heap: &Heap, value: Value) -> Result<Value> {
    let Some(Object::Instance(it)) = heap.object(value)? else { return Ok(value) };
    if heap.lacks(it.class, CHANGES) {
        return Ok(value);
    }
    for name in ["__iter__", "keys", "items", "__getitem__", "__len__", "__bool__"] {
        let is_ours = |method| {
            let program = heap.program();
            matches!(heap.peek(method), Some(Object::Function(it))
                if program.module_of(it.routine).origin == Origin::Library)
        };
        if !heap.class_attribute(it.class, name)?.is_none_or(is_ours) {
            return Ok(value);
        }
    }
    heap.plain(value)
}
