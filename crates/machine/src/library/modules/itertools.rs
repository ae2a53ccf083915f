//! The native iterators inside the commonest objects of `itertools`.
//!
//! Each object is an instance of a class in `itertools.py`, so that it can have subclasses. If its sources are
//! all native iterators, it also holds a native iterator of its own, which a `for` loop uses directly.
//! That one's `source` is a list with the state, its `extra` a tuple of the sources, and its `position` its kind.

use crate::error::{Interrupt, Result, fault};
use crate::heap::{Heap, Iter, Object, VALUE_BYTES};
use crate::interpreter::take_from_container;
use crate::library::container::{is_native, new_iterator, next_native, state_mut};
use crate::library::shortcut::require;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("itertools.native", native),
    Native::function("itertools.for_loops", for_loops),
];

/// In the order of `_COUNT` and the rest in `itertools.py`. Each comment says what the state is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// The next number, and the step.
    Count,
    /// The item, and how many times are left or `None`.
    Repeat,
    /// The position of the current source.
    Chain,
    /// How many items were taken, the index of the next one wanted, the stop or `None`, and the step.
    Slice,
    /// Nothing, or the last item.
    Pairwise,
    /// For these four: a tuple with the pool of each place, and then the next index of each place.
    Product,
    Combinations,
    Multisets,
    Permutations,
    /// The position of the next item to give again, or `None` until the source has ended. Then the items so far.
    Cycle,
}

/// So many of the first kinds may just pass items on.
pub const PLAIN_KINDS: i64 = Kind::Pairwise as i64;

const KINDS: [Kind; 10] = {
    use Kind::*;
    [Count, Repeat, Chain, Slice, Pairwise, Product, Combinations, Multisets, Permutations, Cycle]
};

/// The native iterator inside an object of `itertools`, if it has one. An instance of a subclass has none.
#[inline]
pub fn inner_iterator(heap: &Heap, value: Value) -> Option<Value> {
    let Object::Instance(instance) = heap.glance(value)? else { return None };
    let Object::Class(class) = heap.peek(instance.class)? else { return None };
    heap.lookup_bits(&class.attributes, const { Value::name("__has_inner__") })?;
    let inner =
        heap.lookup_bits(heap.dict(instance.attributes).ok()?, const { Value::name("_inner__") })?;
    matches!(heap.peek(inner)?, Object::Iterator(_)).then_some(inner)
}

/// `native(kind, state, sources)`, which is `None` unless the sources are native.
fn native(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [kind, state, sources] = args.exactly()?;
    let heap = &mut machine.heap;
    let sources = heap.items(sources)?;
    heap.charge(sources.len())?;
    let sources = Vec::from_iter(sources.iter().map(|it| inner_iterator(heap, *it).unwrap_or(*it)));
    let sources = heap.new_tuple(sources)?;
    let iterator = new_iterator(heap, Type::Itertool, state, sources, kind.as_int().unwrap_or(0))?;
    Ok(if is_native(heap, iterator)? { iterator } else { Value::NONE })
}

/// `for_loops(iterator)`: the same iterator, on which `for` does not call the program's `__iter__` once more.
fn for_loops(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (heap, [iterator]) = (&mut machine.heap, args.exactly()?);
    match inner_iterator(heap, iterator) {
        None if heap.may_override(iterator)? => {
            new_iterator(heap, Type::SequenceIterator, iterator, Value::TRUE, 0)
        }
        inner => Ok(inner.unwrap_or(iterator)),
    }
}

#[cold]
fn malformed() -> Interrupt {
    fault("the state of an iterator of `itertools` was damaged")
}

/// The next item of the simplest kinds, if it is simply there. Otherwise nothing has changed.
#[inline(never)]
pub fn take_plainly(heap: &mut Heap, iterator: Value) -> Option<Value> {
    let (run, most) = plain_run(heap, iterator)?;
    require(most > 0)?;
    let item = match run.source {
        Some(source) => take_from_container(heap, source)?,
        None => run.first,
    };
    run.pass(heap, 1).and(Some(item))
}

