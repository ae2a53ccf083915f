//! Asking the server what a transaction has done, just before it commits. Its statements' words cannot tell, because
//! any of them may call a function or fire a trigger.

use std::sync::LazyLock;

use futures_util::future::join;
use tokio_postgres::{SimpleQueryMessage, SimpleQueryRow};

use super::foreign::{FOREIGN_AT_COMMIT, HAS_DROPPED, IS_SAFE_TO_READ, IS_UNSEEN, IS_WRITE};
use super::server::{Failure, Server};
use super::session::Session;

/// It changes with the definition, owner or rights of anything in `schema.sql`. The schema may hold users' objects too:
/// it is the default one of a role that is named `waypoint`.
const SCHEMA_VERSION: &str = "select concat(n.xmin, \
        array(select xmin from pg_class where relname = 'slots' and relnamespace = n.oid), \
        array(select xmin from pg_proc where proname in ('use_slot', 'fence', 'commits', 'refuse_agents') \
            and pronamespace = n.oid order by oid)) \
    from pg_namespace as n where nspname = 'waypoint'";

/// A commit has three kinds of effect: on local rows, on other servers, and notifications.
///
/// - Only the first gives the transaction an id.
/// - A foreign table stays locked until the commit, and `foreign.rs` refuses an effect there.
///   A wrapper with no handler, such as `dblink`'s, is used through functions, which leave no trace.
/// - `trace_notify` reports each notification, unless the transaction or a function hides such messages.
///
/// Predicate locks outlast their transaction, so they may be an earlier one's. Before version 15, a partition's copy of a user's
/// trigger is `tgisinternal`. A trigger that is newer than the snapshot cannot be seen at all, unless it is its table's first.
static INSPECTION: LazyLock<String> = LazyLock::new(|| {
    let writes = count_of_writes("to_regclass('waypoint.slots')");
    let definitions = count_of_writes(DEFINITIONS);
    format!(
        "with held as materialized (select relation, mode from pg_locks \
            where pid = pg_backend_pid() and locktype = 'relation' and mode <> 'SIReadLock') \
        select ({SCHEMA_VERSION}), \
            exists (select from held where relation = to_regclass('waypoint.slots')), \
            pg_current_xact_id_if_assigned() is not null \
            or may_write and (current_setting('client_min_messages') <> 'debug1' \
                or current_setting('trace_notify') <> 'on' \
                or exists (select from pg_foreign_data_wrapper where fdwhandler = 0) \
                or exists (select from pg_proc where oid >= {FIRST_USER_OID} \
                    and proconfig::text ~ 'client_min_messages|trace_notify')), \
            (select bool_or({IS_WRITE}) from held join pg_foreign_table on ftrelid = relation), \
            (select array[to_regclass('waypoint.slots')::int8, {writes}, {definitions}, {SCHEMA_MARKS}] from held \
                where has_triggers or relation >= {FIRST_USER_OID} and {IS_WRITE} \
                    and case current_setting('transaction_isolation') \
                        when 'read committed' then exists (select from pg_trigger where tgrelid = relation and tgdeferrable offset 0) \
                        else not exists (select from pg_class where oid = relation and not relhastriggers and xmax = '0' offset 0) end \
                limit 1), \
            {HAS_DROPPED}, \
            exists (select from held where {IS_UNSEEN}), \
            has_triggers \
        from (select current_setting('transaction_read_only') = 'off' as may_write, exists (select from held \
            where exists (select from pg_trigger where tgrelid = relation and tgdeferrable \
                and (not tgisinternal or tgfoid >= {FIRST_USER_OID}) offset 0)) as has_triggers offset 0) as settings"
    )
});
const FIRST_USER_OID: u32 = 16384;
/// The error of a commit has this in its message if a deferred trigger has touched the slots.
pub const TOUCHED_AT_COMMIT: &str = "a trigger has touched the schema waypoint";
/// The driver replaces these for its own statements. Setting the first resets the second.
const REPLACED: [&str; 4] = ["session_authorization", "role", "search_path", "lock_timeout"];

/// With another path, a user's function or operator could stand in for the catalog's.
pub const OWN_PATH: &str = "set local search_path = pg_catalog, pg_temp";
/// If SQL has prepared a statement with a name like those of tokio-postgres, this has a row for each prepared statement.
/// Only those that SQL has not made show their text.
const STATEMENTS: &str = "select case when not from_sql then statement end from pg_prepared_statements \
    where exists (select from pg_prepared_statements where from_sql and name ~ '^s[0-9]+$')";

pub enum Finding {
    /// The server says that the commit can have no effect.
    NoEffect,
    /// If the commit may run triggers, it has what must be sent just before that.
    Effect {
        before_triggers: Option<String>,
    },
    TouchedSlots,
    /// This transaction has changed the schema `waypoint`, or somebody else has since the session last looked.
    ChangedSchema,
    /// It has used a foreign table that was made after its snapshot.
    Unseen,
    ForeignWrite,
    /// It has read or dropped a foreign table, whose server may have written.
    ForeignDoubt,
}

/// A number that rises whenever the transaction writes to one of these tables.
fn count_of_writes(tables: &str) -> String {
    format!(
        "(select sum(pg_stat_get_xact_tuples_inserted(it) + pg_stat_get_xact_tuples_updated(it) \
            + pg_stat_get_xact_tuples_deleted(it))::int8 from unnest(array[{tables}]::regclass[]) as it)"
    )
}

/// A number that changes with the schema `waypoint` or its functions, even for a query whose snapshot is older: the old version
/// of a row gets an `xmax`, and `to_regproc`, which is null for an overloaded name, ignores snapshots.
const SCHEMA_MARKS: &str = "(select case when has_schema_privilege(n.oid, 'usage') then hashtextextended(concat(n.xmax, \
        array(select concat(xmax, ' ', to_regproc('waypoint.' || proname)::oid) from pg_proc \
            where proname in ('use_slot', 'fence', 'commits', 'refuse_agents') and pronamespace = n.oid order by oid)), 0) end \
    from pg_namespace as n where nspname = 'waypoint')";
