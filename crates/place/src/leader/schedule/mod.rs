//! Choosing which agent takes a step next.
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
//! `attempt.rs` runs a step. `gate.rs` decides whether it may commit, and `record.rs` then makes its changes.
//! One that may not commit yet waits in `blocked.rs`.

mod attempt;
mod blocked;
mod confirm;
mod gate;
mod record;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use self::blocked::{Blocked, BlockedSteps};
use super::Leader;
use super::draft::Draft;
use super::fair::{FairQueue, Tenant};
use crate::agent::cancellation::Cancellation;
use crate::agent::resident::{Resident, Wait};
use crate::host::Context;
use crate::ids::{Moment, ResidentId};
use crate::state::State;
use crate::step::MapUse;

/// For each tenant. The host decides how many of them really run at once.
const LONG_STEPS_AT_ONCE_MAX: usize = 4;

#[derive(Clone)]
pub struct Scheduler {
    /// Tells this leader's steps from those of an earlier one on the same node.
    tenure: u64,
    seed: [u8; 32],
    steps: u64,
    /// The steps that were not recorded after their inline attempt. Such steps are rare.
    retries: BTreeMap<ResidentId, Retry>,
    /// The residents that have yet to be sorted into `runnable`.
    woken: Vec<ResidentId>,
    runnable: FairQueue,
    /// The residents whose inline attempt did not finish.
    long: FairQueue,
    isolated: VecDeque<ResidentId>,
    running: BTreeMap<ResidentId, Running>,
    /// How many of the running steps each tenant has, or with `None`, how many are isolated.
    running_counts: BTreeMap<Option<Tenant>, usize>,
    /// The residents whose heavy steps were discarded because their owner was resting. See `rest.rs`.
    postponed: BTreeMap<ResidentId, Tenant>,
}

#[derive(Clone)]
struct Running {
    counted_for: Option<Tenant>,
    stop: Arc<AtomicBool>,
}

/// What the attempts at one step have in common.
#[derive(Clone)]
struct Retry {
    seed: [u8; 32],
    /// The end of its wait for a larger host, so that it does not wait twice.
    patient_until: Option<Moment>,
    /// The use of the map for which it has waited already.
    confirmed: MapUse,
    /// The one that its latest attempt knew of.
    cancellation: Option<Cancellation>,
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
            steps: 0,
            retries: BTreeMap::new(),
            woken: runnable.map(|(id, _)| id).collect(),
            runnable: FairQueue::default(),
            long: FairQueue::default(),
            isolated: VecDeque::new(),
            running: BTreeMap::new(),
            running_counts: BTreeMap::new(),
            postponed: BTreeMap::new(),
        }
    }

    pub fn wake(&mut self, id: ResidentId) {
        self.woken.push(id);
    }

    pub fn len(&self) -> usize {
        self.woken.len() + self.runnable.len() + self.long.len() + self.running.len()
    }

    fn can_start(&self, draft: &Draft) -> bool {
        !self.woken.is_empty()
            || self.runnable.has_any(|tenant, _| draft.has_room_for(tenant))
            || self.long.has_any(|tenant, id| {
                has_room(&self.running_counts, &self.postponed, draft, tenant, *id)
            })
            || self.can_start_isolated()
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
        self.retries.get(&id).map_or(seed, |retry| retry.seed)
    }

    fn note_attempt(&mut self, id: ResidentId, seed: [u8; 32], cancellation: Option<Cancellation>) {
        let retry = Retry { seed, patient_until: None, confirmed: MapUse::None, cancellation };
        self.retries.entry(id).or_insert(retry).cancellation = cancellation;
    }

    fn retry_of(&mut self, id: ResidentId) -> &mut Retry {
        self.retries.get_mut(&id).expect("a discarded step has kept its seed")
    }

    /// Returns the flag that stops the step.
    fn start_running(&mut self, id: ResidentId, counted_for: Option<Tenant>) -> Arc<AtomicBool> {
        let stop = Arc::default();
        *self.running_counts.entry(counted_for).or_default() += 1;
        let earlier = self.running.insert(id, Running { counted_for, stop: Arc::clone(&stop) });
        assert!(earlier.is_none(), "a machine takes two steps at once");
        stop
    }

    fn stop_running(&mut self, id: ResidentId) {
        if let Some(Running { counted_for, .. }) = self.running.remove(&id) {
            self.running_counts.entry(counted_for).and_modify(|count| *count -= 1);
            self.running_counts.retain(|_, count| *count > 0);
        }
    }

    /// Forgets the earlier attempts at a step that has been recorded.
    fn note_step(&mut self, id: ResidentId) {
        self.retries.remove(&id);
        self.postponed.remove(&id);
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
    let cancellation = || state.cancellation_of(state.residents.get(id)?);
    let at_once_max =
        if postponed.values().any(|it| *it == tenant) { 1 } else { LONG_STEPS_AT_ONCE_MAX };
    running_counts.get(&Some(tenant)).is_none_or(|count| *count < at_once_max)
        && draft.has_room_for(tenant)
        && (!draft.rests.contains(tenant) || cancellation().is_some_and(Cancellation::kills))
}

impl Leader {
    pub(super) fn has_step_to_run(&self) -> bool {
        self.scheduler.can_start(&self.draft)
            || self.blocked.next_drained(self.draft.state()).is_some()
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
            match self.check_outbox(context, self.runnable(id), true) {
                Ok(()) => self.start_long(context, id, is_isolated),
                Err(reason) => self.put_off(context, id, reason.into()),
            }
        } else if let Some(id) = self.locks.pop_released_inline() {
            self.run_inline(context, id);
        } else if let Some(id) = self.blocked.next_drained(self.draft.state()) {
            self.blocked.remove(id);
            self.run_inline(context, id);
        } else if let Some(id) =
            self.scheduler.runnable.pop(|tenant, _| self.draft.has_room_for(tenant))
        {
            self.run_inline(context, id);
        } else {
            return false;
        }
        true
    }

    fn tenant_of(&self, id: ResidentId) -> Tenant {
        Tenant::of(&self.runnable(id).terms.launch)
    }

    fn runnable(&self, id: ResidentId) -> &Resident {
        let resident = self.draft.state().residents.get(id);
        let resident = resident.filter(|resident| matches!(resident.wait, Wait::Over(_)));
        resident.expect("only its own step changes a machine whose wait is over")
    }
}
