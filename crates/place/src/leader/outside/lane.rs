//! A *lane*: the calls that wait for one resource, and whether it can be reached. A slow resource therefore holds up
//! no call on another.
//!
//! A lane that is not up begins no call until a *probe* has succeeded. For a database, the probe is a fence (`slots.rs`).

use std::sync::Arc;
use std::time::Duration;

use super::queue::CallQueue;
use super::slots::Slots;
use crate::ids::{LaunchKey, Moment, Name, Timestamp};
use crate::outside::{Binding, Bound, CallId, Kind};

const BACKOFF_MIN: Duration = Duration::from_millis(25);
const BACKOFF_MAX: Duration = Duration::from_secs(2);
/// For so long after an answer, its connection counts as idle.
const IDLE_TIME_MAX: Duration = Duration::from_millis(250);
/// A `resource resume` or `resource unbind` that is not repeated within this time has been given up.
pub const COMMAND_LIFETIME: Duration = Duration::from_secs(2);

pub struct Lane {
    pub name: Name,
    /// `None` once the name has been unbound. Its calls then only have to be ended.
    binding: Option<Arc<Binding>>,
    pub queue: CallQueue,
    pub calls: u64,
    pub attempts: usize,
    reach: Reach,
    failed_probes: u32,
    /// Whether a probe has failed that began after the last one was required.
    pub has_failed_probe: bool,
    /// Whether the next probe is made even if no call waits.
    owes_probe: bool,
    /// No call begins until then, because the name is about to be unbound.
    closed_until: Option<Moment>,
    /// Why the latest attempt that failed did so.
    pub trouble: Option<String>,
    pub slots: Slots,
    /// When each of the host's idle connections to a service became that, as far as the leader can tell.
    idle_connections: Vec<Moment>,
    last_ending: Option<Moment>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Up,
    Down {
        probe_at: Moment,
    },
    /// A probe does not count if another was required after it had begun.
    Probing {
        counts: bool,
    },
}

/// The pause after so many failures in a row.
pub fn backoff(failures: u32) -> Duration {
    BACKOFF_MIN.saturating_mul(2_u32.saturating_pow(failures)).min(BACKOFF_MAX)
}

impl Lane {
    pub fn new(name: Name) -> Lane {
        Lane {
            name,
            binding: None,
            queue: CallQueue::default(),
            calls: 0,
            attempts: 0,
            reach: Reach::Up,
            failed_probes: 0,
            has_failed_probe: false,
            owes_probe: false,
            closed_until: None,
            trouble: None,
            slots: Slots::default(),
            idle_connections: Vec::new(),
            last_ending: None,
        }
    }

    pub fn is_needed(&self) -> bool {
        self.calls > 0 || self.attempts > 0 || self.is_database()
    }

    pub fn is_database(&self) -> bool {
        self.binding.as_ref().is_some_and(|it| it.kind == Kind::Postgres)
    }

    pub fn rate(&self) -> Option<u32> {
        self.binding.as_ref()?.manners.rate
    }

    /// Notes that a call has ended. Those that time out during an outage would otherwise fill the queue.
    pub fn note_ended(&mut self, launch: &LaunchKey, is_pending: impl Fn(&CallId) -> bool) {
        self.queue.note_ended(launch);
        self.calls -= 1;
        self.trouble.take_if(|_| self.calls == 0);
        if self.queue.len() as u64 > 2 * self.calls {
            self.queue.retain(is_pending);
        }
    }

    pub fn is_up(&self) -> bool {
        self.reach == Reach::Up
    }

    /// Notes what the name is bound to now. A new binding is tried at once.
    pub fn follow(&mut self, now: Moment, bound: Option<&Bound>) {
        let Some(Bound { binding, .. }) = bound else {
            (self.binding, self.reach, self.closed_until) = (None, Reach::Up, None);
            return;
        };
        self.closed_until.take_if(|until| *until <= now);
        if self.binding.as_ref() != Some(binding) {
            (self.binding, self.failed_probes) = (Some(binding.clone()), 0);
            self.slots.baseline.void();
            if !self.is_up() {
                self.require_probe(now);
            }
        }
        if self.is_database() && self.is_up() && self.slots.needs_whole_fence() {
            self.require_probe(now);
        }
    }

