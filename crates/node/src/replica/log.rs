//! The log entries that a replica holds in memory. Raft reads only these and never the disk. They are
//! trimmed independently of checkpoints.

use std::collections::VecDeque;

use waypoint_map::Position;
use waypoint_place::{Elided, Place};

use crate::disk::Entry;

pub struct Log {
    /// The position of the entry just before the first one in `entries`.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Log {
    pub fn new(base: Position) -> Log {
        Log { base, entries: VecDeque::new(), bytes: 0 }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last_index(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    pub fn term(&self, index: u64) -> Option<u64> {
        match index == self.base.index {
            true => Some(self.base.term),
            false => Some(self.entries.get(self.offset(index)?)?.term),
        }
    }

    pub fn entries_after(&self, index: u64) -> Vec<Entry> {
        self.entries.iter().filter(|entry| entry.index > index).cloned().collect()
    }

    /// The entries in `low..high` that fit in `bytes_max`, or `None` if some have been trimmed. The
    /// first is included however large it is.
    pub fn run(&self, low: u64, high: u64, bytes_max: u64) -> Option<impl Iterator<Item = &Entry>> {
        let mut bytes = 0;
        Some(self.entries.range(self.offset(low)?..self.offset(high)?).take_while(move |entry| {
            bytes += entry.size_bytes() as u64;
            bytes <= bytes_max || entry.index == low
        }))
    }

    /// Appends the entries, replacing any existing entries from the first one's index onwards.
    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        while let Some(replaced) = self.entries.pop_back_if(|entry| entry.index >= first.index) {
            self.bytes -= replaced.size_bytes();
        }
        assert_eq!(first.index, self.last_index() + 1, "a log has no gaps");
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

    pub fn shrink(&mut self) {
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

    fn offset(&self, index: u64) -> Option<usize> {
        Some(index.checked_sub(self.base.index + 1)? as usize)
    }
}
