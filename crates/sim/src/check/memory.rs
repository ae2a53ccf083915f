//! Checks that whatever stays in a place's memory is counted.

use waypoint_node::METADATA_GROUP;
use waypoint_place::{PlaceId, State};

use super::{Checked, require};

/// A header is encoded only at every so many indexes, because that takes as long as a flush.
const INDEXES_PER_CHECK: u64 = 32;
/// For the fields of a header that have a fixed size.
const FIXED_BYTES: u64 = 8 << 10;

/// The header is what a flush cannot free, and it takes more memory than its encoding. So that must be within the counts.
pub fn check_header(place: PlaceId, index: u64, state: &State) -> Checked {
    if place == METADATA_GROUP || !index.is_multiple_of(INDEXES_PER_CHECK) {
        return Ok(());
    }
    let Some((encoded_bytes, counted_bytes)) = state.audit_header() else { return Ok(()) };
    require!(
        encoded_bytes <= FIXED_BYTES + counted_bytes,
        "the header of {place:?} has {encoded_bytes} bytes at {index}, and counts for {counted_bytes}"
    );
    Ok(())
}
