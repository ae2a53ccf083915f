//! Fencing a place's slots, and checking that the database has not gone back. `place/src/leader/outside/slots.rs` has the protocol.

use tokio_postgres::Row;
use waypoint_place::Baseline;
use waypoint_place::outside::{Slot, SlotRow};

use super::server::Failure;
use super::session::{DURABLY, Session, tag};

/// It changes if another server answers, if the server restarts, or if the database or the table of slots is made anew.
/// It is null if there is no such table. No setting of a session affects it.
macro_rules! incarnation {
    () => {
        "pg_catalog.byteacat(pg_catalog.timestamptz_send(pg_catalog.pg_postmaster_start_time()), \
        pg_catalog.textsend(pg_catalog.pg_relation_filepath(pg_catalog.to_regclass('waypoint.slots'))))"
    };
}

// The trigger of `schema.sql`, and `activity.rs`, know these statements by how they begin.
const INCARNATION: &str = concat!("select waypoint.* from ", incarnation!(), " as waypoint");
const STANDING: &str = concat!("select waypoint.commits($1), ", incarnation!());
/// A restore may have replaced the tables while the transaction waited for their locks. No slot then has its epoch.
pub const USE_SLOT: &str = concat!(
    "select waypoint.use_slot($1, $2, case when pg_catalog.byteaeq($6, ",
    incarnation!(),
    ") then $3::bigint end, $4, $5, true)"
);
const FENCE: &str = "select waypoint.* from waypoint.fence($1, $2, $3, $4) as waypoint";
const NO_SCHEMA: &str = "the database lacks the schema `waypoint`. Unless its dump is still to be loaded, \
    `waypoint resource resume` creates the schema";

/// See [`Task::Fence`](waypoint_place::Task::Fence).
pub struct Fence<'a> {
    pub identity: u128,
    pub slots: &'a [Slot],
    pub may_create: bool,
    pub is_resumed: bool,
    pub baseline: &'a Baseline,
}

impl Session {
    /// Ending a session in the middle of its commit would show its rows before a synchronous standby has them. So the slots'
    /// transactions are ended only once the new epoch has committed, when none of them can commit any more.
    pub async fn fence(
        &self,
        Fence { identity, slots, may_create, is_resumed, baseline }: Fence<'_>,
    ) -> Result<Vec<SlotRow>, Failure> {
        let tags = Vec::from_iter(slots.iter().map(|slot| tag(identity, slot)));
        self.end_stalled_slot_holders(&tags).await?;
        if is_resumed {
            self.install().await?;
        } else if self.incarnation().await?.is_none() {
            if may_create {
                return Err(Failure::Lost(NO_SCHEMA.to_owned()));
            }
            let missing = |it: &Slot| SlotRow {
                slot: Slot { number: it.number, epoch: 0, count: 0 },
                ..SlotRow::default()
            };
            return Ok(slots.iter().map(missing).collect());
        }
        // Even reading needs a fence, so a role that is read-only by default must get one. An epoch is not data: no dump needs it.
        self.client.batch_execute(&format!("begin read write; {DURABLY}")).await?;
        // Tagged, so that the next fence can end this one if its node freezes.
        self.client
            .execute("select set_config('application_name', $1, true)", &[&tags.first()])
            .await?;
        // The role may have no other way to read them.
        let resource = identity.to_be_bytes();
        let rows = self.raise_epochs(&resource, slots, 0).await?;
        if !may_create && rows.iter().any(|row| row.slot.epoch == 0) {
            self.client.batch_execute("rollback").await?;
            return Ok(rows);
        }
        let epoch = slots.first().map_or(0, |it| it.epoch);
        self.settle_intents(identity, &rows, epoch).await?;
        let rows = self.raise_epochs(&resource, slots, epoch).await?;
        baseline.note_incarnation(&self.incarnation().await?.unwrap_or_default());
        self.client.batch_execute("commit").await?;
        // Otherwise the transactions are a later leader's.
        if rows.iter().all(|row| row.slot.epoch == epoch) {
            self.end_transactions(&tags, None).await?;
        }
        Ok(rows)
    }

    pub async fn incarnation(&self) -> Result<Option<Vec<u8>>, Failure> {
        Ok(self.ask(INCARNATION, &[]).await?.try_get(0)?)
    }

    pub(super) async fn raise_epochs(
        &self,
        resource: &[u8],
        slots: &[Slot],
        epoch: u64,
    ) -> Result<Vec<SlotRow>, Failure> {
        let numbers = Vec::from_iter(slots.iter().map(|slot| i32::from(slot.number)));
        let counts = Vec::from_iter(slots.iter().map(|slot| slot.count as i64));
        let epoch = epoch as i64;
        let rows = self.client.query(FENCE, &[&resource, &numbers, &epoch, &counts]).await?;
        let read = |row: Row| {
            let (number, epoch, count): (i32, i64, i64) =
                (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?);
            let slot = Slot { number: number as u16, epoch: epoch as u64, count: count as u64 };
            Ok(SlotRow { slot, receipt: row.try_get::<_, Vec<u8>>(3)?.into() })
        };
        rows.into_iter().map(read).collect()
    }

    /// Fails, and makes the baseline void, unless the database meets it.
    pub async fn check_baseline(&self, identity: u128, baseline: &Baseline) -> Result<(), Failure> {
        let expected = baseline.commits();
        let row = self.ask(STANDING, &[&&identity.to_be_bytes()[..]]).await?;
        baseline.note_incarnation(row.try_get(1)?);
        if (row.try_get::<_, i64>(0)? as u64) < expected {
            baseline.void();
        }
        match baseline.is_void() {
            true => Err(Failure::Lost("the database has changed, and is being checked".to_owned())),
            false => Ok(()),
        }
    }
}
