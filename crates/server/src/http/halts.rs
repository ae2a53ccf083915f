//! Groups that have halted because more than one of their disks is bad, and the operator's way on.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use tokio::time::timeout;
use utoipa::IntoParams;
use waypoint_api::{AtRisk, Code, Halts, Problem, STARTS_HEADER};
use waypoint_node::{ClusterMap, Edit, Halt, METADATA_GROUP, Request, Status};
use waypoint_place::{PlaceId, Standing};

use super::body::{Payload, json};
use super::gateway::Call;
use super::guard::Answered;
use super::members::name_groups;
use super::status::views;

const EDIT_WAIT: Duration = Duration::from_millis(500);

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Seen {
    /// The `starts` of the halts before the first try. A late try then cannot accept a later loss.
    #[param(rename = "waypoint-starts", nullable = false)]
    starts: Option<String>,
}

impl<S: Sync> FromRequestParts<S> for Seen {
    type Rejection = Infallible;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Seen, Infallible> {
        let given = head.headers.get(STARTS_HEADER);
        Ok(Seen { starts: given.map(|it| String::from_utf8_lossy(it.as_bytes()).into_owned()) })
    }
}

/// List the places that have halted and could go on from a copy, and whether the map has.
#[utoipa::path(get, path = "/v1/halts", operation_id = "list_halts",
    tag = "members", responses((status = OK, body = Halts)))]
pub async fn list(call: Call) -> Answered {
    let map = call.gateway.node.map();
    let views = views(&call.gateway, &map).await;
    let groups = able_to_go_on(&map, &views);
    let nodes = BTreeSet::from_iter(groups.iter().flat_map(|group| map.members(*group)));
    let starts = views.iter().flatten().filter(|view| nodes.contains(&view.node)).map(start_of);
    Ok(json(&Halts { halted: name_groups(&map, groups), starts: Vec::from_iter(starts).join(",") }))
}

/// Let halted places, or the map, go on from the best copy that is left.
///
/// The answer lists all that have halted and could go on. Repeat the request until it lists none that the
/// body names. An empty body changes nothing.
#[utoipa::path(post, path = "/v1/halts/accept", operation_id = "accept_loss", params(Seen),
    tag = "members", request_body = AtRisk, responses((status = OK, body = AtRisk)))]
pub async fn accept_loss(call: Call, seen: Seen, mut body: Payload) -> Answered {
    let lose = if body.bytes.is_empty() { AtRisk::default() } else { body.parse().await? };
    let map = call.gateway.node.map();
    let views = views(&call.gateway, &map).await;
    match seen.starts {
        Some(starts) => check_starts(&map, &views, &lose, &starts)?,
        None => call.check_not_paused()?,
    }
    accept(&call, &map, &views, &lose).await;
    Ok(json(&name_groups(&map, able_to_go_on(&map, &views))))
}

fn start_of(view: &Status) -> String {
    format!("{:016x}", u64::from_be_bytes(view.incarnation.0))
}

fn check_starts(
    map: &ClusterMap,
    views: &[Option<Status>],
    lose: &AtRisk,
    starts: &str,
) -> Result<(), Problem> {
    let mut halted = views.iter().flatten().filter(|view| !named_at(map, view, lose).is_empty());
    let Some(view) = halted.find(|view| starts.split(',').all(|it| it != start_of(view))) else {
        return Ok(());
    };
    Err(Problem {
        code: Code::Superseded,
        message: format!(
            "{} may have started again since the halts were listed, so this may be another loss",
            view.node
        ),
        remedy: "look at `waypoint status`, and run `waypoint place accept-loss` again".to_owned(),
    })
}

fn able_to_go_on(map: &ClusterMap, views: &[Option<Status>]) -> Vec<PlaceId> {
    let able = halts(views).into_iter().filter(|(place, halt)| can_go_on(map, *place, *halt));
    able.map(|(place, _)| place).collect()
}

