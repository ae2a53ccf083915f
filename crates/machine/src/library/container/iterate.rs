//! Making iterators, and taking items from any of them.
//!
//! Every built-in iterator is one [`Iter`], which its class reads as follows. The iterator of a
//! container, a range aside, has `None` for its `source` once it has ended, and so stays ended.
//!
//! | class | `source` | `extra` | `position` |
//! |---|---|---|---|
//! | list, tuple, bytes, bytearray, memoryview | the sequence | | the next index |
//! | str | the string | | the next offset in bytes |
//! | reversed, of a list too | the sequence | | the index or offset just past the next item |
//! | range | the stop | the step | the next value |
//! | range, beyond 64 bits | the range | `None` | the next index |
//! | dict, set | the table | its size at the start | items given × 2³² + the next entry |
//! | dict, reversed | the table | its size at the start | the same, just past the next entry |
//! | of an `OrderedDict` | the table | see `guarded` in `modules/collections` | as for a dict |
//! | `iterator` | an instance with `__getitem__` | | the next index |
//! | `iterator`, as a wrapper | an instance with `__next__` | `True` | |
//! | deque, reversed too | the ring | its version at the start | how many items are left |
//! | of `itertools` | see `modules/itertools.rs` | | |
//! | callable | the function | the sentinel | |
//! | enumerate | an iterator | the next count | |
//! | zip | a tuple of iterators | whether it is strict | |
//! | map | an iterator, or a tuple of them | the function | |
//! | filter | an iterator | the function | |
//!
//! An iterator is *native* if advancing it never calls the program. That never changes, so an
//! instruction that runs again takes the same path. The others ask a helper in the prelude, which
//! gives the item or `_EXHAUSTED`. The helpers advance their sources with `for`, which would call
//! `__iter__` once more on an iterator of the program's: hence the wrapper.

use super::advance::{Step, advance, is_native, next_native};
use crate::error::{Cause, Interrupt, Result, type_error};
use crate::heap::{DictPart, Heap, Iter, Object, Range, VALUE_BYTES, View};
use crate::library::modules::collections::unless_overridden;
use crate::library::modules::itertools::{inner_iterator, take_run};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[Native::function("iter", iter), Native::function("next", next)];

pub fn new_iterator(
    heap: &mut Heap,
    class: Type,
    source: Value,
    extra: Value,
    position: i64,
) -> Result<Value> {
    heap.allocate(Object::Iterator(Iter { class, source, extra, position }))
}

pub fn range_iterator(heap: &mut Heap, range: Range) -> Result<Value> {
    let (stop, step) = (Value::int(range.stop), Value::int(range.step));
    new_iterator(heap, Type::RangeIterator, stop, step, range.start)
}

/// An iterator over a plain value, if it is iterable. An iterator or a generator is its own.
pub fn builtin_iter(heap: &mut Heap, value: Value) -> Result<Option<Value>> {
    let class = match heap.view(&value)? {
        View::List(_) => Type::ListIterator,
        View::Tuple(_) => Type::TupleIterator,
        View::Str(text) if heap.char_count(value)? == text.len() => Type::StrAsciiIterator,
        View::Str(_) => Type::StrIterator,
        View::Bytes(_) if heap.is_byte_array(value) => Type::ByteArrayIterator,
        View::Bytes(_) => Type::BytesIterator,
        View::Other(Object::MemoryView(view)) => {
            heap.viewed_bytes(view).map(|_| Type::MemoryIterator)?
        }
        View::Range(range) => return range_iterator(heap, range).map(Some),
        View::Other(Object::WideRange(_)) => {
            return super::wide_range::iterator(heap, value).map(Some);
        }
        View::Dict(_) => return table_iterator(heap, Type::DictKeyIterator, value),
        View::Set(_) | View::FrozenSet(_) => return table_iterator(heap, Type::SetIterator, value),
        View::Other(&Object::DictView { dict, part }) => {
            let class = match part {
                DictPart::Keys => Type::DictKeyIterator,
                DictPart::Values => Type::DictValueIterator,
                DictPart::Items => Type::DictItemIterator,
            };
            return table_iterator(heap, class, dict);
        }
        View::Other(Object::Iterator(_) | Object::Generator(_)) => return Ok(Some(value)),
        _ => return Ok(None),
    };
    new_iterator(heap, class, value, Value::NONE, 0).map(Some)
}

fn table_iterator(heap: &mut Heap, class: Type, table: Value) -> Result<Option<Value>> {
    let (size, start) = heap.dict(table).map(|table| (table.len(), table.start()))?;
    new_iterator(heap, class, table, Value::count(size), start as i64).map(Some)
}

