//! Sorting: stable, and by `<` alone.
//!
//! The prelude calls the key function, once for each item in order, and the keys are then sorted
//! here. Keys of one simple type have a total order, which any stable sort respects alike. Others
//! may fail to compare or lack an order, as NaN does, and then the outcome depends on the method.
//! So short lists are sorted by exactly CPython's comparisons. Longer ones are cut into short pieces,
//! which are merged, until a pair turns out to have no order. Then they go to the twin that serves
//! the program's own `__lt__`, which makes CPython's comparisons at any length.

use std::cmp::Ordering;

use super::compare::{Order, order};
use super::iterate::drain;
use crate::bytecode::Comparison;
use crate::error::{Interrupt, Result, type_error};
use crate::heap::{Heap, Object, VALUE_BYTES, View};
use crate::library::modules::datetime;
use crate::library::modules::record_order::order_of_records;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("sorted", sorted),
    Native::method("list.sort", sort),
    Native::function("_sorted_by_keys", sorted_by_keys),
];

/// CPython sorts up to this many items by binary insertion alone.
const INSERTION_ITEMS_MAX: usize = 63;
/// What a sort holds for each item at its peak: a key, the item, and as much again to merge into.
const WORKING_BYTES_PER_ITEM: usize = 4 * VALUE_BYTES;
/// An image from elsewhere could hold a cycle of them.
const NESTED_SORTS_MAX: usize = 64;

fn sorted(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([iterable], [key, reverse]) = args.bind([""], ["*key", "*reverse"])?;
    let (key, reverse) = (key.unwrap_or(Value::NONE), is_reverse(machine, reverse)?);
    let Some(items) = drain(machine, iterable)? else {
        return machine.delegate("_sorted", &[iterable, key, Value::bool(reverse)]);
    };
    if key.is_none()
        && let Some(sorted) = sort_natively(&machine.heap, &items, &items, reverse)?
    {
        return machine.heap.new_list(sorted);
    }
    let items = machine.heap.new_list(items)?;
    machine.delegate("_sorted_list", &[items, key, Value::bool(reverse)])
}

fn sort(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([list], [key, reverse]) = args.bind([""], ["*key", "*reverse"])?;
    let (key, reverse) = (key.unwrap_or(Value::NONE), is_reverse(machine, reverse)?);
    let items = machine.heap.items(list)?;
    if key.is_none()
        && let Some(sorted) = sort_natively(&machine.heap, items, items, reverse)?
    {
        *machine.heap.list_mut(list)? = sorted;
        return Ok(Value::NONE);
    }
    machine.delegate("_list_sort", &[list, key, Value::bool(reverse)])
}

/// Runs a change that may remove items. If it empties a list that is being sorted, the sort could not see it otherwise.
pub fn shorten<T>(
    heap: &mut Heap,
    list: Value,
    change: impl FnOnce(&mut Vec<Value>) -> T,
) -> Result<T> {
    let items = heap.list_mut(list)?;
    let (was_empty, outcome) = (items.is_empty(), change(items));
    if !was_empty && items.is_empty() {
        note_emptied(heap, list)?;
    }
    Ok(outcome)
}

#[inline(never)]
fn note_emptied(heap: &mut Heap, list: Value) -> Result<()> {
    let slot = heap.program().module(ModuleId::PRELUDE).globals.get("_sorting");
    let mut state = slot.map_or(Value::NONE, |it| heap.global(*it));
    for _ in 0..NESTED_SORTS_MAX {
        let Some(Object::List(parts)) = heap.peek(state) else { break };
        let [target, outer, _] = parts[..] else { break };
        if target == list {
            heap.list_mut(state)?[2] = Value::TRUE;
        }
        state = outer;
    }
    Ok(())
}

fn sorted_by_keys(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [items, keys, reverse] = args.exactly()?;
    let heap = &machine.heap;
    match sort_natively(heap, heap.items(items)?, heap.items(keys)?, reverse == Value::TRUE)? {
        Some(sorted) => machine.heap.new_list(sorted),
        None => machine.delegate("_sorted_by_program", &[items, keys, reverse]),
    }
}

