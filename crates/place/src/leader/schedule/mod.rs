//! Choosing which agent takes a step next, and where.
//!
//! A step begins *inline*, as part of the place's turn, and a small one ends there. One that needs more is paused, and
//! goes on at a worker thread with its copy of the tables, while the place continues. At a busy place it pauses
//! at its first scan already. So any number of steps run at once, and the place's own thread only orders them:
//! a step commits if nobody has written what it read since its copy was made.
//!
//! Steps wait in queues that serve each tenant in turn (`fair.rs`). A tenant loses its turn while it has a few
//! megabytes of steps uncommitted, so that the others' records do not wait behind more, and while
//! the host throttles its owner (`cost.rs`). Steps that are likely to
//! conflict wait in `lanes.rs` instead. Those that the host's backstop isolates have their own queue and run one
//! at a time, so that they do not delay other agents' long steps.
//!
//! `attempt.rs` runs a step inline, and `workers.rs` elsewhere. If it knows the time, it waits for its turn in `line.rs`.
//! `gate.rs` decides whether it may commit, and `record.rs` then makes its changes.
//! One that may not commit yet waits in `blocked.rs`, or for a lock (`locks.rs`).
//! `arrivals.rs` lets a visit's step come before the verdict on its hop. At a place that cannot keep up, even small steps
//! go to a worker (`convoy.rs`). `backlog.rs` tells the homes of a long queue.

mod arrivals;
mod attempt;
mod backlog;
mod blocked;
mod confirm;
mod convoy;
mod cost;
mod gate;
mod host_need;
mod lanes;
mod line;
mod record;
mod workers;

use std::collections::{BTreeMap, VecDeque};

use self::arrivals::Arrivals;
pub use self::blocked::{Blocked, BlockedSteps};
use self::convoy::Convoy;
pub use self::cost::Costs;
pub use self::host_need::HostNeed;
use self::lanes::{Habits, LaneId, Lanes, Member};
use self::line::Line;
use self::workers::{Pool, Workers};
use super::Leader;
use super::draft::Draft;
use super::fair::{FairQueue, Tenant};
use crate::agent::cancellation::Cancellation;
use crate::agent::resident::{Resident, Wait};
use crate::host::Context;
use crate::ids::{Moment, ResidentId};
use crate::state::State;
use crate::step::MapUse;
use crate::store::footprint::Footprint;

/// A step that spends less takes no longer than its trip to a worker would.
const CHEAP_STEP_FUEL: u64 = 4_000;

#[derive(Default)]
pub struct Scheduler {
    /// Tells this leader's steps from those of an earlier one on the same node.
    pub(super) tenure: u64,
    seed: [u8; 32],
    steps: u64,
    /// What inline steps have spent since the leader began.
    inline_fuel: u64,
    /// A moving average of what a step spends.
    usual_fuel: u64,
    /// What the host has yet to hear of.
    costs: Costs,
    /// The steps that were not recorded after their first inline attempt.
    retries: BTreeMap<ResidentId, Box<Retry>>,
    /// See [`Effects::next_seed`](crate::step::Effects::next_seed).
    next_seeds: BTreeMap<ResidentId, [u8; 32]>,
    /// The residents that have yet to be sorted into `runnable`.
    woken: Vec<ResidentId>,
    runnable: FairQueue,
    /// The steps that wait for a worker.
    short: FairQueue,
    long: FairQueue,
    isolated: VecDeque<ResidentId>,
    lanes: Lanes,
    habits: Habits,
    drain_rate: backlog::DrainRate,
    pub(super) arrivals: Arrivals,
    workers: Workers,
    line: Line,
    convoy: Option<Box<Convoy>>,
    visits_before_convoy: usize,
    large_steps: host_need::LargeSteps,
}

