//! Creating the schema `waypoint`, which only the operator's commands do.

use super::server::Failure;
use super::session::{DURABLY, Session};

const SCHEMA: &str = include_str!("schema.sql");
/// PostgreSQL replicates no definitions, so a subscriber would stop for good at the first row of a table that it lacks.
const PUBLICATIONS: &str = "select pg_catalog.string_agg(pg_catalog.quote_ident(pubname), ', ') \
    from pg_catalog.pg_publication_tables where schemaname = 'waypoint' and tablename = 'slots'";

impl Session {
    /// Creates the schema unless it exists, and checks that this role may use it. A failure may leave a transaction open.
    pub async fn install(&self) -> Result<(), Failure> {
        if self.incarnation().await?.is_none() {
            self.client.batch_execute(&format!("begin; {DURABLY}; {SCHEMA}")).await?;
            if let Some(names) = self.last_value(PUBLICATIONS).await? {
                let role = self.last_value("rollback; select pg_catalog.quote_ident(current_user)");
                return Err(Failure::Lost(instructions(&names, &role.await?.unwrap_or_default())));
            }
            self.client.batch_execute("commit").await?;
        }
        Ok(self.client.batch_execute("select waypoint.commits('')").await?)
    }
}

fn instructions(publications: &str, role: &str) -> String {
    let sql = &SCHEMA[SCHEMA.find("do $install$").unwrap_or_default()..];
    format!(
        "the publication {publications} would include its table, and halt each subscriber that lacks it. Run this SQL on each \
        subscriber, and then in this database:\n\n{};\n\nThen run `grant usage on schema waypoint to {role}` in this database, and \
        repeat this command",
        sql.trim_end()
    )
}
