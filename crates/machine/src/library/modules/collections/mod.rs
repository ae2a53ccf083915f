//! The native parts of `collections`.

pub mod ring;

use crate::error::{Result, key_error};
use crate::heap::View;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

/// A lookup, an addition and a store.
const FUEL_PER_ITEM: usize = 4;

pub const NATIVES: &[Native] = &[
    Native::function("collections.tally", tally),
    Native::function("collections.move_to_end", move_to_end),
];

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
