//! The shortcuts of `datetime` and `zoneinfo`, which work on packed instances (`heap/packed.rs`).
//!
//! Every kind of value is some days and some microseconds. A date has its ordinal for days, a time has
//! none, and a `timezone` has those of its offset. This file makes them and takes them apart.

mod arithmetic;
mod format;
mod parse;
mod zones;

use time::Date;

pub use self::arithmetic::{hash, key, operate, order, rank};
pub use self::format::to_str;
pub use self::zones::SHORTCUTS as ZONE_SHORTCUTS;
use crate::bytecode::BinaryOp;
use crate::heap::{Heap, Kind, Packed};
use crate::library::shortcut::{Known, Shortcuts, require};
use crate::value::Value;

pub const SHORTCUTS: Shortcuts = (
    "datetime",
    &[
        ("_instance", from_slots),
        ("timedelta.__new__", arithmetic::new_delta),
        ("timedelta.total_seconds", |heap, args| {
            arithmetic::ratio(
                read_as(heap, *args.first()?, Kind::TimeDelta)?.total(),
                SECOND.into(),
            )
        }),
        ("timedelta.__str__", format::delta),
        ("timedelta.__add__", |heap, args| {
            let &[left, right] = args else { return None };
            [left, right]
                .iter()
                .try_for_each(|it| read_as(heap, *it, Kind::TimeDelta).map(drop))?;
            operate(heap, BinaryOp::Add, left, right)
        }),
        ("timedelta.__neg__", |heap, args| arithmetic::change_delta(heap, args, |total| -total)),
        ("timedelta.__abs__", |heap, args| arithmetic::change_delta(heap, args, i128::abs)),
        ("timedelta.__bool__", |heap, args| {
            Some(Value::bool(read_as(heap, *args.first()?, Kind::TimeDelta)?.total() != 0))
        }),
        ("date.__new__", |heap, args| from_fields(heap, Kind::Date, args, None)),
        ("date.fromordinal", from_ordinal),
        ("date.fromisoformat", |heap, args| parse::iso(heap, Kind::Date, args)),
        ("date.isoformat", format::iso_date),
        ("date.strftime", |heap, args| format::by_directives(heap, dated(heap, args)?, args)),
        ("date.__format__", |heap, args| format::by_spec(heap, dated(heap, args)?, args)),
        ("date.toordinal", |heap, args| Some(Value::int(dated(heap, args)?.days))),
        ("date.weekday", |heap, args| Some(Value::int(dated(heap, args)?.weekday()))),
        ("date.isoweekday", |heap, args| Some(Value::int(dated(heap, args)?.weekday() + 1))),
        ("date.isocalendar", iso_calendar),
        ("date.replace", |heap, args| replace(heap, Kind::Date, args)),
        ("_isoformat_as_str", |heap, args| {
            format::plainly(
                heap,
                read(heap, *args.first()?).filter(|it| it.kind != Kind::DateTime)?,
            )
        }),
        ("time.__new__", |heap, args| from_fields(heap, Kind::Time, args, None)),
        ("time.fromisoformat", |heap, args| parse::iso(heap, Kind::Time, args)),
        ("time.isoformat", format::iso_time),
        ("time.strftime", |heap, args| {
            format::by_directives(heap, read_as(heap, *args.first()?, Kind::Time)?, args)
        }),
        ("time.replace", |heap, args| replace(heap, Kind::Time, args)),
        ("datetime.__new__", |heap, args| from_fields(heap, Kind::DateTime, args, None)),
        ("datetime.fromisoformat", |heap, args| parse::iso(heap, Kind::DateTime, args)),
        ("datetime.strptime", parse::by_directives),
        ("datetime.fromtimestamp", zones::from_timestamp),
        ("datetime.utcfromtimestamp", zones::from_timestamp),
        ("datetime.combine", combine),
        ("datetime.date", |heap, args| {
            Moment { days: date_time(heap, args)?.days, ..Moment::zero(Kind::Date) }.store(heap)
        }),
        ("datetime.time", |heap, args| {
            Moment { kind: Kind::Time, days: 0, zone: Value::NONE, ..date_time(heap, args)? }
                .store(heap)
        }),
        ("datetime.replace", |heap, args| replace(heap, Kind::DateTime, args)),
        ("datetime.timestamp", zones::timestamp),
        ("datetime.astimezone", zones::convert),
        ("datetime.utcoffset", |heap, args| zones::offset_object(heap, date_time(heap, args)?)),
        ("datetime.isoformat", format::iso_date_time),
        ("datetime.__str__", |heap, args| format::plainly(heap, date_time(heap, args)?)),
        ("timezone.__new__", zones::new_unnamed),
        ("timezone._create", zones::create),
    ],
);

