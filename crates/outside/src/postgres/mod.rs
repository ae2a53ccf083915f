//! The driver for a PostgreSQL database, of version 13 or later.
//!
//! `transaction.rs` runs one transaction on a connection (`session.rs`) to the server (`server.rs`). `sessions.rs` chooses the
//! connection, and this file runs a transaction again after a conflict. `statement.rs` runs one statement, whose values
//! `parameters.rs` and `values.rs` convert, with the help of `inference.rs`. `inspection.rs` asks the server what a transaction has done, and `activity.rs`
//! ends those that have lost their node. `install.rs` creates the schema. `slots.rs` makes fences, and notices a restore.
//! `foreign.rs` refuses writes to foreign servers, and `intents.rs` settles those of an earlier release. `catalogs.rs` does without hidden catalogs.
//! `delays.rs` watches slow statements, `crashes.rs` finds those that crash the server, and `certificates.rs` checks its identity.
//! `url.rs` reads a binding's options, and `hosts.rs` its hosts.

mod activity;
mod catalogs;
pub mod certificates;
mod connection;
mod crashes;
mod delays;
mod floats;
mod foreign;
mod hosts;
mod inference;
mod inspection;
mod install;
mod intents;
mod links;
mod login;
mod mentions;
mod parameters;
mod server;
mod session;
mod sessions;
mod slots;
mod statement;
mod stream;
mod transaction;
mod url;
mod values;

use std::sync::Arc;
use std::time::{Duration, Instant};

use waypoint_place::outside::{AttemptResult, Binding, SlotRow};
use waypoint_place::{Name, Script};

use self::activity::Watchdog;
use self::crashes::{CRASHES_MAX, Crashes};
use self::server::{Failure, asks_for_another_run};
pub use self::server::{Server, url_to_store};
use self::session::Session;
use self::sessions::{FULL_SERVER_PAUSE, Lease, Sessions, Wish};
pub use self::slots::Fence;
pub use self::transaction::Warrant;
use self::transaction::{
    Ending, HELD_UP, Suspicions, Transaction, answer_to, answer_to_crashes, is_raised_anywhere,
    next_cue,
};
use crate::{Advance, CONNECT_TIMEOUT};

/// After so many conflicts the place decides when to try again.
const RUNS_MAX: usize = 32;
/// A transaction whose session the server ends so often in a row, while it takes new ones, gets the server's error.
const FATAL_RUNS_MAX: u32 = 24;
/// The pause after such a run grows by this much each time.
const FATAL_PAUSE: Duration = Duration::from_millis(50);

pub struct Database {
    pub server: Arc<Server>,
    pub sessions: Sessions,
    pub crashes: Crashes,
    spare_connection: tokio::sync::Mutex<()>,
}

impl Database {
    pub fn new(binding: &Binding) -> Result<Database, String> {
        let server = Arc::new(Server::new(binding)?);
        Ok(Database {
            sessions: Sessions::new(server.clone(), binding.connections as usize),
            server,
            crashes: Crashes::default(),
            spare_connection: Default::default(),
        })
    }

