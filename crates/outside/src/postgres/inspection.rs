//! Asking the server what a transaction has done, just before it commits. Its statements' words cannot tell, because
//! any of them may call a function or fire a trigger.

use std::sync::LazyLock;

use futures_util::future::join;
use tokio_postgres::SimpleQueryMessage;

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
/// - A foreign table stays locked until the commit. Even reading one may write, if it is a view on the other server.
///   A wrapper with no handler, such as `dblink`'s, is used through functions, which leave no trace.
/// - `trace_notify` reports each notification, unless the transaction or a function hides such messages.
///
/// Predicate locks outlast their transaction, so they may be an earlier one's.
static INSPECTION: LazyLock<String> = LazyLock::new(|| {
    format!(
        "with held as materialized (select relation, mode from pg_locks \
            where pid = pg_backend_pid() and locktype = 'relation' and mode <> 'SIReadLock') \
        select ({SCHEMA_VERSION}), \
            exists (select from held where relation = to_regclass('waypoint.slots')), \
            pg_current_xact_id_if_assigned() is not null \
            or exists (select from held join pg_foreign_table on ftrelid = relation \
                where mode <> 'AccessShareLock' or may_write) \
            or may_write and (current_setting('client_min_messages') <> 'debug1' \
                or current_setting('trace_notify') <> 'on' \
                or exists (select from pg_foreign_data_wrapper where fdwhandler = 0) \
                or exists (select from pg_proc where oid >= {FIRST_USER_OID} \
                    and proconfig::text ~ 'client_min_messages|trace_notify')) \
        from (select current_setting('transaction_read_only') = 'off' as may_write) as settings"
    )
});
const FIRST_USER_OID: u32 = 16384;

/// With another path, a user's function or operator could stand in for the catalog's.
pub const OWN_PATH: &str = "set local search_path = pg_catalog, pg_temp";
/// tokio-postgres gives its statements such names.
const FORGED_STATEMENTS: &str =
    "select from pg_prepared_statements where from_sql and name ~ '^s[0-9]+$'";

pub enum Finding {
    /// The server says that the commit can have no effect.
    NoEffect,
    Effect,
    TouchedSlots,
    /// This transaction has changed the schema `waypoint`, or somebody else has since the session last looked.
    ChangedSchema,
}

impl Session {
    /// Does the work that was deferred to the commit, where no timeout would apply to it, and takes back the settings
    /// that could harm the driver's own statements.
    pub async fn inspect(&self, server: &Server) -> Result<Finding, Failure> {
        let finish = format!(
            "set constraints all immediate; close all; reset session authorization; reset role; {}; {OWN_PATH}; {FORGED_STATEMENTS}",
            server.timeouts()
        );
        let (finished, row) =
            join(self.client.simple_query(&finish), self.ask(&INSPECTION, &[])).await;
        let is_forged = finished?.iter().any(|it| matches!(it, SimpleQueryMessage::Row(_)));
        if is_forged {
            return Ok(Finding::TouchedSlots);
        }
        let row = row?;
        Ok(if row.try_get(1)? {
            Finding::TouchedSlots
        } else if *self.schema_version.lock() != row.try_get(0)? {
            Finding::ChangedSchema
        } else if row.try_get(2)? || self.connection.may_have_notified() {
            Finding::Effect
        } else {
            Finding::NoEffect
        })
    }

    pub fn knows_schema(&self) -> bool {
        self.schema_version.lock().is_some()
    }

    /// Between two transactions, looks at the schema `waypoint`. Returns whether it has changed since the last look.
    pub async fn look_at_schema(&self) -> Result<bool, Failure> {
        let version = self.last_value(&format!("{OWN_PATH}; {SCHEMA_VERSION}")).await?;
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
