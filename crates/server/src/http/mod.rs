//! The HTTP API, as `docs/api.md` describes it.
//!
//! Every node is a *gateway* to the whole cluster. It turns a request into commands, which the node
//! routes to the leaders of the places. The gateway keeps no client state between requests. The
//! client holds its own cursors and session numbers, so it can continue at another node if this one
//! fails.
//!
//! No request waits for ever. If a place does not answer in time, the client gets `unavailable`,
//! because the client can try another node. A request that concerns many homes is answered as a
//! stream of lines, so that a home that is down does not delay the others.

mod agent_ids;
mod allowance;
mod audit;
mod backups;
mod batch_homes;
mod batch_names;
mod batches;
mod body;
pub mod budgets;
mod caller;
mod catalogue;
mod connection;
mod console;
mod current;
mod eras;
mod fan_out;
pub mod founding;
mod gateway;
mod guard;
mod halts;
mod holds;
mod homes;
mod identify;
mod inspect;
mod launcher_ends;
mod launchers;
mod launches;
mod listen;
mod lost;
mod members;
mod metrics;
mod openapi;
mod outcomes;
mod overview;
mod passes;
pub(crate) mod pauses;
mod preconditions;
mod probes;
mod programs;
mod proof;
mod recent;
mod resources;
mod restore;
mod results;
mod retire;
mod retry;
mod schedules;
mod send;
mod status;
mod stopping;
mod table_changes;
mod tables;
mod tokens;
mod trace;
mod unread;
mod upgrade;
mod uploads;

pub(crate) use outcomes::publish as publish_outcome;

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use axum::{Router, middleware};
use gateway::Gateway;
pub use listen::Api;
pub use openapi::openapi_document;
use tower_service::Service;
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter};
use utoipa_axum::routes;

const API_PREFIX: &str = "/v1/";

/// A handler, with the path and the description that its `#[utoipa::path]` gives.
type Route = UtoipaMethodRouter<Arc<Gateway>>;

/// Takes each request to its handler.
struct Routers {
    gateway: Arc<Gateway>,
    api: Router,
    /// The routes that need no token. None of them is under [`API_PREFIX`].
    open: Router,
}

impl Routers {
    fn new(gateway: Arc<Gateway>) -> Routers {
        let permit = middleware::from_fn_with_state(gateway.clone(), guard::permit);
        let api = Router::from(join(routes())).route_layer(permit).with_state(gateway.clone());
        let guarded = (gateway.clone(), api.clone());
        let open = Router::from(join(probes())).with_state(gateway.clone());
        let open = (open.merge(console::routes()).layer(middleware::from_fn(guard::keep_shape)))
            .fallback(|request: Request| async move {
                guard::guard(&guarded.0, request, guarded.1).await
            });
        Routers { gateway, api, open }
    }

    /// Authentication comes before routing, so that an unauthenticated client does not even learn which methods a
    /// path has.
    async fn answer(&self, request: Request) -> Result<Response, Infallible> {
        match request.uri().path().starts_with(API_PREFIX) {
            true => {
                Ok(guard::guard(&self.gateway, request, self.api.clone()).await.into_response())
            }
            false => self.open.clone().call(request).await,
        }
    }
}

fn join(routes: Vec<Route>) -> OpenApiRouter<Arc<Gateway>> {
    routes.into_iter().fold(OpenApiRouter::default(), OpenApiRouter::routes)
}

/// The routes that need no token.
fn probes() -> Vec<Route> {
    vec![
        routes!(probes::live),
        routes!(probes::ready),
        routes!(probes::removed),
        routes!(proof::prove),
    ]
}

/// Both the router and the OpenAPI document are made from this list, and from the probes.
fn routes() -> Vec<Route> {
    vec![
        routes!(openapi::serve),
        routes!(status::health),
        routes!(status::condition),
        routes!(status::status),
        routes!(status::map),
        routes!(status::ready),
        routes!(status::usage),
        routes!(status::me),
        routes!(status::set_capacity),
        routes!(overview::overview),
        routes!(metrics::metrics),
        routes!(audit::read),
        routes!(tokens::list),
        routes!(tokens::grant),
        routes!(tokens::revoke),
        routes!(passes::issue),
        routes!(passes::redeem),
        routes!(passes::end),
        routes!(passes::onward),
        routes!(programs::upload),
        routes!(programs::compile),
        routes!(programs::compile_files),
        routes!(batch_names::next),
        routes!(batches::forget),
        routes!(batches::cancel),
        routes!(retry::retry),
        routes!(launches::launch),
        routes!(launches::follow),
        routes!(launches::cancel),
        routes!(send::send),
        routes!(launchers::report),
        routes!(launchers::list),
        routes!(launchers::settle),
        routes!(launchers::close),
        routes!(schedules::routes::list),
        routes!(schedules::routes::set),
        routes!(schedules::routes::show),
        routes!(schedules::routes::delete),
        routes!(schedules::routes::pause),
        routes!(schedules::routes::resume),
        routes!(schedules::routes::run),
        routes!(inspect::progress::batches),
        routes!(inspect::progress::failures),
        routes!(inspect::agents::inspect),
        routes!(inspect::history::history),
        routes!(inspect::list::list),
        routes!(inspect::stuck::list),
        routes!(results::all),
        routes!(results::pages),
        routes!(batch_homes::list),
        routes!(tables::create),
        routes!(catalogue::list),
        routes!(catalogue::generation),
        routes!(catalogue::drop_table),
        routes!(tables::open_session),
        routes!(tables::scan),
        routes!(tables::dump),
        routes!(tables::transact),
        routes!(tables::get),
        routes!(tables::put),
        routes!(tables::delete),
        routes!(resources::bind),
        routes!(resources::unbind),
        routes!(resources::list),
        routes!(resources::resume),
        routes!(members::add_node),
        routes!(members::remove_node),
        routes!(members::add_place),
        routes!(halts::list),
        routes!(halts::accept_loss),
        routes!(lost::declare),
        routes!(retire::retire),
        routes!(backups::begin),
        routes!(backups::renew),
        routes!(backups::end),
        routes!(backups::read_place),
        routes!(backups::read_program),
        routes!(restore::program),
        routes!(restore::piece),
        routes!(restore::finish),
        routes!(restore::resume),
        routes!(upgrade::finalize),
        routes!(founding::found),
    ]
}