/// [`Heap::plain`], except that a subclass of a number stays as it is: only its own methods can give it items.
pub(super) fn plain_container(heap: &Heap, value: Value) -> Result<Value> {
    let plain = heap.plain(value)?;
    let is_number = plain != value
        && matches!(heap.builtin_type_of(plain)?, Type::Int | Type::Float | Type::Complex);
    Ok(if is_number { value } else { plain })
}

/// The plain value that iterating over this one comes down to, unless the program has a say.
pub fn plain_iterable(heap: &Heap, value: Value) -> Result<Option<Value>> {
    match heap.object(value)? {
        Some(Object::Generator(_)) => Ok(None),
        Some(Object::Instance(_) | Object::Class(_)) => {
            let plain = plain_container(heap, value)?;
            Ok((plain != value && heap.special(value, "__iter__")?.is_none()).then_some(plain))
        }
        _ => Ok(Some(value)),
    }
}

/// A native iterator over the value, or `None` if only the program can iterate over it.
pub fn native_iterator(machine: &mut Machine, iterable: Value) -> Result<Option<Value>> {
    let iterable = inner_iterator(&machine.heap, iterable).unwrap_or(iterable);
    let Some(plain) = plain_iterable(&machine.heap, iterable)? else { return Ok(None) };
    let iterator = builtin_iter(&mut machine.heap, plain)?;
    let iterator = iterator.ok_or_else(|| not_iterable(&machine.heap, iterable))?;
    Ok(is_native(&machine.heap, iterator)?.then_some(iterator))
}

/// All the items, if they can be had without the program. It uses an iterator up, so if it gives
/// them, nothing may ask after it.
pub fn drain(machine: &mut Machine, iterable: Value) -> Result<Option<Vec<Value>>> {
    let iterable = unless_overridden(&machine.heap, iterable)?;
    if let Some(items) = copy_of_items(&machine.heap, iterable)? {
        return Ok(Some(items));
    }
    let Some(iterator) = native_iterator(machine, iterable)? else { return Ok(None) };
    let (mut items, mut misses) = (Vec::new(), 0);
    while let Some(item) = next_native(&mut machine.heap, iterator)? {
        machine.heap.reserve((items.len() + 1) * VALUE_BYTES)?;
        items.push(item);
        // An iterator that has no runs is soon not asked again.
        if misses < 2 {
            let before = items.len();
            take_run(&mut machine.heap, iterator, &mut items);
            misses += usize::from(items.len() == before);
        }
    }
    Ok(Some(items))
}

/// The containers whose items can be copied in bulk.
fn copy_of_items(heap: &Heap, container: Value) -> Result<Option<Vec<Value>>> {
    let pay = |count: usize| {
        heap.reserve(count.saturating_mul(VALUE_BYTES))?;
        heap.charge_bytes(count * VALUE_BYTES)
    };
    Ok(Some(match heap.view(&container)? {
        View::List(items) | View::Tuple(items) => {
            pay(items.len())?;
            items.to_vec()
        }
        View::Dict(table) | View::Set(table) | View::FrozenSet(table) => {
            pay(table.entries().len())?;
            table.keys().collect()
        }
        View::Range(range) => {
            pay(usize::try_from(range.len()).unwrap_or(usize::MAX))?;
            (0..range.len()).map(|index| Value::int(super::range::nth(range, index))).collect()
        }
        _ => return Ok(None),
    }))
}

impl Machine {
    /// An iterator that gives what `iter(value)` would, for a caller that only advances it. May ask.
    pub(crate) fn iterate(&mut self, value: Value) -> Result<Value> {
        inner_iterator(&self.heap, value).map_or_else(|| self.visible_iterator(value), Ok)
    }

    /// `iter(value)`. May ask.
    fn visible_iterator(&mut self, value: Value) -> Result<Value> {
        if let Some(iterator) = self.ask_special(value, "__iter__", &[])? {
            if !is_iterator(&self.heap, iterator)? {
                let class = self.heap.type_name(iterator);
                return Err(type_error(format!("iter() returned non-iterator of type '{class}'")));
            }
            return Ok(iterator);
        }
        let plain = self.heap.plain(value)?;
        if let Some(iterator) = builtin_iter(&mut self.heap, plain)? {
            return Ok(iterator);
        }
        // A C class that can be indexed, such as `re.Match`, is not therefore a sequence.
        let is_c_class = match self.heap.class(self.heap.class_of(value)?)? {
            Some(class) => self.heap.lookup_str(&class.attributes, "__c_slots__")?.is_some(),
            None => false,
        };
        if is_c_class || self.heap.special(value, "__getitem__")?.is_none() {
            return Err(not_iterable(&self.heap, value));
        }
        new_iterator(&mut self.heap, Type::SequenceIterator, value, Value::NONE, 0)
    }

