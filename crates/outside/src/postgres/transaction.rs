//! One run of a transaction, from its `begin` to its `commit` or `rollback`.
//!
//! However a run ends, its session has then been reset or closed.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{OptionFuture, join, join3, try_join};
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::types::ToSql;
use waypoint_machine::{Answer, Problem, Statement};
use waypoint_place::outside::{
    BYTES_MAX, Receipt, Slot, aborts, may_outlast_a_reset, schema_refusal, sql_error,
};
use waypoint_place::{Baseline, Consent, Cue, Rehearsal, Script};

use super::delays::watch;
use super::foreign::{FOREIGN_AT_COMMIT, doubt_refusal, write_refusal};
use super::inference::{is_about_types, may_want_json};
use super::inspection::{Finding, TOUCHED_AT_COMMIT};
use super::links::Words;
use super::server::{Failure, Server, while_it_moves};
use super::session::{Session, tag};
use super::slots::USE_SLOT;
use super::statement::too_much;
use crate::advance::{Advance, free_memory};
use crate::flaws::Flaws;

/// What a transaction that writes has read is stored with it.
const WRITER_READ_BYTES_MAX: usize = 256 << 10;
/// A statement that times out while it cannot be watched gets so many more runs.
const UNWATCHED_TIMEOUTS_MAX: u32 = 2;
pub const HELD_UP: &str = "a statement has waited for a lock, or for its node, and runs again";
const MESSAGE_CHARACTERS_MAX: usize = 2000;

const HAS_WRITTEN: &str = "select pg_catalog.pg_current_xact_id_if_assigned() is not null";
pub const COMMIT: &str = "commit";

/// What the leader has given a transaction to commit with.
#[derive(Clone, Copy)]
pub struct Warrant<'a> {
    pub identity: u128,
    pub slot: Slot,
    pub baseline: &'a Baseline,
    pub consent: &'a Consent,
}

pub struct Transaction<'a> {
    server: &'a Server,
    session: &'a Session,
    identity: u128,
    slot: Slot,
    baseline: &'a Baseline,
    consent: &'a Consent,
    suspicions: &'a Suspicions,
    key: u128,
    takes_bare_json: bool,
    /// It leaves together with the first statement's text.
    unsent_begin: Option<String>,
    read_bytes: usize,
    statement_timeout: Duration,
    /// Why it may not commit a write: a parameter may have been taken for another value than the one that was read.
    ambiguity: Option<String>,
    /// They are kept only after a conflict that may have come through `dblink`.
    words: Words,
}

/// The failures of earlier runs that the transaction may have brought on itself, and that would then never pass.
#[derive(Default)]
pub struct Suspicions {
    pub ends_its_session: bool,
    pub crashes_the_server: bool,
    /// How many runs have ended in a timeout that nobody could watch.
    pub timeouts: u32,
    /// What the program gets instead of one more commit. A commit that fails so is in doubt, and cannot raise this itself.
    pub lasting_commit_failure: Option<Answer>,
    /// The server could not encode a text, which may have been a message that only the driver had asked for.
    pub has_unreadable_messages: bool,
    /// The error for a prepared statement's name that was taken, perhaps by the driver. No later session has those names.
    pub taken_name: Option<String>,
    /// Its refusal may have come from the past of the session, so each further run gets a new one.
    pub needs_new_session: bool,
    /// The server has found a parameter's type wrong, and may want JSON there.
    pub seeks_json: bool,
    /// A statement has timed out in a wait, perhaps before the transaction's own lock timeout could end that.
    pub was_held_up: bool,
    /// Whatever their cause, its conflicts have gone on for so long that the program is to get the next.
    pub has_conflicted_for_too_long: bool,
}

impl Suspicions {
    /// A *trial* has a lock timeout, to show whether the last run was waiting for a lock. A function could catch that error,
    /// so nothing that a trial does or learns is kept.
    fn is_trial(&self) -> bool {
        self.timeouts == 1
    }

