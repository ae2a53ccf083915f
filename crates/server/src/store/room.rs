//! When the store spends time to save room (journal/decisions/1112-saving-room-by-what-is-left.md).
//!
//! Garbage and loose compression count against the node's account (`account.rs` of `waypoint_node`). That is tight once the
//! free space is under about three quarters of the store and 1.6 GiB, and refuses launches at just under half and 1.6 GiB.
//! So the store is trimmed from before the first, and does its utmost from before the second.
//! An account has only half of a small disk, which is tight sooner.

use waypoint_engine::Thrift;

const MARGIN_BYTES: u64 = 2 << 30;
/// A place that has a large table refuses launches sooner than others.
const UTMOST_MARGIN_BYTES: u64 = 5 << 29;

/// With less free space than this, the store is trimmed.
pub fn short_below(stored_bytes: u64) -> u64 {
    (2 * stored_bytes).min(stored_bytes / 4 * 3 + MARGIN_BYTES)
}

/// It begins before trimming does, because it affects only what is rewritten.
pub fn thrift(stored_bytes: u64, free_bytes: u64) -> Thrift {
    match free_bytes {
        free if free >= 4 * stored_bytes => Thrift::None,
        free if free < stored_bytes / 2 + UTMOST_MARGIN_BYTES => Thrift::Utmost,
        free if free < stored_bytes + stored_bytes / 2 + MARGIN_BYTES => Thrift::Some,
        _ => Thrift::None,
    }
}
