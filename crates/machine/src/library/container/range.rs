//! Ranges, whose bounds fit 64 bits, and slice objects.

use super::list::Search;
use super::slice::Selection;
use crate::error::{Interrupt, Result, raise, unsupported, value_error};
use crate::heap::{Heap, Object, Range, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("range()", range),
    Native::method("range.count", count),
    Native::method("range.index", index),
    Native::getter("range.start", |machine, args| part(machine, args, 0)),
    Native::getter("range.stop", |machine, args| part(machine, args, 1)),
    Native::getter("range.step", |machine, args| part(machine, args, 2)),
    Native::constructor("slice()", slice),
    Native::method("slice.indices", indices),
    Native::getter("slice.start", |machine, args| part(machine, args, 0)),
    Native::getter("slice.stop", |machine, args| part(machine, args, 1)),
    Native::getter("slice.step", |machine, args| part(machine, args, 2)),
];

/// The number at an index below the length. It fits, though the product on the way may not.
pub fn nth(range: Range, index: u64) -> i64 {
    range.start.wrapping_add((index as i64).wrapping_mul(range.step))
}

pub fn reversed(range: Range) -> Result<Range> {
    let Some(last) = range.len().checked_sub(1) else { return Ok(range) };
    let stop = range.start.checked_sub(range.step.signum()).ok_or_else(too_wide)?;
    let step = range.step.checked_neg().ok_or_else(too_wide)?;
    Ok(Range { start: nth(range, last), stop, step })
}

/// `range[key]`. May ask.
pub fn get_item(machine: &mut Machine, range: Range, key: Value) -> Result<Value> {
    let length = isize::try_from(range.len()).map_err(|_| too_wide())? as usize;
    let span = match machine.select(key, length)? {
        Selection::One(index) => return Ok(Value::int(nth(range, index as u64))),
        // A step of this size may have been clamped, and the new range would show it.
        Selection::Slice(span) if span.step.abs() == i64::MAX => return Err(too_wide()),
        Selection::Slice(span) => span,
    };
    let scaled = |index: i64, base: i64| {
        let number = i128::from(index) * i128::from(range.step) + i128::from(base);
        i64::try_from(number).map_err(|_| too_wide())
    };
    let (start, stop) = (scaled(span.start, range.start)?, scaled(span.stop, range.start)?);
    machine.heap.allocate(Object::Range(Range { start, stop, step: scaled(span.step, 0)? }))
}

/// Finds an integer by arithmetic. Anything else is left to be compared with each number.
pub fn search(heap: &Heap, range: Range, wanted: Value) -> Result<Search> {
    let wanted = match heap.view(&wanted)? {
        View::Int(number) => number,
        View::Bool(truth) => i64::from(truth),
        View::Float(_) | View::Instance(_) => return Ok(Search::NeedsProgram),
        _ => return Ok(Search::Missing),
    };
    let (offset, step) = (i128::from(wanted) - i128::from(range.start), i128::from(range.step));
    if offset % step != 0 || !(0..i128::from(range.len())).contains(&(offset / step)) {
        return Ok(Search::Missing);
    }
    usize::try_from(offset / step).map(Search::Found).map_err(|_| too_wide())
}

#[cold]
fn too_wide() -> Interrupt {
    unsupported("a range beyond 64 bits")
}

/// The start, stop and step that the arguments of `range` or `slice` stand for.
#[inline]
fn bounds(args: Args<'_>, start: Value, step: Value) -> Result<[Value; 3]> {
    match *args.any_number()? {
        [stop] => Ok([start, stop, step]),
        [start, stop] => Ok([start, stop, step]),
        _ => args.exactly(),
    }
}

fn range(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [start, stop, step] = bounds(args, Value::int(0), Value::int(1))?;
    let mut number = |bound: Value| match bound.as_int() {
        Some(number) => Ok(number),
        None => machine.index(bound)?.as_int().ok_or_else(too_wide),
    };
    let range = Range { start: number(start)?, stop: number(stop)?, step: number(step)? };
    if range.step == 0 {
        return Err(value_error("range() arg 3 must not be zero"));
    }
    machine.heap.allocate(Object::Range(range))
}

fn slice(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [start, stop, step] = bounds(args, Value::NONE, Value::NONE)?;
    machine.heap.allocate(Object::Slice { start, stop, step })
}

fn part(machine: &mut Machine, args: Args<'_>, which: usize) -> Result<Value> {
    let [receiver] = args.exactly()?;
    match machine.heap.view(&receiver)? {
        View::Range(range) => Ok(Value::int([range.start, range.stop, range.step][which])),
        View::Other(&Object::Slice { start, stop, step }) => Ok([start, stop, step][which]),
        _ => Err(machine.heap.expected("a range or a slice", receiver)),
    }
}

fn search_receiver(heap: &Heap, receiver: Value, wanted: Value) -> Result<Search> {
    match heap.view(&receiver)? {
        View::Range(range) => search(heap, range, wanted),
        _ => Err(heap.expected("a range", receiver)),
    }
}

fn count(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [range, wanted] = args.exactly()?;
    match search_receiver(&machine.heap, range, wanted)?.is_found() {
        Some(is_found) => Ok(Value::int(i64::from(is_found))),
        None => machine.delegate("_count_among", &[range, wanted]),
    }
}

fn index(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [range, wanted] = args.exactly()?;
    match search_receiver(&machine.heap, range, wanted)? {
        Search::Found(index) => machine.heap.new_int(index),
        Search::Missing => Err(raise(Type::ValueError, "range.index(x): x not in range")),
        Search::NeedsProgram => {
            machine.delegate("_index_among", &[range, wanted, Value::int(0), Value::int(i64::MAX)])
        }
    }
}

fn indices(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [slice, length] = args.exactly()?;
    let Some(&Object::Slice { start, stop, step }) = machine.heap.object(slice)? else {
        return Err(machine.heap.expected("a slice", slice));
    };
    let length = machine.index(length)?;
    let mut integer = |bound: Value| if bound.is_none() { Ok(bound) } else { machine.index(bound) };
    let (step, start, stop) = (integer(step)?, integer(start)?, integer(stop)?);
    // The numbers may be of any size, which is the prelude's arithmetic for free.
    machine.delegate("_slice_indices", &[start, stop, step, length])
}
