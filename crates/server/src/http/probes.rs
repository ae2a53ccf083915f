//! Whether this node is alive, and whether it is ready, for a supervisor or a load balancer.
//!
//! These need no token, so they stand outside the guard, and say only yes, or no with a few fixed words.
//! However many strangers ask, the node's thread is asked ten times a second at most.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;

use super::gateway::Gateway;

const SHARED_FOR: Duration = Duration::from_millis(100);
const NO_ANSWER: &str = "it does not answer";

type Verdict = (StatusCode, String);

/// Probe whether this node is alive.
#[utoipa::path(get, path = "/livez", operation_id = "probe_liveness", tag = "probes", security(()),
    responses((status = OK, body = String, description = "It is."),
        (status = SERVICE_UNAVAILABLE, body = String, description = "It is not.")))]
pub async fn live(State(gateway): State<Arc<Gateway>>) -> Verdict {
    // It goes through the node's own thread, for this one can run while that one hangs.
    verdict(readiness(&gateway).await.is_none().then_some(NO_ANSWER))
}

/// Probe whether this node is ready for requests.
#[utoipa::path(get, path = "/readyz", operation_id = "probe_readiness", tag = "probes", security(()),
    responses((status = OK, body = String, description = "It is."),
        (status = SERVICE_UNAVAILABLE, body = String, description = "It is not.")))]
pub async fn ready(State(gateway): State<Arc<Gateway>>) -> Verdict {
    verdict(readiness(&gateway).await.unwrap_or(Some(NO_ANSWER)))
}

/// Why the node is not ready, or `None` if it does not answer.
async fn readiness(gateway: &Gateway) -> Option<Option<&'static str>> {
    let node = gateway.node.clone();
    let asking = async move { Some(node.metrics().await?.why_not_ready()) };
    gateway.readiness.get(SHARED_FOR, asking).await?
}

fn verdict(objection: Option<&str>) -> Verdict {
    match objection {
        None => (StatusCode::OK, "ok\n".to_owned()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("no: {reason}\n")),
    }
}
