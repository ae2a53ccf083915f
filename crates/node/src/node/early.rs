//! Holds back *early* packets: those whose sender has a newer list of places or tokens than this node.
//!
//! A node acts on a packet only once it knows of every change to the places and tokens that the sender
//! knew of. This knowledge therefore travels with every agent, letter, command, reply and log entry,
//! although none of them carries a version of its own. For example, an agent that has seen a new place
//! in `places()` only ever arrives at nodes that know the place, and a place's next leader knows
//! everything that the previous leader did.
//!
//! The packet waits for a copy of the map from a peer, and never for the metadata group. To the
//! protocols this is a delay in the network, which they tolerate in any case.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::Node;
use crate::packet::{Item, Packet};

/// Beyond any of these limits a packet is dropped, and its sender repeats what was in it.
const PACKETS_MAX: usize = 4096;
const BYTES_MAX: usize = 64 << 20;
const AGE_MAX: Duration = Duration::from_secs(5);

/// The packets that are waiting for a newer map, oldest first.
#[derive(Default)]
pub struct EarlyPackets {
    packets: VecDeque<EarlyPacket>,
    bytes: usize,
    /// The version of the node's map when the packets were last looked through.
    reviewed_at_version: u64,
}

struct EarlyPacket {
    from: NodeId,
    packet: Packet,
    arrived_at: Moment,
}

impl EarlyPackets {
    fn push(&mut self, early: EarlyPacket) {
        if self.packets.len() < PACKETS_MAX && self.bytes < BYTES_MAX {
            self.bytes += early.packet.size_bytes();
            self.packets.push_back(early);
        }
    }

    fn expire(&mut self, now: Moment) {
        while let Some(old) = self.packets.pop_front_if(|it| now.since(it.arrived_at) >= AGE_MAX) {
            self.bytes -= old.packet.size_bytes();
        }
    }
}

impl Node {
    /// Returns the packet if the node may act on it now, and keeps it for later if not.
    pub(super) fn hold_if_early(&mut self, from: NodeId, mut packet: Packet) -> Option<Packet> {
        if !self.is_early(&packet) {
            return Some(packet);
        }
        let brings_map = |it: &mut Item| matches!(it, Item::Map(_)) || self.foreign_maps.awaits(it);
        for item in Vec::from_iter(packet.items.extract_if(.., brings_map)) {
            self.handle_item(from, item);
        }
        if !self.is_early(&packet) {
            self.release_early_packets();
            // The new map may say that its sender has been removed.
            return (!self.topology.removed.contains(&from)).then_some(packet);
        }
        self.compare_maps(from, packet.map_version);
        self.early.push(EarlyPacket { from, packet, arrived_at: self.now.moment });
        None
    }

    /// A ping is never early, because it has nothing to act on. Nor is a notice that this node has been
    /// removed, because a removed node is never sent the new map.
    fn is_early(&self, packet: &Packet) -> bool {
        packet.directory_version > self.topology.map.version
            && packet.item_count() > 0
            && !packet.items.contains(&Item::Removed)
    }

    /// Acts on the packets whose map has come, and asks again for the map that the others need.
    pub(super) fn release_early_packets(&mut self) {
        let (now, version) = (self.now, self.topology.map.version);
        self.early.expire(now.moment);
        if version > self.early.reviewed_at_version {
            let packets = take(&mut self.early).packets;
            self.early.reviewed_at_version = version;
            for early in packets {
                match self.is_early(&early.packet) {
                    true => self.early.push(early),
                    false => self.handle_packet(now, early.from, early.packet),
                }
            }
        }
        if let Some(newest) = self.early.packets.back() {
            self.compare_maps(newest.from, newest.packet.map_version);
        }
    }
}
