//! The receiving end of the channels between places. It stores the verdicts that a source may still ask
//! for. Storing only the highest number seen would not be enough: the place would forget which offers
//! it refused, and could then lose or duplicate an agent.
//!
//! Nearly every verdict accepts a number just above its source's floor, and is stored as one bit in a
//! 64-bit window that starts at the floor. All other verdicts go into a tree, which is usually empty.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::RefusalReason;

use crate::common::by_place::ByPlace;
use crate::ids::{PlaceId, Sequence};

/// A destination's decision on an offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Accepted,
    Refused(RefusalReason),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inbound {
    pub(crate) windows: ByPlace<Window>,
    /// Refusals, and acceptances that were too far above the floor for the window.
    pub(crate) others: BTreeMap<(PlaceId, Sequence), Verdict>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    pub(crate) floor: Sequence,
    /// The lowest bit is for the floor itself.
    pub(crate) accepted: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Known {
    New,
    Decided(Verdict),
    /// The source has committed its verdict, so this offer is a stray copy.
    Settled,
}

impl Window {
    fn bit(self, sequence: Sequence) -> Option<u64> {
        let above = sequence.0.checked_sub(self.floor.0)?;
        1u64.checked_shl(above.try_into().ok()?)
    }

    fn raise(&mut self, floor: Sequence) {
        self.accepted = self.bit(floor).map_or(0, |bit| self.accepted >> bit.ilog2());
        self.floor = floor;
    }

    fn latest(self) -> Option<Sequence> {
        Some(Sequence(self.floor.0.checked_add(self.accepted.checked_ilog2()?.into())?))
    }
}

impl Inbound {
    pub fn known(&self, from: PlaceId, sequence: Sequence) -> Known {
        let window = self.windows.get(from);
        if sequence < window.floor {
            return Known::Settled;
        }
        if window.bit(sequence).is_some_and(|bit| window.accepted & bit != 0) {
            return Known::Decided(Verdict::Accepted);
        }
        self.others.get(&(from, sequence)).map_or(Known::New, |verdict| Known::Decided(*verdict))
    }

    /// The verdict on the highest number that has one.
    pub fn latest(&self, from: PlaceId) -> Option<(Sequence, Verdict)> {
        let in_window = self.windows.get(from).latest().map(|latest| (latest, Verdict::Accepted));
        let mut others = self.others.range((from, Sequence(0))..=(from, Sequence(u64::MAX)));
        let other = others.next_back().map(|((_, sequence), verdict)| (*sequence, *verdict));
        in_window.into_iter().chain(other).max_by_key(|(sequence, _)| *sequence)
    }

    pub fn decide(&mut self, from: PlaceId, sequence: Sequence, floor: Sequence, verdict: Verdict) {
        assert_eq!(self.known(from, sequence), Known::New, "an offer is decided twice");
        let window = self.windows.get_mut(from);
        if floor > window.floor {
            self.others.extract_if((from, window.floor)..(from, floor), |_, _| true).for_each(drop);
            window.raise(floor);
            if self.others.is_empty() {
                // An emptied tree keeps its root node, which every later lookup would have to fetch.
                self.others = BTreeMap::new();
            }
        }
        match window.bit(sequence) {
            Some(bit) if verdict == Verdict::Accepted => window.accepted |= bit,
            _ if sequence < window.floor => {}
            _ => drop(self.others.insert((from, sequence), verdict)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This is an open bug, which is among the known issues.
    #[test]
    #[should_panic = "it stays in memory for every source"]
    fn the_floors_of_thousands_of_idle_sources_take_no_memory() {
        let mut inbound = Inbound::default();
        for from in (0..5000).map(PlaceId) {
            inbound.decide(from, Sequence(0), Sequence(1), Verdict::Accepted);
        }
        assert!(inbound.windows.memory_bytes() < 16 << 10, "it stays in memory for every source");
    }

    #[test]
    fn every_verdict_is_remembered_until_the_floor_passes_it() {
        let (from, mut random) = (PlaceId(7), fastrand::Rng::with_seed(1));
        let (mut inbound, mut verdicts, mut floor) = (Inbound::default(), BTreeMap::new(), 0);
        for _ in 0..2000 {
            let sequence = floor + random.u64(..150);
            if verdicts.contains_key(&sequence) {
                continue;
            }
            let is_refused = random.u8(..4) == 0;
            let verdict =
                if is_refused { Verdict::Refused(RefusalReason::Full) } else { Verdict::Accepted };
            let told = (floor + (random.u64(..100) >> random.u8(..8))).saturating_sub(2);
            inbound.decide(from, Sequence(sequence), Sequence(told), verdict);
            floor = floor.max(told);
            verdicts.insert(sequence, verdict);
            verdicts = verdicts.split_off(&floor);
            for each in floor.saturating_sub(3)..floor + 160 {
                let known = verdicts.get(&each).map_or(Known::New, |it| Known::Decided(*it));
                let known = if each < floor { Known::Settled } else { known };
                assert_eq!(inbound.known(from, Sequence(each)), known);
            }
            let latest = verdicts.last_key_value().map(|(at, verdict)| (Sequence(*at), *verdict));
            assert_eq!(inbound.latest(from), latest);
        }
    }
}
