//! Refusing to commit a write on a foreign server.
//!
//! Such a server commits just before the database does, with no two-phase commit. After a failure between the two, the slot
//! says that nothing has committed, and the write would be made again.
//!
//! The locks on foreign tables show a write. But a read through `postgres_fdw` can write too, if the table stands for a view
//! that calls a function. So that server must be read-only by its options, or else say that it has written nothing.

use tokio_postgres::error::SqlState;
use waypoint_machine::Answer;
use waypoint_place::outside::sql_error;

use super::server::Failure;
use super::session::Session;

/// A condition on a row of `pg_locks`. The third mode is that of `analyze`.
pub const IS_WRITE: &str =
    "mode not in ('AccessShareLock', 'RowShareLock', 'ShareUpdateExclusiveLock', 'SIReadLock')";
/// A condition on a row of `pg_locks`: it is that of a foreign table which is newer than the transaction's snapshot. The server
/// itself, like these two functions, always uses the newest catalog.
pub const IS_UNSEEN: &str = "case when relation >= 16384 and not exists (select from pg_class where oid = relation offset 0) \
    then case when pg_table_is_visible(relation) is not null \
        then (pg_identify_object('pg_class'::regclass, relation, 0)).type = 'foreign table' end end";
/// A condition on a row of `pg_foreign_table`.
pub const IS_SAFE_TO_READ: &str = "ftserver in (select pg_foreign_server.oid \
    from pg_foreign_server join pg_foreign_data_wrapper on pg_foreign_data_wrapper.oid = srvfdw \
    where fdwhandler::regproc::text !~ 'postgres_fdw_handler$' or exists (select from unnest(srvoptions) as it \
        where it ~ '^options=.*default_transaction_read_only=(on|true)( |$)'))";
/// The error of a commit has this in its message if it has run triggers, and a foreign server may have written.
pub const FOREIGN_AT_COMMIT: &str = "a trigger may have written to a foreign server";

/// Such a table has left the catalog, so nothing says what was done with it. The count may be an earlier transaction's.
pub const HAS_DROPPED: &str = "pg_stat_get_xact_tuples_deleted('pg_foreign_table'::regclass) > 0";

/// For each server that has been read and must be asked, the statements that do so. They return whether it has written nothing.
///
/// - Each user mapping has a connection of its own, so the answer covers the transaction only if the server has just one.
/// - No function can be called there, so our session is known by its `FETCH`, whose size is the random `$1`.
/// - A lock on a row gives a transaction an id too. Only the counters tell that from a write.
/// - A foreign table of that server's own may have passed a write on to a third.
const QUESTIONS: &str = "select array(select format( \
        'savepoint waypoint; \
        create foreign table pg_temp.waypoint_sessions (pid int, query text, backend_xid text) \
            server %1$I options (schema_name ''pg_catalog'', table_name ''pg_stat_activity'', fetch_size ''%3$s''); \
        create foreign table pg_temp.waypoint_settings (name text, setting text) \
            server %1$I options (schema_name ''pg_catalog'', table_name ''pg_settings''); \
        create foreign table pg_temp.waypoint_counts (n_tup_ins int8, n_tup_upd int8, n_tup_del int8) \
            server %1$I options (schema_name ''pg_catalog'', table_name ''pg_stat_xact_all_tables''); \
        create foreign table pg_temp.waypoint_locks (pid int, relation oid) \
            server %1$I options (schema_name ''pg_catalog'', table_name ''pg_locks''); \
        create foreign table pg_temp.waypoint_tables (ftrelid oid) \
            server %1$I options (schema_name ''pg_catalog'', table_name ''pg_foreign_table''); \
        select from pg_temp.waypoint_sessions limit 1; \
        with own as materialized (select pid, backend_xid from pg_temp.waypoint_sessions where query ~ ''^FETCH %3$s '') \
        select count(*) = 1 \
            and ((select bool_and(backend_xid is null) from own) \
                or exists (select from pg_temp.waypoint_settings where name = ''track_counts'' and setting = ''on'') \
                and not exists (select from pg_temp.waypoint_counts where n_tup_ins + n_tup_upd + n_tup_del > 0)) \
            and not exists (select from pg_temp.waypoint_locks join pg_temp.waypoint_tables on ftrelid = relation \
                where pid in (select pid from own) or not exists (table own)) \
            from %2$s.postgres_fdw_get_connections() where server_name = %1$L; \
        rollback to waypoint; release waypoint', \
        srvname, (select extnamespace::regnamespace from pg_extension where extname = 'postgres_fdw'), $1::int) \
    from (select distinct ftserver from pg_locks join pg_foreign_table on ftrelid = relation \
        where pid = pg_backend_pid() and not IS_SAFE_TO_READ) as used \
    join pg_foreign_server on pg_foreign_server.oid = ftserver), \
    not exists (select from pg_locks join pg_foreign_table on ftrelid = relation \
        where pid = pg_backend_pid() and ftserver not in (select oid from pg_foreign_server))";

pub fn write_refusal() -> Answer {
    let message = "the transaction is rolled back, because it has written to a foreign table, and another server's part \
        could commit twice: bind that server's database, and write to it there";
    sql_error(SqlState::FEATURE_NOT_SUPPORTED.code(), message)
}

pub fn doubt_refusal() -> Answer {
    let message = "the transaction is rolled back, because it has used a foreign table whose server may have written, and that \
        could commit twice. To write, bind that server's database. To read, have the administrator run \
        `alter server NAME options (add options '-c default_transaction_read_only=on')`";
    sql_error(SqlState::FEATURE_NOT_SUPPORTED.code(), message)
}

impl Session {
    /// Whether it is known that the transaction's reads have written nothing on any foreign server. If not, it must be rolled back.
    pub async fn are_foreign_reads_harmless(&self) -> Result<bool, Failure> {
        let asking = async {
            let questions = QUESTIONS.replace("IS_SAFE_TO_READ", IS_SAFE_TO_READ);
            let row = self.ask(&questions, &[&fastrand::i32(1 << 20..)]).await?;
            for question in row.try_get::<_, Vec<&str>>(0)? {
                if self.last_value(question).await?.as_deref() != Some("t") {
                    return Ok(false);
                }
            }
            Ok(row.try_get(1)?)
        };
        match asking.await {
            // The role lacks a right, or the database is read-only or older than version 14.
            Err(Failure::Refused(error)) if *error.code() != SqlState::QUERY_CANCELED => Ok(false),
            answer => answer,
        }
    }
}
