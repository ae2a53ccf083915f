//! Scheduling agents' steps, and turning their effects into changes.
//!
//! A step is first tried *inline*, as part of the place's turn, with a little fuel. That is enough for
//! nearly all steps. A step that needs more is *long*: it runs again on a worker thread against a copy
//! of the tables, while the place continues. A long step commits if its table calls would still get the
//! same answers. Otherwise it runs again with a lock on what it has read (`locks.rs`), so that it cannot be
//! starved by conflicts. Steps wait in queues that serve each tenant in turn (`fair.rs`). A tenant
//! loses its turn while it has a few megabytes of steps uncommitted, so that the others' records do not wait behind more.
//!
//! Steps that the host's backstop isolates get no inline attempt. They have their own queue and run one
//! at a time, so that they do not delay other agents' long steps.
//!
//! While the outbox holds too many of an owner's letters for a home, a step that would add to them is discarded and
//! its agent is held back. So is any long step of that home's launches. A held agent remains a
//! resident, so the place's capacity limits how many are held.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use super::Leader;
use super::draft::Draft;
use super::fair::{FairQueue, Tenant};
use super::locks::Lock;
use super::rest::HEAVY_ITEMS_MIN;
use super::room::is_short_of_disk;
use crate::agent::post::{Address, Posts};
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::handoff::letter::Letter;
use crate::host::long::{Done, Step, Stepped, Work};
use crate::host::{Context, Output};
use crate::ids::{Moment, Name, PlaceId, ResidentId};
use crate::record::Change;
use crate::state::State;
use crate::step::{AgentStep, AgentStepped, Effects, TableCall};

/// The fuel for an inline attempt, which lasts about a third of a millisecond.
const INLINE_FUEL: u64 = 100_000;
/// Merely restoring and saving a larger image takes too long to do inline.
const INLINE_BYTES_MAX: usize = 6 << 20;
/// For each tenant. The host decides how many of them really run at once.
const LONG_STEPS_AT_ONCE_MAX: usize = 4;
/// A leader that finds itself too small for an agent's step waits this long for a larger one to take
/// over, before it fails the agent.
const LARGER_HOST_PATIENCE: Duration = Duration::from_secs(30);

/// A home, and an owner whose letters go there.
type Channel = (PlaceId, Name);

#[derive(Clone)]
pub struct Scheduler {
    /// Tells this leader's steps from those of an earlier one on the same node.
    tenure: u64,
    seed: [u8; 32],
    steps: u64,
    /// The random seeds of steps that were not recorded after their inline attempt. Such steps are
    /// rare.
    seeds: BTreeMap<ResidentId, [u8; 32]>,
    /// The residents that have yet to be sorted into `runnable`.
    woken: Vec<ResidentId>,
    runnable: FairQueue,
    /// The residents whose inline attempt did not finish.
    long: FairQueue,
    isolated: VecDeque<ResidentId>,
    /// The residents that wait for the letters towards their home to drain, by home and owner. No
    /// queue is empty.
    held: BTreeMap<Channel, VecDeque<ResidentId>>,
    running: BTreeMap<ResidentId, Running>,
    /// How many of the running steps each tenant has, or with `None`, how many are isolated.
    running_counts: BTreeMap<Option<Tenant>, usize>,
    /// The residents whose heavy steps were discarded because their owner was resting. See `rest.rs`.
    postponed: BTreeMap<ResidentId, Tenant>,
    /// The residents that this host is too small for, which wait until their time in `patient_until`.
    oversized: Vec<ResidentId>,
    /// An entry outlasts the wait, until the step is recorded, so that no step waits twice.
    patient_until: BTreeMap<ResidentId, Moment>,
}

#[derive(Clone)]
struct Running {
    counted_for: Option<Tenant>,
    stop: Arc<AtomicBool>,
    /// The agent had to stop when the step began, so none of its code runs.
    only_stops: bool,
}

