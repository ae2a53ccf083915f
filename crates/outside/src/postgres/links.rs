//! Whether a transaction may have used `dblink`, and so may have conflicted with itself. Such a use leaves no trace, so this
//! looks for a way to it: in the transaction's statements, and in the database's functions, views and rules.

use tokio_postgres::error::SqlState;
use waypoint_machine::Statement;

use super::inspection::OWN_PATH;
use super::server::{Failure, Server};
use super::session::Session;

/// The extension's own wrapper depends on one of its functions.
const CALLERS: &str = "select exists (select from pg_proc where probin is null and prosrc ilike '%dblink%') \
    or exists (select from pg_depend join pg_proc on refclassid = 'pg_proc'::regclass and refobjid = pg_proc.oid \
        where probin like '%dblink%' and deptype = 'n' and classid <> 'pg_foreign_data_wrapper'::regclass)";

/// A parameter may be SQL that a function executes.
pub fn names_dblink(statement: &Statement) -> bool {
    let names =
        |text: &str| text.as_bytes().windows(6).any(|it| it.eq_ignore_ascii_case(b"dblink"));
    names(&statement.sql)
        || statement.parameters.iter().any(|(_, it)| it.as_deref().is_some_and(names))
}

/// It asks on a new session, since the transaction's own has failed. A role that may not look must assume so.
pub async fn may_have_dblink_callers(server: &Server) -> Result<bool, Failure> {
    let (session, sql) = (Session::open(server).await?, format!("{OWN_PATH}; {CALLERS}"));
    match server.in_time(session.last_value(&sql)).await {
        Err(Failure::Refused(error)) if *error.code() == SqlState::INSUFFICIENT_PRIVILEGE => {
            Ok(true)
        }
        found => Ok(found?.as_deref() == Some("t")),
    }
}
