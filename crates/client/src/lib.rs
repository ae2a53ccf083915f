//! A client of Waypoint's HTTP API that retries through failures. The API's types are in [`api`].
//!
//! Every request can safely be repeated at any node: a launch is identified by its id, a write by
//! its session, and a read of results by its cursors. So the client handles every failure in the
//! same way: it asks again, at another node if necessary, for as long as it takes. It gives up only
//! on errors that no retry could fix, such as bad input or a wrong token.
//!
//! - `nodes` sends one request to one node, and tracks which nodes are alive.
//! - `route` decides where and when to try next.
//! - `due_queue` does the same for hundreds of places at once, and lets several share a request.
//! - `map_cache` keeps a copy of the cluster map up to date.
//! - `launcher` reports as a launcher, so that a reader of results waits for it.
//!
//! The other modules implement the calls themselves.

mod attempt;
mod backup;
mod batch;
mod certificates;
mod console;
mod due_queue;
mod dump;
mod error;
mod finding;
mod fingerprint;
mod founding;
mod health;
mod hedge;
mod homes;
mod inspect;
mod launch;
mod launcher;
mod load;
mod lost;
mod map_cache;
mod members;
mod names;
mod nodes;
mod program;
mod proof;
mod removed;
mod request;
mod resource;
mod restore;
mod results;
mod retire;
mod retry;
mod rota;
mod route;
mod schedule;
mod send;
mod status;
mod table;
mod token;
mod upgrade;

use std::path::Path;
use std::sync::Arc;

use api::Problem;
pub use backup::Copied;
pub use certificates::{Handshake, shake_hands};
pub use error::{Error, Result};
pub use launch::Acknowledged;
pub use launcher::{Comparison, Launcher};
pub use members::Removed;
use nodes::Nodes;
use parking_lot::Mutex;
pub use program::Program;
use route::Reporter;
use table::Sessions;
pub use waypoint_api as api;
use waypoint_config::{Cluster, Token};
use waypoint_place::{LaunchKey, PlaceId, Standing};

/// A client of one cluster. It is cheap to clone, and needs a tokio runtime.
#[derive(Clone)]
pub struct Client {
    nodes: Arc<Nodes>,
    token: Arc<Token>,
    sessions: Arc<Mutex<Sessions>>,
    reporter: Option<Arc<Reporter>>,
    ticket_holder: founding::TicketHolder,
    is_cluster_new: bool,
    on_loading: founding::LoadingHook,
}

impl Client {
    /// Reads the cluster's directory. No node has to be up.
    pub async fn connect(cluster_dir: impl AsRef<Path>) -> Result<Client> {
        Client::connect_as(cluster_dir, None).await
    }

    /// Like `connect`, but with the given token. With `None`, it reads the operator's token.
    pub async fn connect_as(cluster_dir: impl AsRef<Path>, token: Option<Token>) -> Result<Client> {
        let cluster = Cluster::open(cluster_dir.as_ref())?;
        let token = token.map_or_else(|| cluster.token(), Ok)?;
        let is_directorys = cluster.has_token(&token);
        let names = names::Names::default();
        names.prepare(cluster.map().nodes.iter().map(|node| node.host.clone()).collect()).await;
        Ok(Client {
            nodes: Arc::new(Nodes::new(&cluster, &token, names)?),
            ticket_holder: Arc::new(is_directorys.then_some(cluster).into()),
            is_cluster_new: false,
            on_loading: Arc::new(|_| ()),
            token: Arc::new(token),
            sessions: Arc::default(),
            reporter: None,
        })
    }

    /// Sets a hook that is called periodically while a call is delayed, with a sentence that begins
    /// "waiting for".
    pub fn on_waiting(self, hook: impl Fn(&str) + Send + Sync + 'static) -> Client {
        Client { reporter: Some(Arc::new(Reporter::new(Box::new(hook)))), ..self }
    }

    /// The names of the places that take arrivals, for choosing where to launch. A launch must not wait
    /// for the metadata group, so if the list cannot be confirmed in a few seconds it may be old.
    pub async fn open_places(&self) -> Vec<String> {
        let _ = tokio::time::timeout(map_cache::REFRESH_TIMEOUT, self.current_directory()).await;
        let directory = self.directory();
        let open = directory.living().filter(|place| directory.standing(*place) == Standing::Open);
        open.map(|place| directory.name(place).to_owned()).collect()
    }

    /// The name of the place at which this id is claimed. The launch cannot be acknowledged while
    /// that place is down. It is `None` if the id is claimed at a registry.
    pub fn registrar_name(&self, batch: &str, id: &str) -> Option<String> {
        let directory = self.directory();
        let registrar = directory.resolve(self.registrar_of(batch, id));
        (!directory.is_registry(registrar)).then(|| directory.name(registrar).to_owned())
    }

    pub fn region_of(&self, place: &str) -> Option<String> {
        let map_cache = self.nodes.map_cache();
        map_cache.map.places.get(map_cache.directory.find(place)?.0 as usize)?.region.clone()
    }

    /// The names of all nodes, in the same order as the results of [`Client::usage`].
    pub fn node_names(&self) -> Vec<String> {
        self.nodes.map_cache().map.nodes.iter().map(|node| node.name.clone()).collect()
    }

    fn registrar_of(&self, batch: &str, id: &str) -> PlaceId {
        let batch = api::full_batch_name(self.token.owner(), batch).into();
        self.directory().registrar_of(&LaunchKey { batch, id: id.into() })
    }

    pub async fn check_place(&self, place: &str) -> std::result::Result<(), Problem> {
        self.find_place(place).await.map(drop)
    }
}
