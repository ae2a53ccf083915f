//! When the store spends time to save room.
//!
//! Garbage and loose compression count against the node's account (`account.rs` of `waypoint_node`). That is tight once the
//! free space is under about three quarters of the store and 1.6 GiB. So the store saves room from a little before then.
//! An account has only half of a small disk, which is tight sooner.

const MARGIN_BYTES: u64 = 2 << 30;

/// With less free space than this, the store is trimmed.
pub fn short_below(stored_bytes: u64) -> u64 {
    (2 * stored_bytes).min(stored_bytes + MARGIN_BYTES)
}

/// With less than this, it compresses harder. That begins earlier, because it affects only what is rewritten.
pub fn thrifty_below(stored_bytes: u64) -> u64 {
    (4 * stored_bytes).min(stored_bytes + stored_bytes / 2 + MARGIN_BYTES)
}
