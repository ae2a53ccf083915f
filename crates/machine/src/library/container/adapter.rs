//! `enumerate`, `zip`, `map`, `filter` and `reversed`, and advancing what needs the program.

use super::advance::{is_native, numbered, state, state_mut};
use super::iterate::{new_iterator, range_iterator};
use crate::error::{Result, fault, type_error};
use crate::heap::{DictPart, Heap, Iter, Object, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("enumerate()", enumerate),
    Native::constructor("zip()", zip),
    Native::constructor("map()", map),
    Native::constructor("filter()", filter),
    Native::constructor("reversed()", reversed),
    Native::method("list.__reversed__", reversed),
    Native::method("range.__reversed__", reversed),
    Native::method("dict.__reversed__", reversed),
    Native::method("dict_keys.__reversed__", reversed),
    Native::method("dict_values.__reversed__", reversed),
    Native::method("dict_items.__reversed__", reversed),
];

/// The next item of an iterator that is not native. Asks exactly once.
pub fn next_by_program(machine: &mut Machine, iterator: Value) -> Result<Option<Value>> {
    let answer = match machine.heap.object(iterator)? {
        Some(Object::Generator(_)) => machine.ask("_next_or", &[iterator, Value::EXHAUSTED])?,
        Some(Object::Instance(_) | Object::Class(_)) => next_of_instance(machine, iterator)?,
        _ => next_of_builtin(machine, iterator)?,
    };
    Ok((answer != Value::EXHAUSTED).then_some(answer))
}

/// The next item of an adapter that passes on the `StopIteration` of its source, value and all.
/// `None` if the iterator is no such adapter. Asks at most once.
pub fn next_passing_stop(machine: &mut Machine, iterator: Value) -> Result<Option<Value>> {
    let Some(&Object::Iterator(Iter { class, source, extra, .. })) =
        machine.heap.object(iterator)?
    else {
        return Ok(None);
    };
    if is_native(&machine.heap, iterator)? {
        return Ok(None);
    }
    let is_wide = matches!(machine.heap.view(&source)?, View::Tuple(_));
    Ok(Some(match class {
        Type::Enumerate => {
            let item = machine.ask("_next_sent", &[source])?;
            numbered(&mut machine.heap, iterator, item)?
        }
        Type::Zip if extra == Value::FALSE => machine.ask("_row_or_stop", &[source])?,
        Type::Map if is_wide => machine.ask("_wide_map_or_stop", &[extra, source])?,
        Type::Map => machine.ask("_map_or_stop", &[extra, source])?,
        Type::Filter => machine.ask("_filter_or_stop", &[extra, source])?,
        Type::SequenceIterator if extra == Value::TRUE => {
            machine.ask("_special_next_or_stop", &[source])?
        }
        _ => return Ok(None),
    }))
}

fn next_of_instance(machine: &mut Machine, iterator: Value) -> Result<Value> {
    let Some(method) = machine.heap.special(iterator, "__next__")? else {
        let class = machine.heap.type_name(iterator);
        return Err(type_error(format!("'{class}' object is not an iterator")));
    };
    match crate::interpreter::binds_as_method(&machine.heap, method) {
        true => machine.ask("_next_by_function", &[method, iterator]),
        false => machine.ask("_next_by_special", &[iterator]),
    }
}

fn next_of_builtin(machine: &mut Machine, iterator: Value) -> Result<Value> {
    let Iter { class, source, extra, position } = *state(&machine.heap, iterator)?;
    match class {
        Type::Enumerate => match machine.ask("_next_or", &[source, Value::EXHAUSTED])? {
            Value::EXHAUSTED => Ok(Value::EXHAUSTED),
            item => numbered(&mut machine.heap, iterator, item),
        },
        Type::Zip => machine.ask("_next_of_zip", &[source, extra]),
        Type::Map => match machine.heap.view(&source)? {
            View::Tuple(_) => machine.ask("_next_of_wide_map", &[extra, source]),
            _ => machine.ask("_next_of_map", &[extra, source]),
        },
        Type::Filter => machine.ask("_next_of_filter", &[extra, source]),
        Type::SequenceIterator if extra == Value::TRUE => next_of_instance(machine, source),
        _ if source.is_none() => Ok(Value::EXHAUSTED),
        Type::CallableIterator => {
            let answer = machine.ask("_next_of_calls", &[source, extra])?;
            settle(&mut machine.heap, iterator, answer, 0)
        }
        Type::SequenceIterator => {
            let answer = machine.ask("_next_by_index", &[source, Value::int(position)])?;
            settle(&mut machine.heap, iterator, answer, position.saturating_add(1))
        }
        Type::Reversed => {
            let index = position.saturating_sub(1);
            let answer = machine.ask("_next_by_index", &[source, Value::int(index)])?;
            settle(&mut machine.heap, iterator, answer, index)
        }
        _ => Err(fault("a native iterator asked for help")),
    }
}

