//! Timers, and the backoff between retries. Only a timer that is set has a cost, so idle groups cost
//! nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_place::Moment;

/// Retries slow down by doubling, this many times at most.
const DOUBLINGS_MAX: u32 = 3;

pub fn backoff(first: Duration, failures: u32) -> Duration {
    first.saturating_mul(1 << failures.min(DOUBLINGS_MAX))
}

/// At most one timer for each key.
pub struct Timers<Key> {
    by_key: BTreeMap<Key, Moment>,
    by_time: BTreeSet<(Moment, Key)>,
}

impl<Key> Default for Timers<Key> {
    fn default() -> Self {
        Timers { by_key: BTreeMap::new(), by_time: BTreeSet::new() }
    }
}

impl<Key: Copy + Ord> Timers<Key> {
    pub fn set(&mut self, key: Key, due: Moment) {
        if let Some(armed) = self.by_key.insert(key, due) {
            self.by_time.remove(&(armed, key));
        }
        self.by_time.insert((due, key));
    }

    pub fn cancel(&mut self, key: Key) {
        if let Some(armed) = self.by_key.remove(&key) {
            self.by_time.remove(&(armed, key));
        }
    }

    /// Brings forward the timers that are set for later than this.
    pub fn limit(&mut self, latest: Moment) {
        while let Some(&(_, key)) = self.by_time.last().filter(|(due, _)| *due > latest) {
            self.set(key, latest);
        }
    }

    pub fn pop_due(&mut self, now: Moment) -> Option<Key> {
        let (_, key) = *self.by_time.first().filter(|(due, _)| *due <= now)?;
        self.cancel(key);
        Some(key)
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.by_time.first().map(|(due, _)| *due)
    }
}

/// A moment at most `delay` from now, and only a little sooner. Timers that are set at about the same time get the same
/// one, so their work shares a round, a packet and a sync.
pub fn coalesced(now: Moment, delay: Duration) -> Moment {
    const STEPS_PER_DELAY: u32 = 8;
    let (due, step) = ((now + delay).0, (delay / STEPS_PER_DELAY).as_micros() as u64);
    Moment(due - due.checked_rem(step).unwrap_or(0))
}
