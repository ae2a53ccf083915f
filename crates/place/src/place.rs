//! One replica of a place, as its node drives it.

use std::sync::Arc;

use bytes::Bytes;
use waypoint_machine::ProgramHash;

use crate::agent::hints::Hints;
use crate::command::{Command, Ticket};
use crate::common::encoding::Malformed;
use crate::common::prefetch::prefetch;
use crate::common::tenant::{OwnerCounts, Tenant};
use crate::handoff::message::Message;
use crate::host::long::{Done, Stepped};
use crate::host::{Context, Counters, Output, Proposal};
use crate::ids::{Moment, PlaceId};
use crate::inspect::place_summary::PlaceSummary;
use crate::leader::{Costs, HostNeed, Leader, PublishedTables, SteadyClock};
use crate::legacy::{self, VersionedState};
use crate::record::stored;
use crate::record::stored::Elided;
use crate::state::{State, Summary};
use crate::store::base::Base;

const HEAVY_BYTES_MIN: u64 = 256 << 10;

/// About as much as the queues of a link hold.
const MAIL_BYTES_MAX: u64 = 64 << 20;

/// One replica of a place. A replica that is not the leader ignores the inputs that are meant for a
/// leader.
///
/// After any input, call [`Place::advance`], then poll for a proposal and for outputs, and then ask for
/// the next deadline.
pub struct Place {
    committed: VersionedState,
    leader: Option<Box<Leader>>,
}

impl Place {
    /// Begins to fetch the leader into the CPU's caches.
    pub fn prefetch(&self) {
        self.leader.as_deref().into_iter().for_each(prefetch);
    }

    pub fn new(state: impl Into<VersionedState>) -> Place {
        Place { committed: state.into(), leader: None }
    }

    /// The committed state.
    pub fn state(&self) -> &VersionedState {
        &self.committed
    }

    /// A copy of the committed state, for a checkpoint. Any earlier flush must have ended or failed.
    pub fn begin_flush(&mut self) -> VersionedState {
        self.committed.current_mut().into_iter().for_each(|state| state.shelve(state.version));
        if let Some(leader) = &mut self.leader {
            leader.begin_flush(self.committed.upgrade());
        }
        self.committed.clone()
    }

    /// Frees the memory of all that the flush of `copy` has put in `base`. See `state/flush.rs`.
    pub fn handle_flushed(&mut self, copy: &State, base: &Arc<dyn Base>) {
        let committed = self.committed.current_mut().expect("the copy came from it");
        committed.handle_flushed(copy, base);
        if let Some(leader) = &mut self.leader {
            leader.rebase(copy, base);
        }
    }

    /// Copies long-lived data into new memory, and changes nothing else. Call it when the place is
    /// idle.
    ///
    /// Data that was allocated under load is scattered among memory that has since been freed, which
    /// keeps the allocator from returning that memory to the system. Copies that are made together are
    /// adjacent.
    pub fn repack(&mut self) {
        let Some(committed) = self.committed.current_mut() else { return };
        *committed = committed.clone();
        if let Some(leader) = &mut self.leader {
            leader.repack(committed);
        }
    }

    /// The size of the state, with the changes that are not committed yet if they make it larger.
    pub fn size_bytes(&self) -> u64 {
        let speculative = self.leader.as_ref().map_or(0, |it| it.speculative().size_bytes());
        self.committed.size_bytes().max(speculative)
    }

    /// The memory that the place takes, and that no flush would free.
    pub fn working_bytes(&self) -> u64 {
        let of = |state: &State| state.memory_bytes().saturating_sub(state.unflushed_bytes());
        let committed = self.committed.current().map_or_else(|| self.committed.memory_bytes(), of);
        let of_leader = |it: &Leader| of(it.speculative()) + it.small_tables_bytes();
        committed.max(self.leader.as_deref().map_or(0, of_leader))
    }

    /// See [`State::header_bytes`]. A leader's second state shares most of it.
    pub fn header_bytes(&self) -> u64 {
        self.committed.current().map_or(0, State::header_bytes)
    }

    /// The size of the letters and launches in the outbox, as far as they may all be on their way at once.
    pub fn mail_bytes(&self) -> u64 {
        let state = self.leader.as_ref().map(|it| it.speculative()).or(self.committed.current());
        state.map_or(0, |state| state.outbox.bytes().total().min(MAIL_BYTES_MAX))
    }

