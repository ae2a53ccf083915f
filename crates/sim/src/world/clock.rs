//! A host's two clocks. The steady (monotonic) clock may run fast or slow but never goes back. The
//! wall clock may jump in either direction.

use std::time::Duration;

use waypoint_node::{NodeId, Now};
use waypoint_place::{Moment, Timestamp, Uptime, Uptimes};

use crate::random::Random;

pub const WALL_CLOCK_AT_START_US: u64 = 1_800_000_000_000_000;

pub struct Clock {
    pub rate_percent: u64,
    steady_offset_us: u64,
    wall_offset_us: u64,
    has_jumped: bool,
    /// The sum of the steady clock's jumps.
    pub steady_jumps: Duration,
    boots: u64,
    uptime_offset_us: u64,
    stored_uptimes: Vec<Uptime>,
}

impl Clock {
    pub fn new(random: &mut Random) -> Clock {
        Clock {
            rate_percent: if random.percent(20) { random.number(60..=160) } else { 100 },
            steady_offset_us: 0,
            has_jumped: false,
            steady_jumps: Duration::ZERO,
            boots: 0,
            uptime_offset_us: 0,
            stored_uptimes: Vec::new(),
            wall_offset_us: WALL_CLOCK_AT_START_US + random.scale(1..=1_000_000),
        }
    }

    /// How long it takes this clock to count so much.
    #[cfg(test)]
    pub fn time_to_count(&self, counted: Duration) -> Duration {
        counted * 100 / self.rate_percent as u32
    }

    pub fn make_true(&mut self) {
        (self.rate_percent, self.wall_offset_us) = (100, WALL_CLOCK_AT_START_US);
    }

    /// Gives the steady clock a new origin, possibly zero, because its values are not comparable
    /// between processes.
    pub fn restart(&mut self, time: Duration, random: &mut Random) {
        let start_us = if random.percent(50) { 0 } else { random.scale(1..=1 << 40) };
        self.steady_offset_us = start_us.wrapping_sub(self.elapsed_us(time));
    }

    /// What a node that starts now knows.
    pub fn uptimes(&self, node: NodeId, time: Duration) -> Uptimes {
        let micros = self.elapsed_us(time).wrapping_add(self.uptime_offset_us) as i64;
        let own = Uptime { boot: u64::from(node.0) << 32 | self.boots, micros };
        Uptimes::new(own, &self.stored_uptimes, self.read(time).moment)
    }

    /// Keeps what a node that stops now had stored, which is a little old.
    pub fn stop(&mut self, time: Duration, known: &Uptimes, loses_power: bool) {
        let age_us = time.as_micros() as u64 % if loses_power { 10_000_000 } else { 2_000_000 };
        let written_at = Moment(self.read(time).moment.0.wrapping_sub(age_us));
        self.stored_uptimes = known.readings(written_at).collect();
        if loses_power {
            self.boots += 1;
            self.uptime_offset_us = self.elapsed_us(time).wrapping_neg();
        }
    }

    pub fn read(&self, time: Duration) -> Now {
        let elapsed_us = self.elapsed_us(time);
        Now {
            moment: Moment(elapsed_us.wrapping_add(self.steady_offset_us)),
            wall_clock: Timestamp(elapsed_us + self.wall_offset_us),
        }
    }

    pub fn time_until(&self, time: Duration, moment: Moment) -> Duration {
        let steady_us = moment.0.saturating_sub(self.read(time).moment.0);
        Duration::from_micros(steady_us.saturating_mul(100).div_ceil(self.rate_percent))
    }

    pub fn jump_wall_clock(&mut self, by_us: i64) {
        self.has_jumped = true;
        self.wall_offset_us = self.wall_offset_us.saturating_add_signed(by_us);
    }

    pub fn jump_steady_clock(&mut self, by: Duration) {
        self.steady_jumps += by;
        self.uptime_offset_us = self.uptime_offset_us.wrapping_add(by.as_micros() as u64);
        self.steady_offset_us = self.steady_offset_us.wrapping_add(by.as_micros() as u64);
    }

    pub fn elapsed_us(&self, time: Duration) -> u64 {
        time.as_micros() as u64 * self.rate_percent / 100
    }
}
