//! Keeps a repeated ping from waking the node's thread.
//!
//! Most of an idle node's CPU time goes in wake-ups. A ping only restarts a timeout that is
//! longer than the time between the node's ticks, and the node handles all queued inputs before each
//! tick. So a ping can wait in the inbox, with the time of its arrival.
//! Only a ping that differs from the peer's previous
//! one can require an answer or end a wait, and such a ping still wakes the node.

use foldhash::HashMap;
use parking_lot::Mutex;
use waypoint_node::{Encoded, NodeId};

use crate::transport::Event;

/// Longer packets are not examined, so that a large packet is never decoded twice.
const PING_BYTES_MAX: usize = 96;

#[derive(Default)]
pub struct Pings {
    /// The most recent ping from each neighbour.
    last: Mutex<HashMap<NodeId, Vec<u8>>>,
}

impl Pings {
    /// Whether the event need not wake the node.
    pub fn may_wait(&self, event: &Event) -> bool {
        match event {
            Event::Packets { from, packets, .. } => {
                matches!(&packets[..], [packet] if self.is_repeated(*from, packet))
            }
            Event::Arriving(..)
            | Event::Refused(_)
            | Event::RoundTrip(..)
            | Event::Transferred(..) => false,
            // The peer's next ping will show that it is alive after all, so that ping must wake the
            // node.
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
        let copy = Encoded { head: packet.head.clone(), ..Encoded::default() };
        if copy.decode().is_ok_and(|packet| packet.is_ping()) {
            last.insert(from, packet.head.to_vec());
        }
        false
    }
}
