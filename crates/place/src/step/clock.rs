//! The time that an agent reads from `now()`. `leader/time_order.rs` keeps the steps of a place in the order of their
//! readings.
//!
//! A step happens at one instant, and is given a ticket for it. Its first reading is the ticket's first microsecond, and
//! each further one is a microsecond later. So a step that reads the time often may *outrun* its ticket.
//!
//! An agent may hop to a place whose clock is slightly behind. It carries its last reading, and its next ticket is later,
//! so it does not see time go backwards.

use waypoint_machine::{Answer, BUDGET_EXCEEDED, Problem};

use super::run::Run;
use super::{Dropped, STEPS_LEAD_MAX_MICROS};
use crate::agent::resident::{Resident, ResidentOption, Wait, Wakeup};
use crate::ids::Timestamp;

/// The width of a ticket, unless steps have needed more.
pub const WIDTH_MIN_MICROS: u64 = 4;
/// No first attempt has a wider ticket. A step that takes more time than this is not recorded until the rest has passed.
pub const WIDTH_MAX_MICROS: u64 = 1000;
/// A ticket has a further microsecond for each `join` that its step may pass (`join.rs`), up to this many.
const PASSED_JOINS_MICROS_MAX: usize = 60;
/// If the place is further behind the agent than this, one of the clocks was wrong. The agent then
/// takes the place's time. Otherwise one brief forward jump of a clock could leave the agent wrong for
/// days.
pub const LEAD_MAX_MICROS: u64 = 2_000_000;

/// The rate at which fuel counts as time. Real hosts spend fuel on ordinary instructions more slowly than this.
const FUEL_PER_MICROSECOND: u64 = 1000;
/// The stored agents of release 0.3 and earlier may wait by reading the time in a loop. So once such an agent's step has
/// spent this much, or half of its budget, its clock shows the fuel since its first reading, as it did there.
const STILL_FUEL_MAX: u64 = 10_000_000;
/// After the first of these, two readings are at most the second apart, so that one overpriced builtin causes no long wait.
const UNCHECKED_OVERRUN_MICROS: u64 = 500_000;
const STRIDE_MAX_MICROS: u64 = 10_000;

const POLLS: &str = ". It kept reading the time, which moves only a microsecond with each reading: to wait for a \
                     time, call sleep() or sleep_until()";
const TAKES_TOO_MUCH_TIME: &str = "this step reads the time over 2,000,000 times, and writes or sends: \
                                   call sleep(0) between the two, or sleep() to wait for a time";

/// The microseconds that are an attempt's own.
#[derive(Clone, Copy)]
pub struct TimeTicket {
    pub first: Timestamp,
    pub last: Timestamp,
    /// Its agent has seen a time that the place is not going to reach at once.
    pub is_ahead: bool,
}

impl TimeTicket {
    pub(crate) fn width_micros(resident: &Resident) -> u64 {
        let joins = match &resident.wait {
            Wait::Over(Wakeup::Ends(ends)) if resident.last_reading.is_some() => {
                ends.of_siblings.len().min(PASSED_JOINS_MICROS_MAX)
            }
            _ => 0,
        };
        WIDTH_MIN_MICROS + joins as u64
    }
}

/// The microseconds that no other step may read, from the start of the ticket.
#[derive(Clone, Copy)]
pub struct Readings {
    pub ticket: TimeTicket,
    pub last: Timestamp,
}

impl Readings {
    pub fn width_micros(self) -> u64 {
        self.last.0 - self.ticket.first.0 + 1
    }

    pub fn has_outrun_ticket(self) -> bool {
        self.last > self.ticket.last
    }
}

/// Its times count from the start of the ticket, which may be exchanged until the first reading.
#[derive(Default)]
pub struct AgentClock {
    /// The time that the readings so far have taken.
    taken_micros: u64,
    /// The fuel that had been spent at the last reading.
    fuel_at_reading: Option<u64>,
    /// How far release 0.3 would have moved the clock.
    overrun_micros: u64,
    /// Whether the clock has moved so far, which it does only for that release's agents.
    runs_by_fuel: bool,
    /// The fuel that the machine has been told of, for `time.perf_counter`.
    counted_fuel: u64,
}

