//! One run of a transaction, from its `begin` to its `commit` or `rollback`.

use futures_util::future::{join, join3};
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::types::ToSql;
use waypoint_machine::{Answer, Problem, Statement};
use waypoint_place::outside::{
    BYTES_MAX, Receipt, Slot, Traits, aborts, schema_refusal, sql_error,
};
use waypoint_place::{Cue, Rehearsal, Script};

use super::lease::Lease;
use super::server::{Failure, Server};
use super::session::tag;
use crate::Advance;

/// What a transaction that writes has read is stored with it.
const WRITER_READ_BYTES_MAX: usize = 256 << 10;
const MESSAGE_CHARACTERS_MAX: usize = 2000;

const HAS_WRITTEN: &str = "select pg_catalog.pg_current_xact_id_if_assigned() is not null";
const HAS_TOUCHED_SLOTS: &str = "select exists (select from pg_catalog.pg_locks where pid = pg_catalog.pg_backend_pid() \
    and relation = 'waypoint.slots'::text::regclass)";
/// The error that `schema.sql` raises.
const FENCED: &str = "WP001";
const USE_SLOT: &str = "select waypoint.use_slot($1, $2, $3, $4, $5, $6)";

pub struct Transaction<'a, 'p> {
    server: &'a Server,
    lease: &'a mut Lease<'p>,
    identity: u128,
    slot: Slot,
    /// It leaves together with the first statement.
    unsent_begin: Option<String>,
    read_bytes: usize,
    /// Those of all its statements together.
    traits: Traits,
    /// The server is still sending rows that nobody wants, so only closing the connection can end it soon.
    has_unread_rows: bool,
}

pub enum Ending {
    Ended(Receipt),
    TooLong,
    /// It may have committed, or the slot was not as expected.
    InDoubt(String),
}

