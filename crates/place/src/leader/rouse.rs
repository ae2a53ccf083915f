//! Choosing how fast overdue agents are woken. `state/rouse.rs` wakes them, and `load.rs` checks that they fit.
//!
//! To wake an agent that is in the store costs each replica some reads, and then its memory. A place wakes a few of those
//! at once. If more are overdue it has a *backlog*, and hundreds of places may have one together. So it then goes on only
//! with its host's leave, which few places have at a time. It keeps that through a pause, which grows as memory fills.
//! The waking never stops, because the agents that are awake may be waiting for the others.
//!
//! Agents that are in memory do not count, so a crowd that takes short sleeps holds up no other owner's timers.
//!
//! A timeout shows that nothing was sent before its deadline, so it takes its turn like a step (`time_order.rs`). The other
//! alarms wait with it, so it is patient only until the oldest of them has waited long enough.

use std::time::Duration;

use super::Leader;
use super::time_order::PATIENCE;
use crate::host::{Context, Headroom, Room};
use crate::ids::{Moment, Timestamp};
use crate::record::Change;

const ROUSED_PER_TURN_MAX: usize = 512;
/// How much one turn may read from the store. The second is about as much as it can run.
const FEW_BYTES: u64 = 32 << 10;
const MANY_BYTES: u64 = 192 << 10;
/// The pause for each byte once all the memory is in use. It goes with the cube of the part that is.
const PAUSE_SECONDS_PER_BYTE: f64 = 2e-6;
const PAUSE_MAX: Duration = Duration::from_secs(3);
/// A node that has yet to store what it has been given counts as at least this full.
const BUSY_FULLNESS: f64 = 0.6;
/// One that holds too much counts as this full, so that the trickle can outlast an outage.
const OVERDRAWN_FULLNESS: f64 = 3.0;
/// From here on, even agents that fall due one by one are a backlog.
const SCARCE_FULLNESS: f64 = 0.7;

#[derive(Default)]
pub struct Rousing {
    has_backlog: bool,
    /// Whether the last ones came from the store.
    has_read: bool,
    lacks_leave: bool,
    paused_until: Moment,
}

impl Rousing {
    pub fn backlog_paused_until(&self) -> Option<Moment> {
        self.has_backlog.then_some(self.paused_until)
    }
}

struct Timeout {
    /// The time of day that it shows to have passed.
    time: Timestamp,
    is_early_until: Option<Moment>,
    /// By the steady clock.
    patient_until: Timestamp,
}

/// The part of the memory that counts as in use, at the place's fullest node.
fn fullness(room: Room) -> f64 {
    let free = |it: Headroom| f64::from(it.free_mib) / f64::from(it.whole_mib.max(1));
    match room.memory.map_or(1.0, free) {
        ..=0.0 => OVERDRAWN_FULLNESS,
        free if room.is_busy => BUSY_FULLNESS.max(1.0 - free),
        free => 1.0 - free,
    }
}

impl Leader {
    pub(super) fn rouse(&mut self, context: Context<'_>) {
        if context.now < self.rousing.paused_until {
            return;
        }
        let (is_any_overdue, fullness) = (self.is_any_overdue(), fullness(context.room));
        // A kill frees memory, and the agents that are woken beside it still wait for room.
        let frees_memory = fullness > BUSY_FULLNESS && self.draft.state().is_sweeping_for_a_kill();
        let fullness = if frees_memory { BUSY_FULLNESS } else { fullness };
        let is_scarce = fullness >= SCARCE_FULLNESS;
        let Rousing { has_backlog, has_read, lacks_leave, .. } = &mut self.rousing;
        *has_backlog = is_any_overdue && (*has_backlog || (*has_read && is_scarce));
        *lacks_leave = *has_backlog && context.room.holds_backlog;
        let bytes_max = if *has_backlog && !is_scarce { MANY_BYTES } else { FEW_BYTES };
        if !is_any_overdue || *lacks_leave || !self.can_work() || !self.close_for_timeout() {
            return;
        }
        let bytes = self.rouse_up_to(context, bytes_max);
        let has_backlog = (bytes >= FEW_BYTES && self.is_any_overdue()) || (bytes > 0 && is_scarce);
        self.rousing = Rousing { has_backlog, has_read: bytes > 0, ..Rousing::default() };
        if has_backlog {
            let seconds = PAUSE_SECONDS_PER_BYTE * bytes as f64 * fullness * fullness * fullness;
            self.rousing.paused_until =
                context.now + Duration::from_secs_f64(seconds).min(PAUSE_MAX);
        }
    }

