//! Writing dates and times as text.

use smallvec::SmallVec;

use super::{Moment, date_time, dated, read_as, zones};
use crate::heap::{Heap, Kind};
use crate::library::shortcut::require;
use crate::value::Value;

pub(super) const DAYS: [&str; 7] =
    ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
#[rustfmt::skip]
pub(super) const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June",
    "July", "August", "September", "October", "November", "December",
];
/// To `strftime`, a `time` is on the first day of 1900.
const ORDINAL_OF_TIMES: i64 = 693_596;
const BYTES_PER_FUEL: usize = 2;
const FORMAT_BYTES_MAX: usize = 256;

#[derive(Default)]
struct Text(SmallVec<[u8; 64]>);

impl Text {
    #[inline(always)]
    fn put(&mut self, text: &str) -> &mut Text {
        text.bytes().for_each(|byte| self.0.push(byte));
        self
    }

    /// The last so many digits of a number that is not negative.
    #[inline(always)]
    fn digits<const COUNT: u32>(&mut self, number: i64) -> &mut Text {
        for place in (0..COUNT).rev() {
            self.0.push(b'0' + (number as u32 / 10u32.pow(place) % 10) as u8);
        }
        self
    }

    fn number(&mut self, number: i64) -> &mut Text {
        self.put(itoa::Buffer::new().format(number))
    }

    fn date(&mut self, moment: Moment) -> Option<&mut Text> {
        let [year, month, day] = moment.calendar()?;
        Some(self.digits::<4>(year).put("-").digits::<2>(month).put("-").digits::<2>(day))
    }

    fn time(&mut self, heap: &Heap, moment: Moment, precision: &[u8]) -> Option<&mut Text> {
        let [hour, minute, second, micros] = moment.clock();
        self.digits::<2>(hour).put(":").digits::<2>(minute);
        if precision != b"minutes" {
            self.put(":").digits::<2>(second);
        }
        match (precision, micros) {
            (b"auto", 0) | (b"seconds" | b"minutes", _) => self,
            (b"auto" | b"microseconds", _) => self.put(".").digits::<6>(micros),
            (b"milliseconds", _) => self.put(".").digits::<3>(micros / 1000),
            _ => return None,
        }
        .offset(heap, moment, ":")
    }

    fn offset(&mut self, heap: &Heap, moment: Moment, separator: &str) -> Option<&mut Text> {
        if moment.zone.is_none() {
            return Some(self);
        }
        require(moment.kind == Kind::DateTime)?;
        let offset = zones::offset(heap, moment)?;
        let [hours, minutes, 0, 0] = moment.with_total(offset.abs())?.clock() else { return None };
        let sign = if offset < 0 { "-" } else { "+" };
        Some(self.put(sign).digits::<2>(hours).put(separator).digits::<2>(minutes))
    }

    fn store(&self, heap: &mut Heap) -> Option<Value> {
        heap.pay(self.0.len() / BYTES_PER_FUEL)?;
        heap.str_of(&self.0)
    }
}

pub(super) fn iso_date(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    Text::default().date(dated(heap, args)?)?.store(heap)
}

pub(super) fn iso_time(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[time, precision] = args else { return None };
    let time = read_as(heap, time, Kind::Time)?;
    Text::default().time(heap, time, precision.as_short_bytes()?)?.store(heap)
}

pub(super) fn iso_date_time(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let (moment, [_, separator, precision]) = (date_time(heap, args)?, args) else { return None };
    let separator = separator.as_short_str().filter(|it| it.len() == 1)?;
    let precision = precision.as_short_bytes()?;
    Text::default().date(moment)?.put(separator).time(heap, moment, precision)?.store(heap)
}

/// `str(moment)`
pub(super) fn plainly(heap: &mut Heap, moment: Moment) -> Option<Value> {
    plain_text(heap, moment)?.store(heap)
}

pub fn to_str(heap: &Heap, value: Value) -> Option<SmallVec<[u8; 64]>> {
    Some(plain_text(heap, super::read(heap, value)?)?.0)
}

fn plain_text(heap: &Heap, moment: Moment) -> Option<Text> {
    let mut text = Text::default();
    match moment.kind {
        Kind::Date => text.date(moment)?,
        Kind::Time => text.time(heap, moment, b"auto")?,
        Kind::DateTime => text.date(moment)?.put(" ").time(heap, moment, b"auto")?,
        _ => return None,
    };
    Some(text)
}

/// `str` of a `timedelta`.
pub(super) fn delta(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let (span, mut text) = (read_as(heap, *args.first()?, Kind::TimeDelta)?, Text::default());
    if span.days != 0 {
        text.number(span.days).put(if span.days.abs() == 1 { " day, " } else { " days, " });
    }
    let [hours, minutes, seconds, micros] = span.clock();
    text.number(hours).put(":").digits::<2>(minutes).put(":").digits::<2>(seconds);
    if micros != 0 {
        text.put(".").digits::<6>(micros);
    }
    text.store(heap)
}

/// `format(moment, spec)`
pub(super) fn by_spec(heap: &mut Heap, moment: Moment, args: &[Value]) -> Option<Value> {
    match heap.exact_str(args.get(1)?)? {
        [] => plainly(heap, moment),
        _ => by_directives(heap, moment, args),
    }
}

/// `moment.strftime(format)`, as the GNU C library does it.
pub(super) fn by_directives(heap: &mut Heap, mut moment: Moment, args: &[Value]) -> Option<Value> {
    if moment.kind == Kind::Time {
        moment.days = ORDINAL_OF_TIMES;
    }
    let ([year, month, day], [hour, minute, second, micros]) = (moment.calendar()?, moment.clock());
    let (day_name, month_name) = (DAYS[moment.weekday() as usize], MONTHS[month as usize - 1]);
    let format = heap.exact_str(args.get(1)?).filter(|it| it.len() <= FORMAT_BYTES_MAX)?;
    heap.pay(format.len())?;
    let (mut text, mut format) = (Text::default(), format.iter());
    while let Some(byte) = format.next() {
        if *byte != b'%' {
            require(*byte != 0)?;
            text.0.push(*byte);
            continue;
        }
        match format.next()? {
            b'Y' => text.number(year),
            b'y' => text.digits::<2>(year),
            b'm' => text.digits::<2>(month),
            b'd' => text.digits::<2>(day),
            b'F' => text.number(year).put("-").digits::<2>(month).put("-").digits::<2>(day),
            b'j' => text.digits::<3>(moment.date()?.ordinal().into()),
            b'G' => text.number(moment.date()?.to_iso_week_date().0.into()),
            b'V' => text.digits::<2>(moment.date()?.iso_week().into()),
            b'u' => text.number(moment.weekday() + 1),
            b'H' => text.digits::<2>(hour),
            b'I' => text.digits::<2>((hour + 11) % 12 + 1),
            b'M' => text.digits::<2>(minute),
            b'S' => text.digits::<2>(second),
            b'T' => {
                text.digits::<2>(hour).put(":").digits::<2>(minute).put(":").digits::<2>(second)
            }
            b'f' => text.digits::<6>(micros),
            b'p' => text.put(if hour < 12 { "AM" } else { "PM" }),
            b'A' => text.put(day_name),
            b'a' => text.put(&day_name[..3]),
            b'B' => text.put(month_name),
            b'b' => text.put(&month_name[..3]),
            b'z' => text.offset(heap, moment, "")?,
            b'%' => text.put("%"),
            _ => return None,
        };
    }
    // Python asks any other zone about summer time, which the zone could notice.
    zones::checked(heap, moment.zone)?;
    text.store(heap)
}
