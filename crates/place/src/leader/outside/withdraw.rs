//! Ending calls that nobody wants any more, so that none has its effect afterwards.
//!
//! A kill, a loss and an unbinding each wait until the calls that they end are *spent*:
//!
//! | the call's attempt | it is spent |
//! |---|---|
//! | is this leader's, and has sent no request or commit | At once, because it is withdrawn (`host/consent.rs`). |
//! | has an HTTP request in transit | Once its host has cut that off, or the service has all of it. |
//! | has sent a whole HTTP request | At once, because nothing can take that back. |
//! | is an earlier leader's HTTP request | Once its host has told this leader that it is not in transit, or counts as dead. |
//! | may have sent a commit | Once it is answered, or a fence has reached the database. |
//!
//! A kill waits for that however long it takes. A loss and an unbinding give up once a fence has failed, because the operator
//! needs both when a database is gone for good. `Cancelled` is raised only between two attempts, if none can have had an effect.

use std::time::Duration;

use super::{CALLS_PER_TURN_MAX, Dispatcher, OwnAttempt, Stage};
use crate::agent::cancellation::Cancellation;
use crate::agent::resident::Wakeup;
use crate::command::Rejection;
use crate::host::Context;
use crate::ids::{SessionId, digest};
use crate::leader::Leader;
use crate::outside::{Attempt, CallId, Kind};
use crate::record::OutsideChange;
use crate::state::outside::Pending;

/// Calls are searched for cancelled ones this often.
const SWEEP_INTERVAL: Duration = Duration::from_millis(200);

/// The next leader could not withdraw them.
impl Drop for Dispatcher {
    fn drop(&mut self) {
        for OwnAttempt { consent, has_hidden_turn, .. } in self.under_way.values() {
            _ = if *has_hidden_turn { consent.cut_off() } else { consent.withdraw() };
        }
    }
}

impl Dispatcher {
    /// Returns whether none of those attempts will have an effect.
    pub(super) fn withdraw(&self, identity: u128, is_meant: impl Fn(&Attempt) -> bool) -> bool {
        let meant =
            self.under_way.iter().filter(|(id, it)| it.identity == identity && is_meant(id));
        meant.filter(|(_, it)| !it.consent.withdraw()).count() == 0
    }

    /// Returns whether nothing more of the resource's requests will reach it.
    fn cut_off(&self, identity: u128) -> bool {
        let meant =
            self.under_way.iter().filter(|(id, it)| it.identity == identity && id.call.is_some());
        meant.filter(|(_, it)| !it.consent.cut_off()).count() == 0
    }

    /// Gives the lane of a name that has been unbound an identity that no binding has, so that the next binding has a new lane.
    pub(super) fn set_lane_aside(&mut self, identity: u128, session: SessionId) {
        let Some(lane) = self.lanes.remove(&identity) else { return };
        let aside = digest(&[&identity.to_le_bytes(), &session.0.to_le_bytes()]);
        self.lanes.insert(aside, lane);
        let of_calls = self.calls.values_mut().map(|it| &mut it.identity);
        let all = of_calls.chain(self.under_way.values_mut().map(|it| &mut it.identity));
        all.filter(|it| **it == identity).for_each(|it| *it = aside);
    }
}

impl Leader {
    pub(super) fn sweep_calls(&mut self, context: Context<'_>) {
        let (due, from) = self.dispatcher.sweep;
        if context.now < due {
            return;
        }
        let mut calls = self.dispatcher.calls.range(from..).map(|(id, _)| *id);
        let some = Vec::from_iter(calls.by_ref().take(CALLS_PER_TURN_MAX));
        let next = calls.next().unwrap_or_default();
        some.iter().for_each(|id| self.queue_if_unbound(*id));
        let ends = |id: &CallId| self.end_if_cancelled(context, *id) || self.end_if_overdue(*id);
        let ended = some.into_iter().filter(ends).count();
        let pause = if ended > 0 { Duration::ZERO } else { SWEEP_INTERVAL };
        self.dispatcher.sweep = (context.now + pause, next);
    }

    /// A service may have asked for a pause of days.
    fn queue_if_unbound(&mut self, id: CallId) {
        let tracked = &self.dispatcher.calls[&id];
        if matches!(tracked.stage, Stage::BackingOff(_))
            && self.bound(&self.pending(id).call.resource, tracked.identity).is_none()
        {
            self.queue_call(id);
        }
    }

