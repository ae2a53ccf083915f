//! An agent's trail: the places that it has passed through. Failure reports and inspect queries show
//! it.
//!
//! The trail travels on every hop, so it holds only the place where the agent was made and the last few
//! places that it left. The agent's hop count shows how many places are missing in between. A trail is
//! never inherited: an agent that is made by `spawn`, `agent` or `ref` starts with an empty one.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::PlaceId;

/// Each place adds one byte to a hop, or two bytes in a cluster of over 128 places.
const PLACES_MAX: usize = 8;

/// The places that an agent has left, oldest first. Its current place is not included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail(SmallVec<[PlaceId; PLACES_MAX]>);

impl Trail {
    pub fn places(&self) -> &[PlaceId] {
        &self.0
    }

    /// How many places were dropped from the trail of an agent that has made this many hops. They
    /// belong right after the first place.
    pub fn left_out(&self, hops: u64) -> u64 {
        hops.saturating_sub(self.0.len() as u64)
    }

    pub fn leave(&mut self, place: PlaceId) {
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