/// In microseconds.
const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;
const ORDINAL_MAX: i64 = 3_652_059;
const DELTA_DAYS_MAX: i64 = 999_999_999;
/// The Julian day whose ordinal would be zero.
const JULIAN_DAY_ZERO: i32 = 1_721_425;
/// Making a value, besides its memory.
const FUEL: usize = 4;

/// A value of any of the module's classes.
#[derive(Clone, Copy)]
struct Moment {
    kind: Kind,
    days: i64,
    /// Less than a day, and not negative.
    micros: i64,
    fold: bool,
    /// The `tzinfo`. A `timezone` has its offset here, or a tuple of that and its name.
    zone: Value,
}

impl Moment {
    fn zero(kind: Kind) -> Moment {
        Moment { kind, days: 0, micros: 0, fold: false, zone: Value::NONE }
    }

    #[inline(always)]
    fn of(Packed { kind, small, high, low }: Packed, zone: Value) -> Moment {
        Moment { kind, days: high.into(), micros: low as i64, fold: small != 0, zone }
    }

    /// In microseconds.
    #[inline(always)]
    fn total(self) -> i128 {
        i128::from(self.days) * i128::from(DAY) + i128::from(self.micros)
    }

    /// As after any arithmetic, it has no fold.
    #[inline(always)]
    fn with_total(self, total: i128) -> Option<Moment> {
        // Dividing 128 bits is slow.
        let (days, micros) = match i64::try_from(total) {
            Ok(total) => (total.div_euclid(DAY), total.rem_euclid(DAY)),
            Err(_) => {
                (total.div_euclid(DAY.into()).try_into().ok()?, total.rem_euclid(DAY.into()) as i64)
            }
        };
        Some(Moment { days, micros, fold: false, ..self })
    }

    #[inline(always)]
    fn packed(self) -> Option<Packed> {
        let high = self.days.try_into().ok()?;
        Some(Packed { kind: self.kind, small: self.fold.into(), high, low: self.micros as u64 })
    }

    /// Declines if it is out of its class's range.
    #[inline(always)]
    fn store(self, heap: &mut Heap) -> Option<Value> {
        self.store_as(heap, class_of(heap, self.kind))
    }

    /// The same, given what [`class_of`] says of its kind.
    #[inline(always)]
    fn store_as(self, heap: &mut Heap, class: Option<Value>) -> Option<Value> {
        let packed = self.packed()?;
        require(is_valid(packed))?;
        heap.pay(FUEL)?;
        heap.new_packed(class?, packed, self.zone)
    }

    #[inline]
    fn date(self) -> Option<Date> {
        Date::from_julian_day((self.days as i32).checked_add(JULIAN_DAY_ZERO)?).ok()
    }

    /// The year, month and day.
    #[inline]
    fn calendar(self) -> Option<[i64; 3]> {
        let (year, month, day) = self.date()?.to_calendar_date();
        Some([year.into(), u8::from(month).into(), day.into()])
    }

    /// The hour, minute, second and microsecond.
    #[inline]
    fn clock(self) -> [i64; 4] {
        let seconds = self.micros / SECOND;
        [seconds / 3600, seconds / 60 % 60, seconds % 60, self.micros % SECOND]
    }