    pub fn note_conflict(&mut self, error: &DbError) {
        self.timeouts += u32::from(*error.code() == SqlState::QUERY_CANCELED);
        self.has_unreadable_messages |= is_about_encoding(error);
        self.seeks_json |= is_about_types(error);
        self.needs_new_session |= *error.code() == SqlState::READ_ONLY_SQL_TRANSACTION;
        if *error.code() == SqlState::DUPLICATE_PSTATEMENT {
            self.taken_name = Some(error.message().to_owned());
        }
    }
}

/// tokio-postgres names its statements `s0`, `s1` and so on.
fn has_a_name_like_ours(error: &DbError) -> bool {
    let mut words = error.message().split(|it: char| !it.is_ascii_alphanumeric());
    words.any(|it| it.strip_prefix('s').is_some_and(|number| number.parse::<u64>().is_ok()))
}

fn is_lock_timeout(error: &DbError) -> bool {
    *error.code() == SqlState::LOCK_NOT_AVAILABLE
}

fn is_about_encoding(error: &DbError) -> bool {
    [SqlState::CHARACTER_NOT_IN_REPERTOIRE, SqlState::UNTRANSLATABLE_CHARACTER]
        .contains(error.code())
}

/// Whether it comes from a function's `raise`, and not from the server.
fn is_raised(error: &DbError) -> bool {
    error.routine() == Some("exec_stmt_raise")
}

/// Whether it comes from a function's `raise`, here or at a foreign server.
pub fn is_raised_anywhere(error: &DbError) -> bool {
    // postgres_fdw and dblink pass on an error's context, but not its routine. No translation changes these two words.
    let innermost = error.where_().and_then(|it| it.lines().next()).unwrap_or_default();
    let is_foreign =
        error.routine().is_some_and(|it| it.starts_with("pgfdw_") || it.starts_with("dblink_"));
    let mut words = innermost.split(|it: char| !it.is_ascii_graphic());
    let is_raise = innermost.contains("PL/pgSQL") && words.any(|it| it == "RAISE");
    is_raised(error) || is_foreign && is_raise
}

/// Whether this server has met another session's transaction. That may still be the program's own, through `dblink`.
fn is_from_another(conflict: &DbError) -> bool {
    const FILES: &str = "predicate.c deadlock.c nodeModifyTable.c nodeLockRows.c trigger.c heapam_handler.c postgres.c";
    FILES.split(' ').any(|it| conflict.file() == Some(it))
}

pub enum Ending {
    Ended(Receipt),
    TooLong,
    /// An administrator's change to the database hides what this run has done. It was rolled back.
    Unchecked,
    /// It was rolled back. See [`Suspicions::needs_new_session`].
    NeedsNewSession,
    /// It may have committed, or the slot was not as expected.
    InDoubt(String),
    /// The server has ended the session in the middle of the commit, which it may have made.
    Interrupted(Box<DbError>),
}

pub fn answer_to_crashes() -> Answer {
    let message =
        "the transaction has crashed the database again and again: see the database's log";
    sql_error(SqlState::CRASH_SHUTDOWN.code(), message)
}

pub fn answer_to(error: &DbError) -> Answer {
    let lines = [Some(error.message()), error.detail(), error.hint()];
    let message = Vec::from_iter(lines.into_iter().flatten()).join("\n");
    let message = format!("{message:.MESSAGE_CHARACTERS_MAX$}");
    match *error.code() == SqlState::INVALID_TRANSACTION_TERMINATION {
        true => Answer::Error(
            Problem::RuntimeError,
            format!("SQL cannot control transactions: {message}"),
        ),
        false => sql_error(error.code().code(), &message),
    }
}

pub async fn next_cue(
    rehearsal: Rehearsal,
    advance: &Advance,
    server: &Server,
) -> Result<(Cue, Rehearsal), Failure> {
    let advanced = advance.next_cue(rehearsal, &server.first_turn).await;
    advanced.map_err(|error| Failure::Lost(error.to_string()))
}