    pub(super) fn cancellation_of_call(
        &self,
        context: Context<'_>,
        id: CallId,
    ) -> Option<Cancellation> {
        let Pending { call, reply_to, .. } = self.pending(id);
        Cancellation::strongest([
            self.draft.state().cancellation_of_agent(&call.launch, Some(call.agent)),
            context.hints.cancellation_of_agent(&call.launch, Some(call.agent)),
            (reply_to.is_none() || self.is_of_lost_agent(id)).then_some(Cancellation::Killed),
        ])
    }

    pub(super) fn end_if_cancelled(&mut self, context: Context<'_>, id: CallId) -> bool {
        let Some(cancellation) = self.cancellation_of_call(context, id) else { return false };
        let Pending { call, has_left, reply_to, .. } = self.pending(id);
        if !cancellation.kills() && (*has_left || !call.is_interruptible) {
            return false;
        }
        let (is_between_attempts, is_spent) = match self.dispatcher.calls[&id].stage {
            Stage::Queued | Stage::BackingOff(_) => (true, !self.may_still_commit(id)),
            Stage::UnderWay(_) if !cancellation.kills() => return false,
            Stage::UnderWay(attempt) => {
                let consent = &self.dispatcher.under_way[&attempt].consent;
                match Kind::of(&call.request) {
                    Kind::Http => (false, consent.cut_off()),
                    Kind::Postgres => (false, consent.withdraw()),
                }
            }
            Stage::Inherited { has_reported, .. } => {
                (false, has_reported || !self.may_run_agents())
            }
        };
        let is_harmless = is_between_attempts && !self.may_have_committed(id);
        let is_killed = cancellation.kills() && is_spent;
        let ends = is_harmless || (is_killed && Kind::of(&call.request) == Kind::Http);
        if ends {
            self.end_call(id, Wakeup::Cancelled(cancellation));
        } else if is_killed && reply_to.is_some() {
            self.change_outside(OutsideChange::Abandon(id, Wakeup::Cancelled(cancellation)));
        }
        ends
    }

    fn is_of_lost_agent(&self, id: CallId) -> bool {
        let losses = &self.draft.state().loss_recovery;
        self.pending(id).reply_to.is_some_and(|it| losses.is_lost(it.place))
    }

    fn track_all_calls(&mut self, context: Context<'_>) -> Result<(), Rejection> {
        self.track_new_calls(context);
        busy_if(self.dispatcher.unseen < self.draft.state().outside.next_call)
    }

    /// Holds a loss recovery back, and so the outcomes of the agents that were lost, until their calls are spent.
    pub(in crate::leader) fn end_calls_of_lost_agents(
        &mut self,
        context: Context<'_>,
    ) -> Result<(), Rejection> {
        self.track_all_calls(context)?;
        let calls = self.dispatcher.calls.keys().copied();
        let mut must_wait = false;
        for id in Vec::from_iter(calls.filter(|id| self.is_of_lost_agent(*id))) {
            busy_if(!self.can_work())?;
            if !self.end_if_cancelled(context, id) && self.is_of_lost_agent(id) {
                must_wait |= !self.lane_of(id).has_failed_probe;
            }
        }
        busy_if(must_wait)
    }

    /// Holds an unbinding back until the resource's calls are spent. No other attempt begins meanwhile.
    pub(super) fn close_lane(
        &mut self,
        context: Context<'_>,
        identity: u128,
    ) -> Result<(), Rejection> {
        self.track_all_calls(context)?;
        let is_withdrawn = self.dispatcher.withdraw(identity, |it| it.call.is_some());
        let needs_fence = self.calls_on(identity).any(|id| self.may_still_commit(id));
        let is_unheard = |id| self.dispatcher.calls[&id].is_unheard();
        let awaits_host = !self.dispatcher.cut_off(identity)
            || (self.may_run_agents() && self.calls_on(identity).any(is_unheard));
        let Some(lane) = self.dispatcher.lanes.get_mut(&identity) else { return Ok(()) };
        lane.close(context.now);
        let awaits_commit = lane.is_database() && !is_withdrawn;
        busy_if(awaits_host || awaits_commit || (needs_fence && !lane.has_failed_probe))
    }
}

fn busy_if(must_wait: bool) -> Result<(), Rejection> {
    if must_wait { Err(Rejection::Busy) } else { Ok(()) }
}
