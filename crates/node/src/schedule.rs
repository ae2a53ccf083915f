//! Timers and permits. Their cost depends only on the groups that use them, so idle groups cost
//! nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use waypoint_place::Moment;

use crate::disk::GroupId;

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
    /// Sets a timer for the key, unless the key already has an earlier one.
    pub fn wake_by(&mut self, key: Key, due: Moment) {
        if self.by_key.get(&key).is_none_or(|armed| due < *armed) {
            self.set(key, due);
        }
    }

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

    pub fn pop_due(&mut self, now: Moment) -> Option<Key> {
        let (_, key) = *self.by_time.first().filter(|(due, _)| *due <= now)?;
        self.cancel(key);
        Some(key)
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.by_time.first().map(|(due, _)| *due)
    }
}

/// Lets only a few groups at a time do something costly. They get their turns in the order in which
/// they asked.
pub struct Permits {
    count: usize,
    holders: Vec<GroupId>,
    waiting: VecDeque<GroupId>,
}

impl Permits {
    pub fn new(count: usize) -> Permits {
        Permits { count: count.max(1), holders: Vec::new(), waiting: VecDeque::new() }
    }

    pub fn request(&mut self, group: GroupId) {
        self.waiting.push_back(group);
    }

    /// Gives a free permit to the group that has waited longest.
    pub fn poll_grant(&mut self) -> Option<GroupId> {
        let group = self.waiting.pop_front_if(|_| self.holders.len() < self.count)?;
        self.holders.push(group);
        Some(group)
    }

    pub fn give_back(&mut self, group: GroupId) {
        let position = self.holders.iter().position(|holder| *holder == group);
        self.holders.swap_remove(position.expect("a permit is returned only by its holder"));
    }

    /// Takes back all the group's permits, and cancels its requests.
    pub fn forget(&mut self, group: GroupId) {
        self.holders.retain(|holder| *holder != group);
        self.waiting.retain(|waiter| *waiter != group);
    }
}
