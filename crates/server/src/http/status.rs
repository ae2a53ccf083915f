//! The cluster as this node can see it, and the operator's settings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::extract::{Path, Query};
use axum::response::Response as HttpResponse;
use futures_util::future::join_all;
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;
use waypoint_api::{
    Capacity, Code, Condition, Identity, NodeStatus, PlaceStatus, Problem, Status, Totals, Usage,
};
use waypoint_engine::disk::reads_stalled_for;
use waypoint_node::{
    ClusterMap, Counters, Edit, LedPlace, METADATA_GROUP, NodeId, Request, Response,
};
use waypoint_place::{Command, PlaceId, SessionId, Standing};

use super::body::{Done, Payload, done, json};
use super::gateway::{Call, Gateway};
use super::guard::Answered;
use super::halts::{explain, halts};
use super::openapi::Map;
use super::tables::new_session;

/// Short enough that a client can ask a second node and still answer within 5 s.
const PEER_TIMEOUT: Duration = Duration::from_millis(1500);
const HUNG_READS_AFTER: Duration = Duration::from_secs(1);
const HUNG_READS_INTERVAL: Duration = Duration::from_millis(20);

/// Check that this node's process is running and not frozen.
#[utoipa::path(get, path = "/v1/health", operation_id = "get_health",
    tag = "cluster", responses((status = OK, body = Done)))]
pub async fn health(_: Call) -> HttpResponse {
    done()
}

/// Read what this node says of itself, without asking any other.
#[utoipa::path(get, path = "/v1/condition", operation_id = "get_condition",
    tag = "cluster", responses((status = OK, body = Condition)))]
pub async fn condition(Call { gateway, .. }: Call) -> Answered {
    // The node's own thread reads the store too, and then cannot say that it hangs.
    let hanging = async {
        sleep(HUNG_READS_INTERVAL).await;
        while reads_stalled_for() < HUNG_READS_AFTER {
            sleep(HUNG_READS_INTERVAL).await;
        }
    };
    let view = tokio::select! {
        view = own_view(&gateway) => view?,
        () = hanging => return Ok(json(&Condition { disk_full: false, disk_hung: true })),
    };
    Ok(json(&Condition { disk_full: view.is_disk_full, disk_hung: view.is_disk_hung }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct MapOptions {
    // This keeps a new place from being left out. No reason for its being off is recorded, but it
    // waits while the map cannot be confirmed (journal/decisions/68-stale-maps.md). Use it before an answer
    // that must cover every place. Its gain was not measured.
    /// Wait until the node has confirmed that its list of places is current.
    #[serde(default)]
    current: bool,
    // This also keeps an added place from being left out, and needs only one place to answer
    // (journal/bugs/K14-new-place-left-out.md). No reason for its being off is recorded, but it waits
    // for that answer. Use it to choose where to launch. Its gain was not measured.
    /// Wait only until it lists every place whose addition has been confirmed, which any one place can show.
    #[serde(default)]
    complete: bool,
    /// Wait for the metadata group's own copy, which has every confirmed edit. `current` may lack a new node.
    #[serde(default)]
    latest: bool,
}

/// Read this node's copy of the cluster map.
///
/// Without `current` it needs no quorum, and may be old. Who the owners are is for `/v1/tokens` to tell.
#[utoipa::path(get, path = "/v1/map", operation_id = "get_map",
    tag = "cluster", params(MapOptions), responses((status = OK, body = Map)))]
pub async fn map(call: Call, options: Query<MapOptions>) -> Answered {
    if options.latest {
        call.edit_map(Edit::Nothing).await?;
    } else if options.current {
        call.current_directory().await?;
    } else if options.complete {
        call.hear_from_any_place().await?;
    }
    let map = call.gateway.node.map();
    Ok(json(&ClusterMap { access: Default::default(), ..ClusterMap::clone(&map) }))
}

/// Wait until every open place has shown that it can commit.
#[utoipa::path(get, path = "/v1/ready", operation_id = "await_ready",
    tag = "cluster", responses((status = OK, body = Done)))]
pub async fn ready(call: Call) -> Answered {
    if call.gateway.node.map().is_loading() {
        let message = "the places have yet to be given the backup: run `waypoint status --wait` in the \
                       directory that `cluster restore` made";
        return Err(Problem::new(Code::Busy, message).into());
    }
    let mut asked = BTreeSet::new();
    while let Some(mut places) = call.places_not_asked(&mut asked) {
        let directory = call.directory();
        places.retain(|place| directory.standing(*place) == Standing::Open);
        call.tell_each(places, Command::Ping).await?;
    }
    Ok(done())
}

