//! Running a step, inline or on a worker thread, and taking it to the gate.

use std::sync::atomic::Ordering::Relaxed;

use super::gate::{Discarded, Finished};
use crate::agent::cancellation::Cancellation;
use crate::agent::resident::Resident;
use crate::host::long::{Done, Step, Stepped, Work};
use crate::host::{Context, Output};
use crate::ids::ResidentId;
use crate::leader::Leader;
use crate::record::Change;
use crate::step::{AgentStep, AgentStepped};

/// The fuel for an inline attempt, which lasts about a third of a millisecond.
const INLINE_FUEL: u64 = 100_000;
/// Merely restoring and saving a larger image takes too long to do inline.
const INLINE_BYTES_MAX: usize = 6 << 20;

impl Leader {
    /// Runs the first step of an agent that has arrived. If the step finishes inline, only the state
    /// after it is stored. Otherwise the agent is stored as it arrived, and its step runs later.
    pub(in crate::leader) fn receive_agent(&mut self, context: Context<'_>, resident: Resident) {
        let id = self.draft.state().residents.next_id();
        let Some((why, resident)) = self.try_step(context, id, resident) else { return };
        // Update the clock, so that the resident records when it began to run.
        self.draft.change(Change::Clock(self.clock.now()));
        self.take_events();
        self.draft.change(Change::Put { id, resident: Box::new(resident) });
        // The only event says that the agent is runnable. Discard it, because the inline attempt has
        // been made.
        self.draft.drain_events().for_each(drop);
        self.put_off(context, id, why);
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
        if resident.size_bytes() > INLINE_BYTES_MAX {
            return Some((Discarded::TooLong, resident));
        }
        let step = self.prepare(context, id, resident);
        let attempt = step.watched_attempt(context.backstop, INLINE_FUEL);
        // Drop the step's copy of the tables first, so that its writes need not copy any pages.
        let AgentStep { tables, resident, seed, cancellation, .. } = step;
        drop(tables);
        let why = match attempt {
            Some((effects, _)) => {
                let step = Finished { id, before: &resident, effects, reads: None };
                self.try_commit(context, step).err()?
            }
            None => Discarded::TooLong,
        };
        self.scheduler.note_attempt(id, seed, cancellation);
        Some((why, resident))
    }

    fn prepare(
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
        }
    }

    pub(super) fn start_long(&mut self, context: Context<'_>, id: ResidentId, is_isolated: bool) {
        let counted_for = (!is_isolated).then(|| self.tenant_of(id));
        let mut step = self.prepare(context, id, self.runnable(id).clone());
        step.stop = Some(self.scheduler.start_running(id, counted_for));
        self.scheduler.note_attempt(id, step.seed, step.cancellation);
        self.run_elsewhere(Work::Agent(Box::new(step)));
    }

    pub(in crate::leader) fn run_elsewhere(&mut self, work: Work) {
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

    /// Stops the long steps that must begin again, and finishes those that have waited for the time.
    pub(in crate::leader) fn review_long_steps(&mut self, context: Context<'_>) {
        for (id, running) in &self.scheduler.running {
            if self.has_missed_cancellation(context, *id) {
                running.stop.store(true, Relaxed);
            }
        }
        for (due, stepped) in std::mem::take(&mut self.early_steps) {
            match context.now >= due || self.has_missed_cancellation(context, stepped.id) {
                true => self.finish_long(context, stepped),
                false => self.early_steps.push((due, stepped)),
            }
        }
    }

    fn finish_long(&mut self, context: Context<'_>, mut stepped: AgentStepped) {
        self.clock.observe(context);
        stepped.result.take_if(|_| self.has_missed_cancellation(context, stepped.id));
        if let Some((effects, _)) = &stepped.result
            && effects.earliest_end > self.clock.now()
        {
            let due = context.now + effects.earliest_end.since(self.clock.now());
            return self.early_steps.push((due, stepped));
        }
        let id = stepped.id;
        self.scheduler.stop_running(id);
        let Some((effects, reads)) = stepped.result else {
            self.locks.release(id, &mut self.blocked);
            return self.scheduler.wake(id);
        };
        let (tenant, earlier_bytes) = (self.tenant_of(id), self.draft.open_bytes());
        let before = &self.runnable(id).clone();
        match self.try_commit(context, Finished { id, before, effects, reads: Some(reads) }) {
            Ok(()) => self.draft.count_step(tenant, earlier_bytes),
            Err(why) => self.put_off(context, id, why),
        }
    }
}
