//! A place's two clocks.
//!
//! The *time of day* is the leader's wall clock. Agents read it with `now()`. It may jump either way,
//! and nothing waits for it.
//!
//! The *steady clock* times sleeps and timeouts. It runs with the monotonic clock of the leader's host,
//! so neither an agent nor a change to the time of day can move it. Replicas tell each other its reading
//! with their Raft messages, and each keeps it running on its own host. A new leader therefore carries on
//! where the old one was, however long the place has been idle and whatever its wall clock says.
//!
//! If all the replicas have restarted, none of them knows the reading. The time of day is then the only
//! evidence of how long they were down, so the state records the offset between the two clocks. Any host's
//! time of day may be wrong, before the restart or after it. So the offset is taken from the latest clock
//! that the leader has heard of, and the time after a restart from the earliest. As long as one of those
//! clocks is right each time, a wait may end late, but never early.
//!
//! A leader that has heard no other clock cannot tell an outage from a wrong clock, so it takes its host's
//! uptime as the second clock. After a reboot it does not count the outage. It records the steady clock now and
//! then, so that a reboot loses little more than that.

use std::time::Duration;

use crate::agent::resident::Clocks;
use crate::host::Context;
use crate::ids::{Moment, Timestamp};
use crate::record::Change;
use crate::state::State;
use crate::step::STEPS_LEAD_MAX_MICROS;

/// While an alarm is set, a jump of the wall clock is noticed and recorded within this time.
const CHECK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A smaller change in the difference between the two clocks is not worth a record.
const UNRECORDED_OFFSET_MAX_MICROS: u64 = 100_000;
/// Except that an offset which is too small would end a wait early after a restart. It is then recorded with
/// this margin, so that a little more drift costs no record.
const OFFSET_MARGIN_MICROS: i64 = 2000;

/// A lone leader records its clock more rarely the longer it has led, within these bounds.
const ALONE_INTERVAL_MIN: Duration = Duration::from_millis(500);
const ALONE_INTERVAL_MAX: Duration = Duration::from_secs(60);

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
        let [_, latest] = wall_clocks(context);
        Clocks::new(self.at(context.now), context.wall_clock, latest)
    }
}

pub struct Clock {
    steady: SteadyClock,
    wall: Timestamp,
    latest_wall: Timestamp,
    /// The time of day that the latest step was given.
    last_step: Timestamp,
    /// The steady clock was estimated from the time of day, and the followers have yet to hear of it.
    is_unannounced: bool,
    /// The steady clock when this leader began, if it has heard no other host's clock.
    alone_since: Option<Timestamp>,
}

/// The earliest and the latest time of day, at this host and at those that it has heard from.
fn wall_clocks(Context { wall_clock, wall_clocks_heard, .. }: Context<'_>) -> [Timestamp; 2] {
    let [earliest, latest] = wall_clocks_heard.unwrap_or([wall_clock; 2]);
    [earliest.min(wall_clock), latest.max(wall_clock)]
}

impl Clock {
    pub fn new(committed: &State, heard: Option<SteadyClock>, context: Context<'_>) -> Clock {
        let [earliest_wall, latest_wall] = wall_clocks(context);
        let is_alone = context.wall_clocks_heard.is_none();
        let by_uptime = || {
            let (boot, (id, offset)) = context.boot.zip(committed.uptime_offset)?;
            (boot.id == id)
                .then(|| (boot.uptime_micros + context.now.0).saturating_add_signed(offset))
        };
        let estimate = || {
            let by_wall = earliest_wall
                .0
                .saturating_add_signed(committed.wall_offset_micros.saturating_neg());
            Timestamp(if is_alone { by_uptime().unwrap_or(0).min(by_wall) } else { by_wall })
        };
        let reading =
            heard.map_or_else(estimate, |heard| heard.at(context.now)).max(committed.clock);
        Clock {
            steady: SteadyClock { reading, read_at: context.now },
            wall: context.wall_clock,
            latest_wall,
            last_step: Timestamp::default(),
            alone_since: is_alone.then_some(reading),
            is_unannounced: heard.is_none() && committed.next_alarm().is_some(),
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

    pub fn observe(&mut self, context: Context<'_>) {
        self.steady = SteadyClock { reading: self.steady.at(context.now), read_at: context.now };
        self.wall = context.wall_clock;
        [_, self.latest_wall] = wall_clocks(context);
        self.alone_since.take_if(|_| context.wall_clocks_heard.is_some());
    }

    /// When the steady clock must next be recorded, if anything waits for it.
    pub fn next_record(&self, state: &State) -> Option<Timestamp> {
        let alarm = state.next_alarm()?;
        let Some(since) = self.alone_since else { return Some(alarm) };
        let interval = (state.clock.since(since) / 4).clamp(ALONE_INTERVAL_MIN, ALONE_INTERVAL_MAX);
        Some(alarm.min(state.clock.after_seconds(interval.as_secs_f64())))
    }

    /// The change to record, if the two clocks are no longer as far apart as the state says.
    pub fn poll_offset(&mut self, state: &State) -> Option<Change> {
        let micros = self.latest_wall.0.wrapping_sub(self.now().0) as i64;
        let has_changed = micros.abs_diff(state.wall_offset_micros) > UNRECORDED_OFFSET_MAX_MICROS;
        let is_too_small = micros > state.wall_offset_micros && state.next_alarm().is_some();
        let micros = micros.saturating_add(if is_too_small { OFFSET_MARGIN_MICROS } else { 0 });
        let is_unannounced = std::mem::take(&mut self.is_unannounced);
        (has_changed || is_too_small || is_unannounced).then_some(Change::WallOffset { micros })
    }

    /// The same for the host's uptime. An earlier leader's offset must not outlast it, because its
    /// steady clock may have been ahead of this one.
    pub fn poll_uptime_offset(&self, state: &State, context: Context<'_>) -> Option<Change> {
        let offset = context.boot.filter(|_| self.alone_since.is_some()).map(|boot| {
            let uptime = boot.uptime_micros + self.steady.read_at.0;
            (boot.id, self.now().0.wrapping_sub(uptime) as i64)
        });
        (offset != state.uptime_offset).then_some(Change::UptimeOffset(offset))
    }

    /// When to check the clocks again, given that the next alarm is set for `due`.
    pub fn next_deadline(&self, due: Timestamp) -> Moment {
        self.steady.read_at + due.since(self.now()).min(CHECK_AGAIN_AFTER)
    }
}
