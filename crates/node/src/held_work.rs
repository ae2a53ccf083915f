//! What a host holds back while its node works off a backlog. See [`Node::takes_work`](crate::Node::takes_work).

use std::collections::VecDeque;

/// Something that a host has for its node.
pub trait HostInput {
    /// Whether it is a packet or a command, or must keep its order among those.
    fn is_work(&self) -> bool;
}

/// The packets and commands that wait, in their order, while the node works off a backlog. All other inputs pass them, so
/// batches and flushes go on, and the node says how it is.
pub struct HeldWork<T>(VecDeque<T>);

impl<T> Default for HeldWork<T> {
    fn default() -> Self {
        HeldWork(VecDeque::new())
    }
}

impl<T: HostInput> HeldWork<T> {
    /// Gives the input back, unless it must wait.
    pub fn admit(&mut self, input: T, takes_work: bool) -> Option<T> {
        if !input.is_work() || (takes_work && self.is_empty()) {
            return Some(input);
        }
        self.0.push_back(input);
        None
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn can_release(&self, takes_work: bool) -> bool {
        takes_work && !self.is_empty()
    }

    pub fn release(&mut self, takes_work: bool) -> Option<T> {
        self.0.pop_front_if(|_| takes_work)
    }
}
