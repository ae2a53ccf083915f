//! Reading tables for outside clients and for agents at other places.
//!
//! A read is first tried inline, in the place's turn. If it would scan too much, it runs on a worker
//! thread against a copy of the tables, and takes effect at the time of that copy. Its answer is held
//! until a later record commits. That proves that everything it read was committed, and that this
//! replica was still the leader.

use waypoint_machine::{Answer, TableOperation};

use super::Leader;
use super::command::{CommandResult, answered};
use super::draft::Held;
use crate::command::{Rejection, Reply, Ticket};
use crate::home::Verdict;
use crate::ids::{Name, PlaceId};
use crate::letter::Letter;
use crate::long::{RemoteScan, Work};
use crate::message::{Body, Cargo, CargoKind, Message};
use crate::record::Change;
use crate::resident::Wakeup;
use crate::tables::{QUICK_SCAN_BYTES_MAX, Transaction, is_write};

/// Further long scans are rejected, and their senders try again.
const LONG_SCANS_AT_ONCE_MAX: usize = 4;

impl Leader {
    /// Whether the operations only read, from a table that this place has and can serve.
    pub(super) fn can_read(&self, at: PlaceId, name: &str, operations: &[TableOperation]) -> bool {
        let state = self.draft.state();
        at == state.id
            && !state.lifecycle.is_frozen()
            && self.draft.tables().exists(name)
            && !operations.iter().any(is_write)
    }

    /// Gives `None` if the reply is to come later.
    pub(super) fn read(
        &mut self,
        ticket: Ticket,
        name: Name,
        operations: Vec<TableOperation>,
    ) -> Option<CommandResult> {
        let tables = self.draft.tables();
        if let Some(answers) =
            Transaction::new(tables).perform_all(&name, &operations, QUICK_SCAN_BYTES_MAX)
        {
            return Some(answered(answers));
        }
        let work = Work::Read { ticket, tables: tables.clone(), name, operations };
        (!self.start_scan(work)).then_some(Err(Rejection::Busy))
    }

    pub(super) fn finish_read(&mut self, ticket: Ticket, answers: Vec<Answer>) {
        self.long_scans -= 1;
        self.draft.hold(Held::Reply(ticket, answered(answers).unwrap_or_else(Reply::Rejected)));
    }

    /// Returns whether the offer contains a long scan, and so must not be decided yet. Every replica
    /// performs a short scan itself. A long scan runs once, on a worker thread, and only its answer is
    /// replicated.
    pub(super) fn put_off_long_scan(&mut self, offer: &Message) -> bool {
        let Body::Offer { cargo: Cargo::Letter(letter), .. } = &offer.body else { return false };
        let Letter::TableCall { reply_to, table, operation, .. } = &**letter else { return false };
        let tables = self.draft.tables();
        let is_long = matches!(operation, TableOperation::Scan { .. })
            && offer.to == self.draft.state().id
            && Transaction::new(tables)
                .perform_within(table, operation, QUICK_SCAN_BYTES_MAX)
                .is_none();
        if is_long {
            let (table, operation) = (table.clone(), operation.clone());
            let call = Box::new(RemoteScan {
                offer: offer.clone(),
                reply_to: *reply_to,
                table,
                operation,
            });
            if self.start_scan(Work::RemoteScan { call, tables: tables.clone() }) {
                self.scanned_offers.insert((offer.from, offer.sequence));
            }
        }
        is_long
    }

    pub(super) fn finish_remote_scan(&mut self, call: RemoteScan, answer: Answer) {
        let RemoteScan { offer, reply_to, .. } = call;
        self.long_scans -= 1;
        self.scanned_offers.remove(&(offer.from, offer.sequence));
        if let Body::Offer { floor, cargo: Cargo::Letter(ref call) } = offer.body
            && self.is_undecided(&offer)
        {
            self.record_verdict(&offer, floor, CargoKind::Letter, Verdict::Accepted);
            let letter = Letter::Wakeup {
                resident: reply_to.resident,
                owner: call.owner().into(),
                wakeup: Wakeup::Answer(answer),
            };
            self.draft.change(Change::Mail { to: reply_to.place, letter: Box::new(letter) });
        }
    }

    /// Starts a long scan, and returns whether there was room for it.
    fn start_scan(&mut self, work: Work) -> bool {
        let has_room = self.long_scans < LONG_SCANS_AT_ONCE_MAX;
        if has_room {
            self.long_scans += 1;
            self.run_elsewhere(work);
        }
        has_room
    }
}
