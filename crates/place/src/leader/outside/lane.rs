//! A *lane*: the calls that wait for one resource, and whether it can be reached. A slow resource therefore holds up
//! no call on another.

use std::sync::Arc;
use std::time::Duration;

use crate::ids::{Moment, Name};
use crate::leader::fair::FairQueue;
use crate::outside::{Binding, Bound, CallId};

const BACKOFF_MIN: Duration = Duration::from_millis(25);
const BACKOFF_MAX: Duration = Duration::from_secs(2);

pub struct Lane {
    pub name: Name,
    /// `None` once the name has been unbound. Its calls then only have to be ended.
    binding: Option<Arc<Binding>>,
    /// Some of these may have been cancelled since.
    pub queue: FairQueue<CallId>,
    pub calls: u64,
    pub attempts: usize,
    reach: Reach,
    failed_probes: u32,
    /// Why the latest attempt that failed did so.
    pub trouble: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Up,
    Down { probe_at: Moment },
    Probing,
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
            queue: FairQueue::default(),
            calls: 0,
            attempts: 0,
            reach: Reach::Up,
            failed_probes: 0,
            trouble: None,
        }
    }

    pub fn is_needed(&self) -> bool {
        self.calls > 0 || self.attempts > 0
    }

    /// Notes what the name is bound to now. A new binding is tried at once.
    pub fn follow(&mut self, bound: Option<&Bound>) {
        let binding = bound.map(|it| &it.binding);
        if self.binding.as_ref() != binding || binding.is_none() {
            self.binding = binding.cloned();
            self.note_reachable();
        }
    }

    pub fn note_reachable(&mut self) {
        (self.reach, self.trouble) = (Reach::Up, None);
    }

    pub fn note_answer(&mut self) {
        self.failed_probes = 0;
    }

    pub fn note_unreachable(&mut self, now: Moment, was_probe: bool, trouble: String) {
        self.trouble = Some(trouble);
        if was_probe || self.reach == Reach::Up {
            self.reach = Reach::Down { probe_at: now + backoff(self.failed_probes) };
            self.failed_probes += 1;
        }
    }

    /// Whether a probe is to be made now.
    pub fn poll_probe(&mut self, now: Moment) -> bool {
        let is_due = matches!(self.reach, Reach::Down { probe_at } if probe_at <= now);
        if is_due {
            self.reach = Reach::Probing;
        }
        is_due
    }

    pub fn poll_call(&mut self) -> Option<CallId> {
        self.has_room().then(|| self.queue.pop(|_, _| true))?
    }

    fn has_room(&self) -> bool {
        let is_full = |it: &Arc<Binding>| self.attempts >= it.connections as usize;
        self.reach == Reach::Up && !self.binding.as_ref().is_some_and(is_full)
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        match self.reach {
            Reach::Down { probe_at } => Some(probe_at),
            _ => (self.queue.len() > 0 && self.has_room()).then_some(Moment(0)),
        }
    }
}
