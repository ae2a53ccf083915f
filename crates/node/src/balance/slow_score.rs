//! The slow score: a factor by which a slow node multiplies its load, so that it sheds leadership.
//!
//! Machines differ, and one may have a slow disk, a slow link or another process that competes for it.
//! Any of these makes the node's own records take longer to commit. While they take far longer than at
//! its neighbours, and agents are queueing, the score grows. Afterwards it decays slowly, because the
//! only way to learn that the node could handle more work is to give it more.

use std::time::Duration;

use crate::lag;

pub const EVEN_PERCENT: u64 = 100;
const PERCENT_MAX: u64 = 1600;
/// The score's change in each round. The score doubles in under a second, and halves in about twenty.
const GROWTH_DIVISOR: u64 = 4;
const FADING_DIVISOR: u64 = 100;
/// A node is slow if its commits take this many times as long as its neighbours', and at least
/// `LAG_MIN`. This threshold is lower than that of `lag::is_outlier`, because here agents must be
/// queueing as well.
const LAG_FACTOR: u32 = 2;
const LAG_MIN: Duration = Duration::from_millis(20);

pub struct SlowScore {
    percent: u64,
    /// The time that commits take, as a moving average in which each round counts half as much as the
    /// next.
    commit_time: Duration,
    /// The total time of the commits that were timed in this round.
    total: Duration,
    count: u32,
}

impl Default for SlowScore {
    fn default() -> SlowScore {
        let none = Duration::ZERO;
        SlowScore { percent: EVEN_PERCENT, commit_time: none, total: none, count: 0 }
    }
}

impl SlowScore {
    pub fn percent(&self) -> u64 {
        self.percent
    }

    pub fn commit_time(&self) -> Duration {
        self.commit_time
    }

    pub fn note_commit(&mut self, taken: Duration) {
        self.total += taken;
        self.count += 1;
    }

    /// `others` are the neighbours' commit times. A neighbour that leads nothing reports zero.
    pub fn end_round(&mut self, others: Vec<Duration>, has_queue: bool) {
        let (total, count) = (std::mem::take(&mut self.total), std::mem::take(&mut self.count));
        self.commit_time = (self.commit_time + total.checked_div(count).unwrap_or_default()) / 2;
        let usual = lag::usual(others);
        let lags = usual.is_some_and(|usual| self.commit_time > LAG_MIN.max(usual * LAG_FACTOR));
        self.percent = match lags && has_queue {
            true => (self.percent + self.percent / GROWTH_DIVISOR).min(PERCENT_MAX),
            false => (self.percent - self.percent / FADING_DIVISOR).max(EVEN_PERCENT),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(rounds: u32, own_ms: u64, others_ms: [u64; 3], slow_score: &mut SlowScore) -> u64 {
        for _ in 0..rounds {
            slow_score.note_commit(Duration::from_millis(own_ms));
            slow_score.end_round(others_ms.map(Duration::from_millis).into(), true);
        }
        slow_score.percent()
    }

    #[test]
    fn it_grows_only_while_the_node_lags_behind_most_of_its_neighbours() {
        let slow_score = &mut SlowScore::default();
        assert_eq!(after(10, 300, [5, 200, 250], slow_score), EVEN_PERCENT);
        assert_eq!(after(30, 300, [20, 30, 400], slow_score), PERCENT_MAX);
        assert_eq!(after(400, 15, [2, 2, 2], slow_score), EVEN_PERCENT);
    }
}
