//! Ending a call at its deadline. **`TimeoutError` means that the call has had no effect, and never will.**
//!
//! The deadline is a reading of the place's steady clock, and is stored with the call, so no failover or pause moves it.
//! No attempt begins after it. The agent's answer is a record like any other, so a deposed leader cannot give one.
//!
//! | the call | at its deadline |
//! |---|---|
//! | is a `GET` | `TimeoutError`. Its attempt is dropped, so that its connection is free again. |
//! | is another request, and an attempt is under way that may have left, as an earlier leader's may | `InDoubt`. |
//! | is on a database | Its attempt is withdrawn. It waits until the host or a fence has shown that this has not committed. |
//! | has no such attempt | `TimeoutError` if it is clean (`evidence.rs`), and otherwise `InDoubt`. |

use waypoint_machine::{Answer, Problem};

use super::Stage;
use crate::agent::resident::Wakeup;
use crate::leader::Leader;
use crate::outside::{CallId, Kind, in_doubt};

impl Leader {
    pub(super) fn end_overdue_calls(&mut self) {
        for _ in 0..super::CALLS_PER_TURN_MAX {
            let next = self.dispatcher.deadlines.first().copied();
            let Some((due, id)) = next.filter(|(due, _)| *due <= self.clock.now()) else { return };
            if !self.may_run_agents() || !self.can_work() {
                return;
            }
            // One that cannot end yet is looked at again when its attempt ends, before another begins, and in each sweep.
            self.dispatcher.deadlines.remove(&(due, id));
            self.end_if_overdue(id);
        }
    }

    pub(super) fn end_if_overdue(&mut self, id: CallId) -> bool {
        let Some(stage) = self.dispatcher.calls.get(&id).map(|it| it.stage) else { return false };
        let call = &self.pending(id).call;
        if call.due().is_none_or(|due| self.clock.now() < due) || !self.may_run_agents() {
            return false;
        }
        let is_http = Kind::of(&call.request) == Kind::Http;
        let may_be_sent = match stage {
            Stage::Queued | Stage::BackingOff(_) if self.may_have_committed(id) => return false,
            Stage::Queued | Stage::BackingOff(_) => false,
            Stage::Inherited { .. } => true,
            Stage::UnderWay(attempt) => {
                let consent = &self.dispatcher.under_way[&attempt].consent;
                let is_withdrawn = consent.withdraw();
                // The slot is busy until the host reports.
                if !is_http {
                    return false;
                }
                if !call.needs_marks() {
                    consent.give_back();
                }
                call.needs_marks() && !is_withdrawn
            }
        };
        let name = &call.resource;
        let answer = match may_be_sent || !self.is_clean(id) {
            true => in_doubt(name, "its deadline passed after it may have been sent"),
            false => {
                let message =
                    format!("the call to '{name}' has reached its deadline, and has had no effect");
                Answer::Error(Problem::TimeoutError, message)
            }
        };
        self.end_call(id, Wakeup::Answer(answer));
        true
    }
}
