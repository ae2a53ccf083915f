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
use crate::writer::Writer;

#[derive(Default)]
pub struct DiskWatch {
    progress_at: Moment,
    checked_at: Moment,
    /// How long writes have waited since the last progress, while the node was running.
    stalled_for: Duration,
}

/// This is longer than the time between pings, so a node with neighbours never wakes just to check.
fn check_interval(settings: &Settings) -> Duration {
    2 * settings.ping_interval
}

impl DiskWatch {
    pub fn note_progress(&mut self, now: Moment) {
        *self = DiskWatch { progress_at: now, checked_at: now, stalled_for: Duration::ZERO };
    }

    pub fn is_hung(&self, settings: &Settings) -> bool {
        self.stalled_for >= settings.disk_hung_after
    }

    /// Call it in each round, before the round's writes are issued.
    pub fn check(&mut self, now: Moment, settings: &Settings, writer: &Writer, room: Room) {
        // A longer gap means that the whole process was paused, which is not the disk's fault.
        let elapsed = now.since(self.checked_at).min(check_interval(settings));
        let is_waiting = writer.has_unsynced_batches() && room != Room::Full;
        self.stalled_for = if is_waiting { self.stalled_for + elapsed } else { Duration::ZERO };
        self.checked_at = now;
    }

    /// When the disk must be given an empty batch, if it has no other.
    pub fn probe_at(&self, settings: &Settings, writer: &Writer) -> Option<Moment> {
        (!writer.has_unsynced_batches()).then_some(self.progress_at + settings.disk_probe_interval)
    }

    pub fn next_check(&self, settings: &Settings, writer: &Writer) -> Moment {
        self.probe_at(settings, writer).unwrap_or(self.checked_at) + check_interval(settings)
    }
}
