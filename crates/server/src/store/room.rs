//! When the store spends time to save room (journal/decisions/1112-saving-room-by-what-is-left.md).
//!
//! Garbage and loose compression count against the node's account (`account.rs` of `waypoint_node`). That is tight once the
//! free space is under about three quarters of the store and 1.6 GiB. It refuses launches at just under half and 1.6 GiB,
//! or a little sooner at a place that has a large table. Each step here comes before one of those.
//! An account has only half of a small disk, which is tight sooner.

use waypoint_engine::Thrift;

const GIB: u64 = 1 << 30;

/// With less free space than this, the store is trimmed.
pub fn short_below(stored_bytes: u64) -> u64 {
    (2 * stored_bytes).min(stored_bytes / 4 * 3 + 2 * GIB)
}

/// With less than this, launches may soon be refused.
pub fn scarce_below(stored_bytes: u64) -> u64 {
    stored_bytes / 2 + 5 * GIB / 2
}

/// It begins before trimming does, because it affects only what is rewritten.
pub fn thrift(stored_bytes: u64, free_bytes: u64) -> Thrift {
    let half = stored_bytes / 2;
    match free_bytes {
        free if free >= 4 * stored_bytes => Thrift::None,
        // The account counts small states at their own size, whatever they take.
        free if free < half + 2 * GIB && stored_bytes > 2 * GIB => Thrift::Utmost,
        free if free < scarce_below(stored_bytes) => Thrift::Much,
        free if free < 3 * half + 2 * GIB => Thrift::Some,
        _ => Thrift::None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_store_saves_no_room_on_a_disk_of_three_times_its_size() {
        assert!(thrift(10 * GIB, 20 * GIB) == Thrift::None && short_below(10 * GIB) < 20 * GIB);
    }

    #[test]
    fn a_store_of_any_size_compresses_hard_before_it_is_trimmed() {
        for stored_bytes in (20..45).map(|power| 1 << power) {
            assert!(thrift(stored_bytes, short_below(stored_bytes)) != Thrift::None);
        }
    }
}
