//! A summary of the whole cluster, for consoles that poll every second or two.
//!
//! One collection round asks every node for its metrics, and for the part of its history that this
//! node has not fetched yet. The result is cached briefly, so many consoles cost the cluster no
//! more than one. Nothing is collected while no console is polling.
//!
//! The nodes answer at different moments, and a busy cluster transfers leaderships all the time. So
//! a healthy place can be missing from every answer, if its new leader was asked too early and its
//! old leader too late. The replicas of such a place are asked again before it is reported as
//! unavailable.

mod past;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use waypoint_api::{Code, NodeHealth, NodeOverview, Overview, PlaceHealth, PlaceOverview, Problem};
use waypoint_node::{
    ClusterMap, Membership, NodeEntry, NodeId, NodeMetrics, PlaceEntry, PlaceMetrics, STEP,
};
use waypoint_place::Standing;

use self::past::Past;
use super::body::{JSON, line};
use super::gateway::{Call, Gateway};
use super::guard::Answered;
use super::recent::Recent;
use crate::clock::wall_clock;

const SHARED_FOR: Duration = Duration::from_millis(1500);
/// The time limit for a whole round. History that has not arrived by then is fetched in the next
/// round.
const ROUND_TIMEOUT: Duration = Duration::from_millis(1500);
/// The least time to wait for a leadership transfer, even if a silent node has used up the round's
/// time.
const HANDOVER_TIME_MIN: Duration = Duration::from_millis(500);
const HANDOVER_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Overviews {
    last: Recent<Bytes>,
    past: Mutex<Past>,
}

/// Read every place's load and health, and the last hour of the cluster's history.
///
/// It comes within about 2 s with what could be reached, and may be 1.5 s older than that.
#[utoipa::path(get, path = "/v1/overview", operation_id = "get_overview",
    tag = "cluster", responses((status = OK, body = Overview)))]
pub async fn overview(Call { gateway, .. }: Call) -> Answered {
    let shared = gateway.clone();
    let gathering = async move { Bytes::from(line(&gather(&shared).await)) };
    let body = gateway.overviews.last.get(SHARED_FOR, gathering).await;
    let body = body.ok_or_else(|| Problem::new(Code::Unavailable, "the node is stopping"))?;
    Ok(([(CONTENT_TYPE, JSON)], body).into_response())
}

async fn gather(gateway: &Gateway) -> Overview {
    let (map, began) = (gateway.node.map(), wall_clock());
    let members = || map.node_ids().zip(&map.nodes);
    let members = || members().filter(|(_, node)| node.membership != Membership::Removed);
    gateway.overviews.past.lock().advance(began, members().count());
    let deadline = Instant::now() + ROUND_TIMEOUT;
    let by_node = join_all(map.node_ids().map(|node| visit(gateway, node, deadline))).await;
    let deadline = deadline.max(Instant::now() + HANDOVER_TIME_MIN);
    let ask = |node| visit(gateway, node, deadline);
    let leaders = find_leaders(&map, &by_node, deadline, ask).await;

    let describe = |(id, node): (NodeId, &NodeEntry)| {
        let metrics = by_node[id.0 as usize].as_ref();
        let leads = metrics.map(|metrics| metrics.led.len() as u64);
        NodeOverview { name: node.name.clone(), health: node_health(metrics), leads }
    };
    let nodes: Vec<NodeOverview> = members().map(describe).collect();
    let silent = nodes.iter().filter(|node| node.health == NodeHealth::Unreachable);
    Overview {
        time: Duration::from_micros(began.0).as_secs_f64(),
        unreachable: silent.map(|node| node.name.clone()).collect(),
        nodes,
        places: watched(&map, &leaders)
            .map(|(place, leader)| describe_place(&map, place, leader, &by_node))
            .collect(),
        step_seconds: STEP.as_secs(),
        history: gateway.overviews.past.lock().samples(),
    }
}

/// Takes as much of the node's history as there is time for, and gives its latest metrics.
async fn visit(gateway: &Gateway, node: NodeId, deadline: Instant) -> Option<NodeMetrics> {
    let (past, mut latest) = (&gateway.overviews.past, None);
    while Instant::now() < deadline {
        let since = past.lock().next_step_of(node);
        let asking = timeout_at(deadline, gateway.node.metrics_of(node, since));
        let Ok(Some(metrics)) = asking.await else { break };
        let is_up_to_date = past.lock().add(node, &metrics.history, wall_clock());
        latest = Some(metrics);
        if is_up_to_date {
            break;
        }
    }
    latest
}

fn node_health(metrics: Option<&NodeMetrics>) -> NodeHealth {
    match metrics {
        None => NodeHealth::Unreachable,
        Some(metrics) if metrics.is_disk_full => NodeHealth::DiskFull,
        Some(metrics) if metrics.is_disk_hung => NodeHealth::DiskHung,
        Some(metrics) if metrics.is_stopping => NodeHealth::Stopping,
        Some(metrics) if metrics.recovering > 0 => NodeHealth::Recovering,
        Some(_) => NodeHealth::Up,
    }
}