    pub async fn check(&self, has_commits: bool) -> Result<(), String> {
        let session = self.sessions.lease(Wish::default(), None).await?;
        if self.is_shared(&session).await {
            return Err("a pooler gives two connections the same session: have it pool by session, or bind the database itself".to_owned());
        }
        let installed = match self.server.in_time(session.incarnation()).await {
            Ok(incarnation) => match incarnation.is_none() && has_commits {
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
        let other = tokio::time::timeout(CONNECT_TIMEOUT, Session::open(&self.server)).await;
        matches!(other, Ok(Ok(it)) if it.process == session.process && it.opened_in_run == session.opened_in_run)
    }

    /// The pool's connections may all be waiting for the locks that a fence would free, so it may open one more.
    pub async fn fence(&self, fence: Fence<'_>) -> Result<Vec<SlotRow>, String> {
        let permit = tokio::time::timeout(FULL_SERVER_PAUSE, self.sessions.permit()).await;
        let _turn = if permit.is_err() { Some(self.spare_connection.lock().await) } else { None };
        let session = self.sessions.lease(Wish::default(), permit.ok()).await?;
        session.occupy(self.server.in_time(session.fence(fence))).await.map_err(|it| it.to_string())
    }

    /// Fails only if the transaction has had no effect.
    pub async fn transact(
        &self,
        warrant: Warrant<'_>,
        owner: &Name,
        script: &Script,
        advance: &Advance,
    ) -> Result<AttemptResult, String> {
        let (mut is_quick, mut conflict, mut kept) = (true, String::new(), None);
        let (mut suspicions, mut fatal_runs) = (Suspicions::default(), 0);
        let mut needs_turn = false;
        for run in 0..RUNS_MAX {
            // Any earlier run has certainly not committed.
            warrant.consent.give_back();
            // No connection need wait while a small agent is restored. A large one must not hold a turn without one.
            if !is_quick && kept.is_none() {
                kept = Some(self.lease(warrant, owner, &suspicions).await?);
            }
            let starting = async {
                let mut rehearsal = script.rehearse(is_quick);
                if needs_turn {
                    advance.give_turn(&mut rehearsal, &self.server.first_turn).await;
                }
                next_cue(rehearsal, advance, &self.server).await
            };
            let start = match &kept {
                Some(lease) => lease.with_heartbeats(starting).await,
                None => starting.await,
            };
            let start = start.map_err(|it| it.to_string())?;
            let lease = match kept.take() {
                Some(lease) => lease,
                None => self.lease(warrant, owner, &suspicions).await?,
            };
            suspicions.ends_its_session = fatal_runs + 1 == FATAL_RUNS_MAX;
            let (key, server_run) = (script.key(), &lease.opened_in_run);
            let crashes = self.crashes.count_before(key, server_run);
            suspicions.crashes_the_server = crashes + 1 >= CRASHES_MAX;
            suspicions.lasting_commit_failure = match self.crashes.ended_commits(key, server_run) {
                Some((CRASHES_MAX.., error)) => Some(answer_to(&error)),
                _ => (crashes >= CRASHES_MAX).then(answer_to_crashes),
            };
            let transaction = Transaction::new(&self.server, &lease, warrant, script, &suspicions);
            let mut watchdog = Watchdog(Some((&self.server, &lease)));
            let ending = transaction.run(start, advance).await;
            watchdog.0 = None;
            drop(watchdog);
            match &ending {
                Err(Failure::Conflict(error)) if error.code().code().starts_with("40") => {
                    suspicions.has_conflicted_for_too_long =
                        self.server.is_conflict_endless(key, run)
                }
                Err(Failure::Lost(_)) | Ok(Ending::InDoubt(_)) if lease.has_vanished() => {
                    self.crashes.note_loss(key, server_run)
                }
                Ok(Ending::Interrupted(error)) => {
                    self.crashes.note_ended_commit(key, server_run, error.clone())
                }
                _ => {}
            }
            kept = Some(lease).filter(|it| it.is_clean());
            fatal_runs = if matches!(ending, Err(Failure::Fatal(_))) { fatal_runs + 1 } else { 0 };
            match ending {
                Ok(Ending::Ended(receipt)) => return Ok(AttemptResult::Ended(receipt.into())),
                Ok(Ending::TooLong) => (is_quick, needs_turn) = (false, !is_quick),
                Ok(Ending::Unchecked) => {
                    conflict = "a definition in the database has changed".to_owned()
                }
                Ok(Ending::NeedsNewSession) => suspicions.needs_new_session = true,
                Ok(Ending::InDoubt(why)) => return Ok(AttemptResult::Unanswered(why)),
                Ok(Ending::Interrupted(error)) => {
                    return Ok(AttemptResult::Unanswered(error.message().to_owned()));
                }
                // The place's pauses keep a function that asks for another run from spinning.
                Err(Failure::Conflict(error))
                    if !(is_raised_anywhere(&error) && asks_for_another_run(&error)) =>
                {
                    suspicions.note_conflict(&error);
                    conflict = error.message().to_owned();
                }
                Err(Failure::Fatal(error)) => {
                    tokio::time::sleep(FATAL_PAUSE * fatal_runs).await;
                    conflict = error.message().to_owned();
                }
                Err(Failure::Lost(why))
                    if why == HELD_UP && suspicions.timeouts == 0 && !suspicions.was_held_up =>
                {
                    (suspicions.was_held_up, conflict) = (true, why);
                }
                Err(failure) => return Ok(AttemptResult::Aborted(failure.to_string())),
            }
        }
        Ok(AttemptResult::Aborted(conflict))
    }

    async fn lease(
        &self,
        warrant: Warrant<'_>,
        owner: &Name,
        suspicions: &Suspicions,
    ) -> Result<Lease<'_>, String> {
        let opened_after = suspicions.needs_new_session.then(Instant::now);
        let wish = Wish { owner: Some(owner.clone()), opened_after };
        let session = self.sessions.lease(wish, Some(self.sessions.permit().await)).await?;
        let checking = session.check_baseline(warrant.identity, warrant.baseline);
        session.occupy(self.server.in_time(checking)).await.map_err(|it| it.to_string())?;
        Ok(session)
    }
}
