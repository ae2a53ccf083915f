//! Frees old segments, to keep the log within its size budget and the disk from filling.
//!
//! Segments are freed oldest first, in three steps:
//!
//! 1. When the log exceeds its budget, the groups that have entries in the excess segments are
//!    asked to checkpoint. That leaves few live items in those segments.
//! 2. The live items of the oldest segment are copied to a new frame. The header of that frame
//!    moves `oldest_needed` past the segment.
//!    They are asked of the disk one commit earlier, so that commits seldom wait for a read.
//! 3. The segment's file becomes a *spare*, which waits to be reused.

use std::collections::BTreeMap;
use std::ops::Range;

use waypoint_node::{DiskSpace, GroupId, Room};

use super::deduplicate::read_value;
use super::files::Files;
use super::frame::Draft;
use super::index::Location;
use super::{Log, LogError};
use crate::full_start::RESERVE_FILE;

/// The budget must be large enough that a busy node takes seconds to fill it. Checkpoints contain
/// the agents that are passing through, so frequent checkpoints slow the node. Agents then queue,
/// which makes the checkpoints larger still.
const BUDGET_BYTES_PER_REPLICA: usize = 8 << 20;
const BUDGET_BYTES_MIN: usize = 32 << 20;
const BUDGET_BYTES_MAX: usize = 256 << 20;
const SEGMENTS_PER_BUDGET: usize = 16;
const BUDGET_PER_REFERABLE_BYTE: usize = 2;

/// Items that lie this close together are prefetched with one request.
const PREFETCH_GAP_BYTES_MAX: usize = 32 << 10;

/// Code is copied again in each cycle through the segments. A budget of this many times its size keeps that
/// work a small share of all writes.
const BUDGET_PER_SETTLED_BYTE: usize = 5;

/// Less garbage than this is not worth waking an idle node for.
const GARBAGE_BYTES_MIN: usize = 1 << 20;
/// Unless it is entries that the last shrinking had to keep.
const LATE_BYTES_MIN: usize = 16 << 10;

/// With less free space than this, the node accepts no new work, and keeps the rest for recording
/// refusals and departures. It is enough for two of the largest agents.
const LOW_WATER_BYTES: usize = 32 << 20;

/// A purge of the store writes a few files anew before it deletes the old ones.
const PURGE_BYTES: usize = 8 << 20;

/// Freeing a segment requires a write. A file of this size reserves space for that write, and is deleted when
/// the disk is full.
const RESERVE_BYTES: usize = 256 << 10;

pub struct Space {
    usual_budget_bytes: usize,
    pub(super) ring_bytes: usize,
    /// How much of the log may be in memory while it is opened.
    pub(super) replay_bytes: usize,
    /// The free space on the disk and the size of the log's own files together, as last measured.
    usable_bytes: usize,
    pub is_short: bool,
    has_reserve: bool,
    /// The last segment whose groups have been asked to checkpoint.
    asked_through: u64,
    /// The last segment whose live items have been prefetched.
    prefetched_through: u64,
    /// A live item that is damaged, and so cannot be copied. Nothing is freed until it has been replaced.
    obstacle: Option<Location>,
}

impl Space {
    pub fn for_replicas(replicas: usize) -> Space {
        let budget_bytes = replicas * BUDGET_BYTES_PER_REPLICA;
        Space::with_budget(budget_bytes.clamp(BUDGET_BYTES_MIN, BUDGET_BYTES_MAX))
    }

    pub fn with_budget(usual_budget_bytes: usize) -> Space {
        Space {
            usual_budget_bytes,
            ring_bytes: usual_budget_bytes / BUDGET_PER_REFERABLE_BYTE,
            replay_bytes: usual_budget_bytes / 2,
            usable_bytes: usize::MAX,
            is_short: false,
            has_reserve: false,
            asked_through: 0,
            prefetched_through: 0,
            obstacle: None,
        }
    }

