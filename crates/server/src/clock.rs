//! The real clocks, converted to the time types that the node uses.

use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use twox_hash::XxHash3_64;
use waypoint_node::Now;
use waypoint_place::{Boot, Moment, Timestamp};

/// A monotonic clock. Its moments count microseconds from when the clock was started.
pub struct Clock {
    started: Instant,
    uptime_at_start: Duration,
}

impl Clock {
    pub fn start() -> Clock {
        let uptime_at_start = clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default();
        Clock { started: Instant::now(), uptime_at_start }
    }

    pub fn boot(&self) -> Option<Boot> {
        let id = XxHash3_64::oneshot(boot_id()?.as_bytes());
        Some(Boot { id, uptime_micros: self.uptime_at_start.as_micros() as u64 })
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

pub fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

pub fn wall_clock() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}
