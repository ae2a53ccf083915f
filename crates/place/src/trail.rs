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
