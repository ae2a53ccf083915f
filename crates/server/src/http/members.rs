//! Adding and removing nodes, and adding places.
//!
//! A request only edits the map, and the coordinator then moves the replicas. So each request is
//! safe to repeat at any node, and a client waits by repeating it.

use std::collections::BTreeSet;

use axum::extract::{Path, Query};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;
use waypoint_api::{
    AtRisk, Code, NewPlace, Problem, Removal, Remove, check_name, check_new_name, look_alike,
};
use waypoint_node::{
    ClusterMap, Edit, EditError, Halt, METADATA_GROUP, Membership, NodeEntry, NodeId, Request,
    Response, Status,
};
use waypoint_place::{Command, PlaceId};

use super::body::{Done, Payload, done, json};
use super::gateway::{Call, refusal_of_edit};
use super::guard::Answered;
use super::halts::{accept, are_only_halted_places_left, halts};
use super::openapi::{Map, Node};
use super::status::views;
use super::tokens::parse_hash;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Growth {
    /// The BLAKE3 hash of the operator's next token. A cluster's second node needs it.
    token_hash: Option<String>,
}

/// A [`NodeEntry`] in which an unknown field is an error.
#[derive(Deserialize)]
struct NewNode(#[serde(with = "NodeFields")] NodeEntry);

#[derive(Deserialize)]
#[serde(remote = "NodeEntry", deny_unknown_fields)]
struct NodeFields {
    name: String,
    host: String,
    peer_address: String,
    http_address: String,
    #[serde(default)]
    membership: Membership,
    region: Option<String>,
    zone: Option<String>,
}

/// Add a node, whose name must be the next.
///
/// A cluster's second node revokes every owner's token, and replaces the operator's.
#[utoipa::path(put, path = "/v1/nodes/{node}", operation_id = "add_node",
    tag = "members", params(Growth), request_body = Node, responses((status = OK, body = Map)))]
pub async fn add_node(
    call: Call,
    Path(name): Path<String>,
    Query(growth): Query<Growth>,
    mut body: Payload,
) -> Answered {
    let NewNode(node) = body.parse().await?;
    if node.name != name {
        return Err(Problem::new(Code::Invalid, "the body names another node than the path").into());
    }
    waypoint_config::check_node(&node).map_err(|it| Problem::new(Code::Invalid, it.to_string()))?;
    let edit = match growth.token_hash.as_deref().map(parse_hash).transpose()? {
        Some(new) => Edit::Grow(node, new),
        _ if call.gateway.node.map().nodes.len() > 1 => Edit::AddNode(node),
        _ => {
            let message = "a second node replaces every token, so `token_hash` must name a new one";
            return Err(Problem::new(Code::Invalid, message).into());
        }
    };
    let map = call.edit_map(edit).await?;
    // The new node's `cluster.json` needs these, which the map's own JSON lacks.
    let mut answer = serde_json::json!(*map);
    answer["milestones"] = serde_json::json!(map.milestones.only_additions());
    Ok(json(&answer))
}

/// Add a place, and wait until it serves.
#[utoipa::path(put, path = "/v1/places/{place}", operation_id = "add_place",
    tag = "members", request_body = NewPlace, responses((status = OK, body = Done)))]
pub async fn add_place(call: Call, Path(name): Path<String>, mut body: Payload) -> Answered {
    check_name("a place's name", &name)?;
    let NewPlace { region } =
        if body.bytes.is_empty() { NewPlace::default() } else { body.parse().await? };
    region.as_deref().map_or(Ok(()), |region| check_name("a region's name", region))?;
    let map = call.gateway.node.map();
    // A request that is repeated in order to wait need not find out again who is up.
    let is_new = call.directory().find(&name).is_none();
    if is_new {
        check_new_place(&map, &name)?;
    }
    let statuses = if is_new { working_views(&call, &map).await? } else { Vec::new() };
    let up = statuses.iter().flatten().map(|status| status.node).collect();
    if let Err(mut problem) = call.edit_map(Edit::AddPlace { name: name.clone(), region, up }).await
    {
        if map.loss_recovery.is_some() && are_only_halted_places_left(&map, &statuses, None) {
            problem.message += "; it waits for places that have halted, so if their disks are gone for \
                good, add nodes and run `waypoint node remove --force` for two nodes of each such place";
        }
        return Err(problem.into());
    }
    let place = call.place(&name).await?;
    call.ask(place, Command::Ping).await?;
    call.announce_place(place).await?;
    // The coordinator does this too, but the operator may count on it as soon as the command returns.
    let map = call.gateway.node.map();
    for lone in map.places_with_copies_due() {
        call.ask(lone, Command::DeliverCopies).await?;
        call.edit_map(Edit::CopiesDelivered(lone).if_unchanged_since(&map)).await?;
    }
    Ok(done())
}

/// Begin to remove a node. Repeat it until the stage is `removed`.
///
/// Nothing is lost unless `force` is true and `lose` lists it.
#[utoipa::path(post, path = "/v1/nodes/{node}/remove", operation_id = "remove_node",
    tag = "members", request_body = Remove, responses((status = OK, body = Removal)))]
