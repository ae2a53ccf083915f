//! Sending steps to worker threads, and taking them to the gate when they come back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::arrivals::Accepted;
use super::gate::{Discarded, Finished};
use super::lanes::{LaneId, Stall};
use crate::agent::cancellation::Cancellation;
use crate::host::long::Work;
use crate::host::{Context, Output};
use crate::ids::{Moment, ResidentId, Timestamp};
use crate::leader::Leader;
use crate::leader::draft::Draft;
use crate::leader::fair::Tenant;
use crate::leader::locks::{Claimant, LAPSE_TIME, Lock};
use crate::step::{
    AgentStep, Attempt, Effects, Reads, Series, SeriesDone, SeriesId, Tier, TimeTicket,
};
use crate::store::footprint::Footprint;

/// How many series each tenant may have under way. The host decides how many of them really run at once.
/// A short one spends some 30 ms on the way to its worker and back, and in the line.
const SHORT_SERIES_MAX: usize = 256;
const LONG_SERIES_MAX: usize = 8;
/// While those that are back from their workers have this much to record, fewer short ones may be under way.
const RETURNED_BYTES_MAX: usize = 16 << 20;
const BULKY_SERIES_MAX: usize = 64;
const SERIES_STEPS_MAX: usize = 64;
/// The images of a series' steps, besides the last.
const SERIES_BYTES_MAX: usize = 2 << 20;
/// The node learns of paused machines only after a turn, in which dozens may pause. So a place keeps few large ones.
const LARGE_MACHINE_BYTES_MIN: usize = 1 << 20;
const LARGE_MACHINES_BYTES_MAX: usize = 8 << 20;
/// A step that has been overtaken this often gets a lock that does not lapse.
const OVERTAKINGS_MAX: u8 = 2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pool {
    /// A step that has finished inline, and waits in the line.
    Inline,
    Short,
    Long,
    Isolated,
}

#[derive(Default)]
pub struct Workers {
    running: BTreeMap<SeriesId, Running>,
    /// How many of those each pool has, by tenant. None is zero.
    counts: BTreeMap<(Pool, Tenant), usize>,
    steps: usize,
    /// The steps that wait for a worker, and will go on from where they are.
    paused: BTreeMap<ResidentId, Box<AgentStep>>,
    /// Their machines, and those that have been sent off in a series that is not back yet.
    paused_bytes: usize,
    /// What the steps of [`Pool::Inline`] have to record.
    inline_bytes: usize,
    /// The same for the other series in the line.
    returned_bytes: usize,
    /// The residents whose heavy steps were discarded because their owner was resting. See `rest.rs`.
    pub postponed: BTreeMap<ResidentId, Tenant>,
}

struct Running {
    pool: Pool,
    tenant: Tenant,
    steps: Vec<(ResidentId, TimeTicket)>,
    /// How many of those have been through the gate.
    settled: usize,
    /// When it left for its worker, and when it was back.
    left_at: Moment,
    back_at: Option<Moment>,
    /// The version of its oldest copy of the tables.
    version: u64,
    paused_bytes: usize,
    returned_bytes: usize,
    /// A long step gives up when this is set.
    stop: Option<Arc<AtomicBool>>,
    /// The series' flag, until that has been set.
    is_awaited: Option<Arc<AtomicBool>>,
}

impl Running {
    fn inline_bytes(&self) -> usize {
        if self.pool == Pool::Inline { self.paused_bytes } else { 0 }
    }
}

impl Workers {
    pub fn steps(&self) -> usize {
        self.steps
    }

    pub fn series(&self) -> impl Iterator<Item = (Tenant, usize)> {
        self.counts.iter().map(|((_, tenant), count)| (*tenant, *count))
    }

    pub fn paused_bytes(&self) -> usize {
        self.paused_bytes
    }

    pub fn inline_bytes(&self) -> usize {
        self.inline_bytes
    }

    pub fn is_inline(&self, series: SeriesId) -> bool {
        self.running.get(&series).is_some_and(|it| it.pool == Pool::Inline)
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && self.paused.is_empty()
    }