/// Moves over all the next items that are already side by side in a list or a tuple, or are all the same.
pub fn take_run(heap: &mut Heap, iterator: Value, items: &mut Vec<Value>) -> Option<()> {
    let plain = plain_run(heap, iterator);
    let (source, most) =
        plain.map_or((Some(iterator), usize::MAX), |(run, most)| (run.source, most));
    let mut pay = |heap: &Heap, count: usize| {
        heap.reserve(items.len().checked_add(count)?.checked_mul(VALUE_BYTES)?).ok()?;
        items.reserve(count);
        heap.charge_bytes(count * VALUE_BYTES).ok()
    };
    let count = match (source, plain) {
        (Some(source), _) => {
            let Iter { class, source: sequence, position, .. } = *state_mut(heap, source).ok()?;
            require(
                matches!(class, Type::ListIterator | Type::TupleIterator) && !sequence.is_none(),
            )?;
            let rest = heap.items(sequence).ok()?.get(position as usize..)?;
            let count = rest.len().min(most);
            pay(heap, count)?;
            items.extend_from_slice(&rest[..count]);
            state_mut(heap, source).ok()?.position += count as i64;
            count
        }
        (None, Some((Run { kind: Kind::Repeat, first, .. }, _))) => {
            pay(heap, most)?;
            items.resize(items.len() + most, first);
            most
        }
        _ => return None,
    };
    plain?.0.pass(heap, count as i64)
}

#[derive(Clone, Copy)]
struct Run {
    kind: Kind,
    state: Value,
    /// The first value in the state.
    first: Value,
    source: Option<Value>,
}

/// Where an iterator's next items come from, and the most that it would pass on as they are.
#[inline(always)]
fn plain_run(heap: &mut Heap, iterator: Value) -> Option<(Run, usize)> {
    let &Object::Iterator(Iter { class: Type::Itertool, source: state, extra, position }) =
        heap.peek(iterator)?
    else {
        return None;
    };
    let (kind, Object::List(values)) = (*KINDS.get(position as usize)?, heap.peek_mut(state)?)
    else {
        return None;
    };
    let (source, most) = match (kind, &values[..]) {
        (Kind::Count, [number, step]) => {
            (None, number.as_int()?.checked_add(step.as_int()?).and(Some(1))?)
        }
        (Kind::Repeat, [_, left]) => (None, left.as_int()?),
        (Kind::Chain, [current]) => (Some(current.as_int()? as usize), i64::MAX),
        (Kind::Slice, &[taken, wanted, stop, step]) if taken == wanted && step == Value::int(1) => {
            (Some(0), stop.as_int().unwrap_or(i64::MAX).checked_sub(taken.as_int()?)?)
        }
        _ => return None,
    };
    let (first, Object::Tuple(sources)) = (values[0], heap.peek(extra)?) else { return None };
    let source = source.map_or(Some(None), |at| sources.get(at).copied().map(Some))?;
    Some((Run { kind, state, first, source }, most.try_into().ok()?))
}

impl Run {
    /// Notes that so many items have been given.
    #[inline(always)]
    fn pass(self, heap: &mut Heap, count: i64) -> Option<()> {
        if self.kind == Kind::Chain {
            return Some(());
        }
        let Object::List(values) = heap.peek_mut(self.state)? else { return None };
        let [first, second] = values.first_chunk_mut()?;
        match self.kind {
            Kind::Count => *first = Value::int(first.as_int()? + second.as_int()?),
            Kind::Repeat => *second = Value::int(second.as_int()? - count),
            _ => [*first, *second] = [Value::int(first.as_int()? + count); 2],
        }
        Some(())
    }
}

