//! The draft: the records that are not committed yet, and the speculative state that results from them.
//!
//! Changes collect in the *open* record until it is proposed. This module enforces the rule that
//! nothing leaves a place before its record is committed: a verdict or a reply is [`Held`] with the
//! open record, and only [`Draft::commit`] releases it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use waypoint_machine::ProgramHash;

use super::draft_tables::DraftTables;
use super::fair::Tenant;
use super::recent_writes::RecentWrites;
use super::rest::Rests;
use super::stuck_answers::StuckAnswers;
use crate::command::{Reply, Ticket};
use crate::common::tenant::OwnerCounts;
use crate::handoff::message::Message;
use crate::host::Context;
use crate::host::{Counters, Output, Proposal};
use crate::ids::{Moment, PlaceId, ResidentId};
use crate::record::stored;
use crate::record::{BackupChange, Change, ResidentDelta};
use crate::state::{Event, State};
use crate::store::base::Base;
use crate::store::tables::{Tables, Write};
use crate::store::writes::Writes;

/// While this many records are uncommitted, changes collect in the open record. This is group commit:
/// the busier the place is, the larger its records are.
const RECORDS_AT_ONCE_MAX: usize = 4;
/// When the replicas are far apart, a change should not have to wait for an earlier commit and then for
/// its own. So further records are proposed at this interval, up to `UNCOMMITTED_RECORDS_MAX`.
const RECORD_GAP: Duration = Duration::from_millis(5);
/// The interval is shorter over a wide area, where it is most of the time that a hop takes beyond its
/// network trips.
const WIDE_AREA_RECORD_GAP: Duration = Duration::from_millis(3);
const UNCOMMITTED_RECORDS_MAX: usize = 16;
/// No more work is taken on while the open record is over either of these.
const OPEN_BYTES_MAX: usize = 2 << 20;
const OPEN_CHANGES_MAX: usize = 4096;
/// Nor while the uncommitted records together are over this.
const PROPOSED_BYTES_MAX: usize = 32 << 20;
/// Nor while they have *fetched* this much: a small change can bring a large part of a launch's record out of the store.
const FETCHED_BYTES_MAX: usize = 4 << 20;
/// Less than this may be only the overhead of the change's own contents.
const FETCHED_BYTES_MIN: u64 = 64 << 10;
/// Enough for one hop, and for a few verdicts in the same record.
const USUAL_CHANGES: usize = 6;
/// A larger image counts as if it stayed, because a few of those fill the memory if their hops stay in doubt.
const PASSING_BYTES_MAX: usize = 64 << 10;
/// How long a change that is not urgent may wait to share a record with one that is.
const NOT_URGENT_DELAY_MAX: Duration = Duration::from_millis(100);

/// An output that reveals the speculative state, and so must wait for a commit.
pub enum Held {
    Verdict(Message),
    Reply(Ticket, Reply),
    /// A reply that was made after its record had been proposed, so the commit does not show that it is current.
    Read(Ticket, Reply),
    /// No output, but the time at which a tenant made the record heavy.
    Rest(Tenant, Moment),
    Exchange(Box<crate::host::exchange::Exchange>),
    /// No output, but that of an attempt whose call the record marks.
    Consent(std::sync::Arc<crate::host::consent::Consent>),
}

#[derive(Default)]
struct Record {
    changes: Vec<Change>,
    /// How many changes there are, with each write as one.
    items: usize,
    writer: stored::Writer,
    /// The positions of the changes that are stored as deltas. The leader applies the original changes, so that it
    /// need not rebuild an image that it already has.
    deltas: SmallVec<[usize; 2]>,
    /// The size of the original changes, which measures the work of applying them.
    bytes: usize,
    /// Sorted, and nearly always one.
    programs: Vec<ProgramHash>,
    held: Vec<Held>,
    counters: Counters,
    /// The weight of the launches that start in this record.
    starting_agents: OwnerCounts,
    /// What each tenant's steps have added to `bytes`, but for the first of a launch or of a visit.
    step_bytes: SmallVec<[(Tenant, usize); 1]>,
    /// What it brings from the store into memory.
    loaded_bytes: u64,
    /// The same for what nobody has asked `load.rs` for. It is part of `bytes`.
    fetched_bytes: usize,
}

impl Record {
    fn passing_bytes(&self) -> usize {
        let images = self.changes.iter().filter_map(|change| match change {
            Change::Put { resident, .. } => {
                resident.leaves_whole_for().map(|_| resident.form.bytes().len())
            }
            _ => None,
        });
        images.filter(|bytes| *bytes <= PASSING_BYTES_MAX).sum()
    }

    fn encode(&mut self, version: u8) -> Bytes {
        let changes = self.changes.iter().enumerate();
        let whole = changes.filter(|(at, _)| self.deltas.binary_search(at).is_err());
        std::mem::take(&mut self.writer).finish(version, &self.programs, whole.map(|it| it.1))
    }
}

