//! Flow control: a bound on the bytes of appends that are on their way to one neighbour.
//!
//! Each envelope says how many bytes its sender has sent, and how many it has seen. The counts are
//! cumulative, so any later packet makes up for one that is lost.

use std::collections::VecDeque;

use crate::packet::{Envelope, Item};

/// The most appends that may wait for room. Further ones are dropped, and Raft sends them again.
const WAITING_APPENDS_MAX: usize = 16_384;

#[derive(Default)]
pub struct Window {
    pub sent: u64,
    /// How many of the bytes in `sent` the neighbour has received, or knows to be lost.
    acknowledged: u64,
    /// The same count for the bytes that the neighbour sends to us.
    pub seen: u64,
    waiting: VecDeque<(Item, usize)>,
}

impl Window {
    /// The window for a neighbour that seems to have restarted. The count is not reset, because a late
    /// packet from an old incarnation also looks like a restart.
    pub fn after_restart(&self) -> Window {
        Window { sent: self.sent, acknowledged: self.sent, ..Window::default() }
    }

    pub fn bytes_in_flight(&self) -> u64 {
        self.sent - self.acknowledged
    }

    pub fn is_blocked(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn drop_waiting(&mut self) {
        self.waiting.clear();
    }

    pub fn handle_envelope(&mut self, envelope: &Envelope) {
        self.seen = self.seen.max(envelope.appends_sent);
        self.acknowledged = self.acknowledged.max(envelope.appends_seen.min(self.sent));
    }

    /// Returns the append if it may be sent now, and otherwise keeps it until there is room.
    pub fn admit(&mut self, append: Item, bytes: usize, bytes_max: usize) -> Option<Item> {
        if !self.is_blocked() && self.bytes_in_flight() < bytes_max as u64 {
            self.sent += bytes as u64;
            return Some(append);
        }
        if self.waiting.len() < WAITING_APPENDS_MAX {
            self.waiting.push_back((append, bytes));
        }
        None
    }

    /// Takes the oldest waiting append and its size, if there is room for it.
    pub fn release(&mut self, bytes_max: usize) -> Option<(Item, usize)> {
        let has_room = self.bytes_in_flight() < bytes_max as u64;
        let (append, bytes) = self.waiting.pop_front_if(|_| has_room)?;
        self.sent += bytes as u64;
        Some((append, bytes))
    }
}
