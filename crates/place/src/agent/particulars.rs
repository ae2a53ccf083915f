//! What a home keeps of a launch so that people can find it. It is in the launch record, and then in the outcome.
//!
//! The labels and the start must outlast the home. So a claim has them *attached* to the front of the launch's arguments.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_primitives::visits::Visits;

use crate::agent::labels::Labels;
use crate::common::sizes;
use crate::ids::Timestamp;

/// Begins arguments that have a start attached. Neither JSON nor attached labels begin with this byte.
const START_MARK: u8 = 0xfe;

/// It needs version 15. A time is missing if it was before that, or has been lost with a place.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Particulars {
    pub labels: Labels,
    /// When the home accepted the launch. After the loss of the home, it is when a second place learned of that.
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

/// Takes arguments that have no start attached. It needs version 16.
pub(crate) fn attach_start(start: Timestamp, arguments: &[u8]) -> Bytes {
    [&[START_MARK][..], &start.0.to_le_bytes(), arguments].concat().into()
}

/// Gives the start, and the arguments with their labels.
pub(crate) fn detach_start(arguments: &Bytes) -> (Option<Timestamp>, Bytes) {
    match arguments.strip_prefix(&[START_MARK]).and_then(<[u8]>::split_first_chunk) {
        Some((start, rest)) => {
            (Some(Timestamp(u64::from_le_bytes(*start))), arguments.slice_ref(rest))
        }
        None => (None, arguments.clone()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attached_start_has_pinned_bytes_and_comes_off_again() {
        let (start, arguments) = (Timestamp(0x0201), Bytes::from("[1]"));
        let attached = attach_start(start, &arguments);
        assert_eq!(attached, b"\xfe\x01\x02\0\0\0\0\0\0[1]"[..]);
        assert_eq!(detach_start(&attached), (Some(start), arguments.clone()));
        assert_eq!(detach_start(&arguments), (None, arguments));
    }
}