type Leader = Option<(NodeId, PlaceMetrics)>;

/// Returns each place's leader, indexed by place. If a place has a quorum but no node reported
/// leading it, its replicas are asked again until the deadline.
async fn find_leaders<Asking: Future<Output = Option<NodeMetrics>>>(
    map: &ClusterMap,
    by_node: &[Option<NodeMetrics>],
    deadline: Instant,
    ask: impl Fn(NodeId) -> Asking,
) -> Vec<Leader> {
    let mut leaders = vec![None; map.places.len()];
    note_leaders(&mut leaders, map.node_ids().zip(by_node));
    loop {
        let missing = watched(map, &leaders)
            .filter(|(place, leader)| leader.is_none() && !lacks_quorum(place, by_node));
        let mut nodes: BTreeSet<NodeId> =
            missing.flat_map(|(place, _)| place.replicas.iter().copied()).collect();
        nodes.retain(|node| health_of(*node, by_node) != NodeHealth::Unreachable);
        if nodes.is_empty() || Instant::now() + HANDOVER_PAUSE >= deadline {
            return leaders;
        }
        sleep(HANDOVER_PAUSE).await;
        let answers = join_all(nodes.iter().copied().map(&ask)).await;
        note_leaders(&mut leaders, nodes.into_iter().zip(&answers));
    }
}

fn note_leaders<'a>(
    leaders: &mut [Leader],
    answers: impl Iterator<Item = (NodeId, &'a Option<NodeMetrics>)>,
) {
    for (node, metrics) in answers {
        for led in metrics.iter().flat_map(|metrics| &metrics.led) {
            // A deposed leader may not know it yet.
            if let Some(leader) = leaders.get_mut(led.place.0 as usize)
                && leader.is_none_or(|(_, other)| other.term < led.term)
            {
                *leader = Some((node, *led));
            }
        }
    }
}

/// The places that should have a leader.
fn watched<'a>(
    map: &'a ClusterMap,
    leaders: &[Leader],
) -> impl Iterator<Item = (&'a PlaceEntry, Leader)> {
    (map.places.iter().zip(leaders.iter().copied()))
        .filter(|(place, _)| matches!(place.listing.standing, Standing::Open | Standing::Retiring))
}

fn describe_place(
    map: &ClusterMap,
    place: &PlaceEntry,
    leader: Leader,
    by_node: &[Option<NodeMetrics>],
) -> PlaceOverview {
    let place_summary = leader.map(|(_, led)| led.place_summary);
    let oldest_doubt =
        place_summary.map(|it| it.oldest_doubt.map_or(Duration::ZERO, |doubt| doubt.age));
    PlaceOverview {
        name: place.listing.name.clone(),
        health: place_health(map, place, leader, by_node),
        leader: leader.map(|(node, _)| map.nodes[node.0 as usize].name.clone()),
        nodes: place.replicas.iter().map(|node| map.nodes[node.0 as usize].name.clone()).collect(),
        agents: place_summary.map(|place_summary| place_summary.agents),
        capacity: place_summary.map(|place_summary| place_summary.capacity),
        in_doubt: place_summary.map(|place_summary| place_summary.in_doubt),
        oldest_doubt_seconds: oldest_doubt.map(|age| age.as_secs_f64()),
        hops_per_second: leader
            .map(|(_, led)| (f64::from(led.hops_per_second) * 10.0).round() / 10.0),
        launches_running: place_summary.map(|place_summary| place_summary.launches_running),
    }
}

fn place_health(
    map: &ClusterMap,
    place: &PlaceEntry,
    leader: Leader,
    by_node: &[Option<NodeMetrics>],
) -> PlaceHealth {
    let is_up = |node: &NodeId| health_of(*node, by_node) == NodeHealth::Up;
    let replicas = place.replicas.iter().filter_map(|node| by_node.get(node.0 as usize)?.as_ref());
    let mut halted = replicas.flat_map(|metrics| &metrics.halted);
    match leader {
        Some((_, led)) if led.place_summary.is_halted => PlaceHealth::Halted,
        _ if halted.any(|id| map.places.get(id.0 as usize) == Some(place)) => PlaceHealth::Halted,
        // A leader that has lost its followers may still report that it leads.
        _ if leader.is_none() || lacks_quorum(place, by_node) => PlaceHealth::Unavailable,
        _ if place.replicas.iter().all(is_up) => PlaceHealth::Healthy,
        _ => PlaceHealth::Degraded,
    }
}

fn lacks_quorum(place: &PlaceEntry, by_node: &[Option<NodeMetrics>]) -> bool {
    let is_absent = |node: &&NodeId| {
        matches!(
            health_of(**node, by_node),
            NodeHealth::Unreachable | NodeHealth::DiskFull | NodeHealth::DiskHung
        )
    };
    2 * place.replicas.iter().filter(is_absent).count() >= place.replicas.len()
}

fn health_of(node: NodeId, by_node: &[Option<NodeMetrics>]) -> NodeHealth {
    node_health(by_node.get(node.0 as usize).and_then(Option::as_ref))
}