pub async fn remove_node(call: Call, Path(name): Path<String>, mut body: Payload) -> Answered {
    let Remove { force, down, lose } = body.parse().await?;
    let map = call.gateway.node.map();
    let node = match map.find_node(&name) {
        Some(node) => Some(node),
        None => call.edit_map(Edit::Nothing).await?.find_node(&name),
    };
    let unknown = || Problem::new(Code::Invalid, format!("there is no node `{name:.80}`"));
    let node = node.ok_or_else(unknown)?;
    let map = call.gateway.node.map();
    let views = working_views(&call, &map).await?;
    let is_up = views[node.0 as usize].is_some();
    let at_risk =
        map.groups_at_risk(node, views.iter().flatten().map(|it| (it.node, &it.unsettled[..])));
    let named = name_groups(&map, at_risk.iter().copied());
    let is_accepted = lose.covers(&named);
    let would_lose = Removal::WouldLose { lose: named, down: others_down(&map, &views, node) };
    if force {
        if !is_accepted {
            let checked = match is_up {
                true => map.check_removal(node, &BTreeSet::new(), true),
                false => map.check_forced_removal(node, &BTreeSet::new(), &map.groups().collect()),
            };
            checked.map_err(refusal_of_edit)?;
            return Ok(json(&would_lose));
        }
        // The groups that the operator has agreed to lose go on from what is left, if anything is.
        // One that no longer waits for this removal has halted over some later loss.
        let is_meant =
            |it: &PlaceId| map.depends_on(*it, node) && lose.covers(&name_groups(&map, [*it]));
        accept(&call, &map, &views, &name_groups(&map, map.groups().filter(is_meant))).await;
        force_removal(&call, node, is_up, at_risk).await?;
        return Ok(json(&progress(&map, &views, node)));
    }
    // A node that falls silent after its removal has begun may only be paused.
    let is_dead = !is_up && down.unwrap_or(map.membership(node).stays());
    let edit = if is_dead { Edit::PresumeDead(node) } else { Edit::DrainNode(node) };
    let is_held_up = !is_up && !at_risk.is_empty();
    match call.edit_map(edit).await {
        Err(problem) if problem.code != Code::Unavailable || !is_held_up => Err(problem.into()),
        _ if is_held_up => Ok(json(&would_lose)),
        _ => Ok(json(&progress(&map, &views, node))),
    }
}

/// Forces a node's removal. If the node is up, the removal goes through the metadata group, so that
/// two concurrent removals cannot each rely on the other's node. That is not needed for a node that
/// is down, because every other removal already counts it as gone.
async fn force_removal(
    call: &Call,
    node: NodeId,
    is_up: bool,
    may_lose: BTreeSet<PlaceId>,
) -> Result<(), Problem> {
    let request = match is_up {
        true => Request::EditMap(Edit::ForceRemoval { node, may_lose }),
        false => Request::ForceRemoval { node, may_lose },
    };
    match timeout(call.timeout, call.gateway.node.request(request)).await {
        Ok(Response::Map(_)) => Ok(()),
        // The next request will tell the operator what would be lost.
        Ok(Response::EditRefused(error @ EditError::UnannouncedLoss)) => {
            Err(Problem::new(Code::Busy, error.to_string()))
        }
        Ok(Response::EditRefused(error)) => Err(refusal_of_edit(error)),
        _ => Err(call.no_answer_from_metadata_group()),
    }
}

/// Returns each node's status, indexed by node, with `None` for a node that is down. A node whose
/// disk has hung still answers, but cannot store a replica, so it counts as down.
async fn working_views(call: &Call, map: &ClusterMap) -> Result<Vec<Option<Status>>, Problem> {
    let views = views(&call.gateway, map).await;
    // A pause of this node would make the others seem down.
    call.check_not_paused()?;
    Ok(views.into_iter().map(|view| view.filter(|view| !view.is_disk_hung)).collect())
}

pub fn name_groups(map: &ClusterMap, groups: impl IntoIterator<Item = PlaceId>) -> AtRisk {
    let mut named = AtRisk::default();
    for place in groups {
        match place {
            METADATA_GROUP => named.map = true,
            _ => named.places.push(map.places[place.0 as usize].listing.name.clone()),
        }
    }
    named
}

fn others_down(map: &ClusterMap, views: &[Option<Status>], node: NodeId) -> Vec<String> {
    let is_down = |it: &NodeId| {
        *it != node && views[it.0 as usize].is_none() && map.membership(*it) != Membership::Removed
    };
    map.node_ids().filter(is_down).map(|it| it.to_string()).collect()
}

fn progress(map: &ClusterMap, views: &[Option<Status>], node: NodeId) -> Removal {
    let is_unfinished = |place: &PlaceId| map.depends_on(*place, node);
    let removed = map.removed();
    let is_led = |place| views.iter().flatten().flat_map(|it| &it.led).any(|it| it.place == place);
    let halts = halts(views);
    let is_lost = |it: &PlaceId| {
        let is_gone = map.is_beyond_repair(*it, &removed) || halts.get(it) == Some(&Halt::NoCopy);
        *it != METADATA_GROUP && is_gone && !is_led(*it)
    };
    let (lost, moving): (Vec<_>, Vec<_>) = map.groups().filter(is_unfinished).partition(is_lost);
    let staying: Vec<NodeId> = map.node_ids().filter(|it| map.membership(*it).stays()).collect();
    let has_nowhere_to_go = |place: &PlaceId| {
        map.replicas(*place).contains(&node)
            && !staying.iter().any(|it| map.may_succeed(*place, node, *it))
    };
    let is_removed = map.membership(node) == Membership::Removed;
    if !is_removed || !moving.iter().all(has_nowhere_to_go) {
        return Removal::Moving {
            replicas: moving.len() as u64,
            down: others_down(map, views, node),
        };
    }
    let AtRisk { places: lost, .. } = name_groups(map, lost);
    Removal::Removed { lost, unreplaced: moving.len() as u64 }
}

fn check_new_place(map: &ClusterMap, name: &str) -> Result<(), Problem> {
    check_new_name("a place's name", name)?;
    let directory = map.directory();
    match directory.living().map(|place| directory.name(place)).find(|it| look_alike(it, name)) {
        Some(twin) => {
            Err(Problem::new(Code::Invalid, format!("there is a place {twin:?} already")))
        }
        None => Ok(()),
    }
}