/// Why a step was not recorded after its inline attempt.
enum Deferred {
    TooLong,
    BackedUp {
        home: Channel,
    },
    /// It waits in `room.rs`.
    NoRoom,
    /// It would write to a row that a long step has locked.
    Locked,
    Oversized,
    /// It waits in `confirm.rs`.
    MapUnconfirmed,
}

impl Scheduler {
    pub fn new(committed: &State, seed: [u8; 32]) -> Scheduler {
        let runnable = committed
            .residents
            .iter()
            .filter(|(_, resident)| matches!(resident.wait, Wait::Over(_)));
        Scheduler {
            tenure: u64::from_le_bytes(*seed.first_chunk().expect("a seed is 32 bytes")),
            seed,
            steps: 0,
            seeds: BTreeMap::new(),
            woken: runnable.map(|(id, _)| id).collect(),
            runnable: FairQueue::default(),
            long: FairQueue::default(),
            isolated: VecDeque::new(),
            held: BTreeMap::new(),
            running: BTreeMap::new(),
            running_counts: BTreeMap::new(),
            postponed: BTreeMap::new(),
            oversized: Vec::new(),
            patient_until: BTreeMap::new(),
        }
    }

    pub fn wake(&mut self, id: ResidentId) {
        self.woken.push(id);
    }

    pub fn len(&self) -> usize {
        self.woken.len() + self.runnable.len() + self.long.len() + self.running.len()
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.oversized.iter().filter_map(|id| self.patient_until.get(id)).min().copied()
    }

    pub fn can_start(&self, draft: &Draft) -> bool {
        !self.woken.is_empty()
            || self.runnable.has_any(|tenant, _| draft.has_room_for(tenant))
            || self.long.has_any(|tenant, id| {
                has_room(&self.running_counts, &self.postponed, draft, tenant, *id)
            })
            || self.can_start_isolated()
            || self.drained_home(draft.state()).is_some()
    }

    fn drained_home(&self, state: &State) -> Option<Channel> {
        self.held.keys().find(|(home, owner)| !state.outbox.is_backed_up(*home, owner)).cloned()
    }

    fn hold(&mut self, home: Channel, id: ResidentId) {
        self.held.entry(home).or_default().push_back(id);
    }

    /// Releases one held resident at a time, because its step may fill the outbox again.
    fn release(&mut self, state: &State) -> Option<ResidentId> {
        let home = self.drained_home(state)?;
        let queue = self.held.get_mut(&home)?;
        let id = queue.pop_front();
        if queue.is_empty() {
            self.held.remove(&home);
        }
        id
    }

    fn can_start_isolated(&self) -> bool {
        !self.isolated.is_empty() && !self.running_counts.contains_key(&None)
    }

    /// The next long step that there is room for. One whose launch is isolated changes queues here.
    fn next_long(
        &mut self,
        draft: &Draft,
        is_isolated: impl Fn(ResidentId) -> bool,
    ) -> Option<(ResidentId, bool)> {
        while let Some(id) = self
            .long
            .pop(|tenant, id| has_room(&self.running_counts, &self.postponed, draft, tenant, *id))
        {
            if !is_isolated(id) {
                return Some((id, false));
            }
            self.isolated.push_back(id);
        }
        self.can_start_isolated().then(|| self.isolated.pop_front())?.map(|id| (id, true))
    }

