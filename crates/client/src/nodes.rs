//! Sends a request to one node, and remembers which nodes have stopped answering.
//!
//! A slow answer does not show that a node is down, because the node may be waiting for a place. So
//! while a request waits, the client *probes* the node with a health request on another connection,
//! and abandons the request early only if the probe fails. The client then avoids the node until a
//! later probe succeeds, so that a frozen node does not cost every request a timeout.
//!
//! All requests may share one slow link. So each is allowed time for all the bytes that are in flight,
//! and whenever that proves too little, every allowance doubles.

use std::collections::HashMap;
use std::error::Error as StdError;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::AUTHORIZATION;
use hyper::{HeaderMap, Method, Uri};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::{self, Client as Http};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::{Mutex, RwLock};
use rustls::pki_types::{InvalidDnsNameError, ServerName};
use tokio::time::{Instant, sleep, timeout};
use waypoint_config::{Cluster, Countersigner, Token, is_loopback};
use waypoint_map::{ClusterMap, Membership, NodeId, PROTOCOL_VERSION};
use waypoint_place::VERSION_15;

use crate::api::{
    BODY_BYTES_MAX, CLUSTER_HEADER, COUNTERSIGNATURE_HEADER, Code, MAP_HEADER, NODES_HEADER,
    PROTOCOL_HEADER, Problem, Refusal, TIMEOUT_HEADER,
};
use crate::error::Result;
use crate::map_cache::MapCache;
use crate::names::Names;
use crate::proof::{Connector, Examiner, Unproven};
use crate::removed::{Question, Removals, across_regions};
use crate::request::{Request, Response, RetryReason};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// This is shorter than a node's idle timeout, so that a request does not race with the node
/// closing the connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that is held up for a moment needs a connection for each request that comes meanwhile. If those were closed
/// afterwards, the next such moment would cost it as many handshakes.
const IDLE_CONNECTIONS_MAX: usize = 256;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection can die while its node still answers probes. So a request is also abandoned this
/// long after its answer was due.
const GRACE: Duration = Duration::from_secs(5);
/// The slowest that a body is expected to travel.
const BYTES_PER_SECOND_MIN: f64 = 256_000.0;
/// Requests with this many bytes in flight may delay probes, and each other.
const CROWDED_BYTES: usize = 256 << 10;
const DOUBLINGS_MAX: u32 = 8;
const PROBE_DOUBLINGS_MAX: u32 = 3;
const PROBES_MAX: usize = 128;

type Pool = Http<Connector, Full<Bytes>>;

pub struct Nodes {
    map_cache: RwLock<Arc<MapCache>>,
    /// Held while a newer map is fetched, so that concurrent requests do not all fetch it.
    catching_up: tokio::sync::Mutex<()>,
    /// The HTTP client. It connects directly, and ignores any proxies that the environment names.
    http: Pool,
    /// The same, for nodes that have not shown that they know the token.
    unproven_http: Pool,
    examiner: Arc<Examiner>,
    cluster: String,
    pub token: Token,
    token_demands_proof: bool,
    /// Present if the token is that of the directory with `ca.key`, whose map `node remove` keeps current.
    countersigner: Option<Countersigner>,
    removals: Removals,
    health: Mutex<HashMap<NodeId, Health>>,
    /// Whether any node has shown that it belongs to this cluster.
    is_found: AtomicBool,
    /// The size of the bodies of all requests that wait for an answer.
    bytes_in_flight: AtomicUsize,
    /// How often the time that requests are allowed has been doubled.
    doublings: AtomicU32,
}

/// Counts a body as in flight until it is dropped.
struct InFlight<'a>(&'a AtomicUsize, usize);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

#[derive(Default)]
struct Health {
    is_suspect: bool,
    passes_for_release_03: bool,
    countersignature: Option<String>,
    is_being_probed: bool,
    probed_at: Option<Instant>,
    failed_probes: u64,
    /// The error that the last probe received. A node that refuses a token closes the connection
    /// without reading the body, so a large request may see only the broken connection.
    refusal: Option<Problem>,
}

