//! Holding a lease on a batch while launching, and reading the leases of others. `api::Lease` says
//! what leases are for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Method;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use waypoint_map::NodeId;

use crate::api::{Lease, LeaseState, LeaseStore, Leases};
use crate::request::{Request, RetryReason};
use crate::{Client, Error, Result};

const RENEW_INTERVAL: Duration = Duration::from_secs(1);
/// A request that has not succeeded after this interval is sent to another node as well. The
/// interval doubles, up to `RENEW_INTERVAL`. Writes use a shorter one, because a reader that has
/// just started may miss a lease that is written late.
const WRITE_HEDGE_INTERVAL: Duration = Duration::from_millis(50);
const READ_HEDGE_INTERVAL: Duration = Duration::from_millis(200);
/// The timeout of one attempt, which is long enough for a very slow cluster. A long timeout delays
/// nothing, because other nodes are asked meanwhile.
const TIMEOUT: Duration = Duration::from_secs(16);
/// A lease that cannot be ended in this time is left to expire.
const END_TIMEOUT: Duration = Duration::from_secs(2);

/// A lease that keeps `results` waiting until the lease is ended. If it is dropped instead, it
/// expires.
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
    /// Ends the lease. Call this once every launch has been acknowledged, or the launcher has
    /// failed.
    pub async fn end(mut self, has_sent_all: bool) {
        self.renewing.shutdown().await;
        let state = if has_sent_all { LeaseState::Finished } else { LeaseState::Abandoned };
        let _ = timeout(END_TIMEOUT, self.writer.write(state)).await;
    }
}

impl Writer {
    /// Writes the lease. Errors, such as a wrong token, are ignored because the launches will
    /// report them.
    async fn write(&self, state: LeaseState) {
        // Each try has a new number, so that readers see progress even if no answer gets back.
        let request = || {
            let renewal = self.renewals.fetch_add(1, Ordering::Relaxed);
            self.leases.request(Method::POST).with(&Lease { id: self.id.clone(), renewal, state })
        };
        let _ = self.leases.client.hedge::<IgnoredAny>(WRITE_HEDGE_INTERVAL, request).await;
    }
}

impl BatchLeases {
    fn request(&self, method: Method) -> Request {
        Request::new(method, &["batches", &self.batch, "leases"])
    }
}

impl LeaseStore for BatchLeases {
    type Error = Error;

    async fn read(&self) -> Result<Vec<Lease>> {
        let request = || self.request(Method::GET);
        Ok(self.client.hedge::<Leases>(READ_HEDGE_INTERVAL, request).await?.leases)
    }

    fn write_in_background(&self, lease: Lease) {
        let (client, request) = (self.client.clone(), self.request(Method::POST).with(&lease));
        tokio::spawn(timeout(END_TIMEOUT, async move {
            client.hedge::<IgnoredAny>(WRITE_HEDGE_INTERVAL, || request.clone()).await
        }));
    }
}

impl Client {
    /// Like `call`, but asks one more node after each interval, without waiting for the earlier
    /// attempts to fail. Detecting a frozen node takes seconds, which is too long for a lease.
    async fn hedge<T: DeserializeOwned>(
        &self,
        mut interval: Duration,
        request: impl Fn() -> Request,
    ) -> Result<T> {
        let (mut tries, mut untried) = (FuturesUnordered::new(), Vec::new());
        loop {
            if untried.is_empty() {
                untried.extend(self.nodes.shuffled());
                untried.sort_by_cached_key(|node| self.nodes.seems_alive(*node));
            }
            tries.extend(untried.pop().map(|node| self.try_at(node, request())));
            let settling = async {
                loop {
                    match tries.next().await {
                        Some(Ok(answer)) => return Ok(answer),
                        Some(Err(RetryReason::Refused(problem)))
                            if !problem.code.is_transient() =>
                        {
                            return Err(problem.into());
                        }
                        Some(Err(_)) => {}
                        None => std::future::pending().await,
                    }
                }
            };
            if let Ok(settled) = timeout(interval, settling).await {
                return settled;
            }
            interval = RENEW_INTERVAL.min(2 * interval);
        }
    }

    async fn try_at<T: DeserializeOwned>(
        &self,
        node: NodeId,
        request: Request,
    ) -> std::result::Result<T, RetryReason> {
        let response = self.nodes.send(node, &request, TIMEOUT).await;
        if let Err(RetryReason::Silent(_)) = response {
            self.nodes.suspect(node);
        }
        response?.whole().await
    }
}