    /// Returns how much it has read from the store.
    fn rouse_up_to(&mut self, context: Context<'_>, bytes_max: u64) -> u64 {
        self.draft.change(Change::Clock(self.clock.now()));
        let (memory_bytes, mut count, mut bytes) = (self.draft.state().memory_bytes(), 0, 0);
        let listed_bytes = self.loader.listed_bytes;
        while count < ROUSED_PER_TURN_MAX && bytes < bytes_max && self.is_any_overdue() {
            if !self.close_for_timeout() {
                break;
            }
            self.draft.change(Change::Rouse);
            self.load_due(context);
            count += 1;
            bytes = self.draft.state().memory_bytes().saturating_sub(memory_bytes);
            // Those that wait to be loaded take no memory yet, but they have been read.
            bytes = bytes.max(bytes_max.min(self.loader.listed_bytes - listed_bytes));
        }
        bytes
    }

    /// Returns whether the next `Change::Rouse` may be made.
    fn close_for_timeout(&mut self) -> bool {
        let Some(timeout) = self.overdue_timeout() else { return true };
        if timeout.is_early_until.is_some() {
            return false;
        }
        if timeout.patient_until <= self.clock.now() {
            self.clock.tickets.pass_over(timeout.time);
        }
        let is_its_turn = !self.clock.tickets.has_any_before(timeout.time);
        if is_its_turn {
            self.close_time(timeout.time);
        } else {
            self.clock.tickets.note_awaited(timeout.time);
        }
        is_its_turn
    }

    fn overdue_timeout(&self) -> Option<Timeout> {
        let (due, reading) = self.draft.state().overdue_timeout(self.clock.now())?;
        // The receiver's deadline is the later one if this host's clock is behind the one that it has read.
        let reading = reading.filter(|it| !self.clock.is_wrong(*it)).unwrap_or_default();
        let time = self.clock.time_of_day_at(due).max(reading);
        let state = self.draft.state();
        // A cancellation does not say how long it has waited.
        let patience = if state.is_sweeping() { Duration::ZERO } else { PATIENCE };
        Some(Timeout {
            time,
            is_early_until: self.clock.delay_before(time, false),
            patient_until: state.next_alarm().unwrap_or(due).after_seconds(patience.as_secs_f64()),
        })
    }

    /// Whether there is an alarm that the end of any step may let through.
    pub(super) fn has_overdue_timeout(&self) -> bool {
        let mut dues = self.draft.state().homes.values().filter_map(|home| home.next_timeout());
        self.next_alarm().is_some() && dues.any(|due| due <= self.clock.now())
    }

    /// No wait ends in a paused cluster, so that a cancellation there finds each agent where the backup has it.
    fn next_alarm(&self) -> Option<Timestamp> {
        self.draft.state().next_alarm().filter(|_| self.may_run_agents())
    }

    fn is_any_overdue(&self) -> bool {
        self.next_alarm().is_some_and(|due| due <= self.clock.now())
    }

    pub(super) fn deadline_of_rousing(&self) -> Option<Moment> {
        let alarm = self.next_alarm().filter(|_| !self.rousing.lacks_leave)?;
        let due = match self.overdue_timeout() {
            Some(Timeout { is_early_until: Some(due), .. }) => due,
            Some(it) if self.clock.tickets.has_any_before(it.time) => {
                // Once it has passed over the running steps, only the line can end its wait.
                self.clock
                    .tickets
                    .has_running_before(it.time)
                    .then(|| self.clock.moment_of(it.patient_until))?
            }
            _ => self.clock.next_deadline(alarm),
        };
        Some(due.max(self.rousing.paused_until))
    }
}
