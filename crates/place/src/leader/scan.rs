//! Reading tables for outside clients and for agents at other places.
//!
//! A read is first tried inline, in the place's turn. If it would scan too much, it runs on a worker
//! thread against a copy of the tables, and takes effect at the time of that copy. Its answer is held
//! until a later record commits. That proves that everything it read was committed, and that this
//! replica was still the leader.
//!
//! A dump may be larger than any one reply. The leader keeps a *snapshot* of the table for it, which is
//! cheap, and gives out its rows a page at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_machine::{Answer, TableOperation};

use super::Leader;
use super::command::{CommandResult, answered, own};
use super::fair::Tenant;
use super::rest::HEAVY_ANSWER_BYTES_MIN;
use crate::agent::post::Address;
use crate::agent::resident::Wakeup;
use crate::command::{Rejection, Reply, RowCursor, Ticket};
use crate::handoff::letter::Letter;
use crate::handoff::message::{Body, Cargo, CargoKind, Message};
use crate::home::Verdict;
use crate::host::long::{RemoteScan, Work};
use crate::ids::{Moment, Name, PlaceId};
use crate::record::Change;
use crate::store::tables::{
    QUICK_SCAN_BYTES_MAX, Tables, Transaction, answer_bytes, is_write, no_such_table,
};

/// Further long scans are rejected, and their senders try again.
const LONG_SCANS_AT_ONCE_MAX: usize = 4;
/// How many times as much room a scan asks for, when it has run out without knowing its size.
const SCAN_GROWTH: u64 = 8;
const PAGE_BYTES: usize = 1 << 20;
/// A snapshot keeps old rows in memory, so one that is not read for this long is dropped.
const SNAPSHOT_IDLE_MAX: Duration = Duration::from_secs(60);
const SNAPSHOTS_MAX: usize = 64;
/// Every row of a snapshot may have been replaced since, so its whole size counts towards this.
const SNAPSHOTS_BYTES_MAX: u64 = 128 << 20;
/// This many are allowed whatever their size, so that one slow reader keeps nobody waiting.
const LARGE_SNAPSHOTS_MAX: usize = 2;
/// Beyond those limits, a new dump waits until a snapshot is finished or has been idle for this long.
const SNAPSHOT_GRACE: Duration = Duration::from_secs(10);

pub struct Snapshots {
    /// A random number, which keeps a cursor from an earlier leader from matching.
    tenure: u64,
    taken: u64,
    /// Each with its size, and the time of its last use.
    all: BTreeMap<(u64, u64), (Tables, u64, Moment)>,
}

impl Snapshots {
    pub fn new(seed: [u8; 32]) -> Snapshots {
        let tenure = u64::from_le_bytes(*seed.first_chunk().expect("a seed is 32 bytes"));
        Snapshots { tenure, taken: 0, all: BTreeMap::new() }
    }

    pub fn expire(&mut self, now: Moment) {
        self.all.retain(|_, (_, _, used_at)| now.since(*used_at) < SNAPSHOT_IDLE_MAX);
    }

    fn take(&mut self, tables: Tables, bytes: u64, now: Moment) -> Result<RowCursor, Rejection> {
        while !self.has_room_for(bytes) {
            let idlest = self.all.iter().map(|(id, (_, _, used_at))| (*used_at, *id)).min();
            let idlest = idlest.filter(|(used_at, _)| now.since(*used_at) >= SNAPSHOT_GRACE);
            self.all.remove(&idlest.ok_or(Rejection::Busy)?.1);
        }
        self.taken += 1;
        let snapshot = (self.tenure, self.taken);
        self.all.insert(snapshot, (tables, bytes, now));
        Ok(RowCursor { snapshot, next_key: String::new() })
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        let fits = self.all.values().map(|it| it.1).sum::<u64>() + bytes <= SNAPSHOTS_BYTES_MAX;
        self.all.len() < if fits { SNAPSHOTS_MAX } else { LARGE_SNAPSHOTS_MAX }
    }
}

