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
//! | is missing | The same, unless nothing can have committed. Nothing is written, because a dump may be about to bring it back. |
//!
//! One slot shows a restore only if it was used since the backup. So each transaction first checks the database against a
//! [`Baseline`]. If that fails, the leader withdraws its attempts, waits for the others, and makes a *whole* fence, of all the slots.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::lane::{COMMAND_LIFETIME, Lane};
use crate::agent::resident::Wakeup;
use crate::command::Rejection;
use crate::common::version::VERSION_16;
use crate::host::Context;
use crate::host::baseline::Baseline;
use crate::host::exchange::Task;
use crate::ids::{Moment, Name, SessionId};
use crate::leader::Leader;
use crate::outside::{CallId, Divergence, FormerDatabase, Kind, Receipt, Slot, SlotRow};
use crate::record::OutsideChange;
use crate::state::outside::Database;
use crate::step::Script;

/// It limits the transactions that a place has between its own two commits, and not only those that are in the database.
const SLOTS: u16 = 128;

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
    /// Whether a fence has reached the database since the latest doubt arose, even if it has settled nothing.
    is_shut: bool,
    pub baseline: Arc<Baseline>,
    /// The highest that the database has shown, which is ahead of a restored cluster's.
    epoch_seen: u64,
    /// A `resource resume`, and when it lapses.
    resume: Option<(SessionId, Moment)>,
}

impl Slots {
    pub fn has_free(&self) -> bool {
        !self.free.is_empty()
    }

    pub fn has_fenced(&self) -> bool {
        self.has_fenced
    }

    pub fn is_being_resumed(&self) -> bool {
        self.resume.is_some()
    }

    pub fn needs_whole_fence(&self) -> bool {
        self.is_being_resumed() || self.baseline.is_void()
    }

    pub fn awaits_busy_slots(&self) -> bool {
        self.needs_whole_fence() && !self.busy.is_empty()
    }
}

