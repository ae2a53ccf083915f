//! `hash`, `id`, and looking up keys whose class defines `__hash__`.
//!
//! The heap never calls the program. When it meets a custom key, it fails with [`Cause::CustomKey`] before it
//! changes anything. The methods here then ask the prelude's `_locate`, which calls `__hash__` and `__eq__` in
//! ordinary frames, so an agent can hop from inside either.
//!
//! [`Cause::CustomKey`]: crate::error::Cause::CustomKey

use crate::bytecode::Origin;
use crate::error::{Interrupt, Result, fault};
use crate::heap::{Demand, View, hash_of_tuple, valid_hash};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const ID_FUEL: usize = 8;

pub const NATIVES: &[Native] = &[
    Native::function("hash", hash),
    Native::function("id", |machine, args| {
        machine.heap.charge(ID_FUEL)?;
        let ([value], program) = (args.exactly()?, machine.program());
        // The library tells an alias from its original where that matters, also for a `__deepcopy__` that it calls.
        if machine.heap.has_aliases()
            && let routine = machine.frame().routine
            && program.module_of(routine).origin == Origin::Program
            && !matches!(&*program.routine(routine).code.name, "__deepcopy__" | "__hash__")
        {
            machine.heap.check_passes_for_original(value)?;
        }
        machine.heap.id_of(value).map(Value::int)
    }),
    Native::function("_own_id", |machine, args| {
        machine.heap.charge(ID_FUEL)?;
        machine.heap.own_id_of(args.exactly::<1>()?[0]).map(Value::int)
    }),
    // The last native of a name is the one that a lookup finds, so this one is reached only by its full name.
    Native::method("object.by_fields.__hash__", |machine, args| {
        machine.delegate("_hash_of_fields", &args.exactly::<1>()?)
    }),
    Native::method("object.__hash__", object_hash),
    Native::method("int.__hash__", hash),
    Native::method("float.__hash__", hash),
    Native::method("str.__hash__", hash),
    Native::method("bytes.__hash__", hash),
    Native::method("tuple.__hash__", |machine, args| {
        hash_or_delegate(machine, args, "_hash_of_items")
    }),
    Native::method("complex.__hash__", hash),
    Native::method("memoryview.__hash__", |machine, args| {
        hash_or_delegate(machine, args, "_hash_of_view")
    }),
    Native::method("frozenset.__hash__", |machine, args| {
        let [members] = args.exactly()?;
        known(machine.heap.hash_of_members(machine.heap.dict(members)?, Demand::Any, 0)?)
    }),
    Native::function("_combine_hashes", combine_hashes),
    Native::function("_entries", entries),
    Native::function("_candidates", candidates),
    Native::function("_key_at", key_at),
    Native::function("_get_entry", get_entry),
    Native::function("_put_entry", put_entry),
    Native::function("_remove_entry", remove_entry),
];

/// The outcome of a search that called the program.
pub(crate) enum Located {
    At(usize),
    Absent { hash: i64 },
}

impl Located {
    fn position(self) -> Option<usize> {
        match self {
            Located::At(position) => Some(position),
            Located::Absent { .. } => None,
        }
    }
}

impl Machine {
    /// The position of any key in a plain dict or set. May ask.
    #[inline]
    pub(crate) fn find_key(&mut self, table: Value, key: Value) -> Result<Option<usize>> {
        let found = self.heap.find(self.heap.dict(table)?, key);
        found.or_else(|error| self.locate(error, table, key, Value::NONE).map(Located::position))
    }

    /// May ask.
    #[inline]
    pub(crate) fn lookup_key(&mut self, table: Value, key: Value) -> Result<Option<Value>> {
        let found = self.heap.lookup(self.heap.dict(table)?, key);
        found.or_else(|error| self.lookup_by_program(error, table, key, Value::NONE))
    }

    /// May ask, before it changes anything.
    #[inline]
    pub(crate) fn insert_key(&mut self, table: Value, key: Value, value: Value) -> Result<()> {
        let inserted = self.heap.insert(table, key, value).map(drop);
        inserted.or_else(|error| self.insert_by_program(error, table, [key, value, Value::NONE]))
    }

    /// May ask, before it changes anything.
    #[inline]
    pub(crate) fn remove_key(&mut self, table: Value, key: Value) -> Result<Option<Value>> {
        self.heap
            .remove(table, key)
            .or_else(|error| self.remove_by_program(error, table, key, Value::NONE))
    }

    /// Whether an operation on these two tables may have to call the program.
    pub(crate) fn have_custom_keys(&self, one: Value, other: Value) -> Result<bool> {
        Ok(self.heap.dict(one)?.has_custom_keys() || self.heap.dict(other)?.has_custom_keys())
    }

    /// Takes over a search that failed with `error`, if that was for want of the program. The hash is
    /// `None` unless it is known already.
    #[cold]
    pub(crate) fn locate(
        &mut self,
        error: Interrupt,
        table: Value,
        key: Value,
        hash: Value,
    ) -> Result<Located> {
        if !error.is_custom_key() {
            return Err(error);
        }
        let answer = self.ask("_locate", &[table, key, hash])?;
        let entries = self.heap.dict(table)?.entries();
        let located = match self.heap.view(&answer)? {
            View::Int(position) => {
                let entry = entries.get(position as usize).filter(|(key, _)| !key.is_unbound());
                entry.map(|_| Located::At(position as usize))
            }
            View::Tuple([hash]) => hash.as_int().map(|hash| Located::Absent { hash }),
            _ => None,
        };
        located.ok_or_else(|| fault("a key was located where there is none"))
    }

