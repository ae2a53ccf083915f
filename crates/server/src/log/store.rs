//! The log's segments, and adding a frame to them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use waypoint_engine::disk::Trouble;
use waypoint_node::Stored;

use super::batch::{Batch, Prepared};
use super::deduplicate::Deduplicator;
use super::files::{BLOCK_BYTES, Files};
use super::frame::{self, Draft, Header, Sequence};
use super::index::Index;
use super::reclaim::Space;
use super::recover::{Replay, recover};
use super::ring::SLAB_BYTES;
use super::segment::Segment;

/// When a small frame makes its file longer, this many zeros are written after it. The next frames
/// then overwrite those zeros, so their syncs need not wait for the file system's journal.
const GROWTH_BYTES: usize = 256 << 10;
const SMALL_FRAME_BYTES_MAX: usize = GROWTH_BYTES / 4;

/// Why the log cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// Data that was synced is missing or altered.
    #[error("it is damaged: {0}")]
    Damaged(String),
    /// Every checksum is right, so the disk is not at fault, but an item cannot be decoded.
    #[error("an item makes no sense")]
    Senseless,
    /// The write did not complete, and can be tried again.
    #[error("the disk is full")]
    Full,
    /// A sync failed, so nobody knows what the disk holds.
    #[error("a sync failed: {0}")]
    Sync(io::Error),
    /// The operating system refused something else.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for LogError {
    fn from(error: io::Error) -> LogError {
        match Trouble::of(&error) {
            Trouble::NoRoom => LogError::Full,
            _ => LogError::Io(error),
        }
    }
}

impl LogError {
    pub(super) fn lacks(Sequence(frame): Sequence) -> LogError {
        LogError::Damaged(format!("frame {frame} was synced, but is missing or altered"))
    }

    /// A disk that knows that it has lost a block says so instead of returning it.
    pub(super) fn of_reading(error: io::Error) -> LogError {
        match Trouble::of(&error) == Trouble::Damage {
            true => LogError::Damaged(error.to_string()),
            false => LogError::Io(error),
        }
    }
}

/// An open log. After any error other than [`LogError::Full`], or damage that freeing a segment meets, it must not be used again.
pub struct Log<F> {
    pub(super) files: F,
    /// Oldest first. Frames are added to the last.
    pub(super) segments: VecDeque<Segment>,
    /// Freed files that wait to be reused. Each has already been renamed with its next number and
    /// salt.
    pub(super) spares: VecDeque<Segment>,
    pub(super) index: Index,
    pub(super) deduplicator: Arc<Deduplicator>,
    pub(super) space: Space,
    /// The header of the next frame.
    pub(super) next: Header,
    /// Whether a write failed for lack of space. That write may still have left a complete frame,
    /// so the next frame must overwrite it instead of going to another segment.
    pub(super) must_overwrite: bool,
    /// How much the last segment is about to be given, while the log shrinks. Its file grows for all of that at once.
    pub(super) expected_bytes: usize,
    /// What was live when the log last shrank.
    pub(super) shrunk_bytes: usize,
    /// Whether the last frame is one whose loss would not matter.
    has_end_marker: bool,
    are_names_synced: bool,
    last_number: u64,
    salts: fastrand::Rng,
    written_bytes: usize,
}

impl<F: Files> Log<F> {
    /// Opens the log and reads all of it. This works even on a full disk. The seed determines the
    /// segments' salts, so it must be unpredictable.
    pub fn open(mut files: F, space: Space, seed: u64) -> Result<(Log<F>, Stored), LogError> {
        let (Replay { mut segments, index, oldest_needed, next, .. }, stored) =
            recover(&mut files, space.replay_bytes)?;
        let last_number = segments.last().map_or(0, |segment| segment.number);
        let last_used = segments.iter().rposition(|segment| segment.used_bytes > 0);
        let spares = segments.split_off(last_used.map_or(0, |position| position + 1));
        let mut log = Log {
            files,
            segments: segments.into(),
            spares: spares.into(),
            index,
            deduplicator: Arc::new(Deduplicator::new(space.ring_bytes)),
            space,
            next: Header { sequence: next, oldest_needed },
            must_overwrite: false,
            expected_bytes: 0,
            shrunk_bytes: 0,
            has_end_marker: true,
            are_names_synced: false,
            last_number,
            salts: fastrand::Rng::with_seed(seed),
            written_bytes: 0,
        };
        log.find_reserve()?;
        log.release_unneeded()?;
        Ok((log, stored))
    }

    /// Stores all of the batches in one frame, or none of them.
    pub(super) fn commit(&mut self, batches: &[Arc<Batch>]) -> Result<(), LogError> {
        let mut prepared: Vec<_> =
            batches.iter().map(|it| it.prepare(&self.deduplicator)).collect();
        // A segment may have been freed since another thread referred to it.
        let oldest = self.segments.front().map_or(u64::MAX, |segment| segment.number);
        let in_full: Vec<Prepared>;
        if prepared.iter().any(|it| it.draft.refers_before(oldest)) {
            in_full = batches.iter().map(|batch| batch.prepare_in_full()).collect();
            prepared = in_full.iter().collect();
        }
        let drafts: Vec<_> = prepared.iter().map(|it| &it.draft).collect();
        let mut position = self.append(&drafts, self.next.oldest_needed)?;
        self.has_end_marker = false;

        let table = self.deduplicator.anchors();
        for Prepared { draft, anchors } in prepared {
            table.note(anchors.iter().copied(), position);
            position += draft.size_bytes();
        }
        self.deduplicator.refer_from(self.oldest_referable());
        Ok(())
    }