fn answer_to(error: &DbError) -> Answer {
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

fn too_much(who: &str, bytes_max: usize) -> Answer {
    let kib = bytes_max >> 10;
    Answer::Error(
        Problem::ValueError,
        format!("{who} may read {kib} KiB at most, so this one is rolled back"),
    )
}

/// Advances the rehearsal on this thread if it is quick, and otherwise on one that may block.
pub async fn next_cue(
    mut rehearsal: Rehearsal,
    advance: &Advance,
) -> Result<(Cue, Rehearsal), Failure> {
    if rehearsal.is_quick() {
        return Ok((advance(&mut rehearsal), rehearsal));
    }
    let advance = advance.clone();
    let advancing = tokio::task::spawn_blocking(move || (advance(&mut rehearsal), rehearsal));
    advancing.await.map_err(|error| Failure::Lost(error.to_string()))
}

impl<'a, 'p> Transaction<'a, 'p> {
    pub fn new(
        server: &'a Server,
        lease: &'a mut Lease<'p>,
        identity: u128,
        slot: Slot,
        script: &Script,
    ) -> Self {
        let (level, tag) = (script.isolation.name(), tag(identity, &slot));
        let begin = format!(
            "begin isolation level {level} read write; set local application_name = '{tag}'"
        );
        Transaction {
            server,
            lease,
            identity,
            slot,
            unsent_begin: Some(begin),
            read_bytes: 0,
            traits: Traits::default(),
            has_unread_rows: false,
        }
    }

    /// Whether another transaction, perhaps another owner's, can use the connection after this one.
    pub fn leaves_session_clean(&self) -> bool {
        !self.traits.is_unusual && !self.has_unread_rows
    }

    /// If it fails, it has not committed.
    pub async fn run(
        &mut self,
        (mut cue, mut rehearsal): (Cue, Rehearsal),
        advance: &Advance,
    ) -> Result<Ending, Failure> {
        loop {
            match cue {
                Cue::Statement(statement) => rehearsal.answer(self.perform(&statement).await?),
                Cue::Commit => return self.commit(rehearsal).await,
                Cue::RollBack => {
                    return self
                        .roll_back()
                        .await
                        .map(|()| Ending::Ended(rehearsal.into_receipt(None)));
                }
                Cue::TooLong => return self.roll_back().await.map(|()| Ending::TooLong),
            }
            (cue, rehearsal) = next_cue(rehearsal, advance).await?;
        }
    }

    pub async fn roll_back(&self) -> Result<(), Failure> {
        if self.unsent_begin.is_some() || self.has_unread_rows || self.lease.is_released() {
            return Ok(());
        }
        self.server
            .in_time(async { Ok(self.lease.session.client.batch_execute("rollback").await?) })
            .await
    }

    async fn is(&self, question: &str) -> Result<bool, Failure> {
        Ok(self.server.in_time(self.lease.session.ask(question, &[])).await?.try_get(0)?)
    }

    async fn perform(&mut self, statement: &Statement) -> Result<Answer, Failure> {
        let (session, begin) = (&*self.lease.session, self.unsent_begin.take());
        let performing = session.perform(statement, BYTES_MAX.saturating_sub(self.read_bytes));
        let performed = self.server.in_time(async {
            let Some(begin) = begin else { return performing.await };
            let (begun, performed) = join(session.client.batch_execute(&begin), performing).await;
            begun.map_err(|error| Failure::Lost(Failure::from(error).to_string())).and(performed)
        });
        let (answer, traits) = match performed.await {
            Err(Failure::Refused(error)) => return Ok(answer_to(&error)),
            performed => performed?,
        };
        self.traits.is_unusual |= traits.is_unusual;
        self.traits.notifies |= traits.notifies;
        let Some(answer) = answer else {
            self.has_unread_rows = true;
            return Ok(too_much("a transaction", BYTES_MAX));
        };
        if let (Answer::Json(rows), true) = (&answer, statement.wants_rows) {
            self.read_bytes += rows.len();
        }
        if !aborts(&answer)
            && self.read_bytes > WRITER_READ_BYTES_MAX
            && self.is(HAS_WRITTEN).await?
        {
            return Ok(too_much("a transaction that writes", WRITER_READ_BYTES_MAX));
        }
        if !self.traits.is_unusual {
            return Ok(answer);
        }
        match self.is(HAS_TOUCHED_SLOTS).await {
            Ok(true) | Err(Failure::Refused(_)) => Ok(schema_refusal()),
            untouched => untouched.map(|_| answer),
        }
    }

    /// Whether its own statements may have kept it from using its slot, as they then would at every attempt.
    fn has_caused(&self, error: &DbError) -> bool {
        *error.code() == SqlState::READ_ONLY_SQL_TRANSACTION
            || (self.traits.is_unusual && error.code().code() != FENCED)
    }

    async fn commit(&mut self, rehearsal: Rehearsal) -> Result<Ending, Failure> {
        let (receipt, session) = (rehearsal.receipt_of_commit(), self.lease.session.clone());
        if self.unsent_begin.is_some() {
            return Ok(Ending::Ended(receipt.without_writes()));
        }
        let use_slot = self.server.in_time(session.own(USE_SLOT)).await?;
        let (resource, encoded) = (&self.identity.to_be_bytes()[..], receipt.encode());
        let (number, epoch, count) =
            (i32::from(self.slot.number), self.slot.epoch as i64, self.slot.count as i64);
        let parameters: [&(dyn ToSql + Sync); 6] =
            [&resource, &number, &epoch, &count, &encoded, &self.traits.notifies];
        // A transaction that waits can send its first statement now, so that the server goes straight on to it.
        let hands_over = self.leaves_session_clean() && self.lease.is_wanted_by_another();
        // Each is queued at its first poll. If the first fails, the `commit` behind it rolls back, and reports no error.
        let all = join3(
            session.client.query_one(&use_slot, &parameters),
            session.client.batch_execute("commit"),
            async { hands_over.then(|| self.lease.release()) },
        );
        let (used, committed) = match self.server.in_time(async { Ok(all.await) }).await {
            Ok((used, committed, _)) => (used.and_then(|row| row.try_get(0)), committed),
            Err(late) => return Ok(Ending::InDoubt(late.to_string())),
        };
        match (used.map_err(Failure::from), committed.map_err(Failure::from)) {
            (Ok(true), Ok(())) => Ok(Ending::Ended(receipt)),
            (Ok(false), Ok(())) => Ok(Ending::Ended(receipt.without_writes())),
            (Err(Failure::Refused(error)), _) if self.has_caused(&error) => {
                Ok(Ending::Ended(rehearsal.into_receipt(Some(answer_to(&error)))))
            }
            (Ok(_), Err(Failure::Refused(error))) => {
                Ok(Ending::Ended(rehearsal.into_receipt(Some(answer_to(&error)))))
            }
            (Err(conflict @ Failure::Conflict(_)), _)
            | (Ok(_), Err(conflict @ Failure::Conflict(_))) => Err(conflict),
            (Err(failure), _) | (_, Err(failure)) => Ok(Ending::InDoubt(failure.to_string())),
        }
    }
}