impl<'a> Transaction<'a> {
    pub fn new(
        server: &'a Server,
        session: &'a Session,
        Warrant { identity, slot, baseline, consent }: Warrant<'a>,
        script: &Script,
        suspicions: &'a Suspicions,
    ) -> Self {
        let (level, tag) = (script.isolation.name(), tag(identity, &slot));
        let quiet = if suspicions.has_unreadable_messages {
            "; set local client_min_messages = error"
        } else {
            ""
        };
        let patient = if suspicions.is_trial() { "" } else { "; set local lock_timeout = 0" };
        let unsent_begin = Some(format!(
            "begin isolation level {level}; set local application_name = '{tag}'{patient}{quiet}"
        ));
        Transaction {
            server,
            session,
            identity,
            slot,
            baseline,
            consent,
            suspicions,
            key: script.key(),
            takes_bare_json: script.takes_bare_json,
            unsent_begin,
            read_bytes: 0,
            statement_timeout: server.statement_timeout,
            ambiguity: None,
            words: Words::default(),
        }
    }

    /// If it fails, it has not committed.
    pub async fn run(
        mut self,
        start: (Cue, Rehearsal),
        advance: &Advance,
    ) -> Result<Ending, Failure> {
        let ending = self.follow_cues(start, advance).await;
        match ending {
            Ok(Ending::InDoubt(_) | Ending::Interrupted(_))
            | Err(Failure::Lost(_) | Failure::Fatal(_)) => self.session.close(),
            _ if self.session.is_clean() => {}
            _ => self.session.roll_back(self.server).await,
        }
        self.session.close_if_retired();
        ending
    }

    async fn follow_cues(
        &mut self,
        (mut cue, mut rehearsal): (Cue, Rehearsal),
        advance: &Advance,
    ) -> Result<Ending, Failure> {
        if !self.session.knows_schema() {
            self.server.in_time(self.session.look_at_schema()).await?;
        }
        loop {
            match cue {
                Cue::Statement(statement) => {
                    let answer =
                        advance.await_database(&mut rehearsal, self.perform(&statement)).await?;
                    rehearsal.answer(answer)
                }
                Cue::Commit | Cue::RollBack if self.suspicions.is_trial() => {
                    return Err(Failure::Lost(HELD_UP.to_owned()));
                }
                Cue::Commit => {
                    self.statement_timeout = self.server.statement_timeout;
                    free_memory(&mut rehearsal);
                    return self.finish(rehearsal).await;
                }
                Cue::RollBack => return Ok(Ending::Ended(rehearsal.into_receipt(None))),
                Cue::TooLong => return Ok(Ending::TooLong),
            }
            (cue, rehearsal) =
                self.session.with_heartbeats(next_cue(rehearsal, advance, self.server)).await?;
        }
    }

    async fn perform(&mut self, statement: &Statement) -> Result<Answer, Failure> {
        let (session, begin) = (self.session, self.unsent_begin.take());
        if may_outlast_a_reset(&statement.sql) {
            session.retire();
        }
        if session.has_links() && self.server.doubtful_conflicts.has_streak(self.key) {
            self.words.add(statement);
        }
        let (bytes_max, mut ambiguity) = (BYTES_MAX.saturating_sub(self.read_bytes), None);
        let seeks_json = self.suspicions.seeks_json;
        let performed = self.for_program(async {
            let beginning = OptionFuture::from(begin.as_ref().map(|it| session.begin(it)));
            let (begun, parsed) = join(beginning, session.parse(statement, seeks_json)).await;
            // If the `begin` has failed, the statement would commit by itself.
            begun.transpose().map_err(|failure| Failure::Lost(failure.to_string()))?;
            match parsed {
                Ok(Ok(parsed)) => {
                    ambiguity = parsed.ambiguity();
                    session.run(parsed, bytes_max).await
                }
                Ok(Err(message)) => Ok(Answer::Error(Problem::TypeError, message)),
                Err(Failure::Refused(error))
                    if self.takes_bare_json && !seeks_json && may_want_json(statement, &error) =>
                {
                    Err(Failure::Conflict(error))
                }
                Err(failure) => Err(failure),
            }
        });
        let (Ok(answer) | Err(answer)) = match performed.await {
            // The program's own, unless this is a trial.
            Err(Failure::Conflict(error)) if is_lock_timeout(&error) => Err(answer_to(&error)),
            performed => performed?,
        };
        // The server would garble the next statement's text, and could find a `commit` in what we take for a comment.
        if session.connection.has_other_encoding() {
            let message = "an agent's text is always UTF-8, so SQL cannot change `client_encoding`: use `convert_to` or `convert_from`";
            return Ok(sql_error(SqlState::FEATURE_NOT_SUPPORTED.code(), message));
        }
        if self.suspicions.was_held_up && !aborts(&answer) {
            let lengthening =
                session.make_room_for_lock_timeout(self.server, self.statement_timeout);
            self.statement_timeout = self.server.in_time(lengthening).await?;
        }
        self.ambiguity = self.ambiguity.take().or(ambiguity);
        if let (Answer::Json(rows), true) = (&answer, statement.wants_rows) {
            self.read_bytes += super::values::read_bytes(rows);
        }
        if !aborts(&answer) && self.read_bytes > WRITER_READ_BYTES_MAX && self.has_written().await?
        {
            return Ok(too_much("a transaction that writes", WRITER_READ_BYTES_MAX));
        }
        Ok(answer)
    }

