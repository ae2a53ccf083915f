//! Holding a lease on a batch while launching, and reading the leases of others. `api/lease.rs` says
//! what leases are for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Method;
use serde::de::IgnoredAny;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use waypoint_node::NodeId;

use crate::api::{Lease, LeaseState, LeaseStore, Leases};
use crate::request::{Request, Setback};
use crate::route::Route;
use crate::{Client, Error, Result};

const RENEW_INTERVAL: Duration = Duration::from_secs(1);
/// A write that has not succeeded by then is sent to another node as well. The interval doubles, up
/// to `RENEW_INTERVAL`.
const FIRST_HEDGE_INTERVAL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);
/// A lease that cannot be ended in this time is left to expire.
const END_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps `results` waiting until it is ended. If it is dropped instead, the lease expires.
pub struct HeldLease {
    writer: Arc<Writer>,
    renewing: JoinSet<()>,
}

struct Writer {
    leases: BatchLeases,
    id: String,
    renewals: AtomicU64,
}

#[derive(Clone)]
pub(crate) struct BatchLeases {
    pub client: Client,
    pub batch: String,
}

impl Client {
    /// Tells readers of the batch that launches are on their way. It returns at once, and renews the
    /// lease in the background, so no launch waits for it.
    pub fn take_lease(&self, batch: &str) -> HeldLease {
        let writer = Arc::new(Writer {
            leases: BatchLeases { client: self.clone(), batch: batch.to_owned() },
            id: format!("{:016x}", fastrand::u64(..)),
            renewals: AtomicU64::new(0),
        });
        let (mut renewing, renewer) = (JoinSet::new(), writer.clone());
        renewing.spawn(async move {
            loop {
                renewer.write(LeaseState::Sending).await;
                sleep(RENEW_INTERVAL).await;
            }
        });
        HeldLease { writer, renewing }
    }
}

impl HeldLease {
    /// Call it once every launch has been acknowledged, or the launcher has failed.
    pub async fn end(mut self, has_sent_all: bool) {
        self.renewing.shutdown().await;
        let state = if has_sent_all { LeaseState::Finished } else { LeaseState::Abandoned };
        let _ = timeout(END_TIMEOUT, self.writer.write(state)).await;
    }
}

impl Writer {
    /// Tries until a write succeeds or is refused for good. A refusal, such as that of a wrong
    /// token, is left for the launches to report.
    async fn write(&self, state: LeaseState) {
        let nodes = &self.leases.client.nodes;
        let mut candidates: Vec<NodeId> = nodes.shuffled().collect();
        candidates.sort_by_key(|node| !nodes.seems_alive(*node));
        let (mut tries, mut interval) = (FuturesUnordered::new(), FIRST_HEDGE_INTERVAL);
        for node in candidates.into_iter().cycle() {
            // Each try has a new number, so that readers see progress even if no answer gets back.
            let renewal = self.renewals.fetch_add(1, Ordering::Relaxed);
            tries.push(self.leases.write_at(node, Lease { id: self.id.clone(), renewal, state }));
            let settling = async {
                while let Some(tried) = tries.next().await {
                    if !tried.is_err_and(|setback| setback.is_transient()) {
                        return;
                    }
                }
                std::future::pending().await
            };
            if timeout(interval, settling).await.is_ok() {
                return;
            }
            interval = RENEW_INTERVAL.min(2 * interval);
        }
    }
}

impl BatchLeases {
    fn request(&self, method: Method) -> Request {
        Request::new(method, &["batches", &self.batch, "leases"])
    }

    async fn write_at(&self, node: NodeId, lease: Lease) -> std::result::Result<(), Setback> {
        let request = self.request(Method::POST).with(&lease);
        let response = self.client.nodes.send(node, &request, PATIENCE).await;
        if let Err(Setback::Silent(_)) = response {
            self.client.nodes.suspect(node);
        }
        response?.whole::<IgnoredAny>().await.map(drop)
    }
}

impl LeaseStore for BatchLeases {
    type Error = Error;

    async fn read(&self) -> Result<Vec<Lease>> {
        let request = self.request(Method::GET);
        Ok(self.client.call::<Leases>(&mut Route::anywhere(), &request).await?.leases)
    }

    fn write_in_background(&self, lease: Lease) {
        let (leases, node) = (self.clone(), Route::anywhere().pick(&self.client));
        tokio::spawn(async move { leases.write_at(node, lease).await });
    }
}
