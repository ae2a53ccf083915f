//! Reads the log when the node starts, and distinguishes a torn last write from damage.
//!
//! A frame is written only after the previous frame is synced. So a crash can tear only the last
//! frame, and a valid header of any frame proves that all earlier frames were once complete. The
//! log is therefore intact if it has every frame from `oldest_needed` up to, but not necessarily
//! including, the last frame that has a valid header. Frames before `oldest_needed` may be in any
//! state, because removals of files are not synced at once.
//!
//! Damage to the very last frame looks the same as a torn write. The effect is that of a disk
//! rolled back by one sync, which the replicas' recovery protocol handles. In addition, a log that
//! becomes idle or is closed ends with an empty frame, the *end marker*, whose loss does not
//! matter.

use std::collections::BTreeMap;

use waypoint_node::Stored;

use super::LogError;
use super::deduplicate::read_value;
use super::files::{BLOCK_BYTES, Files};
use super::frame::{self, Found, Frame, Sequence};
use super::index::Index;
use super::item;
use super::segment::Segment;

#[derive(Default)]
pub struct Replay {
    pub segments: Vec<Segment>,
    pub index: Index,
    pub oldest_needed: Sequence,
    pub next: Sequence,
    /// Where the unbroken run that ends at `next` begins.
    run_start: Sequence,
    /// The highest sequence number in any valid header, even that of a broken frame.
    begun: Sequence,
}

/// Up to `kept_bytes_max` of the newest segments stay in memory until the values have been taken from them. A busy log
/// has tens of thousands, and to read each from the disk takes several times as long as to read the whole log.
pub fn recover(
    files: &mut impl Files,
    kept_bytes_max: usize,
) -> Result<(Replay, Stored), LogError> {
    let names = files.list().map_err(LogError::of_reading)?;
    let mut segments: Vec<_> = names.iter().filter_map(|it| Segment::named(it)).collect();
    segments.sort_by_key(|segment| segment.number);
    let (mut replay, mut bytes) = (Replay::default(), Vec::new());
    let (mut kept, mut kept_bytes) = (BTreeMap::new(), 0);
    for mut segment in segments {
        segment.size_bytes = files.size_bytes(&segment.name).map_err(LogError::of_reading)?;
        // The node must act only on what its disk holds. A killed process may have left its last frame
        // unsynced, and not always in the last segment that has a header, which may be that of a torn frame.
        // And where writes are not direct, Linux keeps a frame whose sync failed in the page cache and
        // marks it clean, so that a second sync succeeds without writing it.
        files.sync(&segment.name).map_err(LogError::Sync)?;
        bytes.resize(segment.size_bytes, 0);
        files.read_uncached(&segment.name, &mut bytes).map_err(LogError::of_reading)?;
        let Segment { number, used_bytes, .. } = *replay.read_segment(segment, &bytes);
        if used_bytes > 0 && bytes.capacity() <= kept_bytes_max {
            kept_bytes += bytes.capacity();
            kept.insert(number, std::mem::take(&mut bytes));
            while kept_bytes > kept_bytes_max
                && let Some((_, oldest)) = kept.pop_first()
            {
                kept_bytes -= oldest.capacity();
                bytes = oldest;
            }
        }
    }
    replay.check()?;
    drop(bytes);
    // The values are read only now, because most of what the segments hold has been replaced.
    let mut stored = Stored::default();
    for (key, location) in replay.index.items() {
        let (_, value) = read_value(files, &kept, replay.segments.iter(), location)?;
        item::add_item(&mut stored, key, value).ok_or(LogError::Senseless)?;
    }
    replay.segments.iter().try_for_each(|segment| files.drop_cache(&segment.name))?;
    Ok((replay, stored))
}

impl Replay {
    fn read_segment(&mut self, mut segment: Segment, bytes: &[u8]) -> &Segment {
        let mut offset = 0;
        while offset < bytes.len() {
            match frame::find(&bytes[offset..], segment.salt) {
                Found::Nothing => offset += BLOCK_BYTES,
                Found::Broken(header) => {
                    self.begun = self.begun.max(header.sequence);
                    offset += BLOCK_BYTES;
                }
                Found::Whole(frame) => {
                    self.apply(&frame, segment.number, offset + frame.values_offset);
                    offset += frame.size_bytes;
                    segment.used_bytes = offset;
                }
            }
        }
        segment.end = self.next;
        self.segments.push_mut(segment)
    }

    fn apply(&mut self, frame: &Frame, segment: u64, offset: usize) {
        let sequence = frame.header.sequence;
        if sequence != self.next {
            // The missing frames may have removed the items that were read so far.
            self.index = Index::default();
            self.run_start = sequence;
        }
        (self.next, self.oldest_needed) = (sequence.next(), frame.header.oldest_needed);
        self.begun = self.begun.max(sequence);
        self.index.apply(&frame.changes, segment, offset);
    }

    fn check(&self) -> Result<(), LogError> {
        let missing = if self.run_start > self.oldest_needed {
            self.run_start.0 - 1
        } else if self.begun > self.next {
            self.next.0
        } else {
            return Ok(());
        };
        Err(LogError::lacks(Sequence(missing)))
    }
}
