//! The places that an agent has passed, for its failure report and for whoever looks at it.
//!
//! It goes along on every hop, so it is small: the place where the agent was made, and the last few
//! that it left. How many are missing between them follows from its count of hops. A trail is an
//! agent's own, and no capture copies it: one made by `spawn`, `agent` or `ref` begins with none.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::PlaceId;

/// Each takes one byte of a hop, or two in a cluster of over 128 places.
const PLACES_MAX: usize = 8;

/// The places that it has left, oldest first. Where it is now is not among them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail(SmallVec<[PlaceId; PLACES_MAX]>);

impl Trail {
    pub fn places(&self) -> &[PlaceId] {
        &self.0
    }

    /// How many of so many hops left places that are no longer here. They came after the first.
    pub fn left_out(&self, hops: u64) -> u64 {
        hops.saturating_sub(self.0.len() as u64)
    }

    pub(crate) fn leave(&mut self, place: PlaceId) {
        if self.0.len() >= PLACES_MAX {
            self.0.remove(1);
        }
        self.0.push(place);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_journey_keeps_its_start_and_its_end_in_a_few_bytes() {
        let encoded_bytes = |trail: &Trail| postcard::to_stdvec(trail).unwrap().len();
        let mut trail = Trail::default();
        assert_eq!(encoded_bytes(&trail), 1);
        (300..600).for_each(|place| trail.leave(PlaceId(place)));
        assert_eq!(trail.places(), [300, 593, 594, 595, 596, 597, 598, 599].map(PlaceId));
        assert_eq!((trail.left_out(300), encoded_bytes(&trail)), (292, 17));
    }
}