    /// The size of the changes that this replica has made as a leader, and that are not committed yet.
    pub fn uncommitted_bytes(&self) -> usize {
        self.leader.as_ref().map_or(0, |leader| leader.uncommitted_bytes())
    }

    /// The size of the machines whose steps have been paused, and have not come back from their workers.
    pub fn paused_bytes(&self) -> usize {
        self.leader.as_ref().map_or(0, |leader| leader.paused_bytes())
    }

    /// How much fuel steps have spent in this leader's turns.
    pub fn inline_fuel(&self) -> u64 {
        self.leader.as_ref().map_or(0, |leader| leader.inline_fuel())
    }

    /// What each owner's steps have cost since the last call.
    pub fn take_costs(&mut self) -> Costs {
        self.leader.as_mut().map(|leader| leader.take_costs()).unwrap_or_default()
    }

    /// Whether those have a step that has rewritten a large agent.
    pub fn has_taken_bulky_step(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.has_taken_bulky_step())
    }

    /// If many agents in the store are overdue, when the place will be ready to wake more. It does so only in a turn without
    /// [`Room::holds_backlog`](crate::Room::holds_backlog), and after one with that it sets no deadline for them.
    pub fn backlog_paused_until(&self) -> Option<Moment> {
        self.leader.as_ref()?.backlog_paused_until()
    }

    /// The same for the leave that large steps need on a small disk. Only one place of a node may have that at a time.
    pub fn growth_paused_until(&self) -> Option<Moment> {
        self.leader.as_ref()?.growth_paused_until()
    }

    pub fn host_need(&mut self, now: Moment) -> HostNeed {
        self.leader.as_mut().map_or(HostNeed::Any, |leader| leader.host_need(now))
    }

    /// A throttled owner's agents begin no step here. A new leader throttles nobody.
    pub fn set_throttled(&mut self, owner: Tenant, is_throttled: bool) {
        self.leader.iter_mut().for_each(|leader| leader.set_throttled(owner, is_throttled));
    }

    /// Whether this replica leads, and began to while its cluster was loading a backup.
    pub fn is_loading(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.is_loading())
    }

    /// A leader's committed tables, if it may serve reads now.
    pub fn publish(&self) -> Option<PublishedTables> {
        self.leader.as_ref()?.publish(self.committed.current()?)
    }

    pub fn is_leading(&self) -> bool {
        self.leader.is_some()
    }

    /// Makes this replica the leader. Call it once every record of earlier leaders has been applied.
    /// The seed must be new each time. `heard` is the place's steady clock, if this replica knows its
    /// reading. Returns the steady clock that the new leader uses.
    pub fn lead(
        &mut self,
        context: Context<'_>,
        seed: [u8; 32],
        heard: Option<SteadyClock>,
    ) -> SteadyClock {
        let leader = Leader::new(self.committed.upgrade(), context, seed, heard);
        self.leader.insert(Box::new(leader)).steady_clock()
    }

    /// Ends the leadership, and discards everything that is not committed. Commands that have no reply
    /// yet will never get one from this replica.
    pub fn depose(&mut self) {
        self.leader = None;
    }

    /// Applies the next record. At a leader, it is always that leader's own oldest proposal.
    pub fn handle_committed(
        &mut self,
        context: Context<'_>,
        record: &Bytes,
    ) -> Result<Counters, Malformed> {
        if let Some(leader) = &mut self.leader {
            return Ok(leader.handle_committed(self.committed.upgrade(), context, record));
        }
        self.follow(std::slice::from_ref(record)).map(|()| Counters::default())
    }

    /// Applies the next records at a replica that does not lead. The more there are, the less each costs.
    pub fn follow(&mut self, records: &[Bytes]) -> Result<(), Malformed> {
        assert!(self.leader.is_none(), "a leader commits only its own records");
        self.committed.apply_records(records)?;
        if let Some(state) = self.committed.current_mut().filter(|it| !it.has_tally()) {
            state.take_tally();
        }
        Ok(())
    }

    /// Whether a record can be decoded, and needs no programs other than `programs`. A record that
    /// fails this check must never reach a log, where it would stop every replica.
    pub fn can_read(record: &[u8], programs: &[ProgramHash]) -> bool {
        legacy::can_read(record, programs)
    }

    /// A record that has been applied here, without the images of agents that have left since.
    pub fn elide(&self, record: &Bytes) -> Elided {
        stored::elide(record, |id| self.committed.has_left(id))
    }

    pub fn handle_message(&mut self, context: Context<'_>, message: Message) {
        if let Some(leader) = &mut self.leader {
            leader.handle_message(self.committed.upgrade(), context, message);
        }
    }

    /// `at` is this place, or a retired one that it answers for.
    pub fn handle_command(&mut self, ticket: Ticket, at: PlaceId, command: Command) {
        if let Some(leader) = &mut self.leader {
            leader.handle_command(ticket, at, command);
        }
    }

    pub fn handle_stepped(&mut self, context: Context<'_>, stepped: Stepped) {
        if let Some(leader) = &mut self.leader {
            if !matches!(stepped.done, Done::Agents(_)) {
                leader.stir();
            }
            leader.handle_stepped(context, stepped);
        }
    }

    /// Call this when [`Hints::poll_news`] says so. Returns whether the place now has work to do.
    pub fn handle_hints(&mut self, hints: &Hints) -> bool {
        self.leader.as_mut().is_some_and(|leader| leader.handle_hints(hints))
    }

    /// Call this when messages to these places, or to those that they answer for, may have been lost,
    /// because they have new leaders or a connection broke. This only makes the retries happen
    /// sooner. The places must be in ascending order.
    pub fn handle_rerouted(&mut self, context: Context<'_>, places: &[PlaceId]) {
        if let Some(leader) = &mut self.leader {
            leader.handle_rerouted(context, places);
        }
    }

    /// Without any, [`Place::handle_rerouted`] does nothing.
    pub fn has_open_offers(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.has_open_offers())
    }

    /// After a commit or a verdict: whether to call [`Place::advance`] even if the next deadline has not come.
    pub fn wants_turn(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.wants_turn())
    }

    /// Does what is due, and a bounded amount of the work that waits.
    pub fn advance(&mut self, context: Context<'_>) {
        if let Some(leader) = &mut self.leader {
            leader.advance(self.committed.upgrade(), context);
        }
    }

    pub fn poll_proposal(&mut self, now: Moment) -> Option<Proposal> {
        self.leader.as_mut()?.poll_proposal(now)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.leader.as_mut()?.poll_output()
    }

    /// When the place next has something to do without any input. That may be now.
    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        self.leader.as_ref()?.next_deadline(now)
    }

    /// A measure of the work in progress: how many agents the place has recently offered or has yet to
    /// run. It leaves out sleeping agents, and agents in doubt towards a place that stopped answering
    /// long ago.
    pub fn agents_under_way(&self) -> OwnerCounts {
        self.leader.as_ref().map(|leader| leader.agents_under_way()).unwrap_or_default()
    }

    /// The memory that each owner's agents take, unless all of them together take little.
    pub fn heavy_owners(&self) -> OwnerCounts {
        let residents = self.committed.current().map(|it| &it.residents);
        let Some(residents) = residents.filter(|it| it.active_bytes() >= HEAVY_BYTES_MIN) else {
            return OwnerCounts::default();
        };
        let owners = residents.bytes().owners();
        owners
            .map(|it| {
                (Tenant::of_owner(it).unwrap_or_default(), residents.active_bytes_of(it) as usize)
            })
            .collect()
    }

    /// The programs that the leader's queued work needs, and that no proposal has named yet.
    pub fn programs_not_proposed(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        self.leader.iter().flat_map(|leader| leader.programs_not_proposed())
    }

    /// A summary of the committed state.
    pub fn place_summary(&self, now: Moment) -> PlaceSummary {
        PlaceSummary::of(&self.committed.to_current(), self.oldest_doubt(now))
    }

    pub fn launch_counts(&self) -> crate::inspect::launch_counts::LaunchCounts {
        crate::inspect::launch_counts::LaunchCounts::of(&self.committed.to_current())
    }

    pub fn oldest_doubt(&self, now: Moment) -> Option<crate::inspect::place_summary::OldestDoubt> {
        self.leader.as_ref()?.oldest_doubt(now)
    }

    /// A summary for display only. A leader's summary includes changes that are not committed yet.
    pub fn summary(&self) -> Summary {
        let committed = self.committed.to_current();
        let state = self.leader.as_ref().map_or(&*committed, |leader| leader.speculative());
        // A leader that has been deposed without knowing it may wrongly conclude that it has lost data,
        // so only a committed halt is shown.
        Summary { is_halted: committed.is_halted, ..state.summary() }
    }
}