    /// Returns the random seed for a step. No two steps share a seed. Only a step that uses randomness
    /// pays for hashing it.
    ///
    /// A step that is run again keeps its seed. The numbers that it drew may be why it was too long or
    /// was held back, so drawing again would make those outcomes less likely than the agent's source
    /// says.
    fn seed_for(&mut self, id: ResidentId) -> [u8; 32] {
        self.steps += 1;
        let mut seed = self.seed;
        seed.iter_mut().zip(self.steps.to_le_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.seeds.get(&id).copied().unwrap_or(seed)
    }

    fn keep_seed(&mut self, id: ResidentId, seed: [u8; 32]) {
        self.seeds.insert(id, seed);
    }
}

fn has_room(
    running_counts: &BTreeMap<Option<Tenant>, usize>,
    postponed: &BTreeMap<ResidentId, Tenant>,
    draft: &Draft,
    tenant: Tenant,
    id: ResidentId,
) -> bool {
    let state = draft.state();
    let is_cancelled =
        || state.residents.get(id).is_some_and(|it| state.cancellation_of(it).is_some());
    let at_once_max =
        if postponed.values().any(|it| *it == tenant) { 1 } else { LONG_STEPS_AT_ONCE_MAX };
    running_counts.get(&Some(tenant)).is_none_or(|count| *count < at_once_max)
        && draft.has_room_for(tenant)
        && (!draft.rests.contains(tenant) || is_cancelled())
}

impl Leader {
    /// Runs the first step of an agent that has arrived. If the step finishes inline, only the state
    /// after it is stored. Otherwise the agent is stored as it arrived, and its step runs later.
    pub(super) fn receive_agent(&mut self, context: Context<'_>, resident: Resident) {
        let id = self.draft.state().residents.next_id();
        let Some((reason, resident)) = self.try_step(context, id, resident) else { return };
        // Update the clock, so that the resident records when it began to run.
        self.draft.change(Change::Clock(self.clock.now()));
        self.take_events();
        self.draft.change(Change::Put { id, resident: Box::new(resident) });
        // The only event says that the agent is runnable. Discard it, because the inline attempt has
        // been made.
        self.draft.drain_events().for_each(drop);
        self.defer(id, reason);
    }

    /// Runs or starts one step, and returns whether there was any.
    pub(super) fn run_next(&mut self, context: Context<'_>) -> bool {
        for id in std::mem::take(&mut self.scheduler.woken) {
            self.scheduler.runnable.push(self.tenant_of(id), id);
        }
        if let Some(id) = self.locks.take(context.now) {
            self.start_long(context, id, false);
        } else if let Some((id, is_isolated)) = self.scheduler.next_long(&self.draft, |id| {
            let resident = self.draft.state().residents.get(id);
            resident.is_some_and(|it| context.backstop.is_isolated(&it.terms.launch))
        }) {
            match self.backed_up_home(&self.runnable(id)) {
                Some(home) => self.scheduler.hold(home, id),
                None => self.start_long(context, id, is_isolated),
            }
        } else if let Some(id) = self
            .locks
            .pop_released_inline()
            .or_else(|| self.scheduler.release(self.draft.state()))
            .or_else(|| self.scheduler.runnable.pop(|tenant, _| self.draft.has_room_for(tenant)))
        {
            let (tenant, earlier_bytes) = (self.tenant_of(id), self.draft.open_bytes());
            match self.try_step(context, id, self.runnable(id)) {
                Some((reason, _)) => self.defer(id, reason),
                None => self.draft.count_step(tenant, earlier_bytes),
            }
        } else {
            return false;
        }
        true
    }

    fn defer(&mut self, id: ResidentId, reason: Deferred) {
        match reason {
            Deferred::TooLong => self.scheduler.long.push(self.tenant_of(id), id),
            Deferred::Locked => self.locks.hold_back_inline(id),
            Deferred::Oversized => self.scheduler.oversized.push(id),
            Deferred::BackedUp { home } => self.scheduler.hold(home, id),
            Deferred::NoRoom | Deferred::MapUnconfirmed => {}
        }
    }

    fn tenant_of(&self, id: ResidentId) -> Tenant {
        let resident = self.draft.state().residents.get(id);
        Tenant::of(&resident.expect("only its own step removes a runnable machine").terms.launch)
    }

