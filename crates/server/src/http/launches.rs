//! Launching in bulk, and following or cancelling one launch.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{Path, Query};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{Code, Launches, Problem, Progress, Verdict};
use waypoint_place::{Cancellation, LaunchKey, Name, NewLaunch, Read, Reply, Terms};

use super::allowance::FREE_BYTES_MAX;
use super::batches::CancelOptions;
use super::body::{
    Done, JSON_LINES, Payload, check_count, done, in_proportion, large_json, line, lines,
};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::{budgets, launchers, outcomes, programs, trace};

/// About what a launch takes while it waits for its verdict, however few bytes it was sent in.
const WORKING_BYTES_PER_LAUNCH: usize = 4 << 10;

/// The launches of a request that have one id, each with its position. Commands can overtake each
/// other, so the later ones are sent only once the id is taken.
type SameId = Vec<(usize, NewLaunch)>;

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
/// the launches with one id, the first to be recorded wins, and any that differs from it gets `conflict`.
#[utoipa::path(post, path = "/v1/batches/{batch}/launches", operation_id = "launch",
    tag = "launches", request_body = Launches,
    responses((status = OK, body = Verdict, content_type = JSON_LINES)))]
pub async fn launch(call: Call, Path(batch): Path<String>, mut payload: Payload) -> Answered {
    let (batch, request) = (call.batch_name(&batch)?, payload.parse_launches().await?);
    if waypoint_place::schedules::is_plan(&batch) {
        Err(Problem::new(Code::Invalid, "a name of this form is kept for the plans of schedules"))?;
    }
    // From here on, a place that this node's directory lacks does not exist.
    call.directory_with(request.launches.iter().map(|it| &*it.place).collect()).await?;
    if request.launches.iter().any(|it| !it.labels.is_empty()) {
        call.check_finalized("labels").await?;
    }
    // If no node has the program, each launch's verdict says so.
    let _ = call.find_program(programs::parse_name(&call, &request.program)?).await;
    let preparer = call.clone();
    let bytes = request.launches.iter().map(|launch| launch.args.text().len()).sum();
    let mut distinct = in_proportion(bytes, move || prepare(&preparer, batch, request)).await?;
    // Then a home gets all its launches at once, and needs only one record for them.
    distinct.sort_by_cached_key(|same_id| same_id.first().map(|(_, launch)| launch.terms.home));
    let working_room =
        call.reserve(distinct.iter().map(Vec::len).sum::<usize>() * WORKING_BYTES_PER_LAUNCH).await;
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
    let read = Read::Follow { launch: launch.clone(), from, notes_from };
    let (reply, held) = call.watching().read(home, read, FREE_BYTES_MAX).await?;
    let Reply::Progress { output, trace, outcome } = reply else {
        return Err(unexpected().into());
    };
    let directory = call.directory();
    let trace = trace.map(|trace| trace::publish(&directory, *trace));
    let mut progress = Progress { output, trace, outcome: None };
    if outcome.is_none() && !progress.has_news() {
        // A leader that is cut off would report no news for ever. It cannot answer this.
        progress.outcome = call
            .held_launch(home, &launch)
            .await?
            .map(|(it, labels)| call.publish_held(&it, &labels));
    }
    let publish = move || {
        let outcome = outcome.map(|outcome| outcomes::publish(&directory, &outcome));
        Ok(Progress { outcome: outcome.transpose()?.or(progress.outcome), ..progress })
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

pub(super) fn prepare(call: &Call, batch: Name, request: Launches) -> Result<Vec<SameId>, Problem> {
    check_count("launches", request.launches.len())?;
    let program = programs::parse_name(call, &request.program)?;
    let limits = budgets::of_launch(request.limits, call.caller.owner())?;
    let tracing = request.trace;
    let launcher = request.launcher.map(launchers::parse_tag).transpose()?.map(Arc::new);
    let tables = call.caller.owner().and_then(|owner| owner.tables.as_ref());
    let mut distinct: Vec<SameId> = Vec::with_capacity(request.launches.len());
    let mut by_id: HashMap<Name, usize> = HashMap::with_capacity(request.launches.len());
    let directory = call.directory();
    let find = |name: &str| directory.find(name).ok_or_else(|| Problem::no_such_place(name));
    for (position, launch) in request.launches.into_iter().enumerate() {
        let home = launch.check().and_then(|()| find(&launch.place)).map_err(|problem| {
            Problem { message: format!("launch {position}: {problem}"), ..problem }
        })?;
        let labels = launch.stored_labels()?;
        let key = LaunchKey { batch: batch.clone(), id: launch.id.into() };
        let first = *by_id.entry(key.id.clone()).or_insert(distinct.len());
        if first == distinct.len() {
            distinct.push(Vec::with_capacity(1));
        }
        let terms = Terms {
            launch: key,
            home,
            program,
            limits,
            tables: tables.cloned(),
            tracing,
            on_failure: request.on_failure,
            options: Vec::new(),
        };
        let launch =
            NewLaunch::new(Arc::new(terms), launch.args.into_text().into()).with_labels(&labels);
        distinct[first].push((position, NewLaunch { launcher: launcher.clone(), ..launch }));
    }
    Ok(distinct)
}

/// Returns a verdict line for each of the launches.
async fn send(call: Call, launches: SameId) -> Vec<u8> {
    let Some((_, first)) = launches.first() else { return Vec::new() };
    let of_first = call.launch(first.clone()).await;
    let is_taken =
        of_first.as_ref().err().is_none_or(|(problem, _)| problem.code == Code::Conflict);
    let is_same =
        |it: &NewLaunch| (it.terms.home, it.fingerprint) == (first.terms.home, first.fingerprint);
    let shares_verdict = |launch: &NewLaunch| !is_taken || is_same(launch);
    let mut asking = Vec::new();
    for (_, launch) in launches.iter().filter(|(_, launch)| !shares_verdict(launch)) {
        asking.push(call.launch(launch.clone()));
    }
    let mut of_others = join_all(asking).await.into_iter();
    let verdict = |(index, launch): &(usize, NewLaunch)| {
        let own = if shares_verdict(launch) { None } else { of_others.next() };
        let (error, home) = own.unwrap_or_else(|| of_first.clone()).err().unzip();
        let held_up_by = home.flatten().map(|home| call.directory().name(home).to_owned());
        line(&Verdict { index: *index, id: launch.terms.launch.id.to_string(), error, held_up_by })
    };
    launches.iter().flat_map(verdict).collect()
}
