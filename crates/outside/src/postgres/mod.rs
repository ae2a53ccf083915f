//! The driver for a PostgreSQL database, of version 13 or later.
//!
//! `transaction.rs` runs one transaction on a connection (`session.rs`) to the server (`server.rs`). This file chooses the
//! connection (`lease.rs`), and runs a transaction again after a conflict. `statement.rs` runs one statement, whose values
//! `parameters.rs` and `values.rs` convert. `inspection.rs` asks the server what a transaction has done, and `activity.rs`
//! ends those that have lost their node. `slots.rs` makes fences, and notices a restore.
//! `intents.rs` guards writes to foreign servers, and `catalogs.rs` does without hidden catalogs.
//! `delays.rs` watches slow statements, `crashes.rs` finds those that crash the server, and `certificates.rs` checks its identity.

mod activity;
mod catalogs;
pub mod certificates;
mod connection;
mod crashes;
mod delays;
mod inspection;
mod intents;
mod lease;
mod login;
mod parameters;
mod server;
mod session;
mod slots;
mod statement;
mod stream;
mod transaction;
mod values;

use std::sync::Arc;
use std::time::{Duration, Instant};

use waypoint_place::Script;
use waypoint_place::outside::{AttemptResult, Binding, SlotRow};

use self::crashes::{CRASHES_MAX, Crashes};
use self::lease::Lease;
use self::server::Failure;
pub use self::server::Server;
use self::session::Session;
pub use self::slots::Fence;
pub use self::transaction::Warrant;
use self::transaction::{
    Ending, Suspicions, Transaction, answer_to, answer_to_crashes, is_raised_anywhere, next_cue,
};
use crate::pool::Pool;
use crate::{Advance, CONNECT_TIMEOUT};

/// After so many conflicts the place decides when to try again.
const RUNS_MAX: usize = 32;
/// A transaction whose session the server ends so often in a row, while it takes new ones, gets the server's error.
const FATAL_RUNS_MAX: u32 = 24;
/// The pause after such a run grows by this much each time.
const FATAL_PAUSE: Duration = Duration::from_millis(50);
const FULL_SERVER_PAUSE: Duration = Duration::from_millis(100);

pub struct Database {
    pub server: Server,
    pub pool: Pool<Arc<Session>>,
    pub crashes: Crashes,
    spare_connection: tokio::sync::Mutex<()>,
}

impl Database {
    pub fn new(binding: &Binding) -> Result<Database, String> {
        let (server, pool) = (Server::new(binding)?, Pool::new(binding.connections as usize));
        Ok(Database {
            server,
            pool,
            crashes: Crashes::default(),
            spare_connection: Default::default(),
        })
    }

    pub async fn check(&self, replaces: impl Future<Output = bool>) -> Result<(), String> {
        let session = self.session().await?;
        if self.is_shared(&session).await {
            return Err("a pooler gives two connections the same session: have it pool by session, or bind the database itself".to_owned());
        }
        let installed = match self.server.in_time(session.incarnation()).await {
            Ok(incarnation) => match incarnation.is_none() && replaces.await {
                true => Ok(()),
                false => self.server.in_time(session.install()).await,
            },
            Err(failure) => Err(failure),
        };
        installed
            .map_err(|failure| format!("cannot create or use the schema `waypoint`: {failure}"))?;
        let tried = self.server.in_time(session.try_out(&self.server)).await;
        tried.map_err(|failure| format!("the role lacks a right that Waypoint needs: {failure}"))
    }

    /// A busy pooler may hide that. One that pools by session may keep a second connection waiting.
    async fn is_shared(&self, session: &Session) -> bool {
        let other = tokio::time::timeout(CONNECT_TIMEOUT, self.open()).await;
        matches!(other, Ok(Ok(it)) if it.process == session.process && it.opened_in_run == session.opened_in_run)
    }

    /// The pool's connections may all be waiting for the locks that a fence would free, so it may open one more.
    pub async fn fence(
        &self,
        fence: Fence<'_>,
        awaits_dump: impl Future<Output = Option<bool>>,
    ) -> Result<Vec<SlotRow>, String> {
        let permit = tokio::time::timeout(FULL_SERVER_PAUSE, self.pool.permit()).await;
        let _turn = if permit.is_err() { Some(self.spare_connection.lock().await) } else { None };
        let session = self.session().await?;
        let incarnation = self.server.in_time(session.incarnation()).await;
        if fence.may_create && incarnation.map_err(|it| it.to_string())?.is_none() {
            let refusal = |why| {
                format!(
                    "the database lacks the schema `waypoint`, and {why}. Unless its dump is still to be loaded, \
                `waypoint resource resume` creates the schema"
                )
            };
            match awaits_dump.await {
                Some(false) => {}
                Some(true) => {
                    return Err(refusal("transactions of this cluster had committed in it"));
                }
                None => return Err(refusal("a place that may have used it does not answer")),
            }
        }
        let rows = self.server.in_time(session.fence(fence)).await.map_err(|it| it.to_string())?;
        if permit.is_ok() {
            self.pool.give_back(session);
        }
        Ok(rows)
    }

