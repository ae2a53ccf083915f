//! Making agents' calls on resources outside the cluster.
//!
//! A call is part of the replicated state from the step that makes it until its answer. The leader has its host make
//! *attempts*, each of which leaves only once the open record has committed. The host reports their results as
//! commands, so a result finds the place's leader even if that has changed.
//!
//! Before an HTTP request that may have an effect leaves, a record *marks* the call. Only the leader that made a mark
//! sends that attempt, so a call that is marked once is sent at most once. The host asks for the mark once it has a connection.
//! To save a commit, it is made when the attempt begins if an answer has just left one idle. Before format 16, it always is.
//!
//! | an attempt | what happens to its call |
//! |---|---|
//! | is answered | The answer wakes the agent, unless it says nothing about an earlier attempt (`repeats.rs`). |
//! | is declined, with a status in `retry_on` | It is unmarked, and tried again no sooner than its `Retry-After`. |
//! | cannot connect | It is unmarked. The resource's calls wait until a probe connects, and make no records meanwhile. |
//! | gets no answer | It is tried again if it is a `GET` or the service is idempotent. Otherwise it raises `InDoubt`. |
//! | was marked by an earlier leader | It counts as unanswered once its host has stopped saying that it is under way. |
//!
//! So a change of leader puts nothing in doubt, unless the old leader's node is dead, frozen or cut off, and had a connection.
//! A call on a database needs no marks, because the database can be asked (`slots.rs`). But one with a deadline is marked
//! before its commit, so that it need not wait for that answer.
//!
//! An attempt stays its leader's until the request or the commit is sent. `withdraw.rs` takes back those that nobody wants,
//! and `deadline.rs` those whose time is up. `rate.rs` spaces a service's attempts. `evidence.rs` says whether a call may have had an effect.

mod commands;
mod deadline;
mod evidence;
mod identity;
mod lane;
mod queue;
mod rate;
mod repeats;
mod results;
mod slots;
mod widening;
mod withdraw;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use waypoint_machine::OutsideRequest;

use self::lane::Lane;
use self::queue::Groups;
use self::rate::{NEW_LEADERS_WAIT, Turns};
use super::Leader;
use super::draft::Held;
use crate::agent::resident::Wakeup;
use crate::common::version::VERSION_16;
use crate::host::Context;
use crate::host::consent::Consent;
use crate::host::exchange::{Exchange, Task};
use crate::ids::{Moment, Name, Timestamp, digest};
use crate::outside::{Attempt, Bound, CallId, in_doubt, is_a_table};
use crate::record::{Change, OutsideChange};
use crate::state::State;
use crate::state::outside::Pending;
use crate::step::Script;
use crate::store::tables::no_such_table;

/// How long the host of an earlier leader may be silent about an attempt, in report intervals.
const SILENT_INTERVALS_MAX: u32 = 4;
const CALLS_PER_TURN_MAX: usize = 2048;

/// What the leader knows of the calls besides what is replicated.
pub struct Dispatcher {
    tenure: u64,
    attempts: u64,
    /// Earlier leaders may have made attempts for the calls before this one.
    first_own: CallId,
    /// The calls from this one on are not in `calls` yet.
    unseen: CallId,
    calls: BTreeMap<CallId, Tracked>,
    /// By identity, the resources that have calls or attempts.
    lanes: BTreeMap<u128, Lane>,
    /// This leader's attempts that have no result yet.
    under_way: BTreeMap<Attempt, OwnAttempt>,
    timers: BTreeSet<(Moment, CallId)>,
    /// Those of the calls that have one, by the steady clock, until it has passed.
    deadlines: BTreeSet<(Timestamp, CallId)>,
    /// Of the names that have a rate. They outlast a lane, and an unbinding.
    turns: BTreeMap<Name, Turns>,
    /// Until then, an earlier leader may have used up any rate.
    rated_from: Moment,
    /// When the search for cancelled calls goes on, and from where.
    sweep: (Moment, CallId),
}

struct OwnAttempt {
    identity: u128,
    consent: Arc<Consent>,
    began: Moment,
    groups: Option<Groups>,
    /// Whether it has taken a turn of a rate, and no later leader would know of it.
    has_hidden_turn: bool,
}

