//! The time, as the host tells it to the node.

use waypoint_place::{Moment, Timestamp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The monotonic clock. It must never go backwards while the node runs.
    pub moment: Moment,
    pub wall_clock: Timestamp,
}
