//! Hashing keys again. A dict remembers what each key's `__hash__` gave, and the new code may give something else.

use std::mem::take;

use foldhash::HashMap;

use super::{Mismatch, Result};
use crate::bytecode::Op;
use crate::heap::{Dict, Fuel, Object};
use crate::machine::{Machine, Stop};
use crate::stack::Role;
use crate::value::Value;

const FROZENSET_NESTING_MAX: usize = 100;
/// What the new code may spend: so much in all, and so much more for each key.
const FUEL_AT_FIRST: u64 = 1_000_000;
const FUEL_PER_KEY: u64 = 1_000;

/// `kept` is a value that the machine's stack does not hold, and that must survive.
pub fn rehash(machine: &mut Machine, mut tables: Vec<Value>, kept: Value) -> Result<()> {
    tables.retain(|table| !unusual_keys(machine, *table).is_empty());
    if tables.is_empty() {
        return Ok(());
    }
    let keys: usize = tables.iter().map(|table| unusual_keys(machine, *table).len()).sum();
    // A frozenset's hash comes from those that it remembers, so frozensets are first.
    let (frozen, others): (Vec<Value>, Vec<Value>) = tables
        .iter()
        .rev()
        .partition(|it| matches!(machine.heap.peek(**it), Some(Object::FrozenSet(_))));
    beside_agent(machine, &[&tables[..], &[kept]].concat(), keys, |machine| {
        for _ in 0..FROZENSET_NESTING_MAX {
            if !rehash_each(machine, &frozen)? {
                break;
            }
        }
        rehash_each(machine, &others).map(drop)
    })
}

fn unusual_keys(Machine { heap, .. }: &Machine, table: Value) -> Vec<Value> {
    let keys = heap.dict(table).into_iter().flat_map(Dict::keys);
    keys.filter(|key| !heap.is_usual_key(*key) && !matches!(heap.peek(*key), Some(Object::Moved)))
        .collect()
}

/// Returns whether any hash has changed. Entries keep their positions, for the sake of iterators.
fn rehash_each(machine: &mut Machine, tables: &[Value]) -> Result<bool> {
    let mut has_changed = false;
    for &table in tables {
        let fresh = set_of(machine, unusual_keys(machine, table))?;
        let heap = &mut machine.heap;
        let with_snapshots = |table: &Dict| {
            let snapshots = table.snapshots().iter().copied().chain(std::iter::repeat(Value::NONE));
            Vec::from_iter(table.entries().iter().map(|entry| entry.0).zip(snapshots))
        };
        let (fresh, stored) = (
            HashMap::from_iter(with_snapshots(heap.dict(fresh)?)),
            with_snapshots(heap.dict(table)?),
        );
        let snapshots =
            Vec::from_iter(stored.iter().map(|(key, old)| *fresh.get(key).unwrap_or(old)));
        let is_same = |old: Value, new: Value| {
            old == new
                || heap.items(old).is_ok_and(|old| heap.items(new).is_ok_and(|new| old == new))
        };
        if stored.iter().zip(&snapshots).any(|(old, new)| !is_same(old.1, *new))
            && let Some(rehashed) = in_place(heap.dict(table)?).with_snapshots(snapshots)
        {
            (*heap.dict_mut(table)?, has_changed) = (rehashed, true);
        }
    }
    Ok(has_changed)
}

/// The same entries at the same positions, with nothing that came from their hashes.
pub fn in_place(table: &Dict) -> Dict {
    let entry = |&(key, value): &(Value, Value)| {
        if key.is_unbound() { (Value::UNBOUND, Value::NONE) } else { (key, value) }
    };
    let mut plain = Dict::from_entries(table.entries().iter().map(entry).collect());
    plain.find_start(0);
    plain
}

/// Has the new program make a set of the keys, of which there is at least one.
fn set_of(machine: &mut Machine, keys: Vec<Value>) -> Result<Value> {
    let (count, class) =
        (keys.len(), keys.first().map(|it| machine.heap.bare_type_name(*it).to_owned()));
    let refuse = |reason: &str| {
        let class = class.as_deref().unwrap_or_default();
        Err(Mismatch(format!("it holds a dict or set with keys of the type `{class}`, {reason}")))
    };
    let (keys, helper) = (machine.heap.allocate(Object::List(keys))?, machine.helper("_set_of")?);
    let set = match call(machine, helper, keys)? {
        Ok(set) => set,
        Err(Stop::Failed(it)) => {
            return refuse(&format!(
                "which the new code cannot hash ({}: {:.200})",
                it.kind, it.message
            ));
        }
        Err(_) => return refuse("whose `__hash__` or `__eq__` needs a place"),
    };
    if machine.heap.dict(set)?.len() == count {
        Ok(set)
    } else {
        refuse("two of which are equal in the new code")
    }
}

/// The agent's frames are set aside, so that no exception reaches them. A list keeps their values, and `kept`, from the collector.
fn beside_agent(
    machine: &mut Machine,
    kept: &[Value],
    keys: usize,
    work: impl FnOnce(&mut Machine) -> Result<()>,
) -> Result<()> {
    let agent =
        (take(&mut machine.frames), take(&mut machine.stack), take(&mut machine.is_waiting));
    let roots = machine.heap.allocate(Object::List([kept, &agent.1[..]].concat()))?;
    machine.stack.push(roots);
    let allowance = Fuel::new(FUEL_AT_FIRST + FUEL_PER_KEY * keys as u64);
    let fuel = std::mem::replace(&mut machine.heap.fuel, allowance);
    work(machine)?;
    (machine.frames, machine.stack, machine.is_waiting) = agent;
    machine.heap.fuel = fuel;
    Ok(())
}

/// Returns the function's value, or why it has stopped without one.
fn call(
    machine: &mut Machine,
    function: Value,
    argument: Value,
) -> Result<std::result::Result<Value, Stop>> {
    let slots = machine.stack.len();
    machine.enter(function, &[argument], &[], Role::Boundary, Value::NONE)?;
    let is_returning = |machine: &Machine| matches!(machine.frames[..], [it] if machine.program().routine(it.routine).code.ops[it.pc as usize] == Op::Return);
    while !is_returning(machine) {
        machine.heap.fuel.top_up();
        match machine.step() {
            Stop::Paused => {}
            stop => return Ok(Err(stop)),
        }
    }
    let value = machine.stack.last().copied().unwrap_or(Value::NONE);
    machine.stack.truncate(slots);
    machine.frames.clear();
    Ok(Ok(value))
}
