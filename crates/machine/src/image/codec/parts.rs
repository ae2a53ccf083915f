//! The checksums of a large arena's objects, one for each *part* of a few KiB.
//!
//! A part is checked when something in it is first read. One that a save copies whole is not read,
//! and takes its checksum along. So the bytes that an agent only carries cost it one copy a hop and
//! no hashing, and are still checked, when they are used at last, against the sum that they got
//! where they were made.

use std::cell::Cell;
use std::ops::Range;

use twox_hash::XxHash3_64;

use crate::error::{Result, fault};

/// Fewer bytes of objects than this have no parts, and are left to their owner's checksum.
pub const PARTED_BYTES_MIN: usize = 32 << 10;
/// A fresh part is as long as this, give or take a half.
pub const PART_BYTES: usize = 8 << 10;

/// A part's length in 32 bits, and its XXH3-64.
pub type Entry = [u8; 12];

/// What is known of the parts of an arena that is being read.
#[derive(Default)]
pub struct Parts {
    all: Vec<Part>,
    /// The starts and ends of what was checked last, which spare most reads a search. There are two,
    /// because records are read in turn with what they refer to, which lies elsewhere.
    recent: Cell<[(usize, usize); 2]>,
}

struct Part {
    bytes: Range<usize>,
    checksum: u64,
    is_checked: Cell<bool>,
}

impl Parts {
    pub fn open(entries: &[Entry], objects_bytes: usize) -> Result<Parts> {
        if entries.is_empty() {
            return Ok(Parts { all: Vec::new(), recent: Cell::new([(0, objects_bytes); 2]) });
        }
        let mut end = 0usize;
        let part = |&[a, b, c, d, checksum @ ..]: &Entry| {
            let start = end;
            end = end.saturating_add(u32::from_le_bytes([a, b, c, d]) as usize);
            Part {
                bytes: start..end,
                checksum: u64::from_le_bytes(checksum),
                is_checked: false.into(),
            }
        };
        let all: Vec<Part> = entries.iter().map(part).collect();
        if end != objects_bytes || all.iter().any(|part| part.bytes.is_empty()) {
            return Err(fault("the parts do not match the objects"));
        }
        Ok(Parts { all, recent: Cell::default() })
    }

    /// Checks every part that has some of these bytes of `objects`.
    #[inline]
    pub fn check(&self, objects: &[u8], bytes: Range<usize>) -> Result<()> {
        if self.recent.get().iter().any(|(start, end)| *start <= bytes.start && bytes.end <= *end) {
            return Ok(());
        }
        self.search_and_check(objects, bytes)
    }

    #[inline(never)]
    fn search_and_check(&self, objects: &[u8], bytes: Range<usize>) -> Result<()> {
        let first = self.all.partition_point(|part| part.bytes.end <= bytes.start);
        for part in self.all[first..].iter().take_while(|part| part.bytes.start < bytes.end) {
            if !part.is_checked.get()
                && XxHash3_64::oneshot(&objects[part.bytes.clone()]) != part.checksum
            {
                return Err(fault("the image has been damaged"));
            }
            part.is_checked.set(true);
            self.recent.set([(part.bytes.start, part.bytes.end), self.recent.get()[0]]);
        }
        Ok(())
    }

    /// The parts that lie wholly within some bytes, if any do, and the bytes that they cover.
    pub fn within(&self, bytes: Range<usize>) -> Option<(Range<usize>, Range<usize>)> {
        let first = self.all.partition_point(|part| part.bytes.start < bytes.start);
        let end = self.all.partition_point(|part| part.bytes.end <= bytes.end);
        let parts = self.all.get(first..end)?;
        Some((first..end, parts.first()?.bytes.start..parts.last()?.bytes.end))
    }
}

/// The parts of an arena that is being written.
#[derive(Default)]
pub struct PartTable {
    entries: Vec<Entry>,
    covered_bytes: usize,
}

impl PartTable {
    /// Takes over the parts of `bytes` that are about to be added to `objects`.
    pub fn carry(&mut self, objects: &[u8], entries: &[Entry], bytes: usize) {
        self.cover(objects);
        self.entries.extend_from_slice(entries);
        self.covered_bytes += bytes;
    }

    pub fn finish(mut self, objects: &[u8]) -> Vec<Entry> {
        if self.covered_bytes > 0 || objects.len() >= PARTED_BYTES_MIN {
            self.cover(objects);
        }
        self.entries
    }

    /// In equal pieces, so that a part that has grown a little does not shed a tiny one.
    fn cover(&mut self, objects: &[u8]) {
        let fresh = &objects[self.covered_bytes..];
        let count = ((fresh.len() + PART_BYTES / 2) / PART_BYTES).max(1);
        for part in fresh.chunks(fresh.len().div_ceil(count).max(1)) {
            let mut entry = Entry::default();
            entry[..4].copy_from_slice(&(part.len() as u32).to_le_bytes());
            entry[4..].copy_from_slice(&XxHash3_64::oneshot(part).to_le_bytes());
            self.entries.push(entry);
        }
        self.covered_bytes = objects.len();
    }
}
