//! Declares a place lost, and reports the progress of loss recovery.
//!
//! The request only edits the map, so it is safe to repeat at any node. A client waits by repeating
//! it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Path;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use waypoint_api::{Code, DeclareLost, Loss, Problem};
use waypoint_node::{ClusterMap, Edit};
use waypoint_place::{Command, Occupancy, PlaceId, Reply};

use super::body::{Payload, json};
use super::current::Names;
use super::gateway::{Call, TIMEOUT_MAX};
use super::guard::Answered;
use super::halts::are_only_halted_places_left;
use super::status::views;

const PING_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a place has to show that it serves. This is longer than an election takes.
const SERVING_TIMEOUT: Duration = Duration::from_secs(3);
const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// However long a round with the metadata group is held up, it counts as no more than this.
const ROUND_TIME_MAX: Duration = Duration::from_millis(500);

/// Declare a place lost. Repeat it until the stage is `counted`.
#[utoipa::path(post, path = "/v1/places/{place}/lost", operation_id = "declare_lost",
    tag = "members", request_body = DeclareLost, responses((status = OK, body = Loss)))]
pub async fn declare(call: Call, Path(name): Path<String>, mut body: Payload) -> Answered {
    let DeclareLost { force } =
        if body.bytes.is_empty() { DeclareLost::default() } else { body.parse().await? };
    let place = call.place_or_registry(&name).await?;
    if call.directory().resolve(place) == place {
        check_a_successor_can_serve(&call, place, &name).await?;
    }
    let map = match !force && call.directory().resolve(place) == place {
        true => declare_if_safe(&call, place, &name).await?,
        false => call.edit_map(Edit::DeclareLost(place)).await?,
    };
    if map.loss_recovery.is_none() {
        return Ok(json(&Loss::Counted));
    }
    let (directory, mut call) = (map.directory(), call);
    call.timeout = call.timeout.min(PING_TIMEOUT);
    let pings = join_all(directory.living().map(|place| call.ask(place, Command::Ping))).await;
    let silent = directory.living().zip(pings).filter(|(_, ping)| ping.is_err());
    let silent = silent.map(|(place, _)| directory.name(place).to_owned()).collect();
    Ok(json(&Loss::Counting { silent }))
}

/// No place can be added during a loss recovery that waits for a halted place, and the last of those cannot
/// be given up without a successor. So the new place must come before the first loss.
async fn check_a_successor_can_serve(
    call: &Call,
    lost: PlaceId,
    name: &str,
) -> Result<(), Problem> {
    let map = call.gateway.node.map();
    let (None, Ok(successor)) = (&map.loss_recovery, map.successor_for(lost)) else {
        return Ok(());
    };
    let views = tokio::select! {
        Ok(_) = call.ask(successor, Command::Ping) => return Ok(()),
        views = views(&call.gateway, &map) => views,
    };
    if !are_only_halted_places_left(&map, &views, Some(lost)) {
        return Ok(());
    }
    Err(Problem {
        code: Code::Invalid,
        message: format!(
            "{name} has not been declared lost, because no other place has its data, and there must \
             be one to take over its launches"
        ),
        remedy:
            "run `waypoint place add` first, and while that waits, declare the old places lost in \
                 another terminal"
                .to_owned(),
    })
}

async fn declare_if_safe(
    call: &Call,
    place: PlaceId,
    name: &str,
) -> Result<Arc<ClusterMap>, Problem> {
    check_does_not_serve(call, place, name).await?;
    // Another command may give up the very place that this check relies on. It is then made again.
    loop {
        let checked = call.gateway.node.map();
        check_closed_names_survive(call, place, name).await?;
        call.check_not_paused()?;
        match call.edit_map(Edit::DeclareLost(place).if_unchanged_since(&checked)).await {
            Err(_) if call.gateway.node.map().directory_version > checked.directory_version => {}
            answer => return answer,
        }
    }
}

async fn check_does_not_serve(call: &Call, place: PlaceId, name: &str) -> Result<(), Problem> {
    // Silence says nothing about the place if this node is the one that is cut off.
    let map = call.edit_map(Edit::Nothing).await?;
    // An audited place serves only the clients of its tables.
    let is_audited = map.audit.as_ref().is_some_and(|audit| audit.places.contains(&place));
    let question = if is_audited { Command::OpenSession } else { Command::GetOccupancy };
    let patient = Call { timeout: TIMEOUT_MAX, ..call.clone() };
    let asking = async {
        loop {
            match patient.ask(place, question.clone()).await {
                Err(problem) if problem.code.is_transient() => sleep(ROUND_INTERVAL).await,
                answer => return answer,
            }
        }
    };
    let answer = tokio::select! {
        biased;
        answer = asking => answer,
        waited = wait_in_touch(call, SERVING_TIMEOUT) => return waited,
    };
    let at_stake = match answer {
        Ok(Reply::Occupancy(Occupancy { agents, rows, .. })) => {
            format!("its rows ({rows}) and the agents that are there ({agents})")
        }
        Ok(Reply::Session(_)) => "its rows and the agents that are there".to_owned(),
        _ => return Ok(()),
    };
    let message = format!(
        "{name} still serves, so it has not been declared lost; that would give up {at_stake}"
    );
    Err(call.refuse_for_good(&map, Problem::new(Code::StillServing, message)).await)
}

/// Waits for this long, and counts only the time in which this node runs and hears from the metadata group.
async fn wait_in_touch(call: &Call, mut left: Duration) -> Result<(), Problem> {
    while !left.is_zero() {
        let began_at = Instant::now();
        sleep(ROUND_INTERVAL).await;
        call.edit_map(Edit::Nothing).await?;
        left = left.saturating_sub(began_at.elapsed().min(ROUND_TIME_MAX));
    }
    Ok(())
}

/// Every place that the cluster began with knows the names of the closed batches, but one that was added
/// may still wait for them.
async fn check_closed_names_survive(call: &Call, lost: PlaceId, name: &str) -> Result<(), Problem> {
    let directory = call.directory();
    let oldest = directory.living().find(|place| *place != lost);
    if oldest.is_none_or(|oldest| oldest.0 < directory.registrars().end) {
        return Ok(());
    }
    let call = Call { timeout: SERVING_TIMEOUT, ..call.clone() };
    let (code, is) = match call.find_closed_batches(lost).await {
        Names::Known(_) => return Ok(()),
        Names::Unanswered => (Code::Unavailable, "may be"),
        Names::Nowhere => (Code::WouldReopen, "is"),
    };
    let message = format!(
        "{name} {is} the last place that knows which batches were forgotten or cancelled, and \
         without it they could run again; only --force gives it up"
    );
    Err(Problem::new(code, message))
}
