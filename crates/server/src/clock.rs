//! The real clocks, converted to the time types that the node uses.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use twox_hash::XxHash3_64;
use waypoint_node::Now;
use waypoint_place::{Moment, Timestamp, Uptime};

// With this, a test of an eight-hour timeout takes a second: the pytest fixture restarts its nodes with their clocks
// ahead (journal/decisions/230-holding-a-failed-agent.md). It is off because it ends sleeps early. Set it only in tests.
static SKIPPED: LazyLock<Duration> = LazyLock::new(|| {
    let seconds = std::env::var("WAYPOINT_SKIPPED_SECONDS").ok().and_then(|it| it.parse().ok());
    seconds.and_then(|it| Duration::try_from_secs_f64(it).ok()).unwrap_or_default()
});

/// A monotonic clock. Its moments count microseconds from when the clock was started.
#[derive(Clone, Copy)]
pub struct Clock {
    started: Instant,
    uptime_at_start: Duration,
}

impl Clock {
    pub fn start() -> Clock {
        let uptime_at_start: Duration =
            clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default();
        Clock { started: Instant::now(), uptime_at_start: *SKIPPED + uptime_at_start }
    }

    /// The host's uptime at moment 0.
    pub fn uptime_at_start(&self) -> Uptime {
        // A container may have an uptime of its own, which then counts as another boot.
        let offsets = std::fs::read_to_string("/proc/self/timens_offsets").ok();
        let offsets = offsets.filter(|it| it.contains(|digit| matches!(digit, '1'..='9')));
        let name = boot_id().map(|id| id + &offsets.unwrap_or_default());
        let boot = name.map_or(wall_clock().0, |name| XxHash3_64::oneshot(name.as_bytes()));
        Uptime { boot, micros: self.uptime_at_start.as_micros() as i64 }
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
    Timestamp((SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + *SKIPPED).as_micros() as u64)
}
