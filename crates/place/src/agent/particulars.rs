//! What a home keeps of a launch so that people can find it. It is in the launch record, and then in the outcome.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_primitives::visits::Visits;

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
    /// Those of `main`, once it has returned. If it has failed, its report has them.
    pub visits: Option<Arc<Visits>>,
}

impl Particulars {
    pub fn size_bytes(&self) -> usize {
        sizes::PARTICULARS
            + self.labels.size_bytes()
            + self.visits.as_ref().map_or(0, |it| it.size_bytes())
    }

    /// Clocks differ, but a launch ends after its start and after the last arrival of `main`.
    pub(crate) fn end(&mut self, now: Timestamp, last_of_failed: Option<Timestamp>) {
        let last_arrival = self.visits.as_ref().map(|it| it.last_time()).or(last_of_failed);
        self.ended_at = self.ended_at.or(self.started_at.max(last_arrival).max(Some(now)));
    }
}
