//! Adding and removing nodes, and adding places. The cluster carries out each change, and the
//! client polls its progress.

use std::time::Duration;

use hyper::Method;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep};
use waypoint_map::{ClusterMap, Membership, NodeEntry, NodeId};

use crate::api::{
    AtRisk, Code, Condition, Halts, NewPlace, Problem, Removal, Remove, STARTS_HEADER, check_name,
};
use crate::request::{Request, RetryReason};
use crate::route::Route;
use crate::{Client, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How many polls pass between requests for the status. The status asks every node, which is too
/// expensive for a short wait.
const LOOKS_PER_ROLL_CALL: u32 = 10;
/// How long a node that is leaving may wait for the metadata group.
const LEAVER_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a removal must have been held up in the same way before it suggests force. A node that restarts
/// holds it up for a moment too, first because it is down and then because it is recovering.
const SUGGEST_FORCE_AFTER: Duration = Duration::from_secs(10);
/// How long the removal of a dead node waits, if it would lose data and every node that could prevent
/// that is being removed as dead too.
const LOSS_TIMEOUT: Duration = Duration::from_secs(30);

/// The damage that remains after a node has been removed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Removed {
    /// Places most of whose replicas were on removed nodes.
    pub lost: Vec<String>,
    /// How many replicas cannot be rebuilt until a node is added.
    pub unreplaced: u64,
}

/// What a removal would lose, and which other nodes are down, with how long both have been the same.
#[derive(Default)]
struct HoldUp {
    cause: Option<(AtRisk, Vec<String>, Instant)>,
    /// Whether the last report suggested force, if there has been one.
    has_suggested_force: Option<bool>,
}

impl HoldUp {
    /// Returns how long it has lasted. A node that has just returned needs time to recover, however long it
    /// was waited for.
    fn note(&mut self, lose: &AtRisk, down: &[String]) -> Duration {
        self.cause.take_if(|(old_lose, old_down, _)| old_lose != lose || old_down != down);
        let now = || (lose.clone(), down.to_vec(), Instant::now());
        self.cause.get_or_insert_with(now).2.elapsed()
    }
}

/// A map that has a new node, with the milestones that a node of format 14 sends beside its fields.
#[derive(serde::Deserialize)]
#[serde(try_from = "serde_json::Value")]
struct Grown(ClusterMap);

impl TryFrom<serde_json::Value> for Grown {
    type Error = serde_json::Error;

    fn try_from(mut answer: serde_json::Value) -> serde_json::Result<Grown> {
        let milestones = answer.get_mut("milestones").map(|it| serde_json::from_value(it.take()));
        let milestones = milestones.transpose()?.unwrap_or_default();
        Ok(Grown(ClusterMap { milestones, ..serde_json::from_value(answer)? }))
    }
}

impl Client {
    /// Returns the cluster map, refreshed from the first node to answer if any does.
    pub async fn map(&self) -> ClusterMap {
        self.refresh_map().await;
        self.known_map()
    }

    /// Asks no node. Each answer says which map its node has, and the client then fetches a newer one.
    pub fn known_map(&self) -> ClusterMap {
        self.nodes.map_cache().map.clone()
    }

    /// Returns the map that the named node has, if that node answers.
    pub async fn map_of(&self, node: &str) -> Option<ClusterMap> {
        let map_cache = self.nodes.map_cache();
        let (id, _) =
            map_cache.map.node_ids().zip(&map_cache.map.nodes).find(|(_, it)| it.name == node)?;
        self.nodes.ask_for_map(id).await
    }

    /// Gives a map that lists the node, which is not running yet. To add a cluster's second node, the
    /// client's token must be [a pair](waypoint_config::Token::with_successor).
    pub async fn add_node(&self, node: &NodeEntry) -> Result<ClusterMap> {
        let mut request = Request::new(Method::PUT, &["nodes", &node.name]).with(node);
        request.path +=
            &format!("?token_hash={}", blake3::Hash::from(self.token.halves().1.hash().0));
        let Grown(map) = self.call(&mut Route::anywhere().for_a_change(), &request).await?;
        Ok(map)
    }

    /// Returns once a new node is up, and has its share of the replicas.
    pub async fn wait_until_joined(&self, node: NodeId) {
        let mut looks = 0;
        while !self.has_joined(node).await {
            sleep(POLL_INTERVAL).await;
            looks += 1;
            if looks % LOOKS_PER_ROLL_CALL == 0 {
                self.report_absent_nodes(node).await;
            }
        }
    }

    /// The node must also answer, because a node that is assigned no replicas becomes a member
    /// without having run.
    async fn has_joined(&self, node: NodeId) -> bool {
        self.map().await.node(node).is_some_and(|it| it.membership != Membership::Joining)
            && matches!(self.ask::<IgnoredAny>(node, "health").await, Ok(Some(_)))
    }

