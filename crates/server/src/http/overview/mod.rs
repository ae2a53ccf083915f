//! The cluster at a glance, for consoles that ask every second or two.
//!
//! One round asks every node for its vitals, and for the steps of its history that are new to this one.
//! Its answer is then shared for a while, so that the cluster pays the same for one console as for
//! many, and nothing at all for none.

mod past;

use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use waypoint_client::api::{
    Code, NodeHealth, NodeOverview, Overview, PlaceHealth, PlaceOverview, Problem,
};
use waypoint_node::{
    ClusterMap, Membership, NodeEntry, NodeId, PlaceEntry, PlaceVitals, STEP, Vitals,
};
use waypoint_place::Standing;

use self::past::Past;
use super::body::{JSON, line};
use super::gateway::{Call, Gateway};
use super::guard::Answered;
use super::recent::Recent;
use crate::clock::wall_clock;

const SHARED_FOR: Duration = Duration::from_millis(1500);
/// For a whole round. History that has not come by then is fetched in the next.
const ROUND_TIMEOUT: Duration = Duration::from_millis(1500);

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

    let describe = |(id, node): (NodeId, &NodeEntry)| {
        let vitals = by_node[id.0 as usize].as_ref();
        let leads = vitals.map(|vitals| vitals.led.len() as u64);
        NodeOverview { name: node.name.clone(), health: node_health(vitals), leads }
    };
    let nodes: Vec<NodeOverview> = members().map(describe).collect();
    let silent = nodes.iter().filter(|node| node.health == NodeHealth::Unreachable);
    Overview {
        time: Duration::from_micros(began.0).as_secs_f64(),
        unreachable: silent.map(|node| node.name.clone()).collect(),
        nodes,
        places: places(&map, &by_node),
        step_seconds: STEP.as_secs(),
        history: gateway.overviews.past.lock().samples(),
    }
}

/// Takes as much of the node's history as there is time for, and gives its latest vitals.
async fn visit(gateway: &Gateway, node: NodeId, deadline: Instant) -> Option<Vitals> {
    let (past, mut latest) = (&gateway.overviews.past, None);
    while Instant::now() < deadline {
        let since = past.lock().next_step_of(node);
        let asking = timeout_at(deadline, gateway.node.vitals_of(node, since));
        let Ok(Some(vitals)) = asking.await else { break };
        let is_up_to_date = past.lock().add(node, &vitals.history, wall_clock());
        latest = Some(vitals);
        if is_up_to_date {
            break;
        }
    }
    latest
}

fn node_health(vitals: Option<&Vitals>) -> NodeHealth {
    match vitals {
        None => NodeHealth::Unreachable,
        Some(vitals) if vitals.is_disk_full => NodeHealth::DiskFull,
        Some(vitals) if vitals.is_stopping => NodeHealth::Stopping,
        Some(vitals) if vitals.recovering > 0 => NodeHealth::Recovering,
        Some(_) => NodeHealth::Up,
    }
}

type Leader<'a> = Option<(&'a str, &'a PlaceVitals)>;

fn places(map: &ClusterMap, by_node: &[Option<Vitals>]) -> Vec<PlaceOverview> {
    let mut leaders: Vec<Leader<'_>> = vec![None; map.places.len()];
    for (node, vitals) in map.nodes.iter().zip(by_node) {
        for led in vitals.iter().flat_map(|vitals| &vitals.led) {
            // A deposed leader may not know it yet.
            if let Some(leader) = leaders.get_mut(led.place.0 as usize)
                && leader.is_none_or(|(_, other)| other.term < led.term)
            {
                *leader = Some((&node.name, led));
            }
        }
    }
    (map.places.iter().zip(leaders))
        .filter(|(place, _)| matches!(place.listing.standing, Standing::Open | Standing::Retiring))
        .map(|(place, leader)| describe_place(place, leader, by_node))
        .collect()
}

fn describe_place(
    place: &PlaceEntry,
    leader: Leader<'_>,
    by_node: &[Option<Vitals>],
) -> PlaceOverview {
    let glance = leader.map(|(_, led)| led.glance);
    let oldest_doubt = glance.map(|it| it.oldest_doubt.map_or(Duration::ZERO, |doubt| doubt.age));
    PlaceOverview {
        name: place.listing.name.clone(),
        health: place_health(place, leader, by_node),
        leader: leader.map(|(name, _)| name.to_owned()),
        agents: glance.map(|glance| glance.agents),
        capacity: glance.map(|glance| glance.capacity),
        in_doubt: glance.map(|glance| glance.in_doubt),
        oldest_doubt_seconds: oldest_doubt.map(|age| age.as_secs_f64()),
        hops_per_second: leader
            .map(|(_, led)| (f64::from(led.hops_per_second) * 10.0).round() / 10.0),
        launches_running: glance.map(|glance| glance.launches_running),
    }
}

fn place_health(place: &PlaceEntry, leader: Leader<'_>, by_node: &[Option<Vitals>]) -> PlaceHealth {
    let of_node =
        |node: &NodeId| node_health(by_node.get(node.0 as usize).and_then(Option::as_ref));
    let mut replicas = place.replicas.iter().map(of_node);
    let is_absent = |it: &NodeHealth| matches!(it, NodeHealth::Unreachable | NodeHealth::DiskFull);
    // A leader that has lost its followers still takes itself for one.
    let lacks_quorum = 2 * replicas.clone().filter(is_absent).count() >= place.replicas.len();
    match leader {
        Some((_, led)) if led.glance.is_halted => PlaceHealth::Halted,
        _ if leader.is_none() || lacks_quorum => PlaceHealth::Unavailable,
        _ if replicas.all(|health| health == NodeHealth::Up) => PlaceHealth::Healthy,
        _ => PlaceHealth::Degraded,
    }
}