const DEFINITIONS: &str = "'pg_proc', 'pg_namespace'";

/// Gives deferred triggers the transaction's own settings, and has the server check them afterwards: a commit runs its
/// triggers, and then the query of each cursor that outlasts it. SQL can raise an error only by failing, here in a cast.
fn before_triggers(
    settings: &SimpleQueryRow,
    [slots, writes, definitions, marks]: [i64; 4],
    may_read_foreign_tables: bool,
) -> String {
    let writes_then = count_of_writes(&slots.to_string());
    let definitions_then = count_of_writes(DEFINITIONS);
    let restore = |(index, name)| {
        let literal = settings.try_get(index).ok().flatten().unwrap_or("null");
        format!("; select pg_catalog.set_config('{name}', {literal}, true)")
    };
    format!(
        "declare waypoint no scroll cursor with hold for select case when {writes_then} > {writes} + 1 \
            or {definitions_then} > {definitions} and {SCHEMA_MARKS} is distinct from {marks} \
            or exists (select from pg_locks where pid = pg_backend_pid() and relation = {slots} \
                and mode not in ('RowExclusiveLock', 'AccessShareLock', 'SIReadLock')) \
            or exists (select from pg_class, unnest(array['select', 'insert', 'update']) as it \
                where oid = {slots} and not has_table_privilege(relowner, oid, it)) \
        then '{TOUCHED_AT_COMMIT}' \
        when {HAS_DROPPED} or exists (select from pg_locks left join pg_foreign_table on ftrelid = relation \
            where pid = pg_backend_pid() and case when ftrelid is null then {IS_UNSEEN} \
                else {IS_WRITE} or not ({may_read_foreign_tables} or {IS_SAFE_TO_READ}) end) \
        then '{FOREIGN_AT_COMMIT}' end::int{}",
        String::from_iter(REPLACED.iter().enumerate().map(restore))
    )
}

impl Session {
    /// This also takes back the settings that could harm the driver's own statements.
    pub async fn inspect(&self, server: &Server) -> Result<Finding, Failure> {
        let settings = REPLACED
            .map(|it| format!("pg_catalog.quote_literal(pg_catalog.current_setting('{it}'))"));
        let take_over = format!(
            "select {}; close all; reset session authorization; reset role; {}; set local jit = off; \
            {OWN_PATH}; {STATEMENTS}",
            settings.join(", "),
            server.timeouts()
        );
        let own = self.own_texts();
        let (messages, row) = join(
            self.client.simple_query(&self.hidden.replace_in(&take_over)),
            self.ask(&INSPECTION, &[]),
        )
        .await;
        let rows = Vec::from_iter(messages?.into_iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        }));
        let [settings, statements @ ..] = &rows[..] else { return Ok(Finding::TouchedSlots) };
        let genuine = Vec::from_iter(statements.iter().filter_map(|it| it.try_get(0).ok()?));
        if !statements.is_empty() && own.iter().any(|it| !genuine.contains(&it.as_str())) {
            return Ok(Finding::TouchedSlots);
        }
        let row = row?;
        let has_foreign_write: Option<bool> = row.try_get(3)?;
        Ok(if row.try_get(1)? {
            Finding::TouchedSlots
        } else if *self.schema_version.lock() != row.try_get(0)? {
            Finding::ChangedSchema
        } else if row.try_get(6)? {
            Finding::Unseen
        } else if has_foreign_write == Some(true) {
            Finding::ForeignWrite
        } else if row.try_get(5)?
            || has_foreign_write.is_some() && !self.are_foreign_reads_harmless().await?
        {
            Finding::ForeignDoubt
        } else if row.try_get(2)? || self.connection.may_have_notified() {
            let numbers = row.try_get::<_, Option<Vec<i64>>>(4)?.and_then(|it| it.try_into().ok());
            // Its own reads have been found harmless, and could not be told from a trigger's.
            let may_read = has_foreign_write.is_some() && !row.try_get::<_, bool>(7)?;
            let before_triggers = numbers.map(|it| {
                self.hidden.replace_in(&before_triggers(settings, it, may_read)).into_owned()
            });
            Finding::Effect { before_triggers }
        } else {
            Finding::NoEffect
        })
    }

    /// Fails if the role may not ask what transactions and fences need to.
    pub async fn try_out(&self, server: &Server) -> Result<(), Failure> {
        self.client.batch_execute("begin").await?;
        self.inspect(server).await?;
        self.client.batch_execute("rollback").await?;
        self.end_transactions(&[String::new()], Some(self.process)).await
    }

    pub fn knows_schema(&self) -> bool {
        self.schema_version.lock().is_some()
    }

    /// Between two transactions, looks at the schema `waypoint`. Returns whether it has changed since the last look.
    pub async fn look_at_schema(&self) -> Result<bool, Failure> {
        let sql = format!("{OWN_PATH}; {}", self.hidden.replace_in(SCHEMA_VERSION));
        let version = self.last_value(&sql).await?;
        Ok(std::mem::replace(&mut *self.schema_version.lock(), version.clone()) != version)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_version_of_the_schema_covers_all_its_functions_and_tables() {
        for creation in ["create or replace function waypoint.", "create table waypoint."] {
            for rest in include_str!("schema.sql").split(creation).skip(1) {
                let name = rest.split(['(', ' ']).next().unwrap();
                assert!(super::SCHEMA_VERSION.contains(&format!("'{name}'")), "{name}");
            }
        }
    }
}
