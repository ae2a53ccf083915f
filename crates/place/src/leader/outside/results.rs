//! Acting on what the host reports of an attempt. A report may come twice, late, or from an earlier leader's host.

use super::lane::backoff;
use super::{OwnAttempt, Stage};
use crate::agent::resident::Wakeup;
use crate::command::Rejection;
use crate::common::ledger::SMALL_ANSWER_BYTES_MAX;
use crate::host::Context;
use crate::ids::Moment;
use crate::leader::Leader;
use crate::outside::{Attempt, AttemptResult, CallId, in_doubt};
use crate::record::OutsideChange;
use crate::state::outside::Pending;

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
        let awaits_it =
            |id: &CallId| calls.get(id).is_some_and(|it| is_own || it.mark == Some(attempt));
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
            _ if is_own && result == AttemptResult::UnderWay => return Ok(()),
            _ => {}
        }
        if let Some(own) = self.dispatcher.under_way.remove(&attempt) {
            self.tell_lane(context.now, own, attempt, &result);
        }
        let Some(id) = call else { return Ok(()) };
        let unless_killed = |wakeup| kill.map_or(wakeup, Wakeup::Cancelled);
        let tracked = self.dispatcher.calls.get_mut(&id);
        let streak =
            tracked.and_then(|it| it.withheld.take_if(|_| result != AttemptResult::UnderWay));
        match result {
            AttemptResult::UnderWay => {
                self.dispatcher.set_stage(id, Stage::inherited(context, true))
            }
            AttemptResult::Answered(answer) => {
                if let Some(answer) = self.weigh_answer(context.now, id, answer, streak) {
                    self.end_call(id, unless_killed(Wakeup::Answer(answer)))
                }
            }
            AttemptResult::Ended(receipt) => {
                self.end_call(id, unless_killed(Wakeup::Receipt(receipt.into())))
            }
            AttemptResult::Unanswered(why) => self.note_no_answer(context, id, &why),
            AttemptResult::Aborted(_) => self.back_off(context, id),
            AttemptResult::Unreachable(_) | AttemptResult::Reachable | AttemptResult::Fenced(_) => {
                self.unmark(id, false);
                match is_own {
                    true => self.queue_call(id),
                    false => self.queue_inherited(context.now, id),
                }
            }
        }
        Ok(())
    }

    fn tell_lane(
        &mut self,
        now: Moment,
        own: OwnAttempt,
        attempt: Attempt,
        result: &AttemptResult,
    ) {
        use AttemptResult::*;
        let OwnAttempt { identity, consent } = own;
        let lane = self.dispatcher.lane(identity);
        lane.attempts -= 1;
        match result {
            UnderWay | Answered(_) | Ended(_) => lane.note_answer(),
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
        self.unmark(id, true);
        self.back_off(context, id);
    }

    fn back_off(&mut self, context: Context<'_>, id: CallId) {
        let pause = backoff(self.dispatcher.calls[&id].failures);
        self.dispatcher.calls.entry(id).and_modify(|it| it.failures += 1);
        self.dispatcher.set_stage(id, Stage::BackingOff(context.now + pause));
    }

    pub(super) fn unmark(&mut self, call: CallId, has_left: bool) {
        if self.pending(call).mark.is_some() {
            self.change_outside(OutsideChange::Unmark { call, has_left });
        }
    }
}
