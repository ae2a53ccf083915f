//! Not writing again what the log already holds.
//!
//! Most of an image is the same at each hop, and an agent often comes back to a node. So a large
//! entry is written *deduplicated*: its new bytes, and references of earlier frames for the rest.
//!
//! No hash is trusted, since agents choose the bytes. An anchor only suggests where to look; what is
//! there is read back from the page cache and compared.
//! A reference names bytes as they lie in a file, so there are no chains, and only bytes that are
//! synced, so a torn frame harms no other. The index counts a deduplicated item as lying in the oldest
//! segment that it quotes, so it is copied, whole, before that one is freed.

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

/// Smaller entries cost more CPU to look for than they save. Tests abridge many more.
const DATA_BYTES_MIN: usize = if cfg!(test) { 2 << 10 } else { 64 << 10 };
const REFERENCE_BYTES_MIN: usize = 256;

/// How far a reference may begin before the anchor that led to it.
const LOOK_BACK_BYTES: usize = 4 * STRIDE_BYTES;

/// Reads begin small, for the hint may be wrong, and stay within the processor's cache.
const FIRST_READ_BYTES: usize = 8 << 10;
pub const READ_BYTES_MAX: usize = 64 << 10;

/// A deduplicated value is this, and then all the bytes that are not referenced.
#[derive(Serialize, Deserialize)]
pub(super) struct Recipe {
    whole: Digest,
    references: Vec<Reference>,
}

#[derive(Serialize, Deserialize)]
struct Reference {
    /// Where it goes in the whole value.
    place: Range<usize>,
    segment: u64,
    offset: usize,
}

impl<F: Files> Log<F> {
    /// Gives the anchors of what is left to write, with offsets among the draft's values.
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

    /// Adds the anchors of the bytes that are not referenced, with their offsets among those.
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
    /// How many bytes are the same before the offset, and how many from it on.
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

    /// As much as is synced and at hand. What lies beyond the last frame will be overwritten.
    fn read(&mut self, offset: usize, size_bytes: usize) -> &[u8] {
        let size_bytes = size_bytes.min(self.segment.used_bytes.saturating_sub(offset));
        let into = &mut self.buffer[..size_bytes];
        let read_bytes = self.files.read_if_cached(&self.segment.name, offset, into);
        &into[..read_bytes]
    }
}

/// The recipe with the fields, and what is left of the data.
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

/// Reads an item's whole value, and checks it.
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
