//! Deduplication, which avoids writing bytes that the log already holds.
//!
//! Most of an agent's image is the same at each hop, and an agent often returns to a node. So an
//! entry is written as its new bytes, plus *references* to byte ranges of earlier frames for
//! the rest. Four rules make this safe:
//!
//! - No hash is trusted, because agents choose the bytes. An anchor (see `anchors.rs`) only
//!   suggests where a match may be. The bytes there are read back from the page cache and compared.
//! - A reference names literal bytes in a file, so references never form chains.
//! - A reference names only synced bytes, so a torn frame cannot harm any other frame.
//! - The index counts a deduplicated item as part of the oldest segment that it refers to. So the
//!   item is copied in full before that segment is freed.
//!
//! Any thread may deduplicate, so a segment may be freed and overwritten while it is being read. Its
//! number is never used again, and the log's thread checks those numbers before it writes a draft.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use waypoint_place::{common_prefix, common_suffix};

use super::LogError;
use super::anchors::{Anchor, Anchors, STRIDE_BYTES};
use super::files::{CachedFile, Files};
use super::frame::{Change, Digest, Draft, Sources};
use super::index::Location;
use super::segment::Segment;

const REFERENCE_BYTES_MIN: usize = 256;

/// How far a reference may begin before the anchor that led to it.
const LOOK_BACK_BYTES: usize = 4 * STRIDE_BYTES;

/// The first read is small because the hint may be wrong. Later reads still fit the processor's
/// cache.
const FIRST_READ_BYTES: usize = 8 << 10;
const READ_BYTES_MAX: usize = 64 << 10;

thread_local! {
    static READ_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Describes how to rebuild a deduplicated value. It is stored first, and is followed by all the
/// bytes that no reference covers.
#[derive(Serialize, Deserialize)]
pub(super) struct Recipe {
    whole: Digest,
    references: Vec<Reference>,
}

#[derive(Serialize, Deserialize)]
struct Reference {
    /// The range of the rebuilt value that the referenced bytes fill.
    place: Range<usize>,
    segment: u64,
    offset: usize,
}

/// What the threads that deduplicate know of the log. The log's thread keeps it up to date.
#[derive(Default)]
pub struct Deduplicator(Mutex<Arc<Referable>>);

/// The bytes that a new entry may refer to, as they were at one moment.
#[derive(Default)]
struct Referable {
    anchors: Arc<Anchors>,
    sources: Vec<Source>,
}

/// A segment that may hold some of the data.
struct Source {
    number: u64,
    synced_bytes: usize,
    file: Arc<dyn CachedFile>,
}

impl Deduplicator {
    /// Lets new entries refer to the synced frames of these segments, and to nothing else.
    pub fn refer_to<'a>(
        &self,
        anchors: &Arc<Anchors>,
        segments: impl Iterator<Item = &'a Segment>,
    ) {
        let sources = segments.filter_map(|segment| {
            let file = segment.cached.clone()?;
            Some(Source { number: segment.number, synced_bytes: segment.used_bytes, file })
        });
        *self.0.lock() =
            Arc::new(Referable { anchors: anchors.clone(), sources: sources.collect() });
    }

    /// Replaces repeated bytes with references, in the draft's entries of at least this size. Returns
    /// the anchors of the bytes that remain, with offsets from the start of the draft's values.
    pub fn deduplicate(&self, draft: &mut Draft, entry_bytes_min: usize) -> Vec<Anchor> {
        let referable = self.0.lock().clone();
        let (mut anchors, mut offset, mut buffer) = (Vec::new(), 0, READ_BUFFER.take());
        let puts = draft.changes.iter_mut().filter(|change| change.value().is_some());
        for (change, parts) in puts.zip(draft.parts.as_chunks_mut::<2>().0) {
            if let Change::Put { key, value } = *change
                && key.group_of_entry().is_some()
                && parts[1].len() >= entry_bytes_min
            {
                let first_new = anchors.len();
                let references = referable.add_references(&parts[1], &mut buffer, &mut anchors);
                if let Some(oldest_segment) = references.iter().map(|it| it.segment).min() {
                    *parts = cut_out(value, parts, references);
                    let sources = Sources { oldest_segment, whole_bytes: value.size_bytes };
                    let value = Digest::of(&parts[0], &parts[1]);
                    *change = Change::PutDeduplicated { key, value, sources };
                }
                for anchor in &mut anchors[first_new..] {
                    *anchor = anchor.moved_to(offset + parts[0].len() + anchor.offset);
                }
            }
            offset += parts[0].len() + parts[1].len();
        }
        READ_BUFFER.set(buffer);
        anchors
    }
}

impl Referable {
    /// Returns references for the parts of `data` that the log already holds. The anchors of the
    /// remaining bytes are appended to `anchors`, with the offsets that they have once the
    /// referenced parts are cut out.
    fn add_references(
        &self,
        data: &[u8],
        buffer: &mut Vec<u8>,
        anchors: &mut Vec<Anchor>,
    ) -> Vec<Reference> {
        let mut references = Vec::new();
        let (mut block, mut referenced_to, mut referenced_bytes) = (0, 0, 0);
        let first_new = anchors.len();
        while let Some(anchor) = Anchor::of_block(data, block) {
            let reference = self.reference_around(anchor, data, referenced_to, buffer);
            let Some(reference) = reference else {
                anchors.push(anchor.moved_to(anchor.offset - referenced_bytes));
                block += STRIDE_BYTES;
                continue;
            };
            let kept_bytes = reference.place.start - referenced_bytes;
            let kept = anchors[first_new..].partition_point(|it| it.offset < kept_bytes);
            anchors.truncate(first_new + kept);
            referenced_bytes += reference.place.len();
            (block, referenced_to) = (reference.place.end, reference.place.end);
            references.push(reference);
        }
        references
    }

