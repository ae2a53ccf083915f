//! Admission control: when a home starts the launches that wait in its queue.
//!
//! A launch that has not started costs almost nothing, so overload is handled here, and running agents
//! are never slowed. There is one rule: **a home leaves a gap between two starts, and the gap grows with
//! the load of the launch's owner.** Each place counts the agents that are *under way* there. The host adds those up, and
//! compares each owner's with its share of as many as the node can serve without delay (`node/src/load.rs`).
//!
//! An agent is under way while it waits to run, while the record that starts it is uncommitted, and while
//! it waits for a verdict. A start therefore shows in the load at once, and a bottleneck anywhere soon
//! slows every home. But a wait for a verdict is a sign of overload only if fewer launches would shorten
//! it, so [`Destinations`] discounts the agents that are bound for a broken place.
//! A place whose steps wait for too long gives its verdicts first, and reports its queue in them (`schedule/backlog.rs`).
//! A long queue at one place is load only for the batches that go there. The owner's other launches overtake theirs.
//!
//! The same gap keeps launches from filling places. Two full places can refuse each other's agents for
//! ever, so launches give way long before a place is full enough to refuse hops.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::common::tenant::BatchTag;
use crate::handoff::message::Advice;
use crate::host::Context;
use crate::ids::{Moment, Name, PlaceId};
use crate::state::State;

/// Below this load there is no gap. A node with more is *saturated*: it has enough to keep it busy.
pub const SATURATED_PERCENT: usize = 50;
/// How many times the gap doubles between saturation and full load.
const DOUBLINGS: usize = 16;
/// At full load, all homes together still start one launch in this time. Otherwise a few large agents
/// that never end would keep all others out for ever.
const TRICKLE_GAP: Duration = Duration::from_millis(20);
/// How often a home with waiting launches looks at the load again. Unused time carries over for as long.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Launches may fill the upper half of a place no faster than this.
const UPPER_HALF_FILL_TIME: Duration = Duration::from_secs(2);
/// How long a refusal is remembered. This is longer than the longest backoff of `travel`.
const REFUSAL_MEMORY: Duration = Duration::from_secs(3);
const CROWDING_MEMORY: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
pub struct Admission {
    /// The moment from which each owner's next gap is measured. Its slowed batches together have their own.
    last_starts: BTreeMap<(Name, bool), Moment>,
    /// For some owners, the position in the queue before which all their launches are of the `slowed` batches.
    overtaken: BTreeMap<Name, u64>,
    slowed: Vec<BatchTag>,
    next_try: Moment,
    /// Until then, some agent here is taken to be waiting for room elsewhere.
    refused_until: Moment,
    /// Until then, some place that agents go to from here is taken to be over half full.
    crowded_until: Moment,
}

impl Admission {
    /// Notes the verdict on a hop from this place.
    pub fn hear_verdict(&mut self, now: Moment, was_full: bool, advice: Advice) {
        if was_full {
            self.refused_until = now + REFUSAL_MEMORY;
        }
        if advice.is_crowded {
            self.crowded_until = now + CROWDING_MEMORY;
        }
    }

    pub fn has_refused_agents(&self, now: Moment) -> bool {
        now < self.refused_until
    }

    /// The position in the queue of a launch of this owner's that may start now. It counts as started.
    pub fn admit(&mut self, state: &State, context: Context<'_>, owner: &Name) -> Option<u64> {
        let of_owner = |first| {
            let later =
                state.queue.starting_at(first).map(|(at, it)| (*at, &it.launch.terms.launch));
            later.filter(|(_, launch)| *owner == launch.owner())
        };
        let (first, launch) = of_owner(0).next()?;
        let batch_load = context.load_percent_of_batch(launch);
        if self.take_turn(state, context, owner, batch_load) {
            return Some(first);
        }
        batch_load?;
        let slowed = || context.batches_load_percent.iter().map(|(batch, _)| *batch);
        if !slowed().eq(self.slowed.iter().copied()) {
            (self.slowed, self.overtaken) = (slowed().collect(), BTreeMap::new());
        }
        let overtaken = self.overtaken.entry(owner.clone()).or_default();
        let (other, _) = of_owner(*overtaken)
            .inspect(|(at, _)| *overtaken = *at)
            .find(|(_, launch)| context.load_percent_of_batch(launch).is_none())?;
        self.take_turn(state, context, owner, None).then_some(other)
    }

    fn take_turn(
        &mut self,
        state: &State,
        context: Context<'_>,
        owner: &Name,
        batch_load: Option<usize>,
    ) -> bool {
        let load = batch_load.unwrap_or_else(|| context.load_percent_of(owner));
        let Some(gap) = self.gap(state, context, load) else { return false };
        let (now, key) = (context.now, (owner.clone(), batch_load.is_some()));
        let due = self.last_starts.get(&key).filter(|_| !gap.is_zero()).map_or(now, |it| *it + gap);
        let is_due = due <= now;
        if is_due {
            self.last_starts
                .insert(key, if now.since(due) <= RECHECK_INTERVAL { due } else { now });
            self.next_try = now;
        }
        is_due
    }