    pub fn with_memory(self, bytes_max: usize) -> Space {
        Space { ring_bytes: self.ring_bytes.min(bytes_max), ..self }
    }

    pub fn with_memory_for_replay(self, replay_bytes: usize) -> Space {
        Space { replay_bytes, ..self }
    }

    pub fn segment_bytes(&self) -> usize {
        self.usual_budget_bytes / SEGMENTS_PER_BUDGET
    }
}

impl<F: Files> Log<F> {
    /// The disk space that the segments in use take.
    fn used_bytes(&self) -> usize {
        self.segments.iter().map(|segment| segment.size_bytes).sum()
    }

    fn spare_bytes(&self) -> usize {
        self.spares.iter().map(|segment| segment.size_bytes).sum()
    }

    /// The space at the end of the last segment, which a write that failed may have left.
    fn tail_bytes(&self) -> usize {
        self.segments.back().map_or(0, |last| last.size_bytes.saturating_sub(last.used_bytes))
    }

    /// Measures how much the log could write now.
    pub(super) fn free_bytes(&mut self) -> Result<usize, LogError> {
        Ok(self.files.available_bytes()?.saturating_add(self.spare_bytes() + self.tail_bytes()))
    }

    /// The space as it was last measured.
    pub fn disk_space(&self) -> DiskSpace {
        let usable_bytes = self.space.usable_bytes as u64;
        DiskSpace {
            usable_bytes,
            free_bytes: usable_bytes.saturating_sub((self.used_bytes() - self.tail_bytes()) as u64),
        }
    }

    /// The most that the log should take of a small disk. The rest is for the flushes that must be
    /// done before any segment can be freed, and for what is written meanwhile.
    fn affordable_bytes(&self) -> usize {
        let least = self.index.tally.settled_bytes * 5 / 4 + 2 * self.space.segment_bytes();
        (self.space.usable_bytes.saturating_sub(LOW_WATER_BYTES) / 3).max(least)
    }

    /// The size above which the log asks for checkpoints and frees segments.
    fn budget_bytes(&self) -> usize {
        let for_settled = self.index.tally.settled_bytes * BUDGET_PER_SETTLED_BYTE;
        self.space.usual_budget_bytes.max(for_settled).min(self.affordable_bytes())
    }

    /// How large the log may grow while it waits for checkpoints.
    fn limit_bytes(&self) -> usize {
        let live_bytes = self.index.tally.live_bytes();
        let on_this_disk = (self.affordable_bytes() * 3 / 2).max(live_bytes * 5 / 4);
        (self.budget_bytes() * 3 / 2).max(2 * live_bytes).min(on_this_disk)
    }

    /// Whether the disk is so small for the log that no segment should wait to be freed.
    pub fn is_cramped(&self) -> bool {
        self.used_bytes() > self.affordable_bytes()
    }

    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    /// Returns the oldest segment that a new entry may refer to.
    ///
    /// A reference forces the entry's group to checkpoint when that segment is to be freed, so only
    /// recent segments qualify. None qualifies while the disk is short of space, because there
    /// might be no room later to copy the entries in full.
    pub(super) fn oldest_referable(&self) -> Option<u64> {
        let reach_bytes =
            if self.space.is_short { 0 } else { self.budget_bytes() / BUDGET_PER_REFERABLE_BYTE };
        let mut newer_bytes = 0;
        let too_old = self.segments.iter().rposition(|segment| {
            newer_bytes += segment.size_bytes;
            newer_bytes > reach_bytes || segment.number <= self.space.asked_through
        });
        self.segments.get(too_old.map_or(0, |position| position + 1)).map(|it| it.number)
    }

    /// The groups that should checkpoint, and have not been asked yet.
    pub fn ask_for_checkpoints(&mut self) -> Vec<GroupId> {
        let (budget_bytes, mut newer_bytes) = (self.budget_bytes(), 0);
        let first_in_excess = self.segments.iter().rev().find(|segment| {
            newer_bytes += segment.size_bytes;
            newer_bytes > budget_bytes
        });
        let Some(segment) = first_in_excess.filter(|it| it.number > self.space.asked_through)
        else {
            return Vec::new();
        };
        self.space.asked_through = segment.number;
        self.index.groups_through(segment.number).into_iter().collect()
    }

