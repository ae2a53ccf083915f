//! Refusing to commit a write on a foreign server.
//!
//! Such a server commits just before the database does, with no two-phase commit. After a failure between the two, the slot
//! says that nothing has committed, and the write would be made again.
//!
//! The locks on foreign tables show a write. But a read through `postgres_fdw` can write too, if the table stands for a view
//! that calls a function. So that server is asked what the transaction has done there. If it cannot be
//! asked, it must be read-only by its options.

use std::time::{Duration, Instant};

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

/// For each server of `postgres_fdw` that has been read: its name as an identifier and as a literal, and whether it is read-only
/// by its options. The name is null if the server has been dropped. Then comes the extension's schema.
const SERVERS: &str = "select quote_ident(srvname), quote_literal(srvname), IS_SAFE_TO_READ, \
        (select extnamespace::regnamespace::text from pg_extension where extname = 'postgres_fdw') \
    from (select distinct ftserver from pg_locks join pg_foreign_table on ftrelid = relation where pid = pg_backend_pid()) as used \
    left join pg_foreign_server on pg_foreign_server.oid = ftserver \
    left join pg_foreign_data_wrapper on pg_foreign_data_wrapper.oid = srvfdw \
    where fdwhandler::regproc::text ~ 'postgres_fdw_handler$' or not IS_SAFE_TO_READ";

/// The other server's catalogs that the questions read, with their columns. Each is called `waypoint_NAME` here, for `pg_NAME` there.
const CATALOGS: [(&str, &str); 10] = [
    ("stat_activity", "pid int, query text, backend_xid text"),
    ("settings", "name text, setting text"),
    ("stat_xact_all_tables", "n_tup_ins int8, n_tup_upd int8, n_tup_del int8"),
    ("locks", "pid int, relation oid"),
    ("foreign_table", "ftrelid oid, ftserver oid"),
    ("foreign_server", "oid oid, srvfdw oid, srvoptions text[]"),
    ("foreign_data_wrapper", "oid oid, fdwhandler oid"),
    ("class", "oid oid, relkind text"),
    ("rewrite", "ev_class oid, ev_type text, ev_action text"),
    ("proc", "oid oid, proname text, prorettype oid, prosrc text"),
];
const PG_NOTIFY_OID: u32 = 3036;
const TRIGGER_OID: u32 = 2279;
/// A function's text without its comments and literals.
const CODE: &str =
    r"regexp_replace(prosrc, $$--[^\n]*|/\*([^*]|\*+[^*/])*\*+/|'[^']*'$$, ' ', 'g')";
/// For so long a session does not ask a server again on which no read could have an effect. Asking writes to the catalogs.
const TRUST_TIME: Duration = Duration::from_secs(10);

/// The questions for one server. No function can be called there, so our session is known by its `FETCH`, whose size is random.
struct Questions {
    /// It begins the savepoint `waypoint`, and returns whether the transaction has written nothing there.
    about_writes: String,
    /// It follows the first, and returns whether no view that the transaction has read there leads to a notification.
    about_notifications: String,
    /// It follows both, and returns whether no read there at all could write or notify.
    about_any_read: String,
}