    pub fn runs_short_steps_of(&self, tenant: impl FnOnce() -> Tenant) -> bool {
        !self.counts.is_empty() && self.counts.contains_key(&(Pool::Short, tenant()))
    }

    pub fn runs_isolated(&self) -> bool {
        self.counts.last_key_value().is_some_and(|((pool, _), _)| *pool == Pool::Isolated)
    }

    pub fn has_room(&self, draft: &Draft, pool: Pool, tenant: Tenant, id: ResidentId) -> bool {
        let state = draft.state();
        let cancellation = || draft.cancellation_of(state.residents.get(id)?);
        let at_once_max = match pool {
            _ if self.postponed.values().any(|it| *it == tenant) => 1,
            Pool::Short if self.returned_bytes > RETURNED_BYTES_MAX => BULKY_SERIES_MAX,
            Pool::Short => SHORT_SERIES_MAX,
            _ => LONG_SERIES_MAX,
        };
        self.counts.get(&(pool, tenant)).is_none_or(|count| *count < at_once_max)
            && draft.has_room_for(tenant)
            && (!draft.rests.contains(tenant) || cancellation().is_some_and(Cancellation::kills))
    }

    fn take_paused(&mut self, id: ResidentId) -> Option<Box<AgentStep>> {
        self.paused.remove(&id).inspect(|step| self.paused_bytes -= step.paused_bytes())
    }

    fn add(&mut self, id: SeriesId, running: Running) {
        *self.counts.entry((running.pool, running.tenant)).or_default() += 1;
        self.steps += running.steps.len();
        self.paused_bytes += running.paused_bytes;
        self.inline_bytes += running.inline_bytes();
        self.running.insert(id, running);
    }

    fn remove(&mut self, id: SeriesId) -> Running {
        let running = self.running.remove(&id).expect("a series comes back once");
        self.counts.entry((running.pool, running.tenant)).and_modify(|count| *count -= 1);
        self.counts.retain(|_, count| *count > 0);
        self.steps -= running.steps.len();
        self.paused_bytes -= running.paused_bytes;
        self.inline_bytes -= running.inline_bytes();
        self.returned_bytes -= running.returned_bytes;
        running
    }

    /// Has the host begin the series before this turn at once. Its queue may be longer than anybody's patience.
    fn hasten_before(&mut self, turn: Timestamp) {
        let earlier = self.running.values_mut().filter(|it| it.steps[0].1.first < turn);
        let flags =
            earlier.filter(|it| it.pool == Pool::Short).filter_map(|it| it.is_awaited.take());
        flags.for_each(|flag| flag.store(true, Relaxed));
    }

    fn oldest_version(&self) -> Option<u64> {
        let of_paused = self.paused.values().map(|step| step.reads.version);
        self.running.values().map(|it| it.version).chain(of_paused).min()
    }
}

impl Leader {
    /// Queues a step that has got as far as it may in this tier.
    pub(super) fn move_on(&mut self, context: Context<'_>, step: Box<AgentStep>, tier: Tier) {
        let (id, tenant) = (step.id, Tenant::of(&step.resident.terms.launch));
        let retry = self.scheduler.retries.get_mut(&id).expect("it has been attempted");
        retry.is_long |= !tier.is_inline() || !step.is_paused();
        let is_one_too_many = step.paused_bytes() > LARGE_MACHINE_BYTES_MIN
            && self.scheduler.workers.paused_bytes > LARGE_MACHINES_BYTES_MAX;
        let mut is_kept = step.is_paused() && context.has_room_for_paused_steps && !is_one_too_many;
        let own_rows = self.scheduler.habits.rewrites(tenant).then_some(&step.reads.first_scan);
        if !retry.contested.is_empty() {
            let lane = self.scheduler.lanes.open(context.now, tenant, &retry.contested);
            self.scheduler.lanes.change(lane, |lane| lane.steps.push_front(retry.member(id)));
        // A long step would hold up a whole lane, so it joins one only after a conflict of its own.
        } else if !retry.is_long
            && let Some(lane) =
                self.scheduler.lanes.find(context.now, tenant, &step.wanted_rows(), own_rows)
        {
            self.scheduler.lanes.change(lane, |lane| {
                // The steps before it are going to change what it has read.
                is_kept &= !lane.is_exclusive || (lane.steps.is_empty() && lane.stall.is_none());
                lane.steps.push_back(retry.member(id));
            });
        } else {
            self.scheduler.queue_of(id).push(tenant, id);
        }
        if is_kept {
            self.scheduler.workers.paused_bytes += step.paused_bytes();
            self.scheduler.workers.paused.insert(id, step);
        }
    }