impl Nodes {
    pub fn new(cluster: &Cluster, token: &Token, names: Names) -> Result<Nodes> {
        let (tls, examiner) = (cluster.http_client_tls()?, Arc::new(Examiner::new(cluster, token)));
        Ok(Nodes {
            http: connection_pool(names.clone(), tls.clone(), Some(examiner.clone())),
            examiner,
            unproven_http: connection_pool(names, tls, None),
            cluster: cluster.id().to_string(),
            token: token.clone(),
            token_demands_proof: token.demands_proof(&cluster.id().to_string()),
            countersigner: cluster.countersigner_of(token),
            removals: Removals::default(),
            health: Mutex::default(),
            is_found: AtomicBool::new(false),
            bytes_in_flight: AtomicUsize::new(0),
            doublings: AtomicU32::new(0),
            map_cache: RwLock::new(Arc::new(MapCache::new(cluster.map().clone())?)),
            catching_up: Default::default(),
        })
    }

    pub fn cluster(&self) -> &str {
        &self.cluster
    }

    /// Nodes and places keep their ids, so one from an older map cache is good in a newer one.
    pub fn map_cache(&self) -> Arc<MapCache> {
        self.map_cache.read().clone()
    }

    pub async fn ask_for_map(&self, node: NodeId) -> Option<ClusterMap> {
        let request = Request::new(Method::GET, &["map"]);
        let fetching = async {
            let response = self.transmit(node, &request, PROBE_TIMEOUT).await.ok()?;
            Response::new(response.into_body()).whole().await.ok()
        };
        timeout(PROBE_TIMEOUT, fetching).await.ok()?
    }

    /// Fetches a node's map and adopts it if it is newer. Returns whether the node gave a usable
    /// map.
    pub async fn fetch_map(&self, node: NodeId) -> bool {
        let Some(Ok(fetched)) = self.ask_for_map(node).await.map(MapCache::new) else {
            return false;
        };
        self.adopt(fetched);
        true
    }

    /// Replaces the cached map if the fetched one is newer.
    pub fn adopt(&self, fetched: MapCache) {
        let mut map_cache = self.map_cache.write();
        if fetched.map.version > map_cache.map.version
            && fetched.map.nodes.len() >= map_cache.origins.len()
        {
            *map_cache = Arc::new(fetched);
        }
    }