/// Those of the named groups whose replicas at this node have halted, and could go on.
fn named_at(map: &ClusterMap, view: &Status, lose: &AtRisk) -> Vec<PlaceId> {
    let is_named = |&&(place, halt): &&(PlaceId, Halt)| {
        can_go_on(map, place, halt) && lose.covers(&name_groups(map, [place]))
    };
    view.halted.iter().filter(is_named).map(|it| it.0).collect()
}

/// Tells the halted replicas of the named groups to go on. A place must be under audit first, so it stays halted
/// for as long as the map cannot be edited.
pub async fn accept(call: &Call, map: &ClusterMap, views: &[Option<Status>], lose: &AtRisk) {
    let named = |view: &Status| named_at(map, view, lose);
    let mut places = BTreeSet::from_iter(views.iter().flatten().flat_map(named));
    places.remove(&METADATA_GROUP);
    let is_audited = !places.is_empty()
        && matches!(timeout(EDIT_WAIT, call.edit_map(Edit::BeginAudit(places))).await, Ok(Ok(_)));
    for view @ &Status { node, incarnation, .. } in views.iter().flatten() {
        for place in named(view).into_iter().filter(|it| is_audited || *it == METADATA_GROUP) {
            call.gateway.node.request(Request::AcceptLoss { node, incarnation, place }).await;
        }
    }
}

/// Every node has a copy of the map, so the metadata group can start again from nothing. A place cannot,
/// because other places remember its hops. A node with an old map may report a group that is gone.
fn can_go_on(map: &ClusterMap, place: PlaceId, halt: Halt) -> bool {
    let has_copy = halt == Halt::MayBeBehind || (halt == Halt::NoCopy && place == METADATA_GROUP);
    has_copy && !map.replicas(place).is_empty()
}

/// The groups that any of these nodes has found halted. A node with an old map may be wrong, and is left out.
pub fn halts(views: &[Option<Status>]) -> BTreeMap<PlaceId, Halt> {
    let newest = views.iter().flatten().map(|view| view.map_version).max();
    let current = views.iter().flatten().filter(|view| Some(view.map_version) == newest);
    current.flat_map(|view| view.halted.iter().copied()).collect()
}

/// Whether every open place but `lost` has lost its data, although by the map some could be repaired.
pub fn are_only_halted_places_left(
    map: &ClusterMap,
    views: &[Option<Status>],
    lost: Option<PlaceId>,
) -> bool {
    let (halts, removed) = (halts(views), map.removed());
    let is_open = |it: &PlaceId| Some(*it) != lost && map.standing(*it) == Some(Standing::Open);
    let mut left = map
        .place_ids()
        .filter(is_open)
        .filter(|it| !map.is_beyond_repair(*it, &removed))
        .peekable();
    left.peek().is_some() && left.all(|it| halts.get(&it) == Some(&Halt::NoCopy))
}

/// Says why the group has halted, and what to do.
pub fn explain(map: &ClusterMap, place: PlaceId, halt: Halt) -> String {
    let name = map.places.get(place.0 as usize).map_or("--map", |it| &it.listing.name);
    let accept = format!("run `waypoint place accept-loss {name}`");
    match halt {
        Halt::MayBeBehind if map.replicas(place).len() == 1 => format!(
            "its node's files have been restored or copied, so they may lack the last writes, or date \
             from before the cluster grew. If there are other nodes, let them reach it. If not, {accept}"
        ),
        Halt::MayBeBehind => format!(
            "most of its disks have lost data, and the copy that is left may lack the last writes. \
             Files that were put back from copies count as such. Start their nodes on the right disks, or {accept}"
        ),
        Halt::NoCopy if place == METADATA_GROUP => format!(
            "none of its disks has its data any more. Start their nodes on the right disks, or {accept}"
        ),
        Halt::NoCopy => format!(
            "none of its disks has its data any more. Start their nodes on the right disks, or run \
             `waypoint place declare-lost {name}`"
        ),
        Halt::TwoHistories => "its replicas have different histories, because some once started \
             without their data. Start those nodes on the right disks, or move their data aside"
            .to_owned(),
    }
}
