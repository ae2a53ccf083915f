//! Carries packets between nodes, over TCP and mutual TLS.
//!
//! A *lane* is one of three ordered channels between two nodes: control, normal and bulk. There is
//! one connection for each peer, lane and direction. So a snapshot never delays a vote, and two
//! nodes that dial each other at once have no conflict to resolve. A connection is opened when the
//! first packet needs it. It is closed after a long idle time, or sooner if there are too many
//! connections.
//!
//! A lane keeps its packets in order and never duplicates one. It may lose packets, when a
//! connection fails or when its queue is full. In both cases the sending node gets
//! [`Event::Unreachable`]. The transport never retransmits, because only the node knows what is
//! still worth sending.
//!
//! Over a wide area, packets are compressed, and large ones are fetched in chunks (`far/`). Between the
//! nearby nodes of a small cluster, only what has changed in an agent is sent (`delta/`).
//!
//! The node's thread only queues encoded packets, and receives batches of them through the *sink*,
//! a callback that pushes to its inbox. Encryption and system calls happen on the `tokio` runtime's
//! threads, which send all of a connection's queued packets together.

mod backoff;
mod delta;
mod dial;
mod distance;
mod far;
mod frame;
mod greeting;
mod inbound;
mod limits;
mod names;
mod outbound;
mod outbox;
mod peers;
mod roster;
pub(crate) mod socket;
#[cfg(test)]
mod tests;
mod vigil;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use waypoint_config::{Cluster, ClusterId, PeerTls};
use waypoint_node::{ClusterMap, Encoded, Lane, NodeId, Settings};

use crate::process::open_files_max;
use greeting::Greeting;
use limits::Limits;
use peers::Peers;
use roster::Roster;
use vigil::Vigil;

/// What the transport needs of a packet. The tests use plain bytes, of any size they like.
pub trait Payload: Sized + Send + Sync + 'static {
    fn frames(&self) -> impl Iterator<Item = &Bytes>;
    /// Whether this frame is an agent's image, so that later frames are likely to repeat much of it.
    fn is_image(&self, _frame: usize) -> bool {
        false
    }
    /// Takes the frames if they form a whole packet. The transport calls this after each frame
    /// arrives.
    fn assemble(frames: &mut Vec<Bytes>) -> io::Result<Option<Self>>;
}

impl Payload for Encoded {
    fn frames(&self) -> impl Iterator<Item = &Bytes> {
        std::iter::once(&self.head).chain(&self.bodies)
    }

    fn is_image(&self, frame: usize) -> bool {
        frame.checked_sub(1).is_some_and(|body| self.images.binary_search(&body).is_ok())
    }

    fn assemble(frames: &mut Vec<Bytes>) -> io::Result<Option<Encoded>> {
        let Some((head, bodies)) = frames.split_first() else { return Ok(None) };
        if bodies.len() < Encoded::bodies_after(head).map_err(io::Error::other)? {
            return Ok(None);
        }
        let head = frames.remove(0);
        Ok(Some(Encoded::received(head, std::mem::take(frames))))
    }
}

#[derive(Debug)]
pub enum Event<P = Encoded> {
    /// Keep the receipt until the packets have been handled.
    Packets { from: NodeId, packets: Vec<P>, receipt: Receipt },
    /// A packet from this peer has been arriving for a while, and bytes of it still come.
    Arriving(NodeId, Lane),
    /// Packets to or from this peer may have been lost.
    Unreachable(NodeId),
    /// Nothing listens at this peer's address. This follows an [`Event::Unreachable`].
    Refused(NodeId),
    /// A round trip to this peer took so long. See `distance.rs`.
    RoundTrip(NodeId, Duration),
    /// A large packet to or from this distant peer took so long. Meanwhile this many bytes went the same way, with all peers.
    Transferred(NodeId, u64, Duration),
}

/// Counts its packets against their lane's allowance until it is dropped. A lane whose allowance is
/// used up is not read, so the sink needs no bound of its own.
#[derive(Debug)]
pub struct Receipt {
    _allowance: OwnedSemaphorePermit,
    pub at: Instant,
}

