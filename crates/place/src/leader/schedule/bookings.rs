//! Spaces out the retries of steps that read the time often, and have found their times taken (`spans.rs`).
//!
//! A place has only a microsecond for each reading. If all such steps ran again as soon as the span in their way had passed,
//! one would get the next, and the others would have run in vain. So each *books* as much time as it has needed, after the
//! others' bookings, and then gets a ticket that wide. This only saves work: the gate checks the retry like any step.

use std::time::Duration;

use crate::ids::{Moment, ResidentId};
use crate::leader::Leader;
use crate::step::FOLLOWED_LEAD_MAX_MICROS;

/// Steps may be killed, so nobody waits longer than this for the bookings before its own.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Bookings {
    end: Moment,
}

impl Bookings {
    /// When a step that needs so many microseconds should run again.
    pub fn book(&mut self, now: Moment, earliest: Moment, micros: u64) -> Moment {
        let start = self.end.min(now + WAIT_MAX).max(earliest);
        self.end = start + Duration::from_micros(micros);
        start
    }
}

impl Leader {
    /// The width for this step's next ticket, unless that would put the place's time so far ahead that others had to wait.
    pub(super) fn take_booked_micros(&mut self, id: ResidentId) -> u64 {
        let Some(retry) = self.scheduler.retries.get_mut(&id) else { return 0 };
        let micros = std::mem::take(&mut retry.booked_micros);
        let lead_micros = self.clock.tickets.latest().0.saturating_sub(self.clock.time_of_day().0);
        if lead_micros + micros <= FOLLOWED_LEAD_MAX_MICROS { micros } else { 0 }
    }
}