    /// Monday is 0.
    fn weekday(self) -> i64 {
        (self.days + 6) % 7
    }
}

#[inline(always)]
pub fn is_valid(Packed { kind, small, high, low }: Packed) -> bool {
    let days = match kind {
        Kind::Date | Kind::DateTime => 1..=ORDINAL_MAX,
        Kind::TimeDelta => -DELTA_DAYS_MAX..=DELTA_DAYS_MAX,
        Kind::TimeZone => -1..=0,
        _ => 0..=0,
    };
    days.contains(&high.into()) && low < DAY as u64 && matches!(small, 0 | 1)
}

#[inline(always)]
fn class_of(heap: &Heap, kind: Kind) -> Option<Value> {
    heap.known(match kind {
        Kind::Date => Known::Date,
        Kind::Time => Known::Time,
        Kind::DateTime => Known::DateTime,
        Kind::TimeDelta => Known::TimeDelta,
        Kind::TimeZone => Known::TimeZone,
        Kind::Decimal | Kind::NegativeDecimal => return None,
    })
}

#[inline(always)]
fn read(heap: &Heap, value: Value) -> Option<Moment> {
    let (packed, instance) = heap.packed(value).filter(|it| !it.0.kind.is_decimal())?;
    Some(Moment::of(packed, instance.attributes))
}

#[inline(always)]
fn read_as(heap: &Heap, value: Value, kind: Kind) -> Option<Moment> {
    read(heap, value).filter(|it| it.kind == kind)
}

/// The receiver of a method of `date`.
#[inline(always)]
fn dated(heap: &Heap, args: &[Value]) -> Option<Moment> {
    read(heap, *args.first()?).filter(|it| matches!(it.kind, Kind::Date | Kind::DateTime))
}

#[inline(always)]
fn date_time(heap: &Heap, args: &[Value]) -> Option<Moment> {
    read_as(heap, *args.first()?, Kind::DateTime)
}

#[inline(always)]
fn ordinal([year, month, day]: [i64; 3]) -> Option<i64> {
    // The crate `time` branches on the month, which a processor cannot guess.
    const DAYS_BEFORE: [i64; 13] = [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365];
    require(matches!([year, month], [1..=9999, 1..=12]))?;
    #[inline(always)]
    fn before(year: i64, months: usize) -> i64 {
        let years = year as u32 - u32::from(months < 2);
        DAYS_BEFORE[months] + i64::from(years / 4 - years / 100 + years / 400)
    }
    let start = before(year, month as usize - 1);
    require(day >= 1 && (day <= 28 || day <= before(year, month as usize) - start))?;
    Some(365 * (year - 1) + start + day)
}

#[inline]
fn micros_of_clock(clock @ [hour, minute, second, micros]: [i64; 4]) -> Option<i64> {
    require(matches!(clock, [0..24, 0..60, 0..60, 0..SECOND]))?;
    Some(((hour * 60 + minute) * 60 + second) * SECOND + micros)
}

pub fn attribute(heap: &Heap, packed: Packed, referent: Value, name: &[u8]) -> Option<Value> {
    use Kind::*;
    let it = Moment::of(packed, referent);
    let slot = name.strip_prefix(b"_").and_then(|name| name.strip_suffix(b"__"));
    let pair = || heap.packed(referent).map_or_else(|| heap.items(referent).ok(), |_| None);
    Some(Value::int(match (it.kind, slot.unwrap_or(name)) {
        (Date | DateTime, b"year") => it.calendar()?[0],
        (Date | DateTime, b"month") => it.calendar()?[1],
        (Date | DateTime, b"day") => it.calendar()?[2],
        (Time | DateTime, b"hour") => it.clock()[0],
        (Time | DateTime, b"minute") => it.clock()[1],
        (Time | DateTime, b"second") => it.clock()[2],
        (Time | DateTime, b"microsecond") | (TimeDelta, b"microseconds") => it.clock()[3],
        (Time | DateTime, b"fold") => it.fold.into(),
        (Time | DateTime, b"tzinfo") => return Some(it.zone),
        (TimeDelta, b"days") => it.days,
        (TimeDelta, b"seconds") => it.micros / SECOND,
        _ if slot.is_none() => return None,
        (TimeZone, b"offset") => return pair().map_or(Some(referent), |it| it.first().copied()),
        (TimeZone, b"name") => return pair().map_or(Some(Value::NONE), |it| it.last().copied()),
        (_, b"hashcode") => -1,
        _ => return None,
    }))
}