/// What the attempts at one step have in common.
struct Retry {
    seed: [u8; 32],
    /// Older steps have lower ones.
    rank: u64,
    /// When it was first attempted.
    since: Moment,
    /// Whether it has outgrown the threads for short steps.
    is_long: bool,
    /// The rows over which it has met conflicts.
    contested: Footprint,
    /// What it had read when it met those conflicts. It locks these from then on.
    read: Footprint,
    /// How often it has met a conflict after its lock had lapsed.
    overtaken: u8,
    /// Once it has been late: how far in the future its next ticket is to be.
    lead_micros: Option<u64>,
    /// How wide its next ticket is to be.
    width_micros: u64,
    /// The end of its wait for a larger host, so that it does not wait twice.
    patient_until: Option<Moment>,
    /// The use of the map for which it has waited already.
    confirmed: MapUse,
    /// The one that its latest attempt knew of.
    cancellation: Option<Cancellation>,
}

impl Retry {
    fn member(&self, id: ResidentId) -> Member {
        Member { rank: self.rank, id, pool: if self.is_long { Pool::Long } else { Pool::Short } }
    }
}

impl Scheduler {
    pub fn new(committed: &State, seed: [u8; 32]) -> Scheduler {
        let runnable = committed
            .residents
            .active()
            .filter(|(_, resident)| matches!(resident.wait, Wait::Over(_)));
        Scheduler {
            tenure: u64::from_le_bytes(*seed.first_chunk().expect("a seed is 32 bytes")),
            seed,
            woken: runnable.map(|(id, _)| id).collect(),
            ..Scheduler::default()
        }
    }

    pub fn wake(&mut self, id: ResidentId) {
        self.woken.push(id);
    }

    pub fn len(&self) -> usize {
        let for_workers = self.short.len() + self.long.len() + self.lanes.steps();
        let in_convoy = self.convoy.as_ref().map_or(0, |it| it.length().1);
        let to_begin = self.woken.len() + self.runnable.len() + self.arrivals.count_early();
        to_begin + for_workers + self.workers.steps() + in_convoy
    }

    /// Most of [`Scheduler::len`], by tenant.
    pub fn lengths(&self) -> impl Iterator<Item = (Tenant, usize)> {
        let queued = self.runnable.lengths().chain(self.short.lengths()).chain(self.long.lengths());
        let in_convoy = self.convoy.as_deref().map(Convoy::length);
        queued.chain(self.lanes.lengths()).chain(self.workers.series()).chain(in_convoy)
    }

    /// Whether this owner's inputs may be taken now.
    pub fn has_room_for_inputs(&self, owner: Tenant) -> bool {
        self.convoy.as_deref().and_then(Convoy::waiting_owner) != Some(owner)
    }

    fn has_cheap_steps(&self) -> bool {
        self.usual_fuel <= CHEAP_STEP_FUEL
    }

    pub fn inline_fuel(&self) -> u64 {
        self.inline_fuel
    }

    pub fn paused_bytes(&self) -> usize {
        self.workers.paused_bytes() + self.arrivals.bytes()
    }

    /// Frees the memory that empty queues keep.
    pub fn repack(&mut self) {
        if self.len() == 0 && self.retries.is_empty() {
            let Scheduler { tenure, seed, steps, inline_fuel, large_steps, .. } = *self;
            *self =
                Scheduler { tenure, seed, steps, inline_fuel, large_steps, ..Scheduler::default() };
        }
    }

    fn can_start(&self, draft: &Draft) -> bool {
        let has_any = |queue: &FairQueue, pool| {
            queue.has_any(|tenant, id| self.workers.has_room(draft, pool, tenant, *id))
        };
        !self.woken.is_empty()
            || self.runnable.has_any(|tenant, _| draft.has_room_for(tenant))
            || has_any(&self.short, Pool::Short)
            || has_any(&self.long, Pool::Long)
            || self.next_lane(draft).is_some()
            || self.can_start_isolated()
            || self.convoy.as_ref().is_some_and(|it| it.can_start_stint(draft))
    }

    fn can_start_isolated(&self) -> bool {
        !self.isolated.is_empty() && !self.workers.runs_isolated()
    }