/// Moves an iterator on to `position`, or ends it for good if there was no item.
fn settle(heap: &mut Heap, iterator: Value, answer: Value, position: i64) -> Result<Value> {
    let state = state_mut(heap, iterator)?;
    if answer == Value::EXHAUSTED {
        state.source = Value::NONE;
    }
    state.position = position;
    Ok(answer)
}

/// An iterator that the prelude can advance with `for`. May ask.
fn source_of(machine: &mut Machine, iterable: Value) -> Result<Value> {
    let iterator = machine.iterate(iterable)?;
    if !machine.heap.may_override(iterator)? {
        return Ok(iterator);
    }
    new_iterator(&mut machine.heap, Type::SequenceIterator, iterator, Value::TRUE, 0)
}

/// A tuple of them. It may ask once for each argument of the call.
fn sources_of(machine: &mut Machine, iterables: &[Value]) -> Result<Value> {
    let sources = iterables.iter().map(|iterable| source_of(machine, *iterable));
    let sources = sources.collect::<Result<Vec<_>>>()?;
    machine.heap.new_tuple(sources)
}

fn enumerate(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([iterable], [start]) = args.bind(["iterable"], ["start"])?;
    let start = start.map_or(Ok(Value::int(0)), |start| machine.index(start))?;
    let source = source_of(machine, iterable)?;
    new_iterator(&mut machine.heap, Type::Enumerate, source, start, 0)
}

fn zip(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([], [strict]) = Args { positional: &[], ..args }.bind([], ["*strict"])?;
    let is_strict = strict.map_or(Ok(false), |strict| machine.truth(strict))?;
    let sources = sources_of(machine, args.positional)?;
    new_iterator(&mut machine.heap, Type::Zip, sources, Value::bool(is_strict), 0)
}

fn map(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (function, source) = match args.any_number()? {
        [] | [_] => return Err(args.error("must have at least two arguments.")),
        [function, iterable] => (*function, source_of(machine, *iterable)?),
        [function, iterables @ ..] => (*function, sources_of(machine, iterables)?),
    };
    new_iterator(&mut machine.heap, Type::Map, source, function, 0)
}

fn filter(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [function, iterable] = args.exactly()?;
    let source = source_of(machine, iterable)?;
    new_iterator(&mut machine.heap, Type::Filter, source, function, 0)
}

fn reversed(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [sequence] = args.exactly()?;
    if let Some(iterator) = machine.ask_special(sequence, "__reversed__", &[])? {
        return Ok(iterator);
    }
    let plain = machine.heap.plain(sequence)?;
    // These have no `__reversed__` to inherit, so a subclass's own indexing counts.
    let is_by_index = match machine.heap.view(&plain)? {
        View::Instance(_) | View::Set(_) | View::FrozenSet(_) | View::Other(Object::Class(_)) => {
            machine.heap.special(sequence, "__getitem__")?.is_some()
        }
        View::Tuple(_) | View::Str(_) | View::Bytes(_) => plain != sequence,
        _ => false,
    };
    if !is_by_index {
        return reversed_plain(&mut machine.heap, plain);
    }
    let length = i64::try_from(machine.length(sequence)?).unwrap_or(i64::MAX);
    new_iterator(&mut machine.heap, Type::Reversed, sequence, Value::NONE, length)
}

fn reversed_plain(heap: &mut Heap, sequence: Value) -> Result<Value> {
    let (class, end) = match heap.view(&sequence)? {
        View::List(items) => (Type::ListReverseIterator, items.len()),
        View::Tuple(items) => (Type::Reversed, items.len()),
        View::Str(text) => (Type::Reversed, text.len()),
        View::Bytes(bytes) => (Type::Reversed, bytes.len()),
        View::Other(Object::MemoryView(view)) => {
            (Type::Reversed, heap.viewed_bytes(view).map(|_| view.count as usize)?)
        }
        View::Range(_) | View::Other(Object::WideRange(_)) => {
            if let View::Range(range) = heap.view(&sequence)?
                && let Some(range) = super::range::reversed(range)
            {
                return range_iterator(heap, range);
            }
            return super::wide_range::Wide::read(heap, sequence)?.reversed_iterator(heap);
        }
        View::Dict(_) => return reversed_dict(heap, sequence, DictPart::Keys),
        View::Other(&Object::DictView { dict, part }) => return reversed_dict(heap, dict, part),
        _ => {
            let class = heap.type_name(sequence);
            return Err(type_error(format!("'{class}' object is not reversible")));
        }
    };
    new_iterator(heap, class, sequence, Value::NONE, end as i64)
}

fn reversed_dict(heap: &mut Heap, dict: Value, part: DictPart) -> Result<Value> {
    let class = match part {
        DictPart::Keys => Type::DictReverseKeyIterator,
        DictPart::Values => Type::DictReverseValueIterator,
        DictPart::Items => Type::DictReverseItemIterator,
    };
    let table = heap.dict(dict)?;
    let (size, end) = (Value::count(table.len()), table.entries().len() as i64);
    new_iterator(heap, class, dict, size, end)
}