impl AgentClock {
    /// The width that a transaction block needs, if it has outrun its ticket. A loop that only waits for the time needs none.
    pub(super) fn wanted_width_micros(&self, ticket: TimeTicket) -> Option<u64> {
        let has_outrun = self.taken_micros > ticket.last.0 + 1 - ticket.first.0;
        let is_polling = self.runs_by_fuel || self.taken_micros > STEPS_LEAD_MAX_MICROS;
        (has_outrun && !is_polling).then_some(self.taken_micros)
    }
}

impl Run<'_> {
    pub(super) fn now(&mut self) -> Timestamp {
        let (step, fuel) = (self.step, self.fuel_spent());
        let clock = &mut self.meters.clock;
        let since = clock.fuel_at_reading.replace(fuel).unwrap_or(fuel) / FUEL_PER_MICROSECOND;
        let stride_max =
            UNCHECKED_OVERRUN_MICROS.saturating_sub(clock.overrun_micros).max(STRIDE_MAX_MICROS);
        let stride = (fuel / FUEL_PER_MICROSECOND).saturating_sub(since).min(stride_max);
        clock.overrun_micros += stride;
        let is_long = fuel > STILL_FUEL_MAX.min(step.resident.terms.limits.fuel / 2);
        clock.runs_by_fuel |= is_long && step.program.may_poll_the_time();
        let mut micros = clock.taken_micros;
        // A stored agent must not fail for having read too many times, so its readings stop taking any.
        if micros >= LEAD_MAX_MICROS && !step.program.has_distinct_readings() {
            micros -= 1;
        }
        if clock.runs_by_fuel {
            micros = micros.max(clock.overrun_micros);
        }
        clock.taken_micros = micros + 1;
        let unwaited = if clock.runs_by_fuel { 0 } else { WIDTH_MAX_MICROS };
        self.effects.clock.0 = step.clock.0 + micros.saturating_sub(unwaited);
        let reading = Timestamp(step.ticket.first.0.saturating_add(micros));
        self.reads.first_time.get_or_insert(reading);
        *self.effects.resident.last_reading.insert(reading)
    }

    /// Call this when the step has ended, and its contact is known.
    pub(super) fn note_readings(&mut self) -> Result<(), Dropped> {
        let (clock, ticket) = (&self.meters.clock, self.step.ticket);
        let Some(micros) = clock.taken_micros.checked_sub(1) else { return Ok(()) };
        let needs_open_time = self.effects.timed.is_some_and(|it| it.needs_open_time);
        // Every step of the place that reads the time would have to wait for so long.
        if needs_open_time && micros >= LEAD_MAX_MICROS && !clock.runs_by_fuel {
            return Err(self.over_budget(TAKES_TOO_MUCH_TIME));
        }
        // A loop that only waits for the time holds up nobody.
        let is_polling = clock.runs_by_fuel || (!needs_open_time && micros > STEPS_LEAD_MAX_MICROS);
        let last = Timestamp(ticket.first.0.saturating_add(micros));
        let last = if is_polling { last.min(ticket.last) } else { last };
        self.effects.readings = Some(Readings { ticket, last });
        Ok(())
    }

    pub(super) fn steady_clock(&self) -> Answer {
        let micros = self.effects.clock.0 as f64 + self.step.resident.steady_lead_micros as f64;
        Answer::Number(micros / 1e6)
    }

    /// Tells the machine what it has spent. A transaction block is not told, since another release may have rehearsed it.
    fn count_fuel(&mut self) {
        let before = self.meters.clock.counted_fuel;
        let fuel = self.fuel_spent().max(before);
        self.meters.clock.counted_fuel = fuel;
        self.machine.count_fuel((fuel - before) as f64 / FUEL_PER_MICROSECOND as f64 / 1e6);
    }

    /// Call this before the machine is saved.
    pub(super) fn count_fuel_if_wanted(&mut self) {
        if self.machine.counts_fuel() {
            self.count_fuel();
        }
    }

    /// Answers `perf_counter` and its like, which order nothing.
    pub(super) fn steady_clock_with_fuel(&mut self) -> Answer {
        self.count_fuel();
        // A hop keeps the steady clock only for an agent that has a reading. This one is earlier than any.
        self.effects.resident.last_reading.get_or_insert_default();
        self.steady_clock()
    }

    /// Whether the ticket has room for another reading.
    pub(super) fn has_time_left(&self) -> bool {
        self.meters.clock.taken_micros <= self.step.ticket.last.0 - self.step.ticket.first.0
    }

    /// Says so, if a step has exceeded a budget while it was still reading the time again and again.
    pub(super) fn explain_polling(&self, mut dropped: Dropped) -> Dropped {
        let AgentClock { taken_micros, fuel_at_reading, runs_by_fuel, .. } = self.meters.clock;
        if let Dropped::Failed(failure) = &mut dropped
            && failure.kind == BUDGET_EXCEEDED
            && taken_micros > WIDTH_MAX_MICROS
            && fuel_at_reading >= Some(self.fuel_spent() / 2)
            && !runs_by_fuel
        {
            failure.message += POLLS;
        }
        dropped
    }

    /// The length of a timeout. The agent's clock may be slightly ahead, and by that too it must not end early.
    pub(super) fn with_lead(&self, seconds: f64) -> f64 {
        let reading = self.effects.resident.last_reading.unwrap_or_default();
        let lead = reading.0.saturating_sub(self.step.time_of_day.0);
        let is_ahead = seconds > 0.0 && lead <= STEPS_LEAD_MAX_MICROS;
        if is_ahead { seconds + lead as f64 / 1e6 } else { seconds }
    }

    /// Call this when a sleep or a timeout begins. By the agent's own clock too, that must not end early.
    pub(super) fn note_timer(&mut self, seconds: f64) {
        let resident = &mut self.effects.resident;
        let Some(reading) = resident.last_reading.filter(|_| seconds > 0.0) else { return };
        // An agent gets its readings as floats, whose difference may be a fraction of a microsecond short.
        let at_alarm = Timestamp(reading.after_seconds(seconds).0.saturating_add(1));
        resident.options.push(ResidentOption::ReadingAtAlarm(at_alarm));
    }
}