    fn note_fuel_of_step(&mut self, fuel: u64) {
        self.usual_fuel = (3 * self.usual_fuel + fuel.min(u32::MAX.into())) / 4;
    }

    fn next_lane(&self, draft: &Draft) -> Option<(u64, LaneId)> {
        self.lanes.next(|tenant, it| self.workers.has_room(draft, it.pool, tenant, it.id))
    }

    /// The next step outside the lanes that there is room for.
    fn next_for_worker(&mut self, draft: &Draft, rank_max: u64) -> Option<(ResidentId, Pool)> {
        for (queue, pool) in [(&mut self.long, Pool::Long), (&mut self.short, Pool::Short)] {
            if let Some(id) = queue.pop(|tenant, id| {
                self.retries[id].rank <= rank_max && self.workers.has_room(draft, pool, tenant, *id)
            }) {
                return Some((id, pool));
            }
        }
        self.can_start_isolated().then(|| self.isolated.pop_front())?.map(|id| (id, Pool::Isolated))
    }

    fn queue_of(&mut self, id: ResidentId) -> &mut FairQueue {
        if self.retries[&id].is_long { &mut self.long } else { &mut self.short }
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
        let seed = self.next_seeds.get(&id).copied().unwrap_or(seed);
        self.retries.get(&id).map_or(seed, |retry| retry.seed)
    }

    fn note_attempt(
        &mut self,
        now: Moment,
        id: ResidentId,
        seed: [u8; 32],
        cancellation: Option<Cancellation>,
    ) {
        let first = || Retry {
            seed,
            rank: self.steps,
            since: now,
            is_long: false,
            contested: Footprint::default(),
            read: Footprint::default(),
            overtaken: 0,
            lead_micros: None,
            width_micros: 0,
            patient_until: None,
            confirmed: MapUse::None,
            cancellation,
        };
        self.retries.entry(id).or_insert_with(|| Box::new(first())).cancellation = cancellation;
    }

    fn retry_of(&mut self, id: ResidentId) -> &mut Retry {
        self.retries.get_mut(&id).expect("a discarded step has kept its seed")
    }

    /// Forgets the earlier attempts at a step that has been recorded.
    fn note_step(&mut self, id: ResidentId) {
        self.drain_rate.steps += 1;
        self.retries.remove(&id);
        self.workers.postponed.remove(&id);
    }
}

impl Leader {
    pub(super) fn has_step_to_run(&self) -> bool {
        self.scheduler.can_start(&self.draft)
            || self.blocked.next_drained(self.draft.state()).is_some()
    }

    /// Runs one step inline, and returns whether there was any.
    pub(super) fn run_next(&mut self, context: Context<'_>) -> bool {
        for id in std::mem::take(&mut self.scheduler.woken) {
            self.scheduler.runnable.push(self.tenant_of(id), id);
        }
        if let Some(id) = self.locks.pop_released_step() {
            self.run_inline(context, id);
        } else if let Some(id) = self.scheduler.arrivals.pop_early(context.now) {
            self.run_inline(context, id);
        } else if let Some(id) = self.blocked.next_drained(self.draft.state()) {
            self.blocked.remove(id);
            self.run_inline(context, id);
        } else if let Some(id) = self.scheduler.runnable.pop(|it, _| self.draft.has_room_for(it)) {
            if self.scheduler.retries.contains_key(&id) || !self.gives_way(context, id) {
                self.run_inline(context, id);
            }
        } else {
            return false;
        }
        true
    }

    fn tenant_of(&self, id: ResidentId) -> Tenant {
        Tenant::of(&self.runnable(id).terms.launch)
    }

    fn runnable(&self, id: ResidentId) -> &Resident {
        let resident =
            self.scheduler.arrivals.get(id).or_else(|| self.draft.state().residents.get(id));
        let resident = resident.filter(|resident| matches!(resident.wait, Wait::Over(_)));
        resident.expect("only its own step changes a machine whose wait is over")
    }
}
