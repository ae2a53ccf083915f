//! `retry --ask-again`: a held agent's step begins by making its last wait again, if that wait can have had no effect.

use bytes::Bytes;
use waypoint_machine::{Answer, Machine, OutsideRequest, Problem, Request, Stop};

use super::AgentStep;
use super::pause::Pending;
use crate::agent::resident::{ResidentOption, Wait, Wakeup};
use crate::outside::{Manners, status_of};

impl AgentStep {
    /// How the step begins instead of with its answer. Only the resource's place knows whether a status is now in `retry_on`,
    /// so such a response goes there with the call.
    pub(super) fn wait_to_make_again(
        &self,
        machine: &mut Machine,
    ) -> Option<(Pending, Option<Bytes>)> {
        let is_asked = self.resident.options.contains(&ResidentOption::AsksAgain);
        let Wait::Over(Wakeup::Answer(answer)) = &self.resident.wait else { return None };
        if !is_asked || self.cancellation.is_some() {
            return None;
        }
        let has_timed_out = matches!(answer, Answer::Error(Problem::TimeoutError, _));
        if has_timed_out && machine.awaits_database() {
            machine.resume(Answer::Missing);
            return None;
        }
        let request = machine.awaited_request()?;
        let earlier_response = match (&request, answer) {
            (Request::Go { .. }, Answer::Refused(_)) => None,
            (Request::Outside { request, .. }, _) if has_timed_out || is_get(request) => None,
            (Request::Outside { .. }, Answer::Bytes(response))
                if status_of(answer).is_some_and(|it| Manners::RETRIABLE.contains(&it)) =>
            {
                Some(response.clone())
            }
            _ => return None,
        };
        Some((Pending::Stop(Stop::Request(request)), earlier_response))
    }
}

fn is_get(request: &OutsideRequest) -> bool {
    matches!(request, OutsideRequest::Http(it) if it.method == "GET")
}