    /// The numbers of the segments that should be freed now, oldest first.
    fn due(&self) -> impl Iterator<Item = u64> {
        let mut used_bytes = self.used_bytes();
        self.segments.iter().rev().skip(1).rev().map_while(move |segment| {
            let awaits_checkpoints = self.index.tally.has_entries_in(segment.number);
            let bound = if awaits_checkpoints { self.limit_bytes() } else { self.budget_bytes() };
            let is_due = used_bytes > bound && self.space.obstacle.is_none();
            used_bytes -= segment.size_bytes;
            is_due.then_some(segment.number)
        })
    }

    /// Begins to read what freeing so many segments would copy. Returns whether freeing had better wait for that.
    pub fn prefetch(&mut self, segments_max: usize) -> bool {
        let due: Vec<u64> = self.due().take(segments_max).collect();
        let Some(&last) = due.last().filter(|_| due[0] > self.space.prefetched_through) else {
            return false;
        };
        self.space.prefetched_through = last;
        let mut ranges = BTreeMap::<u64, Vec<Range<usize>>>::new();
        for (_, location) in self.index.items_through(last) {
            let (start, end) = (location.offset, location.offset + location.value.size_bytes);
            let ranges = ranges.entry(location.segment).or_default();
            let near = ranges.pop_if(|last| start <= last.end + PREFETCH_GAP_BYTES_MAX);
            ranges.push(near.map_or(start, |near| near.start)..end);
        }
        for segment in &self.segments {
            for range in ranges.get(&segment.number).into_iter().flatten() {
                self.files.prefetch(&segment.name, range.clone());
            }
        }
        !ranges.is_empty()
    }

    /// Frees the oldest segment if the log has grown too large. Returns whether it freed one.
    pub fn reclaim(&mut self) -> Result<bool, LogError> {
        let is_due = self.due().next().is_some();
        if is_due {
            self.free_oldest()?;
        }
        Ok(is_due)
    }

    /// Whether [`Log::shrink`] would free more than it copies, or has little to copy and last ran before a checkpoint.
    pub fn is_mostly_garbage(&self) -> bool {
        let own_bytes = self.used_bytes() + self.spare_bytes();
        let live_bytes = self.index.tally.live_bytes();
        let shrank_too_soon =
            live_bytes + LATE_BYTES_MIN < self.shrunk_bytes.min(GARBAGE_BYTES_MIN);
        self.space.obstacle.is_none()
            && (own_bytes > 2 * live_bytes + GARBAGE_BYTES_MIN || shrank_too_soon)
    }

    /// Copies the live items to new files and removes the old files. Stops early if `may_go_on`
    /// returns false.
    pub fn shrink(&mut self, mut may_go_on: impl FnMut() -> bool) -> Result<(), LogError> {
        self.remove_spares()?;
        self.deduplicator.clear();
        if !self.must_overwrite {
            self.begin_segment()?;
        }
        let kept = self.segments.back().map_or(0, |segment| segment.number);
        while self.segments.front().is_some_and(|oldest| oldest.number < kept) && may_go_on() {
            self.expected_bytes = self.index.tally.live_bytes().min(GARBAGE_BYTES_MIN / 2);
            let freed = self.free_oldest();
            self.expected_bytes = 0;
            freed?;
            self.remove_spares()?;
        }
        if self.segments.front().is_none_or(|oldest| oldest.number >= kept) {
            self.shrunk_bytes = self.index.tally.live_bytes();
        }
        Ok(())
    }

    /// The space that the store may need before the log can free anything: to flush all entries, and then to purge.
    pub fn owed_bytes(&self) -> usize {
        self.index.tally.entry_bytes.min(self.used_bytes()) + PURGE_BYTES
    }

