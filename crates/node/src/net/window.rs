//! Flow control: which lane an append to one neighbour takes, and a bound on the bytes of them in each lane.
//!
//! Each envelope says how many bytes its sender has sent in its lane, and how many it has seen in each. The counts
//! are cumulative, so any later packet makes up for one that is lost.
//!
//! On a slow link a large append takes the bulk lane, so that it holds up no other group. An append that overtook it
//! would be rejected, so its group's next ones follow it there until it has arrived. Later ones wait for those, and then
//! take the normal lane, or a busy group would never get back to it.

use std::collections::{BTreeMap, VecDeque};

use crate::disk::GroupId;
use crate::packet::{Envelope, Item, Lane};

/// The most appends that may wait for room. Further ones are dropped, and Raft sends them again.
const WAITING_APPENDS_MAX: usize = 16_384;

#[derive(Default)]
pub struct Windows {
    normal: Window,
    bulk: Window,
    in_bulk: BTreeMap<GroupId, InBulk>,
}

/// A group that is using the bulk lane.
#[derive(Default)]
struct InBulk {
    /// The counts at which its last large append there ends, and its last of any size.
    large_end: u64,
    end: u64,
    returning: Vec<(Item, usize)>,
}

impl Window {
    /// Returns the count at which the append will end.
    fn queue(&mut self, (append, bytes): (Item, usize)) -> u64 {
        if self.waiting.len() < WAITING_APPENDS_MAX {
            self.waiting.push_back((append, bytes));
            self.waiting_bytes += bytes as u64;
        }
        self.sent + self.waiting_bytes
    }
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
        let is_returning =
            |lane| lane == Lane::Bulk && self.in_bulk.values().any(|it| !it.returning.is_empty());
        both.filter(move |(lane, window)| !window.waiting.is_empty() || is_returning(*lane))
            .map(|(lane, _)| lane)
    }

    pub fn drop_waiting(&mut self) {
        for window in [&mut self.normal, &mut self.bulk] {
            (window.waiting, window.waiting_bytes) = Default::default();
        }
        self.in_bulk.clear();
    }

    pub fn handle_envelope(&mut self, envelope: &Envelope) {
        for (lane, window) in [(Lane::Normal, &mut self.normal), (Lane::Bulk, &mut self.bulk)] {
            if lane == envelope.lane {
                window.seen = window.seen.max(envelope.appends_sent);
            }
        }
        self.note_seen(envelope.appends_seen);
    }

    fn note_seen(&mut self, seen: [u64; 2]) {
        for (window, seen) in [&mut self.normal, &mut self.bulk].into_iter().zip(seen) {
            window.acknowledged = window.acknowledged.max(seen.min(window.sent));
        }
        for (_, back) in self.in_bulk.extract_if(.., |_, it| it.end <= self.bulk.acknowledged) {
            back.returning.into_iter().for_each(|append| _ = self.normal.queue(append));
        }
    }

    /// Queues an append for [`Windows::release`].
    pub fn admit(&mut self, group: GroupId, append: Item, bytes: usize, is_slow: bool) {
        if is_slow {
            let in_bulk = self.in_bulk.entry(group).or_default();
            in_bulk.returning.drain(..).for_each(|earlier| _ = self.bulk.queue(earlier));
            in_bulk.end = self.bulk.queue((append, bytes));
            in_bulk.large_end = in_bulk.end;
            return;
        }
        match self.in_bulk.get_mut(&group) {
            None => _ = self.normal.queue((append, bytes)),
            Some(it) if it.large_end > self.bulk.acknowledged => {
                it.end = self.bulk.queue((append, bytes))
            }
            Some(it) if it.returning.len() < WAITING_APPENDS_MAX => {
                it.returning.push((append, bytes))
            }
            Some(_) => {}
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_group_returns_to_the_normal_lane_and_overtakes_nothing() {
        let mut windows = Windows::default();
        let mut lanes_after = |seen_in_bulk, bytes| {
            windows.note_seen([0, seen_in_bulk]);
            windows.admit(GroupId(0), Item::WantMap, bytes, bytes > 1);
            Vec::from_iter(std::iter::from_fn(|| Some(windows.release(usize::MAX)?.0)))
        };
        assert_eq!(lanes_after(0, 100), [Lane::Bulk]);
        assert_eq!(lanes_after(0, 1), [Lane::Bulk]);
        assert_eq!(lanes_after(100, 1), []);
        assert_eq!(lanes_after(101, 1), [Lane::Normal; 2]);
    }
}
