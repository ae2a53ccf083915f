//! The time of day by which ticks come. A node whose clock disagrees with its neighbours' goes by theirs.
//!
//! Of two clocks that disagree, either may be wrong. A tick is then due by the earlier, and a schedule's ticks begin by
//! the later, so that neither makes a tick that should not be.

use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use waypoint_api::{Code, Problem};
use waypoint_node::{HistoryPage, NodeMetrics};
use waypoint_place::schedules::{ScheduleCommand, ScheduleReply};
use waypoint_place::{Timestamp, VERSION_16};

use crate::clock::wall_clock;
use crate::http::gateway::{Call, unexpected};

/// The neighbours' readings come late, so the node's own clock is the better one if it is this close.
const TOLERANCE_SECONDS: f64 = 2.0;
const READ_TIMEOUT: Duration = Duration::from_secs(2);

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
        let [early, late] = metrics.times_of_day.map(|it| it.seconds_since_1970());
        let is_in_doubt = is_alone || late - early > TOLERANCE_SECONDS;
        let times = match self.directory().cluster_version {
            VERSION_16.. if is_in_doubt => self.times_at_keeper().await?,
            _ if is_alone => self.times_at_keepers_nodes().await.ok_or_else(stuck)?,
            _ => metrics.times_of_day,
        };
        self.note_times(times);
        Ok(())
    }

    async fn times_at_keeper(&self) -> Result<[Timestamp; 2], Problem> {
        match self.ask_about_schedules(self.first_keeper(), ScheduleCommand::ReadTimeOfDay).await? {
            ScheduleReply::TimesOfDay(early, late) => Ok([early, late]),
            _ => Err(unexpected()),
        }
    }

    /// Before format 16, another node tells its time only in its metrics. This can go when format 15 does.
    async fn times_at_keepers_nodes(&self) -> Option<[Timestamp; 2]> {
        let (node, keeper) = (&self.gateway.node, self.directory().resolve(self.first_keeper()));
        let others = Vec::from_iter(node.map().members(keeper).filter(|it| *it != self.gateway.me));
        let read_lead = async |other| {
            let asking = node.metrics_of(other, HistoryPage::NO_STEPS);
            let page = timeout(READ_TIMEOUT, asking).await.ok()??.history;
            let lead = page.now.0 as i64 - wall_clock().0 as i64;
            // Release 0.4 tells what its clock would show if it had not been set since its start. Ours may be the truth.
            Some(match page.from {
                HistoryPage::NO_STEPS => [lead; 2],
                _ => [lead.min(0), lead.max(0)],
            })
        };
        let read = join_all(others.iter().copied().map(read_lead)).await;
        let mut leads = Vec::from_iter(read.into_iter().flatten().chain([[0; 2]]));
        let count = leads.len();
        let middle = [0, 1].map(|bound| {
            leads.sort_unstable_by_key(|it| it[bound]);
            leads[(count - 1 + bound) / 2][bound]
        });
        (count > 1 || others.is_empty())
            .then(|| middle.map(|lead| Timestamp(wall_clock().0.saturating_add_signed(lead))))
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
