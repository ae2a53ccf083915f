//! Connecting to a database, and what its errors mean for a transaction.

use std::fmt;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_postgres::config::{ChannelBinding, LoadBalanceHosts, TargetSessionAttrs};
use tokio_postgres::error::{DbError, Severity};
use tokio_postgres::{Client, Config, Connection, Socket};
use waypoint_place::outside::Binding;

use super::certificates::{Check, client_config};
use super::delays::Watcher;
use super::hosts::Target;
use super::login::Connector;
use super::stream::{Stream, Traffic};
use super::url::Url;
use crate::flaws::{Flaws, PATIENCE_MIN};
use crate::pool::IDLE_TIME_MAX;
use crate::turns::FirstTurn;
use crate::{CONNECT_TIMEOUT, describe};

/// A server that has not stopped a statement this long after its timeout is frozen, or out of reach.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(1);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// Several heartbeats.
const SILENCE_MIN: Duration = Duration::from_secs(5);
/// Nothing shows every way in which a transaction can conflict with itself. So any conflicts end it after so many times its binding's patience.
const CONFLICT_PATIENCES: u32 = 5;
/// Those of an attempt's first runs are common, and begin no streak.
const USUAL_CONFLICTS: usize = 2;

pub struct Server {
    config: Config,
    targets: Vec<Target>,
    /// The index of the target that is tried first.
    first_target: AtomicUsize,
    tls: Connector,
    pub statement_timeout: Duration,
    pub watcher: Watcher,
    pub raised_conflicts: Flaws,
    /// Those that a transaction may or may not have brought on itself.
    pub doubtful_conflicts: Flaws,
    pub all_conflicts: Flaws,
    pub first_turn: FirstTurn,
}

type Connected = (Client, Connection<Socket, Stream>, Arc<Traffic>);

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
        match refusal.parsed_severity() {
            _ if asks_for_another_run(refusal) => Failure::Conflict(refusal.clone().into()),
            Some(Severity::Error) => Failure::Refused(refusal.clone().into()),
            _ => Failure::Fatal(refusal.clone().into()),
        }
    }
}

