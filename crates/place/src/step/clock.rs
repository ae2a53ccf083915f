//! The time that an agent reads from `now()`. `leader/time_order.rs` keeps the steps of a place in the order of their
//! readings.
//!
//! A step is a pure function, so it is given the time of day once, and within the step the time
//! advances with the fuel spent. An agent may therefore end a step slightly ahead of its place's clock.
//! It may also hop to a place whose clock is slightly behind. The agent carries its last reading, so
//! that in neither case does it see time go backwards.

use waypoint_machine::Answer;

use super::run::Run;
use super::{AgentStep, CONTACT_LEAD_MAX_MICROS, Contact, Effects, Reads, TimedContact};
use crate::agent::resident::{Resident, ResidentOption, Wait, Wakeup};
use crate::common::version::VERSION_14;
use crate::ids::Timestamp;

/// The rate at which fuel advances the time. Real hosts spend fuel on ordinary instructions more slowly
/// than this, so those instructions do not put an agent ahead of its place.
const FUEL_PER_MICROSECOND: u64 = 1000;
/// While an agent is ahead of its place, only its calls of `now()` advance its clock. Fuel is not used
/// then, because some builtins take far less time than their fuel suggests, and the agent could get
/// further ahead with every step.
const READINGS_PER_MICROSECOND: u64 = 20;
/// If the place is further behind the agent than this, one of the clocks was wrong. The agent then
/// takes the place's time. Otherwise one brief forward jump of a clock could leave the agent wrong for
/// days.
pub const LEAD_MAX_MICROS: u64 = 2_000_000;
/// Fuel may put an agent this far ahead of real time, and a step that gets further waits until it is not.
/// So the next step accepts the lead, even at a host whose clock is a little behind.
const LEAD_BY_FUEL_MAX_MICROS: u64 = LEAD_MAX_MICROS / 4;
/// Beyond that, two readings are at most this far apart, so that one overpriced builtin causes no long wait.
const STRIDE_MAX_MICROS: u64 = 10_000;

pub struct AgentClock {
    time_of_day: Timestamp,
    /// The agent's last reading before this step, unless that is too far ahead.
    carried: Option<Timestamp>,
    /// The same, moved on by this step's readings and ticks.
    latest: Option<Timestamp>,
    /// No reading is earlier.
    earliest: Timestamp,
    readings: u64,
    /// The fuel that had been spent at the last reading, as a time, and how much of that has counted.
    spent_micros: u64,
    by_fuel_micros: u64,
}

impl AgentClock {
    pub fn new(time_of_day: Timestamp, last_reading: Option<Timestamp>) -> AgentClock {
        let is_near = |last: &Timestamp| last.0.saturating_sub(time_of_day.0) <= LEAD_MAX_MICROS;
        let carried = last_reading.filter(is_near);
        AgentClock {
            time_of_day,
            carried,
            latest: carried,
            earliest: carried.unwrap_or_default(),
            readings: 0,
            spent_micros: 0,
            by_fuel_micros: 0,
        }
    }

    /// Moves on to a microsecond after the agent's last reading, and returns that time. A child starts
    /// with its maker's last reading, so those of a maker that is ahead would otherwise all read the same.
    pub fn tick(&mut self, last_reading: Timestamp) -> Timestamp {
        let next = Timestamp(last_reading.0.saturating_add(1));
        if self.latest.is_some() {
            (self.latest, self.earliest, self.readings) = (Some(next), next, 0);
        }
        next
    }

    /// How long the step must last, for the readings so far not to be too far ahead at its end.
    pub fn duration_min_micros(&self) -> u64 {
        self.by_fuel_micros.saturating_sub(LEAD_BY_FUEL_MAX_MICROS)
    }

    /// Completes the effects of a step that has run to its end.
    pub fn note_contact(&self, step: &AgentStep, reads: &Reads, effects: &mut Effects) {
        let Some(time) = self.latest else { return };
        let Some(contact) = Contact::of_step(&step.resident, reads, effects) else { return };
        effects.timed = Some(TimedContact { contact, time });
        // The gate discards a step that is too far ahead. That cures a lead which the agent has brought along,
        // but the step's own would be the same at each attempt. The margin is for the host's two clocks.
        let allowed =
            Timestamp(step.time_of_day.0.saturating_add(CONTACT_LEAD_MAX_MICROS * 9 / 10));
        let own_lead = time.0.saturating_sub(allowed.max(self.carried.unwrap_or_default()).0);
        effects.earliest_end.0 = effects.earliest_end.0.max(step.clock.0 + own_lead);
    }

    pub fn read(&mut self, fuel_spent: u64) -> Timestamp {
        let spent_micros = fuel_spent / FUEL_PER_MICROSECOND;
        let stride = spent_micros.saturating_sub(self.spent_micros);
        let stride_max = LEAD_BY_FUEL_MAX_MICROS.saturating_sub(self.by_fuel_micros);
        self.by_fuel_micros += stride.min(stride_max.max(STRIDE_MAX_MICROS));
        self.spent_micros = spent_micros;
        let by_calls =
            self.earliest.0.saturating_add(self.readings.div_ceil(READINGS_PER_MICROSECOND));
        self.readings += 1;
        let by_fuel = self.time_of_day.0.saturating_add(self.by_fuel_micros);
        *self.latest.insert(Timestamp(by_fuel.max(by_calls)))
    }
}

impl Run<'_> {
    /// Call this when a sleep or a timeout begins. By the agent's own clock too, that must not end early.
    pub(super) fn note_timer(&mut self, seconds: f64, is_sleep: bool) {
        let resident = &mut self.effects.resident;
        let Some(reading) = resident.last_reading.filter(|_| seconds > 0.0) else { return };
        // An agent gets its readings as floats, whose difference may be a fraction of a microsecond short.
        let at_alarm = Timestamp(reading.after_seconds(seconds).0.saturating_add(1));
        if self.step.directory.cluster_version >= VERSION_14 {
            resident.options.push(ResidentOption::ReadingAtAlarm(at_alarm));
        } else if is_sleep {
            // Version 13 has room for only one reading, and nearly every sleep runs to its end.
            resident.last_reading = Some(at_alarm);
        }
    }
}

/// The agent's last reading, moved on by its sleep or timeout if that has run out.
pub(super) fn reading_at_wakeup(resident: &Resident) -> Option<Timestamp> {
    let has_run_out =
        matches!(resident.wait, Wait::Over(Wakeup::Answer(Answer::Done | Answer::Missing)));
    let at_alarm = resident.options.iter().find_map(|option| match *option {
        ResidentOption::ReadingAtAlarm(reading) if has_run_out => Some(reading),
        _ => None,
    });
    at_alarm.or(resident.last_reading)
}
