//! Founding a new cluster, if the client's directory has the ticket for that.
//!
//! Every step can be repeated, by several commands at once. `waypoint_map`'s module `founding` has the design.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::stream::{self, StreamExt};
use hyper::Method;
use tokio::time::{Instant, sleep, timeout};
use waypoint_config::{Cluster, Ticket, Token};
use waypoint_map::{ClusterMap, METADATA_GROUP, NodeId};

use crate::api::{Code, Found, Founding, Problem};
use crate::request::Request;
use crate::{Client, Copied, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(500);
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
const REQUESTS_MAX: usize = 128;
/// How long to wait for the other nodes once enough are up. The places of later ones cost an edit of the map.
const LATE_NODES_WAIT: Duration = Duration::from_secs(2);

pub(crate) type LoadingHook = Arc<dyn Fn(Copied) + Send + Sync>;

/// The cluster's directory, for as long as it may have a ticket. It is locked while a call works on that.
pub(crate) type TicketHolder = Arc<tokio::sync::Mutex<Option<Cluster>>>;

impl Client {
    /// Sets a hook that is told how far a restored cluster has loaded its backup.
    pub fn on_loading(self, hook: impl Fn(Copied) + Send + Sync + 'static) -> Client {
        Client { on_loading: Arc::new(hook), ..self }
    }

    /// Gives the operator's word that the cluster is new, so that founding it needs no [stub](Cluster::has_ticket_stub).
    pub fn of_a_new_cluster(self) -> Client {
        Client { is_cluster_new: true, ..self }
    }

    /// Returns once a new cluster has been founded, and has loaded its backup if it is a restored one. It
    /// returns at once if that is not this client's to do.
    pub async fn found(&self) -> Result<()> {
        let mut holder = self.ticket_holder.lock().await;
        holder.take_if(|cluster| matches!(cluster.ticket(), Ok(None)));
        let Some(cluster) = &*holder else { return Ok(()) };
        let started = Instant::now();
        while !self.try_founding(cluster).await? {
            sleep((started.elapsed() / 10).clamp(POLL_INTERVAL, POLL_INTERVAL_MAX)).await;
        }
        let loaded = self.load_if_restored(cluster).await;
        // Another command may have finished first, and deleted the backup.
        if cluster.ticket()?.is_some() {
            loaded?;
        }
        cluster.discard_ticket();
        *holder = None;
        Ok(())
    }

    /// Founds a new cluster if enough of its nodes are up now.
    pub async fn found_if_nodes_are_up(&self) -> Result<()> {
        if let Some(cluster) = &*self.ticket_holder.lock().await
            && cluster.ticket()?.is_some()
            && self.try_founding(cluster).await?
            && !(cluster.map().is_loading() && self.map().await.is_loading())
        {
            cluster.discard_ticket();
        }
        Ok(())
    }

    async fn load_if_restored(&self, cluster: &Cluster) -> Result<()> {
        if cluster.map().is_loading() && self.map().await.is_loading() {
            let backup = cluster.backup_to_load(self.waiting_hook()).await?;
            self.load_backup(&backup, &*self.on_loading).await?;
        }
        Ok(())
    }

    /// Returns whether the cluster has been founded.
    async fn try_founding(&self, cluster: &Cluster) -> Result<bool> {
        let late_at = Instant::now() + LATE_NODES_WAIT;
        let signed = &cluster.sign(&self.token)?;
        loop {
            match cluster.ticket()? {
                None => return Ok(true),
                Some(Ticket::Used(map)) => {
                    let answers = self.offer_first_map(signed, Some(&map)).await;
                    let has_it = |node| answers.get(&node).is_some_and(|it| it.founded);
                    return Ok(map.configuration(METADATA_GROUP).is_quorum(has_it));
                }
                Some(Ticket::Unused) => {}
            }
            let answers = self.offer_first_map(signed, None).await;
            if answers.values().any(|answer| answer.founded) {
                // Unless another command has just used the ticket, it has come back with an image of this machine.
                if let Some(Ticket::Unused) = cluster.ticket()? {
                    return Ok(true);
                }
                continue;
            }
            let disks = answers.iter().filter_map(|(node, it)| Some((*node, it.disk?))).collect();
            match cluster.map().founded_on(&disks) {
                Some(_) if !self.is_cluster_new && !cluster.has_ticket_stub() => {
                    // Another command may have just used it.
                    if let Some(Ticket::Unused) = cluster.ticket()? {
                        return Err(may_not_be_new().into());
                    }
                }
                Some(mut map) if disks.len() == map.nodes.len() || late_at <= Instant::now() => {
                    map.access.add_operator(self.token.hash());
                    cluster.use_ticket(map)?
                }
                None if disks.len() == answers.len() || late_at <= Instant::now() => {
                    return Ok(false);
                }
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Asks every node once, and returns the answers.
    async fn offer_first_map(
        &self,
        signed: &Token,
        map: Option<&ClusterMap>,
    ) -> BTreeMap<NodeId, Founding> {
        let map = map.map(|map| BASE64_STANDARD.encode(map.encode()));
        let request = Request::new(Method::POST, &["founding"]).with(&Found { map });
        let request = &Request { token: Some(signed.clone()), ..request };
        let ask = |node| async move {
            let asking =
                async { self.nodes.exchange(node, request, NODE_TIMEOUT).await?.whole().await };
            Some((node, timeout(NODE_TIMEOUT, asking).await.ok()?.ok()?))
        };
        let answers = stream::iter(self.nodes.shuffled()).map(ask).buffer_unordered(REQUESTS_MAX);
        answers.filter_map(std::future::ready).collect().await
    }
}

fn may_not_be_new() -> Problem {
    let message = "the nodes that answer are empty, and this machine cannot tell whether the cluster is new or has \
        lost its data, because its note of `cluster init` in /dev/shm is gone, as after a reboot";
    let remedy = "if the cluster has never served, run `waypoint cluster found`. Otherwise start its nodes \
        on their right disks";
    Problem { code: Code::Conflict, message: message.into(), remedy: remedy.into() }
}
