//! Declares a place lost, and reports the progress of loss recovery.
//!
//! The request only edits the map, so it is safe to repeat at any node. A client waits by repeating
//! it.

use std::time::Duration;

use axum::extract::Path;
use futures_util::future::join_all;
use waypoint_api::Loss;
use waypoint_node::Edit;
use waypoint_place::Command;

use super::body::json;
use super::gateway::Call;
use super::guard::Answered;

const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// Declare a place lost. Repeat it until the stage is `counted`.
#[utoipa::path(post, path = "/v1/places/{place}/lost", operation_id = "declare_lost",
    tag = "members", responses((status = OK, body = Loss)))]
pub async fn declare(call: Call, Path(name): Path<String>) -> Answered {
    let map = call.edit_map(Edit::DeclareLost(call.place(&name).await?)).await?;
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
