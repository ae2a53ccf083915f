//! Beginning a step in the place's turn, and taking it to the gate if it ends there.

use super::arrivals::Accepted;
use super::gate::Finished;
use crate::agent::cancellation::Cancellation;
use crate::agent::resident::Resident;
use crate::common::programs::StepProgram;
use crate::host::long::{Done, Step, Stepped, Work};
use crate::host::{Context, Output};
use crate::ids::{LaunchKey, ResidentId};
use crate::leader::Leader;
use crate::leader::fair::Tenant;
use crate::step::{AgentStep, Effects, Reads, Tier};

/// Once a turn's steps have spent this much, the others leave their scans to the workers.
const QUIET_TURN_FUEL: u64 = 20_000;
/// Merely restoring and saving a larger image takes too long to do inline.
const INLINE_BYTES_MAX: usize = 6 << 20;

impl Leader {
    /// Runs the first step of an agent that has been accepted. If the step finishes inline, only the state
    /// after it is stored. Otherwise the agent is stored as it arrived, and its step runs later.
    pub(in crate::leader) fn receive_agent(&mut self, context: Context<'_>, resident: Resident) {
        let id = self.draft.state().residents.next_id();
        if self.is_throttled(&resident.terms.launch) {
            self.store(Accepted { id, unstored: Some(resident) });
            return self.scheduler.wake(id);
        }
        self.try_step(context, id, resident, false);
    }

    pub(super) fn run_inline(&mut self, context: Context<'_>, id: ResidentId) {
        let (tenant, earlier_bytes) =
            (self.tenant_of(id), self.draft.open_bytes() + self.scheduler.arrivals.bytes_of(id));
        self.try_step(context, id, self.runnable(id).clone(), true);
        self.draft.count_step(tenant, earlier_bytes);
    }

    /// Records the step if it finishes inline, and otherwise queues it. `is_kept` says whether the agent is among
    /// the residents or the arrivals.
    fn try_step(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        resident: Resident,
        is_kept: bool,
    ) {
        let tier = self.inline_tier(context, id, &resident);
        let mut step = self.prepare(context, id, resident);
        if tier.is_some() && self.may_join_convoy(context, &step) {
            return self.join_convoy(step, is_kept);
        }
        self.scheduler.visits_before_convoy = self.scheduler.visits_before_convoy.saturating_sub(1);
        let (seed, cancellation) = (step.seed, step.cancellation);
        let Some(effects) = tier.and_then(|tier| self.attempt(context, &mut step, tier)) else {
            self.draft.recent_writes.watch(&step.tables);
            self.store(Accepted { id, unstored: (!is_kept).then(|| step.resident.clone()) });
            self.scheduler.note_attempt(context.now, id, seed, cancellation);
            return self.move_on(context, Box::new(step), Tier::Inline);
        };
        if self.must_line_up(context, &step, &effects) {
            self.draft.recent_writes.watch(&step.tables);
            self.store(Accepted { id, unstored: (!is_kept).then(|| step.resident.clone()) });
            self.scheduler.note_attempt(context.now, id, seed, cancellation);
            return self.line_up_inline(context, step, effects);
        }
        // Drop the step's copy of the tables first, so that its writes need not copy any pages.
        let AgentStep { tables, resident, reads, .. } = step;
        drop(tables);
        let Some(Accepted { id, unstored }) = self.accept(context, id) else { return };
        let step = Finished { id, before: &resident, effects, reads, series: None };
        if let Err(why) = self.try_commit(context, step) {
            self.store(Accepted { id, unstored: unstored.or((!is_kept).then_some(resident)) });
            self.scheduler.note_attempt(context.now, id, seed, cancellation);
            self.put_off(context, id, why);
        }
    }

    pub(super) fn attempt(
        &mut self,
        context: Context<'_>,
        step: &mut AgentStep,
        tier: Tier,
    ) -> Option<Effects> {
        let mut fuel = 0;
        let effects = step.watched_attempt(context.backstop, tier, &mut fuel);
        self.scheduler.charge_inline_fuel(&step.resident.terms.launch, fuel);
        effects.inspect(|effects| {
            self.scheduler.note_fuel_of_step(fuel);
            self.clock.claim_readings(effects);
        })
    }

    /// Whether the step of an agent that arrives now may well go on at a worker.
    pub(in crate::leader) fn expects_worker(
        &self,
        context: Context<'_>,
        launch: &LaunchKey,
    ) -> bool {
        (!self.scheduler.has_cheap_steps() || self.expects_convoy(context, launch))
            && context.has_room_for_paused_steps
            && !self.is_throttled(launch)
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
            && !self.scheduler.has_cheap_steps()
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
        self.scheduler.note_batch_of(&resident.terms.launch);
        self.scheduler.large_steps.note_step(context.now, &resident);
        let from_home = resident.resume_after_credit();
        // A late step gets another ticket when it leaves for its worker.
        let retry = self.scheduler.retries.get(&id).filter(|it| it.lead_micros.is_none());
        let width_micros = retry.map_or(0, |it| it.width_micros);
        let state = self.draft.state();
        let program = context.programs.get(&resident.terms.program);
        AgentStep {
            place: state.id,
            id,
            program: StepProgram::new(
                program.expect("a replica has the code that its state names"),
            ),
            directory: context.directory.clone(),
            tables: self.draft.tables().clone(),
            bindings: state.outside.bindings.clone(),
            clock: self.clock.now(),
            time_of_day: self.clock.time_of_day(),
            ticket: self.clock.ticket_for(&resident, 0, width_micros),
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
            Done::Convoy(done) => self.finish_stint(context, done),
            Done::Read { ticket, answers, bytes_max } => {
                self.finish_read(ticket, answers, bytes_max)
            }
            Done::RemoteScan { call, answer } => {
                self.finish_remote_scan(context.now, *call, answer)
            }
            Done::Search { ticket, matches } => self.finish_search(ticket, matches),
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
