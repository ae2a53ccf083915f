//! The transport's bounds and timeouts.

use std::time::Duration;

use waypoint_node::Lane;

const MIB: usize = 1 << 20;

type ByLane = [usize; Lane::ALL.len()];

pub(super) struct Limits {
    /// The largest packet. It is close to the most that a frame's header can express, because a
    /// record is sent as one frame.
    pub packet_bytes: usize,
    /// The bytes that may be queued for one connection, not counting the largest queued packet. The
    /// same amount again may be in the middle of being written.
    pub queued_bytes: ByLane,
    /// The unhandled bytes that the sink may hold from all peers together. Each lane has its own
    /// allowance, so that a flood on another lane cannot keep the control lane from being read.
    pub unhandled_bytes: ByLane,
    /// The most concurrent handshakes on outgoing connections.
    pub dials: usize,
    /// The most concurrent handshakes on incoming connections, which anyone can open.
    pub accepts: usize,
    /// A handshake that takes longer than this is presumably waiting for the other end, so it gives
    /// up its slot to other handshakes.
    pub handshake_grace: Duration,
    /// Generous, because a cluster that starts all at once on few cores is slow but not broken.
    pub handshake_timeout: Duration,
    /// This allows for one lost SYN. After that, a new attempt is faster than waiting for TCP's
    /// backoff.
    pub connect_timeout: Duration,
    /// How often a control lane that has been lost is dialled. An excluded peer is readmitted only once
    /// that lane works again, and until then its places cannot bear the death of another node.
    pub redial_interval: Duration,
    /// How long the kernel keeps trying to deliver. Without it, retransmissions into a black hole
    /// back off to minutes, and the connection stays silent long after the network has healed.
    pub delivery_timeout: Duration,
    /// The same for the control lane. After so long a silence there, the peer counts as dead in any
    /// case, and redialling notices the end of a cut sooner than a retransmission would.
    pub control_delivery_timeout: Duration,
    /// The fallback for kernels that do not support `delivery_timeout`. It is longer because a
    /// socket on a slow link accepts more data only occasionally, which looks like a stall to the
    /// writer.
    pub write_timeout: Duration,
    /// A connection is closed after one to two of these without a packet.
    pub idle_period: Duration,
    /// With more outgoing connections than this, idle ones are closed early. The number is enough
    /// for the lanes to a node's neighbours and for its relays, in a cluster of a few thousand
    /// nodes.
    pub connections: usize,
    /// A connection that has carried a packet within this time is never closed early.
    pub in_use_for: Duration,
    /// A peer is far away unless some round trip to it has been shorter than this.
    pub far_round_trip: Duration,
    /// Every connection seems to take this much longer to open.
    #[cfg(test)]
    pub opening_delay: Duration,
    /// How much is kept of what has been fetched from distant peers.
    pub chunk_cache_bytes: usize,
    /// How much is kept of the images that deltas may refer to.
    pub original_bytes: usize,
    /// In a larger cluster, agents return to a node too seldom for deltas to pay.
    pub delta_nodes: usize,
    /// The most lanes whose chunks are fetched on many connections.
    pub striped_links: usize,
}

impl Limits {
    /// The dialling peer closes an idle connection within two idle periods. After this, it is presumed to be gone.
    pub fn longest_silence(&self) -> Duration {
        3 * self.idle_period
    }

    /// A connection that gives up marks its peer as dead, so none may do that before the failure timeout.
    pub fn outlasting(failure_timeout: Duration) -> Limits {
        let mut limits = Limits::default();
        for timeout in [
            &mut limits.handshake_timeout,
            &mut limits.connect_timeout,
            &mut limits.delivery_timeout,
            &mut limits.control_delivery_timeout,
            &mut limits.write_timeout,
        ] {
            *timeout = failure_timeout.max(*timeout);
        }
        limits
    }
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
            redial_interval: Duration::from_millis(150),
            delivery_timeout: Duration::from_secs(5),
            control_delivery_timeout: Duration::from_secs(2),
            write_timeout: Duration::from_secs(30),
            idle_period: Duration::from_secs(60),
            connections: 160,
            in_use_for: Duration::from_secs(1),
            far_round_trip: waypoint_node::FAR_ROUND_TRIP_MIN,
            #[cfg(test)]
            opening_delay: Duration::ZERO,
            chunk_cache_bytes: 64 * MIB,
            original_bytes: 64 * MIB,
            delta_nodes: 32,
            striped_links: 32,
        }
    }
}
