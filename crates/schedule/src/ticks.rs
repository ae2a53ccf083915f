//! Which ticks start, which wait, and which are skipped.

use std::collections::BTreeMap;

use waypoint_api::{Limits, Overlap, RunStatus};
use waypoint_place::{Name, PlaceId};

use crate::run::{Order, RUNS_SHOWN, Run, Stage};
use crate::schedule::{Schedule, Settings};

/// One call deals with no more ticks than this, so that it takes a few milliseconds.
const TICKS_AT_ONCE_MAX: usize = 20_000;
/// Further ticks wait, even with `--overlap allow`.
const PLANS_MAX: usize = 256;

/// What decides a tick's fate, besides its schedule.
pub struct World<'a> {
    pub now: i64,
    /// False in a restored cluster that has not been resumed.
    pub may_start: bool,
    /// What the owner's newest valid token allows, if it has one.
    pub grant: Option<Grant>,
    /// The open place that stands for this one.
    pub open_place: &'a dyn Fn(PlaceId) -> PlaceId,
}

#[derive(Clone, Debug, Default)]
pub struct Grant {
    pub tables: Option<Vec<Name>>,
    /// Those that are left out do not apply.
    pub ceilings: Limits,
}

impl Schedule {
    /// Deals with the ticks that are due, in order, up to the first that must wait. Returns whether more are ready.
    pub fn advance(&mut self, world: &World<'_>) -> bool {
        let count =
            |stages: &[Stage]| self.runs.iter().filter(|it| stages.contains(&it.stage)).count();
        let mut plans = count(&[Stage::Planning, Stage::Planned]);
        let mut is_running = plans + count(&[Stage::Running]) > 0;
        let mut budget = TICKS_AT_ONCE_MAX;
        'periods: while let Some(period) = self.periods.front().cloned() {
            let settings = &period.settings;
            for due in period.ticks(world.now) {
                let is_too_old = world.now.abs_diff(due) > settings.catch_up;
                match (&world.grant, settings.overlap) {
                    _ if budget == 0 => break 'periods,
                    _ if self.made_early.contains(&due) => {}
                    _ if period.is_paused => self.skip(due),
                    _ if !world.may_start => break 'periods,
                    (None, _) => self.miss(due),
                    _ if is_too_old => self.miss(due),
                    (_, Overlap::Skip) if is_running => self.skip(due),
                    (_, Overlap::Wait) if is_running => break 'periods,
                    _ if plans >= PLANS_MAX => break 'periods,
                    (Some(grant), _) => {
                        self.start(due, settings, grant, world);
                        (is_running, plans) = (true, plans + 1);
                    }
                }
                (self.periods[0].after, budget) = (due, budget - 1);
            }
            if period.until.is_none_or(|until| until > world.now) {
                break;
            }
            self.periods.pop_front();
        }
        let dealt_with = self.periods.front().map_or(i64::MAX, |period| period.after);
        self.made_early.retain(|due| *due > dealt_with);
        self.drop_old_runs();
        budget == 0
    }

    /// Starts a tick by hand, with the latest settings, unless it has been started.
    pub fn start_now(&mut self, due: i64, grant: &Grant, world: &World<'_>) {
        let Some(settings) = self.settings().cloned() else { return };
        if self.run(due).is_none_or(|run| run.stage == Stage::Skipped) {
            self.runs.retain(|run| run.due != due);
            self.made_early.extend(Some(due).filter(|due| *due > self.periods[0].after));
            self.start(due, &settings, grant, world);
            self.drop_old_runs();
        }
    }

    pub fn has_ticks_due(&self, now: i64) -> bool {
        self.periods.iter().any(|period| period.ticks(now).next().is_some())
    }

    /// The first tick that is later than now.
    pub fn next_due(&self, now: i64) -> Option<i64> {
        self.periods.iter().find_map(|period| {
            let due = period.settings.timetable()?.next_after(now.max(period.after))?;
            period.until.is_none_or(|until| due <= until).then_some(due)
        })
    }

    /// The last of the ticks that are due or were made by hand, by their times. One that waits has no run.
    pub fn latest(&self, now: i64) -> Vec<(i64, Option<&Run>)> {
        // The runs are in the order of their starts, in which a tick that is made for an early time is still new.
        let mut latest = BTreeMap::new();
        for period in self.periods.iter().rev().filter(|period| !period.is_paused) {
            // A backlog may be very long, so the search goes back only as far as it must.
            let (mut recent, end) = (period.clone(), period.until.map_or(now, |it| it.min(now)));
            for span in (7..40).map(|power| 1 << power) {
                recent.after = period.after.max(end - span);
                if recent.after == period.after || recent.ticks(now).nth(RUNS_SHOWN).is_some() {
                    break;
                }
            }
            let waiting = recent.ticks(now).filter(|due| !self.made_early.contains(due));
            let waiting = Vec::from_iter(waiting).into_iter().rev().take(RUNS_SHOWN - latest.len());
            latest.extend(waiting.map(|due| (due, None)));
        }
        let runs = self.runs.iter().rev().take(RUNS_SHOWN - latest.len());
        latest.extend(runs.map(|run| (run.due, Some(run))));
        latest.into_iter().collect()
    }

    /// The earliest time by which a tick that waits or runs was to have ended.
    pub fn deadline(&self, now: i64) -> Option<i64> {
        let running = self.runs.iter().filter(|run| run.status() == RunStatus::Running);
        let waiting = self.periods.iter().filter(|period| !period.is_paused).filter_map(|period| {
            let due = period.ticks(now).find(|due| !self.made_early.contains(due))?;
            Some((due, period.settings.late_after))
        });
        let all = running.map(|run| (run.due, run.late_after)).chain(waiting);
        all.filter_map(|(due, late_after)| Some(due.saturating_add_unsigned(late_after?))).min()
    }

    fn start(&mut self, due: i64, settings: &Settings, grant: &Grant, world: &World<'_>) {
        // A schedule that was deleted and set again may still have the run.
        if self.run(due).is_some() {
            return;
        }
        let (given, ceilings, default) =
            (settings.limits, grant.ceilings, waypoint_place::Limits::default());
        let within = |given: Option<u64>, default, ceiling: Option<u64>| {
            Some(given.unwrap_or(default).min(ceiling.unwrap_or(u64::MAX)))
        };
        let order = Order {
            place: (world.open_place)(settings.place),
            program: settings.program,
            has_plan: settings.has_plan,
            limits: Limits {
                fuel: within(given.fuel, default.fuel, ceilings.fuel),
                memory_bytes: within(
                    given.memory_bytes,
                    default.memory_bytes,
                    ceilings.memory_bytes,
                ),
                children: within(given.children, default.children, ceilings.children),
                mailbox: within(given.mailbox, default.mailbox, ceilings.mailbox),
            },
            tables: grant.tables.clone(),
            on_failure: settings.on_failure,
        };
        let (late_after, keep, order) = (settings.late_after, settings.keep, Some(order));
        self.runs.push(Run {
            due,
            stage: Stage::Planning,
            order,
            late_after,
            keep,
            ..Run::default()
        });
    }

    fn skip(&mut self, due: i64) {
        self.skipped += 1;
        self.runs.push(Run { due, stage: Stage::Skipped, ..Run::default() });
    }

    fn miss(&mut self, due: i64) {
        self.skip(due);
        (self.has_failed, self.last_missed) = (true, self.last_missed.max(Some(due)));
    }
}
