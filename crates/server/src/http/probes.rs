//! Whether this node is alive, and whether it is ready, for a supervisor or a load balancer.
//!
//! These need no token, so they stand outside the guard, and say only yes or no. However many
//! strangers ask, the node's thread is asked ten times a second at most.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;

use super::gateway::Gateway;

const SHARED_FOR: Duration = Duration::from_millis(100);

type Verdict = (StatusCode, &'static str);

/// Probe whether this node is alive.
#[utoipa::path(get, path = "/livez", operation_id = "probe_liveness", tag = "probes", security(()),
    responses((status = OK, body = String, description = "It is."),
        (status = SERVICE_UNAVAILABLE, body = String, description = "It is not.")))]
pub async fn live(State(gateway): State<Arc<Gateway>>) -> Verdict {
    // It goes through the node's own thread, for this one can run while that one hangs.
    verdict(readiness(&gateway).await.is_some())
}

/// Probe whether this node is ready for requests.
#[utoipa::path(get, path = "/readyz", operation_id = "probe_readiness", tag = "probes", security(()),
    responses((status = OK, body = String, description = "It is."),
        (status = SERVICE_UNAVAILABLE, body = String, description = "It is not.")))]
pub async fn ready(State(gateway): State<Arc<Gateway>>) -> Verdict {
    verdict(readiness(&gateway).await == Some(true))
}

/// `None` if the node does not answer.
async fn readiness(gateway: &Gateway) -> Option<bool> {
    let node = gateway.node.clone();
    let asking = async move { Some(node.vitals().await?.is_ready()) };
    gateway.readiness.get(SHARED_FOR, asking).await?
}

fn verdict(is_so: bool) -> Verdict {
    if is_so { (StatusCode::OK, "ok\n") } else { (StatusCode::SERVICE_UNAVAILABLE, "no\n") }
}
