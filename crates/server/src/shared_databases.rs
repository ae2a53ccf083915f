//! Telling a database whose dump is still to be loaded from a new one. Neither has the schema `waypoint`.
//!
//! A place that has committed nothing there cannot tell by itself, so the other places are asked. That happens only while the
//! schema is missing. The check of a name's first binding creates it without asking.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;
use waypoint_node::{Request, Response};
use waypoint_place::outside::{Binding, Kind};
use waypoint_place::{
    OutsideCommand, OutsideReply, PlaceId, Rejection, Reply, ResourceStatus, VERSION_14,
};

use crate::handle::NodeHandle;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether any place may have committed in the database of one of these bindings. `None` if only a silent one may have.
pub async fn have_commits(node: &NodeHandle, bindings: &[&Binding]) -> Option<bool> {
    let map = node.map();
    // An older node cannot be asked.
    if map.cluster_version < VERSION_14 {
        return Some(false);
    }
    let locations = Vec::from_iter(bindings.iter().map(|it| it.location()));
    let places = Vec::from_iter(map.directory().living());
    let answers = join_all(places.into_iter().map(|it| has_commits(node, it, &locations))).await;
    let has_any = answers.contains(&Some(true));
    (has_any || !answers.contains(&None)).then_some(has_any)
}

async fn has_commits(node: &NodeHandle, place: PlaceId, locations: &[u128]) -> Option<bool> {
    for ResourceStatus { name, binding, .. } in resources(node, place).await? {
        if binding.kind == Kind::Postgres && locations.contains(&binding.location()) {
            match ask(node, place, OutsideCommand::HasCommits(name)).await? {
                Reply::Outside(OutsideReply::HasCommits(false)) => {}
                Reply::Outside(OutsideReply::HasCommits(true)) => return Some(true),
                _ => return None,
            }
        }
    }
    Some(false)
}

/// Whether the name is bound already, and some place has committed in its old database or in its new one.
pub async fn is_replacement(node: &NodeHandle, place: PlaceId, name: &str, new: &Binding) -> bool {
    let all = resources(node, place).await.unwrap_or_default();
    let Some(old) = all.iter().find(|it| *it.name == *name) else { return false };
    have_commits(node, &[&old.binding, new]).await == Some(true)
}

async fn resources(node: &NodeHandle, place: PlaceId) -> Option<Vec<ResourceStatus>> {
    match ask(node, place, OutsideCommand::List).await? {
        Reply::Outside(OutsideReply::Resources(all)) => Some(all),
        Reply::Rejected(Rejection::Retired | Rejection::Lost) => Some(Vec::new()),
        _ => None,
    }
}

async fn ask(node: &NodeHandle, place: PlaceId, command: OutsideCommand) -> Option<Reply> {
    let asking = node.request(Request::Command { place, command: command.into() });
    match timeout(ANSWER_TIMEOUT, asking).await {
        Ok(Response::Reply(reply)) => Some(reply),
        _ => None,
    }
}
