//! How tasks ask things of the node, which lives on a thread of its own.

use std::future;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::timeout;
use waypoint_node::{ClusterMap, Histogram, NodeId, NodeMetrics, Request, RequestId, Response};

use crate::inbox::{Inbox, Input};
use crate::transport::Transport;
use crate::usage::{Meters, Usage, bytes_in_use};

/// Further requests wait until one of these is answered or dropped.
const OPEN_REQUESTS_MAX: usize = 1 << 16;
/// For what the node should be able to say at once.
const INSPECT_TIMEOUT: Duration = Duration::from_secs(2);

/// The way to this process's node. It is cheap to clone.
#[derive(Clone)]
pub struct NodeHandle {
    shared: Arc<Shared>,
}

/// What can be reached from any thread.
pub struct Parts {
    pub id: NodeId,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub inbox: Arc<Inbox>,
    pub meters: Arc<Meters>,
    pub transport: Arc<Transport>,
    pub data_path: PathBuf,
    pub release: String,
}

struct Shared {
    parts: Parts,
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
        NodeHandle { shared: Arc::new(Shared { parts, permits, next_request }) }
    }

    pub fn id(&self) -> NodeId {
        self.shared.parts.id
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        Arc::clone(&self.shared.parts.map.borrow())
    }

    pub fn usage(&self) -> Usage {
        self.shared.parts.meters.usage(self.shared.parts.transport.traffic())
    }

    /// It is weighed on another thread, since a slow disk can hold up even a listing.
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

    pub fn release(&self) -> &str {
        &self.shared.parts.release
    }

    pub fn sync_times(&self) -> Histogram {
        self.shared.parts.meters.sync_times.lock().clone()
    }

    /// This node's own, without its history. `None` if its thread does not answer in time.
    pub async fn metrics(&self) -> Option<NodeMetrics> {
        timeout(INSPECT_TIMEOUT, self.metrics_of(self.id(), u64::MAX)).await.ok()?
    }

    /// `None` if the node cannot be reached. It waits for one that is only silent.
    pub async fn metrics_of(&self, node: NodeId, since: u64) -> Option<NodeMetrics> {
        match self.request(Request::NodeMetrics { node, since }).await {
            Response::NodeMetrics(metrics) => Some(*metrics),
            _ => None,
        }
    }

    /// Waits for as long as it takes. Dropping the future stops the node from trying further, though
    /// a command may still take effect.
    pub async fn request(&self, request: Request) -> Response {
        let shared = &*self.shared;
        let _permit = shared.permits.acquire().await;
        let id = RequestId(shared.next_request.fetch_add(1, Ordering::Relaxed));
        let (responder, response) = oneshot::channel();
        shared.parts.inbox.push(Input::Request { id, request, responder });

        let mut open = OpenRequest { id, inbox: &shared.parts.inbox, is_answered: false };
        // Without a response the node has stopped, and the client's connection is about to close.
        let Ok(response) = response.await else { return future::pending().await };
        open.mark_answered();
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