/// The next item, if the iterator has not ended before.
pub fn next_of_itertool(
    heap: &mut Heap,
    &Iter { source: state, extra: sources, position, .. }: &Iter,
) -> Result<Option<Value>> {
    let kind = *KINDS.get(position as usize).ok_or_else(malformed)?;
    let source = |heap: &Heap, at: usize| heap.items(sources).map(|all| all.get(at).copied());
    let int = |value: Value| value.as_int().ok_or_else(malformed);
    match (kind, heap.items(state)?) {
        (Kind::Count, &[number, step]) => {
            let next = match number.as_int().zip(step.as_int()).and_then(|(a, b)| a.checked_add(b))
            {
                Some(next) => Value::int(next),
                None => crate::library::number::add_ints(heap, number, step)?,
            };
            heap.list_mut(state)?[0] = next;
            Ok(Some(number))
        }
        (Kind::Repeat, &[item, Value::NONE]) => Ok(Some(item)),
        (Kind::Repeat, &[item, left]) => {
            let left = int(left)?;
            heap.list_mut(state)?[1] = Value::int(left.max(1) - 1);
            Ok((left > 0).then_some(item))
        }
        (Kind::Chain, &[current]) => {
            let mut at = int(current)? as usize;
            while let Some(source) = source(heap, at)? {
                if let Some(item) = next_native(heap, source)? {
                    return Ok(Some(item));
                }
                at += 1;
                heap.list_mut(state)?[0] = Value::count(at);
            }
            Ok(None)
        }
        (Kind::Slice, &[taken, wanted, stop, step]) => {
            let (source, wanted) = (source(heap, 0)?.ok_or_else(malformed)?, int(wanted)?);
            for _ in int(taken)?..wanted {
                if next_native(heap, source)?.is_none() {
                    return Ok(None);
                }
            }
            let stop = stop.as_int().unwrap_or(i64::MAX);
            if wanted >= stop {
                return Ok(None);
            }
            let next = [wanted + 1, wanted.saturating_add(int(step)?).min(stop)];
            heap.list_mut(state)?[..2].copy_from_slice(&next.map(Value::int));
            next_native(heap, source)
        }
        (Kind::Pairwise, last) => {
            let (last, source) = (last.first().copied(), source(heap, 0)?.ok_or_else(malformed)?);
            let Some(first) = last.map_or_else(|| next_native(heap, source), |it| Ok(Some(it)))?
            else {
                return Ok(None);
            };
            let Some(second) = next_native(heap, source)? else { return Ok(None) };
            heap.list_mut(state)?.clear();
            heap.append(state, second)?;
            heap.new_tuple([first, second]).map(Some)
        }
        (Kind::Cycle, &[replayed, ..]) => {
            if replayed.is_none()
                && let Some(item) = next_native(heap, source(heap, 0)?.ok_or_else(malformed)?)?
            {
                return heap.append(state, item).map(|()| Some(item));
            }
            let [next, seen @ ..] = &mut heap.list_mut(state)?[..] else { return Err(malformed()) };
            let at =
                replayed.as_int().map(|it| it as usize).filter(|it| *it < seen.len()).unwrap_or(0);
            *next = Value::count(at + 1);
            Ok(seen.get(at).copied())
        }
        (Kind::Product | Kind::Combinations | Kind::Multisets | Kind::Permutations, _) => {
            next_selection(heap, kind, state)
        }
        _ => Err(malformed()),
    }
}

/// Counts through tuples of indices in lexicographic order. The state is emptied after the last.
fn next_selection(heap: &mut Heap, kind: Kind, state: Value) -> Result<Option<Value>> {
    let [pools, indices @ ..] = heap.items(state)? else { return Ok(None) };
    let pools = Some(heap.items(*pools)?)
        .filter(|pools| pools.len() == indices.len())
        .ok_or_else(malformed)?;
    heap.charge(indices.len())?;
    let mut selection = smallvec::SmallVec::with_capacity(indices.len());
    let mut places = smallvec::SmallVec::<[(usize, usize); 12]>::new();
    for (pool, index) in pools.iter().zip(indices) {
        let (pool, index) = (heap.items(*pool)?, index.as_int().ok_or_else(malformed)? as usize);
        selection.push(*pool.get(index).ok_or_else(malformed)?);
        places.push((index, pool.len()));
    }
    let has_next = advance(heap, kind, &mut places)?;
    let state = heap.list_mut(state)?;
    state[1..].iter_mut().zip(places).for_each(|(slot, (index, _))| *slot = Value::count(index));
    if !has_next {
        state.clear();
    }
    heap.allocate(Object::Tuple(selection)).map(Some)
}

/// Each place is its index and the size of its pool. Returns `false` if this was the last tuple.
fn advance(heap: &Heap, kind: Kind, places: &mut [(usize, usize)]) -> Result<bool> {
    // The least index that a place can have from `least` up, given the places before it.
    let first_from = |before: &[(usize, usize)], least: usize| {
        let is_taken =
            |index: &usize| kind == Kind::Permutations && before.iter().any(|it| it.0 == *index);
        let skipped = (least..).take_while(is_taken).count();
        heap.charge(if kind == Kind::Permutations { (skipped + 1) * before.len() / 16 } else { 0 })
            .map(|()| least + skipped)
    };
    for place in (0..places.len()).rev() {
        let (index, size) = places[place];
        let index = first_from(&places[..place], index + 1)?;
        let reserved = if kind == Kind::Combinations { places.len() - 1 - place } else { 0 };
        if index + reserved < size {
            places[place].0 = index;
            for later in place + 1..places.len() {
                places[later].0 = match kind {
                    Kind::Combinations => places[later - 1].0 + 1,
                    Kind::Multisets => index,
                    _ => first_from(&places[..later], 0)?,
                };
            }
            return Ok(true);
        }
    }
    Ok(false)
}
