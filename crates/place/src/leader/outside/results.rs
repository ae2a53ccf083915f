//! Acting on what the host reports of an attempt. A report may come twice, late, or from an earlier leader's host.

use std::time::Duration;

use super::lane::backoff;
use super::{OwnAttempt, Stage};
use crate::agent::resident::Wakeup;
use crate::command::Rejection;
use crate::common::ledger::SMALL_ANSWER_BYTES_MAX;
use crate::common::version::VERSION_15;
use crate::host::Context;
use crate::ids::Moment;
use crate::leader::Leader;
use crate::outside::{Attempt, AttemptResult, CallId, ResponseHead, in_doubt};
use crate::record::{Change, OutsideChange};
use crate::state::outside::Pending;

/// It only keeps sums of times from overflowing.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(100 * 365 * 86_400);

impl Leader {
    pub(super) fn take_result(
        &mut self,
        context: Context<'_>,
        attempt: Attempt,
        result: AttemptResult,
    ) -> Result<(), Rejection> {
        self.track_new_calls(context);
        let is_own = self.dispatcher.under_way.contains_key(&attempt);
        let calls = &self.draft.state().outside.calls;
        // Only a fence settles an earlier leader's transaction.
        let is_inherited = |it: &Pending| it.mark == Some(attempt) && it.call.needs_marks();
        let awaits_it = |id: &CallId| calls.get(id).is_some_and(|it| is_own || is_inherited(it));
        let call = attempt.call.filter(awaits_it);
        // Waiting calls may hold all the room, which only their answers can free.
        let growth = |id| result.size_bytes().saturating_sub(self.pending(id).call.size_bytes());
        // A kill needs no room.
        let kill =
            call.and_then(|id| self.cancellation_of_call(context, id)).filter(|it| it.kills());
        match call {
            Some(id) if id >= self.dispatcher.unseen => return Err(Rejection::Busy),
            Some(id) if growth(id) > SMALL_ANSWER_BYTES_MAX && kill.is_none() => {
                self.check_room_for(context, self.pending(id).call.launch.owner(), growth(id))?
            }
            Some(id) if is_own && result == AttemptResult::Ready => {
                self.mark(id, attempt);
                return Ok(());
            }
            _ if is_own && !result.is_final() => return Ok(()),
            _ => {}
        }
        if let Some(own) = self.dispatcher.under_way.remove(&attempt) {
            self.tell_lane(context.now, own, attempt, &result);
        }
        let Some(id) = call else { return Ok(()) };
        let unless_killed = |wakeup| kill.map_or(wakeup, Wakeup::Cancelled);
        let tracked = self.dispatcher.calls.get_mut(&id);
        let streak = tracked.and_then(|it| it.withheld.take_if(|_| result.is_final()));
        match result {
            AttemptResult::Ready => {}
            AttemptResult::UnderWay | AttemptResult::InTransit => {
                let stage = Stage::inherited(context, result == AttemptResult::UnderWay);
                self.dispatcher.set_stage(id, stage)
            }
            AttemptResult::Answered(answer) => {
                if let Some(answer) = self.weigh_answer(context.now, id, answer, streak) {
                    self.end_call(id, unless_killed(Wakeup::Answer(answer)))
                }
            }
            AttemptResult::Ended(receipt)
                if let Some(needed) = receipt.wanted_width_micros().filter(|_| kill.is_none()) =>
            {
                self.widen_block(context.now, id, needed)
            }
            AttemptResult::Ended(receipt) => {
                self.end_call(id, unless_killed(Wakeup::Receipt(receipt.into())))
            }
            AttemptResult::Unanswered(why) => match kill {
                Some(kill) if self.pending(id).call.needs_marks() => {
                    self.end_call(id, Wakeup::Cancelled(kill))
                }
                _ => self.note_no_answer(context, id, &why),
            },
            AttemptResult::Aborted(_) => {
                self.unmark(id, false);
                self.back_off(context.now, id, Duration::ZERO)
            }
            AttemptResult::Declined(head) => self.put_off_call(context, id, head),
            AttemptResult::Unreachable(_) | AttemptResult::Reachable | AttemptResult::Fenced(_) => {
                self.unmark(id, false);
                match is_own {
                    true => self.queue_call(id),
                    false => self.queue_inherited(context.now, id),
                }
            }
        }
        self.end_if_overdue(id);
        Ok(())
    }

