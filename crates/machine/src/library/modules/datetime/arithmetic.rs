//! Adding, comparing and hashing dates, times and their differences.

use std::cmp::Ordering;

use num_integer::Integer;

use super::{DAY, Moment, SECOND, read, read_as, zones};
use crate::bytecode::BinaryOp;
use crate::heap::{Demand, Heap, Kind, Packed, hash_of_bytes, hash_of_tuple, valid_hash};
use crate::library::shortcut::{Known, require};
use crate::value::Value;

/// In place of the fold, this marks the key of an aware `datetime`, which is its time in UTC.
const AWARE: i8 = 2;

#[inline]
pub(super) fn delta(heap: &mut Heap, total: i128) -> Option<Value> {
    Moment::zero(Kind::TimeDelta).with_total(total)?.store(heap)
}

pub(super) fn new_delta(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    const UNITS: [i64; 7] = [DAY, SECOND, 1, 1000, 60 * SECOND, 3600 * SECOND, 7 * DAY];
    let (class, amounts) = args.split_first()?;
    require(*class == heap.known(Known::TimeDelta)?)?;
    let (mut total, mut leftover) = (0, 0.0);
    for (amount, unit) in amounts.iter().zip(UNITS) {
        if let Some(count) = amount.as_int() {
            total += i128::from(count) * i128::from(unit);
            continue;
        }
        // CPython adds what is left of several floats in an order of its own.
        let amount = amount.as_float().filter(|it| it.abs() < 1e18 && leftover == 0.0)?;
        let micros = amount.fract() * unit as f64;
        total += i128::from(amount as i64) * i128::from(unit) + i128::from(micros as i64);
        leftover = micros.fract();
    }
    let goes_out = leftover.abs() > 0.5 || leftover.abs() == 0.5 && total.is_odd();
    delta(heap, total + if goes_out { leftover.signum() as i128 } else { 0 })
}

pub(super) fn change_delta(
    heap: &mut Heap,
    args: &[Value],
    how: fn(i128) -> i128,
) -> Option<Value> {
    delta(heap, how(read_as(heap, *args.first()?, Kind::TimeDelta)?.total()))
}

/// `left / right`, if both are floats exactly, so that the quotient is rounded only once.
pub(super) fn ratio(left: i128, right: i128) -> Option<Value> {
    let exactly = |it: i128| (it.abs() <= 1 << f64::MANTISSA_DIGITS).then_some(it as i64 as f64);
    require(right != 0)?;
    Some(Value::float(exactly(left)? / exactly(right)?))
}

pub fn operate(heap: &mut Heap, op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    use BinaryOp::*;
    use Kind::*;
    let (Some(one), Some(other)) = (read(heap, left), read(heap, right)) else {
        return scale(heap, op, left, right);
    };
    let divisor = || Some(other.total()).filter(|it| *it != 0);
    match (one.kind, op, other.kind) {
        (Date, Add, TimeDelta) => Moment { days: one.days + other.days, ..one },
        (TimeDelta, Add, Date) => Moment { days: one.days + other.days, ..other },
        (Date, Subtract, TimeDelta) => Moment { days: one.days - other.days, ..one },
        (DateTime | TimeDelta, Add, TimeDelta) => one.with_total(one.total() + other.total())?,
        (TimeDelta, Add, DateTime) => other.with_total(one.total() + other.total())?,
        (DateTime | TimeDelta, Subtract, TimeDelta) => {
            one.with_total(one.total() - other.total())?
        }
        (Date, Subtract, Date) | (DateTime, Subtract, DateTime) => {
            return delta(heap, zones::difference(heap, one, other)?);
        }
        (TimeDelta, Divide, TimeDelta) => return ratio(one.total(), other.total()),
        (TimeDelta, FloorDivide, TimeDelta) => {
            return Integer::div_floor(&one.total(), &divisor()?).try_into().ok().map(Value::int);
        }
        (TimeDelta, Modulo, TimeDelta) => one.with_total(one.total().mod_floor(&divisor()?))?,
        _ => return None,
    }
    .store(heap)
}

/// An operator between a `timedelta` and an integer.
fn scale(heap: &mut Heap, op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    let is_reflected = op == BinaryOp::Multiply && left.as_int().is_some();
    let (span, number) = if is_reflected { (right, left) } else { (left, right) };
    let (total, number) = (read_as(heap, span, Kind::TimeDelta)?.total(), number.as_int()?.into());
    let total = match op {
        BinaryOp::Multiply => total.checked_mul(number)?,
        BinaryOp::FloorDivide if number != 0 => Integer::div_floor(&total, &number),
        BinaryOp::Divide if number > 0 => {
            let (whole, rest) = total.div_mod_floor(&number);
            whole + i128::from(2 * rest > number || 2 * rest == number && whole.is_odd())
        }
        _ => return None,
    };
    delta(heap, total)
}

#[inline]
pub fn order(heap: &Heap, left: Value, right: Value) -> Option<Ordering> {
    let one = read(heap, left).filter(|it| it.kind != Kind::TimeZone)?;
    let other = read_as(heap, right, one.kind)?;
    if one.zone == other.zone {
        return Some((one.days, one.micros).cmp(&(other.days, other.micros)));
    }
    require(one.kind == Kind::DateTime)?;
    let order = zones::difference(heap, one, other)?.cmp(&0);
    // A time whose offset depends on its fold equals none in another zone.
    let is_clear = |it: Moment| {
        zones::offset(heap, it) == zones::offset(heap, Moment { fold: !it.fold, ..it })
    };
    (order.is_ne() || is_clear(one) && is_clear(other)).then_some(order)
}

/// A number that orders as the naive values of this kind do.
pub fn rank(heap: &Heap, value: Value, kind: Kind) -> Option<i128> {
    Some(read_as(heap, value, kind).filter(|it| it.zone.is_none())?.total())
}

pub fn key(heap: &Heap, packed: Packed, zone: Value) -> Option<Packed> {
    if zone.is_none() {
        return Some(Packed { small: 0, ..packed });
    }
    require(packed.kind == Kind::DateTime)?;
    let (local, offset) = (Moment::of(packed, zone), read_as(heap, zone, Kind::TimeZone)?);
    Some(Packed { small: AWARE, ..local.with_total(local.total() - offset.total())?.packed()? })
}

/// A naive value has the hash of the bytes that `pickle` would store.
pub fn hash(key: Packed, demand: Demand) -> Option<i64> {
    let it = Moment::of(key, Value::NONE);
    if it.kind == Kind::TimeDelta || key.small == AWARE {
        return Some(hash_of_tuple(&[valid_hash(it.days), it.micros / SECOND, it.micros % SECOND]));
    }
    require(demand != Demand::Numeric)?;
    let ([year, month, day], [hour, minute, second, micros]) = (it.calendar()?, it.clock());
    let state =
        [year >> 8, year, month, day, hour, minute, second, micros >> 16, micros >> 8, micros]
            .map(|byte| byte as u8);
    Some(match it.kind {
        Kind::Date => hash_of_tuple(&[hash_of_bytes(&state[..4])]),
        Kind::Time => hash_of_bytes(&state[4..]),
        _ => hash_of_bytes(&state),
    })
}
