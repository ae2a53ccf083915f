//! Holding a lease on a batch while launching, and reading the leases of others. `api::Lease` says
//! what leases are for.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Method;
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use waypoint_map::NodeId;

use crate::api::{Code, LEASE_TIME, Lease, LeaseState, LeaseStore, Leases, Problem};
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
/// A lease that cannot be abandoned in this time is left to expire.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a launcher that knows of no silence waits to see that its lease was not closed.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);
/// After a silence this long, no launch is sent until the lease is known not to have been closed. The rest
/// of `LEASE_TIME` is for a request to arrive.
const DOUBT_AFTER: Duration = Duration::from_secs(6);
/// Other calls usually say sooner, and more exactly, what is down.
const REPORT_AFTER: Duration = Duration::from_secs(5);
/// The pause before the next node is tried, after one that has failed at once.
const ERROR_PAUSE: Duration = Duration::from_millis(2);

/// A lease that keeps `results` waiting until the lease is ended. If it is dropped instead, it
/// expires.
pub struct HeldLease {
    pub(crate) writer: Arc<Writer>,
    renewing: JoinSet<()>,
}

pub(crate) struct Writer {
    pub leases: BatchLeases,
    id: String,
    renewals: AtomicU64,
    fingerprint: OnceLock<u32>,
    history: Mutex<History>,
    /// When the last check of the lease began, and whether it was closed.
    last_check: tokio::sync::Mutex<(Instant, bool)>,
}

struct History {
    /// When the last write that was answered began. Only the second clock runs while the machine is suspended.
    written_at: (Instant, SystemTime),
    /// Whether two writes have been so far apart that a reader may have given the lease up.
    has_lapsed: bool,
    /// Whether two have been `DOUBT_AFTER` apart since the last check.
    is_in_doubt: bool,
}

impl History {
    fn silence(&self) -> Duration {
        self.written_at.0.elapsed().max(self.written_at.1.elapsed().unwrap_or_default())
    }
}

#[derive(Clone)]
pub(crate) struct BatchLeases {
    pub client: Client,
    pub batch: String,
}

impl Client {
    /// Tells readers of the batch that launches are on their way. It returns at once, and renews the
    /// lease in the background. Wait for [`HeldLease::begin_with`] before the first launch.
    pub fn take_lease(&self, batch: &str) -> HeldLease {
        let written_at = (Instant::now(), SystemTime::now());
        let writer = Arc::new(Writer {
            leases: BatchLeases { client: self.clone(), batch: batch.to_owned() },
            id: format!("{:016x}", fastrand::u64(..)),
            renewals: AtomicU64::new(0),
            fingerprint: OnceLock::new(),
            history: Mutex::new(History { written_at, has_lapsed: false, is_in_doubt: false }),
            last_check: (written_at.0, false).into(),
        });
        let (mut renewing, renewer) = (JoinSet::new(), writer.clone());
        renewing.spawn(async move {
            loop {
                // The launches will report an error, such as a wrong token.
                let _ = renewer.write(LeaseState::Sending).await;
                sleep(RENEW_INTERVAL).await;
            }
        });
        HeldLease { writer, renewing }
    }
}

impl HeldLease {
    /// Notes the id of the first launch. Returns once every reader that starts from now on will see the
    /// lease, and only a launcher that begins with the same id can overtake it.
    pub async fn begin_with(&self, id: &str) {
        self.writer.fingerprint.get_or_init(|| crc32fast::hash(id.as_bytes()));
        // The launches will report an error, such as a wrong token.
        let _ = self.writer.write(LeaseState::Sending).await;
    }

    /// Ends the lease, once every launch has been acknowledged. It fails if a reader may have
    /// succeeded without some of those launches.
    pub async fn finish(mut self) -> Result<()> {
        self.renewing.shutdown().await;
        let Writer { leases, history, .. } = &*self.writer;
        self.writer.write(LeaseState::Finished).await?;
        let has_lapsed = history.lock().has_lapsed;
        // Our clocks may miss a pause of the whole machine, so it is always worth a look.
        let stored = match has_lapsed {
            true => leases.read().await?,
            false => timeout(LOOK_TIMEOUT, leases.read()).await.unwrap_or(Ok(Vec::new()))?,
        };
        if self.writer.is_closed_among(&stored) {
            let message = "every launch is recorded, but this launcher was silent for so long that \
                           its lease was closed, and a reader of results may have ended early";
            let remedy = "read the results again".to_owned();
            return Err(Problem { remedy, ..Problem::new(Code::LeaseExpired, message) }.into());
        }
        Ok(())
    }