    /// Frees as much disk space as possible after [`LogError::Full`].
    pub fn make_room(&mut self) -> Result<(), LogError> {
        self.space.is_short = true;
        if std::mem::take(&mut self.space.has_reserve) {
            self.files.remove(RESERVE_FILE)?;
        }
        self.remove_spares()?;
        if self.is_mostly_garbage() { self.shrink(|| true) } else { Ok(()) }
    }

    /// Measures the free space. The result is never [`Room::Full`], which only a failed write can
    /// show.
    pub fn measure_room(&mut self) -> Result<Room, LogError> {
        let room_bytes = self.files.available_bytes()?.saturating_add(self.spare_bytes());
        self.space.usable_bytes = room_bytes.saturating_add(self.used_bytes());
        // The threshold for recovering is higher, so that the result does not flip at every write.
        let mark_bytes = LOW_WATER_BYTES + usize::from(self.space.is_short) * LOW_WATER_BYTES / 4;
        self.space.is_short = room_bytes < mark_bytes;
        if !self.space.is_short && !self.space.has_reserve {
            // If the file system cannot preallocate space, the log works without a reserve.
            self.space.has_reserve = self.files.create(RESERVE_FILE, RESERVE_BYTES).is_ok();
        }
        Ok(if self.space.is_short { Room::Short } else { Room::Plenty })
    }

    /// Lets segments be freed again if the damaged item that stopped that is no longer needed.
    pub fn pass_obstacle(&mut self) {
        self.space.obstacle.take_if(|damaged| {
            let mut live = self.index.items_through(damaged.segment).into_iter();
            !live.any(|(_, it)| (it.segment, it.offset) == (damaged.segment, damaged.offset))
        });
    }

    pub(super) fn find_reserve(&mut self) -> Result<(), LogError> {
        self.space.has_reserve = self.files.list()?.iter().any(|name| name == RESERVE_FILE);
        Ok(())
    }

    /// Copies the live items out of the oldest segment, and frees it. There must be a later
    /// segment.
    fn free_oldest(&mut self) -> Result<(), LogError> {
        let oldest_needed = self.segments[0].end.max(self.next.oldest_needed);
        let items = self.index.items_through(self.segments[0].number);
        // A large write that fails would leave the disk with no space at all.
        let bytes: usize = items.iter().map(|(_, location)| location.whole_bytes()).sum();
        if bytes > GARBAGE_BYTES_MIN && bytes > self.free_bytes()? {
            return Err(LogError::Full);
        }
        let mut draft = Draft::default();
        for (key, location) in items {
            let read =
                read_value(&mut self.files, &BTreeMap::new(), self.segments.iter(), location);
            let (value, bytes) = read.inspect_err(|_| self.space.obstacle = Some(location))?;
            draft.put_again(key, value, &bytes);
        }
        self.append(&[&draft], oldest_needed)?;
        self.release_unneeded()
    }

    pub(super) fn release_unneeded(&mut self) -> Result<(), LogError> {
        while let Some(old) = self.segments.pop_front_if(|old| old.end <= self.next.oldest_needed) {
            // A large frame cannot use the space that spares take, so a small disk keeps few.
            let own_bytes = self.used_bytes() + self.spare_bytes();
            if own_bytes > self.limit_bytes()
                || own_bytes + old.size_bytes > self.affordable_bytes()
            {
                self.files.remove(&old.name)?;
                continue;
            }
            self.files.drop_cache(&old.name)?;
            let spare = self.name_segment(old.size_bytes);
            match self.files.rename(&old.name, &spare.name) {
                Ok(()) => self.spares.push_back(spare),
                // Even a rename can fail for lack of space.
                Err(_) => self.files.remove(&old.name)?,
            }
        }
        self.deduplicator.refer_from(self.oldest_referable());
        Ok(())
    }

    fn remove_spares(&mut self) -> Result<(), LogError> {
        while let Some(spare) = self.spares.pop_back() {
            self.files.remove(&spare.name)?;
        }
        Ok(())
    }
}
