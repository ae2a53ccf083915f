//! The node's part in flushes, which the crate's module `flush` explains.

use std::time::Duration;

use waypoint_place::Moment;

use super::Node;
use crate::disk::{GroupId, Room, Write};
use crate::flush::{FlushDone, Space};
use crate::interface::Output;
use crate::now::Now;
use crate::replica::Input;
use crate::writer::Held;

/// How often replicas are asked to flush while they hold too much together.
const DEMAND_INTERVAL: Duration = Duration::from_millis(100);
/// A flush takes at most this part of the free space. On a tight disk, a part that does not fit then holds up no other.
const FREE_DISK_FRACTION: u64 = 4;
/// A flush that writes more than this for each byte that it frees consists mostly of agents that keep running.
const WRITTEN_PER_FREED_BYTE: usize = 3;

impl Node {
    /// Takes the result of an [`Output::Flush`].
    pub fn handle_flushed(&mut self, now: Now, done: FlushDone) {
        self.note_input(now);
        if self.may_put_off_flushes() {
            self.flusher.rest(now.moment);
        }
        for (group, flushed) in self.flusher.handle_done(now.moment, done) {
            self.scheduler.post(group, Input::Flushed(Box::new(flushed)));
        }
    }

    /// What an owner has written before it was throttled may take many seconds to flush, and its rivals' syncs would
    /// wait behind that. It is in no hurry if it frees little.
    fn may_put_off_flushes(&self) -> bool {
        let load = self.scheduler.load();
        self.fairness.has_debtor()
            && self.flusher.waiting_bytes()
                > self.settings.flush_bytes + WRITTEN_PER_FREED_BYTE * load.flushing_bytes
            && self.room == Room::Plenty
            && !self.account().is_behind
            && !self.account().is_disk_cramped
    }

    /// Nothing goes into the store until the log has something too. A store without a log counts as damaged.
    pub(super) fn flush_deadline(&self) -> Option<Moment> {
        self.flusher.next_deadline().filter(|_| self.synced_map_version > 0)
    }

    pub(super) fn advance_flushes(&mut self) {
        let (now, load) = (self.now.moment, self.scheduler.load());
        if load.unflushed_bytes > self.settings.flush_bytes && self.demand_flushes_at <= now {
            self.demand_flushes_at = now + DEMAND_INTERVAL;
            // Those that hold less have under half of it between them.
            let bytes_min = load.unflushed_bytes / self.scheduler.replica_count() / 2;
            for id in self.scheduler.ids().collect::<Vec<_>>() {
                self.scheduler.post(id, Input::FlushWanted { bytes_min });
            }
        }
        if self.flush_deadline().is_some() {
            if self.account().is_behind {
                self.flusher.end_rest();
            }
            let room_bytes = self.disk_space.map_or(u64::MAX, |it| it.free_bytes);
            let bytes_max =
                self.settings.flush_bytes.min((room_bytes / FREE_DISK_FRACTION) as usize);
            if let Some(flush) = self.flusher.poll_flush(now, bytes_max, load.state_bytes as u64) {
                self.outputs.push(Output::Flush(flush));
            }
        }
    }

    /// Deletes a closed replica from the log and the store.
    pub(super) fn delete_group(&mut self, group: GroupId) {
        self.writer.write(Write::DropGroup { group });
        self.flusher.spaces_of(group).into_iter().for_each(|space| self.forget_once_synced(space));
    }

    pub(super) fn forget_once_synced(&mut self, space: Space) {
        let write = self.writer.latest();
        match self.flusher.give_up(space) {
            true if self.writer.is_synced(write) => self.flusher.forget(self.now.moment, space),
            true => self.writer.hold(write, Held::Forget(space)),
            false => {}
        }
    }
}
