//! Subscripts, membership and length of plain values.

use num_traits::Signed;

use super::compare::same;
use super::list::{new_like, search};
use super::slice::{Selection, Span};
use super::{range, set};
use crate::error::{Interrupt, Result, key_error, raise, type_error, value_error};
use crate::heap::{DictPart, Heap, Object, VALUE_BYTES, View};
use crate::library::text::{self, byte_array, memory_view};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// `container[key]` for any plain value. May ask.
pub fn get_item(machine: &mut Machine, container: Value, key: Value) -> Result<Value> {
    match machine.heap.view(&container)? {
        View::Dict(_) => machine.lookup_key(container, key)?.ok_or_else(|| key_error(key)),
        View::List(_) | View::Tuple(_) => match select(machine, container, key, "index")? {
            Selection::One(index) => Ok(machine.heap.items(container)?[index]),
            Selection::Slice(span) => get_slice(&mut machine.heap, container, span),
        },
        View::Str(_) | View::Bytes(_) => text::get_item(machine, container, key),
        View::Other(Object::MemoryView(_)) => memory_view::get_item(machine, container, key),
        View::Range(range) => range::get_item(machine, container, range, key),
        View::Other(Object::WideRange(_)) => machine.ask("_range_item", &[container, key]),
        _ => Err(refusal(&machine.heap, container, "is not subscriptable")),
    }
}

/// `container[key] = value` for any plain value. May ask.
pub fn set_item(machine: &mut Machine, container: Value, key: Value, value: Value) -> Result<()> {
    match machine.heap.view(&container)? {
        View::Dict(_) => machine.insert_key(container, key, value),
        View::List(_) => match select(machine, container, key, "assignment index")? {
            Selection::One(index) => {
                machine.heap.list_mut(container)?[index] = value;
                Ok(())
            }
            Selection::Slice(span) => {
                let sequence = machine.as_sequence(value)?;
                let items = machine.collect_last(sequence)?;
                set_slice(&mut machine.heap, container, span, items)
            }
        },
        View::Bytes(_) if machine.heap.is_byte_array(container) => {
            byte_array::set_item(machine, container, key, Some(value))
        }
        View::Other(Object::MemoryView(_)) => memory_view::set_item(machine, container, key, value),
        _ => refuse_change(machine, container, key, "does not support item assignment"),
    }
}

/// `del container[key]` for any plain value. May ask.
pub fn delete_item(machine: &mut Machine, container: Value, key: Value) -> Result<()> {
    match machine.heap.view(&container)? {
        View::Dict(_) => {
            machine.remove_key(container, key)?.map(drop).ok_or_else(|| key_error(key))
        }
        View::List(_) => match select(machine, container, key, "assignment index")? {
            Selection::One(index) => {
                super::list::remove_at(&mut machine.heap, container, index).map(drop)
            }
            Selection::Slice(span) => delete_slice(&mut machine.heap, container, span),
        },
        View::Bytes(_) if machine.heap.is_byte_array(container) => {
            byte_array::set_item(machine, container, key, None)
        }
        View::Other(Object::MemoryView(view)) => {
            machine.heap.viewed_bytes(view).and(Err(type_error("cannot delete memory")))
        }
        _ => refuse_change(machine, container, key, "doesn't support item deletion"),
    }
}

/// CPython converts the index for anything like a sequence before it finds that it cannot change
/// it. May ask.
fn refuse_change(machine: &mut Machine, container: Value, key: Value, problem: &str) -> Result<()> {
    let has_length = length(machine, container)?.is_some();
    let is_of_program =
        machine.heap.may_override(container)? && machine.heap.packed(container).is_none();
    if (has_length || is_of_program)
        && is_index(&machine.heap, key)?
        && machine.index(key)?.as_int().is_none()
    {
        return Err(raise(Type::IndexError, "cannot fit 'int' into an index-sized integer"));
    }
    Err(refusal(&machine.heap, container, problem))
}

