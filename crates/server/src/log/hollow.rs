//! Frees the garbage behind a segment that there is no room to copy.
//!
//! Segments are freed oldest first. If another program has taken the disk's space, the oldest may hold a
//! checkpoint that is larger than what is left. A later segment is then *hollowed* instead: its live items are
//! copied, and its file is replaced by one that has the same frames with only their removals. Every value that
//! is dropped has been replaced or removed by a later frame, so recovery finds the same items in either file.

use super::files::{BLOCK_BYTES, Files};
use super::frame::{self, Change, Draft, Found};
use super::{Log, LogError};

/// The new file has this name until it is synced.
const UNFINISHED_FILE: &str = "hollow";
/// A segment with less garbage than this is not worth a rewrite.
const GARBAGE_BYTES_MIN: usize = 256 << 10;

impl<F: Files> Log<F> {
    /// Frees what it can if space is scarce. The log's limit leaves room to wait for checkpoints, and may then be
    /// the whole disk.
    pub fn relieve(&mut self) -> Result<(), LogError> {
        if self.space.is_short || self.is_cramped() { self.hollow_segments() } else { Ok(()) }
    }

    /// Hollows the segments that are mostly garbage, as far as there is room to.
    pub(super) fn hollow_segments(&mut self) -> Result<(), LogError> {
        let needed_bytes = self.index.bytes_by_segment();
        for position in 0..self.segments.len().saturating_sub(1) {
            let segment = &self.segments[position];
            let live_bytes = needed_bytes.get(&segment.number).copied().unwrap_or(0);
            if !segment.is_hollow
                && segment.used_bytes >= 2 * live_bytes + GARBAGE_BYTES_MIN
                && live_bytes < self.free_bytes()?
            {
                self.hollow(position)?;
            }
        }
        Ok(())
    }

    pub(super) fn hollow(&mut self, position: usize) -> Result<(), LogError> {
        let number = self.segments[position].number;
        self.hollowed_through = self.hollowed_through.max(number);
        let items = self.index.items_in(number);
        if !items.is_empty() {
            self.copy_forward(items, self.next.oldest_needed)?;
        }
        // The log must never be read without the frames that replace these values. So the new file ends with a
        // broken frame, which shows recovery how far the log had come. The frame after those may be lost, as ever.
        let mut proof = frame::head(&[]);
        self.next.stamp(&mut proof, self.segments[position].salt);
        proof.last_mut().into_iter().for_each(|byte| *byte ^= 1);
        proof.resize(BLOCK_BYTES, 0);
        self.append(&[], self.next.oldest_needed)?;
        let contents = self.without_values(position)?;
        let segment = &mut self.segments[position];
        if contents.len() + proof.len() < segment.size_bytes {
            self.files.create(UNFINISHED_FILE, 0)?;
            if let Err(error) = self.files.write(UNFINISHED_FILE, 0, &[&contents, &proof]) {
                self.files.remove(UNFINISHED_FILE)?;
                return Err(error.into());
            }
            self.files.sync(UNFINISHED_FILE).map_err(LogError::Sync)?;
            self.files.rename(UNFINISHED_FILE, &segment.name)?;
            (segment.size_bytes, segment.used_bytes) =
                (contents.len() + proof.len(), contents.len());
            self.files.sync_names().map_err(LogError::Sync)?;
        }
        (segment.is_hollow, segment.cached) = (true, None);
        // This closes the old file, which would otherwise keep its disk space.
        self.deduplicator.refer_to(&self.anchors, self.referable());
        Ok(())
    }

    fn without_values(&mut self, position: usize) -> Result<Vec<u8>, LogError> {
        let segment = &self.segments[position];
        let (mut bytes, mut contents, mut offset) = (vec![0; segment.used_bytes], Vec::new(), 0);
        self.files.read(&segment.name, 0, &mut bytes).map_err(LogError::of_reading)?;
        while offset < bytes.len() {
            let Found::Whole(mut frame) = frame::find(&bytes[offset..], segment.salt) else {
                return Err(LogError::Damaged(format!("{} has been altered", segment.name)));
            };
            frame.changes.retain(|change| matches!(change, Change::Remove { .. }));
            let mut head = frame::head(&[&Draft { changes: frame.changes, parts: Vec::new() }]);
            frame.header.stamp(&mut head, segment.salt);
            contents.extend(head);
            contents.resize(contents.len().next_multiple_of(BLOCK_BYTES), 0);
            offset += frame.size_bytes;
        }
        Ok(contents)
    }
}