    /// For an attempt that the service has declined.
    fn put_off_call(&mut self, context: Context<'_>, id: CallId, head: ResponseHead) {
        self.unmark(id, false);
        let asked = head.pause(self.clock.time_of_day()).min(RETRY_AFTER_MAX);
        let trouble = format!("the service answers {}, which is in `retry_on`", head.status);
        self.dispatcher.lane(self.dispatcher.calls[&id].identity).trouble = Some(trouble);
        self.back_off(context.now, id, asked);
    }

    fn tell_lane(
        &mut self,
        now: Moment,
        own: OwnAttempt,
        attempt: Attempt,
        result: &AttemptResult,
    ) {
        use AttemptResult::*;
        let OwnAttempt { identity, consent, began, groups, .. } = own;
        let name = &self.dispatcher.lanes[&identity].name;
        self.dispatcher.turns.get_mut(name).into_iter().for_each(|it| it.close(now, attempt));
        let lane = self.dispatcher.lane(identity);
        lane.attempts -= 1;
        let is_withdrawn = attempt.call.is_some() && consent.is_withdrawn();
        if let Some(groups) = groups
            && (is_withdrawn || matches!(result, Answered(_) | Ended(_)))
        {
            lane.queue.note_time(groups, now.since(began), is_withdrawn);
        }
        if matches!(result, Answered(_) | Ended(_)) {
            lane.note_ending(now);
        }
        if matches!(result, Answered(_)) && consent.has_reused_connection() {
            lane.note_idle_connection(now);
        }
        match result {
            UnderWay | InTransit | Ready | Answered(_) | Declined(_) | Ended(_) => {
                lane.note_answer()
            }
            Reachable if attempt.call.is_some() => {}
            Reachable => _ = lane.note_probed(now),
            Fenced(rows) => self.finish_fence(now, identity, rows.clone()),
            Unreachable(_) if consent.is_withdrawn() => {
                lane.note_withdrawn(now, attempt.call.is_none())
            }
            Unreachable(why) => lane.note_unreachable(now, attempt.call.is_none(), why.clone()),
            Unanswered(why) | Aborted(why) => lane.trouble = Some(why.clone()),
        }
        match (attempt.call, result) {
            (Some(id), Unanswered(_)) => self.doubt_slot(now, identity, id),
            (Some(id), _) => {
                self.free_slot(identity, id, matches!(result, Ended(it) if it.has_written))
            }
            (None, Unreachable(_)) => self.begin_outage(identity),
            (None, _) => {}
        }
    }

    /// For an attempt that may have had its effect.
    pub(super) fn note_no_answer(&mut self, context: Context<'_>, id: CallId, why: &str) {
        let Pending { call, mark, .. } = self.pending(id);
        let bound = self.bound(&call.resource, self.dispatcher.calls[&id].identity);
        let may_be_repeated = mark.is_some_and(Attempt::may_be_repeated)
            && bound.is_some_and(|it| it.binding.is_idempotent);
        if call.needs_marks() && !may_be_repeated {
            return self.end_call(id, Wakeup::Answer(in_doubt(&call.resource, why)));
        }
        // A transaction keeps its mark, since only this leader knows that it is in doubt.
        if call.needs_marks() {
            self.unmark(id, true);
        }
        self.back_off(context.now, id, Duration::ZERO);
    }

    /// `asked` is the pause that the service has asked for. It is stored, so that a later leader keeps it too.
    pub(super) fn back_off(&mut self, now: Moment, id: CallId, asked: Duration) {
        if !asked.is_zero() && self.draft.state().version >= VERSION_15 {
            let until = self.clock.now().after_seconds(asked.as_secs_f64());
            self.draft.change(Change::Clock(self.clock.now()));
            self.change_outside(OutsideChange::PutOff(id, until));
        }
        let pause = backoff(self.dispatcher.calls[&id].failures).max(asked);
        self.dispatcher
            .calls
            .entry(id)
            .and_modify(|it| it.failures = it.failures.saturating_add(1));
        self.dispatcher.set_stage(id, Stage::BackingOff(now + pause));
    }

    pub(super) fn unmark(&mut self, call: CallId, has_left: bool) {
        if self.pending(call).mark.is_some() {
            self.change_outside(OutsideChange::Unmark { call, has_left });
        }
    }
}
