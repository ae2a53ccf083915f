//! Connecting to a database, and what its errors mean for a transaction.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::time::Duration;

use tokio::time::timeout;
use tokio_postgres::config::{ChannelBinding, Host};
use tokio_postgres::error::{DbError, Severity, SqlState};
use tokio_postgres::{Client, Config, Connection, Socket};
use waypoint_place::outside::Binding;

use super::certificates::{Check, client_config};
use super::delays::Watcher;
use super::login::Connector;
use super::stream::Stream;
use crate::flaws::{Flaws, PATIENCE_MIN};
use crate::pool::IDLE_TIME_MAX;
use crate::turns::FirstTurn;
use crate::{CONNECT_TIMEOUT, describe};

/// A server that has not stopped a statement this long after its timeout is frozen, or out of reach.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(1);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// Several heartbeats.
const SILENCE_MIN: Duration = Duration::from_secs(5);
const USUAL_PORT: u16 = 5432;

pub struct Server {
    config: Config,
    tls: Connector,
    pub statement_timeout: Duration,
    pub watcher: Watcher,
    pub raised_conflicts: Flaws,
    pub first_turn: FirstTurn,
}

pub enum Failure {
    /// The server has refused a statement, and would do so again.
    Refused(Box<DbError>),
    /// The server has rolled the transaction back because of others.
    Conflict(Box<DbError>),
    /// The server has ended the session.
    Fatal(Box<DbError>),
    /// The connection is of no more use.
    Lost(String),
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Failure {
        let Some(refusal) = error.as_db_error() else { return Failure::Lost(describe(&error)) };
        match (refusal.code().code(), refusal.routine()) {
            // The last is the lock timeout, and not `nowait`.
            ("40001" | "40P01", _) | ("55P03", Some("ProcessInterrupts")) => {
                Failure::Conflict(refusal.clone().into())
            }
            _ if *refusal.code() == SqlState::TOO_MANY_CONNECTIONS => {
                Failure::Conflict(refusal.clone().into())
            }
            _ if refusal.parsed_severity() == Some(Severity::Error) => {
                Failure::Refused(refusal.clone().into())
            }
            _ => Failure::Fatal(refusal.clone().into()),
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Failure::Refused(error) | Failure::Conflict(error) | Failure::Fatal(error) => {
                error.message()
            }
            Failure::Lost(why) => why,
        })
    }
}

impl Server {
    pub fn new(binding: &Binding) -> Result<Server, String> {
        // tokio-postgres knows only the modes that do not verify.
        let url = binding
            .url
            .replace("sslmode=verify-full", "sslmode=require")
            .replace("sslmode=verify-ca", "sslmode=require");
        let config = url.parse::<Config>().ok().filter(|it| !it.get_hosts().is_empty());
        let mut config = config.ok_or("`postgres` must be a URL such as postgresql://user:password@host:5432/database?sslmode=verify-full")?;
        config.application_name("waypoint").keepalives_idle(KEEPALIVE_INTERVAL);
        let verifies = url != binding.url || binding.ca.is_some();
        let check = match binding.ca {
            // Anybody can get a certificate from one of the host's authorities.
            Some(_)
                if binding.url.contains("sslmode=verify-ca")
                    && !binding.url.contains("sslmode=verify-full") =>
            {
                Check::Issuer
            }
            _ if verifies => Check::IssuerAndName,
            _ => Check::Nothing,
        };
        // A proxy that ends TLS would fail the login, so the URL must ask for this.
        if config.get_channel_binding() == ChannelBinding::Prefer {
            config.channel_binding(ChannelBinding::Disable);
        }
        let tls = client_config(check, binding.ca.as_deref())?;
        let tls = Connector::new(&mut config, tls, verifies);
        Ok(Server {
            config,
            tls,
            statement_timeout: binding.timeout,
            watcher: Watcher::default(),
            raised_conflicts: Flaws::new(PATIENCE_MIN),
            first_turn: FirstTurn::default(),
        })
    }

    pub fn address(&self) -> String {
        let host = match &self.config.get_hosts()[0] {
            Host::Tcp(name) => name.clone(),
            Host::Unix(directory) => directory.display().to_string(),
        };
        let port = self.config.get_ports().first().unwrap_or(&USUAL_PORT);
        format!("postgresql://{host}:{port}/{}", self.config.get_dbname().unwrap_or_default())
    }

    /// Also returns the id that the login has given the session's process.
    pub async fn connect(&self) -> Result<(Client, Connection<Socket, Stream>, i32), Failure> {
        let process = Arc::<AtomicI32>::default();
        let connecting = async { Ok(self.config.connect(self.tls.noting(process.clone())).await?) };
        let (client, socket) = within(CONNECT_TIMEOUT, connecting).await?;
        Ok((client, socket, process.load(SeqCst)))
    }

    /// - A pooler turns what a client asks for at its login into `set`s, which a reset takes back.
    /// - `inspection.rs` needs to hear of notifications.
    /// - The server itself ends the transaction of a node that has stopped sending or reading, and so frees its locks.
    ///   From version 14, it also closes that node's idle connections, which the next leader may need.
    pub fn session_settings(&self) -> String {
        let idleness = (IDLE_TIME_MAX + SILENCE_MIN).as_millis();
        let silence = self.statement_timeout.max(SILENCE_MIN).as_millis();
        format!(
            "set client_encoding = 'UTF8'; set application_name = waypoint; \
             set standard_conforming_strings = on; set array_nulls = on; \
             set trace_notify = on; set client_min_messages = debug1; \
             set idle_in_transaction_session_timeout = {silence}; set tcp_user_timeout = {silence}; {}; \
             set default_transaction_isolation = 'read committed'; \
             select pg_catalog.set_config('idle_session_timeout', '{idleness}', false) \
             where pg_catalog.current_setting('idle_session_timeout', true) is not null",
            self.timeouts()
        )
    }

    pub fn timeouts(&self) -> String {
        let (statement, lock) =
            (self.statement_timeout.as_millis(), self.lock_timeout().as_millis());
        format!("set statement_timeout = {statement}; set lock_timeout = {lock}")
    }

    /// For the driver's own statements. The holder of a lock may be a frozen node.
    pub fn lock_timeout(&self) -> Duration {
        (self.statement_timeout / 6).max(Duration::from_millis(1))
    }

    /// For the answer to one statement.
    pub async fn in_time<T>(
        &self,
        asking: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        within(self.statement_timeout + TIMEOUT_MARGIN, asking).await
    }
}

async fn within<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let late = |_| Err(Failure::Lost(format!("it has not answered within {limit:?}")));
    timeout(limit, work).await.unwrap_or_else(late)
}
