//! Convoys: how a place that cannot keep up with its visits moves their steps off its own thread.
//!
//! Small steps take less time than a trip to a worker, and at a busy place they conflict. So they run in one line, the
//! *convoy*, each seeing the writes of those before it. The place keeps adding steps at the back while a worker runs them,
//! and takes them through the gate in the same order. To the gate, a convoy is one long series that holds no lock.
//!
//! If the gate discards a step, it also discards those that have read its writes. They all run again inline, and
//! the convoy takes no more steps. The more work that wastes, the longer the place waits before it begins another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::arrivals::Accepted;
use crate::agent::cancellation::Cancellation;
use crate::host::Context;
use crate::host::long::Work;
use crate::ids::{LaunchKey, ResidentId};
use crate::leader::Leader;
use crate::leader::draft::Draft;
use crate::leader::fair::Tenant;
use crate::step::{AgentStep, Queued, SeriesId, StepResult, Stint, StintDone, TimeTicket, Track};
use crate::store::footprint::Footprint;

/// Enough for the worker to have steps left while its results travel, and wait for their place.
const STEPS_MAX: usize = 384;
const BYTES_MAX: usize = 8 << 20;
/// One runs, and the other waits to take over.
const STINTS_MAX: usize = 2;
/// A convoy ends once it and the backlog have shrunk to this fraction of the backlog that begins one.
const ENDING_DIVISOR: usize = 8;
/// For each step that a convoy has run in vain, so many visits run inline before the next begins.
const VISITS_PER_WASTED_STEP: usize = 16;

pub struct Convoy {
    id: SeriesId,
    launch: LaunchKey,
    tenant: Tenant,
    track: Arc<Track>,
    /// The steps of this turn, which go onto the track together.
    joining: Vec<Queued>,
    /// The steps that have yet to go through the gate, and the number of the first.
    members: VecDeque<Member>,
    first_unsettled: u64,
    bytes: usize,
    unmetered: Duration,
    stints: usize,
    needs_stint: bool,
    is_open: bool,
    /// What discarded steps have written.
    spoiled: Footprint,
}

struct Member {
    id: ResidentId,
    ticket: TimeTicket,
    seed: [u8; 32],
    cancellation: Option<Cancellation>,
    bytes: usize,
    version: u64,
    has_run: bool,
    result: StepResult,
}

impl Convoy {
    pub fn length(&self) -> (Tenant, usize) {
        (self.tenant, self.members.len())
    }

    /// The owner whose offers must wait until some steps are back.
    pub fn waiting_owner(&self) -> Option<Tenant> {
        let is_full = self.members.len() >= STEPS_MAX || self.bytes >= BYTES_MAX;
        (is_full || !self.is_open).then(|| self.tenant.owner())
    }

    pub fn can_start_stint(&self, draft: &Draft) -> bool {
        self.needs_stint && self.stints < STINTS_MAX && draft.has_room_for(self.tenant)
    }

    /// No step has yet to learn of changes up to this version of the tables.
    pub fn oldest_version(&self) -> Option<u64> {
        self.members.front().map(|it| it.version)
    }
}

impl Leader {
    /// Whether the step of an agent that arrives now can join a convoy.
    pub(super) fn expects_convoy(&self, context: Context<'_>, launch: &LaunchKey) -> bool {
        match &self.scheduler.convoy {
            Some(convoy) => convoy.is_open && convoy.tenant == Tenant::of(launch),
            None => {
                self.inputs.len() >= context.convoy_backlog_min
                    && self.scheduler.visits_before_convoy == 0
                    && self.scheduler.has_cheap_steps()
                    && self.scheduler.workers.is_idle()
            }
        }
    }

    /// Only a visit begins a convoy. The tenant's other steps then join it too, because they would disturb it.
    pub(super) fn may_join_convoy(&self, context: Context<'_>, step: &AgentStep) -> bool {
        let launch = &step.resident.terms.launch;
        (self.scheduler.convoy.is_some() || self.scheduler.arrivals.get(step.id).is_some())
            && self.expects_convoy(context, launch)
            && !self.scheduler.retries.contains_key(&step.id)
            && !context.backstop.is_isolated(launch)
            && self.check_outbox(context, &step.resident, true).is_ok()
    }

