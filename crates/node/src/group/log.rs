//! The log entries that a replica holds in memory. Raft reads only these and never the disk. They are
//! trimmed independently of checkpoints.

use std::collections::VecDeque;

use raft::eraftpb::{self, ConfState, HardState};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use waypoint_place::{Elided, Place};

use super::wire;
use crate::disk::Entry;
use crate::recovery::Position;

pub struct Log {
    /// Raft's hard state and voters, as they were when the replica was opened.
    initial: RaftState,
    /// The position of the entry just before the first one in `entries`.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Log {
    pub fn new(hard_state: HardState, members: ConfState, base: Position) -> Log {
        let initial = RaftState::new(hard_state, members);
        Log { initial, base, entries: VecDeque::new(), bytes: 0 }
    }

    pub fn entries_after(&self, index: u64) -> Vec<Entry> {
        self.entries.iter().filter(|entry| entry.index > index).cloned().collect()
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    /// Appends the entries, replacing any existing entries from the first one's index onwards.
    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        while let Some(replaced) = self.entries.pop_back_if(|entry| entry.index >= first.index) {
            self.bytes -= replaced.size_bytes();
        }
        assert_eq!(first.index, self.last() + 1, "a log has no gaps");
        self.bytes += entries.iter().map(Entry::size_bytes).sum::<usize>();
        self.entries.extend(entries.iter().cloned());
    }

    /// Drops the entries up to and including this one.
    pub fn trim(&mut self, index: u64) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= index) {
            self.bytes -= entry.size_bytes();
            self.base = Position { term: entry.term, index: entry.index };
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(16);
        }
    }

    pub fn repack(&mut self) {
        self.entries.shrink_to_fit();
    }

    /// Elides an applied entry, and says whether it still has images.
    pub fn elide(&mut self, index: u64, place: &Place) -> bool {
        let entry = &mut self.entries[(index - self.base.index - 1) as usize];
        let Elided { record, has_images } = place.elide(&entry.data);
        self.bytes = self.bytes + record.len() - entry.data.len();
        entry.data = record;
        has_images
    }

    /// Returns the position of the entry at `index`, and as many of the following entries, up to
    /// `last`, as fit in one append.
    pub fn run_after(
        &self,
        index: u64,
        last: u64,
        bytes_max: usize,
    ) -> Option<(Position, Vec<Entry>)> {
        let after = Position { term: self.term(index).ok()?, index };
        let run = self.run(index + 1, last.max(index) + 1, bytes_max as u64).ok()?;
        Some((after, run.cloned().collect()))
    }

    /// The entries in `low..high` that fit in `bytes_max`. The first is included however large it is.
    fn run(
        &self,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> raft::Result<impl Iterator<Item = &Entry>> {
        let mut bytes = 0;
        Ok(self.entries.range(self.offset(low)?..self.offset(high)?).take_while(move |entry| {
            bytes += entry.size_bytes() as u64;
            bytes <= bytes_max || entry.index == low
        }))
    }

    pub fn restart_at(&mut self, base: Position) {
        (self.base, self.entries, self.bytes) = (base, VecDeque::new(), 0);
    }

    fn last(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    fn offset(&self, index: u64) -> raft::Result<usize> {
        let offset = index.checked_sub(self.base.index + 1).ok_or(StorageError::Compacted)?;
        Ok(offset as usize)
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let run = self.run(low, high, max_size.into().unwrap_or(u64::MAX))?;
        Ok(run.map(wire::entry_to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index == self.base.index {
            return Ok(self.base.term);
        }
        Ok(self.entries.get(self.offset(index)?).ok_or(StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// The group sends snapshots itself, once another thread has encoded them.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
