//! Zipf's distribution over ranks, drawn from a table of running totals.

use fastrand::Rng;

pub struct Zipf {
    totals: Vec<f64>,
}

impl Zipf {
    pub fn new(ranks: usize, skew: f64) -> Zipf {
        let mut total = 0.0;
        let add_rank = |rank| {
            total += (rank as f64).powf(-skew);
            total
        };
        Zipf { totals: (1..=ranks).map(add_rank).collect() }
    }

    pub fn ranks(&self) -> u32 {
        self.totals.len() as u32
    }

    /// A rank from 0, the likeliest.
    pub fn draw(&self, random: &mut Rng) -> usize {
        let point = random.f64() * self.totals.last().unwrap_or(&0.0);
        self.totals.partition_point(|total| *total < point)
    }
}
