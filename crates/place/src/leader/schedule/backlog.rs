//! Telling the homes that steps queue here.
//!
//! An agent that has been accepted no longer counts as under way at its source, however long its step then waits. So
//! homes on other nodes would go on launching. Instead a place estimates how long each tenant's queue will take to
//! drain. What is beyond a second is a *backlog*. The verdicts on the tenant's agents report it, and their sources' nodes slow
//! those agents' batches for as long, or until a verdict says that it is over (`admission.rs`).
//!
//! The place's own node counts the queue as load. It is told which batches are in a long one, so that it slows only those.

use std::time::Duration;

use super::Scheduler;
use crate::common::tenant::BatchTag;
use crate::handoff::message::{Body, Cargo, Message};
use crate::host::LongQueue;
use crate::ids::{LaunchKey, Moment, PlaceId};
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
    /// Of the steps that have been attempted since.
    batches: Vec<BatchTag>,
}

impl Scheduler {
    fn has_long_queue(&self) -> bool {
        self.retries.len() + self.runnable.len() >= STEPS_MIN
    }

    pub(super) fn note_batch_of(&mut self, launch: &LaunchKey) {
        if self.has_long_queue() {
            let batches = &mut self.drain_rate.batches;
            let batch = BatchTag::of(launch).among(batches.iter().copied());
            batches.extend((!batches.contains(&batch)).then_some(batch));
        }
    }

    /// Returns what the host should hear, if anything.
    pub(super) fn measure_drain_rate(&mut self, now: Moment, at: PlaceId) -> Option<LongQueue> {
        let DrainRate { since, steps, .. } = self.drain_rate;
        let step_time = match now.since(since) {
            _ if !self.has_long_queue() => Duration::ZERO,
            length if length < MEASURING_TIME => return None,
            length => length / steps.max(STEPS_ASSUMED_MIN),
        };
        let next = DrainRate { since: now, steps: 0, step_time, batches: Vec::new() };
        let DrainRate { step_time: earlier, batches, .. } =
            std::mem::replace(&mut self.drain_rate, next);
        if step_time.is_zero() {
            let (steps, batches) = Default::default();
            return (!earlier.is_zero()).then_some(LongQueue { at, steps, batches });
        }
        // A queue whose batches are unknown must count against all of its owner's.
        let is_known = |tenant: Tenant| batches.iter().any(|it| it.owner == tenant.owner());
        let steps = self.lengths().filter(|(tenant, _)| is_known(*tenant)).collect();
        Some(LongQueue { at, steps, batches })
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
