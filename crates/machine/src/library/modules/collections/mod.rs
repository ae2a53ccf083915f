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
    Native::function("collections.stored_key", stored_key),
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

/// `stored_key(dict, key)`: the dict's own key that equals this one.
fn stored_key(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [dict, key] = args.exactly()?;
    let position = machine.find_key(dict, key)?.ok_or_else(|| key_error(key))?;
    Ok(machine.heap.dict(dict)?.entries()[position].0)
}
