//! Offsets from UTC: the fixed ones of `timezone`, and those in the tables of a `ZoneInfo`.
//! Any other `tzinfo` is left to Python.

use super::arithmetic::{delta, ratio};
use super::{DAY, Moment, SECOND, date_time, ordinal, read_as};
use crate::heap::{Heap, Kind};
use crate::library::shortcut::{Known, Shortcuts, require};
use crate::value::Value;

pub const SHORTCUTS: Shortcuts = (
    "zoneinfo._zoneinfo",
    &[
        ("ZoneInfo.__new__", |heap, args| {
            let &[class, key] = args else { return None };
            require(class == heap.known(Known::ZoneInfo)? && heap.is_free_key(key))?;
            let cache = heap.inherited(class, const { Value::name("_weak_cache") }).ok()??;
            heap.lookup(heap.dict(cache).ok()?, key).ok()?
        }),
        ("ZoneInfo._find_trans", |heap, args| {
            let &[zone, local] = args else { return None };
            period_of_local(heap, Moment { zone, ..date_time(heap, &[local])? })
        }),
    ],
);

const EPOCH_ORDINAL: i64 = 719_163;
const EPOCH: i128 = EPOCH_ORDINAL as i128 * DAY as i128;
/// Searching a zone's tables.
const SEARCH_FUEL: usize = 30;

/// The value, if it is `None` or a zone that this file knows.
#[inline]
pub(super) fn checked(heap: &Heap, zone: Value) -> Option<Value> {
    let is_fixed = || read_as(heap, zone, Kind::TimeZone).is_some();
    (zone.is_none() || is_fixed() || heap.has_class(zone, Known::ZoneInfo)).then_some(zone)
}

/// `timezone(offset)`, from microseconds.
pub(super) fn fixed(heap: &mut Heap, offset: i64) -> Option<Value> {
    if offset == 0 {
        return heap.known(Known::Utc);
    }
    let offset = delta(heap, offset.into())?;
    create(heap, &[heap.known(Known::TimeZone)?, offset, Value::NONE])
}

pub(super) fn new_unnamed(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[class, offset, name] = args else { return None };
    require(name == heap.inherited(class, const { Value::name("_Omitted") }).ok()??)?;
    require(read_as(heap, offset, Kind::TimeDelta)?.total() != 0)?;
    create(heap, &[class, offset, Value::NONE])
}

pub(super) fn create(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[class, offset, name] = args else { return None };
    let span = read_as(heap, offset, Kind::TimeDelta)?;
    require(class == heap.known(Known::TimeZone)? && span.total().abs() < DAY.into())?;
    let zone = if name.is_none() { offset } else { heap.new_tuple([offset, name]).ok()? };
    Moment { kind: Kind::TimeZone, zone, ..span }.store(heap)
}

/// `utcoffset()` of a `datetime`.
pub(super) fn offset_object(heap: &Heap, local: Moment) -> Option<Value> {
    match heap.packed(local.zone) {
        Some((packed, zone)) => super::attribute(heap, packed, zone.attributes, b"_offset__"),
        None if local.zone.is_none() => Some(Value::NONE),
        None => heap.slot(period_of_local(heap, local)?, "utcoff"),
    }
}

/// The same in microseconds, if it is aware.
#[inline]
pub(super) fn offset(heap: &Heap, local: Moment) -> Option<i128> {
    match read_as(heap, local.zone, Kind::TimeZone) {
        Some(fixed) => Some(fixed.total()),
        None => Some((seconds_ahead(heap, period_of_local(heap, local)?)? * SECOND).into()),
    }
}

/// `one - other`. Within one zone, offsets do not count.
#[inline]
pub(super) fn difference(heap: &Heap, one: Moment, other: Moment) -> Option<i128> {
    if one.zone == other.zone {
        return Some(one.total() - other.total());
    }
    // A zone that has come back in a message may be another object, and yet count as the same.
    if let [Some(left), Some(right)] = [one, other].map(|it| heap.slot(it.zone, "_key")) {
        require(heap.exact_str(&left)? != heap.exact_str(&right)?)?;
    }
    Some(one.total() - offset(heap, one)? - other.total() + offset(heap, other)?)
}

