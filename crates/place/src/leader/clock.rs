//! A place's two clocks.
//!
//! The *time of day* is the leader's wall clock. Agents read it with `now()`. It may jump either way,
//! and only `sleep_until` waits for it.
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
use crate::step::{STEPS_LEAD_MAX_MICROS, WRITER_LEAD_MAX_MICROS};

/// While an alarm is set, a jump of the wall clock is noticed and recorded within this time.
const CHECK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A smaller change in the difference between the two clocks is not worth a record.
const UNRECORDED_OFFSET_MAX_MICROS: u64 = 100_000;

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
        Clock {
            steady: SteadyClock { reading, read_at: context.now },
            wall: context.wall_clock,
            last_step: Timestamp::default(),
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
        let next = self.last_step.0.saturating_add(1);
        let is_near = next.saturating_sub(self.wall.0) <= STEPS_LEAD_MAX_MICROS;
        self.last_step = if is_near { self.wall.max(Timestamp(next)) } else { self.wall };
        self.last_step
    }

    /// New steps get a later time than this, unless the host's clock is put back.
    pub fn latest_of_steps(&self) -> Timestamp {
        self.last_step
    }

    /// Makes new steps start after a time that a recorded step has read, unless its fuel has outrun real time.
    pub fn pass(&mut self, time: Timestamp) {
        let reached = self.wall.max(self.last_step).0.saturating_add(WRITER_LEAD_MAX_MICROS);
        let limit = reached.min(self.wall.0.saturating_add(STEPS_LEAD_MAX_MICROS / 2));
        if time.0 <= limit {
            self.last_step = self.last_step.max(time);
        }
    }

    pub fn observe(&mut self, context: Context<'_>) {
        self.steady = SteadyClock { reading: self.steady.at(context.now), read_at: context.now };
        self.wall = context.wall_clock;
    }

    /// The change to record, if the two clocks are no longer as far apart as the state says.
    pub fn poll_offset(&self, state: &State) -> Option<Change> {
        let micros = self.wall.0.wrapping_sub(self.now().0) as i64;
        let has_changed = micros.abs_diff(state.wall_offset_micros) > UNRECORDED_OFFSET_MAX_MICROS;
        has_changed.then_some(Change::WallOffset { micros })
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
