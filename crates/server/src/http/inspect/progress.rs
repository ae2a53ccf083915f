//! Reports the progress and the failures of batches. Each home keeps running counts, so no outcomes
//! have to be read.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::{Path, Query};
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{
    BatchProgress, Batches, Code, FailedLaunch, FailureGroup, Failures, Problem, SILENCE_MAX,
};
use waypoint_place::launchers::{Roll, Sighting};
use waypoint_place::{
    BatchChoice, CauseId, Directory, Failed, FailureGroups, InspectQuery, Name, PlaceId, Tally,
    Timestamp, View,
};

use super::incomplete;
use crate::clock::wall_clock;
use crate::http::body::json;
use crate::http::gateway::Call;
use crate::http::guard::Answered;

const BATCHES_MAX: usize = 1000;
const FAILURES_MAX: usize = 100;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct After {
    /// The `next` of the answer before.
    #[param(min_length = 1, max_length = 256)]
    after: Option<String>,
}

/// List the batches that have not been forgotten, with their progress.
#[utoipa::path(get, path = "/v1/batches", operation_id = "list_batches",
    tag = "launches", params(After), responses((status = OK, body = Batches)))]
pub async fn batches(call: Call, Query(After { after }): Query<After>) -> Answered {
    let after = after.map(|name| call.batch_name(&name)).transpose()?.unwrap_or_default();
    let query = |_| InspectQuery::Batches { prefix: call.prefix(), after: after.clone() };
    let mut sweep = call.sweep_homes(BatchChoice::WithPrefix(call.prefix()), query).await?;
    // A batch that has only a launcher has no home. Its keepers are among the registrars.
    let mut rest = BTreeSet::from_iter(call.directory().registrars().map(PlaceId));
    sweep.views.iter().map(|(it, _)| it).chain(&sweep.silent).for_each(|it| _ = rest.remove(it));
    sweep.absorb(call.sweep(rest.into_iter(), query).await?);
    let (mut sums, mut cuts) = (BTreeMap::new(), Vec::new());
    for (_, view) in sweep.views {
        let View::Batches { batches, has_more } = view else { continue };
        cuts.extend(batches.last().filter(|_| has_more).map(|(name, _)| name.clone()));
        for (name, tally) in batches {
            add(sums.entry(name).or_default(), tally);
        }
    }
    // The page ends where the first home's list was cut off, because later batches would lack its
    // counts.
    cuts.extend(sums.keys().nth(BATCHES_MAX - 1).cloned());
    let last: Option<Name> = cuts.into_iter().min();
    sums.retain(|name, _| last.as_ref().is_none_or(|last| name <= last));
    sums.retain(|name, _| !waypoint_place::schedules::is_plan(name));
    let silent = sweep.silent.into_iter().collect();
    let (rolls, silent) =
        call.briefly().ask_keepers(sums.keys().cloned().collect(), silent).await?;
    // A place that has been offline may still have the launchers of a forgotten batch.
    sums.retain(|name, sum| *sum != Tally::default() || rolls[name].shows_batch);
    let unreachable = call.place_names(&Vec::from_iter(silent));
    Ok(json(&Batches {
        batches: sums
            .iter()
            .map(|(name, sum)| publish(call.own_name(name), sum, &rolls[name]))
            .collect(),
        next: last.map(|name| call.own_name(&name)),
        error: incomplete(&unreachable),
        unreachable,
    }))
}

fn add(sum: &mut Tally, tally: Tally) {
    sum.running += tally.running;
    sum.held += tally.held;
    sum.done += tally.done;
    sum.failed += tally.failed;
    sum.failed_children += tally.failed_children;
    sum.began = sum.began.into_iter().chain(tally.began).min();
    sum.last_ended = sum.last_ended.max(tally.last_ended);
    sum.is_lost |= tally.is_lost;
}

fn publish(name: String, sum: &Tally, roll: &Roll) -> BatchProgress {
    let awaited = roll.unfinished().filter(|it| !roll.is_cancelled && !it.launcher.is_replaced());
    let is_sending =
        |it: &&Sighting| it.launcher.is_running_plan() || it.may_send() && it.silence < SILENCE_MAX;
    let now = wall_clock();
    let or_now = |time: Option<Timestamp>| time.unwrap_or(now).seconds_since_1970();
    let (began, end) = (or_now(sum.began), or_now(sum.last_ended.filter(|_| sum.running == 0)));
    BatchProgress {
        name,
        acknowledged: sum.running + sum.done + sum.failed,
        running: sum.running.saturating_sub(sum.held),
        held: sum.held,
        done: sum.done,
        failed: sum.failed,
        failed_children: sum.failed_children,
        began,
        seconds: (end - began).max(0.0),
        partly_lost: sum.is_lost,
        launchers_sending: roll.unfinished().filter(is_sending).count() as u64,
        launchers_stopped: awaited.filter(|it| !is_sending(it)).count() as u64,
    }
}