/// The changes of a hop touch no launch's record, and are too common to weigh the state for.
fn may_fetch(change: &Change) -> bool {
    !matches!(
        change,
        Change::Clock(_)
            | Change::Stamp(_)
            | Change::Writes(_)
            | Change::Put { .. }
            | Change::Remove { .. }
            | Change::Decide { .. }
            | Change::Settle { .. }
    )
}

pub struct Draft {
    /// It has only the totals of its tables.
    state: State,
    tables: DraftTables,
    events: Vec<Event>,
    open: Record,
    /// When the open record must be proposed, if it has anything in it.
    due: Option<Moment>,
    /// Oldest first, each with its encoded length.
    proposed: VecDeque<(Record, usize)>,
    proposed_at: Moment,
    record_gap: Duration,
    /// The sums over all uncommitted records.
    starting_agents: OwnerCounts,
    step_bytes: BTreeMap<Tenant, usize>,
    fetched_bytes: usize,
    /// The most that the state's collections take in memory, if nothing has been fetched since they were last weighed.
    explained_bytes: u64,
    /// A tenant takes no more steps while its uncommitted ones are over this, and the others go ahead of it.
    pub step_bytes_max: usize,
    /// See [`Draft::can_answer`].
    pub roomy_bytes_max: u64,
    pub rests: Rests,
    /// The node's, as the leader has last seen them.
    pub hints: crate::agent::hints::Hints,
    pub stuck_answers: StuckAnswers,
    /// The owners that take no step for now. See `schedule/cost.rs`.
    pub throttled: Vec<Tenant>,
    pub recent_writes: RecentWrites,
}

impl Draft {
    pub fn new(mut state: State, is_wide_area: bool) -> Draft {
        Draft {
            tables: DraftTables::new(&mut state),
            explained_bytes: state.collections_bytes(),
            fetched_bytes: 0,
            state,
            events: Vec::new(),
            open: Record::default(),
            due: None,
            proposed: VecDeque::new(),
            proposed_at: Moment(0),
            record_gap: if is_wide_area { WIDE_AREA_RECORD_GAP } else { RECORD_GAP },
            starting_agents: OwnerCounts::default(),
            step_bytes: BTreeMap::new(),
            step_bytes_max: usize::MAX,
            roomy_bytes_max: u64::MAX,
            rests: Rests::default(),
            hints: Default::default(),
            stuck_answers: StuckAnswers::default(),
            throttled: Vec::new(),
            recent_writes: RecentWrites::default(),
        }
    }

