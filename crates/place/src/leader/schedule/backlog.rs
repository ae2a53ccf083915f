//! Telling the homes that steps queue here.
//!
//! An agent that has been accepted no longer counts as under way at its source, however long its step then waits. So
//! homes on other nodes would go on launching. Instead a place estimates how long each tenant's queue will take to
//! drain. What is beyond a second is a *backlog*. The verdicts on the tenant's agents report it, and their sources' nodes slow
//! that owner's launches for as long, or until a verdict says that it is over (`admission.rs`).

use std::time::Duration;

use super::Scheduler;
use crate::handoff::message::{Body, Cargo, Message};
use crate::ids::Moment;
use crate::leader::fair::Tenant;

/// A smaller or quicker queue only keeps the place busy.
const STEPS_MIN: usize = 256;
const DRAIN_TIME_MIN: Duration = Duration::from_secs(1);
const MEASURING_TIME: Duration = Duration::from_millis(200);
/// A place that has taken few steps lately may only have been held up, so these bound the estimate.
const STEPS_ASSUMED_MIN: u32 = 16;
const TENTHS_MAX: u128 = 50;

/// How quickly the place takes steps while many wait.
#[derive(Default)]
pub struct DrainRate {
    since: Moment,
    pub steps: u32,
    step_time: Duration,
}

impl Scheduler {
    pub(super) fn measure_drain_rate(&mut self, now: Moment) {
        let DrainRate { since, steps, .. } = self.drain_rate;
        let step_time = match now.since(since) {
            _ if self.retries.len() + self.runnable.len() < STEPS_MIN => Duration::ZERO,
            length if length < MEASURING_TIME => return,
            length => length / steps.max(STEPS_ASSUMED_MIN),
        };
        self.drain_rate = DrainRate { since: now, steps: 0, step_time };
    }

    /// See [`Advice::backlog_tenths`](crate::Advice::backlog_tenths). Long steps may never end, so they do not count.
    pub fn backlog_tenths(&self, offer: &Message) -> Option<u8> {
        let step_time = Some(self.drain_rate.step_time).filter(|it| !it.is_zero())?;
        let backlog_of = |only: Option<Tenant>| {
            let queues =
                self.runnable.lengths().chain(self.short.lengths()).chain(self.lanes.lengths());
            let queues = queues.filter(|(tenant, _)| only.is_none_or(|it| it == *tenant));
            let steps: usize = queues.map(|(_, steps)| steps).sum();
            step_time.saturating_mul(steps as u32).checked_sub(DRAIN_TIME_MIN)
        };
        backlog_of(None)?;
        let Body::Offer { cargo: Cargo::Agent(agent), .. } = &offer.body else { return Some(0) };
        let own = backlog_of(Some(Tenant::of(&agent.terms.launch))).unwrap_or_default();
        Some((own.as_millis() / 100).min(TENTHS_MAX) as u8)
    }
}