    /// Puts a step that was late at the front of its queue.
    pub(super) fn queue_for_worker(&mut self, now: Moment, id: ResidentId) {
        let (tenant, retry) = (self.tenant_of(id), &self.scheduler.retries[&id]);
        if retry.contested.is_empty() {
            return self.scheduler.queue_of(id).push_front(tenant, id);
        }
        let lane = self.scheduler.lanes.open(now, tenant, &retry.contested);
        self.scheduler.lanes.change(lane, |lane| lane.steps.push_front(retry.member(id)));
    }

    /// Sends off all the steps that there is room for, oldest first. This ends a turn, so that a lane's steps leave together.
    pub(in crate::leader) fn start_workers(&mut self, context: Context<'_>) {
        self.advance_convoy();
        loop {
            let lane = self.scheduler.next_lane(&self.draft).filter(|_| !self.locks.has_released());
            let rank_max = lane.map_or(u64::MAX, |(rank, _)| rank);
            match (self.scheduler.next_for_worker(&self.draft, rank_max), lane) {
                (Some((id, pool)), _) => self.start_alone(context, id, pool),
                (None, Some((_, lane))) => self.start_lane(context, lane),
                (None, None) => return,
            }
        }
    }

    fn start_alone(&mut self, context: Context<'_>, id: ResidentId, pool: Pool) {
        if pool != Pool::Isolated && context.backstop.is_isolated(&self.runnable(id).terms.launch) {
            self.scheduler.isolated.push_back(id);
        } else if self.may_leave_for_worker(context, id) {
            self.start_series(context, pool, vec![id], None);
        }
    }

    /// A step on a worker is too dear to discard for a full outbox, so that is checked before it leaves.
    fn may_leave_for_worker(&mut self, context: Context<'_>, id: ResidentId) -> bool {
        let Err(reason) = self.check_outbox(context, self.runnable(id), true) else { return true };
        self.scheduler.workers.take_paused(id);
        if let Some(accepted) = self.accept(context, id) {
            let id = self.store(accepted);
            self.put_off(context, id, reason.into());
        }
        false
    }

    /// Starts a series with the lane's first steps, or finds that the lane must wait.
    fn start_lane(&mut self, context: Context<'_>, lane_id: LaneId) {
        let (lanes, retries) = (&self.scheduler.lanes, &self.scheduler.retries);
        let lane = lanes.get(lane_id);
        let (first, pool) = (&retries[&lane.steps[0].id], lane.steps[0].pool);
        let claimant = Claimant {
            tenant: lane.tenant,
            rank: first.rank,
            is_exclusive: lane.is_exclusive,
            is_foreseen: !lane.has_had_conflict && first.contested.is_empty(),
        };
        let stall = self.locks.excluding(claimant, lane.rows()).map(Stall::Lock);
        if let Some(stall) =
            stall.or_else(|| lanes.is_behind_another(lane_id).then_some(Stall::Turn))
        {
            return self.scheduler.lanes.change(lane_id, |lane| lane.stall = Some(stall));
        }
        let count_max = if lane.is_exclusive && !first.is_long { SERIES_STEPS_MAX } else { 1 };
        let (mut rows, mut ids, mut bytes) = (lane.rows().clone(), Vec::new(), 0);
        for member in lane.steps.iter().take(count_max) {
            let retry = &retries[&member.id];
            // A ticket in the future would hold up the rest of a series.
            let is_any_late = first.lead_micros.or(retry.lead_micros).is_some();
            if bytes > SERIES_BYTES_MAX || member.pool != pool || (is_any_late && !ids.is_empty()) {
                break;
            }
            rows.add_all(&retry.read);
            ids.push(member.id);
            bytes += self.runnable(member.id).size_bytes();
        }
        if self.locks.is_awaited(&rows) {
            return self.scheduler.lanes.change(lane_id, |lane| lane.stall = Some(Stall::Turn));
        }
        let (rows, count) = ([lane.rows().clone(), rows], ids.len());
        ids.retain(|id| self.may_leave_for_worker(context, *id));
        let lock = Some((claimant, rows));
        let series = (!ids.is_empty()).then(|| self.start_series(context, pool, ids, lock));
        self.scheduler.lanes.change(lane_id, |lane| {
            lane.steps.drain(..count);
            lane.stall = series.filter(|_| claimant.is_exclusive).map(Stall::Lock);
        });
        if series.is_none() {
            self.scheduler.lanes.unstall(None);
        }
    }