impl Resident {
    /// The time that it is going to know if its sleep or its timeout runs out.
    pub(crate) fn reading_at_alarm(&self) -> Option<Timestamp> {
        let at_alarm = self.options.iter().find_map(|option| match *option {
            ResidentOption::ReadingAtAlarm(reading) => Some(reading),
            _ => None,
        });
        at_alarm.or(self.last_reading)
    }

    /// The times that its next step begins by knowing. A transaction block has read some in its rehearsal, perhaps under
    /// another leader. A receipt does not tell those from readings of the steady clock, which do no harm here.
    pub(crate) fn known_times(&self) -> impl Iterator<Item = Timestamp> {
        let inputs = match &self.wait {
            Wait::Over(Wakeup::Receipt(receipt)) => &receipt.inputs[..],
            _ => &[],
        };
        let of_block = inputs.iter().filter_map(|(_, answer)| match answer {
            Answer::Number(seconds) => Some(Timestamp::default().after_seconds(*seconds)),
            _ => None,
        });
        of_block.chain(self.reading_at_wakeup())
    }

    /// Its last reading, moved on by its sleep or timeout if that has run out.
    pub(super) fn reading_at_wakeup(&self) -> Option<Timestamp> {
        match self.wait {
            Wait::Over(Wakeup::Answer(
                Answer::Done | Answer::Missing | Answer::Error(Problem::TimeoutError, _),
            )) => self.reading_at_alarm(),
            _ => self.last_reading,
        }
    }
}