struct Tracked {
    identity: u128,
    stage: Stage,
    /// Those with which it was last queued.
    groups: Option<Groups>,
    failures: u32,
    withheld: Option<repeats::Streak>,
    /// For a transaction block that has outrun a ticket.
    width_micros: u64,
}

impl Tracked {
    /// Whether an earlier leader's request may still reach the service.
    fn is_unheard(&self) -> bool {
        matches!(self.stage, Stage::Inherited { has_reported: false, .. })
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Queued,
    UnderWay(Attempt),
    /// It is queued again at this time.
    BackingOff(Moment),
    /// An earlier leader's attempt is given up when it is due. Its host may have reported that it is not in transit.
    Inherited {
        due: Moment,
        has_reported: bool,
    },
}

impl Stage {
    fn due(self) -> Option<Moment> {
        if let Stage::BackingOff(due) | Stage::Inherited { due, .. } = self {
            Some(due)
        } else {
            None
        }
    }

    fn inherited(context: Context<'_>, has_reported: bool) -> Stage {
        let patience = Exchange::REPORT_INTERVAL * SILENT_INTERVALS_MAX * context.slowdown;
        Stage::Inherited { due: context.now + patience + context.transit, has_reported }
    }
}

impl Dispatcher {
    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty() || !self.lanes.is_empty() || !self.turns.is_empty()
    }

    pub fn new(committed: &State, seed: [u8; 32], now: Moment) -> Dispatcher {
        Dispatcher {
            tenure: digest(&[&seed]) as u64,
            attempts: 0,
            first_own: committed.outside.next_call,
            unseen: CallId(0),
            calls: BTreeMap::new(),
            lanes: BTreeMap::new(),
            under_way: BTreeMap::new(),
            timers: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            turns: BTreeMap::new(),
            rated_from: now + NEW_LEADERS_WAIT,
            sweep: Default::default(),
        }
    }

    fn lane(&mut self, identity: u128) -> &mut Lane {
        self.lanes.get_mut(&identity).expect("a lane outlasts its calls and attempts")
    }

    /// When the rate lets the lane's next attempt begin, if that is known.
    fn next_start(&self, lane: &Lane) -> Option<Moment> {
        let Some(rate) = lane.rate() else { return Some(Moment(0)) };
        let by_turns = self.turns.get(&lane.name).map_or(Some(Moment(0)), |it| it.next_start(rate));
        by_turns.map(|it| it.max(self.rated_from))
    }

    fn advance_turns(&mut self, now: Moment) {
        let Dispatcher { turns, under_way, calls, .. } = self;
        let has_arrived = |attempt: &Attempt| match under_way.get(attempt) {
            Some(own) => own.consent.has_arrived(),
            None => !attempt.call.and_then(|id| calls.get(&id)).is_some_and(Tracked::is_unheard),
        };
        turns.retain(|_, turns| {
            turns.advance(now, has_arrived);
            !turns.is_empty()
        });
    }

    fn set_stage(&mut self, id: CallId, stage: Stage) {
        let tracked = self.calls.get_mut(&id).expect("only a pending call has a stage");
        if let Some(due) = std::mem::replace(&mut tracked.stage, stage).due() {
            self.timers.remove(&(due, id));
        }
        self.timers.extend(stage.due().map(|due| (due, id)));
    }
}

impl Leader {
    pub(super) fn dispatch_outside(&mut self, context: Context<'_>) {
        self.time_lapse();
        if !self.may_dispatch() {
            return;
        }
        self.track_new_calls(context);
        self.end_overdue_calls();
        self.dispatcher.advance_turns(context.now);
        while let Some(&(_, id)) = self.dispatcher.timers.first().filter(|it| it.0 <= context.now) {
            match self.dispatcher.calls[&id].stage {
                Stage::Inherited { .. } => {
                    self.note_no_answer(context, id, "its node stopped answering")
                }
                _ => self.queue_call(id),
            }
        }
        self.sweep_calls(context);
        for identity in Vec::from_iter(self.dispatcher.lanes.keys().copied()) {
            self.serve_lane(context, identity);
        }
        self.dispatcher.lanes.retain(|_, lane| lane.is_needed());
        self.take_events();
    }