    async fn report_absent_nodes(&self, newcomer: NodeId) {
        let Ok(status) = self.status().await else { return };
        let absent =
            status.nodes.into_iter().filter(|node| node.recovering.is_none() || node.disk_hung);
        let absent = absent.map(|node| node.name).collect::<Vec<_>>().join(", ");
        if !absent.is_empty() {
            self.report_waiting(&format!(
                "{absent} to be up or removed, so that {newcomer} can take its share of the replicas"
            ));
        }
    }

    /// Removes a node, and returns once its replicas have been rebuilt as far as they can be. The
    /// removal never loses data: if it would, it waits for nodes to return. If the future is
    /// dropped, the removal still continues.
    pub async fn remove_node(&self, node: &str) -> Result<Removed> {
        check_name("a node's name", node)?;
        let (mut route, mut earlier, mut hold_up) =
            (Route::anywhere().for_a_change(), None, HoldUp::default());
        let mut remove = Remove { down: Some(false), ..Remove::default() };
        let mut own_word = self.ask_to_leave(&mut route, node, &removal_of(node, &remove)).await?;
        let was_down = own_word.is_none();
        remove.down = Some(was_down);
        loop {
            let (request, may_be_up) = (removal_of(node, &remove), own_word.is_some());
            let removal = match own_word.take() {
                Some(removal) => removal,
                None => self.call(&mut route, &request).await?,
            };
            match removal {
                Removal::Removed { lost, unreplaced } => return Ok(Removed { lost, unreplaced }),
                Removal::Moving { replicas, down } => {
                    hold_up = HoldUp::default();
                    // From here on the map says whether the node has returned.
                    remove.down.take_if(|down| *down);
                    if earlier.replace(replicas) == Some(replicas) {
                        self.report_slow_removal(node, replicas, &down, !was_down && !may_be_up);
                    }
                }
                Removal::WouldLose { lose, down } => {
                    let (message, remedy) = explain_loss(node, &lose, &down);
                    let lasted = hold_up.note(&lose, &down);
                    if was_down && lasted > LOSS_TIMEOUT && self.are_presumed_dead(&down) {
                        return Err(Problem { code: Code::Unavailable, message, remedy }.into());
                    }
                    let suggests_force = lasted >= SUGGEST_FORCE_AFTER;
                    let what = match (suggests_force, down.is_empty()) {
                        (true, _) => format!("a node to return, because {message}: {remedy}"),
                        (false, false) => format!("a node to return, because {message}"),
                        (false, true) => format!("other replicas of {node}'s places to recover"),
                    };
                    let is_news =
                        hold_up.has_suggested_force.replace(suggests_force) != Some(suggests_force);
                    if is_news { self.force_report(&what) } else { self.report_waiting(&what) }
                }
            }
            sleep(POLL_INTERVAL).await;
            if may_be_up {
                own_word = self.ask_to_leave(&mut route, node, &request).await?;
            }
        }
    }

    fn report_slow_removal(&self, node: &str, replicas: u64, down: &[String], fell_silent: bool) {
        let left = format!("{replicas} of {node}'s replicas to rebuild");
        if !down.is_empty() {
            self.report_waiting(&format!("{} to return or be removed ({left})", down.join(", ")));
        } else if fell_silent {
            self.report_waiting(&format!(
                "{node}, which has stopped answering ({left}); if it is dead and this count stops \
                 falling, give the command again"
            ));
        } else if replicas == 0 && self.nodes.map_cache().map.loss_recovery.is_some() {
            self.report_waiting(&format!(
                "the recovery from a lost place to end, so that {node} can report what it knows"
            ));
        } else if let Some(moves) = self.describe_moves_from(node) {
            self.report_waiting(&format!("{moves} ({left})"));
        } else if replicas > 0 {
            self.report_waiting(&format!(
                "the next move to begin ({left}); it needs the place's other replicas to have \
                 recovered, and a node with room: see `waypoint status`"
            ));
        }
    }

    /// Names a few of the node's replicas that are being copied, and their new nodes.
    fn describe_moves_from(&self, node: &str) -> Option<String> {
        let map = &self.nodes.map_cache().map;
        let node = map.find_node(node)?;
        let moves = map.arrivals().filter(|(_, arrival)| arrival.from == Some(node)).take(3);
        let moves = moves.map(|(place, arrival)| {
            let name =
                map.places.get(place.0 as usize).map_or("the cluster map", |it| &it.listing.name);
            format!("{name} to be copied to {}", arrival.node)
        });
        Some(moves.collect::<Vec<_>>().join(", ")).filter(|text| !text.is_empty())
    }

    /// Nobody is going to bring such nodes back, so there is no point in waiting for them.
    fn are_presumed_dead(&self, nodes: &[String]) -> bool {
        let map = &self.nodes.map_cache().map;
        let membership = |name: &String| map.find_node(name).map(|node| map.membership(node));
        nodes.iter().all(|name| membership(name) == Some(Membership::PresumedDead))
    }

