//! Sends snapshots, each of which is a place's whole state, to other nodes.
//!
//! Such a transfer may take a millisecond or many minutes, so no timeout can tell whether it was lost.
//! Instead, the sender keeps asking for a receipt, in the same ordered lane as the transfer. When the
//! question arrives, the transfer has either arrived before it or been lost. The receiver answers once
//! it has finished with whatever came. If it still lacks the state after that, the transfer is repeated.
//!
//! Only a limited number of bytes is on its way to one node at a time, because the transport drops
//! what does not fit in its queue. The other transfers wait here for their turn.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_map::NodeId;
use waypoint_place::Moment;

use crate::disk::GroupId;
use crate::net::Peers;
use crate::packet::Item;
use crate::settings::Settings;

#[derive(Default)]
pub struct ReplicaSender {
    /// The transfers that have no receipt yet, oldest first.
    transfers: Vec<Transfer>,
    next_number: u64,
    ask_at: Moment,
}

struct Transfer {
    number: u64,
    group: GroupId,
    to: NodeId,
    bytes: usize,
    /// `None` once it has been sent.
    item: Option<Item>,
}

impl ReplicaSender {
    pub fn send(&mut self, group: GroupId, to: NodeId, item: Item) {
        let (number, bytes) = (self.next_number, item.size_bytes());
        self.next_number += 1;
        self.transfers.push(Transfer { number, group, to, bytes, item: Some(item) });
    }

    /// While this is true, another copy must not be sent.
    pub fn is_sending(&self, group: GroupId, to: NodeId) -> bool {
        self.transfers.iter().any(|it| it.group == group && it.to == to)
    }

    /// A transfer that has already left cannot be taken back, and still needs its receipt.
    pub fn cancel(&mut self, group: GroupId, to: NodeId) {
        self.transfers.retain(|it| it.group != group || it.to != to || it.item.is_none());
    }

    /// Returns the group whose transfer has ended, unless the receipt is a repeat.
    pub fn handle_receipt(&mut self, from: NodeId, number: u64) -> Option<GroupId> {
        let position = self.transfers.iter().position(|it| it.to == from && it.number == number)?;
        Some(self.transfers.remove(position).group)
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.transfers.iter().any(|it| it.item.is_none()).then_some(self.ask_at)
    }

    /// Drops the transfers to nodes that have been removed.
    pub fn forget(&mut self, removed: &BTreeSet<NodeId>) {
        self.transfers.retain(|it| !removed.contains(&it.to));
    }

    /// Sends the transfers whose turn has come, and asks for receipts when that is due.
    pub fn advance(&mut self, now: Moment, settings: &Settings, peers: &mut Peers) {
        let is_time_to_ask = self.ask_at <= now;
        if is_time_to_ask {
            self.ask_at = now + settings.ask_again_after;
        }
        let mut bytes_ahead: BTreeMap<NodeId, usize> = BTreeMap::new();
        for Transfer { number, group, to, bytes, item } in &mut self.transfers {
            let ahead = bytes_ahead.entry(*to).or_default();
            let may_leave = *ahead < settings.peer_flight_bytes_max;
            *ahead += *bytes;
            if let Some(item) = item.take_if(|_| may_leave) {
                peers.send(*to, item);
            } else if item.is_none() && is_time_to_ask {
                peers.send(*to, Item::WantReceipt { group: *group, number: *number });
            }
        }
    }
}
