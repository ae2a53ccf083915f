//! Timers, queues and permits. Their cost depends only on the groups that use them, so idle groups cost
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

/// A first-in, first-out queue of groups, in which no group appears twice.
#[derive(Default)]
pub struct Line {
    order: VecDeque<GroupId>,
    members: foldhash::HashSet<GroupId>,
}

impl Line {
    pub fn push(&mut self, group: GroupId) {
        if self.members.insert(group) {
            self.order.push_back(group);
        }
    }

    pub fn pop(&mut self) -> Option<GroupId> {
        let group = self.order.pop_front()?;
        self.members.remove(&group);
        Some(group)
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}

/// Lets only a few groups at a time do something costly.
pub struct Permits {
    free: usize,
    waiting: Line,
}

impl Permits {
    pub fn new(count: usize) -> Permits {
        Permits { free: count.max(1), waiting: Line::default() }
    }

    /// Takes a permit if one is free. Otherwise the group is queued, and is woken when it should try
    /// again.
    pub fn take(&mut self, group: GroupId) -> bool {
        if self.free == 0 {
            self.waiting.push(group);
            return false;
        }
        self.free -= 1;
        true
    }

    pub fn give_back(&mut self) {
        self.free += 1;
    }

    pub fn has_any_to_wake(&self) -> bool {
        self.free > 0 && !self.waiting.is_empty()
    }

    pub fn pop_to_wake(&mut self) -> Option<GroupId> {
        self.has_any_to_wake().then(|| self.waiting.pop())?
    }
}