    fn start_series(
        &mut self,
        context: Context<'_>,
        pool: Pool,
        ids: Vec<ResidentId>,
        lock: Option<(Claimant, [Footprint; 2])>,
    ) -> SeriesId {
        let stop = (pool != Pool::Short).then(Arc::default);
        let mut steps = Vec::with_capacity(ids.len());
        for &id in &ids {
            let paused = self.scheduler.workers.take_paused(id).filter(|step| {
                // One that has only just begun is cheaper to begin again than to finish in vain.
                let is_cheap_to_repeat = pool == Pool::Short || lock.is_some();
                steps.is_empty()
                    && (step.reads.first_time.is_none() || !self.needs_new_ticket(step))
                    && !self.has_missed_cancellation(context, id)
                    && !(is_cheap_to_repeat && self.is_out_of_date(step))
            });
            let mut step = match paused {
                Some(step) => *step,
                None => self.prepare(context, id, self.runnable(id).clone()),
            };
            let retry = &self.scheduler.retries[&id];
            let (lead_micros, width_micros) = (retry.lead_micros, retry.width_micros);
            if self.needs_new_ticket(&step) {
                let lead_micros = lead_micros.unwrap_or(0);
                step.ticket = self.clock.ticket_for(&step.resident, lead_micros, width_micros);
                step.time_of_day.0 = self.clock.time_of_day().0.saturating_add(lead_micros);
                step.happen_at(Timestamp(self.clock.now().0 + lead_micros));
                step.reads.has_early_copy = true;
            }
            // Nobody waits for a long step's first attempt.
            if pool == Pool::Short || lead_micros.is_some() {
                self.clock.tickets.hold(step.ticket);
            }
            self.scheduler.note_attempt(context.now, id, step.seed, step.cancellation);
            steps.push(AgentStep { stop: stop.clone(), ..step });
        }
        self.scheduler.steps += 1;
        let (id, tables) = (SeriesId(self.scheduler.steps), self.draft.tables().clone());
        self.draft.recent_writes.watch(&tables);
        let (is_awaited, gives_way) = (Arc::default(), (steps.len() > 1).then(Arc::default));
        if let Some((claimant, [contested, rows])) = lock {
            let lapses = self.scheduler.retries[&ids[0]].overtaken < OVERTAKINGS_MAX;
            self.locks.take(Lock {
                series: id,
                claimant,
                contested,
                rows,
                lapses_at: lapses.then_some(context.now + LAPSE_TIME),
                has_lapsed: false,
                is_awaited: Arc::clone(&is_awaited),
                gives_way: gives_way.clone(),
            });
        }
        let (version, paused_bytes) = (steps[0].reads.version, steps[0].paused_bytes());
        let (tenant, since) = (self.tenant_of(ids[0]), self.scheduler.retries[&ids[0]].since);
        let running = Running {
            pool,
            tenant,
            steps: steps.iter().map(|step| (step.id, step.ticket)).collect(),
            settled: 0,
            left_at: context.now,
            back_at: None,
            version,
            paused_bytes,
            returned_bytes: 0,
            stop,
            is_awaited: Some(Arc::clone(&is_awaited)),
        };
        self.scheduler.workers.add(id, running);
        let tier = if pool == Pool::Short { Tier::Short } else { Tier::Long };
        let series = Series { id, tier, since, steps, tables, is_awaited, gives_way };
        self.run_elsewhere(Work::Agents(series));
        id
    }

