//! Which ticks start, which wait, and which are skipped.

use std::collections::BTreeMap;

use waypoint_api::{Limits, Overlap, RunStatus};
use waypoint_place::{Name, PlaceId};

use crate::run::{Counts, Order, RUNS_SHOWN, Run, Stage};
use crate::schedule::{Period, Schedule, Settings};

/// One call deals with no more ticks than this, so that it takes a few milliseconds.
const TICKS_AT_ONCE_MAX: usize = 20_000;
/// Further ticks wait, even with `--overlap allow`.
const PLANS_MAX: usize = 256;
const MISSED_STRETCHES_MAX: usize = 16;
/// Before format 16 a run has no span. One that still runs is taken to have run for this many seconds.
const SPAN_ASSUMED: i64 = 3;
/// A tick that is only just within `--catch-up` has this many seconds to get its batch.
const BEGINNING_SECONDS: i64 = 10;

/// What decides a tick's fate, besides its schedule.
pub struct World<'a> {
    /// No one clock may decide it.
    pub now: i64,
    /// The batches that have just been counted, by their ticks.
    pub counts: &'a BTreeMap<i64, Counts>,
    /// False in a restored cluster that has not been resumed.
    pub may_start: bool,
    /// What the owner's newest valid token allows, if it has one.
    pub grant: Option<Grant>,
    /// The open place that stands for this one.
    pub open_place: &'a dyn Fn(PlaceId) -> PlaceId,
    /// The open places at which no tick is to start yet. Format 15 needs this, since no run can wait there.
    pub unready: &'a [PlaceId],
}

