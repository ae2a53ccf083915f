//! A schedule as the API shows it.

use waypoint_api::{self as api, RunStatus, ScheduleRun};
use waypoint_place::schedules::TickName;
use waypoint_schedule::{Run, Schedule, World, format_time};

use super::now;
use crate::clock::wall_clock;
use crate::http::gateway::Call;

pub fn late_seconds(schedule: &Schedule) -> f64 {
    let late = schedule.deadline(now()).map(|it| wall_clock().seconds_since_1970() - it as f64);
    late.unwrap_or(0.0).max(0.0)
}

impl Call {
    /// Returns `None` for a schedule that is deleted. `next` has `count` times after `from`.
    pub(super) fn publish_schedule(
        &self,
        name: &str,
        mut schedule: Schedule,
        from: Option<i64>,
        count: usize,
    ) -> Option<api::Schedule> {
        let settings = schedule.settings()?.clone();
        let (now, place) = self.in_world_of(name, |world| {
            // A tick that has come during a pause is skipped, whether or not the driver has seen to that yet.
            schedule.advance(&World { may_start: false, grant: None, ..*world });
            (world.now, (world.open_place)(settings.place))
        });
        let (name, timetable) = (self.own_name(name), settings.timetable());
        let next = timetable.iter().flat_map(|it| it.after(from.unwrap_or(now))).take(count);
        let publish = |(due, run): (i64, Option<&Run>)| {
            let status = run.map_or(RunStatus::Waiting, Run::status);
            let batch = (status != RunStatus::Skipped)
                .then(|| TickName { schedule: &name, due }.to_string());
            ScheduleRun { due, batch, status, error: run.and_then(|run| run.error.clone()) }
        };
        Some(api::Schedule {
            runs: schedule.latest(now).into_iter().map(publish).collect(),
            next: next.map(format_time).collect(),
            name,
            cron: settings.cron,
            zone: settings.zone,
            paused: schedule.is_paused(),
            skipped: schedule.skipped,
            place: self.directory().name(place).to_owned(),
            on_failure: settings.on_failure,
            overlap: settings.overlap,
            catch_up_seconds: settings.catch_up,
            late_after_seconds: settings.late_after,
            keep_seconds: settings.keep,
            late_seconds: late_seconds(&schedule),
            failed: schedule.has_failed,
        })
    }
}
