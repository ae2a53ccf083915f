//! What a home keeps of a launch so that people can find it. It is in the launch record, and then in the outcome.

use serde::{Deserialize, Serialize};

use crate::agent::labels::Labels;
use crate::common::sizes;
use crate::ids::Timestamp;

/// It needs version 15. A time is missing if it was before that, or has been lost with a place.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Particulars {
    pub labels: Labels,
    /// When the home accepted the launch.
    pub started_at: Option<Timestamp>,
    pub ended_at: Option<Timestamp>,
}

impl Particulars {
    pub fn size_bytes(&self) -> usize {
        sizes::PARTICULARS + self.labels.size_bytes()
    }

    /// The clock may have been put back, but a launch does not end before it has started.
    pub(crate) fn end(&mut self, now: Timestamp) {
        self.ended_at = self.ended_at.or(self.started_at.max(Some(now)));
    }
}