    /// The next item of any iterator. It may ask, and it advances the iterator, so nothing may ask
    /// after it.
    #[inline]
    pub(crate) fn next(&mut self, iterator: Value) -> Result<Option<Value>> {
        match advance(&mut self.heap, iterator)? {
            Step::Item(item) => Ok(Some(item)),
            Step::End => Ok(None),
            Step::NeedsProgram => super::adapter::next_by_program(self, iterator),
        }
    }

    /// The same, but the end is a `StopIteration`.
    pub(crate) fn next_or_stop(&mut self, iterator: Value) -> Result<Value> {
        if let Some(item) = super::adapter::next_passing_stop(self, iterator)? {
            return Ok(item);
        }
        self.next(iterator)?.ok_or_else(|| Cause::RaiseWith(Type::StopIteration, Vec::new()).into())
    }

    /// Whether advancing this iterator never calls the program.
    pub(crate) fn is_native_iterator(&self, iterator: Value) -> Result<bool> {
        is_native(&self.heap, iterator)
    }

    /// All the items of any iterable. It asks once for all but a plain container, so more questions
    /// may follow.
    pub(crate) fn collect(&mut self, iterable: Value) -> Result<Vec<Value>> {
        let is_iterator = matches!(self.heap.object(iterable)?, Some(Object::Iterator(_)));
        if !is_iterator && let Some(items) = drain(self, iterable)? {
            return Ok(items);
        }
        let helper = if is_iterator { "_list_of_iterator" } else { "_list_of" };
        let list = self.ask(helper, &[iterable])?;
        copy_of_items(&self.heap, list)?.ok_or_else(|| self.heap.expected("a list", list))
    }

    /// A list of what an instance of the program's iterates over, made as CPython makes one, which
    /// consults the iterator's length. Any other value is left as it is. May ask.
    pub(crate) fn as_sequence(&mut self, iterable: Value) -> Result<Value> {
        let is_instance = self.heap.may_override(iterable)?;
        if is_instance && plain_iterable(&self.heap, iterable)?.is_none() {
            return self.ask("_list_by_iterator", &[iterable]);
        }
        Ok(iterable)
    }

    /// [`Machine::collect`], and faster, for a caller that asks nothing afterwards.
    pub(crate) fn collect_last(&mut self, iterable: Value) -> Result<Vec<Value>> {
        match drain(self, iterable)? {
            Some(items) => Ok(items),
            None => self.collect(iterable),
        }
    }
}

fn is_iterator(heap: &Heap, value: Value) -> Result<bool> {
    let is_builtin =
        matches!(heap.object(value)?, Some(Object::Iterator(_) | Object::Generator(_)));
    Ok(is_builtin || heap.special(value, "__next__")?.is_some())
}

#[cold]
fn not_iterable(heap: &Heap, value: Value) -> Interrupt {
    type_error(format!("'{}' object is not iterable", heap.type_name(value)))
}

fn iter(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    match args.bind([""], [""])? {
        ([iterable], [None]) => machine.visible_iterator(iterable),
        ([function], [Some(sentinel)]) => {
            machine.ask("_check_iter_function", &[function])?;
            new_iterator(&mut machine.heap, Type::CallableIterator, function, sentinel, 0)
        }
    }
}

fn next(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([iterator], [default]) = args.bind([""], [""])?;
    let iterator = inner_iterator(&machine.heap, iterator).unwrap_or(iterator);
    // Without a default the caller must see the iterator's own `StopIteration`, and its value.
    match (machine.heap.object(iterator)?, default) {
        (Some(Object::Generator(_)), None) => {
            let how = crate::interpreter::Resumption::Send(Value::NONE);
            return Err(Cause::Resume { generator: iterator, how }.into());
        }
        (Some(Object::Generator(_)), Some(default)) => {
            return machine.delegate("_next_or", &[iterator, default]);
        }
        (Some(Object::Instance(_) | Object::Class(_)), None) => {
            if let Some(method) = machine.heap.special(iterator, "__next__")? {
                return machine.delegate_method(method, iterator, &[]);
            }
        }
        _ => {}
    }
    match default {
        Some(default) => Ok(machine.next(iterator)?.unwrap_or(default)),
        None => machine.next_or_stop(iterator),
    }
}
