//! Adding and removing nodes, and adding places.
//!
//! The steward moves the replicas. So each request can be repeated at any node, and that is also
//! how a client waits.

use std::collections::BTreeSet;

use axum::extract::Path;
use waypoint_client::api::{Code, NewPlace, Problem, Removal, Remove, check_name};
use waypoint_node::{
    ClusterMap, Edit, KEEPER, Membership, NodeEntry, NodeId, Request, Response, Status,
};
use waypoint_place::{Command, PlaceId};

use super::body::{Done, Payload, done, json};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::openapi::{Map, Node};
use super::status::views;

/// Add a node, whose name must be the next.
#[utoipa::path(put, path = "/v1/nodes/{node}", operation_id = "add_node",
    tag = "members", request_body = Node, responses((status = OK, body = Map)))]
pub async fn add_node(call: Call, Path(name): Path<String>, mut body: Payload) -> Answered {
    let node = NodeEntry { name, ..body.parse().await? };
    waypoint_config::check_node(&node).map_err(|it| Problem::new(Code::Invalid, it.to_string()))?;
    Ok(json(&*call.edit_map(Edit::AddNode(node)).await?))
}

/// Add a place, and wait until it serves.
#[utoipa::path(put, path = "/v1/places/{place}", operation_id = "add_place",
    tag = "members", request_body = NewPlace, responses((status = OK, body = Done)))]
pub async fn add_place(call: Call, Path(name): Path<String>, mut body: Payload) -> Answered {
    check_name("a place's name", &name)?;
    let NewPlace { region } =
        if body.bytes.is_empty() { NewPlace::default() } else { body.parse().await? };
    region.as_deref().map_or(Ok(()), |region| check_name("a region's name", region))?;
    call.edit_map(Edit::AddPlace { name: name.clone(), region }).await?;
    let place = call.place(&name).await?;
    call.ask(place, Command::Ping).await?;
    call.announce_place(place).await?;
    Ok(done())
}

/// Begin to remove a node. Repeat it until the stage is `removed`.
#[utoipa::path(post, path = "/v1/nodes/{node}/remove", operation_id = "remove_node",
    tag = "members", request_body = Remove, responses((status = OK, body = Removal)))]
pub async fn remove_node(call: Call, Path(name): Path<String>, mut body: Payload) -> Answered {
    let Remove { force } = body.parse().await?;
    let map = call.gateway.node.map();
    let node = match map.find_node(&name) {
        Some(node) => Some(node),
        None => call.edit_map(Edit::Nothing).await?.find_node(&name),
    };
    let unknown = || Problem::new(Code::Invalid, format!("there is no node `{name:.80}`"));
    let node = node.ok_or_else(unknown)?;
    let map = call.gateway.node.map();
    let views = views(&call.gateway, &map).await;
    // One that is up hands its replicas over, so that no place is ever short of a copy.
    if views[node.0 as usize].is_some() && (!force || node == call.gateway.me) {
        call.edit_map(Edit::DrainNode(node)).await?;
    } else {
        match call.gateway.node.request(Request::RemoveNode { node, is_forced: force }).await {
            Response::Map(_) => {}
            Response::EditRefused(error) => Err(Problem::new(Code::Invalid, error.to_string()))?,
            _ => Err(unexpected())?,
        }
    }
    Ok(json(&progress(&map, &views, node)))
}

fn progress(map: &ClusterMap, views: &[Option<Status>], node: NodeId) -> Removal {
    let is_unfinished = |place: &PlaceId| {
        let arrival = map.seating(*place).arrival;
        map.replicas(*place).contains(&node) || arrival.is_some_and(|it| it.from == Some(node))
    };
    let removed = map.removed();
    let is_led = |place| views.iter().flatten().flat_map(|it| &it.led).any(|it| it.place == place);
    let is_lost =
        |it: &PlaceId| *it != KEEPER && map.is_beyond_repair(*it, &removed) && !is_led(*it);
    let (lost, moving): (Vec<_>, Vec<_>) = map.groups().filter(is_unfinished).partition(is_lost);
    let staying: Vec<NodeId> = map.node_ids().filter(|it| map.membership(*it).stays()).collect();
    let has_nowhere_to_go = |place: &PlaceId| {
        map.replicas(*place).contains(&node)
            && !staying.iter().any(|it| map.may_succeed(*place, node, *it))
    };
    let is_down =
        |it: &NodeId| *it != node && views[it.0 as usize].is_none() && !removed.contains(it);
    let down: BTreeSet<NodeId> = map.node_ids().filter(is_down).collect();
    let is_removed = map.membership(node) == Membership::Removed;
    if !is_removed || !moving.iter().all(has_nowhere_to_go) {
        let down = down.iter().map(NodeId::to_string).collect();
        return Removal::Moving { replicas: moving.len() as u64, down };
    }
    let lost = lost.iter().map(|place| map.places[place.0 as usize].listing.name.clone()).collect();
    Removal::Removed { lost, unreplaced: moving.len() as u64 }
}
