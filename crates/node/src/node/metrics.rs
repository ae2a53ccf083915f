//! Gathering the node's metrics from its parts.

use super::Node;
use crate::disk::Room;
use crate::map::METADATA_GROUP;
use crate::metrics::{NodeMetrics, Unreachable};

impl Node {
    /// Returns the node's metrics, with a page of its history that starts at the step `since`.
    pub fn metrics(&mut self, since: u64) -> NodeMetrics {
        let history = self.shared.history.page(self.shared.now.moment, since);
        let (shared, peers) = (&self.shared, &self.shared.peers);
        let led = shared.led.iter().filter(|id| id.place() != METADATA_GROUP);
        let leaderless = self.groups.iter().filter(|(_, it)| it.serving_leader(shared).is_none());
        let dead = peers.neighbours().filter(|node| !peers.is_alive(*node));
        NodeMetrics {
            replicas: self.groups.len() as u64,
            recovering: self.count_recovering(),
            leaderless: leaderless.map(|(id, _)| id.place()).collect(),
            led: led.filter_map(|id| self.groups[id].metrics(shared.now.moment)).collect(),
            neighbours: peers.neighbours().count() as u64,
            unreachable: dead
                .map(|node| Unreachable {
                    node,
                    is_heard: peers.hears(node) && !peers.is_disk_hung(node),
                })
                .collect(),
            is_congested: shared.is_congested(),
            is_short_of_disk: shared.room != Room::Plenty,
            is_disk_full: shared.room == Room::Full,
            is_disk_hung: shared.is_disk_hung(),
            is_stopping: self.stopping.is_some(),
            counters: shared.counters,
            hop_times: shared.history.hop_times(),
            history,
        }
    }

    pub(super) fn count_recovering(&self) -> u64 {
        (self.recovering.len() + self.moves.awaited.len() + self.moves.leaving.len()) as u64
    }
}
