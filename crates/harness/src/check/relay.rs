//! A relay: each message and each call arrived once, in its sender's order.

use waypoint_client::api::Outcome;

use super::launches::{Finding, require};
use super::{Promise, Report, Violation};
use crate::plan::{Relay, Relayed};

/// Returns the variant that ran, unless it was cancelled.
pub fn check(relay: &Relay, outcome: &Outcome, report: &mut Report) -> Finding<Option<u32>> {
    if outcome.error.is_some() {
        return Ok(None);
    }
    let relayed = outcome.result.as_ref().and_then(|json| json.decode::<Relayed>().ok());
    let detail = || format!("it gave {:?}", outcome.result.as_ref().map(|json| json.text()));
    let relayed =
        relayed.ok_or_else(|| Violation { promise: Promise::Meaning, detail: detail() })?;
    report.count("messages", relayed.received.len());
    report.count("calls", relayed.callers.len());

    for (sender, route) in relay.senders.iter().enumerate() {
        let steps = relayed.received.iter().filter(|(from, _)| *from == sender);
        require(steps.map(|(_, step)| *step).eq(0..route.len()), Promise::Messages, detail)?;

        let served = (0..relayed.callers.len()).filter(|at| relayed.callers[*at] == sender);
        let served: Vec<usize> = served.collect();
        let is_once_each = served.len() == route.len() / relay.calls_every;
        let has_own_replies = relayed.serials.get(sender) == Some(&served);
        require(is_once_each && has_own_replies, Promise::Calls, detail)?;
    }
    require(outcome.dead_letters == relay.dead_letters, Promise::Messages, || {
        format!("{} dead letters, not {}", outcome.dead_letters, relay.dead_letters)
    })?;
    Ok(Some(relayed.variant))
}
