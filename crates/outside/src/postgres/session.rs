//! One connection to a database, with the statements that it has prepared.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Instant;

use futures_util::TryStreamExt;
use parking_lot::Mutex;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Row};
use waypoint_machine::{Answer, Problem, Statement};
use waypoint_place::outside::{Slot, SlotRow, Traits};

use super::server::Failure;
use super::values::{Parameter, Rows};

const PREPARED_MAX: usize = 256;
const PREPARED_SQL_BYTES_MAX: usize = 16 << 10;
const PARAMETERS_MAX: usize = i16::MAX as usize;

const BEGIN_OWN: &str =
    "begin isolation level read committed read write; set local synchronous_commit = on";
const END_TRANSACTIONS: &str = "select pg_terminate_backend(pid) from pg_stat_activity \
    where application_name = any($1) and usename = current_user";
/// The trigger of `schema.sql` knows the driver's statements by how they begin.
const FENCE: &str = "select waypoint.* from waypoint.fence($1, $2, $3, $4) as waypoint";

pub struct Session {
    pub client: Client,
    pub opened: Instant,
    /// By their text.
    prepared: Mutex<HashMap<String, Vec<Prepared>>>,
}

#[derive(Clone)]
struct Prepared {
    oids: Vec<u32>,
    statement: tokio_postgres::Statement,
    traits: Traits,
}

/// The `application_name` of a transaction that uses this slot.
pub fn tag(identity: u128, slot: &Slot) -> String {
    format!("waypoint {identity:032x} {}", slot.number)
}

impl Session {
    pub fn new(client: Client) -> Session {
        Session { client, opened: Instant::now(), prepared: Mutex::default() }
    }

    async fn prepare(&self, sql: &str, oids: Vec<u32>) -> Result<Prepared, Failure> {
        let find = |all: &Vec<Prepared>| all.iter().find(|it| it.oids == oids).cloned();
        if let Some(prepared) = self.prepared.lock().get(sql).and_then(find) {
            return Ok(prepared);
        }
        let types =
            Vec::from_iter(oids.iter().map(|oid| Type::from_oid(*oid).unwrap_or(Type::UNKNOWN)));
        let statement = self.client.prepare_typed(sql, &types).await?;
        let (prepared, mut all) =
            (Prepared { oids, statement, traits: Traits::of(sql) }, self.prepared.lock());
        if all.values().map(Vec::len).sum::<usize>() >= PREPARED_MAX {
            all.clear();
        }
        if sql.len() <= PREPARED_SQL_BYTES_MAX {
            all.entry(sql.to_owned()).or_default().push(prepared.clone());
        }
        Ok(prepared)
    }

    /// One of the driver's own statements.
    pub async fn own(&self, sql: &str) -> Result<tokio_postgres::Statement, Failure> {
        Ok(self.prepare(sql, Vec::new()).await?.statement)
    }

    pub async fn ask(&self, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Row, Failure> {
        Ok(self.client.query_one(&self.own(sql).await?, parameters).await?)
    }

    /// Creates the schema unless it exists, and checks that this role may use it.
    pub async fn install(&self) -> Result<(), Failure> {
        let (schema, check) = (include_str!("schema.sql"), "select waypoint.commits('')");
        let sql = format!("{BEGIN_OWN}; {schema}; commit; {check}");
        Ok(self.client.batch_execute(&sql).await?)
    }

    /// A frozen leader's transactions would keep their locks for ever, so they are ended first.
    pub async fn fence(&self, identity: u128, slots: &[Slot]) -> Result<Vec<SlotRow>, Failure> {
        let tags = Vec::from_iter(slots.iter().map(|slot| tag(identity, slot)));
        self.client.execute(END_TRANSACTIONS, &[&tags]).await?;
        self.install().await?;
        let numbers = Vec::from_iter(slots.iter().map(|slot| i32::from(slot.number)));
        let counts = Vec::from_iter(slots.iter().map(|slot| slot.count as i64));
        let (resource, epoch) =
            (&identity.to_be_bytes()[..], slots.first().map_or(0, |it| it.epoch as i64));
        self.client.batch_execute(BEGIN_OWN).await?;
        // Tagged, so that the next fence can end this one if its node freezes.
        self.client
            .execute("select set_config('application_name', $1, true)", &[&tags.first()])
            .await?;
        let rows = self.client.query(FENCE, &[&resource, &numbers, &epoch, &counts]).await?;
        self.client.batch_execute("commit").await?;
        let read = |row: Row| {
            let (number, epoch, count): (i32, i64, i64) =
                (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?);
            let slot = Slot { number: number as u16, epoch: epoch as u64, count: count as u64 };
            Ok(SlotRow { slot, receipt: row.try_get::<_, Vec<u8>>(3)?.into() })
        };
        rows.into_iter().map(read).collect()
    }

    /// Runs an agent's statement. Returns no answer, and leaves rows unread, if they come to over `bytes_max`.
    pub async fn perform(
        &self,
        statement: &Statement,
        bytes_max: usize,
    ) -> Result<(Option<Answer>, Traits), Failure> {
        let type_error =
            |message| Ok((Some(Answer::Error(Problem::TypeError, message)), Traits::default()));
        let given = statement.parameters.len();
        if given > PARAMETERS_MAX {
            return type_error(format!("a statement may have {PARAMETERS_MAX} parameters at most"));
        }
        let oids = statement.parameters.iter().map(|(oid, _)| *oid).collect();
        let Prepared { statement: prepared, traits, .. } =
            self.prepare(&statement.sql, oids).await?;
        if prepared.params().len() != given {
            return type_error(format!(
                "the statement has {} parameters, but was given {given}",
                prepared.params().len()
            ));
        }
        let parameters = statement.parameters.iter().map(|(_, text)| Parameter(text.as_deref()));
        let parameters = Vec::from_iter(parameters);
        if !statement.wants_rows {
            let count = self.client.execute_raw(&prepared, parameters).await?;
            return Ok((Some(Answer::Json(count.to_string())), traits));
        }
        let mut rows = match Rows::new(prepared.columns()) {
            Ok(rows) => rows,
            Err(message) => return type_error(message),
        };
        let mut stream = pin!(self.client.query_raw(&prepared, parameters).await?);
        while let Some(row) = stream.try_next().await? {
            if rows.size_bytes() + row.raw_size_bytes() > bytes_max {
                return Ok((None, traits));
            }
            rows.push(&row).map_err(|error| {
                Failure::Lost(format!("it has sent a malformed value: {error}"))
            })?;
        }
        Ok((Some(Answer::Json(rows.finish())), traits))
    }
}
