//! Responses to a repeated request that say nothing about the attempt before it.
//!
//! A service's record of idempotency keys is behind its gateway, its login and its rate limit. So a 401, 408, 429 or 5xx to a repeat
//! may come although the first attempt has had its effect, and a program that saw it would call again, with a new key. A 409 may
//! mean that the service is still at work on the first attempt. Such a response is *withheld*, and the call is tried again.

use std::time::Duration;

use waypoint_machine::Answer;

use crate::ids::Moment;
use crate::leader::Leader;
use crate::outside::{Attempt, CallId, Manners, Precedent, ResponseHead, in_doubt, status_of};

const CONFLICT: u16 = 409;
/// However long a service asks for, a new binding or an unbinding is noticed within this time.
const PAUSE_MAX: Duration = Duration::from_secs(60);

/// The withheld responses to a call's latest attempts. An attempt without a response ends it.
#[derive(Clone, Copy)]
pub struct Streak {
    began: Moment,
    /// The latest status that was not a conflict.
    refusal: Option<u16>,
}

/// The head of a response that is to be withheld.
fn inconclusive(answer: &Answer) -> Option<ResponseHead> {
    ResponseHead::of(answer).filter(|it| matches!(it.status, 401 | 408 | CONFLICT | 429 | 500..))
}

/// `--ask-again` may make the call again for such a status, and must then know whether it is clean.
fn marked(answer: Answer, precedent: Precedent) -> Answer {
    let is_retriable = status_of(&answer).is_some_and(|it| Manners::RETRIABLE.contains(&it));
    match answer {
        Answer::Bytes(response) if is_retriable => Answer::Bytes(precedent.add_to(&response)),
        other => other,
    }
}

impl Leader {
    /// What the agent is to get for this answer, or `None` if the call will be tried again.
    pub(super) fn weigh_answer(
        &mut self,
        now: Moment,
        id: CallId,
        answer: Answer,
        streak: Option<Streak>,
    ) -> Option<Answer> {
        let (pending, tracked) = (self.pending(id), &self.dispatcher.calls[&id]);
        let (name, identity) = (&pending.call.resource, tracked.identity);
        // After a restore, any other request is new to its service too.
        let is_keyed = pending.has_left || pending.mark.is_some_and(Attempt::may_be_repeated);
        if self.is_clean(id) {
            return Some(marked(answer, Precedent::NoEffect));
        } else if !is_keyed {
            return Some(answer);
        }
        let Some(head) = inconclusive(&answer) else {
            return Some(marked(answer, Precedent::LostAnswer));
        };
        let (status, asked) = (head.status, head.pause(self.clock.time_of_day()));
        let why = |status| format!("an attempt had no answer, and its repeats get {status}");
        let Some(bound) = self.bound(name, identity) else {
            return Some(in_doubt(name, &why(status)));
        };
        let mut streak = streak.unwrap_or(Streak { began: now, refusal: None });
        streak.refusal = Some(status).filter(|it| *it != CONFLICT).or(streak.refusal);
        let left = bound.binding.patience().saturating_sub(now.since(streak.began));
        if left.is_zero() {
            // Nothing is at work for so long, so a conflict is what the first attempt was answered with.
            return Some(match streak.refusal {
                Some(status) => in_doubt(name, &why(status)),
                None => marked(answer, Precedent::LostAnswer),
            });
        }
        self.unmark(id, true);
        self.dispatcher.lane(identity).trouble = Some(why(status));
        self.dispatcher.calls.entry(id).and_modify(|it| it.withheld = Some(streak));
        self.back_off(now, id, asked.min(left).min(PAUSE_MAX));
        None
    }
}