    pub fn repack(&mut self, committed: &State) {
        self.state = self.state.clone();
        if self.open.changes.is_empty() && self.proposed.is_empty() {
            self.tables.repack(committed);
        }
        self.events.shrink_to_fit();
        self.proposed.shrink_to_fit();
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// Frees a parked resident that has only been read. No account has it, so no flush would come for it.
    pub fn evict(&mut self, id: ResidentId) {
        self.state.residents.parked.evict(id);
    }

    pub fn drop_reads(&mut self) {
        self.state.drop_reads();
    }

    pub fn take_tally(&mut self) {
        self.state.take_tally();
    }

    pub fn tables(&self) -> &Tables {
        &self.tables.speculative
    }

    pub fn committed_tables(&self) -> &Tables {
        &self.tables.committed
    }

    pub fn counters(&mut self) -> &mut Counters {
        &mut self.open.counters
    }

    pub fn open_programs(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        self.open.programs.iter().copied()
    }

    pub fn open_bytes(&self) -> usize {
        self.open.bytes
    }

    /// Counts a launch as under way until the open record is committed.
    pub fn count_start(&mut self, tenant: Tenant, weight: u16) {
        self.open.starting_agents.add(tenant, weight.into());
        self.starting_agents.add(tenant, weight.into());
    }

    /// Counts a step against its tenant until the open record is committed. That had this size before the step.
    pub fn count_step(&mut self, tenant: Tenant, earlier_bytes: usize) {
        let bytes = self.open.bytes.saturating_sub(earlier_bytes);
        match self.open.step_bytes.last_mut() {
            _ if bytes == 0 => return,
            Some((last, sum)) if *last == tenant => *sum += bytes,
            _ => self.open.step_bytes.push((tenant, bytes)),
        }
        *self.step_bytes.entry(tenant).or_default() += bytes;
    }

    pub fn count_load(&mut self, bytes: u64) {
        self.open.loaded_bytes += bytes;
        self.explained_bytes += bytes;
    }

    /// Counts what has come from the store unasked as if the open record held it, since every replica will fetch it too.
    fn count_fetched(&mut self) {
        let memory_bytes = self.state.collections_bytes();
        let explained_bytes = std::mem::replace(&mut self.explained_bytes, memory_bytes);
        if let bytes @ FETCHED_BYTES_MIN.. = memory_bytes.saturating_sub(explained_bytes) {
            self.open.bytes += bytes as usize;
            self.open.fetched_bytes += bytes as usize;
            self.fetched_bytes += bytes as usize;
        }
    }

    /// What the uncommitted records bring from the store into memory.
    pub fn loaded_bytes(&self) -> u64 {
        self.open.loaded_bytes + self.proposed.iter().map(|(it, _)| it.loaded_bytes).sum::<u64>()
    }

    /// Notes that the owner has made the open record heavy.
    pub fn count_heavy(&mut self, now: Moment, owner: &str) {
        if let Some(tenant) = Tenant::of_owner(owner) {
            self.rests.begin(tenant);
            self.hold(Held::Rest(tenant, now));
        }
    }

    pub fn is_resting(&self, owner: &str) -> bool {
        Tenant::of_owner(owner).is_some_and(|tenant| self.rests.contains(tenant))
    }

    /// Whether a large answer may be made for an agent at `to`, or accepted for one here. While memory is in
    /// demand, an owner's answers to all other places share one limit.
    pub fn can_answer(&self, to: PlaceId, owner: &str) -> bool {
        self.state.can_answer(to, owner)
            && (to == self.state.id
                || self.state.size_bytes() <= self.roomy_bytes_max
                || !self.state.outbox.are_any_answers_backed_up(owner))
    }

    pub fn has_room_for(&self, tenant: Tenant) -> bool {
        self.step_bytes.get(&tenant).is_none_or(|bytes| *bytes < self.step_bytes_max)
            && !self.throttled.contains(&tenant.owner())
    }

    pub fn starting_agents(&self) -> &OwnerCounts {
        &self.starting_agents
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.open.bytes + self.proposed.iter().map(|(record, _)| record.bytes).sum::<usize>()
    }

    pub fn has_room(&self) -> bool {
        self.open.bytes < OPEN_BYTES_MAX
            && self.open.items < OPEN_CHANGES_MAX
            && self.fetched_bytes < FETCHED_BYTES_MAX
            && self.uncommitted_bytes() < PROPOSED_BYTES_MAX
    }

    /// Sets apart the rows that the flush will store, so that they can be dropped at once when it ends.
    pub fn begin_flush(&mut self, committed: &State) {
        if self.has_been_restored_since(committed) {
            return;
        }
        self.state.shelve(committed.version);
        self.explained_bytes = self.state.collections_bytes();
        let version = self.tables().version();
        self.tables.freeze(committed);
        for (record, _) in &self.proposed {
            record.changes.iter().for_each(|change| self.tables.apply(change));
            self.tables.propose();
        }
        self.open.changes.iter().for_each(|change| self.tables.apply(change));
        assert_eq!(self.tables().version(), version, "the tables have had an unrecorded change");
    }

    pub fn rebase(&mut self, copy: &State, base: &Arc<dyn Base>) {
        self.state.handle_flushed(copy, base);
        self.explained_bytes = self.state.collections_bytes();
        if !self.has_been_restored_since(copy) {
            self.tables.rebase(base);
        }
    }

    /// A restore replaces the tables, along with their version. Until then they are empty.
    fn has_been_restored_since(&self, earlier: &State) -> bool {
        self.state.backup.is_loaded != earlier.backup.is_loaded
    }

    pub fn drain_events(&mut self) -> impl Iterator<Item = Event> {
        self.events.drain(..)
    }

    /// Adds a change to the open record, and applies it to the speculative state.
    pub fn change(&mut self, change: Change) {
        self.due = Some(Moment(0));
        self.apply(change);
        #[cfg(feature = "trial-version")]
        if self.state.version == crate::common::version::VERSION {
            self.apply(Change::Trial);
        }
    }

    pub fn write(&mut self, mut writes: Vec<Write>) {
        writes.iter_mut().for_each(|write| self.tables().measure(write));
        let packed = writes.chunk_by(|a, b| a.table == b.table).map(Writes::pack).map(Arc::new);
        let packed: SmallVec<[_; 2]> = packed.collect();
        // They may be large, and each change is copied twice.
        drop(writes);
        packed.into_iter().for_each(|writes| self.change(Change::Writes(writes)));
    }

    /// Switches the place to the cluster's version, unless it has that already.
    pub fn raise_version(&mut self, version: u8) {
        if self.state.version < version {
            self.change(Change::Version(version));
        }
    }

    /// Makes a change that nobody waits for. It does not cause a proposal at once, so it usually shares
    /// a record with a later change.
    pub fn change_without_urgency(&mut self, change: Change, context: Context<'_>) {
        self.due = self.due.or(Some(context.now + NOT_URGENT_DELAY_MAX * context.slowdown));
        self.apply(change);
    }

    fn apply(&mut self, mut change: Change) {
        self.open.items += if let Change::Writes(writes) = &change { writes.count() } else { 1 };
        for program in change.programs() {
            if let Err(at) = self.open.programs.binary_search(&program) {
                self.open.programs.insert(at, program);
            }
        }
        if let Change::Put { id, resident } = &change
            && let Some(earlier) = self.state.residents.get(*id)
            && let Some(resident_delta) = ResidentDelta::between(earlier, resident)
        {
            let resident_delta = Box::new(resident_delta);
            self.open.writer.push(&mut Change::PutDelta { id: *id, resident_delta });
            self.open.deltas.push(self.open.changes.len());
        } else {
            self.open.writer.push(&mut change);
        }
        if let Change::Put { resident, .. } = &mut change {
            // Otherwise each state would copy the resident to set this.
            Arc::make_mut(resident).since = Some(self.state.clock);
        }
        let bytes = change.size_bytes();
        self.open.bytes += bytes;
        self.explained_bytes += bytes as u64;
        let version = self.tables().version();
        self.tables.apply(&change);
        match &change {
            &Change::Backup(BackupChange::Reach(number, stage)) => self.state.reach(number, stage),
            Change::Backup(BackupChange::Load(_)) => {
                self.state.apply(change.clone(), &mut self.events);
                if self.state.tables.has_rows() {
                    self.tables.speculative = self.state.take_rows();
                }
            }
            change => self.state.apply(change.clone(), &mut self.events),
        }
        if may_fetch(&change) {
            self.count_fetched();
        }
        self.recent_writes.note(&change, version, self.tables().version());
        if self.open.changes.is_empty() {
            self.open.changes.reserve(USUAL_CHANGES);
        }
        self.open.changes.push(change);
    }

    /// Holds an output until everything that has been decided so far is committed. Even if there are no
    /// changes, a record is committed first. That proves that this replica is still the leader.
    pub fn hold(&mut self, held: Held) {
        self.due = Some(Moment(0));
        self.open.held.push(held);
    }

    /// Like [`Draft::hold`], but makes no record for the reply's sake. Returns the output if it need not wait.
    pub fn hold_reply(&mut self, ticket: Ticket, reply: Reply) -> Option<Output> {
        if self.due.is_some() {
            self.hold(Held::Reply(ticket, reply));
        } else if let Some((newest, _)) = self.proposed.back_mut() {
            newest.held.push(Held::Read(ticket, reply));
        } else {
            return Some(Output::ReplyIfLeading { ticket, reply });
        }
        None
    }

    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        let due = self.due?.max(now);
        match self.proposed.len() {
            ..RECORDS_AT_ONCE_MAX => Some(due),
            RECORDS_AT_ONCE_MAX..UNCOMMITTED_RECORDS_MAX => {
                Some(due.max(self.proposed_at + self.record_gap))
            }
            _ => None,
        }
    }

