//! Keeping a write to a foreign server from being repeated.
//!
//! A foreign server commits just before the database does, with no two-phase commit. If the commit fails between the two, its
//! slot says that nothing has committed. So such a commit is preceded by an *intent*, which another connection commits.
//! A fence that finds an intent and an unused slot uses the slot itself, with a receipt that raises `InDoubt`. It need not if
//! the transaction is still open: that has not begun to commit, or it would have the lock on its slot, which the fence has.
//!
//! Intents are the receipts of a second set of rows in `waypoint.slots`, so they need no further rights. Each names its slot's
//! epoch and count, and so lapses once that slot is used or fenced.

use serde::{Deserialize, Serialize};
use tokio_postgres::error::DbError;
use waypoint_place::outside::{Receipt, Slot, SlotRow};

use super::crashes::SERVER_RUN;
use super::inspection::Effect;
use super::server::Failure;
use super::session::{DURABLY, Session};
use super::transaction::is_raised;

/// The classes of SQLSTATE that can come at any moment: connections, resources, limits, operators, the system, wrappers and bugs.
const FAULTS: [&str; 7] = ["08", "53", "54", "57", "58", "HV", "XX"];

pub const TRANSACTION_ID: &str = "select pg_catalog.pg_current_xact_id()";
/// It fails if a later epoch has had an intent.
const WRITE: &str = "select waypoint.use_slot($1, $2, $3, count, $4, true) \
    from waypoint.fence($1, array[$2::integer], $3, '{}')";
const SETTLE: &str = "select waypoint.use_slot($1, $2, $3, $4, $5, true)";
// These begin as all statements of a session that holds slots must, so that `activity.rs` finds it if its node freezes.
const BEGIN_READING: &str = "select waypoint.* from (select) as waypoint; savepoint reading";
const IS_OPEN: &str = "select waypoint.* from coalesce(pg_catalog.texteq(\
    pg_catalog.pg_xact_status($1::pg_catalog.text::pg_catalog.xid8), 'in progress'), false) as waypoint";
const UNDO_READING: &str = "select waypoint.* from (select) as waypoint; rollback to reading";

/// It is stored as a line of JSON, which the encoded receipt follows.
#[derive(Serialize, Deserialize)]
struct Intent {
    epoch: u64,
    count: u64,
    /// The transaction's id, which means nothing to a database that has been restored since this run of the server.
    transaction: String,
    server_run: Vec<u8>,
}

/// What a slot's intent is to say.
pub struct Doubt {
    pub transaction: String,
    /// The one that raises `InDoubt`.
    pub receipt: Receipt,
}

/// Whether a commit that has failed so may have been made by a foreign server. Those commit after the triggers, but before
/// the database's last check for conflicts, and before it locks the queue of notifications.
pub fn may_be_half_done(effect: &Effect, error: &DbError, has_notified: bool) -> bool {
    let (code, routine) = (error.code().code(), error.routine().unwrap_or_default());
    !is_raised(error)
        && (FAULTS.iter().any(|class| code.starts_with(class))
            || routine == "PreCommit_CheckForSerializationFailure"
            || has_notified && matches!(code, "55P03" | "40P01")
            || effect.foreign_servers > 1 && routine.starts_with("pgfdw_"))
}

fn resource_of_intents(identity: u128) -> Vec<u8> {
    [&identity.to_be_bytes()[..], b"intents"].concat()
}

impl Session {
    pub async fn write_intent(
        &self,
        identity: u128,
        slot: Slot,
        doubt: Option<Doubt>,
    ) -> Result<(), Failure> {
        let mut encoded = Vec::new();
        if let Some(Doubt { transaction, receipt }) = doubt {
            let server_run = self.server_run().await?;
            let intent = Intent { epoch: slot.epoch, count: slot.count, transaction, server_run };
            let line = serde_json::to_vec(&intent).expect("it is plain data");
            encoded = [line, receipt.encode()].join(&b'\n');
        }
        let (resource, number) = (resource_of_intents(identity), i32::from(slot.number));
        self.client.batch_execute(&format!("begin; {DURABLY}")).await?;
        self.client.execute(WRITE, &[&resource, &number, &(slot.epoch as i64), &encoded]).await?;
        Ok(self.client.batch_execute("commit").await?)
    }

    /// A fence to `epoch` calls this once it has locked these rows, and before it raises their epochs.
    pub async fn settle_intents(
        &self,
        identity: u128,
        rows: &[SlotRow],
        epoch: u64,
    ) -> Result<(), Failure> {
        let slots = rows.iter().map(|row| row.slot).filter(|it| (1..epoch).contains(&it.epoch));
        let slots = Vec::from_iter(slots);
        if slots.is_empty() {
            return Ok(());
        }
        // Reading creates the rows that are missing.
        let unwritten = Vec::from_iter(slots.iter().map(|it| Slot { count: 0, ..*it }));
        self.client.batch_execute(BEGIN_READING).await?;
        let stored = self.raise_epochs(&resource_of_intents(identity), &unwritten, 0).await?;
        self.client.batch_execute(UNDO_READING).await?;
        for row in stored {
            let mut parts = row.receipt.splitn(2, |byte| *byte == b'\n');
            let intent = parts.next().and_then(|it| serde_json::from_slice(it).ok());
            let Some((Intent { epoch, count, transaction, server_run }, receipt)) =
                intent.zip(parts.next())
            else {
                continue;
            };
            let number = row.slot.number;
            if slots.contains(&Slot { number, epoch, count })
                && !(server_run == self.server_run().await?
                    && self.ask(IS_OPEN, &[&transaction]).await?.try_get(0)?)
            {
                let (resource, number) = (&identity.to_be_bytes()[..], i32::from(number));
                let (epoch, count) = (epoch as i64, count as i64);
                self.client
                    .execute(SETTLE, &[&resource, &number, &epoch, &count, &receipt])
                    .await?;
            }
        }
        Ok(())
    }

    pub(super) async fn server_run(&self) -> Result<Vec<u8>, Failure> {
        Ok(self.ask(SERVER_RUN, &[]).await?.try_get(0)?)
    }
}