/// Resolves a key against a list or a tuple. `role` names the index in an error. May ask.
fn select(machine: &mut Machine, sequence: Value, key: Value, role: &str) -> Result<Selection> {
    let length = machine.heap.items(sequence)?.len();
    if let Some(Object::Slice { .. }) = machine.heap.object(key)? {
        return machine.select(key, length);
    }
    if !is_index(&machine.heap, key)? {
        let (class, key) = (machine.heap.type_name(sequence), machine.heap.type_name(key));
        return Err(type_error(format!("{class} indices must be integers or slices, not {key}")));
    }
    match position(machine.clamped_index(key)?, length) {
        Some(index) => Ok(Selection::One(index)),
        None => {
            let class = machine.heap.type_name(sequence);
            Err(raise(Type::IndexError, format!("{class} {role} out of range")))
        }
    }
}

/// Where an index, which counts from the end if it is negative, falls in a sequence.
#[inline]
pub fn position(index: i64, length: usize) -> Option<usize> {
    let index = if index < 0 { index + length as i64 } else { index };
    usize::try_from(index).ok().filter(|index| *index < length)
}

/// Whether a value can stand for an integer.
pub fn is_index(heap: &Heap, value: Value) -> Result<bool> {
    let is_int = matches!(heap.plain_view(&value)?, View::Int(_) | View::Bool(_) | View::BigInt(_));
    Ok(is_int || heap.special(value, "__index__")?.is_some())
}

fn get_slice(heap: &mut Heap, sequence: Value, span: Span) -> Result<Value> {
    heap.reserve(span.count * VALUE_BYTES)?;
    let items = heap.items(sequence)?;
    let selected = if span.step == 1 {
        items[span.start as usize..][..span.count].to_vec()
    } else {
        span.positions().map(|index| items[index]).collect()
    };
    new_like(heap, sequence, selected)
}

fn set_slice(heap: &mut Heap, list: Value, span: Span, new: Vec<Value>) -> Result<()> {
    if span.step == 1 {
        let start = span.start as usize;
        if new.len() != span.count {
            heap.charge_bytes((heap.items(list)?.len() - start) * VALUE_BYTES)?;
        }
        heap.grow(new.len().saturating_sub(span.count) * VALUE_BYTES)?;
        return super::shorten(heap, list, |it| drop(it.splice(start..start + span.count, new)));
    }
    if new.len() != span.count {
        return Err(value_error(format!(
            "attempt to assign sequence of size {} to extended slice of size {}",
            new.len(),
            span.count
        )));
    }
    let items = heap.list_mut(list)?;
    span.positions().zip(new).for_each(|(index, item)| items[index] = item);
    Ok(())
}

fn delete_slice(heap: &mut Heap, list: Value, span: Span) -> Result<()> {
    if span.step == 1 {
        return set_slice(heap, list, span, Vec::new());
    }
    heap.charge(heap.items(list)?.len())?;
    super::shorten(heap, list, |items| {
        span.positions().for_each(|index| items[index] = Value::UNBOUND);
        items.retain(|item| !item.is_unbound());
    })
}

/// `item in container` for anything without a `__contains__` of the program's. May ask.
pub fn contains(machine: &mut Machine, container: Value, item: Value) -> Result<bool> {
    if let Some(answer) = machine.earlier_answer("_is_among") {
        return Ok(answer == Value::TRUE);
    }
    let container = super::iterate::plain_container(&machine.heap, container)?;
    let heap = &machine.heap;
    let found = match heap.view(&container)? {
        View::Dict(_) => Some(machine.find_key(container, item)?.is_some()),
        View::Set(_) | View::FrozenSet(_) => Some(set::contains(machine, container, item)?),
        View::Str(_) | View::Bytes(_) => return text::contains(machine, container, item),
        View::List(items) | View::Tuple(items) => search(heap, items, item)?.is_found(),
        View::Range(range) => range::search(heap, range, item)?.is_found(),
        View::Other(Object::WideRange(_)) => {
            Some(!machine.ask("_range_find", &[container, item])?.is_none())
        }
        View::Other(&Object::DictView { dict, part }) => {
            return view_contains(machine, container, dict, part, item);
        }
        View::Instance(_)
        | View::Other(
            Object::Class(_) | Object::Iterator(_) | Object::Generator(_) | Object::MemoryView(_),
        ) => None,
        _ => {
            let class = heap.type_name(container);
            return Err(type_error(format!("argument of type '{class}' is not iterable")));
        }
    };
    found.map_or_else(|| contains_by_twin(machine, container, item), Ok)
}

