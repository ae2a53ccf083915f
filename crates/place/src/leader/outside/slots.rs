//! Committing each transaction in a database exactly once. `crates/model` checks this protocol.
//!
//! The place keeps a fixed set of rows in the database, its *slots*. A transaction that writes also raises the count of one
//! slot, and stores its receipt there. It fails unless that slot has the count and the *epoch* that the leader expects. The
//! record that wakes the agent with the receipt has the new count, and the slot's next attempt leaves only after that record.
//!
//! A *fence* commits a new epoch here, writes it to every slot that has no attempt under way, and reads those slots. No earlier
//! attempt can commit with them from then on. A new leader fences before it begins any transaction, and so does one that
//! has had no answer from an attempt.
//!
//! | a slot's count in the database | meaning |
//! |---|---|
//! | is the place's | Nothing has committed, so the call may be tried again. |
//! | is one more, and the receipt is a pending call's | That call has committed. |
//! | is anything else | One side was restored. The calls wait for `resource resume`. |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::lane::Lane;
use crate::agent::resident::Wakeup;
use crate::command::Rejection;
use crate::host::Context;
use crate::host::exchange::Task;
use crate::ids::{Moment, Name, SessionId};
use crate::leader::Leader;
use crate::outside::{CallId, Divergence, Kind, Receipt, Slot, SlotRow};
use crate::record::OutsideChange;
use crate::state::outside::Database;
use crate::step::Script;

/// It limits the transactions that a place has between its own two commits, and not only those that are in the database.
const SLOTS: u16 = 128;
/// A `resource resume` that is not repeated within this time has been given up.
const RESUME_LIFETIME: Duration = Duration::from_secs(2);

/// What the leader knows of the slots in one database, besides what is replicated.
#[derive(Default)]
pub struct Slots {
    /// The one that was used last is used first.
    free: Vec<Slot>,
    busy: BTreeMap<CallId, Slot>,
    /// The calls for which an attempt of this leader's may have committed.
    doubtful: BTreeSet<CallId>,
    /// Whether a fence has settled the attempts of all earlier leaders.
    has_fenced: bool,
    /// The highest that the database has shown, which is ahead of a restored cluster's.
    epoch_seen: u64,
    /// A `resource resume`, and when it lapses.
    resume: Option<(SessionId, Moment)>,
}

impl Slots {
    pub fn has_free(&self) -> bool {
        !self.free.is_empty()
    }

    pub fn is_being_resumed(&self) -> bool {
        self.resume.is_some()
    }
}

impl Divergence {
    fn describe(self) -> String {
        let what = match self {
            Divergence { lost: 0, repeated } => format!(
                "the cluster was restored, and the database has {repeated} transactions that agents would repeat"
            ),
            Divergence { lost, .. } => format!(
                "the database was restored, and lacks {lost} transactions that had committed"
            ),
        };
        what + ": `waypoint resource resume` accepts that"
    }
}

impl Leader {
    fn slots(&mut self, identity: u128) -> &mut Slots {
        &mut self.dispatcher.lane(identity).slots
    }

    fn database(&self, identity: u128) -> Option<&Database> {
        self.draft.state().outside.databases.get(&identity)
    }

    fn count_of(&self, identity: u128, slot: u16) -> u64 {
        self.database(identity).and_then(|it| it.counts.get(&slot)).copied().unwrap_or(0)
    }

    /// Whether the call is on a database, and an attempt that is no longer under way may have committed.
    pub(super) fn may_have_committed(&self, id: CallId) -> bool {
        let slots = &self.dispatcher.lanes[&self.dispatcher.calls[&id].identity].slots;
        let is_inherited = id < self.dispatcher.first_own && !slots.has_fenced;
        Kind::of(&self.pending(id).call.request) == Kind::Postgres
            && (is_inherited || slots.doubtful.contains(&id))
    }

    pub(super) fn fence(&mut self, now: Moment, identity: u128) -> Task {
        let epoch = self.database(identity).map_or(0, |it| it.epoch);
        let slots = self.slots(identity);
        let epoch = epoch.max(slots.epoch_seen).saturating_add(1);
        slots.resume.take_if(|(_, until)| *until < now);
        slots.free.clear();
        let idle = Vec::from_iter(
            (0..SLOTS).filter(|it| slots.busy.values().all(|busy| busy.number != *it)),
        );
        self.change_outside(OutsideChange::Epoch { identity, epoch });
        let slot = |number| Slot { number, epoch, count: self.count_of(identity, number) };
        Task::Fence { identity, slots: idle.into_iter().map(slot).collect() }
    }