    /// Returns once the disk has shown that it responds. Nothing is written.
    pub fn probe(&mut self) -> Result<(), LogError> {
        match self.segments.back() {
            Some(last) => self.files.probe(&last.name).map_err(LogError::Sync),
            None => Ok(()),
        }
    }

    pub fn has_end_marker(&self) -> bool {
        self.has_end_marker
    }

    /// Appends an empty frame, so that recovery does not mistake damage to the previous frame for a
    /// torn write.
    pub fn add_end_marker(&mut self) -> Result<(), LogError> {
        if !self.has_end_marker {
            self.append(&[], self.next.oldest_needed)?;
            self.has_end_marker = true;
        }
        Ok(())
    }

    /// Returns the bytes written since the last call, including copied items and padding.
    pub fn take_written_bytes(&mut self) -> usize {
        std::mem::take(&mut self.written_bytes)
    }

    /// Writes and syncs one frame, in the last segment. Returns the position of its first value in the ring.
    pub(super) fn append(
        &mut self,
        drafts: &[&Draft],
        oldest_needed: Sequence,
    ) -> Result<usize, LogError> {
        let mut head = frame::head(drafts);
        let content_bytes = head.len() + drafts.iter().map(|it| it.size_bytes()).sum::<usize>();
        let frame_bytes = content_bytes.next_multiple_of(BLOCK_BYTES);
        self.prepare_segment(frame_bytes)?;
        let segment = self.segments.back_mut().expect("one has just been prepared");
        let (offset, end) = (segment.used_bytes, segment.used_bytes + frame_bytes);
        let grows = end > segment.size_bytes && frame_bytes <= SMALL_FRAME_BYTES_MAX;
        let growth_bytes = GROWTH_BYTES + self.expected_bytes.saturating_sub(end);
        let ahead_bytes = if grows && !self.space.is_short { growth_bytes } else { 0 };
        // The zeros stay in the slab in which the next frame will begin.
        let ahead_bytes = ahead_bytes.min(end.next_multiple_of(SLAB_BYTES) - end);

        Header { oldest_needed, ..self.next }.stamp(&mut head, segment.salt);
        let values = drafts.iter().flat_map(|draft| draft.parts());
        let mut parts = [head.as_slice()].into_iter().chain(values).collect();
        let (ring, mut position) = (&self.deduplicator.ring, None);
        let mut unwritten = offset..end + ahead_bytes;
        self.must_overwrite = true;
        while !unwritten.is_empty() {
            let piece = ring.assemble(segment.number, unwritten.clone(), &mut parts)?;
            let write = |bytes: &[&[u8]]| self.files.write(&segment.name, unwritten.start, bytes);
            if let Err(error) = ring.with_piece(piece.clone(), write) {
                segment.size_bytes = self.files.size_bytes(&segment.name)?;
                return Err(error.into());
            }
            self.files.sync(&segment.name).map_err(LogError::Sync)?;
            position.get_or_insert(piece.start);
            unwritten.start += piece.len();
        }
        self.must_overwrite = false;
        ring.confirm(segment.number, offset..end);

        self.next = Header { sequence: self.next.sequence.next(), oldest_needed };
        (segment.used_bytes, segment.end) = (end, self.next.sequence);
        segment.size_bytes = segment.size_bytes.max(end + ahead_bytes);
        let changes = drafts.iter().flat_map(|draft| &draft.changes);
        self.index.apply(changes, segment.number, offset + head.len());
        self.written_bytes += frame_bytes + ahead_bytes;
        Ok(position.expect("a frame is never empty") + head.len())
    }

    /// Begins a new segment if the frame does not fit in the last one. A frame is never split, so a
    /// frame that is larger than a segment makes its segment grow.
    fn prepare_segment(&mut self, frame_bytes: usize) -> Result<(), LogError> {
        let fits = |last: &Segment| {
            let limit_bytes = last.size_bytes.max(self.space.segment_bytes());
            last.used_bytes == 0 || last.used_bytes + frame_bytes <= limit_bytes
        };
        if !self.must_overwrite && !self.segments.back().is_some_and(fits) {
            self.begin_segment()?;
        }
        if !self.are_names_synced {
            self.files.sync_names().map_err(LogError::Sync)?;
            self.are_names_synced = true;
        }
        Ok(())
    }

    pub(super) fn begin_segment(&mut self) -> Result<(), LogError> {
        let mut segment = match self.spares.pop_front() {
            Some(spare) => spare,
            None => {
                let segment = self.name_segment(0);
                self.files.create(&segment.name, 0)?;
                segment
            }
        };
        segment.end = self.next.sequence;
        self.segments.push_back(segment);
        Ok(())
    }

    pub(super) fn name_segment(&mut self, size_bytes: usize) -> Segment {
        self.last_number += 1;
        self.are_names_synced = false;
        Segment::new(self.last_number, self.salts.u64(..), size_bytes)
    }
}