    pub(super) fn join_convoy(&mut self, step: AgentStep, is_kept: bool) {
        let (id, launch) = (step.id, &step.resident.terms.launch);
        self.draft.recent_writes.watch(&step.tables);
        self.store(Accepted { id, unstored: (!is_kept).then(|| step.resident.clone()) });
        self.scheduler.steps += 1;
        let convoy = self.scheduler.convoy.get_or_insert_with(|| {
            Box::new(Convoy {
                id: SeriesId(self.scheduler.steps),
                launch: launch.clone(),
                tenant: Tenant::of(launch),
                track: Arc::default(),
                joining: Vec::new(),
                members: VecDeque::new(),
                first_unsettled: 0,
                bytes: 0,
                unmetered: Duration::ZERO,
                stints: 0,
                needs_stint: false,
                is_open: true,
                spoiled: Footprint::default(),
            })
        });
        // Only offers wait while a convoy is full.
        convoy.is_open &=
            convoy.members.len() < STEPS_MAX + STEPS_MAX / 4 && convoy.bytes < 2 * BYTES_MAX;
        let (bytes, version) = (step.resident.size_bytes(), step.reads.version);
        let AgentStep { ticket, seed, cancellation, .. } = step;
        self.clock.tickets.hold(ticket);
        let first_unsettled = convoy.first_unsettled;
        let number = first_unsettled + convoy.members.len() as u64;
        let (has_run, result) = (false, None);
        convoy.members.push_back(Member {
            id,
            ticket,
            seed,
            cancellation,
            bytes,
            version,
            has_run,
            result,
        });
        convoy.unmetered = convoy.unmetered.max(step.unmetered_time());
        (convoy.bytes, convoy.needs_stint) = (convoy.bytes + bytes, true);
        let other_changes = self.draft.recent_writes.last_change_besides(convoy.id, &step.tables);
        convoy.joining.push(Queued { step, number, first_unsettled, other_changes });
    }

    pub(super) fn advance_convoy(&mut self) {
        let Some(convoy) = &mut self.scheduler.convoy else { return };
        convoy.track.add(convoy.joining.drain(..));
        if convoy.can_start_stint(&self.draft) {
            (convoy.needs_stint, convoy.stints) = (false, convoy.stints + 1);
            let (id, track, launch) = (convoy.id, convoy.track.clone(), convoy.launch.clone());
            let stint = Stint { id, track, launch, unmetered: convoy.unmetered, is_suspect: false };
            self.run_elsewhere(Work::Convoy(stint));
        }
    }

    pub(super) fn finish_stint(&mut self, context: Context<'_>, done: StintDone) {
        // A stint that found no step may outlive its convoy.
        let Some(mut convoy) = self.scheduler.convoy.take_if(|it| it.id == done.id) else { return };
        self.clock.observe(context);
        self.scheduler.charge_fuel(convoy.tenant, done.fuel_spent);
        // A few dear steps, such as agents' first and last ones, are no reason to end a convoy.
        done.median_fuel.into_iter().for_each(|it| self.scheduler.note_fuel_of_step(it));
        convoy.stints -= 1;
        convoy.needs_stint |= done.has_left_steps;
        convoy.is_open &= self.scheduler.has_cheap_steps()
            && convoy.members.len() + self.inputs.len()
                >= context.convoy_backlog_min / ENDING_DIVISOR;
        for (number, result) in done.results {
            let member = &mut convoy.members[(number - convoy.first_unsettled) as usize];
            self.note_return(context.now, member.ticket, result.as_ref().map(|it| &it.0));
            (member.has_run, member.result) = (true, result);
        }
        self.scheduler.convoy = Some(convoy);
        self.take_turns(context);
    }

    /// Returns whether any step has gone to the gate.
    pub(super) fn take_turns_of_convoy(&mut self, context: Context<'_>) -> bool {
        let Some(mut convoy) = self.scheduler.convoy.take() else { return false };
        let first = convoy.first_unsettled;
        while let Some(member) = convoy.members.pop_front_if(|it| {
            it.has_run && it.result.as_ref().is_none_or(|it| !self.clock.is_before_turn_of(&it.0))
        }) {
            self.clock.tickets.release(member.ticket);
            convoy.first_unsettled += 1;
            convoy.bytes -= member.bytes;
            self.settle_member(context, &mut convoy, member);
        }
        let has_settled_any = convoy.first_unsettled > first;
        self.scheduler.convoy = Some(convoy).filter(|it| !it.members.is_empty());
        has_settled_any
    }

    fn settle_member(&mut self, context: Context<'_>, convoy: &mut Convoy, member: Member) {
        let Member { id, seed, cancellation, result, .. } = member;
        let mut again = Some(id);
        if let Some((effects, reads)) = result.map(|it| *it) {
            let written = Footprint::of_writes(&effects.writes);
            let latest = self.cancellation_of(context, self.runnable(id));
            if !convoy.spoiled.overlaps(&reads.rows)
                && effects.clock <= self.clock.now()
                && !latest.is_some_and(|it| it.outranks(cancellation))
            {
                match self.commit_from_worker(context, convoy.id, id, (effects, reads)) {
                    Ok(()) => return,
                    Err(discarded) => again = discarded.map(|(id, _)| id),
                }
            }
            convoy.is_open &= written.is_empty();
            convoy.spoiled.add_all(&written);
        }
        self.scheduler.visits_before_convoy += VISITS_PER_WASTED_STEP;
        if let Some(id) = again {
            self.scheduler.note_attempt(context.now, id, seed, cancellation);
            self.scheduler.wake(id);
        }
    }
}