/// List the nodes, and what each place holds.
///
/// What only a silent node could tell is `null`.
#[utoipa::path(get, path = "/v1/status", operation_id = "get_status",
    tag = "cluster", responses((status = OK, body = Status)))]
pub async fn status(Call { gateway, .. }: Call) -> Answered {
    let mut views = views(&gateway, &gateway.node.map()).await;
    // The answers may have brought a newer map. Any nodes that it adds have not been asked yet.
    let map = gateway.node.map();
    views.extend(join_all(map.node_ids().skip(views.len()).map(|it| view_of(&gateway, it))).await);
    if views.iter().all(Option::is_none) {
        return Err(Problem::new(Code::Unavailable, "no node gave its status in time").into());
    }
    Ok(json(&gather(&map, &views)))
}

/// Say whose token this is.
#[utoipa::path(get, path = "/v1/me", operation_id = "get_identity",
    tag = "cluster", responses((status = OK, body = Identity)))]
pub async fn me(Call { caller, .. }: Call) -> Answered {
    let owner = caller.owner().map(|owner| owner.name.to_string());
    let (may_change, label) =
        (caller.check_may_change().is_ok(), caller.holder.terms.label.clone());
    Ok(json(&Identity { owner, may_change, label }))
}

/// Read what this node's process has used since it started.
#[utoipa::path(get, path = "/v1/usage", operation_id = "get_usage",
    tag = "cluster", responses((status = OK, body = Usage)))]
pub async fn usage(Call { gateway, .. }: Call) -> Answered {
    let view = own_view(&gateway).await?;
    let disk_in_use_bytes = gateway.disk_used_and_free_bytes().await.map_or(0, |(used, _)| used);
    let used = gateway.node.usage();
    Ok(json(&Usage {
        cores: gateway.node.cores() as u32,
        disk_in_use_bytes,
        hops: view.counters.hops,
        code_fetches: view.counters.code_fetches,
        cpu_seconds: Duration::from_micros(used.cpu_micros).as_secs_f64(),
        memory_bytes: used.memory_bytes,
        peak_memory_bytes: used.peak_memory_bytes,
        disk_bytes: used.disk_bytes,
        syncs: used.syncs,
        wire_bytes: used.wire_bytes,
        packets: used.packets,
    }))
}

/// Set how many agents a place holds before it refuses arrivals.
#[utoipa::path(put, path = "/v1/places/{place}/capacity", operation_id = "set_capacity",
    tag = "cluster", request_body = Capacity, responses((status = OK, body = Done)))]
pub async fn set_capacity(call: Call, Path(place): Path<String>, mut body: Payload) -> Answered {
    let Capacity { capacity, session } = body.parse().await?;
    let place = call.place(&place).await?;
    let session = match session {
        Some(session) => SessionId(session),
        None => new_session(&call, place).await?,
    };
    call.ask(place, Command::SetCapacity { capacity, session }).await?;
    Ok(done())
}

/// Asks every node for its status. The result is indexed by node, with `None` for one that does not
/// answer.
pub async fn views(gateway: &Gateway, map: &ClusterMap) -> Vec<Option<waypoint_node::Status>> {
    join_all(map.node_ids().map(|node| view_of(gateway, node))).await
}

async fn own_view(gateway: &Gateway) -> Result<waypoint_node::Status, Problem> {
    let view = view_of(gateway, gateway.me).await;
    view.ok_or_else(|| Problem::new(Code::Unavailable, "the node gave no status"))
}

async fn view_of(gateway: &Gateway, node: NodeId) -> Option<waypoint_node::Status> {
    let request = if node == gateway.me { Request::Status } else { Request::PeerStatus(node) };
    match timeout(PEER_TIMEOUT, gateway.node.request(request)).await {
        Ok(Response::Status(status)) => Some(*status),
        _ => None,
    }
}

