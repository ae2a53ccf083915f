//! The only source of randomness in a run.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand_pcg::Pcg64Mcg;
use rand_pcg::rand_core::{RngCore, SeedableRng};

pub struct Random(Pcg64Mcg);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(Pcg64Mcg::seed_from_u64(seed))
    }

    /// Makes an independent stream, so that one part's draws do not change the numbers that other
    /// parts get.
    pub fn fork(&mut self) -> Random {
        Random::new(self.0.next_u64())
    }

    pub fn seed(&mut self) -> [u8; 32] {
        let mut seed = [0; 32];
        self.0.fill_bytes(&mut seed);
        seed
    }

    pub fn number(&mut self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.0.next_u64() % (range.end() - range.start() + 1)
    }

    pub fn below(&mut self, count: usize) -> usize {
        self.number(0..=count as u64 - 1) as usize
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        chance > 0 && self.number(0..=99) < chance
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Draws a number so that each power of two is equally likely, because bugs occur at every
    /// scale.
    pub fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (least, most) = range.into_inner();
        let bits = self.number(u64::from(least.max(1).ilog2())..=u64::from(most.max(1).ilog2()));
        self.number(least.max(1 << bits).min(most)..=most.min((2 << bits) - 1))
    }

    pub fn micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.scale(range))
    }

    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        self.micros(range.start() * 1000..=range.end() * 1000)
    }
}
