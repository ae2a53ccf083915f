//! The HTTP API, as `docs/api.md` describes it.
//!
//! Any node is a gateway to the whole cluster: it turns a request into commands, which its own node
//! routes to the leaders. It keeps nothing between requests. Cursors and sessions are the client's,
//! so a client that loses this node carries on at another.
//!
//! No request waits for ever. A place that does not answer in time gives `unavailable`, since the
//! client can do what this node cannot: ask elsewhere. A request that concerns many homes is
//! answered a line at a time, so that a home that is down holds up no other.

mod batches;
mod body;
mod caller;
mod gateway;
mod guard;
mod launches;
mod listen;
mod lost;
mod members;
mod outcomes;
mod programs;
mod results;
mod retire;
mod status;
mod tables;
mod tokens;

use std::sync::Arc;

use axum::routing::{delete, get, post, put};
use axum::{Router, middleware};
use gateway::Gateway;
pub use listen::Api;

/// The guard comes before routing, so that a stranger is not even told which methods a path has.
fn router(gateway: Arc<Gateway>) -> Router {
    let guard = middleware::from_fn_with_state(gateway.clone(), guard::guard);
    Router::new().fallback_service(routes(gateway)).layer(guard)
}

fn routes(gateway: Arc<Gateway>) -> Router {
    let row = get(tables::get).put(tables::put).delete(tables::delete);
    Router::new()
        .route("/v1/health", get(status::health))
        .route("/v1/condition", get(status::condition))
        .route("/v1/status", get(status::status))
        .route("/v1/map", get(status::map))
        .route("/v1/ready", get(status::ready))
        .route("/v1/usage", get(status::usage))
        .route("/v1/tokens", get(tokens::list))
        .route("/v1/tokens/{hash}", put(tokens::grant).delete(tokens::revoke))
        .route("/v1/programs", post(programs::upload))
        .route("/v1/sources/{file}", post(programs::compile))
        .route("/v1/batches/{batch}", delete(batches::forget))
        .route("/v1/batches/{batch}/cancel", post(batches::cancel))
        .route("/v1/batches/{batch}/launches", post(launches::launch))
        .route("/v1/batches/{batch}/launches/{id}", get(launches::follow))
        .route("/v1/batches/{batch}/launches/{id}/cancel", post(launches::cancel))
        .route("/v1/batches/{batch}/results", get(results::all))
        .route("/v1/batches/{batch}/pages", post(results::pages))
        .route("/v1/tables/{table}", put(tables::create))
        .route("/v1/nodes/{node}", put(members::add_node))
        .route("/v1/nodes/{node}/remove", post(members::remove_node))
        .route("/v1/places/{place}", put(members::add_place))
        .route("/v1/places/{place}/capacity", put(status::set_capacity))
        .route("/v1/places/{place}/lost", post(lost::declare))
        .route("/v1/places/{place}/retire", post(retire::retire))
        .route("/v1/places/{place}/sessions", post(tables::open_session))
        .route("/v1/places/{place}/tables/{table}", get(tables::scan).post(tables::transact))
        .route("/v1/places/{place}/tables/{table}/{*key}", row)
        .route_layer(middleware::from_fn(guard::permit))
        .with_state(gateway)
}
