//! A survey runs many seeds in parallel, and collects their violations and the rare paths that they
//! reached. A seed that `expected-failures` names must fail, and for the reason that is given there.

use std::collections::BTreeMap;
use std::error::Error;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use crate::expected::{ExpectedFailures, is_the_same};
use crate::{Detail, Features, Run};

const PASSES: &str = "it passes, although `crates/sim/expected-failures` names it";

#[derive(Default)]
pub struct Survey {
    pub seeds: u64,
    pub violations: BTreeMap<u64, String>,
    /// The seeds that have failed as they are expected to.
    pub expected_failures: BTreeMap<u64, String>,
    /// For each rare path: how many seeds reached it, and how often in all.
    pub paths: BTreeMap<&'static str, (u64, u64)>,
}

/// A range of seeds, with the features that they all have.
#[derive(Clone)]
pub struct Seeds {
    pub range: Range<u64>,
    pub features: Features,
}

impl Seeds {
    /// Reads lines such as `400 1000 --frenzy`, which means 400 seeds from seed 1000.
    pub fn parse_all(text: &str) -> Result<Vec<Seeds>, String> {
        parse_lines(text, |line| {
            let (count, rest) = line.split_once(' ').ok_or("it gives no first seed")?;
            let (first, flags) = rest.trim().split_once(' ').unwrap_or((rest.trim(), ""));
            let first: u64 = first.parse()?;
            let range = first..first.saturating_add(count.parse()?);
            Ok(Seeds { range, features: Features::try_from_flags(flags)? })
        })
    }
}

/// Parses each line that is neither blank nor a comment.
pub(crate) fn parse_lines<T, C: FromIterator<T>>(
    text: &str,
    parse: impl Fn(&str) -> Result<T, Box<dyn Error>>,
) -> Result<C, String> {
    (text.lines().map(str::trim).zip(1..))
        .filter(|(line, _)| !line.is_empty() && !line.starts_with('#'))
        .map(|(line, number)| parse(line).map_err(|error| format!("line {number}: {error}")))
        .collect()
}

/// Runs one range of seeds for a test, against the repository's `expected-failures`.
pub fn survey(
    features: Features,
    range: Range<u64>,
    threads: usize,
    violations_max: usize,
) -> Survey {
    let text = std::fs::read_to_string(ExpectedFailures::PATH).expect(ExpectedFailures::PATH);
    let mut expected = ExpectedFailures::parse(&text).expect(ExpectedFailures::PATH);
    survey_all(&[Seeds { range, features }], &mut expected, threads, violations_max).remove(0)
}

/// Runs all the seeds from one queue, and revises `expected` by what they did. A range is given up
/// once `violations_max` of its seeds have failed.
pub fn survey_all(
    ranges: &[Seeds],
    expected: &mut ExpectedFailures,
    threads: usize,
    violations_max: usize,
) -> Vec<Survey> {
    let listed = expected.clone();
    let mut surveys: Vec<_> = ranges.iter().map(|_| Survey::default()).collect();
    let queue: Vec<_> = ranges.iter().map(|seeds| seeds.range.clone()).collect();
    let shared = Mutex::new((queue, &mut surveys, expected));
    let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
    let next_seed = || {
        let (queue, surveys, _) = &mut *lock();
        (0..ranges.len())
            .filter(|index| surveys[*index].violations.len() < violations_max)
            .find_map(|index| Some((index, queue[index].next()?)))
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((index, seed)) = next_seed() {
                    let features = ranges[index].features;
                    let run = crate::run(features, seed, Detail::Nothing);
                    let (_, surveys, expected) = &mut *lock();
                    expected.revise(features, seed, run.violation.as_deref());
                    surveys[index].add(seed, run, listed.reason(features, seed));
                }
            });
        }
    });
    surveys
}

impl Survey {
    fn add(&mut self, seed: u64, run: Run, expected: Option<&str>) {
        self.seeds += 1;
        match (run.violation, expected) {
            (Some(violation), Some(reason)) if is_the_same(&violation, reason) => {
                self.expected_failures.insert(seed, violation)
            }
            (Some(violation), _) => self.violations.insert(seed, violation),
            (None, Some(_)) => self.violations.insert(seed, PASSES.to_owned()),
            (None, None) => None,
        };
        for (path, count) in run.paths {
            let (seeds, times) = self.paths.entry(path).or_default();
            *seeds += u64::from(count > 0);
            *times += count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_that_is_expected_to_fail_must_fail_for_its_reason() {
        let is_accepted = |violation: Option<&str>, expected| {
            let (mut survey, violation) = (Survey::default(), violation.map(str::to_owned));
            survey.add(0, Run { violation, digest: 0, paths: BTreeMap::new() }, expected);
            survey.violations.is_empty()
        };
        assert!(is_accepted(Some("at 1 s, K2: a stall"), Some("K2: a stall")));
        assert!(!is_accepted(Some("at 1 s, K2: a stall"), None));
        assert!(!is_accepted(Some("at 1 s, a write was lost"), Some("K2: a stall")));
        assert!(!is_accepted(Some("at 1 s, K2: a stall; K4d: a delay"), Some("K4d: a delay")));
        assert!(!is_accepted(None, Some("K2: a stall")));
    }
}
