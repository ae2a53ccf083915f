//! Counts of durations, in buckets that are the same everywhere, so that nodes' counts can be added.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The bucket bounds within one power of ten. Each is about a quarter more than the previous one.
const DECADE_MICROS: [u64; 10] = [100, 125, 160, 200, 250, 320, 400, 500, 630, 800];
/// From 100 µs to 100 s. One more bucket takes all that is longer.
const BOUNDS: usize = 61;
const BOUNDS_MICROS: [u64; BOUNDS] = {
    let (mut bounds, mut index) = ([0; BOUNDS], 0);
    while index < BOUNDS {
        bounds[index] = DECADE_MICROS[index % 10] * 10u64.pow(index as u32 / 10);
        index += 1;
    }
    bounds
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// By bucket, up to the last that has been used.
    counts: Vec<u64>,
    sum_micros: u64,
}

impl Histogram {
    pub fn record(&mut self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        let bucket = BOUNDS_MICROS.partition_point(|bound| *bound < micros);
        self.reach(bucket + 1);
        self.counts[bucket] += 1;
        self.sum_micros = self.sum_micros.saturating_add(micros);
    }

    fn reach(&mut self, buckets: usize) {
        if self.counts.len() < buckets {
            self.counts.resize(buckets.min(BOUNDS + 1), 0);
        }
    }

    pub fn add(&mut self, other: &Histogram) {
        self.reach(other.counts.len());
        for (own, count) in self.counts.iter_mut().zip(&other.counts) {
            *own = own.saturating_add(*count);
        }
        self.sum_micros = self.sum_micros.saturating_add(other.sum_micros);
    }

    pub fn count(&self) -> u64 {
        self.count_within(Duration::MAX)
    }

    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_micros)
    }

    /// Counts the durations up to `limit`. The count is exact if the limit is 1, 2.5 or 5 times a power
    /// of ten.
    pub fn count_within(&self, limit: Duration) -> u64 {
        let bounds = BOUNDS_MICROS.iter().map(|micros| Duration::from_micros(*micros));
        let buckets = bounds.chain([Duration::MAX]).zip(&self.counts);
        let within = buckets.take_while(|(bound, _)| *bound <= limit);
        within.fold(0, |sum, (_, count)| sum.saturating_add(*count))
    }

    /// Estimates a quantile by linear interpolation within a bucket. Durations above the last bound
    /// count as equal to it.
    pub fn quantile(&self, fraction: f64) -> Option<Duration> {
        let mut rank = fraction * self.count() as f64;
        let mut lower = 0.0;
        for (bucket, count) in self.counts.iter().map(|count| *count as f64).enumerate() {
            let upper = BOUNDS_MICROS[bucket.min(BOUNDS - 1)] as f64;
            if count > 0.0 && rank <= count {
                let micros = lower + (upper - lower) * rank / count;
                return Some(Duration::from_micros(micros as u64));
            }
            (rank, lower) = (rank - count, upper);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quantiles_of_a_sum_are_those_of_all_that_was_recorded() {
        let (mut quick, mut slow) = (Histogram::default(), Histogram::default());
        assert_eq!(quick.quantile(0.5), None);
        (1..=500).for_each(|millis| quick.record(Duration::from_millis(millis)));
        (501..=1000).for_each(|millis| slow.record(Duration::from_millis(millis)));
        quick.add(&slow);
        assert_eq!(quick.quantile(0.5), Some(Duration::from_millis(500)));
        assert_eq!(quick.quantile(0.99), Some(Duration::from_millis(990)));
        assert_eq!(quick.count_within(Duration::from_millis(25)), 25);

        quick.record(Duration::from_secs(3600));
        assert_eq!((quick.count(), quick.count_within(Duration::from_secs(100))), (1001, 1000));
        assert_eq!(quick.quantile(1.0), Some(Duration::from_secs(100)));
    }
}
