//! Ranges, and slice objects. What overflows 64 bits is in `wide_range.rs` and the prelude.

use super::list::Search;
use crate::error::{Result, raise, value_error};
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

/// `None` if its bounds do not fit.
pub fn reversed(range: Range) -> Option<Range> {
    let Some(last) = range.len().checked_sub(1) else { return Some(range) };
    let stop = range.start.checked_sub(range.step.signum())?;
    Some(Range { start: nth(range, last), stop, step: range.step.checked_neg()? })
}

/// `range[key]`, where `value` is the range. May ask.
pub fn get_item(machine: &mut Machine, value: Value, range: Range, key: Value) -> Result<Value> {
    if let (Some(index), Ok(length)) = (key.as_int(), isize::try_from(range.len())) {
        let index = super::item::position(index, length as usize);
        let index =
            index.ok_or_else(|| raise(Type::IndexError, "range object index out of range"))?;
        return Ok(Value::int(nth(range, index as u64)));
    }
    machine.ask("_range_item", &[value, key])
}

/// Finds an integer by arithmetic. Anything else is left to be compared with each number.
pub fn search(heap: &Heap, range: Range, wanted: Value) -> Result<Search> {
    let wanted = match heap.view(&wanted)? {
        View::Int(number) => number,
        View::Bool(truth) => i64::from(truth),
        View::Float(_) | View::Instance(_) | View::Other(Object::Class(_) | Object::Complex(_)) => {
            return Ok(Search::NeedsProgram);
        }
        _ => return Ok(Search::Missing),
    };
    let (offset, step) = (i128::from(wanted) - i128::from(range.start), i128::from(range.step));
    if offset % step != 0 || !(0..i128::from(range.len())).contains(&(offset / step)) {
        return Ok(Search::Missing);
    }
    Ok(Search::Found((offset / step) as usize))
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
    let mut integer =
        |bound: Value| if bound.as_int().is_some() { Ok(bound) } else { machine.index(bound) };
    let bounds = [integer(start)?, integer(stop)?, integer(step)?];
    if bounds[2] == Value::int(0) {
        return Err(value_error("range() arg 3 must not be zero"));
    }
    super::wide_range::new_range(&mut machine.heap, bounds)
}

fn slice(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [start, stop, step] = bounds(args, Value::NONE, Value::NONE)?;
    machine.heap.allocate(Object::Slice { start, stop, step })
}

fn part(machine: &mut Machine, args: Args<'_>, which: usize) -> Result<Value> {
    let [receiver] = args.exactly()?;
    match machine.heap.view(&receiver)? {
        View::Range(range) => Ok(Value::int([range.start, range.stop, range.step][which])),
        View::Other(Object::WideRange(bounds)) => Ok(bounds[which]),
        View::Other(&Object::Slice { start, stop, step }) => Ok([start, stop, step][which]),
        _ => Err(machine.heap.expected("a range or a slice", receiver)),
    }
}

fn count(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    machine.delegate("_range_count", &args.exactly::<2>()?)
}

fn index(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    machine.delegate("_range_index", &args.exactly::<2>()?)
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
