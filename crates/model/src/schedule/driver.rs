//! A driver, which does what `server/src/http/schedules/` does between the schedule's decisions, a command at a time.

use std::collections::BTreeMap;

use waypoint_place::launchers::LauncherState;
use waypoint_place::{PlaceId, Timestamp};
use waypoint_schedule::{Batch, Counts, Errand, Expiry, Grant, Schedule, Stage, World};

use super::{Command, DUE, Document, Flaw, KEEP, Launch, ScheduleModel, State};

const ERROR: &str = "error";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    Advance,
    Tick,
    Expiry,
}

/// What it does next, with what it has seen.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Driver {
    Idle,
    Advancing(Option<Seen>),
    Deciding(Batch),
    /// It copies the schedule to a second place, and then goes on.
    Copying(Box<Driver>),
    MakingBatch,
    StartingPlan,
    Reading {
        next: u8,
        has_error: bool,
    },
    NotingBadLine,
    Stopping,
    Ending {
        has_error: bool,
    },
    Announcing {
        has_error: bool,
    },
    NotingAnnounced,
    Looking(Expiry, Seen, u8),
    Forgetting(Expiry),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Seen {
    running: u64,
    ended: u64,
}

impl Driver {
    pub fn holds_launches(&self) -> bool {
        match self {
            Driver::Looking(expiry, ..) | Driver::Forgetting(expiry) => expiry.is_marked(),
            Driver::Copying(next) => next.holds_launches(),
            _ => false,
        }
    }
}

impl Seen {
    fn of(State { batch, .. }: &State) -> Seen {
        let ended = batch.lines.into_iter().chain([matches!(batch.repair, Launch::Ended { .. })]);
        let ended = ended.filter(|it| *it && !batch.is_forgotten).count() as u64;
        Seen { running: (batch.repair == Launch::Running).into(), ended }
    }

    fn counts(self) -> Counts {
        Counts { running: self.running, ended: self.ended, ..Counts::default() }
    }
}

impl ScheduleModel {
    pub(super) fn begin(&self, state: &mut State, duty: Duty) -> Option<Driver> {
        let stage = state.original.stage();
        match duty {
            Duty::Advance if stage.is_none_or(|it| it >= Stage::Running) => {
                Some(Driver::Advancing(stage.map(|_| Seen::of(state))))
            }
            Duty::Tick if stage? < Stage::Running => {
                Some(Driver::Deciding(self.state_of_batch(state)))
            }
            Duty::Expiry => {
                let expiry = state.original.schedule.expiries.iter().find(|it| !it.is_plan)?;
                Some(Driver::Looking(*expiry, Seen::of(state), state.time))
            }
            _ => None,
        }
    }

    pub(super) fn give_up(&self, state: &State, driver: &Driver) -> Option<Driver> {
        let is_launching = matches!(driver, Driver::StartingPlan | Driver::Reading { .. });
        (is_launching && matches!(self.state_of_batch(state), Batch::GivenUp(_)))
            .then_some(Driver::Stopping)
    }

    pub(super) fn go_on(&self, state: &mut State, driver: Driver) -> Option<Driver> {
        let error = |has_error: bool| has_error.then_some(ERROR);
        Some(match driver {
            Driver::Idle => return None,
            Driver::Advancing(seen) => {
                let counts = BTreeMap::from_iter(seen.map(|it| (DUE, it.counts())));
                self.change(state, |it, world| it.advance(&World { counts: &counts, ..world }));
                Driver::Idle
            }
            Driver::Deciding(batch) => self.after_copy(
                match self.change(state, |it, world| it.decide(DUE, &batch, &world)) {
                    None => return Some(Driver::Idle),
                    Some(Errand::MakeBatch) => Driver::MakingBatch,
                    Some(Errand::Launch(_)) => Driver::StartingPlan,
                    Some(Errand::Stop(_)) => Driver::Stopping,
                    Some(Errand::Announce(error)) => {
                        Driver::Announcing { has_error: error.is_some() }
                    }
                },
            ),
            Driver::Copying(next) => {
                state.make_copy();
                *next
            }
            Driver::MakingBatch => {
                state.batch.launcher = state.batch.launcher.max(Some(LauncherState::Sending));
                Driver::Idle
            }
            Driver::StartingPlan => {
                if state.plan.launch == Launch::Absent {
                    state.plan.launch = match state.plan.is_cancelled {
                        true => Launch::Ended { is_well: false },
                        false => Launch::Running,
                    };
                }
                Driver::Reading { next: 0, has_error: false }
            }
            Driver::Reading { next, has_error } => {
                self.read(state, next.max(state.plan.taken), has_error)?
            }
            Driver::NotingBadLine => {
                self.change(state, |it, _| it.note_bad_line(DUE, ERROR));
                self.after_copy(Driver::Reading { next: 1, has_error: false })
            }
            Driver::Stopping => {
                state.kill_plan();
                Driver::Ending { has_error: true }
            }
            Driver::Ending { has_error } => {
                self.change(state, |it, world| it.end_plan(DUE, error(has_error), world.now));
                Driver::Idle
            }
            Driver::Announcing { has_error } => {
                let launcher =
                    if has_error { LauncherState::Failed } else { LauncherState::Finished };
                state.batch.launcher = state.batch.launcher.max(Some(launcher));
                state.batch.has_error |= has_error;
                Driver::NotingAnnounced
            }
            Driver::NotingAnnounced => {
                self.change(state, |it, _| it.note_announced(DUE));
                Driver::Idle
            }
            Driver::Looking(expiry, seen, time) => {
                let clock = Some((
                    PlaceId(state.copy.is_none().into()),
                    Timestamp(u64::from(time) * 1_000_000),
                ));
                match self
                    .change(state, |it, world| it.look(expiry, seen.counts(), clock, world.now))
                {
                    true => self.after_copy(Driver::Forgetting(expiry)),
                    false => Driver::Idle,
                }
            }
            Driver::Forgetting(expiry) if state.batch.repair == Launch::Running => {
                self.change(state, |it, world| it.put_off(expiry, world.now));
                Driver::Idle
            }
            Driver::Forgetting(expiry) => {
                if !std::mem::replace(&mut state.batch.is_forgotten, true) {
                    state.was_forgotten_early = state.time < state.batch.last_ended + KEEP;
                    state.was_forgotten_after_delete =
                        self.command == Command::Delete && state.client == 2;
                }
                self.change(state, |it, _| it.expiries.remove(&expiry));
                Driver::Idle
            }
        })
    }

