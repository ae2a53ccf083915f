//! Looking at the transactions of other sessions, and ending them. Each is known by its tag, unless its program has renamed it.

use std::sync::Arc;

use tokio_postgres::types::ToSql;

use super::inspection::OWN_PATH;
use super::server::{Failure, Server};
use super::session::Session;
use super::transaction::COMMIT;

/// The server raises an error for a session that this login may not end, such as that of the binding's earlier login.
/// Its own timeout ends that one.
const END_TRANSACTIONS: &str = "select pg_terminate_backend(pid) \
    from pg_stat_activity join pg_roles on pg_roles.oid = usesysid \
    where application_name = any($1) and pid = coalesce($2, pid) and pid <> pg_backend_pid() \
    and (pg_has_role(usesysid, 'usage') or pg_has_role('pg_signal_backend', 'usage')) \
    and (not rolsuper or current_setting('is_superuser')::boolean)";
/// Ending a commit that waits for a synchronous standby would show its rows at once.
const IS_NOT_COMMITTING: &str = "not (state = 'active' and query = $3)";
/// Its node has used or fenced a slot, and has frozen before it could send the commit. Or a deferred trigger waits for a lock.
const IS_STALLED_SLOT_HOLDER: &str = "(wait_event_type = 'Client' and starts_with(query, 'select waypoint.') \
    or wait_event_type = 'Lock' and query = $3) and state_change < now() - interval '500 ms'";
const ONE_SESSION: &str = "select from pg_stat_activity where application_name = $1 and pid = $2";
const IS_OVERDUE: &str = "state = 'active' and wait_event_type is distinct from 'Client' \
    and query_start < now() - current_setting('statement_timeout')::interval";
/// A commit that waits for a lock, a disk or a replica may be past its triggers.
const IS_AT_WORK: &str = "coalesce(wait_event_type, '') not in ('IO', 'IPC', 'Lock', 'LWLock')";

/// Ends a transaction whose run is dropped, if a fence would not know it by its tag.
pub struct Watchdog<'a>(pub Option<(&'a Arc<Server>, &'a Session)>);

impl Drop for Watchdog<'_> {
    fn drop(&mut self) {
        let Some((server, session)) = self.0 else { return };
        let Some(name) = session.connection.foreign_name() else { return };
        let (server, process) = (server.clone(), session.process);
        tokio::spawn(async move {
            let other = Session::open(&server).await?;
            server.in_time(other.end_transactions(&[name], Some(process))).await
        });
    }
}

impl Session {
    /// With a `process`, only if it is that server process's.
    pub async fn end_transactions(
        &self,
        tags: &[String],
        process: Option<i32>,
    ) -> Result<(), Failure> {
        let sql = format!("{END_TRANSACTIONS} and {IS_NOT_COMMITTING}");
        self.count_as_login(&sql, &[&tags, &process, &COMMIT]).await.map(drop)
    }

    /// Ends only those that would keep a fence from locking their slots. The server applies no timeout to a commit's triggers.
    pub async fn end_stalled_slot_holders(&self, tags: &[String]) -> Result<(), Failure> {
        let sql = format!(
            "{END_TRANSACTIONS} and ({IS_STALLED_SLOT_HOLDER} or query = $3 and {IS_OVERDUE} and {IS_AT_WORK})"
        );
        self.count_as_login(&sql, &[&tags, &None::<i32>, &COMMIT]).await.map(drop)
    }

    /// Whether the server has been at work on one statement of that transaction for longer than the binding's timeout.
    pub async fn is_overdue(&self, tag: &str, process: i32) -> Result<bool, Failure> {
        let sql = format!("{ONE_SESSION} and {IS_OVERDUE}");
        Ok(self.count_as_login(&sql, &[&tag, &process]).await? > 0)
    }

    pub async fn waits_for_a_lock(&self, process: i32) -> Result<bool, Failure> {
        let sql = "select from pg_stat_activity where pid = $1 and wait_event_type = 'Lock'";
        Ok(self.count_as_login(sql, &[&process]).await? > 0)
    }

    /// Cancels an overdue commit, if it is at work.
    pub async fn cancel_triggers(&self, tag: &str, process: i32) -> Result<(), Failure> {
        let sql = format!(
            "select pg_cancel_backend($2) where exists ({ONE_SESSION} and {IS_OVERDUE} and {IS_AT_WORK})"
        );
        self.count_as_login(&sql, &[&tag, &process]).await.map(drop)
    }

    /// A session belongs to its login. A group role that the login switches to has no rights over it.
    async fn count_as_login(
        &self,
        sql: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<u64, Failure> {
        let begin =
            format!("begin isolation level read committed; set local role none; {OWN_PATH}");
        self.client.batch_execute(&begin).await?;
        let count = self.client.execute(&*self.hidden.replace_in(sql), parameters).await?;
        self.client.batch_execute("rollback").await?;
        Ok(count)
    }
}