    /// Fails only if the transaction has had no effect.
    pub async fn transact(
        &self,
        warrant: Warrant<'_>,
        script: &Script,
        advance: &Advance,
    ) -> Result<AttemptResult, String> {
        let (mut is_quick, mut conflict, mut kept) = (true, String::new(), None);
        let (mut suspicions, mut fatal_runs) = (Suspicions::default(), 0);
        let mut needs_turn = false;
        for _ in 0..RUNS_MAX {
            // Any earlier run has certainly not committed.
            warrant.consent.give_back();
            // No connection need wait while a small agent is restored. A large one must not hold a turn without one.
            if !is_quick && kept.is_none() {
                kept = Some(self.lease(warrant).await?);
            }
            let starting = async {
                let mut rehearsal = script.rehearse(is_quick);
                if needs_turn {
                    advance.give_turn(&mut rehearsal, &self.server.first_turn).await;
                }
                next_cue(rehearsal, advance, &self.server).await
            };
            let start = match &kept {
                Some(lease) => lease.session.with_heartbeats(starting).await,
                None => starting.await,
            };
            let start = start.map_err(|it| it.to_string())?;
            let lease = match kept.take() {
                Some(lease) => lease,
                None => self.lease(warrant).await?,
            };
            suspicions.ends_its_session = fatal_runs + 1 == FATAL_RUNS_MAX;
            let (key, server_run) = (script.key(), &lease.session.opened_in_run);
            let crashes = self.crashes.count_before(key, server_run);
            suspicions.crashes_the_server = crashes + 1 >= CRASHES_MAX;
            suspicions.lasting_commit_failure = match self.crashes.ended_commits(key, server_run) {
                Some((CRASHES_MAX.., error)) => Some(answer_to(&error)),
                _ => (crashes >= CRASHES_MAX).then(answer_to_crashes),
            };
            let transaction =
                Transaction::new(&self.server, &lease.session, warrant, script, &suspicions);
            let ending = transaction.run(start, advance).await;
            match &ending {
                Err(Failure::Lost(_)) | Ok(Ending::InDoubt(_)) if lease.session.has_vanished() => {
                    self.crashes.note_loss(key, server_run)
                }
                Ok(Ending::Interrupted(error)) => {
                    self.crashes.note_ended_commit(key, server_run, error.clone())
                }
                _ => {}
            }
            kept = Some(lease).filter(|it| it.session.is_clean());
            fatal_runs = if matches!(ending, Err(Failure::Fatal(_))) { fatal_runs + 1 } else { 0 };
            match ending {
                Ok(Ending::Ended(receipt)) => return Ok(AttemptResult::Ended(receipt.into())),
                Ok(Ending::TooLong) => (is_quick, needs_turn) = (false, !is_quick),
                Ok(Ending::Unchecked) => conflict = "the schema `waypoint` has changed".to_owned(),
                Ok(Ending::InDoubt(why)) => return Ok(AttemptResult::Unanswered(why)),
                Ok(Ending::Interrupted(error)) => {
                    return Ok(AttemptResult::Unanswered(error.message().to_owned()));
                }
                Err(Failure::Conflict(error)) if !is_raised_anywhere(&error) => {
                    suspicions.note_conflict(&error);
                    conflict = error.message().to_owned();
                }
                Err(Failure::Fatal(error)) => {
                    tokio::time::sleep(FATAL_PAUSE * fatal_runs).await;
                    conflict = error.message().to_owned();
                }
                Err(failure) => return Ok(AttemptResult::Aborted(failure.to_string())),
            }
        }
        Ok(AttemptResult::Aborted(conflict))
    }

    async fn lease(&self, warrant: Warrant<'_>) -> Result<Lease<'_>, String> {
        let permit = self.pool.permit().await;
        let session = self.session().await?;
        let checking = session.check_baseline(warrant.identity, warrant.baseline);
        self.server.in_time(checking).await.map_err(|it| it.to_string())?;
        Ok(Lease::new(session, &self.pool, permit))
    }

    /// If the server takes no more connections, this waits a while for it, or for one of the pool's.
    async fn session(&self) -> Result<Arc<Session>, String> {
        let began = Instant::now();
        loop {
            let mut idle = std::iter::from_fn(|| self.pool.take());
            if let Some((session, _)) = idle.find(|(it, _)| !it.client.is_closed()) {
                return Ok(session);
            }
            match self.open().await {
                Err(Failure::Conflict(_)) if began.elapsed() < CONNECT_TIMEOUT => {
                    tokio::time::sleep(FULL_SERVER_PAUSE).await
                }
                opened => return opened.map_err(|failure| format!("cannot connect: {failure}")),
            }
        }
    }

    async fn open(&self) -> Result<Arc<Session>, Failure> {
        Ok(Session::open(&self.server).await?.into())
    }
}
