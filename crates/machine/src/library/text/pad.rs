//! Filling text out to a width.

use super::kind::{Text, buffer, charge_units, raw, shared_methods};
use super::offset::length;
use crate::error::{Result, raise, type_error};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = shared_methods! {
    "ljust" => left_justify,
    "rjust" => right_justify,
    "center" => center,
    "zfill" => zero_fill,
    "expandtabs" => expand_tabs,
};

fn left_justify<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    justify::<T>(machine, args, |_, _| 0)
}

fn right_justify<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    justify::<T>(machine, args, |missing, _| missing)
}

/// An odd unit goes on the left when the width is odd too.
fn center<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    justify::<T>(machine, args, |missing, width| missing / 2 + (missing & width & 1))
}

/// `on_the_left` says how many of the missing units go there, given the width.
fn justify<T: Text + ?Sized>(
    machine: &mut Machine,
    args: Args<'_>,
    on_the_left: fn(usize, usize) -> usize,
) -> Result<Value> {
    let ([text, width], [fill]) = args.bind(["", ""], [""])?;
    let width = usize::try_from(machine.index_i64(width)?).unwrap_or(0);
    let heap = &mut machine.heap;
    let fill = match &fill {
        None => b" ",
        Some(fill) if T::of(heap, fill)?.units().take(2).count() == 1 => raw::<T>(heap, fill)?,
        Some(_) => return Err(type_error("The fill character must be exactly one character long")),
    };
    let (body, missing) = (raw::<T>(heap, &text)?, width.saturating_sub(length::<T>(heap, text)?));
    let mut out = buffer(heap, missing.saturating_mul(fill.len()).saturating_add(body.len()))?;
    let left = on_the_left(missing, width);
    out.append(&mut fill.repeat(left));
    out.extend_from_slice(body);
    out.append(&mut fill.repeat(missing - left));
    T::build(heap, out)
}

fn zero_fill<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text, width] = args.exactly()?;
    let width = usize::try_from(machine.index_i64(width)?).unwrap_or(0);
    let heap = &mut machine.heap;
    let (body, missing) = (raw::<T>(heap, &text)?, width.saturating_sub(length::<T>(heap, text)?));
    let (sign, digits) = body.split_at(usize::from(matches!(body, [b'+' | b'-', ..])));
    let mut out = buffer(heap, missing.saturating_add(body.len()))?;
    out.extend_from_slice(sign);
    out.resize(sign.len() + missing, b'0');
    out.extend_from_slice(digits);
    T::build(heap, out)
}

fn expand_tabs<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([text], [size]) = args.bind([""], ["tabsize"])?;
    let size = i32::try_from(size.map_or(Ok(8), |size| machine.index_i64(size))?)
        .map_err(|_| raise(Type::OverflowError, "Python int too large to convert to C int"))?;
    let size = usize::try_from(size).unwrap_or(0);
    let heap = &mut machine.heap;
    let text = T::of(heap, &text)?;
    charge_units(heap, text.raw().len())?;
    let (mut out, mut column) = (buffer(heap, text.raw().len())?, 0);
    for (range, unit) in text.units() {
        if unit != '\t' {
            out.extend_from_slice(&text.raw()[range]);
            column = if matches!(unit, '\n' | '\r') { 0 } else { column + 1 };
        } else if size > 0 {
            let spaces = size - column % size;
            heap.reserve(out.len() + spaces)?;
            out.resize(out.len() + spaces, b' ');
            column += spaces;
        }
    }
    T::build(heap, out)
}
