//! The time of day by which ticks come. A node whose clock disagrees with its neighbours' goes by theirs.

use parking_lot::Mutex;
use tokio::time::Instant;
use waypoint_api::{Code, Problem};
use waypoint_node::NodeMetrics;

use crate::clock::wall_clock;
use crate::http::gateway::Call;

/// The neighbours' readings come late, so the node's own clock is the better one if it is this close.
const TOLERANCE_SECONDS: f64 = 2.0;

/// What [`NodeMetrics::time_of_day`] last was, in seconds since 1970, and when.
#[derive(Default)]
pub struct AgreedClock(Mutex<Option<(f64, Instant)>>);

impl Call {
    pub(super) fn note_time(&self, metrics: &NodeMetrics) {
        let reading = (metrics.time_of_day.seconds_since_1970(), Instant::now());
        *self.gateway.schedules.clock.0.lock() = Some(reading);
    }

    /// A route calls this before it asks for the time. The driver keeps the time current by itself.
    pub(super) async fn agree_on_time(&self) -> Result<(), Problem> {
        let stuck = || Problem::new(Code::Unavailable, "this node cannot tell the time");
        self.gateway.condition().await.map(|metrics| self.note_time(&metrics)).ok_or_else(stuck)
    }

    pub(super) fn time(&self) -> f64 {
        let (own, last) =
            (wall_clock().seconds_since_1970(), *self.gateway.schedules.clock.0.lock());
        let agreed = last.map(|(time, read_at)| time + read_at.elapsed().as_secs_f64());
        agreed.filter(|it| (it - own).abs() > TOLERANCE_SECONDS).unwrap_or(own)
    }

    pub(super) fn now(&self) -> i64 {
        self.time() as i64
    }
}