    pub(super) fn next_dispatch(&self, now: Moment) -> Option<Moment> {
        if !self.may_dispatch() {
            return None;
        }
        let Dispatcher { unseen, calls, lanes, timers, turns, sweep, .. } = &self.dispatcher;
        let first_due = self.dispatcher.deadlines.first().filter(|_| self.may_run_agents());
        let deadlines = [
            (*unseen < self.draft.state().outside.next_call).then_some(now),
            timers.first().map(|(due, _)| *due),
            (!calls.is_empty()).then_some(sweep.0),
            first_due.map(|(due, _)| self.clock.next_deadline(*due)),
            turns.values().filter_map(Turns::next_deadline).min(),
        ];
        let of_lanes = lanes.values().filter(|lane| self.may_serve(lane));
        let of_lanes = of_lanes.map(|lane| lane.next_deadline(self.dispatcher.next_start(lane)));
        deadlines.into_iter().chain(of_lanes).flatten().min().map(|due| due.max(now))
    }

    fn may_dispatch(&self) -> bool {
        let is_idle = self.draft.state().outside.calls.is_empty() && !self.dispatcher.has_calls();
        !is_idle && self.can_work()
    }

    /// A fence must know all calls that may have committed. A restored cluster that is paused makes no calls, but
    /// the operator may resume its databases.
    fn may_serve(&self, lane: &Lane) -> bool {
        self.dispatcher.unseen >= self.dispatcher.first_own
            && (self.may_run_agents() || lane.slots.is_being_resumed())
    }

    fn pending(&self, id: CallId) -> &Pending {
        self.draft.state().outside.calls.get(&id).expect("only the leader ends a call")
    }

    fn lane_of(&self, id: CallId) -> &Lane {
        &self.dispatcher.lanes[&self.dispatcher.calls[&id].identity]
    }

    fn calls_on(&self, identity: u128) -> impl Iterator<Item = CallId> {
        let calls = self.dispatcher.calls.iter();
        calls.filter(move |(_, it)| it.identity == identity).map(|(id, _)| *id)
    }

    fn change_outside(&mut self, change: OutsideChange) {
        self.draft.change(Change::Outside(Box::new(change)));
    }

    /// What the name is bound to, unless it has been unbound since it had this identity.
    fn bound(&self, name: &Name, identity: u128) -> Option<&Bound> {
        self.draft.state().outside.bindings.0.get(name).filter(|it| it.identity == identity)
    }

    fn track_new_calls(&mut self, context: Context<'_>) {
        for _ in 0..CALLS_PER_TURN_MAX {
            let outside = &self.draft.state().outside;
            let Some((&id, pending)) = outside.calls.range(self.dispatcher.unseen..).next() else {
                self.dispatcher.unseen = outside.next_call;
                return;
            };
            self.dispatcher.unseen = CallId(id.0 + 1);
            let name = &pending.call.resource;
            let was_unbound = self.draft.state().history(name).is_some_and(|it| id < it.first_call);
            let identity = pending.identity.filter(|_| !was_unbound).unwrap_or_default();
            let lane =
                self.dispatcher.lanes.entry(identity).or_insert_with(|| Lane::new(name.clone()));
            lane.calls += 1;
            lane.queue.note_new(&pending.call.launch);
            self.dispatcher.calls.insert(
                id,
                Tracked {
                    identity,
                    stage: Stage::Queued,
                    groups: None,
                    failures: 0,
                    withheld: None,
                    width_micros: 0,
                },
            );
            self.dispatcher.deadlines.extend(pending.call.due().map(|due| (due, id)));
            let not_before = pending.call.timing.not_before.filter(|it| *it > self.clock.now());
            match pending.mark {
                Some(attempt) if pending.call.needs_marks() => {
                    self.inherit_attempt(context, id, attempt)
                }
                _ if let Some(time) = not_before => {
                    self.dispatcher.set_stage(id, Stage::BackingOff(self.clock.moment_of(time)))
                }
                _ if id < self.dispatcher.first_own => self.queue_inherited(context.now, id),
                _ => self.queue_call(id),
            }
            self.doubt_if_asked_again(id);
        }
    }

    fn inherit_attempt(&mut self, context: Context<'_>, id: CallId, attempt: Attempt) {
        self.dispatcher.set_stage(id, Stage::inherited(context, false));
        let name = self.lane_of(id).name.clone();
        let bound = self.bound(&name, self.dispatcher.calls[&id].identity);
        if bound.is_some_and(|it| it.binding.manners.rate.is_some()) {
            self.dispatcher.turns.entry(name).or_default().hold(attempt);
        }
    }

