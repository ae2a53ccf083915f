//! A place's two clocks.
//!
//! The *time of day* is the leader's wall clock. Agents read it with `now()`. It may jump either way,
//! and only `sleep_until` waits for it.
//!
//! If it goes back a little, as it may with each change of leader, steps that read it wait until it has passed the *floor*:
//! the latest time that an earlier step can have shared. The state's time of day gives a new leader that. If it goes back
//! further than an agent's clock tolerates, one of the two times was wrong, and nothing waits.
//!
//! The *steady clock* times sleeps and timeouts. It runs with the monotonic clock of the leader's host,
//! so neither an agent nor a change to the time of day can move it. Replicas tell each other its reading
//! with their Raft messages, and each keeps it running on its own host. A new leader therefore carries on
//! where the old one was, however long the place has been idle and whatever its wall clock says.
//!
//! If all the replicas have restarted, none of them knows the reading. So the state has an [`Anchor`], which
//! ties the clock to the uptime of its last leader's host. Every neighbour of that host keeps a lower bound on
//! that (`host/uptimes.rs`). A wait is then late by any time for which none of them was up, but never early.

use std::time::Duration;

use crate::agent::resident::Clocks;
use crate::host::Context;
use crate::ids::{Moment, Timestamp};
use crate::record::{Anchor, Change};
use crate::state::State;
use crate::step::{
    CONTACT_LEAD_MAX_MICROS, Effects, LEAD_MAX_MICROS, Reads, STEPS_LEAD_MAX_MICROS,
};

/// While an alarm is set, a jump of the wall clock is noticed and recorded within this time.
const CHECK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A smaller change in the difference between the two clocks is not worth a record.
const UNRECORDED_OFFSET_MAX_MICROS: u64 = 100_000;
/// A recorded step that has contact knows no time that is further ahead of the state's time of day.
const UNRECORDED_LEAD_MAX_MICROS: u64 = 2 * CONTACT_LEAD_MAX_MICROS;

/// A place's steady clock, as one host keeps it.
#[derive(Clone, Copy, Debug)]
pub struct SteadyClock {
    pub reading: Timestamp,
    pub read_at: Moment,
}

impl SteadyClock {
    pub fn at(self, now: Moment) -> Timestamp {
        Timestamp(self.reading.0.saturating_add(now.0.saturating_sub(self.read_at.0)))
    }

    pub(super) fn with_time_of_day(self, context: Context<'_>) -> Clocks {
        Clocks { steady: self.at(context.now), time_of_day: context.wall_clock }
    }
}

pub struct Clock {
    steady: SteadyClock,
    wall: Timestamp,
    /// The time of day that the latest step was given, or a later one that a recorded step has read.
    last_step: Timestamp,
    floor: Option<Timestamp>,
    /// The state's steady clock when this leader began.
    inherited: Timestamp,
}

impl Clock {
    pub fn new(committed: &State, heard: Option<SteadyClock>, context: Context<'_>) -> Clock {
        let by_time_of_day = |it: Timestamp| it.0.checked_sub_signed(committed.wall_offset_micros);
        let by_anchor = || match committed.anchor? {
            Anchor::Uptime { boot, offset_micros } => {
                let uptime = context.uptimes?.readings(context.now).find(|it| it.boot == boot)?;
                // A lone node may have moved to a clone of its virtual machine, with the same boot and more uptime.
                let limit = by_time_of_day(context.wall_clock).filter(|it| {
                    context.wall_clocks_heard.is_none()
                        && it.saturating_add(UNRECORDED_OFFSET_MAX_MICROS) >= committed.clock.0
                });
                let reading = u64::try_from(uptime.micros.checked_add(offset_micros)?).ok()?;
                Some(reading.min(limit.unwrap_or(reading)))
            }
            Anchor::TimeOfDay => {
                by_time_of_day(context.wall_clocks_heard?[0].min(context.wall_clock))
            }
        };
        let reading = heard.map(|it| it.at(context.now)).or_else(|| by_anchor().map(Timestamp));
        let reading = reading.unwrap_or_default().max(committed.clock);
        let floor = committed.time_of_day().0.saturating_add(UNRECORDED_LEAD_MAX_MICROS);
        let has_past = committed.clock > Timestamp::default();
        Clock {
            steady: SteadyClock { reading, read_at: context.now },
            wall: context.wall_clock,
            last_step: Timestamp::default(),
            floor: has_past.then_some(Timestamp(floor)),
            inherited: committed.clock,
        }
    }

    pub fn steady(&self) -> SteadyClock {
        self.steady
    }

    /// By the steady clock.
    pub fn now(&self) -> Timestamp {
        self.steady.reading
    }

