//! Admission control: how fast a home starts the launches that wait in its queue.
//!
//! Overload is handled at the home, because a launch that has not started costs almost nothing. A node
//! is *saturated* when it has enough agents under way. That count includes the agents that the node has
//! offered to other places, so a bottleneck anywhere soon slows every home.
//!
//! A home may start a limited number of launches in each period: its *allowance*. A new launch takes
//! several commits to show in any count. So after saturation the allowance starts small, and doubles
//! only if it was used up and enough time has passed for a queue to show.

use std::time::Duration;

use crate::ids::Moment;
use crate::place::Context;

const PERIOD: Duration = Duration::from_millis(20);
const FIRST_ALLOWANCE: usize = 64;

#[derive(Clone)]
pub struct AdmissionControl {
    /// Launches in each period.
    allowance: usize,
    left: usize,
    renewal: Moment,
    next_growth: Moment,
    next_trickle: Moment,
    paused_until: Moment,
}

impl AdmissionControl {
    pub fn new() -> AdmissionControl {
        let (allowance, now) = (FIRST_ALLOWANCE, Moment(0));
        AdmissionControl {
            allowance,
            left: allowance,
            renewal: now,
            next_growth: now,
            next_trickle: now,
            paused_until: now,
        }
    }

    fn renew(&mut self, context: Context<'_>) {
        if context.now < self.renewal {
            return;
        }
        self.renewal = context.now + PERIOD;
        if context.is_saturated {
            self.allowance = 0;
            self.left = self.trickle(context);
        } else {
            if self.left == 0 && self.next_growth <= context.now {
                (self.allowance, self.next_growth) =
                    (2 * self.allowance, context.now + context.transit);
            }
            self.allowance = self.allowance.max(1);
            self.left = self.allowance;
        }
    }

    /// Uses the allowance for one launch, and returns whether any was left.
    pub fn take(&mut self, context: Context<'_>) -> bool {
        self.renew(context);
        self.left.checked_sub(1).map(|left| self.left = left).is_some()
    }

    /// A launch could not start. Unless something else happens first, it is tried a period later.
    pub fn pause(&mut self, now: Moment) {
        self.paused_until = if now < self.renewal { self.renewal } else { now + PERIOD };
    }

    pub fn next_try(&self, now: Moment) -> Moment {
        self.paused_until.max(now)
    }

    /// The allowance while the node is saturated. All homes together still start one launch per period,
    /// so that a small job makes progress beside a large one.
    fn trickle(&mut self, context: Context<'_>) -> usize {
        if context.now < self.next_trickle {
            return 0;
        }
        self.next_trickle = context.now + trickle_gap(context);
        1
    }
}

/// If each home starts one launch per gap, the whole cluster starts one launch per period.
pub fn trickle_gap(context: Context<'_>) -> Duration {
    PERIOD * context.directory.places().len() as u32
}