    fn needs_new_ticket(&self, step: &AgentStep) -> bool {
        self.clock.tickets.has_passed(step.ticket)
            || self.scheduler.retries[&step.id].lead_micros.is_some()
    }

    /// Makes a series of a step that has finished inline, and has so much to record.
    pub(super) fn count_as_running(
        &mut self,
        now: Moment,
        step: &AgentStep,
        bytes: usize,
    ) -> SeriesId {
        self.scheduler.steps += 1;
        let (id, tenant) =
            (SeriesId(self.scheduler.steps), Tenant::of(&step.resident.terms.launch));
        let running = Running {
            pool: Pool::Inline,
            tenant,
            steps: vec![(step.id, step.ticket)],
            settled: 0,
            left_at: now,
            back_at: Some(now),
            version: step.reads.version,
            paused_bytes: bytes,
            returned_bytes: 0,
            stop: None,
            is_awaited: None,
        };
        self.scheduler.workers.add(id, running);
        id
    }

    fn is_out_of_date(&self, step: &AgentStep) -> bool {
        let tables = self.draft.tables();
        tables.version() != step.reads.version && {
            let Reads { version, series, .. } = step.reads;
            let reads = Reads { rows: step.wanted_rows(), version, series, ..Reads::default() };
            self.draft.recent_writes.first_changed(&reads, tables).is_some()
        }
    }

    pub(super) fn finish_series(&mut self, context: Context<'_>, done: SeriesDone) {
        self.clock.observe(context);
        let running =
            self.scheduler.workers.running.get_mut(&done.id).expect("a series comes back once");
        running.back_at = Some(context.now);
        running.returned_bytes = done.effects().map(Effects::size_bytes).sum();
        self.scheduler.workers.returned_bytes += running.returned_bytes;
        let (tenant, steps) = (running.tenant, running.steps.clone());
        self.scheduler.note_fuel_of_step(done.fuel_spent / done.attempts.len() as u64);
        self.scheduler.charge_fuel(tenant, done.fuel_spent);
        for (at, (_, ticket)) in steps.into_iter().enumerate() {
            self.note_return(
                context.now,
                ticket,
                done.attempts.get(at).and_then(|it| it.1.effects()),
            );
        }
        self.line_up(done.id, done.attempts.into());
        self.take_turns(context);
    }

    /// Call this when no more of its steps go to the gate.
    pub(super) fn end_series(&mut self, context: Context<'_>, series: SeriesId) {
        let Running { tenant, steps, settled, .. } = self.scheduler.workers.remove(series);
        steps[settled..].iter().for_each(|(_, ticket)| self.clock.tickets.release(*ticket));
        steps.iter().for_each(|(_, ticket)| self.clock.spans.give_back(*ticket));
        if settled < steps.len() {
            let lock = self.locks.of(Some(series));
            let rows = lock.map(|lock| lock.contested.clone()).unwrap_or_default();
            let lane = self.scheduler.lanes.open(context.now, tenant, &rows);
            self.scheduler.lanes.change(lane, |lane| {
                lane.is_exclusive = true;
                for (id, _) in steps[settled..].iter().rev() {
                    lane.steps.push_front(self.scheduler.retries[id].member(*id));
                }
            });
        }
        if self.locks.release(series) {
            self.scheduler.lanes.unstall(Some(series));
        }
    }

