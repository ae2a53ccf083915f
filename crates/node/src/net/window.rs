//! Flow control: which lane an append to one neighbour takes, and a bound on the bytes of them in each lane.
//!
//! Each envelope says how many bytes its sender has sent in its lane, and how many it has seen in each. The counts
//! are cumulative, so any later packet makes up for one that is lost.
//!
//! On a slow link a large append takes the bulk lane, so that it holds up no other group. An append that overtook it
//! would be rejected, so its group's next ones follow it there until it has arrived.

use std::collections::{BTreeMap, VecDeque};

use crate::disk::GroupId;
use crate::packet::{Envelope, Item, Lane};

/// The most appends that may wait for room. Further ones are dropped, and Raft sends them again.
const WAITING_APPENDS_MAX: usize = 16_384;

#[derive(Default)]
pub struct Windows {
    normal: Window,
    bulk: Window,
    /// The groups that are using the bulk lane, each with the count at which its last append there ends.
    in_bulk: BTreeMap<GroupId, u64>,
}

#[derive(Default)]
struct Window {
    sent: u64,
    /// How many of the bytes in `sent` the neighbour has received, or knows to be lost.
    acknowledged: u64,
    /// The same count for the bytes that the neighbour sends to us.
    seen: u64,
    waiting: VecDeque<(Item, usize)>,
    waiting_bytes: u64,
}

impl Windows {
    /// The windows for a neighbour that seems to have restarted. The counts are not reset, because a late
    /// packet from an old incarnation also looks like a restart.
    pub fn after_restart(&self) -> Windows {
        let [normal, bulk] = [self.normal.sent, self.bulk.sent].map(|sent| Window {
            sent,
            acknowledged: sent,
            ..Window::default()
        });
        Windows { normal, bulk, in_bulk: BTreeMap::new() }
    }

    pub fn sent(&self, lane: Lane) -> u64 {
        match lane {
            Lane::Control => 0,
            Lane::Normal => self.normal.sent,
            Lane::Bulk => self.bulk.sent,
        }
    }

    pub fn seen(&self) -> [u64; 2] {
        [self.normal.seen, self.bulk.seen]
    }

    pub fn normal_bytes_in_flight(&self) -> u64 {
        self.normal.sent - self.normal.acknowledged
    }

    pub fn blocked_lanes(&self) -> impl Iterator<Item = Lane> {
        let both = [(Lane::Normal, &self.normal), (Lane::Bulk, &self.bulk)].into_iter();
        both.filter(|(_, window)| !window.waiting.is_empty()).map(|(lane, _)| lane)
    }

    pub fn drop_waiting(&mut self) {
        for window in [&mut self.normal, &mut self.bulk] {
            (window.waiting, window.waiting_bytes) = Default::default();
        }
        self.in_bulk.clear();
    }

    pub fn handle_envelope(&mut self, envelope: &Envelope) {
        let both = [(Lane::Normal, &mut self.normal), (Lane::Bulk, &mut self.bulk)];
        for ((lane, window), seen) in both.into_iter().zip(envelope.appends_seen) {
            if lane == envelope.lane {
                window.seen = window.seen.max(envelope.appends_sent);
            }
            window.acknowledged = window.acknowledged.max(seen.min(window.sent));
        }
        self.in_bulk.retain(|_, end| *end > self.bulk.acknowledged);
    }

    /// Queues an append for [`Windows::release`].
    pub fn admit(&mut self, group: GroupId, append: Item, bytes: usize, is_slow: bool) {
        let is_bulk = is_slow || self.in_bulk.contains_key(&group);
        let window = if is_bulk { &mut self.bulk } else { &mut self.normal };
        if window.waiting.len() < WAITING_APPENDS_MAX {
            window.waiting.push_back((append, bytes));
            window.waiting_bytes += bytes as u64;
            self.in_bulk.extend(is_bulk.then_some((group, window.sent + window.waiting_bytes)));
        }
    }

    /// Takes a waiting append for which there is room, with its lane and its size.
    pub fn release(&mut self, bytes_max: usize) -> Option<(Lane, Item, usize)> {
        let both = [(Lane::Normal, &mut self.normal), (Lane::Bulk, &mut self.bulk)];
        both.into_iter().find_map(|(lane, window)| {
            let has_room = window.sent - window.acknowledged < bytes_max as u64;
            let (append, bytes) = window.waiting.pop_front_if(|_| has_room)?;
            window.sent += bytes as u64;
            window.waiting_bytes -= bytes as u64;
            Some((lane, append, bytes))
        })
    }
}