    pub fn time_of_day(&self) -> Timestamp {
        self.wall
    }

    /// The time of day for a new step. The steps of one turn each get a microsecond of their own, so that
    /// agents which seed a generator or make an id from the time do not all get the same.
    pub fn time_for_step(&mut self) -> Timestamp {
        self.last_step = self.wall.max(Timestamp(self.last_step.0.saturating_add(1)));
        self.last_step
    }

    /// New steps get a later time than this, unless the host's clock is put back.
    pub fn latest_of_steps(&self) -> Timestamp {
        self.last_step
    }

    /// When a step should run again, if the host's clock is too far behind for it to be recorded now.
    pub fn delay_for(&self, reads: &Reads, effects: &Effects) -> Option<Moment> {
        let reached_at = |time: Timestamp| {
            self.steady.read_at.0 + time.0.saturating_sub(self.wall.0).min(LEAD_MAX_MICROS)
        };
        if let Some(floor) = self.floor
            && reads.times.is_some_and(|it| it.first <= floor)
        {
            return Some(Moment(reached_at(floor) + 1));
        }
        let time = effects.timed?.time;
        // Rounding lets the leader review many blocked steps at once.
        let due = Moment(reached_at(time) / CONTACT_LEAD_MAX_MICROS * CONTACT_LEAD_MAX_MICROS);
        self.is_behind(time, CONTACT_LEAD_MAX_MICROS).then_some(due)
    }

    fn is_behind(&self, time: Timestamp, by_more_than_micros: u64) -> bool {
        time.0.saturating_sub(self.wall.0) > by_more_than_micros
    }

    /// Makes new steps start after one that is being recorded. Returns the change that later leaders need to do the same.
    pub fn pass(&mut self, state: &State, effects: &Effects) -> Option<Change> {
        let Some(timed) = effects.timed else {
            // A series may have given it a later start, which must stay its own.
            if !self.is_behind(effects.starts_at, CONTACT_LEAD_MAX_MICROS) {
                self.last_step = self.last_step.max(effects.starts_at);
            }
            return None;
        };
        self.last_step = self.last_step.max(timed.time);
        let recorded = self.now().0.saturating_add_signed(state.wall_offset_micros);
        (timed.time.0.saturating_sub(recorded) > UNRECORDED_LEAD_MAX_MICROS)
            .then(|| Change::WallOffset { micros: self.offset_micros() })
    }

    pub fn observe(&mut self, context: Context<'_>) {
        self.steady = SteadyClock { reading: self.steady.at(context.now), read_at: context.now };
        self.wall = context.wall_clock;
        if self.is_behind(self.last_step, STEPS_LEAD_MAX_MICROS) {
            self.floor = self.floor.max(Some(std::mem::take(&mut self.last_step)));
        }
        let wait_max_micros =
            LEAD_MAX_MICROS + UNRECORDED_OFFSET_MAX_MICROS + UNRECORDED_LEAD_MAX_MICROS;
        self.floor = self.floor.filter(|it| !self.is_behind(*it, wait_max_micros));
    }

    fn offset_micros(&self) -> i64 {
        self.wall.0.wrapping_sub(self.now().0) as i64
    }

    /// The change to record, if the two clocks are no longer as far apart as the state says.
    pub fn poll_offset(&self, state: &State) -> Option<Change> {
        let micros = self.offset_micros();
        let has_changed = micros.abs_diff(state.wall_offset_micros) > UNRECORDED_OFFSET_MAX_MICROS;
        // Until then, the next leader needs the old difference to find the floor.
        let has_passed_floor = self.floor < Some(self.wall);
        (has_changed && has_passed_floor).then_some(Change::WallOffset { micros })
    }

    /// For the end of a turn. An earlier leader's clock may have been ahead of this one, so its anchor must
    /// go in the first record that has this one's time. An idle place needs no record.
    pub fn poll_anchor(&self, state: &State, context: Context<'_>) -> Option<Change> {
        let own = context.uptimes.and_then(|it| it.readings(self.steady.read_at).next());
        let anchor = own.map(|it| Anchor::Uptime {
            boot: it.boot,
            offset_micros: (self.now().0 as i64).wrapping_sub(it.micros),
        });
        let matters = || state.clock > self.inherited || state.next_alarm().is_some();
        (anchor != state.anchor && matters()).then_some(Change::Anchor(anchor))
    }

    /// When to check the clocks again, given that the next alarm is set for `due`.
    pub fn next_deadline(&self, due: Timestamp) -> Moment {
        self.steady.read_at + due.since(self.now()).min(CHECK_AGAIN_AFTER)
    }
}