    async fn catch_up(&self, node: NodeId, headers: &HeaderMap) {
        let version = headers.get(MAP_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        if version > Some(self.map_cache().map.version)
            && let Ok(_turn) = self.catching_up.try_lock()
        {
            self.fetch_map(node).await;
        }
    }

    /// Every node that has not been removed, starting at a random one.
    pub fn shuffled(&self) -> impl Iterator<Item = NodeId> + use<> {
        let map_cache = self.map_cache();
        let count = map_cache.map.nodes.len() as u32;
        let first = fastrand::u32(..count);
        let nodes = (0..count).map(move |step| NodeId((first + step) % count));
        nodes.filter(move |node| map_cache.map.membership(*node) != Membership::Removed)
    }

    pub fn seems_alive(self: &Arc<Self>, node: NodeId) -> bool {
        let is_suspect = self.with_health(node, |health| health.is_suspect);
        if is_suspect {
            self.probe_if_due(node);
        }
        !is_suspect
    }

    pub fn suspect(&self, node: NodeId) {
        self.with_health(node, |health| health.is_suspect = true);
    }

    /// `place_timeout` is how long the node may wait for a place.
    pub async fn send(
        self: &Arc<Self>,
        node: NodeId,
        request: &Request,
        place_timeout: Duration,
    ) -> std::result::Result<Response, RetryReason> {
        if let Some(problem) = self.with_health(node, |health| health.refusal.take()) {
            return Err(RetryReason::Refused(problem));
        }
        let bytes = request.body.len();
        // A node would close the connection, and its refusal might never be read.
        if bytes > BODY_BYTES_MAX {
            let message = format!("a request may have {BODY_BYTES_MAX} bytes at most, not {bytes}");
            return Err(RetryReason::Refused(Problem::new(Code::TooLarge, message)));
        }
        self.bytes_in_flight.fetch_add(bytes, Relaxed);
        let (_counted, started) = (InFlight(&self.bytes_in_flight, bytes), Instant::now());
        let response = tokio::select! {
            biased;
            response = self.exchange(node, request, place_timeout) => response?,
            () = self.until_hopeless(node, place_timeout) => {
                let map_cache = self.map_cache();
                map_cache.neighbours_of(node).for_each(|it| self.suspect(it));
                return Err(RetryReason::Silent("it does not answer".to_owned()));
            }
        };
        if bytes >= CROWDED_BYTES && started.elapsed() < PROBE_INTERVAL {
            self.doublings.store(0, Relaxed);
        }
        Ok(response)
    }

    /// Like `send`, but with no probes and no overall timeout.
    pub async fn exchange(
        &self,
        node: NodeId,
        request: &Request,
        place_timeout: Duration,
    ) -> std::result::Result<Response, RetryReason> {
        match self.exchange_with_anyone(node, request, place_timeout).await {
            // A stranger may have taken the address of a node that is down.
            Err(RetryReason::Refused(problem))
                if problem.code == Code::WrongCluster && self.find_own_node().await =>
            {
                Err(RetryReason::Silent(problem.message))
            }
            answer => answer,
        }
    }

    /// Returns whether any node of this cluster answers, or has done so before.
    async fn find_own_node(&self) -> bool {
        let request = Request::new(Method::GET, &["health"]);
        let probe =
            |node| timeout(PROBE_TIMEOUT, self.exchange_with_anyone(node, &request, PROBE_TIMEOUT));
        let mut probes = stream::iter(self.shuffled()).map(probe).buffer_unordered(PROBES_MAX);
        while !self.is_found.load(Relaxed) {
            if probes.next().await.is_none() {
                return false;
            }
        }
        true
    }

    async fn exchange_with_anyone(
        &self,
        node: NodeId,
        request: &Request,
        place_timeout: Duration,
    ) -> std::result::Result<Response, RetryReason> {
        let response = self.transmit(node, request, place_timeout).await?;
        if response.status().as_u16() != Code::WrongCluster.http_status() {
            self.is_found.store(true, Relaxed);
        }
        self.catch_up(node, response.headers()).await;
        let status = response.status();
        let response = Response::new(response.into_body());
        if status.is_success() {
            self.with_health(node, |health| health.is_suspect = false);
            return Ok(response);
        }
        let origin = &self.map_cache().origins[node.0 as usize];
        Err(match response.whole().await {
            Ok(Refusal { error }) if error.code == Code::WrongCluster => another_cluster(origin),
            Ok(Refusal { error }) => RetryReason::Refused(error),
            Err(_) => RetryReason::Silent(format!("something at {origin} says {status}")),
        })
    }

    /// Keeps the last roll call standing through a short rest after a response.
    pub fn rest_for(&self, rest: Duration) {
        self.removals.renew(rest);
    }

    /// Begins a roll call.
    fn questions(&self) -> Vec<(NodeId, Question)> {
        self.examiner.forget_proofs();
        // The map is read last, so that it has all of these nodes.
        let (nodes, map_cache) = (self.shuffled(), self.map_cache());
        let pools = [&self.http, &self.unproven_http];
        let ask = |it: NodeId| (it, ask_for_removed(&pools, &map_cache.origins[it.0 as usize]));
        across_regions(&map_cache.map, nodes).into_iter().map(ask).collect()
    }

    async fn transmit(
        &self,
        node: NodeId,
        request: &Request,
        place_timeout: Duration,
    ) -> std::result::Result<hyper::Response<Incoming>, RetryReason> {
        if self.map_cache().map.membership(node) == Membership::Removed {
            return Err(RetryReason::Silent("it has been removed".to_owned()));
        }
        self.removals.check(node, 1, || self.questions()).await?;
        let origin = &self.map_cache().origins[node.0 as usize];
        let token = request.token.as_ref().unwrap_or(&self.token);
        let mut builder = hyper::Request::builder();
        if let Some((name, value)) = &request.header {
            builder = builder.header(*name, value);
        }
        if let Some(signature) = self.countersignature_for(node) {
            builder = builder.header(COUNTERSIGNATURE_HEADER, signature);
        }
        let request = builder
            .method(&request.method)
            .uri(format!("{origin}{}", request.path))
            .header(AUTHORIZATION, format!("Bearer {}", token.expose()))
            .header(CLUSTER_HEADER, &self.cluster)
            .header(NODES_HEADER, self.map_cache().origins.len())
            .header(PROTOCOL_HEADER, u16::from(PROTOCOL_VERSION))
            .header(TIMEOUT_HEADER, format!("{:.3}", place_timeout.as_secs_f64()))
            .body(Full::new(request.body.clone()))
            .map_err(|error| {
                RetryReason::Refused(Problem::new(Code::Invalid, error.to_string()))
            })?;
        let response = match token.is_signed() {
            // No node knows it, and only the directory with `ca.key` can make one.
            true => self.unproven_http.request(request).await.map_err(|it| explain(origin, &it))?,
            false => self.deliver(node, origin, request).await?,
        };
        check_protocol(response.headers())?;
        if response.headers().contains_key(MAP_HEADER) {
            self.removals.renew(Duration::ZERO);
        }
        Ok(response)
    }

    fn countersignature_for(&self, node: NodeId) -> Option<String> {
        let signer = self.countersigner.as_ref()?;
        self.with_health(node, |Health { countersignature, .. }| {
            *countersignature = countersignature.take().or_else(|| signer.sign_for(node));
            countersignature.clone()
        })
    }

    /// Sends a request with the client's token, if the node shows that it knows that, or may be of release 0.3.
    async fn deliver(
        &self,
        node: NodeId,
        origin: &str,
        request: hyper::Request<Full<Bytes>>,
    ) -> std::result::Result<hyper::Response<Incoming>, RetryReason> {
        if self.token_demands_proof || self.map_cache().map.cluster_version >= VERSION_15 {
            return self.http.request(request).await.map_err(|it| explain(origin, &it));
        }
        if !self.with_health(node, |health| health.passes_for_release_03) {
            match self.http.request(request.clone()).await {
                Err(it)
                    if matches!(
                        root_cause(&it).downcast_ref(),
                        Some(Unproven::PassesForRelease03)
                    ) => {}
                answer => return answer.map_err(|it| explain(origin, &it)),
            }
        }
        let needed = if self.countersigner.is_some() { 1 } else { 2 };
        let checked = self.removals.check(node, needed, || self.questions()).await;
        // If it is refused, it may have been upgraded by the next try.
        self.with_health(node, |health| health.passes_for_release_03 = checked.is_ok());
        checked?;
        self.unproven_http.request(request).await.map_err(|it| explain(origin, &it))
    }

    /// Returns once a probe has failed, or the answer is long overdue.
    async fn until_hopeless(self: &Arc<Self>, node: NodeId, place_timeout: Duration) {
        let failed_before = self.with_health(node, |health| health.failed_probes);
        let (started, doublings) = (Instant::now(), self.doublings.load(Relaxed));
        let mut bytes = 0;
        loop {
            bytes = self.bytes_in_flight.load(Relaxed).max(bytes);
            sleep(PROBE_INTERVAL).await;
            let travel = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
            // A request may need two commands, one after the other.
            let longest = 2 * place_timeout + (travel + GRACE) * (1 << doublings);
            let is_overdue = started.elapsed() >= longest;
            if is_overdue || self.with_health(node, |health| health.failed_probes) > failed_before {
                if is_overdue || bytes >= CROWDED_BYTES {
                    self.doublings.fetch_max(DOUBLINGS_MAX.min(doublings + 1), Relaxed);
                }
                return;
            }
            self.probe_if_due(node);
        }
    }

    fn probe_if_due(self: &Arc<Self>, node: NodeId) {
        self.with_health(node, |health| {
            let is_due = health.probed_at.is_none_or(|at| at.elapsed() >= PROBE_INTERVAL);
            if is_due && !health.is_being_probed {
                (health.is_being_probed, health.probed_at) = (true, Some(Instant::now()));
                tokio::spawn(self.clone().probe(node));
            }
        });
    }

    async fn probe(self: Arc<Self>, node: NodeId) {
        let request = Request::new(Method::GET, &["health"]);
        let is_crowded = self.bytes_in_flight.load(Relaxed) >= CROWDED_BYTES;
        if is_crowded {
            // The responses are only late, and a roll call would be too.
            self.removals.renew(Duration::ZERO);
        }
        let doublings = if is_crowded { self.doublings.load(Relaxed) } else { 0 };
        let longest = PROBE_TIMEOUT * (1 << doublings.min(PROBE_DOUBLINGS_MAX));
        let answer = timeout(longest, self.exchange(node, &request, PROBE_TIMEOUT)).await;
        let has_failed = matches!(answer, Err(_) | Ok(Err(RetryReason::Silent(_))));
        self.with_health(node, |health| {
            (health.is_being_probed, health.is_suspect) = (false, has_failed);
            health.failed_probes += u64::from(has_failed);
            health.refusal = match answer {
                Ok(Err(RetryReason::Refused(problem))) => Some(problem),
                _ => None,
            };
        });
    }

    fn with_health<T>(&self, node: NodeId, action: impl FnOnce(&mut Health) -> T) -> T {
        action(self.health.lock().entry(node).or_default())
    }
}

/// It shows no token, and leaves a connection that can. A node that gives no proof is asked through the next pool.
pub fn ask_for_removed(pools: &[&Pool], origin: &str) -> Question {
    let (pools, origin) = (Vec::from_iter(pools.iter().copied().cloned()), origin.to_owned());
    Box::pin(async move {
        let stranger = || {
            RetryReason::Silent(format!("what answers at {origin} is not a node of this release"))
        };
        let uri: Uri = format!("{origin}/removed").parse().map_err(|_| stranger())?;
        for http in pools {
            match http.get(uri.clone()).await {
                Ok(it) => {
                    return Response::new(it.into_body()).whole().await.map_err(|_| stranger());
                }
                Err(error) if root_cause(&error).is::<Unproven>() => {}
                Err(error) => return Err(explain(&origin, &error)),
            }
        }
        Err(stranger())
    })
}

pub fn connection_pool(
    names: Names,
    tls: rustls::ClientConfig,
    examiner: Option<Arc<Examiner>>,
) -> Pool {
    let mut tcp = HttpConnector::new_with_resolver(names);
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    let connector = HttpsConnectorBuilder::new()
        .with_tls_config(tls)
        .https_only()
        .with_server_name_resolver(server_name);
    Http::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .pool_max_idle_per_host(IDLE_CONNECTIONS_MAX)
        .build(Connector(connector.enable_http1().wrap_connector(tcp), examiner))
}

/// Every node's certificate names `localhost`, which stands for all the loopback addresses.
fn server_name(uri: &Uri) -> std::result::Result<ServerName<'static>, InvalidDnsNameError> {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    ServerName::try_from(if is_loopback(host) { "localhost" } else { host }.to_owned())
}

