//! Cron expressions, which match local times. They follow Vixie cron, and may begin with a field for seconds.

use jiff::civil::{Date, DateTime};

const MONTHS: &[&str] =
    &["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
const WEEKDAYS: &[&str] = &["sun", "mon", "tue", "wed", "thu", "fri", "sat"];
const EXPRESSION_BYTES_MAX: usize = 1000;
/// Every date falls on every day of the week within 40 years.
const DAYS_SEARCHED_MAX: usize = 41 * 366;

#[derive(Clone, Debug)]
pub struct Cron {
    seconds: Field,
    minutes: Field,
    hours: Field,
    days: Field,
    months: Field,
    weekdays: Field,
    /// Whether a day need match only one of the two fields for days.
    takes_either_day: bool,
    pub runs_every_hour: bool,
}

/// A bit for each value.
#[derive(Clone, Copy, Debug)]
struct Field(u64);

struct Kind {
    what: &'static str,
    least: u8,
    most: u8,
    /// From the least value on.
    names: &'static [&'static str],
}

impl Cron {
    pub fn parse(text: &str) -> Result<Cron, String> {
        if text.len() > EXPRESSION_BYTES_MAX {
            return Err(format!("it may have {EXPRESSION_BYTES_MAX} bytes at most"));
        }
        let mut fields = Vec::from_iter(text.split_whitespace());
        if fields.len() == 5 {
            fields.insert(0, "0");
        }
        let [seconds, minutes, hours, days, months, weekdays] = fields[..] else {
            let order = "minute, hour, day of the month, month and day of the week";
            return Err(format!("it must have five fields ({order}), or six with seconds first"));
        };
        let parse = |text, what, least, most, names| Kind { what, least, most, names }.parse(text);
        let Field(of_week) = parse(weekdays, "day of the week", 0, 7, WEEKDAYS)?;
        let cron = Cron {
            seconds: parse(seconds, "second", 0, 59, &[])?,
            minutes: parse(minutes, "minute", 0, 59, &[])?,
            hours: parse(hours, "hour", 0, 23, &[])?,
            days: parse(days, "day of the month", 1, 31, &[])?,
            months: parse(months, "month", 1, 12, MONTHS)?,
            weekdays: Field(of_week | of_week >> 7),
            takes_either_day: !days.starts_with('*') && !weekdays.starts_with('*'),
            runs_every_hour: hours == "*",
        };
        match cron.first_from(jiff::civil::date(2000, 1, 1).into()) {
            Some(_) => Ok(cron),
            None => Err("it never fires, because none of its months has such a day".to_owned()),
        }
    }

    /// The first time that it matches, from this one on.
    pub fn first_from(&self, from: DateTime) -> Option<DateTime> {
        let dates = std::iter::successors(Some(from.date()), |date| date.tomorrow().ok());
        dates.take(DAYS_SEARCHED_MAX).filter(|date| self.matches(*date)).find_map(|date| {
            let start = if date == from.date() { from } else { date.into() };
            let (hour, minute, second) = self.first_time_from(start)?;
            Some(date.at(hour, minute, second, 0))
        })
    }

    fn matches(&self, date: Date) -> bool {
        let is_day = self.days.has(date.day());
        let is_weekday = self.weekdays.has(date.weekday().to_sunday_zero_offset());
        self.months.has(date.month())
            && if self.takes_either_day { is_day || is_weekday } else { is_day && is_weekday }
    }

    fn first_time_from(&self, from: DateTime) -> Option<(i8, i8, i8)> {
        let (hour, minute) = (from.hour(), from.minute());
        let (first_minute, first_second) =
            (self.minutes.first_from(0)?, self.seconds.first_from(0)?);
        if self.hours.has(hour) {
            if let Some(second) = self.seconds.first_from(from.second())
                && self.minutes.has(minute)
            {
                return Some((hour, minute, second));
            }
            if let Some(minute) = self.minutes.first_from(minute + 1) {
                return Some((hour, minute, first_second));
            }
        }
        Some((self.hours.first_from(hour + 1)?, first_minute, first_second))
    }
}

impl Field {
    fn has(self, value: i8) -> bool {
        self.0 >> value & 1 == 1
    }

    fn first_from(self, value: i8) -> Option<i8> {
        (self.0 >> value != 0).then(|| value + (self.0 >> value).trailing_zeros() as i8)
    }
}

impl Kind {
    fn parse(&self, text: &str) -> Result<Field, String> {
        let mut bits = 0;
        for item in text.split(',') {
            let (range, step) = item.split_once('/').map_or((item, None), |it| (it.0, Some(it.1)));
            let (first, last) = match range.split_once('-') {
                _ if range == "*" => (self.least, self.most),
                Some((first, last)) => self.range(first, last)?,
                None if step.is_some() => (self.value(range)?, self.most),
                None => self.range(range, range)?,
            };
            let step = step.map_or(Some(1), number).filter(|step| *step > 0);
            let step = step.ok_or_else(|| format!("the step in `{item}` must be from 1 to 255"))?;
            (first..=last).step_by(step.into()).for_each(|value| bits |= 1 << value);
        }
        Ok(Field(bits))
    }

    fn range(&self, first: &str, last: &str) -> Result<(u8, u8), String> {
        match (self.value(first)?, self.value(last)?) {
            // Sunday is also 7, so `sat-sun` goes upwards.
            (first @ 1.., 0) if self.names == WEEKDAYS => Ok((first, 7)),
            (from, to) if from > to => Err(format!("the range `{first}-{last}` goes downwards")),
            range => Ok(range),
        }
    }

    fn value(&self, text: &str) -> Result<u8, String> {
        let Kind { what, least, most, names } = *self;
        let named = names.iter().position(|name| name.eq_ignore_ascii_case(text));
        let value = named.map(|index| least + index as u8).or_else(|| number(text));
        let value = value.filter(|value| (least..=most).contains(value));
        value.ok_or_else(|| format!("`{text}` is no {what}, which goes from {least} to {most}"))
    }
}

fn number(text: &str) -> Option<u8> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}