/// CPython 3.11 wants an integer here, not any truth. May ask.
fn is_reverse(machine: &mut Machine, reverse: Option<Value>) -> Result<bool> {
    reverse.map_or(Ok(false), |reverse| Ok(machine.index_i64(reverse)? != 0))
}

/// The items in the order of their keys, or `None` if comparing those needs the program.
fn sort_natively(
    heap: &Heap,
    items: &[Value],
    keys: &[Value],
    reverse: bool,
) -> Result<Option<Vec<Value>>> {
    if items.len() != keys.len() {
        return Err(type_error("a sort needs one key for each item"));
    }
    heap.reserve_scratch(items.len() * WORKING_BYTES_PER_ITEM)?;
    heap.charge_bytes(items.len() * WORKING_BYTES_PER_ITEM)?;
    if let Some(numbers) = keys.iter().map(|key| key.as_int()).collect() {
        return sort_totally::<i64>(heap, items, numbers, reverse).map(Some);
    }
    if let Some(numbers) = keys.iter().map(|key| float_rank(key.as_float()?)).collect() {
        return sort_totally::<i64>(heap, items, numbers, reverse).map(Some);
    }
    if let Some(texts) = keys.iter().map(|key| key.short_str_rank()).collect() {
        return sort_totally::<u128>(heap, items, texts, reverse).map(Some);
    }
    if let Some((first, _)) = keys.first().and_then(|key| heap.packed(*key))
        && let Some(moments) =
            keys.iter().map(|key| datetime::rank(heap, *key, first.kind)).collect()
    {
        return sort_totally::<i128>(heap, items, moments, reverse).map(Some);
    }
    if let Some(texts) = keys.iter().map(|key| plain_text(heap, key)).collect::<Option<Vec<_>>>() {
        let bytes = texts.iter().fold(0, |bytes: usize, text| bytes.saturating_add(text.len()));
        heap.charge_bytes(bytes.saturating_mul(texts.len().max(1).ilog2() as usize))?;
        return sort_totally(heap, items, texts, reverse).map(Some);
    }
    match sort_partially(heap, items, keys, reverse) {
        Ok(sorted) => Ok(Some(sorted)),
        Err(Halt::NeedsProgram) => Ok(None),
        Err(Halt::Interrupt(interrupt)) => Err(interrupt),
    }
}

/// An integer that orders as the float does. The two zeros get the same one.
fn float_rank(number: f64) -> Option<i64> {
    let magnitude = number.abs().to_bits() as i64;
    (!number.is_nan()).then_some(if number < 0.0 { -magnitude } else { magnitude })
}

fn plain_text<'a>(heap: &'a Heap, key: &'a Value) -> Option<&'a str> {
    match heap.view(key) {
        Ok(View::Str(text)) => Some(text),
        _ => None,
    }
}

fn sort_totally<Rank: Ord + Copy>(
    heap: &Heap,
    items: &[Value],
    ranks: Vec<Rank>,
    reverse: bool,
) -> Result<Vec<Value>> {
    let is_in_order = |one: &Rank, other: &Rank| if reverse { one >= other } else { one <= other };
    if !ranks.is_sorted_by(is_in_order) {
        heap.charge(items.len() * items.len().ilog2() as usize / 2)?;
    }
    let mut ranked: Vec<(Rank, usize)> = ranks.into_iter().zip(0..).collect();
    if reverse {
        ranked.sort_by_key(|(rank, _)| std::cmp::Reverse(*rank));
    } else {
        ranked.sort_by_key(|(rank, _)| *rank);
    }
    Ok(ranked.into_iter().map(|(_, index)| items[index]).collect())
}

/// Why a sort of arbitrary keys stopped.
enum Halt {
    NeedsProgram,
    Interrupt(Interrupt),
}