fn contains_by_twin(machine: &mut Machine, container: Value, item: Value) -> Result<bool> {
    Ok(machine.ask("_is_among", &[container, item])? == Value::TRUE)
}

fn view_contains(
    machine: &mut Machine,
    view: Value,
    dict: Value,
    part: DictPart,
    item: Value,
) -> Result<bool> {
    let heap = &machine.heap;
    match part {
        DictPart::Keys => Ok(machine.find_key(dict, item)?.is_some()),
        DictPart::Values => {
            for (key, value) in heap.dict(dict)?.entries() {
                heap.charge(1)?;
                match if key.is_unbound() { Some(false) } else { same(heap, *value, item)? } {
                    Some(false) => {}
                    Some(true) => return Ok(true),
                    None => return contains_by_twin(machine, view, item),
                }
            }
            Ok(false)
        }
        DictPart::Items => {
            let View::Tuple(&[key, value]) = heap.plain_view(&item)? else { return Ok(false) };
            let Some(stored) = machine.lookup_key(dict, key)? else { return Ok(false) };
            if let Some(equal) = same(&machine.heap, stored, value)? {
                return Ok(equal);
            }
            let stored = machine.heap.new_tuple([stored])?;
            contains_by_twin(machine, stored, value)
        }
    }
}

/// The length of a plain value, if it has one.
#[inline]
pub fn length(machine: &Machine, value: Value) -> Result<Option<u64>> {
    let heap = &machine.heap;
    let length = match heap.view(&value)? {
        View::List(items) | View::Tuple(items) => items.len(),
        View::Dict(table) | View::Set(table) | View::FrozenSet(table) => table.len(),
        View::Str(_) => heap.char_count(value)?,
        View::Bytes(bytes) => bytes.len(),
        View::Other(Object::MemoryView(view)) => {
            heap.viewed_bytes(view).map(|_| view.count as usize)?
        }
        View::Range(range) => return Ok(Some(range.len())),
        View::Other(Object::WideRange(_)) => {
            return Ok(Some(super::wide_range::Wide::read(heap, value)?.saturated_length()));
        }
        View::Other(Object::DictView { dict, .. }) => heap.dict(*dict)?.len(),
        _ => return Ok(None),
    };
    Ok(Some(length as u64))
}

impl Machine {
    /// `len(value)`, which always fits an `i64`. May ask.
    #[inline]
    pub(crate) fn length(&mut self, value: Value) -> Result<u64> {
        let length = match length(self, value)? {
            Some(length) => length,
            None => self.length_of_instance(value)?,
        };
        if i64::try_from(length).is_err() {
            return Err(raise(Type::OverflowError, "cannot fit 'int' into an index-sized integer"));
        }
        Ok(length)
    }

    fn length_of_instance(&mut self, value: Value) -> Result<u64> {
        if let Some(length) = crate::library::modules::length_of_deque(&self.heap, value)? {
            return Ok(length as u64);
        }
        let Some(answer) = self.ask_special(value, "__len__", &[])? else {
            return length(self, self.heap.plain(value)?)?.ok_or_else(|| {
                type_error(format!("object of type '{}' has no len()", self.heap.type_name(value)))
            });
        };
        let answer = self.index(answer)?;
        match self.heap.view(&answer)? {
            View::Int(length) if length >= 0 => Ok(length as u64),
            View::BigInt(length) if length.is_positive() => Ok(u64::MAX),
            _ => Err(value_error("__len__() should return >= 0")),
        }
    }
}

#[cold]
fn refusal(heap: &Heap, container: Value, problem: &str) -> Interrupt {
    type_error(format!("'{}' object {problem}", heap.type_name(container)))
}