    /// Stops the long steps of cancelled agents, and ends the waits for a larger host or for the time.
    pub(super) fn review_steps(&mut self, context: Context<'_>) {
        let (state, scheduler) = (self.draft.state(), &mut self.scheduler);
        let is_cancelled =
            |id| state.residents.get(id).is_some_and(|it| state.cancellation_of(it).is_some());
        for (id, running) in &scheduler.running {
            if is_cancelled(*id) {
                running.stop.store(true, Relaxed);
            }
        }
        scheduler.woken.extend(scheduler.oversized.extract_if(.., |id| {
            is_cancelled(*id) || scheduler.patient_until.get(id).is_none_or(|it| context.now >= *it)
        }));
        for (due, mut stepped) in std::mem::take(&mut self.early_steps) {
            let running = self.scheduler.running.get(&stepped.id);
            stepped.result.take_if(|_| running.is_some_and(|it| it.stop.load(Relaxed)));
            match stepped.result.is_none() || context.now >= due {
                true => self.finish_long(context, stepped),
                false => self.early_steps.push((due, stepped)),
            }
        }
    }

    fn waits_for_larger_host(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        effects: &Effects,
    ) -> bool {
        let now = context.now;
        effects.needs_larger_host
            && context.has_other_nodes
            && now < *self.scheduler.patient_until.entry(id).or_insert(now + LARGER_HOST_PATIENCE)
    }

    fn runnable(&self, id: ResidentId) -> Resident {
        let resident = self
            .draft
            .state()
            .residents
            .get(id)
            .filter(|resident| matches!(resident.wait, Wait::Over(_)));
        resident.expect("only its own step changes a machine whose wait is over").clone()
    }

    fn prepare(&mut self, context: Context<'_>, id: ResidentId, resident: Resident) -> AgentStep {
        let state = self.draft.state();
        let program = context.programs.get(&resident.terms.program);
        AgentStep {
            place: state.id,
            id,
            program: program.expect("a replica has the code that its state names").clone(),
            directory: context.directory.clone(),
            tables: self.draft.tables().clone(),
            clock: self.clock.now(),
            time_of_day: self.clock.time_of_day(),
            starts_at: self.clock.time_for_step(),
            seed: self.scheduler.seed_for(id),
            cancellation: state
                .cancellation_of(&resident)
                .or_else(|| context.hints.cancellation_of(&resident))
                .or_else(|| self.shortage.cancellation_of(id)),
            resident,
            host_memory_bytes: context.backstop.memory_bytes_max(),
            fault: None,
            is_undecodable: false,
            stop: None,
        }
    }

    fn backed_up_home(&self, resident: &Resident) -> Option<Channel> {
        let (home, owner) = (resident.terms.home, resident.terms.launch.owner());
        // Letters to a lost home drain only after the loss recovery, which waits for stranded agents.
        // Holding a stranded agent back would therefore deadlock.
        let is_stranded = resident.wait == Wait::Over(Wakeup::Stranded);
        (!is_stranded && self.draft.state().outbox.is_backed_up(home, owner))
            .then(|| (home, owner.into()))
    }

    /// Records the resident's step if it finishes inline. Otherwise gives the resident back unchanged.
    fn try_step(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        resident: Resident,
    ) -> Option<(Deferred, Resident)> {
        if resident.size_bytes() > INLINE_BYTES_MAX {
            return Some((Deferred::TooLong, resident));
        }
        let step = self.prepare(context, id, resident);
        let attempt = step.watched_attempt(context.backstop, INLINE_FUEL);
        // Drop the step's copy of the tables first, so that its writes need not copy any pages.
        let AgentStep { tables, resident, seed, .. } = step;
        drop(tables);
        let reason = self
            .finish_inline(context, id, &resident, attempt.map(|(effects, _)| effects))
            .err()?;
        self.scheduler.keep_seed(id, seed);
        Some((reason, resident))
    }