impl From<Interrupt> for Halt {
    fn from(interrupt: Interrupt) -> Halt {
        Halt::Interrupt(interrupt)
    }
}

type Sorting<T> = std::result::Result<T, Halt>;

/// A key and its item.
type Keyed = (Value, Value);

fn sort_partially(
    heap: &Heap,
    items: &[Value],
    keys: &[Value],
    reverse: bool,
) -> Sorting<Vec<Value>> {
    let mut keyed: Vec<Keyed> = keys.iter().copied().zip(items.iter().copied()).collect();
    let sorter = Sorter { heap, is_short: keyed.len() <= INSERTION_ITEMS_MAX };
    // Reversing before and after keeps equal items in their order.
    if reverse {
        keyed.reverse();
    }
    sorter.sort(&mut keyed)?;
    if reverse {
        keyed.reverse();
    }
    Ok(keyed.into_iter().map(|(_, item)| item).collect())
}

struct Sorter<'a> {
    heap: &'a Heap,
    is_short: bool,
}

impl Sorter<'_> {
    #[inline]
    fn is_less(&self, (left, _): Keyed, (right, _): Keyed) -> Sorting<bool> {
        self.heap.charge(1)?;
        match order(self.heap, left, right)? {
            Order::Known(None) if !self.is_short => Err(Halt::NeedsProgram),
            Order::Known(order) => Ok(order == Some(Ordering::Less)),
            // The twin meets the same error, and knows what a failed sort leaves behind.
            Order::Incomparable(..) => Err(Halt::NeedsProgram),
            Order::NeedsProgram => match order_of_records(self.heap, Comparison::Less, left, right)
            {
                Some(Some(order)) => Ok(order.is_lt()),
                _ => Err(Halt::NeedsProgram),
            },
        }
    }

    fn sort(&self, items: &mut [Keyed]) -> Sorting<()> {
        for piece in items.chunks_mut(INSERTION_ITEMS_MAX) {
            self.insertion_sort(piece)?;
        }
        let mut spare = Vec::new();
        let mut width = INSERTION_ITEMS_MAX;
        while width < items.len() {
            for pair in items.chunks_mut(2 * width).filter(|pair| pair.len() > width) {
                self.merge(pair, width, &mut spare)?;
            }
            width *= 2;
        }
        Ok(())
    }

    /// Puts the run at the front in ascending order, and gives its length.
    fn leading_run(&self, items: &mut [Keyed]) -> Sorting<usize> {
        let [first, second, ..] = *items else { return Ok(items.len()) };
        let is_descending = self.is_less(second, first)?;
        let mut end = 2;
        while end < items.len() && self.is_less(items[end], items[end - 1])? == is_descending {
            end += 1;
        }
        if is_descending {
            items[..end].reverse();
        }
        Ok(end)
    }

    fn insertion_sort(&self, items: &mut [Keyed]) -> Sorting<()> {
        for next in self.leading_run(items)?..items.len() {
            let (item, mut low, mut high) = (items[next], 0, next);
            while low < high {
                let middle = (low + high) / 2;
                if self.is_less(item, items[middle])? {
                    high = middle;
                } else {
                    low = middle + 1;
                }
            }
            items.copy_within(low..next, low + 1);
            items[low] = item;
        }
        Ok(())
    }

    /// Merges the sorted parts before and after `middle`.
    fn merge(&self, items: &mut [Keyed], middle: usize, spare: &mut Vec<Keyed>) -> Sorting<()> {
        if !self.is_less(items[middle], items[middle - 1])? {
            return Ok(());
        }
        spare.clear();
        spare.extend_from_slice(&items[..middle]);
        let (mut left, mut right) = (0, middle);
        while left < middle {
            let filled = left + right - middle;
            if right < items.len() && self.is_less(items[right], spare[left])? {
                items[filled] = items[right];
                right += 1;
            } else {
                items[filled] = spare[left];
                left += 1;
            }
        }
        Ok(())
    }
}
