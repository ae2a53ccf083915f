//! Fills the packets for one peer and lane, which all have the same envelope.

use std::mem::replace;

use crate::packet::Packet;

/// A packet takes no more items once it is this large.
const PACKET_BYTES_FULL: usize = 2 << 20;

pub struct Packer<Sink> {
    packet: Packet,
    bytes: usize,
    sink: Sink,
}

impl<Sink: FnMut(Packet)> Packer<Sink> {
    pub fn new(blank: Packet, sink: Sink) -> Packer<Sink> {
        Packer { packet: blank, bytes: 0, sink }
    }

    /// Adds items, each with its size, to one of the packet's lists. Starts a new packet whenever one
    /// is full.
    pub fn add<T>(&mut self, items: Vec<(T, usize)>, list: impl Fn(&mut Packet) -> &mut Vec<T>) {
        list(&mut self.packet).reserve_exact(items.len());
        for (item, bytes) in items {
            if self.bytes >= PACKET_BYTES_FULL {
                self.begin_next();
            }
            self.bytes += bytes;
            list(&mut self.packet).push(item);
        }
    }

    fn begin_next(&mut self) {
        let (items, relayed, detoured) = Default::default();
        let removed = self.packet.removed.clone();
        let blank = Packet { items, relayed, detoured, removed, ..self.packet };
        (self.sink)(replace(&mut self.packet, blank));
        self.bytes = 0;
    }

    /// Sends the last packet, even if it is empty.
    pub fn finish(mut self) {
        (self.sink)(self.packet);
    }
}