    /// Takes the next step of a series to the gate, and returns whether it is recorded as it ran.
    pub(super) fn finish_attempt(
        &mut self,
        context: Context<'_>,
        series: SeriesId,
        id: ResidentId,
        attempt: Attempt,
    ) -> bool {
        let running = self.scheduler.workers.running.get_mut(&series).expect("it is in the line");
        let ((expected, ticket), Running { pool, version, left_at, back_at, .. }) =
            (running.steps[running.settled], &*running);
        let (pool, version) = (*pool, *version);
        let took = back_at.expect("it is in the line").since(*left_at);
        assert_eq!(id, expected, "a series has changed its order");
        running.settled += 1;
        self.clock.tickets.release(ticket);
        if let Some(effects) = attempt.effects().filter(|effects| self.is_late(effects)) {
            let retry = self.scheduler.retry_of(id);
            retry.lead_micros = Some((took + took / 2).as_micros() as u64);
            retry.width_micros = effects.readings.map_or(0, crate::leader::spans::width_for);
        }
        match attempt {
            _ if self.has_missed_cancellation(context, id) => {
                let Some(accepted) = self.accept(context, id) else { return false };
                let id = self.store(accepted);
                self.scheduler.retry_of(id).lead_micros = None;
                self.scheduler.wake(id);
            }
            Attempt::Unfinished(mut step) => {
                let Some(accepted) = self.accept(context, id) else { return false };
                step.id = self.store(accepted);
                self.move_on(context, step, Tier::Short);
            }
            Attempt::Finished(it) => match self.commit_from_worker(context, series, id, *it) {
                Ok(()) => return true,
                Err(Some((id, Discarded::Conflict(conflict))))
                    if pool == Pool::Inline && conflict.is_stale =>
                {
                    if !self.repeat_in_turn(context, id, ticket, version) {
                        self.put_off(context, id, Discarded::Conflict(conflict));
                    }
                }
                Err(Some((id, why))) => self.put_off(context, id, why),
                Err(None) => {}
            },
        }
        false
    }

    /// Decides the agent's offer if need be, and takes its step to the gate. An error has the agent's id from now on,
    /// unless it has been turned away.
    pub(super) fn commit_from_worker(
        &mut self,
        context: Context<'_>,
        series: SeriesId,
        id: ResidentId,
        (effects, reads): (Effects, Reads),
    ) -> Result<(), Option<(ResidentId, Discarded)>> {
        let brought_bytes = self.scheduler.arrivals.bytes_of(id);
        let Accepted { id, unstored } = self.accept(context, id).ok_or(None)?;
        let (is_stored, earlier_bytes) =
            (unstored.is_none(), self.draft.open_bytes() + brought_bytes);
        let before = unstored.unwrap_or_else(|| self.runnable(id).clone());
        let step = Finished { id, before: &before, effects, reads, series: Some(series) };
        if let Err(why) = self.try_commit(context, step) {
            self.store(Accepted { id, unstored: (!is_stored).then_some(before) });
            return Err(Some((id, why)));
        }
        self.draft.count_step(Tenant::of(&before.terms.launch), earlier_bytes);
        Ok(())
    }

    /// Call this at the end of a turn.
    pub(in crate::leader) fn hasten_awaited_series(&mut self) {
        if let Some(turn) = self.clock.tickets.take_awaited_turn() {
            self.scheduler.workers.hasten_before(turn);
        }
    }

    /// Stops the long steps that must begin again, and finishes those whose turn has come.
    pub(in crate::leader) fn review_workers(&mut self, context: Context<'_>) {
        let queue = self.scheduler.measure_drain_rate(context.now, self.draft.state().id);
        self.outputs.extend(queue.map(|it| Output::LongQueue(Box::new(it))));
        self.decide_overdue_arrivals(context);
        self.scheduler.lanes.expire(context.now);
        if self.locks.advance(context.now) {
            self.scheduler.lanes.unstall_all();
        }
        for Running { stop, steps, back_at, .. } in self.scheduler.workers.running.values() {
            if let Some(stop) = stop
                && back_at.is_none()
                && self.has_missed_cancellation(context, steps[0].0)
            {
                stop.store(true, Relaxed);
            }
        }
        // Only now, because the steps that a waiter has run out of patience with may have been among this run's inputs.
        self.clock.tickets.expire(context.now);
        self.take_turns(context);
        self.clock.tickets.expire(context.now);
        let of_convoy = self.scheduler.convoy.as_ref().and_then(|it| it.oldest_version());
        if self.scheduler.workers.is_idle() && of_convoy.is_none() {
            self.draft.recent_writes = Default::default();
        } else if self.draft.recent_writes.wants_trim()
            && let Some(oldest) =
                self.scheduler.workers.oldest_version().into_iter().chain(of_convoy).min()
        {
            self.draft.recent_writes.trim_to_copy(oldest);
        }
    }
}