    /// Awaits work that the program has given the server. The inner error is one that the work has brought on itself,
    /// as the program is to get it. The outer one is a fault that may pass.
    async fn for_program<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<Result<T, Answer>, Failure> {
        let timeout = self.statement_timeout;
        let work = while_it_moves(&self.session.traffic, timeout, work);
        let (done, was_held_up) = watch(self.server, self.session.process, timeout, work).await;
        match done {
            // Even an answer may come from a function that has caught the timeout.
            Ok(_) | Err(Failure::Refused(_)) if was_held_up == Some(true) => {
                Err(Failure::Lost(HELD_UP.to_owned()))
            }
            Ok(done) => Ok(Ok(done)),
            Err(Failure::Refused(error))
                if *error.code() == SqlState::QUERY_CANCELED
                    && was_held_up.is_none()
                    && self.suspicions.timeouts < UNWATCHED_TIMEOUTS_MAX =>
            {
                Err(Failure::Conflict(error))
            }
            Err(Failure::Refused(error)) if self.may_be_the_drivers(&error) => {
                self.session.retire();
                Err(Failure::Conflict(error))
            }
            Err(Failure::Conflict(error)) if self.always_raises(&error).await => {
                Ok(Err(answer_to(&error)))
            }
            Err(Failure::Refused(error)) => Ok(Err(answer_to(&error))),
            Err(Failure::Fatal(error)) if self.suspicions.ends_its_session => {
                self.session.close();
                Ok(Err(answer_to(&error)))
            }
            Err(Failure::Lost(_)) if self.session.connection.was_flooded() => {
                Ok(Err(too_much("a transaction", BYTES_MAX)))
            }
            Err(lost @ Failure::Lost(_)) => match self.abandon().await {
                Ok(true) => {
                    let message = "the statement has run for longer than the binding's timeout";
                    Ok(Err(sql_error(SqlState::QUERY_CANCELED.code(), message)))
                }
                _ if self.suspicions.crashes_the_server && self.session.has_vanished() => {
                    Ok(Err(answer_to_crashes()))
                }
                Ok(false) | Err(_) => Err(lost),
            },
            Err(failure @ (Failure::Conflict(_) | Failure::Fatal(_))) => Err(failure),
        }
    }

    /// Whether another run, on another session, may be spared this error.
    fn may_be_the_drivers(&self, error: &DbError) -> bool {
        let Suspicions { taken_name, has_unreadable_messages, needs_new_session, .. } =
            self.suspicions;
        match *error.code() {
            SqlState::DUPLICATE_PSTATEMENT => {
                has_a_name_like_ours(error) && taken_name.as_deref() != Some(error.message())
            }
            // A session keeps the default that its database had when it began.
            SqlState::READ_ONLY_SQL_TRANSACTION => !needs_new_session,
            _ => {
                is_about_encoding(error)
                    && !has_unreadable_messages
                    && !self.session.connection.is_utf8()
            }
        }
    }

    async fn has_written(&self) -> Result<bool, Failure> {
        Ok(self.server.in_time(self.session.ask(HAS_WRITTEN, &[])).await?.try_get(0)?)
    }

