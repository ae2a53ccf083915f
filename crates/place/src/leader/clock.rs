//! The place's clock: its leader's wall clock, except that it never goes back.
//!
//! While the wall clock is behind what the place has already seen, the place's runs on at half speed.
//! So sleepers still wake, and the two meet again. A new leader knows only the time that was committed, so
//! what has crept by is recorded too, or leads that moved often enough would keep a sleeper from ever waking.

use std::time::Duration;

use crate::ids::{Moment, Timestamp};
use crate::place::Context;

/// The wall clock may jump, so no alarm is trusted for longer than this without a look at it.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// Less than this is not worth a change in a record.
const UNRECORDED_CREEP_MIN_MICROS: u64 = 20_000;

pub struct Clock {
    reading: Timestamp,
    read_at: Moment,
}

impl Clock {
    pub fn new(committed: Timestamp, context: Context<'_>) -> Clock {
        Clock { reading: committed.max(context.wall_clock), read_at: context.now }
    }

    pub fn now(&self) -> Timestamp {
        self.reading
    }

    pub fn observe(&mut self, context: Context<'_>) {
        let crept = context.now.0.saturating_sub(self.read_at.0).div_ceil(2);
        self.reading = context.wall_clock.max(Timestamp(self.reading.0.saturating_add(crept)));
        self.read_at = context.now;
    }

    /// Whether a new leader with this wall clock would be set back, knowing only what is `recorded`.
    pub fn has_crept_past(&self, recorded: Timestamp, context: Context<'_>) -> bool {
        let known = recorded.max(context.wall_clock);
        self.reading.0.saturating_sub(known.0) >= UNRECORDED_CREEP_MIN_MICROS
    }

    /// A step has seen this time.
    pub fn reach(&mut self, seen: Timestamp) {
        self.reading = self.reading.max(seen);
    }

    pub fn moment_of(&self, due: Timestamp) -> Moment {
        self.read_at
            + Duration::from_micros(due.0.saturating_sub(self.reading.0)).min(LOOK_AGAIN_AFTER)
    }
}
