//! Counting work. A count means the same on every machine, and `capacity.rs` measures what it comes to on this one.

use std::time::Duration;

use waypoint_place::Counters;

/// A rate of work: roughly the microseconds of a usual core that are used in each second.
pub type Load = u64;

/// What things cost, in microseconds. The place itself says what its steps cost, from their fuel and their writes.
const RECORD_COST: u64 = 10;
const VERDICT_COST: u64 = 10;
/// To receive or send a record, and to log it.
const BYTES_PER_MICROSECOND: u64 = 200;
/// A meter shows nothing after this many rounds without work.
const IDLE_ROUNDS_MAX: u8 = 8;

/// What a record costs every replica.
pub fn replica_cost(record_bytes: usize) -> u64 {
    RECORD_COST + record_bytes as u64 / BYTES_PER_MICROSECOND
}

/// What a record costs the leader in addition, apart from its steps.
pub fn leader_cost(record_bytes: usize, counters: Counters) -> u64 {
    let verdicts = counters.hops + counters.refusals + counters.letters;
    verdicts * VERDICT_COST + replica_cost(record_bytes)
}

/// A moving average of a load, over about four balancing rounds.
#[derive(Clone, Copy, Default)]
pub struct Meter {
    cost: u64,
    idle_rounds: u8,
    pub(super) load: Load,
}

impl Meter {
    pub fn add(&mut self, cost: u64) {
        self.cost += cost;
    }

    pub fn end_round(&mut self, length: Duration) -> Load {
        let latest = std::mem::take(&mut self.cost) * 1000 / (length.as_millis() as u64).max(1);
        self.idle_rounds = if latest == 0 { self.idle_rounds.saturating_add(1) } else { 0 };
        self.load = match self.idle_rounds < IDLE_ROUNDS_MAX {
            true => faded(self.load) + latest - faded(latest),
            false => 0,
        };
        self.load
    }
}

/// What a meter still shows of a load after one more round.
pub(super) fn faded(load: Load) -> Load {
    load * 3 / 4
}
