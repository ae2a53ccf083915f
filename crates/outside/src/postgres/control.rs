//! Keeping an agent's statement from ending its transaction, which would commit it without its slot.
//!
//! The server's own parser says what kind a statement is, before it runs. One that has columns is no transaction control.
//! Any other is opened as a cursor, which runs nothing, and fails with an error that names its kind. The answer depends only
//! on the text, so it is remembered.
//!
//! That question takes the transaction's snapshot, which a block that begins with `lock` or `set` must not have yet. Such a block
//! has read no row, so it is rolled back for the question, and its statements are then repeated.

use quick_cache::sync::Cache;
use waypoint_place::outside::takes_no_snapshot;

use super::server::{Failure, Server};
use super::session::Session;

const TEXTS_MAX: usize = 4096;
/// Repeating more for each question would take quadratic time, so a second connection is asked instead.
const REPEATED_MAX: usize = 256;
/// The server's names for the kinds, which it never translates.
const CONTROL: &str =
    "BEGIN|START TRANSACTION|COMMIT|ROLLBACK|SAVEPOINT|RELEASE|PREPARE TRANSACTION";

/// The hashes of the texts that the server has found to be no transaction control.
pub struct Cleared(Cache<blake3::Hash, ()>);

impl Default for Cleared {
    fn default() -> Cleared {
        Cleared(Cache::new(TEXTS_MAX))
    }
}

/// Checks the statements of one transaction.
pub struct Guard<'a> {
    server: &'a Server,
    /// Its `begin` and its statements, for as long as it has no snapshot.
    opening: Option<Vec<String>>,
    other: Option<Session>,
}

/// It fails with 2D000 if `sql` is transaction control. An error that PL/pgSQL catches is not in the server's log.
fn question(sql: &str, hash: blake3::Hash) -> String {
    // No text contains its own hash, so none can close these quotes.
    format!(
        "do $a{hash}$ declare it pg_catalog.refcursor; begin open it no scroll for execute $b{hash}${sql}$b{hash}$; close it; \
        exception when undefined_parameter then null; \
        when invalid_cursor_definition then if pg_catalog.textregexeq(sqlerrm, '{CONTROL}') then \
            raise invalid_transaction_termination using message = 'use `with db.transaction():`'; \
        end if; end $a{hash}$"
    )
}

impl<'a> Guard<'a> {
    pub fn new(server: &'a Server, begin: &str) -> Self {
        Guard { server, opening: Some(vec![begin.to_owned()]), other: None }
    }

    /// For a statement that the session has parsed, and is about to run. Fails if it is transaction control.
    pub async fn admit(
        &mut self,
        session: &Session,
        sql: &str,
        has_columns: bool,
    ) -> Result<(), Failure> {
        self.opening.take_if(|_| !takes_no_snapshot(sql));
        if !has_columns {
            let (hash, Cleared(cleared)) = (blake3::hash(sql.as_bytes()), &self.server.cleared);
            if cleared.get(&hash).is_none() {
                self.ask(session, &question(sql, hash)).await?;
                cleared.insert(hash, ());
            }
        }
        self.opening.iter_mut().for_each(|it| it.push(sql.to_owned()));
        Ok(())
    }

    async fn ask(&mut self, session: &Session, question: &str) -> Result<(), Failure> {
        match &self.opening {
            None => session.client.batch_execute(question).await?,
            Some(opening) if opening.len() <= REPEATED_MAX => {
                session.client.batch_execute(&format!("rollback; {question}")).await?;
                // A statement may end in a comment.
                session.client.batch_execute(&opening.join("\n;")).await?
            }
            Some(_) => {
                let other = match self.other.take() {
                    Some(other) if !other.client.is_closed() => other,
                    _ => Box::pin(Session::open(self.server)).await?,
                };
                self.other.insert(other).client.batch_execute(question).await?
            }
        }
        Ok(())
    }
}

/// A place refuses these statements by their words, so only here do they reach the driver.
#[cfg(test)]
mod tests {
    use waypoint_local::Postgres;
    use waypoint_machine::Statement;
    use waypoint_place::outside::{BYTES_MAX, Binding, Kind};

    use super::*;

    const BEGIN: &str = "begin isolation level repeatable read read write";

    /// Returns the SQLSTATE of the first statement that fails.
    async fn rolled_back(server: &Server, session: &Session, texts: &[&str]) -> Option<String> {
        assert!(session.begin(BEGIN).await.is_ok());
        let (mut guard, mut sqlstate) = (Guard::new(server, BEGIN), None);
        for sql in texts {
            let statement =
                Statement { sql: (*sql).into(), parameters: Vec::new(), wants_rows: false };
            match session.perform(&statement, &mut guard, BYTES_MAX, &mut None).await {
                Ok(_) => continue,
                Err(Failure::Refused(error)) => sqlstate = Some(error.code().code().to_owned()),
                Err(failure) => panic!("{sql}: {failure}"),
            }
            break;
        }
        session.roll_back(server).await;
        sqlstate
    }

    #[tokio::test]
    async fn the_server_refuses_transaction_control_however_it_is_spelt() {
        let postgres = Postgres::start().unwrap();
        postgres.run("psql", &["-ccreate table notes ()"]).unwrap();
        let server = Server::new(&Binding::new(Kind::Postgres, postgres.url())).unwrap();
        let session = Session::open(&server).await.ok().unwrap();
        let long = vec!["notify news"; REPEATED_MAX + 1];
        for before in [&["insert into notes default values"][..], &[], &["lock notes --"], &long] {
            assert_eq!(rolled_back(&server, &session, before).await, None);
            for control in [
                "COMMIT",
                "; /* /* */ select */ end work and chain",
                "--\rabort",
                "rollback and chain",
                "rollback to a",
                "savepoint a",
                "release a",
                "begin",
                "start transaction",
                "prepare transaction $b$a$b$",
                "commit prepared 'a'",
            ] {
                let sqlstate = rolled_back(&server, &session, &[before, &[control]].concat()).await;
                assert_eq!(sqlstate.as_deref(), Some("2D000"), "{control}");
            }
        }
        assert_eq!(postgres.run("psql", &["-Atcselect count(*) from notes"]).unwrap(), "0\n");
    }
}
