//! A survey runs many seeds in parallel, and collects their violations and the rare paths that they
//! reached.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use crate::{Detail, Features, Run};

#[derive(Default)]
pub struct Survey {
    pub seeds: u64,
    pub violations: BTreeMap<u64, String>,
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
                    lock().1.add(seed, run);
                }
            });
        }
    });
    std::mem::take(&mut lock().1)
}

impl Survey {
    fn add(&mut self, seed: u64, run: Run) {
        self.seeds += 1;
        self.violations.extend(run.violation.map(|violation| (seed, violation)));
        for (path, count) in run.paths {
            let (seeds, times) = self.paths.entry(path).or_default();
            *seeds += u64::from(count > 0);
            *times += count;
        }
    }
}
