//! The instants at which a cron expression fires in a time zone, whose clocks may change.

use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{SignedDuration, Timestamp};
use waypoint_api::{Code, Problem};

use crate::cron::Cron;

const SECOND: SignedDuration = SignedDuration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Timetable {
    cron: Cron,
    zone: TimeZone,
}

impl Timetable {
    pub fn new(cron: &str, zone: &str) -> Result<Timetable, Problem> {
        let invalid = |message| Problem::new(Code::Invalid, message);
        let known = TimeZone::get(zone).ok().filter(|zone| !zone.is_unknown());
        Ok(Timetable {
            cron: Cron::parse(cron).map_err(|fault| {
                invalid(format!("the cron expression `{cron:.80}` is wrong: {fault}"))
            })?,
            zone: known.ok_or_else(|| {
                invalid(format!("there is no time zone `{zone:.80}`, as there is `Europe/London`"))
            })?,
        })
    }

    /// The ticks that are strictly after this time, in order.
    pub fn after(&self, time: i64) -> impl Iterator<Item = i64> {
        std::iter::successors(self.next_after(time), |time| self.next_after(*time))
    }

    /// Goes through the stretches in which the zone has one offset, since local time only rises in each.
    pub fn next_after(&self, time: i64) -> Option<i64> {
        let mut within = Timestamp::from_second(time).ok()?;
        let mut offset = self.zone.to_offset(within);
        let mut from = offset.to_datetime(within).checked_add(SECOND).ok()?;
        loop {
            let local = self.cron.first_from(from)?;
            let instant = offset.to_timestamp(local).ok()?;
            match self.zone.following(within).next().filter(|it| it.timestamp() <= instant) {
                Some(change) => {
                    (within, offset) = (change.timestamp(), change.offset());
                    from = offset.to_datetime(within);
                    // The clocks have skipped it.
                    if local < from {
                        return Some(within.as_second());
                    }
                }
                None => match self.zone.to_ambiguous_timestamp(local).offset() {
                    AmbiguousOffset::Fold { after, .. }
                        if after == offset && !self.cron.runs_every_hour =>
                    {
                        from = local.checked_add(SECOND).ok()?
                    }
                    _ => return Some(instant.as_second()),
                },
            }
        }
    }
}

/// In RFC 3339, and UTC.
pub fn format_time(time: i64) -> String {
    Timestamp::from_second(time).unwrap_or(Timestamp::MAX).to_string()
}