    /// Counts a conflict, and returns whether the transaction may have kept bringing them on itself for too long.
    async fn always_raises(&self, conflict: &DbError) -> bool {
        let Server { raised_conflicts, doubtful_conflicts, statement_timeout, .. } = self.server;
        let is_rollback = conflict.code().code().starts_with("40");
        let is_lasting = |streaks: &Flaws| streaks.is_lasting(self.key, None, *statement_timeout);
        if is_rollback && self.suspicions.has_conflicted_for_too_long {
            return true;
        }
        if is_raised_anywhere(conflict) {
            return is_lasting(raised_conflicts);
        }
        if !is_rollback || !is_from_another(conflict) {
            return is_rollback && is_lasting(doubtful_conflicts);
        }
        self.session.has_links()
            && is_lasting(doubtful_conflicts)
            && Box::pin(self.words.may_lead_to_dblink(self.server)).await.unwrap_or(false)
    }

    /// Its `application_name`.
    fn name(&self) -> String {
        self.session.connection.foreign_name().unwrap_or_else(|| tag(self.identity, &self.slot))
    }

    /// The server may not know that the connection is lost, so this ends the transaction from another one.
    /// Returns whether its statement had outrun the timeout.
    async fn abandon(&self) -> Result<bool, Failure> {
        let (tag, process) = (self.name(), self.session.process);
        let ending = async {
            let other = Session::open(self.server).await?;
            let is_overdue = self.server.in_time(other.is_overdue(&tag, process)).await?;
            self.server.in_time(other.end_transactions(&[tag], Some(process))).await?;
            Ok(is_overdue)
        };
        let ended = ending.await;
        self.session.close();
        ended
    }

    /// Asks the server about a late commit. No timeout applies to its triggers, so this cancels them.
    async fn is_still_committing(&self, has_triggers: bool) -> Result<bool, Failure> {
        let (tag, other) = (self.name(), Session::open(self.server).await?);
        let is_overdue = self.server.in_time(other.is_overdue(&tag, self.session.process)).await?;
        if is_overdue && has_triggers {
            self.server.in_time(other.cancel_triggers(&tag, self.session.process)).await?;
        }
        Ok(is_overdue)
    }

    async fn finish(&self, rehearsal: Rehearsal) -> Result<Ending, Failure> {
        let receipt = rehearsal.receipt_of_commit();
        if self.unsent_begin.is_some() {
            return Ok(Ending::Ended(receipt.without_writes()));
        }
        let refuse = |answer| Ok(Ending::Ended(rehearsal.into_receipt(Some(answer))));
        if let Some(answer) = &self.suspicions.lasting_commit_failure {
            return refuse(answer.clone());
        }
        let committed = match self.for_program(self.session.inspect(self.server)).await? {
            Err(answer) => return refuse(answer),
            Ok(Finding::TouchedSlots) => return refuse(schema_refusal()),
            Ok(Finding::ChangedSchema) => {
                self.session.roll_back(self.server).await;
                let is_its_own_doing = self.session.is_clean()
                    && !self.server.in_time(self.session.look_at_schema()).await?;
                return match is_its_own_doing {
                    true => refuse(schema_refusal()),
                    false => Ok(Ending::Unchecked),
                };
            }
            Ok(Finding::Unseen) => return Ok(Ending::Unchecked),
            Ok(Finding::ForeignWrite) => return refuse(write_refusal()),
            Ok(Finding::ForeignDoubt) => {
                // The other server may have been counting an earlier transaction's writes, which were rolled back.
                self.session.retire();
                return match self.suspicions.needs_new_session {
                    true => refuse(doubt_refusal()),
                    false => Ok(Ending::NeedsNewSession),
                };
            }
            Ok(Finding::NoEffect) => self.commit_reads(receipt).await,
            Ok(Finding::Effect { .. })
                if self.ambiguity.is_some() && self.has_written().await? =>
            {
                let why = self.ambiguity.clone().unwrap_or_default();
                return refuse(Answer::Error(Problem::TypeError, why));
            }
            Ok(Finding::Effect { before_triggers: None }) => self.commit(receipt, None).await,
            // Triggers run with the program's own lock timeout.
            Ok(Finding::Effect { before_triggers: Some(sql) }) => {
                self.commit(receipt, Some(&sql)).await.map_err(|failure| match failure {
                    Failure::Conflict(error) if is_lock_timeout(&error) => Failure::Refused(error),
                    other => other,
                })
            }
        };
        match committed {
            Err(Failure::Refused(error)) if error.message().contains(TOUCHED_AT_COMMIT) => {
                refuse(schema_refusal())
            }
            Err(Failure::Refused(error)) if error.message().contains(FOREIGN_AT_COMMIT) => {
                refuse(doubt_refusal())
            }
            Err(Failure::Refused(error))
                if *error.code() == SqlState::READ_ONLY_SQL_TRANSACTION
                    && self.may_be_the_drivers(&error) =>
            {
                self.session.retire();
                Err(Failure::Conflict(error))
            }
            Err(Failure::Refused(error)) => refuse(answer_to(&error)),
            Err(Failure::Conflict(error)) if self.always_raises(&error).await => {
                refuse(answer_to(&error))
            }
            ending => ending,
        }
    }

