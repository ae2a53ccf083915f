//! Whether this node is alive, and whether it is ready, for a supervisor or a load balancer.
//!
//! These need no token, so they stand outside the guard, and say only yes or no. However many
//! strangers ask, the node's thread is asked ten times a second at most.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;

use super::gateway::Gateway;

const SHARED_FOR: Duration = Duration::from_millis(100);

type Verdict = (StatusCode, &'static str);

pub fn routes(gateway: Arc<Gateway>) -> Router {
    Router::new().route("/livez", get(live)).route("/readyz", get(ready)).with_state(gateway)
}

/// It goes through the node's own thread, for this one can run while that one hangs.
async fn live(State(gateway): State<Arc<Gateway>>) -> Verdict {
    verdict(readiness(&gateway).await.is_some())
}

async fn ready(State(gateway): State<Arc<Gateway>>) -> Verdict {
    verdict(readiness(&gateway).await == Some(true))
}

/// `None` if the node does not answer.
async fn readiness(gateway: &Gateway) -> Option<bool> {
    let asking = async { Some(gateway.node.vitals().await?.is_ready()) };
    gateway.readiness.get(SHARED_FOR, asking).await
}

fn verdict(is_so: bool) -> Verdict {
    if is_so { (StatusCode::OK, "ok\n") } else { (StatusCode::SERVICE_UNAVAILABLE, "no\n") }
}