/// Combines the nodes' own views, which are indexed by node.
pub fn gather(map: &ClusterMap, views: &[Option<waypoint_node::Status>]) -> Status {
    let mut leaders: BTreeMap<PlaceId, (&str, &LedPlace)> = BTreeMap::new();
    for (node, view) in map.nodes.iter().zip(views) {
        for led in view.iter().flat_map(|view| &view.led) {
            // A deposed leader may not know it yet.
            if leaders.get(&led.place).is_none_or(|(_, other)| other.term < led.term) {
                leaders.insert(led.place, (&node.name, led));
            }
        }
    }
    let of_node = |node: NodeId| {
        let view = views.get(node.0 as usize)?.as_ref()?;
        // A replica that needs a snapshot, or is excluded, is no copy of its place, and may not know that.
        let is_far_behind =
            |led: &LedPlace| led.far_behind.contains(&node) && !view.unsettled.contains(&led.place);
        let far_behind = leaders.values().filter(|(_, led)| is_far_behind(led)).count() as u64;
        let recovering = Some(view.recovering + far_behind + view.readmitting);
        let is_up = |peer: &&NodeId| views.get(peer.0 as usize).is_some_and(Option::is_some);
        let cut_off_from = view.unreachable.iter().filter(is_up).map(NodeId::to_string).collect();
        // A node that leads nothing cannot tell that it is slow. A single complaint may be the other end's fault.
        let complaints = views.iter().flatten().filter(|it| it.slow_followers.contains(&node));
        let slow = view.is_too_slow || complaints.count() > 1;
        Some(NodeStatus { recovering, cut_off_from, slow, ..node_status(view) })
    };
    let halts = halts(views);
    let halt_of = |place| halts.get(&place).map(|halt| explain(map, place, *halt));
    let of_place = |place| match halt_of(place) {
        None => leaders.get(&place).map(|(leader, led)| place_status(map, leader, led)),
        halt => Some(PlaceStatus { halted: true, halt, ..PlaceStatus::default() }),
    };
    Status {
        map_leader: leaders.get(&METADATA_GROUP).map(|(name, _)| (*name).to_owned()),
        map_halt: halt_of(METADATA_GROUP),
        totals: totals(views),
        paused: map.restoration.is_some(),
        format: map.cluster_version,
        next_format: super::upgrade::next_format(map, views),
        token_exposed: map.access.is_adopted_token_valid(),
        ..Status::list(
            map,
            |it| of_node(it).unwrap_or_default(),
            |it| of_place(it).unwrap_or_default(),
        )
    }
}

fn node_status(view: &waypoint_node::Status) -> NodeStatus {
    NodeStatus {
        up: true,
        disk_full: view.is_disk_full,
        disk_short: view.is_disk_overdrawn,
        disk_hung: view.is_disk_hung,
        stopping: view.is_stopping,
        link_bytes_per_second: Some(u64::from(view.link_kib_per_second) << 10).filter(|it| *it > 0),
        version: Some(view.release.clone()),
        ..NodeStatus::default()
    }
}

fn place_status(map: &ClusterMap, leader: &str, led: &LedPlace) -> PlaceStatus {
    let LedPlace { place, summary, .. } = led;
    let halt = summary.is_halted.then(|| {
        format!(
            "its disks have forgotten what it had committed. Restore them, or run `waypoint place \
             declare-lost {}`",
            map.places[place.0 as usize].listing.name
        )
    });
    PlaceStatus {
        leader: Some(leader.to_owned()),
        agents: Some(summary.agents),
        in_doubt: Some(summary.in_doubt),
        mailboxes: Some(summary.mailboxes),
        servers: Some(summary.servers),
        capacity: Some(summary.capacity),
        launches_running: Some(summary.launches_running),
        launches_waiting: Some(summary.launches_waiting),
        rows: Some(summary.rows),
        halted: summary.is_halted,
        halt,
        ..PlaceStatus::default()
    }
}

fn totals(views: &[Option<waypoint_node::Status>]) -> Totals {
    let sum = |pick: fn(&Counters) -> u64| {
        views.iter().flatten().map(|view| pick(&view.counters)).reduce(u64::saturating_add)
    };
    Totals {
        hops: sum(|counters| counters.hops),
        refusals: sum(|counters| counters.refusals),
        code_fetches: sum(|counters| counters.code_fetches),
        code_bytes: sum(|counters| counters.code_bytes),
        steps: sum(|counters| counters.steps),
        letters: sum(|counters| counters.letters),
        records: sum(|counters| counters.records),
        elections: sum(|counters| counters.elections),
        snapshots: sum(|counters| counters.snapshots_installed),
    }
}

#[cfg(test)]
mod tests {
    use waypoint_node::NodeEntry;

    use super::*;

    #[test]
    fn a_replica_that_is_readmitting_a_peer_counts_as_recovering() {
        let map = ClusterMap::new(vec![NodeEntry::default()], 1, 100);
        let view = waypoint_node::Status { readmitting: 1, ..Default::default() };
        assert_eq!(gather(&map, &[Some(view)]).nodes[0].recovering, Some(1));
    }

    #[test]
    fn a_node_is_cut_off_only_from_the_unreachable_nodes_that_are_up() {
        let map = ClusterMap::new(vec![NodeEntry::default(); 3], 1, 100);
        let unreachable = vec![NodeId(1), NodeId(2)];
        let view = waypoint_node::Status { unreachable, ..Default::default() };
        let status = gather(&map, &[Some(view), Some(Default::default()), None]);
        assert_eq!(status.nodes[0].cut_off_from, ["n1"]);
    }
}
