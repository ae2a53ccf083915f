//! Backpressure: the count of the agents that a place has offered and that are *queueing* for a
//! verdict. Admission control delays launches while the count is high.
//!
//! An agent that waits for its verdict is a sign of overload only if fewer launches would shorten the
//! wait. So the count leaves out:
//!
//! - Agents that have waited less than the network's transit time. Over a wide area, that is most of
//!   them.
//! - Agents bound for a place that has stopped answering, until that place next gives a verdict.
//! - Most of the weight of agents bound for a place that reports that it is *impaired*, which means
//!   slow for a reason other than load. They still count a little, so that an ever-growing queue
//!   eventually stops launches.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::{Moment, PlaceId};
use crate::place::Context;

/// The count is kept in parts of an agent. An agent bound for an impaired place counts as one part.
const PARTS_PER_AGENT: u16 = 32;
/// A place is silent once an offer to it has been retried this often.
const PROBES_BEFORE_SILENCE: u32 = 3;
/// For this long after a verdict on such an offer, silence is treated as a long queue and not as a
/// failure. Otherwise launches would keep adding to the queue.
const SLOWNESS_MEMORY: Duration = Duration::from_secs(10);
/// Agents that are offered within the same interval of this length begin to count at the same moment.
const COHORT_US: u64 = 20_000;

#[derive(Clone, Default)]
pub struct Backpressure {
    parts: usize,
    /// The parts that do not count yet, by when they will.
    in_transit: BTreeMap<Moment, usize>,
    exemptions: BTreeMap<PlaceId, Exemption>,
    slow_until: Moment,
}

#[derive(Clone, Copy)]
enum Exemption {
    Silent,
    Impaired { said_at: Moment },
}

/// What one offer added to the count. It is subtracted when the offer is settled or retried.
#[derive(Clone, Copy, Default)]
pub struct Share {
    parts: u16,
    counts_from: Moment,
}

impl Backpressure {
    pub fn agents(&self) -> usize {
        self.parts.div_ceil(PARTS_PER_AGENT.into())
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.in_transit.keys().next().copied()
    }

    pub fn advance(&mut self, now: Moment) {
        while let Some(cohort) = self.in_transit.first_entry().filter(|it| *it.key() <= now) {
            self.parts += cohort.remove();
        }
    }

    /// For an offer's first try. `weight` is how many agents it counts as.
    pub fn add(&mut self, context: Context<'_>, to: PlaceId, weight: u8) -> Share {
        let parts = self.parts_of(to, weight);
        if context.transit.is_zero() || parts == 0 {
            return self.add_overdue(to, weight);
        }
        let counts_from = Moment((context.now + context.transit).0.next_multiple_of(COHORT_US));
        *self.in_transit.entry(counts_from).or_default() += usize::from(parts);
        Share { parts, counts_from }
    }

    pub fn add_overdue(&mut self, to: PlaceId, weight: u8) -> Share {
        let parts = self.parts_of(to, weight);
        self.parts += usize::from(parts);
        Share { parts, counts_from: Moment(0) }
    }

    pub fn remove(&mut self, Share { parts, counts_from }: Share) {
        let Some(cohort) = self.in_transit.get_mut(&counts_from) else {
            return self.parts -= usize::from(parts);
        };
        *cohort -= usize::from(parts);
        if *cohort == 0 {
            self.in_transit.remove(&counts_from);
        }
    }

    pub fn hear_nothing(&mut self, now: Moment, from: PlaceId, probes: u32) {
        let is_only_slow = now < self.slow_until
            || matches!(self.exemptions.get(&from),
                Some(Exemption::Impaired { said_at }) if now.since(*said_at) < SLOWNESS_MEMORY);
        if probes >= PROBES_BEFORE_SILENCE && !is_only_slow {
            self.exemptions.insert(from, Exemption::Silent);
        }
    }

    pub fn hear_verdict(&mut self, now: Moment, from: PlaceId, probes: u32, is_impaired: bool) {
        if is_impaired {
            self.exemptions.insert(from, Exemption::Impaired { said_at: now });
            return;
        }
        self.exemptions.remove(&from);
        if probes >= PROBES_BEFORE_SILENCE {
            self.slow_until = now + SLOWNESS_MEMORY;
        }
    }

    fn parts_of(&self, to: PlaceId, weight: u8) -> u16 {
        match self.exemptions.get(&to) {
            None => u16::from(weight) * PARTS_PER_AGENT,
            Some(Exemption::Impaired { .. }) => weight.into(),
            Some(Exemption::Silent) => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW: PlaceId = PlaceId(1);

    /// How many agents 64 overdue offers count as, so long after the last verdict.
    fn overdue_after(silence: Duration) -> usize {
        let mut backpressure = Backpressure::default();
        backpressure.hear_verdict(Moment(0), SLOW, PROBES_BEFORE_SILENCE, true);
        for _ in 0..2 * PARTS_PER_AGENT {
            backpressure.hear_nothing(Moment(0) + silence, SLOW, PROBES_BEFORE_SILENCE);
            backpressure.add_overdue(SLOW, 1);
        }
        backpressure.agents()
    }

    #[test]
    fn a_long_queue_at_an_impaired_place_counts_for_as_long_as_it_gives_verdicts() {
        assert_eq!(overdue_after(Duration::from_secs(1)), 2);
        assert_eq!(overdue_after(SLOWNESS_MEMORY), 0);
    }
}