/// The arguments are a class or an instance, and then the fields. An ellipsis stands for the field of `old`.
#[inline(always)]
fn from_fields(heap: &mut Heap, kind: Kind, args: &[Value], old: Option<Moment>) -> Option<Value> {
    #[inline(always)]
    fn numbers<const N: usize>(given: &[Value; N], old: Option<[i64; N]>) -> Option<[i64; N]> {
        let mut numbers = [0; N];
        for at in 0..N {
            numbers[at] =
                if given[at] == Value::ELLIPSIS { old?[at] } else { given[at].as_int()? };
        }
        Some(numbers)
    }
    let (mut new, (class, mut fields)) = (Moment::zero(kind), args.split_first()?);
    require(old.is_some() || *class == class_of(heap, kind)?)?;
    if kind != Kind::Time {
        let calendar;
        (calendar, fields) = fields.split_first_chunk()?;
        new.days = ordinal(numbers(calendar, old.and_then(Moment::calendar))?)?;
    }
    if kind != Kind::Date {
        let (clock, &[zone, fold]) = fields.split_first_chunk()? else { return None };
        new.micros = micros_of_clock(numbers(clock, old.map(Moment::clock))?)?;
        new.zone = if zone == Value::ELLIPSIS { old?.zone } else { zones::checked(heap, zone)? };
        let [fold @ (0 | 1)] = numbers(&[fold], old.map(|it| [it.fold.into()]))? else {
            return None;
        };
        new.fold = fold == 1;
    }
    new.store(heap)
}

/// The general methods make their results with this, so those are packed too.
fn from_slots(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[class, slots] = args else { return None };
    let slots = heap.dict(slots).ok().filter(|it| it.entries().len() <= 10)?;
    let is_field = |slot: &(Value, Value)| slot.0 != const { Value::name("_hashcode__") };
    let fields = slots.iter().filter(is_field).map(|(_, field)| field);
    let args = Vec::from_iter([class].into_iter().chain(fields));
    let kind = if class == heap.known(Known::Date)? { Kind::Date } else { Kind::DateTime };
    from_fields(heap, kind, &args, None).or_else(|| arithmetic::new_delta(heap, &args))
}

fn replace(heap: &mut Heap, kind: Kind, args: &[Value]) -> Option<Value> {
    from_fields(heap, kind, args, Some(read_as(heap, *args.first()?, kind)?))
}

fn from_ordinal(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[class, days] = args else { return None };
    require(class == heap.known(Known::Date)?)?;
    Moment { days: days.as_int()?, ..Moment::zero(Kind::Date) }.store(heap)
}

fn combine(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[class, date, time, zone] = args else { return None };
    require(class == heap.known(Known::DateTime)?)?;
    let time = read_as(heap, time, Kind::Time)?;
    let zone = if zone == Value::TRUE { time.zone } else { zones::checked(heap, zone)? };
    Moment { kind: Kind::DateTime, days: dated(heap, &[date])?.days, zone, ..time }.store(heap)
}

fn iso_calendar(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let moment = dated(heap, args)?;
    let (year, week, _) = moment.date()?.to_iso_week_date();
    let fields = [year.into(), week.into(), moment.weekday() + 1].map(Value::int);
    let fields = heap.new_tuple(fields).ok()?;
    heap.new_instance(heap.known(Known::IsoCalendarDate)?, fields).ok()
}
