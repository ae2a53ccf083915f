//! The real time, in the node's terms.

use std::time::{Duration, Instant, SystemTime};

use waypoint_node::Now;
use waypoint_place::{Moment, Timestamp};

/// Counts moments from when it was started.
pub struct Clock {
    started: Instant,
}

impl Clock {
    pub fn start() -> Clock {
        Clock { started: Instant::now() }
    }

    pub fn now(&self) -> Now {
        Now { moment: Moment(self.started.elapsed().as_micros() as u64), wall_clock: wall_clock() }
    }

    /// `None` for a moment too far off to come.
    pub fn instant(&self, moment: Moment) -> Option<Instant> {
        self.started.checked_add(Duration::from_micros(moment.0))
    }
}

pub fn wall_clock() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}