/// A node with an incompatible binary is cut off from its peers, but still answers clients, and would
/// refuse their programs as invalid. So it counts as down. The first releases named no protocol.
fn check_protocol(headers: &HeaderMap) -> std::result::Result<(), RetryReason> {
    let theirs = headers.get(PROTOCOL_HEADER);
    let is_compatible = theirs.is_some_and(|theirs| *theirs == PROTOCOL_VERSION.to_string());
    if is_compatible || !headers.contains_key(MAP_HEADER) {
        return Ok(());
    }
    Err(RetryReason::Silent(format!(
        "it does not speak version {PROTOCOL_VERSION} of the protocol; run the same release on both"
    )))
}

fn explain(origin: &str, error: &legacy::Error) -> RetryReason {
    let cause = root_cause(error);
    match cause.downcast_ref() {
        Some(Unproven::Failed(reason)) if reason.code() == Some(Code::WrongCluster) => {
            return another_cluster(origin);
        }
        Some(Unproven::Failed(reason)) => return reason.clone(),
        Some(Unproven::PassesForRelease03) | None => {}
    }
    match cause.downcast_ref() {
        Some(rustls::Error::InvalidCertificate(_)) => another_cluster(origin),
        _ => RetryReason::Silent(cause.to_string()),
    }
}

fn root_cause<'a>(error: &'a (dyn StdError + 'static)) -> &'a (dyn StdError + 'static) {
    // The `source` of an IO error skips the error that it wraps.
    match error.downcast_ref().and_then(std::io::Error::get_ref) {
        Some(wrapped) => root_cause(wrapped),
        None => error.source().map_or(error, root_cause),
    }
}

fn another_cluster(origin: &str) -> RetryReason {
    let message = format!("the node at {origin} belongs to another cluster");
    RetryReason::Refused(Problem::new(Code::WrongCluster, message))
}