    fn finish_inline(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        before: &Resident,
        effects: Option<Effects>,
    ) -> Result<(), Deferred> {
        let effects = effects.ok_or(Deferred::TooLong)?;
        if self.waits_for_larger_host(context, id, &effects) {
            return Err(Deferred::Oversized);
        }
        if self.locks.forbid_inline(&before.terms.launch, &effects.writes) {
            return Err(Deferred::Locked);
        }
        if !effects.posts.is_empty()
            && let Some(home) = self.backed_up_home(&effects.resident)
        {
            return Err(Deferred::BackedUp { home });
        }
        if !self.must_stop(context, id, before)
            && let Some(obstacle) = self.lack_for_step(context, id, before, &effects)
        {
            self.shortage.hold(id, obstacle);
            return Err(Deferred::NoRoom);
        }
        if self.must_confirm_map(context, id, &effects) {
            return Err(Deferred::MapUnconfirmed);
        }
        self.record_step(context, id, effects);
        Ok(())
    }

    fn must_confirm_map(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        effects: &Effects,
    ) -> bool {
        let is_held =
            self.unconfirmed.hold(context.now, context.map_freshness, id, effects.map_use);
        if is_held {
            self.outputs.push_back(Output::ConfirmMap);
        }
        is_held
    }

    fn start_long(&mut self, context: Context<'_>, id: ResidentId, is_isolated: bool) {
        let (counted_for, stop) = ((!is_isolated).then(|| self.tenant_of(id)), Arc::default());
        *self.scheduler.running_counts.entry(counted_for).or_default() += 1;
        let resident = self.runnable(id);
        let only_stops = self.must_stop(context, id, &resident);
        self.scheduler
            .running
            .insert(id, Running { counted_for, stop: Arc::clone(&stop), only_stops });
        let step = AgentStep { stop: Some(stop), ..self.prepare(context, id, resident) };
        self.scheduler.keep_seed(id, step.seed);
        self.run_elsewhere(Work::Agent(Box::new(step)));
    }

    pub(super) fn run_elsewhere(&mut self, work: Work) {
        self.outputs.push_back(Output::Run(Box::new(Step { tenure: self.scheduler.tenure, work })));
    }

    pub fn handle_stepped(&mut self, context: Context<'_>, stepped: Stepped) {
        match stepped.done {
            _ if stepped.tenure != self.scheduler.tenure => {}
            Done::Agent(stepped) => self.finish_long(context, *stepped),
            Done::Read { ticket, answers, bytes_max } => {
                self.finish_read(ticket, answers, bytes_max)
            }
            Done::RemoteScan { call, answer } => {
                self.finish_remote_scan(context.now, *call, answer)
            }
            Done::Dump { ticket, view } => self.finish_inspect(ticket, view),
        }
    }

    fn finish_long(&mut self, context: Context<'_>, stepped: AgentStepped) {
        self.clock.observe(context);
        if let Some((effects, _)) = &stepped.result
            && effects.earliest_end > self.clock.now()
        {
            let due = context.now + effects.earliest_end.since(self.clock.now());
            return self.early_steps.push((due, stepped));
        }
        let id = stepped.id;
        let running = self.scheduler.running.remove(&id);
        let only_stops = running.as_ref().is_some_and(|it| it.only_stops);
        if let Some(Running { counted_for, .. }) = running {
            let counts = &mut self.scheduler.running_counts;
            counts.entry(counted_for).and_modify(|count| *count -= 1);
            counts.retain(|_, count| *count > 0);
        }
        let Some((effects, reads)) = stepped.result else {
            self.locks.release(id);
            return self.scheduler.wake(id);
        };
        let tenant = self.tenant_of(id);
        let is_heavy =
            effects.writes.len() + effects.posts.len() + effects.spawned.len() >= HEAVY_ITEMS_MIN;
        if is_heavy
            && self.draft.rests.contains(tenant)
            && self.scheduler.postponed.insert(id, tenant).is_none()
        {
            self.locks.release(id);
            return self.scheduler.long.push_front(tenant, id);
        }
        let must_wait = self.locks.forbid(id, tenant, &effects.writes);
        let precedes_writers = effects.writes.is_empty() && self.locks.has_lapsed(id);
        if must_wait || !(precedes_writers || reads.still_hold(self.draft.tables())) {
            let lock = Lock::new(id, tenant, reads.footprint());
            if must_wait {
                self.locks.release(id);
                self.locks.hold_back_long(lock);
            } else if self.locks.handle_conflict(lock) {
                self.start_long(context, id, false);
            }
            return;
        }
        self.locks.release(id);
        if self.waits_for_larger_host(context, id, &effects) {
            return self.defer(id, Deferred::Oversized);
        }
        let before = self.runnable(id);
        if !only_stops && let Some(obstacle) = self.lack_for_step(context, id, &before, &effects) {
            return self.shortage.hold(id, obstacle);
        }
        if self.must_confirm_map(context, id, &effects) {
            return;
        }
        self.draft.counters().long_steps += 1;
        if is_heavy {
            self.draft.count_heavy(context.now, before.terms.launch.owner());
        }
        let earlier_bytes = self.draft.open_bytes();
        self.record_step(context, id, effects);
        self.draft.count_step(tenant, earlier_bytes);
    }