/// A conflict, too many connections, or a lock timeout that does not come from `nowait`.
pub fn asks_for_another_run(error: &DbError) -> bool {
    matches!(
        (error.code().code(), error.routine()),
        ("40001" | "40P01" | "53300", _) | ("55P03", Some("ProcessInterrupts"))
    )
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

/// The URL that a new binding is stored with. It always names its `sslmode`: without one, as stored by an earlier release, it
/// takes any certificate. The mode is never `disable` unless the user has written that, because it lets the password go in clear.
pub async fn url_to_store(binding: &Binding) -> Result<String, String> {
    let mut url = Url::new(&binding.url).translate()?;
    if url.ssl_modes().is_empty() {
        let targets = Target::all(&url.config()?);
        let mut offers = Vec::new();
        if binding.ca.is_none() && targets.iter().all(Target::is_local) {
            offers = join_all(targets.iter().map(Target::offers_tls)).await;
        }
        let is_plain = offers.contains(&Some(false)) && !offers.contains(&Some(true));
        url.push(if is_plain { "sslmode=prefer" } else { "sslmode=verify-full" });
    }
    Ok(url.text())
}

impl Server {
    pub fn new(binding: &Binding) -> Result<Server, String> {
        let url = Url::new(&binding.url).translate()?;
        let (mut config, modes) = (url.config()?, url.ssl_modes());
        config.application_name("waypoint").keepalives_idle(KEEPALIVE_INTERVAL);
        let has_mode = |mode: &str| modes.iter().any(|it| it == mode);
        let verifies = has_mode("verify-full") || has_mode("verify-ca") || binding.ca.is_some();
        let check = match binding.ca {
            // Anybody can get a certificate from one of the host's authorities.
            Some(_) if has_mode("verify-ca") && !has_mode("verify-full") => Check::Issuer,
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
            targets: Target::all(&config),
            first_target: AtomicUsize::new(0),
            config,
            tls,
            statement_timeout: binding.timeout,
            watcher: Watcher::default(),
            raised_conflicts: Flaws::new(PATIENCE_MIN),
            doubtful_conflicts: Flaws::new(binding.patience()),
            all_conflicts: Flaws::new(binding.patience().saturating_mul(CONFLICT_PATIENCES)),
            first_turn: FirstTurn::default(),
        })
    }

    /// Counts a conflict in that run of an attempt, and returns whether the program is to get the next.
    pub fn is_conflict_endless(&self, key: u128, run: usize) -> bool {
        (run >= USUAL_CONFLICTS || self.all_conflicts.has_streak(key))
            && self.all_conflicts.is_lasting(key, None, self.statement_timeout)
    }

    pub fn address(&self) -> String {
        let name = self.config.get_dbname().unwrap_or_default();
        format!("postgresql://{}/{name}", self.targets[0].name())
    }

    pub async fn connect(&self) -> Result<Connected, Failure> {
        let mut order = Vec::from_iter(0..self.targets.len());
        order.rotate_left(self.first_target.load(SeqCst));
        self.balance(&mut order);
        let mut failures = Vec::new();
        for index in order {
            match self.connect_to(&self.targets[index]).await {
                Ok(connected) => {
                    // Otherwise it may be a standby, which must not stay ahead of a primary that comes back.
                    if self.config.get_target_session_attrs() == TargetSessionAttrs::ReadWrite {
                        self.first_target.store(index, SeqCst);
                    }
                    return Ok(connected);
                }
                Err(failure) => failures.push((self.targets[index].name(), failure)),
            }
        }
        let is_full = failures.iter().position(|(_, it)| matches!(it, Failure::Conflict(_)));
        if let Some(index) = is_full.or((failures.len() == 1).then_some(0)) {
            return Err(failures.swap_remove(index).1);
        }
        let each =
            Vec::from_iter(failures.iter().map(|(name, failure)| format!("{name}: {failure}")));
        Err(Failure::Lost(each.join("; ")))
    }

    async fn connect_to(&self, target: &Target) -> Result<Connected, Failure> {
        let limit = *self.config.get_connect_timeout().unwrap_or(&CONNECT_TIMEOUT);
        let resolving =
            async { target.addresses().await.map_err(|it| Failure::Lost(it.to_string())) };
        let mut addresses = within(limit, resolving).await?;
        self.balance(&mut addresses);
        let mut failure = Failure::Lost("its name has no address".to_owned());
        for address in addresses {
            let (config, traffic) =
                (target.config(&self.config, address), Arc::<Traffic>::default());
            let connecting = async { Ok(config.connect(self.tls.noting(traffic.clone())).await?) };
            match within(limit, connecting).await {
                Ok((client, socket)) => return Ok((client, socket, traffic)),
                // What a server has said counts for more than an address at which nothing listens.
                Err(other) if matches!(failure, Failure::Lost(_)) => failure = other,
                Err(_) => {}
            }
        }
        Err(failure)
    }

    fn balance<T>(&self, choices: &mut [T]) {
        if self.config.get_load_balance_hosts() == LoadBalanceHosts::Random {
            fastrand::shuffle(choices);
        }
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

/// For the answer to a program's statement with this timeout. A slow link is not a lost one, so only silence counts.
pub async fn while_it_moves<T>(
    traffic: &Traffic,
    timeout: Duration,
    asking: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let (mut asking, limit) = (pin!(asking), timeout + TIMEOUT_MARGIN);
    let mut due = Instant::now() + limit;
    loop {
        if let Ok(answer) = timeout_at(due, asking.as_mut()).await {
            return answer;
        }
        let later = traffic.moved_at.lock().map(|it| it + limit).filter(|it| *it > due);
        due = later.ok_or_else(|| late(limit))?;
    }
}

fn late(limit: Duration) -> Failure {
    Failure::Lost(format!("it has not answered within {limit:?}"))
}

async fn within<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    timeout(limit, work).await.unwrap_or_else(|_| Err(late(limit)))
}

#[cfg(test)]
mod tests {
    use waypoint_place::outside::Kind;

    use super::*;

    #[tokio::test]
    async fn a_new_binding_verifies_its_server_unless_it_says_otherwise_or_is_on_a_socket() {
        for (given, added) in [
            ("postgres://db.invalid/erp", "?sslmode=verify-full"),
            ("postgres://localhost,db.invalid?user=a", "&sslmode=verify-full"),
            ("host=db.invalid password='sslmode=disable'", " sslmode=verify-full"),
            ("postgres:///erp?host=/nowhere", "&sslmode=prefer"),
            ("postgres://db.invalid?sslmode=prefer", ""),
        ] {
            let stored = url_to_store(&Binding::new(Kind::Postgres, given.to_owned())).await;
            assert_eq!(stored, Ok(format!("{given}{added}")));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn conflicts_of_any_cause_end_after_fifty_timeouts() {
        let url = "postgresql://a@localhost/a?sslmode=disable".to_owned();
        let server = Server::new(&Binding::new(Kind::Postgres, url)).unwrap();
        let (began, mut runs) = (tokio::time::Instant::now(), 0);
        while !server.is_conflict_endless(0, runs % 32) {
            tokio::time::sleep(Duration::from_secs(20)).await;
            server.all_conflicts.forget_old();
            runs += 1;
        }
        assert_eq!(began.elapsed().as_secs(), 2 * 20 + 50 * 30);
    }
}
