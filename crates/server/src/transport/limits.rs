//! The transport's bounds and timeouts.

use std::time::Duration;

use waypoint_node::Lane;

const MIB: usize = 1 << 20;

type ByLane = [usize; Lane::ALL.len()];

pub(super) struct Limits {
    /// The longest packet: nearly all that a frame's header can say, for a snapshot is one frame.
    pub packet_bytes: usize,
    /// What may wait for one connection, beside the largest packet there. As much again may be in
    /// the middle of being written.
    pub queued_bytes: ByLane,
    /// What the sink may hold from all peers together. Each lane has its own, so that no flood on
    /// the others keeps Control from being read.
    pub unhandled_bytes: ByLane,
    /// Handshakes at once with peers that we dial.
    pub dials: usize,
    /// Handshakes at once with those who dial us, who may be anyone.
    pub accepts: usize,
    /// A handshake that takes longer is waiting rather than working, and keeps no other waiting.
    pub handshake_grace: Duration,
    /// Generous, because a cluster that starts all at once on few cores is slow but not broken.
    pub handshake_timeout: Duration,
    /// Allows for one lost SYN. After that TCP backs off further than a fresh attempt would.
    pub connect_timeout: Duration,
    /// How long the kernel keeps trying to deliver. Without it, retransmissions into a black hole
    /// back off to minutes, and the connection stays silent long after the network has healed.
    pub delivery_timeout: Duration,
    /// The same for kernels without that option. It is longer because a socket on a slow link
    /// makes room only now and then, which from here looks like a stall.
    pub write_timeout: Duration,
    /// A connection is closed after one to two of these without a packet.
    pub idle_period: Duration,
    /// Beyond this many that we have dialled, idle ones are closed early. It leaves room for the
    /// neighbours' lanes and the relays of a few thousand nodes.
    pub connections: usize,
    /// But none that has carried a packet within this time.
    pub in_use_for: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            packet_bytes: 4000 * MIB,
            queued_bytes: [8 * MIB, 64 * MIB, 128 * MIB],
            unhandled_bytes: [16 * MIB, 32 * MIB, 64 * MIB],
            dials: 64,
            accepts: 256,
            handshake_grace: Duration::from_millis(500),
            handshake_timeout: Duration::from_secs(10),
            connect_timeout: Duration::from_millis(2500),
            delivery_timeout: Duration::from_secs(5),
            write_timeout: Duration::from_secs(30),
            idle_period: Duration::from_secs(60),
            connections: 160,
            in_use_for: Duration::from_secs(1),
        }
    }
}