    fn reference_around(
        &self,
        anchor: Anchor,
        data: &[u8],
        referenced_to: usize,
        buffer: &mut Vec<u8>,
    ) -> Option<Reference> {
        let hint = self.anchors.find(anchor)?;
        let source = self.sources.iter().rfind(|source| source.number as u16 == hint.segment)?;
        let (before, after) = data[referenced_to..].split_at(anchor.offset - referenced_to);
        let (back_bytes, on_bytes) = source.compare(hint.offset as usize, before, after, buffer)?;
        (back_bytes + on_bytes >= REFERENCE_BYTES_MIN).then_some(Reference {
            place: anchor.offset - back_bytes..anchor.offset + on_bytes,
            segment: source.number,
            offset: hint.offset as usize - back_bytes,
        })
    }
}

impl Source {
    /// Returns how many bytes before `offset` match the end of `before`, and how many from `offset`
    /// onwards match the start of `after`.
    fn compare(
        &self,
        offset: usize,
        before: &[u8],
        after: &[u8],
        buffer: &mut Vec<u8>,
    ) -> Option<(usize, usize)> {
        let back_bytes = before.len().min(offset).min(LOOK_BACK_BYTES);
        let mut read_bytes = after.len().min(FIRST_READ_BYTES);
        let read = self.read(offset - back_bytes, back_bytes + read_bytes, buffer);
        let (earlier, later) = read.split_at_checked(back_bytes)?;
        let (back_bytes, mut on_bytes) =
            (common_suffix(earlier, before), common_prefix(later, after));
        let mut compared_bytes = read_bytes;
        while on_bytes == compared_bytes && on_bytes < after.len() {
            read_bytes = (after.len() - on_bytes).min(2 * read_bytes).min(READ_BYTES_MAX);
            compared_bytes += read_bytes;
            let read = self.read(offset + on_bytes, read_bytes, buffer);
            on_bytes += common_prefix(read, &after[on_bytes..]);
        }
        (on_bytes > 0).then_some((back_bytes, on_bytes))
    }

    /// Reads only bytes that are synced and in the page cache. It stops at the end of the last
    /// frame, because the bytes beyond that will be overwritten.
    fn read<'a>(&self, offset: usize, size_bytes: usize, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        let size_bytes = size_bytes.min(self.synced_bytes.saturating_sub(offset));
        buffer.resize(size_bytes.max(buffer.len()), 0);
        let read_bytes = self.file.read_if_cached(offset, &mut buffer[..size_bytes]);
        &buffer[..read_bytes]
    }
}

/// Returns the two parts of a deduplicated value: the recipe followed by the fields, and the data
/// without its referenced ranges.
fn cut_out(
    whole: Digest,
    [fields, data]: &[Bytes; 2],
    mut references: Vec<Reference>,
) -> [Bytes; 2] {
    let referenced_bytes: usize = references.iter().map(|it| it.place.len()).sum();
    let (mut kept, mut from) = (Vec::with_capacity(data.len() - referenced_bytes), 0);
    for Reference { place, .. } in &mut references {
        kept.extend_from_slice(&data[from..place.start]);
        from = place.end;
        *place = fields.len() + place.start..fields.len() + place.end;
    }
    kept.extend_from_slice(&data[from..]);
    let mut head = super::frame::encode(&Recipe { whole, references });
    head.extend_from_slice(fields);
    [head.into(), kept.into()]
}

/// Reads an item's value, resolves any references in it, and verifies its checksums.
pub fn read_value<'a>(
    files: &mut impl Files,
    segments: impl Iterator<Item = &'a Segment> + Clone,
    location: Location,
) -> Result<(Digest, Bytes), LogError> {
    let altered =
        || LogError::Damaged(format!("an item in segment {} is altered", location.segment));
    let mut read_onto = |bytes: &mut Vec<u8>, number: u64, offset: usize, size_bytes: usize| {
        let holds = |it: &&Segment| it.number == number && size_bytes <= it.used_bytes;
        let (segment, start) = (segments.clone().find(holds).ok_or_else(altered)?, bytes.len());
        bytes.resize(start + size_bytes, 0);
        files.read(&segment.name, offset, &mut bytes[start..]).map_err(LogError::of_reading)
    };
    let mut stored = Vec::new();
    read_onto(&mut stored, location.segment, location.offset, location.value.size_bytes)?;
    if !location.value.matches(&stored) {
        return Err(altered());
    }
    if location.sources.is_none() {
        return Ok((location.value, stored.into()));
    }
    let (recipe, mut kept) = postcard::take_from_bytes::<Recipe>(&stored).map_err(|_| altered())?;
    let mut whole = Vec::new();
    for Reference { place, segment, offset } in recipe.references {
        let gap = place.start.checked_sub(whole.len()).and_then(|gap| kept.split_off(..gap));
        whole.extend_from_slice(gap.ok_or_else(altered)?);
        read_onto(&mut whole, segment, offset, place.len())?;
    }
    whole.extend_from_slice(kept);
    whole.shrink_to_fit();
    recipe.whole.matches(&whole).then(|| (recipe.whole, whole.into())).ok_or_else(altered)
}