impl Questions {
    /// - Each user mapping has a connection of its own, so an answer covers the transaction only if the server has just one.
    /// - A lock on a row gives a transaction an id too. Only the counters tell that from a write.
    /// - A foreign table of that server's own may have passed a write on to a third.
    fn new(server: &str, literal: &str, is_read_only: bool, schema: &str) -> Questions {
        let size = fastrand::i32(1 << 20..);
        let tables = String::from_iter(CATALOGS.map(|(name, columns)| {
            format!(
                "create foreign table pg_temp.waypoint_{name} ({columns}) server {server} \
                options (schema_name 'pg_catalog', table_name 'pg_{name}', fetch_size '{size}'); "
            )
        }));
        let own = format!(
            "own as materialized (select pid, backend_xid from waypoint_stat_activity where query ~ '^FETCH {size} ')"
        );
        let is_on = |name| {
            format!(
                "exists (select from waypoint_settings where name = '{name}' and setting = 'on')"
            )
        };
        let (is_counting, is_really_read_only) =
            (is_on("track_counts"), is_on("transaction_read_only"));
        let is_safe_there = IS_SAFE_TO_READ.replace("pg_foreign_", "waypoint_foreign_").replace(
            "fdwhandler::regproc::text",
            "(select proname from waypoint_proc where oid = fdwhandler)",
        );
        let has_one_connection = match is_read_only {
            true => "true".to_owned(),
            false => format!(
                "(select count(*) = 1 from {schema}.postgres_fdw_get_connections() where server_name = {literal})"
            ),
        };
        let about_writes = format!(
            "savepoint waypoint; {tables} select from waypoint_stat_activity limit 1; with {own} \
            select {has_one_connection} \
                and ((select bool_and(backend_xid is null) from own) or {is_really_read_only} or {is_counting} \
                    and not exists (select from waypoint_stat_xact_all_tables where n_tup_ins + n_tup_upd + n_tup_del > 0)) \
                and not exists (select from waypoint_locks join waypoint_foreign_table on ftrelid = relation \
                    where (pid in (select pid from own) or not exists (table own)) \
                        and not ({is_read_only} and {is_really_read_only} and {is_safe_there}))"
        );
        let about_notifications = format!(
            "with recursive {own}, \
            functions as materialized (select oid, lower(proname) as name, count(*) over (partition by lower(proname)) as namesakes, \
                case when oid >= 16384 then {CODE} end as code from waypoint_proc), \
            called (oid) as ( \
                select (regexp_matches(ev_action, 'funcid (\\d+)', 'g'))[1]::oid from waypoint_rewrite \
                    where ev_type = '1' and ev_class = any(array(select oid from waypoint_class where relkind = 'v' and oid = any(array( \
                        select relation from waypoint_locks where pid in (select pid from own) and relation >= 16384)))) \
                union select callee.oid from called join functions as caller using (oid) \
                    cross join regexp_matches(caller.code, '(\\w+)\"?\\s*\\(', 'g') as word \
                    join functions as callee on callee.name = lower(word[1]) and callee.namesakes = 1) \
            select not exists (select from called left join functions using (oid) where oid = {PG_NOTIFY_OID} \
                or code ~* '(^|;|\\m(begin|then|else|loop)\\M)\\s*notify\\s+[\\w\"]')"
        );
        let about_any_read = format!(
            "select {is_really_read_only} and not exists (select from waypoint_foreign_table where not {is_safe_there}) \
                and not exists (select from waypoint_rewrite where ev_type = '1' and ev_class >= 16384 and ev_action like '%funcid {PG_NOTIFY_OID} %') \
                and not exists (select from waypoint_proc where oid >= 16384 and prorettype <> {TRIGGER_OID} and prosrc ilike '%notify%')"
        );
        Questions { about_writes, about_notifications, about_any_read }
    }
}

pub fn write_refusal() -> Answer {
    let message = "the transaction is rolled back, because it has written to a foreign table, and another server's part \
        could commit twice: bind that server's database, and write to it there";
    sql_error(SqlState::FEATURE_NOT_SUPPORTED.code(), message)
}

pub fn doubt_refusal() -> Answer {
    let message = "the transaction is rolled back, because it has used a foreign table whose server may have written or \
        notified, and that could commit twice. For an effect, bind that server's database. To read, have the administrator run \
        `alter server NAME options (add options '-c default_transaction_read_only=on')`, also for that server's own foreign servers";
    sql_error(SqlState::FEATURE_NOT_SUPPORTED.code(), message)
}

impl Session {
    /// Whether it is known that the transaction's reads have had no effect on any foreign server. If not, it must be rolled back.
    pub async fn are_foreign_reads_harmless(&self) -> Result<bool, Failure> {
        let servers = self.own(&SERVERS.replace("IS_SAFE_TO_READ", IS_SAFE_TO_READ)).await?;
        for row in self.client.query(&servers, &[]).await? {
            let (Some(server), Some(schema)) = (row.try_get(0)?, row.try_get(3)?) else {
                return Ok(false);
            };
            let is_read_only = row.try_get(2)?;
            let is_trusted = |since: &Instant| since.elapsed() < TRUST_TIME;
            if is_read_only && self.inert_servers.lock().get(server).is_some_and(is_trusted) {
                continue;
            }
            let questions = Questions::new(server, row.try_get(1)?, is_read_only, schema);
            let verdict = match self.verdict(&questions.about_writes).await? {
                Some(true) => self.verdict(&questions.about_notifications).await?,
                None if !is_read_only => Some(false),
                other => other,
            };
            if verdict == Some(false) {
                return Ok(false);
            }
            if is_read_only
                && verdict.is_some()
                && self.verdict(&questions.about_any_read).await? == Some(true)
            {
                self.inert_servers.lock().insert(server.to_owned(), Instant::now());
            }
            self.client.batch_execute("rollback to waypoint; release waypoint").await?;
        }
        Ok(true)
    }

    /// `None` if the role lacks a right, or the database is read-only or older than version 14.
    async fn verdict(&self, question: &str) -> Result<Option<bool>, Failure> {
        match self.last_value(question).await {
            Err(Failure::Refused(error)) if *error.code() != SqlState::QUERY_CANCELED => Ok(None),
            answer => Ok(Some(answer?.as_deref() == Some("t"))),
        }
    }
}
