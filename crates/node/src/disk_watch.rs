//! Notices that the node's disk has hung: writes are waiting, and nothing completes.
//!
//! A node with a hung disk stays connected, so that it can report what is wrong. Its neighbours count
//! it as down, it steps down in the places that they can lead without it, and it rejects clients'
//! commands. All of that ends as soon as the disk completes anything. A disk that is slow but makes
//! progress is not hung.
//!
//! An idle node would never notice a hang, so it regularly gives its disk an empty batch of writes.

use std::time::Duration;

use waypoint_place::Moment;

use crate::disk::Room;
use crate::settings::Settings;
use crate::shared::Shared;

#[derive(Default)]
pub struct DiskWatch {
    progress_at: Moment,
    checked_at: Moment,
    /// How long writes have waited since the last progress, while the node was running.
    stalled_for: Duration,
}

impl DiskWatch {
    pub fn note_progress(&mut self, now: Moment) {
        *self = DiskWatch { progress_at: now, checked_at: now, stalled_for: Duration::ZERO };
    }
}

/// This is longer than the time between pings, so a node with neighbours never wakes just to check.
fn check_interval(settings: &Settings) -> Duration {
    2 * settings.ping_interval
}

impl Shared {
    pub fn is_disk_hung(&self) -> bool {
        self.disk_watch.stalled_for >= self.settings.disk_hung_after
    }

    /// Call it in each round, before the round's writes are issued.
    pub fn watch_disk(&mut self) {
        let (watch, now) = (&mut self.disk_watch, self.now.moment);
        // A longer gap means that the whole process was paused, which is not the disk's fault.
        let elapsed = now.since(watch.checked_at).min(check_interval(&self.settings));
        let is_waiting = self.writer.has_unsynced_batches() && self.room != Room::Full;
        watch.stalled_for = if is_waiting { watch.stalled_for + elapsed } else { Duration::ZERO };
        watch.checked_at = now;
    }

    /// Call it after the round's writes are issued.
    pub fn probe_disk_if_idle(&mut self) {
        if self.disk_probe_at().is_some_and(|due| due <= self.now.moment) {
            self.outputs.push_back(self.writer.issue());
        }
    }

    fn disk_probe_at(&self) -> Option<Moment> {
        let due = self.disk_watch.progress_at + self.settings.disk_probe_interval;
        (!self.writer.has_unsynced_batches()).then_some(due)
    }

    pub fn next_disk_check(&self) -> Moment {
        self.disk_probe_at().unwrap_or(self.disk_watch.checked_at) + check_interval(&self.settings)
    }
}
