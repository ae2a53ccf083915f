//! Binding names to resources outside the cluster. No response has a secret in it.

use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{
    Binding, BoundResource, BoundResources, Code, Problem, SESSION_HEADER, check_name,
    check_new_name,
};
use waypoint_place::outside::{self, Divergence, Kind};
use waypoint_place::{OutsideCommand, OutsideReply, PlaceId, Reply, ResourceStatus, SessionId};

use super::body::{Done, Payload, done, json, on_a_thread};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::tables::new_session;

type ResourcePath = Path<(String, String)>;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BindOptions {
    /// Whether this node first tries to use the resource. It is true unless given.
    check: Option<bool>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Order {
    /// A new session of the place. The request does nothing once one with that session or a later one has applied.
    #[param(rename = "waypoint-session", nullable = false)]
    session: Option<u64>,
}

impl Order {
    /// Call this before anything that may take long, because the client may give the request up and send another.
    async fn session(
        call: &Call,
        place: PlaceId,
        headers: &HeaderMap,
    ) -> Result<SessionId, Problem> {
        let invalid = || Problem::new(Code::Invalid, "`Waypoint-Session` must be a whole number");
        let given = headers.get(SESSION_HEADER).map(|it| it.to_str().ok()?.parse().ok());
        let order = Order { session: given.map(|it| it.ok_or_else(invalid)).transpose()? };
        given_or_new_session(call, place, order.session).await
    }
}

/// A session that the place has not opened yet would outrank later requests.
async fn given_or_new_session(
    call: &Call,
    place: PlaceId,
    given: Option<u64>,
) -> Result<SessionId, Problem> {
    Ok(new_session(call, place).await?.min(SessionId(given.unwrap_or(u64::MAX))))
}

/// Bind a name at a place, or change what it is bound to.
#[utoipa::path(put, path = "/v1/places/{place}/resources/{resource}", operation_id = "bind_resource",
    tag = "resources", params(BindOptions, Order), request_body = Binding, responses((status = OK, body = Done)))]
pub async fn bind(
    call: Call,
    Path((place, name)): ResourcePath,
    Query(BindOptions { check }): Query<BindOptions>,
    headers: HeaderMap,
    body: Payload,
) -> Answered {
    check_new_name("a resource's name", &name)?;
    let binding = Binding::parse(&body.bytes)?;
    if binding.place.as_ref().is_some_and(|it| *it != place) {
        return Err(
            Problem::new(Code::Invalid, "the path and the body name different places").into()
        );
    }
    let (id, binding) = (call.place(&place).await?, binding.lower()?);
    if binding.manners != outside::Manners::default() {
        call.require_upgrade("`rate` and `retry_on`").await?;
    }
    let binding = on_a_thread(|| address_of(&binding).map(|_| binding)).await?;
    let session = Order::session(&call, id, &headers).await?;
    let storing = waypoint_outside::to_store(binding).await;
    let binding = storing.map_err(|why| Problem::new(Code::Invalid, why))?;
    if check != Some(false) {
        let unusable =
            |why| Problem::new(Code::ResourceUnusable, format!("`{name}` at {place}: {why}"));
        let question = OutsideCommand::HasCommits(name.as_str().into()).into();
        let has_commits =
            call.ask(id, question).await? == Reply::Outside(OutsideReply::HasCommits(true));
        waypoint_outside::check(&binding, has_commits).await.map_err(unusable)?;
    }
    set(&call, id, &name, Some(binding), session).await?;
    Ok(done())
}

/// Unbind a name at a place, if it is bound.
#[utoipa::path(delete, path = "/v1/places/{place}/resources/{resource}",
    operation_id = "unbind_resource", tag = "resources", params(Order), responses((status = OK, body = Done)))]
pub async fn unbind(call: Call, Path((place, name)): ResourcePath, headers: HeaderMap) -> Answered {
    check_name("a resource's name", &name)?;
    let place = call.place(&place).await?;
    set(&call, place, &name, None, Order::session(&call, place, &headers).await?).await?;
    Ok(done())
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ResumeOptions {
    /// A new session of the place. A repeat with the same one accepts nothing more, and gets the same answer.
    session: Option<u64>,
}

/// Accept a database that was restored, or that is ahead of a restored cluster.
#[utoipa::path(post, path = "/v1/places/{place}/resources/{resource}/resume", operation_id = "resume_resource",
    tag = "resources", params(ResumeOptions), responses((status = OK, body = Divergence)))]