    /// An earlier leader may have found the service down. Before format 16, an attempt to learn that again would mark the call,
    /// and let a crash put it in doubt.
    fn queue_inherited(&mut self, now: Moment, id: CallId) {
        let Pending { call, has_left, .. } = self.pending(id);
        let identity = self.dispatcher.calls[&id].identity;
        let bound = self.bound(&call.resource, identity);
        if call.needs_marks() && !has_left && bound.is_some_and(|it| !it.binding.is_idempotent) {
            self.dispatcher.lane(identity).require_probe(now);
        }
        self.queue_call(id);
    }

    fn queue_call(&mut self, id: CallId) {
        let call = &self.pending(id).call;
        let (launch, due) = (call.launch.clone(), call.due());
        self.dispatcher.set_stage(id, Stage::Queued);
        let lane = self.dispatcher.lane(self.dispatcher.calls[&id].identity);
        let groups = lane.queue.push(self.clock.now(), &launch, id, due);
        self.dispatcher.calls.entry(id).and_modify(|it| it.groups = groups);
    }

    fn end_call(&mut self, id: CallId, wakeup: Wakeup) {
        self.dispatcher.set_stage(id, Stage::Queued);
        let tracked = self.dispatcher.calls.remove(&id).expect("it has just been given a stage");
        let call = self.pending(id).call.clone();
        if let Some(due) = call.due() {
            self.dispatcher.deadlines.remove(&(due, id));
        }
        let Dispatcher { lanes, calls, .. } = &mut self.dispatcher;
        let lane = lanes.get_mut(&tracked.identity).expect("a lane outlasts its calls");
        lane.note_ended(&call.launch, |id| calls.contains_key(id));
        self.draft.change(Change::Clock(self.clock.now()));
        self.change_outside(OutsideChange::Answer(id, wakeup));
    }

    fn serve_lane(&mut self, context: Context<'_>, identity: u128) {
        if !self.may_serve(&self.dispatcher.lanes[&identity]) {
            return;
        }
        let bound = self.bound(&self.dispatcher.lanes[&identity].name, identity).cloned();
        let lane = self.dispatcher.lane(identity);
        lane.follow(context.now, bound.as_ref());
        if lane.slots.awaits_busy_slots() {
            self.dispatcher.withdraw(identity, |it| it.call.is_some());
        }
        let lane = self.dispatcher.lane(identity);
        if let Some(bound) = &bound
            && lane.poll_probe(context.now)
        {
            let task =
                if lane.is_database() { self.fence(context.now, identity) } else { Task::Probe };
            self.begin_attempt(context.now, bound, None, task);
        }
        for _ in 0..CALLS_PER_TURN_MAX {
            let start = self.dispatcher.next_start(&self.dispatcher.lanes[&identity]);
            let may_begin = self.can_work() && start.is_some_and(|it| it <= context.now);
            let Dispatcher { lanes, calls, .. } = &mut self.dispatcher;
            let lane = lanes.get_mut(&identity).filter(|_| may_begin);
            let next =
                lane.and_then(|it| it.poll_call(self.clock.now(), |id| calls.contains_key(id)));
            let Some(id) = next else { return };
            if !self.end_if_cancelled(context, id) && !self.end_if_overdue(id) {
                self.attempt_call(context, id, bound.as_ref());
            }
        }
    }

    fn attempt_call(&mut self, context: Context<'_>, id: CallId, bound: Option<&Bound>) {
        let Pending { call, has_left, .. } = self.pending(id);
        let found = self.draft.state().outside.bindings.find(&call.resource, &call.request);
        let answer = match (bound, found) {
            _ if *has_left && !bound.is_some_and(|it| it.binding.is_idempotent) => in_doubt(
                &call.resource,
                "it may have been sent, and the service is not bound as idempotent now",
            ),
            (None, _) if self.may_have_committed(id) => {
                in_doubt(&call.resource, "the database has been unbound")
            }
            (None, _) if self.draft.tables().exists(&call.resource) => {
                is_a_table(&call.resource, &call.request)
            }
            (None, _) => no_such_table(&call.resource),
            (_, Err(answer)) => answer,
            (Some(bound), Ok(_)) => {
                assert!(!self.may_have_committed(id), "a transaction in doubt is run again");
                let task = self.task_for(context, bound.identity, id);
                return self.begin_attempt(context.now, bound, Some(id), task);
            }
        };
        self.end_call(id, Wakeup::Answer(answer));
    }

