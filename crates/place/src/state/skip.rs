//! Skipping the numbers that a place has used and forgotten. See `leader/audit.rs`.

use super::State;
use crate::common::version::VERSION_14;
use crate::ids::{PlaceId, Sequence, digest};

/// Far more residents than a place can have forgotten.
const SKIPPED_RESIDENTS_MIN: u64 = 1 << 40;

impl State {
    /// Other places may still answer the residents that made the forgotten offers, so their ids are skipped too. The distance
    /// varies, because the place may go back to the same copy twice.
    pub(super) fn skip(&mut self, to: PlaceId, next: Sequence) {
        *self.outbox.next.get_mut(to) = next;
        if self.version >= VERSION_14 {
            let hash = digest(&[&to.0.to_le_bytes(), &next.0.to_le_bytes()]) as u64;
            self.residents.next_id.0 += SKIPPED_RESIDENTS_MIN + hash % SKIPPED_RESIDENTS_MIN;
        }
    }
}
