//! Limits on how many of a node's replicas do something costly at once, such as a snapshot.

use std::collections::VecDeque;

use crate::disk::GroupId;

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