impl<'a> World<'a> {
    pub fn without(&self, unready: &'a [PlaceId]) -> World<'a> {
        World { unready, grant: self.grant.clone(), ..*self }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Grant {
    pub tables: Option<Vec<Name>>,
    /// Those that are left out do not apply.
    pub ceilings: Limits,
}

impl Grant {
    fn apply_to(&self, order: &mut Order) {
        let cut = |limit: &mut Option<u64>, ceiling: Option<u64>| {
            *limit = limit.map(|it| it.min(ceiling.unwrap_or(u64::MAX)));
        };
        cut(&mut order.limits.fuel, self.ceilings.fuel);
        cut(&mut order.limits.memory_bytes, self.ceilings.memory_bytes);
        cut(&mut order.limits.children, self.ceilings.children);
        cut(&mut order.limits.mailbox, self.ceilings.mailbox);
        order.tables.clone_from(&self.tables);
    }
}

impl Schedule {
    /// Notes the counts, and deals with the ticks that are due, in order, up to the first that must wait. Returns whether
    /// more are ready.
    pub fn advance(&mut self, world: &World<'_>) -> bool {
        world.counts.iter().for_each(|(due, counts)| self.note_counts(*due, *counts, world.now));
        self.review_waiting(|_| true, world);
        // Clocks that were far ahead have made it miss ticks that are yet to come.
        let missed = self.missed.iter().find(|(from, last)| (*from..*last).contains(&world.now));
        if let Some(&(from, _)) = missed.filter(|_| self.is_ahead_of(world.now)) {
            self.put_back(from);
        }
        let spans = Vec::from_iter(self.runs.iter().filter_map(|run| span_of(run, world)));
        let has_overlap = |due| spans.iter().any(|(began, until)| *began < due && due <= *until);
        let count =
            |stages: &[Stage]| self.runs.iter().filter(|it| stages.contains(&it.stage)).count();
        let mut plans = count(&[Stage::Planning, Stage::Planned]);
        let mut is_running = plans + count(&[Stage::Running]) > 0;
        let (mut budget, mut index) = (TICKS_AT_ONCE_MAX, 0);
        'periods: while let Some(period) = self.periods.get(index).cloned() {
            let settings = &period.settings;
            for due in period.ticks(world.now) {
                let is_too_old = world.now.abs_diff(due) > settings.catch_up;
                match (&world.grant, settings.overlap) {
                    _ if budget == 0 => break 'periods,
                    _ if self.made_early.contains(&due) => {}
                    _ if period.is_paused => self.skip(due),
                    _ if !world.may_start => break 'periods,
                    (None, _) => self.miss(index, due),
                    (_, Overlap::Skip) if has_overlap(due) => self.skip(due),
                    _ if is_too_old => self.miss(index, due),
                    (_, Overlap::Wait | Overlap::Skip) if is_running => break 'periods,
                    _ if plans >= PLANS_MAX => break 'periods,
                    // It holds up later settings only as a run would.
                    _ if world.unready.contains(&(world.open_place)(settings.place)) => {
                        (is_running, index) = (true, index + 1);
                        continue 'periods;
                    }
                    (Some(grant), _) => {
                        let last_chance = due.saturating_add_unsigned(settings.catch_up);
                        let begin_by = last_chance.max(world.now + BEGINNING_SECONDS);
                        self.start(due, begin_by, settings, grant, world);
                        (is_running, plans) = (true, plans + 1);
                    }
                }
                (self.periods[index].after, budget) = (due, budget - 1);
            }
            if period.until.is_none_or(|until| until > world.now) {
                break;
            }
            self.periods.remove(index);
        }
        let dealt_with = self.periods.front().map_or(i64::MAX, |period| period.after);
        self.made_early.retain(|due| *due > dealt_with);
        self.drop_old_runs();
        budget == 0
    }

    /// A run that waits for its place is a tick that waits like any other: it is missed for its age or for want of a
    /// token, and it has what the token allows now.
    pub(crate) fn review_waiting(&mut self, is_chosen: impl Fn(&Run) -> bool, world: &World<'_>) {
        let mut lapsed = Vec::new();
        let waiting = self.runs.iter_mut().filter(|run| run.is_waiting() && is_chosen(run));
        for run in waiting.filter(|_| world.may_start) {
            match (&world.grant, &mut run.order) {
                (Some(grant), Some(order)) if run.begin_by >= Some(world.now) => {
                    order.limits = run.wanted.unwrap_or(order.limits);
                    grant.apply_to(order);
                }
                _ => lapsed.push(run.due),
            }
        }
        for due in lapsed {
            self.withdraw(|run| run.due == due);
            if self.run(due).is_some() {
                self.note_missed(due - 1, due);
            }
        }
    }

    /// The ticks that would be without a batch after [`Schedule::advance`], each with its place.
    pub fn foresee(&self, world: &World<'_>) -> Vec<(i64, PlaceId)> {
        let mut foreseen = self.clone();
        foreseen.advance(world);
        let waiting = foreseen.runs.iter().filter(|run| run.is_waiting());
        waiting.filter_map(|run| Some((run.due, run.order.as_ref()?.place))).collect()
    }

    /// Starts a tick by hand, with the latest settings, unless it has been started.
    pub fn start_now(&mut self, due: i64, grant: &Grant, world: &World<'_>) {
        let Some(settings) = self.settings().cloned() else { return };
        if self.run(due).is_none_or(|run| run.stage == Stage::Skipped) {
            self.runs.retain(|run| run.due != due);
            self.made_early.extend(Some(due).filter(|due| *due > self.periods[0].after));
            self.start(due, i64::MAX, &settings, grant, world);
            self.drop_old_runs();
        }
    }

    pub fn has_ticks_due(&self, now: i64) -> bool {
        self.periods.iter().any(|period| period.ticks(now).next().is_some())
    }

    /// Whether a tick would start now but for the launches that may have joined the batches of earlier ones.
    pub fn needs_ended_counted(&self, counts: &BTreeMap<i64, Counts>, now: i64) -> bool {
        let is_running = |run: &Run| {
            run.stage < Stage::Running || counts.get(&run.due).is_some_and(|it| it.running > 0)
        };
        let minds = |it: &&Period| !it.is_paused && it.settings.overlap != Overlap::Allow;
        !self.runs.iter().any(is_running)
            && self.periods.iter().filter(minds).any(|it| it.ticks(now).next().is_some())
    }

    /// The ticks that the latest settings have after this time, without those that have been made already.
    pub fn upcoming(&self, from: Option<i64>, now: i64) -> impl Iterator<Item = i64> {
        let last = self.periods.back();
        let from = from.unwrap_or(last.map_or(now, |it| it.after.max(now)));
        let timetable = last.and_then(|it| it.settings.timetable());
        let next = move |after: &i64| timetable.as_ref()?.next_after(*after);
        std::iter::successors(next(&from), next).filter(|due| !self.made_early.contains(due))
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

    /// The earliest time by which a tick that waits or runs was to have ended. By default that is when the next is due.
    pub fn deadline(&self, now: i64) -> Option<i64> {
        let running = self.runs.iter().filter(|run| run.status() == RunStatus::Running);
        let running = running.map(|it| (it.due, it.span.map(|(began, _)| began), it.late_after));
        let waiting = self.periods.iter().filter(|period| !period.is_paused).filter_map(|period| {
            let due = period.ticks(now).find(|due| !self.made_early.contains(due))?;
            Some((due, None, period.settings.late_after))
        });
        let timetable = self.settings()?.timetable();
        let deadline = |(due, began, late_after): (i64, Option<i64>, _)| match late_after {
            Some(seconds) => Some(due.saturating_add_unsigned(seconds)),
            None => timetable.as_ref()?.next_after(due.max(began.unwrap_or(due))),
        };
        running.chain(waiting).filter_map(deadline).min()
    }

    fn start(
        &mut self,
        due: i64,
        begin_by: i64,
        settings: &Settings,
        grant: &Grant,
        world: &World<'_>,
    ) {
        // A schedule that was deleted and set again may still have the run.
        if self.run(due).is_some() {
            return;
        }
        let (given, default) = (settings.limits, waypoint_place::Limits::default());
        let mut order = Order {
            place: (world.open_place)(settings.place),
            program: settings.program,
            has_plan: settings.has_plan,
            limits: Limits {
                fuel: given.fuel.or(Some(default.fuel)),
                memory_bytes: given.memory_bytes.or(Some(default.memory_bytes)),
                children: given.children.or(Some(default.children)),
                mailbox: given.mailbox.or(Some(default.mailbox)),
            },
            tables: None,
            on_failure: settings.on_failure,
        };
        let wanted = Some(order.limits);
        grant.apply_to(&mut order);
        let (late_after, keep, order) = (settings.late_after, settings.keep, Some(order));
        self.runs.push(Run {
            due,
            stage: Stage::Planning,
            order,
            late_after,
            keep,
            span: Some((world.now, world.now)),
            begin_by: Some(begin_by),
            wanted,
            ..Run::default()
        });
    }

    fn skip(&mut self, due: i64) {
        self.skipped += 1;
        self.runs.push(Run { due, stage: Stage::Skipped, ..Run::default() });
    }

    fn miss(&mut self, period: usize, due: i64) {
        self.skip(due);
        self.note_missed(self.periods[period].after, due);
    }

    /// There is no tick between the two times.
    fn note_missed(&mut self, before: i64, due: i64) {
        (self.has_failed, self.last_missed) = (true, self.last_missed.max(Some(due)));
        let from = self.missed.pop_front_if(|(_, last)| *last == before).map_or(before, |it| it.0);
        self.missed.push_front((from, due));
        self.missed.truncate(MISSED_STRETCHES_MAX);
    }
}

/// From when until when the tick is known to have run. That its stage is `Running` may be old news.
fn span_of(run: &Run, world: &World<'_>) -> Option<(i64, i64)> {
    let has_launches = world.counts.get(&run.due).is_some_and(|it| it.running > 0);
    match run.span {
        _ if run.is_waiting() => None,
        _ if run.stage >= Stage::Running && !has_launches => run.span,
        Some((began, _)) => Some((began, world.now)),
        None => Some((world.now - SPAN_ASSUMED, world.now)),
    }
}
