//! Flow control for hops, so that one owner's crowd of agents cannot fill the links and the queues of other places.
//!
//! An owner has a *window* towards each destination: only so many of its agents are offered at a time. The rest are
//! in doubt like any others, but wait their turn here, where they delay nobody. The operator's agents have no window.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::{Name, PlaceId, Sequence};

/// In the units of `admission::weight`, so there is room for fewer large agents.
const WEIGHT_MAX: usize = 256;

/// A destination, and an owner.
type Channel = (PlaceId, Name);

#[derive(Clone, Default)]
pub struct Windows {
    /// The owner and the weight of each hop that has been let through.
    passed: BTreeMap<(PlaceId, Sequence), (Name, u16)>,
    /// The sums of those weights. None is zero.
    weights: BTreeMap<Channel, usize>,
    /// No set is empty.
    waiting: BTreeMap<Channel, BTreeSet<Sequence>>,
}

impl Windows {
    fn has_room(&self, channel: &Channel) -> bool {
        self.weights.get(channel).is_none_or(|weight| *weight < WEIGHT_MAX)
    }

    /// Returns whether the hop may be offered now. If not, [`Windows::pop`] will give it later.
    pub fn admit(&mut self, (to, sequence): (PlaceId, Sequence), owner: &str, weight: u16) -> bool {
        if owner.is_empty() {
            return true;
        }
        let channel = (to, Name::from(owner));
        let oldest = self.waiting.get(&channel).and_then(BTreeSet::first);
        let is_next = self.has_room(&channel) && oldest.is_none_or(|oldest| sequence < *oldest);
        if is_next {
            self.passed.insert((to, sequence), (channel.1.clone(), weight));
            *self.weights.entry(channel).or_default() += usize::from(weight);
        } else {
            self.waiting.entry(channel).or_default().insert(sequence);
        }
        is_next
    }

    /// Notes that an offer needs no more attempts.
    pub fn release(&mut self, key: (PlaceId, Sequence)) {
        let Some((owner, weight)) = self.passed.remove(&key) else { return };
        let channel = (key.0, owner);
        let rest = self.weights.remove(&channel).unwrap_or(0).saturating_sub(weight.into());
        self.weights.extend((rest > 0).then_some((channel, rest)));
    }

    pub fn can_pop(&self) -> bool {
        self.waiting.keys().any(|channel| self.has_room(channel))
    }

    /// A hop that would now be admitted.
    pub fn pop(&mut self) -> Option<(PlaceId, Sequence)> {
        let channel = self.waiting.keys().find(|channel| self.has_room(channel))?.clone();
        let waiting = self.waiting.get_mut(&channel)?;
        let sequence = waiting.pop_first()?;
        if waiting.is_empty() {
            self.waiting.remove(&channel);
        }
        Some((channel.0, sequence))
    }

    /// How many hops wait for each destination. One may come more than once.
    pub fn waiting(&self) -> impl Iterator<Item = (PlaceId, usize)> {
        self.waiting.iter().map(|((to, _), waiting)| (*to, waiting.len()))
    }
}
