//! The builtins that reduce an iterable to one value. Each takes one item at a time, as CPython's
//! do, and hands over to its twin at the first that needs the program.

use super::advance::next_native;
use super::compare::{Order, incomparable, order};
use super::iterate::native_iterator;
use crate::bytecode::{BinaryOp, Comparison};
use crate::error::{Result, type_error, value_error};
use crate::heap::{Heap, Object, View};
use crate::library::{Args, Native, number, packed};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("len", len),
    Native::function("sum", sum),
    Native::function("min", |machine, args| extreme(machine, args, &MIN)),
    Native::function("max", |machine, args| extreme(machine, args, &MAX)),
    Native::function("any", |machine, args| seek(machine, args, true, ["_any", "_any_resume"])),
    Native::function("all", |machine, args| seek(machine, args, false, ["_all", "_all_resume"])),
];

fn len(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value] = args.exactly()?;
    Ok(Value::int(machine.length(value)? as i64))
}

fn sum(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([iterable], [start]) = args.bind([""], ["start"])?;
    let mut total = start.unwrap_or(Value::int(0));
    match machine.heap.plain_view(&total)? {
        View::Str(_) => return Err(args.error("can't sum strings [use ''.join(seq) instead]")),
        View::Bytes(_) => return Err(args.error("can't sum bytes [use b''.join(seq) instead]")),
        _ => {}
    }
    if let Some(total) = sum_of_small_numbers(&machine.heap, iterable, total)? {
        return Ok(total);
    }
    let Some(iterator) = native_iterator(machine, iterable)? else {
        return machine.delegate("_sum", &[iterable, total]);
    };
    while let Some(item) = next_native(&mut machine.heap, iterator)? {
        total = match add_small_numbers(total, item)
            .or_else(|| packed::operate(&mut machine.heap, BinaryOp::Add, total, item))
        {
            Some(sum) => sum,
            None => match number::binary(&mut machine.heap, BinaryOp::Add, total, item)? {
                Some(sum) => sum,
                None => return machine.delegate("_sum_resume", &[iterator, total, item]),
            },
        };
    }
    Ok(total)
}

/// The common case, a list or a tuple of machine numbers, without an iterator.
fn sum_of_small_numbers(heap: &Heap, sequence: Value, start: Value) -> Result<Option<Value>> {
    let Some(Object::List(_) | Object::Tuple(_)) = heap.object(sequence)? else { return Ok(None) };
    let items = heap.items(sequence)?;
    heap.charge_bytes(size_of_val(items))?;
    Ok(items.iter().copied().try_fold(start, add_small_numbers))
}

#[inline]
fn add_small_numbers(left: Value, right: Value) -> Option<Value> {
    if let (Some(left), Some(right)) = (left.as_int(), right.as_int()) {
        return left.checked_add(right).map(Value::int);
    }
    let real = |number: Value| number.as_float().or(number.as_int().map(|whole| whole as f64));
    Some(real(left)? + real(right)?).filter(|sum| !sum.is_nan()).map(Value::float)
}

struct Extreme {
    /// How an item must lie against the best so far, to replace it.
    beats: Comparison,
    twin: &'static str,
    twin_to_resume: &'static str,
}

const MIN: Extreme =
    Extreme { beats: Comparison::Less, twin: "_min", twin_to_resume: "_min_resume" };
const MAX: Extreme =
    Extreme { beats: Comparison::Greater, twin: "_max", twin_to_resume: "_max_resume" };

impl Extreme {
    /// The better of the two, or `None` if only the program can tell.
    #[inline]
    fn better(&self, heap: &Heap, best: Value, item: Value) -> Result<Option<Value>> {
        match order(heap, item, best)? {
            Order::Known(order) => Ok(Some(if self.beats.holds(order) { item } else { best })),
            Order::Incomparable(left, right) => Err(incomparable(heap, self.beats, left, right)),
            Order::NeedsProgram => Ok(None),
        }
    }

    /// The best of some items, if there are any and the program has no say.
    #[inline]
    fn best_of(&self, heap: &Heap, items: &[Value]) -> Result<Option<Value>> {
        let Some((&(mut best), rest)) = items.split_first() else { return Ok(None) };
        heap.charge(rest.len())?;
        for item in rest {
            let Some(better) = self.better(heap, best, *item)? else { return Ok(None) };
            best = better;
        }
        Ok(Some(best))
    }
}

fn extreme(machine: &mut Machine, args: Args<'_>, extreme: &Extreme) -> Result<Value> {
    let ([], [key, default]) = Args { positional: &[], ..args }.bind([], ["*key", "*default"])?;
    let key = key.unwrap_or(Value::NONE);
    let items = match args.positional {
        [] => return Err(args.error("expected at least 1 argument, got 0")),
        [iterable] => match machine.heap.view(iterable)? {
            View::List(items) | View::Tuple(items) => items,
            _ => &[],
        },
        _ if default.is_some() => {
            return Err(type_error("Cannot specify a default with multiple positional arguments"));
        }
        several => several,
    };
    if key.is_none()
        && let Some(best) = extreme.best_of(&machine.heap, items)?
    {
        return Ok(best);
    }
    let iterable = match args.positional {
        [iterable] => *iterable,
        several => machine.heap.new_tuple(several)?,
    };
    let best = extreme_of_iterable(machine, extreme, iterable, key, default)?.or(default);
    best.ok_or_else(|| value_error(format!("{}() arg is an empty sequence", args.name)))
}

fn extreme_of_iterable(
    machine: &mut Machine,
    extreme: &Extreme,
    iterable: Value,
    key: Value,
    default: Option<Value>,
) -> Result<Option<Value>> {
    let iterator = if key.is_none() { native_iterator(machine, iterable)? } else { None };
    let Some(iterator) = iterator else {
        let default = default.unwrap_or(Value::EXHAUSTED);
        return machine.delegate(extreme.twin, &[iterable, key, default]);
    };
    let Some(mut best) = next_native(&mut machine.heap, iterator)? else { return Ok(None) };
    while let Some(item) = next_native(&mut machine.heap, iterator)? {
        match extreme.better(&machine.heap, best, item)? {
            Some(better) => best = better,
            None => return machine.delegate(extreme.twin_to_resume, &[iterator, best, item]),
        }
    }
    Ok(Some(best))
}

/// `any` seeks a true item and `all` a false one, and that truth is the answer if there is one.
fn seek(machine: &mut Machine, args: Args<'_>, sought: bool, twins: [&str; 2]) -> Result<Value> {
    let [iterable] = args.exactly()?;
    let [twin, twin_to_resume] = twins;
    let Some(iterator) = native_iterator(machine, iterable)? else {
        return machine.delegate(twin, &[iterable]);
    };
    while let Some(item) = next_native(&mut machine.heap, iterator)? {
        if machine.heap.may_override(item)? {
            return machine.delegate(twin_to_resume, &[iterator, item]);
        }
        if machine.truth(item)? == sought {
            return Ok(Value::bool(sought));
        }
    }
    Ok(Value::bool(!sought))
}