/// Reads a time in RFC 3339, and drops any fraction of a second.
pub fn parse_time(text: &str) -> Result<i64, Problem> {
    let time = text.parse::<Timestamp>().ok().filter(|time| *time >= Timestamp::UNIX_EPOCH);
    time.map(Timestamp::as_second).ok_or_else(|| {
        let message = format!("`{text:.80}` is no time since 1970, such as 2027-03-28T01:00:00Z");
        Problem::new(Code::Invalid, message)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn check(cron: &str, zone: &str, from: &str, expected: &[&str]) {
        let timetable = Timetable::new(cron, zone).unwrap();
        let ticks = timetable.after(parse_time(&format!("{from}:00Z")).unwrap()).map(format_time);
        let ticks = Vec::from_iter(ticks.take(expected.len()));
        assert_eq!(ticks, Vec::from_iter(expected.iter().map(|it| format!("{it}:00Z"))), "{cron}");
    }

    #[test]
    fn fields_mean_what_they_do_in_vixie_cron() {
        let check = |cron, expected| check(cron, "UTC", "2027-01-01T00:00", expected);
        check("0 0 * * *", &["2027-01-02T00:00"]);
        check("10-40/20,55 3 * * *", &["2027-01-01T03:10", "2027-01-01T03:30", "2027-01-01T03:55"]);
        check("0 0 * * 7", &["2027-01-03T00:00", "2027-01-10T00:00"]);
        check("0 0 * FEB sat-SUN", &["2027-02-06T00:00", "2027-02-07T00:00", "2027-02-13T00:00"]);
        check("0 0 13 * fri", &["2027-01-08T00:00", "2027-01-13T00:00", "2027-01-15T00:00"]);
        check("0 0 */2 * fri", &["2027-01-15T00:00", "2027-01-29T00:00"]);
        check("0 0 0 29 2 *", &["2028-02-29T00:00", "2032-02-29T00:00"]);
        check("0 0 30 2 mon", &["2027-02-01T00:00"]);
    }

    #[test]
    fn a_bad_expression_or_zone_is_refused() {
        let bad = "* * * *|* * * * * * *|60 * * * *|* 24 * * *|* * 0 * *|* * * 13 *|* * * * 8|*/0 * * * *|\
                   5-1 * * * *|1, * * * *|+1 * * * *|* * * mon *|* * L * *|0 0 30 2 *|0 0 31 4,6 *|@daily|";
        bad.split('|').for_each(|cron| assert!(Timetable::new(cron, "UTC").is_err(), "{cron}"));
        for zone in ["", "Mars/Olympus", "Etc/Unknown", "../etc/passwd"] {
            assert!(Timetable::new("* * * * *", zone).is_err(), "{zone}");
        }
    }

    #[test]
    fn a_skipped_time_runs_once_after_the_gap() {
        let check = |cron, expected| check(cron, "Europe/London", "2027-03-28T00:00", expected);
        check("30 1 * * *", &["2027-03-28T01:00", "2027-03-29T00:30"]);
        check("0,30 1,2 * * *", &["2027-03-28T01:00", "2027-03-28T01:30", "2027-03-29T00:00"]);
        check("30 * * * *", &["2027-03-28T00:30", "2027-03-28T01:00", "2027-03-28T01:30"]);
    }

    #[test]
    fn a_repeated_time_runs_twice_only_if_the_hour_is_a_star() {
        let check = |cron, expected| check(cron, "Europe/London", "2027-10-30T23:45", expected);
        check("30 1 * * *", &["2027-10-31T00:30", "2027-11-01T01:30"]);
        check("30 0-23 * * *", &["2027-10-31T00:30", "2027-10-31T02:30"]);
        check("30 * * * *", &["2027-10-31T00:30", "2027-10-31T01:30", "2027-10-31T02:30"]);
    }

    /// The reference looks at every local minute, and asks the zone when that is.
    #[test]
    fn ticks_from_any_time_agree_with_a_search_of_every_minute() {
        for (zone, day) in [
            ("Europe/London", "2027-03-27"),
            ("America/New_York", "2027-11-06"),
            ("Australia/Lord_Howe", "2027-04-02"),
            ("Australia/Lord_Howe", "2027-10-01"),
            ("America/Santiago", "2027-09-04"),
            ("Pacific/Apia", "2011-12-29"),
        ] {
            for cron in ["*/20 * * * *", "45 1,2 * * *", "0 0 * * *", "15 */2 * * *", "0 12 30 * *"]
            {
                let timetable = Timetable::new(cron, zone).unwrap();
                let Timetable { cron: matcher, zone } = &timetable;
                let start = parse_time(&format!("{day}T00:00:00Z")).unwrap();
                let first =
                    TimeZone::UTC.to_datetime(Timestamp::from_second(start - 86_400).unwrap());
                let minutes = first.series(jiff::Span::new().minutes(1)).take(7 * 1440);
                let mut expected = std::collections::BTreeSet::new();
                for local in minutes.filter(|it| matcher.first_from(*it) == Some(*it)) {
                    let found = zone.to_ambiguous_timestamp(local);
                    let (earlier, later) = (found.earlier().unwrap(), found.later().unwrap());
                    match found.offset() {
                        AmbiguousOffset::Gap { .. } => {
                            expected.extend(zone.following(earlier).next().map(|it| it.timestamp()))
                        }
                        _ if matcher.runs_every_hour => expected.extend([earlier, later]),
                        _ => expected.extend([earlier]),
                    }
                }
                for time in (start..start + 3 * 86_400).step_by(300).flat_map(|it| [it - 1, it]) {
                    let next = expected.iter().map(|it| it.as_second()).find(|it| *it > time);
                    let found = timetable.next_after(time).filter(|it| *it < start + 5 * 86_400);
                    assert_eq!(found, next, "{cron} in {zone:?} after {}", format_time(time));
                }
            }
        }
    }
}
