//! Decides whether a peer is near or far, from the shortest round trip to it.
//!
//! The first measurement is the time that a connection takes to open. That is one packet, which a busy host or a cold
//! route may hold up for milliseconds. So while a peer seems far, its connections keep asking the kernel. A wrong
//! verdict is dear: whole agents are compressed and sent where deltas would do, and reads and snapshots take slower ways.

use std::time::Duration;

use tokio::time::Instant;

use super::outbound::Stream;
use super::peers::Peer;
use super::{Event, Shared, socket};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn is_near<P>(shared: &Shared<P>, peer: &Peer<P>) -> bool {
    *peer.round_trip.lock() < shared.limits.far_round_trip
}

pub(super) fn note_round_trip<P>(shared: &Shared<P>, peer: &Peer<P>, round_trip: Duration) {
    (shared.sink)(Event::RoundTrip(peer.id, round_trip));
    let mut shortest = peer.round_trip.lock();
    *shortest = round_trip.min(*shortest);
}

/// Watches one connection for a sign that its peer is near after all.
pub(super) struct Lookout {
    looked_at: Instant,
}

impl Lookout {
    pub fn new() -> Lookout {
        Lookout { looked_at: Instant::now() }
    }

    /// Returns whether the peer is near. Call it as the connection is used.
    pub fn look<P>(&mut self, shared: &Shared<P>, peer: &Peer<P>, stream: &Stream) -> bool {
        if !is_near(shared, peer) && self.looked_at.elapsed() >= LOOK_INTERVAL {
            self.looked_at = Instant::now();
            let round_trip = socket::kernel_round_trip(stream.get_ref().0);
            if let Some(short) = round_trip.filter(|it| *it < shared.limits.far_round_trip) {
                note_round_trip(shared, peer, short);
            }
        }
        is_near(shared, peer)
    }
}
