//! Changing the cluster's nodes and places. The cluster carries it out, and the client only asks
//! how far it has got.

use std::time::Duration;

use hyper::Method;
use serde::de::IgnoredAny;
use tokio::time::sleep;
use waypoint_node::{ClusterMap, Membership, NodeEntry, NodeId};

use crate::api::{Condition, NewPlace, Removal, Remove, check_name};
use crate::request::{Request, Setback};
use crate::route::Route;
use crate::{Client, Result};

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// A roll call asks every node, which a short wait is not worth.
const LOOKS_PER_ROLL_CALL: u32 = 10;
/// How long a node that is leaving may wait for the keepers of the map.
const LEAVER_PATIENCE: Duration = Duration::from_secs(4);

/// What a removal could not put right.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Removed {
    /// Places most of whose replicas were on removed nodes.
    pub lost: Vec<String>,
    /// How many replicas have nowhere to go until a node is added.
    pub unreplaced: u64,
}

impl Client {
    /// That of the first node to answer, or else the one in hand.
    pub async fn map(&self) -> ClusterMap {
        self.refresh_map().await;
        self.nodes.chart().map.clone()
    }

    /// The one that this very node has, if it answers.
    pub async fn map_of(&self, node: &str) -> Option<ClusterMap> {
        let chart = self.nodes.chart();
        let (id, _) = chart.map.node_ids().zip(&chart.map.nodes).find(|(_, it)| it.name == node)?;
        self.nodes.ask_for_map(id).await
    }

    /// Gives a map that lists the node, which is not running yet.
    pub async fn add_node(&self, node: &NodeEntry) -> Result<ClusterMap> {
        let request = Request::new(Method::PUT, &["nodes", &node.name]).with(node);
        self.call(&mut Route::anywhere(), &request).await
    }

    /// Returns once a new node is up, and has its share of the replicas.
    pub async fn wait_until_joined(&self, node: NodeId) {
        let mut looks = 0;
        while !self.has_joined(node).await {
            sleep(LOOK_INTERVAL).await;
            looks += 1;
            if looks % LOOKS_PER_ROLL_CALL == 0 {
                self.report_absent_nodes(node).await;
            }
        }
    }

    /// One whose share is nothing becomes a member without having run.
    async fn has_joined(&self, node: NodeId) -> bool {
        self.map().await.node(node).is_some_and(|it| it.membership != Membership::Joining)
            && matches!(self.ask::<IgnoredAny>(node, "health").await, Ok(Some(_)))
    }

    async fn report_absent_nodes(&self, newcomer: NodeId) {
        let Ok(status) = self.status().await else { return };
        let absent = status.nodes.into_iter().filter(|node| node.recovering.is_none());
        let absent = absent.map(|node| node.name).collect::<Vec<_>>().join(", ");
        if !absent.is_empty() {
            self.report_waiting(&format!(
                "{absent} to be up or removed, so that {newcomer} can take its share of the replicas"
            ));
        }
    }

    /// Returns once its replicas have been rebuilt, as far as they can be. If it is dropped, the
    /// removal still goes on.
    pub async fn remove_node(&self, node: &str, force: bool) -> Result<Removed> {
        check_name("a node's name", node)?;
        let request =
            Request::new(Method::POST, &["nodes", node, "remove"]).with(&Remove { force });
        let (mut route, mut earlier, mut may_be_up) = (Route::anywhere(), None, !force);
        loop {
            let own_word = if may_be_up { self.ask_to_leave(node, &request).await? } else { None };
            may_be_up = own_word.is_some();
            let removal = match own_word {
                Some(removal) => removal,
                None => self.call(&mut route, &request).await?,
            };
            match removal {
                Removal::Removed { lost, unreplaced } => return Ok(Removed { lost, unreplaced }),
                Removal::Moving { replicas, down } => {
                    if earlier.replace(replicas) == Some(replicas) && !down.is_empty() {
                        self.report_waiting(&format!(
                            "{} to return or be removed ({replicas} of {node}'s replicas to rebuild)",
                            down.join(", ")
                        ));
                    }
                }
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Asks the node itself, for as long as it is up. Any other gives up the disk of a node that it cannot
    /// hear, though the fault may be its own: one whose disk is full hears nobody.
    async fn ask_to_leave(&self, name: &str, request: &Request) -> Result<Option<Removal>> {
        loop {
            let map = self.map().await;
            let node = map.find_node(name).filter(|it| map.membership(*it) != Membership::Removed);
            let Some(node) = node else { return Ok(None) };
            let Ok(Some(Condition { disk_full: false })) = self.ask(node, "condition").await else {
                return Ok(None);
            };
            let asking =
                async { self.nodes.send(node, request, LEAVER_PATIENCE).await?.whole().await };
            match asking.await {
                Ok(removal) => return Ok(Some(removal)),
                Err(Setback::Refused(problem)) if !problem.code.is_transient() => {
                    return Err(problem.into());
                }
                Err(Setback::Refused(_)) => self.report_waiting(&format!(
                    "{name}, which is up, to reach the others (stop it, to give up its disk)"
                )),
                Err(Setback::Silent(_)) => {}
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Returns once it serves, with the tables that the other places have.
    pub async fn add_place(&self, place: &str, region: Option<String>) -> Result<()> {
        check_name("a place's name", place)?;
        let request = Request::new(Method::PUT, &["places", place]).with(&NewPlace { region });
        self.tell(Route::anywhere(), request).await
    }
}
