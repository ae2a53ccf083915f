//! The turns in which wide steps and transaction blocks run again (`spans.rs`), no faster than the time passes.
//!
//! Turns are given out only a little in advance, and to each tenant in turn. So one tenant's thousands delay another's step by
//! about one of them, and those that have been cancelled take no time.

use std::time::Duration;

use super::Leader;
use super::fair::{FairQueue, Tenant};
use super::schedule::Blocked;
use crate::ids::{Moment, ResidentId};
use crate::outside::CallId;

/// The leader looks at its blocked steps and its calls more often than this.
const IN_ADVANCE_MAX: Duration = Duration::from_millis(250);
/// What a step or a call waits until, while it has no turn.
pub const UNPLANNED: Moment = Moment(u64::MAX);

#[derive(Clone, Copy)]
pub enum Runner {
    Step(ResidentId),
    Block(CallId),
}

struct Waiter {
    runner: Runner,
    earliest: Moment,
    width_micros: u64,
}

#[derive(Default)]
pub struct Reruns {
    /// Of the turns that have been given out.
    end: Moment,
    waiting: FairQueue<Waiter>,
}

impl Reruns {
    /// Returns when it is to run, or [`UNPLANNED`].
    pub fn plan(
        &mut self,
        now: Moment,
        tenant: Tenant,
        runner: Runner,
        earliest: Moment,
        width_micros: u64,
    ) -> Moment {
        let waiter = Waiter { runner, earliest, width_micros };
        if self.waiting.len() == 0 && self.has_turn(now) {
            return self.take_turn(now, &waiter);
        }
        self.waiting.push(tenant, waiter);
        UNPLANNED
    }

    fn has_turn(&self, now: Moment) -> bool {
        self.end <= now + IN_ADVANCE_MAX
    }

    fn take_turn(&mut self, now: Moment, waiter: &Waiter) -> Moment {
        let at = self.end.max(waiter.earliest).max(now);
        // The rest is for other steps.
        self.end = Moment(at.0 + waiter.width_micros + waiter.width_micros / 4);
        at
    }

    fn next_waiter(&mut self, now: Moment) -> Option<Waiter> {
        (self.waiting.len() > 0 && self.has_turn(now)).then(|| self.waiting.pop(|_, _| true))?
    }
}

impl Leader {
    pub(super) fn give_turns_to_reruns(&mut self, now: Moment) {
        while let Some(waiter) = self.clock.reruns.next_waiter(now) {
            match waiter.runner {
                Runner::Step(id)
                    if matches!(
                        self.blocked.get(id),
                        Some(Blocked::Clock { until: UNPLANNED })
                    ) =>
                {
                    let until = self.clock.reruns.take_turn(now, &waiter);
                    self.blocked.remove(id);
                    self.blocked.insert(now, id, Blocked::Clock { until });
                }
                Runner::Block(id) if self.awaits_turn(id) => {
                    let at = self.clock.reruns.take_turn(now, &waiter);
                    self.run_block_again(id, at);
                }
                _ => {}
            }
        }
    }
}
