//! The items that will be sent at the end of the round, already grouped into packets.

use waypoint_map::NodeId;

use super::table::NodeTable;
use crate::packet::{Item, Lane, Routed};

/// A packet takes no more items once it is about this large.
const PACKET_BYTES_FULL: usize = 2 << 20;

/// The contents of one packet.
#[derive(Default)]
pub struct Contents {
    pub items: Vec<Item>,
    pub routed: Vec<Routed>,
    bytes: usize,
}

/// The packets for one node, by lane.
#[derive(Default)]
pub struct Packets([Vec<Contents>; Lane::ALL.len()]);

#[derive(Default)]
pub struct Outbox {
    by_node: NodeTable<Packets>,
    /// The nodes that have any packet.
    receivers: Vec<NodeId>,
}

impl Outbox {
    pub fn grow_to(&mut self, nodes: usize) {
        self.by_node.grow_to(nodes);
    }

    pub fn push(&mut self, to: NodeId, lane: Lane, item: Item, bytes: usize) {
        if let Some(contents) = self.reserve(to, lane, bytes) {
            contents.items.push(item);
        }
    }

    pub fn push_routed(&mut self, next: NodeId, lane: Lane, routed: Routed, bytes: usize) {
        if let Some(contents) = self.reserve(next, lane, bytes) {
            contents.routed.push(routed);
        }
    }

    /// Makes sure that a packet is sent, even if nothing is put in it.
    pub fn open(&mut self, to: NodeId, lane: Lane) {
        self.reserve(to, lane, 0);
    }

    fn reserve(&mut self, to: NodeId, lane: Lane, bytes: usize) -> Option<&mut Contents> {
        let Packets(lanes) = self.by_node.get_or_default(to)?;
        if lanes[lane as usize].last().is_none_or(|last| last.bytes >= PACKET_BYTES_FULL) {
            if lanes.iter().all(Vec::is_empty) {
                self.receivers.push(to);
            }
            // Most lanes never have a second packet, and a node may have a thousand lanes.
            lanes[lane as usize].reserve_exact(1);
            lanes[lane as usize].push(Contents::default());
        }
        let contents = lanes[lane as usize].last_mut()?;
        contents.bytes += bytes;
        Some(contents)
    }

    pub fn drop_raft_messages(&mut self, to: NodeId) {
        let lanes = self.by_node.get_mut(to).into_iter().flat_map(|packets| &mut packets.0);
        lanes.flatten().for_each(|contents| contents.items.retain(|item| !item.is_raft()));
    }

    /// Gives each receiver's packets to `send`, and drops any that it leaves.
    pub fn flush(&mut self, mut send: impl FnMut(NodeId, &mut Packets)) {
        for to in self.receivers.drain(..) {
            let packets = self.by_node.get_mut(to).expect("a receiver has packets");
            send(to, packets);
            packets.0.iter_mut().for_each(Vec::clear);
        }
    }
}

impl Packets {
    pub fn take(&mut self, lane: Lane) -> impl Iterator<Item = Contents> + '_ {
        self.0[lane as usize].drain(..)
    }

    /// Saves the control lane's packet if it holds only acknowledgements and verdicts, by moving them
    /// into the normal lane's. A packet costs far more than the items in it.
    pub fn piggyback_answers(&mut self) {
        let [control, normal, _] = &mut self.0;
        if let ([answers], [.., carrier]) = (&mut control[..], &mut normal[..])
            && !answers.items.is_empty()
            && answers.routed.is_empty()
            && answers.items.iter().all(Item::is_routine_answer)
        {
            carrier.items.append(&mut answers.items);
            control.clear();
        }
    }
}
