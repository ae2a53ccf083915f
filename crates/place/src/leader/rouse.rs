//! Choosing how fast overdue agents are woken. `state/rouse.rs` wakes them.
//!
//! To wake an agent that is in the store costs each replica some reads, and then its memory. A place wakes a few of those
//! at once. If more are overdue it has a *backlog*, and hundreds of places may have one together. So it then goes on only
//! with its host's leave, which few places have at a time. It keeps that through a pause, which grows as memory fills.
//! The waking never stops, because the agents that are awake may be waiting for the others.
//!
//! Agents that are in memory do not count, so a crowd that takes short sleeps holds up no other owner's timers.

use std::time::Duration;

use super::Leader;
use crate::host::{Context, Room};
use crate::ids::Moment;
use crate::record::Change;

const ROUSED_PER_TURN_MAX: usize = 512;
/// How much one turn may read from the store, without a backlog and with one. That is about as much as it can run.
const UNASKED_BYTES_MAX: u64 = 32 << 10;
const ROUSED_BYTES_MAX: u64 = 192 << 10;
/// The pause for each byte once all the memory is in use. It goes with the cube of the part that is.
const PAUSE_SECONDS_PER_BYTE: f64 = 2e-6;
const PAUSE_MAX: Duration = Duration::from_secs(3);
/// A node that has yet to store what it has been given counts as at least this full.
const BUSY_FULLNESS: f64 = 0.6;
/// One that holds too much counts as this full, so that the trickle can outlast an outage.
const OVERDRAWN_FULLNESS: f64 = 2.0;

#[derive(Default)]
pub struct Rousing {
    has_backlog: bool,
    lacks_leave: bool,
    paused_until: Moment,
}

fn pause_after(bytes: u64, room: Room) -> Duration {
    let free =
        room.memory.map_or(1.0, |it| f64::from(it.free_mib) / f64::from(it.whole_mib.max(1)));
    let fullness = (1.0 - free).max(if room.is_busy { BUSY_FULLNESS } else { 0.0 });
    let fullness = if fullness > 1.0 { OVERDRAWN_FULLNESS } else { fullness };
    let seconds = PAUSE_SECONDS_PER_BYTE * bytes as f64 * fullness * fullness * fullness;
    Duration::from_secs_f64(seconds.min(PAUSE_MAX.as_secs_f64()))
}

impl Leader {
    pub(super) fn rouse(&mut self, context: Context<'_>) {
        if !self.is_any_overdue() {
            self.rousing = Rousing::default();
            return;
        }
        let Rousing { has_backlog, paused_until, .. } = self.rousing;
        self.rousing.lacks_leave = has_backlog && context.room.holds_backlog;
        if !self.can_work() || self.rousing.lacks_leave || context.now < paused_until {
            return;
        }
        self.draft.change(Change::Clock(self.clock.now()));
        let bytes_max = if has_backlog { ROUSED_BYTES_MAX } else { UNASKED_BYTES_MAX };
        let (memory_bytes, mut count, mut bytes) = (self.draft.state().memory_bytes(), 0, 0);
        while count < ROUSED_PER_TURN_MAX && bytes < bytes_max && self.is_any_overdue() {
            self.draft.change(Change::Rouse);
            count += 1;
            bytes = self.draft.state().memory_bytes().saturating_sub(memory_bytes);
        }
        self.rousing = Rousing::default();
        if bytes >= UNASKED_BYTES_MAX && self.is_any_overdue() {
            self.rousing.has_backlog = true;
            self.rousing.paused_until = context.now + pause_after(bytes, context.room);
        }
    }

    /// See [`Place::backlog_paused_until`](crate::Place::backlog_paused_until).
    pub fn backlog_paused_until(&self) -> Option<Moment> {
        let is_at_work = || !self.is_halted() && !self.is_audited && self.can_work();
        (self.rousing.has_backlog && is_at_work()).then_some(self.rousing.paused_until)
    }

    fn is_any_overdue(&self) -> bool {
        self.draft.state().next_alarm().is_some_and(|due| due <= self.clock.now())
    }

    pub(super) fn deadline_of_rousing(&self) -> Option<Moment> {
        let alarm = self.draft.state().next_alarm().filter(|_| !self.rousing.lacks_leave)?;
        Some(self.clock.next_deadline(alarm).max(self.rousing.paused_until))
    }
}