/// The local zone is UTC.
fn total_in_utc(heap: &Heap, local: Moment) -> Option<i128> {
    Some(local.total() - if local.zone.is_none() { 0 } else { offset(heap, local)? })
}

pub(super) fn timestamp(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let local = date_time(heap, args).filter(|it| is_inner(*it))?;
    match local.zone.is_none() {
        true => Some(Value::float(seconds_of(local) as f64 + local.clock()[3] as f64 / 1e6)),
        false => ratio(total_in_utc(heap, local)? - EPOCH, SECOND.into()),
    }
}

pub(super) fn from_timestamp(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[class, seconds, ref zone @ ..] = args else { return None };
    require(class == heap.known(Known::DateTime)?)?;
    let (whole, micros) = match seconds.as_int() {
        Some(whole) => (whole, 0),
        None => {
            let seconds = seconds.as_float().filter(|it| it.is_finite())?;
            (seconds as i64, (seconds.fract() * 1e6).round_ties_even() as i64)
        }
    };
    let total = EPOCH + i128::from(whole) * i128::from(SECOND) + i128::from(micros);
    from_utc(heap, total, zone.first().copied().unwrap_or(Value::NONE))
}

/// `astimezone(zone)`
pub(super) fn convert(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let (local, &[itself, zone]) = (date_time(heap, args)?, args) else { return None };
    require(!zone.is_none())?;
    if zone == local.zone { Some(itself) } else { from_utc(heap, total_in_utc(heap, local)?, zone) }
}

/// Near either end of the calendar, Python's steps on the way may fail.
fn is_inner(moment: Moment) -> bool {
    (4..super::ORDINAL_MAX - 3).contains(&moment.days)
}

fn from_utc(heap: &mut Heap, total: i128, zone: Value) -> Option<Value> {
    let utc = Moment { zone, ..Moment::zero(Kind::DateTime) }.with_total(total)?;
    require(is_inner(utc))?;
    let (offset, fold) = match read_as(heap, zone, Kind::TimeZone) {
        Some(fixed) => (fixed.total(), false),
        None if zone.is_none() => (0, false),
        None => {
            let (period, fold) = period_of_utc(heap, utc)?;
            ((seconds_ahead(heap, period)? * SECOND).into(), fold)
        }
    };
    Moment { fold, ..utc.with_total(total + offset)? }.store(heap)
}

/// Whole seconds since 1970, by the moment's own clock.
fn seconds_of(moment: Moment) -> i64 {
    (moment.days - EPOCH_ORDINAL) * 86_400 + moment.micros / SECOND
}

// A zone lists its transitions, and the *period* that each begins, which has an offset and a name.
// After the last comes one more period, or a rule that alternates between two.

fn seconds_ahead(heap: &Heap, period: Value) -> Option<i64> {
    let offset = read_as(heap, heap.slot(period, "utcoff")?, Kind::TimeDelta)?;
    (offset.total().abs() < DAY.into()).then(|| offset.days * 86_400 + offset.micros / SECOND)
}

/// How many of the transitions have happened, and whether it is later than all of them.
fn passed(transitions: &[Value], seconds: i64) -> (usize, bool) {
    if transitions.last().is_none_or(|last| last.as_int() < Some(seconds)) {
        return (transitions.len(), true);
    }
    (transitions.partition_point(|it| it.as_int() <= Some(seconds)), false)
}

fn period_after(heap: &Heap, zone: Value, transitions: usize) -> Option<Value> {
    match transitions.checked_sub(1) {
        Some(last) => heap.items(heap.slot(zone, "_ttinfos")?).ok()?.get(last).copied(),
        None => heap.slot(zone, "_tti_before"),
    }
}

