//! The cluster's status and settings. Status does not wait for what is down.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use hyper::Method;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use waypoint_map::NodeId;

use crate::api::{Capacity, Condition, NodeStatus, Problem, Session, Status, Usage};
use crate::request::{Request, RetryReason};
use crate::route::Route;
use crate::{Client, Result};

/// This leaves time for the command to start and to print, so that it finishes within 5 s.
const STATUS_TIMEOUT: Duration = Duration::from_secs(4);
/// The timeout for one node's answer. That node itself waits up to 1.5 s for the other nodes.
const NODE_TIMEOUT: Duration = Duration::from_millis(2200);
/// The number of nodes that have been tried doubles after each such interval, and reaches 600
/// within a second.
const HEDGE_INTERVAL: Duration = Duration::from_millis(100);
/// How long to spend asking the nodes that seem down about their disks.
const CONDITION_TIMEOUT: Duration = Duration::from_millis(250);
/// A call that is answered sooner than this sends no probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const REQUESTS_MAX: usize = 128;

impl Client {
    /// Answers within 5 s, with `None` for what it cannot reach.
    pub async fn status(&self) -> Result<Status> {
        let turn = Mutex::default();
        let nodes = self.nodes.shuffled().zip(1u32..);
        let mut tries: FuturesUnordered<_> =
            nodes.map(|(node, rank)| self.status_at(node, rank, &turn)).collect();
        let mut best = Status::unreached(&self.nodes.map_cache().map);
        let mut refusal = None;
        let searching = async {
            while let Some(answer) = tries.next().await {
                let status = answer.map_err(|error| refusal = Some(error)).ok().flatten();
                if let Some(status) = status.filter(|status| count_up(status) > count_up(&best)) {
                    best = status;
                }
                // A node that sees only a minority may itself be the one that is cut off.
                if 2 * count_up(&best) >= best.nodes.len() {
                    break;
                }
            }
        };
        let _ = timeout(STATUS_TIMEOUT, searching).await;
        let _ = timeout(CONDITION_TIMEOUT, self.find_bad_disks(&mut best)).await;
        // A node of another cluster at one node's address must not hide what the others report.
        refusal.filter(|_| count_up(&best) == 0).map_or(Ok(best), Err)
    }

    /// Why a node that runs cannot give a status, if any says so at once.
    pub async fn find_refusal(&self) -> Option<Problem> {
        let request = Request::new(Method::GET, &["health"]);
        let ask = async |node| match self.nodes.exchange(node, &request, NODE_TIMEOUT).await {
            Err(RetryReason::Refused(problem)) => Some(problem),
            _ => None,
        };
        let answers = stream::iter(self.nodes.shuffled()).map(ask).buffer_unordered(REQUESTS_MAX);
        let mut refusals = answers.filter_map(std::future::ready);
        timeout(CONDITION_TIMEOUT, refusals.next()).await.ok()?
    }

    /// A node whose disk is full, or whose reads hang, is silent to its peers, but still answers clients.
    async fn find_bad_disks(&self, status: &mut Status) {
        let silent = stream::iter(status.nodes.iter_mut().filter(|node| !node.up));
        silent.for_each_concurrent(REQUESTS_MAX, |node| self.ask_about_disk(node)).await;
    }

    async fn ask_about_disk(&self, node: &mut NodeStatus) {
        let Some(id) = self.nodes.map_cache().map.find_node(&node.name) else { return };
        if let Ok(Some(Condition { disk_full, disk_hung })) = self.ask(id, "condition").await {
            (node.up, node.disk_full, node.disk_hung) =
                (disk_full || disk_hung, disk_full, disk_hung);
        }
    }

    /// Each node's resource usage, indexed by node id, with `None` for a node that does not answer.
    pub async fn usage(&self) -> Result<Vec<Option<Usage>>> {
        let map_cache = self.nodes.map_cache();
        let ask = async |node: NodeId| self.ask(node, "usage").await.map(|usage| (node, usage));
        // Answers are taken in any order, so that a silent node does not delay the requests to
        // others.
        let mut answers =
            stream::iter(map_cache.map.node_ids()).map(ask).buffer_unordered(REQUESTS_MAX);
        let mut by_node = vec![None; map_cache.map.nodes.len()];
        while let Some((node, usage)) = answers.try_next().await? {
            by_node[node.0 as usize] = usage;
        }
        Ok(by_node)
    }

