//! The time that an agent reads from `now()`. `leader/time_order.rs` keeps the steps of a place in the order of their
//! readings.
//!
//! A step happens at one instant, and is given a ticket for it. Its first few readings each take a microsecond of that,
//! so that the time between two is seldom zero. Then its clock stands still.
//!
//! An agent may hop to a place whose clock is slightly behind. It carries its last reading, and its next ticket is later,
//! so it does not see time go backwards.

use waypoint_machine::{Answer, BUDGET_EXCEEDED, Failure, Problem};

use super::run::Run;
use super::{AgentStep, Dropped};
use crate::agent::resident::{Resident, ResidentOption, Wait, Wakeup};
use crate::ids::Timestamp;

/// How many different readings a step can have between two waits.
const INSTANT_MICROS: u64 = 4;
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
/// Until then it moves as little as it can. But it does move, since they may key rows by the time, or divide by a difference.
const STILL_FUEL_MAX: u64 = 10_000_000;
/// After the first of these, two readings are at most the second apart, so that one overpriced builtin causes no long wait.
const UNCHECKED_OVERRUN_MICROS: u64 = 500_000;
const STRIDE_MAX_MICROS: u64 = 10_000;

const STANDS_STILL: &str = ". It kept reading the time, which stands still within a step: to wait for a time, \
                            call sleep() or sleep_until()";
const TAKES_NO_TIME: &str = ". It had just read the time, which stands still within a step: to time work, \
                             call time.perf_counter()";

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
        INSTANT_MICROS + joins as u64
    }
}

/// Its times count from the start of the ticket, which may be exchanged until the first reading.
#[derive(Default)]
pub struct AgentClock {
    /// Where the readings since the last passed `join` began, and how many there have been.
    instant_micros: u64,
    readings: u64,
    /// The fuel that had been spent at the last reading.
    fuel_at_reading: Option<u64>,
    /// How far beyond its ticket an earlier release would have moved the clock.
    overrun_micros: u64,
    /// How many readings the ticket had no room for, of those that such a release would have made different.
    ticks: u64,
    /// The fuel that the machine has been told of, for `time.perf_counter`.
    counted_fuel: u64,
}

impl AgentStep {
    fn ticket_micros(&self) -> u64 {
        self.ticket.last.0 - self.ticket.first.0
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
        let within_ticket = clock.instant_micros + clock.readings.min(INSTANT_MICROS - 1);
        let has_stopped = clock.readings >= INSTANT_MICROS || within_ticket > step.ticket_micros();
        clock.overrun_micros += stride;
        clock.ticks += u64::from(has_stopped && stride > 0);
        let is_long = fuel > STILL_FUEL_MAX.min(step.resident.terms.limits.fuel / 2);
        if (is_long || has_stopped) && step.program.may_poll_the_time() {
            let micros = if is_long { clock.overrun_micros } else { clock.ticks };
            self.effects.clock.0 = step.clock.0 + micros;
        }
        let micros =
            within_ticket.min(step.ticket_micros()) + (self.effects.clock.0 - step.clock.0);
        clock.readings += 1;
        let reading = Timestamp(step.ticket.first.0.saturating_add(micros));
        self.reads.first_time.get_or_insert(reading);
        *self.effects.resident.last_reading.insert(reading)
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

    /// Moves on to a later instant, as a wait would. Returns whether the ticket has room for that.
    pub(super) fn pass_instant(&mut self) -> bool {
        let clock = &mut self.meters.clock;
        let next = clock.instant_micros + clock.readings.min(INSTANT_MICROS);
        let has_room = next <= self.step.ticket_micros();
        if has_room {
            (clock.instant_micros, clock.readings) = (next, 0);
        }
        has_room
    }

    /// Says so, if a step has exceeded a budget while it was still reading a clock that had stopped.
    pub(super) fn explain_polling(&self, mut dropped: Dropped) -> Dropped {
        if let Dropped::Failed(failure) = &mut dropped
            && failure.kind == BUDGET_EXCEEDED
            && self.has_read_stopped_clock_since(self.fuel_spent() / 2)
        {
            failure.message += STANDS_STILL;
        }
        dropped
    }

    /// Says so, if an agent has divided by zero just after reading a clock that had stopped.
    pub(super) fn explain_division(&self, failure: &mut Failure) {
        let just_before = self.fuel_spent().saturating_sub(FUEL_PER_MICROSECOND);
        if failure.kind == "ZeroDivisionError" && self.has_read_stopped_clock_since(just_before) {
            failure.message += TAKES_NO_TIME;
        }
    }

    fn has_read_stopped_clock_since(&self, fuel: u64) -> bool {
        let AgentClock { readings, fuel_at_reading, .. } = self.meters.clock;
        readings > INSTANT_MICROS
            && fuel_at_reading >= Some(fuel)
            && !self.step.program.may_poll_the_time()
    }

    /// The length of a timeout. The agent's clock may be slightly ahead, and by that too it must not end early.
    pub(super) fn with_lead(&self, seconds: f64) -> f64 {
        let reading = self.effects.resident.last_reading.unwrap_or_default();
        let lead = reading.0.saturating_sub(self.step.time_of_day.0);
        let is_ahead = seconds > 0.0 && lead <= super::STEPS_LEAD_MAX_MICROS;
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
