//! The receiving end of the channels between places. It stores the verdicts that a source may still ask
//! for. Storing only the highest number seen would not be enough: the place would forget which offers
//! it refused, and could then lose or duplicate an agent.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::RefusalReason;

use waypoint_primitives::by_place::ByPlace;
use waypoint_primitives::ids::{PlaceId, Sequence};

/// A destination's decision on an offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Accepted,
    Refused(RefusalReason),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inbound {
    pub windows: ByPlace<Window>,
    /// Refusals, and acceptances that were too far above the floor for the window.
    pub others: BTreeMap<(PlaceId, Sequence), Verdict>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    pub floor: Sequence,
    /// The lowest bit is for the floor itself.
    pub accepted: u64,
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