    /// Returns once every place has shown that it can commit. It [founds](Client::found) a new cluster.
    pub async fn wait_for_service(&self) -> Result<()> {
        tokio::try_join!(self.found(), self.wait_until_ready()).map(drop)
    }

    /// The same for a call that only reads, and so founds nothing.
    pub(crate) async fn wait_until_ready(&self) -> Result<()> {
        self.tell(Route::anywhere(), Request::new(Method::GET, &["ready"])).await
    }

    pub async fn set_capacity(&self, place: &str, capacity: u64) -> Result<()> {
        let mut route = Route::to(self.find_place(place).await?);
        let open = Request::new(Method::POST, &["places", place, "sessions"]);
        let Session { session, .. } = self.call(&mut route, &open).await?;
        let request = Request::new(Method::PUT, &["places", place, "capacity"]);
        self.tell(route, request.with(&Capacity { capacity, session: Some(session) })).await
    }

    /// Asks one node for the status. Many nodes may be probed at once, but `turn` lets only one at
    /// a time gather the status, because that node asks all the others. It holds the nodes that the
    /// answers so far have shown as up.
    async fn status_at(
        &self,
        node: NodeId,
        rank: u32,
        turn: &Mutex<HashSet<NodeId>>,
    ) -> Result<Option<Status>> {
        hedge(rank).await;
        drop(turn.lock().await);
        if self.ask::<IgnoredAny>(node, "health").await?.is_none() {
            return Ok(None);
        }
        let mut seen = turn.lock().await;
        if seen.contains(&node) {
            // It is probably on the same side of a cut, and there is time for only one more answer.
            drop(seen);
            sleep(HEDGE_INTERVAL).await;
            seen = turn.lock().await;
        }
        let status: Option<Status> = self.ask(node, "status").await?;
        let up = status.iter().flat_map(|it| &it.nodes).filter(|it| it.up);
        seen.extend(up.filter_map(|it| self.nodes.map_cache().map.find_node(&it.name)));
        Ok(status)
    }

    /// Returns only when no node has answered for as long as `status` waits.
    pub(crate) async fn until_all_are_silent(&self) {
        loop {
            let searching = async {
                sleep(PROBE_INTERVAL).await;
                while !self.is_any_node_up().await {
                    sleep(HEDGE_INTERVAL).await;
                }
            };
            if timeout(STATUS_TIMEOUT, searching).await.is_err() {
                return;
            }
        }
    }

    async fn is_any_node_up(&self) -> bool {
        let probe = |(node, rank)| async move {
            hedge(rank).await;
            !matches!(self.ask::<IgnoredAny>(node, "health").await, Ok(None))
        };
        let probes: FuturesUnordered<_> = self.nodes.shuffled().zip(1u32..).map(probe).collect();
        probes.any(std::future::ready).await
    }

    /// Asks one node, once.
    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        node: NodeId,
        what: &str,
    ) -> Result<Option<T>> {
        let request = Request::new(Method::GET, &[what]);
        let asking =
            async { self.nodes.exchange(node, &request, NODE_TIMEOUT).await?.whole().await };
        match timeout(NODE_TIMEOUT, asking).await {
            Ok(Ok(answer)) => Ok(Some(answer)),
            Ok(Err(RetryReason::Refused(problem))) if !problem.code.is_transient() => {
                Err(problem.into())
            }
            _ => Ok(None),
        }
    }
}

/// Delays the attempt at the node with this rank, counted from 1. The delay grows with the rank's
/// logarithm.
async fn hedge(rank: u32) {
    if rank > 1 {
        sleep(HEDGE_INTERVAL * rank.ilog2()).await;
    }
}

fn count_up(status: &Status) -> usize {
    status.nodes.iter().filter(|node| node.up).count()
}
