//! How fast this node's own link is, as far as large transfers show.
//!
//! A transfer is as slow as the slower end, so each gives only a lower bound. The link is to blame if transfers with
//! two peers have taken long, and none has come near what a neighbour has managed.

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

/// Buffers make less than this seem faster than it is.
const SAMPLE_BYTES_MIN: u64 = 1 << 20;
/// A quicker transfer counts as this long, because it may only have coincided with a burst into those buffers.
const SAMPLE_TIME_MIN: Duration = Duration::from_millis(300);
/// Opening a connection and gathering speed takes less than this.
const LONG_TRANSFER: Duration = Duration::from_secs(2);
const SLOW_FACTOR: u32 = 4;
/// A slow node is spared large transfers, so only another try can show that its link has improved.
const MEMORY: Duration = Duration::from_secs(900);

#[derive(Default)]
pub struct LinkSpeed {
    /// In KiB a second, with when it was measured.
    best: Option<(u32, Moment)>,
    /// When a transfer to or from each of these peers last took long.
    long: BTreeMap<NodeId, Moment>,
}

impl LinkSpeed {
    /// `bytes` are all that the link carried in that direction meanwhile.
    pub fn note_transfer(&mut self, now: Moment, peer: NodeId, bytes: u64, taken: Duration) {
        if bytes >= SAMPLE_BYTES_MIN {
            let rate = (bytes as f64 / 1024.0 / taken.max(SAMPLE_TIME_MIN).as_secs_f64()) as u32;
            self.best = self.best.max(Some((rate, now)));
            self.long.extend((taken >= LONG_TRANSFER).then_some((peer, now)));
        }
    }

    pub fn forget_old(&mut self, now: Moment) {
        if self.best.is_some_and(|(_, at)| now.since(at) >= MEMORY) {
            *self = LinkSpeed::default();
        }
    }

    /// It is zero if nothing has been measured.
    pub fn kib_per_second(&self) -> u32 {
        self.best.map_or(0, |(rate, _)| rate)
    }

    pub fn is_slow_beside(&self, neighbours_kib_per_second: u32) -> bool {
        self.long.len() >= 2 && self.kib_per_second() < neighbours_kib_per_second / SLOW_FACTOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_slow_only_if_it_is_with_two_peers_and_has_never_been_fast() {
        let mut link = LinkSpeed::default();
        let mut is_slow_after = |peer, millis| {
            link.note_transfer(Moment(0), NodeId(peer), 4 << 20, Duration::from_millis(millis));
            [1200, 11_000].map(|neighbours| link.is_slow_beside(neighbours))
        };
        assert_eq!(is_slow_after(1, 3500), [false, false]);
        assert_eq!(is_slow_after(2, 3500), [false, true]);
        assert_eq!(is_slow_after(3, 500), [false, false]);
    }
}
