//! The place's clock: its leader's wall clock, except that it never goes back.
//!
//! While the wall clock is behind what the place has already seen, the place's runs on at half speed.
//! So sleepers still wake, and the two meet again. A new leader knows only the time that was committed, so
//! what has crept by is recorded too, or leads that moved often enough would keep a sleeper from ever waking.
//! It rides on other records. An idle place makes one for it, soon after its leader began and then less
//! often, so that a short tenure counts for something and a long one costs little.

use std::time::Duration;

use crate::ids::{Moment, Timestamp};
use crate::place::Context;

/// The wall clock may jump, so no alarm is trusted for longer than this without a look at it.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// Less than this is not worth a change in a record.
const UNRECORDED_CREEP_MIN_MICROS: u64 = 20_000;
/// The gap between an idle place's records is the length of the tenure so far, within these bounds.
const RECORD_GAP_MIN: Duration = Duration::from_millis(250);
const RECORD_GAP_MAX: Duration = Duration::from_secs(5);

pub struct Clock {
    reading: Timestamp,
    read_at: Moment,
    led_since: Moment,
    /// When what has crept by is worth a record of its own. `None` unless it is ahead of the wall's.
    record_at: Option<Moment>,
}

impl Clock {
    pub fn new(committed: Timestamp, context: Context<'_>) -> Clock {
        let reading = committed.max(context.wall_clock);
        let mut clock =
            Clock { reading, read_at: context.now, led_since: context.now, record_at: None };
        clock.observe(context);
        clock
    }

    pub fn now(&self) -> Timestamp {
        self.reading
    }

    pub fn observe(&mut self, context: Context<'_>) {
        let crept = context.now.0.saturating_sub(self.read_at.0).div_ceil(2);
        self.reading = context.wall_clock.max(Timestamp(self.reading.0.saturating_add(crept)));
        self.read_at = context.now;
        let is_ahead = self.has_crept_past(context.wall_clock, context);
        self.record_at = is_ahead.then(|| self.record_at.unwrap_or_else(|| self.after_gap()));
    }

    fn after_gap(&self) -> Moment {
        self.read_at + self.read_at.since(self.led_since).clamp(RECORD_GAP_MIN, RECORD_GAP_MAX)
    }

    /// Says whether a record of its own is due, and takes it that one is made.
    pub fn begin_record(&mut self) -> bool {
        let is_due = self.record_at.is_some_and(|due| due <= self.read_at);
        if is_due {
            self.record_at = Some(self.after_gap());
        }
        is_due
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

    /// When to look again, while an alarm is set for `due`.
    pub fn next_deadline(&self, due: Timestamp) -> Moment {
        let left = Duration::from_micros(due.0.saturating_sub(self.reading.0));
        let look_at = self.read_at + left.min(LOOK_AGAIN_AFTER);
        self.record_at.map_or(look_at, |record_at| record_at.min(look_at))
    }
}