    fn read(&self, state: &mut State, next: u8, has_error: bool) -> Option<Driver> {
        let is_held = state.drivers.iter().any(Driver::holds_launches);
        let State { plan, batch, .. } = state;
        Some(match plan.launch {
            _ if next < plan.yielded && next == 0 && self.has_bad_line => {
                plan.is_bad_line_recorded = true;
                match self.flaw {
                    Some(Flaw::ErrorInMemory) => Driver::Reading { next: 1, has_error: true },
                    _ => Driver::NotingBadLine,
                }
            }
            _ if next < plan.yielded => {
                if batch.is_forgotten || batch.launcher == Some(LauncherState::Closed) {
                    return Some(Driver::Stopping);
                }
                if is_held {
                    return None;
                }
                if !std::mem::replace(&mut batch.lines[next as usize], true) {
                    batch.last_ended = state.time;
                }
                Driver::Reading { next: next + 1, has_error }
            }
            Launch::Ended { is_well } => Driver::Ending { has_error: has_error || !is_well },
            _ if next == 1 && plan.taken == 0 => {
                plan.taken = 1;
                Driver::Reading { next, has_error }
            }
            _ => return None,
        })
    }

    fn after_copy(&self, next: Driver) -> Driver {
        if self.flaw == Some(Flaw::NoCopy) { next } else { Driver::Copying(Box::new(next)) }
    }

    fn state_of_batch(&self, State { batch, .. }: &State) -> Batch {
        match batch.launcher {
            _ if batch.is_forgotten => Batch::GivenUp(ERROR),
            None => Batch::Unused,
            _ if batch.has_error => Batch::Announced(Some(ERROR.to_owned())),
            Some(LauncherState::Finished) => Batch::Announced(None),
            Some(LauncherState::Closed) if self.flaw == Some(Flaw::ClosedMeansFinished) => {
                Batch::Announced(None)
            }
            Some(LauncherState::Sending) if !batch.is_cancelled => Batch::Open,
            _ => Batch::GivenUp(ERROR),
        }
    }

    /// A write names the revision that it replaces, and is made again if that is old. So it is atomic.
    fn change<T>(
        &self,
        state: &mut State,
        change: impl FnOnce(&mut Schedule, World<'_>) -> T,
    ) -> T {
        let mut schedule = Schedule::clone(&state.original.schedule);
        let (now, counts) = (if state.copy.is_some() { DUE } else { 10 * DUE }, &BTreeMap::new());
        let grant = Some(Grant::default());
        let result = change(
            &mut schedule,
            World { now, counts, may_start: true, grant, open_place: &|it| it, unready: &[] },
        );
        if schedule != *state.original.schedule {
            if self.flaw == Some(Flaw::TimeOfDay) {
                schedule.keep_to_format_15();
            }
            let make_due = |mut expiry: Expiry| {
                expiry.at = expiry.at.min(1);
                expiry
            };
            schedule.expiries = schedule.expiries.iter().copied().map(make_due).collect();
            state.original = Document::new(schedule);
        }
        result
    }
}