    /// Removes a node and gives up its disk at once. If that may lose data, `announce` is first
    /// called with what is at risk, and with the other nodes whose being down causes the risk.
    pub async fn force_removal(
        &self,
        node: &str,
        mut announce: impl FnMut(&AtRisk, &[String]),
    ) -> Result<Removed> {
        check_name("a node's name", node)?;
        let (mut route, mut earlier) = (Route::anywhere().for_a_change(), None);
        let mut remove = Remove { force: true, ..Remove::default() };
        loop {
            match self.call(&mut route, &removal_of(node, &remove)).await? {
                Removal::Removed { lost, unreplaced } => return Ok(Removed { lost, unreplaced }),
                Removal::WouldLose { lose, down } => {
                    announce(&lose, &down);
                    remove.lose = lose;
                }
                Removal::Moving { replicas, down } => {
                    if earlier.replace(replicas) == Some(replicas) {
                        self.report_slow_removal(node, replicas, &down, false);
                    }
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends the removal request to the leaving node itself. Returns `None` if that node is down,
    /// or its disk is full or hung. Another node would presume the leaver dead if it could not hear
    /// it, even if the fault were its own: a node whose disk is full hears nobody.
    async fn ask_to_leave(
        &self,
        route: &mut Route,
        name: &str,
        request: &Request,
    ) -> Result<Option<Removal>> {
        loop {
            let map = self.map().await;
            let node = map.find_node(name).filter(|it| map.membership(*it) != Membership::Removed);
            let Some(node) = node else { return Ok(None) };
            let condition = self.ask(node, "condition").await;
            let Ok(Some(Condition { disk_full: false, disk_hung: false })) = condition else {
                return Ok(None);
            };
            let asking =
                async { self.nodes.send(node, request, LEAVER_TIMEOUT).await?.whole().await };
            match asking.await {
                Ok(removal) => return Ok(Some(removal)),
                Err(RetryReason::Refused(problem)) if !problem.code.is_transient() => {
                    return Err(route.qualify(problem).into());
                }
                Err(RetryReason::Refused(_)) => self.report_waiting(&format!(
                    "{name}, which is up, to reach the others (stop it, to remove it without its help)"
                )),
                Err(RetryReason::Silent(_)) => route.note_unanswered(node),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Lists what has halted because most of its disks have lost data, and could go on from another copy.
    pub async fn halted_with_a_copy(&self) -> Result<AtRisk> {
        self.call(&mut Route::anywhere(), &acceptance_of(&AtRisk::default())).await
    }

    /// Lets these go on from the best copy that is left, and returns when none of them is halted.
    pub async fn accept_loss(&self, lose: &AtRisk) -> Result<()> {
        // The request names the halts that it means, so that a late try cannot accept a later one.
        let (mut route, list) = (Route::anywhere(), Request::new(Method::GET, &["halts"]));
        let halts: Halts = self.call(&mut Route::anywhere(), &list).await?;
        let header = Some((STARTS_HEADER, halts.starts));
        let request = Request { header, ..acceptance_of(lose) };
        loop {
            let AtRisk { places, map } = self.call(&mut route, &request).await?;
            if !(map && lose.map || places.iter().any(|place| lose.places.contains(place))) {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once it serves, with the tables that the other places have.
    pub async fn add_place(&self, place: &str, region: Option<String>) -> Result<()> {
        check_name("a place's name", place)?;
        let request = Request::new(Method::PUT, &["places", place]).with(&NewPlace { region });
        self.tell(Route::anywhere().for_a_change(), request).await
    }
}

fn acceptance_of(lose: &AtRisk) -> Request {
    Request::new(Method::POST, &["halts", "accept"]).with(lose)
}

fn removal_of(node: &str, remove: &Remove) -> Request {
    Request::new(Method::POST, &["nodes", node, "remove"]).with(remove)
}

/// Gives the message and the remedy.
fn explain_loss(node: &str, lose: &AtRisk, down: &[String]) -> (String, String) {
    let cause = match down {
        [] => format!(
            "{node} is down, and a node that has restarted cannot tell without it whether its own \
             disk is up to date"
        ),
        _ => format!("{node} and {} are down", down.join(", ")),
    };
    (
        format!("{cause}, and giving up the disk of {node} could lose {}", lose.describe()),
        format!("bring a node back, or accept the loss with `waypoint node remove {node} --force`"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_hold_up_is_timed_afresh_when_a_node_returns_or_a_place_recovers() {
        let places = |names: &[&str]| AtRisk {
            places: names.iter().map(|name| name.to_string()).collect(),
            map: false,
        };
        let mut hold_up = HoldUp::default();
        for (lose, down) in [
            (places(&["a", "b"]), &["n1".to_owned()][..]),
            (places(&["a", "b"]), &[]),
            (places(&["a"]), &[]),
        ] {
            assert_eq!(hold_up.note(&lose, down), Duration::ZERO);
            sleep(2 * LOSS_TIMEOUT).await;
            assert_eq!(hold_up.note(&lose, down), 2 * LOSS_TIMEOUT);
        }
    }
}