    async fn commit_reads(&self, receipt: Receipt) -> Result<Ending, Failure> {
        let both = join(self.session.client.batch_execute(COMMIT), self.session.reset(self.server));
        self.server.in_time(async { Ok(both.await.0?) }).await?;
        Ok(Ending::Ended(receipt.without_writes()))
    }

    async fn commit(
        &self,
        receipt: Receipt,
        before_triggers: Option<&str>,
    ) -> Result<Ending, Failure> {
        let has_triggers = before_triggers.is_some();
        let client = &self.session.client;
        let before_triggers = async {
            let Some(sql) = before_triggers else { return Ok(()) };
            client.batch_execute(sql).await
        };
        let use_slot = self.server.in_time(self.session.own(USE_SLOT)).await;
        let use_slot = use_slot.map_err(|failure| Failure::Lost(failure.to_string()))?;
        let (resource, encoded) = (&self.identity.to_be_bytes()[..], receipt.encode());
        let (number, epoch, count) =
            (i32::from(self.slot.number), self.slot.epoch as i64, self.slot.count as i64);
        let parameters: [&(dyn ToSql + Sync); 6] =
            [&resource, &number, &epoch, &count, &encoded, &self.baseline.incarnation()];
        self.consent.obtain().await;
        // Each is queued at its first poll. After a failure, the `commit` rolls back, and reports no error.
        let mut all = pin!(join3(
            try_join(client.execute(&use_slot, &parameters), before_triggers),
            client.batch_execute(COMMIT),
            self.session.reset(self.server),
        ));
        // Ending a commit that waits for a replica would show its rows too soon.
        let (used, committed, _) = loop {
            let late = match self.server.in_time(async { Ok(all.as_mut().await) }).await {
                Ok(answers) => break answers,
                Err(late) => late,
            };
            // A new binding or an unbinding waits for this attempt. After one, the fence may have no right to end its triggers.
            let asks = has_triggers || !self.consent.is_unwanted();
            let goes_on = asks && self.is_still_committing(has_triggers).await.unwrap_or(false);
            if !goes_on || self.consent.is_unwanted() {
                return Ok(Ending::InDoubt(late.to_string()));
            }
        };
        match (used.map_err(Failure::from), committed.map_err(Failure::from)) {
            (Ok(_), Ok(())) => {
                self.baseline.add_commits(1);
                Ok(Ending::Ended(receipt))
            }
            (Err(Failure::Refused(error)), _)
                if *error.code() == SqlState::READ_ONLY_SQL_TRANSACTION =>
            {
                Err(Failure::Refused(error))
            }
            (Ok(_), Err(Failure::Fatal(error))) => Ok(Ending::Interrupted(error)),
            (Err(failure @ Failure::Conflict(_)), _)
            | (Ok(_), Err(failure @ (Failure::Conflict(_) | Failure::Refused(_)))) => Err(failure),
            (Err(failure), _) | (_, Err(failure)) => Ok(Ending::InDoubt(failure.to_string())),
        }
    }
}