    /// A probe that failed before the lane closed says nothing of the present.
    pub fn close(&mut self, now: Moment) {
        let was_open = self.closed_until.replace(now + COMMAND_LIFETIME).is_none();
        self.has_failed_probe &= !was_open;
    }

    pub fn require_probe(&mut self, now: Moment) {
        self.has_failed_probe = false;
        self.reach = match self.reach {
            Reach::Probing { .. } => Reach::Probing { counts: false },
            Reach::Up | Reach::Down { .. } => Reach::Down { probe_at: now },
        };
    }

    /// Notes that a probe has succeeded, and returns whether the lane is up.
    pub fn note_probed(&mut self, now: Moment) -> bool {
        match self.reach {
            Reach::Probing { counts: false } => self.reach = Reach::Down { probe_at: now },
            _ => (self.reach, self.trouble, self.has_failed_probe) = (Reach::Up, None, false),
        }
        self.is_up()
    }

    pub fn note_answer(&mut self) {
        self.failed_probes = 0;
    }

    pub fn note_idle_connection(&mut self, now: Moment) {
        self.idle_connections.push(now);
    }

    pub fn note_ending(&mut self, now: Moment) {
        self.last_ending = Some(now);
    }

    /// Whether an attempt has just ended with an answer.
    pub fn is_busy(&self, now: Moment) -> bool {
        self.last_ending.is_some_and(|it| now < it + IDLE_TIME_MAX)
    }

    /// Returns whether there is one.
    pub fn take_idle_connection(&mut self, now: Moment) -> bool {
        let is_fresh = self.idle_connections.pop().is_some_and(|it| now < it + IDLE_TIME_MAX);
        if !is_fresh {
            self.idle_connections.clear();
        }
        is_fresh
    }

    pub fn note_unreachable(&mut self, now: Moment, was_probe: bool, trouble: String) {
        self.trouble = Some(trouble);
        self.has_failed_probe |= was_probe && self.reach == Reach::Probing { counts: true };
        if was_probe || self.reach == Reach::Up {
            self.reach = Reach::Down { probe_at: now + backoff(self.failed_probes) };
            self.failed_probes += 1;
        }
    }

    /// The server may still be running a statement of a withdrawn transaction, and holding its locks. A fence ends that.
    pub fn note_withdrawn(&mut self, now: Moment, was_probe: bool) {
        if was_probe {
            self.reach = Reach::Down { probe_at: now };
        } else if self.is_database() {
            self.owes_probe = true;
            self.require_probe(now);
        }
    }

    /// Whether a probe is to be made now.
    pub fn poll_probe(&mut self, now: Moment) -> bool {
        let is_due = self.next_probe().is_some_and(|due| due <= now);
        if is_due {
            (self.reach, self.owes_probe) = (Reach::Probing { counts: true }, false);
        }
        is_due
    }

    pub fn poll_call(
        &mut self,
        now: Timestamp,
        is_pending: impl Fn(&CallId) -> bool,
    ) -> Option<CallId> {
        self.has_room().then(|| self.queue.pop(now, is_pending))?
    }

    fn has_room(&self) -> bool {
        let is_full = |it: &Arc<Binding>| match it.kind {
            Kind::Http => self.attempts >= it.connections as usize,
            Kind::Postgres => !self.slots.has_free(),
        };
        self.is_up() && self.closed_until.is_none() && !self.binding.as_ref().is_some_and(is_full)
    }

    /// `next_start` is when its rate lets an attempt begin.
    pub fn next_deadline(&self, next_start: Option<Moment>) -> Option<Moment> {
        let next_call = next_start.filter(|_| self.queue.len() > 0 && self.has_room());
        self.next_probe().or(self.closed_until).or(next_call)
    }

    fn next_probe(&self) -> Option<Moment> {
        let Reach::Down { probe_at } = self.reach else { return None };
        let is_wanted = self.calls > 0 || self.owes_probe || self.slots.is_being_resumed();
        (is_wanted && !self.slots.awaits_busy_slots()).then_some(probe_at)
    }
}
