//! The names of ticks' batches, such as `uk-20270328T010000Z`.

use std::fmt;

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;

use crate::ids::Name;

const TIME_BYTES: usize = "-20270328T010000Z".len();
/// A plan's batch is named like a tick of a schedule whose name ends in this.
const PLAN_SUFFIX: &str = " (plan)";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TickName<'a> {
    pub schedule: &'a str,
    /// In seconds since 1970, and no later than the year 9999.
    pub due: i64,
}

impl TickName<'_> {
    /// Accepts only what `Display` writes, so no two names have the same parts.
    pub fn parse(batch: &str) -> Option<TickName<'_>> {
        let (schedule, time) = batch.split_at_checked(batch.len().checked_sub(TIME_BYTES)?)?;
        let (date, clock) = time.strip_prefix('-')?.strip_suffix('Z')?.split_once('T')?;
        if date.len() != 8 || !date.bytes().chain(clock.bytes()).all(|it| it.is_ascii_digit()) {
            return None;
        }
        let pair = |digits: &str, at: usize| digits[at..at + 2].parse::<i8>().ok();
        let (year, month, day) = (date[..4].parse().ok()?, pair(date, 4)?, pair(date, 6)?);
        let (hour, minute, second) = (pair(clock, 0)?, pair(clock, 2)?, pair(clock, 4)?);
        let time = DateTime::new(year, month, day, hour, minute, second, 0).ok()?;
        let due = Offset::UTC.to_timestamp(time).ok()?.as_second();
        (due >= 0).then_some(TickName { schedule, due })
    }

    pub fn batch(self) -> Name {
        smol_str::format_smolstr!("{self}")
    }
}

impl fmt::Display for TickName<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = Timestamp::from_second(self.due).unwrap_or(Timestamp::MAX);
        write!(formatter, "{}-{}", self.schedule, time.strftime("%Y%m%dT%H%M%SZ"))
    }
}

/// The hidden batch in which a tick's plan runs.
pub fn plan_batch(TickName { schedule, due }: TickName<'_>) -> Name {
    TickName { schedule: &format!("{schedule}{PLAN_SUFFIX}"), due }.batch()
}

/// Lists and counts of launches leave such a batch out.
pub fn is_plan(batch: &str) -> bool {
    let schedule = batch.len().checked_sub(TIME_BYTES).and_then(|end| batch.get(..end));
    schedule.is_some_and(|it| it.ends_with(PLAN_SUFFIX)) && TickName::parse(batch).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_one_spelling() {
        let tick = TickName { schedule: "@ann/uk", due: 1_806_195_600 };
        assert_eq!(tick.batch(), "@ann/uk-20270328T010000Z");
        assert_eq!(TickName::parse(&tick.batch()), Some(tick));
        assert!(is_plan(&plan_batch(tick)) && !is_plan(&tick.batch()) && !is_plan(" (plan)"));
        for time in [
            "20270229T010000Z",
            "20270328T010060Z",
            "20270328T240000Z",
            "19691231T235959Z",
            "2027032T0010000Z",
            "+0270328T010000Z",
            "20270328T0100éZ",
            "20270328T010000z",
        ] {
            assert_eq!(TickName::parse(&format!("uk-{time}")), None, "{time}");
        }
    }
}
