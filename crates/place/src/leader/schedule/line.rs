//! The line: finished steps that wait for their turn at the gate. `time_order.rs` says why they do.
//!
//! A series joins it when it is back from its worker, and an inline step if it may not be recorded at once. Until its last
//! step has been through the gate, a series counts as running, and keeps its lock. A convoy has its own queue.

use std::collections::{BTreeMap, VecDeque};

use super::gate::Finished;
use crate::host::Context;
use crate::ids::{Moment, ResidentId, Timestamp};
use crate::leader::Leader;
use crate::leader::fair::Tenant;
use crate::step::{AgentStep, Attempt, Effects, SeriesId, Tier, TimeTicket};

/// Inline steps that have this much to record wait for nobody.
const INLINE_BYTES_MAX: usize = 16 << 20;
const INLINE_STEP_BYTES: usize = 2 << 10;

type Attempts = VecDeque<(ResidentId, Attempt)>;

#[derive(Default)]
pub struct Line {
    /// By the turn of the next step.
    series: BTreeMap<(Timestamp, SeriesId), Attempts>,
}

fn next_effects(attempts: &Attempts) -> Option<&Effects> {
    attempts[0].1.effects()
}

impl Leader {
    /// Call this for each step that has finished away from the gate, in the order in which they ran.
    pub(super) fn note_return(
        &mut self,
        now: Moment,
        ticket: TimeTicket,
        effects: Option<&Effects>,
    ) {
        effects.into_iter().for_each(|effects| self.clock.claim_readings(effects));
        let timed = effects.and_then(|effects| effects.timed);
        self.clock.tickets.finish(ticket, timed.is_some_and(|it| it.needs_open_time));
        let effects = effects.filter(|effects| effects.clock <= self.clock.now());
        if let Some(turn) = effects.and_then(|effects| self.clock.turn_of(effects)) {
            self.clock.tickets.begin_wait(now, turn);
        }
    }

    pub(super) fn line_up(&mut self, series: SeriesId, attempts: Attempts) {
        let turn = next_effects(&attempts).and_then(|effects| effects.timed?.turn());
        self.scheduler.line.series.insert((turn.unwrap_or_default(), series), attempts);
    }

    /// Whether a step that has finished inline must join the line. One that the gate would block need not.
    pub(super) fn must_line_up(
        &self,
        context: Context<'_>,
        step: &AgentStep,
        effects: &Effects,
    ) -> bool {
        (effects.clock > self.clock.now() || self.clock.is_before_turn_of(effects))
            && self.clock.delay_for(&step.reads, effects).is_none()
            && self.check_posts(context, &step.resident, effects).is_ok()
    }

    pub(super) fn line_up_inline(
        &mut self,
        context: Context<'_>,
        step: AgentStep,
        effects: Effects,
    ) {
        let (turn, bytes) = (self.clock.turn_of(&effects), effects.size_bytes());
        let series = self.count_as_running(context.now, &step, INLINE_STEP_BYTES + bytes);
        self.note_return(context.now, step.ticket, Some(&effects));
        let attempt = Attempt::Finished(Box::new((effects, step.reads)));
        self.line_up(series, [(step.id, attempt)].into());
        if self.scheduler.workers.inline_bytes() > INLINE_BYTES_MAX {
            turn.into_iter().for_each(|turn| self.clock.tickets.overtake(turn));
            self.take_turns(context);
        }
    }

    /// Takes to the gate every step whose turn has come.
    pub(super) fn take_turns(&mut self, context: Context<'_>) {
        while self.take_turn_of_series(context) || self.take_turns_of_convoy(context) {}
    }

    fn take_turn_of_series(&mut self, context: Context<'_>) -> bool {
        let is_due = |attempts: &Attempts| {
            next_effects(attempts).is_none_or(|effects| effects.clock <= self.clock.now())
                || self.has_missed_cancellation(context, attempts[0].0)
        };
        let first = self.scheduler.line.series.iter().find(|(_, attempts)| is_due(attempts));
        let Some((&(turn, series), attempts)) = first else { return false };
        if next_effects(attempts).is_some_and(|effects| self.clock.is_before_turn_of(effects)) {
            // A ticket in the future has not been waiting for others until now.
            self.clock.tickets.begin_wait(context.now, turn);
            return false;
        }
        let mut attempts = self.scheduler.line.series.remove(&(turn, series)).expect("it was seen");
        let (id, attempt) = attempts.pop_front().expect("a series in the line has a next step");
        // If it is discarded, so are the later steps, which have seen its writes.
        match self.finish_attempt(context, series, id, attempt) && !attempts.is_empty() {
            true => self.line_up(series, attempts),
            false => self.end_series(context, series),
        }
        true
    }

    /// Runs an inline step again with the same ticket, because the steps before it have changed what it read. Nothing can
    /// come between now, so that is cheaper than a lane. Returns whether it is recorded.
    pub(super) fn repeat_in_turn(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        ticket: TimeTicket,
        first_version: u64,
    ) -> bool {
        if self.clock.tickets.is_closed_at(ticket.first) {
            return false;
        }
        let mut step = AgentStep { ticket, ..self.prepare(context, id, self.runnable(id).clone()) };
        let Some(effects) = self.attempt(context, &mut step, Tier::Inline) else { return false };
        let AgentStep { tables, resident, reads, .. } = step;
        drop(tables);
        // A write that has no time of its own may have been made after the ticket's.
        if self.draft.recent_writes.has_untimed_write(&reads.rows, first_version)
            || effects.clock > self.clock.now()
            || self.clock.is_before_turn_of(&effects)
        {
            return false;
        }
        let earlier_bytes = self.draft.open_bytes();
        let step = Finished { id, before: &resident, effects, reads, series: None };
        let is_recorded = self.try_commit(context, step).is_ok();
        self.draft.count_step(Tenant::of(&resident.terms.launch), earlier_bytes);
        self.draft.counters().conflicts += u64::from(is_recorded);
        is_recorded
    }

    pub(in crate::leader) fn deadline_of_line(&self) -> Option<Moment> {
        let ahead = self.scheduler.line.series.values().filter_map(next_effects);
        let first = ahead.map(|it| it.clock).filter(|it| *it > self.clock.now()).min();
        let due = first.map(|it| self.clock.moment_of(it));
        due.into_iter().chain(self.clock.tickets.next_deadline()).min()
    }
}