    /// Notes that no launch asks to be admitted now.
    pub fn put_off(&mut self, now: Moment) {
        self.next_try = now + RECHECK_INTERVAL;
    }

    /// When a waiting launch should next ask to be admitted.
    pub fn next_try(&self, now: Moment) -> Moment {
        self.next_try.max(now)
    }

    /// The least time between two starts, or `None` if there is no room for any.
    fn gap(&self, state: &State, context: Context<'_>, load: usize) -> Option<Duration> {
        let half = state.capacity.div_ceil(2);
        let has_no_room = context.is_short_of_disk
            || state.residents.agents() >= state.capacity
            || state.residents.in_doubt() >= half
            || (is_crowded(state) && context.now < self.refused_until);
        if has_no_room {
            return None;
        }
        let for_room = match is_crowded(state) || context.now < self.crowded_until {
            true => UPPER_HALF_FILL_TIME.div_f64(half as f64),
            false => Duration::ZERO,
        };
        let trickle = TRICKLE_GAP * context.directory.places().len() as u32;
        let for_load = match load.min(100) {
            ..SATURATED_PERCENT => Duration::ZERO,
            load => trickle / (1 << (DOUBLINGS * (100 - load) / (100 - SATURATED_PERCENT))),
        };
        Some(for_room.max(for_load))
    }
}

pub fn is_crowded(state: &State) -> bool {
    state.residents.agents() >= state.capacity.div_ceil(2)
}

/// An agent counts as one more agent for each this many bytes. It takes fewer large agents to keep a
/// thread busy, and the images of those that wait end up in checkpoints and at the lazy follower.
const WEIGHT_STEP_BYTES: usize = 4 << 10;
/// The weight is capped, so that a few very large agents do not saturate the node.
const WEIGHT_MAX: usize = 16;

/// How many agents one of this size counts as.
pub fn weight(size_bytes: usize) -> u16 {
    (1 + size_bytes / WEIGHT_STEP_BYTES).min(WEIGHT_MAX) as u16
}

/// Offers are counted in parts of an agent. An agent bound for an impaired place counts as one part.
pub const PARTS_PER_AGENT: u16 = 32;
/// A place is silent once an offer to it has been retried this often.
const PROBES_BEFORE_SILENCE: u32 = 3;
/// For this long after a verdict on such an offer, silence is treated as a long queue and not as a
/// failure. Otherwise launches would keep adding to the queue.
const SLOWNESS_MEMORY: Duration = Duration::from_secs(10);

/// The destinations that are slow for a reason other than load.
#[derive(Clone, Default)]
pub struct Destinations {
    broken: BTreeMap<PlaceId, Broken>,
    slow_until: Moment,
}

#[derive(Clone, Copy)]
enum Broken {
    /// It has stopped answering. Its agents do not count until it next gives a verdict.
    Silent,
    /// It reports a slow disk or link. Its agents still count a little, so that an ever-growing queue
    /// eventually stops launches.
    Impaired { said_at: Moment },
}

impl Destinations {
    /// How many parts an offer of this weight counts as.
    pub fn parts(&self, to: PlaceId, weight: u16) -> u16 {
        match self.broken.get(&to) {
            None => weight * PARTS_PER_AGENT,
            Some(Broken::Impaired { .. }) => weight,
            Some(Broken::Silent) => 0,
        }
    }

    pub fn hear_nothing(&mut self, now: Moment, from: PlaceId, probes: u32) {
        let is_only_slow = now < self.slow_until
            || matches!(self.broken.get(&from),
                Some(Broken::Impaired { said_at }) if now.since(*said_at) < SLOWNESS_MEMORY);
        if probes >= PROBES_BEFORE_SILENCE && !is_only_slow {
            self.broken.insert(from, Broken::Silent);
        }
    }

    pub fn hear_verdict(&mut self, now: Moment, from: PlaceId, probes: u32, is_impaired: bool) {
        if is_impaired {
            self.broken.insert(from, Broken::Impaired { said_at: now });
            return;
        }
        self.broken.remove(&from);
        if probes >= PROBES_BEFORE_SILENCE {
            self.slow_until = now + SLOWNESS_MEMORY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_queue_at_an_impaired_place_counts_for_as_long_as_it_gives_verdicts() {
        let (slow, mut destinations) = (PlaceId(1), Destinations::default());
        destinations.hear_verdict(Moment(0), slow, PROBES_BEFORE_SILENCE, true);
        for (silence, parts) in [(Duration::from_secs(1), 1), (SLOWNESS_MEMORY, 0)] {
            destinations.hear_nothing(Moment(0) + silence, slow, PROBES_BEFORE_SILENCE);
            assert_eq!(destinations.parts(slow, 1), parts);
        }
    }
}
