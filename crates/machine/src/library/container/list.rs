//! Lists and tuples.

use super::advance::next_native;
use super::compare::same;
use super::item::{is_index, position};
use super::iterate::{drain, native_iterator};
use super::shorten;
use crate::error::{Interrupt, Result, raise, value_error};
use crate::heap::{Heap, Iter, Object, VALUE_BYTES, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("list()", list),
    Native::method("list.__init__", initialize),
    Native::method("list.append", append),
    Native::method("list.clear", clear),
    Native::method("list.copy", copy),
    Native::method("list.count", count),
    Native::method("list.extend", extend_method),
    Native::method("list.index", index),
    Native::method("list.insert", insert),
    Native::method("list.pop", pop),
    Native::method("list.remove", remove),
    Native::method("list.reverse", reverse),
    Native::constructor("tuple()", tuple),
    Native::method("tuple.count", count),
    Native::method("tuple.index", index),
];

/// Shifting items is a plain move of memory, several times cheaper than copying them out.
const SHIFTED_ITEMS_PER_FUEL: usize = 16;

pub enum Search {
    Found(usize),
    Missing,
    NeedsProgram,
}

impl Search {
    pub fn is_found(&self) -> Option<bool> {
        match self {
            Search::Found(_) => Some(true),
            Search::Missing => Some(false),
            Search::NeedsProgram => None,
        }
    }
}

pub fn search(heap: &Heap, items: &[Value], wanted: Value) -> Result<Search> {
    for (index, item) in items.iter().enumerate() {
        let outcome = match same(heap, *item, wanted)? {
            Some(false) => continue,
            Some(true) => Search::Found(index),
            None => Search::NeedsProgram,
        };
        return heap.charge(index).map(|()| outcome);
    }
    heap.charge(items.len()).map(|()| Search::Missing)
}

/// A list if `model` is one, and otherwise a tuple.
pub fn new_like(heap: &mut Heap, model: Value, items: Vec<Value>) -> Result<Value> {
    match heap.object(model)? {
        Some(Object::List(_)) => heap.new_list(items),
        _ => heap.new_tuple(items),
    }
}

pub fn concatenate(heap: &mut Heap, left: Value, right: Value) -> Result<Value> {
    let (head, tail) = (heap.items(left)?, heap.items(right)?);
    heap.reserve((head.len() + tail.len()) * VALUE_BYTES)?;
    let items = [head, tail].concat();
    new_like(heap, left, items)
}

/// `sequence * times`, or `None` if `times` is no integer. May ask.
pub fn repeat(machine: &mut Machine, sequence: Value, times: Value) -> Result<Option<Value>> {
    let Some(items) = repeated(machine, sequence, times)? else { return Ok(None) };
    new_like(&mut machine.heap, sequence, items).map(Some)
}

pub fn repeat_in_place(machine: &mut Machine, list: Value, times: Value) -> Result<Option<Value>> {
    let Some(items) = repeated(machine, list, times)? else { return Ok(None) };
    machine.heap.grow(items.len() * VALUE_BYTES)?;
    shorten(&mut machine.heap, list, |it| *it = items)?;
    Ok(Some(list))
}

fn repeated(machine: &mut Machine, sequence: Value, times: Value) -> Result<Option<Vec<Value>>> {
    if !is_index(&machine.heap, times)? {
        return Ok(None);
    }
    let times = usize::try_from(machine.index_i64(times)?.max(0)).unwrap_or(usize::MAX);
    let items = machine.heap.items(sequence)?;
    machine.heap.reserve(times.saturating_mul(items.len() * VALUE_BYTES))?;
    Ok(Some(items.repeat(times)))
}

/// Appends an iterable's items, and gives `result`. An iterator can see the list grow, and what it
/// gave before it failed stays. May delegate.
pub fn extend(machine: &mut Machine, list: Value, iterable: Value, result: Value) -> Result<Value> {
    let is_iterator = matches!(machine.heap.object(iterable)?, Some(Object::Iterator(_)));
    if !is_iterator
        && !has_own_length(&machine.heap, iterable)?
        && let Some(mut items) = drain(machine, iterable)?
    {
        machine.heap.grow(items.len() * VALUE_BYTES)?;
        machine.heap.list_mut(list)?.append(&mut items);
        return Ok(result);
    }
    if has_own_length(&machine.heap, iterable)? {
        return machine.delegate("_list_extend_measured", &[list, iterable, result]);
    }
    let Some(iterator) = native_iterator(machine, iterable)? else {
        return machine.delegate("_list_extend", &[list, iterable, result]);
    };
    while let Some(item) = next_native(&mut machine.heap, iterator)? {
        machine.heap.append(list, item)?;
    }
    Ok(result)
}

/// CPython asks an iterable for its length before it makes a sequence of it, which can be seen.
fn has_own_length(heap: &Heap, iterable: Value) -> Result<bool> {
    let has = |name| heap.special(iterable, name).map(|method| method.is_some());
    Ok(heap.may_override(iterable)?
        && crate::library::modules::itertools::inner_iterator(heap, iterable).is_none()
        && (has("__len__")? || has("__length_hint__")?))
}

pub fn remove_at(heap: &mut Heap, list: Value, index: usize) -> Result<Value> {
    heap.charge((heap.items(list)?.len() - index) / SHIFTED_ITEMS_PER_FUEL)?;
    shorten(heap, list, |it| it.remove(index))
}