/// Totals since the start. Bytes are those of frames, before encryption.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub bytes_sent: u64,
    pub packets_sent: u64,
    pub bytes_received: u64,
    pub packets_received: u64,
    /// Packets that were never written, because the queue was full or the peer could not be
    /// dialled.
    pub packets_dropped: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The node's address or credentials could not be read.
    #[error(transparent)]
    Config(#[from] waypoint_config::Error),
    /// Another process listens on the node's port.
    #[error(
        "cannot listen for peers on {0}: the port is taken; stop what is using it (is this node \
         running already?), or make the cluster with another --base-port"
    )]
    PortTaken(SocketAddr),
    /// The operating system refused for another reason.
    #[error("cannot listen for peers on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    /// The operating system gave no random number.
    #[error("cannot draw a random number: {0}")]
    NoRandomness(getrandom::Error),
}

/// Which releases a node talks to. See `stopped_upgrade.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Releases {
    Supported,
    /// Those that have this version, or a later one.
    Since(u8),
}

/// A node's connections to its peers. Dropping the transport closes the port and every connection.
pub struct Transport<P: Payload = Encoded> {
    shared: Arc<Shared<P>>,
    listener: JoinHandle<()>,
}

/// What every connection's task needs.
struct Shared<P> {
    me: NodeId,
    cluster: ClusterId,
    releases: parking_lot::Mutex<Releases>,
    tls: PeerTls,
    limits: Limits,
    runtime: Handle,
    sink: Box<dyn Fn(Event<P>) + Send + Sync>,
    peers: Peers<P>,
    roster: Roster,
    dial_slots: Semaphore,
    /// How many more lanes, of either direction, may have their chunks fetched on many connections.
    striped_links: Semaphore,
    chunks: parking_lot::Mutex<far::Cache>,
    originals: Arc<delta::Originals>,
    /// By lane: how many more bytes may be handed to the sink.
    allowances: [Arc<Semaphore>; Lane::ALL.len()],
    counters: Counters,
    vigil: Vigil,
}

impl<P> Shared<P> {
    fn greeting(&self, lane: Lane) -> Greeting {
        let greeting = Greeting::new(self.cluster, self.me, lane);
        match *self.releases.lock() {
            Releases::Since(oldest) => {
                Greeting { earlier_versions: greeting.version - u16::from(oldest), ..greeting }
            }
            Releases::Supported => greeting,
        }
    }
}

#[derive(Default)]
struct Counters {
    bytes_sent: AtomicU64,
    packets_sent: AtomicU64,
    bytes_received: AtomicU64,
    packets_received: AtomicU64,
    packets_dropped: AtomicU64,
}

fn count(counter: &AtomicU64, amount: usize) {
    counter.fetch_add(amount as u64, Ordering::Relaxed);
}

/// Times a transfer against one of the counters of bytes.
struct Gauge(Instant, u64);

impl Gauge {
    fn start(counter: &AtomicU64) -> Gauge {
        Gauge(Instant::now(), counter.load(Ordering::Relaxed))
    }

    fn finish<P>(self, peer: NodeId, counter: &AtomicU64) -> Event<P> {
        Event::Transferred(peer, counter.load(Ordering::Relaxed) - self.1, self.0.elapsed())
    }
}

impl<P: Payload> Transport<P> {
    /// Call it within a tokio runtime. The sink runs on that runtime's threads, and must not block.
    pub fn start(
        cluster: &Cluster,
        me: NodeId,
        settings: &Settings,
        releases: Releases,
        sink: impl Fn(Event<P>) + Send + Sync + 'static,
    ) -> Result<Transport<P>, TransportError> {
        let original_bytes = crate::memory_limit::original_bytes_max(settings);
        let limits = Limits { original_bytes, ..Limits::outlasting(settings.dead_after) };
        Transport::start_with_limits(cluster, me, limits, releases, sink)
    }

