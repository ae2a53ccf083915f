//! Sends requests from async tasks, such as HTTP handlers, to the node, which runs on its own
//! thread.

use std::future;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{Instant, timeout, timeout_at};
use waypoint_node::{
    ClusterMap, Histogram, MapTrust, NodeId, NodeMetrics, Request, RequestId, Response,
};

use crate::inbox::{Inbox, Input};
use crate::transport::Transport;
use crate::usage::{Meters, Usage, bytes_in_use};

/// When this many requests are open, further ones wait until one is answered or dropped.
const OPEN_REQUESTS_MAX: usize = 1 << 16;
/// How long to wait for the node's own metrics, which it should be able to report at once.
const INSPECT_TIMEOUT: Duration = Duration::from_secs(2);
/// For this long after the start, requests wait for the map to be confirmed.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(2500);

/// A handle for sending requests to this process's node. It is cheap to clone.
#[derive(Clone)]
pub struct NodeHandle {
    shared: Arc<Shared>,
}

/// The parts of a running node that any thread may use.
pub struct Parts {
    pub id: NodeId,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub map_trust: watch::Receiver<MapTrust>,
    pub inbox: Arc<Inbox>,
    pub meters: Arc<Meters>,
    pub transport: Arc<Transport>,
    pub data_path: PathBuf,
    pub release: String,
    pub cores: usize,
    pub exchanges: Arc<crate::outside::Exchanges>,
    pub exporter: crate::otlp::Exporter,
}

struct Shared {
    parts: Parts,
    started: Instant,
    permits: Semaphore,
    next_request: AtomicU64,
}

/// Cancels its request if it is dropped before the response.
struct OpenRequest<'a> {
    id: RequestId,
    inbox: &'a Inbox,
    is_answered: bool,
}

impl NodeHandle {
    pub fn new(parts: Parts) -> NodeHandle {
        let (permits, next_request) = (Semaphore::new(OPEN_REQUESTS_MAX), AtomicU64::new(1));
        NodeHandle {
            shared: Arc::new(Shared { parts, started: Instant::now(), permits, next_request }),
        }
    }

    pub fn id(&self) -> NodeId {
        self.shared.parts.id
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        Arc::clone(&self.shared.parts.map.borrow())
    }

    /// Returns the cluster's version, once that is later than this one.
    pub async fn version_after(&self, version: u8) -> u8 {
        let mut maps = self.shared.parts.map.clone();
        let later =
            maps.wait_for(|map| map.cluster_version > version).await.map(|it| it.cluster_version);
        match later {
            Ok(later) => later,
            Err(_) => std::future::pending().await,
        }
    }

    /// Whether the map has been confirmed since the node started. Just after the start, it waits for that.
    pub async fn is_map_confirmed(&self) -> bool {
        self.await_map_trust(MapTrust::Confirmed).await == MapTrust::Confirmed
    }

    pub fn map_trust(&self) -> MapTrust {
        *self.shared.parts.map_trust.borrow()
    }

    /// Like `map_trust`, but just after the start it waits for this much.
    pub async fn await_map_trust(&self, wanted: MapTrust) -> MapTrust {
        if self.map_trust() < wanted {
            let deadline = self.shared.started + CONFIRMATION_TIMEOUT;
            let mut trust = self.shared.parts.map_trust.clone();
            let _ = timeout_at(deadline, trust.wait_for(|it| *it >= wanted)).await;
        }
        self.map_trust()
    }

    pub fn data_path(&self) -> PathBuf {
        self.shared.parts.data_path.clone()
    }

    pub fn has_met_an_unlisted_peer(&self) -> bool {
        self.shared.parts.transport.has_met_an_unlisted_peer()
    }

    pub fn usage(&self) -> Usage {
        self.shared.parts.meters.usage(self.shared.parts.transport.traffic())
    }

    /// Measures the data directory on another thread, because a slow disk can block even a listing.
    async fn disk_in_use_bytes(&self) -> u64 {
        let path = self.shared.parts.data_path.clone();
        tokio::task::spawn_blocking(move || bytes_in_use(&path)).await.unwrap_or(0)
    }

    pub async fn disk_used_and_free_bytes(&self) -> Option<(u64, u64)> {
        let path = self.shared.parts.data_path.clone();
        let system = tokio::task::spawn_blocking(move || rustix::fs::statvfs(&path));
        let system = system.await.ok()?.ok()?;
        Some((self.disk_in_use_bytes().await, system.f_bavail.saturating_mul(system.f_frsize)))
    }

    pub fn cores(&self) -> usize {
        self.shared.parts.cores
    }

    pub(crate) fn exchanges(&self) -> &Arc<crate::outside::Exchanges> {
        &self.shared.parts.exchanges
    }

    pub(crate) fn exporter(&self) -> &crate::otlp::Exporter {
        &self.shared.parts.exporter
    }

    pub fn release(&self) -> &str {
        &self.shared.parts.release
    }

    pub fn sync_times(&self) -> Histogram {
        self.shared.parts.meters.sync_times.lock().clone()
    }

    /// Returns this node's metrics without their history, or `None` if its thread does not answer
    /// in time.
    pub async fn metrics(&self) -> Option<NodeMetrics> {
        timeout(INSPECT_TIMEOUT, self.metrics_of(self.id(), u64::MAX)).await.ok()?
    }

    /// Returns a node's metrics, or `None` if the node is known to be unreachable. There is no
    /// timeout, so this keeps waiting for a node that is merely silent.
    pub async fn metrics_of(&self, node: NodeId, since: u64) -> Option<NodeMetrics> {
        match self.request(Request::NodeMetrics { node, since }).await {
            Response::NodeMetrics(metrics) => Some(*metrics),
            _ => None,
        }
    }

    /// Sends a request to the node and waits for the response, with no timeout. Dropping the future
    /// stops the node from trying further, though a command may still take effect.
    pub async fn request(&self, request: Request) -> Response {
        // One task may await a request to each of many places. Tokio's budget lets it advance only 128 of them in a
        // turn, in which it polls them all, and that would cost the square of their number.
        tokio::task::unconstrained(self.exchange(request)).await
    }

    async fn exchange(&self, request: Request) -> Response {
        let shared = &*self.shared;
        let _permit = shared.permits.acquire().await;
        let id = RequestId(shared.next_request.fetch_add(1, Ordering::Relaxed));
        let (responder, response) = oneshot::channel();
        let kind = match &request {
            Request::Command { command, .. } if command.reads_table() => Some(0),
            Request::Command { command: waypoint_place::Command::Table { .. }, .. } => Some(1),
            _ => None,
        };
        let began = Instant::now();
        shared.parts.inbox.push(Input::Request { id, request, responder });

        let mut open = OpenRequest { id, inbox: &shared.parts.inbox, is_answered: false };
        // Without a response the node has stopped, and the client's connection is about to close.
        let Ok(response) = response.await else { return future::pending().await };
        open.mark_answered();
        if let Some(kind) = kind { crate::x::TIMES.lock()[kind].push(began.elapsed().as_micros() as u32) }
        response
    }
}

impl OpenRequest<'_> {
    fn mark_answered(&mut self) {
        self.is_answered = true;
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        if !self.is_answered {
            self.inbox.push(Input::CancelRequest(self.id));
        }
    }
}
