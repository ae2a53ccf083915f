//! A schedule as the API shows it.

use std::collections::BTreeMap;

use waypoint_api::{self as api, RunStatus, ScheduleRun};
use waypoint_place::schedules::TickName;
use waypoint_schedule::{Counts, Run, Schedule, World, format_time};

use crate::http::gateway::Call;

impl Call {
    pub(super) fn late_seconds(&self, schedule: &Schedule) -> f64 {
        schedule.deadline(self.now()).map_or(0.0, |it| self.time() - it as f64).max(0.0)
    }

    /// Returns `None` for a schedule that is deleted. `next` has `count` times after `from`.
    pub(super) fn publish_schedule(
        &self,
        name: &str,
        mut schedule: Schedule,
        counts: &BTreeMap<i64, Counts>,
        from: Option<i64>,
        count: usize,
    ) -> Option<api::Schedule> {
        if schedule.is_lost {
            let name = self.own_name(name);
            return Some(api::Schedule { name, failed: true, lost: true, ..Default::default() });
        }
        let settings = schedule.settings()?.clone();
        let (now, place) = self.in_world_of(name, self.now(), counts, |world| {
            // A tick that has come during a pause is skipped, whether or not the driver has seen to that yet.
            schedule.advance(&World { may_start: false, grant: None, ..*world });
            (world.now, (world.open_place)(settings.place))
        });
        let (name, next) = (self.own_name(name), schedule.upcoming(from, now).take(count));
        let publish = |(due, run): (i64, Option<&Run>)| {
            let begun = run.filter(|run| !run.is_waiting());
            let status = begun.map_or(RunStatus::Waiting, Run::status);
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
            limits: settings.limits,
            late_seconds: self.late_seconds(&schedule),
            failed: schedule.is_failing(now),
            lost: false,
        })
    }
}