    fn start_with_limits(
        cluster: &Cluster,
        me: NodeId,
        limits: Limits,
        releases: Releases,
        sink: impl Fn(Event<P>) + Send + Sync + 'static,
    ) -> Result<Transport<P>, TransportError> {
        let address = cluster.peer_listen_address(me)?;
        let listener = socket::listen(address).map_err(|cause| match cause.kind() {
            io::ErrorKind::AddrInUse => TransportError::PortTaken(address),
            _ => TransportError::Listen { address, cause },
        })?;
        let run = getrandom::u64().map_err(TransportError::NoRandomness)?;
        let shared = Arc::new(Shared {
            me,
            cluster: cluster.id(),
            releases: releases.into(),
            tls: cluster.peer_tls(me)?,
            runtime: Handle::current(),
            sink: Box::new(sink),
            peers: Peers::new(),
            roster: Roster::default(),
            dial_slots: Semaphore::new(limits.dials),
            striped_links: Semaphore::new(
                limits.striped_links.min(open_files_max() / 4 / far::STRIPES),
            ),
            chunks: Default::default(),
            originals: Arc::new(delta::Originals::new(me, run, limits.original_bytes)),
            allowances: limits.unhandled_bytes.map(|bytes| Arc::new(Semaphore::new(bytes))),
            counters: Counters::default(),
            vigil: Vigil::default(),
            limits,
        });
        shared.peers.replace(addresses_in(cluster.map()));
        let listener = tokio::spawn(inbound::accept_all(shared.clone(), listener));
        Ok(Transport { shared, listener })
    }

    /// Queues the packet, or drops it. It never blocks, and any thread may call it.
    pub fn send(&self, to: NodeId, lane: Lane, packet: P) {
        let shared = &self.shared;
        let is_queued = shared.peers.find(to).is_some_and(|peer| {
            let outbox = peer.outbox(lane, || outbound::spawn(shared, &peer, lane));
            outbox.push(packet, shared.limits.queued_bytes[lane as usize])
        });
        if !is_queued {
            count(&shared.counters.packets_dropped, 1);
        }
    }

    /// Replaces the list of peers and their `host:port` addresses, which at first come from the map
    /// in the cluster directory. Only connections to peers that were removed or changed their
    /// address are closed.
    pub fn set_peers(&self, peers: impl IntoIterator<Item = (NodeId, String)>) {
        self.shared.peers.replace(peers);
    }

    /// Undoes [`Releases::Since`].
    pub fn admit_supported_releases(&self) {
        *self.shared.releases.lock() = Releases::Supported;
    }

    /// The newest version that the peer supports, if it answers.
    pub fn ask_version(&self, node: NodeId) -> impl Future<Output = Option<u16>> + use<P> {
        let shared = Arc::clone(&self.shared);
        async move { dial::ask_version(&shared, &*shared.peers.find(node)?).await.ok() }
    }

    /// Like dropping it, but returns only once the port is free.
    pub async fn close(mut self) {
        self.listener.abort();
        let _ = (&mut self.listener).await;
    }

    /// Whether a peer still sends on a connection that it opened before this moment. It blocks until it
    /// can tell. See `vigil.rs`.
    pub fn has_stayed_connected_since(&self, moment: Instant) -> bool {
        self.shared.vigil.wait_for_connection_older_than(moment)
    }

    /// Whether a node of this cluster has called that is not in the list of peers.
    pub fn has_met_an_unlisted_peer(&self) -> bool {
        self.shared.peers.has_unlisted()
    }

    pub fn traffic(&self) -> Traffic {
        let counters = &self.shared.counters;
        Traffic {
            bytes_sent: counters.bytes_sent.load(Ordering::Relaxed),
            packets_sent: counters.packets_sent.load(Ordering::Relaxed),
            bytes_received: counters.bytes_received.load(Ordering::Relaxed),
            packets_received: counters.packets_received.load(Ordering::Relaxed),
            packets_dropped: counters.packets_dropped.load(Ordering::Relaxed),
        }
    }
}

impl<P: Payload> Drop for Transport<P> {
    fn drop(&mut self) {
        self.listener.abort();
        self.set_peers([]);
    }
}

fn addresses_in(map: &ClusterMap) -> impl Iterator<Item = (NodeId, String)> + '_ {
    map.node_ids().zip(map.nodes.iter().map(|node| node.peer_address.clone()))
}
