//! Lets a ping that says nothing new wait for the node's next round.
//!
//! What an idle node costs is its wake-ups. It counts silence in its own ticks, and takes its inputs
//! before each, so a ping does the same good whenever it is handled between two ticks. Only one that
//! differs from the last can call for an answer, or end a wait.

use foldhash::HashMap;
use parking_lot::Mutex;
use waypoint_node::{Encoded, NodeId};

use crate::transport::Event;

/// So that nothing long is decoded twice.
const PING_BYTES_MAX: usize = 96;

#[derive(Default)]
pub struct Pings {
    /// The last from each neighbour.
    last: Mutex<HashMap<NodeId, Vec<u8>>>,
}

impl Pings {
    /// Whether the event need not wake the node.
    pub fn may_wait(&self, event: &Event) -> bool {
        match event {
            Event::Packets { from, packets, .. } => {
                matches!(&packets[..], [packet] if self.is_repeated(*from, packet))
            }
            // The next ping will say that it is alive after all.
            Event::Unreachable(peer) => {
                self.last.lock().remove(peer);
                false
            }
        }
    }

    fn is_repeated(&self, from: NodeId, packet: &Encoded) -> bool {
        if packet.head.len() > PING_BYTES_MAX || !packet.bodies.is_empty() {
            return false;
        }
        let mut last = self.last.lock();
        if last.get(&from).is_some_and(|last| packet.head == *last) {
            return true;
        }
        let copy = Encoded { head: packet.head.clone(), bodies: Vec::new() };
        if copy.decode().is_ok_and(|packet| packet.is_ping()) {
            last.insert(from, packet.head.to_vec());
        }
        false
    }
}
