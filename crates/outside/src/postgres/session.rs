//! One connection to a database, which agents' transactions use in turn.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures_util::future::{try_join, try_join3};
use parking_lot::Mutex;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row, SimpleQueryMessage, Statement};
use waypoint_place::outside::Slot;

use super::catalogs::Hidden;
use super::connection::Connection;
use super::crashes::SERVER_RUN;
use super::inspection::OWN_PATH;
use super::server::{Failure, Server};
use super::stream::Traffic;

/// How often the server hears from a session whose program is computing.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Follows the `begin` of the driver's own writes. Only `remote_apply` waits for more than `on` does.
pub const DURABLY: &str = "select pg_catalog.set_config('synchronous_commit', 'on', true) \
    where pg_catalog.textne(pg_catalog.current_setting('synchronous_commit'), 'remote_apply')";

pub struct Session {
    pub client: Client,
    /// The id of the server's process. A pooler gives a client another one when it connects.
    pub process: i32,
    pub is_pooled: bool,
    /// The function that lists its connections through `dblink`, if the database has one.
    links: Option<String>,
    /// See [`SERVER_RUN`].
    pub opened_in_run: Vec<u8>,
    pub(super) traffic: Arc<Traffic>,
    pub(super) hidden: Hidden,
    pub(super) connection: Connection,
    pub(super) schema_version: Mutex<Option<String>>,
    /// When each foreign server has last shown that no read can have an effect there.
    pub(super) inert_servers: Mutex<HashMap<String, Instant>>,
    state: Mutex<State>,
    is_retired: Mutex<bool>,
    /// The driver's own statements, by their text.
    prepared: Mutex<HashMap<String, Statement>>,
}

/// Its `links`.
const LINKS: &str = "select concat(pronamespace::regnamespace, '.', proname, '()') from pg_proc \
    where proname = 'dblink_get_connections' and probin is not null \
    and has_schema_privilege(pronamespace, 'usage') and has_function_privilege(oid, 'execute') limit 1";
const LINKS_WITHOUT_PG_PROC: &str = "select it from pg_extension, concat(extnamespace::regnamespace, '.dblink_get_connections()') as it \
    where case when extname = 'dblink' and has_schema_privilege(extnamespace, 'usage') \
        then has_function_privilege(to_regprocedure(it), 'execute') end";

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// No agent's statement has been sent since the server confirmed a reset.
    Clean,
    Used,
    Closed,
}

/// The `application_name` of a transaction that uses this slot.
pub fn tag(identity: u128, slot: &Slot) -> String {
    format!("waypoint {identity:032x} {}", slot.number)
}

/// Whether it is a tag, or the name of a session between two transactions.
pub fn is_the_drivers_name(name: &str) -> bool {
    let mut words = name.split(' ');
    words.next() == Some("waypoint") && words.next().is_none_or(|identity| identity.len() == 32)
}

impl Session {
    pub async fn open(server: &Server) -> Result<Session, Failure> {
        let (client, socket, traffic) = server.connect().await?;
        let mut session = Session {
            client,
            process: 0,
            is_pooled: false,
            links: None,
            opened_in_run: Vec::new(),
            traffic,
            hidden: Hidden::default(),
            connection: Connection::serve(socket),
            schema_version: Mutex::default(),
            inert_servers: Mutex::default(),
            state: Mutex::new(State::Used),
            is_retired: Mutex::new(false),
            prepared: Mutex::default(),
        };
        let hidden = format!("{OWN_PATH}; {}", Hidden::query());
        let process = session.ask("select pg_catalog.pg_backend_pid()", &[]);
        let settings = server.session_settings();
        let setting = session.last_value(&settings);
        let (_, hidden, process) =
            server.in_time(try_join3(setting, session.last_value(&hidden), process)).await?;
        (session.hidden, session.process) =
            (Hidden(hidden.unwrap_or_default()), process.try_get(0)?);
        session.is_pooled = session.process != session.traffic.announced_process.load(SeqCst);
        let links = if session.hidden.has("pg_proc") { LINKS_WITHOUT_PG_PROC } else { LINKS };
        let links = format!("{OWN_PATH}; {links}");
        ((), session.links, session.opened_in_run) = server
            .in_time(try_join3(
                session.reset(server),
                session.last_value(&links),
                session.server_run(),
            ))
            .await?;
        Ok(session)
    }