    pub fn poll_proposal(&mut self, now: Moment) -> Option<Proposal> {
        self.next_deadline(now).filter(|due| *due <= now)?;
        (self.due, self.proposed_at) = (None, now);
        let mut open = std::mem::take(&mut self.open);
        let record = open.encode(self.state.version);
        let programs = std::mem::take(&mut open.programs);
        let passing_bytes = open.passing_bytes().min(record.len());
        self.proposed.push_back((open, record.len()));
        self.tables.propose();
        Some(Proposal { record, programs, passing_bytes })
    }

    /// Applies the oldest proposal to the committed state, and returns the outputs that it held.
    pub fn commit(
        &mut self,
        record: &Bytes,
        committed: &mut State,
        events: &mut Vec<Event>,
    ) -> (Vec<Held>, Counters) {
        let oldest = self.proposed.pop_front().filter(|(_, length)| *length == record.len());
        let (oldest, _) = oldest.expect("a leader commits only its own records, in order");
        oldest
            .starting_agents
            .iter()
            .for_each(|(it, count)| self.starting_agents.subtract(it, count));
        for (tenant, bytes) in oldest.step_bytes {
            let rest = self.step_bytes.remove(&tenant).unwrap_or(0) - bytes;
            self.step_bytes.extend((rest > 0).then_some((tenant, rest)));
        }
        self.fetched_bytes -= oldest.fetched_bytes;
        self.tables.commit();
        oldest.changes.into_iter().for_each(|change| committed.apply(change, events));
        if self.proposed.is_empty() && self.open.changes.is_empty() {
            let outline = |it: &State| {
                (it.clock, it.residents.next_id(), it.outbox.len(), it.usage().total_bytes)
            };
            assert_eq!(outline(&self.state), outline(committed), "the two states have diverged");
            assert_eq!(self.starting_agents.total(), 0, "a start is counted that is in no record");
        }
        (oldest.held, oldest.counters)
    }
}
