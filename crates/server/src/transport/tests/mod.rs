//! The transport on real sockets. This file is the rig, and the tests are beside it.

mod delivery;
mod delta;
mod failures;
mod far;
mod strangers;

use std::io;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tokio::sync::mpsc;
use tokio::time::timeout;
use waypoint_config::{Cluster, InitOptions};
use waypoint_node::{Lane, NodeId};

use super::{Event, Limits, Payload, Transport};

const N0: NodeId = NodeId(0);
const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(20);

impl Payload for Bytes {
    fn frames(&self) -> impl Iterator<Item = &Bytes> {
        std::iter::once(self)
    }

    fn is_image(&self, _: usize) -> bool {
        true
    }

    fn assemble(frames: &mut Vec<Bytes>) -> io::Result<Option<Bytes>> {
        match frames.pop() {
            Some(frame) if frame == "malformed" => Err(io::Error::other("malformed")),
            frame => Ok(frame),
        }
    }
}

/// A cluster, of which a test starts the nodes that it needs.
struct Rig {
    cluster: Cluster,
    _directory: TempDir,
}

struct Endpoint {
    transport: Transport<Bytes>,
    events: mpsc::UnboundedReceiver<Event<Bytes>>,
}

impl Rig {
    fn new() -> Rig {
        Rig::of_size(3)
    }

    fn of_size(nodes: u16) -> Rig {
        static NEXT_PORT: AtomicU16 = AtomicU16::new(22_000);
        let base_port = NEXT_PORT.fetch_add(2 * nodes, Ordering::Relaxed);
        let mut options = InitOptions { base_port, ..InitOptions::new(nodes.into(), 1) };
        if cfg!(target_os = "linux") {
            // An address of its own keeps this run clear of any other on the machine.
            options.hosts = vec![format!("127.1.{}.{}", fastrand::u8(..), fastrand::u8(1..255))];
        }
        let directory = TempDir::new().unwrap();
        Rig { cluster: Cluster::init(directory.path(), &options).unwrap(), _directory: directory }
    }

    fn address(&self, node: NodeId) -> String {
        self.cluster.node(node).unwrap().peer_address.clone()
    }

    fn start(&self, node: NodeId) -> Endpoint {
        self.start_with(node, Limits::default())
    }

    fn start_with(&self, node: NodeId, limits: Limits) -> Endpoint {
        let (sender, events) = mpsc::unbounded_channel();
        // Whether a packet is slow to arrive depends on how busy the machine is.
        let sink = move |event| match event {
            Event::Arriving(..)
            | Event::Refused(_)
            | Event::RoundTrip(..)
            | Event::Transferred(..) => {}
            event => drop(sender.send(event)),
        };
        let transport = Transport::start_with_limits(
            &self.cluster,
            node,
            limits,
            super::Releases::Supported,
            sink,
        )
        .unwrap();
        Endpoint { transport, events }
    }
}

impl Endpoint {
    fn send(&self, to: NodeId, lane: Lane, packet: impl Into<Bytes>) {
        self.transport.send(to, lane, packet.into());
    }

    async fn next_event(&mut self) -> Event<Bytes> {
        timeout(TIMEOUT, self.events.recv()).await.expect("an event in time").unwrap()
    }

    /// Fails if anything else happens first.
    async fn receive(&mut self, sender: NodeId, count: usize) -> Vec<Bytes> {
        let mut received = Vec::new();
        while received.len() < count {
            match self.next_event().await {
                Event::Packets { from, packets, .. } if from == sender => received.extend(packets),
                other => panic!("expected packets from {sender}, not {other:?}"),
            }
        }
        received
    }

    async fn expect_unreachable(&mut self, peer: NodeId) {
        let event = self.next_event().await;
        assert!(matches!(event, Event::Unreachable(node) if node == peer), "{event:?}");
    }

    /// Returns when the port is closed.
    async fn stop(mut self) {
        self.transport.listener.abort();
        let _ = (&mut self.transport.listener).await;
    }
}

/// A packet that tells its place in a series.
fn numbered(number: usize, length: usize) -> Bytes {
    let mut bytes = vec![number as u8; length.max(8)];
    bytes[..8].copy_from_slice(&(number as u64).to_le_bytes());
    bytes.into()
}

fn noise(seed: usize, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed as u64).fill(&mut bytes);
    bytes.into()
}

fn number_of(packet: &Bytes) -> usize {
    u64::from_le_bytes(*packet.first_chunk().unwrap()) as usize
}
