//! Honouring the *intents* that release 0.3 has left in a database. No later release writes one, but a database may be
//! bound again at any time, so this stays.
//!
//! That release committed writes to foreign servers. Those commit first, so after a failure in between, the slot says that
//! nothing has committed. An intent, which another connection had committed before, says that something may have.
//! A fence that finds an intent and an unused slot uses the slot itself, with a receipt that raises `InDoubt`. It need not if
//! the transaction is still open: that has not begun to commit, or it would have the lock on its slot, which the fence has.
//!
//! Intents are the receipts of a second set of rows in `waypoint.slots`. Each names its slot's epoch and count, and so lapses
//! once that slot is used or fenced.

use serde::Deserialize;
use waypoint_place::outside::{Slot, SlotRow};

use super::server::Failure;
use super::session::Session;

const SETTLE: &str = "select waypoint.use_slot($1, $2, $3, $4, $5, true)";
// These begin as all statements of a session that holds slots must, so that `activity.rs` finds it if its node freezes.
const BEGIN_READING: &str = "select waypoint.* from (select) as waypoint; savepoint reading";
const IS_OPEN: &str = "select waypoint.* from coalesce(pg_catalog.texteq(\
    pg_catalog.pg_xact_status($1::pg_catalog.text::pg_catalog.xid8), 'in progress'), false) as waypoint";
const UNDO_READING: &str = "select waypoint.* from (select) as waypoint; rollback to reading";

/// It is stored as a line of JSON, which the encoded receipt follows.
#[derive(Deserialize)]
struct Intent {
    epoch: u64,
    count: u64,
    /// The transaction's id, which means nothing to a database that has been restored since this run of the server.
    transaction: String,
    server_run: Vec<u8>,
}

fn resource_of_intents(identity: u128) -> Vec<u8> {
    [&identity.to_be_bytes()[..], b"intents"].concat()
}

impl Session {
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
}