    pub fn is_clean(&self) -> bool {
        *self.state.lock() == State::Clean
    }

    pub fn has_links(&self) -> bool {
        self.links.is_some()
    }

    pub fn has_vanished(&self) -> bool {
        self.client.is_closed() && !self.connection.was_warned()
    }

    pub fn close(&self) {
        *self.state.lock() = State::Closed;
        self.connection.close();
    }

    /// Makes the current transaction its last.
    pub fn retire(&self) {
        *self.is_retired.lock() = true;
    }

    pub fn close_if_retired(&self) {
        if *self.is_retired.lock() {
            self.close();
        }
    }

    fn pass(&self, from: State, to: State) {
        let mut state = self.state.lock();
        if *state == from {
            *state = to;
        }
    }

    /// The session counts as used until this work of the driver's has succeeded, since it may be left in a transaction.
    pub async fn occupy<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        self.pass(State::Clean, State::Used);
        work.await.inspect(|_| self.pass(State::Used, State::Clean))
    }

    /// Begins an agent's transaction.
    pub async fn begin(&self, sql: &str) -> Result<(), Failure> {
        self.pass(State::Clean, State::Used);
        self.connection.forget_notifications();
        Ok(self.client.batch_execute(sql).await?)
    }

    /// The server ends a session that is silent for long, because its node may be frozen.
    pub async fn with_heartbeats<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let beat = async {
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
                self.client.batch_execute("").await
            };
            tokio::select! { biased; done = &mut work => return done, _ = beat => {} }
        }
    }

    /// Ends an agent's transaction, if need be by closing the session.
    pub async fn roll_back(&self, server: &Server) {
        let rolling_back = async { Ok(self.client.batch_execute("rollback").await?) };
        let is_open = *self.state.lock() != State::Closed;
        if is_open && server.in_time(try_join(rolling_back, self.reset(server))).await.is_err() {
            self.close();
        }
    }

    /// Takes back what a transaction has left in the session. It is sent right behind a `commit` or a `rollback`.
    ///
    /// This is `discard all`, but for plans and prepared statements, since tokio-postgres cannot do without its own.
    /// So a session in which SQL has made or removed a prepared statement, or left a `dblink` open, does not become clean.
    pub async fn reset(&self, server: &Server) -> Result<(), Failure> {
        let (settings, own) = (server.session_settings(), self.prepared.lock().len());
        let links = self.links.as_deref().unwrap_or("null");
        // Only another seed takes back a `setseed`.
        let seed = 2.0 * fastrand::f64() - 1.0;
        let sql = format!(
            "close all; reset session authorization; reset role; reset all; {settings}; \
             unlisten *; discard temp; discard sequences; {OWN_PATH}; \
             select count(*) >= {own} and bool_or(from_sql) is not true and {links} is null, pg_advisory_unlock_all(), \
             setseed({seed}) from pg_prepared_statements"
        );
        if self.last_value(&self.hidden.replace_in(&sql)).await?.is_some_and(|it| it == "t") {
            self.pass(State::Used, State::Clean);
        }
        Ok(())
    }

    /// Runs several statements, and returns the first column of the last row.
    pub async fn last_value(&self, sql: &str) -> Result<Option<String>, Failure> {
        let messages = self.client.simple_query(sql).await?;
        Ok(messages.iter().rev().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.try_get(0).ok().flatten().map(str::to_owned),
            _ => None,
        }))
    }

    /// One of the driver's own statements.
    pub async fn own(&self, sql: &str) -> Result<Statement, Failure> {
        if let Some(statement) = self.prepared.lock().get(sql) {
            return Ok(statement.clone());
        }
        let statement = self.client.prepare(&self.hidden.replace_in(sql)).await?;
        self.prepared.lock().insert(sql.to_owned(), statement.clone());
        Ok(statement)
    }

    /// The texts of those that it has prepared so far.
    pub fn own_texts(&self) -> Vec<String> {
        self.prepared.lock().keys().map(|sql| self.hidden.replace_in(sql).into_owned()).collect()
    }

    pub async fn ask(&self, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Row, Failure> {
        Ok(self.client.query_one(&self.own(sql).await?, parameters).await?)
    }

    pub(super) async fn server_run(&self) -> Result<Vec<u8>, Failure> {
        Ok(self.ask(SERVER_RUN, &[]).await?.try_get(0)?)
    }
}
