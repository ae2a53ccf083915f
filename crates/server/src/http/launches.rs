//! Launching in bulk, and following or cancelling one launch.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{Path, Query};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{Launches, Problem, Progress, Verdict};
use waypoint_place::{Cancellation, Command, LaunchKey, Name, NewLaunch, Read, Reply, Terms};

use super::allowance::FREE_BYTES_MAX;
use super::batches::CancelOptions;
use super::body::{Done, JSON_LINES, Payload, check_count, done, large_json, line, lines};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::{budgets, outcomes, programs, trace};

/// About what a launch takes while it waits for its verdict, however few bytes it was sent in.
const WORKING_BYTES_PER_LAUNCH: usize = 1 << 10;

/// The first launch with a given id in a request, and the positions of all the launches with that
/// id. Commands can overtake each other, so the later duplicates are never sent. They share the
/// first's verdict.
struct Distinct {
    launch: NewLaunch,
    positions: Vec<usize>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Position {
    /// How many bytes of its output to skip.
    #[serde(default)]
    from: u64,
    /// How many notes of its trace to skip.
    #[serde(default)]
    notes_from: u64,
}

/// Launch agents, and stream a verdict for each.
///
/// Every launch is checked before any is sent, so a request that is refused has done nothing. Of
/// the launches with one id, the first to be recorded wins.
#[utoipa::path(post, path = "/v1/batches/{batch}/launches", operation_id = "launch",
    tag = "launches", request_body = Launches,
    responses((status = OK, body = Verdict, content_type = JSON_LINES)))]
pub async fn launch(call: Call, Path(batch): Path<String>, mut payload: Payload) -> Answered {
    let (batch, request): (_, Launches) = (call.batch_name(&batch)?, payload.parse_list().await?);
    // From here on, a place that this node's directory lacks does not exist.
    call.directory_with(request.launches.iter().map(|it| &*it.place).collect()).await?;
    let distinct = prepare(&call, batch, request)?;
    let working_room = call.reserve(distinct.len() * WORKING_BYTES_PER_LAUNCH).await;
    let verdicts: FuturesUnordered<_> =
        distinct.into_iter().map(|each| send(call.clone(), each)).collect();
    Ok(lines(verdicts.inspect(move |_| {
        let _kept = (&payload.room, &working_room);
    })))
}

/// Read what a launch has printed, and its outcome. Waits up to a second for news.
#[utoipa::path(get, path = "/v1/batches/{batch}/launches/{id}", operation_id = "follow_launch",
    tag = "launches", params(Position), responses((status = OK, body = Progress)))]
pub async fn follow(
    call: Call,
    Path((batch, id)): Path<(String, String)>,
    Query(Position { from, notes_from }): Query<Position>,
) -> Answered {
    let launch = call.launch_key(&batch, &id)?;
    let home = call.find_home(&launch).await?;
    let read = Read::Follow { launch, from, notes_from };
    let (reply, held) = call.watching().read(home, read, FREE_BYTES_MAX).await?;
    let Reply::Progress { output, trace, outcome } = reply else {
        return Err(unexpected().into());
    };
    let directory = call.directory();
    let trace = trace.map(|trace| trace::publish(&directory, *trace));
    let progress = Progress { output, trace, outcome: None };
    if outcome.is_none() && !progress.has_news() {
        // A leader that is cut off would report no news for ever, so check that it can still
        // commit.
        call.ask(home, Command::Ping).await?;
    }
    let publish = move || {
        let outcome = outcome.map(|outcome| outcomes::publish(&directory, &outcome));
        Ok(Progress { outcome: outcome.transpose()?, ..progress })
    };
    Ok(large_json(held, publish).await?)
}

/// Cancel one launch.
#[utoipa::path(post, path = "/v1/batches/{batch}/launches/{id}/cancel",
    operation_id = "cancel_launch", tag = "launches", params(CancelOptions),
    responses((status = OK, body = Done)))]
pub async fn cancel(
    call: Call,
    Path((batch, id)): Path<(String, String)>,
    Query(CancelOptions { kill }): Query<CancelOptions>,
) -> Answered {
    let launch = call.launch_key(&batch, &id)?;
    call.cancel(launch, if kill { Cancellation::Killed } else { Cancellation::Requested }).await?;
    Ok(done())
}

fn prepare(call: &Call, batch: Name, request: Launches) -> Result<Vec<Distinct>, Problem> {
    check_count("launches", request.launches.len())?;
    let program = programs::parse_name(call, &request.program)?;
    let limits = budgets::of_launch(request.limits, call.caller.owner())?;
    let tracing = request.trace;
    let tables = call.caller.owner().and_then(|owner| owner.tables.as_ref());
    let mut distinct: Vec<Distinct> = Vec::with_capacity(request.launches.len());
    let mut by_id: HashMap<Name, usize> = HashMap::with_capacity(request.launches.len());
    let directory = call.directory();
    let find = |name: &str| directory.find(name).ok_or_else(|| Problem::no_such_place(name));
    for (position, launch) in request.launches.into_iter().enumerate() {
        let home = launch.check().and_then(|()| find(&launch.place)).map_err(|problem| {
            Problem { message: format!("launch {position}: {problem}"), ..problem }
        })?;
        let key = LaunchKey { batch: batch.clone(), id: launch.id.into() };
        let first = *by_id.entry(key.id.clone()).or_insert(distinct.len());
        if first == distinct.len() {
            let terms = Arc::new(Terms {
                launch: key,
                home,
                program,
                limits,
                tables: tables.cloned(),
                tracing,
            });
            let launch = NewLaunch { terms, arguments: launch.args.into_text().into() };
            distinct.push(Distinct { launch, positions: Vec::new() });
        }
        distinct[first].positions.push(position);
    }
    Ok(distinct)
}

/// Sends one launch, and returns a verdict line for each of its positions in the request.
async fn send(call: Call, Distinct { launch, positions }: Distinct) -> Vec<u8> {
    let id = launch.terms.launch.id.to_string();
    let (error, home) = match call.launch(launch).await {
        Ok(()) => (None, None),
        Err((problem, home)) => (Some(problem), home),
    };
    let held_up_by = home.map(|home| call.directory().name(home).to_owned());
    let verdict = |index| {
        line(&Verdict {
            index,
            id: id.clone(),
            error: error.clone(),
            held_up_by: held_up_by.clone(),
        })
    };
    positions.into_iter().flat_map(verdict).collect()
}