pub async fn resume(
    call: Call,
    Path((place, name)): ResourcePath,
    Query(ResumeOptions { session }): Query<ResumeOptions>,
) -> Answered {
    check_name("a resource's name", &name)?;
    let place = call.place(&place).await?;
    let session = given_or_new_session(&call, place, session).await?;
    match call.ask(place, OutsideCommand::Resume { name: name.into(), session }.into()).await {
        Ok(Reply::Outside(OutsideReply::Resumed(divergence))) => Ok(json(&divergence)),
        Ok(_) => Err(unexpected().into()),
        Err(problem) if problem.code.is_transient() => Err(Problem {
            message: format!("{problem}, or that has none from its database"),
            ..problem
        }
        .into()),
        Err(problem) => Err(problem.into()),
    }
}

/// List the resources of every place. An owner sees those that it may use, without their addresses.
#[utoipa::path(get, path = "/v1/resources", operation_id = "list_resources",
    tag = "resources", responses((status = OK, body = BoundResources)))]
pub async fn list(call: Call) -> Answered {
    let (mut asked, mut found, mut silent) = (Default::default(), Vec::new(), Vec::new());
    while let Some(places) = call.places_not_asked(&mut asked) {
        let replies =
            call.fan_out_in_order(places.clone(), |it| call.ask(it, OutsideCommand::List.into()));
        for (place, reply) in places.iter().zip(replies.await) {
            match reply {
                Ok(Reply::Outside(OutsideReply::Resources(all))) => {
                    found.extend(all.into_iter().map(|status| (*place, status)))
                }
                Ok(_) => return Err(unexpected().into()),
                Err(problem) if problem.code == Code::PlaceRetired => {}
                Err(problem) if problem.code.is_transient() => silent.push(*place),
                Err(problem) => return Err(problem.into()),
            }
        }
    }
    let error = (!silent.is_empty()).then(|| call.unavailable(&silent));
    let unreachable = silent.iter().map(|it| call.directory().name(*it).to_owned()).collect();
    found.retain(|(_, status)| call.caller.check_table(&status.name).is_ok());
    found.sort_by_key(|(place, status)| (status.name.clone(), *place));
    let publishing =
        move || Ok(found.into_iter().map(|(place, it)| publish(&call, place, it)).collect());
    Ok(json(&BoundResources { resources: on_a_thread(publishing).await?, unreachable, error }))
}

/// Why the calls on a resource wait. Only its own place knows.
pub async fn trouble_with(call: &Call, place: PlaceId, name: &str) -> Option<String> {
    let reply = call.ask(place, OutsideCommand::List.into()).await;
    let Ok(Reply::Outside(OutsideReply::Resources(all))) = reply else { return None };
    all.into_iter().find(|it| *it.name == *name)?.trouble
}

async fn set(
    call: &Call,
    place: PlaceId,
    name: &str,
    binding: Option<outside::Binding>,
    session: SessionId,
) -> Result<(), Problem> {
    let cluster = call.gateway.lineage.to_string().into();
    // The client may have had this done elsewhere meanwhile, and have bound the name again since.
    call.check_not_paused()?;
    let command = OutsideCommand::Bind { name: name.into(), binding, session, cluster };
    call.ask(place, command.into()).await.map(drop)
}

/// The first call reads the host's certificates.
fn address_of(binding: &outside::Binding) -> Result<String, Problem> {
    waypoint_outside::address_of(binding).map_err(|why| Problem::new(Code::Invalid, why))
}

fn publish(call: &Call, place: PlaceId, status: ResourceStatus) -> BoundResource {
    let ResourceStatus { name, binding, calls, trouble } = status;
    // An earlier release may have stored a URL that could never be used, and that is refused now.
    let address = if call.caller.owner().is_some() {
        String::new()
    } else {
        address_of(&binding).unwrap_or_default()
    };
    BoundResource {
        name: name.into(),
        place: call.directory().name(place).to_owned(),
        http: (binding.kind == Kind::Http).then(|| address.clone()),
        postgres: (binding.kind == Kind::Postgres).then_some(address),
        headers: binding.headers.into_iter().map(|(name, _)| name).collect(),
        idempotent: binding.is_idempotent,
        timeout: binding.timeout.as_secs_f64(),
        connections: binding.connections,
        rate: binding.manners.rate,
        retry_on: binding.manners.retry_on,
        calls,
        trouble,
    }
}
