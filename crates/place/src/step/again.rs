//! `retry --ask-again`: a held agent's step begins by making its last wait again, if that wait can have had no effect.
//!
//! An HTTP call keeps its key. A status in `retry_on` speaks only for the last attempt, and an earlier one may have had its effect.

use bytes::Bytes;
use waypoint_machine::{Answer, Machine, OutsideRequest, Problem, Request, Stop};

use super::AgentStep;
use super::pause::Pending;
use crate::agent::resident::{ResidentOption, Wait, Wakeup};
use crate::outside::{Manners, status_of};

/// The call with which a step begins, if it is made again.
#[derive(Clone)]
pub struct Again {
    /// Only the resource's place knows whether its status is now in `retry_on`, so it goes there with the call.
    pub earlier_response: Option<Bytes>,
}

impl AgentStep {
    /// How the step begins instead of with its answer.
    pub(super) fn wait_to_make_again(
        &self,
        machine: &mut Machine,
    ) -> Option<(Pending, Option<Again>)> {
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
            (Request::Go { .. }, Answer::Refused(_)) => {
                return Some((Pending::Stop(Stop::Request(request)), None));
            }
            (Request::Outside { request, .. }, _) if has_timed_out || is_get(request) => None,
            (Request::Outside { .. }, Answer::Bytes(response))
                if status_of(answer).is_some_and(|it| Manners::RETRIABLE.contains(&it)) =>
            {
                Some(response.clone())
            }
            _ => return None,
        };
        Some((Pending::Stop(Stop::Request(request)), Some(Again { earlier_response })))
    }
}

fn is_get(request: &OutsideRequest) -> bool {
    matches!(request, OutsideRequest::Http(it) if it.method == "GET")
}