/// A small read, which then need wait for no record. Nobody can know yet of a write that is not committed.
pub(super) fn read_committed(
    committed: &crate::state::State,
    tables: &Tables,
    name: &str,
    operations: &[TableOperation],
) -> Option<CommandResult> {
    let tables = Some(tables).filter(|it| it.exists(name) && !committed.lifecycle.is_frozen())?;
    Transaction::new(tables).perform_all(name, operations, QUICK_SCAN_BYTES_MAX).map(answered)
}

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
        bytes_max: usize,
    ) -> Option<CommandResult> {
        let tables = self.draft.tables();
        if let Some(answers) =
            Transaction::new(tables).perform_all(&name, &operations, QUICK_SCAN_BYTES_MAX)
        {
            return Some(answered(answers));
        }
        if bytes_max <= QUICK_SCAN_BYTES_MAX {
            return Some(Err(Rejection::NeedsRoom(SCAN_GROWTH * QUICK_SCAN_BYTES_MAX as u64)));
        }
        let work = Work::Read { ticket, tables: tables.clone(), name, operations, bytes_max };
        (!self.start_scan(work)).then_some(Err(Rejection::Busy))
    }

    /// There are no answers if a scan passed `bytes_max`.
    pub(super) fn finish_read(
        &mut self,
        ticket: Ticket,
        answers: Option<Vec<Answer>>,
        bytes_max: usize,
    ) {
        self.long_scans -= 1;
        let needs_room = Rejection::NeedsRoom(SCAN_GROWTH.saturating_mul(bytes_max as u64));
        self.reply(ticket, answers.ok_or(needs_room).and_then(answered), bytes_max);
    }

    pub(super) fn read_rows(
        &mut self,
        now: Moment,
        at: PlaceId,
        name: &Name,
        from: Option<RowCursor>,
        bytes_max: usize,
    ) -> CommandResult {
        if self.draft.state().lifecycle.is_frozen() {
            return Err(Rejection::Busy);
        }
        own(self.draft.state(), at)?;
        let no_such_table = || Rejection::NoSuchTable(name.clone());
        let is_first = from.is_none();
        let RowCursor { snapshot, next_key } = match from {
            Some(cursor) => cursor,
            None => {
                let table = self.draft.tables().only(name).ok_or_else(no_such_table)?;
                self.snapshots.take(table, self.draft.state().tables.size_bytes_of(name), now)?
            }
        };
        let (tables, _, used_at) =
            self.snapshots.all.get_mut(&snapshot).ok_or(Rejection::SnapshotGone)?;
        *used_at = now;
        let page = tables.page(name, &next_key, bytes_max.min(PAGE_BYTES));
        let (json, next_key) = page.ok_or_else(no_such_table)?;
        // A page that does not fit is not sent, so after the first nobody would know of the snapshot.
        let is_done = if json.len() <= bytes_max { next_key.is_none() } else { is_first };
        if is_done {
            self.snapshots.all.remove(&snapshot);
        }
        Ok(Reply::Rows { json, next: next_key.map(|next_key| RowCursor { snapshot, next_key }) })
    }

    /// Returns whether the offer contains a long scan, and so must not be decided yet. That runs on a worker thread.
    pub(super) fn put_off_long_scan(&mut self, offer: &Message) -> bool {
        let Body::Offer { cargo: Cargo::Letter(letter), .. } = &offer.body else { return false };
        let Letter::TableCall { reply_to, table, operation, launch } = &**letter else {
            return false;
        };
        let tables = self.draft.tables();
        let is_long =
            matches!(operation, TableOperation::Scan { .. } | TableOperation::Page { .. })
                && offer.to == self.draft.state().id
                && Transaction::new(tables)
                    .perform_within(table, operation, QUICK_SCAN_BYTES_MAX)
                    .is_none();
        if is_long {
            let (table, operation) = (table.clone(), operation.clone());
            let call = Box::new(RemoteScan {
                offer: offer.clone(),
                reply_to: *reply_to,
                owner: launch.owner().into(),
                table,
                operation,
            });
            if self.draft.is_resting(launch.owner()) {
                self.put_off.push(offer, reply_to.place, launch.owner());
            } else if self.start_scan(Work::RemoteScan { call, tables: tables.clone() }) {
                self.scanned_offers.insert((offer.from, offer.sequence));
                Tenant::of_owner(launch.owner())
                    .into_iter()
                    .for_each(|it| self.draft.rests.begin(it));
            }
        }
        is_long
    }

    pub(super) fn finish_remote_scan(&mut self, now: Moment, call: RemoteScan, answer: Answer) {
        self.long_scans -= 1;
        self.scanned_offers.remove(&(call.offer.from, call.offer.sequence));
        if let Some(tenant) = Tenant::of_owner(&call.owner) {
            self.draft.rests.end(now, tenant, Duration::ZERO);
        }
        if answer_bytes(&answer) >= HEAVY_ANSWER_BYTES_MIN {
            self.draft.count_heavy(now, &call.owner);
        }
        self.answer_call(&call.offer, call.reply_to, &call.owner, Wakeup::Answer(answer));
    }

    /// Records a letter that has been accepted. Followers read no rows, so of a table call they get only the writes and
    /// the answer.
    pub(super) fn read_letter(&mut self, at: PlaceId, from: PlaceId, letter: Box<Letter>) {
        let Letter::TableCall { reply_to, launch, table, operation } = &*letter else {
            return self.draft.change(Change::Read { at, from, letter });
        };
        let mut transaction = Transaction::new(self.draft.tables());
        let state = self.draft.state();
        let answer = match state.outside.bindings.0.get(&**table) {
            _ if at != state.id => no_such_table(table),
            Some(bound) => bound.binding.is_not(table, "a table"),
            None => transaction.perform(table, operation),
        };
        let writes = transaction.into_writes();
        self.draft.write(writes);
        self.send_answer(*reply_to, launch.owner(), Wakeup::Answer(answer));
    }

    fn send_answer(&mut self, to: Address, owner: &str, wakeup: Wakeup) {
        let letter = Letter::Wakeup { resident: to.resident, owner: owner.into(), wakeup };
        self.draft.change(Change::Mail { to: to.place, letter: Box::new(letter) });
    }

    /// Accepts an offer of a table call, and answers it without making the call.
    pub(super) fn answer_call(
        &mut self,
        offer: &Message,
        reply_to: Address,
        owner: &str,
        wakeup: Wakeup,
    ) {
        if let Body::Offer { floor, .. } = offer.body
            && self.is_undecided(offer)
        {
            self.record_verdict(offer, floor, CargoKind::Letter, Verdict::Accepted);
            self.send_answer(reply_to, owner, wakeup);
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
