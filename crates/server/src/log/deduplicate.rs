//! Deduplication, which avoids writing bytes that the log already holds.
//!
//! Most of an agent's image is the same at each hop, and an agent often returns to a node. So a
//! large entry is written as its new bytes, plus *references* to byte ranges of earlier frames for
//! the rest. Four rules make this safe:
//!
//! - No hash is trusted, because agents choose the bytes. An anchor (see `anchors.rs`) only
//!   suggests where a match may be. The bytes there are read back from the page cache and compared.
//! - A reference names literal bytes in a file, so references never form chains.
//! - A reference names only synced bytes, so a torn frame cannot harm any other frame.
//! - The index counts a deduplicated item as part of the oldest segment that it refers to. So the
//!   item is copied in full before that segment is freed.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_place::{common_prefix, common_suffix};

use super::anchors::{Anchor, STRIDE_BYTES};
use super::files::Files;
use super::frame::{Change, Digest, Draft, Sources};
use super::index::Location;
use super::segment::Segment;
use super::{Log, LogError};

/// For smaller entries, the search costs more CPU time than it saves. Tests use a lower threshold,
/// so that many more of their entries are deduplicated.
const DATA_BYTES_MIN: usize = if cfg!(test) { 2 << 10 } else { 64 << 10 };
const REFERENCE_BYTES_MIN: usize = 256;

/// How far a reference may begin before the anchor that led to it.
const LOOK_BACK_BYTES: usize = 4 * STRIDE_BYTES;

/// The first read is small because the hint may be wrong. Later reads still fit the processor's
/// cache.
const FIRST_READ_BYTES: usize = 8 << 10;
pub const READ_BYTES_MAX: usize = 64 << 10;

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

impl<F: Files> Log<F> {
    /// Replaces repeated bytes in the draft's large entries with references. Returns the anchors of
    /// the bytes that remain to be written, with offsets from the start of the draft's values.
    pub(super) fn deduplicate(&mut self, draft: &mut Draft) -> Vec<Anchor> {
        let referable = self.first_referable()..self.segments.len();
        let (mut anchors, mut offset) = (Vec::new(), 0);
        let puts = draft.changes.iter_mut().filter(|change| change.value().is_some());
        for (change, parts) in puts.zip(draft.parts.as_chunks_mut::<2>().0) {
            if let Change::Put { key, value } = *change
                && key.group_of_entry().is_some()
                && parts[1].len() >= DATA_BYTES_MIN
            {
                let first_new = anchors.len();
                let references = self.add_references(&parts[1], &referable, &mut anchors);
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
        anchors
    }

    /// Returns references for the parts of `data` that the log already holds. The anchors of the
    /// remaining bytes are appended to `anchors`, with the offsets that they have once the
    /// referenced parts are cut out.
    fn add_references(
        &mut self,
        data: &[u8],
        referable: &Range<usize>,
        anchors: &mut Vec<Anchor>,
    ) -> Vec<Reference> {
        let mut references = Vec::new();
        let (mut block, mut referenced_to, mut referenced_bytes) = (0, 0, 0);
        let first_new = anchors.len();
        while let Some(anchor) = Anchor::of_block(data, block) {
            let reference = self.reference_around(anchor, data, referenced_to, referable);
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
        &mut self,
        anchor: Anchor,
        data: &[u8],
        referenced_to: usize,
        referable: &Range<usize>,
    ) -> Option<Reference> {
        let hint = self.anchors.find(anchor)?;
        let mut segments = self.segments.range(referable.clone());
        let segment = segments.rfind(|segment| segment.number as u32 == hint.segment)?;
        let mut source = Source { files: &mut self.files, segment, buffer: &mut self.compared };
        let (before, after) = data[referenced_to..].split_at(anchor.offset - referenced_to);
        let (back_bytes, on_bytes) = source.compare(hint.offset as usize, before, after)?;
        (back_bytes + on_bytes >= REFERENCE_BYTES_MIN).then_some(Reference {
            place: anchor.offset - back_bytes..anchor.offset + on_bytes,
            segment: segment.number,
            offset: hint.offset as usize - back_bytes,
        })
    }
}

/// A segment that may hold some of the data.
struct Source<'a, F> {
    files: &'a mut F,
    segment: &'a Segment,
    buffer: &'a mut [u8],
}

impl<F: Files> Source<'_, F> {
    /// Returns how many bytes before `offset` match the end of `before`, and how many from `offset`
    /// onwards match the start of `after`.
    fn compare(&mut self, offset: usize, before: &[u8], after: &[u8]) -> Option<(usize, usize)> {
        let back_bytes = before.len().min(offset).min(LOOK_BACK_BYTES);
        let mut read_bytes = after.len().min(FIRST_READ_BYTES);
        let read = self.read(offset - back_bytes, back_bytes + read_bytes);
        let (earlier, later) = read.split_at_checked(back_bytes)?;
        let (back_bytes, mut on_bytes) =
            (common_suffix(earlier, before), common_prefix(later, after));
        let mut compared_bytes = read_bytes;
        while on_bytes == compared_bytes && on_bytes < after.len() {
            read_bytes = (after.len() - on_bytes).min(2 * read_bytes).min(READ_BYTES_MAX);
            compared_bytes += read_bytes;
            on_bytes += common_prefix(self.read(offset + on_bytes, read_bytes), &after[on_bytes..]);
        }
        (on_bytes > 0).then_some((back_bytes, on_bytes))
    }

    /// Reads only bytes that are synced and in the page cache. It stops at the end of the last
    /// frame, because the bytes beyond that will be overwritten.
    fn read(&mut self, offset: usize, size_bytes: usize) -> &[u8] {
        let size_bytes = size_bytes.min(self.segment.used_bytes.saturating_sub(offset));
        let into = &mut self.buffer[..size_bytes];
        let read_bytes = self.files.read_if_cached(&self.segment.name, offset, into);
        &into[..read_bytes]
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
