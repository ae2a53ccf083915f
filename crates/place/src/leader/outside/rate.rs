//! Keeping a service's `rate`: at most so many attempts begin in any second.
//!
//! The service counts arrivals, and a request leaves some time after the leader has granted it. So each attempt takes one of
//! `rate` *turns*, and keeps it until a second after the service has answered it, or has acknowledged its bytes. Attempts are also spread over
//! the second, so that a delay on the way cannot bring two whole bursts together.
//!
//! None of this is replicated. An attempt leaves only once a record of its leader's has committed, and a leader that steps down
//! withdraws those that have not left. So a new leader waits until the last one's turns are over, and then counts only the marked
//! requests that may still be in transit. The old leader cuts off the others (`withdraw.rs`).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::ids::Moment;
use crate::outside::Attempt;

const SECOND: Duration = Duration::from_secs(1);
/// A request that has no answer yet counts as having been noticed this long after its transit.
const ARRIVAL_TIME: Duration = Duration::from_millis(100);
/// How long a new leader waits. The old one may hear of its last commit, and send what it has granted, a little after the election.
pub const NEW_LEADERS_WAIT: Duration = Duration::from_millis(1500);
/// How far the even spacing may fall behind, and be made up for in a burst.
const BURST_MICROS: u64 = 100_000;
/// How often a leader whose turns are all taken looks whether requests have left.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// The turns that are taken, for one name.
#[derive(Default)]
pub struct Turns {
    /// The attempts that may not have arrived yet, each with the time by which its transit was seen to have ended.
    open: BTreeMap<Attempt, Option<Moment>>,
    /// When each of the other turns is free again, in order.
    closing: VecDeque<Moment>,
    /// When the next attempt is due by the even spacing, in nanoseconds.
    spacing_nanos: u128,
    looked_at: Moment,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.closing.is_empty()
    }

    pub fn take(&mut self, now: Moment, rate: u32, attempt: Attempt) {
        self.hold(attempt);
        let earliest = u128::from(now.0.saturating_sub(BURST_MICROS)) * 1000;
        let gap = SECOND.as_nanos() / u128::from(rate.max(1));
        self.spacing_nanos = self.spacing_nanos.max(earliest) + gap;
    }

    /// Takes a turn for an earlier leader's attempt, even if none is free.
    pub fn hold(&mut self, attempt: Attempt) {
        self.open.insert(attempt, None);
    }

    /// Notes that an attempt has ended, so that its request has arrived or never will.
    pub fn close(&mut self, now: Moment, attempt: Attempt) {
        self.closing.extend(self.open.remove(&attempt).map(|_| now + SECOND));
    }

    pub fn advance(&mut self, now: Moment, has_arrived: impl Fn(&Attempt) -> bool) {
        while self.closing.pop_front_if(|until| *until <= now).is_some() {}
        if now < self.looked_at + LOOK_INTERVAL {
            return;
        }
        self.looked_at = now;
        let arrived = self.open.extract_if(.., |attempt, left_by| {
            *left_by = left_by.or_else(|| has_arrived(attempt).then_some(now));
            left_by.is_some_and(|it| it + ARRIVAL_TIME <= now)
        });
        self.closing.extend(arrived.map(|_| now + SECOND));
    }

    /// When the next attempt may begin, if a turn is free.
    pub fn next_start(&self, rate: u32) -> Option<Moment> {
        let is_free = self.open.len() + self.closing.len() < rate as usize;
        is_free.then_some(Moment((self.spacing_nanos / 1000) as u64))
    }

    /// When [`Turns::advance`] may next have something to do.
    pub fn next_deadline(&self) -> Option<Moment> {
        let look = (!self.open.is_empty()).then_some(self.looked_at + LOOK_INTERVAL);
        look.into_iter().chain(self.closing.front().copied()).min()
    }
}