    /// Turns the effects of a finished step into changes, all in the same record.
    fn record_step(&mut self, context: Context<'_>, id: ResidentId, effects: Effects) {
        let Effects {
            writes,
            posts,
            spawned,
            mut resident,
            table_call,
            stranded,
            clock,
            machine,
            map_use: _,
            needs_larger_host: _,
            earliest_end: _,
        } = effects;
        let address = Address { place: self.draft.state().id, resident: id };
        self.scheduler.seeds.remove(&id);
        self.scheduler.postponed.remove(&id);
        self.scheduler.patient_until.remove(&id);
        let earlier = self.draft.state().residents.get(id).map(|earlier| &earlier.wait);
        assert!(matches!(earlier, None | Some(Wait::Over(_))), "a waiting agent has taken a step");
        // A sleep counts from the end of its step, which may have run for a long time.
        if let Wait::Sleep { until } = &mut resident.wait {
            until.0 = until.0.saturating_add(self.clock.now().0.saturating_sub(clock.0));
        }
        self.draft.counters().steps += 1;
        self.draft.change(Change::Clock(self.clock.now()));
        let (launch, rows_bytes) = (&resident.terms.launch, self.draft.tables().size_bytes());
        writes.into_iter().for_each(|write| self.draft.change(Change::Write(write)));
        self.shortage
            .note_rows(launch, self.draft.tables().size_bytes() as i64 - rows_bytes as i64);
        self.shortage.note_step(id);
        self.locks.note_step(id);
        let (home, number) = (resident.terms.home, resident.letters_sent);
        let mut posts = (!posts.is_empty()).then(|| {
            resident.letters_sent += 1;
            Posts { launch: resident.terms.launch.clone(), machine, number, address, posts }
        });
        if let Some(posts) = &mut posts
            && is_short_of_disk(context)
            && let Some(before) = self.draft.state().residents.get(id)
        {
            for state in posts.take_stored_states(before) {
                self.draft.change(Change::KeepState { id, state: Box::new(state) });
            }
        }
        if let Some(TableCall { place, table, operation }) = table_call {
            let launch = resident.terms.launch.clone();
            let letter = Letter::TableCall { reply_to: address, launch, table, operation };
            self.draft.change(Change::Mail { to: place, letter: Box::new(letter) });
        }
        if let Some(letter) = stranded {
            self.draft.change(Change::Mail { to: home, letter: Box::new(letter) });
        }
        let has_ended = resident.boundaries.is_empty();
        self.draft.change(if has_ended {
            Change::Remove { id }
        } else {
            Change::Put { id, resident: Box::new(resident) }
        });
        // The posts come after the resident, because a home that is this place answers them at once.
        if let Some(posts) = posts {
            self.draft.change(Change::Mail { to: home, letter: Box::new(Letter::Posts(posts)) });
        }
        for resident in spawned {
            let id = self.draft.state().residents.next_id();
            self.draft.change(Change::Put { id, resident: Box::new(resident) });
        }
    }
}