fn period_of_local(heap: &Heap, local @ Moment { zone, fold, .. }: Moment) -> Option<Value> {
    require(heap.has_class(zone, Known::ZoneInfo))?;
    heap.pay(SEARCH_FUEL)?;
    let by_fold = heap.items(heap.slot(zone, "_trans_local")?).ok()?;
    let seconds = seconds_of(local);
    let (count, is_later) = passed(heap.items(*by_fold.get(usize::from(fold))?).ok()?, seconds);
    if !is_later {
        return period_after(heap, zone, count);
    }
    let rule = heap.slot(zone, "_tz_after")?;
    if !heap.has_class(rule, Known::ZoneRule) {
        return Some(rule);
    }
    let mut summer = Summer::of(heap, rule, local)?;
    match fold == (summer.shift >= 0) {
        true => summer.end -= summer.shift,
        false => summer.start += summer.shift,
    }
    Some(summer.period_at(seconds))
}

/// Also gives the fold.
fn period_of_utc(heap: &Heap, utc @ Moment { zone, .. }: Moment) -> Option<(Value, bool)> {
    require(heap.has_class(zone, Known::ZoneInfo))?;
    heap.pay(SEARCH_FUEL)?;
    let (transitions, seconds) =
        (heap.items(heap.slot(zone, "_trans_utc")?).ok()?, seconds_of(utc));
    let (count, is_later) = passed(transitions, seconds);
    if is_later {
        let rule = heap.slot(zone, "_tz_after")?;
        if heap.has_class(rule, Known::ZoneRule) {
            let mut summer = Summer::of(heap, rule, utc)?;
            summer.start -= seconds_ahead(heap, summer.periods[0])?;
            summer.end -= seconds_ahead(heap, summer.periods[1])?;
            let turn = if summer.shift > 0 { summer.end } else { summer.start };
            let is_repeated = (turn..turn + summer.shift.abs()).contains(&seconds);
            return Some((summer.period_at(seconds), is_repeated));
        } else if count == 0 {
            return Some((rule, false));
        }
        require(count > 1)?;
    }
    let period = period_after(heap, zone, count)?;
    let Some(last) = count.checked_sub(1) else { return Some((period, false)) };
    let shift =
        seconds_ahead(heap, period_after(heap, zone, last)?)? - seconds_ahead(heap, period)?;
    Some((period, seconds - shift < transitions[last].as_int()?))
}

/// Summer time in one year, in seconds.
struct Summer {
    start: i64,
    end: i64,
    shift: i64,
    /// Those of winter and of summer.
    periods: [Value; 2],
}

impl Summer {
    fn of(heap: &Heap, rule: Value, moment: Moment) -> Option<Summer> {
        let year = moment.calendar()?[0];
        Some(Summer {
            start: turn_in(heap, heap.slot(rule, "start")?, year)?,
            end: turn_in(heap, heap.slot(rule, "end")?, year)?,
            shift: small(heap.slot(rule, "dst_diff"))?,
            periods: [heap.slot(rule, "std")?, heap.slot(rule, "dst")?],
        })
    }

    fn period_at(&self, seconds: i64) -> Value {
        let is_summer = match self.start < self.end {
            true => (self.start..self.end).contains(&seconds),
            false => !(self.end..self.start).contains(&seconds),
        };
        self.periods[usize::from(is_summer)]
    }
}

fn small(number: Option<Value>) -> Option<i64> {
    number?.as_int().filter(|it| i32::try_from(*it).is_ok())
}

/// When a `_CalendarOffset` falls, such as the last Sunday of March at two.
fn turn_in(heap: &Heap, turn: Value, year: i64) -> Option<i64> {
    let (month, week) = (small(heap.slot(turn, "m"))?, small(heap.slot(turn, "w"))?);
    // The ordinal of a Sunday is a multiple of seven, and the rule counts from Sunday.
    let first = (small(heap.slot(turn, "d"))? - ordinal([year, month, 1])?).rem_euclid(7) + 1;
    let day = first + (week - 1) * 7;
    let days = ordinal([year, month, day]).or_else(|| ordinal([year, month, day - 7]))?;
    let minutes = small(heap.slot(turn, "hour"))? * 60 + small(heap.slot(turn, "minute"))?;
    Some((days - EPOCH_ORDINAL) * 86_400 + minutes * 60 + small(heap.slot(turn, "second"))?)
}