    #[cold]
    fn lookup_by_program(
        &mut self,
        error: Interrupt,
        table: Value,
        key: Value,
        hash: Value,
    ) -> Result<Option<Value>> {
        let position = self.locate(error, table, key, hash)?.position();
        let entries = self.heap.dict(table)?.entries();
        Ok(position.map(|position| entries[position].1))
    }

    #[cold]
    fn insert_by_program(
        &mut self,
        error: Interrupt,
        table: Value,
        [key, value, hash]: [Value; 3],
    ) -> Result<()> {
        match self.locate(error, table, key, hash)? {
            Located::At(position) => self.heap.dict_mut(table)?.set_value_at(position, value),
            Located::Absent { hash } => self.heap.add_located(table, key, value, hash)?,
        }
        Ok(())
    }

    #[cold]
    fn remove_by_program(
        &mut self,
        error: Interrupt,
        table: Value,
        key: Value,
        hash: Value,
    ) -> Result<Option<Value>> {
        let position = self.locate(error, table, key, hash)?.position();
        position.map(|position| self.heap.remove_at(table, position)).transpose()
    }
}

/// Every value has a hash when [`Demand::Any`] is asked for.
fn known(hash: Option<i64>) -> Result<Value> {
    hash.map(Value::int).ok_or_else(|| fault("a value has no hash"))
}

fn hash(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    hash_or_delegate(machine, args, "_hash")
}

/// `twin` is the function of the prelude that takes over if the program has to be called.
fn hash_or_delegate(machine: &mut Machine, args: Args<'_>, twin: &str) -> Result<Value> {
    let [value] = args.exactly()?;
    match machine.heap.python_hash(value, Demand::Any) {
        Err(error) if error.is_custom_key() => machine.delegate(twin, &[value]),
        hash => known(hash?),
    }
}

fn object_hash(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value] = args.exactly()?;
    match machine.heap.may_override(value)? {
        true => known(machine.heap.hash_of_bits(value, Demand::Any)?),
        false => known(machine.heap.python_hash(value, Demand::Any)?),
    }
}

fn combine_hashes(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [hashes] = args.exactly()?;
    let hashes = machine.heap.items(hashes)?;
    machine.heap.charge(hashes.len())?;
    let hashes: Vec<_> = hashes.iter().filter_map(|hash| hash.as_int().map(valid_hash)).collect();
    Ok(Value::int(hash_of_tuple(&hashes)))
}

/// `_entries(table)`: a list of `(key, value, hash)`, whose hash is `None` unless the key is custom.
fn entries(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [table] = args.exactly()?;
    let heap = &mut machine.heap;
    let table = heap.dict(heap.plain(table)?)?;
    heap.charge(table.entries().len())?;
    heap.check_keys_unchanged(table)?;
    let entry = |at: usize| {
        let (key, value) = table.entries()[at];
        [key, value, table.custom_hash_at(at).map_or(Value::NONE, Value::int)]
    };
    let entries: Vec<_> = table.positions().map(entry).collect();
    let entries = entries.into_iter().map(|entry| heap.new_tuple(entry)).collect::<Result<_>>()?;
    heap.new_list(entries)
}

/// `_candidates(table, hash)`: a list of the positions whose keys have this hash.
fn candidates(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [table, hash] = args.exactly()?;
    let hash = hash.as_int().ok_or_else(|| args.error("needs a hash"))?;
    let positions = machine.heap.positions_with_hash(machine.heap.dict(table)?, hash)?;
    machine.heap.new_list(positions.into_iter().map(Value::count).collect())
}

/// `_key_at(table, position, default)`
fn key_at(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [table, position, default] = args.exactly()?;
    let entries = machine.heap.dict(table)?.entries();
    let entry = position.as_int().and_then(|position| entries.get(position as usize));
    Ok(entry.map(|(key, _)| *key).filter(|key| !key.is_unbound()).unwrap_or(default))
}

/// `_get_entry(table, key, hash, default)`
fn get_entry(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [table, key, hash, default] = args.exactly()?;
    let found = machine.heap.lookup(machine.heap.dict(table)?, key);
    Ok(found
        .or_else(|error| machine.lookup_by_program(error, table, key, hash))?
        .unwrap_or(default))
}

/// `_put_entry(table, key, value, hash)`
fn put_entry(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [table, key, value, hash] = args.exactly()?;
    let value = match machine.heap.view(&table)? {
        View::Dict(_) => value,
        View::Set(_) => Value::NONE,
        _ => return Err(args.error("needs a dict or a set")),
    };
    if let Err(error) = machine.heap.insert(table, key, value) {
        machine.insert_by_program(error, table, [key, value, hash])?;
    }
    Ok(Value::NONE)
}

/// `_remove_entry(set, key, hash)` says whether the key was there.
fn remove_entry(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [table, key, hash] = args.exactly()?;
    if !matches!(machine.heap.view(&table)?, View::Set(_)) {
        return Err(args.error("needs a set"));
    }
    let removed = machine.heap.remove(table, key);
    Ok(Value::bool(
        removed.or_else(|error| machine.remove_by_program(error, table, key, hash))?.is_some(),
    ))
}