    pub(super) fn transact(&mut self, identity: u128, id: CallId, script: Script) -> Task {
        let commits = self.database(identity).map_or(0, |it| it.counts.values().sum());
        let slots = self.slots(identity);
        let slot = slots.free.pop().expect("a lane gives out a call only if it has a slot for it");
        slots.busy.insert(id, slot);
        Task::Transact { identity, slot, commits, script }
    }

    /// Notes whether an attempt has used its slot, if it had one.
    pub(super) fn free_slot(&mut self, identity: u128, id: CallId, was_used: bool) {
        let Some(mut slot) = self.slots(identity).busy.remove(&id) else { return };
        if was_used {
            slot.count += 1;
            self.change_outside(OutsideChange::Count {
                identity,
                slot: slot.number,
                count: slot.count,
            });
        }
        self.slots(identity).free.push(slot);
    }

    /// Notes that it is not known whether an attempt has used its slot, if it had one.
    pub(super) fn doubt_slot(&mut self, now: Moment, identity: u128, id: CallId) {
        let lane = self.dispatcher.lane(identity);
        if lane.slots.busy.remove(&id).is_some() {
            lane.slots.doubtful.insert(id);
            lane.require_probe(now);
        }
    }

    pub(super) fn finish_fence(&mut self, now: Moment, identity: u128, mut rows: Vec<SlotRow>) {
        let Some(epoch) = self.database(identity).map(|it| it.epoch) else { return };
        let lane = self.dispatcher.lane(identity);
        lane.slots.epoch_seen = rows.iter().map(|row| row.slot.epoch).max().unwrap_or(epoch);
        if lane.slots.epoch_seen > epoch {
            lane.require_probe(now);
        }
        if !lane.note_probed(now) {
            return;
        }
        let (committed, divergence) = self.compare_slots(identity, &rows);
        let lane = self.dispatcher.lane(identity);
        let resume = lane.slots.resume.take_if(|_| rows.len() == usize::from(SLOTS));
        if resume.is_none() && divergence != Divergence::default() {
            return lane.note_unreachable(now, true, divergence.describe());
        }
        rows.sort_unstable_by_key(|row| row.slot.count);
        lane.slots.free.extend(rows.iter().map(|row| row.slot));
        (lane.slots.has_fenced, lane.slots.doubtful) = (true, BTreeSet::new());
        for Slot { number: slot, count, .. } in rows.into_iter().map(|row| row.slot) {
            if count != self.count_of(identity, slot) {
                self.change_outside(OutsideChange::Count { identity, slot, count });
            }
        }
        for (id, receipt) in committed {
            self.end_call(id, Wakeup::Receipt(Arc::new(receipt)));
        }
        if let Some((session, _)) = resume {
            self.change_outside(OutsideChange::Resumed { identity, session, divergence });
        }
    }

    /// The calls that have committed, and what they leave unexplained.
    fn compare_slots(
        &self,
        identity: u128,
        rows: &[SlotRow],
    ) -> (BTreeMap<CallId, Receipt>, Divergence) {
        let (mut receipts, mut divergence) = (BTreeMap::new(), Divergence::default());
        for SlotRow { slot, receipt } in rows {
            let known = self.count_of(identity, slot.number);
            divergence.lost += known.saturating_sub(slot.count);
            divergence.repeated =
                divergence.repeated.saturating_add(slot.count.saturating_sub(known));
            let receipt = (slot.count == known + 1).then(|| Receipt::decode(receipt)).flatten();
            receipts.extend(receipt.map(|it| (it.key, it)));
        }
        let calls = self.draft.state().outside.calls.range(..self.dispatcher.unseen);
        let committed = calls.filter_map(|(id, it)| Some((*id, receipts.remove(&it.call.key)?)));
        let committed = BTreeMap::from_iter(committed);
        divergence.repeated -= committed.len() as u64;
        (committed, divergence)
    }

    pub(super) fn resume_database(
        &mut self,
        context: Context<'_>,
        name: Name,
        session: SessionId,
    ) -> Result<Divergence, Rejection> {
        let bound = self.draft.state().outside.bindings.0.get(&name);
        let Some(identity) =
            bound.filter(|it| it.binding.kind == Kind::Postgres).map(|it| it.identity)
        else {
            return Err(Rejection::Invalid(format!("no database is bound as `{name}`")));
        };
        if let Some(&(last, divergence)) = self.database(identity).map(|it| &it.resumed)
            && last >= session
        {
            return Ok(divergence);
        }
        let lane = self.dispatcher.lanes.entry(identity).or_insert_with(|| Lane::new(name));
        lane.slots.resume = Some((session, context.now + RESUME_LIFETIME));
        if lane.is_up() {
            lane.require_probe(context.now);
        }
        Err(Rejection::Busy)
    }
}