impl Divergence {
    fn describe(self, has_slots: bool) -> String {
        let what = match self {
            Divergence { lost, .. } if !has_slots => format!(
                "the database was restored or made anew, and lacks this place's rows in the schema `waypoint`. \
                Unless its dump is still to be loaded, it lacks {lost} transactions that had committed"
            ),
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

    pub(super) fn database(&self, identity: u128) -> Option<&Database> {
        self.draft.state().outside.databases.get(&identity)
    }

    fn count_of(&self, identity: u128, slot: u16) -> u64 {
        self.database(identity).and_then(|it| it.counts.get(&slot)).copied().unwrap_or(0)
    }

    /// Whether the call is on a database, and an attempt that is no longer under way may have committed.
    pub(super) fn may_have_committed(&self, id: CallId) -> bool {
        let slots = &self.lane_of(id).slots;
        let is_inherited = id < self.dispatcher.first_own
            && !slots.has_fenced
            && !self.has_sent_no_commit(id)
            && self.outage(self.dispatcher.calls[&id].identity).is_none_or(|it| it.contains(&id));
        Kind::of(&self.pending(id).call.request) == Kind::Postgres
            && (is_inherited || slots.doubtful.contains(&id))
    }

    /// Whether the lack of a mark proves that. A place that has gone back may have lost it.
    fn has_sent_no_commit(&self, id: CallId) -> bool {
        let (state, pending) = (self.draft.state(), self.pending(id));
        state.version >= VERSION_16
            && pending.call.is_timed_transaction()
            && pending.mark.is_none()
            && state.lapse().is_none_or(|it| id >= it.first_call)
    }

    /// Like [`Leader::may_have_committed`], if that commit may not have reached the database yet, and a fence could still stop it. A restored cluster
    /// that is paused has made no attempt.
    pub(super) fn may_still_commit(&self, id: CallId) -> bool {
        let (lane, identity) = (self.lane_of(id), self.dispatcher.calls[&id].identity);
        let can_fence = self.may_run_agents() && self.bound(&lane.name, identity).is_some();
        can_fence && !lane.slots.is_shut && self.may_have_committed(id)
    }

    /// Whether anything may have committed in the database since it was bound.
    pub(super) fn may_have_commits(&self, identity: u128) -> bool {
        let Some(Database { counts, .. }) = self.database(identity) else { return false };
        counts.values().any(|count| *count > 0)
            || (!counts.is_empty() && self.calls_on(identity).any(|id| self.may_have_committed(id)))
    }

    pub(super) fn fence(&mut self, now: Moment, identity: u128) -> Task {
        let history = self.draft.state().history(&self.dispatcher.lanes[&identity].name);
        let epoch = self.database(identity).map(|it| it.epoch).max(history.map(|it| it.epoch));
        let counts = self.expected_slots(identity, &[]).counts;
        let is_unused =
            !self.may_have_commits(identity) && self.former_database(identity, &[]).is_none();
        let slots = self.slots(identity);
        let epoch = epoch.unwrap_or(0).max(slots.epoch_seen).saturating_add(1);
        slots.resume.take_if(|(_, until)| *until < now);
        slots.free.clear();
        if slots.busy.is_empty() {
            slots.baseline = Arc::default();
        }
        let idle = (0..SLOTS).filter(|it| slots.busy.values().all(|busy| busy.number != *it));
        let slot =
            |number| Slot { number, epoch, count: counts.get(&number).copied().unwrap_or(0) };
        let task = Task::Fence {
            identity,
            slots: idle.map(slot).collect(),
            may_create: is_unused || slots.is_being_resumed(),
            is_resumed: slots.is_being_resumed(),
            baseline: slots.baseline.clone(),
        };
        self.change_outside(OutsideChange::Epoch { identity, epoch });
        task
    }

    pub(super) fn transact(&mut self, identity: u128, id: CallId, script: Script) -> Task {
        let owner = self.pending(id).call.launch.owner().into();
        let slots = self.slots(identity);
        let slot = slots.free.pop().expect("a lane gives out a call only if it has a slot for it");
        slots.busy.insert(id, slot);
        Task::Transact { identity, slot, baseline: slots.baseline.clone(), script, owner }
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
            lane.slots.is_shut = false;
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
        let has_slots = rows.iter().all(|row| row.slot.epoch > 0);
        let is_whole = rows.len() == usize::from(SLOTS);
        let lane = self.dispatcher.lane(identity);
        lane.slots.is_shut = true;
        let resume = lane.slots.resume.take_if(|(_, until)| has_slots && is_whole && now <= *until);
        if !has_slots || (resume.is_none() && divergence != Divergence::default()) {
            lane.slots.baseline.void();
            return match is_whole {
                true => lane.note_unreachable(now, true, divergence.describe(has_slots)),
                false => lane.require_probe(now),
            };
        }
        rows.sort_unstable_by_key(|row| row.slot.count);
        lane.slots.free.extend(rows.iter().map(|row| row.slot));
        (lane.slots.has_fenced, lane.slots.doubtful) = (true, BTreeSet::new());
        let sum = rows.iter().map(|row| row.slot.count).fold(0, u64::saturating_add);
        lane.slots.baseline.add_commits(if is_whole { sum } else { committed.len() as u64 });
        self.record_counts(identity, &rows);
        self.end_outage(identity);
        for (id, receipt) in committed {
            self.end_call(id, Wakeup::Receipt(Arc::new(receipt)));
        }
        if divergence.repeated > 0 {
            self.note_repeats();
        }
        if let Some((session, _)) = resume {
            self.change_outside(OutsideChange::Resumed { identity, session, divergence });
        }
    }

    fn record_counts(&mut self, identity: u128, rows: &[SlotRow]) {
        if let Some(former) = self.former_database(identity, rows).cloned() {
            self.forget_former_database(identity, &former);
        }
        for Slot { number: slot, count, .. } in rows.iter().map(|row| row.slot) {
            let is_first = self.database(identity).is_some_and(|it| it.counts.is_empty());
            if is_first || count != self.count_of(identity, slot) {
                self.change_outside(OutsideChange::Count { identity, slot, count });
            }
        }
    }

    /// What the database that has these rows should hold.
    fn expected_slots(&self, identity: u128, rows: &[SlotRow]) -> FormerDatabase {
        self.former_database(identity, rows).cloned().unwrap_or_else(|| {
            let counts = self.database(identity).map(|it| it.counts.clone());
            FormerDatabase { counts: counts.unwrap_or_default(), ..Default::default() }
        })
    }

    /// The calls that have committed, and what they leave unexplained.
    fn compare_slots(
        &self,
        identity: u128,
        rows: &[SlotRow],
    ) -> (BTreeMap<CallId, Receipt>, Divergence) {
        let (mut receipts, mut divergence) = (BTreeMap::new(), Divergence::default());
        let FormerDatabase { counts, in_doubt, .. } = self.expected_slots(identity, rows);
        for SlotRow { slot, receipt } in rows {
            let known = counts.get(&slot.number).copied().unwrap_or(0);
            divergence.lost += known.saturating_sub(slot.count);
            divergence.repeated =
                divergence.repeated.saturating_add(slot.count.saturating_sub(known));
            let receipt = (slot.count == known + 1).then(|| Receipt::decode(receipt)).flatten();
            receipts.extend(receipt.map(|it| (it.key, it)));
        }
        let with_receipt = |id| Some((id, receipts.remove(&self.pending(id).call.key)?));
        let committed = BTreeMap::from_iter(self.calls_on(identity).filter_map(with_receipt));
        let given_up = receipts.keys().filter(|key| in_doubt.contains(key)).count();
        divergence.repeated -= (committed.len() + given_up) as u64;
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
        lane.slots.resume = Some((session, context.now + COMMAND_LIFETIME));
        Err(Rejection::Busy)
    }
}
