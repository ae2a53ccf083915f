//! Binding names to resources outside the cluster. No response has a secret in it.

use axum::extract::{Path, Query};
use futures_util::future::join_all;
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{
    Binding, BoundResource, BoundResources, Code, Problem, check_name, check_new_name,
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

/// Bind a name at a place, or change what it is bound to.
#[utoipa::path(put, path = "/v1/places/{place}/resources/{resource}", operation_id = "bind_resource",
    tag = "resources", params(BindOptions), request_body = Binding, responses((status = OK, body = Done)))]
pub async fn bind(
    call: Call,
    Path((place, name)): ResourcePath,
    Query(BindOptions { check }): Query<BindOptions>,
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
    let binding = on_a_thread(|| address_of(&binding).map(|_| binding)).await?;
    if check != Some(false) {
        let unusable =
            |why| Problem::new(Code::ResourceUnusable, format!("`{name}` at {place}: {why}"));
        waypoint_outside::check(&binding).await.map_err(unusable)?;
    }
    set(&call, id, &name, Some(binding)).await?;
    Ok(done())
}

/// Unbind a name at a place, if it is bound.
#[utoipa::path(delete, path = "/v1/places/{place}/resources/{resource}",
    operation_id = "unbind_resource", tag = "resources", responses((status = OK, body = Done)))]
pub async fn unbind(call: Call, Path((place, name)): ResourcePath) -> Answered {
    check_name("a resource's name", &name)?;
    set(&call, call.place(&place).await?, &name, None).await?;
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
    let session = new_session(&call, place).await?.min(SessionId(session.unwrap_or(u64::MAX)));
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
        let replies = join_all(places.iter().map(|it| call.ask(*it, OutsideCommand::List.into())));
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
        move || found.into_iter().map(|(place, it)| publish(&call, place, it)).collect();
    Ok(json(&BoundResources { resources: on_a_thread(publishing).await?, unreachable, error }))
}

async fn set(
    call: &Call,
    place: PlaceId,
    name: &str,
    binding: Option<outside::Binding>,
) -> Result<(), Problem> {
    let (session, cluster) =
        (new_session(call, place).await?, call.gateway.lineage.to_string().into());
    // The client may have had this done elsewhere meanwhile, and have bound the name again since.
    call.check_not_paused()?;
    let command = OutsideCommand::Bind { name: name.into(), binding, session, cluster };
    call.ask(place, command.into()).await.map(drop)
}

/// The first call reads the host's certificates.
fn address_of(binding: &outside::Binding) -> Result<String, Problem> {
    waypoint_outside::address_of(binding).map_err(|why| Problem::new(Code::Invalid, why))
}

fn publish(call: &Call, place: PlaceId, status: ResourceStatus) -> Result<BoundResource, Problem> {
    let ResourceStatus { name, binding, calls, trouble } = status;
    let address = if call.caller.owner().is_some() { String::new() } else { address_of(&binding)? };
    Ok(BoundResource {
        name: name.into(),
        place: call.directory().name(place).to_owned(),
        http: (binding.kind == Kind::Http).then(|| address.clone()),
        postgres: (binding.kind == Kind::Postgres).then_some(address),
        headers: binding.headers.into_iter().map(|(name, _)| name).collect(),
        idempotent: binding.is_idempotent,
        timeout: binding.timeout.as_secs_f64(),
        connections: binding.connections,
        calls,
        trouble,
    })
}
