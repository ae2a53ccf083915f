//! The drivers that carry agents' calls to resources outside the cluster.
//!
//! A driver makes one attempt, and says truthfully how it ended. It decides nothing else: `place/src/leader/outside/`
//! has the protocol.
//!
//! - **A request that may have left is never sent again here,** and is never reported as unreachable.
//! - **No request or commit is sent without the leader's [`Consent`](waypoint_place::Consent).** Until then, an attempt may be dropped at any wait.
//! - **No text that a driver returns contains a secret of its binding.**
//!
//! `http.rs` is the driver for services, and `postgres/` for databases. `pool.rs` keeps connections, and `tls.rs` chooses whom to trust.
//! `advance.rs` runs the code of a transaction block, and `turns.rs` limits the large ones. `flaws.rs` says when to stop asking.

mod advance;
mod flaws;
mod http;
mod pool;
mod postgres;
mod tls;
mod turns;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use waypoint_place::outside::{AttemptResult, Binding, Kind};
use waypoint_place::{Exchange, Task};

pub use crate::advance::Advance;
pub use crate::http::collector::Collector;
use crate::http::{Service, Terms};
use crate::postgres::{Database, Fence, Warrant};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const TIDYING_INTERVAL: Duration = Duration::from_secs(1);

/// All places of a node that have the same binding share a driver. It lasts while it has work or connections.
#[derive(Default)]
pub struct Drivers(Mutex<HashMap<Arc<Binding>, Weak<Driver>>>);

enum Driver {
    Http(Box<Service>),
    Postgres(Box<Database>),
}

impl Driver {
    fn new(binding: &Binding) -> Result<Driver, String> {
        match binding.kind {
            Kind::Http => Ok(Driver::Http(Service::new(binding)?.into())),
            Kind::Postgres => Ok(Driver::Postgres(Database::new(binding)?.into())),
        }
    }

    /// Returns whether any idle connection is left, or anything else that a later attempt needs.
    fn close_idle_connections(&self) -> bool {
        match self {
            Driver::Http(service) => service.pool.close_idle() | service.flaws.forget_old(),
            Driver::Postgres(database) => {
                database.sessions.close_idle()
                    | database.crashes.forget_old()
                    | database.server.raised_conflicts.forget_old()
                    | database.server.doubtful_conflicts.forget_old()
                    | database.server.all_conflicts.forget_old()
            }
        }
    }
}

impl Drivers {
    /// `was_paused` says whether this process may have been paused since the leader gave it the attempt. Another node may lead
    /// by then, and have ended the call or given out its turn.
    pub async fn attempt(
        &self,
        exchange: &Exchange,
        advance: &Advance,
        was_paused: &(dyn Fn() -> bool + Sync),
    ) -> AttemptResult {
        tokio::select! {
            biased;
            () = exchange.consent.withdrawal() => AttemptResult::withdrawn(),
            result = self.carry_out(exchange, advance, was_paused) => result,
        }
    }

    async fn carry_out(
        &self,
        exchange: &Exchange,
        advance: &Advance,
        was_paused: &(dyn Fn() -> bool + Sync),
    ) -> AttemptResult {
        let driver = match self.find(&exchange.binding) {
            Ok(driver) => driver,
            Err(why) => return AttemptResult::Unreachable(why),
        };
        let result = match (&*driver, &exchange.task) {
            (Driver::Http(service), Task::Probe) => {
                service.probe().await.map(|()| AttemptResult::Reachable)
            }
            (Driver::Http(service), Task::Http { request, idempotency_key }) => {
                let (has_effect, may_connect) =
                    (exchange.is_marked, !exchange.expects_connection());
                let terms =
                    Terms { has_effect, may_connect, consent: &exchange.consent, was_paused };
                service.call(request, *idempotency_key, terms).await
            }
            (
                Driver::Postgres(database),
                Task::Fence { identity, slots, may_create, is_resumed, baseline },
            ) => {
                let fence = Fence {
                    identity: *identity,
                    slots,
                    may_create: *may_create,
                    is_resumed: *is_resumed,
                    baseline,
                };
                database.fence(fence).await.map(AttemptResult::Fenced)
            }
            (
                Driver::Postgres(database),
                Task::Transact { identity, slot, baseline, script, owner },
            ) => {
                let (identity, slot, consent) = (*identity, *slot, &*exchange.consent);
                database
                    .transact(Warrant { identity, slot, baseline, consent }, owner, script, advance)
                    .await
            }
            _ => unreachable!("a task is for its own kind of resource"),
        };
        result.unwrap_or_else(AttemptResult::Unreachable)
    }

    fn find(&self, binding: &Arc<Binding>) -> Result<Arc<Driver>, String> {
        binding.why_blank().map_or(Ok(()), Err)?;
        let mut all = self.0.lock();
        if let Some(driver) = all.get(binding).and_then(Weak::upgrade) {
            return Ok(driver);
        }
        let driver = Arc::new(Driver::new(binding)?);
        all.retain(|_, driver| driver.strong_count() > 0);
        all.insert(binding.clone(), Arc::downgrade(&driver));
        tokio::spawn(keep_while_in_use(driver.clone()));
        Ok(driver)
    }
}

async fn keep_while_in_use(driver: Arc<Driver>) {
    while driver.close_idle_connections() || Arc::strong_count(&driver) > 1 {
        tokio::time::sleep(TIDYING_INTERVAL).await;
    }
}

/// Checks a server's certificate as for a service that has no `ca`.
pub fn https_client_config() -> Result<rustls::ClientConfig, String> {
    postgres::certificates::client_config(postgres::certificates::Check::IssuerAndName, None)
}

/// Checks a binding's form, and returns as much of its address as is no secret.
pub fn address_of(binding: &Binding) -> Result<String, String> {
    match Driver::new(binding)? {
        Driver::Http(service) => Ok(service.origin()),
        Driver::Postgres(database) => Ok(database.server.address()),
    }
}

/// The form in which a new binding is stored. It may ask a database on this host whether it offers TLS.
pub async fn to_store(binding: Binding) -> Result<Binding, String> {
    match binding.kind {
        Kind::Http => Ok(binding),
        Kind::Postgres => Ok(Binding { url: postgres::url_to_store(&binding).await?, ..binding }),
    }
}

/// Checks that this host can use the resource. It creates a database's schema, unless the place `has_commits`, which a dump is to bring back.
pub async fn check(binding: &Binding, has_commits: bool) -> Result<(), String> {
    match Driver::new(binding)? {
        Driver::Http(service) => service.probe().await,
        Driver::Postgres(database) => database.check(has_commits).await,
    }
}

/// A plain connection to a database, for tools that fill or check it.
pub async fn connect_to_database(url: &str) -> Result<tokio_postgres::Client, String> {
    let binding = to_store(Binding::new(Kind::Postgres, url.to_owned())).await?;
    let server = postgres::Server::new(&binding)?;
    let (client, socket, _) = server.connect().await.map_err(|failure| failure.to_string())?;
    tokio::spawn(socket);
    Ok(client)
}

/// An error, with its causes.
fn describe(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(Some(error), |it| (*it).source());
    Vec::from_iter(causes.map(|it| it.to_string())).join(": ")
}

async fn connect_in_time<T>(
    connecting: impl Future<Output = Result<T, String>>,
) -> Result<T, String> {
    let connected = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await;
    let connected =
        connected.unwrap_or_else(|_| Err(format!("timed out after {CONNECT_TIMEOUT:?}")));
    connected.map_err(|why| format!("cannot connect: {why}"))
}