/// List the first of a batch's launches to have failed, and some of its failed children.
#[utoipa::path(get, path = "/v1/batches/{batch}/failures", operation_id = "list_failures",
    tag = "launches", responses((status = OK, body = Failures)))]
pub async fn failures(call: Call, Path(batch): Path<String>) -> Answered {
    let batch = call.batch_name(&batch)?;
    let query = |_| InspectQuery::Failures(batch.clone());
    let sweep = call.sweep_homes(BatchChoice::Named(batch.clone()), query).await?;
    let plan_error = call.briefly().error_of_plan(&batch).await?;
    let directory = call.directory();
    let (mut failed, mut listed) = (0, Vec::new());
    let (mut all_failed_children, mut children) = (0, Vec::new());
    let (mut lost, mut all_held, mut all_groups) = (Vec::new(), 0, FailureGroups::default());
    for (home, view) in sweep.views {
        let View::Failures {
            may_be_incomplete,
            count,
            first,
            failed_children,
            children_of_running,
            children_of_ended,
            held,
            groups,
        } = view
        else {
            continue;
        };
        lost.extend(may_be_incomplete.then_some(home));
        failed += count;
        all_held += held;
        all_groups.absorb(groups);
        listed.extend(first);
        all_failed_children += failed_children;
        children.extend(children_of_running.into_iter().map(|child| (child, true)));
        children.extend(children_of_ended.into_iter().map(|child| (child, false)));
    }
    if failed + all_failed_children == 0 && sweep.silent.is_empty() && lost.is_empty() {
        // A mistyped name must not pass for a batch in which nothing has failed.
        let checked = call.briefly().check_batch_exists(&batch).await;
        checked.or_else(|it| if it.code == Code::Unavailable { Ok(()) } else { Err(it) })?;
    }
    children.sort_by_key(|(child, is_running)| (!is_running, child.at));
    let children = children.iter().take(FAILURES_MAX);
    let children =
        children.map(|(child, is_running)| call.failed_child(&batch, child, *is_running));
    listed.sort_by_key(|each| each.at);
    let failures = listed.iter().take(FAILURES_MAX).map(|it| publish_failed(&directory, it));
    let (mut unreachable, lost) = (call.place_names(&sweep.silent), call.place_names(&lost));
    let error = incomplete(&unreachable).or_else(|| {
        let message = format!("the answer is incomplete without {}, which was lost", lost.first()?);
        Some(Problem::new(Code::PlaceLost, message))
    });
    unreachable.extend(lost);
    Ok(json(&Failures {
        failed,
        failures: failures.collect(),
        held: all_held,
        groups: publish_groups(&directory, all_groups),
        failed_children: all_failed_children,
        children: children.collect(),
        plan_error,
        error,
        unreachable,
    }))
}

fn publish_failed(directory: &Directory, failed: &Failed) -> FailedLaunch {
    FailedLaunch {
        id: failed.id.to_string(),
        kind: failed.kind.clone(),
        message: failed.message.clone(),
        place: directory.name(failed.place).to_owned(),
    }
}

fn publish_groups(directory: &Directory, groups: FailureGroups) -> Vec<FailureGroup> {
    let mut groups = Vec::from_iter(groups.0.into_iter().map(|(cause, group)| {
        let (kind, site) = match cause {
            CauseId::OTHERS => ("(others)", None),
            _ => (&*group.example.kind, group.example.site.as_ref()),
        };
        FailureGroup {
            kind: kind.to_owned(),
            file: site.map(|site| site.file.clone()),
            line: site.map(|site| site.line),
            function: site.map(|site| site.function.clone()),
            count: group.failed + group.failed_children + group.held,
            failed: group.failed,
            failed_children: group.failed_children,
            held: group.held,
            example: publish_failed(directory, &group.example),
        }
    }));
    groups.sort_by(|a, b| (b.count, &a.kind, a.line).cmp(&(a.count, &b.kind, b.line)));
    groups
}