    /// Ends the lease of a launcher that has failed.
    pub async fn abandon(mut self) {
        self.renewing.shutdown().await;
        let _ = timeout(ABANDON_TIMEOUT, self.writer.write(LeaseState::Abandoned)).await;
    }
}

impl Writer {
    /// Fails if the lease has been closed, because a reader may then have succeeded, and must lack no launch.
    /// It asks the cluster only after a long silence.
    pub async fn check_not_closed(&self) -> std::result::Result<(), Problem> {
        let called_at = Instant::now();
        let mut last_check = self.last_check.lock().await;
        if self.is_in_doubt() && !last_check.1 && last_check.0 <= called_at {
            let began_at = Instant::now();
            // The launches will report an error, such as a wrong token.
            let _ = self.write(LeaseState::Sending).await;
            self.history.lock().is_in_doubt = false;
            let stored = self.leases.read().await.unwrap_or_default();
            *last_check = (began_at, self.is_closed_among(&stored));
        }
        if !last_check.1 {
            return Ok(());
        }
        let message = "this launcher was silent for so long that its lease was closed, so it has \
                       stopped before sending all of its input";
        let remedy = "repeat the launch, and then read the results again".to_owned();
        Err(Problem { remedy, ..Problem::new(Code::LeaseExpired, message) })
    }

    /// Whether there may have been a long pause since a check.
    pub fn needs_another_check(&self, checked_at: SystemTime) -> bool {
        checked_at.elapsed().is_ok_and(|time| time >= LEASE_TIME - DOUBT_AFTER)
            && self.is_in_doubt()
    }

    fn is_in_doubt(&self) -> bool {
        let history = self.history.lock();
        history.is_in_doubt || history.silence() >= DOUBT_AFTER
    }

    fn is_closed_among(&self, stored: &[Lease]) -> bool {
        stored.iter().any(|lease| lease.id == self.id && lease.state == LeaseState::Abandoned)
    }

    async fn write(&self, state: LeaseState) -> Result<()> {
        // Each try has a new number, so that readers see progress even if no answer gets back.
        let request = || {
            let renewal = self.renewals.fetch_add(1, Ordering::SeqCst);
            let (id, fingerprint) = (self.id.clone(), self.fingerprint.get().copied());
            self.leases.request(Method::POST).with(&Lease { id, renewal, state, fingerprint })
        };
        let written_at = (Instant::now(), SystemTime::now());
        let written = self.leases.client.hedge::<IgnoredAny>(WRITE_HEDGE_INTERVAL, request).await;
        let mut history = self.history.lock();
        let silence = history.silence();
        history.has_lapsed |= silence >= LEASE_TIME / 2;
        history.is_in_doubt |= silence >= DOUBT_AFTER;
        history.written_at = written_at;
        written.map(drop)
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

    async fn write(&self, lease: Lease) -> Result<()> {
        let request = || self.request(Method::POST).with(&lease);
        self.client.hedge::<IgnoredAny>(WRITE_HEDGE_INTERVAL, request).await.map(drop)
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
        let (started, mut rounds) = (Instant::now(), 0);
        loop {
            if untried.is_empty() {
                untried.extend(self.nodes.shuffled());
                untried.sort_by_cached_key(|node| self.nodes.seems_alive(*node));
                rounds += 1;
            }
            tries.extend(untried.pop().map(|node| self.try_at(node, request())));
            let settling = async {
                loop {
                    match tries.next().await {
                        Some(Ok(answer)) => return Some(Ok(answer)),
                        Some(Err(RetryReason::Refused(problem)))
                            if !problem.code.is_transient() =>
                        {
                            return Some(Err(problem.into()));
                        }
                        // A dead node must cost no interval, until all have been tried.
                        Some(Err(RetryReason::Silent(_))) if rounds == 1 => return None,
                        Some(Err(_)) => {}
                        None => std::future::pending().await,
                    }
                }
            };
            match timeout(interval, settling).await {
                Ok(Some(settled)) => return settled,
                Ok(None) => sleep(ERROR_PAUSE).await,
                Err(_) => interval = RENEW_INTERVAL.min(2 * interval),
            }
            if started.elapsed() >= REPORT_AFTER {
                self.report_waiting("the places that keep the batch's leases");
            }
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
