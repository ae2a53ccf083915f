//! Gathering the node's metrics from its parts.

use std::time::Duration;

use waypoint_map::METADATA_GROUP;

use super::Node;
use crate::disk::Room;
use crate::metrics::{HistoryPage, NodeMetrics, Unreachable};
use crate::replica::UNFIT_FOR;

const RECENT: Duration = Duration::from_secs(5);

impl Node {
    /// Returns the node's metrics, with a page of its history that starts at the step `since`.
    pub fn metrics(&mut self, since: u64) -> NodeMetrics {
        self.gather_metrics(since, Duration::ZERO)
    }

    /// The same without history, for a caller that polls. It seldom waits for a replica that is running, which would hold
    /// up the whole node, so a busy one's figures may be a few seconds old.
    pub fn recent_metrics(&mut self) -> NodeMetrics {
        self.gather_metrics(HistoryPage::NO_STEPS, RECENT)
    }

    fn gather_metrics(&mut self, since: u64, age_max: Duration) -> NodeMetrics {
        let history = match since {
            HistoryPage::NO_STEPS => HistoryPage::without_steps(self.now.wall_clock),
            _ => self.history.page(self.now.moment, since),
        };
        let (view, peers) = (self.view(), &self.peers);
        let (mut leaderless, mut led) = (Vec::new(), Vec::new());
        let mut launches = waypoint_place::LaunchCounts::default();
        for (id, sighting) in self.scheduler.sightings(&view, age_max) {
            leaderless.extend((!sighting.has_leader).then_some(id.place()));
            led.extend(sighting.metrics.filter(|it| it.place != METADATA_GROUP));
            launches.absorb(&sighting.launches);
        }
        let dead = peers.neighbours().filter(|node| !peers.is_alive(*node));
        NodeMetrics {
            replicas: self.scheduler.ids().count() as u64,
            recovering: self.count_recovering(),
            readmitting: self.scheduler.readmitting() as u64,
            is_rejoining: !self.has_rejoined,
            leaderless,
            halted: self.halted_replicas().map(|(place, _)| place).collect(),
            led,
            launches,
            times_of_day: peers.middle_wall_clocks(self.now.wall_clock, self.now.moment),
            neighbours: peers.neighbours().count() as u64,
            unreachable: dead
                .map(|node| Unreachable {
                    node,
                    is_heard: peers.hears(node) && !peers.is_disk_hung(node),
                })
                .collect(),
            is_congested: self.is_congested(),
            is_short_of_disk: self.room != Room::Plenty || self.account().is_disk_overdrawn(),
            is_disk_full: self.room == Room::Full,
            is_disk_hung: self.is_disk_hung(),
            is_stalled: (self.resigned_at)
                .is_some_and(|at| view.now.since(at) < self.settings.stall_after * UNFIT_FOR),
            is_stopping: self.stopping.is_some(),
            counters: self.counters,
            hop_times: self.history.hop_times(),
            history,
        }
    }

    pub(super) fn note_if_rejoined(&mut self) {
        self.has_rejoined = self.has_rejoined
            || (self.count_recovering() == 0
                && self.peers.neighbours().all(|node| self.peers.is_alive(node)));
    }

    /// Until its map is confirmed, the node may have replicas to recover that it does not know of. And
    /// while a loss is on its disk, a crash would make its empty replicas count as lost again.
    pub(super) fn count_recovering(&self) -> u64 {
        let is_forgotten = self.writer.is_synced(self.loss_forgotten);
        let at_least = u64::from(!self.freshness.is_confirmed_since_start() || !is_forgotten);
        at_least.max(self.scheduler.recovering().len() as u64)
    }
}