fn list(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([], [Some(iterable)]) = args.bind([], [""])? else {
        return machine.heap.new_list(Vec::new());
    };
    if has_own_length(&machine.heap, iterable)? {
        return machine.delegate("_list_of_measured", &[iterable]);
    }
    if let Some(items) = drain(machine, iterable)? {
        return machine.heap.new_list(items);
    }
    match machine.heap.object(iterable)? {
        // A map has no state but its source's, so one loop can stand in for a question per item.
        Some(&Object::Iterator(Iter { class: Type::Map, source, extra: function, .. }))
            if !matches!(machine.heap.view(&source)?, View::Tuple(_)) =>
        {
            machine.delegate("_list_of_map", &[function, source])
        }
        _ => machine.delegate("_list_of", &[iterable]),
    }
}

fn tuple(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let items = match args.bind([], [""])? {
        ([], [Some(same)]) if matches!(machine.heap.view(&same)?, View::Tuple(_)) => {
            return Ok(same);
        }
        ([], [Some(iterable)]) if has_own_length(&machine.heap, iterable)? => {
            let list = machine.ask("_list_of_measured", &[iterable])?;
            machine.collect_last(list)?
        }
        ([], [Some(iterable)]) => machine.collect_last(iterable)?,
        ([], [None]) => Vec::new(),
    };
    machine.heap.new_tuple(items)
}

fn initialize(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([list], [iterable]) = args.bind([""], [""])?;
    shorten(&mut machine.heap, list, Vec::clear)?;
    iterable.map_or(Ok(Value::NONE), |iterable| extend(machine, list, iterable, Value::NONE))
}

fn append(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list, item] = args.exactly()?;
    machine.heap.append(list, item)?;
    Ok(Value::NONE)
}

fn clear(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list] = args.exactly()?;
    shorten(&mut machine.heap, list, |it| *it = Vec::new())?;
    Ok(Value::NONE)
}

fn copy(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list] = args.exactly()?;
    let items = machine.heap.items(list)?;
    machine.heap.reserve(items.len() * VALUE_BYTES)?;
    machine.heap.new_list(items.to_vec())
}

fn count(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [sequence, wanted] = args.exactly()?;
    let items = machine.heap.items(sequence)?;
    machine.heap.charge(items.len())?;
    let mut count = 0;
    for item in items {
        match same(&machine.heap, *item, wanted)? {
            Some(is_same) => count += usize::from(is_same),
            None => return machine.delegate("_count_among", &[sequence, wanted]),
        }
    }
    Ok(Value::count(count))
}

fn extend_method(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list, iterable] = args.exactly()?;
    extend(machine, list, iterable, Value::NONE)
}

/// Where an index falls among the gaps between items, to the nearest if it is out of range.
fn gap(index: i64, length: usize) -> usize {
    let length = length as i64;
    (if index < 0 { index + length } else { index }).clamp(0, length) as usize
}

fn index(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([sequence, wanted], [start, stop]) = args.bind(["", ""], ["", ""])?;
    let start = start.map_or(Ok(0), |start| machine.clamped_index(start))?;
    let stop = stop.map_or(Ok(i64::MAX), |stop| machine.clamped_index(stop))?;
    let items = machine.heap.items(sequence)?;
    let (start, stop) = (gap(start, items.len()), gap(stop, items.len()));
    match search(&machine.heap, &items[start..stop.max(start)], wanted)? {
        Search::Found(offset) => Ok(Value::count(start + offset)),
        Search::Missing => Err(not_among(&machine.heap, sequence, wanted)),
        Search::NeedsProgram => {
            let (start, stop) = (Value::count(start), Value::count(stop));
            machine.delegate("_index_among", &[sequence, wanted, start, stop])
        }
    }
}

#[cold]
fn not_among(heap: &Heap, sequence: Value, wanted: Value) -> Interrupt {
    match (heap.view(&sequence), heap.view(&wanted)) {
        (Ok(View::List(_)), Ok(View::Int(number))) => {
            value_error(format!("{number} is not in list"))
        }
        (Ok(View::List(_)), Ok(View::Str(text))) => value_error(format!("'{text}' is not in list")),
        _ => value_error(format!("{0}.index(x): x not in {0}", heap.type_name(sequence))),
    }
}

fn insert(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list, index, item] = args.exactly()?;
    let index = machine.index_i64(index)?;
    let length = machine.heap.items(list)?.len();
    let index = gap(index, length);
    machine.heap.charge((length - index) / SHIFTED_ITEMS_PER_FUEL)?;
    machine.heap.grow(VALUE_BYTES)?;
    machine.heap.list_mut(list)?.insert(index, item);
    Ok(Value::NONE)
}

fn pop(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let index = match *args.any_number()? {
        [_] => -1,
        [_, index] => machine.index_i64(index)?,
        _ => return Err(args.error("takes at most one argument")),
    };
    let list = args.positional[0];
    let length = machine.heap.items(list)?.len();
    match position(index, length) {
        Some(index) => remove_at(&mut machine.heap, list, index),
        None if length == 0 => Err(raise(Type::IndexError, "pop from empty list")),
        None => Err(raise(Type::IndexError, "pop index out of range")),
    }
}

fn remove(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list, wanted] = args.exactly()?;
    match search(&machine.heap, machine.heap.items(list)?, wanted)? {
        Search::Found(index) => remove_at(&mut machine.heap, list, index).map(|_| Value::NONE),
        Search::Missing => Err(value_error("list.remove(x): x not in list")),
        Search::NeedsProgram => machine.delegate("_list_remove", &[list, wanted]),
    }
}

fn reverse(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list] = args.exactly()?;
    machine.heap.charge_bytes(machine.heap.items(list)?.len() * VALUE_BYTES)?;
    machine.heap.list_mut(list)?.reverse();
    Ok(Value::NONE)
}
