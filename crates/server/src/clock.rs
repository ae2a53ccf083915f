//! The real clocks, converted to the time types that the node uses.

use std::time::{Duration, Instant, SystemTime};

use waypoint_node::Now;
use waypoint_place::{Moment, Timestamp};

/// A monotonic clock. Its moments count microseconds from when the clock was started.
pub struct Clock {
    started: Instant,
}

impl Clock {
    pub fn start() -> Clock {
        Clock { started: Instant::now() }
    }

    pub fn now(&self) -> Now {
        Now { moment: self.moment(Instant::now()), wall_clock: wall_clock() }
    }

    pub fn moment(&self, instant: Instant) -> Moment {
        Moment(instant.duration_since(self.started).as_micros() as u64)
    }

    /// Converts a moment to an `Instant`. Returns `None` if the moment is too far away to
    /// represent.
    pub fn instant(&self, moment: Moment) -> Option<Instant> {
        self.started.checked_add(Duration::from_micros(moment.0))
    }
}

pub fn wall_clock() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}
