//! A survey runs many seeds in parallel, and collects their violations and the rare paths that they
//! reached. A seed that `expected-failures` names must fail, and for the reason that is given there.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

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

/// Runs the seeds until they run out or `violations_max` of them have failed.
pub fn survey(
    features: Features,
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    violations_max: usize,
) -> Survey {
    let expected = expected_failures(features);
    let shared = Mutex::new((seeds, Survey::default()));
    let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
    let next_seed = || {
        let (seeds, survey) = &mut *lock();
        seeds.next().filter(|_| survey.violations.len() < violations_max)
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let run = crate::run(features, seed, Detail::Nothing);
                    lock().1.add(seed, run, expected.get(&seed).copied());
                }
            });
        }
    });
    std::mem::take(&mut lock().1)
}

/// The seeds that are expected to fail with these features, each with its violation less the time.
fn expected_failures(features: Features) -> BTreeMap<u64, &'static str> {
    let lines = include_str!("../expected-failures").lines().filter(|it| !it.starts_with('#'));
    let read = |line: &'static str| {
        let (run, reason) = line.split_once(": ").expect("each line has a reason");
        let (seed, flags) = run.split_once(' ').unwrap_or((run, ""));
        let seed = seed.parse().expect("each line begins with a seed");
        (Features::from_flags(flags) == features).then_some((seed, reason))
    };
    lines.filter_map(read).collect()
}

impl Survey {
    fn add(&mut self, seed: u64, run: Run, expected: Option<&str>) {
        self.seeds += 1;
        match (run.violation, expected) {
            (Some(violation), Some(reason)) if violation.ends_with(&format!(" s, {reason}")) => {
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