    fn task_for(&mut self, context: Context<'_>, identity: u128, id: CallId) -> Task {
        let Pending { call, reply_to, .. } = self.pending(id).clone();
        let script = match call.request.clone() {
            OutsideRequest::Http(request) => {
                let idempotency_key = digest(&[&identity.to_le_bytes(), &call.key.to_le_bytes()]);
                return Task::Http { request, idempotency_key };
            }
            OutsideRequest::Sql(statement) => {
                let state = self.draft.state();
                let agent = reply_to.filter(|it| it.place == state.id);
                let agent = agent.and_then(|it| state.residents.get(it.resident));
                let program = agent.and_then(|it| context.programs.get(&it.terms.program));
                Script::of_statement(call.key, statement, program.map(|it| it.linked()).as_deref())
            }
            OutsideRequest::Transaction(isolation) => {
                let width_micros = self.dispatcher.calls[&id].width_micros;
                let id = reply_to
                    .expect("the call of an agent that was killed is not tried again")
                    .resident;
                let resident =
                    self.draft.state().residents.get(id).expect("an agent waits at its block");
                let mut step = self.prepare(context, id, resident.clone());
                step.ticket = self.clock.ticket_for_block(step.ticket, width_micros);
                Script::of_block(call.key, call.resource.clone(), isolation, step)
            }
        };
        self.transact(identity, id, script)
    }

    fn begin_attempt(&mut self, now: Moment, bound: &Bound, call: Option<CallId>, task: Task) {
        let is_marked = call.is_some_and(|id| self.pending(id).call.needs_marks());
        let is_timed = call.is_some_and(|id| self.pending(id).call.is_timed_transaction());
        let &State { id: place, version, .. } = self.draft.state();
        let rate = bound.binding.manners.rate.filter(|_| call.is_some());
        // A wrong guess would waste a turn of the rate.
        let is_ready =
            self.dispatcher.lane(bound.identity).take_idle_connection(now) && rate.is_none();
        // A transaction would wait for its mark with its locks, which others may want at a busy database.
        let is_busy = self.dispatcher.lane(bound.identity).is_busy(now);
        let lacks_mark = (is_marked && !is_ready || is_timed && !is_busy) && version >= VERSION_16;
        let needs_mark = is_marked || is_timed && version >= VERSION_16;
        let dispatcher = &mut self.dispatcher;
        dispatcher.attempts += 1;
        let only_once = if bound.binding.is_idempotent { 0 } else { Attempt::ONLY_ONCE };
        let attempt =
            Attempt { tenure: dispatcher.tenure, number: dispatcher.attempts | only_once, call };
        let consent = Arc::new(Consent::new(lacks_mark));
        let has_hidden_turn = rate.is_some() && !is_marked;
        let own = OwnAttempt {
            identity: bound.identity,
            consent: consent.clone(),
            began: now,
            groups: call.and_then(|id| dispatcher.calls[&id].groups),
            has_hidden_turn,
        };
        dispatcher.under_way.insert(attempt, own);
        call.into_iter().for_each(|id| dispatcher.set_stage(id, Stage::UnderWay(attempt)));
        let lane = dispatcher.lane(bound.identity);
        lane.attempts += 1;
        let (resource, binding) = (lane.name.clone(), bound.binding.clone());
        if let Some(rate) = rate {
            dispatcher.turns.entry(resource.clone()).or_default().take(now, rate, attempt);
        }
        if let Some(id) = call.filter(|_| needs_mark && !lacks_mark) {
            self.change_outside(OutsideChange::Mark(id, attempt));
        }
        let exchange =
            Exchange { place, resource, binding, task, is_marked, consent, attempt, version };
        self.draft.hold(Held::Exchange(Box::new(exchange)));
    }

    /// For an attempt of this leader's whose host is ready.
    fn mark(&mut self, id: CallId, attempt: Attempt) {
        let consent = self.dispatcher.under_way[&attempt].consent.clone();
        if !consent.is_unwanted() {
            self.change_outside(OutsideChange::Mark(id, attempt));
            self.draft.hold(Held::Consent(consent));
        }
    }
}
