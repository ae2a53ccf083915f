//! The routes that need no token: the list of removed nodes, and the liveness and readiness probes,
//! for a service manager or a load balancer.
//!
//! The probes need no token, so they reveal only "ok", or "no" with a fixed reason. Their answer is
//! cached, so the node's thread is asked at most ten times a second, however many clients ask.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use waypoint_node::Membership;

use super::body::json;
use super::gateway::Gateway;

const NO_ANSWER: &str = "it does not answer";

type Verdict = (StatusCode, String);

/// Probe whether this node is alive.
#[utoipa::path(get, path = "/livez", operation_id = "probe_liveness", tag = "probes", security(()),
    responses((status = OK, body = String, description = "It is."),
        (status = SERVICE_UNAVAILABLE, body = String, description = "It is not.")))]
pub async fn live(State(gateway): State<Arc<Gateway>>) -> Verdict {
    // The probe asks the node's own thread, because the HTTP server can keep running while that
    // thread hangs.
    verdict(gateway.condition().await.is_none().then_some(NO_ANSWER))
}

/// Probe whether this node is ready for requests.
#[utoipa::path(get, path = "/readyz", operation_id = "probe_readiness", tag = "probes", security(()),
    responses((status = OK, body = String, description = "It is."),
        (status = SERVICE_UNAVAILABLE, body = String, description = "It is not.")))]
pub async fn ready(State(gateway): State<Arc<Gateway>>) -> Verdict {
    verdict(gateway.condition().await.map_or(Some(NO_ANSWER), |it| it.why_not_ready()))
}

/// The names of the nodes that have been removed, to which a client must not show its token.
#[utoipa::path(get, path = "/removed", operation_id = "list_removed_nodes", tag = "probes",
    security(()), responses((status = OK, body = Vec<String>, description = "Their names.")))]
pub async fn removed(State(gateway): State<Arc<Gateway>>) -> Response {
    let map = gateway.node.map();
    let removed = map.node_ids().filter(|node| map.membership(*node) == Membership::Removed);
    json(&Vec::from_iter(removed.map(|node| node.to_string())))
}

fn verdict(objection: Option<&str>) -> Verdict {
    match objection {
        None => (StatusCode::OK, "ok\n".to_owned()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("no: {reason}\n")),
    }
}
