//! A simulated disk. It stores batches of writes atomically and in order, and may lose any batch
//! that it has not synced.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use waypoint_node::{BlobKey, GroupId, Room, Stored, StoredGroup, Watermark, Write, WriteNumber};
use waypoint_place::PlaceId;

use super::log::Log;
use crate::check::{Checked, require};
use crate::random::Random;

#[derive(Default)]
pub struct Disk {
    pub durable: Stored,
    /// This is kept elsewhere, so it survives whatever happens to `durable`.
    pub watermark: Option<Watermark>,
    /// The watermark of what the running node has synced.
    pub(super) next_watermark: Watermark,
    /// This is in the kernel's memory, and so is lost with the power.
    pub bookmark: Option<waypoint_node::Bookmark>,
    /// An extra delay for each sync.
    pub slowness: Duration,
    /// Whether the disk has lost synced data, and its node has not yet reported that it has
    /// recovered.
    pub is_bad: bool,
    /// Whether it has ever been bad.
    pub was_spoiled: bool,
    /// Whether it has been spoiled while it held a lost place's replica, which nothing rebuilds.
    pub has_lost_remains: bool,
    /// How far each place's committed entries reached on this disk before the loss. Recovery must
    /// restore them.
    pub owed: Vec<(PlaceId, u64)>,
    pub(super) room: Room,
    /// How many faults are leaving the store no room.
    pub store_fillers: u32,
    /// How many faults are hanging the disk. No sync completes until they have all ended.
    pub(super) hangs: u32,
    /// The sync that would have completed meanwhile.
    pub(super) hung_sync: Option<WriteNumber>,
    unsynced: VecDeque<(WriteNumber, Vec<Write>)>,
    is_syncing: bool,
    /// Where each log ended when its node dropped it.
    dropped_at: BTreeMap<GroupId, u64>,
}

impl Disk {
    pub fn has_unsynced_writes(&self) -> bool {
        self.unsynced.iter().any(|(_, writes)| !writes.is_empty())
    }

    /// The index at which a group's durable log ends.
    pub fn last_index(&self, group: GroupId) -> u64 {
        self.durable.groups.get(&group).map_or(0, last_index)
    }

    /// Like `last_index`, but if the node has dropped the group on purpose, gives where its log
    /// ended.
    pub fn last_index_kept(&self, group: GroupId) -> u64 {
        let held = self.durable.groups.get(&group).map(last_index);
        held.or(self.dropped_at.get(&group).copied()).unwrap_or(0)
    }

    pub(super) fn write(&mut self, number: WriteNumber, writes: Vec<Write>) {
        self.unsynced.push_back((number, writes));
    }

    /// Gives the last batch that the sync will cover, if one is needed and none is under way.
    pub(super) fn begin_sync(&mut self) -> Option<WriteNumber> {
        let (number, _) =
            self.unsynced.back().filter(|_| !self.is_syncing && self.room != Room::Full)?;
        self.is_syncing = true;
        Some(*number)
    }

    pub(super) fn finish_sync(&mut self, covered: WriteNumber, log: &mut Log) -> Checked {
        self.is_syncing = false;
        let batches = self.unsynced.partition_point(|(number, _)| *number <= covered);
        let writes = self.unsynced.range(..batches).flat_map(|(_, writes)| writes);
        writes.for_each(|write| _ = self.next_watermark.note(write));
        // As on a real host, the first sync replaces the watermark that the node started with.
        self.watermark = Some(self.next_watermark.clone());
        self.keep(batches, log)
    }

    /// Drops the unsynced batches, except that some of the oldest may have reached the disk anyway.
    pub(super) fn lose_power(&mut self, random: &mut Random, log: &mut Log) -> Checked {
        (self.is_syncing, self.hung_sync) = (false, None);
        let kept = if random.percent(50) { 0 } else { random.below(self.unsynced.len() + 1) };
        // A real host lowers its watermark, and syncs it, before a write that shortens or drops a log.
        for write in self.unsynced.range(..kept).flat_map(|(_, writes)| writes) {
            self.watermark.iter_mut().for_each(|watermark| _ = watermark.lower(write));
        }
        self.keep(kept, log)?;
        log.count("disk: unsynced batch lost", self.unsynced.len() as u64);
        self.unsynced.clear();
        Ok(())
    }

    fn keep(&mut self, batches: usize, log: &mut Log) -> Checked {
        let batches: Vec<_> = self.unsynced.drain(..batches).collect();
        for write in batches.into_iter().flat_map(|(_, writes)| writes) {
            match &write {
                Write::Entries { group, entries } if let Some(first) = entries.first() => {
                    let last = self.last_index(*group);
                    require!(first.index <= last + 1, "a log skips from {last} to {}", first.index);
                    log.count("disk: log's tail overwritten", u64::from(first.index <= last));
                }
                Write::PutBlob { key: key @ BlobKey::Module(_), .. } => {
                    require!(!self.durable.blobs.contains_key(key), "{key:?} is stored twice");
                }
                Write::DropGroup { group } => {
                    self.dropped_at.insert(*group, self.last_index_kept(*group));
                }
                Write::DropBlob { .. } => log.count("disk: code freed", 1),
                _ => {}
            }
            self.durable.apply(write);
        }
        Ok(())
    }
}

fn last_index(group: &StoredGroup) -> u64 {
    let checkpoint = group.checkpoint.as_ref().map(|checkpoint| checkpoint.index);
    group.entries.last().map(|entry| entry.index).or(checkpoint).unwrap_or(0)
}
