//! The time of day by which ticks come. A node whose clock disagrees with its neighbours' goes by theirs.
//!
//! Of two clocks that disagree, either may be wrong. A tick is then due by the earlier, and a schedule's ticks begin by
//! the later, so that neither makes a tick that should not be.

use parking_lot::Mutex;
use tokio::time::Instant;
use waypoint_api::{Code, Problem};
use waypoint_node::NodeMetrics;
use waypoint_place::schedules::{ScheduleCommand, ScheduleReply};
use waypoint_place::{Timestamp, VERSION_16};

use crate::clock::wall_clock;
use crate::http::gateway::{Call, unexpected};

/// The neighbours' readings come late, so the node's own clock is the better one if it is this close.
const TOLERANCE_SECONDS: f64 = 2.0;

/// What [`NodeMetrics::times_of_day`] last were, in seconds since 1970, and when.
#[derive(Default)]
pub struct AgreedClock(Mutex<Option<([f64; 2], Instant)>>);

impl Call {
    pub(super) fn note_time(&self, metrics: &NodeMetrics) {
        self.note_times(metrics.times_of_day);
    }

    fn note_times(&self, times: [Timestamp; 2]) {
        let reading = (times.map(|it| it.seconds_since_1970()), Instant::now());
        *self.gateway.schedules.clock.0.lock() = Some(reading);
    }

    /// A route calls this before it asks for the time. The driver keeps the time current by itself.
    pub(super) async fn agree_on_time(&self) -> Result<(), Problem> {
        let stuck = || Problem::new(Code::Unavailable, "this node cannot tell the time");
        let metrics = self.gateway.condition().await.ok_or_else(stuck)?;
        // A node that has no replica has no neighbours, and so knows no clock but its own.
        let is_alone = metrics.neighbours <= metrics.unreachable.len() as u64;
        if !is_alone || self.directory().cluster_version < VERSION_16 {
            self.note_time(&metrics);
            return Ok(());
        }
        let reply = self.ask_about_schedules(self.first_keeper(), ScheduleCommand::ReadTimeOfDay);
        let ScheduleReply::TimesOfDay(early, late) = reply.await? else { return Err(unexpected()) };
        self.note_times([early, late]);
        Ok(())
    }

    pub(super) fn time(&self) -> f64 {
        self.times()[0]
    }

    pub(super) fn now_at_the_latest(&self) -> i64 {
        self.times()[1] as i64
    }

    fn times(&self) -> [f64; 2] {
        let (own, last) =
            (wall_clock().seconds_since_1970(), *self.gateway.schedules.clock.0.lock());
        let Some((times, read_at)) = last else { return [own; 2] };
        let agreed = times.map(|time| time + read_at.elapsed().as_secs_f64());
        agreed.map(|it| if (it - own).abs() > TOLERANCE_SECONDS { it } else { own })
    }

    pub(super) fn now(&self) -> i64 {
        self.time() as i64
    }
}
