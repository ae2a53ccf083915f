//! Beginning a step in the place's turn, and taking it to the gate if it ends there.

use super::gate::{Discarded, Finished};
use crate::agent::cancellation::Cancellation;
use crate::agent::resident::Resident;
use crate::host::long::{Done, Step, Stepped, Work};
use crate::host::{Context, Output};
use crate::ids::ResidentId;
use crate::leader::Leader;
use crate::leader::fair::Tenant;
use crate::record::Change;
use crate::step::{AgentStep, Reads, Tier};

/// Once a turn's steps have spent this much, the others leave their scans to the workers.
const QUIET_TURN_FUEL: u64 = 20_000;
/// A step that spends less takes no longer than its trip to a worker would.
const CHEAP_STEP_FUEL: u64 = 4_000;
/// Merely restoring and saving a larger image takes too long to do inline.
const INLINE_BYTES_MAX: usize = 6 << 20;

impl Leader {
    /// Runs the first step of an agent that has arrived. If the step finishes inline, only the state
    /// after it is stored. Otherwise the agent is stored as it arrived, and its step runs later. Returns whether
    /// the step is on its way to a worker, and may well be back in a moment.
    pub(in crate::leader) fn receive_agent(
        &mut self,
        context: Context<'_>,
        resident: Resident,
    ) -> bool {
        let id = self.draft.state().residents.next_id();
        let Some((why, resident)) = self.try_step(context, id, resident) else { return false };
        // Update the clock, so that the resident records when it began to run.
        self.draft.change(Change::Clock(self.clock.now()));
        self.take_events();
        self.draft.change(Change::Put { id, resident: resident.into() });
        // The only event says that the agent is runnable. Discard it, because the inline attempt has
        // been made.
        self.draft.drain_events().for_each(drop);
        let is_paused = matches!(&why, Discarded::Unfinished(step) if step.is_paused());
        self.put_off(context, id, why);
        is_paused
    }

    pub(super) fn run_inline(&mut self, context: Context<'_>, id: ResidentId) {
        let (tenant, earlier_bytes) = (self.tenant_of(id), self.draft.open_bytes());
        match self.try_step(context, id, self.runnable(id).clone()) {
            Some((why, _)) => self.put_off(context, id, why),
            None => self.draft.count_step(tenant, earlier_bytes),
        }
    }

    /// Records the resident's step if it finishes inline. Otherwise gives the resident back unchanged.
    fn try_step(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        resident: Resident,
    ) -> Option<(Discarded, Resident)> {
        let fuel_before = self.scheduler.inline_fuel;
        let tier = self.inline_tier(context, id, &resident);
        let mut step = self.prepare(context, id, resident);
        let (seed, cancellation, fuel) =
            (step.seed, step.cancellation, &mut self.scheduler.inline_fuel);
        let discarded = match tier.and_then(|it| step.watched_attempt(context.backstop, it, fuel)) {
            Some(effects) => {
                self.scheduler.note_fuel_of_step(self.scheduler.inline_fuel - fuel_before);
                // Drop the step's copy of the tables first, so that its writes need not copy any pages.
                let AgentStep { tables, resident, .. } = step;
                drop(tables);
                let step = Finished { id, before: &resident, effects, copy: None };
                (self.try_commit(context, step).err()?, resident)
            }
            None => {
                self.draft.recent_writes.watch(&step.tables);
                let resident = step.resident.clone();
                (Discarded::Unfinished(Box::new(step)), resident)
            }
        };
        self.scheduler.note_attempt(id, seed, cancellation);
        Some(discarded)
    }

    /// How far the step may get in this turn, if it may begin at all.
    fn inline_tier(
        &self,
        context: Context<'_>,
        id: ResidentId,
        resident: &Resident,
    ) -> Option<Tier> {
        let is_busy = context.is_thread_busy
            || self.turn_fuel() > QUIET_TURN_FUEL
            || self.scheduler.workers.runs_short_steps_of(|| Tenant::of(&resident.terms.launch));
        // A step that has waited for a lock has its chance only now, and a full outbox would keep it from a worker.
        let prefers_worker = is_busy
            && self.scheduler.usual_fuel > CHEAP_STEP_FUEL
            && !self.scheduler.retries.contains_key(&id)
            && self.check_outbox(context, resident, true).is_ok();
        let tier = if prefers_worker { Tier::Preview } else { Tier::Inline };
        (resident.size_bytes() <= INLINE_BYTES_MAX).then_some(tier)
    }

    pub(in crate::leader) fn prepare(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        mut resident: Resident,
    ) -> AgentStep {
        let from_home = resident.resume_after_credit();
        let state = self.draft.state();
        let program = context.programs.get(&resident.terms.program);
        AgentStep {
            place: state.id,
            id,
            program: program.expect("a replica has the code that its state names").clone(),
            directory: context.directory.clone(),
            tables: self.draft.tables().clone(),
            bindings: state.outside.bindings.clone(),
            clock: self.clock.now(),
            time_of_day: self.clock.time_of_day(),
            starts_at: self.clock.time_for_step(),
            seed: self.scheduler.seed_for(id),
            cancellation: Cancellation::strongest([
                from_home,
                self.cancellation_of(context, &resident),
            ]),
            resident,
            host_memory_bytes: context.backstop.memory_bytes_max(),
            fault: None,
            is_undecodable: false,
            stop: None,
            reads: Reads { version: self.draft.tables().version(), ..Reads::default() },
            paused: None,
        }
    }

    pub(in crate::leader) fn run_elsewhere(&mut self, work: Work) {
        self.outputs.push_back(Output::Run(Box::new(Step { tenure: self.scheduler.tenure, work })));
    }

    pub fn handle_stepped(&mut self, context: Context<'_>, stepped: Stepped) {
        match stepped.done {
            _ if stepped.tenure != self.scheduler.tenure => {}
            Done::Agents(done) => self.finish_series(context, done),
            Done::Read { ticket, answers, bytes_max } => {
                self.finish_read(ticket, answers, bytes_max)
            }
            Done::RemoteScan { call, answer } => {
                self.finish_remote_scan(context.now, *call, answer)
            }
            Done::Dump { ticket, view } => self.finish_inspect(ticket, view),
        }
    }

    /// Whether a step's launch has been cancelled or killed since its last attempt began. It must then begin again,
    /// so that it gets `Cancelled` in place of its wait, or does not run at all.
    pub(in crate::leader) fn has_missed_cancellation(
        &self,
        context: Context<'_>,
        id: ResidentId,
    ) -> bool {
        let known = self.scheduler.retries.get(&id).and_then(|retry| retry.cancellation);
        self.cancellation_of(context, self.runnable(id)).is_some_and(|it| it.outranks(known))
    }
}
