//! The list of seeds that fail through a known issue. It is read at run time, because every change
//! to the protocol changes which seeds those are.

use std::collections::BTreeMap;
use std::fmt;

use crate::Features;

const HEADING: &str = "\
# The seeds of `suite` that fail through a known issue. A survey requires each to fail, and for this reason.
# Every survey writes this list afresh beside the simulator's binary. Review that, and copy it here.
";

/// Each seed and its features, with its violation less the time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExpectedFailures(BTreeMap<(u64, String), String>);

impl ExpectedFailures {
    pub const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/expected-failures");

    pub fn parse(text: &str) -> Result<ExpectedFailures, String> {
        let entries = crate::survey::parse_lines(text, |line| {
            let (run, reason) = line.split_once(": ").ok_or("it gives no reason")?;
            let (seed, flags) = run.split_once(' ').unwrap_or((run, ""));
            Ok(((seed.parse()?, Features::try_from_flags(flags)?.flags()), reason.to_owned()))
        });
        entries.map(ExpectedFailures)
    }

    pub(crate) fn reason(&self, features: Features, seed: u64) -> Option<&str> {
        self.0.get(&(seed, features.flags())).map(String::as_str)
    }

    /// Lists the seed if known issues are all that its violation names, and otherwise takes it out.
    pub(crate) fn revise(&mut self, features: Features, seed: u64, violation: Option<&str>) {
        let run = (seed, features.flags());
        match violation.map(without_time).filter(|it| it.split("; ").all(is_known_issue)) {
            Some(reason) => self.0.insert(run, reason.to_owned()),
            None => self.0.remove(&run),
        };
    }
}

impl fmt::Display for ExpectedFailures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(HEADING)?;
        self.0.iter().try_for_each(|((seed, flags), why)| writeln!(f, "{seed} {flags}: {why}"))
    }
}

fn without_time(violation: &str) -> &str {
    violation.split_once(" s, ").map_or(violation, |(_, reason)| reason)
}

/// The list has all of a violation on one line.
pub(crate) fn is_the_same(violation: &str, listed: &str) -> bool {
    without_time(violation).split_whitespace().eq(listed.split_whitespace())
}

/// A known issue begins with its number, as in "K2c: a removal had to be forced".
fn is_known_issue(reason: &str) -> bool {
    let number = reason.split_once(": ").and_then(|(name, _)| name.strip_prefix('K'));
    number.is_some_and(|it| it.trim_end_matches(char::is_lowercase).parse::<u32>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_seeds_that_meet_nothing_but_known_issues_are_listed() {
        let features = Features::from_flags("--lost-verdicts --losses");
        let old = "1 --lost-verdicts --losses: K2: a stall\n1 --frenzy: K2: a stall";
        let mut list = ExpectedFailures::parse(old).unwrap();
        list.revise(features, 1, None);
        list.revise(features, 2, Some("at 1 s, K2c: a stall; K4d: a delay"));
        list.revise(features, 3, Some("at 1 s, a write was lost"));
        list.revise(features, 4, Some("at 1 s, KeyError: 'a'"));
        let new =
            "1 --frenzy: K2: a stall\n2 --losses --lost-verdicts: K2c: a stall; K4d: a delay\n";
        assert_eq!(list.to_string(), format!("{HEADING}{new}"));
        assert_eq!(ExpectedFailures::parse(&list.to_string()), Ok(list));
    }

    #[test]
    fn a_line_that_cannot_be_read_is_named() {
        let error = ExpectedFailures::parse("# A comment\n\n7 --frenzy").unwrap_err();
        assert_eq!(error, "line 3: it gives no reason");
    }
}
